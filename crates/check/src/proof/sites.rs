//! The qubits that a placed circuit uses. One that is in no pair of a device's map is taken for dead.

use std::collections::BTreeSet;

use regraft_circuit::{Coupling, Gate, Gates};
use regraft_qasm::{Program, Relocation};

/// The qubits that `gate` acts on, unless it is a pause. Those of a kept statement need its `file`.
pub fn qubits_of(gate: &Gate, file: Option<&Relocation>) -> Vec<u32> {
    match file.and_then(|it| it.statement(&gate.op)) {
        Some(statement) => Vec::from_iter(BTreeSet::from_iter(statement.busy_qubits())),
        _ if gate.op.kind.is_gate() => gate.wires().to_vec(),
        _ => Vec::new(),
    }
}

/// The qubits that `program` acts on, and that are in no pair of `map`.
pub fn unlisted_qubits(program: &Program<impl Gates>, map: &Coupling) -> BTreeSet<u32> {
    let listed = BTreeSet::from_iter(map.pairs().into_iter().flat_map(|(a, b)| [a, b]));
    // A file that cannot be moved has no layout, so only its gates can call for one.
    let file = Relocation::new(&program.frame).ok();
    let mut used = BTreeSet::new();
    (program.circuit).each_gate(|gate| used.extend(qubits_of(gate, file.as_ref())));
    &used - &listed
}
