//! Writes the proof of a selection: at once, or with most of its rewrites ahead of time.

use std::io::{self, Write};
use std::sync::Arc;

use hashbrown::{HashMap, HashSet};
use rayon::prelude::*;
use regraft_circuit::codec::{DecodeError, Reader, put_varint};
use regraft_circuit::{Circuit, Cost, Directions};
use regraft_diff::{DiffId, Rewrite, RewriteId, Step, root_id};
use regraft_rules::Library;

use super::format;
use super::lemmas::Lemmas;
use super::listing::Listing;
use super::spelling::{blocks_of, spell};
use super::splice::{Numbered, Numbering, Spliced};
use super::summary::{Summary, best_rules};
use crate::checker::{CheckedRewrite, Checker};
use crate::chosen::Chosen;
use crate::error::CheckError;
use crate::ledger::Ledger;
use crate::shelf::Shelf;

/// A block of rewrites ends once they take this much memory. Small blocks let every core help to
/// check even a short proof.
const BLOCK_BYTES: usize = 3 << 20;
/// How much of a ledger's own rewrites is decoded at once.
const DECODED_BYTES: usize = 32 * BLOCK_BYTES;

/// Writes a proof that the graph of `chosen` equals the ledger's root. Equal ledgers and sets give
/// equal bytes. Failures of `out` are reported like those of the shelf.
pub fn write_proof<S: Shelf>(
    ledger: &Ledger<S>,
    chosen: &Chosen,
    out: impl Write,
) -> Result<Summary, CheckError> {
    Draft::new(ledger.library().clone(), ledger.root_id()).finish(ledger, chosen, out)
}

/// Like [`write_proof`], with a copy of the root.
pub fn write_proof_with_input<S: Shelf>(
    ledger: &Ledger<S>,
    chosen: &Chosen,
    out: impl Write,
) -> Result<Summary, CheckError> {
    let mut draft = Draft::new(ledger.library().clone(), ledger.root_id());
    draft.copy_input(ledger.root())?;
    draft.finish(ledger, chosen, out)
}

/// The proof that is just these `steps` on the whole of `circuit`. They are not checked.
pub fn prove_steps(
    checker: &Checker,
    circuit: &Circuit,
    steps: &[Step],
) -> Result<Vec<u8>, CheckError> {
    let (library, mut out) = (checker.library(), Vec::new());
    let mut draft = Draft::new(library.clone(), root_id(circuit, library.id()));
    draft.take_steps(circuit, steps, &mut out)?;
    draft.end(Spliced::new(circuit, library.gate_set()), &mut out)?;
    Ok(out)
}

/// A proof that is written while its ledgers grow, so that steps need not be kept until the end.
///
/// The proof is all that the methods write, in order. A circuit that is cut has a ledger for each
/// region, and each rewrite is written once. After an error the draft is of no further use.
#[derive(Clone)]
pub struct Draft {
    /// If set, [`Draft::spell`] puts the commuting gates of a circuit with more two-qubit depth in a shallow order.
    pub shallow_enough: Option<u64>,
    /// With the order of their arrival.
    waiting: HashMap<RewriteId, (usize, Arc<Rewrite>)>,
    arrivals: usize,
    waiting_bytes: usize,
    listing: Listing,
    written: Written,
    /// Its block of layout, or nothing.
    layout: Arc<[u8]>,
    /// Likewise its block of zeros.
    zeros: Arc<[u8]>,
}

#[derive(Clone)]
struct Written {
    library: Arc<Library>,
    input: DiffId,
    version: u64,
    /// The blocks of a copy of the input, until they are written.
    copy: Vec<u8>,
    bytes: u64,
    steps: u64,
    /// The summary counts the uses of the rules that gain more than this.
    least_gain: Cost,
    /// For each block, and each rewrite in it: a count, then so many such rules and their uses.
    earners: Vec<Box<[u8]>>,
    /// The rules and lemmas that steps have named.
    used: HashSet<usize>,
}

impl Draft {
    /// For the input whose root ID is `input`.
    pub fn new(library: Arc<Library>, input: DiffId) -> Self {
        Self {
            shallow_enough: None,
            waiting: HashMap::new(),
            arrivals: 0,
            waiting_bytes: 0,
            listing: Listing::default(),
            layout: Arc::default(),
            zeros: Arc::default(),
            written: Written {
                library,
                input,
                version: format::VERSION_WITHOUT_CUTS,
                copy: Vec::new(),
                bytes: 0,
                steps: 0,
                least_gain: Cost::ZERO,
                earners: Vec::new(),
                used: HashSet::new(),
            },
        }
    }

