//! Joins the proofs of regions, which may have been written on different machines, into one.
//!
//! ```text
//! a region's ledger ─Draft─▶ its proof ─as_part─▶ ┐
//! a region's ledger ─Draft─▶ its proof ─as_part─▶ ├─Assembly─▶ the circuit's proof
//!                                    each Cut ──▶ ┘
//! ```

use std::io::{self, Write};
use std::ops::Range;
use std::sync::Arc;

use hashbrown::HashSet;
use regraft_circuit::{Circuit, Cut, Gates};
use regraft_diff::{DiffId, root_id};
use regraft_rules::Library;

use super::changes::{pack_cut, pack_part};
use super::format::{self, ProofFile, REWRITES, SPELLING, VERSION_WITH_CUTS, VERSION_WITHOUT_CUTS};
use super::lemmas::Lemmas;
use super::splice::renumber_by_wire;

fn refusal(cause: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidInput, cause)
}

/// Turns a `proof` about the list `region` into one that an [`Assembly`] can take. That is still a proof
/// of the same result, so whoever gets it can check it by itself.
pub fn as_part(region: &Circuit, proof: &[u8]) -> io::Result<Vec<u8>> {
    let file = ProofFile::read(proof).map_err(refusal)?;
    let (Some(lemmas), [], false) = (&file.lemma_block, &file.changes[..], file.has_prelude())
    else {
        return Err(refusal(
            "the proof of a region is cut, has zeros or a layout, or is of version 2",
        ));
    };
    let (mut body, mut diffs) = (Vec::new(), Vec::new());
    (file.rewrites.iter()).for_each(|block| block.copy(REWRITES, &mut body));
    for block in &file.diffs {
        let take = |_, diff| {
            diffs.push(diff);
            Ok(())
        };
        block.for_each(take).map_err(refusal)?;
    }
    renumber_by_wire(region, &mut diffs);
    body.extend(format::pack_diffs(&diffs)?);
    (file.spelling.iter()).for_each(|block| block.copy(SPELLING, &mut body));
    let header = format::header(VERSION_WITH_CUTS, file.library, file.root);
    let mut out = [header, pack_part(0, &body)].concat();
    lemmas.copy(format::LEMMAS, &mut out);
    out.extend(format::TRAILER);
    Ok(out)
}

/// A proof that is written change by change. It is all that the methods write, in order, and nothing is
/// checked. A copy can end the proof so far, while this one goes on.
#[derive(Clone)]
pub struct Assembly {
    library: Arc<Library>,
    /// The input's ID, until the header is written. That tells whether any change follows.
    unwritten: Option<DiffId>,
    /// The length of the row of regions.
    regions: usize,
    /// The lemmas that the parts name.
    used: HashSet<usize>,
}

impl Assembly {
    /// Begins a proof whose one region is `input`. It has no copy of that, which only a reader that holds it whole could use.
    pub fn new(library: Arc<Library>, input: &impl Gates) -> Self {
        Self {
            unwritten: Some(root_id(input, library.id())),
            library,
            regions: 1,
            used: HashSet::new(),
        }
    }

    /// Says that its input is what this `block` of zeros makes of the user's.
    pub fn take_zeros(&mut self, block: &[u8], mut out: impl Write) -> io::Result<()> {
        self.begin(VERSION_WITH_CUTS, &mut out)?;
        out.write_all(block)
    }

    fn begin(&mut self, version: u64, out: &mut impl Write) -> io::Result<()> {
        let header = |input| format::header(version, self.library.id(), input);
        out.write_all(&self.unwritten.take().map(header).unwrap_or_default())
    }

    /// Replaces the regions at these `places` of the row by those that `cut` makes of them.
    pub fn cut(&mut self, places: Range<usize>, cut: &Cut, mut out: impl Write) -> io::Result<()> {
        self.replace(&places, cut.regions.len() + 1)?;
        self.begin(VERSION_WITH_CUTS, &mut out)?;
        out.write_all(&pack_cut(places, cut)?)
    }

    /// Goes on with a `proof` about the region at this `place`. It is from [`as_part`] or from another
    /// assembly, by the same library with the same lemmas. Its result is one region again, so no place changes.
    pub fn append(&mut self, place: usize, proof: &[u8], mut out: impl Write) -> io::Result<()> {
        let file = ProofFile::read(proof).map_err(refusal)?;
        let uncut = file.rewrites.len() + file.diffs.len() + file.spelling.len();
        if file.library != self.library.id() || uncut > 0 || file.has_prelude() {
            return Err(refusal(
                "the proof of a region is no part, or follows another library",
            ));
        }
        let others = self.regions - 1;
        for mut change in file.changes {
            change.regions = place + change.regions.start..place + change.regions.end;
            self.replace(&change.regions, change.made().map_err(refusal)?)?;
            self.begin(VERSION_WITH_CUTS, &mut out)?;
            out.write_all(&change.encode())?;
        }
        let named = file.lemmas.iter().flat_map(|it| &it.numbers);
        self.used.extend(named.map(|it| it.0 as usize));
        match self.regions - others {
            1 => Ok(()),
            made => self.cut(place..place + made, &Cut::default(), out),
        }
    }

    fn replace(&mut self, places: &Range<usize>, made: usize) -> io::Result<()> {
        if places.is_empty() || places.end > self.regions {
            return Err(refusal("a change of regions that the proof lacks"));
        }
        self.regions = self.regions - places.len() + made;
        Ok(())
    }

    /// Ends the proof. It leads to any list of the graph that its regions now form.
    pub fn end(mut self, mut out: impl Write) -> io::Result<()> {
        self.begin(VERSION_WITHOUT_CUTS, &mut out)?;
        out.write_all(&Lemmas::pack(&self.library, self.used.into_iter())?.0)?;
        out.write_all(&format::TRAILER)?;
        out.flush()
    }
}
