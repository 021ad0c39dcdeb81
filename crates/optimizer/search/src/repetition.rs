//! Tells, before any search, whether a circuit repeats so closely that a few wins will decide it.

use std::hash::BuildHasher;

use regraft_circuit::{Circuit, DenseWires};
use regraft_tile::shape::Token;
use rustc_hash::FxBuildHasher;

/// How far back a gate's past reaches, in two-qubit gates. At 8, circuits that only use the same
/// small blocks everywhere still look alike.
const DEPTH: usize = 16;
/// A past is common if this many gates have it.
const COMMON: usize = 24;

/// For a gate, a hash of the shape of what leads up to it, by how far back that reaches.
type Pasts = [u32; DEPTH];

/// What has been read of one wire.
#[derive(Clone, Copy, Default)]
struct Wire {
    /// Those of its last two-qubit gate.
    pasts: Pasts,
    /// A hash of the way from there.
    way: u64,
}

/// Whether most two-qubit gates have a past of the same shape as many others.
pub fn repeats(circuit: &Circuit) -> bool {
    let circuit = DenseWires::of(circuit).narrow(circuit);
    let mut wires = vec![Wire::default(); circuit.wires as usize];
    // Pasts share a count by chance, but seldom so many that it looks common.
    let mut counts = vec![0_u8; circuit.gates.len().next_power_of_two()];
    let (mask, mut all, mut common) = (counts.len() - 1, 0, 0);
    for gate in &circuit.gates {
        let token = Token::of(&gate.op);
        let [a, b] = *gate.wires() else {
            let way = &mut wires[gate.wires[0] as usize].way;
            *way = FxBuildHasher.hash_one((token, *way));
            continue;
        };
        let [early, late] = [a, b].map(|wire| &wires[wire as usize]);
        let own = FxBuildHasher.hash_one((token, early.way, late.way));
        let mut pasts = [(own ^ own >> 32) as u32; DEPTH];
        for (at, past) in pasts[1..].iter_mut().enumerate() {
            *past = mix(mix(*past ^ early.pasts[at]).wrapping_add(late.pasts[at]));
        }
        for (way, wire) in [(0, a), (1, b)] {
            wires[wire as usize] = Wire { pasts, way };
        }
        let count = &mut counts[pasts[DEPTH - 1] as usize & mask];
        *count = count.saturating_add(1);
        all += 1;
        common += match usize::from(*count) {
            ..COMMON => 0,
            COMMON => COMMON,
            _ => 1,
        };
    }
    2 * common > all + 1
}

fn mix(word: u32) -> u32 {
    let word = word.wrapping_mul(0x9e37_79b1);
    word ^ word >> 15
}
