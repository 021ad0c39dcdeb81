//! A second extraction, from the bare root.
//!
//! An extractor can never evict what it began with, or what it has frozen to bound its memory. So
//! once it has turned a diff away for that, and the circuit is quiet or a reader waits, all saved diffs are weighed
//! afresh. The cheaper outcome stands, and the best does not depend on when an extractor began.
//!
//! A rival, child or sequel may come after any number of other diffs. So a review freezes and forgets
//! nothing: old diffs are [shelved](Extractor::with_shelf), and read again when they bear on a choice.

use regraft_diff::{DiffId, MAX_SELECTION_DIFFS, Placed, Rank, Selection};
use regraft_extract::{Archive, Extractor};
use regraft_job::pace::{interrupted_review, review_ms};
use regraft_job::protocol::LeaseAsk;

use super::news::{Lender, old_diffs};
use super::{IDLE_MS, LOOK_MS, Steward};
use crate::line::ReviewTurn;

/// How long a circuit has had no diff and no worker before a review begins.
pub(super) const QUIET_MS: u64 = 1_000;
/// How often a review that a job's end waits for looks whether the last selection is saved.
const HURRY_MS: u64 = 5;
/// How often a long one looks whether its node has a turn for it.
const IN_LINE_MS: u64 = 50;
/// The most diffs that are weighed in one turn.
const DIFFS_A_TURN: u32 = 4_096;
/// They are read so many at a time, and no more once they have so many gates.
const DIFFS_A_READ: u32 = 32;
const GATES_A_TURN: u64 = 1 << 18;
/// A review of this length fits in any closing.
const BRIEF_MS: u64 = 1_000;

/// What a review may take in all, for each gate of the root and for each diff.
const BYTES: (u64, u64) = (170, 420);
/// What it may take in one more turn: for each diff so far, as its tables grow, and for each new one.
const TURN_BYTES: (u64, u64) = (170, 4_096);
/// How long it waits before it begins again, if the node lacks that.
const CROWDED_MS: u64 = 500;

/// A review begins so many times its length before the search ends.
const HEAD_START: u64 = 8;
/// A job's end has time for a review of one part in so many of the job's, or of this long.
const ENDING: (u64, u64) = (100, 500);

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

    /// Whether a review of this length must begin, to be done by then.
    pub fn is_near(self, length_ms: u64, now_ms: u64) -> bool {
        self.at_ms <= now_ms + HEAD_START * length_ms
    }

    /// Whether there would be no time for it, if only the last diffs called for it.
    pub fn is_too_short(self, length_ms: u64) -> bool {
        length_ms > (self.job_ms / ENDING.0).max(ENDING.1)
    }
}

/// The size of some diffs. One may have two gates, or a whole lap of routing.
#[derive(Clone, Copy, Default)]
pub(super) struct Volume {
    diffs: u64,
    /// Those consumed and those made.
    gates: u64,
}

impl Volume {
    pub fn add(&mut self, placed: &Placed) {
        self.diffs += 1;
        self.gates += (placed.diff.consumed.len() + placed.rewrite.made().gates.len()) as u64;
    }

    /// About how long a review takes to weigh so many `diffs` like these.
    fn weighing_ms(self, diffs: u32) -> u64 {
        let gates = u64::from(diffs) * (self.gates / self.diffs.max(1));
        review_ms(diffs.into(), gates as usize)
    }
}

/// How often `extractor` has had to choose without diffs that were out of its reach.
pub(super) fn doubts(extractor: &Extractor) -> u64 {
    let stats = extractor.stats();
    stats.stale + stats.unreached + stats.doubtful
}

/// Does `work` with the saved diffs as its archive, and returns how many it has read.
fn reading<L: Lender>(lender: &mut L, work: impl FnOnce(Archive)) -> Result<u64, L::Error> {
    let mut outcome = Ok(0);
    work(&mut |number| {
        *outcome.as_mut().ok()? += 1;
        let diffs = old_diffs(lender, &[number]);
        diffs.map_err(|error| outcome = Err(error)).ok()?.pop()
    });
    outcome
}

