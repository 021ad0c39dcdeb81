//! The bytes of a stored frame, in each format that there has been.

use std::collections::BTreeSet;

use regraft_circuit::codec::{DecodeError, Reader, put_bytes, put_varint};
use regraft_circuit::{Circuit, Coupling};

use super::{Bodies, Findings, Frame, Manner, Texts, WrittenCounts};
use crate::dialect::{Dialect, Preamble};
use crate::kept_gates::KeptGates;
use crate::pairs::Pairs;
use crate::registers::{Form, Holds, Register};
use crate::split::Split;
use crate::version::Version;

/// The format of a frame with the default manner and findings. The second format has the manner at
/// its end, and the third the manner and the findings. The fourth is the third for one that
/// [is spelt](Findings::is_spelt). The fifth is the third, and then whether it is spelt, the preamble
/// and the phased qubits. The sixth is the fifth, and then what has been [split](Split). The seventh
/// is the sixth, and then the [`Bodies`]. The eighth is the seventh, and then the [`KeptGates`].
const PLAIN_FORMAT: u8 = 1;
const MANNERED_FORMAT: u8 = 2;
const FULL_FORMAT: u8 = 3;
const SPELT_FORMAT: u8 = 4;
const PREAMBLE_FORMAT: u8 = 5;
const SPLIT_FORMAT: u8 = 6;
const BODIES_FORMAT: u8 = 7;
const KEEPING_FORMAT: u8 = 8;

impl Frame {
    /// The oldest format that can hold the frame.
    fn format(&self) -> u8 {
        let manner = &self.manner;
        if !manner.kept_gates.is_empty() {
            KEEPING_FORMAT
        } else if self.bodies != Bodies::default() {
            BODIES_FORMAT
        } else if manner.split != Split::default() {
            SPLIT_FORMAT
        } else if manner.preamble != Preamble::Usual || !manner.phased.is_empty() {
            PREAMBLE_FORMAT
        } else if self.findings.is_spelt {
            SPELT_FORMAT
        } else if self.findings != Findings::default() {
            FULL_FORMAT
        } else if self.manner != Manner::default() {
            MANNERED_FORMAT
        } else {
            PLAIN_FORMAT
        }
    }

    /// Appends the frame's one encoding.
    pub fn encode(&self, out: &mut Vec<u8>) {
        let format = self.format();
        out.extend([format, self.version as u8]);
        put_registers(out, &self.registers);
        self.texts.encode(out);
        for count in [
            self.written.gates,
            self.written.two_qubit,
            self.written.wider,
        ] {
            put_varint(out, count);
        }
        if format >= MANNERED_FORMAT {
            self.manner.encode(out);
        }
        if format >= FULL_FORMAT {
            self.findings.encode(out);
        }
        if format >= PREAMBLE_FORMAT {
            out.extend([self.findings.is_spelt.into(), self.manner.preamble as u8]);
            put_numbers(out, &self.manner.phased);
        }
        if format >= SPLIT_FORMAT {
            self.manner.split.encode(out);
        }
        if format >= BODIES_FORMAT {
            put_registers(out, &self.bodies.formals);
            out.push(self.bodies.are_refused.into());
        }
        if format >= KEEPING_FORMAT {
            out.push(self.manner.kept_gates.bits());
        }
    }

    /// Reads what [`Frame::encode`] wrote.
    pub fn decode(reader: &mut Reader) -> Result<Frame, DecodeError> {
        let format = reader.byte()?;
        if !(PLAIN_FORMAT..=KEEPING_FORMAT).contains(&format) {
            return Err(DecodeError::Invalid("a frame of an unknown version"));
        }
        let version = one_of(reader, [Version::Two, Version::Three])?;
        let registers = read_registers(reader)?;
        let texts = Texts::decode(reader)?;
        let (gates, two_qubit, wider) = (reader.varint()?, reader.varint()?, reader.varint()?);
        let written = WrittenCounts {
            gates,
            two_qubit,
            wider,
        };
        let mut manner = match format {
            PLAIN_FORMAT => Manner::default(),
            _ => Manner::decode(reader)?,
        };
        let mut findings = match format {
            FULL_FORMAT.. => Findings::decode(reader, format == SPELT_FORMAT)?,
            _ => Findings::default(),
        };
        if format >= PREAMBLE_FORMAT {
            findings.is_spelt = one_of(reader, [false, true])?;
            manner.preamble = one_of(reader, Preamble::ALL)?;
            manner.phased = list(reader, |reader| reader.u32())?;
        }
        if format >= SPLIT_FORMAT {
            manner.split = Split::decode(reader)?;
        }
        let mut bodies = Bodies::default();
        if format >= BODIES_FORMAT {
            bodies.formals = read_registers(reader)?;
            bodies.are_refused = one_of(reader, [false, true])?;
        }
        if format >= KEEPING_FORMAT {
            manner.kept_gates = KeptGates::from_bits(reader.byte()?)
                .ok_or(DecodeError::Invalid("an unknown gate to keep"))?;
        }
        let frame = Frame {
            huge_calls: Default::default(),
            version,
            registers,
            texts,
            written,
            manner,
            findings,
            bodies,
            undefined: Default::default(),
        };
        match frame.format() == format {
            true => Ok(frame),
            false => Err(DecodeError::Invalid("a default written out")),
        }
    }
}

