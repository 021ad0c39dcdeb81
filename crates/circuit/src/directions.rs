//! Which way round a device runs the two-qubit gate of a pair.

use rustc_hash::FxHashSet;

use crate::{Gate, GateSet, Gates};

/// The directions that a device may lack: of each pair that a routed circuit uses or a map lists
/// one way only, the other way.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Directions {
    lacking: FxHashSet<[u32; 2]>,
}

fn used_pairs(circuit: &impl Gates) -> FxHashSet<[u32; 2]> {
    let mut pairs = FxHashSet::default();
    circuit.each_gate(|gate| {
        if gate.op.kind.is_gate() && gate.arity() == 2 {
            pairs.insert(gate.wires);
        }
    });
    pairs
}

impl Directions {
    /// What the gates of `circuit` show.
    pub fn of_circuit(circuit: &impl Gates) -> Directions {
        Directions::of_pairs(&used_pairs(circuit))
    }

    /// The same, and on other pairs what the gates `in_fences` show.
    pub fn with_fences(
        circuit: &impl Gates,
        in_fences: impl Iterator<Item = [u32; 2]>,
    ) -> Directions {
        let mut used = used_pairs(circuit);
        let shown = Directions::of_pairs(&used);
        used.extend(in_fences);
        shown.and(&Directions::of_pairs(&used))
    }

    /// What some controls with their targets show.
    pub fn of_pairs(used: &FxHashSet<[u32; 2]>) -> Directions {
        let reversed = used.iter().map(|&[a, b]| [b, a]);
        Directions {
            lacking: reversed.filter(|pair| !used.contains(pair)).collect(),
        }
    }

    /// Adds what `other` lacks, on the pairs that have no direction yet.
    pub fn and(mut self, other: &Directions) -> Directions {
        for &[a, b] in &other.lacking {
            if !self.lacks([b, a]) {
                self.lacking.insert([a, b]);
            }
        }
        self
    }

    /// Whether the device may lack the direction from the first qubit to the second.
    #[inline]
    pub fn lacks(&self, pair: [u32; 2]) -> bool {
        self.lacking.contains(&pair)
    }

    /// Whether no direction is in doubt.
    pub fn is_empty(&self) -> bool {
        self.lacking.is_empty()
    }

    /// Whether `gate` goes in a direction that the device may lack.
    #[inline]
    pub fn is_against(&self, gate: &Gate) -> bool {
        gate.arity() == 2 && gate.op.kind.is_gate() && self.lacks(gate.wires)
    }

    /// The qubits of the first such gate.
    pub fn first_against(&self, circuit: &impl Gates) -> Option<[u32; 2]> {
        circuit.find_gate(|gate| self.is_against(gate).then_some(gate.wires))
    }

    /// The same among the [asymmetric](GateSet::is_asymmetric) gates.
    pub fn first_asymmetric_against(
        &self,
        circuit: &impl Gates,
        gates: &GateSet,
    ) -> Option<[u32; 2]> {
        let is_one_way = |gate: &Gate| self.is_against(gate) && gates.is_asymmetric(gate.op.kind);
        circuit.find_gate(|gate| is_one_way(gate).then_some(gate.wires))
    }
}
