//! Writes a circuit inside the frame of the file that it came from.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::io::{self, Write};

use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::Version;
use super::alike::defined_gate;
use super::dialect::Dialect;
use super::fences::statement_number;
use super::formals::Formals;
use super::frame::Frame;
use super::lexer::{Cursor, Token};
use super::registers::{Form, Holds, Register};
use crate::{Angle, Circuit, DenseWires, Gate, GateSet, Kind};

const PIECE_GATES: usize = 1 << 15;
const MAX_REMEMBERED_ANGLES: usize = 1 << 12;

/// Writes `circuit` as OpenQASM of the frame's version. Placeholders are left out; apart from them,
/// reading the text gives the same circuit, up to the order of the gates of a fence.
///
/// Fails with [`io::ErrorKind::InvalidInput`] at a gate that does not fit `frame` or `gate_set`.
pub fn write_qasm(
    frame: &Frame,
    circuit: &Circuit,
    gate_set: &GateSet,
    out: &mut impl Write,
) -> io::Result<()> {
    let qubits = QubitNames::new(frame, circuit);
    let spellings = Vec::from_iter(
        gate_set
            .kinds()
            .map(|it| spelling(frame, gate_set.name(it))),
    );
    let writer = || Writer {
        spellings: &spellings,
        frame,
        gate_set,
        qubits: &qubits,
        angles: FxHashMap::default(),
        text: Vec::new(),
    };
    let mut first = writer();
    first.header(circuit)?;
    out.write_all(&first.text)?;
    // Each core keeps one writer, with its memory and its angles, for a piece of every round.
    let count = rayon::current_num_threads().min(circuit.gates.len().div_ceil(PIECE_GATES));
    let mut writers = Vec::from_iter((0..count).map(|_| writer()));
    for round in circuit.gates.chunks(count.max(1) * PIECE_GATES) {
        let pieces = writers.par_iter_mut().zip(round.par_chunks(PIECE_GATES));
        pieces.try_for_each(|(writer, gates)| writer.gates(gates))?;
        for writer in &mut writers {
            out.write_all(&writer.text)?;
            writer.text.clear();
        }
    }
    Ok(())
}

/// The names of a frame's qubits, of which those that a circuit uses are at hand.
struct QubitNames<'a> {
    /// Each register of qubits, after its first wire.
    registers: Vec<(u32, &'a Register)>,
    count: u32,
    wires: DenseWires,
    /// By dense number.
    used: Vec<String>,
}

impl<'a> QubitNames<'a> {
    fn new(frame: &'a Frame, circuit: &Circuit) -> Self {
        let (mut registers, mut count) = (Vec::new(), 0);
        for register in frame.holding(Holds::Qubits) {
            registers.push((count, register));
            count += register.size;
        }
        let mut names = Self {
            registers,
            count,
            wires: DenseWires::of(circuit),
            used: Vec::new(),
        };
        let wires = (0..names.wires.count()).map(|dense| names.wires.original(dense));
        let qubits = wires.take_while(|&wire| wire < count);
        names.used = qubits.map(|wire| names.spell(wire)).collect();
        names
    }

    fn spell(&self, qubit: u32) -> String {
        let after = self.registers.partition_point(|&(first, _)| first <= qubit);
        let (first, register) = self.registers[after - 1];
        register.wire_name(qubit - first).to_string()
    }

    /// The name of a wire of the circuit, if it is a qubit.
    fn of_used(&self, wire: u32) -> Option<&String> {
        self.used.get(self.wires.dense(wire)? as usize)
    }
}

