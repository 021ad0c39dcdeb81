//! Which gate each name stands for, and the reading of definitions.

mod body;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU64, AtomicUsize};

use regraft_circuit::real::Real;
use rustc_hash::{FxHashMap, FxHashSet};

use self::body::BodyReader;
use crate::definition::{Body, Call, Definition, Modifier, Origin, Wording};
use crate::error::Result;
use crate::expression::{Meaning, Names, arguments};
use crate::keywords::is_built_in;
use crate::lexer::{Cursor, Token};
use crate::limits::MAX_NESTING;
use crate::spelling::Positions;
use crate::version::Version;
use crate::words::is_among;

/// The gates defined so far, over those of an outer scope.
#[derive(Default)]
pub(crate) struct Scope<'a> {
    outer: Option<&'a Scope<'a>>,
    gates: FxHashMap<&'a str, Arc<Definition>>,
    /// Each [`Use`] of outer gates so far, as a bit.
    uses: AtomicU8,
    /// The standard gates among those, as bits at their positions.
    undefined: [AtomicU64; 2],
    /// The text of the loops in its gates, once for each turn.
    looped_bytes: AtomicUsize,
}

/// What a call of a gate that a file does not define says about the file's readers.
#[derive(Clone, Copy)]
enum Use {
    /// The gate is of the outer scope itself.
    Outer,
    /// It is from beyond that scope.
    Beyond,
    /// With no include, only a maker's reader knows it.
    Makers,
    /// It is not `CX`, which is part of OpenQASM 2 itself.
    NotCx,
    /// It is none of the [`BRAKET_STANDARD_NAMES`].
    NotBrakets,
}

/// The standard gates that Braket has built in.
pub(crate) const BRAKET_STANDARD_NAMES: [&str; 17] = [
    "U", "gphase", "h", "x", "y", "z", "s", "t", "rx", "ry", "rz", "cy", "cz", "swap", "iswap",
    "ecr", "cswap",
];

impl<'a> Scope<'a> {
    pub fn inside(outer: &'a Scope<'a>) -> Self {
        Self {
            outer: Some(outer),
            ..Self::default()
        }
    }

    pub fn move_inside(&mut self, outer: &'a Scope<'a>) {
        self.outer = Some(outer);
    }

    /// As [`Scope::get`], for a gate that the file calls.
    pub fn used(&self, name: &str) -> Option<&Arc<Definition>> {
        self.gates.get(name).or_else(|| {
            let outer = self.outer?;
            let (gate, place) = match outer.gates.get(name) {
                Some(gate) => (gate, Use::Outer),
                None => (outer.outer?.get(name)?, Use::Beyond),
            };
            if !matches!(name, "U" | "gphase" | "barrier") {
                self.note(place, true);
                self.note(Use::NotCx, name != "CX");
                self.note(Use::NotBrakets, !BRAKET_STANDARD_NAMES.contains(&name));
            }
            if let Some(position) = gate.standard() {
                self.note_undefined(1 << position);
            }
            self.note(
                Use::Makers,
                gate.origin == Origin::Maker || matches!(name, "iswap" | "ecr"),
            );
            Some(gate)
        })
    }

    fn note(&self, kind: Use, applies: bool) {
        if applies && !self.has(kind) {
            self.uses.fetch_or(1 << kind as u8, Relaxed);
        }
    }

    fn note_undefined(&self, gates: u128) {
        if gates & !self.undefined_gates() != 0 {
            self.undefined[0].fetch_or(gates as u64, Relaxed);
            self.undefined[1].fetch_or((gates >> 64) as u64, Relaxed);
        }
    }

    /// The standard gates that the file calls and does not define, as bits at their positions.
    pub fn undefined_gates(&self) -> u128 {
        let [low, high] = self
            .undefined
            .each_ref()
            .map(|it| u128::from(it.load(Relaxed)));
        high << 64 | low
    }

