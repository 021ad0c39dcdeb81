//! Reads what a file declares: includes, gates, registers, aliases, parameters and constants.

use std::sync::Arc;

use regraft_circuit::real::{Atom, Real};

use super::{Aliasing, Reader};
use crate::definition::{Body, Definition, OWN_SUFFIX, Wording};
use crate::dialect::{Dialect, QIBO_SIGNATURE};
use crate::equivalence::phase_over;
use crate::era::Era;
use crate::error::Result;
use crate::expression::{Meaning, Value, expression, is_built_in_constant, whole_number};
use crate::lexer::{Cursor, Token};
use crate::namespace::Role;
use crate::registers::Holds;
use crate::shallow;
use crate::standard::STANDARD;
use crate::version::{Version, is_included};

/// As [`OWN_SUFFIX`], for a gate that no include has, and that the file defines with another phase after it has
/// called the standard one.
const LATER_SUFFIX: &str = "_redefined";
/// Ends the name of a [nameless](Reader::nameless) gate. No file can have it.
const NAMELESS_SUFFIX: &str = "'";

impl<'a> Reader<'a> {
    /// The next that would take fewer of the gates so far for standard ones.
    pub fn stricter_aliasing(&self) -> Option<Aliasing> {
        let hides_a_phase = self.own_gates.iter().any(|(.., gate)| gate.hides_a_phase);
        match self.aliasing {
            // If a result's renamed gates will not be taken so, those of its input must not be.
            Aliasing::WithRenamed if self.has_undone_a_renaming => Some(Aliasing::Unrenamed),
            Aliasing::Exact => None,
            _ => hides_a_phase.then_some(Aliasing::Exact),
        }
    }

    pub fn include(&mut self, cursor: &mut Cursor) -> Result<()> {
        cursor.take();
        let quoted = cursor.expect(Token::Quoted, "a file name in quotes")?;
        let dialect = Dialect::including(&quoted[1..quoted.len() - 1], cursor.version);
        let dialect = dialect.ok_or_else(|| {
            cursor.error(format!(
                "including {quoted} is not supported: put its definitions in this file"
            ))
        })?;
        let is_first = !std::mem::replace(&mut self.has_include, true);
        let is_qibos = is_first
            && (dialect, cursor.version) == (Dialect::Standard, Version::Two)
            && (cursor.taken_since(0).lines())
                .map(|it| it.trim_start_matches(shallow::MARK).trim_start())
                .any(|it| it.starts_with(QIBO_SIGNATURE));
        if matches!(self.dialect, Dialect::Standard | Dialect::Braket)
            || self.dialect == Dialect::Qibo && dialect.is_quantinuums()
        {
            let own = if is_qibos { Dialect::Qibo } else { dialect };
            self.dialect = if cursor.era >= Era::Third {
                own
            } else {
                dialect
            };
            self.scope.move_inside(own.gates());
            self.forget_recent_calls();
        }
        cursor.end_statement()
    }

