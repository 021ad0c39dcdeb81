//! The circuit that a reader has made so far.

use regraft_circuit::{AngleSum, Gate, Slice};

use super::meter::CallMeter;
use crate::error::Result;
use crate::fences::Fences;
use crate::frame::WrittenCounts;
use crate::registers::{Operand, Registers};
use crate::shallow::HugeCalls;
use crate::statement::Statement;
use crate::template::{LowerError, Template};
use crate::version::Version;
use crate::vocabulary::Vocabulary;

/// The circuit so far.
#[derive(Default)]
pub(super) struct Lowered {
    /// The gates before the listed ones, and their number.
    pub packed: Vec<Slice>,
    pub packed_gates: usize,
    /// How many gates may be listed, if the file is read in slices.
    pub most_listed: Option<usize>,
    pub gates: Vec<Gate>,
    pub fences: Fences,
    pub phase: AngleSum,
    pub written: WrittenCounts,
    pub has_wide_gate: bool,
    pub vocabulary: Vocabulary,
    /// Is there if the calls are measured.
    pub meter: Option<CallMeter>,
    pub long_angle_bytes: usize,
    pub huge_calls: HugeCalls,
}

impl Lowered {
    /// The number of gates so far.
    #[inline]
    pub(super) fn size(&self) -> usize {
        self.packed_gates + self.gates.len()
    }

    /// Packs the listed gates if there are too many.
    #[inline]
    pub(super) fn make_room(&mut self) {
        if self.most_listed.is_some_and(|most| self.gates.len() > most) {
            if let Some(meter) = &mut self.meter {
                meter.leave(&self.gates, &self.fences);
            }
            self.packed.extend(Slice::pack(&self.gates));
            self.packed_gates += self.gates.len();
            self.gates.clear();
        }
    }

    #[inline]
    pub(super) fn append(
        &mut self,
        template: &Template,
        wires: &[u32],
        registers: &Registers,
        (version, is_bare): (Version, bool),
    ) -> Result<(), LowerError> {
        let place = |gate: &Gate| gate.map_wires(|position| wires[position as usize]);
        let mut done = 0;
        for (before, call) in &template.fences {
            self.gates
                .extend(template.gates[done..*before].iter().map(place));
            done = *before;
            let operands = call
                .bound_qubits::<Vec<_>>(wires)
                .into_iter()
                .map(Operand::Wire)
                .collect::<Vec<_>>();
            self.fences.pairs.add(call.target.pairs(), &operands);
            let mut statement =
                Statement::call(&call.target, &call.arguments, operands, registers, version);
            if is_bare {
                statement = statement.with_single_controls();
            }
            self.fences.push(statement, &mut self.gates)?;
        }
        self.gates.extend(template.gates[done..].iter().map(place));
        if let Some(phase) = template.phase.as_ref().filter(|phase| !phase.is_zero()) {
            self.phase.add_real(phase);
        }
        self.written.gates += u64::from(!wires.is_empty());
        self.written.two_qubit += u64::from(wires.len() == 2);
        self.written.wider += u64::from(wires.len() > 2);
        Ok(())
    }
}
