//! One tile under one lease: its search, and what has yet to be published.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use regraft_circuit::Cost;
use regraft_diff::{Placed, Tile};
use regraft_search::{Budget, Deadline, Searcher, TileSearch};
use rustix::time::{ClockId, clock_gettime};

use super::heartbeat::Heartbeat;
use super::ration::{REST, Ration};
use super::venue::{Setting, Venue};
use crate::protocol::{Grant, LeaseName, Progress, Work};
use crate::steward::TRIES_PER_MS;

/// A search pauses after this many wins, so that a flood of them can be published as it comes.
const MAX_RUN_WINS: u32 = 16_384;
/// An opening goes on while each stretch of it removes more than one part in this many of the cost.
const PAYING_PART: i64 = 100;
/// For how many times its lease a worker may stay on to finish a walk,
const GRACE_LEASES: u32 = 2;
/// but not so long that the lease lapses.
const MAX_GRACE: Duration = Duration::from_secs(3);

pub(super) struct Stint {
    pub venue: Arc<Venue>,
    search: TileSearch,
    pub lease: LeaseName,
    pub lease_ms: u64,
    pub whole: bool,
    /// Whether the tile is under no lease: see [`Grant::is_standby`].
    pub is_standby: bool,
    /// Harvests share it, so that it beats until the last has been saved.
    pub heartbeat: Option<Arc<Heartbeat>>,
    /// What the tile costs with the diffs that have been harvested.
    pub cost: Cost,
    credits: u32,
    /// During an opening, what the tile cost when that was last seen to pay.
    opening: Option<Cost>,
    /// The processor time since the last harvest, if there has been any search.
    unreported_s: Option<f64>,
    ration: Ration,
    stay_end: Instant,
}

/// Does `work`, and returns the processor time that it took as well.
fn timed<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let seconds = || {
        let time = clock_gettime(ClockId::ThreadCPUTime);
        time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
    };
    let began = seconds();
    (work(), seconds() - began)
}

impl Stint {
    pub fn open(
        searcher: &mut Searcher,
        venue: Arc<Venue>,
        setting: &Setting,
        tile: Tile,
        grant: &Grant,
        heartbeat: Option<Arc<Heartbeat>>,
    ) -> Self {
        let gate_set = setting.checker.library().gate_set();
        Self {
            venue,
            ration: Ration::new(tile.gates.ids.len()),
            cost: gate_set.cost_of(&tile.gates.circuit),
            search: searcher.open(tile, setting.coupling.clone(), grant.effort.clone()),
            lease: grant.lease,
            lease_ms: grant.lease_ms,
            whole: grant.whole,
            is_standby: false,
            heartbeat,
            credits: grant.credits,
            opening: None,
            unreported_s: None,
            stay_end: Instant::now(),
        }
    }

    /// Goes on with the same tile on new terms.
    pub fn renew(&mut self, grant: &Grant) {
        (self.lease, self.lease_ms, self.credits) = (grant.lease, grant.lease_ms, grant.credits);
        if grant.is_behind {
            let time = Duration::from_millis(self.lease_ms);
            self.venue.note_backlog(time);
        }
    }

    /// Keeps the tile without a lease, for want of another.
    pub fn stand_by(&mut self) {
        (self.is_standby, self.heartbeat) = (true, None);
    }

    pub fn is_exhausted(&self) -> bool {
        self.search.is_exhausted()
    }

    pub fn has_had_first_pass(&self) -> bool {
        self.search.has_had_first_pass()
    }

    /// Lets work that needs the tile as it is go on for so long, whatever the lease.
    pub fn allow_stay(&mut self, time: Duration) {
        self.stay_end = Instant::now() + time;
    }

    pub fn is_engaged(&self) -> bool {
        self.search.is_engaged()
    }

    /// Makes this the opening of a circuit that repeats, with up to `race_tries` for a race.
    pub fn begin_opening(&mut self, race_tries: u64) {
        self.search.allow_race(race_tries);
        self.opening = Some(self.cost);
    }

    /// Whether this is an opening that has raced, or gained well, since the last call.
    pub fn is_still_opening(&mut self) -> bool {
        let cost = self.cost - self.search.withheld();
        let has_raced = self.search.take_has_raced();
        let pays = |then: &Cost| (*then - cost).two_qubit * PAYING_PART > cost.two_qubit;
        self.opening = (self.opening.filter(|then| has_raced || pays(then))).and(Some(cost));
        self.opening.is_some()
    }

    /// Whether there has been any search under the lease since the last harvest.
    pub fn has_news(&self) -> bool {
        self.unreported_s.is_some() && !self.is_standby
    }

    /// Searches for at most `time`, and returns its tries and the processor time that they took.
    pub fn search(
        &mut self,
        searcher: &mut Searcher,
        mut time: Duration,
        stop: &AtomicBool,
    ) -> (u64, f64) {
        if !self.whole && self.has_had_first_pass() && self.venue.has_backlog() {
            let Some(allowed) = self.ration.allow(time) else {
                std::thread::sleep(time.min(REST));
                return (0, 0.0);
            };
            time = allowed;
        }
        let (now, left) = (Instant::now(), self.venue.time_left());
        let stay_ms = self.stay_end.saturating_duration_since(now).as_millis();
        self.search.allow_stay(stay_ms as u64 * TRIES_PER_MS);
        let grace = MAX_GRACE.min(GRACE_LEASES * Duration::from_millis(self.lease_ms));
        let budget = Budget {
            until: Some(Deadline {
                due: now + left.min(time),
                latest: now + left.min(time + grace),
            }),
            tries: None,
            credits: MAX_RUN_WINS,
            stop,
        };
        self.search.set_whole(self.whole);
        let (tries, search_s) = timed(|| self.search.improve(searcher, budget));
        *self.unreported_s.get_or_insert(0.0) += search_s;
        self.ration.spend(search_s);
        (tries, search_s)
    }

    /// The diffs to save, and the report to send after them.
    pub fn harvest(&mut self, searcher: &mut Searcher) -> (Vec<Placed>, Progress) {
        let lease = self.lease;
        let Some(search_s) = self.unreported_s.take() else {
            let progress = Progress {
                lease,
                ..Progress::default()
            };
            return (Vec::new(), progress);
        };
        let (harvest, folding_s) = timed(|| self.search.harvest(searcher, self.credits));
        self.credits = self.credits.saturating_sub(harvest.diffs.len() as u32);
        self.cost -= harvest.gain;
        let now_ms = self.venue.job.clock.now_ms();
        let progress = Progress {
            lease,
            exhausted: harvest.exhausted,
            work: Work {
                began_ms: now_ms.saturating_sub((search_s * 1e3) as u64),
                ..Work::of(&harvest, search_s + folding_s)
            },
            effort: Some(harvest.effort),
            ..Progress::default()
        };
        (harvest.diffs, progress)
    }
}
