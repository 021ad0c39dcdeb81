//! Statements that are copied token by token: loops, blocks, pragmas and classical code.
//!
//! Nothing here knows what such a statement does. It only finds where the statement ends, which gates
//! it names, and every wire that it could touch. All classical variables count as one more wire, so
//! these statements keep their order.

mod loops;
mod placing;

use std::ops::Range;
use std::sync::Arc;

use loops::Loops;
use placing::Parameters;

use super::definition::Definition;
use super::expression::Meaning;
use super::lexer::{Cursor, Token};
use super::modifier::Modifier;
use super::namespace::{Namespace, Reach, Role};
use super::pairs::PairFinder;
use super::registers::{Holds, Operand, Registers, VARIABLES};
use super::scope::Scope;
use super::statement::{Statement, StatementReader};
use super::{Result, Version, is_among};
use crate::real::Function;

const TYPES: &str = "bit creg qubit qreg bool int uint float angle complex array duration stretch";
const QUALIFIERS: &str = "const input output readonly mutable extern";
/// The words that may begin a statement that ends at a semicolon.
const VERBS: &str = "measure reset barrier delay nop break continue return end";
/// The words that may follow a number.
const UNITS: &str = "im dt ns us µs μs ms s";
const VALUES: &str = "true false pi π tau τ euler ℇ dim JOB_shotnum";
/// The functions that no angle can hold.
const FUNCTIONS: &str =
    "durationof sizeof ceiling floor mod pow popcount rotl rotr real imag sign conj";

fn is_function(name: &str) -> bool {
    Function::named(name).is_some() || is_among(FUNCTIONS, name)
}

/// Whether `name` is a constant, a function, a unit or a type of the language.
pub(super) fn is_built_in(name: &str) -> bool {
    is_function(name)
        || [TYPES, UNITS, VALUES]
            .iter()
            .any(|words| is_among(words, name))
}

/// What `name` means if no constant's value is relied on.
fn without_values(namespace: &Namespace, name: &str) -> Meaning {
    match namespace.meaning(name) {
        Meaning::Number(_) => Meaning::Other,
        meaning => meaning,
    }
}

/// Takes a pair of round brackets and all between them, if one is next.
fn skip_brackets(cursor: &mut Cursor) -> Option<()> {
    let mut depth = u32::from(cursor.accept(Token::OpenRound));
    while depth > 0 {
        match cursor.peek() {
            Token::OpenRound => depth += 1,
            Token::CloseRound => depth -= 1,
            Token::Semicolon | Token::End => return None,
            _ => {}
        }
        cursor.take();
    }
    Some(())
}

/// Whether qubits follow the name at `cursor` and its arguments.
fn has_operands(mut cursor: Cursor) -> bool {
    cursor.take();
    skip_brackets(&mut cursor);
    matches!(cursor.peek(), Token::Name | Token::HardwareQubit)
}

/// A statement as it was written.
pub(super) struct Copy<'a> {
    pub statement: Statement,
    /// The first name that it declares.
    pub declared: Option<&'a str>,
    /// Whether it names something that a result does not have at its top.
    pub needs_its_place: bool,
}

/// Copies one statement.
pub(super) struct Copier<'r, 'a> {
    registers: &'r mut Registers<'a>,
    scope: &'r Scope<'a>,
    namespace: &'r mut Namespace<'a>,
    pairs: &'r mut PairFinder,
    copy: Statement,
    declared: Option<&'a str>,
    needs_its_place: bool,
    loops: Loops<'a>,
    /// Those of the subroutine that this is inside. They may have the names of registers.
    parameters: Option<Parameters<'a>>,
}

impl<'r, 'a> Copier<'r, 'a> {
    pub fn new(
        registers: &'r mut Registers<'a>,
        scope: &'r Scope<'a>,
        namespace: &'r mut Namespace<'a>,
        pairs: &'r mut PairFinder,
    ) -> Self {
        Copier {
            registers,
            scope,
            namespace,
            pairs,
            copy: Statement::default(),
            declared: None,
            needs_its_place: false,
            loops: Loops::default(),
            parameters: None,
        }
    }

