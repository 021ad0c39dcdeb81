//! Measures how much of a core a node's work gets. Its lag tells only once that work waits, which is too late for
//! hundreds of circuits that end together.

use std::time::Duration;

use regraft_runtime::cpu;
use regraft_runtime::task::spawn_blocking;
use regraft_runtime::time::Instant;

/// It computes for so long, once in each gap.
const TRIAL: Duration = Duration::from_millis(15);
pub(super) const GAP: Duration = Duration::from_secs(2);
/// Fewer owners end within the slack that any job has.
pub(super) const LEAST_OWNERS: usize = 20;
/// How many trials the mean goes back.
const MEMORY: u32 = 8;

/// See the module.
#[derive(Default)]
pub(super) struct Share {
    trials: u32,
    mean: Duration,
}

impl Share {
    /// How long a trial takes now.
    pub async fn try_core() -> Duration {
        let began = Instant::now();
        let _or_stopping = spawn_blocking(|| cpu::occupy(TRIAL)).await;
        began.elapsed()
    }

    pub fn add(&mut self, took: Duration) {
        self.trials = MEMORY.min(self.trials + 1);
        self.mean = (self.mean * (self.trials - 1) + took) / self.trials;
    }

    /// How many times longer work takes than on a core of its own. It is whole, so that moments seldom move.
    pub fn stretch(&self) -> u64 {
        (self.mean.div_duration_f64(TRIAL).round() as u64).max(1)
    }
}
