//! Ends the smaller circuits of a huge batch ahead of the others.
//!
//! Writing thousands of results takes seconds, and how many depends on the disk and on what else
//! runs. So it is not guessed: some are written early, and their pace says when the rest must follow.
//! See `journal/deadline.md`.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::SetOnce;

/// So many of the largest circuits are searched to the end.
pub(crate) const STAYING: usize = 512;
/// What a circuit's end is taken to cost until that is measured: far more than is usual.
const FEARED_S: f64 = 4e-3;
/// However short the time, this share of it passes before that is measured.
const LEAST_SHARE: f64 = 0.125;
/// What is kept back for a circuit: this multiple of what writing one has taken, and its last look.
const SAFETY: f64 = 2.0;
const LOOK_S: f64 = 300e-6;
/// The fewest circuits that end together, and the most that may be ending.
const BATCH: usize = 128;
const MOST_ENDING: usize = 4_096;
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

/// How the writing of dismissed circuits has gone.
#[derive(Clone, Copy, Default)]
struct Pace {
    written: usize,
    /// The time in which any was being written.
    busy: Duration,
}

impl Pace {
    fn seconds_each(self) -> f64 {
        self.busy.as_secs_f64() / self.written.max(1) as f64
    }

    /// How many to dismiss now, of so many that are `open` and with so many `ending` already.
    fn due(self, (open, ending): (usize, usize), elapsed_s: f64, left_s: f64) -> usize {
        let is_known = self.written >= BATCH;
        let each_s = match is_known {
            true => SAFETY * self.seconds_each() + LOOK_S,
            false if elapsed_s < LEAST_SHARE * (elapsed_s + left_s) => return 0,
            false => FEARED_S,
        };
        let excess = (open + ending).saturating_sub((left_s / each_s) as usize);
        // A few circuits show the disk's delay rather than its rate, so the batches grow step by step.
        let room = (2 * (BATCH + self.written)).min(MOST_ENDING);
        let wanted = (excess.saturating_sub(ending)).next_multiple_of(BATCH);
        let room = room.saturating_sub(ending) / BATCH * BATCH;
        wanted.min(room).min(open)
    }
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
            self.pace.busy += now - since;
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

#[cfg(test)]
mod tests {
    use super::*;

    /// When the first and the last of `circuits` are written, by a disk that takes `each_s` for one.
    fn span_s(circuits: usize, each_s: f64, time_s: f64) -> (f64, f64) {
        const STEP_S: f64 = 0.05;
        let (mut open, mut ending, mut pace) = (circuits, 0, Pace::default());
        let (mut now_s, mut first_s) = (0.0, None);
        while open + ending > 0 {
            let due = pace.due((open, ending), now_s, (time_s - now_s).max(0.0));
            (open, ending, now_s) = (open - due, ending + due, now_s + STEP_S);
            let written = ending.min((STEP_S / each_s) as usize);
            pace.busy += Duration::from_secs_f64(written as f64 * each_s);
            (pace.written, ending) = (pace.written + written, ending - written);
            first_s = first_s.or((pace.written > 2 * BATCH).then_some(now_s));
        }
        (first_s.unwrap(), now_s)
    }

    #[test]
    fn a_slow_disk_brings_the_closing_forward_and_a_quick_one_leaves_the_time_to_search() {
        for each_s in [1e-4, 5e-4, 2e-3, 3.5e-3] {
            let (first_s, last_s) = span_s(30_000, each_s, 300.0);
            assert!(last_s < 300.5, "{each_s}: {last_s}");
            let least_s = 300.0 - 30_000.0 * (SAFETY * each_s + LOOK_S) - 1.0;
            assert!(first_s > least_s, "{each_s}: {first_s}");
        }
    }
}
