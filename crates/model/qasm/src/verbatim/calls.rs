//! Copies a call of a gate, and notes which gate it is.

use std::sync::Arc;

use super::Copier;
use super::lookahead::skip_brackets;
use super::names::without_values;
use crate::body::MODIFIERS;
use crate::definition::{Definition, Modifier};
use crate::error::Result;
use crate::lexer::{Cursor, Token};
use crate::pair_finder::PairFinder;
use crate::runs::two_qubit_gates;
use crate::statement::{StatementReader, most_rounds};
use crate::words::is_among;

impl<'r, 'a> Copier<'r, 'a> {
    /// The gate called `name`, unless a subroutine hides it.
    pub(super) fn gate_named(&self, name: &str) -> Option<&'r Arc<Definition>> {
        (self.scope.get(name)).filter(|_| !self.namespace.is_subroutine(name))
    }

    pub(super) fn call(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        if self.parameters.is_none() {
            self.check_call(cursor.clone())?;
        }
        self.place_gate(cursor.clone());
        let gates = self.two_qubit_gates_at(cursor.clone()).unwrap_or(0);
        self.copy.two_qubit =
            (self.copy.two_qubit).saturating_add(gates.saturating_mul(self.times()));
        let mut is_modified = false;
        while cursor.peek() == Token::Name && self.gate_named(cursor.text()).is_none() {
            if !is_among(MODIFIERS, cursor.text()) {
                return Err(cursor.refuse(format!("unknown gate `{}`", cursor.text())));
            }
            is_modified = true;
            self.take(cursor)?;
            self.until(cursor, Token::At, "`@`")?;
            self.take(cursor)?;
        }
        self.gate(cursor, is_modified)?;
        self.rest(cursor)
    }

    /// The two-qubit gates that the call at `cursor` runs. Qubits that are not known count as single ones.
    fn two_qubit_gates_at(&mut self, mut cursor: Cursor<'a>) -> Option<u64> {
        let gates = Some(two_qubit_gates(&self.called_gate(&mut cursor)?)).filter(|&it| it > 0)?;
        skip_brackets(&mut cursor)?;
        let names = &|name: &str| self.loops.meaning(name, 0, self.namespace);
        let mut own = self.parameters.as_ref().map(|it| it.qubits.clone());
        let registers = own.as_mut().unwrap_or(self.registers);
        let operands = registers.without_counting(|it| it.qubit_list(&mut cursor, names));
        Some(gates.saturating_mul(operands.map_or(1, |it| most_rounds(&it))))
    }

    /// Finds the mistakes in a call that do not depend on a variable, or on a name that hides a register.
    fn check_call(&mut self, mut cursor: Cursor<'a>) -> Result<()> {
        let mut ahead = cursor.clone();
        while !matches!(ahead.peek(), Token::Semicolon | Token::End) {
            let name = ahead.take();
            if self.namespace.is_local(name) && self.registers.holds(name).is_some() {
                return Ok(());
            }
        }
        let mut reader = StatementReader {
            registers: self.registers,
            scope: self.scope,
            symbols: &|name| without_values(self.namespace, name),
            pairs: &mut PairFinder::default(),
            leaves_bodies: false,
        };
        match reader.call(&mut cursor) {
            Err(error) if !cursor.was_not_flat() => Err(error),
            _ => Ok(()),
        }
    }

    fn gate(&mut self, cursor: &mut Cursor<'a>, is_modified: bool) -> Result<()> {
        let gate = self.scope.used(cursor.text());
        let gate = gate.ok_or_else(|| cursor.unexpected("a gate"))?;
        self.space(cursor);
        cursor.take();
        self.needs_its_place |= !gate.is_included(cursor.version);
        self.copy.push_name(gate);
        self.copy.gates.push(Modifier::mark(gate, is_modified));
        Ok(())
    }
}
