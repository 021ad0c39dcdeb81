//! Statements that are copied token by token: loops, blocks, pragmas and classical code.
//!
//! Nothing here knows what such a statement does. It only finds where the statement ends, which gates
//! it names, and every wire that it could touch. All classical variables count as one more wire, so
//! these statements keep their order.

use rustc_hash::FxHashMap;

use super::expression::Names;
use super::lexer::{Cursor, Token};
use super::modifier::Modifier;
use super::registers::{Holds, Operand, Registers, VARIABLES};
use super::scope::Scope;
use super::statement::{Statement, StatementReader};
use super::{Result, Version};
use crate::real::Function;

const TYPES: &str = "bit creg qubit qreg bool int uint float angle complex array duration stretch";
const QUALIFIERS: &str = "const input output readonly mutable extern";
/// The words that may begin a statement that ends at a semicolon.
const VERBS: &str = "measure reset barrier delay nop break continue return end";
const VALUES: &str = "true false pi π tau τ euler ℇ im dt ns us µs μs ms s dim JOB_shotnum \
    durationof sizeof ceiling floor mod pow popcount rotl rotr real imag sign conj";

fn is_among(words: &str, word: &str) -> bool {
    words.split_ascii_whitespace().any(|listed| listed == word)
}

/// What the use of a classical name can touch, besides the variables.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Reach {
    Nothing,
    /// It is a subroutine, or an alias that is only known when the program runs.
    Everything,
}

/// The classical names declared so far, in any scope.
pub(super) type Variables<'a> = FxHashMap<&'a str, Reach>;

/// Copies one statement.
pub(super) struct Copier<'r, 'a> {
    pub registers: &'r mut Registers<'a>,
    pub scope: &'r Scope<'a>,
    pub symbols: Names<'r>,
    pub variables: &'r mut Variables<'a>,
    pub copy: Statement,
    /// Inside a subroutine, whose parameters may have the names of registers.
    pub is_in_subroutine: bool,
}

