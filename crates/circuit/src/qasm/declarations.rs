//! Reads what a file declares: includes, gates, registers, aliases, parameters and constants.

use super::definition::{Body, Definition};
use super::dialect::Dialect;
use super::equivalence::phase_over;
use super::expression::{Value, expression, whole_number};
use super::lexer::{Cursor, Token};
use super::reader::Reader;
use super::registers::Holds;
use super::standard::{STANDARD, is_included};
use super::{Result, Version};
use crate::real::Atom;

impl<'a> Reader<'a> {
    pub fn include(&mut self, cursor: &mut Cursor) -> Result<()> {
        cursor.take();
        let quoted = cursor.expect(Token::Quoted, "a file name in quotes")?;
        let dialect = Dialect::including(&quoted[1..quoted.len() - 1], cursor.version);
        let dialect = dialect.ok_or_else(|| {
            cursor.error(format!(
                "including {quoted} is not supported: put its definitions in this file"
            ))
        })?;
        if matches!(self.dialect, Dialect::Standard | Dialect::Braket) {
            self.dialect = dialect;
            self.scope.move_inside(dialect.gates());
            self.forget_recent_calls();
        }
        cursor.end_statement()
    }

    pub fn define(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        let constant = |name: &str| (self.symbols.get(name).cloned()).filter(Value::is_constant);
        let (name, mut definition) = self.scope.definition(cursor, &constant)?;
        if self.scope.get(name).is_some() {
            self.redefines_a_gate = true;
            self.forget_recent_calls();
        }
        let Some(standard) = STANDARD.get(name) else {
            self.scope.insert(name, definition);
            return Ok(());
        };
        // The output must be able to name both this gate and the standard one.
        if is_included(name, cursor.version) || self.gate_set.kind(name).is_some() {
            definition.name.push_str("_custom");
        }
        let is_gate = !matches!(standard.body, Body::GlobalPhase);
        let written = self.scope.insert(name, definition);
        if let Some(phase) = is_gate.then(|| phase_over(&written, standard)).flatten() {
            (self.scope).insert(name, Definition::alias(standard, phase, &written));
        }
        Ok(())
    }

    /// Reads a register. If it is given a value, that is left to be read as an assignment.
    pub fn register(&mut self, cursor: &mut Cursor<'a>, annotations: &str) -> Result<()> {
        let keyword = cursor.take();
        let holds = match keyword.starts_with('q') {
            true => Holds::Qubits,
            false => Holds::Bits,
        };
        let mut size = match keyword.ends_with("reg") {
            true => None,
            false => self.size(cursor)?,
        };
        let at_name = cursor.clone();
        let name = cursor.expect(Token::Name, "a register name")?;
        if keyword.ends_with("reg") {
            size = self.size(cursor)?;
            if size.is_none() && cursor.version == Version::Two {
                return Err(cursor.unexpected("a size, such as `[4]`"));
            }
        }
        if cursor.peek() == Token::Assign && keyword == "bit" {
            *cursor = at_name;
        } else {
            cursor.end_statement()?;
        }
        if !annotations.is_empty() {
            self.annotations
                .push((name.to_owned(), annotations.to_owned()));
        }
        self.registers.declare(cursor, name, holds, size)
    }

    /// Reads `[n]` if it is next.
    fn size(&self, cursor: &mut Cursor) -> Result<Option<u64>> {
        if let Some(size) = cursor.plain_index() {
            return Ok(Some(size as u64));
        }
        if !cursor.accept(Token::OpenSquare) {
            return Ok(None);
        }
        let size = whole_number(cursor, &|name| self.symbols.get(name).cloned())?;
        cursor.expect(Token::CloseSquare, "`]`")?;
        let size = u64::try_from(size).map_err(|_| cursor.error("a size cannot be negative"))?;
        Ok(Some(size))
    }

    /// Reads an `input`. A float becomes a symbol, and anything else a variable.
    pub fn input(&mut self, cursor: &mut Cursor<'a>, annotations: &str) -> Result<()> {
        let start = cursor.clone();
        cursor.take();
        if !cursor.accept_word("float") {
            *cursor = start;
            return self.hoist(cursor, annotations);
        }
        let width = self.size(cursor)?.map(|bits| format!("[{bits}]"));
        let name = cursor.expect(Token::Name, "a parameter name")?;
        self.name_value(cursor, name, Atom::Symbol(name.into()).into())?;
        let width = width.unwrap_or_default();
        (self.declarations).push(format!("{annotations}input float{width} {name};"));
        cursor.end_statement()
    }

    /// Reads a `const`. Its value is put in its place if it is a number that no type rounds.
    pub fn constant(&mut self, cursor: &mut Cursor<'a>, annotations: &str) -> Result<()> {
        let known = self.constant_value(cursor.clone());
        self.hoist(cursor, annotations)?;
        known.map_or(Ok(()), |(name, value)| self.name_value(cursor, name, value))
    }

    fn constant_value(&self, mut cursor: Cursor<'a>) -> Option<(&'a str, Value)> {
        cursor.take();
        let (kind, bits) = (cursor.take(), self.size(&mut cursor).ok()?.unwrap_or(64));
        let name = cursor.take();
        cursor.accept(Token::Assign).then_some(())?;
        let real = expression(&mut cursor, &|name| self.symbols.get(name).cloned()).ok()?;
        let half_range = 1i128 << bits.clamp(1, 64).saturating_sub(1);
        let is_in = |range: std::ops::Range<i128>| {
            (real.as_whole()).is_some_and(|whole| range.contains(&whole.into()))
        };
        let is_exact = match kind {
            "float" => bits >= 64,
            "int" => is_in(-half_range..half_range),
            "uint" => is_in(0..2 * half_range),
            _ => false,
        };
        let is_integer = kind != "float";
        let value = Value { real, is_integer };
        (is_exact && value.is_constant() && cursor.peek() == Token::Semicolon)
            .then_some((name, value))
    }

    fn name_value(&mut self, cursor: &Cursor, name: &'a str, value: Value) -> Result<()> {
        if matches!(name, "pi" | "π") || self.symbols.insert(name, value).is_some() {
            return Err(cursor.error(format!("the name `{name}` is declared twice")));
        }
        Ok(())
    }

    /// Copies a declaration that depends on nothing that runs to the top of the result.
    fn hoist(&mut self, cursor: &mut Cursor<'a>, annotations: &str) -> Result<()> {
        let text = self.copy(cursor)?.text;
        self.declarations.push(format!("{annotations}{text}"));
        Ok(())
    }

    /// Reads a `let`. It is kept, since kept statements may use its name. Where its wires are known
    /// here, gates on it are gates on those.
    pub fn alias(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        let mut ahead = cursor.clone();
        ahead.take();
        let name = ahead.take();
        let symbols = &|name: &str| self.symbols.get(name).cloned();
        let wires = self.registers.aliased(&mut ahead, symbols);
        self.keep_verbatim(cursor)?;
        match wires {
            Ok((holds, operand)) => {
                self.variables.remove(name);
                self.registers.declare_alias(cursor, name, holds, operand)
            }
            Err(_) if ahead.was_not_flat() => Ok(()),
            Err(error) => Err(error),
        }
    }
}