    pub fn define(&mut self, cursor: &mut Cursor<'a>, annotations: &str) -> Result<()> {
        let (start, version) = (cursor.start(), cursor.version);
        self.note_hidden_constant(cursor.clone());
        let constant = |name: &str| match self.namespace.meaning(name) {
            Meaning::Number(value) if !value.is_constant() => Meaning::Other,
            meaning => meaning,
        };
        let (name, mut definition) = self.scope.definition(cursor, &constant)?;
        definition.annotations = annotations.to_owned();
        let source = cursor.taken_since(start);
        if version == Version::Three {
            self.integers.define(source, &definition);
        }
        definition.is_plain = source.contains("qubit_0")
            && (definition.text(version, Wording::Own)).is_ok_and(|text| text == source);
        if self.namespace.is_subroutine(name) {
            return Err(cursor.error_at(start, format!("the name `{name}` is declared twice")));
        }
        // Braket looks its own gates up when they run, so this one would replace them in earlier text.
        if self.dialect == Dialect::Braket
            && (self.scope.get(name)).is_some_and(|gate| self.has_kept_a_call_of(gate))
        {
            self.disputed_name.get_or_insert((start, name));
        }
        self.opened.has_redefined_a_gate |=
            !self.opened.formals.is_empty() && self.scope.get(name).is_some();
        self.forget_calls_with(name);
        self.has_bits_named_as_a_gate |= self.registers.holds(name) == Some(Holds::Bits);
        let mut written = Arc::new(definition);
        let renamed = name.strip_suffix(OWN_SUFFIX);
        let later = (name.strip_suffix(LATER_SUFFIX)).filter(|it| !is_included(it, version));
        let plain = renamed.filter(|it| is_included(it, version)).or(later);
        let is_early = cursor.era == Era::First;
        let plain = plain.filter(|_| self.aliasing == Aliasing::WithRenamed && !is_early);
        let standard = STANDARD.get(plain.unwrap_or(name));
        let (mut has_own_pairs, mut twin) = (false, None);
        let phase = standard.and_then(|standard| {
            let phase = phase_of_alias(&written, standard, version)?;
            // The file may have spelt the gate for a device that lacks the standard one's pairs.
            has_own_pairs = !is_early
                && self.gate_set.kind(&standard.name).is_none()
                && (written.pairs_in(Wording::Standard)).lack_one_of(standard.pairs());
            if self.would_spoil_in_braket(&written, standard) {
                return None;
            }
            let is_exact =
                phase.is_zero() && written.has_disputed_phase == standard.has_disputed_phase;
            if has_own_pairs {
                twin = (is_exact && plain.is_none()).then(|| standard.clone());
                return None;
            }
            // A gate that a result would not have renamed has the name that its author gave it.
            let is_authors = phase.is_zero()
                && (renamed.is_some()
                    || later.is_some()
                        && written.has_disputed_phase == standard.has_disputed_phase);
            (!is_authors && (is_exact || self.aliasing != Aliasing::Exact)).then_some(phase)
        });
        self.has_undone_a_renaming |= plain.is_some() && phase.is_some();
        let is_for_a_device = !is_early
            && phase.is_some()
            && standard.is_some_and(|it| written.pairs().lack_one_of(it.pairs()));
        // The result must be able to name both this gate and the standard one, if they differ.
        let is_in_the_way = match &phase {
            Some(phase) => {
                is_included(name, version) && !phase.is_zero() || is_for_a_device && plain.is_none()
            }
            None => {
                is_included(name, version)
                    || self.gate_set.kind(name).is_some()
                    || has_own_pairs && plain.is_none()
                    || self.would_hide_in_braket(name)
            }
        };
        let would_change_earlier_calls = standard.zip(phase.as_ref()).is_some_and(|(it, phase)| {
            let is_called_here =
                |call: &Arc<_>| Arc::ptr_eq(Definition::without_modifiers(call), it);
            it.name == name
                && (!phase.is_zero() || written.has_disputed_phase != it.has_disputed_phase)
                && !is_included(name, version)
                && (self.has_kept_a_call_of(it)
                    || written.dependencies().into_iter().any(is_called_here))
        });
        let own = Arc::get_mut(&mut written).expect("nothing has called it yet");
        (own.twin, own.is_for_a_device) = (twin, is_for_a_device);
        let own_name = &mut own.name;
        if self.nameless.binary_search(&start).is_ok() {
            own_name.push_str(NAMELESS_SUFFIX);
        } else if is_in_the_way {
            own_name.push_str(OWN_SUFFIX);
        } else if would_change_earlier_calls {
            own_name.push_str(LATER_SUFFIX);
        }
        own.is_displaced = self.written_names.contains(own_name);
        while !self.written_names.insert(own_name.clone()) {
            own_name.push_str(OWN_SUFFIX);
        }
        let phase = phase.filter(|_| self.aliasing != Aliasing::Unrenamed || own_name == name);
        let gate = match standard.zip(phase) {
            Some((standard, phase)) => Arc::new(Definition::alias(standard, phase, &written)),
            None => written,
        };
        self.scope.share(name, &gate);
        self.own_gates.push((start, name, gate));
        Ok(())
    }

