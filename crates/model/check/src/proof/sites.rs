//! Holds a result to its device: to pairs, to directions, and to live qubits. One that is in no pair of a
//! map is taken for dead. `verify` and whatever writes a result share these checks.

use std::collections::BTreeSet;

use hashbrown::HashSet;
use regraft_circuit::{Coupling, Gate, GateSet, Gates};
use regraft_qasm::{Frame, Program, Relocation};

use super::ProofError;

/// The qubits on which a result of `program` may have more than barriers and delays.
pub fn busy_qubits(program: &Program<impl Gates>) -> BTreeSet<u32> {
    // A file that cannot be moved has no layout, so only its gates can call for one.
    let file = Relocation::new(&program.frame).ok();
    let mut busy = BTreeSet::from_iter(program.frame.busy_qubits());
    program.circuit.each_gate(
        |gate| match file.as_ref().and_then(|it| it.statement(&gate.op)) {
            Some(statement) => busy.extend(statement.busy_qubits()),
            None if gate.op.kind.is_gate() => busy.extend(gate.wires()),
            None => {}
        },
    );
    // A subroutine's own qubits are none of the file's.
    busy.split_off(&program.frame.qubits());
    busy
}

/// The qubits that `program` acts on and that are in no pair of `map`, and a hardware qubit that it names
/// past the map's last.
pub fn unlisted_qubits(program: &Program<impl Gates>, map: &Coupling) -> BTreeSet<u32> {
    let listed: HashSet<u32> = map.qubits().collect();
    let highest = (program.frame.qubits().checked_sub(1))
        .filter(|it| program.frame.has_hardware_qubits() && listed.iter().max() < Some(it));
    let used = busy_qubits(program).into_iter().chain(highest);
    used.filter(|it| !listed.contains(it)).collect()
}

/// Checks that the gates of `circuit` keep to these `pairs`, and those that have a direction to theirs.
pub fn check_gates(
    pairs: &Coupling,
    circuit: &impl Gates,
    gates: &GateSet,
) -> Result<(), ProofError> {
    let is_off = |it: &Gate| {
        it.op.kind.is_gate() && it.arity() == 2 && !pairs.allows(it.wires[0], it.wires[1])
    };
    if let Some([a, b]) = circuit.find_gate(|it| is_off(it).then_some(it.wires)) {
        return Err(ProofError::Coupling(a.min(b), a.max(b)));
    }
    let against = pairs.directions().first_asymmetric_against(circuit, gates);
    against.map_or(Ok(()), |[a, b]| Err(ProofError::Direction(a, b)))
}

/// Holds the kept statements of an output to a `map`. They may go against a direction where those of the
/// input do.
pub fn check_fences(map: &Coupling, [input, output]: [&Frame; 2]) -> Result<(), ProofError> {
    output.check_fences(map)?;
    let against = output.first_new_against(map.directions(), input);
    against.map_or(Ok(()), |[a, b]| Err(ProofError::Direction(a, b)))
}

/// Checks what a free layout promises on a `map` besides [`check_gates`]: kept statements that follow its
/// pairs and directions, and nothing on a dead qubit.
pub fn check_placed(map: &Coupling, program: &Program<impl Gates>) -> Result<(), ProofError> {
    check_fences(map, [&Frame::default(), &program.frame])?;
    let dead = unlisted_qubits(program, map).pop_first();
    dead.map_or(Ok(()), |qubit| Err(ProofError::UnlistedQubit(qubit)))
}
