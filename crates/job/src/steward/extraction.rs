//! Keeps an extractor in step with a replica, and turns its progress into selections.

use regraft_circuit::Cost;
use regraft_diff::{Placed, Rank, Selection, Snapshot};
use regraft_extract::Extractor;
use regraft_search::repeats;
use regraft_store::{Origin, Replica, Stop, better};

use crate::report::GainCounts;

/// The most diffs taken from the replica at once, so that it is never held up for long.
const MAX_NEWS_DIFFS: usize = 8_192;
/// The most unchosen diffs that a new extractor weighs again.
const MAX_UNCHOSEN_DIFFS: usize = 200_000;
const MIN_SELECTION_GAP_MS: u64 = 20;
/// A replica may have to search the whole graph for cycles before it accepts a selection, so large
/// graphs get fewer.
const GATES_PER_SELECTION_GAP_MS: usize = 8_000;

/// How much of a replica's contents a steward has taken in.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reading {
    /// How many saved diffs.
    pub(super) diffs: u32,
    /// The best selection that the steward's extractor began with or has made, if it has one.
    pub(super) record: Option<Option<Rank>>,
    /// Whether an extractor is wanted even if no diff is new.
    pub(super) wanted: bool,
}

/// What a replica has that a steward does not.
pub struct News {
    /// Where to start from, if the steward has no extractor or another's selection is better.
    pub(super) start: Option<Start>,
    pub(super) diffs: Vec<Placed>,
    /// How many saved diffs the steward has been told of, with these.
    pub(super) read: u32,
    /// Whether the replica has more.
    pub more: bool,
}

pub(super) struct Start {
    origin: Origin,
    /// The best selection and its graph, or `None` for the bare root.
    best: Option<(Rank, Snapshot)>,
}

impl Reading {
    /// What is new in `replica`, if anything is.
    pub fn news(self, replica: &mut Replica) -> Result<Option<News>, Stop> {
        let Some(origin) = replica.origin().filter(|_| replica.is_ready()) else {
            return Ok(None);
        };
        let (best, saved) = (replica.best(), replica.saved_diffs());
        let overtaken = self
            .record
            .is_some_and(|record| better(record, best) != record);
        if overtaken || (self.record.is_none() && (self.wanted || saved > self.diffs)) {
            let origin = origin.clone();
            let snapshot = best.map(|_| replica.snapshot()).transpose()?.flatten();
            let start = Some(Start {
                origin,
                best: best.zip(snapshot),
            });
            // After a rest with nothing new, every unchosen diff has been weighed already.
            let is_weighed = !overtaken && saved == self.diffs;
            let diffs = if is_weighed {
                Vec::new()
            } else {
                replica.unchosen(MAX_UNCHOSEN_DIFFS)?
            };
            return Ok(Some(News {
                start,
                diffs,
                read: saved,
                more: false,
            }));
        }
        let diffs = replica.diffs(self.diffs, MAX_NEWS_DIFFS)?;
        let read = self.diffs + diffs.len() as u32;
        Ok((read > self.diffs).then_some(News {
            start: None,
            diffs,
            read,
            more: read < saved,
        }))
    }
}

/// An extractor and the chain of selections that it has proposed.
pub(super) struct Extraction {
    pub extractor: Extractor,
    /// Whether it began on a circuit that repeats. One that takes over from another is past the opening.
    pub wants_opening: bool,
    /// The last selection.
    pub head: Option<Rank>,
    /// The best. A large change comes in parts, and the first may be a step back.
    pub record: Option<Rank>,
    /// Whether the last selection has still to be saved.
    pub saving: bool,
    /// The cost of `head`.
    proposed: Cost,
    next_selection_ms: u64,
}

impl Extraction {
    pub fn new(start: Start, seed: u64) -> Self {
        let (
            Origin {
                library,
                circuit,
                id,
                ..
            },
            (best, snapshot),
        ) = (start.origin, start.best.unzip());
        let base = best.map(|best| (best.id, best.number.0));
        let extractor = match snapshot {
            Some(snapshot) => Extractor::new(library, snapshot, base, seed),
            None => Extractor::of_root(library, &circuit, id, seed),
        };
        Self {
            proposed: extractor.cost(),
            extractor,
            wants_opening: best.is_none() && repeats(&circuit),
            head: best,
            record: best,
            saving: false,
            next_selection_ms: 0,
        }
    }

    pub fn next_selection_ms(&self) -> Option<u64> {
        (!self.saving && self.extractor.cost() < self.proposed).then_some(self.next_selection_ms)
    }

    pub fn gain(&self) -> GainCounts {
        let stats = self.extractor.stats();
        GainCounts {
            saved: stats.gain_offered.two_qubit,
            redone: stats.gain_redone.two_qubit + stats.gain_refused.two_qubit,
            undone: stats.gain_undone.two_qubit,
        }
    }

    pub fn propose(&mut self, now_ms: u64) -> Option<Selection> {
        let selection = (now_ms >= self.next_selection_ms).then(|| self.select())??;
        let gap_ms = (self.extractor.gate_count() / GATES_PER_SELECTION_GAP_MS) as u64;
        let is_full = self.extractor.cost() < selection.cost;
        self.next_selection_ms = now_ms
            + if is_full {
                0
            } else {
                gap_ms.max(MIN_SELECTION_GAP_MS)
            };
        Some(selection)
    }

    pub fn select(&mut self) -> Option<Selection> {
        let selection = (!self.saving).then(|| self.extractor.select())??;
        self.head = Some(selection.rank());
        self.record = better(self.record, self.head);
        self.proposed = selection.cost;
        self.saving = true;
        Some(selection)
    }
}