    pub fn read(mut self, cursor: &mut Cursor<'a>) -> Result<Copy<'a>> {
        self.copy.operands.push(Operand::Wire(VARIABLES));
        self.statement(cursor)?;
        self.copy.text.truncate(self.copy.text.trim_end().len());
        Ok(Copy {
            statement: self.copy,
            declared: self.declared,
            needs_its_place: self.needs_its_place,
        })
    }

    /// Runs `inner` in a scope of its own.
    fn scoped(&mut self, inner: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        self.namespace.open_block();
        let outcome = inner(self);
        self.namespace.close_block();
        outcome
    }

    /// The same, for a scope that every reader has.
    fn firmly_scoped(&mut self, inner: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        self.namespace.firm_blocks += 1;
        let outcome = self.scoped(inner);
        self.namespace.firm_blocks -= 1;
        outcome
    }

    /// The gate called `name`, unless a subroutine hides it.
    fn gate_named(&self, name: &str) -> Option<&'r Arc<Definition>> {
        (self.scope.get(name)).filter(|_| !self.namespace.is_subroutine(name))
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
            _ if is_call && self.gate_named(word).is_some() => self.call(cursor),
            "if" => self.branches(cursor),
            _ if cursor.version == Version::Two => self.simple(cursor),
            "ctrl" | "negctrl" | "inv" | "pow" => self.call(cursor),
            "{" => self.block(cursor),
            "#" | "pragma" => self.pragma(cursor),
            "switch" | "box" | "case" | "default" => self.headed(cursor),
            "while" => self.firmly_scoped(|copier| copier.headed(cursor)),
            "for" => self.firmly_scoped(|copier| copier.for_loop(cursor)),
            "def" => self.firmly_scoped(|copier| copier.subroutine(cursor)),
            "cal" | "defcalgrammar" => self.pulses(cursor),
            "defcal" => Err(cursor.refuse("`defcal` is not supported: it redefines a gate")),
            "let" | "extern" => {
                self.take(cursor)?;
                let is_alias = word == "let";
                self.pairs.pairs.has_unknown |= is_alias && self.aliases_a_loop(cursor.clone());
                self.declare(
                    cursor,
                    if is_alias {
                        Role::Alias
                    } else {
                        Role::Subroutine
                    },
                )?;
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
        } else if matches!(self.namespace.role(word), Some(Role::Number(_))) {
            let cause =
                format!("assigning to `{word}`, a constant or a parameter, is not supported");
            return Err(cursor.refuse(cause));
        } else if word == "end" {
            self.touch_everything();
        } else if !is_among(VERBS, word) && !self.is_classical(cursor) {
            return Err(cursor.refuse(format!("unknown gate `{word}`")));
        }
        // A loop's variable may be assigned to, and a subroutine may be called as a gate is.
        let has_qubits = self.namespace.is_subroutine(word) && has_operands(cursor.clone());
        self.pairs.pairs.has_unknown |= self.loops.has(word) || has_qubits;
        self.rest(cursor)
    }

    /// Whether the `let` at `cursor` gives another name to bits of a loop's variable.
    fn aliases_a_loop(&self, mut cursor: Cursor<'a>) -> bool {
        let mut depth = 0;
        while !matches!(cursor.peek(), Token::Semicolon | Token::End) {
            let token = cursor.peek();
            depth += i64::from(token == Token::OpenSquare) - i64::from(token == Token::CloseSquare);
            if self.loops.has(cursor.take()) && depth == 0 {
                return true;
            }
        }
        false
    }

    /// Whether the name at `cursor` begins an assignment, or a call of a subroutine.
    fn is_classical(&self, cursor: &Cursor<'a>) -> bool {
        let name = cursor.text();
        self.namespace.is_subroutine(name)
            || self.is_declared(name) && !has_operands(cursor.clone())
            || self.is_foreign_call(cursor)
    }

