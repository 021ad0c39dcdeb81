//! Two files with equal gates and kept statements can still be different programs to their readers.

use regraft_circuit::Gates;
use regraft_qasm::{Frame, Program};

use super::ProofError;
use super::sites::busy_qubits;

/// Checks that the tools which read `input` know each gate that its `output` calls.
pub(super) fn check_defined(input: &Frame, output: &Frame) -> Result<(), ProofError> {
    let unknown = input.first_unknown_gate_of(output);
    unknown.map_or(Ok(()), |name| Err(ProofError::Undefined(name)))
}

/// Checks that the tools which read `input` give the same meaning to an `output` whose frame matches.
/// If its proof `is_early`, its edition does not count, since some releases always wrote 3.0.
pub(super) fn check_read_alike(
    input: &Program<impl Gates>,
    output: &Program<impl Gates>,
    is_early: bool,
) -> Result<(), ProofError> {
    let (ours, theirs) = (&input.frame, &output.frame);
    if !is_early && !ours.suits_edition_of(theirs) {
        return Err(ProofError::Edition);
    }
    let misread = &ours.misread_gates() ^ &theirs.misread_gates();
    if let Some(&name) = misread.first() {
        return Err(ProofError::Misread(name.into()));
    }
    if !(ours.drops_idle_qubits() && theirs.drops_idle_qubits()) {
        return Ok(());
    }
    if let Some(qubit) = ours.first_idle_in_a_branch(theirs) {
        return Err(ProofError::IdleQubit(qubit));
    }
    if !ours.busy_qubits().eq(theirs.busy_qubits()) {
        let (given, used) = (busy_qubits(input), busy_qubits(output));
        // Only a call can make a file without declarations as wide as its input.
        let highest = ours
            .qubits()
            .checked_sub(1)
            .filter(|_| ours.has_hardware_qubits());
        let added = used.difference(&given).filter(|&&it| Some(it) != highest);
        if let Some(&qubit) = given.difference(&used).chain(added).next() {
            return Err(ProofError::IdleQubit(qubit));
        }
    }
    Ok(())
}
