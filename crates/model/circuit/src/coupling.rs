//! Which pairs of qubits a device connects.

use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::codec::{DecodeError, Reader, put_varint};
use crate::error_rates::is_error;
use crate::{Circuit, DenseWires, Directions, ErrorRates, Gate, Gates};

/// The most neighbours of a qubit on a line, ring, grid or heavy-hexagon device.
const MAX_GRID_NEIGHBOURS: usize = 4;
/// The most on any chip that is not a star: a grid with both diagonals has eight.
const MAX_CHIP_NEIGHBOURS: usize = 8;
/// Any part of such a chip has a qubit, at a corner, with at most so many neighbours in that part.
const MAX_CORNER_NEIGHBOURS: usize = 4;

/// The pairs of qubits that a two-qubit gate may act on. The search uses each in either direction, and
/// a result is turned round afterwards.
#[derive(Debug, Clone, Default)]
pub struct Coupling {
    /// Shared, since each circuit of a batch has directions of its own on one map.
    pairs: Arc<FxHashSet<(u32, u32)>>,
    /// Of each pair that a map lists in one order only, the other order.
    unlisted: Directions,
    error_rates: Option<Arc<ErrorRates>>,
}

/// Error rates allow and forbid nothing, so they count neither here nor in the encoding.
impl PartialEq for Coupling {
    fn eq(&self, other: &Self) -> bool {
        (&self.pairs, &self.unlisted) == (&other.pairs, &other.unlisted)
    }
}

impl Eq for Coupling {}

/// A line of a map: two qubits, and perhaps an error.
type Entry = ([u32; 2], Option<f64>);

