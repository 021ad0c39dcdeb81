//! A worker: one thread that leases tiles, searches them and publishes what it finds.

mod board;
mod crew;
mod heartbeat;
mod outbox;
mod ration;
mod scheduler;
mod stint;
mod venue;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use regraft_search::{Memory, Searcher, repeats};

pub(crate) use self::crew::Crew;
use self::heartbeat::Heartbeat;
use self::outbox::{Delivery, Outbox};
use self::scheduler::{Held, Leased};
use self::stint::Stint;
use self::venue::Venue;
use crate::protocol::Progress;

/// How long a worker that holds a whole circuit waits for the next lease before it searches on.
const PATIENCE: Duration = Duration::from_millis(1_000);
/// How long a worker waits for a lease before it searches a standby. Most waits are shorter, and
/// the machine's cores are then better left to the first pass and the store.
const STANDBY_PATIENCE: Duration = Duration::from_secs(4);
/// How often a worker that cannot get a new tile publishes what it has found in the old one.
const OVERTIME: Duration = Duration::from_secs(2);
/// How many times its lease a worker may take to finish a tile's first pass.
const MAX_FIRST_PASS_LEASES: u32 = 4;

struct Worker {
    crew: Arc<Crew>,
    name: String,
    /// A hash of the name.
    id: u64,
    /// For the library of the latest tile.
    searcher: Option<(Arc<Memory>, Searcher)>,
    outbox: Outbox,
    /// The circuit of the latest lease.
    venue: Option<Arc<Venue>>,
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
            venue: None,
        }
    }

    /// Works until the node stops.
    fn run(&mut self) {
        while self.crew.runtime.block_on(self.crew.wait_for_work()) {
            let first = self
                .crew
                .runtime
                .block_on(self.crew.next_lease(self.id, None, true));
            let mut current = first.and_then(|leased| self.begin(leased, None));
            while let Some(mut stint) = current {
                let next = if stint.is_standby {
                    self.await_lease(&mut stint, None, STANDBY_PATIENCE)
                } else {
                    self.serve(&mut stint);
                    self.move_on(&mut stint)
                };
                current = next.and_then(|leased| self.begin(leased, Some(stint)));
            }
        }
    }

    fn begin(&mut self, leased: Leased, last: Option<Stint>) -> Option<Stint> {
        let Leased {
            venue,
            setting,
            mut grant,
            race_tries,
            stay,
        } = leased;
        self.venue = Some(venue.clone());
        let is_standby = grant.is_standby();
        let Some(tile) = grant.tile.take() else {
            let mut stint = last?;
            stint.renew(&grant);
            stint.allow_stay(stay);
            if stint.is_exhausted() && !stint.whole {
                std::thread::sleep(Duration::from_millis(stint.lease_ms));
            }
            return Some(stint);
        };
        drop(last);
        self.searcher
            .take_if(|(memory, _)| !Arc::ptr_eq(memory, &setting.memory));
        let (_, searcher) = self.searcher.get_or_insert_with(|| {
            let (memory, seed) = (
                &setting.memory,
                venue.job.seed ^ self.id ^ grant.lease.steward,
            );
            (memory.clone(), Searcher::new(memory.clone(), seed))
        });
        let race_tries = race_tries.filter(|_| repeats(&tile.gates.circuit));
        let heartbeat = Heartbeat::start(&self.crew, &venue, grant.lease, tile.gates.ids.len());
        let mut stint = Stint::open(searcher, venue, &setting, tile, &grant, heartbeat);
        stint.allow_stay(stay);
        if is_standby {
            stint.stand_by();
        }
        if let Some(tries) = race_tries {
            stint.begin_opening(tries);
        }
        Some(stint)
    }

    /// Searches for the length of the lease. A flood of diffs is published as it comes, so that the
    /// store works on it meanwhile and little is under way at the deadline.
    fn serve(&mut self, stint: &mut Stint) {
        let job = stint.venue.job.clone();
        let (began, lease) = (Instant::now(), Duration::from_millis(stint.lease_ms));
        let mut end = began + lease;
        loop {
            let left = end.saturating_duration_since(Instant::now());
            self.search(stint, left, &job.closed);
            if stint.is_exhausted() || !stint.venue.is_open() {
                return;
            }
            if Instant::now() >= end {
                // A first pass that is cut short is mostly lost, and the next holder begins it again.
                let stays = if stint.has_had_first_pass() {
                    stint.is_still_opening()
                } else {
                    began.elapsed() < lease * MAX_FIRST_PASS_LEASES
                };
                if !stays && !stint.is_engaged() {
                    return;
                }
                end = Instant::now() + OVERTIME.min(lease / 2);
            }
            self.publish_if_clear(stint);
        }
    }

    fn search(&mut self, stint: &mut Stint, time: Duration, stop: &AtomicBool) {
        if let Some((_, searcher)) = &mut self.searcher {
            let (tries, search_s) = stint.search(searcher, time, stop);
            self.crew.count_search(tries, search_s);
        }
    }

    /// Gets the next lease, and gives the last one back.
    fn move_on(&mut self, stint: &mut Stint) -> Option<Leased> {
        // The next tile of a whole circuit overlaps this one, so it must include what was found.
        let published = stint.whole.then(|| self.publish(stint, false));
        let held = Held {
            venue: stint.venue.clone(),
            lease: stint.lease,
            cost: stint.cost,
            published,
        };
        let patience = if stint.whole {
            PATIENCE
        } else {
            Duration::ZERO
        };
        let leased = self.await_lease(stint, Some(held), patience);
        if leased.as_ref().is_some_and(|next| next.grant.is_recall()) {
            self.publish(stint, true);
            stint.stand_by();
            return self.await_lease(stint, None, STANDBY_PATIENCE);
        }
        let stays = leased
            .as_ref()
            .filter(|next| Arc::ptr_eq(&next.venue, &stint.venue));
        if stays.is_some_and(|next| next.grant.tile.is_none()) {
            self.publish_if_clear(stint);
        } else if stint.has_news() || !(stint.whole && stays.is_some()) {
            // The steward itself takes back a whole circuit when it hands out the next.
            self.publish(stint, true);
        }
        leased
    }

    /// Asks for a lease, and after `wait` searches on until it comes. So a slow steward costs
    /// little, and a worker that is cut off stays useful.
    fn await_lease(
        &mut self,
        stint: &mut Stint,
        held: Option<Held>,
        mut wait: Duration,
    ) -> Option<Leased> {
        let (sender, next) = mpsc::channel();
        let arrived = Arc::new(AtomicBool::new(false));
        let (crew, id, signal) = (self.crew.clone(), self.id, arrived.clone());
        self.crew.runtime.spawn(async move {
            let _gone = sender.send(crew.next_lease(id, held, false).await);
            signal.store(true, Relaxed);
        });
        loop {
            match next.recv_timeout(wait) {
                Err(mpsc::RecvTimeoutError::Timeout) => {}
                outcome => return outcome.ok().flatten(),
            }
            let can_search =
                !stint.is_exhausted() && stint.venue.is_open() && self.crew.has_outbox_room();
            if can_search {
                self.search(stint, OVERTIME, &arrived);
            }
            if !arrived.load(Relaxed) {
                self.publish_if_clear(stint);
            }
            wait = if can_search { Duration::ZERO } else { PATIENCE };
        }
    }

    /// Publishes, unless an earlier harvest is still waiting to be saved. Wins that wait in the
    /// tile are folded together, which leaves a busy store less to do.
    fn publish_if_clear(&mut self, stint: &mut Stint) {
        if stint.has_news() && (self.outbox.is_clear(&stint.venue) || !stint.venue.is_open()) {
            self.publish(stint, false);
        }
    }

    fn publish(&mut self, stint: &mut Stint, released: bool) -> Delivery {
        let (_, searcher) = self.searcher.as_mut().expect("a stint has a searcher");
        let (diffs, progress) = stint.harvest(searcher);
        self.crew.count_diffs(diffs.len());
        let progress = Progress {
            released,
            worker: self.name.clone(),
            ..progress
        };
        (self.outbox).send(&stint.venue, diffs, progress, stint.heartbeat.clone())
    }
}
