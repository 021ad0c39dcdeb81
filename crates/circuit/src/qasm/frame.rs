//! Everything in a file that is not a library gate.

mod readers;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::alike::{declare_alike, defined_gate};
use super::dialect::{Dialect, Preamble};
use super::fences::{is_barrier, statement_at};
use super::integers::compute_alike;
use super::pairs::Pairs;
use super::registers::{Form, Holds, Register};
use super::split::Split;
use super::{Version, words};
use crate::codec::{DecodeError, Reader, put_bytes, put_varint};
use crate::{Circuit, Cost, Coupling, Op};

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

impl WrittenCounts {
    /// What the file costs in its own gates, given its `lowered` cost and its
    /// [`surplus`](super::Vocabulary::surplus).
    pub fn cost(&self, lowered: Cost, surplus: u64) -> Cost {
        let gates = lowered.gates.min(self.gates as i64);
        Cost::new(lowered.two_qubit - surplus as i64, gates)
    }
}

/// The declarations of a file, and the statements that its fences stand for.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Frame {
    pub(super) version: Version,
    pub(super) registers: Vec<Register>,
    pub(super) texts: Texts,
    pub(super) written: WrittenCounts,
    pub(super) manner: Manner,
    pub(super) findings: Findings,
}

/// What a result has besides its registers and its library gates.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(super) struct Texts {
    /// Parameters and constants, then gates that the standard include file lacks, then statements on
    /// no wire.
    pub declarations: Vec<String>,
    /// Distinct, and in the order of their standard wording.
    pub statements: Vec<String>,
}

impl Texts {
    fn agree_with(&self, other: &Texts) -> bool {
        self.statements == other.statements
            && declare_alike(&self.declarations, &other.declarations)
    }
}

/// What else reading has found out about a file.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(super) struct Findings {
    /// The digit after the point in the version.
    pub minor_version: u8,
    /// The texts with each gate that is a standard one up to a phase as that, with every barrier's
    /// qubits, and with no statement on no wire, if that differs. Results may be worded either way.
    pub standard_texts: Option<Texts>,
    /// Whether those would have other phases.
    pub has_own_phases: bool,
    /// Whether the file runs a standard gate on three qubits or more, outside of its fences.
    pub has_wide_gate: bool,
    /// Whether it keeps gates for Braket with their arguments as written, and with names that capture
    /// none of the file's. An earlier release's frame may do neither.
    pub is_spelt: bool,
    /// The pairs of the two-qubit gates in its fences.
    pub pairs: Pairs,
}

/// How a result is written, beyond what it means.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(super) struct Manner {
    pub dialect: Dialect,
    pub preamble: Preamble,
    /// The positions of the declarations that the dialect has built in.
    pub unwritten: Vec<u32>,
    /// For readers that leave out a qubit with no gate: the qubits that had one, and have no kept one.
    pub busy: Vec<u32>,
    /// The other operands of the file's gates that have a `gphase`. Braket's simulator counts those
    /// too, and its circuits do not.
    pub phased: Vec<u32>,
    /// The names of annotated registers, each with the lines to write before it.
    pub annotations: Vec<(String, String)>,
    pub split: Split,
}