pub(super) struct Review {
    pub extractor: Extractor,
    /// Those of the diffs that have been read, by number.
    ids: Vec<DiffId>,
    /// Its node's, until it has read so many diffs.
    turn: Option<(ReviewTurn, u32)>,
}

impl Review {
    /// `None` if the replica does not hold its input at present.
    pub fn begin<L: Lender>(lender: &mut L, seed: u64) -> Result<Option<Self>, L::Error> {
        let origin = lender.lend(|replica| Ok(Some(replica.origin().cloned())))?;
        Ok(origin.map(|it| Self {
            extractor: Extractor::of_root(it.library, &it.circuit, it.id, seed)
                .within(it.depth)
                .with_shelf(),
            ids: Vec::new(),
            turn: None,
        }))
    }

    /// Its extractor, to go on with.
    pub fn into_extractor(mut self) -> Extractor {
        self.extractor.close_shelf();
        self.extractor
    }

    /// Weighs more of the first `saved` diffs, and tells whether that was the last of them. After an
    /// error the review is of no use.
    pub fn advance<L: Lender>(&mut self, lender: &mut L, saved: u32) -> Result<bool, L::Error> {
        let read = self.ids.len() as u32;
        let (mut end, mut diffs, mut volume) = (read, Vec::new(), Volume::default());
        while end < saved.min(read + DIFFS_A_TURN) && volume.gates < GATES_A_TURN {
            let numbers = end..saved.min(end + DIFFS_A_READ);
            end = numbers.end;
            let more = old_diffs(lender, &Vec::from_iter(numbers))?;
            diffs.extend(more.into_iter().inspect(|placed| volume.add(placed)));
        }
        self.ids.extend(diffs.iter().map(|placed| placed.id));
        let read_again = reading(lender, |archive| self.extractor.offer_from(diffs, archive))?;
        tracing::trace!(read = end, saved, read_again, "a review goes on");
        self.turn.take_if(|(_, until)| *until <= end);
        Ok(end == saved)
    }

    /// See [`Extractor::untangle`].
    pub fn untangle<L: Lender>(&mut self, lender: &mut L) -> Result<(), L::Error> {
        reading(lender, |archive| self.extractor.untangle(archive)).map(drop)
    }

