//! Keeps the T count of every selection, and its count of other non-Clifford rotations, at or below
//! the root's. Workers see to that for their own wins, but the win that saved a rotation may lose
//! to a rival while the one that spent it is still on offer. See `journal/rotation-counts.md`.

use std::collections::VecDeque;

use regraft_circuit::NonClifford;

use crate::exchange::Exchange;
use crate::pool::{DiffIx, Pool};

/// The most refused diffs that are remembered. The oldest gives way.
const MAX_WAITING: usize = 1024;
/// How many of them, and how many diffs that could free rotations, are weighed together.
const MAX_CONTENDERS: usize = 12;

/// How many rotations the chosen diffs have removed, which others may put back.
#[derive(Debug, Default)]
pub(crate) struct Allowance {
    pub spare: NonClifford,
    waiting: VecDeque<DiffIx>,
    /// The last diffs that were chosen and add rotations, or were left out and remove some.
    reserves: VecDeque<DiffIx>,
}

/// Whether the other choice for `diff` would free rotations.
pub(crate) fn is_reserve(pool: &Pool, diff: DiffIx) -> bool {
    let entry = pool.entry(diff);
    let saved = entry.effect.rotations_saved;
    match entry.is_chosen() {
        true => saved.is_overdrawn(),
        false => pool.saves_rotations(diff),
    }
}

/// Makes `diff` the last of `diffs`, which has at most so many.
fn remember(diffs: &mut VecDeque<DiffIx>, diff: DiffIx, most: usize) {
    diffs.retain(|&other| other != diff);
    if diffs.len() == most {
        diffs.pop_front();
    }
    diffs.push_back(diff);
}

impl Allowance {
    /// What would be left after `exchange`, unless it adds more than there is.
    pub fn after(&self, pool: &Pool, exchange: &Exchange) -> Option<NonClifford> {
        let saved = |&diff: &DiffIx| pool.entry(diff).effect.rotations_saved;
        let spare = (exchange.added.iter().map(saved)).fold(self.spare, |sum, it| sum + it);
        let spare = (exchange.removed.iter().map(saved)).fold(spare, |sum, it| sum - it);
        (!spare.is_overdrawn()).then_some(spare)
    }

    /// Remembers a diff that was refused.
    pub fn defer(&mut self, diff: DiffIx) {
        remember(&mut self.waiting, diff, MAX_WAITING);
    }

    /// Takes note of a diff that has just been chosen or left out.
    pub fn note(&mut self, pool: &Pool, diff: DiffIx) {
        if is_reserve(pool, diff) {
            remember(&mut self.reserves, diff, MAX_CONTENDERS);
        }
    }

    /// The diffs whose choices bear on those of `members` only through the count of rotations.
    pub fn contenders(&self, pool: &Pool, members: &[DiffIx]) -> Vec<DiffIx> {
        let waiting = self.waiting.iter().rev().take(MAX_CONTENDERS);
        let contends =
            |diff: &DiffIx| is_reserve(pool, *diff) || waiting.clone().any(|it| it == diff);
        if !self.has_waiting() || !members.iter().any(contends) {
            return Vec::new();
        }
        let all = waiting.chain(self.reserves.iter().rev());
        all.filter(|diff| !members.contains(diff))
            .copied()
            .collect()
    }

    /// Whether any refused diff is remembered.
    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Takes what an exchange has left. If that is more, returns the diffs to weigh again.
    pub fn settle(&mut self, spare: NonClifford) -> VecDeque<DiffIx> {
        let old = std::mem::replace(&mut self.spare, spare);
        match spare.exceeds(old) {
            true => std::mem::take(&mut self.waiting),
            false => VecDeque::new(),
        }
    }
}
