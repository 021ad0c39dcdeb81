//! The diffs that reached the extractor last.

use regraft_diff::DiffId;
use rustc_hash::FxHashSet;

/// At least this many are remembered.
const RECENT_DIFFS: usize = 100_000;

/// The older and the newer half.
#[derive(Default)]
pub(super) struct Arrivals([FxHashSet<DiffId>; 2]);

impl Arrivals {
    pub fn note(&mut self, diff: DiffId) {
        if self.0[1].len() >= RECENT_DIFFS {
            self.0.swap(0, 1);
            self.0[1].clear();
        }
        self.0[1].insert(diff);
    }

    pub fn contains(&self, diff: DiffId) -> bool {
        self.0.iter().any(|half| half.contains(&diff))
    }
}
