//! The rewrites of a proof, each block checked by the first thread that wants it.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use regraft_circuit::Angle;
use regraft_circuit::codec::DecodeError;
use regraft_rules::Phase;

use super::ProofError;
use super::format::{MAX_NUMBERED_GATES, ProofFile, RewriteBlock, total};
use super::verify::Tally;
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

/// What is left of [the memory that a proof may take](ProofFile::allowed_bytes). Nothing is given back,
/// so it bounds the work too.
pub(super) struct Allowance(AtomicUsize);

impl Allowance {
    pub fn new(file: &ProofFile, input_gates: usize) -> Self {
        Self(file.allowed_bytes(input_gates).into())
    }

    pub fn spend(&self, bytes: usize) -> Result<(), ProofError> {
        let spent = (self.0).try_update(Relaxed, Relaxed, |left| left.checked_sub(bytes));
        spent.map(drop).map_err(|_| ProofError::TooLarge)
    }

    /// Pays for what `graph` has grown beyond `paid_bytes`.
    #[inline]
    pub fn spend_on(&self, graph: &Replay, paid_bytes: &mut usize) -> Result<(), ProofError> {
        /// Paid ahead, so that threads seldom meet here.
        const ADVANCE_BYTES: usize = 4096;
        let bytes = graph.memory_bytes();
        if graph.numbered() > MAX_NUMBERED_GATES {
            return Err(ProofError::TooLarge);
        } else if bytes > *paid_bytes {
            self.spend(bytes + ADVANCE_BYTES - *paid_bytes)?;
            *paid_bytes = bytes + ADVANCE_BYTES;
        }
        Ok(())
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
        block.for_each(self.checker.library(), self.file, |number, stated| {
            let ([before, after], mut phase) = (&stated.sides, Angle::ZERO);
            let replayed = self.checker.replay(before, after, stated.steps, |step| {
                if step.rule.phase != Phase::default() {
                    phase = &phase + &step.eval(&step.rule.phase);
                }
            });
            replayed.map_err(|cause| ProofError::Rewrite { number, cause })?;
            let bytes = size_of::<(usize, Angle)>() + stated.side_bytes.len() + phase.heap_bytes();
            self.allowance.spend(bytes)?;
            proved.rewrites.push((proved.sides.len(), phase));
            proved.sides.extend_from_slice(stated.side_bytes);
            proved.steps += stated.steps.len() as u64;
            Ok(())
        })?;
        proved.sides.shrink_to_fit();
        Ok(proved)
    }

    /// Bytes that start with the two sides of a proved rewrite, and its phase.
    pub fn get(&self, number: u32) -> Result<(&[u8], &Angle), ProofError> {
        let number = number as usize;
        let block = (self.blocks).partition_point(|block| block.first + block.count <= number);
        let lacking = DecodeError::Invalid("a diff names a rewrite that the proof lacks");
        let first = self.blocks.get(block).ok_or(lacking)?.first;
        // Rather than wait for the thread that has this block, check another.
        while self.proved[block].get().is_none() && self.prove_next() {}
        let proved = self.block(block)?;
        let (start, phase) = &proved.rewrites[number - first];
        Ok((&proved.sides[*start..], phase))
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
