//! The rewrites of a harvest, with their steps fused for those who have to replay them.

use std::sync::Arc;

use regraft_diff::{Fuser, Placed, Rewrite, RewriteId};
use rustc_hash::FxHashMap;

/// The rewrites that have been fused are forgotten when they take more than this.
const MAX_BYTES: usize = 16 << 20;
/// The steps that are fused in the time of one try.
const STEPS_A_TRY: usize = 4;

/// The latest rewrites that one thread has fused. Many are placed again and again.
#[derive(Default)]
pub(crate) struct Fused {
    rewrites: FxHashMap<RewriteId, Arc<Rewrite>>,
    bytes: usize,
}

impl Fused {
    /// Gives each diff its rewrite with fused steps, which has the same ID. Returns the tries spent.
    pub fn shorten(&mut self, fuser: &Fuser, diffs: &mut [Placed]) -> u64 {
        let mut steps = 0;
        for Placed { rewrite, .. } in diffs {
            if self.bytes > MAX_BYTES {
                *self = Self::default();
            }
            let fused = self.rewrites.entry(rewrite.id()).or_insert_with(|| {
                steps += rewrite.steps().len();
                self.bytes += rewrite.memory_bytes();
                fuser
                    .fuse(rewrite)
                    .map_or_else(|| rewrite.clone(), Arc::new)
            });
            *rewrite = fused.clone();
        }
        (steps / STEPS_A_TRY) as u64
    }
}
