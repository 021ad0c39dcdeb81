//! Reads a file whose gates need not fit in memory. It is the same reader, which packs them as it goes.

use regraft_circuit::{Angle, Slice, SlicedCircuit};

use crate::basis::Basis;
use crate::era::Era;
use crate::error::Result;
use crate::frame::Program;
use crate::reader::attempts::read_packing;
use crate::reader::reading::Purpose;
use crate::vocabulary::Vocabulary;

/// All that [`read_sliced`] finds.
pub struct SlicedFile {
    /// The gates and the frame.
    pub program: Program<SlicedCircuit>,
    /// The φ for which the file is e^{iφ} times its circuit.
    pub phase: Angle,
    /// The gates that the file is written in.
    pub vocabulary: Vocabulary,
}

/// As [`read_qasm_with_phase`](super::read_qasm_with_phase), up to the higher
/// [limit](regraft_circuit::limits::MAX_SLICED_GATES). A circuit of more than `most_listed` gates is packed, so many at a
/// time; [`SlicedCircuit::MAX_LISTED_GATES`] suits most callers. Of a `source` that is a
/// [`FileBytes`](regraft_circuit::FileBytes), only a window is in memory.
pub fn read_sliced(source: &[u8], gate_set: &Basis, most_listed: usize) -> Result<SlicedFile> {
    read_sliced_as_in(source, gate_set, most_listed, Era::Current)
}

/// The same for [`read_qasm_as_in`](super::read_qasm_as_in).
pub fn read_sliced_as_in(
    source: &[u8],
    gate_set: &Basis,
    most_listed: usize,
    era: Era,
) -> Result<SlicedFile> {
    let reading = read_packing(
        source,
        gate_set,
        Purpose::Phase(era),
        (usize::MAX, Some(most_listed)),
    )?;
    Ok(SlicedFile {
        program: sliced(reading.packed, reading.program),
        phase: reading.phase,
        vocabulary: reading.vocabulary,
    })
}

/// The same for [`read_input`](super::read_input).
pub fn read_sliced_input(
    source: &[u8],
    gate_set: &Basis,
    most_listed: usize,
) -> Result<(Program<SlicedCircuit>, Vocabulary)> {
    let mut reading = read_packing(
        source,
        gate_set,
        Purpose::Input,
        (usize::MAX, Some(most_listed)),
    )?;
    let packed = std::mem::take(&mut reading.packed);
    let (program, vocabulary) = reading.into_input()?;
    Ok((sliced(packed, program), vocabulary))
}

/// The same for [`read_qasm`](super::read_qasm), with the `marks` of an outline.
pub(crate) fn read_outline(
    source: &[u8],
    marks: &Basis,
    era: Era,
) -> Result<Program<SlicedCircuit>> {
    let most_listed = Some(SlicedCircuit::MAX_LISTED_GATES);
    let reading = read_packing(
        source,
        marks,
        Purpose::Outline(era),
        (usize::MAX, most_listed),
    )?;
    Ok(sliced(reading.packed, reading.program))
}

/// The file whose `packed` gates are followed by those of `rest`.
fn sliced(mut packed: Vec<Slice>, rest: Program) -> Program<SlicedCircuit> {
    let Program { circuit, frame } = rest;
    let circuit = if packed.is_empty() {
        circuit.into()
    } else {
        packed.extend(Slice::pack(&circuit.gates));
        SlicedCircuit::of(circuit.wires, packed)
    };
    Program { circuit, frame }
}
