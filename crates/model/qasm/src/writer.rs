//! Writes a circuit inside the frame of the file that it came from.

mod bodies;
mod declarations;
mod idle;
mod own_names;
mod preamble;
mod rejoin;
mod wholes;

use std::borrow::Cow;
use std::io::{self, Write};

use rayon::prelude::*;
use regraft_circuit::fence::statement_number;
use regraft_circuit::{Angle, DenseWires, Gate, Gates, Kind};
use rustc_hash::FxHashMap;

use self::bodies::with_whole_bodies;
use self::declarations::Declarations;
use self::idle::IdleCalls;
use self::own_names::with_own_names;
use self::preamble::{needs_own_name, preamble, spelling};
use self::rejoin::Body;
use crate::basis::Basis;
use crate::body::KEEPING_MARK;
use crate::dialect::{Dialect, Preamble, QIBO_SIGNATURE};
use crate::frame::Frame;
use crate::kept_gates;
use crate::registers::{Form, Holds, Register};
use crate::version::Version;
use crate::words::is_remark;

/// How many gates a core writes at a time, at least and at most.
const PIECE_GATES: [usize; 2] = [1 << 12, 1 << 15];
const MAX_REMEMBERED_ANGLES: usize = 1 << 12;

/// Writes `circuit` as OpenQASM of the frame's version. Placeholders are left out; apart from them,
/// reading the text gives the same circuit, up to the order of the gates of a fence.
///
/// Fails with [`io::ErrorKind::InvalidInput`] at a gate that does not fit `frame` or `gate_set`.
pub fn write_qasm(
    frame: &Frame,
    circuit: &impl Gates,
    gate_set: &Basis,
    out: &mut impl Write,
) -> io::Result<()> {
    match frame.has_bodies() {
        true => write_in_order(frame, &with_whole_bodies(frame, circuit), gate_set, out),
        false => write_in_order(frame, circuit, gate_set, out),
    }
}

fn write_in_order(
    frame: &Frame,
    circuit: &impl Gates,
    gate_set: &Basis,
    out: &mut impl Write,
) -> io::Result<()> {
    let frame = &*with_own_names(frame, circuit, gate_set);
    let mut body = Body::new(frame, circuit);
    let declarations = Declarations::new(frame, circuit);
    let qubits = QubitNames::new(frame, circuit);
    let idle = IdleCalls::new(frame, circuit);
    if !idle.in_branches.is_empty() {
        let identity = spelling(frame, "id");
        body.begin_branches_with(circuit, |branch| {
            let own = idle.in_branches.range((branch, 0)..(branch + 1, 0));
            String::from_iter(own.map(|it| format!("\n{identity} {};", qubits.spell(it.1))))
        });
    }
    let spellings = Vec::from_iter(
        gate_set
            .kinds()
            .map(|it| spelling(frame, gate_set.name(it))),
    );
    let writer = || Writer {
        body: &body,
        declarations: &declarations,
        spellings: &spellings,
        frame,
        gate_set,
        qubits: &qubits,
        angles: FxHashMap::default(),
        text: Vec::new(),
    };
    let mut first = writer();
    first.header(circuit, idle)?;
    out.write_all(&first.text)?;
    // Each core keeps one writer, with its memory and its angles, for a piece of every round.
    let [least, most] = PIECE_GATES;
    let count = rayon::current_num_threads()
        .min(circuit.size().div_ceil(most))
        .max(1);
    let mut writers = Vec::from_iter((0..count).map(|_| writer()));
    let write = |slice: Cow<[Gate]>| {
        let piece = slice.len().div_ceil(count).clamp(least, most);
        for round in slice.chunks(count * piece) {
            let pieces = writers.par_iter_mut().zip(round.par_chunks(piece));
            pieces.try_for_each(|(writer, gates)| writer.gates(gates))?;
            for writer in &mut writers {
                out.write_all(&writer.text)?;
                writer.text.clear();
            }
        }
        Ok(())
    };
    match &body.gates {
        Some(joined) => joined.slices().try_for_each(write),
        None => circuit.slices().try_for_each(write),
    }
}

/// The names of a frame's qubits, of which those that a circuit uses are at hand.
struct QubitNames<'a> {
    /// Each register of qubits, after its first wire.
    registers: Vec<(u32, &'a Register)>,
    wires: DenseWires,
    /// By dense number. Bits have none.
    used: Vec<Option<String>>,
}

impl<'a> QubitNames<'a> {
    fn new(frame: &'a Frame, circuit: &impl Gates) -> Self {
        let (mut registers, mut count) = (Vec::new(), 0);
        for register in frame.holding(Holds::Qubits) {
            registers.push((count, register));
            count += register.size;
        }
        let formals = frame.formal_wires();
        let mut first = formals.start;
        for register in &frame.bodies.formals {
            registers.push((first, register));
            first += register.size;
        }
        let mut names = Self {
            registers,
            wires: DenseWires::of(circuit),
            used: Vec::new(),
        };
        let wires = (0..names.wires.count()).map(|dense| names.wires.original(dense));
        let name = |wire| (wire < count || formals.contains(&wire)).then(|| names.spell(wire));
        names.used = wires.map(name).collect();
        names
    }

