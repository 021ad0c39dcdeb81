//! A routed code is held whole. The swaps of its data spread faults too, and a compiler may have merged
//! some of its ancillas' gates beyond recognition.

use crate::Circuit;

/// The positions of all gates on the wires of those `found`, and on the wires that `swaps` join to them.
/// There are none if no swap touches such a wire.
pub(super) fn rest_of_routed_codes(
    circuit: &Circuit,
    found: &[u32],
    swaps: &[[u32; 2]],
) -> Vec<u32> {
    let mut partners = vec![Vec::new(); circuit.wires as usize];
    for &[a, b] in swaps {
        partners[a as usize].push(b);
        partners[b as usize].push(a);
    }
    let found = found.iter().map(|&at| &circuit.gates[at as usize]);
    let mut due = Vec::from_iter(found.filter(|it| it.arity() == 2).flat_map(|it| it.wires));
    if due.iter().all(|&wire| partners[wire as usize].is_empty()) {
        return Vec::new();
    }
    let mut is_in_code = vec![false; circuit.wires as usize];
    while let Some(wire) = due.pop() {
        is_in_code[wire as usize] = true;
        due.append(&mut partners[wire as usize]);
    }
    (circuit.gates.iter().zip(0..))
        .filter(|(gate, _)| gate.op.kind.is_gate())
        .filter(|(gate, _)| gate.wires().iter().any(|&it| is_in_code[it as usize]))
        .map(|(_, position)| position)
        .collect()
}
