//! Which gate each name stands for, and the reading of definitions.

use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};

use super::definition::{Body, Call, Definition};
use super::expression::{Names, arguments};
use super::lexer::{Cursor, Token};
use super::limits::MAX_NESTING;
use super::{Result, Version};
use crate::real::{Atom, Real};

/// The gates defined so far, over those of an outer scope.
#[derive(Default)]
pub(super) struct Scope<'a> {
    outer: Option<&'a Scope<'a>>,
    gates: FxHashMap<&'a str, Arc<Definition>>,
}

impl<'a> Scope<'a> {
    pub fn inside(outer: &'a Scope<'a>) -> Self {
        Self {
            outer: Some(outer),
            gates: FxHashMap::default(),
        }
    }

    pub fn get(&self, name: &str) -> Option<&Arc<Definition>> {
        self.gates.get(name).or_else(|| self.outer?.get(name))
    }

    pub fn insert(&mut self, name: &'a str, definition: Definition) -> Arc<Definition> {
        self.gates
            .entry(name)
            .insert_entry(Arc::new(definition))
            .get()
            .clone()
    }

    /// The number of gates defined in this scope itself.
    pub fn len(&self) -> usize {
        self.gates.len()
    }

    /// Forgets the gates whose names fail `keep`.
    pub fn retain(&mut self, keep: impl Fn(&str) -> bool) {
        self.gates.retain(|name, _| keep(name));
    }

    /// Reads a gate's name and arguments.
    pub fn head(&self, cursor: &mut Cursor, names: Names) -> Result<(Arc<Definition>, Vec<Real>)> {
        let name = cursor.expect(Token::Name, "a statement")?;
        let gate = self
            .get(name)
            .ok_or_else(|| cursor.error(unknown(name, cursor.version)))?;
        let arguments = arguments(cursor, names)?;
        if arguments.len() != gate.parameters {
            let (wanted, given) = (gate.parameters, arguments.len());
            return Err(cursor.error(format!("`{name}` takes {wanted} angle(s), not {given}")));
        }
        Ok((gate.clone(), arguments))
    }

    /// Reads a `gate` or `opaque` statement, and returns the name with its definition.
    pub fn definition(&self, cursor: &mut Cursor<'a>) -> Result<(&'a str, Definition)> {
        let is_opaque = cursor.accept_word("opaque");
        if !is_opaque && !cursor.accept_word("gate") {
            return Err(cursor.unexpected("a gate definition"));
        }
        let name = cursor.expect(Token::Name, "a gate name")?;
        if self.gates.contains_key(name) || name == "barrier" {
            return Err(cursor.error(format!("the gate `{name}` is defined twice")));
        }
        let parameters =
            cursor.bracketed(|cursor| cursor.expect(Token::Name, "a parameter name"))?;
        let qubits = cursor.list(|cursor| cursor.expect(Token::Name, "a qubit name"))?;
        let (parameters, qubits) = (positions(cursor, parameters)?, positions(cursor, qubits)?);
        let body = match is_opaque {
            true => cursor.end_statement().map(|()| Body::Opaque)?,
            false => Body::Calls(self.body(cursor, &parameters, &qubits)?),
        };
        let definition = Definition::new(name, parameters.len(), qubits.len(), body);
        if definition.depth > MAX_NESTING {
            let cause = format!("`{name}` is over the limit of {MAX_NESTING} nested definitions");
            return Err(cursor.error(cause));
        }
        Ok((name, definition))
    }

    fn body(
        &self,
        cursor: &mut Cursor,
        parameters: &Positions,
        qubits: &Positions,
    ) -> Result<Vec<Call>> {
        let parameter = |name: &str| parameters.get(name).copied().map(Atom::Parameter);
        let qubit = |cursor: &mut Cursor| {
            let name = cursor.expect(Token::Name, "a qubit name")?;
            let unknown = || cursor.error(format!("`{name}` is not a qubit of this definition"));
            qubits.get(name).copied().ok_or_else(unknown)
        };
        cursor.expect(Token::OpenCurly, "`{`")?;
        let mut calls = Vec::new();
        while !cursor.accept(Token::CloseCurly) {
            let (target, arguments) = self.head(cursor, &parameter)?;
            let qubits = match target.body {
                Body::GlobalPhase => Vec::new(),
                _ => cursor.list(qubit)?,
            };
            if !matches!(target.body, Body::Barrier) {
                check_qubits(cursor, &target, &qubits)?;
            }
            cursor.end_statement()?;
            calls.push(Call {
                target,
                arguments,
                qubits,
            });
        }
        Ok(calls)
    }
}

type Positions<'a> = FxHashMap<&'a str, u32>;

fn positions<'a>(cursor: &Cursor, names: Vec<&'a str>) -> Result<Positions<'a>> {
    let mut positions = Positions::default();
    for (name, position) in names.into_iter().zip(0..) {
        if positions.insert(name, position).is_some() {
            return Err(cursor.error(format!("the name `{name}` is used twice")));
        }
    }
    Ok(positions)
}

/// Checks that `gate` is given as many qubits as it takes, all different.
#[inline]
pub(super) fn check_qubits(cursor: &Cursor, gate: &Definition, qubits: &[u32]) -> Result<()> {
    let (name, wanted, given) = (&gate.name, gate.qubits, qubits.len());
    if given != wanted {
        return Err(cursor.error(format!("`{name}` takes {wanted} qubit(s), not {given}")));
    }
    let distinct = match *qubits {
        [] | [_] => true,
        [a, b] => a != b,
        [a, b, c] => a != b && b != c && a != c,
        _ => qubits.iter().collect::<FxHashSet<_>>().len() == given,
    };
    if distinct {
        Ok(())
    } else {
        Err(cursor.error(format!("`{name}` is given one qubit twice")))
    }
}

fn unknown(name: &str, version: Version) -> String {
    let construct = match (name, version) {
        ("measure" | "reset" | "if", _) => return format!("`{name}` is not allowed in a gate"),
        (_, Version::Two) => None,
        ("ctrl" | "negctrl" | "inv" | "pow", _) => Some("gate modifier"),
        ("for" | "while" | "break" | "continue" | "switch" | "end", _) => Some("control flow"),
        ("def" | "extern" | "return", _) => Some("subroutine keyword"),
        ("cal" | "defcal" | "defcalgrammar", _) => Some("calibration keyword"),
        ("box" | "duration" | "stretch", _) => Some("timing keyword"),
        ("let", _) => Some("alias keyword"),
        (
            "bool" | "int" | "uint" | "float" | "angle" | "complex" | "array" | "const" | "output",
            _,
        ) => Some("classical declaration"),
        _ => None,
    };
    match construct {
        Some(construct) => format!("the {construct} `{name}` is not supported"),
        None => format!("unknown gate `{name}`"),
    }
}
