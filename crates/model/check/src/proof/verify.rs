//! Checks a proof file against an input and an output.

use std::borrow::Cow;
use std::sync::Arc;

use regraft_circuit::codec::{DecodeError, Reader};
use regraft_circuit::{
    Angle, AngleSum, Circuit, Cost, Coupling, Gate, Gates, Kind, SlicedCircuit, limits,
};
use regraft_diff::root_id;
use regraft_qasm::{Era, Program};
use regraft_rules::{Library, LibraryId, RuleIx};

use super::ProofError;
use super::allowance::{Allowance, angle_bytes, work_of};
use super::changes::Part;
use super::format::{Placement, ProofFile, decode_sides, total};
use super::layout::Layout;
use super::lemmas::{checker_for, steps_of};
use super::measurements::MeasurementOrder;
use super::rewrites::Rewrites;
use super::sites::check_gates;
use super::{Zeros, regions, spelling};
use crate::checker::Checker;
use crate::error::{Mismatch, TooMuchWork};
use crate::replay::Replay;
use crate::shape::Shape;

/// How many rewrites are kept ready to place. They may hold as many gates as their region, within these bounds.
/// Angles count as the gates that would take their memory.
const READY_REWRITES: usize = 1 << 13;
const READY_GATES: [usize; 2] = [1 << 18, 1 << 21];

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
    /// The zeros that it rests on, if any. The phase then holds on states that have those.
    pub zeros: Option<Zeros>,
}

/// What some of a proof adds to [`Verified`].
#[derive(Default)]
pub(super) struct Tally {
    pub diffs: u64,
    pub rewrites: u64,
    pub steps: u64,
    pub phase: AngleSum,
}

impl Tally {
    pub fn add(&mut self, more: &Self, allowance: &Allowance) -> Result<(), TooMuchWork> {
        self.diffs += more.diffs;
        self.rewrites += more.rewrites;
        self.steps += more.steps;
        allowance.add(&mut self.phase, &allowance.total(&more.phase)?)
    }
}

/// A proved rewrite in the form that placing it needs.
struct Ready {
    number: u32,
    sides: [Circuit; 2],
    shape: Shape,
    phase: Angle,
    /// That of decoding its angles, comparing them and adding its phase.
    work: u64,
}

/// The input or a region, with the proof's diffs applied so far.
pub(super) struct Placer<'a> {
    pub replay: Replay,
    rewrites: &'a Rewrites<'a>,
    /// The sum of the phases of those diffs.
    phase: AngleSum,
    paid_bytes: usize,
    /// For the angles of the largest rewrite so far.
    paid_angle_bytes: usize,
    /// By a rewrite's number, modulo their count. The last is for one that is placed for the first time,
    /// since most never are again.
    ready: Vec<Option<Ready>>,
    /// Likewise, the latest that was placed.
    seen: Vec<Option<u32>>,
    ready_gates: usize,
    most_ready_gates: usize,
}

/// The listed library that a proof names, if it can be read.
pub fn library_of(proof: &[u8]) -> Option<LibraryId> {
    Some(ProofFile::read(proof).ok()?.listed())
}

/// The ways in which the input of a proof may have been lowered, the latest first. A job that an earlier
/// release has stored gets a proof of today's version.
pub fn eras_of(proof: &[u8]) -> &'static [Era] {
    match ProofFile::read(proof).is_ok_and(|it| !it.orders_measurements) {
        true => &[Era::Current, Era::Third, Era::Second, Era::First],
        false => &[Era::Current, Era::Fourth, Era::Third, Era::Second],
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
    input: &impl Gates,
    proof: &'a [u8],
) -> Result<(ProofFile<'a>, Option<Checker>), ProofError> {
    let file = ProofFile::read(proof)?;
    let own = checker_for(checker.library(), &file)?;
    let library = own.as_ref().unwrap_or(checker).library();
    let is_known = |gate: &Gate| gate.op.kind == Kind::FENCE || library.gate_set().admits(gate);
    let (is_named, (well_formed, copy)) = rayon::join(
        || file.root == root_id(input, file.library),
        || {
            (
                input.slices().all(|slice| slice.iter().all(is_known)),
                file.check_input(|_| Ok(())),
            )
        },
    );
    if !(well_formed && is_named) {
        return Err(ProofError::OtherInput);
    }
    copy?;
    Ok((file, own))
}

