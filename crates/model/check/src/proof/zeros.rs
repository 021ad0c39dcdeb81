//! A proof's block that uses qubits known to be 0. The rest of the proof starts from the reduced circuit.
//!
//! ```text
//! assumed    input                   reduced
//! q0 is 0    x 0; cx 0 1; cx 1 2     x 0; x 1; cx 1 2
//! ```
//!
//! The input is gone through once, in time order, with what is known of each wire at that point. So no graph is
//! needed, no cycle can arise, and a huge circuit is never held whole.

use std::io;
use std::ops::Range;

use regraft_circuit::codec::{DecodeError, Reader, put_bytes, put_signed, put_varint};
use regraft_circuit::{Angle, AngleSum, Circuit, Gate, Gates, NO_WIRE, Slice, SlicedCircuit};
use regraft_diff::root_id;
use regraft_qasm::{KnownZeros, Passage, Program};
use regraft_rules::{Library, LibraryId, MAX_WIRES, ZeroRule};
use serde::{Deserialize, Serialize};

use super::ProofError;
use super::allowance::Allowance;
use super::format::{Block, ProofFile, STRETCH, ZEROS, pack};
use super::spelling::spelt_cost;
use super::verify::check_order;

/// The block names its input by the gates alone.
const NO_LIBRARY: LibraryId = LibraryId([0; 16]);
/// No run or step takes more of a column.
const BYTES_A_GATE: u64 = 10;
const UNCOVERED: DecodeError = DecodeError::Invalid("stretches that do not cover the input");
const MISORDERED: DecodeError = DecodeError::Invalid("a stretch whose order is another circuit");

/// What a result rests on, and what that has gained.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Zeros {
    /// The least that `--zero` must list.
    pub assumed: String,
    /// The two-qubit cost of the reduced circuit, before any layout or search.
    pub two_qubit: i64,
}

/// The steps on some consecutive gates of an input.
#[derive(Clone, Default)]
pub struct Stretch {
    /// Their positions within it, in the order in which they are gone through.
    pub order: Vec<Range<u32>>,
    /// For each step, how many gates are kept before it, and the number of its rule.
    pub steps: Vec<[u32; 2]>,
}

impl Stretch {
    /// The most gates of one.
    pub const MAX_GATES: usize = 1 << 20;

    /// Its bytes, for [`pack_zeros`].
    pub fn pack(&self) -> io::Result<Vec<u8>> {
        let (mut order, mut steps, mut end) = (Vec::new(), Vec::new(), 0);
        for run in &self.order {
            put_signed(&mut order, i64::from(run.start) - end);
            put_varint(&mut order, run.len() as u64 - 1);
            end = run.end.into();
        }
        (self.steps.iter().flatten()).for_each(|&it| put_varint(&mut steps, it.into()));
        let gates = self.order.iter().map(Range::len).sum();
        pack(STRETCH, gates, &[order, steps])
    }
}

/// The block for `input`, with its packed `stretches` one after another.
pub fn pack_zeros(input: &impl Gates, assumed: &KnownZeros, stretches: &[u8]) -> Vec<u8> {
    let (mut body, mut block) = (root_id(input, NO_LIBRARY).0.to_vec(), vec![ZEROS]);
    assumed.encode(&mut body);
    body.extend(stretches);
    put_bytes(&mut block, &body);
    block
}

/// What a block of zeros makes of an input.
pub struct Reduced {
    /// `input = exp(i * phase) * program`, on each state that has the assumed zeros.
    pub program: Program<SlicedCircuit>,
    /// See `program`.
    pub phase: Angle,
    /// What it has assumed.
    pub zeros: Zeros,
    /// The steps that were replayed.
    pub steps: u64,
}

