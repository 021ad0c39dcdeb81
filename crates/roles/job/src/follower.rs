//! An owner's checked copy of one group's best selection. It trusts no replica.

use std::borrow::Cow;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, bail, ensure};
use rayon::prelude::*;
use regraft_check::{CheckedRewrite, Checker, Chosen, Ledger, MemoryShelf, PREFETCH_DIFFS};
use regraft_circuit::{Circuit, Cost, Coupling};
use regraft_diff::{Rank, Selection, SelectionId};
use regraft_runtime::collections::HashMap;
use regraft_store::{Follow, Followed, Record, better};

/// A long way behind, the follower moves up after about this many diffs, so that a deadline finds
/// most of what it has checked already in its result.
const CATCH_UP_DIFFS: usize = 10_000;

/// A page whose rewrites have been checked. That needs no follower, so it can run ahead of one.
pub struct CheckedPage {
    page: Followed,
    rewrites: Vec<CheckedRewrite>,
}

impl CheckedPage {
    /// Replays the page's rewrites on all cores, for as long as that `is_wanted`.
    pub fn new(
        checker: &Checker,
        page: Followed,
        is_wanted: impl Fn() -> bool + Sync,
    ) -> anyhow::Result<Self> {
        let rewrites = page.batch.records.iter().filter_map(|record| match record {
            Record::Rewrite(rewrite) => Some(rewrite.clone()),
            _ => None,
        });
        let rewrites = Vec::from_iter(rewrites).into_par_iter();
        let rewrites = rewrites.map(|rewrite| {
            ensure!(is_wanted(), "the page is no longer wanted");
            Ok(checker.check(rewrite)?)
        });
        Ok(Self {
            rewrites: rewrites.collect::<anyhow::Result<_>>()?,
            page,
        })
    }

    /// The page's rewrites.
    pub fn rewrites(&self) -> &[CheckedRewrite] {
        &self.rewrites
    }
}

/// Checks the records that lead to a better selection, page by page, without I/O.
pub struct Follower {
    ledger: Ledger<MemoryShelf>,
    /// Built when it is first needed, so that a job's start does not wait for it.
    chosen: OnceLock<Chosen>,
    root_cost: Cost,
    keeps_steps: bool,
    /// The selections from the root to the one that `chosen` is.
    chain: Vec<Selection>,
    /// Those that were on the chain once.
    left: HashMap<SelectionId, Selection>,
    best: Option<Rank>,
    /// Selections that have arrived and are not applied yet.
    ahead: Vec<Selection>,
}

impl Follower {
    /// Starts at the bare root.
    pub fn new(checker: Arc<Checker>, root: Arc<Circuit>, coupling: Option<Arc<Coupling>>) -> Self {
        Self::of(
            Ledger::new(checker, root, coupling, MemoryShelf::default()),
            true,
        )
    }

    /// Follows with an empty ledger. Unless it `keeps_steps`, no proof can be made from that alone.
    pub fn of(ledger: Ledger<MemoryShelf>, keeps_steps: bool) -> Self {
        Self {
            root_cost: ledger.library().gate_set().cost_of(ledger.root()),
            keeps_steps,
            ledger,
            chosen: OnceLock::new(),
            chain: Vec::new(),
            left: HashMap::default(),
            best: None,
            ahead: Vec::new(),
        }
    }

    /// How many of the selections that lead to the best also lead to `rank`, and those that follow them there.
    fn way_to(&self, rank: Option<Rank>) -> anyhow::Result<(usize, Vec<&Selection>)> {
        let (mut id, mut depth) = (
            rank.map(|it| it.id),
            rank.map_or(0, |it| it.number.0 as usize),
        );
        let mut way = Vec::new();
        while depth > 0 && self.chain.get(depth - 1).map(Selection::id) != id {
            let left = id
                .and_then(|it| self.left.get(&it))
                .context("a selection was not reached")?;
            way.push(left);
            (id, depth) = (left.parent, depth - 1);
        }
        way.reverse();
        Ok((depth, way))
    }

