//! A second extraction, from the bare root.
//!
//! An extractor can never evict what it began with, or what it has frozen to bound its memory. So
//! once it has turned a diff away for that, and the circuit is quiet, all saved diffs are weighed
//! afresh. The cheaper outcome stands, and the best does not depend on when an extractor began.
//!
//! A rival, child or sequel may come after any number of other diffs. So a review freezes and forgets
//! nothing: old diffs are [shelved](Extractor::with_shelf), and read again when they bear on a choice.

use regraft_diff::{DiffId, MAX_SELECTION_DIFFS, Rank, Selection};
use regraft_extract::Extractor;

use super::news::{Lender, old_diffs};
use crate::protocol::LeaseAsk;

/// How long a circuit has had no diff and no worker before a review begins.
pub(super) const QUIET_MS: u64 = 1_000;
/// The most diffs that are weighed in one turn.
const DIFFS_A_TURN: u32 = 4_096;

/// What one lap takes on a busy machine, for each diff and for each gate.
const LAP_NS: (u64, u64) = (20_000, 300);
/// A review begins so many laps before the search ends.
const HEAD_START_LAPS: u64 = 8;
/// A job's end has time for a lap of one part in so many of the job's, or of this long.
const ENDING: (u64, u64) = (100, 500);

/// How long a lap takes over so many diffs and gates.
fn lap_ms((diffs, gates): (u32, usize)) -> u64 {
    (LAP_NS.0 * u64::from(diffs) + LAP_NS.1 * gates as u64) / 1_000_000
}

/// The end of the search, as a worker has told it.
#[derive(Clone, Copy)]
pub(super) struct Finish {
    at_ms: u64,
    job_ms: u64,
}

impl Finish {
    pub fn of(ask: &LeaseAsk, now_ms: u64) -> Self {
        Self {
            at_ms: now_ms.saturating_add(ask.left_ms),
            job_ms: ask.job_ms,
        }
    }

    /// Whether a review of this `size` must begin, to be done by then.
    pub fn is_near(self, size: (u32, usize), now_ms: u64) -> bool {
        self.at_ms <= now_ms + HEAD_START_LAPS * lap_ms(size)
    }

    /// Whether there would be no time for it, if only the last diffs called for it.
    pub fn is_too_short(self, diffs: u32) -> bool {
        lap_ms((diffs, 0)) > (self.job_ms / ENDING.0).max(ENDING.1)
    }
}

/// How often `extractor` has had to choose without diffs that were out of its reach.
pub(super) fn doubts(extractor: &Extractor) -> u64 {
    let stats = extractor.stats();
    stats.stale + stats.unreached + stats.doubtful
}

pub(super) struct Review {
    pub extractor: Extractor,
    /// Those of the diffs that have been read, by number.
    ids: Vec<DiffId>,
}

impl Review {
    /// `None` if the replica does not hold its input at present.
    pub fn begin<L: Lender>(lender: &mut L, seed: u64) -> Result<Option<Self>, L::Error> {
        let origin = lender.lend(|replica| Ok(Some(replica.origin().cloned())))?;
        Ok(origin.map(|it| Self {
            extractor: Extractor::of_root(it.library, &it.circuit, it.id, seed).with_shelf(),
            ids: Vec::new(),
        }))
    }

    /// Weighs more of the first `saved` diffs, and tells whether that was the last of them. After an
    /// error the review is of no use.
    pub fn advance<L: Lender>(&mut self, lender: &mut L, saved: u32) -> Result<bool, L::Error> {
        let read = self.ids.len() as u32;
        let end = saved.min(read + DIFFS_A_TURN);
        let diffs = old_diffs(lender, &Vec::from_iter(read..end))?;
        self.ids.extend(diffs.iter().map(|placed| placed.id));
        let (mut outcome, mut read_again) = (Ok(end == saved), 0);
        self.extractor.offer_from(diffs, &mut |number| {
            outcome.as_ref().ok()?;
            read_again += 1;
            let diffs = old_diffs(lender, &[number]);
            diffs.map_err(|error| outcome = Err(error)).ok()?.pop()
        });
        tracing::trace!(read = end, saved, read_again, "a review goes on");
        outcome
    }

    /// Has the outcome selected as one change to `head`, and tells whether that can be done. Selections
    /// from the bare root would have every replica and reader check all the chosen diffs again.
    pub fn join<L: Lender>(&mut self, lender: &mut L, head: Rank) -> Result<bool, L::Error> {
        let unchosen = lender.lend(|replica| {
            let is_best = replica.best() == Some(head);
            Ok(Some(
                is_best.then(|| replica.unchosen(usize::MAX)).transpose()?,
            ))
        })?;
        let Some(unchosen) = unchosen else {
            return Ok(false);
        };
        let (chosen, parent) = (self.extractor.chosen(), (head.id, head.number.0));
        let mut change = Selection::adding(Some(parent), Vec::new(), self.extractor.cost());
        for (number, &id) in (0..).zip(&self.ids) {
            match (
                unchosen.binary_search(&number).is_err(),
                chosen.contains(&id),
            ) {
                (true, false) => change.removed.push(id),
                (false, true) => change.added.push(id),
                _ => {}
            }
        }
        change.removed.reverse();
        let fits = change.removed.len() + change.added.len() <= MAX_SELECTION_DIFFS;
        if fits {
            self.extractor.restate(change);
        }
        Ok(fits)
    }
}

#[cfg(test)]
mod tests;
