//! Keeps the T count of every selection, and its count of other non-Clifford rotations, at or below
//! the root's. Workers see to that for their own wins, but the win that saved a rotation may lose
//! to a rival while the one that spent it is still on offer. See `journal/rotation-counts.md`.

use std::collections::VecDeque;

use regraft_circuit::NonClifford;

use crate::exchange::Exchange;
use crate::pool::{DiffIx, Pool};

/// The most refused diffs that are remembered. The oldest gives way.
const MAX_WAITING: usize = 1024;

/// How many rotations the chosen diffs have removed, which others may put back.
#[derive(Debug, Default)]
pub(crate) struct Allowance {
    pub spare: NonClifford,
    waiting: VecDeque<DiffIx>,
}

impl Allowance {
    /// What would be left after `exchange`, unless it adds more than there is.
    pub fn after(&self, pool: &Pool, exchange: &Exchange) -> Option<NonClifford> {
        let saved = |&diff: &DiffIx| pool.entry(diff).effect.rotations_saved;
        let spare = (exchange.added.iter().map(saved)).fold(self.spare, |sum, it| sum + it);
        let spare = (exchange.removed.iter().map(saved)).fold(spare, |sum, it| sum - it);
        (spare.t >= 0 && spare.other_rotations >= 0).then_some(spare)
    }

    /// Remembers a diff that was refused.
    pub fn defer(&mut self, diff: DiffIx) {
        if self.waiting.len() == MAX_WAITING {
            self.waiting.pop_front();
        }
        self.waiting.push_back(diff);
    }

    /// Whether any refused diff is remembered.
    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Takes what an exchange has left. If that is more, returns the diffs to weigh again.
    pub fn settle(&mut self, spare: NonClifford) -> VecDeque<DiffIx> {
        let old = std::mem::replace(&mut self.spare, spare);
        match spare.t > old.t || spare.other_rotations > old.other_rotations {
            true => std::mem::take(&mut self.waiting),
            false => VecDeque::new(),
        }
    }
}
