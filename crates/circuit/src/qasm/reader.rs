//! Reads a file, statement by statement, into a lowered circuit and its frame.

mod as_written;
mod finish;
mod integers;
mod natives;
mod pieces;
mod used;

use std::hash::BuildHasher;
use std::sync::Arc;

use rustc_hash::{FxBuildHasher, FxHashSet};
use smallvec::SmallVec;

use as_written::CallMeter;
pub use as_written::{read_as_written, read_with_vocabulary, written_extent};
use integers::Integers;
pub use natives::NativeCalls;
use used::UsedQubits;

use super::declarations::Aliasing;
use super::definition::{Body, Definition};
use super::dialect::Dialect;
use super::fences::Fences;
use super::frame::{Program, WrittenCounts};
use super::lexer::{Cursor, Token, refuse_ambiguous_comments, same_text};
use super::limits::{MAX_CALLS_IN_FILE, MAX_GATES, max_long_angle_bytes};
use super::lower::{LowerError, Template};
use super::namespace::Namespace;
use super::registers::{Operand, Registers, rounds};
use super::scope::{Scope, check_qubits};
use super::split::Split;
use super::statement::{Action, Statement, StatementReader, begins_with_bits};
use super::verbatim::{Copier, Copy};
use super::vocabulary::Vocabulary;
use super::{Era, QasmError, Result, Version};
use crate::real::Function;
use crate::{Angle, AngleSum, Circuit, Extent, Gate, GateSet};

/// Reads OpenQASM 2, or OpenQASM 3, and lowers it to the gates of `gate_set`.
pub fn read_qasm(source: &[u8], gate_set: &GateSet) -> Result<Program> {
    Ok(read(source, gate_set, Purpose::Circuit, MAX_GATES)?.program)
}

/// As [`read_qasm`], for a file that is to get a result. Also refuses the names that the language
/// forbids, those that would clash in the result, and more long angles than a search can hold.
pub fn read_input(source: &[u8], gate_set: &GateSet) -> Result<Program> {
    Ok(read(source, gate_set, Purpose::Input, MAX_GATES)?
        .into_input()?
        .0)
}

/// As [`read_input`], with memory for only so many gates. Gives `None` as soon as it needs more `room`.
/// Also says which gates the file is written in.
pub fn read_input_within(
    source: &[u8],
    gate_set: &GateSet,
    room: usize,
) -> Result<Option<(Program, Vocabulary)>> {
    match read(source, gate_set, Purpose::Input, room) {
        Err(error) if lacks_room(&error) => Ok(None),
        reading => reading?.into_input().map(Some),
    }
}

/// As [`read_qasm`], and also gives the φ for which the file is e^{iφ} times its circuit.
///
/// The gates of the file have the matrices that Qiskit gives them, and those of the circuit have
/// the matrices of [`simulate`](crate::simulate).
pub fn read_qasm_with_phase(source: &[u8], gate_set: &GateSet) -> Result<(Program, Angle)> {
    read_qasm_as_in(source, gate_set, Era::Current)
}

/// As [`read_qasm_with_phase`], for a proof that may be of an earlier `era`.
pub fn read_qasm_as_in(source: &[u8], gate_set: &GateSet, era: Era) -> Result<(Program, Angle)> {
    read(source, gate_set, Purpose::Phase(era), MAX_GATES)
        .map(|reading| (reading.program, reading.phase))
}

/// What a file is read for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    Circuit,
    Input,
    Phase(Era),
    AsWritten,
    Extent,
    Natives,
}

/// All that reading a file finds.
struct Reading {
    program: Program,
    phase: Angle,
    vocabulary: Vocabulary,
    /// That of its calls, if they were measured.
    extent: Extent,
    /// Why the file can have no valid result.
    clash: Option<QasmError>,
    /// See [`Reader::nameless`].
    nameless: Vec<usize>,
}

impl Reading {
    fn into_input(self) -> Result<(Program, Vocabulary)> {
        self.clash.map_or(Ok((self.program, self.vocabulary)), Err)
    }
}

