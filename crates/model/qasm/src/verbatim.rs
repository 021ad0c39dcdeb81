//! Statements that are copied token by token: loops, blocks, pragmas and classical code.
//!
//! Nothing here knows what such a statement does. It only finds where the statement ends, which gates
//! it names, and every wire that it could touch. All classical variables count as one more wire, so
//! these statements keep their order.
//!
//! This file has the grammar of statements. Their `calls`, `names` and other `tokens` are copied apart.
//! The gates of `bodies` are not copied.

pub(crate) mod bodies;
mod calls;
mod lookahead;
pub(crate) mod loops;
mod names;
mod parameters;
mod placing;
pub(crate) mod seals;
mod sure;
mod tokens;

use std::sync::Arc;

use self::bodies::Bodies;
use self::lookahead::has_operands;
use self::loops::{Loops, Values, range_of_type};
use self::parameters::Parameters;
use self::seals::Seals;
use self::sure::Sure;
use crate::conduct::{Skips, may_ask_for_verbatim};
use crate::dialect::Dialect;
use crate::error::Result;
use crate::integers::Integers;
use crate::keywords::{VERBS, begins_a_declaration};
use crate::lexer::{Cursor, Token};
use crate::namespace::{Namespace, Role};
use crate::pair_finder::PairFinder;
use crate::registers::{Operand, Registers, VARIABLES};
use crate::scope::Scope;
use crate::statement::Statement;
use crate::version::Version;
use crate::words::{is_among, words};

/// A statement as it was written.
pub(crate) struct Copy<'a> {
    /// It is empty if it has `bodies`.
    pub statement: Statement,
    pub bodies: Bodies<'a>,
    /// The name of the subroutine that it defines.
    pub defined: Option<&'a str>,
    /// The subroutines that it calls, each with how often it does there.
    pub called: Vec<(&'a str, u64)>,
    /// The first name that it declares.
    pub declared: Option<&'a str>,
    /// Whether it names something that a result does not have at its top.
    pub needs_its_place: bool,
    /// Wires on which it [surely](sure) runs a gate.
    pub busy: Vec<u32>,
}

