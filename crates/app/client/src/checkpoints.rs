//! When a run without a cluster writes its best so far, so that a crash does not lose it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use regraft_circuit::Cost;

/// The share of the run's cores that checkpoints take, going by what each circuit's last one took.
/// Proofs grow, so this leaves room under 2%.
const SHARE: f64 = 0.015;
/// What a circuit's first checkpoint is expected to take.
const FIRST_US: u64 = 2_000;
const FIRST_US_PER_GATE: u64 = 1;
pub(crate) const LEAST_GAP: Duration = Duration::from_secs(2);
/// Gains slow down, so the gap is also at least the time so far over this.
const GAPS_PER_AGE: u32 = 20;
/// No checkpoint starts unless so many of them would fit before the end.
const MARGIN: u32 = 5;

/// What one checkpoint of every running circuit takes. All have one gap, which follows from that.
pub(crate) struct Budget {
    round_us: AtomicU64,
    cores: usize,
}

impl Budget {
    pub fn new(cores: usize) -> Arc<Self> {
        let round_us = AtomicU64::new(0);
        Arc::new(Self { round_us, cores })
    }

    pub fn gap(&self) -> Duration {
        Duration::from_micros(self.round_us.load(Relaxed)).div_f64(SHARE * self.cores as f64)
    }
}

/// One circuit's checkpoints.
pub(crate) struct Checkpoints {
    budget: Arc<Budget>,
    took_us: u64,
    began: Instant,
    last: (Instant, Cost),
}

impl Checkpoints {
    /// For a circuit that costs `cost` at `now`.
    pub fn new(budget: &Arc<Budget>, cost: Cost, now: Instant) -> Self {
        let took_us = FIRST_US + FIRST_US_PER_GATE * cost.gates as u64;
        budget.round_us.fetch_add(took_us, Relaxed);
        Self {
            budget: budget.clone(),
            took_us,
            began: now,
            last: (now, cost),
        }
    }

    /// Whether to write a result of this `cost` now, in a search that may have an `end`.
    pub fn is_due(&self, cost: Cost, now: Instant, end: Option<Instant>) -> bool {
        let gap = (self.budget.gap().max(LEAST_GAP)).max((now - self.began) / GAPS_PER_AGE);
        let done = now + MARGIN * Duration::from_micros(self.took_us);
        cost < self.last.1 && now >= self.last.0 + gap && end.is_none_or(|end| done < end)
    }

    /// Runs `write` on one core, so that the time it takes is its cost. A failure costs only this
    /// checkpoint.
    pub fn take(&mut self, cost: Cost, write: impl FnOnce() -> anyhow::Result<()> + Send) {
        let began = Instant::now();
        // Not `install`: while it waits, a thread of another pool would take up a whole circuit.
        let written = rayon::ThreadPoolBuilder::new()
            .num_threads(1)
            .build()
            .map(|pool| {
                let (done, outcome) = std::sync::mpsc::channel();
                pool.in_place_scope(|scope| {
                    scope.spawn(move |_| drop(done.send(write())));
                    outcome.recv()
                })
            });
        if let Err(cause) = (|| written??)() {
            tracing::warn!("cannot write the best so far: {cause:#}");
        }
        tracing::debug!(took = ?began.elapsed(), "checkpoint");
        self.note(cost, began, Instant::now());
    }

    fn note(&mut self, cost: Cost, began: Instant, now: Instant) {
        let took_us = (now - began).as_micros() as u64;
        self.budget.round_us.fetch_add(took_us, Relaxed);
        let before_us = std::mem::replace(&mut self.took_us, took_us);
        self.budget.round_us.fetch_sub(before_us, Relaxed);
        self.last = (now, cost);
    }
}

impl Drop for Checkpoints {
    fn drop(&mut self) {
        self.budget.round_us.fetch_sub(self.took_us, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checkpoints_of_growing_proofs_take_under_two_percent_of_the_cores() {
        for (circuits, gates, cores) in [(1, 2_000_000, 1), (300, 100_000, 8), (1, 100, 1)] {
            let (start, budget) = (Instant::now(), Budget::new(cores));
            let new = |_| Checkpoints::new(&budget, Cost::new(gates, gates), start);
            let mut all: Vec<_> = (0..circuits).map(new).collect();
            let (mut spent, mut count) = (Duration::ZERO, 0);
            for second in 1..1_200 {
                let now = start + Duration::from_secs(second);
                let cost = Cost::new(gates, gates - second as i64);
                for one in all.iter_mut() {
                    if one.is_due(cost, now, None) {
                        let took = Duration::from_nanos(gates as u64 * (1_000 + 2 * second));
                        one.note(cost, now, now + took);
                        (spent, count) = (spent + took, count + 1);
                    }
                }
            }
            assert!(spent.as_secs_f64() < 0.02 * 1_200.0 * cores as f64);
            assert!(count >= 2 * circuits);
        }
    }
}
