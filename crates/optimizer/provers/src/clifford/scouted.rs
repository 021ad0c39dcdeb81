//! Between the scout and the rest of the search: its parts as the prover's, and its steps as tries.

use regraft_circuit::Circuit;
use regraft_diff::graph::Node;
use regraft_scout::{Neighbours, Part};
use regraft_tile::draft::Draft;

use crate::clifford::{self, Axis, Entangler};

/// The tries that a step of the scout takes as long as.
pub const TRIES_A_STEP: f32 = 1.5;
/// The tries that are kept for writing and checking the proof, for each CNOT of the region.
const PROOF_TRIES: f32 = 350.0;
/// The share of the worker's stay within which a search and its proof must end.
const STAY_SHARE: f32 = 0.9;
/// The most steps of proof that a CNOT is worth.
pub const STEPS_A_GAIN: usize = 30_000;

/// The scout's axes, from 1.
pub const AXES: [Axis; 3] = [Axis::X, Axis::Z, Axis::Y];

/// The most steps that the search of so many `cnots` may still take, in a `stay` of so many tries.
pub fn steps_left(stay: u64, cnots: usize) -> u64 {
    ((STAY_SHARE * stay as f32 - PROOF_TRIES * cnots as f32) / TRIES_A_STEP) as u64
}

/// The coupling on the wires of `circuit`, whose gates stand at `nodes`.
pub fn neighbours(draft: &Draft, circuit: &Circuit, nodes: &[Node]) -> Neighbours {
    let pairs = draft.allowed_pairs(circuit, nodes)?;
    let near = |wire| Vec::from_iter((0..circuit.wires).filter(|&other| pairs.allows(wire, other)));
    Some((0..circuit.wires).map(near).collect())
}

pub fn number_of(axis: Axis) -> u8 {
    (1..)
        .zip(AXES)
        .find_map(|(at, it)| (it == axis).then_some(at))
        .expect("all are listed")
}

pub fn for_scout(part: clifford::Part) -> Part {
    match part {
        clifford::Part::Entangler(it) => Part::Entangler(it.wires, it.axes.map(number_of)),
        clifford::Part::Rotation(wire, axis) => Part::Rotation(wire, number_of(axis)),
    }
}

pub fn for_prover(part: Part) -> clifford::Part {
    let axis = |number: u8| AXES[usize::from(number - 1)];
    match part {
        Part::Entangler(wires, axes) => clifford::Part::Entangler(Entangler {
            wires,
            axes: axes.map(axis),
        }),
        Part::Rotation(wire, number) => clifford::Part::Rotation(wire, axis(number)),
    }
}
