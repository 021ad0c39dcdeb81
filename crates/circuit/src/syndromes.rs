//! Finds the two-qubit gates of syndrome extraction. Their order decides how faults spread, so an equal
//! circuit with other gates may correct fewer errors.
//!
//! A *stretch* of a qubit runs from its start, a reset or a measurement to its next measurement. One that
//! has only Clifford gates is held on any of four signs:
//!
//! - The qubit is reset somewhere, or has a gate after a measurement.
//! - The stretch measures a parity of two qubits or more, as `a` does here, with or without flags like `f`.
//! - It begins and ends by meeting one qubit, as `f` does, or a bridge from that qubit to others.
//! - It is part of a cat state, whose qubits each end by meeting one other.
//!
//! ```text
//! d0 ──●──────────────────
//! d1 ──│─────●────────────
//! a  ──X──X──X──X──────M
//! f  ─H───●─────●───H──M
//! ```
//!
//! A rotation of another qubit between two of its gates with this one counts as a gate of both:
//! `cx a,d; rz(0.3) d; cx a,d` is how phase estimation controls a rotation by a reused qubit.
//!
//! See `journal/syndrome-extraction.md`.

mod axes;
mod blocks;
mod fused;
mod qubit;
mod signs;
mod steps;

use axes::Interaction;
use blocks::{Stretches, extraction_by_blocks};
use qubit::{Qubit, couple_by};
use signs::ancillas;
use steps::{Step, each_position, each_step};

use crate::simulate::matrix;
use crate::{DenseWires, Effects, GateSet, Gates, Held};

#[derive(Clone, Copy)]
struct Wire {
    /// The qubit that is on it.
    qubit: u32,
    /// The position of its last two-qubit gate, unless a fence has followed.
    last: Option<u32>,
    /// Whether the gates in a row on that pair have swapped it.
    is_swapped: bool,
}

/// What happens to each qubit of `circuit`. If it `follows_swaps`, two qubits change wires where gates in
/// a row couple both by new axes, as those of a swap do, also if a router has merged it with a gate.
/// Also says whether any pair has two interactions in a row.
fn follow(
    circuit: &impl Gates,
    gates: &GateSet,
    effects: &Effects,
    follows_swaps: bool,
) -> (Vec<Qubit>, bool) {
    let mut qubits = vec![Qubit::default(); circuit.width() as usize];
    let mut wires = Vec::from_iter((0..circuit.width()).map(|qubit| Wire {
        qubit,
        last: None,
        is_swapped: false,
    }));
    let (mut begun, mut has_blocks) = (None, false);
    each_step(circuit, effects, |step| {
        let (position, rest) = match step {
            Step::Gate(position, rest) => (position, rest),
            Step::Statement(wire, effect) => {
                let wire = &mut wires[wire as usize];
                wire.last = None;
                return qubits[wire.qubit as usize].undergo(effect);
            }
        };
        let gate = &rest[0];
        let (op, ends) = (&gate.op, gate.wires.map(|wire| wire as usize));
        if gate.arity() == 1 {
            qubits[wires[ends[0]].qubit as usize].turn(&matrix(gates, op.kind, op.angle.radians()));
        } else {
            let interaction =
                (begun.take()).unwrap_or_else(|| Interaction::at(position, rest, gates));
            if position < interaction.positions[1] {
                begun = Some(interaction);
                return;
            }
            let [a, b] = ends.map(|end| wires[end]);
            let (mut pair, is_in_a_row) =
                ([a.qubit, b.qubit], a.last.is_some() && a.last == b.last);
            let has_new_axes = couple_by(&mut qubits, pair, (op, interaction), gates);
            has_blocks |= is_in_a_row;
            if follows_swaps && is_in_a_row && has_new_axes && !a.is_swapped {
                pair.reverse();
            }
            for (end, qubit) in ends.into_iter().zip(pair) {
                wires[end] = Wire {
                    qubit,
                    last: Some(position),
                    is_swapped: is_in_a_row && (has_new_axes || a.is_swapped),
                };
            }
        }
    });
    (qubits, has_blocks)
}

impl Held {
    /// The two-qubit gates that extract syndromes in a `circuit` whose statements have these `effects`.
    pub fn syndrome_extraction(circuit: &impl Gates, gates: &GateSet, effects: &Effects) -> Held {
        if !effects.has_measurements() {
            return Held::default();
        }
        let wires = DenseWires::of(circuit);
        match wires.count() < wires.declared() {
            // It has fewer gates than wires, and so is not huge.
            true => Self::extraction_in(&wires.narrow(&circuit.whole()), gates, effects),
            false => Self::extraction_in(circuit, gates, effects),
        }
    }

    fn extraction_in(circuit: &impl Gates, gates: &GateSet, effects: &Effects) -> Held {
        let mut positions = Vec::new();
        // A router moves an ancilla with its swaps, but a code's own gates may look like them too.
        for follows_swaps in [false, true] {
            let (all, has_blocks) = follow(circuit, gates, effects, follows_swaps);
            let found = all
                .iter()
                .zip(ancillas(&all))
                .filter(|it| it.1 || it.0.is_reset);
            let meetings = found.flat_map(|it| &it.0.measured);
            positions.extend(meetings.flat_map(|it| it.positions[0]..=it.positions[1]));
            if follows_swaps || !all.iter().any(|it| it.is_reset || it.is_reused) {
                let coupled = all.iter().filter(|it| it.interactions > 0).count();
                let stretches = match follows_swaps {
                    true => Stretches::Many,
                    false => Stretches::OneEach { left: coupled },
                };
                drop(all);
                if has_blocks {
                    positions.extend(extraction_by_blocks(circuit, gates, effects, stretches));
                }
                break;
            }
        }
        positions.sort_unstable();
        positions.dedup();
        let (mut positions, mut held) = (positions.into_iter().peekable(), Vec::new());
        each_position(circuit, |at, rest| {
            held.extend(positions.next_if_eq(&at).filter(|_| rest[0].arity() == 2));
        });
        Held(held)
    }
}
