//! Which of a file's kept statements measure or reset their qubits.

use super::fences::statement_number;
use super::frame::Frame;
use super::words;
use crate::{Kind, Op};

/// A kept statement, and what it may do to its qubits. That goes by the words in its text, so a
/// condition or a loop that holds a measurement counts as one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Effect {
    /// The statement's number in its frame.
    pub statement: usize,
    /// Whether it has the word `measure`.
    pub measures: bool,
    /// Whether it has the word `reset`.
    pub resets: bool,
}

/// The [`Effect`] of each statement of a frame.
#[derive(Debug, Clone)]
pub struct Effects(Vec<Effect>);

impl Effects {
    /// Those of `frame`.
    pub fn of(frame: &Frame) -> Self {
        let effect = |(statement, text): (usize, &String)| Effect {
            statement,
            measures: words(text).any(|word| word == "measure"),
            resets: words(text).any(|word| word == "reset"),
        };
        let statements = frame.texts.statements.iter().enumerate();
        Self(statements.map(effect).collect())
    }

    /// The number of distinct statements.
    pub fn statements(&self) -> usize {
        self.0.len()
    }

    /// Whether any statement measures.
    pub fn has_measurements(&self) -> bool {
        self.0.iter().any(|it| it.measures)
    }

    /// That of the statement which is written at `op`. Of a fence's gates, only one has a statement.
    #[inline]
    pub fn at(&self, op: &Op) -> Option<Effect> {
        let number = (op.kind == Kind::FENCE).then(|| statement_number(op))??;
        self.0.get(number).copied()
    }
}
