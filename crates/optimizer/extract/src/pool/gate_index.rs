//! Diffs, listed by gate.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::{DiffIx, GateIx};

/// The most diffs that a [`GateIndex`] lists for one gate. The oldest gives way.
const MAX_LISTED: usize = 64;

pub(super) type Listed = SmallVec<[DiffIx; 4]>;

/// Of diffs in the pool or on the shelf.
#[derive(Debug, Default)]
pub(crate) struct GateIndex(FxHashMap<GateIx, Listed>);

impl GateIndex {
    pub fn get(&self, gate: GateIx) -> &[DiffIx] {
        self.0.get(&gate).map_or(&[], |listed| listed)
    }

    /// Those for which some diff is listed.
    pub fn gates(&self) -> impl Iterator<Item = GateIx> {
        self.0.keys().copied()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn insert(&mut self, gate: GateIx, diff: DiffIx) {
        let listed = self.0.entry(gate).or_default();
        if listed.len() == MAX_LISTED {
            listed.remove(0);
        }
        listed.push(diff);
    }

    pub(super) fn remove(&mut self, gates: &[GateIx], diff: DiffIx) {
        for gate in gates {
            let Some(listed) = self.0.get_mut(gate) else {
                continue;
            };
            listed.retain(|other| *other != diff);
            if listed.is_empty() {
                self.0.remove(gate);
            }
        }
    }
}