    /// Lets the proof have cuts and parts, unless some of it has been written: its header must say so. Without
    /// them, all its diffs are written as those of the whole input.
    pub fn allow_cuts(&mut self) {
        if self.written.bytes == 0 {
            self.written.version = format::VERSION_WITH_CUTS;
        }
    }

    /// Says that its input is what this `block` of layout makes of the user's.
    pub fn set_layout(&mut self, block: &Arc<[u8]>) {
        self.layout = block.clone();
    }

    /// Says that any layout and the diffs start from what this `block` of zeros makes of the user's input. Nothing may
    /// have been written yet.
    pub fn set_zeros(&mut self, block: &Arc<[u8]>) {
        self.zeros = block.clone();
        self.written.version = format::VERSION_WITH_CUTS;
    }

    /// Gives the proof a copy of its `input`, by which a later job can carry the diffs to another.
    pub fn copy_input(&mut self, input: &Circuit) -> io::Result<()> {
        self.written.copy.clear();
        super::input::write_input(input, &mut self.written.copy)
    }

    /// Takes a rewrite that is new to a ledger, which then needs only its outline.
    pub fn add(&mut self, checked: &CheckedRewrite) {
        let (rewrite, id) = (checked.rewrite(), checked.rewrite().id());
        if !self.listing.numbers.contains_key(&id) && !self.waiting.contains_key(&id) {
            self.waiting_bytes += rewrite.memory_bytes();
            self.arrivals += 1;
            self.waiting.insert(id, (self.arrivals, rewrite.clone()));
        }
    }

    /// The memory of the rewrites that are not written yet.
    pub fn waiting_bytes(&self) -> usize {
        self.waiting_bytes
    }

    /// Writes the rewrites that wait. They stay in the proof even if no chosen diff places them.
    pub fn flush(&mut self, mut out: impl Write) -> io::Result<()> {
        // A proof this long has enough rules that remove two-qubit gates to fill the summary.
        self.written.least_gain = Cost::new(0, i64::MAX);
        let mut waiting: Vec<_> = self.waiting.drain().map(|(_, entry)| entry).collect();
        waiting.sort_unstable_by_key(|&(arrival, _)| arrival);
        let rewrites: Vec<_> = waiting.into_iter().map(|(_, rewrite)| rewrite).collect();
        for rewrite in &rewrites {
            self.listing.push(rewrite, self.written.library.gate_set());
        }
        self.waiting_bytes = 0;
        self.written.rewrites(&rewrites, &mut out)
    }