fn read(source: &[u8], gate_set: &GateSet, purpose: Purpose, room: usize) -> Result<Reading> {
    let room = if room < MAX_GATES { room } else { usize::MAX };
    let tracks_phase = matches!(purpose, Purpose::Phase(_));
    let most_long_angle_bytes = match purpose {
        Purpose::Input => max_long_angle_bytes(source.len()),
        _ => usize::MAX,
    };
    let text = str::from_utf8(source).map_err(|error| {
        QasmError::after(&source[..error.valid_up_to()], "the file is not UTF-8 text")
    })?;
    refuse_ambiguous_comments(text)?;
    let text = text.trim_start_matches('\u{feff}');
    let mut cursor = Cursor::new(text);
    if let Purpose::Phase(era) = purpose {
        cursor.era = era;
    }
    let (stated, minor_version) = header(&mut cursor)?;
    let read_as = |version| {
        let mut registers = Registers::default();
        let mut aliasing = Aliasing::WithRenamed;
        let (mut may_be_brakets, mut nameless) = (true, Vec::new());
        loop {
            let mut cursor = cursor.clone();
            cursor.version = version;
            let mut reader = Reader::new(source, version, gate_set, tracks_phase, room);
            (reader.registers, reader.aliasing) = (registers, aliasing);
            reader.integers = Integers::new(may_be_brakets);
            reader.nameless.clone_from(&nameless);
            reader.limit_long_angles(most_long_angle_bytes);
            reader.keeps_calls = purpose == Purpose::AsWritten;
            reader.lowered.meter = (purpose == Purpose::Extent).then(CallMeter::default);
            let marks = purpose == Purpose::Natives;
            (reader.recent.iter_mut()).for_each(|it| it.template.marks_natives = marks);
            reader.read_all(text, &mut cursor)?;
            // A result declares its registers first, and must be read just as its input is.
            let has_missed_a_register =
                reader.registers.has_outgrown_everything() || reader.has_hidden_register;
            if reader.has_wrongly_copied_for_braket() {
                (registers, may_be_brakets) = (Registers::default(), false);
            } else if reader.registers.is_complete || !has_missed_a_register {
                let stricter = reader.stricter_aliasing();
                match (reader.finish(&cursor, minor_version), stricter) {
                    // Such a gate cannot stand for a standard one under a modifier, but it can be kept.
                    (Err(_), Some(stricter)) => {
                        (registers, aliasing) = (Registers::default(), stricter)
                    }
                    (Ok(it), _) if nameless.is_empty() && !it.nameless.is_empty() => {
                        (registers, nameless) = (Registers::default(), it.nameless)
                    }
                    (reading, _) => return reading,
                }
            } else {
                registers = reader.registers.for_another_reading();
            }
        }
    };
    let [likely, other] = match stated {
        Some(version) => return read_as(version),
        None if cursor.era == Era::Current && includes_stdgates(text) => {
            [Version::Three, Version::Two]
        }
        None => [Version::Two, Version::Three],
    };
    read_as(likely).or_else(|first| {
        // A reading that lacked room has not shown whether the file is of its version.
        if lacks_room(&first) {
            return Err(first);
        }
        read_as(other).map_err(
            |second| match lacks_room(&second) || second.line > first.line {
                true => second,
                false => first,
            },
        )
    })
}

fn includes_stdgates(text: &str) -> bool {
    const NAME: &str = "stdgates.inc";
    let mut cursor = Cursor::new(text);
    let mut tokens = std::iter::from_fn(|| (cursor.peek() != Token::End).then(|| cursor.take()));
    text.contains(NAME) && tokens.any(|it| it.trim_matches(['"', '\'']) == NAME)
}

fn lacks_room(error: &QasmError) -> bool {
    error.cause == LowerError::NoRoom.to_string()
}

/// One gate for each statement. Growing to that size would touch twice the memory.
fn likely_gates(source: &[u8]) -> usize {
    // Sums of bytes are several times quicker than sums of words.
    let ends = |piece: &[u8]| piece.iter().map(|&byte| u8::from(byte == b';')).sum::<u8>();
    let statements: usize = source
        .chunks(128)
        .map(|piece| usize::from(ends(piece)))
        .sum();
    statements
        .min(source.len() / "h q[0];".len())
        .min(MAX_RESERVED_GATES)
}

