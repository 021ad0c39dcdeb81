//! Writes the proof of a selection: at once, or with most of its rewrites ahead of time.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::sync::Arc;

use rayon::prelude::*;
use regraft_circuit::Cost;
use regraft_circuit::codec::{DecodeError, Reader, put_varint};
use regraft_diff::Rewrite;
use regraft_rules::Library;

use super::format;
use super::listing::Listing;
use super::summary::{Summary, best_rules};
use crate::checker::CheckedRewrite;
use crate::chosen::Chosen;
use crate::error::CheckError;
use crate::ledger::{Ledger, RewriteIx};
use crate::shelf::Shelf;

/// A block of rewrites ends once they take this much memory. Small blocks let every core help to
/// check even a short proof.
const BLOCK_BYTES: usize = 3 << 20;
/// How much of a ledger's own rewrites is decoded at once.
const DECODED_BYTES: usize = 32 * BLOCK_BYTES;
const DIFF_BLOCK_DIFFS: usize = 1 << 17;

/// Writes a proof that the graph of `chosen` equals the ledger's root. Equal ledgers and sets give
/// equal bytes. Failures of `out` are reported like those of the shelf.
pub fn write_proof<S: Shelf>(
    ledger: &Ledger<S>,
    chosen: &Chosen,
    out: impl Write,
) -> Result<Summary, CheckError> {
    Draft::default().finish(ledger, chosen, out)
}

/// A proof that is written while its ledger grows, so that steps need not be kept until the end.
///
/// The proof is all that the methods write, in order. Every method must be given the same ledger,
/// and after an error the draft is of no further use.
#[derive(Clone, Default)]
pub struct Draft {
    waiting: BTreeMap<RewriteIx, Arc<Rewrite>>,
    waiting_bytes: usize,
    listing: Listing,
    written: Written,
}

#[derive(Clone, Default)]
struct Written {
    bytes: u64,
    steps: u64,
    /// The summary counts the uses of the rules that gain more than this.
    least_gain: Cost,
    /// For each block, and each rewrite in it: a count, then so many such rules and their uses.
    earners: Vec<Box<[u8]>>,
}

impl Draft {
    /// Takes a rewrite that is new to the ledger, which then needs only its outline.
    pub fn add(&mut self, ix: RewriteIx, checked: &CheckedRewrite) {
        self.waiting_bytes += checked.rewrite().memory_bytes();
        self.waiting.insert(ix, checked.rewrite().clone());
    }

    /// The memory of the rewrites that are not written yet.
    pub fn waiting_bytes(&self) -> usize {
        self.waiting_bytes
    }

    /// Writes the rewrites that wait. They stay in the proof even if no chosen diff places them.
    pub fn flush<S: Shelf>(&mut self, ledger: &Ledger<S>, mut out: impl Write) -> io::Result<()> {
        // A proof this long has enough rules that remove two-qubit gates to fill the summary.
        self.written.least_gain = Cost::new(0, i64::MAX);
        let (gate_set, mut rewrites) = (ledger.library().gate_set(), Vec::new());
        for (ix, rewrite) in std::mem::take(&mut self.waiting) {
            self.listing.push(ix, &rewrite, gate_set);
            rewrites.push(rewrite);
        }
        self.waiting_bytes = 0;
        self.written.rewrites(ledger, &rewrites, &mut out)
    }