impl<'a> Placer<'a> {
    pub fn new(input: &Circuit, rewrites: &'a Rewrites<'a>) -> Self {
        let slots = READY_REWRITES.min(rewrites.count()).max(1);
        let replay = Replay::new(input, 0);
        Self {
            paid_bytes: replay.memory_bytes(),
            paid_angle_bytes: 0,
            replay,
            rewrites,
            phase: AngleSum::default(),
            ready: (0..=slots).map(|_| None).collect(),
            seen: vec![None; slots],
            ready_gates: 0,
            most_ready_gates: input.gates.len().clamp(READY_GATES[0], READY_GATES[1]),
        }
    }

    fn make_ready(&mut self, number: u32) -> Result<usize, ProofError> {
        let (own, spare) = (number as usize % self.seen.len(), self.seen.len());
        let holds_it = |&position: &usize| {
            (self.ready[position].as_ref()).is_some_and(|it| it.number == number)
        };
        if let Some(position) = [own, spare].into_iter().find(holds_it) {
            return Ok(position);
        }
        let is_kept = self.seen[own].replace(number) == Some(number);
        let position = if is_kept { own } else { spare };
        if self.ready_gates > self.most_ready_gates {
            self.ready.fill_with(|| None);
            self.ready_gates = 0;
        }
        let ((sides, entry), allowance) = (self.rewrites.get(number)?, self.rewrites.allowance);
        // Parts are followed side by side, and each may decode the same long angles.
        allowance.spend_up_to(entry.angle_bytes(), &mut self.paid_angle_bytes)?;
        let sides = decode_sides(&mut Reader::new(sides), entry.angle_bytes())?;
        let shape = Shape::of(&sides[0], &sides[1]).expect("a proved rewrite is connected");
        let size = |it: &Circuit| it.gates.len() + angle_bytes(it) / size_of::<Gate>();
        self.ready_gates += usize::from(is_kept) * sides.iter().map(size).sum::<usize>();
        self.ready[position] = Some(Ready {
            number,
            work: sides.iter().map(work_of).sum::<u64>() + entry.phase.work(),
            sides,
            shape,
            phase: entry.phase.clone(),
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
        (self.rewrites.allowance).spend_on(&self.replay, &mut self.paid_bytes)?;
        let position = self.make_ready(diff.rewrite)?;
        let Ready {
            sides: [before, after],
            shape,
            phase,
            work,
            ..
        } = self.ready[position].as_ref().expect("it was made ready");
        self.rewrites.allowance.spend_work(*work)?;
        let replay = &mut self.replay;
        replay
            .find(shape, diff.anchor)
            .map_err(|cause| ProofError::Diff { number, cause })?;
        if !before
            .gates
            .iter()
            .enumerate()
            .all(|(position, gate)| replay.has_op(position, &gate.op))
        {
            return Err(ProofError::Diff {
                number,
                cause: Mismatch::Op,
            });
        }
        watch(replay);
        self.rewrites.allowance.add(&mut self.phase, phase)?;
        replay.replace(shape, |position, _| after.gates[position].op.clone());
        Ok(())
    }
}

/// The gates of `region` in one list, unless they are too many for that.
pub(super) fn listed(region: &impl Gates) -> Result<Cow<'_, Circuit>, ProofError> {
    let fits = region.size() <= limits::MAX_GATES;
    fits.then(|| region.whole()).ok_or(ProofError::LargeRegion)
}

/// The graph that the diffs and the spelling of `part` make of `region`. The diffs name `rewrites`.
pub(super) fn follow_part(
    part: &Part,
    region: &impl Gates,
    rewrites: &Rewrites,
) -> Result<(Replay, Tally), ProofError> {
    let region = listed(region)?;
    let (mut placer, anchors) = (Placer::new(&region, rewrites), part.anchors(&region));
    drop(region);
    for block in &part.diffs {
        block.for_each(|number, diff| {
            let anchor = anchors(diff.anchor);
            placer.place(number, Placement { anchor, ..diff }, |_| {})
        })?;
    }
    let Placer {
        mut replay,
        mut phase,
        ..
    } = placer;
    let spelt = spelling::replay(&part.spelling, rewrites, &mut replay, |_| {})?;
    rewrites.allowance.add(&mut phase, &spelt)?;
    let tally = Tally {
        diffs: total(&part.diffs) as u64,
        rewrites: 0,
        steps: total(&part.spelling) as u64,
        phase,
    };
    Ok((replay, tally))
}

/// Checks the order of the measurements of an `output` that has the fences of `input`.
pub(super) fn check_order(
    input: &Program<impl Gates>,
    output: &Program<impl Gates>,
) -> Result<(), ProofError> {
    let effects = input.frame.effects();
    match effects.has_measurements() {
        true => MeasurementOrder::of(&input.circuit, &effects).check(&output.circuit),
        false => Ok(()),
    }
}

/// Checks that two files declare the same things, that `proof` leads from one to the other, and that
/// their measurements are in one order if the proof's version promises that.
pub fn verify(
    checker: &Checker,
    input: &Program<impl Gates>,
    output: &Program<impl Gates>,
    proof: &[u8],
    coupling: Option<&Coupling>,
) -> Result<Verified, ProofError> {
    refuse_a_prelude(proof)?;
    verify_placed(checker, (input, output), proof, coupling)
}

/// Only [`judge`](super::judge) follows zeros or a layout.
pub(super) fn refuse_a_prelude(proof: &[u8]) -> Result<(), ProofError> {
    let file = ProofFile::read(proof)?;
    (file.zeros).map_or(Ok(()), |_| {
        Err(DecodeError::Invalid("zeros where none may be"))
    })?;
    (file.layout).map_or(Ok(()), |_| Err(ProofError::FreeLayout))
}

/// As [`verify`], for the `input` that the proof's zeros and layout have made, if it has any.
pub(super) fn verify_placed(
    checker: &Checker,
    (input, output): (&Program<impl Gates>, &Program<impl Gates>),
    proof: &[u8],
    coupling: Option<&Coupling>,
) -> Result<Verified, ProofError> {
    if !input.frame.matches(&output.frame) {
        return Err(ProofError::Frame);
    }
    let circuits = (&input.circuit, &output.circuit);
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
    input: &impl Gates,
    output: &impl Gates,
    proof: &[u8],
    coupling: Option<&Coupling>,
) -> Result<Verified, ProofError> {
    refuse_a_prelude(proof)?;
    replay(checker, (input, output), (proof, proof.len()), coupling)
}

/// The limits are those of a proof of `packed_bytes`.
pub(super) fn replay(
    checker: &Checker,
    (input, output): (&impl Gates, &impl Gates),
    (proof, packed_bytes): (&[u8], usize),
    coupling: Option<&Coupling>,
) -> Result<Verified, ProofError> {
    let (file, own) = open(checker, input, proof)?;
    let checker = own.as_ref().unwrap_or(checker);
    let (library, allowance) = (checker.library(), Allowance::new(packed_bytes, input));
    let (rewrites, uncut) = (Rewrites::new(checker, &file, &allowance), file.uncut());
    // A huge circuit that comes back unchanged needs no graph.
    let is_huge_and_unchanged = input.size() > SlicedCircuit::MAX_LISTED_GATES
        && uncut.diffs.len() + uncut.spelling.len() == 0;
    let follow = || {
        if !file.changes.is_empty() || is_huge_and_unchanged {
            let (row, tally) = regions::follow(&file, &rewrites, input.to_sliced())?;
            regions::compare_regions(row, output.to_sliced()).map_err(ProofError::Output)?;
            return Ok(tally);
        }
        let (graph, tally) = follow_part(&uncut, input, &rewrites)?;
        graph.compare(output).map_err(ProofError::Output)?;
        Ok(tally)
    };
    let gate_set = library.gate_set();
    let measure = || {
        rayon::join(
            || {
                (
                    spelling::spelt_cost(library, input),
                    Coupling::of_circuit(input),
                )
            },
            || (gate_set.cost_of(output), Coupling::of_circuit(output)),
        )
    };
    let (tally, ((before, old_pairs), (after, pairs))) =
        rayon::join(|| rewrites.prove_during(follow), measure);
    let mut tally = tally?;
    tally.add(&rewrites.tally(), &allowance)?;
    coupling.map_or(Ok(()), |it| check_gates(it, output, gate_set))?;
    let lemmas = (library.listed_rules().len()..library.rules().len()).map(|at| RuleIx(at as u32));
    Ok(Verified {
        before,
        after,
        diffs: tally.diffs,
        rewrites: tally.rewrites,
        steps: tally.steps + steps_of(library, lemmas),
        new_pairs: pairs.pairs_beyond(&old_pairs) as u64,
        phase: allowance.total(&tally.phase)?,
        reorders_measurements: false,
        layout: None,
        zeros: None,
    })
}