    /// Whether a definition or a kept statement so far calls `gate`.
    fn has_kept_a_call_of(&self, gate: &Arc<Definition>) -> bool {
        let in_definitions = self.own_gates.iter().flat_map(|(.., own)| match &own.body {
            Body::Alias { written, .. } => written.dependencies(),
            _ => own.dependencies(),
        });
        (in_definitions.chain(&self.lowered.fences.named))
            .any(|called| Arc::ptr_eq(called.without_modifiers(), gate))
    }

    /// Notes a parameter of the definition at `cursor` that has the name of a built-in constant.
    fn note_hidden_constant(&mut self, mut cursor: Cursor<'a>) {
        cursor.take();
        cursor.take();
        let _ = cursor.bracketed(|cursor| {
            if is_built_in_constant(cursor.text(), cursor.version) {
                self.disputed_name
                    .get_or_insert((cursor.start(), cursor.text()));
            }
            cursor.expect(Token::Name, "a name")
        });
    }

    /// Reads a register. If it is given a value, that is left to be read as an assignment.
    pub fn register(&mut self, cursor: &mut Cursor<'a>, annotations: &str) -> Result<()> {
        let keyword = cursor.take();
        let holds = match keyword.starts_with('q') {
            true => Holds::Qubits,
            false => Holds::Bits,
        };
        let mut size = match keyword.ends_with("reg") {
            true => None,
            false => self.size(cursor)?,
        };
        let at_name = cursor.clone();
        let name = cursor.expect(Token::Name, "a register name")?;
        if keyword.ends_with("reg") {
            size = self.size(cursor)?;
            if size.is_none() && cursor.version == Version::Two {
                return Err(cursor.unexpected("a size, such as `[4]`"));
            }
        }
        self.namespace.declare(&at_name, Role::Wires)?;
        self.has_bits_named_as_a_gate |= holds == Holds::Bits && self.scope.get(name).is_some();
        self.forget_calls_with(name);
        self.has_hidden_register |= self.namespace.has_been_local(name);
        let has_value = cursor.peek() == Token::Assign && keyword == "bit";
        match has_value {
            true => *cursor = at_name,
            false => cursor.end_statement()?,
        }
        self.registers.declare(cursor, name, holds, size)?;
        if holds == Holds::Bits && cursor.version == Version::Three {
            if self.places_bits(cursor) {
                return self.place_bits(cursor, (name, has_value), annotations);
            }
            self.note_plain_bits(name, annotations);
        }
        self.split
            .initialised
            .extend(has_value.then(|| name.to_owned()));
        if !annotations.is_empty() {
            self.annotations
                .push((name.to_owned(), annotations.to_owned()));
        }
        Ok(())
    }

    /// Reads `[n]` if it is next.
    fn size(&self, cursor: &mut Cursor) -> Result<Option<u64>> {
        if let Some(size) = cursor.plain_index() {
            return Ok(Some(size as u64));
        }
        if !cursor.accept(Token::OpenSquare) {
            return Ok(None);
        }
        let size = whole_number(cursor, &|name| self.namespace.meaning(name))?;
        cursor.expect(Token::CloseSquare, "`]`")?;
        let size = u64::try_from(size).map_err(|_| cursor.error("a size cannot be negative"))?;
        Ok(Some(size))
    }

    /// Reads an `input`. A float becomes a symbol, and anything else a variable.
    pub fn input(&mut self, cursor: &mut Cursor<'a>, annotations: &str) -> Result<()> {
        let start = cursor.clone();
        cursor.take();
        if !cursor.accept_word("float") {
            *cursor = start;
            return self.hoist(cursor, annotations);
        }
        let width = self.size(cursor)?.map(|bits| format!("[{bits}]"));
        let at_name = cursor.clone();
        let name = cursor.expect(Token::Name, "a parameter name")?;
        (self.namespace).declare(&at_name, Role::Number(Atom::Symbol(name.into()).into()))?;
        self.forget_calls_with(name);
        let width = width.unwrap_or_default();
        (self.declarations).push(format!("{annotations}input float{width} {name};"));
        cursor.end_statement()
    }