/// Checks a `block` that [`pack_zeros`] has made for `input`, which is in the gates of `library`. It may assume what
/// is `allowed`. The result `is_packed` or else one list.
pub fn reduce(
    (library, input): (&Library, &Program<impl Gates>),
    (block, allowed): (&[u8], &KnownZeros),
    is_packed: bool,
) -> Result<Reduced, ProofError> {
    let mut reader = Reader::new(block.strip_prefix(&[ZEROS]).ok_or(ProofError::NotAProof)?);
    let body = reader.bytes()?;
    reader.finish()?;
    follow((library, input), (body, Some(allowed)), is_packed)
}

/// The same for the block of a `proof`, if it has one. Without what is `allowed`, it may assume anything.
pub fn reduced_by(
    (library, input): (&Library, &Program<impl Gates>),
    (proof, allowed): (&[u8], Option<&KnownZeros>),
) -> Result<Option<Reduced>, ProofError> {
    let is_packed = input.circuit.size() > SlicedCircuit::MAX_LISTED_GATES;
    let follow = |body| follow((library, input), (body, allowed), is_packed);
    ProofFile::read(proof)?.zeros.map(follow).transpose()
}

fn follow(
    (library, input): (&Library, &Program<impl Gates>),
    (body, allowed): (&[u8], Option<&KnownZeros>),
    is_packed: bool,
) -> Result<Reduced, ProofError> {
    let (mut reader, wires) = (Reader::new(body), input.circuit.width());
    if reader.array()? != root_id(&input.circuit, NO_LIBRARY).0 {
        return Err(ProofError::OtherInput);
    }
    let assumed = KnownZeros::decode(&mut reader, input.frame.qubits())?;
    if allowed.is_some_and(|it| !it.covers(&assumed)) {
        return Err(ProofError::Assumes(assumed.to_string()));
    }
    let mut walk = Walk {
        values: vec![None; wires as usize],
        has_resets: assumed.has_resets(),
        ..Walk::default()
    };
    (assumed.qubits()).for_each(|it| walk.values[it as usize] = Some(false));
    let (rules, allowance) = (
        library.zero_rules(),
        Allowance::new(body.len(), &input.circuit),
    );
    let (mut phase, mut steps, mut slices) = (AngleSum::default(), 0, Vec::new());
    let (mut passage, mut latest, mut first) = (input.frame.passages(), vec![0; wires as usize], 0);
    let mut gates = (input.circuit.slices())
        .flat_map(|slice| (0..slice.len()).map(move |at| slice[at].clone()))
        .map(|gate| Some((passage(&gate), gate)));
    while !reader.is_empty() {
        let is_stretch = reader.byte()? == STRETCH;
        let block = Block::<2>::read(&mut reader, &[])?;
        let listed = Vec::from_iter(gates.by_ref().take(block.count.min(Stretch::MAX_GATES)));
        if !is_stretch || listed.is_empty() || listed.len() != block.count {
            return Err(UNCOVERED.into());
        }
        let [order, column] = block.unpack_within(BYTES_A_GATE * block.count as u64)?;
        walk.ahead = reordered(listed, &order, (first, &mut latest))?;
        first += block.count;
        let mut column = Reader::new(&column);
        while !column.is_empty() {
            let (kept, rule) = (column.u32()? as usize, column.u32()? as usize);
            let rule = rules.get(rule).and_then(Option::as_ref);
            let own = walk.keep(kept).and_then(|()| walk.step(rule?));
            allowance.add(&mut phase, &own.ok_or(ProofError::ZeroStep(steps))?)?;
            steps += 1;
        }
        walk.keep(walk.ahead.len());
        if is_packed && (reader.is_empty() || walk.behind.len() >= Slice::MAX_GATES) {
            slices.extend(Slice::pack(&std::mem::take(&mut walk.behind)));
        }
    }
    gates.next().map_or(Ok(()), |_| Err(UNCOVERED))?;
    let (gates, frame) = (walk.behind, input.frame.clone());
    let circuit = match is_packed {
        true => SlicedCircuit::of(wires, slices),
        false => Circuit { wires, gates }.into(),
    };
    let zeros = Zeros {
        assumed: assumed.to_string(),
        two_qubit: spelt_cost(library, &circuit).two_qubit,
    };
    let program = Program { circuit, frame };
    check_order(input, &program)?;
    Ok(Reduced {
        program,
        phase: allowance.total(&phase)?,
        zeros,
        steps,
    })
}

