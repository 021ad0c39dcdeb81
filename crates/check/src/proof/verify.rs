//! Checks a proof file against an input and an output.

use std::sync::atomic::{AtomicUsize, Ordering};

use hashbrown::HashSet;
use rayon::prelude::*;
use regraft_circuit::codec::{DecodeError, Reader};
use regraft_circuit::{Angle, AngleSum, Circuit, Cost, Coupling, Kind, Program};
use regraft_diff::root_id;
use regraft_rules::AngleExpr;

use super::ProofError;
use super::format::{MAX_NUMBERED_GATES, Placement, ProofFile, RewriteBlock, decode_sides};
use crate::checker::Checker;
use crate::error::Mismatch;
use crate::replay::Replay;
use crate::shape::Shape;

/// How many rewrites are kept ready to place, and the most gates that they may hold.
const READY_REWRITES: usize = 1 << 13;
const READY_GATES: usize = 1 << 21;

/// The memory that a proof may take up, and how much of that its rewrites have taken. A few
/// compressed bytes can spell any number of valid rewrites or diffs.
struct Allowance {
    bytes: usize,
    rewrite_bytes: AtomicUsize,
}

impl Allowance {
    fn new(input: &Circuit, file: &ProofFile) -> Self {
        Self {
            bytes: (512 << 20) + 1024 * (file.bytes + input.gates.len()),
            rewrite_bytes: AtomicUsize::new(0),
        }
    }

    fn keep_rewrite(&self, bytes: usize) -> Result<(), ProofError> {
        let taken = self.rewrite_bytes.fetch_add(bytes, Ordering::Relaxed) + bytes;
        if taken <= self.bytes {
            Ok(())
        } else {
            Err(ProofError::TooLarge)
        }
    }

    fn keep_graph(&self, replay: &Replay) -> Result<(), ProofError> {
        let taken = self.rewrite_bytes.load(Ordering::Relaxed) + replay.memory_bytes();
        if taken <= self.bytes && replay.numbered() <= MAX_NUMBERED_GATES {
            Ok(())
        } else {
            Err(ProofError::TooLarge)
        }
    }
}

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
    /// The steps replayed; each rewrite is replayed once.
    pub steps: u64,
    /// How many pairs of qubits share a gate in the output and none in the input.
    pub new_pairs: u64,
    /// `input = exp(i * phase) * output`, for the two circuits as they are once lowered.
    pub phase: Angle,
}

/// A rewrite whose steps have been replayed.
pub(super) struct Proved {
    /// Both sides, still encoded: a long proof has millions.
    sides: Box<[u8]>,
    phase: Angle,
    steps: u32,
    placements: u64,
}

/// A proved rewrite in the form that placing it needs.
struct Ready {
    number: u32,
    sides: [Circuit; 2],
    shape: Shape,
}

/// The input, with the proof's diffs applied so far.
pub(super) struct Placer {
    pub replay: Replay,
    proved: Vec<Proved>,
    ready: Vec<Option<Ready>>,
    ready_gates: usize,
    allowance: Allowance,
}

/// Reads a proof, and checks that it is for this library and input.
pub(super) fn open<'a>(
    checker: &Checker,
    input: &Circuit,
    proof: &'a [u8],
) -> Result<ProofFile<'a>, ProofError> {
    let (file, library) = (ProofFile::read(proof)?, checker.library());
    if file.library != library.id() {
        return Err(ProofError::OtherLibrary);
    }
    let well_formed = input
        .gates
        .iter()
        .all(|gate| gate.op.kind == Kind::FENCE || library.gate_set().admits(gate));
    if !well_formed || file.root != root_id(input, library.id()) {
        return Err(ProofError::OtherInput);
    }
    Ok(file)
}

fn prove_block(
    checker: &Checker,
    block: &RewriteBlock,
    allowance: &Allowance,
) -> Result<Vec<Proved>, ProofError> {
    let mut proved = Vec::new();
    block.for_each(checker.library(), |number, stated| {
        let ([before, after], mut phase) = (&stated.sides, Angle::ZERO);
        let replayed = checker.replay(before, after, stated.steps, |step| {
            if step.rule.phase != AngleExpr::ZERO {
                phase = &phase + &step.variables.eval(&step.rule.phase);
            }
        });
        replayed.map_err(|cause| ProofError::Rewrite { number, cause })?;
        allowance.keep_rewrite(size_of::<Proved>() + stated.side_bytes.len())?;
        proved.push(Proved {
            sides: stated.side_bytes.into(),
            phase,
            steps: stated.steps.len() as u32,
            placements: 0,
        });
        Ok(())
    })?;
    Ok(proved)
}

