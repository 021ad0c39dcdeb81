//! Which way round a device runs the two-qubit gate of a pair.

use rustc_hash::FxHashSet;

use crate::{Circuit, Coupling, Frame, Gate, GateSet, Program, read_qasm};

/// The directions that a device may lack: of each pair that a routed circuit uses or a map lists
/// one way only, the other way.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Directions {
    lacking: FxHashSet<[u32; 2]>,
}

fn used_pairs(circuit: &Circuit) -> FxHashSet<[u32; 2]> {
    let gates = (circuit.gates.iter()).filter(|it| it.op.kind.is_gate() && it.arity() == 2);
    gates.map(|gate| gate.wires).collect()
}

/// Which gates of `circuit` may be part of a swap that was lowered into `gates`.
fn in_swaps(circuit: &Circuit, gates: &GateSet) -> Vec<bool> {
    let mut marks = vec![false; circuit.gates.len()];
    for name in ["swap", "iswap"] {
        let text = format!("OPENQASM 2.0; qreg q[2]; {name} q[0],q[1];");
        let lowered = read_qasm(text.as_bytes(), gates).map(|it| it.circuit.gates);
        let lowered = lowered.unwrap_or_default();
        let first = (lowered.iter()).position(|it| it.op.kind.is_gate() && it.arity() == 2);
        let Some(first) = first.filter(|_| gates.kind(name).is_none()) else {
            continue;
        };
        for (start, window) in circuit.gates.windows(lowered.len()).enumerate() {
            let wire =
                |&own: &u32| window[first].wires[usize::from(own != lowered[first].wires[0])];
            let is_it = |(gate, own): (&Gate, &Gate)| {
                gate.op == own.op
                    && gate
                        .wires()
                        .iter()
                        .copied()
                        .eq(own.wires().iter().map(wire))
            };
            if window.iter().zip(&lowered).all(is_it) {
                marks[start..][..lowered.len()].fill(true);
            }
        }
    }
    marks
}

impl Program {
    /// Whether its gates, and its fences, run on the same pairs as those of `other`, and the same way round.
    pub fn has_pairs_of(&self, other: &Program) -> bool {
        self.frame.pairs_in_fences() == other.frame.pairs_in_fences()
            && used_pairs(&self.circuit) == used_pairs(&other.circuit)
    }
}

impl Directions {
    /// For a `map` whose order is lost: the directions that an `input` in `gates` shows, and all that it
    /// does not use. Its swaps count for nothing. `None` if it runs a pair both ways even so.
    pub fn of_lost_order(
        input: &Program,
        gates: &GateSet,
        map: &Coupling,
    ) -> Option<(Coupling, Directions)> {
        let has_direction = |it: &&Gate| it.op.kind.is_gate() && it.arity() == 2;
        let (all, written) = (&input.circuit.gates, input.frame.written());
        let mut marks = in_swaps(&input.circuit, gates);
        let found = all.iter().filter(has_direction).count() + input.kept_two_qubit_calls();
        // The file has then spelt its swaps out.
        if written.two_qubit == found as u64 {
            marks.fill(false);
        }
        let others = (all.iter().zip(marks)).filter_map(|(gate, mark)| (!mark).then_some(gate));
        let used = FxHashSet::from_iter(others.filter(has_direction).map(|gate| gate.wires));
        if used.iter().any(|&[a, b]| used.contains(&[b, a])) {
            return None;
        }
        let both_ways = map.pairs().into_iter().flat_map(|(a, b)| [[a, b], [b, a]]);
        let listed = both_ways.clone().filter(|&[a, b]| !used.contains(&[b, a]));
        let lacking = both_ways.filter(|pair| !used.contains(pair)).collect();
        Some((Coupling::listing(listed.collect()), Directions { lacking }))
    }

    /// What the gates of `circuit` show.
    pub fn of_circuit(circuit: &Circuit) -> Directions {
        Directions::of_pairs(&used_pairs(circuit))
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

    /// The same among the [asymmetric](GateSet::is_asymmetric) gates.
    pub fn first_asymmetric_against(&self, circuit: &Circuit, gates: &GateSet) -> Option<[u32; 2]> {
        let is_one_way = |gate: &&Gate| self.is_against(gate) && gates.is_asymmetric(gate.op.kind);
        (circuit.gates.iter().find(is_one_way)).map(|gate| gate.wires)
    }
}