/// The qubits that the file must name, and that no statement of `circuit` does: those that the frame
/// keeps busy, and the highest hardware qubit, since a file without declarations is only that wide.
fn unnamed_qubits(frame: &Frame, circuit: &Circuit, qubits: usize) -> BTreeSet<u32> {
    let is_named = |wire: &u32| (frame.texts.statements.iter()).any(|text| names(text, *wire));
    let highest = (qubits as u32).checked_sub(1);
    let highest = highest.filter(|wire| frame.has_hardware_qubits() && !is_named(wire));
    let mut unnamed: BTreeSet<u32> = (frame.manner.busy.iter().copied().chain(highest))
        .filter(|&wire| (wire as usize) < qubits)
        .collect();
    for gate in circuit.gates.iter().filter(|gate| gate.op.kind.is_gate()) {
        if unnamed.is_empty() {
            break;
        }
        for wire in gate.wires() {
            unnamed.remove(wire);
        }
    }
    unnamed
}

fn is_remark(line: &str) -> bool {
    line.starts_with(['#', '@']) || line.starts_with("pragma")
}

/// Braket's noise simulator drops the lines that open and close a verbatim box, so they must hold
/// nothing else. Only spaces become line ends, which reading turns back.
fn laid_out(statement: &str) -> Cow<'_, str> {
    if !statement.contains("verbatim\n") {
        return Cow::Borrowed(statement);
    }
    let lay_out = |line: &str| match is_remark(line) {
        true => line.to_owned(),
        false => (line.replace("{ ", "{\n").replace(" }", "\n}")).replace("} ", "}\n"),
    };
    statement.split_inclusive('\n').map(lay_out).collect()
}

/// Whether `statement` names the hardware qubit `wire`, other than in a pragma or an annotation.
fn names(statement: &str, wire: u32) -> bool {
    statement.lines().filter(|it| !is_remark(it)).any(|line| {
        let mut cursor = Cursor::new(line);
        std::iter::from_fn(|| (cursor.peek() != Token::End).then(|| cursor.take()))
            .any(|token| token.strip_prefix('$').and_then(|it| it.parse().ok()) == Some(wire))
    })
}

/// A maker's [spelling](Dialect::spelling) of `p` is read as `u1`, and that of `cp` as `cu1`.
/// Where that would not give `gate` back, the result has its own name, defined as that spelling.
fn own_definition(frame: &Frame, gate_set: &GateSet, gate: &Gate) -> Option<&'static str> {
    let (name, twin) = match gate_set.name(gate.op.kind) {
        "p" => ("p", "u1"),
        "cp" => ("cp", "cu1"),
        _ => return None,
    };
    let makers = frame.manner.dialect.spelling(name);
    (makers != name && (gate.op.angle.is_zero() || gate_set.routes().has(twin))).then_some(makers)
}

/// How a result writes the library gate `name`.
fn spelling<'a>(frame: &Frame, name: &'a str) -> &'a str {
    let (manner, usual) = (&frame.manner, frame.manner.dialect.spelling(name));
    let hides_it = |(text, position): (&String, u32)| {
        defined_gate(text) == Some(usual) && !manner.unwritten.contains(&position)
    };
    let is_hidden = |_: &&str| frame.texts.declarations.iter().zip(0..).any(hides_it);
    (manner.dialect.second_spelling(name).filter(is_hidden)).unwrap_or(usual)
}

struct Writer<'a> {
    /// By kind.
    spellings: &'a [&'a str],
    frame: &'a Frame,
    gate_set: &'a GateSet,
    qubits: &'a QubitNames<'a>,
    angles: FxHashMap<&'a Angle, String>,
    text: Vec<u8>,
}