impl<'a> Copier<'_, 'a> {
    pub fn read(mut self, cursor: &mut Cursor<'a>) -> Result<Statement> {
        self.copy.operands.push(Operand::Wire(VARIABLES));
        self.statement(cursor)?;
        self.copy.text.truncate(self.copy.text.trim_end().len());
        Ok(self.copy)
    }

    fn statement(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        cursor.nested(|cursor| self.statement_by_its_first_word(cursor))
    }

    fn statement_by_its_first_word(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        while cursor.peek() == Token::At {
            self.line(cursor);
        }
        let word = cursor.text();
        let is_call = matches!(
            cursor.peek_second(),
            Token::Name | Token::HardwareQubit | Token::OpenRound | Token::At | Token::Semicolon
        );
        match word {
            "barrier" | "delay" => self.pause(cursor),
            _ if is_call && self.scope.get(word).is_some() => self.call(cursor),
            "if" => self.branches(cursor),
            _ if cursor.version == Version::Two => self.simple(cursor),
            "ctrl" | "negctrl" | "inv" | "pow" => self.call(cursor),
            "{" => self.block(cursor),
            "#" | "pragma" => self.pragma(cursor),
            "while" | "switch" | "box" | "case" | "default" => self.headed(cursor),
            "for" => self.for_loop(cursor),
            "def" => self.subroutine(cursor),
            "cal" | "defcalgrammar" => self.pulses(cursor),
            "defcal" => Err(cursor.refuse("`defcal` is not supported: it redefines a gate")),
            "let" | "extern" => {
                self.take(cursor)?;
                self.declare(cursor, Reach::Everything)?;
                self.rest(cursor)
            }
            _ if is_among(TYPES, word) || is_among(QUALIFIERS, word) => {
                self.typed_name(cursor)?;
                self.rest(cursor)
            }
            _ => self.simple(cursor),
        }
    }

    /// A statement that begins with a verb, or an assignment, or a call of a subroutine.
    fn simple(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        let word = cursor.text();
        if cursor.peek() != Token::Name {
            return Err(cursor.unexpected("a statement"));
        } else if (self.symbols)(word).is_some() {
            let cause =
                format!("assigning to `{word}`, a constant or a parameter, is not supported");
            return Err(cursor.refuse(cause));
        } else if word == "end" {
            self.touch_everything();
        } else if !is_among(VERBS, word) && !self.is_declared(word) && !self.is_foreign_call(cursor)
        {
            return Err(cursor.refuse(format!("unknown gate `{word}`")));
        }
        self.rest(cursor)
    }

    /// Quantinuum's files call classical functions that they do not declare.
    fn is_foreign_call(&self, cursor: &Cursor<'a>) -> bool {
        if cursor.version != Version::Two || cursor.peek_second() != Token::OpenRound {
            return false;
        }
        let mut ahead = cursor.clone();
        while !matches!(
            ahead.peek(),
            Token::CloseRound | Token::Semicolon | Token::End
        ) {
            ahead.take();
        }
        ahead.take();
        ahead.peek() != Token::Name
    }

    fn pause(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        self.take(cursor)?;
        if cursor.peek() == Token::OpenSquare {
            self.item(cursor)?;
        }
        if cursor.peek() == Token::Semicolon {
            self.touch_everything();
        }
        self.rest(cursor)
    }

    fn call(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        if !self.is_in_subroutine {
            self.check_call(cursor.clone())?;
        }
        let mut is_modified = false;
        while cursor.peek() == Token::Name && self.scope.get(cursor.text()).is_none() {
            if !is_among("ctrl negctrl inv pow", cursor.text()) {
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

    /// Finds the mistakes in a call that do not depend on a variable.
    fn check_call(&mut self, mut cursor: Cursor<'a>) -> Result<()> {
        let mut reader = StatementReader {
            registers: self.registers,
            scope: self.scope,
            symbols: &|_| None,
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
        self.copy.text.push_str(&gate.resolved().name);
        self.copy.gates.push(match is_modified {
            true => Modifier::Power(1).apply(gate.clone()),
            false => gate.resolved().clone(),
        });
        Ok(())
    }

    fn branches(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        self.headed(cursor)?;
        if cursor.text() == "else" {
            self.take(cursor)?;
            self.statement(cursor)?;
        }
        Ok(())
    }

    /// A keyword, what it tests, and the statement that it governs.
    fn headed(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        let has_condition = matches!(cursor.text(), "if" | "while" | "switch");
        self.take(cursor)?;
        match (has_condition, cursor.peek()) {
            (true, Token::OpenRound) => self.item(cursor)?,
            (true, _) => return Err(cursor.unexpected("`(`")),
            (false, _) => self.until(cursor, Token::OpenCurly, "`{`")?,
        }
        self.statement(cursor)
    }

    fn for_loop(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        self.take(cursor)?;
        self.typed_name(cursor)?;
        if cursor.text() != "in" {
            return Err(cursor.unexpected("`in`"));
        }
        self.take(cursor)?;
        let is_named = cursor.peek() == Token::Name;
        self.item(cursor)?;
        if is_named && cursor.peek() == Token::OpenSquare {
            self.item(cursor)?;
        }
        self.statement(cursor)
    }

    fn subroutine(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        self.is_in_subroutine = true;
        self.take(cursor)?;
        self.declare(cursor, Reach::Everything)?;
        while cursor.peek() != Token::OpenCurly {
            if cursor.peek() == Token::Name && !self.is_known(cursor.text()) {
                self.variables.insert(cursor.text(), Reach::Nothing);
            }
            self.take(cursor)?;
        }
        self.block(cursor)
    }

    fn block(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        self.take(cursor)?;
        while cursor.peek() != Token::CloseCurly {
            self.statement(cursor)?;
        }
        self.take(cursor)
    }

    /// Code in another language, which may do anything.
    fn pulses(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        self.touch_everything();
        let mut depth = 0;
        loop {
            let token = cursor.peek();
            depth += i64::from(token == Token::OpenCurly) - i64::from(token == Token::CloseCurly);
            self.take(cursor)?;
            if depth <= 0 && matches!(token, Token::CloseCurly | Token::Semicolon) {
                return Ok(());
            }
        }
    }

    fn pragma(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        let line = self.line(cursor);
        if !line.trim_start_matches('#').starts_with("pragma") {
            return Err(cursor.error("expected `#pragma`"));
        }
        if line.split_whitespace().nth(1) == Some("braket") {
            // Such a file is Braket's even if it calls nothing but `U`.
            self.scope.used("i");
        }
        self.touch_everything();
        match (
            line.split_whitespace().skip(1).eq(["braket", "verbatim"]),
            cursor.text(),
        ) {
            (true, "box") => self.statement(cursor),
            (true, _) => Err(cursor.unexpected("the `box` that is to be verbatim")),
            (false, _) => Ok(()),
        }
    }

    fn line(&mut self, cursor: &mut Cursor<'a>) -> &'a str {
        if !self.copy.text.is_empty() && !self.copy.text.ends_with('\n') {
            self.copy.text.push('\n');
        }
        let line = cursor.take_line();
        self.copy.text.extend([line, "\n"]);
        line
    }

    /// A type, and the name that it declares.
    fn typed_name(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        while is_among(TYPES, cursor.text())
            || is_among(QUALIFIERS, cursor.text())
            || cursor.peek() == Token::OpenSquare
        {
            self.item(cursor)?;
        }
        self.declare(cursor, Reach::Nothing)
    }

    fn declare(&mut self, cursor: &mut Cursor<'a>, reach: Reach) -> Result<()> {
        if cursor.peek() != Token::Name {
            return Err(cursor.unexpected("a name"));
        }
        let known = self.variables.entry(cursor.text()).or_insert(reach);
        if reach == Reach::Everything {
            *known = reach;
        }
        self.take(cursor)
    }

    fn rest(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        self.until(cursor, Token::Semicolon, "`;`")?;
        self.take(cursor)
    }

    fn until(&mut self, cursor: &mut Cursor<'a>, end: Token, wanted: &str) -> Result<()> {
        use Token::*;
        while cursor.peek() != end {
            match cursor.peek() {
                Semicolon | CloseRound | CloseSquare | CloseCurly | End | Unknown => {
                    return Err(cursor.unexpected(wanted));
                }
                _ => self.item(cursor)?,
            }
        }
        Ok(())
    }

    /// One token, or one operand, or a pair of brackets with all between them.
    fn item(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        let (close, wanted) = match cursor.peek() {
            Token::OpenRound => (Token::CloseRound, "`)`"),
            Token::OpenSquare => (Token::CloseSquare, "`]`"),
            Token::OpenCurly => (Token::CloseCurly, "`}`"),
            Token::Name => return self.name(cursor),
            _ => return self.take(cursor),
        };
        self.take(cursor)?;
        cursor.nested(|cursor| self.until(cursor, close, wanted))?;
        self.take(cursor)
    }

    fn name(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        let name = cursor.text();
        if self.variables.get(name) == Some(&Reach::Everything) {
            self.touch_everything();
        }
        if name == "durationof" {
            self.take(cursor)?;
            self.take(cursor)?;
            cursor.nested(|cursor| self.block(cursor))?;
            return self.take(cursor);
        }
        if let Some(holds) = self
            .registers
            .holds(name)
            .filter(|_| !self.is_in_subroutine)
        {
            let operand = self.registers.widest_operand(cursor.clone(), holds)?;
            self.copy.operands.push(operand);
        } else if !self.is_known(name) && !self.is_foreign_call(cursor) {
            return Err(cursor.refuse(format!("unknown name `{name}`")));
        }
        self.take(cursor)
    }

    fn is_declared(&self, name: &str) -> bool {
        self.variables.contains_key(name) || self.registers.holds(name).is_some()
    }

    fn is_known(&self, name: &str) -> bool {
        self.is_declared(name)
            || (self.symbols)(name).is_some()
            || Function::named(name).is_some()
            || [TYPES, QUALIFIERS, VERBS, VALUES]
                .iter()
                .any(|words| is_among(words, name))
    }

    fn touch_everything(&mut self) {
        self.copy.operands.extend(self.registers.everything());
    }

    fn take(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        match cursor.peek() {
            Token::End | Token::Unknown => {
                return Err(cursor.unexpected("the rest of the statement"));
            }
            Token::HardwareQubit => {
                let operand = self
                    .registers
                    .widest_operand(cursor.clone(), Holds::Qubits)?;
                self.copy.operands.push(operand);
            }
            _ => {}
        }
        self.space(cursor);
        self.copy.text.push_str(cursor.take());
        Ok(())
    }

    /// One space, where the file has anything between the last token and the next.
    fn space(&mut self, cursor: &Cursor) {
        let text = &mut self.copy.text;
        if cursor.start() > cursor.taken() && !text.is_empty() && !text.ends_with('\n') {
            text.push(' ');
        }
    }
}
