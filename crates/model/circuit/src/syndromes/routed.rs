//! A routed code is held whole. The swaps of its data spread faults too, and a compiler may have merged
//! some of its ancillas' gates beyond recognition.

use super::steps::{each_position, pairs_at};
use crate::Gates;

/// The positions of all two-qubit gates on the wires of those `found`, which are rising, and on the wires
/// that `swaps` join to them. There are none if no swap touches such a wire.
pub(super) fn rest_of_routed_codes(
    circuit: &impl Gates,
    found: &[u32],
    swaps: &[[u32; 2]],
) -> Vec<u32> {
    let mut partners = vec![Vec::new(); circuit.width() as usize];
    for &[a, b] in swaps {
        partners[a as usize].push(b);
        partners[b as usize].push(a);
    }
    let mut is_found = vec![false; circuit.width() as usize];
    pairs_at(circuit, found, |_, pair| {
        pair.iter().for_each(|&wire| is_found[wire as usize] = true)
    });
    let mut due = Vec::from_iter((0..circuit.width()).filter(|&wire| is_found[wire as usize]));
    if due.iter().all(|&wire| partners[wire as usize].is_empty()) {
        return Vec::new();
    }
    let mut is_in_code = vec![false; circuit.width() as usize];
    while let Some(wire) = due.pop() {
        is_in_code[wire as usize] = true;
        due.append(&mut partners[wire as usize]);
    }
    let mut positions = Vec::new();
    each_position(circuit, |position, rest| {
        let is_pair = rest[0].op.kind.is_gate() && rest[0].arity() == 2;
        if is_pair && rest[0].wires.iter().any(|&it| is_in_code[it as usize]) {
            positions.push(position);
        }
    });
    positions
}
