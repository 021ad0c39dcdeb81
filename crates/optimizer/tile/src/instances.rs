//! A cache of proofs replayed on particular angles.

use std::panic::Location;
use std::sync::Arc;

use regraft_circuit::Circuit;
use regraft_diff::graph::Node;
use regraft_diff::{Rewrite, Win};
use rustc_hash::FxHashMap;

/// The cache is emptied when it grows past this.
const MAX_BYTES: usize = 16 << 20;
const ENTRY_BYTES: usize = 96;

/// The rewrite that some steps make of a circuit.
#[derive(Clone)]
pub struct Instance {
    pub rewrite: Arc<Rewrite>,
    /// For each gate of the rewrite's `before`, its place in that circuit.
    places: Vec<u32>,
    /// For each gate of its `after`, the number that the steps or links gave it.
    pub made: Vec<u32>,
}

impl From<Win> for Instance {
    fn from(win: Win) -> Self {
        Self {
            rewrite: Arc::new(win.rewrite),
            places: win.consumed,
            made: win.made,
        }
    }
}

impl Instance {
    /// What the rewrite consumes where the circuit's gates stand at `nodes`.
    pub fn consumed(&self, nodes: &[Node]) -> Option<Vec<Node>> {
        self.places
            .iter()
            .map(|&place| nodes.get(place as usize).copied())
            .collect()
    }
}

/// The wins of replays, by the circuit or by a hash of what was replayed. A collision of hashes
/// costs a placement at worst, because a placement compares every gate.
#[derive(Default)]
pub struct Instances {
    by_hash: FxHashMap<u64, Box<[Instance]>>,
    by_circuit: FxHashMap<(&'static Location<'static>, Circuit), Box<[Instance]>>,
    bytes: usize,
}

impl Instances {
    /// The wins of `replay`, which is called only if the hash is new. A failure has none.
    pub fn all(&mut self, hash: u64, replay: impl FnOnce() -> Option<Vec<Win>>) -> &[Instance] {
        self.make_room();
        (self.by_hash.entry(hash)).or_insert_with(|| kept(replay(), &mut self.bytes))
    }

    /// The same for wins that depend on the circuit alone, which is compared in full, and on who asks:
    /// one stage may find nothing in a circuit that another can use.
    pub fn of_circuit(
        &mut self,
        asker: &'static Location<'static>,
        circuit: Circuit,
        replay: impl FnOnce(&Circuit) -> Option<Vec<Win>>,
    ) -> &[Instance] {
        self.make_room();
        self.by_circuit
            .entry((asker, circuit))
            .or_insert_with_key(|(_, circuit)| {
                self.bytes += size_of_val(&circuit.gates[..]);
                kept(replay(circuit), &mut self.bytes)
            })
    }

    /// Like [`Self::all`], for a replay that should make exactly one win.
    pub fn only(
        &mut self,
        hash: u64,
        replay: impl FnOnce() -> Option<Vec<Win>>,
    ) -> Option<&Instance> {
        match self.all(hash, replay) {
            [only] => Some(only),
            _ => None,
        }
    }

    fn make_room(&mut self) {
        if self.bytes > MAX_BYTES {
            *self = Self::default();
        }
    }
}

/// The cache's entry for `wins`, whose size is added to `bytes`.
fn kept(wins: Option<Vec<Win>>, bytes: &mut usize) -> Box<[Instance]> {
    let wins = wins.unwrap_or_default();
    let held = wins.iter().map(|win| win.rewrite.memory_bytes());
    *bytes += ENTRY_BYTES + held.sum::<usize>();
    wins.into_iter().map(Instance::from).collect()
}
