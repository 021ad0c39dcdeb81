//! The rewrites of a proof, each block checked by the first thread that wants it.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use regraft_circuit::Angle;
use regraft_circuit::codec::DecodeError;
use regraft_rules::Phase;

use super::ProofError;
use super::allowance::{Allowance, Meter, angle_bytes, work_of};
use super::format::{ProofFile, RewriteBlock, total};
use super::verify::Tally;
use crate::checker::Checker;

/// A block of rewrites whose steps have been replayed.
#[derive(Default)]
struct Proved {
    /// Every rewrite's two sides, still encoded: a long proof has millions.
    sides: Vec<u8>,
    rewrites: Vec<Entry>,
    steps: u64,
}

/// What is kept of a proved rewrite.
pub(super) struct Entry {
    /// Where its sides start.
    start: u32,
    /// The memory that their angles take once they are decoded, rounded up.
    angle_kib: u32,
    pub phase: Angle,
}

impl Entry {
    pub fn angle_bytes(&self) -> usize {
        (self.angle_kib as usize) << 10
    }
}

/// Hands out the sides of a rewrite only once its steps have been replayed.
pub(super) struct Rewrites<'a> {
    pub checker: &'a Checker,
    pub file: &'a ProofFile<'a>,
    pub allowance: &'a Allowance,
    blocks: &'a [RewriteBlock<'a>],
    proved: Vec<OnceLock<Result<Proved, ProofError>>>,
    /// The first block that no thread has turned to.
    next: AtomicUsize,
}

impl<'a> Rewrites<'a> {
    /// Those of `file` that are in no part.
    pub fn new(checker: &'a Checker, file: &'a ProofFile, allowance: &'a Allowance) -> Self {
        Self {
            checker,
            file,
            allowance,
            blocks: &file.rewrites,
            proved: file.rewrites.iter().map(|_| OnceLock::new()).collect(),
            next: AtomicUsize::new(0),
        }
    }

    /// Those in the `blocks` of one of its parts.
    pub fn of_part<'b>(&'b self, blocks: &'b [RewriteBlock]) -> Rewrites<'b> {
        Rewrites {
            blocks,
            proved: blocks.iter().map(|_| OnceLock::new()).collect(),
            next: AtomicUsize::new(0),
            ..*self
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
        let mut proved = Proved::default();
        let mut meters = [false, true].map(|is_foreign| self.allowance.meter(is_foreign));
        let (library, room) = (self.checker.library(), self.allowance.all_bytes);
        block.for_each(library, self.file, room, |number, stated| {
            let ([before, after], mut phase) = (&stated.sides, Angle::ZERO);
            let meter = &mut meters[usize::from(self.allowance.is_foreign(before))];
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
            let bytes = size_of::<Entry>() + stated.side_bytes.len() + phase.heap_bytes();
            self.allowance.spend_bytes(bytes)?;
            proved.rewrites.push(Entry {
                start: proved.sides.len() as u32,
                angle_kib: (angle_bytes(before) + angle_bytes(after)).div_ceil(1 << 10) as u32,
                phase,
            });
            proved.sides.extend_from_slice(stated.side_bytes);
            proved.steps += stated.steps.len() as u64;
            Ok(())
        })?;
        meters.iter_mut().try_for_each(Meter::settle)?;
        proved.sides.shrink_to_fit();
        Ok(proved)
    }

    /// Bytes that start with the two sides of a proved rewrite, and the rest of what is kept.
    pub fn get(&self, number: u32) -> Result<(&[u8], &Entry), ProofError> {
        let number = number as usize;
        let block = (self.blocks).partition_point(|block| block.first + block.count <= number);
        let lacking = DecodeError::Invalid("a diff names a rewrite that the proof lacks");
        let first = self.blocks.get(block).ok_or(lacking)?.first;
        // Rather than wait for the thread that has this block, check another.
        while self.proved[block].get().is_none() && self.prove_next() {}
        let proved = self.block(block)?;
        let entry = &proved.rewrites[number - first];
        Ok((&proved.sides[entry.start as usize..], entry))
    }

    /// Their number and their steps. They must all have been proved.
    pub fn tally(&self) -> Tally {
        let blocks = (0..self.blocks.len()).map(|block| self.block(block).expect("it was proved"));
        Tally {
            rewrites: self.count() as u64,
            steps: blocks.map(|block| block.steps).sum(),
            ..Tally::default()
        }
    }
}
