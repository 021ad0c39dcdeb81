//! Measures what results really take here, with their downloads, their syncs and whatever else runs.
//!
//! A core counts as taken while there is a result for it to work on or to wait for. A lone result may
//! take several, which only the processor time shows.

use regraft_runtime::cpu::process_seconds;
use regraft_runtime::sync::Mutex;
use regraft_runtime::time::Instant;

use crate::planner::queue::Pace;

/// See the module.
pub struct Meter {
    /// How many a plan may count on.
    pub cores: usize,
    reading: Mutex<Reading>,
}

struct Reading {
    pace: Pace,
    under_way: usize,
    /// The clock and the processor time at the last change.
    since: (Instant, f64),
    /// The core-seconds that have yet to be put down to a result.
    open_s: f64,
}

/// A result that counts as under way until this is dropped.
pub struct Metered<'a>(&'a Meter, Option<f64>);

impl Meter {
    pub fn new(cores: usize) -> Self {
        let reading = Reading {
            pace: Pace::default(),
            under_way: 0,
            since: (Instant::now(), 0.0),
            open_s: 0.0,
        };
        let reading = Mutex::new(reading);
        Self { cores, reading }
    }

    pub(in crate::remote) fn pace(&self) -> Pace {
        self.reading.lock().pace
    }

    pub fn begin(&self) -> Metered<'_> {
        self.count(1, None);
        Metered(self, None)
    }

    fn count(&self, change: isize, expected_s: Option<f64>) {
        let (mut reading, now) = (self.reading.lock(), (Instant::now(), process_seconds()));
        let (clock, processor_s) = std::mem::replace(&mut reading.since, now);
        if reading.under_way > 0 {
            let waited_s = (now.0 - clock).as_secs_f64() * reading.under_way.min(self.cores) as f64;
            reading.open_s += waited_s.max(now.1 - processor_s);
        }
        reading.under_way = reading.under_way.saturating_add_signed(change);
        if let Some(expected_s) = expected_s {
            reading.pace.expected_s += expected_s;
            reading.pace.taken_s += std::mem::take(&mut reading.open_s);
        }
    }
}

impl Metered<'_> {
    /// It is written, which was expected to take `expected_s`.
    pub fn end(mut self, expected_s: f64) {
        self.1.replace(expected_s);
    }
}

impl Drop for Metered<'_> {
    fn drop(&mut self) {
        self.0.count(-1, self.1);
    }
}