/// Reads the version, if the file has one, and the digit after its point.
fn header(cursor: &mut Cursor) -> Result<(Option<Version>, u8)> {
    if cursor.peek() == Token::End {
        return Err(cursor.unexpected("`OPENQASM 2.0;`"));
    }
    if !cursor.accept_word("OPENQASM") {
        return Ok((None, 0));
    }
    let version = match cursor.text() {
        "2" | "2.0" => Version::Two,
        "3" | "3.0" | "3.1" => Version::Three,
        _ => return Err(cursor.unexpected("the version 2.0 or 3.0")),
    };
    let minor = u8::from(cursor.take() == "3.1");
    cursor.end_statement()?;
    Ok((Some(version), minor))
}

const BYTES_FOR_EACH_SLOT: usize = 16;
const MAX_SLOTS: usize = 1 << 10;
const MAX_RESERVED_GATES: usize = 1 << 24;

/// The lowering of a recent call. Files repeat a few calls, such as `rz(pi/4)`, on many qubits.
#[derive(Clone)]
struct Recent<'a> {
    /// The name and the arguments, as written.
    head: &'a str,
    /// The hash of `head`, which saves looking far back in the file to tell that it differs.
    hash: u64,
    gate: Option<Arc<Definition>>,
    template: Template,
}

/// The circuit so far.
#[derive(Default)]
struct Lowered {
    gates: Vec<Gate>,
    fences: Fences,
    phase: AngleSum,
    written: WrittenCounts,
    has_wide_gate: bool,
    vocabulary: Vocabulary,
    /// Is there if the calls are measured.
    meter: Option<CallMeter>,
    long_angle_bytes: usize,
}

