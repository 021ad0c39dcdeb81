//! The memory that this process can spare for proofs.
//!
//! A plan of a few thousand gates may take millions of steps, and replaying each takes some hundred
//! bytes. So a prover keeps to a [`StepLimit`], and a replay borrows its memory first. What does not
//! fit is dropped, which costs only its gain. See `journal/memory-of-proofs.md`.

use std::sync::{Condvar, Mutex, MutexGuard, OnceLock, PoisonError};

use regraft_rules::Library;

use crate::rewrite::{MAX_REWRITE_STEPS, Step};

/// What search may take for one purpose however little is left, so that it always goes on.
pub const SURE_BYTES: u64 = 4 << 20;
/// What a replay takes for each step, and for each gate that a step makes.
const BYTES_A_STEP: u64 = 64;
const BYTES_A_MADE_GATE: u64 = 80;
/// Both, for a step of the usual kind.
const BYTES_A_USUAL_STEP: u64 = 256;
/// A proof grows by so many steps between two measurements.
const SURE_STEPS: usize = (SURE_BYTES / BYTES_A_USUAL_STEP) as usize;

type Measure = Box<dyn Fn() -> u64 + Send + Sync>;

static MEASURE: OnceLock<Measure> = OnceLock::new();
static LENT_BYTES: Mutex<u64> = Mutex::new(0);
static REPAID: Condvar = Condvar::new();

/// From now on, `measure` tells what the process can spare. Until then there is no end to that.
/// Only the first call counts.
pub fn follow(measure: impl Fn() -> u64 + Send + Sync + 'static) {
    MEASURE.get_or_init(|| Box::new(measure));
}

/// What the process can spare now. A measurement takes some microseconds.
pub fn bytes() -> u64 {
    MEASURE.get().map_or(u64::MAX, |measure| measure())
}

fn lent_bytes() -> MutexGuard<'static, u64> {
    LENT_BYTES.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Tells a prover when to give up: once its steps are more than a rewrite may have, or than could be replayed.
#[derive(Clone, Copy, Debug, Default)]
pub struct StepLimit {
    /// So many were found to fit.
    measured: usize,
}

impl StepLimit {
    /// Whether a proof may have grown to so many `steps`.
    #[inline]
    pub fn allows(&mut self, steps: usize) -> bool {
        steps <= MAX_REWRITE_STEPS && (steps <= self.measured + SURE_STEPS || self.measure(steps))
    }

    #[cold]
    fn measure(&mut self, steps: usize) -> bool {
        let lent = *lent_bytes();
        let fits = steps as u64 * BYTES_A_USUAL_STEP <= bytes().saturating_add(lent);
        self.measured = if fits { steps } else { self.measured };
        fits
    }
}

/// So many bytes that other threads' replays cannot take, until this is dropped.
pub(crate) struct Loan(u64);

impl Loan {
    /// Waits for other loans to end, if they are in the way. `None` if it does not fit even alone.
    /// A thread must have one at most.
    pub fn of(wanted: u64) -> Option<Self> {
        if wanted <= SURE_BYTES {
            return Some(Self(0));
        }
        let mut lent = lent_bytes();
        while *lent + wanted > bytes() {
            (*lent > 0).then_some(())?;
            lent = REPAID.wait(lent).unwrap_or_else(PoisonError::into_inner);
        }
        *lent += wanted;
        Some(Self(wanted))
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        if self.0 > 0 {
            *lent_bytes() -= self.0;
            REPAID.notify_all();
        }
    }
}

/// About the most that it takes to fold `steps`.
pub(crate) fn replay_bytes(library: &Library, steps: &[Step]) -> u64 {
    let made = |step: &Step| library.rule(step.rule).map_or(0, |rule| rule.right.len());
    let made: usize = steps.iter().map(made).sum();
    BYTES_A_STEP * steps.len() as u64 + BYTES_A_MADE_GATE * made as u64
}
