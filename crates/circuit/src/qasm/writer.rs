//! Writes a circuit inside the frame of the file that it came from.

use std::collections::BTreeSet;
use std::io::{self, Write};

use rustc_hash::FxHashMap;

use super::Version;
use super::fences::statement_number;
use super::frame::Frame;
use super::registers::{Form, Holds, Register};
use crate::{Angle, Circuit, Gate, GateSet, Kind};

const CHUNK_BYTES: usize = 1 << 16;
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
    let qubits = frame
        .holding(Holds::Qubits)
        .flat_map(|register| (0..register.size).map(|index| register.wire_name(index).to_string()));
    let (text, angles) = (Vec::new(), FxHashMap::default());
    let mut writer = Writer {
        frame,
        gate_set,
        qubits: qubits.collect(),
        angles,
        text,
    };
    writer.header(circuit)?;
    for gate in &circuit.gates {
        writer.gate(gate).ok_or_else(|| {
            io::Error::new(
                io::ErrorKind::InvalidInput,
                format!("{gate:?} does not belong in this file"),
            )
        })?;
        if writer.text.len() >= CHUNK_BYTES {
            out.write_all(&writer.text)?;
            writer.text.clear();
        }
    }
    out.write_all(&writer.text)
}

struct Writer<'a> {
    frame: &'a Frame,
    gate_set: &'a GateSet,
    qubits: Vec<String>,
    angles: FxHashMap<&'a Angle, String>,
    text: Vec<u8>,
}

impl<'a> Writer<'a> {
    fn header(&mut self, circuit: &Circuit) -> io::Result<()> {
        let version = self.frame.version;
        let number = if version == Version::Two { 2 } else { 3 };
        writeln!(self.text, "OPENQASM {number}.0;")?;
        let manner = &self.frame.manner;
        if let Some(file) = manner.dialect.include_file(version) {
            writeln!(self.text, "include \"{file}\";")?;
        }
        for (declaration, position) in self.frame.declarations.iter().zip(0..) {
            if !manner.unwritten.contains(&position) {
                writeln!(self.text, "{declaration}")?;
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
        self.keep_busy(circuit)?;
        self.keep_width(circuit)
    }

    /// Gives an identity to each qubit that must have a gate, and has none left.
    fn keep_busy(&mut self, circuit: &Circuit) -> io::Result<()> {
        let mut idle = BTreeSet::from_iter(&self.frame.manner.busy);
        for gate in circuit.gates.iter().filter(|gate| gate.op.kind.is_gate()) {
            if idle.is_empty() {
                break;
            }
            gate.wires().iter().for_each(|wire| _ = idle.remove(wire));
        }
        let mut names = idle
            .iter()
            .filter_map(|&&wire| self.qubits.get(wire as usize));
        names.try_for_each(|name| writeln!(self.text, "i {name};"))
    }

    /// Hardware qubits are not declared, so a file is only as wide as the highest one it mentions.
    fn keep_width(&mut self, circuit: &Circuit) -> io::Result<()> {
        let is_hardware = self
            .frame
            .registers
            .iter()
            .any(|register| register.form == Form::Hardware);
        let Some(name) = self.qubits.last().filter(|_| is_hardware) else {
            return Ok(());
        };
        let highest = self.qubits.len() as u32 - 1;
        // A copied statement has the wire of the variables, and may fence qubits that it does not name.
        let has_copies = self
            .frame
            .wire_name(circuit.wires.saturating_sub(1))
            .is_none();
        let mentions = |gate: &Gate| {
            gate.wires.contains(&highest)
                && (gate.op.kind.is_gate() || gate.op.kind == Kind::FENCE && !has_copies)
        };
        if circuit.gates.iter().any(mentions) || self.frame.manner.busy.last() == Some(&highest) {
            Ok(())
        } else {
            let identity = self.frame.manner.dialect.spelling("id");
            writeln!(self.text, "{identity} {name};")
        }
    }

    fn gate(&mut self, gate: &'a Gate) -> Option<()> {
        match gate.op.kind {
            Kind::PLACEHOLDER => {}
            Kind::FENCE if gate.op.angle.is_zero() => {}
            Kind::FENCE => {
                let statement = self.frame.statements.get(statement_number(&gate.op)?)?;
                self.text.extend_from_slice(statement.as_bytes());
                self.text.push(b'\n');
            }
            _ if !self.gate_set.admits(gate) => return None,
            kind => {
                let name = self.frame.manner.dialect.spelling(self.gate_set.name(kind));
                self.text.extend_from_slice(name.as_bytes());
                if self.gate_set.has_angle(kind) {
                    self.angle(&gate.op.angle);
                }
                for (&wire, separator) in gate.wires().iter().zip(b" ,") {
                    self.text.push(*separator);
                    self.text
                        .extend_from_slice(self.qubits.get(wire as usize)?.as_bytes());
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