/// Why some text is not a coupling map.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error(
    "line {line}: expected two different qubit numbers, such as `0 1`, and perhaps an error from 0 to 1"
)]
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
    pub fn of_circuit(circuit: &impl Gates) -> Coupling {
        Coupling::of_first(circuit, usize::MAX)
    }

    /// The same for so many of its first `gates`.
    fn of_first(circuit: &impl Gates, mut gates: usize) -> Coupling {
        let (mut pairs, mut slices) = (FxHashSet::default(), circuit.slices());
        while gates > 0
            && let Some(slice) = slices.next()
        {
            let is_pair = |gate: &&Gate| gate.op.kind.is_gate() && gate.arity() == 2;
            for [a, b] in slice.iter().take(gates).filter(is_pair).map(|it| it.wires) {
                if a != b {
                    pairs.insert((a.min(b), a.max(b)));
                }
            }
            gates = gates.saturating_sub(slice.len());
        }
        Coupling::from_iter(pairs)
    }

    /// How many of its pairs `other` lacks.
    pub fn pairs_beyond(&self, other: &Coupling) -> usize {
        self.pairs.difference(&other.pairs).count()
    }

    /// Those that its file gives, if any.
    pub fn error_rates(&self) -> Option<&Arc<ErrorRates>> {
        self.error_rates.as_ref()
    }

    /// The same map with other error rates.
    pub fn with_error_rates(self, rates: Option<ErrorRates>) -> Coupling {
        let error_rates = rates.map(Arc::new);
        Coupling {
            error_rates,
            ..self
        }
    }

    /// The pairs that `stay`, in their directions.
    pub fn only(&self, stay: impl Fn(u32, u32) -> bool) -> Coupling {
        Coupling::listing(self.listed().filter(|&[a, b]| stay(a, b)).collect())
    }

    /// The directions that the device lacks, going by its map.
    pub fn directions(&self) -> &Directions {
        &self.unlisted
    }

    /// The same pairs, each in either direction.
    pub fn undirected(&self) -> Coupling {
        self.in_directions(&Directions::default())
    }

    /// Whether `other` has the same pairs, in whatever directions.
    pub fn has_pairs_of(&self, other: &Coupling) -> bool {
        self.pairs == other.pairs
    }

    /// The same pairs, in these `directions` and no others.
    pub fn in_directions(&self, directions: &Directions) -> Coupling {
        Coupling {
            unlisted: directions.within(self),
            ..self.clone()
        }
    }

    /// The pairs and directions among the qubits that have a new `number`.
    pub fn renumbered(&self, number: impl Fn(u32) -> Option<u32>) -> Coupling {
        let renumber = |[a, b]: [u32; 2]| Some([number(a)?, number(b)?]);
        Coupling::listing(self.listed().filter_map(renumber).collect())
    }

    /// Each control with its target.
    fn listed(&self) -> impl Iterator<Item = [u32; 2]> {
        let both_ways = self.pairs.iter().flat_map(|&(a, b)| [[a, b], [b, a]]);
        both_ways.filter(|&pair| !self.unlisted.lacks(pair))
    }

    /// The map that lists each control with its target.
    pub fn listing(listed: FxHashSet<[u32; 2]>) -> Coupling {
        Coupling {
            unlisted: Directions::of_pairs(&listed),
            ..listed.iter().map(|&[a, b]| (a, b)).collect()
        }
    }

    /// The pairs of `circuit`, unless it cannot have been routed for a device that lacks any pair. It
    /// `had_wide_gate` if one on three qubits or more was lowered. See `journal/bugs/routed-off-device.md`.
    pub fn if_routed(circuit: &impl Gates, had_wide_gate: bool) -> Option<Coupling> {
        // Most large circuits that are not routed show it at once.
        const FIRST_GATES: usize = 20_000;

        // No router leaves a Toffoli gate, whose own pairs make a triangle.
        let may_be_routed = |pairs: &Coupling| match had_wide_gate {
            true => pairs.could_be_a_device(),
            false => pairs.could_be_a_chip(),
        };
        let first =
            (circuit.size() >= FIRST_GATES).then(|| Coupling::of_first(circuit, FIRST_GATES));
        if first.is_some_and(|pairs| !pairs.pairs.is_empty() && !may_be_routed(&pairs)) {
            return None;
        }
        Some(Coupling::of_circuit(circuit)).filter(may_be_routed)
    }

    fn neighbours(&self) -> FxHashMap<u32, Vec<u32>> {
        let mut neighbours = FxHashMap::<u32, Vec<u32>>::default();
        for (qubit, other) in self.pairs.iter().flat_map(|&(a, b)| [(a, b), (b, a)]) {
            neighbours.entry(qubit).or_default().push(other);
        }
        neighbours
    }

    /// Whether there are some pairs, no qubit has more than four neighbours, and no three qubits form
    /// a triangle.
    pub fn could_be_a_device(&self) -> bool {
        let is_plain = |all: &Vec<u32>| {
            all.len() <= MAX_GRID_NEIGHBOURS
                && !(all.iter()).any(|&a| all.iter().any(|&b| self.allows(a, b)))
        };
        !self.pairs.is_empty() && self.neighbours().values().all(is_plain)
    }

    /// Whether these could be some of the pairs of a device that lacks others: a star, or a chip whose
    /// couplers join near neighbours.
    fn could_be_a_chip(&self) -> bool {
        let neighbours = self.neighbours();
        match neighbours.values().map(Vec::len).max() {
            None => false,
            Some(most) if most > MAX_CHIP_NEIGHBOURS => most == self.pairs.len(),
            Some(_) => comes_apart_at_corners(&neighbours),
        }
    }

    /// Reads one pair of qubit numbers from each line, or a list of pairs in brackets, as JSON and
    /// Python write it. `#` starts a comment. A pair's order is its direction. A third number is
    /// its [error](ErrorRates), or after one qubit twice that of its readout.
    pub fn parse(text: &str) -> Result<Coupling, CouplingError> {
        let mut lines = crate::list_items(text).peekable();
        let pair = |(text, line): (&str, usize)| parse_pair(text).ok_or(CouplingError { line });
        let entries: Vec<Entry> = match lines.peek() {
            Some((first, _)) if first.trim_start().starts_with(OPENING) => parse_list(lines),
            _ => lines.map(pair).collect(),
        }?;
        let rates = ErrorRates::of(entries.iter().filter_map(|it| Some((it.0, it.1?))));
        let listed = entries.iter().map(|it| it.0).filter(|[a, b]| a != b);
        Ok(Coupling::listing(listed.collect()).with_error_rates(rates))
    }

    /// Every pair, lower qubit first, in order.
    pub fn pairs(&self) -> Vec<(u32, u32)> {
        let mut pairs: Vec<_> = self.pairs.iter().copied().collect();
        pairs.sort_unstable();
        pairs
    }

    /// Each qubit once for every pair that it is in, in no order.
    pub fn qubits(&self) -> impl Iterator<Item = u32> {
        self.pairs.iter().flat_map(|&(a, b)| [a, b])
    }

    /// Appends the map's one encoding. A one-way pair is followed by its control, twice.
    pub fn encode(&self, out: &mut Vec<u8>) {
        let mut entries = Vec::new();
        for (a, b) in self.pairs() {
            entries.push([a, b]);
            entries.extend(self.unlisted.lacks([b, a]).then_some([a, a]));
            entries.extend(self.unlisted.lacks([a, b]).then_some([b, b]));
        }
        put_varint(out, entries.len() as u64);
        (entries.into_iter().flatten()).for_each(|qubit| put_varint(out, qubit.into()));
    }

    /// Reads what [`Coupling::encode`] wrote.
    pub fn decode(reader: &mut Reader) -> Result<Coupling, DecodeError> {
        let (mut listed, mut last, mut is_two_way) = (FxHashSet::default(), [0, 0], false);
        for _ in 0..reader.count(Circuit::MAX_GATES)? {
            let [a, b] = [reader.u32()?, reader.u32()?];
            if a < b && last < [a, b] {
                listed.extend([[a, b], [b, a]]);
                (last, is_two_way) = ([a, b], true);
            } else if a == b && is_two_way && last.contains(&a) {
                let target = if a == last[0] { last[1] } else { last[0] };
                listed.remove(&[target, a]);
                is_two_way = false;
            } else {
                return Err(DecodeError::Invalid("qubit pairs out of order"));
            }
        }
        Ok(Coupling::listing(listed))
    }
}