pub(super) struct Reader<'a> {
    pub gate_set: &'a GateSet,
    /// What the file has included. OpenQASM 3 that includes nothing may be Braket's.
    pub dialect: Dialect,
    pub scope: Scope<'a>,
    pub has_include: bool,
    /// The gates that the file defines, each with its offset and its name there.
    pub own_gates: Vec<(usize, &'a str, Arc<Definition>)>,
    /// The names that those have in a result.
    pub written_names: FxHashSet<String>,
    /// The offsets, in order, of the gates that leave their names to others. In [`Era::First`] those that
    /// no result kept did so.
    pub nameless: Vec<usize>,
    pub aliasing: Aliasing,
    pub integers: Integers<'a>,
    /// Whether a gate such as `rz_custom` has been taken for a standard one.
    pub has_undone_a_renaming: bool,
    /// The first name in a definition that Braket resolves in its own way, and its offset.
    pub disputed_name: Option<(usize, &'a str)>,
    pub has_bits_named_as_a_gate: bool,
    /// Whether a block has had a name that a later register has.
    pub has_hidden_register: bool,
    pub registers: Registers<'a>,
    /// The annotations of registers, by name.
    pub annotations: Vec<(String, String)>,
    pub namespace: Namespace<'a>,
    pub declarations: Vec<String>,
    pub split: Split,
    /// Indexed by a hash of the head.
    recent: Vec<Recent<'a>>,
    /// Whether calls stay as they are written.
    keeps_calls: bool,
    calls_expanded: u64,
    /// How many of the last statements were calls that made no fence.
    calls_in_a_row: u64,
    /// The limits, which are lower for the reader of a [piece](pieces).
    most_gates: usize,
    most_calls_in_gate: u64,
    most_long_angle_bytes: usize,
    /// For how many gates there is memory.
    room: usize,
    /// The qubits that gates were called on, while the file has no include.
    used: UsedQubits,
    lowered: Lowered,
}

impl<'a> Reader<'a> {
    fn new(
        source: &[u8],
        version: Version,
        gate_set: &'a GateSet,
        tracks_phase: bool,
        room: usize,
    ) -> Self {
        let slots = (source.len() / BYTES_FOR_EACH_SLOT).next_power_of_two();
        let mut empty = Recent {
            hash: 0,
            head: "",
            gate: None,
            template: Template::new(tracks_phase),
        };
        // A call's zero rotations are dropped only once it is lowered.
        empty.template.room = room.saturating_mul(2);
        let dialect = match version {
            Version::Two => Dialect::Standard,
            Version::Three => Dialect::Braket,
        };
        Reader {
            gate_set,
            dialect,
            scope: Scope::inside(dialect.gates()),
            has_include: false,
            own_gates: Vec::new(),
            written_names: FxHashSet::default(),
            nameless: Vec::new(),
            aliasing: Aliasing::WithRenamed,
            integers: Integers::new(true),
            has_undone_a_renaming: false,
            disputed_name: None,
            has_bits_named_as_a_gate: false,
            has_hidden_register: false,
            registers: Registers::default(),
            annotations: Vec::new(),
            namespace: Namespace::default(),
            declarations: Vec::new(),
            split: Split::default(),
            recent: vec![empty; slots.min(MAX_SLOTS)],
            keeps_calls: false,
            calls_expanded: 0,
            calls_in_a_row: 0,
            most_gates: MAX_GATES,
            most_calls_in_gate: u64::MAX,
            most_long_angle_bytes: usize::MAX,
            room,
            used: UsedQubits::default(),
            lowered: Lowered {
                gates: Circuit::room_for(likely_gates(source).min(room)),
                ..Lowered::default()
            },
        }
    }

    fn limit_long_angles(&mut self, bytes: usize) {
        self.most_long_angle_bytes = bytes;
        (self.recent.iter_mut()).for_each(|recent| recent.template.most_long_angle_bytes = bytes);
    }

    fn statement(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        if self.lowered.gates.len() > self.room {
            return Err(cursor.error(LowerError::NoRoom));
        }
        let start = cursor.start();
        let Err(error) = self.flat_statement(cursor) else {
            return Ok(());
        };
        let has_classical_code =
            cursor.version == Version::Three || self.dialect != Dialect::Standard;
        if !(cursor.was_not_flat() && has_classical_code) {
            return Err(cursor.locate(error));
        }
        cursor.go_back_to(start);
        self.keep_verbatim(cursor)
    }

    /// Reads a statement, unless it depends on what is only known when the program runs.
    #[inline]
    fn flat_statement(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        let (head, calls) = (cursor.head(), std::mem::take(&mut self.calls_in_a_row));
        let hash = FxBuildHasher.hash_one(head);
        let slot = hash as usize & (self.recent.len() - 1);
        let recent = &self.recent[slot];
        if let Some(head) = head.filter(|&head| hash == recent.hash && same_text(head, recent.head))
            && !(self.has_bits_named_as_a_gate && begins_with_bits(cursor, &self.registers))
        {
            cursor.take_head(head);
            return self.apply(cursor, slot, calls);
        }
        if let Some(outcome) = self.declaration(cursor, "") {
            return outcome;
        }
        match (cursor.text(), cursor.version) {
            (";", _) => cursor.end_statement(),
            ("@", Version::Three) => {
                let mut annotations = String::new();
                while cursor.peek() == Token::At {
                    annotations.extend([cursor.take_line(), "\n"]);
                }
                let declared = self.declaration(cursor, &annotations);
                declared.unwrap_or_else(|| Err(cursor.not_flat("an annotated statement")))
            }
            ("let", Version::Three) if self.scope.get("let").is_none() => self.alias(cursor),
            ("measure" | "reset" | "barrier" | "if", _) | ("delay", Version::Three) => {
                self.keep(cursor)
            }
            _ if begins_with_bits(cursor, &self.registers) => self.keep(cursor),
            _ => {
                self.recent[slot].hash = hash;
                self.lower(cursor, head.unwrap_or(""), slot)?;
                self.apply(cursor, slot, calls)
            }
        }
    }

    /// Reads a declaration, if one is next. It cannot be copied instead, so its errors are final.
    #[inline]
    fn declaration(&mut self, cursor: &mut Cursor<'a>, annotations: &str) -> Option<Result<()>> {
        let outcome = match (cursor.text(), cursor.version) {
            ("include", _) => self.include(cursor),
            ("gate", _) | ("opaque", Version::Two) => self.define(cursor, annotations),
            ("qreg" | "creg", _) | ("qubit" | "bit", Version::Three) => {
                self.register(cursor, annotations)
            }
            ("input", Version::Three) => self.input(cursor, annotations),
            ("const", Version::Three) => self.constant(cursor, annotations),
            _ => return None,
        };
        cursor.was_not_flat();
        Some(outcome)
    }

    pub fn forget_recent_calls(&mut self) {
        self.recent.iter_mut().for_each(|recent| recent.head = "");
    }

    /// Whether a definition or a kept statement so far calls `gate`.
    pub fn has_kept_a_call_of(&self, gate: &Arc<Definition>) -> bool {
        let in_definitions = self.own_gates.iter().flat_map(|(.., own)| match &own.body {
            Body::Alias { written, .. } => written.dependencies(),
            _ => own.dependencies(),
        });
        (in_definitions.chain(&self.lowered.fences.named))
            .any(|called| Arc::ptr_eq(called.without_modifiers(), gate))
    }

    /// To be called when `name` is declared, which may change what a recent call means.
    pub fn forget_calls_with(&mut self, name: &str) {
        if self.scope.get(name).is_some() || Function::named(name).is_some() {
            self.forget_recent_calls();
        }
    }

    /// Reads the head of a call, and puts its lowering in `slot`.
    fn lower(&mut self, cursor: &mut Cursor, head: &'a str, slot: usize) -> Result<()> {
        let start = cursor.start();
        let (gate, arguments) = self
            .scope
            .head(cursor, &|name| self.namespace.meaning(name))?;
        if gate.without_modifiers().standard().is_none() {
            self.refuse_to_lose_integers(cursor, start)?;
        }
        if gate.calls > self.most_calls_in_gate {
            return Err(cursor.error("a gate is too large for a piece"));
        }
        let recent = &mut self.recent[slot];
        if cursor.era == Era::Current {
            recent.template.dialect = self.dialect;
        }
        recent
            .template
            .fill(self.gate_set, &gate, &arguments)
            .map_err(|error| cursor.error(error))?;
        if self.keeps_calls {
            let kept = (recent.template).keep_as_written(self.gate_set, &gate, &arguments);
            kept.map_err(|error| cursor.error(error))?;
        }
        self.calls_expanded += gate.calls;
        if self.calls_expanded > MAX_CALLS_IN_FILE {
            let cause = format!(
                "the file expands to more than the limit of {MAX_CALLS_IN_FILE} gate calls"
            );
            return Err(cursor.error(cause));
        }
        // A comment inside the call can make the head end somewhere else than it seemed to.
        recent.head = if cursor.taken() == start + head.len() {
            head
        } else {
            ""
        };
        recent.gate = Some(gate);
        Ok(())
    }

    /// Reads the operands of the call in `slot`, and appends its lowering on them. It follows so many
    /// `calls` in a row.
    #[inline]
    fn apply(&mut self, cursor: &mut Cursor, slot: usize, calls: u64) -> Result<()> {
        let Recent {
            gate: Some(gate),
            template,
            ..
        } = &self.recent[slot]
        else {
            return Err(cursor.unexpected("a statement"));
        };
        let symbols = &|name: &str| self.namespace.meaning(name);
        let operands = self.registers.operands_of(gate, cursor, symbols)?;
        let rounds = rounds(cursor, &operands)?;
        let size = (template.gates.len() + template.fences.len()).max(1) * rounds as usize;
        if self
            .lowered
            .gates
            .len()
            .max(self.lowered.written.gates as usize)
            + size
            > self.most_gates
        {
            return Err(cursor.error(LowerError::TooManyGates));
        }
        let least = (template.gates.len() + template.fences.len()) * rounds as usize;
        if self.lowered.gates.len() + least > self.room {
            return Err(cursor.error(LowerError::NoRoom));
        }
        self.lowered.long_angle_bytes += template.long_angle_bytes * rounds as usize;
        if self.lowered.long_angle_bytes > self.most_long_angle_bytes {
            return Err(cursor.error(LowerError::TooManyLongAngles));
        }
        self.lowered.has_wide_gate |= gate.has_wide_gate;
        for round in 0..rounds {
            let wires: SmallVec<[u32; 4]> =
                operands.iter().map(|operand| operand.wire(round)).collect();
            check_qubits(cursor, gate, &wires)?;
            let is_bare = self.dialect == Dialect::Braket;
            if self.may_be_for_braket() {
                self.used.add(gate, template, &wires);
            }
            let (first, lowered) = (self.lowered.gates.len(), &mut self.lowered);
            (lowered.append(template, &wires, &self.registers, (cursor.version, is_bare)))
                .map_err(|error| cursor.error(error))?;
            let two_qubit = || template.gates.iter().filter(|it| it.arity() == 2).count();
            lowered.vocabulary.note(gate, two_qubit);
            if let Some(meter) = &mut lowered.meter {
                meter.add((&lowered.gates, &lowered.fences), first, &wires);
            }
        }
        self.calls_in_a_row = (calls + 1) * u64::from(template.fences.is_empty());
        Ok(())
    }

    /// Reads a statement that becomes fences.
    fn keep(&mut self, cursor: &mut Cursor) -> Result<()> {
        let (start, has_arrow) = (cursor.start(), cursor.text() == "measure");
        let symbols = &|name: &str| self.namespace.meaning(name);
        let mut reader = StatementReader {
            registers: &mut self.registers,
            scope: &self.scope,
            symbols,
            pairs: &mut self.lowered.fences.pairs,
        };
        let Some(action) = reader.action(cursor)? else {
            let statement = reader.statement(cursor)?;
            self.refuse_to_lose_integers(cursor, start)?;
            return self.push_fence(cursor, statement);
        };
        let name = |operand| self.registers.text(operand);
        match &action {
            Action::Measure {
                qubit: qubits @ Operand::Whole { .. },
                bit: bits @ Operand::Whole { .. },
            } => {
                self.split.measurements.extend([[qubits, bits].map(name)]);
                self.split.arrows.extend(has_arrow.then(|| name(qubits)));
            }
            Action::Reset(qubits @ Operand::Whole { .. }) => {
                self.split.resets.extend([name(qubits)])
            }
            _ => {}
        }
        (0..rounds(cursor, &action.operands())?).try_for_each(|round| {
            let part = Statement::action(action.part(round), &self.registers, cursor.version);
            self.push_fence(cursor, part)
        })
    }

    pub fn push_fence(&mut self, cursor: &Cursor, statement: Statement) -> Result<()> {
        let Lowered { gates, fences, .. } = &mut self.lowered;
        (fences.push(statement, gates)).map_err(|error| cursor.error(error))
    }

    /// Copies a statement, and makes it a fence.
    pub fn keep_verbatim(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        let copy = self.copy(cursor)?;
        self.push_fence(cursor, copy.statement)
    }

    pub fn copy(&mut self, cursor: &mut Cursor<'a>) -> Result<Copy<'a>> {
        let pairs = &mut self.lowered.fences.pairs;
        let copier = Copier::new(&mut self.registers, &self.scope, &mut self.namespace, pairs);
        let copy = copier.read(cursor).map_err(|error| cursor.locate(error))?;
        self.namespace.end_statement(cursor.taken());
        if let Some(name) = copy.declared {
            self.forget_calls_with(name);
        }
        Ok(copy)
    }
}

impl Lowered {
    #[inline]
    fn append(
        &mut self,
        template: &Template,
        wires: &[u32],
        registers: &Registers,
        (version, is_bare): (Version, bool),
    ) -> Result<(), LowerError> {
        let place = |gate: &Gate| gate.map_wires(|position| wires[position as usize]);
        let mut done = 0;
        for (before, call) in &template.fences {
            self.gates
                .extend(template.gates[done..*before].iter().map(place));
            done = *before;
            let operands = call
                .bound_qubits::<Vec<_>>(wires)
                .into_iter()
                .map(Operand::Wire)
                .collect::<Vec<_>>();
            self.fences.pairs.add(call.target.pairs(), &operands);
            let mut statement =
                Statement::call(&call.target, &call.arguments, operands, registers, version);
            if is_bare {
                statement = statement.with_single_controls();
            }
            self.fences.push(statement, &mut self.gates)?;
        }
        self.gates.extend(template.gates[done..].iter().map(place));
        if let Some(phase) = template.phase.as_ref().filter(|phase| !phase.is_zero()) {
            self.phase.add_real(phase);
        }
        self.written.gates += u64::from(!wires.is_empty());
        self.written.two_qubit += u64::from(wires.len() == 2);
        self.written.wider += u64::from(wires.len() > 2);
        Ok(())
    }
}
