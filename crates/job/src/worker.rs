//! A worker: one thread that leases tiles, searches them and publishes what it finds.

mod crew;
mod outbox;
mod scheduler;
mod venue;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use regraft_circuit::Cost;
use regraft_search::{Budget, Harvest, Memory, Searcher, TileSearch};
use rustix::time::{ClockId, clock_gettime};

pub(crate) use self::crew::Crew;
use self::outbox::{Delivery, Outbox};
use self::scheduler::{Held, Leased};
use self::venue::Venue;
use crate::announcement::unix_ms;
use crate::protocol::{LeaseName, Progress, Work};

/// How long a worker that holds a whole circuit waits for the next lease before it searches on.
const PATIENCE: Duration = Duration::from_millis(1_000);
/// How often a worker that cannot get a new tile publishes what it has found in the old one.
const OVERTIME: Duration = Duration::from_secs(2);

/// The most diffs that a worker holds back.
const MAX_RUN_DIFFS: u32 = 16_384;

/// One tile under one lease.
struct Stint {
    venue: Arc<Venue>,
    search: TileSearch,
    lease: LeaseName,
    lease_ms: u64,
    whole: bool,
    /// What the tile costs now.
    cost: Cost,
    credits: u32,
    /// What has been found and not yet published, and the processor time that it took.
    found: Option<(Harvest, f64)>,
    exhausted: bool,
}

struct Worker {
    crew: Arc<Crew>,
    name: String,
    /// A hash of the name.
    id: u64,
    /// For the library of the latest tile.
    searcher: Option<(Arc<Memory>, Searcher)>,
    outbox: Outbox,
}

/// The processor time that this thread has used.
fn thread_seconds() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

impl Worker {
    fn new(crew: Arc<Crew>, name: String) -> Self {
        let id = u128::from_le_bytes(regraft_diff::content_hash(b'W', name.as_bytes())) as u64;
        Self {
            outbox: Outbox::new(crew.clone(), id),
            crew,
            id,
            name,
            searcher: None,
        }
    }

    /// Works until the node stops.
    fn run(mut self) {
        while self.crew.runtime.block_on(self.crew.wait_for_work()) {
            let first = self
                .crew
                .runtime
                .block_on(self.crew.next_lease(self.id, None));
            let mut current = first.and_then(|leased| self.begin(leased, None));
            while let Some(mut stint) = current {
                self.serve(&mut stint);
                let next = self.move_on(&mut stint);
                current = next.and_then(|leased| self.begin(leased, Some(stint)));
            }
        }
    }

    fn begin(&mut self, leased: Leased, last: Option<Stint>) -> Option<Stint> {
        let Leased {
            venue,
            setting,
            grant,
        } = leased;
        let (lease, lease_ms, credits) = (grant.lease, grant.lease_ms, grant.credits);
        let Some(tile) = grant.tile else {
            if last
                .as_ref()
                .is_some_and(|last| last.exhausted && !last.whole)
            {
                std::thread::sleep(Duration::from_millis(lease_ms));
            }
            return last.map(|last| Stint {
                lease,
                lease_ms,
                credits,
                ..last
            });
        };
        drop(last);
        if self
            .searcher
            .as_ref()
            .is_none_or(|(memory, _)| !Arc::ptr_eq(memory, &setting.memory))
        {
            let seed = venue.job.seed ^ self.id ^ lease.steward;
            self.searcher = Some((
                setting.memory.clone(),
                Searcher::new(setting.memory.clone(), seed),
            ));
        }
        let (_, searcher) = self.searcher.as_mut()?;
        let cost = setting
            .checker
            .library()
            .gate_set()
            .cost_of(&tile.gates.circuit);
        let search = searcher.open(tile, setting.coupling.clone(), grant.effort);
        let (whole, found, exhausted) = (grant.whole, None, false);
        Some(Stint {
            venue,
            search,
            lease,
            lease_ms,
            whole,
            cost,
            credits,
            found,
            exhausted,
        })
    }

