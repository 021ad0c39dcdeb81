//! Checks a proof file against an input and an output.

use std::sync::Arc;

use hashbrown::HashSet;
use regraft_circuit::codec::Reader;
use regraft_circuit::{Angle, Circuit, Cost, Coupling, Effects, Era, Gate, Kind, Program};
use regraft_diff::root_id;
use regraft_rules::{Library, LibraryId};

use super::ProofError;
use super::allowance::{angle_bytes, work_of};
use super::format::{Placement, ProofFile, decode_sides, total};
use super::layout::Layout;
use super::lemmas::checker_for;
use super::measurements::MeasurementOrder;
use super::rewrites::Rewrites;
use super::sites::check_gates;
use super::spelling;
use crate::checker::Checker;
use crate::error::Mismatch;
use crate::replay::Replay;
use crate::shape::Shape;

/// How many rewrites are kept ready to place, and the most gates that they may hold. Angles count as the
/// gates that would take their memory.
const READY_REWRITES: usize = 1 << 13;
const READY_GATES: usize = 1 << 21;

/// What a valid proof shows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verified {
    /// The cost of the input, once lowered.
    pub before: Cost,
    /// The cost of the output.
    pub after: Cost,
    /// The number of diffs.
    pub diffs: u64,
    /// The number of rewrites.
    pub rewrites: u64,
    /// The steps replayed; each rewrite and each lemma is replayed once.
    pub steps: u64,
    /// How many pairs of qubits share a gate in the output and none in the input.
    pub new_pairs: u64,
    /// `input = exp(i * phase) * output`, for the two circuits as they are once lowered.
    pub phase: Angle,
    /// Whether the measurements have lost their order, as only a proof before version 4 allows.
    pub reorders_measurements: bool,
    /// Where the output has the input's qubits, if they may have moved.
    pub layout: Option<Layout>,
}

/// A proved rewrite in the form that placing it needs.
struct Ready {
    number: u32,
    sides: [Circuit; 2],
    shape: Shape,
    /// That of decoding its angles and comparing them.
    work: u64,
}

/// The input, with the proof's diffs applied so far.
pub(super) struct Placer<'a> {
    pub replay: Replay,
    rewrites: &'a Rewrites<'a>,
    /// How often each rewrite has been placed, as far as the highest so far.
    placements: Vec<u64>,
    ready: Vec<Option<Ready>>,
    ready_gates: usize,
}

/// The listed library that a proof names, if it can be read.
pub fn library_of(proof: &[u8]) -> Option<LibraryId> {
    Some(ProofFile::read(proof).ok()?.listed())
}

/// The ways in which the input of a proof may have been lowered, the latest first. A job that an earlier
/// release has stored gets a proof of today's version.
pub fn eras_of(proof: &[u8]) -> &'static [Era] {
    match ProofFile::read(proof).is_ok_and(|it| !it.orders_measurements) {
        true => &[Era::Current, Era::Second, Era::First],
        false => &[Era::Current, Era::Second],
    }
}

/// The edition of `library` that a proof names, or else `library` itself.
pub fn edition_for(library: Arc<Library>, proof: &[u8]) -> Arc<Library> {
    let file = ProofFile::read(proof).ok();
    let file = file.filter(|file| file.listed() != library.listed_id());
    let edition = file.and_then(|file| library.edition(file.listed()));
    edition.unwrap_or(library)
}

/// The library into whose gate set the input of a proof is lowered. That is `library`, which must be
/// the proof's edition, unless the proof was found in gates that it only defines.
pub fn lowering_for(library: &Arc<Library>, proof: &[u8]) -> Arc<Library> {
    let file = (!library.definitions().is_empty()).then(|| ProofFile::read(proof).ok());
    let lemmas = file.flatten().and_then(|file| file.lemmas);
    let own = lemmas.and_then(|lemmas| library.with_appendix(&lemmas.text).ok());
    own.map_or_else(|| library.clone(), Arc::new)
}

