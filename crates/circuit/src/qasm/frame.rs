//! Everything in a file that is not a library gate.

use serde::{Deserialize, Serialize};

use super::Version;
use super::dialect::Dialect;
use super::registers::{Form, Holds, Register};
use crate::Circuit;
use crate::codec::{DecodeError, Reader, put_bytes, put_varint};

/// A file, read and lowered.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Program {
    /// Library gates and fences. The qubits come first, in order of declaration, and then the bits.
    pub circuit: Circuit,
    /// What is needed to write any equal circuit as a file like this one.
    pub frame: Frame,
}

/// The gates of a file before lowering. A call on whole registers counts once for each wire.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WrittenCounts {
    /// All gates that are not conditioned.
    pub gates: u64,
    /// Those on two qubits.
    pub two_qubit: u64,
    /// Those on three qubits or more.
    pub wider: u64,
}

/// The declarations of a file, and the statements that its fences stand for.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Frame {
    pub(super) version: Version,
    pub(super) registers: Vec<Register>,
    /// Parameters and constants, then gates that the standard include file lacks.
    pub(super) declarations: Vec<String>,
    /// Sorted and distinct.
    pub(super) statements: Vec<String>,
    pub(super) written: WrittenCounts,
    pub(super) manner: Manner,
}

/// How a result is written, beyond what it means.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(super) struct Manner {
    pub dialect: Dialect,
    /// The positions of the declarations that the dialect has built in.
    pub unwritten: Vec<u32>,
    /// For Braket, whose results leave out a qubit that has no gate: the qubits that had one.
    pub busy: Vec<u32>,
    /// The names of annotated registers, each with the lines to write before it.
    pub annotations: Vec<(String, String)>,
}

/// The format of a frame with the default manner. The other format has the manner at its end.
const PLAIN_FORMAT: u8 = 1;
const MANNERED_FORMAT: u8 = 2;

impl Frame {
    /// The frame of an OpenQASM 2 file with one register, `q`, and no fences. Only suits a gate set
    /// whose gates are all in the original `qelib1.inc`.
    pub fn plain(qubits: u32) -> Frame {
        let register = Register {
            name: "q".into(),
            holds: Holds::Qubits,
            form: Form::Array,
            size: qubits,
        };
        Frame {
            registers: vec![register],
            ..Frame::default()
        }
    }

    /// The version of OpenQASM that the file is in.
    pub fn version(&self) -> Version {
        self.version
    }

    /// The number of qubits. Wires from this number on are classical bits.
    pub fn qubits(&self) -> u32 {
        self.holding(Holds::Qubits)
            .map(|register| register.size)
            .sum()
    }

    /// Whether the file names a device's own qubits, such as `$3`.
    pub fn has_hardware_qubits(&self) -> bool {
        (self.registers.iter()).any(|register| register.form == Form::Hardware)
    }

    /// What the file calls `wire`, such as `q[3]`.
    pub fn wire_name(&self, wire: u32) -> Option<String> {
        let mut index = wire;
        for register in self.holding(Holds::Qubits).chain(self.holding(Holds::Bits)) {
            if index < register.size {
                return Some(register.wire_name(index).to_string());
            }
            index -= register.size;
        }
        None
    }

    /// The gates of the file before lowering.
    pub fn written(&self) -> WrittenCounts {
        self.written
    }

    /// Whether both files declare the same things and have the same kept statements, so that their
    /// wires and fence gates mean the same and their circuits can be compared gate by gate.
    pub fn matches(&self, other: &Frame) -> bool {
        self.version == other.version
            && [Holds::Qubits, Holds::Bits]
                .iter()
                .all(|&holds| self.holding(holds).eq(other.holding(holds)))
            && self.declarations == other.declarations
            && self.statements == other.statements
    }

    pub(super) fn holding(&self, holds: Holds) -> impl Iterator<Item = &Register> {
        self.registers
            .iter()
            .filter(move |register| register.holds == holds)
    }

