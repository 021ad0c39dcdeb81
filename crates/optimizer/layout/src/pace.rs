//! How much of its allowance a placement has used.

use std::fmt;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// A placement ends at the first of these limits.
#[derive(Clone, Copy)]
pub struct Allowance<'a> {
    /// The tries of all threads together. With no `time`, the result is the same on any machine.
    pub tries: u64,
    /// By the clock.
    pub time: Option<Duration>,
    /// The most gates that there is memory for, in a placed circuit.
    pub gates: usize,
    /// Ends it promptly once set.
    pub stop: &'a AtomicBool,
}

/// Every route has more than so many gates, which is all that its allowance has memory for.
#[derive(Debug)]
pub struct Overgrown(pub usize);

impl fmt::Display for Overgrown {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            out,
            "it would not fit in memory: once routed it has over {} gates",
            self.0
        )
    }
}

/// An allowance in use. Threads add to its tries side by side, so those are read only while one runs.
pub(crate) struct Pace<'a> {
    pub allowance: Allowance<'a>,
    began: Instant,
    tries: AtomicU64,
}

impl<'a> Pace<'a> {
    pub fn new(allowance: Allowance<'a>) -> Self {
        Self {
            allowance,
            began: Instant::now(),
            tries: AtomicU64::new(0),
        }
    }

    pub fn spend(&self, tries: u64) {
        self.tries.fetch_add(tries, Relaxed);
    }

    pub fn is_stopped(&self) -> bool {
        self.allowance.stop.load(Relaxed)
    }

    /// Whether even work that has begun must end. Tries alone never say so.
    pub fn is_late(&self) -> bool {
        self.is_stopped() || self.time_used() >= 1.0
    }

    /// The share that has gone.
    pub fn used(&self) -> f64 {
        let tries = self.tries.load(Relaxed) as f64 / self.allowance.tries.max(1) as f64;
        tries.max(self.time_used()).max(self.is_stopped().into())
    }

    fn time_used(&self) -> f64 {
        (self.allowance.time).map_or(0.0, |time| self.began.elapsed().div_duration_f64(time))
    }

    /// About how many tries one thread has in all.
    pub fn tries(&self) -> u64 {
        const TRIES_A_SECOND: f64 = 2e6;
        let in_time = (self.allowance.time).map(|it| (it.as_secs_f64() * TRIES_A_SECOND) as u64);
        self.allowance.tries.min(in_time.unwrap_or(u64::MAX))
    }
}
