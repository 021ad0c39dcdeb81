//! Finds the qubits on which a copied statement runs a gate whenever it runs itself. It may miss some.

use super::Copier;
use super::lookahead::skip_brackets;
use super::placing::arguments;
use crate::dialect::Dialect;
use crate::lexer::Cursor;
use crate::registers::Holds;

/// What has been found so far.
#[derive(Default)]
pub(super) struct Sure {
    /// Inside a subroutine, these are positions among its qubits.
    pub qubits: Vec<u32>,
    /// Whether what is being copied is under a condition.
    pub is_conditioned: bool,
    /// Whether something before it may skip it.
    pub may_be_skipped: bool,
}

impl<'a> Copier<'_, 'a> {
    /// Notes that what follows, up to the end of this statement, may not run.
    pub(super) fn note_condition(&mut self) {
        (self.bodies.may_not_run, self.sure.is_conditioned) = (true, true);
    }

    /// Notes the call of a gate or a subroutine at `cursor`.
    pub(super) fn note_if_sure(&mut self, cursor: Cursor<'a>) {
        // No other reader leaves out a qubit.
        if self.dialect == Dialect::Braket
            && !(self.sure.is_conditioned || self.sure.may_be_skipped)
            && let Some(qubits) = self.qubits_of_call(cursor)
        {
            self.sure.qubits.extend(qubits);
        }
    }

    fn qubits_of_call(&mut self, mut cursor: Cursor<'a>) -> Option<Vec<u32>> {
        let subroutine = self.pairs.subroutines.get(cursor.text()).cloned();
        let gate = match subroutine {
            Some(_) => None,
            None => Some(self.called_gate(&mut cursor)?),
        };
        let names = &|name: &str| self.namespace.meaning(name);
        let own = self.parameters.as_mut().map(|it| &mut it.qubits);
        // With none of its own, a hardware qubit would pass for one.
        (own.as_ref().is_none_or(|it| it.count(Holds::Qubits) > 0)).then_some(())?;
        own.unwrap_or(self.registers).without_counting(|registers| {
            if let Some(called) = subroutine {
                cursor.take();
                let given = arguments(&called, registers, &mut cursor, names)?;
                let wire = |&position: &u32| Some(given.get(position as usize)?.wire(0));
                return called.busy.iter().map(wire).collect();
            }
            skip_brackets(&mut cursor)?;
            let operands = registers.qubit_list(&mut cursor, names).ok()?;
            let (gate, positions) = (gate?, Vec::from_iter(0..operands.len() as u32));
            Some(Vec::from_iter(
                gate.busy(&positions)
                    .flat_map(|it| operands[it as usize].wires()),
            ))
        })
    }
}
