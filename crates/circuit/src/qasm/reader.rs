//! Reads a file, statement by statement, into a lowered circuit and its frame.

use std::hash::BuildHasher;
use std::sync::Arc;

use rustc_hash::{FxBuildHasher, FxHashMap};
use smallvec::SmallVec;

use super::definition::{Body, Definition};
use super::equivalence::phase_over;
use super::fences::Fences;
use super::frame::{Frame, Program, WrittenCounts};
use super::lexer::{Cursor, Token, refuse_ambiguous_comments, same_text};
use super::limits::{MAX_CALLS_IN_FILE, MAX_GATES};
use super::lower::{LowerError, Template};
use super::registers::{Holds, Operand, Registers, rounds};
use super::scope::{Scope, check_qubits};
use super::standard::{STANDARD, include_file, is_included};
use super::statement::{Statement, StatementReader};
use super::{QasmError, Result, Version};
use crate::real::Atom;
use crate::{Angle, AngleSum, Circuit, Gate, GateSet};

/// Reads OpenQASM 2, or flat OpenQASM 3, and lowers it to the gates of `gate_set`.
pub fn read_qasm(source: &[u8], gate_set: &GateSet) -> Result<Program> {
    Ok(read(source, gate_set, false)?.0)
}

/// As [`read_qasm`], and also gives the φ for which the file is e^{iφ} times its circuit.
///
/// The gates of the file have the matrices that Qiskit gives them, and those of the circuit have
/// the matrices of [`simulate`](crate::simulate).
pub fn read_qasm_with_phase(source: &[u8], gate_set: &GateSet) -> Result<(Program, Angle)> {
    read(source, gate_set, true)
}

fn read(source: &[u8], gate_set: &GateSet, tracks_phase: bool) -> Result<(Program, Angle)> {
    let text = str::from_utf8(source).map_err(|error| {
        QasmError::after(&source[..error.valid_up_to()], "the file is not UTF-8 text")
    })?;
    refuse_ambiguous_comments(text)?;
    let mut cursor = Cursor::new(text.trim_start_matches('\u{feff}'));
    cursor.version = header(&mut cursor)?;
    let slots = (source.len() / BYTES_FOR_EACH_SLOT)
        .next_power_of_two()
        .min(MAX_SLOTS);
    let mut reader = Reader {
        gate_set,
        scope: Scope::inside(&STANDARD),
        registers: Registers::default(),
        symbols: FxHashMap::default(),
        declarations: Vec::new(),
        recent: vec![
            Recent {
                hash: 0,
                head: "",
                gate: None,
                template: Template::new(tracks_phase)
            };
            slots
        ],
        calls_expanded: 0,
        lowered: Lowered {
            gates: Circuit::room_for(likely_gates(source)),
            ..Lowered::default()
        },
    };
    while cursor.peek() != Token::End {
        reader.statement(&mut cursor)?;
    }
    reader.finish(&cursor)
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

fn header(cursor: &mut Cursor) -> Result<Version> {
    if cursor.peek() == Token::End {
        return Err(cursor.unexpected("`OPENQASM 2.0;`"));
    }
    if !cursor.accept_word("OPENQASM") {
        return Ok(Version::Two);
    }
    let version = match cursor.text() {
        "2" | "2.0" => Version::Two,
        "3" | "3.0" | "3.1" => Version::Three,
        _ => return Err(cursor.unexpected("the version 2.0 or 3.0")),
    };
    cursor.take();
    cursor.end_statement()?;
    Ok(version)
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
}

struct Reader<'a> {
    gate_set: &'a GateSet,
    scope: Scope<'a>,
    registers: Registers<'a>,
    symbols: FxHashMap<&'a str, Atom>,
    declarations: Vec<String>,
    /// Indexed by a hash of the head.
    recent: Vec<Recent<'a>>,
    calls_expanded: u64,
    lowered: Lowered,
}

impl<'a> Reader<'a> {
    fn statement(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        let head = cursor.head();
        let hash = FxBuildHasher.hash_one(head);
        let slot = hash as usize & (self.recent.len() - 1);
        let recent = &self.recent[slot];
        if let Some(head) = head.filter(|&head| hash == recent.hash && same_text(head, recent.head))
        {
            cursor.take_head(head);
            return self.apply(cursor, slot);
        }
        match (cursor.text(), cursor.version) {
            (";", _) => cursor.end_statement(),
            ("include", _) => include(cursor),
            ("gate", _) | ("opaque", Version::Two) => self.define(cursor),
            ("qreg" | "creg", _) | ("qubit" | "bit", Version::Three) => self.declare(cursor),
            ("input", Version::Three) => self.input(cursor),
            ("measure" | "reset" | "barrier" | "if", _) | ("delay", Version::Three) => {
                self.keep(cursor)
            }
            (name, Version::Three) if self.registers.holds(name) == Some(Holds::Bits) => {
                self.keep(cursor)
            }
            _ => {
                self.recent[slot].hash = hash;
                self.lower(cursor, head.unwrap_or(""), slot)?;
                self.apply(cursor, slot)
            }
        }
    }

