//! Finds the names for which a file that can be read can have no valid result.

use std::sync::Arc;

use regraft_circuit::real::Function;

use super::Reader;
use crate::basis::Basis;
use crate::definition::{Body, Definition, OWN_SUFFIX};
use crate::dialect::{Dialect, Preamble};
use crate::keywords::is_built_in;
use crate::lexer::{Cursor, Token};
use crate::namespace::Role;
use crate::standard::STANDARD;
use crate::version::{Version, function_named, is_included};
use crate::words::is_among;

const KEYWORDS_2: &str = "OPENQASM include qreg creg gate opaque measure reset barrier if";
const KEYWORDS_3: &str = "OPENQASM include defcalgrammar def cal defcal gate extern box let break \
    continue if else end return for while in switch case default nop pragma input output const \
    readonly mutable qreg qubit creg bool bit int uint float angle complex array void duration \
    stretch inv pow ctrl negctrl durationof delay reset measure barrier true false im";

/// The gate for an idle qubit, and those that lowering leaves as fences if the library lacks them.
const ALWAYS_NEEDED: [&str; 5] = ["id", "h", "x", "rz", "cx"];

/// The offset of a declaration, and what is wrong with its name.
pub(super) type Clash = (usize, String);

/// Whether a result in `dialect` may have `name` for a gate that lowering to `gates` has made.
pub(super) fn lowers_to(gates: &Basis, name: &str, dialect: Dialect) -> bool {
    let library = gates.kinds().map(|kind| gates.name(kind));
    (library.chain(ALWAYS_NEEDED)).any(|own| dialect.spelling(own) == name)
}

impl Reader<'_> {
    /// The first clash of a file in `dialect`, whose result needs the gates `defined`.
    pub(super) fn first_clash(
        &self,
        cursor: &Cursor,
        (dialect, preamble): (Dialect, Preamble),
        defined: &[Arc<Definition>],
    ) -> Option<Clash> {
        let version = cursor.version;
        let library = || self.gate_set.kinds().map(|kind| self.gate_set.name(kind));
        let is_spelt = |name| {
            lowers_to(self.gate_set, name, Dialect::Standard)
                || lowers_to(self.gate_set, name, dialect)
        };
        let defined = defined.iter().map(|gate| (gate.name.as_str(), gate));
        let defined = rustc_hash::FxHashMap::from_iter(defined);
        let is_in_include = |name: &str| match dialect {
            Dialect::Braket => name == "U",
            _ if preamble == Preamble::BuiltIn => is_among("U CX id", name),
            _ => is_included(name, version),
        };
        let gate_can_yield = |name: &str| {
            let other = [name, OWN_SUFFIX].concat();
            preamble == Preamble::BuiltIn
                && preamble.body(name, version).is_some()
                && is_included(name, version)
                && !has_token(cursor.clone(), usize::MAX, |word, _| word == other)
        };
        let taken = |name: &str| {
            format!("`{name}` is also a gate that the result needs: give it another name")
        };
        // A file that calls gates which it neither defines nor includes means the standard include.
        let has_include = self.has_include || self.scope.needs_outer_gates(version);

        let values = self.namespace.globals().filter_map(|(name, role, offset)| {
            let is_function = function_named(name).is_some_and(|it| {
                version.spelling(it) == name
                    && it != Function::Abs
                    && (matches!(role, Role::Subroutine) || may_need(cursor.clone(), it))
            });
            let is_called = is_spelt(name) || defined.contains_key(name);
            let is_needed = is_in_include(name) || is_called;
            // Braket and pytket keep gates apart from values, and so does any reader of a file that
            // has such a clash itself.
            let is_tolerated = || {
                dialect == Dialect::Braket
                    || dialect.is_quantinuums()
                    || has_include && is_in_include(name)
                    || self.scope.defines(name)
                    || gate_can_yield(name)
                    || defined.contains_key(name) && is_called_as_a_gate(cursor.clone(), name)
            };
            let cause = if version == Version::Three && is_among(KEYWORDS_3, name) {
                format!("`{name}` is a keyword, and cannot be declared")
            } else if version == Version::Three
                && (is_function || is_among("pi π tau τ euler ℇ", name))
            {
                format!("`{name}` is built in, and cannot be declared again")
            } else if version == Version::Three
                && !matches!(role, Role::Subroutine)
                && is_built_in(name)
                && dialect.gates().get(name).is_none()
                && is_called_before(cursor.clone(), name, offset)
            {
                format!("`{name}` is declared after it is called as a built-in function")
            } else if is_called && matches!(role, Role::Subroutine) || is_needed && !is_tolerated()
            {
                taken(name)
            } else {
                return None;
            };
            Some((offset, cause))
        });
        let gates = self.own_gates.iter().filter_map(|(offset, name, gate)| {
            let keywords = match version {
                Version::Two => KEYWORDS_2,
                Version::Three => KEYWORDS_3,
            };
            let is_kept = (defined.get(gate.name.as_str())).is_some_and(|it| Arc::ptr_eq(it, gate));
            // An opaque gate cannot be renamed, since its name is all that it has.
            let is_renamed_opaque = matches!(gate.body, Body::Opaque) && gate.name != *name;
            let has_second_spelling =
                |own| dialect.spelling(own) == *name && dialect.second_spelling(own).is_some();
            let hides_a_library_gate = *name == "gphase"
                || STANDARD.get(name).is_none()
                    && gate.name == *name
                    && is_spelt(name)
                    && !library().any(has_second_spelling);
            let cause = if is_among(keywords, name) {
                format!("`{name}` is a keyword, and cannot be a gate")
            } else if is_kept && (is_renamed_opaque || hides_a_library_gate) {
                taken(name)
            } else {
                return None;
            };
            Some((*offset, cause))
        });
        let hiding = (self.namespace.loose_hidings().next())
            .filter(|_| dialect == Dialect::Braket)
            .map(|it| disputed(it.offset, it.name));
        let phase = (dialect == Dialect::Braket).then(|| self.first_controlled_phase(cursor));
        (values.chain(gates).chain(hiding).chain(phase.flatten())).min()
    }

    /// The first control on a gate of the file that has a `gphase`. Braket leaves that phase
    /// uncontrolled, so it would run the input and its result as different circuits.
    fn first_controlled_phase(&self, cursor: &Cursor) -> Option<Clash> {
        let (start, ..) = self.own_gates.iter().find(|(.., gate)| gate.has_gphase)?;
        let (mut cursor, mut is_controlled) = (cursor.clone(), false);
        cursor.go_back_to(*start);
        while cursor.peek() != Token::End {
            let (word, name) = (cursor.take(), cursor.text());
            let has_phase = || self.scope.get(name).is_some_and(|it| it.has_gphase);
            match word {
                "ctrl" | "negctrl" => is_controlled = true,
                ";" => is_controlled = false,
                "@" if is_controlled && self.scope.defines(name) && has_phase() => {
                    let cause = format!(
                        "`{name}` has a `gphase`, which Braket alone would leave without the \
                         control: take it out of the gate, or include stdgates.inc"
                    );
                    return Some((cursor.start(), cause));
                }
                _ => {}
            }
        }
        None
    }

    /// The first name for which Braket gives the file of `cursor` another meaning than other readers.
    pub(super) fn first_dispute(&self, cursor: &Cursor) -> Option<Clash> {
        let mut hidings = self.namespace.loose_hidings().peekable();
        let mut last_uses = rustc_hash::FxHashMap::default();
        let mut cursor = cursor.clone();
        if let Some(first) = hidings.peek() {
            cursor.go_back_to(first.offset);
        }
        while cursor.peek() != Token::End {
            let offset = cursor.start();
            last_uses.insert(cursor.take(), offset);
        }
        let hiding = hidings.find(|it| last_uses.get(it.name) >= Some(&it.statement_end));
        let first = self.disputed_name.or(hiding.map(|it| (it.offset, it.name)));
        first.map(|(offset, name)| disputed(offset, name))
    }
}

