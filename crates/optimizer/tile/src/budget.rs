//! The limits of one run, and the count of what it has used.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use regraft_diff::spare;

use crate::unproved::Unproved;

/// The share of the time left that a walk may take. Spelling out its proof takes the rest.
const WALKING_SHARE: f64 = 0.75;

/// One thread's unsaved wins may take one part in this many of the memory that is spare. Their harvest takes
/// as much again, and so does each copy on its way to the store.
const WINS_PART: u64 = 16;

/// The bytes that one thread's wins may take before it must wait for them to be saved.
pub fn room_for_wins() -> u64 {
    spare::SURE_BYTES.max(spare::bytes() / WINS_PART)
}

/// The end of a lease.
#[derive(Clone, Copy, Debug)]
pub struct Deadline {
    /// No walk begins after this.
    pub due: Instant,
    /// One that has begun may go on until this. Cut short, it would mostly be lost.
    pub latest: Instant,
}

impl From<Instant> for Deadline {
    fn from(due: Instant) -> Self {
        Self { due, latest: due }
    }
}

/// When a run ends: at the first of these limits.
#[derive(Clone, Copy, Debug)]
pub struct Budget<'a> {
    /// The end of the lease.
    pub until: Option<Deadline>,
    /// The most tries. Work outside the walks is counted in tries of about the same duration, so
    /// a run with this limit alone gives the same result on any machine.
    pub tries: Option<u64>,
    /// The wins after which no more are looked for. One that has been found still goes to all its
    /// places, or a circuit that repeats would cease to. Several may become one diff.
    pub credits: u32,
    /// Ends the run promptly once set.
    pub stop: &'a AtomicBool,
}

/// A budget in use.
#[derive(Clone, Copy)]
pub struct Meter<'a> {
    budget: Budget<'a>,
    began: Instant,
    pub tries: u64,
    pub wins: u32,
    /// The memory of those, and their room when that was last measured, if they have to keep to one.
    win_bytes: u64,
    pub room_bytes: Option<u64>,
    /// The proofs that have failed.
    pub unproved: u64,
    /// Is told the tries so far at each look at the stop signal.
    pub progress: &'a dyn Fn(u64),
}

impl<'a> Meter<'a> {
    pub fn new(budget: Budget<'a>) -> Self {
        Self {
            budget,
            began: Instant::now(),
            tries: 0,
            wins: 0,
            win_bytes: 0,
            room_bytes: None,
            unproved: 0,
            progress: &|_| (),
        }
    }

    /// Whether even work that has begun must stop.
    pub fn is_late(&self) -> bool {
        self.is_late_after(0)
    }

    /// The same, within work whose `uncounted` tries are added only at its end.
    pub fn is_late_after(&self, uncounted: u64) -> bool {
        (self.progress)(self.tries + uncounted);
        let Budget { until, stop, .. } = self.budget;
        stop.load(Ordering::Relaxed) || until.is_some_and(|until| Instant::now() >= until.latest)
    }

    /// What a proof has given. One that has failed is counted, and ends a test.
    pub fn proved<T>(&mut self, proof: Result<T, impl Into<Unproved>>) -> Option<T> {
        let count = |cause: Unproved| {
            debug_assert!(!cause.is_fault(), "{cause}");
            self.unproved += u64::from(cause.is_fault());
        };
        proof.map_err(Into::into).map_err(count).ok()
    }

    /// Counts a win that holds so many `bytes`.
    pub fn count_win(&mut self, bytes: u64) {
        let chunks = |bytes: u64| bytes / spare::SURE_BYTES;
        if chunks(self.win_bytes + bytes) > chunks(self.win_bytes) {
            self.room_bytes = self.room_bytes.map(|_| room_for_wins());
        }
        self.wins += 1;
        self.win_bytes += bytes;
    }

    pub fn has_credit(&self) -> bool {
        self.wins < self.budget.credits && self.room_bytes.is_none_or(|room| self.win_bytes <= room)
    }

    fn tries_left(&self) -> u64 {
        self.budget
            .tries
            .map_or(u64::MAX, |limit| limit.saturating_sub(self.tries))
    }

    /// The longest walk that can be expected to cool before the run ends.
    pub fn longest_walk(&self) -> u64 {
        let in_time = self.budget.until.map_or(u64::MAX, |until| {
            let now = Instant::now();
            let tries_a_second =
                (self.tries as f64 + 1e4) / ((now - self.began).as_secs_f64() + 1e-2);
            (until.latest.saturating_duration_since(now).as_secs_f64()
                * tries_a_second
                * WALKING_SHARE) as u64
        });
        in_time.min(self.tries_left())
    }

    /// Whether any limit is reached.
    pub fn is_spent(&self) -> bool {
        let is_due = (self.budget.until).is_some_and(|until| Instant::now() >= until.due);
        !self.has_credit() || self.tries_left() == 0 || is_due || self.is_late()
    }
}
