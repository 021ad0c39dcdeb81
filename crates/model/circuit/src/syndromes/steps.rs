//! A pass over the gates and the statements of a circuit.

use std::borrow::Cow;

use crate::{BodyKind, Effect, Effects, Gate, Gates};

pub(super) enum Step<'a> {
    /// A library gate's position, and the gates from there on.
    Gate(u32, &'a [Gate]),
    /// One wire of a statement.
    Statement(u32, Effect),
}

/// So many gates of a loop are shown again. A qubit's reuse shows at the start of the next turn.
const MOST_REPEATED_GATES: usize = 1 << 20;

/// Shows `visit` each step of a `circuit` whose statements have these `effects`, in the order of its file.
///
/// A loop that measures or resets is shown twice, since each turn goes on from the last. Nothing here says what
/// the callers of a subroutine do. So its qubits end as any in the file may: measured, and perhaps reset.
pub(super) fn each_step(circuit: &impl Gates, effects: &Effects, mut visit: impl FnMut(Step)) {
    let mut ladder = Ladder::default();
    let may_repeat = |it: &Effect| it.measures && (it.is_compound || it.is_in_a_body);
    let reuses = effects.0.iter().any(|it| it.resets || may_repeat(it));
    // The bodies that are open, and the outermost loop: its depth, its first position, its gates, and whether it ends a stretch.
    let (mut open, mut turn) = (Vec::new(), None::<(usize, u32, Vec<Gate>, bool)>);
    each_position(circuit, |position, rest| {
        let mut effect = effects.at(&rest[0].op);
        if let Some(effect) = &mut effect {
            let ended = effect.ends.then(|| open.pop()).flatten();
            if ended == Some(BodyKind::Subroutine) {
                (effect.measures, effect.resets) = (true, reuses);
            }
            effect.is_compound |= [ended, effect.begins].contains(&Some(BodyKind::Subroutine));
        }
        ladder.step((position, rest), effect, &mut visit);
        if let Some((_, _, gates, has_an_end)) = &mut turn {
            gates.extend((gates.len() < MOST_REPEATED_GATES).then(|| rest[0].clone()));
            *has_an_end |= effect.is_some_and(|it| it.measures || it.resets);
        }
        if let Some((_, first, gates, true)) = turn.take_if(|it| it.0 >= open.len()) {
            // It begins where the edge before it goes back up, and this edge has as many rungs.
            let mut again = Ladder {
                rungs: Vec::new(),
                rungs_ahead: ladder.rungs_ahead,
            };
            for (at, position) in (0..gates.len()).zip(first..) {
                again.step(
                    (position, &gates[at..]),
                    effects.at(&gates[at].op),
                    &mut visit,
                );
            }
        }
        if let Some(kind) = effect.and_then(|it| it.begins) {
            if kind == BodyKind::Loop && turn.is_none() {
                turn = Some((open.len(), position + 1, Vec::new(), false));
            }
            open.push(kind);
        }
    });
}

/// The part of a wide fence that has been seen.
#[derive(Default)]
struct Ladder {
    rungs: Vec<u32>,
    rungs_ahead: usize,
}

impl Ladder {
    /// Takes the gate at `position`, which is the first of the `rest`, and whose statement has this `effect`.
    fn step(
        &mut self,
        (position, rest): (u32, &[Gate]),
        effect: Option<Effect>,
        visit: &mut impl FnMut(Step),
    ) {
        let gate = &rest[0];
        if self.rungs_ahead > 0 {
            self.rungs_ahead -= 1;
        } else if let Some(effect) = effect {
            // A wide fence's ladder goes back up as it came down.
            self.rungs_ahead = self.rungs.len();
            for wire in self.rungs.drain(..).chain(gate.wires().iter().copied()) {
                visit(Step::Statement(wire, effect));
            }
        } else if gate.op.kind.is_gate() {
            visit(Step::Gate(position, rest));
        } else {
            self.rungs.push(gate.wires[0]);
        }
    }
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

/// Shows `visit` each of some strictly rising `positions` that has a gate on two wires, and that gate.
pub(super) fn pairs_at(circuit: &impl Gates, positions: &[u32], mut visit: impl FnMut(u32, &Gate)) {
    let mut positions = positions.iter().peekable();
    each_position(circuit, |at, rest| {
        if positions.next_if_eq(&&at).is_some() && rest[0].arity() == 2 {
            visit(at, &rest[0]);
        }
    });
}
