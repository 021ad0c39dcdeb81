//! Has a call copied, and not lowered, if its integers would do something else as floats.

use super::Reader;
use super::clashes::lowers_to;
use crate::definition::Definition;
use crate::dialect::Dialect;
use crate::error::Result;
use crate::integers::{Suspects, type_of};
use crate::lexer::Cursor;
use crate::standard::STANDARD;

impl Reader<'_> {
    /// Says that what has been taken since `start` is not flat, if that needs an argument to be an integer.
    pub(super) fn refuse_to_lose_integers(
        &mut self,
        cursor: &mut Cursor,
        start: usize,
    ) -> Result<()> {
        if !(self.integers).are_lost(cursor.taken_since(start), self.dialect, &self.namespace) {
            return Ok(());
        }
        Err(cursor.not_flat("a gate computes with an integer argument"))
    }

    /// Whether Braket would compute with an integer in the file's `gate`, whatever it is passed, and run
    /// that for each `standard` gate that lowering makes. Such a gate must have a name of its own.
    pub(crate) fn would_spoil_in_braket(
        &mut self,
        gate: &Definition,
        standard: &Definition,
    ) -> bool {
        let is_brakets = self.integers.may_be_brakets && self.dialect == Dialect::Braket;
        if !is_brakets || !lowers_to(self.gate_set, &standard.name, self.dialect) {
            return false;
        }
        let call = format!("{}({})", gate.name, vec!["0.5"; gate.parameters].join(","));
        let types = &|name: &str| type_of(self.namespace.meaning(name));
        let spoils = (self.integers.gates).has_operation(&call, Suspects::Lowered, types);
        self.integers.has_copied_for_braket |= spoils;
        spoils
    }

    /// Whether Braket would run the file's gate `name` for a gate that lowering makes, and that has no
    /// other spelling. Such a gate must have a name of its own too.
    pub(crate) fn would_hide_in_braket(&mut self, name: &str) -> bool {
        let hides = self.integers.may_be_brakets
            && self.dialect == Dialect::Braket
            && STANDARD.get(name).is_none()
            && name != self.dialect.spelling("cx")
            && lowers_to(self.gate_set, name, self.dialect);
        self.integers.has_copied_for_braket |= hides;
        hides
    }

    /// Whether a call was copied or a gate renamed for Braket's sake, and the file has turned out to be no file of Braket.
    pub(super) fn has_wrongly_copied_for_braket(&self) -> bool {
        self.integers.has_copied_for_braket
            && self.final_dialect(&self.lowered.fences) != Dialect::Braket
    }
}
