//! The qubits that a user declares to be 0: as `--zero` lists them, and as the qubits of one file.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use regraft_circuit::codec::{DecodeError, Reader, put_varint};
use regraft_circuit::limits::MAX_WIRES;

use crate::frame::Frame;
use crate::registers::Holds;

/// The items that are no register's name.
const WORDS: [&str; 2] = ["all", "resets"];

/// A list such as `0,17-83,anc,resets`. The default is the empty one, which assumes nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ZeroList(Vec<Item>);

#[derive(Clone, Debug, PartialEq, Eq)]
enum Item {
    Qubits(Range<u32>),
    /// A register, or one of [`WORDS`].
    Name(String),
}

/// Why a list is no list, or does not fit a file.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum ZeroListError {
    #[error(
        "expected a qubit's number, a rising range such as 17-83, a register's name, `all` or `resets`, not {0:?}"
    )]
    Malformed(String),
    #[error("--zero names qubit {0}, and the circuit has {1} qubits, numbered from 0")]
    NoSuchQubit(u32, u32),
    #[error("--zero names `{0}`, and the circuit has no register of qubits with that name")]
    NoSuchRegister(String),
    #[error(
        "--zero names `{0}`, which is also one of the circuit's registers; give numbers, or rename it"
    )]
    Ambiguous(String),
}

impl FromStr for ZeroList {
    type Err = ZeroListError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let number = |text: &str| {
            let digits = Some(text.trim()).filter(|it| it.bytes().all(|it| it.is_ascii_digit()));
            digits?.parse().ok().filter(|&it| it < MAX_WIRES)
        };
        let item = |text: &str| {
            let is_name = text.starts_with(|it: char| it.is_alphabetic() || it == '_')
                && text.chars().all(|it| it.is_alphanumeric() || it == '_');
            let (first, last) = text.split_once('-').unwrap_or((text, text));
            match number(first).zip(number(last)) {
                Some((first, last)) if first <= last => Ok(Item::Qubits(first..last + 1)),
                _ if is_name => Ok(Item::Name(text.into())),
                _ => Err(ZeroListError::Malformed(text.into())),
            }
        };
        let items = text.split(',').map(str::trim).map(item);
        items.collect::<Result<_, _>>().map(Self)
    }
}

impl fmt::Display for ZeroList {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let word = |item: &Item| match item {
            Item::Qubits(it) if it.len() == 1 => it.start.to_string(),
            Item::Qubits(it) => format!("{}-{}", it.start, it.end - 1),
            Item::Name(name) => name.clone(),
        };
        f.write_str(&Vec::from_iter(self.0.iter().map(word)).join(","))
    }
}

impl ZeroList {
    /// Whether it assumes nothing.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// What it assumes of the file that has this `frame`.
    pub fn for_frame(&self, frame: &Frame) -> Result<KnownZeros, ZeroListError> {
        let (mut ranges, mut resets, qubits) = (Vec::new(), false, frame.qubits());
        let register = |name: &str| {
            let mut end = 0;
            frame.holding(Holds::Qubits).find_map(|it| {
                end += it.size;
                (it.name == name).then_some(end - it.size..end)
            })
        };
        for item in &self.0 {
            match item {
                Item::Qubits(it) if it.end > qubits => {
                    return Err(ZeroListError::NoSuchQubit(it.end - 1, qubits));
                }
                Item::Qubits(it) => ranges.push(it.clone()),
                Item::Name(name) => match (&**name, register(name)) {
                    (word, Some(_)) if WORDS.contains(&word) => {
                        return Err(ZeroListError::Ambiguous(name.clone()));
                    }
                    (_, Some(range)) => ranges.push(range),
                    ("all", None) => ranges.push(0..qubits),
                    ("resets", None) => resets = true,
                    (_, None) => return Err(ZeroListError::NoSuchRegister(name.clone())),
                },
            }
        }
        ranges.sort_by_key(|it| it.start);
        ranges.retain(|it| !it.is_empty());
        ranges.dedup_by(|next, kept| {
            let is_joined = next.start <= kept.end;
            kept.end = kept.end.max(if is_joined { next.end } else { 0 });
            is_joined
        });
        Ok(KnownZeros { ranges, resets })
    }
}

/// What is assumed of one file. The default is nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct KnownZeros {
    /// Rising, not empty, and with gaps between them.
    ranges: Vec<Range<u32>>,
    resets: bool,
}

