//! The rewrites of a harvest, with their steps fused for those who have to replay them.
//!
//! Wins are fused before they are folded. Most recur, where their folds mostly differ.

use std::sync::Arc;

use regraft_diff::{Fuser, Rewrite, RewriteId};
use rustc_hash::FxHashMap;

/// The rewrites that have been fused are forgotten when they take more than this.
const MAX_BYTES: usize = 16 << 20;
/// The steps that are fused in the time of one try.
const STEPS_A_TRY: usize = 4;

/// The latest rewrites that one thread has fused. Many are placed again and again.
pub struct Fused {
    fuser: Arc<Fuser>,
    rewrites: FxHashMap<RewriteId, Arc<Rewrite>>,
    bytes: usize,
    steps: usize,
}

impl Fused {
    pub fn new(fuser: Arc<Fuser>) -> Self {
        Self {
            fuser,
            rewrites: FxHashMap::default(),
            bytes: 0,
            steps: 0,
        }
    }

    /// The rewrite with fused steps, which has the same ID. A long proof stays as it is if memory is short.
    pub fn of(&mut self, rewrite: &Arc<Rewrite>) -> Arc<Rewrite> {
        if self.bytes > MAX_BYTES {
            (self.rewrites, self.bytes) = Default::default();
        }
        let fused = self.rewrites.entry(rewrite.id()).or_insert_with(|| {
            self.steps += rewrite.steps().len();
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
