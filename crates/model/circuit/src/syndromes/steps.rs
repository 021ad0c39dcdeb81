//! A pass over the gates and the statements of a circuit.

use std::borrow::Cow;

use crate::{Effect, Effects, Gate, Gates};

pub(super) enum Step<'a> {
    /// A library gate's position, and the gates from there on.
    Gate(u32, &'a [Gate]),
    /// One wire of a statement.
    Statement(u32, Effect),
}

/// Shows `visit` each step of a `circuit` whose statements have these `effects`.
pub(super) fn each_step(circuit: &impl Gates, effects: &Effects, mut visit: impl FnMut(Step)) {
    let (mut rungs, mut rungs_ahead) = (Vec::new(), 0);
    each_position(circuit, |position, rest| {
        let gate = &rest[0];
        if rungs_ahead > 0 {
            rungs_ahead -= 1;
        } else if let Some(effect) = effects.at(&gate.op) {
            // A wide fence's ladder goes back up as it came down.
            rungs_ahead = rungs.len();
            for wire in rungs.drain(..).chain(gate.wires().iter().copied()) {
                visit(Step::Statement(wire, effect));
            }
        } else if gate.op.kind.is_gate() {
            visit(Step::Gate(position, rest));
        } else {
            rungs.push(gate.wires[0]);
        }
    });
}

/// Shows `visit` each position of `circuit`, with the gates from there on: all of a list, or else thousands.
pub(super) fn each_position(circuit: &impl Gates, mut visit: impl FnMut(u32, &[Gate])) {
    const LEAST_AHEAD: usize = 1 << 14;

    let (mut window, mut first) = (Cow::<[Gate]>::default(), 0);
    let mut slices = circuit.slices().peekable();
    while let Some(slice) = slices.next() {
        match window.is_empty() {
            true => window = slice,
            false => window.to_mut().extend_from_slice(&slice),
        }
        let ready = (window.len()).saturating_sub(slices.peek().map_or(0, |_| LEAST_AHEAD));
        (0..ready).for_each(|at| visit((first + at) as u32, &window[at..]));
        (window, first) = (window[ready..].to_vec().into(), first + ready);
    }
}

/// Shows `visit` each of some strictly rising `positions` that has a gate on two wires, and those wires.
pub(super) fn pairs_at(
    circuit: &impl Gates,
    positions: &[u32],
    mut visit: impl FnMut(u32, [u32; 2]),
) {
    let mut positions = positions.iter().peekable();
    each_position(circuit, |at, rest| {
        if positions.next_if_eq(&&at).is_some() && rest[0].arity() == 2 {
            visit(at, rest[0].wires);
        }
    });
}
