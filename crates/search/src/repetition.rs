//! Tells, before any search, whether a circuit repeats so closely that a few wins will decide it.

use std::hash::BuildHasher;

use regraft_circuit::Circuit;
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::shape::Token;

/// How far back a gate's past reaches, in two-qubit gates. At 8, circuits that only use the same
/// small blocks everywhere still look alike.
const DEPTH: usize = 16;
/// A past is common if this many gates have it.
const COMMON: usize = 24;

/// Whether most two-qubit gates have a past of the same shape as many others.
pub fn repeats(circuit: &Circuit) -> bool {
    let mut joints = joints(circuit);
    for _ in 1..DEPTH {
        // Last first, so that each takes in what those before it were in the round before.
        for at in (1..joints.len()).rev() {
            let Joint { past, before } = joints[at];
            joints[at].past =
                FxBuildHasher.hash_one((past, before.map(|at| joints[at as usize].past)));
        }
    }
    let mut counts = FxHashMap::<u64, usize>::default();
    for joint in &joints[1..] {
        *counts.entry(joint.past).or_default() += 1;
    }
    let common: usize = counts.values().filter(|&&count| count >= COMMON).sum();
    2 * common > joints.len()
}

/// A two-qubit gate, with the other gates since the last one on each of its wires.
#[derive(Clone, Copy, Default)]
struct Joint {
    /// A hash of the shape of what leads up to it.
    past: u64,
    /// The joint before it on each wire.
    before: [u32; 2],
}

/// In time order, after one that stands for the start of every wire.
fn joints(circuit: &Circuit) -> Vec<Joint> {
    let mut joints = vec![Joint::default()];
    // For each wire, its last joint and a hash of the way from there.
    let mut ends = vec![(0, 0); circuit.wires as usize];
    for gate in &circuit.gates {
        let token = Token::of(&gate.op);
        if let [a, b] = *gate.wires() {
            let number = joints.len() as u32;
            let [a, b] = [(a, 0), (b, 1)]
                .map(|(wire, side)| std::mem::replace(&mut ends[wire as usize], (number, side)));
            joints.push(Joint {
                past: FxBuildHasher.hash_one((token, a.1, b.1)),
                before: [a.0, b.0],
            });
        } else {
            let (_, way) = &mut ends[gate.wires[0] as usize];
            *way = FxBuildHasher.hash_one((token, *way));
        }
    }
    joints
}