impl<'a> Writer<'a> {
    fn header(&mut self, circuit: &Circuit) -> io::Result<()> {
        let version = self.frame.version;
        let number = if version == Version::Two { 2 } else { 3 };
        let minor = self.frame.findings.minor_version;
        writeln!(self.text, "OPENQASM {number}.{minor};")?;
        let manner = &self.frame.manner;
        if let Some(file) = manner.dialect.include_file(version) {
            writeln!(self.text, "include \"{file}\";")?;
        }
        let declarations = &self.frame.texts.declarations;
        if manner.dialect != Dialect::Standard {
            let formals = Formals::avoiding(self.frame.registers.iter().map(|it| &*it.name));
            let own = |gate: &Gate| {
                let makers = own_definition(self.frame, self.gate_set, gate)?;
                Some((self.gate_set.name(gate.op.kind), gate.arity(), makers))
            };
            for (name, arity, makers) in BTreeSet::from_iter(circuit.gates.iter().filter_map(own)) {
                let written = |(text, position): (&String, u32)| {
                    defined_gate(text) == Some(name) && !manner.unwritten.contains(&position)
                };
                if !declarations.iter().zip(0..).any(written) {
                    let rest = format!(
                        "{}) {}",
                        formals.angle(0, 1),
                        formals.qubits(&[0, 1][..arity])
                    );
                    writeln!(self.text, "gate {name}({rest} {{ {makers}({rest}; }}")?;
                }
            }
        }
        for (declaration, position) in declarations.iter().zip(0..) {
            if !manner.unwritten.contains(&position) {
                writeln!(self.text, "{}", laid_out(declaration))?;
            }
        }
        let annotations: FxHashMap<_, _> = manner.annotations.iter().cloned().collect();
        for register in &self.frame.registers {
            let Register { name, size, .. } = register;
            if let Some(lines) = annotations.get(name) {
                self.text.extend_from_slice(lines.as_bytes());
            }
            let is_quantum = register.holds == Holds::Qubits;
            let (old, new) = if is_quantum {
                ("qreg", "qubit")
            } else {
                ("creg", "bit")
            };
            match (register.form, version) {
                (Form::Hardware, _) => {}
                (_, Version::Two) => writeln!(self.text, "{old} {name}[{size}];")?,
                (Form::Array, _) => writeln!(self.text, "{new}[{size}] {name};")?,
                (Form::Single, _) => writeln!(self.text, "{new} {name};")?,
            }
        }
        let identity = manner.dialect.spelling("id");
        for wire in unnamed_qubits(self.frame, circuit, self.qubits.count as usize) {
            writeln!(self.text, "{identity} {};", self.qubits.spell(wire))?;
        }
        Ok(())
    }

    fn gates(&mut self, gates: &'a [Gate]) -> io::Result<()> {
        match gates.iter().find(|gate| self.gate(gate).is_none()) {
            None => Ok(()),
            Some(gate) => Err(io::Error::new(
                io::ErrorKind::InvalidInput,
                format!("{gate:?} does not belong in this file"),
            )),
        }
    }

    fn gate(&mut self, gate: &'a Gate) -> Option<()> {
        match gate.op.kind {
            Kind::PLACEHOLDER => {}
            Kind::FENCE if gate.op.angle.is_zero() => {}
            Kind::FENCE => {
                let statement = self
                    .frame
                    .texts
                    .statements
                    .get(statement_number(&gate.op)?)?;
                self.text.extend_from_slice(laid_out(statement).as_bytes());
                self.text.push(b'\n');
            }
            _ if !self.gate_set.admits(gate) => return None,
            kind => {
                let name = self.gate_set.name(kind);
                let name = match own_definition(self.frame, self.gate_set, gate) {
                    Some(_) => name,
                    None => self.spellings[usize::from(kind.0)],
                };
                self.text.extend_from_slice(name.as_bytes());
                if self.gate_set.has_angle(kind) {
                    self.angle(&gate.op.angle);
                }
                for (&wire, separator) in gate.wires().iter().zip(b" ,") {
                    self.text.push(*separator);
                    self.text
                        .extend_from_slice(self.qubits.of_used(wire)?.as_bytes());
                }
                self.text.extend_from_slice(b";\n");
            }
        }
        Some(())
    }

    fn angle(&mut self, angle: &'a Angle) {
        if self.angles.len() == MAX_REMEMBERED_ANGLES {
            self.angles.clear();
        }
        let spell = || format!("({})", angle.to_real().text(self.frame.version));
        self.text
            .extend_from_slice(self.angles.entry(angle).or_insert_with(spell).as_bytes());
    }
}