    /// Writes the other rewrites that `chosen` places, and its diffs.
    pub fn finish<S: Shelf>(
        mut self,
        ledger: &Ledger<S>,
        chosen: &Chosen,
        mut out: impl Write,
    ) -> Result<Summary, CheckError> {
        let (library, written) = (ledger.library(), &mut self.written);
        let (mut summary, mut late, mut decoded_bytes) = (Summary::default(), Vec::new(), 0);
        let number = |listing: &mut Listing, ix| {
            let rewrite = self.waiting.remove(&ix);
            let rewrite = rewrite.map_or_else(|| ledger.rewrite(ix), Ok)?;
            let number = listing.push(ix, &rewrite, library.gate_set());
            decoded_bytes += rewrite.memory_bytes();
            late.push(rewrite);
            if decoded_bytes >= DECODED_BYTES {
                written.rewrites(ledger, &std::mem::take(&mut late), &mut out)?;
                decoded_bytes = 0;
            }
            Ok(number)
        };
        let diffs = self.listing.diffs((ledger, chosen), &mut summary, number)?;
        written.rewrites(ledger, &late, &mut out)?;
        let blocks = diffs.par_chunks(DIFF_BLOCK_DIFFS).map(format::pack_diffs);
        for block in blocks.collect::<io::Result<Vec<_>>>()? {
            written.emit(&block, &mut out)?;
        }
        written.emit(&format::TRAILER, &mut out)?;
        out.flush()?;
        Ok(Summary {
            bytes: written.bytes,
            diffs: diffs.len() as u64,
            rewrites: self.listing.rewrites.len() as u64,
            steps: written.steps,
            rules: best_rules(library, &written.uses(library, &self.listing)?),
            ..summary
        })
    }
}

impl Written {
    fn emit(&mut self, bytes: &[u8], out: &mut impl Write) -> io::Result<()> {
        self.bytes += bytes.len() as u64;
        out.write_all(bytes)
    }

    /// Packs `rewrites` into blocks on all cores, and writes them after the header.
    fn rewrites<S: Shelf>(
        &mut self,
        ledger: &Ledger<S>,
        rewrites: &[Arc<Rewrite>],
        out: &mut impl Write,
    ) -> io::Result<()> {
        let library = ledger.library();
        if self.bytes == 0 {
            self.emit(&format::header(library.id(), ledger.root_id()), out)?;
        }
        let (mut blocks, mut bytes) = (Vec::<Vec<&Rewrite>>::new(), 0);
        for rewrite in rewrites {
            match blocks.last_mut().filter(|_| bytes < BLOCK_BYTES) {
                Some(block) => block.push(rewrite),
                None => {
                    blocks.push(vec![rewrite]);
                    bytes = 0;
                }
            }
            bytes += rewrite.memory_bytes();
            self.steps += rewrite.steps().len() as u64;
        }
        let pack = |block: &Vec<_>| {
            let earners = earners(library, block, self.least_gain);
            (format::pack_rewrites(library, block), earners)
        };
        for (block, earners) in blocks.par_iter().map(pack).collect::<Vec<_>>() {
            self.emit(&block?, out)?;
            self.earners.push(earners);
        }
        Ok(())
    }

    /// The steps of each rule that earns, counted again for every placement.
    fn uses(&self, library: &Library, listing: &Listing) -> Result<Vec<u64>, DecodeError> {
        let (mut uses, mut rewrites) = (vec![0; library.rules().len()], listing.rewrites.iter());
        for mut block in self.earners.iter().map(|bytes| Reader::new(bytes)) {
            while !block.is_empty()
                && let Some(listed) = rewrites.next()
            {
                for _ in 0..block.u32()? {
                    let rule = block.u32()? as usize;
                    uses[rule] += block.varint()? * u64::from(listed.placements);
                }
            }
        }
        Ok(uses)
    }
}

/// One block of [`Written::earners`].
fn earners(library: &Library, rewrites: &[&Rewrite], least_gain: Cost) -> Box<[u8]> {
    let (mut bytes, mut rules) = (Vec::new(), Vec::new());
    let mut known = vec![None; library.rules().len()];
    let mut earns = |&rule: &u32| {
        let gain = || library.rules()[rule as usize].gain(library.gate_set());
        *known[rule as usize].get_or_insert_with(|| gain() > least_gain)
    };
    for rewrite in rewrites {
        rules.clear();
        let all = rewrite.steps().iter().map(|step| step.rule.0);
        rules.extend(all.filter(&mut earns));
        rules.sort_unstable();
        put_varint(&mut bytes, rules.chunk_by(u32::eq).count() as u64);
        for run in rules.chunk_by(u32::eq) {
            put_varint(&mut bytes, run[0].into());
            put_varint(&mut bytes, run.len() as u64);
        }
    }
    bytes.into()
}
