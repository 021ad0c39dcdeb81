//! The cluster's time. It is counted by each machine's steady clock, so no two clocks are ever compared.

use regraft_runtime::time::Instant;

/// A reading of the cluster's time, and when it was taken here.
#[derive(Clone, Copy)]
pub(crate) struct Clock {
    read_ms: u64,
    read_at: Instant,
}

impl Clock {
    pub fn at(read_ms: u64) -> Self {
        Self {
            read_ms,
            read_at: Instant::now(),
        }
    }

    pub fn now_ms(self) -> u64 {
        (self.read_ms).saturating_add(self.read_at.elapsed().as_millis() as u64)
    }

    /// Moves on to `reading_ms`, unless it is past that.
    pub fn advance(&mut self, reading_ms: u64) {
        if reading_ms > self.now_ms() {
            *self = Self::at(reading_ms);
        }
    }
}
