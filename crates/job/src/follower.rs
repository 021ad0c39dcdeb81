//! A client's own checked copy of one circuit's best selection. It trusts no replica.

use std::sync::{Arc, OnceLock};

use anyhow::{Context, bail};
use rayon::prelude::*;
use regraft_check::{Checker, Chosen, Ledger, MemoryShelf, PREFETCH_DIFFS};
use regraft_circuit::{Circuit, Cost, Coupling};
use regraft_diff::{Rank, Selection};
use regraft_store::{Follow, Followed, Record, better};

/// A long way behind, the follower moves up after about this many diffs, so that a deadline finds
/// most of what it has checked already in its result.
const CATCH_UP_DIFFS: usize = 10_000;

/// Checks the records that lead to a better selection, page by page, without I/O.
pub struct Follower {
    checker: Arc<Checker>,
    ledger: Ledger<MemoryShelf>,
    /// Built when it is first needed, so that a job's start does not wait for it.
    chosen: OnceLock<Chosen>,
    root_cost: Cost,
    /// The selections from the root to the one that `chosen` is.
    chain: Vec<Selection>,
    best: Option<Rank>,
    /// Selections that have arrived and are not applied yet.
    ahead: Vec<Selection>,
}

impl Follower {
    /// Starts at the bare root.
    pub fn new(checker: Arc<Checker>, root: Arc<Circuit>, coupling: Option<Arc<Coupling>>) -> Self {
        let ledger = Ledger::new(checker.clone(), root, coupling, MemoryShelf::default());
        Self {
            root_cost: ledger.library().gate_set().cost_of(ledger.root()),
            checker,
            ledger,
            chosen: OnceLock::new(),
            chain: Vec::new(),
            best: None,
            ahead: Vec::new(),
        }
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
        let rewrites = page
            .batch
            .records
            .par_iter()
            .with_min_len(256)
            .filter_map(|record| match record {
                Record::Rewrite(rewrite) => Some(self.checker.check(rewrite.clone())),
                _ => None,
            });
        for rewrite in rewrites.collect::<Result<Vec<_>, _>>()? {
            self.ledger.add_checked(&rewrite)?;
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
        self.chosen();
        let chosen = self.chosen.get_mut().expect("it was just built");
        chosen.switch(&self.ledger, self.chain[shared..].iter().rev(), &self.ahead)?;
        self.chain.truncate(shared);
        self.chain.append(&mut self.ahead);
        self.best = last;
        Ok(())
    }
}
