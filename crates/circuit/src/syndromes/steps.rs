//! A pass over the gates and the statements of a circuit.

use crate::{Circuit, Effect, Effects, Gate};

pub(super) enum Step<'a> {
    /// A library gate's position, and the gates from there on.
    Gate(u32, &'a [Gate]),
    /// One wire of a statement.
    Statement(u32, Effect),
}

/// Shows `visit` each step of a `circuit` whose statements have these `effects`.
pub(super) fn each_step(circuit: &Circuit, effects: &Effects, mut visit: impl FnMut(Step)) {
    let (mut rungs, mut rungs_ahead) = (Vec::new(), 0);
    for (position, gate) in circuit.gates.iter().enumerate() {
        if rungs_ahead > 0 {
            rungs_ahead -= 1;
        } else if let Some(effect) = effects.at(&gate.op) {
            // A wide fence's ladder goes back up as it came down.
            rungs_ahead = rungs.len();
            for wire in rungs.drain(..).chain(gate.wires().iter().copied()) {
                visit(Step::Statement(wire, effect));
            }
        } else if gate.op.kind.is_gate() {
            visit(Step::Gate(position as u32, &circuit.gates[position..]));
        } else {
            rungs.push(gate.wires[0]);
        }
    }
}
