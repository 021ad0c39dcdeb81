//! The directions that a result must keep to, so that it runs wherever its input ran.
//!
//! A pair's direction is the first of these that it has:
//!
//! 1. the map's, unless the input has a gate against the map;
//! 2. that of the input's gates which have one, such as `cx`;
//! 3. the order in which its symmetric gates are written, such as `cz`;
//! 4. that of the gates in its fences;
//! 5. with no map, the order in which its first swap is written.
//!
//! Two qubits of a subroutine come between the second and the third: they take the direction that the first two
//! give the pairs which it is called on. If calls disagree, the pair is [closed](Directions::closes_a_pair).

use regraft_circuit::{Angle, Circuit, Coupling, Directions, Gate, Gates, NO_WIRE, Op};
use regraft_qasm::{Frame, Program, QasmError, WrittenDirections};

use crate::{Library, Step};

/// What a result is held to, on some pairs of qubits.
pub struct DirectedPairs {
    /// What `verify` requires: the map, with no directions if the input has any gate against them.
    pub required: Coupling,
    /// What a new result keeps to. It has the directions that are required, and those of the input.
    pub kept: Coupling,
    /// The same for when the pairs are no map, and so nothing says that one with only swaps runs both ways.
    pub kept_without_a_map: Coupling,
}

impl Library {
    /// Gives `pairs` their directions for the file `source`, which has been `lowered` into these gates.
    pub fn direct(
        &self,
        pairs: &Coupling,
        source: &[u8],
        lowered: &Program<impl Gates>,
    ) -> Result<DirectedPairs, QasmError> {
        let gates = self.gate_set();
        let asymmetric = || gates.kinds().filter(|&kind| gates.is_asymmetric(kind));
        let can_turn = || self.reversals().next().is_some();
        // A swap in symmetric gates that no rule turns can only stay as it is lowered.
        let lowering_differs = self.hides_directions() || gates.keeps_cx();
        let written = match lowering_differs || asymmetric().next().is_some() || can_turn() {
            true => WrittenDirections::read(source, gates, lowered.frame.era())?,
            false => WrittenDirections::of_lowered(lowered),
        };
        let listed = pairs.directions();
        let required = match written.has_gate_against(listed) {
            true => pairs.undirected(),
            false => pairs.clone(),
        };
        let turns = self.turns_lowered_gates();
        let first = if !turns {
            required.directions().clone()
        } else if written.has_directed_gate_against(listed) {
            written.of_directed_gates()
        } else {
            listed.clone().and(&written.of_directed_gates())
        };
        let has_directed_results = asymmetric().any(|kind| self.header.is_declared(kind));
        let with_subroutines = |directions: &Directions, is_bound: bool| {
            let against = lowered.frame.called_against(directions).map(|it| it[0]);
            directions.clone().without(against.filter(|&pair| {
                let [has_a_gate, has_a_direction] = written.gates_on(pair);
                is_bound && !has_a_direction && (turns || !has_a_gate)
            }))
        };
        let required = required.in_directions(&with_subroutines(
            required.directions(),
            has_directed_results,
        ));
        // A new result also has its symmetric gates in the map's order.
        let called = with_subroutines(&first, has_directed_results || can_turn());
        let kept = pairs.in_directions(&called.and(&written.of_all_gates()));
        let swaps = match turns {
            true => written.of_swaps(lowered),
            false => Directions::default(),
        };
        let kept_without_a_map = pairs.in_directions(&kept.directions().clone().and(&swaps));
        Ok(DirectedPairs {
            required,
            kept,
            kept_without_a_map,
        })
    }

    /// Whether results have gates with a direction, and all that lowering makes can be turned for free. A
    /// `cz` or a swap that comes back as such gates gets a direction that it did not have.
    fn turns_lowered_gates(&self) -> bool {
        let gates = self.gate_set();
        let is_lowered_to = |&kind: &_| !self.is_lowered_for_search() || gates.name(kind) == "cx";
        (gates.kinds()).any(|kind| gates.is_asymmetric(kind) && self.header.is_declared(kind))
            && !self.irreversible_kinds().iter().any(is_lowered_to)
    }

    /// The directions that a result must not have, given the pairs that are [`DirectedPairs::kept`] for a
    /// lowered input. The pairs of a stored job may leave out those that its lowered gates show.
    pub fn directions_on(
        &self,
        kept: &Coupling,
        circuit: &impl Gates,
        frame: &Frame,
    ) -> Directions {
        if self.hides_directions() {
            return kept.directions().clone();
        }
        let shown = frame.directions_on(kept, circuit);
        // Only release 0.2.0 left them all out, and it did not store which gates were swaps either.
        match kept.directions().is_empty() && !shown.is_empty() && self.turns_lowered_gates() {
            true => shown.and(&Directions::outside_swaps(circuit)),
            false => shown,
        }
    }

    /// `circuit` with each gate that goes against `directions` turned round, and the steps. Unlike a
    /// spelling, it leaves every other gate as it is. `None` if no rule turns some gate.
    pub fn turned(
        &self,
        circuit: &Circuit,
        directions: &Directions,
    ) -> Option<(Circuit, Vec<Step>)> {
        let rules = Vec::from_iter(
            self.reversals()
                .map(|it| (it, &self.rules()[it.0 as usize])),
        );
        let (mut turned, mut steps) = (Circuit::new(circuit.wires), Vec::new());
        for (gate, anchor) in circuit.gates.iter().zip(0..) {
            if !(gate.op.kind.is_gate() && gate.arity() == 2 && directions.lacks(gate.wires)) {
                turned.gates.push(gate.clone());
                continue;
            }
            let &(rule, sides) = rules.iter().find(|it| it.1.left[0].kind == gate.op.kind)?;
            let wire = |wire| {
                let port = sides.left[0].wires.iter().position(|&it| it == wire);
                port.map_or(NO_WIRE, |port| gate.wires[port])
            };
            for made in &sides.right {
                let op = Op::new(made.kind, Angle::from_turns(made.angle.as_constant()?));
                let wires = made.wires.map(wire);
                turned.gates.push(Gate { op, wires });
            }
            steps.push(Step { rule, anchor });
        }
        Some((turned, steps))
    }

    /// Whether a definition turns a gate round, so that no lowered input shows its own directions.
    fn hides_directions(&self) -> bool {
        !self.is_lowered_for_search() && self.header.reverses_a_gate()
    }
}

#[cfg(test)]
mod tests {
    use regraft_qasm::read_qasm;

    use super::*;

    /// Such a job has stored just what a later one for a two-way device does.
    #[test]
    #[should_panic(expected = "used both ways")]
    fn known_issue_a_job_of_0_2_0_with_a_swap_on_every_pair_needs_its_inputs() {
        let library = Library::builtin();
        let text = b"OPENQASM 2.0; qreg q[2]; cx q[0],q[1]; swap q[0],q[1];";
        let Program { circuit, frame } = read_qasm(text, library.gate_set()).unwrap();
        let directions = library.directions_on(&Coupling::of_circuit(&circuit), &circuit, &frame);
        assert!(directions.lacks([1, 0]), "the pair is used both ways");
    }
}
