//! Tells statements apart, and keeps those that are neither calls nor declarations.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;

use super::Reader;
use super::lowered::Lowered;
use crate::error::Result;
use crate::lexer::{Cursor, Token, same_text};
use crate::registers::{Operand, rounds};
use crate::statement::{Action, Statement, StatementReader, begins_with_bits};
use crate::template::LowerError;
use crate::verbatim::bodies::{Bodies, Opening};
use crate::verbatim::{Copier, Copy};
use crate::version::Version;

impl<'a> Reader<'a> {
    pub(super) fn statement(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        if self.lowered.gates.len() > self.room {
            return Err(cursor.error(LowerError::NoRoom));
        }
        let start = cursor.start();
        let Err(error) = self.flat_statement(cursor) else {
            return Ok(());
        };
        let has_classical_code = cursor.version == Version::Three || self.dialect.is_quantinuums();
        if !(cursor.was_not_flat() && has_classical_code) {
            return Err(cursor.locate(error));
        }
        cursor.go_back_to(start);
        self.keep_verbatim(cursor)
    }

    /// Reads a statement, unless it depends on what is only known when the program runs.
    #[inline]
    pub(super) fn flat_statement(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        let (head, calls) = (cursor.head(), std::mem::take(&mut self.calls_in_a_row));
        let hash = FxBuildHasher.hash_one(head);
        let slot = hash as usize & (self.recent.len() - 1);
        let recent = &self.recent[slot];
        if let Some(head) = head.filter(|&head| hash == recent.hash && same_text(head, recent.head))
            && !(self.has_bits_named_as_a_gate && begins_with_bits(cursor, &self.registers))
        {
            cursor.take_head(head);
            return self.apply(cursor, slot, calls);
        }
        if let Some(outcome) = self.declaration(cursor, "") {
            return outcome;
        }
        match (cursor.text(), cursor.version) {
            (";", _) => cursor.end_statement(),
            ("@", Version::Three) => {
                let mut annotations = String::new();
                while cursor.peek() == Token::At {
                    annotations.extend([cursor.take_line(), "\n"]);
                }
                let declared = self.declaration(cursor, &annotations);
                declared.unwrap_or_else(|| Err(cursor.not_flat("an annotated statement")))
            }
            ("let", Version::Three) if self.scope.get("let").is_none() => self.alias(cursor),
            ("measure" | "reset" | "barrier" | "if", _) | ("delay", Version::Three) => {
                self.keep(cursor)
            }
            _ if begins_with_bits(cursor, &self.registers) => self.keep(cursor),
            _ => {
                self.recent[slot].hash = hash;
                self.lower(cursor, head.unwrap_or(""), slot)?;
                self.apply(cursor, slot, calls)
            }
        }
    }

    /// Reads a declaration, if one is next. It cannot be copied instead, so its errors are final.
    #[inline]
    fn declaration(&mut self, cursor: &mut Cursor<'a>, annotations: &str) -> Option<Result<()>> {
        let outcome = match (cursor.text(), cursor.version) {
            ("include", _) => self.include(cursor),
            ("gate", _) | ("opaque", Version::Two) => self.define(cursor, annotations),
            ("qreg" | "creg", _) | ("qubit" | "bit", Version::Three) => {
                self.register(cursor, annotations)
            }
            ("input", Version::Three) => self.input(cursor, annotations),
            ("const", Version::Three) => self.constant(cursor, annotations),
            _ => return None,
        };
        cursor.was_not_flat();
        Some(outcome)
    }

    /// Reads a statement that becomes fences.
    fn keep(&mut self, cursor: &mut Cursor) -> Result<()> {
        let (start, has_arrow) = (cursor.start(), cursor.text() == "measure");
        let symbols = &|name: &str| self.namespace.meaning(name);
        let mut reader = StatementReader {
            registers: &mut self.registers,
            scope: &self.scope,
            symbols,
            pairs: &mut self.lowered.fences.pairs,
            leaves_bodies: self.opened.opening > Opening::None,
        };
        let Some(action) = reader.action(cursor)? else {
            let statement = reader.statement(cursor)?;
            self.refuse_to_lose_integers(cursor, start)?;
            return self.push_fence(cursor, statement);
        };
        let name = |operand| self.registers.text(operand);
        match &action {
            Action::Measure {
                qubit: qubits @ Operand::Whole { .. },
                bit: bits @ Operand::Whole { .. },
            } => {
                self.split.measurements.extend([[qubits, bits].map(name)]);
                self.split.arrows.extend(has_arrow.then(|| name(qubits)));
            }
            Action::Reset(qubits @ Operand::Whole { .. }) => {
                self.split.resets.extend([name(qubits)])
            }
            _ => {}
        }
        if self.may_be_for_braket() {
            let (Action::Measure { qubit, .. } | Action::Reset(qubit)) = &action;
            self.used.add_action(qubit.wires());
        }
        (0..rounds(cursor, &action.operands())?).try_for_each(|round| {
            let part = Statement::action(action.part(round), &self.registers, cursor.version);
            self.push_fence(cursor, part)
        })
    }

    pub fn push_fence(&mut self, cursor: &Cursor, statement: Statement) -> Result<()> {
        let Lowered { gates, fences, .. } = &mut self.lowered;
        (fences.push(statement, gates)).map_err(|error| cursor.error(error))
    }

    /// Copies a statement, and makes it a fence.
    pub fn keep_verbatim(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        let copy = self.copy(cursor)?;
        self.values.note(&copy.statement);
        self.used.add_action(copy.busy.iter().copied());
        self.lowered.fences.runs.begin(copy.defined, &copy.called);
        match copy.bodies.parts.is_empty() {
            true => {
                if cursor.version == Version::Three {
                    self.used.branches.pass(&copy.statement.text, false);
                }
                self.push_fence(cursor, copy.statement)?;
            }
            false => self.append_bodies(cursor, copy.bodies)?,
        }
        self.lowered.fences.runs.end();
        Ok(())
    }

    pub fn copy(&mut self, cursor: &mut Cursor<'a>) -> Result<Copy<'a>> {
        let copier = Copier::new(
            &mut self.registers,
            &self.scope,
            &mut self.namespace,
            &mut self.lowered.fences.pairs,
            (&mut self.integers, self.dialect),
            (
                Bodies::new(self.opened.opening, self.lowered.fences.formals),
                &mut self.opened.seals,
            ),
        );
        let copy = copier.read(cursor).map_err(|error| cursor.locate(error))?;
        self.namespace.end_statement(cursor.taken());
        if let Some(name) = copy.declared {
            self.forget_calls_with(name);
        }
        Ok(copy)
    }

    /// Packs gates after a statement, which has held only the listed gates to the limit if it is a fence.
    #[inline]
    pub(super) fn make_room(&mut self, cursor: &Cursor) -> Result<()> {
        self.lowered.make_room();
        match self.lowered.size() <= self.most_gates {
            true => Ok(()),
            false => Err(cursor.error(LowerError::TooManyGates(self.most_gates))),
        }
    }
}