    /// Appends the frame's one encoding.
    pub fn encode(&self, out: &mut Vec<u8>) {
        let is_plain = self.manner == Manner::default();
        let format = if is_plain {
            PLAIN_FORMAT
        } else {
            MANNERED_FORMAT
        };
        out.extend([format, self.version as u8]);
        put_varint(out, self.registers.len() as u64);
        for register in &self.registers {
            put_bytes(out, register.name.as_bytes());
            out.extend([register.holds as u8, register.form as u8]);
            put_varint(out, register.size.into());
        }
        for texts in [&self.declarations, &self.statements] {
            put_varint(out, texts.len() as u64);
            texts
                .iter()
                .for_each(|text| put_bytes(out, text.as_bytes()));
        }
        for count in [
            self.written.gates,
            self.written.two_qubit,
            self.written.wider,
        ] {
            put_varint(out, count);
        }
        if !is_plain {
            self.manner.encode(out);
        }
    }

    /// Reads what [`Frame::encode`] wrote.
    pub fn decode(reader: &mut Reader) -> Result<Frame, DecodeError> {
        let format = reader.byte()?;
        if ![PLAIN_FORMAT, MANNERED_FORMAT].contains(&format) {
            return Err(DecodeError::Invalid("a frame of an unknown version"));
        }
        let version = one_of(reader, [Version::Two, Version::Three])?;
        let registers = list(reader, |reader| {
            Ok(Register {
                name: reader.text()?.to_owned(),
                holds: one_of(reader, [Holds::Qubits, Holds::Bits])?,
                form: one_of(reader, [Form::Array, Form::Single, Form::Hardware])?,
                size: reader.u32()?,
            })
        })?;
        let wires: u64 = registers
            .iter()
            .map(|register| u64::from(register.size))
            .sum();
        if wires > Circuit::MAX_WIRES.into() {
            return Err(DecodeError::Invalid("too many wires"));
        }
        let declarations = list(reader, |reader| reader.text().map(str::to_owned))?;
        let statements = list(reader, |reader| reader.text().map(str::to_owned))?;
        let (gates, two_qubit, wider) = (reader.varint()?, reader.varint()?, reader.varint()?);
        let written = WrittenCounts {
            gates,
            two_qubit,
            wider,
        };
        let manner = match format {
            PLAIN_FORMAT => Manner::default(),
            _ => Manner::decode(reader)?,
        };
        Ok(Frame {
            manner,
            version,
            registers,
            declarations,
            statements,
            written,
        })
    }
}

impl Manner {
    fn encode(&self, out: &mut Vec<u8>) {
        out.push(self.dialect as u8);
        for numbers in [&self.unwritten, &self.busy] {
            put_varint(out, numbers.len() as u64);
            numbers.iter().for_each(|&n| put_varint(out, n.into()));
        }
        put_varint(out, self.annotations.len() as u64);
        for (register, lines) in &self.annotations {
            put_bytes(out, register.as_bytes());
            put_bytes(out, lines.as_bytes());
        }
    }

    fn decode(reader: &mut Reader) -> Result<Manner, DecodeError> {
        let manner = Manner {
            dialect: one_of(reader, Dialect::ALL)?,
            unwritten: list(reader, |reader| reader.u32())?,
            busy: list(reader, |reader| reader.u32())?,
            annotations: list(reader, |reader| {
                Ok((reader.text()?.to_owned(), reader.text()?.to_owned()))
            })?,
        };
        match manner == Manner::default() {
            true => Err(DecodeError::Invalid("a default written out")),
            false => Ok(manner),
        }
    }
}

fn one_of<T: Copy, const N: usize>(reader: &mut Reader, values: [T; N]) -> Result<T, DecodeError> {
    values
        .get(usize::from(reader.byte()?))
        .copied()
        .ok_or(DecodeError::Invalid("an unknown tag"))
}

fn list<T>(
    reader: &mut Reader,
    item: impl Fn(&mut Reader) -> Result<T, DecodeError>,
) -> Result<Vec<T>, DecodeError> {
    (0..reader.count(usize::MAX)?)
        .map(|_| item(reader))
        .collect()
}
