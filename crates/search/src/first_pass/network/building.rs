//! Proving a plan and placing the steps, in instalments that each fit one rewrite.

use regraft_diff::{MAX_REWRITE_GATES, MAX_REWRITE_STEPS};

use super::lemmas::NetworkRules;
use super::plan::Plan;
use super::proof::Proof;
use super::{SLICE_TRIES, wear};
use crate::reuse::Placer;

/// The steps that are written in the time of one try.
const STEPS_A_TRY: usize = 8;
/// The most steps of proof that removing one xor is worth.
const STEPS_A_GAIN: usize = 16_000;
/// Steps that lose are placed only by a worker that is likely to stay until they have paid: so many
/// for each window that a gate of the tile has been in.
const STEPS_A_WEAR: usize = 400;
/// Steps are placed once they gain and are this many, so a lease that ends early loses little.
const INSTALMENT_STEPS: usize = 100_000;

pub(super) struct Building {
    proof: Proof,
    /// What the whole plan gains, until some of it is placed. After that it goes on regardless.
    promise: Option<usize>,
}

impl Building {
    pub fn new(plan: Plan, rules: &NetworkRules) -> Self {
        Self {
            promise: Some(plan.lead(1.0) as usize),
            proof: Proof::new(plan, rules),
        }
    }

    /// Writes some more steps, and places them if they are due. `None` once it is done or given up.
    pub fn advance(mut self, rules: &NetworkRules, placer: &mut Placer<'_, '_>) -> Option<Self> {
        let (steps, left) = (self.proof.unwritten().steps, self.proof.left());
        let end = steps + SLICE_TRIES as usize * STEPS_A_TRY;
        while self.proof.left() > 0 && !self.is_full() && self.proof.unwritten().steps < end {
            self.proof.advance(rules)?;
        }
        let (unwritten, rest) = (self.proof.unwritten(), self.proof.left());
        placer.meter.tries += ((unwritten.steps - steps) / STEPS_A_TRY) as u64;
        if let Some(promise) = self.promise {
            let expected = unwritten.steps + (unwritten.steps - steps) * rest / (left - rest);
            let loss = (-unwritten.gain).max(0) as usize;
            let until_paid = expected * loss / (promise + loss);
            let is_rash = self.is_full() && until_paid > STEPS_A_WEAR * wear(placer.draft);
            if is_rash || expected > STEPS_A_GAIN * promise {
                return None;
            }
        }
        if rest == 0 || self.is_full() || unwritten.gain > 0 && unwritten.steps > INSTALMENT_STEPS {
            self.promise = None;
            // For walks each xor would have been a win of its own, so it pays for as many tries.
            placer.meter.wins += unwritten.gain.max(0) as u32;
            self.proof.place(rules, placer)?;
        }
        (rest > 0).then_some(self)
    }

    fn is_full(&self) -> bool {
        let unwritten = self.proof.unwritten();
        unwritten.steps > MAX_REWRITE_STEPS * 3 / 4 || unwritten.consumed > MAX_REWRITE_GATES / 3
    }
}