    fn spell(&self, qubit: u32) -> String {
        let after = self.registers.partition_point(|&(first, _)| first <= qubit);
        let (first, register) = self.registers[after - 1];
        register.wire_name(qubit - first).to_string()
    }

    /// The name of a wire of the circuit, if it is a qubit.
    fn of_used(&self, wire: u32) -> Option<&String> {
        self.used.get(self.wires.dense(wire)? as usize)?.as_ref()
    }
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

struct Writer<'a> {
    /// By kind.
    spellings: &'a [String],
    body: &'a Body<'a>,
    declarations: &'a Declarations,
    frame: &'a Frame,
    gate_set: &'a Basis,
    qubits: &'a QubitNames<'a>,
    angles: FxHashMap<Angle, String>,
    text: Vec<u8>,
}

impl Writer<'_> {
    fn header(&mut self, circuit: &impl Gates, idle: IdleCalls) -> io::Result<()> {
        let version = self.frame.version;
        let number = if version == Version::Two { 2 } else { 3 };
        let minor = self.frame.findings.minor_version;
        if self.frame.manner.dialect == Dialect::Qibo {
            writeln!(self.text, "{QIBO_SIGNATURE}, and optimised by regraft")?;
        }
        writeln!(self.text, "OPENQASM {number}.{minor};")?;
        if self.frame.bodies.are_refused {
            writeln!(self.text, "{KEEPING_MARK}")?;
        }
        let manner = &self.frame.manner;
        if !manner.kept_gates.is_empty() {
            writeln!(self.text, "{} {}", kept_gates::MARK, manner.kept_gates)?;
        }
        let preamble = preamble(self.frame, circuit, self.gate_set, idle.has_identity);
        // Of a preamble's `rz` and a kept `rz_custom`, the first to be read gets the latter name.
        let (first, last) = match manner.preamble {
            Preamble::BuiltIn => ("", &*preamble),
            _ => (&*preamble, ""),
        };
        write!(
            self.text,
            "{first}{}{}",
            idle.definitions, self.body.definitions
        )?;
        write!(self.text, "{}{last}", self.declarations.at_the_top)?;
        for register in &self.frame.registers {
            if register.form != Form::Hardware && !self.body.declared.contains(&*register.name) {
                writeln!(self.text, "{};", self.body.declaration(register))?;
            }
        }
        for (gate, wire) in idle.calls {
            writeln!(self.text, "{gate} {};", self.qubits.spell(wire))?;
        }
        Ok(())
    }

    fn gates(&mut self, gates: &[Gate]) -> io::Result<()> {
        match gates.iter().find(|gate| self.gate(gate).is_none()) {
            None => Ok(()),
            Some(gate) => Err(io::Error::new(
                io::ErrorKind::InvalidInput,
                format!("{gate:?} does not belong in this file"),
            )),
        }
    }

    fn gate(&mut self, gate: &Gate) -> Option<()> {
        match gate.op.kind {
            Kind::PLACEHOLDER => {}
            Kind::FENCE if gate.op.angle.is_zero() => {}
            Kind::FENCE => {
                let number = statement_number(&gate.op)?;
                let statement = self.body.statements.get(number)?.trim_start();
                self.text.extend_from_slice(laid_out(statement).as_bytes());
                self.text.push(b'\n');
                if let Some(lines) = self.declarations.later.get(&number) {
                    self.text.extend_from_slice(lines.as_bytes());
                }
            }
            _ if !self.gate_set.admits(gate) => return None,
            kind => {
                let name = self.gate_set.name(kind);
                let name = match needs_own_name(self.frame, self.gate_set, gate) {
                    true => name,
                    false => &self.spellings[usize::from(kind.0)],
                };
                self.text.extend_from_slice(name.as_bytes());
                if self.gate_set.has_range(kind) {
                    let angle = gate.op.angle.to_principal_real();
                    write!(self.text, "({})", self.frame.version.portable_text(&angle)).ok()?;
                } else if self.gate_set.has_angle(kind) {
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

    fn angle(&mut self, angle: &Angle) {
        if let Some(known) = self.angles.get(angle) {
            return self.text.extend_from_slice(known.as_bytes());
        }
        if self.angles.len() == MAX_REMEMBERED_ANGLES {
            self.angles.clear();
        }
        let text = format!("({})", self.frame.version.portable_text(&angle.to_real()));
        self.text.extend_from_slice(text.as_bytes());
        self.angles.insert(angle.clone(), text);
    }
}
