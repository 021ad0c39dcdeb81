//! The one line in which the batches of all of a node's circuits wait, while that node lags.
//!
//! A circuit's own window is about a second of one core. Dozens of those on two cores are minutes of work, which would
//! queue in the store, where saves time out and are sent again, and tiles are given up and searched again. So
//! together the stewards of a node that lags admit only what they have taken in during the last second. The rest waits
//! with its workers, who keep their tiles meanwhile.
//!
//! Long reviews stand in line too. All of a job's come at its end, and side by side each would hold its memory until all
//! are done.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use regraft_runtime::sync::Mutex;

/// A node with less lag has cores to spare.
const CALM: Duration = Duration::from_millis(100);
/// While it has, its window doubles in this time, so it soon holds nothing back.
const DOUBLING_MS: f64 = 500.0;
/// The load that may always be under way, for each core. Four other nodes check it too, and send as much.
const LEAST_WINDOW_A_CORE: f64 = 0.6e6;
/// A window is about what has arrived in this time.
pub(crate) const WINDOW_MS: f64 = 1_000.0;

/// Its clones are the same node's. All of its times are that node's.
#[derive(Clone)]
pub(crate) struct Line(Arc<Mutex<Books>>);

struct Books {
    least_window: f64,
    window: f64,
    /// The load that has arrived, fading with [`WINDOW_MS`], as of `measured_ms`.
    arrived: f64,
    measured_ms: u64,
    /// By steward.
    loads: BTreeMap<u64, Vec<Load>>,
    stewards: u64,
    /// How many more long reviews may begin.
    review_turns: usize,
}

/// Lasts until it is dropped.
pub(crate) struct ReviewTurn(Line);

/// One batch.
#[derive(Clone, Copy)]
pub(crate) struct Load {
    pub load: u32,
    /// From when it has right of way, unless it is under way.
    pub turn_ms: Option<i64>,
    /// It counts no longer than this, so a steward that is stuck holds up no other.
    pub until_ms: u64,
}

/// One steward's part in the line. Its times are that steward's.
pub(crate) struct Share {
    line: Line,
    steward: u64,
    /// When the steward's clock began.
    epoch_ms: u64,
}

impl Line {
    pub fn new(cores: usize) -> Self {
        Self(Arc::new(Mutex::new(Books {
            least_window: LEAST_WINDOW_A_CORE * cores as f64,
            window: f64::INFINITY,
            arrived: 0.0,
            measured_ms: 0,
            loads: BTreeMap::new(),
            stewards: 0,
            // Two, so that one very large circuit does not hold up all others.
            review_turns: cores.max(2),
        })))
    }

    /// Sets the window by the node's `lag`.
    pub fn note_lag(&self, lag: Duration, now_ms: u64) {
        let books = &mut *self.0.lock();
        let passed_ms = now_ms.saturating_sub(books.measured_ms) as f64;
        books.measured_ms = books.measured_ms.max(now_ms);
        books.arrived *= (-passed_ms / WINDOW_MS).exp();
        books.window = match lag < CALM {
            true => books.window * (passed_ms / DOUBLING_MS).exp2(),
            false => books.arrived.max(books.least_window),
        };
    }

    /// For a steward whose clock began at `epoch_ms`.
    pub fn share(&self, epoch_ms: u64) -> Share {
        let mut books = self.0.lock();
        books.stewards += 1;
        Share {
            line: self.clone(),
            steward: books.stewards,
            epoch_ms,
        }
    }
}

impl Share {
    /// A turn at a long review, if one is free.
    pub fn review_turn(&self) -> Option<ReviewTurn> {
        let mut books = self.line.0.lock();
        books.review_turns = books.review_turns.checked_sub(1)?;
        Some(ReviewTurn(self.line.clone()))
    }

    /// Tells of all of the steward's batches, and of the load that has `arrived` since it last did.
    pub fn post(&self, loads: impl Iterator<Item = Load>, arrived: f64) {
        let loads = Vec::from_iter(loads.map(|it| Load {
            turn_ms: it.turn_ms.map(|ms| ms + self.epoch_ms as i64),
            until_ms: it.until_ms.saturating_add(self.epoch_ms),
            ..it
        }));
        let mut books = self.line.0.lock();
        books.arrived += arrived;
        match loads.is_empty() {
            true => books.loads.remove(&self.steward),
            false => books.loads.insert(self.steward, loads),
        };
    }

    /// How long the node will take over the batches that go before one with this turn. It is zero if
    /// there is room beside them.
    pub fn backlog_ms(&self, turn_ms: i64) -> u64 {
        let (books, turn) = (self.line.0.lock(), Some(turn_ms + self.epoch_ms as i64));
        let ahead = |(&steward, loads): (&u64, &Vec<Load>)| -> (u64, f64) {
            let is_ahead = |it: &&Load| {
                (it.turn_ms, steward) < (turn, self.steward) && it.until_ms >= books.measured_ms
            };
            let loads = loads.iter().filter(is_ahead);
            (steward, loads.map(|it| f64::from(it.load)).sum())
        };
        let (mut all, mut others) = (0.0, 0.0);
        for (steward, load) in books.loads.iter().map(ahead) {
            all += load;
            others += load * f64::from(steward != self.steward);
        }
        // A circuit that is alone has its own window.
        match all < books.window || others == 0.0 {
            true => 0,
            false => (WINDOW_MS * all / books.window) as u64,
        }
    }
}

impl Drop for ReviewTurn {
    fn drop(&mut self) {
        self.0.0.lock().review_turns += 1;
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.post(std::iter::empty(), 0.0);
    }
}
