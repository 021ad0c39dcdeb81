//! A cache of proofs replayed on particular angles.

use std::sync::Arc;

use regraft_circuit::Circuit;
use regraft_diff::graph::Node;
use regraft_diff::{Rewrite, Step, Win, fold_steps};
use regraft_rules::Library;
use rustc_hash::FxHashMap;

/// The cache is emptied when it grows past this.
const MAX_BYTES: usize = 16 << 20;
const ENTRY_BYTES: usize = 96;

/// The rewrite that some steps make of a circuit.
pub(crate) struct Instance {
    pub rewrite: Arc<Rewrite>,
    /// For each gate of the rewrite's `before`, its place in that circuit.
    places: Vec<u32>,
    /// For each gate of its `after`, the number that the steps or links gave it.
    pub made: Vec<u32>,
}

impl Instance {
    /// `None` unless there is exactly one win.
    pub fn only(wins: Vec<Win>) -> Option<Instance> {
        let [win] = <[_; 1]>::try_from(wins).ok()?;
        Some(Self {
            rewrite: Arc::new(win.rewrite),
            places: win.consumed,
            made: win.made,
        })
    }

    /// `None` unless the steps hold for `circuit` and make one rewrite.
    pub fn replay(library: &Library, circuit: &Circuit, steps: &[Step]) -> Option<Instance> {
        Self::only(fold_steps(library, circuit, steps).ok()?)
    }

    /// What the rewrite consumes where the circuit's gates stand at `nodes`.
    pub fn consumed(&self, nodes: &[Node]) -> Option<Vec<Node>> {
        self.places
            .iter()
            .map(|&place| nodes.get(place as usize).copied())
            .collect()
    }
}

/// Instances, and failures to make one, by a hash of what they were made from. A collision costs
/// a placement at worst, because a placement compares every gate.
#[derive(Default)]
pub(crate) struct Instances {
    by_hash: FxHashMap<u64, Option<Instance>>,
    bytes: usize,
}

impl Instances {
    pub fn get_or_replay(
        &mut self,
        hash: u64,
        replay: impl FnOnce() -> Option<Instance>,
    ) -> Option<&Instance> {
        if self.bytes > MAX_BYTES {
            *self = Self::default();
        }
        let entry = self.by_hash.entry(hash).or_insert_with(|| {
            let instance = replay();
            let held = instance
                .as_ref()
                .map_or(0, |instance| instance.rewrite.memory_bytes());
            self.bytes += ENTRY_BYTES + held;
            instance
        });
        entry.as_ref()
    }
}