/// Reads a proof, and checks that it is for this library and input. Unless `checker` has just the
/// proof's lemmas, also returns one that has.
pub(super) fn open<'a>(
    checker: &Checker,
    input: &Circuit,
    proof: &'a [u8],
) -> Result<(ProofFile<'a>, Option<Checker>), ProofError> {
    let file = ProofFile::read(proof)?;
    let own = checker_for(checker.library(), &file)?;
    let library = own.as_ref().unwrap_or(checker).library();
    let well_formed = input
        .gates
        .iter()
        .all(|gate| gate.op.kind == Kind::FENCE || library.gate_set().admits(gate));
    if !well_formed || file.root != root_id(input, file.library) {
        return Err(ProofError::OtherInput);
    }
    file.check_input(|_| Ok(()))?;
    Ok((file, own))
}

impl<'a> Placer<'a> {
    pub fn new(input: &Circuit, rewrites: &'a Rewrites<'a>) -> Self {
        let slots = READY_REWRITES.min(rewrites.count()).max(1);
        Self {
            replay: Replay::new(input, 0),
            rewrites,
            placements: Vec::new(),
            ready: (0..slots).map(|_| None).collect(),
            ready_gates: 0,
        }
    }

    fn make_ready(&mut self, number: u32) -> Result<usize, ProofError> {
        let position = number as usize % self.ready.len();
        if self.ready[position]
            .as_ref()
            .is_some_and(|ready| ready.number == number)
        {
            return Ok(position);
        }
        if self.ready_gates > READY_GATES {
            self.ready.fill_with(|| None);
            self.ready_gates = 0;
        }
        let mut reader = Reader::new(self.rewrites.sides(number)?);
        let sides = decode_sides(&mut reader, self.rewrites.allowed_bytes)?;
        let shape = Shape::of(&sides[0], &sides[1]).expect("a proved rewrite is connected");
        let known = self.placements.len().max(number as usize + 1);
        self.placements.resize(known, 0);
        self.ready_gates += sides[0].gates.len() + sides[1].gates.len();
        self.ready_gates += sides.iter().map(angle_bytes).sum::<usize>() / size_of::<Gate>();
        self.ready[position] = Some(Ready {
            number,
            work: sides.iter().map(work_of).sum(),
            sides,
            shape,
        });
        Ok(position)
    }

    /// Applies one diff. `watch` sees the replay when the diff has matched and changed nothing yet.
    pub fn place(
        &mut self,
        number: usize,
        diff: Placement,
        watch: impl FnOnce(&Replay),
    ) -> Result<(), ProofError> {
        self.rewrites.allow_graph(&self.replay)?;
        let position = self.make_ready(diff.rewrite)?;
        self.placements[diff.rewrite as usize] += 1;
        let Ready {
            sides: [before, after],
            shape,
            work,
            ..
        } = self.ready[position].as_ref().expect("it was made ready");
        self.rewrites.budget.spend(*work)?;
        let replay = &mut self.replay;
        replay
            .find(shape, diff.anchor)
            .map_err(|cause| ProofError::Diff { number, cause })?;
        if !before
            .gates
            .iter()
            .enumerate()
            .all(|(position, gate)| *replay.op(position) == gate.op)
        {
            return Err(ProofError::Diff {
                number,
                cause: Mismatch::Op,
            });
        }
        watch(replay);
        replay.replace(shape, |position, _| after.gates[position].op.clone());
        Ok(())
    }
}

/// The pairs of qubits that share a gate, the lower first.
fn pairs(circuit: &Circuit) -> impl Iterator<Item = (u32, u32)> {
    let gates = circuit
        .gates
        .iter()
        .filter(|gate| gate.op.kind.is_gate() && gate.arity() == 2);
    gates.map(|gate| {
        (
            gate.wires[0].min(gate.wires[1]),
            gate.wires[0].max(gate.wires[1]),
        )
    })
}