impl Texts {
    fn encode(&self, out: &mut Vec<u8>) {
        for texts in [&self.declarations, &self.statements] {
            put_varint(out, texts.len() as u64);
            (texts.iter()).for_each(|text| put_bytes(out, text.as_bytes()));
        }
    }

    fn decode(reader: &mut Reader) -> Result<Texts, DecodeError> {
        let mut texts = || list(reader, |reader| reader.text().map(str::to_owned));
        Ok(Texts {
            declarations: texts()?,
            statements: texts()?,
        })
    }
}

impl Findings {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend([
            self.minor_version,
            self.has_own_phases.into(),
            self.has_wide_gate.into(),
            self.pairs.has_unknown.into(),
            self.standard_texts.is_some().into(),
        ]);
        (self.standard_texts.iter()).for_each(|texts| texts.encode(out));
        Coupling::listing(self.pairs.known.iter().map(|&(a, b)| [a, b]).collect()).encode(out);
    }

    fn decode(reader: &mut Reader, is_spelt: bool) -> Result<Findings, DecodeError> {
        let minor_version = one_of(reader, [0, 1])?;
        let mut flag = || one_of(reader, [false, true]);
        let (has_own_phases, has_wide_gate, has_unknown) = (flag()?, flag()?, flag()?);
        let standard_texts = flag()?.then(|| Texts::decode(reader)).transpose()?;
        let pairs = Coupling::decode(reader)?;
        let both_ways = pairs
            .pairs()
            .into_iter()
            .flat_map(|(a, b)| [(a, b), (b, a)]);
        let known = (both_ways.filter(|&(a, b)| !pairs.directions().lacks([a, b]))).collect();
        Ok(Findings {
            minor_version,
            standard_texts,
            has_own_phases,
            has_wide_gate,
            is_spelt,
            pairs: Pairs { known, has_unknown },
        })
    }
}

impl Manner {
    fn encode(&self, out: &mut Vec<u8>) {
        out.push(self.dialect as u8);
        put_numbers(out, &self.unwritten);
        put_numbers(out, &self.busy);
        put_varint(out, self.annotations.len() as u64);
        for (register, lines) in &self.annotations {
            put_bytes(out, register.as_bytes());
            put_bytes(out, lines.as_bytes());
        }
    }

    fn decode(reader: &mut Reader) -> Result<Manner, DecodeError> {
        Ok(Manner {
            dialect: one_of(reader, Dialect::ALL)?,
            unwritten: list(reader, |reader| reader.u32())?,
            busy: list(reader, |reader| reader.u32())?,
            annotations: list(reader, |reader| {
                Ok((reader.text()?.to_owned(), reader.text()?.to_owned()))
            })?,
            ..Manner::default()
        })
    }
}

impl Split {
    fn encode(&self, out: &mut Vec<u8>) {
        let put = |out: &mut Vec<u8>, text: &String| put_bytes(out, text.as_bytes());
        put_varint(out, self.measurements.len() as u64);
        (self.measurements.iter().flatten()).for_each(|it| put(out, it));
        for texts in [
            &self.arrows,
            &self.resets,
            &self.initialised,
            &self.inner_barriers,
        ] {
            put_varint(out, texts.len() as u64);
            texts.iter().for_each(|it| put(out, it));
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            measurements: ordered(reader, |it| Ok([text(it)?, text(it)?]))?,
            arrows: ordered(reader, text)?,
            resets: ordered(reader, text)?,
            initialised: ordered(reader, text)?,
            inner_barriers: ordered(reader, text)?,
        })
    }
}

fn put_registers(out: &mut Vec<u8>, registers: &[Register]) {
    put_varint(out, registers.len() as u64);
    for register in registers {
        put_bytes(out, register.name.as_bytes());
        out.extend([register.holds as u8, register.form as u8]);
        put_varint(out, register.size.into());
    }
}

fn read_registers(reader: &mut Reader) -> Result<Vec<Register>, DecodeError> {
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
    Ok(registers)
}

fn text(reader: &mut Reader) -> Result<String, DecodeError> {
    reader.text().map(str::to_owned)
}

fn ordered<T: Ord>(
    reader: &mut Reader,
    item: impl Fn(&mut Reader) -> Result<T, DecodeError>,
) -> Result<BTreeSet<T>, DecodeError> {
    let items = list(reader, item)?;
    match items.is_sorted_by(|a, b| a < b) {
        true => Ok(BTreeSet::from_iter(items)),
        false => Err(DecodeError::Invalid("a set out of order")),
    }
}

fn put_numbers(out: &mut Vec<u8>, numbers: &[u32]) {
    put_varint(out, numbers.len() as u64);
    numbers.iter().for_each(|&n| put_varint(out, n.into()));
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