    /// Searches for the length of the lease. A flood of diffs is published as it comes, so that the
    /// store works on it meanwhile and little is under way at the deadline.
    fn serve(&mut self, stint: &mut Stint) {
        let job = stint.venue.job.clone();
        let end = Instant::now() + Duration::from_millis(stint.lease_ms);
        loop {
            let credits = stint.credits;
            self.search(
                stint,
                end.saturating_duration_since(Instant::now()),
                &job.closed,
            );
            if credits - stint.credits < MAX_RUN_DIFFS / 2
                || stint.credits == 0
                || stint.exhausted
                || Instant::now() >= end
            {
                return;
            }
            self.publish(stint, false);
        }
    }

    fn search(&mut self, stint: &mut Stint, time: Duration, stop: &AtomicBool) {
        let Some((_, searcher)) = &mut self.searcher else {
            return;
        };
        let until = Some(Instant::now() + time.min(stint.venue.time_left()));
        let began_s = thread_seconds();
        let mut harvest = stint.search.run(
            searcher,
            Budget {
                until,
                tries: None,
                credits: stint.credits.min(MAX_RUN_DIFFS),
                stop,
            },
        );
        let mut search_s = thread_seconds() - began_s;
        self.crew.count(&harvest, search_s);
        stint.credits = stint.credits.saturating_sub(harvest.diffs.len() as u32);
        stint.cost -= harvest.gain;
        stint.exhausted = harvest.exhausted;
        if let Some((mut earlier, earlier_s)) = stint.found.take() {
            earlier.diffs.append(&mut harvest.diffs);
            harvest.diffs = earlier.diffs;
            harvest.folded += earlier.folded;
            harvest.reused += earlier.reused;
            search_s += earlier_s;
        }
        stint.found = Some((harvest, search_s));
    }

    /// Gets the next lease, and gives the last one back. The search goes on meanwhile, so a slow
    /// steward costs little, and a worker that is cut off stays useful.
    fn move_on(&mut self, stint: &mut Stint) -> Option<Leased> {
        // The next tile of a whole circuit overlaps this one, so it must include what was found.
        let published = stint.whole.then(|| self.publish(stint, false));
        let held = Held {
            venue: stint.venue.clone(),
            lease: stint.lease,
            cost: stint.cost,
            published,
        };
        let (sender, next) = mpsc::channel();
        let arrived = Arc::new(AtomicBool::new(false));
        let (crew, id, signal) = (self.crew.clone(), self.id, arrived.clone());
        self.crew.runtime.spawn(async move {
            let _gone = sender.send(crew.next_lease(id, Some(held)).await);
            signal.store(true, Relaxed);
        });
        let mut wait = if stint.whole {
            PATIENCE
        } else {
            Duration::ZERO
        };
        let leased = loop {
            match next.recv_timeout(wait) {
                Err(mpsc::RecvTimeoutError::Timeout) => {}
                outcome => break outcome.ok().flatten(),
            }
            let can_search = !stint.exhausted
                && stint.credits > 0
                && stint.venue.is_open()
                && self.crew.has_outbox_room();
            if can_search {
                self.search(stint, OVERTIME, &arrived);
            }
            if stint.found.is_some() && !arrived.load(Relaxed) {
                self.publish(stint, false);
            }
            wait = if can_search { Duration::ZERO } else { PATIENCE };
        };
        let stays = leased
            .as_ref()
            .filter(|next| Arc::ptr_eq(&next.venue, &stint.venue));
        let kept = stays.is_some_and(|next| next.grant.tile.is_none());
        // The steward itself takes back a whole circuit when it hands out the next.
        if stint.found.is_some() || !(kept || (stint.whole && stays.is_some())) {
            self.publish(stint, !kept);
        }
        leased
    }

    fn publish(&mut self, stint: &mut Stint, released: bool) -> Delivery {
        let mut progress = Progress {
            lease: stint.lease,
            released,
            worker: self.name.clone(),
            ..Progress::default()
        };
        let mut diffs = Vec::new();
        if let Some((harvest, search_s)) = stint.found.take() {
            progress.exhausted = harvest.exhausted;

            progress.work = Work {
                began_ms: unix_ms()
                    .saturating_sub(stint.venue.job.submitted_ms + (search_s * 1e3) as u64),
                ..Work::of(&harvest, search_s)
            };
            progress.effort = Some(harvest.effort);
            diffs = harvest.diffs;
        }
        self.outbox.send(&stint.venue, diffs, progress)
    }
}