/// Copies one statement.
pub(crate) struct Copier<'r, 'a> {
    registers: &'r mut Registers<'a>,
    scope: &'r Scope<'a>,
    namespace: &'r mut Namespace<'a>,
    pairs: &'r mut PairFinder,
    integers: &'r mut Integers<'a>,
    dialect: Dialect,
    /// What has been copied since the last part of the `bodies`.
    copy: Statement,
    bodies: Bodies<'a>,
    seals: &'r mut Seals<'a>,
    defined: Option<&'a str>,
    called: Vec<(&'a str, u64)>,
    declared: Option<&'a str>,
    needs_its_place: bool,
    loops: Loops<'a>,
    sure: Sure,
    /// Those of the subroutine that this is inside. They may have the names of registers.
    parameters: Option<Parameters<'a>>,
}

impl<'r, 'a> Copier<'r, 'a> {
    pub fn new(
        registers: &'r mut Registers<'a>,
        scope: &'r Scope<'a>,
        namespace: &'r mut Namespace<'a>,
        pairs: &'r mut PairFinder,
        (integers, dialect): (&'r mut Integers<'a>, Dialect),
        (bodies, seals): (Bodies<'a>, &'r mut Seals<'a>),
    ) -> Self {
        Copier {
            registers,
            scope,
            namespace,
            pairs,
            integers,
            dialect,
            copy: Statement::default(),
            bodies,
            seals,
            defined: None,
            called: Vec::new(),
            declared: None,
            needs_its_place: false,
            loops: Loops::default(),
            sure: Sure::default(),
            parameters: None,
        }
    }

    pub fn read(mut self, cursor: &mut Cursor<'a>) -> Result<Copy<'a>> {
        self.whole_statement(cursor)?;
        self.close_the_outermost();
        Ok(Copy {
            statement: self.copy,
            bodies: self.bodies,
            defined: self.defined,
            called: self.called,
            declared: self.declared,
            needs_its_place: self.needs_its_place,
            busy: self.sure.qubits,
        })
    }

    /// Copies a statement that is no part of another's text.
    fn whole_statement(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        self.copy.operands.push(Operand::Wire(VARIABLES));
        self.bodies.may_not_run = false;
        self.statement(cursor)?;
        self.copy.text.truncate(self.copy.text.trim_end().len());
        Ok(())
    }

    /// How often the next statement runs, going by the loops around it whose values are known.
    fn times(&self) -> u64 {
        self.loops.turns() as u64
    }

    /// The subroutine that this is inside.
    fn caller(&self) -> Option<&'a str> {
        self.defined.filter(|_| self.parameters.is_some())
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

    fn statement(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        let outer = self.sure.is_conditioned;
        let outcome = cursor.nested(|cursor| self.statement_by_its_first_word(cursor));
        self.sure.is_conditioned = outer;
        outcome
    }

    fn statement_by_its_first_word(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        if cursor.peek() == Token::At {
            while cursor.peek() == Token::At {
                self.line(cursor);
            }
            // Nothing says what an annotation expects of its statement.
            return self.sealed(|copier| copier.statement_by_its_first_word(cursor));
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
            "{" if self.is_a_body(cursor) => self.body(cursor),
            "{" => self.without_bodies(|copier| copier.block(cursor)),
            "#" | "pragma" => self.pragma(cursor),
            "box"
                if std::mem::take(&mut self.seals.awaits_a_box)
                    || self.is_timed(cursor.clone()) =>
            {
                self.sealed(|copier| copier.headed(cursor))
            }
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
            _ if begins_a_declaration(word) => {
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
        } else if is_among("break continue return", word) {
            self.bodies.hold_all_wires();
        } else if !is_among(VERBS, word) && !self.is_classical(cursor) {
            return Err(cursor.refuse(format!("unknown gate `{word}`")));
        }
        self.sure.may_be_skipped |= Skips::of(word) > Skips::Nothing;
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

    fn pause(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        if cursor.text() == "delay" {
            self.seals.note_delay(self.caller());
        }
        self.take(cursor)?;
        if cursor.peek() == Token::OpenSquare {
            self.item(cursor)?;
        }
        if cursor.peek() == Token::Semicolon {
            self.touch_everything();
        }
        self.rest(cursor)
    }

    fn branches(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        self.headed(cursor)?;
        if cursor.text() == "else" {
            self.take(cursor)?;
            self.note_condition();
            self.scoped(|copier| copier.statement(cursor))?;
        }
        Ok(())
    }

    /// A keyword, what it tests, and the statement that it governs.
    fn headed(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        let has_cases = cursor.text() == "switch";
        let has_condition = has_cases || matches!(cursor.text(), "if" | "while");
        if cursor.text() != "box" {
            self.note_condition();
        }
        self.take(cursor)?;
        match (has_condition, cursor.peek()) {
            (true, Token::OpenRound) => self.item(cursor)?,
            (true, _) => return Err(cursor.unexpected("`(`")),
            (false, _) => self.until(cursor, Token::OpenCurly, "`{`")?,
        }
        self.scoped(|copier| match cursor.peek() {
            // The block that holds the cases is no body, though theirs may be.
            Token::OpenCurly if has_cases => cursor.nested(|cursor| copier.block(cursor)),
            _ => copier.statement(cursor),
        })
    }

    fn for_loop(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        self.take(cursor)?;
        let range = range_of_type(cursor.clone());
        let variable = self.typed_name(cursor)?;
        if cursor.text() != "in" {
            return Err(cursor.unexpected("`in`"));
        }
        self.take(cursor)?;
        let values = range.and_then(|range| {
            (self.loops).values_inside(cursor, range, self.namespace, self.pairs)
        });
        if (values.as_ref()).is_none_or(|it| it.turns() == 0 || matches!(it, Values::ByTurn(_))) {
            self.note_condition();
        }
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

    fn subroutine(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        self.take(cursor)?;
        let name = cursor.text();
        self.declare(cursor, Role::Subroutine)?;
        self.defined = self.defined.or(Some(name));
        self.bodies.may_not_run = true;
        let parameters = Parameters::read(cursor.clone(), &|name| self.namespace.meaning(name));
        self.pairs.pairs.has_unknown |= parameters.is_none();
        let outer = self.parameters.replace(parameters.unwrap_or_default());
        self.sure.qubits.clear();
        let mut depth = 0;
        while cursor.peek() != Token::OpenCurly {
            let (token, word) = (cursor.peek(), cursor.text());
            depth += i64::from(token == Token::OpenSquare) - i64::from(token == Token::CloseSquare);
            let is_parameter = depth == 0 && !begins_a_declaration(word);
            if token == Token::Name && (is_parameter || !self.is_known(word)) {
                self.namespace.declare(cursor, Role::Variable)?;
                self.bodies.parameters.push(word);
            }
            self.take(cursor)?;
        }
        self.block_of_a_subroutine(cursor)?;
        let own = std::mem::replace(&mut self.parameters, outer).unwrap_or_default();
        let first_formal = (self.bodies.formals.as_ref()).map(|_| self.bodies.earlier_formals);
        let mut busy = std::mem::take(&mut self.sure.qubits);
        busy.sort_unstable();
        busy.dedup();
        if let Some(first) = first_formal {
            self.sure.qubits = busy.iter().map(|it| VARIABLES + 1 + first + it).collect();
        }
        let own = Arc::new(own.into_subroutine(first_formal, busy));
        self.pairs.subroutines.insert(name.to_owned(), own);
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
            self.note_matrix_gate(line);
        }
        self.touch_everything();
        match (
            line.split_whitespace().skip(1).eq(["braket", "verbatim"]),
            cursor.text(),
        ) {
            (true, "box") => self.sealed(|copier| copier.statement(cursor)),
            (true, _) => Err(cursor.unexpected("the `box` that is to be verbatim")),
            (false, next) => {
                if may_ask_for_verbatim(line) && !self.seals.is_shallow {
                    self.seals.awaits_a_box = next == "box";
                    self.seals.may_be_anywhere |= next != "box";
                }
                Ok(())
            }
        }
    }

    /// Adds the pair of `#pragma braket unitary(...) q[0], q[2]`, if `line` is such a gate.
    fn note_matrix_gate(&mut self, line: &str) {
        let is_gate = words(line).nth(2) == Some("unitary");
        let Some((_, operands)) = line.rsplit_once(')').filter(|_| is_gate) else {
            return;
        };
        let qubits = self.registers.totals()[0];
        let operand = |text: &str| match text.trim().strip_prefix('$') {
            // A pragma does not widen the file.
            Some(number) => number
                .parse()
                .ok()
                .filter(|&it| it < qubits)
                .map(Operand::Wire),
            None => {
                let mut cursor = Cursor::new(text);
                cursor.version = Version::Three;
                self.registers.fixed_operand(&mut cursor)
            }
        };
        let operands: Option<Vec<_>> = operands.split(',').map(operand).collect();
        let wires = operands.map(|it| Vec::from_iter(it.iter().flat_map(Operand::wires).take(3)));
        match wires.as_deref() {
            Some([_]) => {}
            Some(&[a, b]) if a != b && a.max(b) < qubits && self.parameters.is_none() => {
                self.pairs.pairs.known.insert((a, b));
            }
            _ => self.pairs.pairs.has_unknown = true,
        }
    }

    fn touch_everything(&mut self) {
        let everything = self.registers.everything();
        self.touch_global_wires(everything);
    }

    /// Adds wires of the file. In the body of a subroutine, they may be any of its own qubits.
    fn touch_global_wires(&mut self, operands: impl IntoIterator<Item = Operand>) {
        match self.bodies.formals {
            Some(_) => self.bodies.hold_all_wires(),
            None => self.copy.operands.extend(operands),
        }
    }
}
