//! The ways to read a file.

pub(crate) mod slices;

use regraft_circuit::limits::MAX_GATES;
use regraft_circuit::{Angle, Extent, SlicedCircuit};

use crate::basis::Basis;
use crate::era::Era;
use crate::error::Result;
use crate::frame::Program;
use crate::reader::attempts::{lacks_room, read, read_packing};
use crate::reader::reading::Purpose;
use crate::vocabulary::Vocabulary;

/// Reads OpenQASM 2, or OpenQASM 3, and lowers it to the gates of `gate_set`.
pub fn read_qasm(source: &[u8], gate_set: &Basis) -> Result<Program> {
    Ok(read(source, gate_set, Purpose::Circuit, MAX_GATES)?.program)
}

/// As [`read_qasm`], for a file that is to get a result. Also refuses the names that the language
/// forbids, those that would clash in the result, and more long angles than a search can hold.
pub fn read_input(source: &[u8], gate_set: &Basis) -> Result<Program> {
    Ok(read(source, gate_set, Purpose::Input, MAX_GATES)?
        .into_input()?
        .0)
}

/// As [`read_input`], with memory for only so many gates. Gives `None` as soon as it needs more `room`.
/// Also says which gates the file is written in.
pub fn read_input_within(
    source: &[u8],
    gate_set: &Basis,
    room: usize,
) -> Result<Option<(Program, Vocabulary)>> {
    match read(source, gate_set, Purpose::Input, room) {
        Err(error) if lacks_room(&error) => Ok(None),
        reading => reading?.into_input().map(Some),
    }
}

/// As [`read_qasm`], and also gives the φ for which the file is e^{iφ} times its circuit.
///
/// The gates of the file have the matrices that Qiskit gives them, and those of the circuit have
/// the matrices of [`simulate`](regraft_circuit::simulate).
pub fn read_qasm_with_phase(source: &[u8], gate_set: &Basis) -> Result<(Program, Angle)> {
    read_qasm_as_in(source, gate_set, Era::Current)
}

/// As [`read_qasm_with_phase`], for a proof that may be of an earlier `era`.
pub fn read_qasm_as_in(source: &[u8], gate_set: &Basis, era: Era) -> Result<(Program, Angle)> {
    read(source, gate_set, Purpose::Phase(era), MAX_GATES)
        .map(|reading| (reading.program, reading.phase))
}

/// As [`read_qasm`], and also says which gates the file is written in.
pub fn read_with_vocabulary(source: &[u8], gate_set: &Basis) -> Result<(Program, Vocabulary)> {
    read(source, gate_set, Purpose::Circuit, MAX_GATES).map(|it| (it.program, it.vocabulary))
}

/// Reads a file, and keeps each call of a gate outside `gate_set` as a fence. Written out, the program
/// has the file's gates, with the definitions that they need. Fails if their names would then clash.
pub fn read_as_written(source: &[u8], gate_set: &Basis) -> Result<Program> {
    Ok(read(source, gate_set, Purpose::AsWritten, MAX_GATES)?
        .into_input()?
        .0)
}

/// The extent of a file in its own gates: each call is one, whatever it lowers to in `gate_set`.
pub fn written_extent(source: &[u8], gate_set: &Basis) -> Result<Extent> {
    let most_listed = Some(SlicedCircuit::MAX_LISTED_GATES);
    Ok(read_packing(source, gate_set, Purpose::Extent, (usize::MAX, most_listed))?.extent)
}