/// The `listed` gates of a stretch in this `order`, the last first. They begin at position `first` of the input, and
/// `latest` has for each wire one more than the position of the last gate that has been taken from it.
fn reordered(
    mut listed: Vec<Option<(Passage, Gate)>>,
    order: &[u8],
    (first, latest): (usize, &mut [usize]),
) -> Result<Vec<(Passage, Gate)>, DecodeError> {
    let (mut reader, mut gates, mut end) = (Reader::new(order), Vec::new(), 0_usize);
    while !reader.is_empty() {
        let start = usize::try_from(reader.signed()?.saturating_add(end as i64));
        let start = start.map_err(|_| MISORDERED)?;
        end = start.saturating_add(reader.u32()? as usize + 1);
        for at in start..end {
            let gate = listed.get_mut(at).and_then(Option::take);
            let gate = gate.ok_or(MISORDERED)?;
            for &wire in gate.1.wires() {
                if std::mem::replace(&mut latest[wire as usize], first + at + 1) > first + at {
                    return Err(MISORDERED);
                }
            }
            gates.push(gate);
        }
    }
    gates.reverse();
    (gates.len() == listed.len())
        .then_some(gates)
        .ok_or(MISORDERED)
}

/// A point in time. The gates `behind` it and then those `ahead` are the circuit so far.
#[derive(Default)]
struct Walk {
    behind: Vec<Gate>,
    /// What is known of each wire here.
    values: Vec<Option<bool>>,
    /// The next is last.
    ahead: Vec<(Passage, Gate)>,
    has_resets: bool,
}

impl Walk {
    /// Moves on past so many gates, if there are so many.
    fn keep(&mut self, gates: usize) -> Option<()> {
        for _ in 0..gates {
            let (passage, gate) = self.ahead.pop()?;
            let value = (passage == Passage::Resets && self.has_resets).then_some(false);
            for &wire in gate.wires().iter().filter(|_| passage != Passage::Keeps) {
                self.values[wire as usize] = value;
            }
            self.behind.push(gate);
        }
        Some(())
    }

    /// Applies a rule to the next gates, and returns its phase, if they are an instance of it.
    fn step(&mut self, ZeroRule { known, rule, then }: &ZeroRule) -> Option<Angle> {
        let (mut wires, mut variable) = ([NO_WIRE; MAX_WIRES], [Angle::ZERO]);
        for pattern in &rule.left {
            let (_, gate) = self.ahead.pop()?;
            for (&own, &wire) in pattern.wires().iter().zip(&gate.wires) {
                if wires[usize::from(own)] == NO_WIRE && !wires.contains(&wire) {
                    wires[usize::from(own)] = wire;
                }
            }
            // No left side has more than one gate with a variable.
            if pattern.angle.as_variable().is_some() {
                variable = [gate.op.angle.clone()];
            }
            let instance = pattern.gate(&variable).map_wires(|it| wires[it as usize]);
            (instance == gate && instance.arity() == pattern.arity()).then_some(())?;
        }
        let wire = |own: u8| wires[usize::from(own)] as usize;
        let is_known = known
            .iter()
            .all(|it| self.values[wire(it.wire)] == Some(it.is_one));
        is_known.then_some(())?;
        for pattern in rule.right.iter().rev() {
            let gate = pattern.gate(&variable).map_wires(|it| wires[it as usize]);
            self.ahead.push((Passage::Forgets, gate));
        }
        self.keep(then.map_or(rule.right.len(), |it| it.0))?;
        if let Some((_, mark)) = then {
            self.values[wire(mark.wire)] = Some(mark.is_one);
        }
        Some(rule.phase.eval(&variable))
    }
}