impl Placer {
    /// Checks every rewrite of the proof, on all cores. The first fault in the file is reported.
    pub fn new(checker: &Checker, input: &Circuit, file: &ProofFile) -> Result<Self, ProofError> {
        let allowance = Allowance::new(input, file);
        let first_fault = AtomicUsize::new(usize::MAX);
        let prove = |block: &RewriteBlock| {
            if block.first > first_fault.load(Ordering::Relaxed) {
                return Ok(Vec::new());
            }
            prove_block(checker, block, &allowance).inspect_err(|_| {
                first_fault.fetch_min(block.first, Ordering::Relaxed);
            })
        };
        let (replay, blocks): (_, Vec<_>) = rayon::join(
            || Replay::new(input, 0),
            || {
                file.rewrites
                    .par_iter()
                    .with_max_len(1)
                    .map(prove)
                    .collect()
            },
        );
        let mut proved = Vec::new();
        for block in blocks {
            proved.extend(block?);
        }
        let ready = (0..READY_REWRITES.min(proved.len()))
            .map(|_| None)
            .collect();
        Ok(Self {
            replay,
            proved,
            ready,
            ready_gates: 0,
            allowance,
        })
    }

    fn make_ready(&mut self, number: u32) -> Result<usize, ProofError> {
        let proved = (self.proved.get_mut(number as usize)).ok_or(DecodeError::Invalid(
            "a diff names a rewrite that the proof lacks",
        ))?;
        proved.placements += 1;
        let position = number as usize % READY_REWRITES;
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
        let sides = decode_sides(&mut Reader::new(&proved.sides))?;
        let shape = Shape::of(&sides[0]).expect("a proved rewrite is connected");
        self.ready_gates += sides[0].gates.len() + sides[1].gates.len();
        self.ready[position] = Some(Ready {
            number,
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
        self.allowance.keep_graph(&self.replay)?;
        let position = self.make_ready(diff.rewrite)?;
        let Ready {
            sides: [before, after],
            shape,
            ..
        } = self.ready[position].as_ref().expect("it was made ready");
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
        replay.replace(
            shape,
            after.gates.iter().map(|gate| (gate.op.clone(), gate.wires)),
        );
        Ok(())
    }

    /// The sum of the phases of all placements.
    fn phase(&self) -> Angle {
        let mut sum = AngleSum::default();
        for proved in &self.proved {
            sum.add(&proved.phase.times(proved.placements as i64));
        }
        sum.total()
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

/// Checks that two files declare the same things and that `proof` leads from one to the other.
pub fn verify(
    checker: &Checker,
    input: &Program,
    output: &Program,
    proof: &[u8],
    coupling: Option<&Coupling>,
) -> Result<Verified, ProofError> {
    if !input.frame.matches(&output.frame) {
        return Err(ProofError::Frame);
    }
    verify_circuits(checker, &input.circuit, &output.circuit, proof, coupling)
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
    let file = open(checker, input, proof)?;
    let mut placer = Placer::new(checker, input, &file)?;
    for block in &file.diffs {
        block.for_each(|number, diff| placer.place(number, diff, |_| {}))?;
    }
    placer.replay.compare(output).map_err(ProofError::Output)?;
    if let Some((a, b)) =
        coupling.and_then(|coupling| pairs(output).find(|&(a, b)| !coupling.allows(a, b)))
    {
        return Err(ProofError::Coupling(a, b));
    }
    let mut seen: HashSet<_> = pairs(input).collect();
    let gate_set = checker.library().gate_set();
    Ok(Verified {
        before: gate_set.cost_of(input),
        after: gate_set.cost_of(output),
        diffs: super::format::total(&file.diffs) as u64,
        rewrites: placer.proved.len() as u64,
        steps: placer
            .proved
            .iter()
            .map(|proved| u64::from(proved.steps))
            .sum(),
        new_pairs: pairs(output).filter(|&pair| seen.insert(pair)).count() as u64,
        phase: placer.phase(),
    })
}
