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
//! So is one that first meets such a qubit, or that such a qubit first meets: the rest of a cat state.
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
mod routed;
mod signs;
mod steps;

use axes::Interaction;
use blocks::{Stretches, extraction_by_blocks};
use qubit::{Qubit, couple_by};
pub use routed::RoutedCode;
use routed::rest_of_routed_codes;
use signs::ancillas;
use steps::{Step, each_step, pairs_at};

use crate::fence::fence_for;
use crate::simulate::matrix;
use crate::{Circuit, DenseWires, Effects, GateSet, Gates, Held};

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

/// The `circuit` on just the wires that it uses, if it has more wires than gates. It is not huge then.
fn narrowed(circuit: &impl Gates) -> Option<Circuit> {
    let wires = DenseWires::of(circuit);
    (wires.count() < wires.declared()).then(|| wires.narrow(&circuit.whole()).into_owned())
}

impl Held {
    /// Whether any qubit of `circuit` may check a parity. None does in teleportation, whose gates are held
    /// only because its qubits are reused.
    pub fn may_be_a_code(circuit: &impl Gates, gates: &GateSet, effects: &Effects) -> bool {
        let (qubits, has_blocks) = match narrowed(circuit) {
            Some(narrow) => follow(&narrow, gates, effects, false),
            None => follow(circuit, gates, effects, false),
        };
        has_blocks || qubits.iter().any(|it| it.may_check)
    }

    /// The two-qubit gates that extract syndromes in a `circuit` whose statements have these `effects`.
    pub fn syndrome_extraction(
        circuit: &impl Gates,
        gates: &GateSet,
        (effects, sign): (&Effects, RoutedCode),
    ) -> Held {
        if !effects.has_measurements() {
            return Held::default();
        }
        match narrowed(circuit) {
            Some(narrow) => Self::extraction_in(&narrow, gates, (effects, sign)),
            None => Self::extraction_in(circuit, gates, (effects, sign)),
        }
    }

    fn extraction_in(
        circuit: &impl Gates,
        gates: &GateSet,
        (effects, sign): (&Effects, RoutedCode),
    ) -> Held {
        let (mut positions, mut only_reset, mut swaps) = (Vec::new(), Vec::new(), Vec::new());
        let mut stretches = Stretches::Many;
        let mut has_blocks = false;
        // A router moves an ancilla with its swaps, but a code's own gates may look like them too.
        for follows_swaps in [false, true] {
            let all;
            (all, has_blocks) = follow(circuit, gates, effects, follows_swaps);
            for (qubit, is_ancilla) in all.iter().zip(ancillas(&all)) {
                let own = (qubit.measured.iter()).flat_map(|it| it.positions[0]..=it.positions[1]);
                if is_ancilla {
                    positions.extend(own);
                } else if qubit.is_reset {
                    only_reset.extend(own);
                }
            }
            if !follows_swaps && !all.iter().any(|it| it.is_reset || it.is_reused) {
                let left = all.iter().filter(|it| it.interactions > 0).count();
                stretches = Stretches::OneEach { left };
                break;
            }
        }
        for follows_swaps in [false, true].into_iter().filter(|_| has_blocks) {
            let found;
            (found, swaps) =
                extraction_by_blocks(circuit, gates, (effects, sign), stretches, follows_swaps);
            positions.extend(found);
        }
        let rising = |mut positions: Vec<u32>| {
            positions.sort_unstable();
            positions.dedup();
            positions
        };
        let mut positions = rising(positions);
        positions.extend(rest_of_routed_codes(circuit, &positions, &swaps));
        positions.extend(only_reset);
        let mut held = Vec::new();
        // A rotation by any other angle is no part of a check, and no fence can stand for it.
        pairs_at(circuit, &rising(positions), |at, gate| {
            held.extend(fence_for(&gate.op).map(|_| at))
        });
        Held(held)
    }
}