    /// The memory that the next turn may take, with so many diffs `saved`.
    fn turn_bytes(&self, saved: u32) -> u64 {
        let read = self.ids.len() as u32;
        TURN_BYTES.0 * u64::from(read) + TURN_BYTES.1 * u64::from(DIFFS_A_TURN.min(saved - read))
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

impl Steward {
    /// Notes that a reader waits until the first so many `diffs` are [reviewed](Steward::reviewed_diffs). That is then done
    /// though workers search and other diffs come.
    pub fn want_review(&mut self, diffs: u64, now_ms: u64) {
        self.wanted = (self.wanted.0.max(diffs), now_ms);
        if self.is_review_wanted() {
            self.review_due_ms = Some(self.crowded_until_ms);
        }
    }

    fn is_review_wanted(&self) -> bool {
        u64::from(self.cleared_diffs) < self.wanted.0.min(self.read_diffs.into())
    }

    /// Takes a review one step further, if one is called for, and is wanted or no worker is about. One that the end
    /// of the search or an interruption would have to wait for begins early, and then keeps up with the new diffs.
    /// One that finds no memory gives back what it has, and stays owed. Probes are told of that.
    pub fn review<L: Lender>(&mut self, lender: &mut L, now_ms: u64) -> Result<(), L::Error> {
        let (review, is_wanted) = (self.review.take(), self.is_review_wanted());
        (self.review_due_ms, self.lacking_bytes) = (None, None);
        let Some(extraction) = &mut self.extraction else {
            return Ok(());
        };
        let (quiet_ms, look_ms) = match (self.is_halted, self.leases.is_empty()) {
            (true, _) => (Some(0), HURRY_MS),
            (false, is_left) => (is_left.then_some(self.last_needed_ms + QUIET_MS), LOOK_MS),
        };
        let is_quiet = quiet_ms.is_some_and(|quiet_ms| quiet_ms <= now_ms);
        let weighing_ms = self.volume.weighing_ms(self.read_diffs);
        let length_ms = weighing_ms + review_ms(0, extraction.extractor.gate_count());
        let finish = self.finish.filter(|_| !is_quiet);
        let is_near = finish.is_some_and(|it| it.is_near(length_ms, now_ms));
        let interrupted_ms =
            BRIEF_MS + interrupted_review(extraction.root_gates).as_millis() as u64;
        let is_early = is_near || (finish.is_some() && length_ms > interrupted_ms);
        let may_be_owed = is_near && finish.is_some_and(|it| it.is_too_short(weighing_ms));
        // A reader that has wanted one may well come again.
        let (wanted_diffs, wanted_ms) = self.wanted;
        let is_kept = review.is_some() && wanted_diffs > 0 && now_ms < wanted_ms + IDLE_MS;
        let is_due = is_quiet || (is_wanted && extraction.is_in_doubt());
        let goes_on = extraction.needs_review() || may_be_owed || (is_kept && !is_quiet);
        if !goes_on && !extraction.is_in_doubt() {
            return Ok(());
        }
        self.review_due_ms = quiet_ms.map(|quiet_ms| quiet_ms.max(now_ms + look_ms));
        if !is_due && !(goes_on && (is_early || is_kept)) {
            return Ok(());
        }
        let is_new_and_long = goes_on && review.is_none() && self.read_diffs > DIFFS_A_TURN;
        let turn =
            (self.flow.share.as_ref().filter(|_| is_new_and_long)).map(|it| it.review_turn());
        if let Some(None) = turn {
            self.review_due_ms = Some(now_ms + IN_LINE_MS);
            return Ok(());
        }
        let gates = extraction.root_gates as u64;
        let all_bytes = BYTES.0 * gates + BYTES.1 * u64::from(self.read_diffs);
        let bytes = (review.as_ref()).map_or(all_bytes, |it| it.turn_bytes(self.read_diffs));
        let last_bytes = Extractor::untangling_bytes(self.read_diffs);
        let bytes = u64::from(goes_on) * bytes + u64::from(is_due) * last_bytes;
        let may_ask = now_ms >= self.crowded_until_ms;
        let Some(_room) = may_ask.then(|| lender.set_aside(bytes)).flatten() else {
            if may_ask {
                tracing::debug!(bytes, "a review waits for memory");
                self.crowded_until_ms = now_ms + CROWDED_MS;
            }
            self.review_due_ms = Some(self.crowded_until_ms);
            // An interruption that may never come is not worth a takeover.
            let all_bytes = all_bytes + last_bytes + super::EXTRACTOR_BYTES_A_GATE * gates;
            self.lacking_bytes = (is_quiet || is_near).then_some(all_bytes);
            return Ok(());
        };
        if !goes_on {
            extraction.solve();
            extraction.extractor.untangle(&mut |_| None);
            self.review_due_ms = extraction.is_in_doubt().then_some(now_ms);
            self.note_cleared();
            return Ok(());
        }
        let review = match review {
            None => Review::begin(lender, self.name)?,
            review => review,
        };
        let Some(mut review) = review else {
            return Ok(());
        };
        if let Some(turn) = turn.flatten() {
            review.turn = Some((turn, self.read_diffs));
        }
        if !review.advance(lender, self.read_diffs)? {
            self.stay_awake(now_ms);
            (self.review, self.review_due_ms) = (Some(review), Some(now_ms));
        } else if !is_due || extraction.saving {
            self.review = Some(review);
        } else {
            extraction.solve();
            let left = extraction.conclude_review(lender, review)?;
            if left.is_none() {
                // Its counts are of all the diffs, and it has cut no tile.
                self.earlier_undone = 0;
                self.forget_leases(now_ms);
            }
            self.review = left.filter(|_| !is_quiet);
            self.review_due_ms.take_if(|_| self.review.is_none());
            self.note_cleared();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