    /// The graph of a selection that it has passed.
    pub fn chosen_at(&self, rank: Option<Rank>) -> anyhow::Result<Cow<'_, Chosen>> {
        let mut chosen = Cow::Borrowed(self.chosen());
        if rank != self.best {
            let (shared, way) = self.way_to(rank)?;
            (chosen.to_mut()).switch(&self.ledger, self.chain[shared..].iter().rev(), way)?;
        }
        Ok(chosen)
    }

    /// The checked history.
    pub fn ledger(&self) -> &Ledger<MemoryShelf> {
        &self.ledger
    }

    /// The best checked graph. It never gets worse.
    pub fn chosen(&self) -> &Chosen {
        self.chosen.get_or_init(|| Chosen::new(&self.ledger))
    }

    /// The cost of [`Follower::chosen`].
    pub fn cost(&self) -> Cost {
        self.chosen.get().map_or(self.root_cost, Chosen::cost)
    }

    /// The gates of [`Follower::chosen`], with its fences.
    pub fn size(&self) -> usize {
        let removed = self.root_cost.gates - self.cost().gates;
        (self.ledger.root().gates.len()).saturating_add_signed(-removed as isize)
    }

    /// The selection that [`Follower::chosen`] is, or `None` for the bare root.
    pub fn best(&self) -> Option<Rank> {
        self.best
    }

    /// The first request on the way to `target`, unless that is no better than what is checked.
    pub fn aim(&mut self, target: Option<Rank>) -> Option<Follow> {
        self.ahead.clear();
        let to = target
            .filter(|_| better(self.best, target) != self.best)?
            .id;
        Some(Follow {
            from: self.best.map(|best| best.id),
            to,
            skip: 0,
        })
    }

    /// Checks one page, and returns the request for the next.
    pub fn take(&mut self, page: Followed) -> anyhow::Result<Option<Follow>> {
        self.take_checked(CheckedPage::new(self.ledger.checker(), page, || true)?)
    }

    /// Does the rest of [`Follower::take`].
    pub fn take_checked(
        &mut self,
        CheckedPage { page, rewrites }: CheckedPage,
    ) -> anyhow::Result<Option<Follow>> {
        for rewrite in &rewrites {
            match self.keeps_steps {
                true => self.ledger.add_checked(rewrite)?,
                false => self.ledger.add_outline(rewrite)?,
            };
        }
        for records in page.batch.records.chunks(PREFETCH_DIFFS) {
            self.ledger
                .prefetch(records.iter().filter_map(Record::as_diff));
            for record in records {
                match record {
                    Record::Rewrite(_) => {}
                    Record::Diff(diff) => drop(self.ledger.add_diff(diff)?),
                    Record::Selection(selection) => self.ahead.push(Selection::clone(selection)),
                    _ => bail!("a replica sent a record that is no part of a selection"),
                }
            }
        }
        let waiting: usize = self
            .ahead
            .iter()
            .map(|selection| selection.added.len())
            .sum();
        if page.next.is_none() || waiting >= CATCH_UP_DIFFS {
            self.move_up()?;
        }
        Ok(page.next)
    }

    /// Applies the selections that have arrived, if the last of them is an improvement.
    pub fn move_up(&mut self) -> anyhow::Result<()> {
        let last = self.ahead.last().map(Selection::rank);
        if better(self.best, last) == self.best {
            return Ok(());
        }
        let shared = self.ahead[0]
            .number
            .checked_sub(1)
            .and_then(|number| usize::try_from(number).ok());
        let shared = shared
            .filter(|&shared| shared <= self.chain.len())
            .context("a selection's parent is unknown")?;
        self.switch(shared)
    }

    /// Whether selections have arrived that are not applied yet.
    pub fn has_pages_ahead(&self) -> bool {
        !self.ahead.is_empty()
    }

    /// Goes back to a selection that it has passed, though that is worse.
    pub fn turn_back(&mut self, rank: Option<Rank>) -> anyhow::Result<()> {
        if rank == self.best {
            return Ok(());
        }
        let (shared, way) = self.way_to(rank)?;
        self.ahead = way.into_iter().cloned().collect();
        self.switch(shared)
    }

    /// Puts the selections that are ahead in the place of all but the first `shared` ones.
    fn switch(&mut self, shared: usize) -> anyhow::Result<()> {
        self.chosen();
        let chosen = self.chosen.get_mut().expect("it was just built");
        chosen.switch(&self.ledger, self.chain[shared..].iter().rev(), &self.ahead)?;
        self.left
            .extend(self.chain.drain(shared..).map(|it| (it.id(), it)));
        self.chain.append(&mut self.ahead);
        self.best = self.chain.last().map(Selection::rank);
        Ok(())
    }
}