    /// Reads a `const`. Its value is put in its place if it is a number that no type rounds.
    pub fn constant(&mut self, cursor: &mut Cursor<'a>, annotations: &str) -> Result<()> {
        let known = self.constant_value(cursor.clone());
        self.hoist(cursor, annotations)?;
        if let Some((name, value)) = known {
            self.namespace.refine(name, Role::Number(value));
        }
        Ok(())
    }

    fn constant_value(&self, mut cursor: Cursor<'a>) -> Option<(&'a str, Value)> {
        cursor.take();
        let (kind, bits) = (cursor.take(), self.size(&mut cursor).ok()?.unwrap_or(64));
        let name = cursor.take();
        cursor.accept(Token::Assign).then_some(())?;
        let real = expression(&mut cursor, &|name| self.namespace.meaning(name)).ok()?;
        let half_range = 1i128 << bits.clamp(1, 64).saturating_sub(1);
        let is_in = |range: std::ops::Range<i128>| {
            (real.as_whole()).is_some_and(|whole| range.contains(&whole.into()))
        };
        let is_exact = match kind {
            "float" => bits >= 64,
            "int" => is_in(-half_range..half_range),
            "uint" => is_in(0..2 * half_range),
            _ => false,
        };
        let is_integer = kind != "float";
        let value = Value { real, is_integer };
        (is_exact && value.is_constant() && cursor.peek() == Token::Semicolon)
            .then_some((name, value))
    }

    /// Copies a declaration to the top of the result, unless it depends on something that is not there, or
    /// must keep its place among the [values](super::values).
    fn hoist(&mut self, cursor: &mut Cursor<'a>, annotations: &str) -> Result<()> {
        let is_constant = cursor.text() == "const";
        let mut copy = self.copy(cursor)?;
        let is_placed = is_constant && self.places_a_constant(cursor);
        if let Some(name) = copy.declared.filter(|_| !copy.needs_its_place) {
            self.namespace.refine(name, Role::Hoisted { is_constant });
            self.values
                .placed_constants
                .extend(is_placed.then_some(name));
            if is_placed && self.values.needed_constants.contains(name) {
                let [qubits, _] = self.registers.everything();
                copy.statement.operands.push(qubits);
            }
        }
        copy.statement.prepend(annotations);
        if copy.needs_its_place || is_placed {
            self.values.note(&copy.statement);
            return self.push_fence(cursor, copy.statement);
        }
        if is_constant {
            self.hoist_bits(cursor);
        }
        self.declarations.push(copy.statement.text);
        Ok(())
    }

    /// Reads a `let`. It is kept, since kept statements may use its name. Where its wires are known
    /// here, gates on it are gates on those.
    pub fn alias(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        let mut ahead = cursor.clone();
        ahead.take();
        let name = ahead.take();
        let symbols = &|name: &str| self.namespace.meaning(name);
        let wires = self.registers.aliased(&mut ahead, symbols);
        self.keep_verbatim(cursor)?;
        match wires {
            Ok((holds, operand)) => {
                self.namespace.refine(name, Role::Wires);
                self.registers.declare_alias(name, holds, operand);
                Ok(())
            }
            Err(_) if ahead.was_not_flat() => Ok(()),
            Err(error) => Err(error),
        }
    }
}

/// The φ for which the file's gate `written` is e^{iφ} times `standard`, if that can be shown.
fn phase_of_alias(
    written: &Arc<Definition>,
    standard: &Arc<Definition>,
    version: Version,
) -> Option<Real> {
    if matches!(standard.body, Body::GlobalPhase) {
        return None;
    }
    // A result's definition of a standard gate may be too large to compare in any other way.
    let text = |gate: &Definition| gate.text(version, Wording::Own).ok();
    let is_a_results = || {
        version == Version::Three
            && !standard.is_included(version)
            && !written.hides_a_phase
            && matches!(&written.body, Body::Calls(calls) if calls.iter().all(|it| it.target.is_included(version)))
            && text(written) == text(standard)
    };
    phase_over(written, standard).or_else(|| is_a_results().then(Real::default))
}