/// The format of a frame with the default manner and findings. The second format has the manner at
/// its end, and the third the manner and the findings. The fourth is the third for one that
/// [is spelt](Findings::is_spelt). The fifth is the third, and then whether it is spelt, the preamble
/// and the phased qubits. The sixth is the fifth, and then what has been [split](Split).
const PLAIN_FORMAT: u8 = 1;
const MANNERED_FORMAT: u8 = 2;
const FULL_FORMAT: u8 = 3;
const SPELT_FORMAT: u8 = 4;
const PREAMBLE_FORMAT: u8 = 5;
const SPLIT_FORMAT: u8 = 6;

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

    /// The qubits that a result gives a gate that does nothing, if it has no other for them.
    pub fn busy_qubits(&self) -> impl Iterator<Item = u32> {
        (self.manner.busy.iter().chain(&self.manner.phased)).copied()
    }

    /// What the file calls `wire`, such as `q[3]`.
    pub fn wire_name(&self, wire: u32) -> Option<String> {
        let (register, index) = self.wire(wire)?;
        Some(register.wire_name(index).to_string())
    }

    /// The register that has `wire`, and its index there.
    pub(super) fn wire(&self, wire: u32) -> Option<(&Register, u32)> {
        let mut index = wire;
        for register in self.holding(Holds::Qubits).chain(self.holding(Holds::Bits)) {
            if index < register.size {
                return Some((register, index));
            }
            index -= register.size;
        }
        None
    }

    /// The gates of the file before lowering.
    pub fn written(&self) -> WrittenCounts {
        self.written
    }

    /// Whether this file and its `result` declare the same things and have the same kept statements, so
    /// that their wires and fence gates mean the same and their circuits can be compared gate by gate.
    ///
    /// The result must be in this file's dialect, but any file with no include may have a standard one.
    pub fn matches(&self, result: &Frame) -> bool {
        fn annotations(frame: &Frame) -> BTreeSet<&(String, String)> {
            frame.manner.annotations.iter().collect()
        }
        let dialects = (self.manner.dialect, result.manner.dialect);
        self.version == result.version
            && (dialects.0 == dialects.1 || dialects == (Dialect::Braket, Dialect::Standard))
            && [Holds::Qubits, Holds::Bits]
                .iter()
                .all(|&holds| self.holding(holds).eq(result.holding(holds)))
            && annotations(self) == annotations(result)
            && (self.texts.agree_with(&result.texts)
                || self.standard_texts().agree_with(result.standard_texts())
                    && (result.capturing()).all(|it| self.texts.declarations.contains(it))
                    && compute_alike([self, result]))
    }

    /// The written definitions in which Braket would take a register for a qubit or a parameter with
    /// a name that a result makes up.
    pub(super) fn capturing(&self) -> impl Iterator<Item = &String> {
        let is_made_up = |name: &&str| name.starts_with("qubit_") || name.starts_with("angle_");
        let names = self.holding(Holds::Qubits).map(|it| &*it.name);
        let names = BTreeSet::from_iter(names.filter(is_made_up));
        let may_capture = self.manner.dialect == Dialect::Braket && !names.is_empty();
        let captures = move |&(text, position): &(&String, u32)| {
            may_capture
                && defined_gate(text).is_some()
                && !self.manner.unwritten.contains(&position)
                && words(text).any(|word| names.contains(word))
        };
        let declarations = self.texts.declarations.iter().zip(0..);
        declarations.filter(captures).map(|(text, _)| text)
    }

    /// Whether a `result` that [matches](Frame::matches) is also written as a new one would be, so that
    /// the tool which reads this file takes it.
    pub fn is_written_like(&self, result: &Frame) -> bool {
        let (ours, theirs) = (&self.manner, &result.manner);
        // What is left of a file in Braket's names may be in shared ones.
        let is_brakets = (ours.dialect, ours.preamble) == (Dialect::Braket, Preamble::Usual);
        ours.dialect == theirs.dialect
            && (ours.preamble == theirs.preamble || is_brakets)
            && (&ours.busy, &ours.phased) == (&theirs.busy, &theirs.phased)
            && self.texts.agree_with(&result.texts)
    }

    /// Whether the kept statements of a `result` that [matches](Frame::matches) have the phases of this
    /// file's. If not, the two are equal up to a phase that depends on how often those statements run.
    pub fn has_phases_of(&self, result: &Frame) -> bool {
        declare_alike(&self.texts.declarations, &result.texts.declarations)
            || !(self.findings.has_own_phases || result.findings.has_own_phases)
    }

    fn standard_texts(&self) -> &Texts {
        (self.findings.standard_texts.as_ref()).unwrap_or(&self.texts)
    }

    /// Whether a statement is written at `op`, and is no barrier.
    pub(crate) fn takes_time(&self, op: &Op) -> bool {
        let text = statement_at(op).and_then(|number| self.texts.statements.get(number));
        text.is_some_and(|it| !is_barrier(it))
    }

    pub(crate) fn has_wide_gate(&self) -> bool {
        self.findings.has_wide_gate
    }

    pub(crate) fn pairs_in_fences(&self) -> &Pairs {
        &self.findings.pairs
    }

    pub(super) fn holding(&self, holds: Holds) -> impl Iterator<Item = &Register> {
        self.registers
            .iter()
            .filter(move |register| register.holds == holds)
    }

    /// The oldest format that can hold the frame.
    fn format(&self) -> u8 {
        if self.manner.split != Split::default() {
            SPLIT_FORMAT
        } else if self.manner.preamble != Preamble::Usual || !self.manner.phased.is_empty() {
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
        put_varint(out, self.registers.len() as u64);
        for register in &self.registers {
            put_bytes(out, register.name.as_bytes());
            out.extend([register.holds as u8, register.form as u8]);
            put_varint(out, register.size.into());
        }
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
    }

    /// Reads what [`Frame::encode`] wrote.
    pub fn decode(reader: &mut Reader) -> Result<Frame, DecodeError> {
        let format = reader.byte()?;
        if !(PLAIN_FORMAT..=SPLIT_FORMAT).contains(&format) {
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
        let frame = Frame {
            version,
            registers,
            texts,
            written,
            manner,
            findings,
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

pub(super) fn list<T>(
    reader: &mut Reader,
    item: impl Fn(&mut Reader) -> Result<T, DecodeError>,
) -> Result<Vec<T>, DecodeError> {
    (0..reader.count(usize::MAX)?)
        .map(|_| item(reader))
        .collect()
}