    /// Reads the head of a call, and puts its lowering in `slot`.
    fn lower(&mut self, cursor: &mut Cursor, head: &'a str, slot: usize) -> Result<()> {
        let start = cursor.start();
        let (gate, arguments) = self
            .scope
            .head(cursor, &|name| self.symbols.get(name).cloned())?;
        let recent = &mut self.recent[slot];
        recent
            .template
            .fill(self.gate_set, &gate, &arguments)
            .map_err(|error| cursor.error(error))?;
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

    /// Reads the operands of the call in `slot`, and appends its lowering on them.
    #[inline]
    fn apply(&mut self, cursor: &mut Cursor, slot: usize) -> Result<()> {
        let Recent {
            gate: Some(gate),
            template,
            ..
        } = &self.recent[slot]
        else {
            return Err(cursor.unexpected("a statement"));
        };
        let operands = self.registers.qubit_list(cursor)?;
        let rounds = rounds(cursor, &operands)?;
        let size = (template.gates.len() + template.fences.len()).max(1) * rounds as usize;
        if self
            .lowered
            .gates
            .len()
            .max(self.lowered.written.gates as usize)
            + size
            > MAX_GATES
        {
            return Err(cursor.error(LowerError::TooManyGates));
        }
        for round in 0..rounds {
            let wires: SmallVec<[u32; 4]> =
                operands.iter().map(|operand| operand.wire(round)).collect();
            check_qubits(cursor, gate, &wires)?;
            (self
                .lowered
                .append(template, &wires, &self.registers, cursor.version))
            .map_err(|error| cursor.error(error))?;
        }
        Ok(())
    }

    /// Reads a statement that becomes fences.
    fn keep(&mut self, cursor: &mut Cursor) -> Result<()> {
        let symbols = &|name: &str| self.symbols.get(name).cloned();
        let mut reader = StatementReader {
            registers: &mut self.registers,
            scope: &self.scope,
            symbols,
        };
        let Lowered { gates, fences, .. } = &mut self.lowered;
        let pushed = match reader.action(cursor)? {
            Some(action) => (0..rounds(cursor, &action.operands())?).try_for_each(|round| {
                fences.push(
                    Statement::action(action.part(round), &self.registers, cursor.version),
                    gates,
                )
            }),
            None => fences.push(reader.statement(cursor)?, gates),
        };
        pushed.map_err(|error| cursor.error(error))
    }

    fn define(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        let (name, mut definition) = self.scope.definition(cursor)?;
        if let Some(standard) = STANDARD.get(name) {
            self.recent.iter_mut().for_each(|recent| recent.head = "");
            // The output must be able to name both this gate and the standard one.
            if is_included(name, cursor.version) || self.gate_set.kind(name).is_some() {
                definition.name.push_str("_custom");
            }
            let is_gate = !matches!(standard.body, Body::GlobalPhase);
            let candidate = self.scope.insert(name, definition);
            if let Some(phase) = is_gate.then(|| phase_over(&candidate, standard)).flatten() {
                self.scope.insert(name, Definition::alias(standard, phase));
            }
        } else {
            self.scope.insert(name, definition);
        }
        Ok(())
    }

    fn declare(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        let keyword = cursor.take();
        let holds = if keyword.starts_with('q') {
            Holds::Qubits
        } else {
            Holds::Bits
        };
        let (name, size) = if keyword.ends_with("reg") {
            let name = cursor.expect(Token::Name, "a register name")?;
            (
                name,
                Some(
                    cursor
                        .index()?
                        .ok_or_else(|| cursor.unexpected("a size, such as `[4]`"))?,
                ),
            )
        } else {
            let size = cursor.index()?;
            (cursor.expect(Token::Name, "a register name")?, size)
        };
        if cursor.peek() == Token::Assign {
            return Err(cursor.error("a declaration with a value is not supported"));
        }
        cursor.end_statement()?;
        self.registers.declare(cursor, name, holds, size)
    }

    fn input(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        cursor.take();
        if !cursor.accept_word("float") {
            return Err(cursor.error(format!(
                "an `input` of type `{}` is not supported",
                cursor.text()
            )));
        }
        let width = cursor
            .index()?
            .map(|bits| format!("[{bits}]"))
            .unwrap_or_default();
        let name = cursor.expect(Token::Name, "a parameter name")?;
        if matches!(name, "pi" | "π")
            || self
                .symbols
                .insert(name, Atom::Symbol(name.into()))
                .is_some()
        {
            return Err(cursor.error(format!("the name `{name}` is declared twice")));
        }
        self.declarations
            .push(format!("input float{width} {name};"));
        cursor.end_statement()
    }

    fn finish(self, cursor: &Cursor) -> Result<(Program, Angle)> {
        let Reader {
            gate_set,
            registers,
            mut declarations,
            lowered,
            ..
        } = self;
        let Lowered {
            mut gates,
            fences,
            phase,
            written,
        } = lowered;
        let version = cursor.version;
        let native = gate_set
            .kinds()
            .filter_map(|kind| STANDARD.get(gate_set.name(kind)).cloned());
        declarations.extend(
            fences
                .definitions(native, version)
                .map_err(|error| cursor.error(error))?,
        );
        let qubits = registers.count(Holds::Qubits);
        let statements = fences.finish(&mut gates, qubits);
        gates.shrink_to_fit();
        let circuit = Circuit {
            wires: qubits + registers.count(Holds::Bits),
            gates,
        };
        let frame = Frame {
            version,
            registers: registers.list,
            declarations,
            statements,
            written,
        };
        Ok((Program { circuit, frame }, phase.total()))
    }
}

fn include(cursor: &mut Cursor) -> Result<()> {
    cursor.take();
    let quoted = cursor.expect(Token::Quoted, "a file name in quotes")?;
    let name = &quoted[1..quoted.len() - 1];
    if ![Version::Two, Version::Three]
        .map(include_file)
        .contains(&name)
    {
        let cause =
            format!("including {quoted} is not supported: put its definitions in this file");
        return Err(cursor.error(cause));
    }
    cursor.end_statement()
}

impl Lowered {
    #[inline]
    fn append(
        &mut self,
        template: &Template,
        wires: &[u32],
        registers: &Registers,
        version: Version,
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
                .collect();
            let statement =
                Statement::call(&call.target, &call.arguments, operands, registers, version);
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