impl KnownZeros {
    /// The qubits that start in 0.
    pub fn qubits(&self) -> impl Iterator<Item = u32> {
        self.ranges.iter().flat_map(Range::clone)
    }

    /// Whether a qubit is taken to be 0 after a reset.
    pub fn has_resets(&self) -> bool {
        self.resets
    }

    /// Whether it assumes all that `other` does.
    pub fn covers(&self, other: &Self) -> bool {
        let has = |range: &Range<u32>| {
            let place = self.ranges.partition_point(|it| it.end < range.end);
            (self.ranges.get(place)).is_some_and(|it| it.start <= range.start)
        };
        self.resets >= other.resets && other.ranges.iter().all(has)
    }

    /// Appends its bytes in a proof.
    pub fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.resets.into());
        put_varint(out, self.ranges.len() as u64);
        for bound in self.ranges.iter().flat_map(|it| [it.start, it.end]) {
            put_varint(out, bound.into());
        }
    }

    /// Reads those bytes, for a file of so many `qubits`.
    pub fn decode(reader: &mut Reader, qubits: u32) -> Result<Self, DecodeError> {
        let (resets, count) = (reader.u32()?, reader.u32()?);
        let ranges = (0..count).map(|_| Ok(reader.u32()?..reader.u32()?));
        let ranges: Vec<_> = ranges.collect::<Result<_, DecodeError>>()?;
        let bounds = || ranges.iter().flat_map(|it| [it.start, it.end]);
        match resets <= 1 && bounds().is_sorted_by(|a, b| a < b) && bounds().all(|it| it <= qubits)
        {
            true => Ok(Self {
                ranges,
                resets: resets == 1,
            }),
            false => Err(DecodeError::Invalid(
                "zeros that are no list of the input's qubits",
            )),
        }
    }
}

/// As `--zero` takes it.
impl fmt::Display for KnownZeros {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let resets = self.resets.then(|| Item::Name("resets".into()));
        let qubits = self.ranges.iter().cloned().map(Item::Qubits);
        ZeroList(qubits.chain(resets).collect()).fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Basis, read_qasm};

    fn known(list: &str, registers: &str) -> Result<KnownZeros, ZeroListError> {
        let text = format!("OPENQASM 2.0; {registers}");
        let frame = read_qasm(text.as_bytes(), &Basis::nam()).unwrap().frame;
        list.parse::<ZeroList>()?.for_frame(&frame)
    }

    const REGISTERS: &str = "qreg a[3]; creg c[2]; qreg anc[4]; qreg b[2];";

    #[test]
    fn a_list_comes_to_rising_ranges_of_the_qubits_in_their_order() {
        for (list, ranges) in [
            ("all", "0-8"),
            ("anc", "3-6"),
            ("resets, 8 ,anc,0,4 - 5,2", "0,2-6,8,resets"),
            ("b,anc,b", "3-8"),
        ] {
            assert_eq!(known(list, REGISTERS).unwrap().to_string(), ranges);
        }
    }

    #[test]
    fn a_list_that_may_mean_something_else_is_refused() {
        for list in [
            "",
            "1,,2",
            "3-1",
            "-1",
            "1-",
            "+1",
            "1 2",
            "a[0]",
            "99999999999",
            "1.5",
        ] {
            let error = known(list, REGISTERS).unwrap_err();
            assert!(matches!(error, ZeroListError::Malformed(_)), "{list}");
        }
        assert_eq!(
            known("7-9", REGISTERS),
            Err(ZeroListError::NoSuchQubit(9, 9))
        );
        assert_eq!(
            known("c", REGISTERS),
            Err(ZeroListError::NoSuchRegister("c".into()))
        );
        let both = "qreg q[2]; qreg all[1];";
        assert_eq!(
            known("all", both),
            Err(ZeroListError::Ambiguous("all".into()))
        );
    }

    #[test]
    fn an_assumption_covers_just_its_subsets() {
        let list = |bits: u32| {
            let items = ["0", "1", "2", "3", "4", "resets"].into_iter().zip(0..);
            let items = Vec::from_iter(items.filter(|it| bits >> it.1 & 1 == 1).map(|it| it.0));
            known(&items.join(","), REGISTERS).unwrap_or_default()
        };
        let all = Vec::from_iter((0..64).map(list));
        for (given, needed) in (0..64 * 64).map(|it| (it / 64, it % 64)) {
            assert_eq!(all[given].covers(&all[needed]), needed & !given == 0);
        }
    }
}
