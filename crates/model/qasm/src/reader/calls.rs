//! Reads gate calls, and appends what they lower to.

use smallvec::SmallVec;

use super::{Reader, Recent};
use crate::dialect::Dialect;
use crate::era::Era;
use crate::error::Result;
use crate::lexer::Cursor;
use crate::registers::{Operands, rounds};
use crate::scope::check_qubits;
use crate::template::LowerError;
use crate::version::function_named;

impl<'a> Reader<'a> {
    /// Reads the head of a call, and puts its lowering in `slot`.
    pub(super) fn lower(&mut self, cursor: &mut Cursor, head: &'a str, slot: usize) -> Result<()> {
        let start = cursor.start();
        let (gate, arguments) = self
            .scope
            .head(cursor, &|name| self.namespace.meaning(name))?;
        if gate.without_modifiers().standard().is_none() {
            self.refuse_to_lose_integers(cursor, start)?;
        }
        if gate.calls > self.most_calls_in_gate {
            return Err(cursor.error("a gate is too large for a piece"));
        }
        let recent = &mut self.recent[slot];
        if cursor.era >= Era::Third {
            recent.template.dialect = self.dialect;
        }
        recent
            .template
            .fill(self.gate_set, &gate, &arguments)
            .map_err(|error| cursor.error(error))?;
        self.lowered.huge_calls.note(&recent.template);
        if self.keeps_calls {
            let kept = (recent.template).keep_as_written(self.gate_set, &gate, &arguments);
            kept.map_err(|error| cursor.error(error))?;
        }
        self.calls_expanded += gate.calls;
        if self.calls_expanded > self.most_calls {
            let cause = format!(
                "the file expands to more than the limit of {} gate calls",
                self.most_calls
            );
            return Err(cursor.error(cause));
        }
        // A comment inside the call can make the head end somewhere else than it seemed to.
        recent.head = if cursor.taken() == start + head.len() {
            head
        } else {
            ""
        };
        recent.gate = Some(gate);
        Ok(())
    }

    /// Reads the operands of the call in `slot`, and appends its lowering on them. It follows so many
    /// `calls` in a row.
    #[inline]
    pub(super) fn apply(&mut self, cursor: &mut Cursor, slot: usize, calls: u64) -> Result<()> {
        let Recent {
            gate: Some(gate),
            template,
            ..
        } = &self.recent[slot]
        else {
            return Err(cursor.unexpected("a statement"));
        };
        let symbols = &|name: &str| self.namespace.meaning(name);
        let (mut plain, mut operands) = ([0; 3], Operands::new());
        let plain = (gate.qubits > 0)
            .then(|| self.registers.plain_qubits(cursor, &mut plain))
            .flatten();
        if plain.is_none() {
            operands = self.registers.operands_of(gate, cursor, symbols)?;
        }
        let rounds = rounds(cursor, &operands)?;
        let size = (template.gates.len() + template.fences.len()).max(1) * rounds as usize;
        if self.lowered.size().max(self.lowered.written.gates as usize) + size > self.most_gates {
            return Err(cursor.error(LowerError::TooManyGates(self.most_gates)));
        }
        let least = (template.gates.len() + template.fences.len()) * rounds as usize;
        if self.lowered.gates.len() + least > self.room {
            return Err(cursor.error(LowerError::NoRoom));
        }
        self.lowered.long_angle_bytes += template.long_angle_bytes * rounds as usize;
        if self.lowered.long_angle_bytes > self.most_long_angle_bytes {
            return Err(cursor.error(LowerError::TooManyLongAngles));
        }
        self.lowered.has_wide_gate |= gate.has_wide_gate;
        for round in 0..rounds {
            let listed: SmallVec<[u32; 4]>;
            let wires = match plain {
                Some(wires) => wires,
                None => {
                    listed = operands.iter().map(|operand| operand.wire(round)).collect();
                    &listed
                }
            };
            check_qubits(cursor, gate, wires)?;
            let is_bare = self.dialect == Dialect::Braket;
            if self.may_be_for_braket() {
                self.used.add(gate, template, wires);
            }
            let (first, lowered) = (self.lowered.gates.len(), &mut self.lowered);
            (lowered.append(template, wires, &self.registers, (cursor.version, is_bare)))
                .map_err(|error| cursor.error(error))?;
            let two_qubit = || template.gates.iter().filter(|it| it.arity() == 2).count();
            lowered.vocabulary.note(gate, two_qubit);
            if let Some(meter) = &mut lowered.meter {
                meter.add(&lowered.gates, first, wires, &lowered.fences);
            }
            lowered.make_room();
        }
        self.calls_in_a_row = (calls + 1) * u64::from(template.fences.is_empty());
        Ok(())
    }

    pub fn forget_recent_calls(&mut self) {
        self.recent.iter_mut().for_each(|recent| recent.head = "");
    }

    /// To be called when `name` is declared, which may change what a recent call means.
    pub fn forget_calls_with(&mut self, name: &str) {
        if self.scope.get(name).is_some() || function_named(name).is_some() {
            self.forget_recent_calls();
        }
    }
}
