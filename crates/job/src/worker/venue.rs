//! What the workers of one process know about one circuit.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use regraft_check::Checker;
use regraft_circuit::Coupling;
use regraft_diff::RewriteId;
use regraft_search::Memory;
use tokio::sync::OnceCell;

use crate::announcement::{Entry, Part};
use crate::clock::JobClock;
use crate::protocol::{FeedCursor, Quote};
use crate::steward::MS_PER_WORKER;

/// When this many rewrites are known to be saved, they are forgotten, and sent again if needed.
const MAX_SAVED_REWRITES: usize = 50_000;
const SHUN: Duration = Duration::from_millis(100);

/// A job that has been announced.
pub(super) struct OpenJob {
    pub seed: u64,
    pub clock: Arc<JobClock>,
    pub circuits: u32,
    pub gates: u64,
    pub closed: AtomicBool,
    /// Set once the rewrites that the job starts from have been asked for.
    pub primed: AtomicBool,
}

impl OpenJob {
    pub fn new(part: &Part, clock: Arc<JobClock>) -> Self {
        Self {
            seed: part.seed,
            clock,
            circuits: part.job_circuits.max(1),
            gates: part.job_gates.max(1),
            closed: AtomicBool::new(false),
            primed: AtomicBool::new(false),
        }
    }
}

/// What it takes to search a circuit's tiles.
#[derive(Clone)]
pub(super) struct Setting {
    pub checker: Arc<Checker>,
    pub memory: Arc<Memory>,
    pub coupling: Option<Arc<Coupling>>,
}

/// A circuit that may be searched.
pub(super) struct Venue {
    pub job: Arc<OpenJob>,
    pub entry: Entry,
    /// In the job's time.
    until_ms: u64,
    pub setting: OnceCell<Setting>,
    pub state: Mutex<VenueState>,
}

/// Names a harvest in an outbox.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Ticket {
    pub sent: Instant,
    pub worker: u64,
    pub number: u64,
}

#[derive(Default)]
pub(super) struct VenueState {
    /// What its steward last said, and when. An inner `None` means that nobody has searched it.
    pub quote: Option<(Option<Quote>, Instant)>,
    /// How many of this process's workers are asking for a tile.
    pub arriving: u32,
    /// No steward answered, or it had no room, so no worker goes there until then.
    pub shunned_until: Option<Instant>,
    /// Its steward has said that the store is behind, and that holds until then.
    behind_until: Option<Instant>,
    /// The harvests that are not saved yet, oldest first.
    pub unsaved: BTreeSet<Ticket>,
    pub feed: FeedCursor,
    pub saved_rewrites: HashSet<RewriteId>,
}

/// A random pause before asking again, which keeps the steward's load the same for any number of `askers`.
fn turn(askers: u32) -> Duration {
    let mean = Duration::from_millis(MS_PER_WORKER * u64::from(askers));
    mean.mul_f64(rand::random_range(0.0..2.0))
}

impl Venue {
    pub fn new(job: Arc<OpenJob>, entry: Entry, until_ms: u64) -> Self {
        Self {
            job,
            entry,
            until_ms,
            setting: OnceCell::new(),
            state: Mutex::default(),
        }
    }

    pub fn time_left(&self) -> Duration {
        Duration::from_millis(self.until_ms.saturating_sub(self.job.clock.now_ms()))
    }

    pub fn is_open(&self) -> bool {
        !self.job.closed.load(Relaxed) && !self.time_left().is_zero()
    }

    /// Whether it is too late for a diff to reach any result.
    pub fn is_over(&self, grace: Duration) -> bool {
        self.job.clock.now_ms() > self.until_ms.saturating_add(grace.as_millis() as u64)
            || self.job.closed.load(Relaxed)
    }

    pub fn hear(&self, quote: Option<Quote>) {
        self.state.lock().quote = Some((quote, Instant::now()));
    }

    /// A pause before a batch that must wait asks again. Only workers with a lease have batches, and
    /// during a first pass those are a few of a crowd.
    pub fn turn_at_turnstile(&self) -> Duration {
        let leases = self.quote().map_or(0, |it| it.workers + it.handovers);
        turn(leases.clamp(1, self.crowd()))
    }

    /// Notes that the store is behind, and that the steward will be heard again within `time`.
    pub fn note_backlog(&self, time: Duration) {
        let until = &mut self.state.lock().behind_until;
        *until = Some(Instant::now() + time).max(*until);
    }

    /// Whether the steward has lately said that the store is behind. A silent one says no such thing.
    pub fn has_backlog(&self) -> bool {
        let until = self.state.lock().behind_until;
        until.is_some_and(|until| Instant::now() < until)
    }

    /// Keeps this process's workers away for a moment.
    pub fn shun(&self) {
        let until = Instant::now() + SHUN.max(turn(self.crowd()) / 2);
        self.state.lock().shunned_until = Some(until);
    }

    /// How many workers were here when the steward was last heard, and at least one.
    pub fn crowd(&self) -> u32 {
        self.quote().map_or(1, |quote| quote.crowd.max(1))
    }

    fn quote(&self) -> Option<Quote> {
        self.state.lock().quote.and_then(|(quote, _)| quote)
    }

    /// Leaves those of `rewrites` that the circuit's group is known to hold.
    pub fn keep_saved(&self, rewrites: &mut HashSet<RewriteId>) {
        let saved = &self.state.lock().saved_rewrites;
        rewrites.retain(|rewrite| saved.contains(rewrite));
    }

    /// Notes that the circuit's group holds these rewrites, so that diffs can go without them.
    pub fn holds(&self, rewrites: impl IntoIterator<Item = RewriteId>) {
        let saved = &mut self.state.lock().saved_rewrites;
        if saved.len() > MAX_SAVED_REWRITES {
            saved.clear();
        }
        saved.extend(rewrites);
    }
}
