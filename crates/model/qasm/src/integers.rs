//! Finds where it matters that a gate's argument is an integer.
//!
//! By the specification a parameter is a real number, and lowering takes it so. But Braket passes an
//! integer on as an integer, divides it with rounding, and takes `%` of nothing else. So this follows
//! the types of arguments through the text of a file's own gates, down to each *operation* that would
//! give something else for a float of the same value.

pub(crate) mod files;
mod typing;

use std::sync::Arc;

use rustc_hash::FxHashMap;

use self::typing::{Type, Types, Typing};
use crate::definition::{Body, Definition};
use crate::dialect::Dialect;
use crate::expression::Meaning;
use crate::lexer::{Cursor, Token};
use crate::namespace::Namespace;
use crate::spelling::Positions;

/// The most calls with different types or values that are followed from one statement.
const MAX_CALLS: usize = 100_000;

/// Which integers may have been floats in another text, or the reverse.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Suspects {
    /// Those that lowering would write as floats.
    Lowered,
    /// Only those of them that reach an operation in a copied gate.
    LoweredIntoCopies,
    /// Every argument.
    All,
}

/// One of a file's own gates.
struct Gate<'a> {
    /// The variables of its loops follow.
    parameters: Positions<'a>,
    body: Cursor<'a>,
    is_copied: bool,
}

/// What a statement does that depends on a type.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Finding {
    /// The shape of an argument that has an operation on a suspect.
    Operation(String),
    /// A call of a gate that has the findings with this number.
    Call(usize),
    /// A call that is past the limit.
    Unknown,
}

/// Each finding with the number of its statement.
type Findings = Vec<(usize, Finding)>;

/// Numbers for the findings of gates, which are equal if those are.
type Numbers = FxHashMap<Findings, usize>;

/// A file's own gates so far, and what is known of their calls.
#[derive(Default)]
pub(crate) struct OwnGates<'a> {
    /// With their positions. A gate calls only those before it.
    gates: FxHashMap<&'a str, (usize, Arc<Gate<'a>>)>,
    known: FxHashMap<(usize, Vec<Type>), Option<Finding>>,
    numbers: Numbers,
    calls_left: usize,
}

impl<'a> OwnGates<'a> {
    /// Adds the gate whose name is at `cursor`.
    pub fn define(&mut self, mut cursor: Cursor<'a>, is_copied: bool) {
        let name = cursor.take();
        let names = cursor.bracketed(|cursor| Ok(cursor.take()));
        while !matches!(cursor.peek(), Token::OpenCurly | Token::End) {
            cursor.take();
        }
        let (mut names, mut ahead) = (names.unwrap_or_default(), cursor.clone());
        while ahead.peek() != Token::End {
            let name = ahead.take();
            names.extend((ahead.text() == "in" && !names.contains(&name)).then_some(name));
        }
        let gate = Gate {
            parameters: names.into_iter().zip(0..).collect(),
            body: cursor,
            is_copied,
        };
        self.gates.insert(name, (self.gates.len(), Arc::new(gate)));
    }

    /// Whether `statement` leads to an operation on one of the `suspects`.
    pub fn has_operation(&mut self, statement: &str, suspects: Suspects, types: Types) -> bool {
        !self.gates.is_empty() && !self.findings(statement, suspects, types).is_empty()
    }

    fn findings(&mut self, statement: &str, suspects: Suspects, types: Types) -> Findings {
        if self.known.len() > MAX_CALLS {
            self.known.clear();
        }
        self.calls_left = MAX_CALLS;
        self.walk(
            Cursor::new(statement),
            (None, true),
            Typing::new(types),
            suspects,
        )
    }

