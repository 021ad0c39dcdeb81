//! Which pairs of qubits a device connects.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::Circuit;
use crate::codec::{DecodeError, Reader, put_varint};

/// The most neighbours of a qubit on a line, ring, grid or heavy-hexagon device.
const MAX_DEVICE_NEIGHBOURS: usize = 4;

/// The pairs of qubits that a two-qubit gate may act on, in either direction.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Coupling {
    pairs: FxHashSet<(u32, u32)>,
}

/// Why some text is not a coupling map.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("line {line}: expected two different qubit numbers, such as `0 1`")]
pub struct CouplingError {
    /// The line at fault, from 1.
    pub line: usize,
}

impl Coupling {
    /// Whether a gate may act on `a` and `b`.
    #[inline]
    pub fn allows(&self, a: u32, b: u32) -> bool {
        self.pairs.contains(&(a.min(b), a.max(b)))
    }

    /// The pairs that the two-qubit gates of `circuit` act on. Fences do not count.
    pub fn of_circuit(circuit: &Circuit) -> Coupling {
        (circuit.gates.iter())
            .filter(|gate| gate.op.kind.is_gate() && gate.arity() == 2)
            .map(|gate| (gate.wires[0], gate.wires[1]))
            .collect()
    }

    /// Whether these could be some of a device's pairs: there are some, no qubit has more than four
    /// neighbours, and no three qubits form a triangle. See `journal/routed-by-default.md`.
    pub fn could_be_a_device(&self) -> bool {
        let mut neighbours = FxHashMap::<u32, Vec<u32>>::default();
        for (qubit, other) in self.pairs.iter().flat_map(|&(a, b)| [(a, b), (b, a)]) {
            let known = neighbours.entry(qubit).or_default();
            if known.len() == MAX_DEVICE_NEIGHBOURS || known.iter().any(|&n| self.allows(n, other))
            {
                return false;
            }
            known.push(other);
        }
        !self.pairs.is_empty()
    }

    /// Reads one pair of qubit numbers from each line, or a list of pairs in brackets, as JSON and
    /// Python write it. `#` starts a comment.
    pub fn parse(text: &str) -> Result<Coupling, CouplingError> {
        let mut lines = crate::list_items(text).peekable();
        let pair = |(text, line): (&str, usize)| parse_pair(text).ok_or(CouplingError { line });
        match lines.peek() {
            Some((first, _)) if first.trim_start().starts_with(OPENING) => parse_list(lines),
            _ => lines.map(pair).collect(),
        }
    }

    /// Every pair, lower qubit first, in order.
    pub fn pairs(&self) -> Vec<(u32, u32)> {
        let mut pairs: Vec<_> = self.pairs.iter().copied().collect();
        pairs.sort_unstable();
        pairs
    }

    /// Appends the map's one encoding.
    pub fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.pairs.len() as u64);
        for (a, b) in self.pairs() {
            put_varint(out, a.into());
            put_varint(out, b.into());
        }
    }

    /// Reads what [`Coupling::encode`] wrote.
    pub fn decode(reader: &mut Reader) -> Result<Coupling, DecodeError> {
        let pairs = (0..reader.count(Circuit::MAX_GATES)?)
            .map(|_| Ok((reader.u32()?, reader.u32()?)))
            .collect::<Result<Vec<_>, _>>()?;
        if !pairs.is_sorted_by(|a, b| a < b) || pairs.iter().any(|(a, b)| a >= b) {
            return Err(DecodeError::Invalid("qubit pairs out of order"));
        }
        Ok(pairs.into_iter().collect())
    }
}

const OPENING: [char; 2] = ['[', '('];
const CLOSING: [char; 2] = [']', ')'];

/// Each innermost pair of brackets holds a pair, and only commas stand elsewhere.
fn parse_list<'a>(
    lines: impl Iterator<Item = (&'a str, usize)>,
) -> Result<Coupling, CouplingError> {
    let (mut pairs, mut inner, mut depth) = (Vec::new(), None::<String>, 0);
    let mut error = CouplingError { line: 1 };
    for (text, line) in lines {
        error.line = line;
        for symbol in text.chars().chain([' ']) {
            if OPENING.contains(&symbol) && inner.iter().all(|text| text.trim().is_empty()) {
                (inner, depth) = (Some(String::new()), depth + 1);
            } else if CLOSING.contains(&symbol) && depth > 0 {
                depth -= 1;
                if let Some(text) = inner.take().filter(|text| !text.trim().is_empty()) {
                    pairs.push(parse_pair(&text).ok_or(error.clone())?);
                }
            } else if let Some(text) = &mut inner {
                text.push(symbol);
            } else if symbol != ',' && !symbol.is_whitespace() {
                return Err(error);
            }
        }
    }
    (depth == 0)
        .then(|| pairs.into_iter().collect())
        .ok_or(error)
}

fn parse_pair(text: &str) -> Option<(u32, u32)> {
    let words = text.split(|symbol: char| symbol.is_whitespace() || ",;".contains(symbol));
    let mut numbers = (words.filter(|word| !word.is_empty())).map(|word| word.parse().ok());
    let (a, b) = (numbers.next()??, numbers.next()??);
    (a != b && numbers.next().is_none()).then_some((a, b))
}

impl FromIterator<(u32, u32)> for Coupling {
    fn from_iter<I: IntoIterator<Item = (u32, u32)>>(pairs: I) -> Self {
        let distinct = pairs.into_iter().filter(|(a, b)| a != b);
        Coupling {
            pairs: distinct.map(|(a, b)| (a.min(b), a.max(b))).collect(),
        }
    }
}