/// Checks the order of the measurements of an `output` that has the fences of `input`.
pub(super) fn check_order(input: &Program, output: &Program) -> Result<(), ProofError> {
    let effects = Effects::of(&input.frame);
    match effects.has_measurements() {
        true => MeasurementOrder::of(&input.circuit, &effects).check(&output.circuit),
        false => Ok(()),
    }
}

/// Checks that two files declare the same things, that `proof` leads from one to the other, and that
/// their measurements are in one order if the proof's version promises that.
pub fn verify(
    checker: &Checker,
    input: &Program,
    output: &Program,
    proof: &[u8],
    coupling: Option<&Coupling>,
) -> Result<Verified, ProofError> {
    refuse_a_layout(proof)?;
    verify_placed(checker, [input, output], proof, coupling)
}

/// Only [`judge`](super::judge) follows a layout.
pub(super) fn refuse_a_layout(proof: &[u8]) -> Result<(), ProofError> {
    (ProofFile::read(proof)?.layout).map_or(Ok(()), |_| Err(ProofError::FreeLayout))
}

/// As [`verify`], for the `input` that the proof's layout has made, if it has one.
pub(super) fn verify_placed(
    checker: &Checker,
    [input, output]: [&Program; 2],
    proof: &[u8],
    coupling: Option<&Coupling>,
) -> Result<Verified, ProofError> {
    if !input.frame.matches(&output.frame) {
        return Err(ProofError::Frame);
    }
    let circuits = [&input.circuit, &output.circuit];
    let verified = replay(checker, circuits, (proof, proof.len()), coupling)?;
    match check_order(input, output) {
        Err(error) if ProofFile::read(proof)?.orders_measurements => Err(error),
        order => Ok(Verified {
            reorders_measurements: order.is_err(),
            ..verified
        }),
    }
}

/// Checks that `proof` leads from `input` to `output`, whose fences are numbered alike, and that
/// `output` keeps to `coupling`. Every gate's wires must be in range.
pub fn verify_circuits(
    checker: &Checker,
    input: &Circuit,
    output: &Circuit,
    proof: &[u8],
    coupling: Option<&Coupling>,
) -> Result<Verified, ProofError> {
    refuse_a_layout(proof)?;
    replay(checker, [input, output], (proof, proof.len()), coupling)
}

/// The limits are those of a proof of `packed_bytes`.
pub(super) fn replay(
    checker: &Checker,
    [input, output]: [&Circuit; 2],
    (proof, packed_bytes): (&[u8], usize),
    coupling: Option<&Coupling>,
) -> Result<Verified, ProofError> {
    let (file, own) = open(checker, input, proof)?;
    let checker = own.as_ref().unwrap_or(checker);
    let rewrites = Rewrites::new(checker, input, &file, packed_bytes);
    let (placements, spelling_phase) = rewrites.prove_during(|| {
        let mut placer = Placer::new(input, &rewrites);
        for block in &file.diffs {
            block.for_each(|number, diff| placer.place(number, diff, |_| {}))?;
        }
        let phase = spelling::replay(checker, (&file, &rewrites), &mut placer.replay)?;
        placer.replay.compare(output).map_err(ProofError::Output)?;
        Ok((placer.placements, phase))
    })?;
    let gate_set = checker.library().gate_set();
    coupling.map_or(Ok(()), |it| check_gates(it, output, gate_set))?;
    let mut seen: HashSet<_> = pairs(input).collect();
    Ok(Verified {
        before: spelling::spelt_cost(checker.library(), input),
        after: gate_set.cost_of(output),
        diffs: total(&file.diffs) as u64,
        rewrites: rewrites.count() as u64,
        steps: rewrites.steps() + total(&file.spelling) as u64,
        new_pairs: pairs(output).filter(|&pair| seen.insert(pair)).count() as u64,
        phase: &rewrites.phase(&placements) + &spelling_phase,
        reorders_measurements: false,
        layout: None,
    })
}