    /// Goes through the calls at `cursor`, which are `inside` a gate or in a statement.
    fn walk(
        &mut self,
        mut cursor: Cursor,
        (inside, is_rewritten): (Option<(usize, &Gate)>, bool),
        mut typing: Typing,
        suspects: Suspects,
    ) -> Findings {
        let counts = inside
            .is_some_and(|(_, gate)| gate.is_copied || suspects != Suspects::LoweredIntoCopies);
        let (mut findings, mut statement) = (Vec::new(), 0);
        loop {
            let (token, name) = (cursor.peek(), cursor.take());
            match token {
                Token::End => return findings,
                Token::Semicolon => statement += 1,
                _ => {}
            }
            let is_call = matches!(
                cursor.peek(),
                Token::OpenRound | Token::Name | Token::HardwareQubit | Token::End
            );
            let called = (self.gates.get(name).cloned())
                .filter(|(position, _)| inside.is_none_or(|(own, _)| *position < own));
            if token != Token::Name || !is_call || called.is_none() && inside.is_none() {
                continue;
            }
            let mut arguments = Vec::new();
            for (argument, operation) in typing.arguments(&mut cursor) {
                let operation = operation.filter(|_| counts);
                findings.extend(operation.map(|shape| (statement, Finding::Operation(shape))));
                arguments.push(argument.suspected_if(is_rewritten));
            }
            let inner = called.and_then(|it| self.call(it, arguments, suspects, typing.types));
            findings.extend(inner.map(|finding| (statement, finding)));
        }
    }

    fn call(
        &mut self,
        (position, gate): (usize, Arc<Gate<'a>>),
        arguments: Vec<Type>,
        suspects: Suspects,
        types: Types,
    ) -> Option<Finding> {
        let key = (position, arguments);
        if let Some(known) = self.known.get(&key) {
            return known.clone();
        } else if self.calls_left == 0 {
            return Some(Finding::Unknown);
        }
        self.calls_left -= 1;
        let is_rewritten = !gate.is_copied || suspects == Suspects::All;
        let mut given = key.1.clone();
        given.resize(gate.parameters.len().max(given.len()), Type::integer(None));
        let typing = Typing::new(types).given(&gate.parameters, &given);
        let place = (Some((position, &*gate)), is_rewritten);
        let findings = self.walk(gate.body.clone(), place, typing, suspects);
        if findings.iter().any(|(_, it)| *it == Finding::Unknown) {
            return Some(Finding::Unknown);
        }
        let next = self.numbers.len();
        let finding = (!findings.is_empty())
            .then(|| Finding::Call(*self.numbers.entry(findings).or_insert(next)));
        self.known.insert(key, finding.clone());
        finding
    }
}

/// The type of a name that has this `meaning`.
pub(crate) fn type_of(meaning: Meaning) -> Option<Type> {
    match meaning {
        Meaning::Undeclared => None,
        Meaning::Number(value) if !value.is_integer => Some(Type::Float),
        Meaning::Number(value) => Some(Type::integer(value.real.as_whole())),
        _ => Some(Type::integer(None)),
    }
}

/// What a reader knows of integers.
pub(crate) struct Integers<'a> {
    pub gates: OwnGates<'a>,
    /// Whether a file with no include is taken for Braket's, whose every gate keeps them.
    pub may_be_brakets: bool,
    pub has_copied_gate: bool,
    pub has_copied_for_braket: bool,
}

impl<'a> Integers<'a> {
    /// Whether lowering the calls in `text`, of a file in `dialect`, would lose what an integer argument does.
    pub fn are_lost(&mut self, text: &str, dialect: Dialect, namespace: &Namespace) -> bool {
        let is_brakets = self.may_be_brakets && dialect == Dialect::Braket;
        let suspects = if is_brakets {
            Suspects::Lowered
        } else if self.has_copied_gate {
            Suspects::LoweredIntoCopies
        } else {
            return false;
        };
        let types = &|name: &str| type_of(namespace.meaning(name));
        let are_lost = self.gates.has_operation(text, suspects, types);
        self.has_copied_for_braket |= is_brakets && are_lost;
        are_lost
    }

    pub fn new(may_be_brakets: bool) -> Self {
        Self {
            gates: OwnGates::default(),
            may_be_brakets,
            has_copied_gate: false,
            has_copied_for_braket: false,
        }
    }

    pub fn for_another_reading(&self) -> Self {
        Self::new(self.may_be_brakets)
    }

    /// Adds the `gate` that has been read from `source`.
    pub fn define(&mut self, source: &'a str, gate: &Definition) {
        let (mut cursor, is_copied) = (Cursor::new(source), matches!(gate.body, Body::Copied(..)));
        cursor.take();
        self.gates.define(cursor, is_copied);
        self.has_copied_gate |= is_copied;
    }
}