    /// Quantinuum's files call classical functions that they do not declare.
    fn is_foreign_call(&self, cursor: &Cursor<'a>) -> bool {
        cursor.version == Version::Two
            && cursor.peek_second() == Token::OpenRound
            && !has_operands(cursor.clone())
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
        if self.parameters.is_none() {
            self.check_call(cursor.clone())?;
        }
        self.place_gate(cursor.clone());
        let mut is_modified = false;
        while cursor.peek() == Token::Name && self.gate_named(cursor.text()).is_none() {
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

    fn branches(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        self.headed(cursor)?;
        if cursor.text() == "else" {
            self.take(cursor)?;
            self.scoped(|copier| copier.statement(cursor))?;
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
        self.scoped(|copier| copier.statement(cursor))
    }

    fn for_loop(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        self.take(cursor)?;
        let range = self.range_of_type(cursor.clone());
        let variable = self.typed_name(cursor)?;
        if cursor.text() != "in" {
            return Err(cursor.unexpected("`in`"));
        }
        self.take(cursor)?;
        let values = range.and_then(|range| {
            (self.loops).values_inside(cursor, range, self.namespace, self.pairs)
        });
        let is_named = cursor.peek() == Token::Name;
        self.item(cursor)?;
        if is_named && cursor.peek() == Token::OpenSquare {
            self.item(cursor)?;
        }
        let outer = self.loops.0.len();
        self.loops.0.extend(values.map(|values| (variable, values)));
        self.statement(cursor)?;
        self.loops.0.truncate(outer);
        Ok(())
    }

    /// Whole numbers that the type at `cursor` holds without rounding or wrapping.
    fn range_of_type(&self, mut cursor: Cursor<'a>) -> Option<Range<i64>> {
        let kind = cursor.take();
        let bits = match cursor.peek() {
            Token::OpenSquare => cursor.plain_index()?.clamp(1, 32),
            _ => 32,
        };
        match kind {
            "int" => Some(-(1 << (bits - 1))..1 << (bits - 1)),
            "uint" => Some(0..1 << bits),
            // A variable with no type is an `int`.
            _ if cursor.text() == "in" => Some(i32::MIN.into()..i32::MAX.into()),
            _ => None,
        }
    }

    fn subroutine(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        self.take(cursor)?;
        let name = cursor.text();
        self.declare(cursor, Role::Subroutine)?;
        let parameters = Parameters::read(cursor.clone(), &|name| self.namespace.meaning(name));
        self.pairs.pairs.has_unknown |= parameters.is_none();
        let outer = self.parameters.replace(parameters.unwrap_or_default());
        let mut depth = 0;
        while cursor.peek() != Token::OpenCurly {
            let (token, word) = (cursor.peek(), cursor.text());
            depth += i64::from(token == Token::OpenSquare) - i64::from(token == Token::CloseSquare);
            let is_parameter = depth == 0 && !is_among(TYPES, word) && !is_among(QUALIFIERS, word);
            if token == Token::Name && (is_parameter || !self.is_known(word)) {
                self.namespace.declare(cursor, Role::Variable)?;
            }
            self.take(cursor)?;
        }
        self.block(cursor)?;
        let own = std::mem::replace(&mut self.parameters, outer).unwrap_or_default();
        (self.pairs.subroutines).insert(name.to_owned(), Arc::new(own.into_subroutine()));
        Ok(())
    }

    fn block(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        self.scoped(|copier| {
            copier.take(cursor)?;
            while cursor.peek() != Token::CloseCurly {
                copier.statement(cursor)?;
            }
            copier.take(cursor)
        })
    }

    /// Code in another language, which may do anything.
    fn pulses(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        self.touch_everything();
        self.pairs.pairs.has_unknown |= cursor.text() == "cal";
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
    fn typed_name(&mut self, cursor: &mut Cursor<'a>) -> Result<&'a str> {
        while is_among(TYPES, cursor.text())
            || is_among(QUALIFIERS, cursor.text())
            || cursor.peek() == Token::OpenSquare
        {
            self.item(cursor)?;
        }
        let name = cursor.text();
        self.declare(cursor, Role::Variable).map(|()| name)
    }

    fn declare(&mut self, cursor: &mut Cursor<'a>, role: Role) -> Result<()> {
        let name = cursor.text();
        if cursor.peek() != Token::Name {
            return Err(cursor.unexpected("a name"));
        } else if matches!(role, Role::Subroutine) && self.scope.defines(name) {
            return Err(cursor.refuse(format!("the name `{name}` is declared twice")));
        }
        let hides_qubits =
            (self.parameters.as_ref()).is_some_and(|it| it.qubits.holds(name).is_some());
        self.pairs.pairs.has_unknown |= self.loops.has(name) || hides_qubits;
        self.namespace.declare(cursor, role)?;
        self.declared.get_or_insert(name);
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
        if self.namespace.reach(name) == Some(Reach::Everything) {
            self.touch_everything();
        }
        if self.namespace.is_subroutine(name) {
            self.place_subroutine(cursor.clone());
        }
        let is_measured_into = self.copy.text.trim_end().ends_with("->");
        self.pairs.pairs.has_unknown |= is_measured_into && self.loops.has(name);
        let is_number = |last: char| last.is_ascii_digit() || last == '.';
        let is_out_of_place = is_function(name) && cursor.peek_second() != Token::OpenRound
            || is_among(UNITS, name) && !self.copy.text.trim_end().ends_with(is_number);
        let is_own = self.is_declared(name) || self.namespace.role(name).is_some();
        if is_out_of_place && !is_own {
            return Err(cursor.refuse(format!("unknown name `{name}`")));
        }
        self.namespace.note_use(
            cursor,
            is_built_in(name) && !is_out_of_place || is_among(VERBS, name),
        );
        let role = self.namespace.role(name);
        self.needs_its_place |= !self.namespace.is_local(name)
            && !matches!(role, None | Some(Role::Number(_) | Role::Hoisted { .. }));
        if name == "durationof" {
            self.take(cursor)?;
            self.take(cursor)?;
            cursor.nested(|cursor| self.block(cursor))?;
            return self.take(cursor);
        }
        if let Some(holds) = self
            .registers
            .holds(name)
            .filter(|_| self.parameters.is_none())
        {
            // The register is fenced even where a local name hides it, as not all readers have scopes.
            let operand = match self.widest_operand(cursor, holds) {
                Err(_) if self.namespace.is_local(name) => self.registers.whole(cursor.clone()),
                operand => operand,
            };
            self.copy.operands.push(operand?);
        } else if !self.is_known(name) && !self.is_foreign_call(cursor) {
            return Err(cursor.refuse(format!("unknown name `{name}`")));
        }
        self.take(cursor)
    }

    fn widest_operand(&mut self, cursor: &Cursor<'a>, holds: Holds) -> Result<Operand> {
        let names = &|name: &str| without_values(self.namespace, name);
        (self.registers).widest_operand(cursor.clone(), holds, names)
    }

    fn is_declared(&self, name: &str) -> bool {
        self.namespace.reach(name).is_some() || self.registers.holds(name).is_some()
    }

    fn is_known(&self, name: &str) -> bool {
        self.is_declared(name)
            || self.namespace.role(name).is_some()
            || is_built_in(name)
            || is_among(QUALIFIERS, name)
            || is_among(VERBS, name)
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
                let operand = self.widest_operand(cursor, Holds::Qubits)?;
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
