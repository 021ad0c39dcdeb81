//! Which way round a device runs the two-qubit gate of a pair.

use rustc_hash::FxHashSet;

use crate::{Circuit, Coupling, Frame, Gate, GateSet};

/// The directions that a device may lack: of each pair that a routed circuit uses or a map lists
/// one way only, the other way.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Directions {
    lacking: FxHashSet<[u32; 2]>,
}

fn pairs_of<'a>(gates: impl IntoIterator<Item = &'a Gate>) -> impl Iterator<Item = [u32; 2]> {
    let gates = (gates.into_iter()).filter(|it| it.op.kind.is_gate() && it.arity() == 2);
    gates.map(|gate| gate.wires)
}

fn used_pairs(circuit: &Circuit) -> FxHashSet<[u32; 2]> {
    pairs_of(&circuit.gates).collect()
}

impl Directions {
    /// What the gates of `circuit` show.
    pub fn of_circuit(circuit: &Circuit) -> Directions {
        Directions::of_pairs(&used_pairs(circuit))
    }

    /// What the gates of a lowered `circuit` show if those that look like part of a swap are left out. A pair
    /// with no others goes the way of its first.
    pub fn outside_swaps(circuit: &Circuit) -> Directions {
        let is_opposed = |a: &Gate, b: &Gate| a.wires == [b.wires[1], b.wires[0]];
        let lone = circuit
            .gates
            .chunk_by(is_opposed)
            .filter(|it| it.len() == 1);
        let lone = FxHashSet::from_iter(pairs_of(lone.flatten()));
        Directions::of_pairs(&lone).and(&Directions::of_first_gates(circuit, |it| {
            !lone.contains(&it)
        }))
    }

    /// Each pair of `circuit` that `is_open` goes the way of its first gate.
    pub(crate) fn of_first_gates(
        circuit: &Circuit,
        is_open: impl Fn([u32; 2]) -> bool,
    ) -> Directions {
        let mut first = FxHashSet::default();
        for [a, b] in pairs_of(&circuit.gates) {
            if !first.contains(&[b, a]) && is_open([a, b]) && is_open([b, a]) {
                first.insert([a, b]);
            }
        }
        Directions::of_pairs(&first)
    }

    /// What a result for an input must keep to on `map`. A pair's direction is that of the map,
    /// or else of the input's gates, or else of the gates in the input's fences.
    pub fn on_map(circuit: &Circuit, frame: &Frame, map: &Coupling) -> Directions {
        let mut used = used_pairs(circuit);
        let shown = map.directions().clone().and(&Directions::of_pairs(&used));
        used.extend(frame.pairs_in_fences().known.iter().map(|&(a, b)| [a, b]));
        shown.and(&Directions::of_pairs(&used))
    }

    /// What some controls with their targets show.
    pub(crate) fn of_pairs(used: &FxHashSet<[u32; 2]>) -> Directions {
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

    /// Those of the pairs of `map`.
    pub(crate) fn within(&self, map: &Coupling) -> Directions {
        let lacking = self.lacking.iter().copied();
        Directions {
            lacking: lacking.filter(|&[a, b]| map.allows(a, b)).collect(),
        }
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
    pub fn first_against(&self, circuit: &Circuit) -> Option<[u32; 2]> {
        (circuit.gates.iter().find(|gate| self.is_against(gate))).map(|gate| gate.wires)
    }

    /// The same among the gates that the kept statements of a `result` run, and those of its `input` do not.
    pub fn first_new_in_fences(&self, [input, result]: [&Frame; 2]) -> Option<[u32; 2]> {
        let new = (result.pairs_in_fences().known).difference(&input.pairs_in_fences().known);
        new.map(|&(a, b)| [a, b]).find(|&pair| self.lacks(pair))
    }

    /// The same among the [asymmetric](GateSet::is_asymmetric) gates.
    pub fn first_asymmetric_against(&self, circuit: &Circuit, gates: &GateSet) -> Option<[u32; 2]> {
        let is_one_way = |gate: &&Gate| self.is_against(gate) && gates.is_asymmetric(gate.op.kind);
        (circuit.gates.iter().find(is_one_way)).map(|gate| gate.wires)
    }
}
