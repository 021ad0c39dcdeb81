//! Which of a circuit's fences measure or reset their qubits.

use crate::Op;
use crate::fence::statement_at;

/// A kept statement, and what it may do to its qubits. A condition or a loop that holds
/// a measurement counts as one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Effect {
    /// The statement's number.
    pub statement: usize,
    /// Whether it may measure.
    pub measures: bool,
    /// Whether it may reset.
    pub resets: bool,
    /// Whether it is a barrier.
    pub is_barrier: bool,
    /// Whether it has a block or calls a subroutine, and so may treat each of its qubits in another way.
    pub is_compound: bool,
    /// The body that follows it, if one does. That has all gates on its wires, up to the statement that `ends` it.
    pub begins: Option<BodyKind>,
    /// Whether it follows a body.
    pub ends: bool,
    /// Whether it stands inside one.
    pub is_in_a_body: bool,
}

/// When the gates of a body run.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum BodyKind {
    /// Where they stand, if at all.
    Once,
    /// There, and perhaps again and again.
    Loop,
    /// At each call, on the qubits of that.
    Subroutine,
}

/// The [`Effect`] of each statement, by its number.
#[derive(Debug, Clone, Default)]
pub struct Effects(pub Vec<Effect>);

impl Effects {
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
        self.0.get(statement_at(op)?).copied()
    }
}
