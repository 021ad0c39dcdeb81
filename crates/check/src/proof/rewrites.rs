//! The rewrites of a proof, each block checked by the first thread that wants it.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use regraft_circuit::codec::DecodeError;
use regraft_circuit::{Angle, AngleSum, Circuit};
use regraft_rules::{Phase, RuleIx};

use super::ProofError;
use super::allowance::{Budget, allowed_bytes, work_of};
use super::format::{MAX_NUMBERED_GATES, ProofFile, RewriteBlock, total};
use super::lemmas::steps_of;
use crate::checker::Checker;
use crate::replay::Replay;

/// A block of rewrites whose steps have been replayed.
#[derive(Default)]
struct Proved {
    /// Every rewrite's two sides, still encoded: a long proof has millions.
    sides: Vec<u8>,
    /// For each rewrite, where its sides start, and its phase.
    rewrites: Vec<(usize, Angle)>,
    steps: u64,
}

/// Hands out the sides of a rewrite only once its steps have been replayed.
pub(super) struct Rewrites<'a> {
    checker: &'a Checker,
    file: &'a ProofFile<'a>,
    blocks: &'a [RewriteBlock<'a>],
    proved: Vec<OnceLock<Result<Proved, ProofError>>>,
    /// The first block that no thread has turned to.
    next: AtomicUsize,
    pub allowed_bytes: usize,
    pub budget: Budget,
    kept_bytes: AtomicUsize,
    graph_bytes: AtomicUsize,
}

impl<'a> Rewrites<'a> {
    /// `packed_bytes` is the size of `file`, or less if it came compressed.
    pub fn new(
        checker: &'a Checker,
        input: &Circuit,
        file: &'a ProofFile,
        packed_bytes: usize,
    ) -> Self {
        Self {
            checker,
            file,
            blocks: &file.rewrites,
            proved: file.rewrites.iter().map(|_| OnceLock::new()).collect(),
            next: AtomicUsize::new(0),
            allowed_bytes: allowed_bytes(packed_bytes, input.gates.len()),
            budget: Budget::new(packed_bytes, input),
            kept_bytes: AtomicUsize::new(0),
            graph_bytes: AtomicUsize::new(0),
        }
    }

    pub fn count(&self) -> usize {
        total(self.blocks)
    }

    /// Runs `work` while the other cores check every rewrite. A fault in a rewrite is reported
    /// before one that `work` finds, and the first in the file before later ones.
    pub fn prove_during<T: Send>(
        &self,
        work: impl FnOnce() -> Result<T, ProofError> + Send,
    ) -> Result<T, ProofError> {
        let outcome = rayon::scope(|scope| {
            for _ in 0..rayon::current_num_threads() {
                scope.spawn(|_| while self.prove_next() {});
            }
            work()
        });
        (0..self.blocks.len()).try_for_each(|block| self.block(block).map(drop))?;
        outcome
    }

    /// Returns false if no block is left, or none after this one matters.
    fn prove_next(&self) -> bool {
        let block = self.next.fetch_add(1, Relaxed);
        let goes_on = block < self.blocks.len() && self.block(block).is_ok();
        if !goes_on {
            self.next.store(self.blocks.len(), Relaxed);
        }
        goes_on
    }

    fn block(&self, block: usize) -> Result<&Proved, ProofError> {
        let proved = self.proved[block].get_or_init(|| self.prove(&self.blocks[block]));
        proved.as_ref().map_err(Clone::clone)
    }

    fn prove(&self, block: &RewriteBlock) -> Result<Proved, ProofError> {
        let (mut proved, mut meter) = (Proved::default(), self.budget.meter());
        let library = self.checker.library();
        block.for_each(library, self.file, self.allowed_bytes, |number, stated| {
            let ([before, after], mut phase) = (&stated.sides, Angle::ZERO);
            meter.spend(work_of(before) + work_of(after))?;
            let replayed = self.checker.replay(before, after, stated.steps, |step| {
                meter.spend(step.work())?;
                if step.rule.phase != Phase::default() {
                    let term = step.eval(&step.rule.phase);
                    if term.as_turns().is_none() {
                        meter.spend(phase.work())?;
                    }
                    phase = &phase + &term;
                }
                Ok(())
            });
            replayed.map_err(|cause| ProofError::Rewrite { number, cause })?;
            // The placer also counts each rewrite's placements.
            let bytes =
                size_of::<(usize, Angle, u64)>() + stated.side_bytes.len() + phase.heap_bytes();
            self.kept_bytes.fetch_add(bytes, Relaxed);
            self.allow()?;
            proved.rewrites.push((proved.sides.len(), phase));
            proved.sides.extend_from_slice(stated.side_bytes);
            proved.steps += stated.steps.len() as u64;
            Ok(())
        })?;
        meter.settle()?;
        proved.sides.shrink_to_fit();
        Ok(proved)
    }

    fn allow(&self) -> Result<(), ProofError> {
        (self.kept_bytes.load(Relaxed) + self.graph_bytes.load(Relaxed) <= self.allowed_bytes)
            .then_some(())
            .ok_or(ProofError::TooLarge)
    }

    /// Fails if the graph that the diffs have made is too large to go on with.
    pub fn allow_graph(&self, replay: &Replay) -> Result<(), ProofError> {
        if replay.numbered() > MAX_NUMBERED_GATES {
            return Err(ProofError::TooLarge);
        }
        self.graph_bytes.store(replay.memory_bytes(), Relaxed);
        self.allow()
    }

    /// Bytes that start with the two sides of a proved rewrite.
    pub fn sides(&self, number: u32) -> Result<&[u8], ProofError> {
        let number = number as usize;
        let block = (self.blocks).partition_point(|block| block.first + block.count <= number);
        let lacking = DecodeError::Invalid("a diff names a rewrite that the proof lacks");
        let first = self.blocks.get(block).ok_or(lacking)?.first;
        // Rather than wait for the thread that has this block, check another.
        while self.proved[block].get().is_none() && self.prove_next() {}
        let proved = self.block(block)?;
        Ok(&proved.sides[proved.rewrites[number - first].0..])
    }

    /// The blocks, which must all have been proved.
    fn all(&self) -> impl Iterator<Item = &Proved> {
        (0..self.blocks.len()).map(|block| self.block(block).expect("it was proved"))
    }

    pub fn steps(&self) -> u64 {
        let library = self.checker.library();
        let lemmas =
            (library.listed_rules().len()..library.rules().len()).map(|at| RuleIx(at as u32));
        steps_of(library, lemmas) + self.all().map(|block| block.steps).sum::<u64>()
    }

    /// The sum of the rewrites' phases, each as often as it was placed.
    pub fn phase(&self, placements: &[u64]) -> Angle {
        let mut sum = AngleSum::default();
        for ((_, phase), &times) in self.all().flat_map(|block| &block.rewrites).zip(placements) {
            sum.add(&phase.times(times as i64));
        }
        sum.total()
    }
}
