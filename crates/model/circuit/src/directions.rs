//! Which way round a device runs the two-qubit gate of a pair.

use rustc_hash::FxHashSet;

use crate::{Coupling, Gate, GateSet, Gates};

/// The directions that a device may lack: of each pair that a routed circuit uses or a map lists
/// one way only, the other way.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Directions {
    lacking: FxHashSet<[u32; 2]>,
}

fn pair_of(gate: &Gate) -> Option<[u32; 2]> {
    (gate.op.kind.is_gate() && gate.arity() == 2).then_some(gate.wires)
}

fn used_pairs(circuit: &impl Gates) -> FxHashSet<[u32; 2]> {
    let mut pairs = FxHashSet::default();
    circuit.each_gate(|gate| pairs.extend(pair_of(gate)));
    pairs
}

/// The pairs of the gates that have no opposed one just before or after them.
fn lone_pairs(circuit: &impl Gates) -> FxHashSet<[u32; 2]> {
    let (mut lone, mut last_wires, mut last_if_lone) = (FxHashSet::default(), None, None);
    circuit.each_gate(|gate| {
        let is_opposed = last_wires.replace(gate.wires) == Some([gate.wires[1], gate.wires[0]]);
        lone.extend(last_if_lone.filter(|_| !is_opposed));
        last_if_lone = pair_of(gate).filter(|_| !is_opposed);
    });
    lone.extend(last_if_lone);
    lone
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

    /// What the gates of a lowered `circuit` show if those that look like part of a swap are left out. A pair
    /// with no others goes the way of its first.
    pub fn outside_swaps(circuit: &impl Gates) -> Directions {
        let lone = lone_pairs(circuit);
        let others = Directions::of_first_gates(circuit, |it| !lone.contains(&it));
        Directions::of_pairs(&lone).and(&others)
    }

    /// Each pair of `circuit` that `is_open` goes the way of its first gate.
    pub fn of_first_gates(circuit: &impl Gates, is_open: impl Fn([u32; 2]) -> bool) -> Directions {
        let mut first = FxHashSet::default();
        circuit.each_gate(|gate| {
            if let Some([a, b]) = pair_of(gate)
                && !first.contains(&[b, a])
                && is_open([a, b])
                && is_open([b, a])
            {
                first.insert([a, b]);
            }
        });
        Directions::of_pairs(&first)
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

    /// Adds these `lacking` ones, even if that leaves a pair with none.
    pub fn without(mut self, lacking: impl IntoIterator<Item = [u32; 2]>) -> Directions {
        self.lacking.extend(lacking);
        self
    }

    /// Whether some pair lacks both.
    pub fn closes_a_pair(&self) -> bool {
        self.lacking.iter().any(|&[a, b]| self.lacks([b, a]))
    }

    /// The same, but such a pair has both.
    pub fn reopened(&self) -> Directions {
        let lacking = self.lacking.iter().copied();
        Directions {
            lacking: lacking.filter(|&[a, b]| !self.lacks([b, a])).collect(),
        }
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
