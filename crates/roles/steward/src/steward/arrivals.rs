//! The diffs that reached the extractor last.

use regraft_diff::DiffId;
use rustc_hash::FxHashSet;

/// At least this many are remembered.
const RECENT_DIFFS: usize = 100_000;
/// With no diff for this long, the store is not slow but stuck, as in a partition.
const STUCK_MS: u64 = 3_000;

#[derive(Default)]
pub(super) struct Arrivals {
    /// The older and the newer half.
    halves: [FxHashSet<DiffId>; 2],
    stuck_from_ms: u64,
}

impl Arrivals {
    pub fn note(&mut self, diff: DiffId, now_ms: u64) {
        if self.halves[1].len() >= RECENT_DIFFS {
            self.halves.swap(0, 1);
            self.halves[1].clear();
        }
        self.halves[1].insert(diff);
        self.stuck_from_ms = now_ms + STUCK_MS;
    }

    /// Whether diffs are coming in.
    pub fn are_flowing(&self, now_ms: u64) -> bool {
        now_ms < self.stuck_from_ms
    }

    pub fn contains(&self, diff: DiffId) -> bool {
        self.halves.iter().any(|half| half.contains(&diff))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn diffs_flow_only_for_a_while_after_the_last() {
        let mut arrivals = Arrivals::default();
        assert!(!arrivals.are_flowing(0));
        arrivals.note(DiffId([1; 16]), 500);
        assert!(arrivals.are_flowing(499 + STUCK_MS));
        assert!(!arrivals.are_flowing(500 + STUCK_MS));
    }
}