fn disputed(offset: usize, name: &str) -> Clash {
    let cause = format!(
        "`{name}` hides another `{name}`, and Braket differs from other readers on which is meant: \
         give it another name"
    );
    (offset, cause)
}

/// Whether `is_it` holds for any token before `offset` in the file of `cursor`, and what follows it.
fn has_token(mut cursor: Cursor, offset: usize, is_it: impl Fn(&str, &Cursor) -> bool) -> bool {
    cursor.go_back_to(0);
    while cursor.start() < offset && cursor.peek() != Token::End {
        if is_it(cursor.take(), &cursor) {
            return true;
        }
    }
    false
}

/// Whether the file of `cursor` has `name` and a bracket anywhere before `offset`.
fn is_called_before(cursor: Cursor, name: &str, offset: usize) -> bool {
    has_token(cursor, offset, |word, next| {
        word == name && next.peek() == Token::OpenRound
    })
}

fn is_called_as_a_gate(cursor: Cursor, name: &str) -> bool {
    has_token(cursor, usize::MAX, |word, next| {
        word == name
            && matches!(
                next.peek(),
                Token::Name | Token::HardwareQubit | Token::OpenRound
            )
            && next.text() != "in"
    })
}

/// Whether a result may call `function`: the file does, or has a power that is written with it.
fn may_need(cursor: Cursor, function: Function) -> bool {
    let spells_powers = matches!(function, Function::Exp | Function::Ln | Function::Sqrt);
    has_token(cursor, usize::MAX, |word, next| match next.peek() {
        Token::DoubleStar => spells_powers,
        token => token == Token::OpenRound && function_named(word) == Some(function),
    })
}