    /// The gates of this scope itself, in no order.
    pub fn definitions(&self) -> impl Iterator<Item = &Definition> {
        self.gates.values().map(|it| &**it)
    }

    #[inline]
    fn has(&self, kind: Use) -> bool {
        self.uses.load(Relaxed) >> kind as u8 & 1 == 1
    }

    /// Notes which outer gates another part of the file has called.
    pub fn join_uses(&self, part: &Scope) {
        self.uses.fetch_or(part.uses.load(Relaxed), Relaxed);
        self.note_undefined(part.undefined_gates());
    }

    /// Whether the file needs the outer scope, and nothing beyond it.
    pub fn needs_just_the_outer_scope(&self) -> bool {
        self.has(Use::Outer) && !self.has(Use::Beyond)
    }

    /// Whether the file calls any gate that it does not define, bar `U`, `gphase` and barriers.
    pub fn has_used_any_outer_gate(&self) -> bool {
        self.has(Use::Outer) || self.has(Use::Beyond)
    }

    /// The same, bar all that the language has in this `version`.
    pub fn needs_outer_gates(&self, version: Version) -> bool {
        match version {
            Version::Two => self.has(Use::NotCx),
            Version::Three => self.has_used_any_outer_gate(),
        }
    }

    /// Whether the file calls a gate that, with no include, only a maker's reader knows.
    pub fn has_used_a_makers_gate(&self) -> bool {
        self.has(Use::Makers)
    }

    /// Whether Braket has each gate that the file calls undefined, under its standard name.
    #[inline]
    pub fn has_used_only_brakets(&self) -> bool {
        !self.has(Use::NotBrakets)
    }

    /// Whether this scope itself has a gate called `name`.
    pub fn defines(&self, name: &str) -> bool {
        self.gates.contains_key(name)
    }

    /// Gives `gate` the name `name` here too.
    pub fn share(&mut self, name: &'a str, gate: &Arc<Definition>) {
        self.gates.insert(name, gate.clone());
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
        let name = cursor.text();
        if matches!(names(name), Meaning::Subroutine) {
            cursor.take();
            return Err(cursor.not_flat(format!("`{name}` is a subroutine, and not a gate")));
        }
        let Some(gate) = self.get(name) else {
            return self.modified_head(cursor, names);
        };
        cursor.take();
        let arguments = arguments(cursor, names)?;
        if arguments.len() != gate.parameters {
            let (wanted, given) = (gate.parameters, arguments.len());
            let cause = format!("`{name}` takes {wanted} angle(s), not {given}");
            return Err(match cursor.continues_an_assignment() {
                true => cursor.not_flat(cause),
                false => cursor.error(cause),
            });
        }
        if !cursor.continues_an_assignment() {
            self.used(name);
        }
        Ok((gate.clone(), arguments))
    }

    fn modified_head(
        &self,
        cursor: &mut Cursor,
        names: Names,
    ) -> Result<(Arc<Definition>, Vec<Real>)> {
        if cursor.version == Version::Three
            && let Some(modifier) = Modifier::read(cursor, names)?
        {
            let (target, arguments) = cursor.nested(|cursor| self.head(cursor, names))?;
            return Ok((modifier.apply(target), arguments));
        }
        let cause = match (cursor.peek(), cursor.text()) {
            (_, name @ ("measure" | "reset" | "if" | "for" | "while")) => {
                format!("`{name}` is not allowed in a gate")
            }
            (Token::Name, name) => format!("unknown gate `{name}`"),
            (Token::At | Token::OpenCurly | Token::Other, text) => {
                format!("expected a statement, found `{text}`")
            }
            _ => return Err(cursor.unexpected("a statement")),
        };
        cursor.take();
        Err(cursor.not_flat(cause))
    }

