//! Reads a file without lowering it, so that it can be measured and written again in its own gates.

use std::sync::Arc;

use super::{Definition, MAX_GATES, Program, Purpose, Result, Template, read};
use crate::extent::Meter;
use crate::qasm::fences::Fences;
use crate::qasm::lower::LowerError;
use crate::qasm::routes::Route;
use crate::real::Real;
use crate::{Extent, Gate, GateSet, Vocabulary};

/// Reads a file, and keeps each call of a gate outside `gate_set` as a fence. Written out, the program
/// has the file's gates, with the definitions that they need. Fails if their names would then clash.
pub fn read_as_written(source: &[u8], gate_set: &GateSet) -> Result<Program> {
    Ok(read(source, gate_set, Purpose::AsWritten, MAX_GATES)?
        .into_input()?
        .0)
}

/// The extent of a file in its own gates: each call is one, whatever it lowers to in `gate_set`.
pub fn written_extent(source: &[u8], gate_set: &GateSet) -> Result<Extent> {
    Ok(read(source, gate_set, Purpose::Extent, MAX_GATES)?.extent)
}

/// Measures a file's calls, in their order among its other statements.
#[derive(Default)]
pub(super) struct CallMeter {
    meter: Meter,
    /// How many gates of the circuit it has gone past.
    seen: usize,
}

impl CallMeter {
    /// Takes a call on `wires`, which has made the `gates` from the position `first` on.
    pub fn add(&mut self, (gates, fences): (&[Gate], &Fences), first: usize, wires: &[u32]) {
        (self.meter).add_gates(&gates[self.seen..first], |op| fences.takes_time(op));
        self.meter.add(wires, !wires.is_empty(), false);
        self.seen = gates.len();
    }

    /// That of the file, which has made these `gates`.
    pub fn extent(mut self, gates: &[Gate], fences: &Fences) -> Extent {
        (self.meter).add_gates(&gates[self.seen..], |op| fences.takes_time(op));
        self.meter.extent
    }
}

impl Template {
    /// Replaces the lowering of `gate` with the call itself, unless it is one of `gate_set`.
    pub(super) fn keep_as_written(
        &mut self,
        gate_set: &GateSet,
        gate: &Arc<Definition>,
        arguments: &[Real],
    ) -> Result<(), LowerError> {
        let route = gate_set.routes().of(gate.synonym().unwrap_or(gate));
        if gate.qubits == 0 || matches!(route, Some(Route::Native(_))) {
            return Ok(());
        }
        self.gates.clear();
        self.fences.clear();
        self.keep(gate, arguments, &Vec::from_iter(0..gate.qubits as u32))
    }
}

/// As [`read_qasm`](super::read_qasm), and also says which gates the file is written in.
pub fn read_with_vocabulary(source: &[u8], gate_set: &GateSet) -> Result<(Program, Vocabulary)> {
    read(source, gate_set, Purpose::Circuit, MAX_GATES).map(|it| (it.program, it.vocabulary))
}
