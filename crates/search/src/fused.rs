//! The rewrites of a harvest, with their steps fused for those who have to replay them.
//!
//! Wins are fused before they are folded. Most recur, where their folds mostly differ.

use std::any::Any;
use std::sync::Arc;

use regraft_diff::{Fuser, Rewrite, RewriteId};
use rustc_hash::FxHashMap;

/// The rewrites that have been fused are forgotten when they take more than this.
const MAX_BYTES: usize = 16 << 20;
/// The steps that are fused in the time of one try.
const STEPS_A_TRY: usize = 4;
/// The most that fusing takes for each step. A proof of up to so many is fused however little is left.
const BYTES_A_STEP: u64 = 600;
const SURE_STEPS: usize = 16_384;

/// Keeps so many bytes of memory, if it can, until what it returns is dropped.
pub(crate) type Lender = Box<dyn Fn(u64) -> Option<Box<dyn Any>> + Send>;

/// The latest rewrites that one thread has fused. Many are placed again and again.
pub(crate) struct Fused {
    fuser: Arc<Fuser>,
    rewrites: FxHashMap<RewriteId, Arc<Rewrite>>,
    bytes: usize,
    steps: usize,
    pub lender: Lender,
}

impl Fused {
    pub fn new(fuser: Arc<Fuser>) -> Self {
        Self {
            fuser,
            rewrites: FxHashMap::default(),
            bytes: 0,
            steps: 0,
            lender: Box::new(|_| Some(Box::new(()))),
        }
    }

    /// The rewrite with fused steps, which has the same ID. A long proof stays as it is if memory is short.
    pub fn of(&mut self, rewrite: &Arc<Rewrite>) -> Arc<Rewrite> {
        if self.bytes > MAX_BYTES {
            (self.rewrites, self.bytes) = Default::default();
        }
        let steps = rewrite.steps().len();
        let is_costly = steps > SURE_STEPS && !self.rewrites.contains_key(&rewrite.id());
        let room = is_costly.then(|| (self.lender)(BYTES_A_STEP * steps as u64));
        if matches!(room, Some(None)) {
            return rewrite.clone();
        }
        let fused = self.rewrites.entry(rewrite.id()).or_insert_with(|| {
            self.steps += steps;
            self.bytes += rewrite.memory_bytes();
            (self.fuser.fuse(rewrite)).map_or_else(|| rewrite.clone(), Arc::new)
        });
        fused.clone()
    }

    /// The tries spent since the last call.
    pub fn take_tries(&mut self) -> u64 {
        (std::mem::take(&mut self.steps) / STEPS_A_TRY) as u64
    }
}

#[cfg(test)]
mod tests {
    use regraft_circuit::{Circuit, Gate, Op};
    use regraft_diff::Step;
    use regraft_rules::{RuleIx, sample};

    use super::*;

    #[test]
    fn a_long_proof_is_fused_only_in_memory_that_is_lent() {
        let library = sample::library("cx 0 1; cx 0 1 -> nothing");
        let cx = Op::plain(library.gate_set().kind("cx").unwrap());
        let cancelling = |pairs: usize| {
            let (wires, gates) = (2, vec![Gate::two(cx.clone(), 0, 1); 2]);
            let (rule, anchor) = (RuleIx(0), 0);
            let steps = vec![Step { rule, anchor }; pairs];
            Arc::new(Rewrite::new(Circuit { wires, gates }, Circuit::new(wires), steps).unwrap())
        };
        let is_worked_on = |steps, spare_bytes: u64| {
            let mut fused = Fused::new(Arc::new(Fuser::new(library.clone())));
            fused.lender = Box::new(move |bytes| (bytes <= spare_bytes).then(|| Box::new(()) as _));
            let rewrite = cancelling(steps);
            assert_eq!(fused.of(&rewrite).id(), rewrite.id());
            fused.take_tries() > 0
        };
        assert!(is_worked_on(1_000, 0) && is_worked_on(1 << 20, 1 << 30));
        assert!(!is_worked_on(1 << 20, 200 << 20));
    }
}
