//! Reads the calls in a gate's body. A `for` loop is written out.
//!
//! ```text
//! gate g a { for int i in [1:2] { rz(i) a; h a; } }      rz(1) a; h a; rz(2) a; h a;
//! ```

use std::sync::atomic::Ordering::Relaxed;

use regraft_circuit::real::Atom;

use super::{Scope, check_qubits};
use crate::definition::{Body, Call};
use crate::error::Result;
use crate::expression::{Meaning, Names};
use crate::lexer::{Cursor, Token};
use crate::limits::MAX_LOOPED_BYTES;
use crate::spelling::{Positions, Spelling};
use crate::verbatim::loops::{Values, range_of_type};
use crate::version::Version;

/// One definition's body, as far as it has been read.
pub(super) struct BodyReader<'r, 'a> {
    pub scope: &'r Scope<'r>,
    pub parameters: &'r Positions<'a>,
    pub qubits: &'r Positions<'a>,
    pub constants: Names<'r>,
    /// The variables of the open loops, outermost first, with their values in this turn.
    pub turns: Vec<(&'a str, i64)>,
    pub calls: Vec<Call>,
}

impl<'a> BodyReader<'_, 'a> {
    pub fn block(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        cursor.expect(Token::OpenCurly, "`{`")?;
        while !cursor.accept(Token::CloseCurly) {
            self.statement(cursor)?;
        }
        Ok(())
    }

    fn statement(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        match (cursor.text(), cursor.version) {
            ("for", Version::Three) if self.scope.get("for").is_none() => {
                cursor.nested(|cursor| self.for_loop(cursor))
            }
            _ => self.call(cursor),
        }
    }

    fn turn(&self, name: &str) -> Option<i64> {
        Some(self.turns.iter().rfind(|it| it.0 == name)?.1)
    }

    fn meaning(&self, name: &str) -> Meaning {
        match (self.turn(name), self.parameters.get(name)) {
            (Some(value), _) => Meaning::Number(value.into()),
            (None, Some(&position)) => Meaning::Number(Atom::Parameter(position).into()),
            (None, None) => (self.constants)(name),
        }
    }

    fn for_loop(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        cursor.take();
        let (range, mut variable) = (range_of_type(cursor.clone()), "");
        while !cursor.accept_word("in") && cursor.peek() != Token::End {
            variable = cursor.take();
        }
        let mut ahead = cursor.clone();
        let values = Values::read(&mut ahead, &|name| self.meaning(name));
        let Some(values) = values.filter(|it| range.is_some_and(|range| it.are_within(&range)))
        else {
            return Err(cursor.error("a loop in a gate must go through constant whole numbers"));
        };
        let start = ahead.start();
        // One with no turn is read too, to find its end and its mistakes.
        let (calls, turns) = (self.calls.len(), values.turns());
        for turn in 0..turns.max(1) {
            cursor.go_back_to(start);
            (self.turns).push((variable, if turns == 0 { 1 } else { values.at(turn) }));
            match cursor.peek() {
                Token::OpenCurly => self.block(cursor)?,
                _ => self.statement(cursor)?,
            }
            self.turns.pop();
            let bytes = cursor.taken() - start;
            if self.scope.looped_bytes.fetch_add(bytes, Relaxed) + bytes > MAX_LOOPED_BYTES {
                let limit = MAX_LOOPED_BYTES >> 20;
                let cause =
                    format!("written out, the loops in gates are over the limit of {limit} MiB");
                return Err(cursor.error(cause));
            }
        }
        if turns == 0 {
            self.calls.truncate(calls);
        }
        Ok(())
    }

    fn call(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        let qubit = |cursor: &mut Cursor| {
            let name = cursor.expect(Token::Name, "a qubit name")?;
            let unknown = || cursor.error(format!("`{name}` is not a qubit of this definition"));
            let position = self.qubits.get(name).filter(|_| self.turn(name).is_none());
            position.copied().ok_or_else(unknown)
        };
        let start = cursor.start();
        let (target, arguments) = self.scope.head(cursor, &|name| self.meaning(name))?;
        let spelling = match cursor.version {
            Version::Two => Spelling::default(),
            Version::Three => {
                Spelling::of_call(cursor.taken_since(start), self.parameters, &|it| {
                    self.turn(it)
                })
            }
        };
        let mut qubits = match cursor.peek() {
            Token::Semicolon if !matches!(target.body, Body::Barrier) => Vec::new(),
            _ => cursor.list(qubit)?,
        };
        if matches!(target.body, Body::GlobalPhase) {
            qubits.clear();
        }
        if !matches!(target.body, Body::Barrier) {
            check_qubits(cursor, &target, &qubits)?;
        }
        cursor.end_statement()?;
        self.calls.push(Call {
            target,
            arguments,
            spelling,
            qubits,
        });
        Ok(())
    }
}
