//! The capped feed that carries a circuit's best rewrites to its workers.

use std::collections::BTreeMap;
use std::sync::Arc;

use regraft_circuit::Circuit;
use regraft_diff::{Rewrite, RewriteId};
use regraft_runtime::collections::HashMap;

/// The most memory that one circuit's feed holds.
const CAPACITY_BYTES: usize = 8 << 20;
/// Larger rewrites fit too few places to be worth sending.
const MAX_GATES: usize = 512;
/// Nor are longer proofs.
const MAX_STEPS: usize = 20_000;

struct Entry {
    rewrite: Arc<Rewrite>,
    uses: u32,
    /// That of its first announcement.
    first_position: u64,
    position: u64,
}

/// Recent rewrites in the order of their announcement. One is announced again each time that its
/// count of uses has grown fourfold, so the ones that fit many places stay in and reach everyone.
#[derive(Default)]
pub(crate) struct Feed {
    entries: HashMap<RewriteId, Entry>,
    announced: BTreeMap<u64, RewriteId>,
    end: u64,
    bytes: usize,
}

/// Roughly the encoded size.
fn wire_bytes(rewrite: &Rewrite) -> usize {
    4 * (rewrite.before().gates.len() + rewrite.after().gates.len()) + 3 * rewrite.steps().len()
}

fn wide_gates(circuit: &Circuit) -> usize {
    circuit
        .gates
        .iter()
        .filter(|gate| gate.arity() == 2)
        .count()
}

impl Feed {
    /// Counts one saved placement of `rewrite`.
    pub fn count(&mut self, rewrite: &Arc<Rewrite>) {
        let is_large =
            rewrite.before().gates.len() > MAX_GATES || rewrite.steps().len() > MAX_STEPS;
        // Every worker's first pass finds the rewrites that remove only one-qubit gates.
        if is_large || wide_gates(rewrite.before()) <= wide_gates(rewrite.after()) {
            return;
        }
        let entry = self.entries.entry(rewrite.id()).or_insert_with(|| {
            self.bytes += rewrite.memory_bytes();
            Entry {
                rewrite: rewrite.clone(),
                uses: 0,
                first_position: self.end,
                position: 0,
            }
        });
        entry.uses = entry.uses.saturating_add(1);
        if entry.uses.is_power_of_two() && entry.uses.ilog2().is_multiple_of(2) {
            self.announced.remove(&entry.position);
            self.end += 1;
            entry.position = self.end;
            self.announced.insert(self.end, rewrite.id());
        }
        if self.bytes > CAPACITY_BYTES {
            self.shrink();
        }
    }

    /// Drops the less used, and then the older, half.
    fn shrink(&mut self) {
        let mut ranks: Vec<_> = self
            .entries
            .values()
            .map(|e| (e.uses, e.position))
            .collect();
        ranks.sort_unstable();
        for (_, position) in &ranks[..ranks.len().div_ceil(2)] {
            let entry = self
                .announced
                .remove(position)
                .and_then(|id| self.entries.remove(&id));
            self.bytes -= entry.map_or(0, |entry| entry.rewrite.memory_bytes());
        }
    }

    /// Forgets every rewrite. Positions are not used again.
    pub fn clear(&mut self) {
        *self = Self {
            end: self.end,
            ..Self::default()
        };
    }

    /// The position that follows everything announced so far.
    pub fn end(&self) -> u64 {
        self.end
    }

    /// The most used rewrites announced after `position`, as many as fit in `budget_bytes`. They
    /// come in the order of their discovery, which is the order in which workers place them.
    pub fn since(&self, position: u64, mut budget_bytes: usize) -> Vec<Arc<Rewrite>> {
        let news = self
            .announced
            .range(position.saturating_add(1)..)
            .map(|(_, id)| &self.entries[id]);
        let mut news: Vec<&Entry> = news.collect();
        news.sort_by_key(|entry| std::cmp::Reverse((entry.uses, entry.position)));
        let mut fits = |entry: &&Entry| {
            let left = budget_bytes.checked_sub(wire_bytes(&entry.rewrite));
            left.map(|left| budget_bytes = left).is_some()
        };
        news.retain(&mut fits);
        news.sort_by_key(|entry| entry.first_position);
        news.into_iter()
            .map(|entry| entry.rewrite.clone())
            .collect()
    }
}