    /// Reads a `gate` or `opaque` statement, and returns the name with its definition.
    pub fn definition(
        &self,
        cursor: &mut Cursor<'a>,
        constants: Names,
    ) -> Result<(&'a str, Definition)> {
        let is_opaque = cursor.accept_word("opaque");
        if !is_opaque && !cursor.accept_word("gate") {
            return Err(cursor.unexpected("a gate definition"));
        }
        let name = cursor.expect(Token::Name, "a gate name")?;
        if self.gates.contains_key(name) || name == "barrier" {
            return Err(cursor.error(format!("the gate `{name}` is defined twice")));
        }
        let signature = cursor.clone();
        let parameters =
            cursor.bracketed(|cursor| cursor.expect(Token::Name, "a parameter name"))?;
        let qubits = match (cursor.peek(), cursor.version) {
            (Token::OpenCurly, Version::Three) => Vec::new(),
            _ => cursor.list(|cursor| cursor.expect(Token::Name, "a qubit name"))?,
        };
        let (parameters, qubits) = (positions(cursor, parameters)?, positions(cursor, qubits)?);
        let body = match is_opaque {
            true => cursor.end_statement().map(|()| Body::Opaque)?,
            false => match self.body(cursor, &parameters, &qubits, constants) {
                Ok(calls) => Body::Calls(calls),
                Err(error) if cursor.version == Version::Three && cursor.was_not_flat() => {
                    let failed_at = cursor.clone();
                    *cursor = signature;
                    let is_own =
                        |name: &str| parameters.contains_key(name) || qubits.contains_key(name);
                    (self.copied_body(cursor, &is_own, constants))
                        .ok_or_else(|| failed_at.locate(error))?
                }
                Err(error) => return Err(error),
            },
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
        cursor: &mut Cursor<'a>,
        parameters: &Positions<'a>,
        qubits: &Positions<'a>,
        constants: Names,
    ) -> Result<Vec<Call>> {
        let mut reader = BodyReader {
            scope: self,
            parameters,
            qubits,
            constants,
            turns: Vec::new(),
            calls: Vec::new(),
        };
        reader.block(cursor).map(|()| reader.calls)
    }

    /// Copies a definition from its parameters on, if it has only calls of gates, with arguments made
    /// of its own names, of constants and of what is built in.
    fn copied_body(
        &self,
        cursor: &mut Cursor,
        is_own: &dyn Fn(&str) -> bool,
        constants: Names,
    ) -> Option<Body> {
        let (mut text, mut gates, mut wants_a_gate) = (String::new(), Vec::new(), false);
        let mut is_modified = false;
        loop {
            let (token, mut word) = (cursor.peek(), cursor.text());
            match token {
                Token::End | Token::Unknown | Token::HardwareQubit | Token::Assign => return None,
                Token::CloseCurly if !wants_a_gate => return None,
                Token::Name if wants_a_gate && is_among("ctrl negctrl inv pow", word) => {
                    is_modified = true;
                }
                Token::Name if wants_a_gate => {
                    let is_hidden = matches!(constants(word), Meaning::Subroutine);
                    let gate = self.used(word).filter(|_| !is_hidden)?;
                    word = &gate.worded(Wording::Own).name;
                    gates.push(Modifier::mark(gate, std::mem::take(&mut is_modified)));
                }
                Token::Name if !is_own(word) => match constants(word) {
                    Meaning::Number(_) | Meaning::Rounded => {}
                    Meaning::Undeclared if is_built_in(word) => {}
                    _ => return None,
                },
                _ => {}
            }
            wants_a_gate = matches!(token, Token::OpenCurly | Token::Semicolon | Token::At);
            if cursor.start() > cursor.taken() {
                text.push(' ');
            }
            text.push_str(word);
            cursor.take();
            if token == Token::CloseCurly {
                return Some(Body::Copied(text, gates));
            }
        }
    }
}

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
pub(crate) fn check_qubits(cursor: &Cursor, gate: &Definition, qubits: &[u32]) -> Result<()> {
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