    /// Appends the diffs of `chosen` to `spliced`, and writes the other rewrites that they place.
    /// `root` must be the ledger's root, as a part of what `spliced` has led to.
    pub fn place<'a, S: Shelf>(
        &mut self,
        (root, ledger, chosen): (&'a Numbered, &Ledger<S>, &Chosen),
        spliced: &mut Spliced,
        mut out: impl Write,
    ) -> Result<Numbering<'a>, CheckError> {
        let (mut late, mut decoded_bytes) = (Vec::new(), 0);
        let list = |listing: &mut Listing, ix, id| {
            let rewrite = self.waiting.remove(&id).map(|(_, rewrite)| rewrite);
            self.waiting_bytes -= rewrite.as_deref().map_or(0, Rewrite::memory_bytes);
            let rewrite = rewrite.map_or_else(|| ledger.rewrite(ix), Ok)?;
            let number = listing.push(&rewrite, ledger.library().gate_set());
            decoded_bytes += rewrite.memory_bytes();
            late.push(rewrite);
            if decoded_bytes >= DECODED_BYTES {
                self.written
                    .rewrites(&std::mem::take(&mut late), &mut out)?;
                decoded_bytes = 0;
            }
            Ok(number)
        };
        let numbering = self.listing.diffs((root, ledger, chosen), spliced, list)?;
        self.written.rewrites(&late, &mut out)?;
        Ok(numbering)
    }

    /// If the search worked in gates that the library only defines, spells the `circuit` that the diffs
    /// lead to in the declared ones, and writes the steps. Likewise if it has gates that go against
    /// `directions`, which are turned round. The result is then the circuit to hand out.
    pub fn spell(
        &mut self,
        checker: &Checker,
        circuit: impl FnOnce() -> Circuit,
        directions: &Directions,
        mut out: impl Write,
    ) -> io::Result<Option<Circuit>> {
        let written = &mut self.written;
        let is_lowered = written.library.is_lowered_for_search();
        if !is_lowered && directions.is_empty() && self.shallow_enough.is_none() {
            return Ok(None);
        }
        let circuit = circuit();
        let spells = is_lowered || directions.first_against(&circuit).is_some();
        let reorders = self
            .shallow_enough
            .is_some_and(|it| regraft_circuit::Gates::depths(&circuit)[1] > it);
        let spelt = (spells || reorders)
            .then(|| spell(checker, &circuit, spells.then_some(directions), reorders));
        let Some(spelt) = spelt.transpose()?.filter(|it| spells || it.steps > 0) else {
            return Ok(Some(circuit));
        };
        written.rewrites(&[], &mut out)?;
        written.emit(&spelt.blocks, &mut out)?;
        written.used.extend(spelt.used);
        written.steps += spelt.steps;
        Ok(Some(spelt.circuit))
    }

    /// Writes some `steps` on the whole of `circuit`, in a proof with no diff. They are not checked.
    pub fn take_steps(
        &mut self,
        circuit: &Circuit,
        steps: &[Step],
        mut out: impl Write,
    ) -> io::Result<()> {
        let written = &mut self.written;
        written.rewrites(&[], &mut out)?;
        written.emit(&blocks_of(&written.library, circuit, steps)?, &mut out)?;
        (written.used).extend(steps.iter().map(|step| step.rule.0 as usize));
        written.steps += steps.len() as u64;
        Ok(())
    }

    /// Writes the diffs, which this draft must have placed, and the proof's end.
    pub fn end(mut self, spliced: Spliced, mut out: impl Write) -> Result<Summary, CheckError> {
        let (diffs, written) = (&spliced.diffs, &mut self.written);
        written.rewrites(&[], &mut out)?;
        for block in spliced.blocks(written.version == format::VERSION_WITH_CUTS)? {
            written.emit(&block, &mut out)?;
        }
        let (lemmas, steps) = Lemmas::pack(&written.library, written.used.drain())?;
        written.emit(&lemmas, &mut out)?;
        written.steps += steps;
        written.emit(&self.zeros, &mut out)?;
        written.emit(&self.layout, &mut out)?;
        written.emit(&format::TRAILER, &mut out)?;
        out.flush()?;
        let mut placements = vec![0; self.listing.rewrites.len()];
        (diffs.iter()).for_each(|diff| placements[diff.rewrite as usize] += 1);
        Ok(Summary {
            bytes: written.bytes,
            diffs: diffs.len() as u64,
            rewrites: placements.len() as u64,
            steps: written.steps,
            rules: best_rules(&written.library, &written.uses(&placements)?),
            ..spliced.summary
        })
    }

    /// Places the diffs of a ledger of the whole input, and ends the proof.
    pub fn finish<S: Shelf>(
        mut self,
        ledger: &Ledger<S>,
        chosen: &Chosen,
        mut out: impl Write,
    ) -> Result<Summary, CheckError> {
        let root = Numbered::input(ledger.root().clone());
        let mut spliced = Spliced::new(ledger.root(), ledger.library().gate_set());
        self.place((&root, ledger, chosen), &mut spliced, &mut out)?;
        self.end(spliced, out)
    }
}

impl Written {
    fn emit(&mut self, bytes: &[u8], out: &mut impl Write) -> io::Result<()> {
        self.bytes += bytes.len() as u64;
        out.write_all(bytes)
    }

    /// Packs `rewrites` into blocks on all cores, and writes them after the header.
    fn rewrites(&mut self, rewrites: &[Arc<Rewrite>], out: &mut impl Write) -> io::Result<()> {
        let library = &self.library.clone();
        if self.bytes == 0 {
            self.emit(&format::header(self.version, library.id(), self.input), out)?;
        }
        let copy = std::mem::take(&mut self.copy);
        self.emit(&copy, out)?;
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
            let (block, used) = block?;
            self.emit(&block, out)?;
            self.used.extend(used);
            self.earners.push(earners);
        }
        Ok(())
    }

    /// The steps of each rule that earns, counted again for every placement.
    fn uses(&self, placements: &[u64]) -> Result<Vec<u64>, DecodeError> {
        let (mut uses, mut rewrites) = (vec![0; self.library.rules().len()], placements.iter());
        for mut block in self.earners.iter().map(|bytes| Reader::new(bytes)) {
            while !block.is_empty()
                && let Some(times) = rewrites.next()
            {
                for _ in 0..block.u32()? {
                    let rule = block.u32()? as usize;
                    uses[rule] += block.varint()? * times;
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