impl DenseWires {
    /// The pairs of `coupling` on the dense numbers, unless those are the original ones.
    pub fn narrow_coupling(&self, coupling: &Coupling) -> Option<Coupling> {
        (self.count() < self.declared()).then(|| coupling.renumbered(|wire| self.dense(wire)))
    }
}

/// Whether taking away one qubit at a corner after another leaves nothing.
fn comes_apart_at_corners(neighbours: &FxHashMap<u32, Vec<u32>>) -> bool {
    let mut left = FxHashMap::from_iter(neighbours.iter().map(|(&qubit, all)| (qubit, all.len())));
    let mut due = Vec::from_iter(left.keys().copied());
    while let Some(qubit) = due.pop() {
        if (left.get(&qubit)).is_some_and(|&count| count <= MAX_CORNER_NEIGHBOURS) {
            left.remove(&qubit);
            for &other in &neighbours[&qubit] {
                left.entry(other).and_modify(|count| *count -= 1);
                due.push(other);
            }
        }
    }
    left.is_empty()
}

const OPENING: [char; 2] = ['[', '('];
const CLOSING: [char; 2] = [']', ')'];

/// Each innermost pair of brackets holds a pair, and only commas stand elsewhere.
fn parse_list<'a>(
    lines: impl Iterator<Item = (&'a str, usize)>,
) -> Result<Vec<Entry>, CouplingError> {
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
    (depth == 0).then_some(pairs).ok_or(error)
}

fn parse_pair(text: &str) -> Option<Entry> {
    let words = text.split(|symbol: char| symbol.is_whitespace() || ",;".contains(symbol));
    let mut words = words.filter(|word| !word.is_empty());
    let (a, b) = (parse_qubit(words.next()?)?, parse_qubit(words.next()?)?);
    let error = match words.next() {
        Some(word) => Some(word.parse().ok().filter(|&it| is_error(it))?),
        None => None,
    };
    ((a != b || error.is_some()) && words.next().is_none()).then_some(([a, b], error))
}

/// A qubit's number, which may be written as a float, as `numpy.savetxt` does.
fn parse_qubit(word: &str) -> Option<u32> {
    let number: f64 = word.parse().ok()?;
    (number.is_sign_positive() && f64::from(number as u32) == number).then_some(number as u32)
}

impl FromIterator<(u32, u32)> for Coupling {
    fn from_iter<I: IntoIterator<Item = (u32, u32)>>(pairs: I) -> Self {
        let distinct = pairs.into_iter().filter(|(a, b)| a != b);
        Coupling {
            pairs: Arc::new(distinct.map(|(a, b)| (a.min(b), a.max(b))).collect()),
            ..Coupling::default()
        }
    }
}
