//! What a frame knows of its file's [bodies](crate::body).

use std::ops::Range;

use regraft_circuit::{Cost, Gate, GateSet, Gates};

use super::{Frame, Unstored};
use crate::body::begins_a_body;
use crate::era::Era;
use crate::nesting::Nesting;
use crate::pair_finder::Placements;
use crate::registers::Register;
use crate::runs::Executions;

/// All but their edges, which are statements.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Bodies {
    /// The qubits of the subroutines that have one. Their wires come after that of the variables.
    pub formals: Vec<Register>,
    /// Whether a result must say that it has none, since it has blocks that would be read as bodies.
    pub are_refused: bool,
    pub executions: Executions,
    pub placements: Unstored<Placements>,
    /// Whether they were found in [`Era::Fourth`].
    pub have_shallow_seals: Unstored<bool>,
}

impl Frame {
    /// Whether some of its circuit's gates may be inside loops, conditions, boxes or subroutines.
    pub fn has_bodies(&self) -> bool {
        self.texts.statements.iter().any(|it| begins_a_body(it))
    }

    /// The era in which to read its file again, or a result of it, so that the same blocks are bodies.
    pub fn era(&self) -> Era {
        match self.has_bodies() {
            true if self.bodies.have_shallow_seals.0 => Era::Fourth,
            true => Era::Current,
            false => Era::Third,
        }
    }

    /// The wires of its subroutines' own qubits, which stand for those that each call gives them.
    pub fn formal_wires(&self) -> Range<u32> {
        let size = |registers: &[Register]| registers.iter().map(|it| it.size).sum::<u32>();
        let first = size(&self.registers) + 1;
        first..first + size(&self.bodies.formals)
    }

    /// Each pair of [formal wires](Self::formal_wires) that has a gate, with each pair of qubits that a call puts it on.
    /// Each such wire is also listed as a pair with itself.
    pub fn placements(&self) -> impl Iterator<Item = [[u32; 2]; 2]> {
        let first = self.formal_wires().start;
        let all = self.bodies.placements.0.iter();
        all.map(move |&[formals, qubits]| [formals.map(|it| first + it), qubits])
    }

    /// The two-qubit cost of one run of a `circuit` that has this `cost` in these `gates`, with the gates of its kept
    /// statements. A `for` loop through known values counts once for each, and a subroutine once for each call.
    pub fn two_qubit_executed(&self, circuit: &impl Gates, gates: &GateSet, cost: Cost) -> u64 {
        let Executions { kept, times, .. } = &self.bodies.executions;
        if times.is_empty() {
            return kept.saturating_add_signed(cost.two_qubit);
        }
        let mut sum = *kept;
        self.each_gate_as_it_runs(circuit, |gate, turns| {
            let cost = gates.cost(gate.op.kind).two_qubit as u64;
            sum = sum.saturating_add(cost.saturating_mul(turns));
        });
        sum
    }

    /// Shows `visit` each gate of `circuit` but the edges of bodies, and how often it runs by that count.
    pub fn each_gate_as_it_runs(&self, circuit: &impl Gates, mut visit: impl FnMut(&Gate, u64)) {
        let (effects, mut times) = (self.effects(), self.bodies.executions.times.iter());
        if times.len() == 0 {
            return circuit.each_gate(|gate| visit(gate, 1));
        }
        let mut nesting = Nesting::new(&effects, circuit.width());
        // By depth.
        let mut turns = [1; 1 << u8::BITS];
        circuit.each_gate(|gate| match nesting.step(gate) {
            (depth, Some(effect)) if effect.begins.is_some() => {
                turns[depth] = times.next().copied().unwrap_or(1);
            }
            (_, Some(effect)) if effect.ends => _ = times.next(),
            (depth, _) => visit(gate, turns[depth]),
        });
    }

    /// How much of that is its `surplus`: see [`Vocabulary::surplus`](crate::Vocabulary::surplus).
    pub fn executed_surplus(&self, surplus: u64) -> u64 {
        let [written, executed] = self.bodies.executions.surplus;
        (surplus.checked_sub(written)).map_or(0, |outside| outside.saturating_add(executed))
    }
}
