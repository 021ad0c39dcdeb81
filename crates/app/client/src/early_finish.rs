//! Ends the smaller circuits of a huge batch ahead of the others, as the [plan](crate::planner::early) says.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::SetOnce;

use crate::planner::early::Pace;

/// So many of the largest circuits are searched to the end.
pub(crate) const STAYING: usize = 512;
/// How long workers have to hear of an end, and a circuit has to settle after it.
const NOTICE: Duration = Duration::from_millis(150);
const SETTLING: Duration = Duration::from_secs(4);

/// The early end of one circuit.
#[derive(Clone, Copy)]
pub(crate) struct Dismissal {
    pub search_end: Instant,
    /// What has not been checked by now stays out of its result.
    pub cutoff: Instant,
}

/// One circuit's part in the closing.
#[derive(Default)]
pub(crate) struct Ticket {
    pub is_read: AtomicBool,
    pub is_searched: AtomicBool,
    pub dismissal: SetOnce<Dismissal>,
    is_done: AtomicBool,
}

#[derive(Default)]
struct Meter {
    pace: Pace,
    /// How many are being written, and since when that time has not been counted.
    writing: u32,
    since: Option<Instant>,
}

impl Meter {
    fn read(&mut self) -> Pace {
        let now = Instant::now();
        if let Some(since) = self.since.replace(now).filter(|_| self.writing > 0) {
            self.pace.busy_s += (now - since).as_secs_f64();
        }
        self.pace
    }
}

/// See the module.
pub(crate) struct EarlyFinish {
    /// By size, the largest first.
    tickets: Vec<Arc<Ticket>>,
    staying: usize,
    meter: Mutex<Meter>,
}

impl EarlyFinish {
    /// For so many `circuits`, of which the largest `staying` never end early.
    pub fn new(circuits: usize, staying: usize) -> Self {
        Self {
            tickets: (0..circuits).map(|_| Arc::default()).collect(),
            staying,
            meter: Mutex::default(),
        }
    }

    pub fn ticket(&self, rank: usize) -> &Arc<Ticket> {
        &self.tickets[rank]
    }

    /// Notes that a circuit has its result, or will get none.
    pub fn finish(&self, rank: usize) {
        self.tickets[rank].is_done.store(true, Relaxed);
    }

    /// Times the `writing` of a circuit.
    pub async fn time<T>(&self, ticket: &Ticket, writing: impl Future<Output = T>) -> T {
        let is_timed = ticket.dismissal.initialized();
        let count = |change: i32| {
            let mut meter = self.meter.lock();
            meter.read();
            meter.writing = meter.writing.saturating_add_signed(change);
            meter.pace.written += usize::from(change < 0);
        };
        count(is_timed.into());
        let outcome = writing.await;
        count(-i32::from(is_timed));
        outcome
    }

    /// The circuits to end now, if all must have ended in `left`. `None` once there will be no more.
    pub fn due(&self, elapsed: Duration, left: Duration) -> Option<Vec<&Ticket>> {
        let tickets = self.tickets.iter().enumerate().skip(self.staying);
        let (ending, mut open): (Vec<_>, Vec<_>) = tickets
            .filter(|(_, ticket)| !ticket.is_done.load(Relaxed))
            .partition(|(_, ticket)| ticket.dismissal.initialized());
        let (pace, counts) = (self.meter.lock().read(), (open.len(), ending.len()));
        let count = pace.due(counts, elapsed.as_secs_f64(), left.as_secs_f64());
        if count > 0 {
            // Those that have had their turn, then those that have yet to be read.
            open.sort_by_cached_key(|&(rank, ticket)| {
                let is_read = ticket.is_read.load(Relaxed);
                (!ticket.is_searched.load(Relaxed), is_read, Reverse(rank))
            });
        }
        let due = open[..count].iter().map(|(_, ticket)| &***ticket);
        (!open.is_empty()).then(|| due.collect())
    }

    /// Ends the circuits of `tickets`.
    pub fn dismiss(&self, tickets: &[&Ticket]) {
        let search_end = Instant::now() + NOTICE;
        let dismissal = Dismissal {
            search_end,
            cutoff: search_end + SETTLING,
        };
        for ticket in tickets {
            let _only_once = ticket.dismissal.set(dismissal);
        }
    }
}
