//! Writes the proof of a selection.

use std::io::{self, Write};
use std::sync::Mutex;

use rayon::prelude::*;
use regraft_circuit::Gate;
use regraft_circuit::codec::Reader;
use regraft_diff::Rewrite;
use regraft_rules::Library;

use super::format::{self, Placement};
use super::summary::{Summary, best_rules};
use crate::chosen::Chosen;
use crate::error::{CheckError, Invalid};
use crate::ledger::{DiffIx, GateIx, Ledger, OpTable, RewriteIx};
use crate::shelf::Shelf;

/// A block of rewrites ends once they take this many bytes on the shelf. Small blocks let every
/// core help to check even a short proof.
const REWRITE_BLOCK_BYTES: usize = 512 << 10;
const DIFF_BLOCK_DIFFS: usize = 1 << 17;
/// How many blocks of rewrites are in memory at once.
const BLOCKS_AT_ONCE: usize = 64;

/// A rewrite that the proof holds.
struct Listed {
    ix: RewriteIx,
    placements: u64,
    /// The number of gates of its `after`.
    made: u32,
    gain: i64,
}

/// The chosen diffs in the proof's own numbers.
struct Listing {
    rewrites: Vec<Listed>,
    diffs: Vec<Placement>,
}

/// Writes a proof that the graph of `chosen` equals the ledger's root. Equal ledgers and sets give
/// equal bytes. Failures of `out` are reported like those of the shelf.
pub fn write_proof<S: Shelf>(
    ledger: &Ledger<S>,
    chosen: &Chosen,
    mut out: impl Write,
) -> Result<Summary, CheckError> {
    let (library, mut summary) = (ledger.library(), Summary::default());
    let listing = list(ledger, chosen, &mut summary)?;
    let mut emit = |bytes: &[u8]| {
        summary.bytes += bytes.len() as u64;
        out.write_all(bytes)
    };
    emit(&format::header(library.id(), ledger.root_id()))?;
    let (mut rest, mut steps) = (listing.rewrites.as_slice(), 0);
    let uses = Mutex::new(vec![0; library.rules().len()]);
    while !rest.is_empty() {
        let blocks = take_blocks(ledger, &mut rest)?;
        let packed: io::Result<Vec<_>> = blocks
            .par_iter()
            .map(|block| pack(library, block, &uses))
            .collect();
        for (bytes, block_steps) in packed? {
            steps += block_steps;
            emit(&bytes)?;
        }
    }
    let packed: io::Result<Vec<_>> = listing
        .diffs
        .par_chunks(DIFF_BLOCK_DIFFS)
        .map(format::pack_diffs)
        .collect();
    packed?.iter().try_for_each(|bytes| emit(bytes))?;
    emit(&format::TRAILER)?;
    out.flush()?;
    Ok(Summary {
        diffs: listing.diffs.len() as u64,
        rewrites: listing.rewrites.len() as u64,
        steps,
        rules: best_rules(library, &uses.into_inner().expect("packing does not panic")),
        ..summary
    })
}

/// Numbers the rewrites by first use and the gates in the order that the diffs make them.
fn list<S: Shelf>(
    ledger: &Ledger<S>,
    chosen: &Chosen,
    summary: &mut Summary,
) -> Result<Listing, CheckError> {
    let (root, gate_set) = (ledger.root(), ledger.library().gate_set());
    let run = root.gates.len().div_ceil(Summary::BINS).max(1);
    let cost = |gates: &[Gate]| {
        gates
            .iter()
            .map(|gate| gate_set.cost(gate.op.kind).two_qubit)
            .sum()
    };
    summary.cost_by_position = root.gates.chunks(run).map(cost).collect();
    summary.gain_by_position = vec![0; summary.cost_by_position.len()];

    let mut listing = Listing {
        rewrites: Vec::new(),
        diffs: Vec::new(),
    };
    let mut numbers: Vec<Option<u32>> = vec![None; ledger.rewrite_count() as usize];
    // The number of each chosen diff's first gate, and for every gate the run that it stems from.
    let mut firsts = vec![0; ledger.diff_count() as usize];
    let mut runs: Vec<u8> = (0..root.gates.len())
        .map(|gate| (gate / run) as u8)
        .collect();
    let mut consumed = Vec::new();
    for ix in chosen.diffs() {
        let (rewrite, spent) = ledger.spent(ix)?;
        let number = *numbers[rewrite.0 as usize].get_or_insert(listing.rewrites.len() as u32);
        if number as usize == listing.rewrites.len() {
            listing
                .rewrites
                .push(ledger.with_outline(rewrite, |outline| {
                    Listed {
                        ix: rewrite,
                        placements: 0,
                        made: outline
                            .made()
                            .filter(|gate| gate.op() != OpTable::PLACEHOLDER)
                            .count() as u32,
                        gain: outline.gain.two_qubit,
                    }
                })?);
        }
        let number_of = |GateIx { diff, index }| {
            if diff == DiffIx::ROOT {
                index
            } else {
                firsts[diff.0 as usize] + index
            }
        };
        consumed.clear();
        consumed.extend(
            spent
                .iter()
                .filter(|spent| spent.placeholder_on.is_none())
                .map(|spent| number_of(spent.gate)),
        );
        listing.diffs.push(Placement {
            rewrite: number,
            anchor: consumed[0],
        });
        if runs.len() > format::MAX_NUMBERED_GATES {
            return Err(Invalid::Full.into());
        }
        firsts[ix.0 as usize] = runs.len() as u32;

        let listed = &mut listing.rewrites[number as usize];
        listed.placements += 1;
        summary.attribute(&mut runs, &consumed, listed.made as usize, listed.gain);
        let mut parents = spent
            .iter()
            .map(|spent| spent.gate.diff)
            .filter(|&diff| diff != DiffIx::ROOT);
        summary.merged += u64::from(
            parents
                .next()
                .is_some_and(|first| parents.any(|other| other != first)),
        );
    }
    Ok(listing)
}

/// Some rewrites, and their encodings one after another.
type Encoded<'a> = (&'a [Listed], Vec<u8>);

/// Copies the next blocks of rewrites off the shelf.
fn take_blocks<'a, S: Shelf>(
    ledger: &Ledger<S>,
    rest: &mut &'a [Listed],
) -> Result<Vec<Encoded<'a>>, CheckError> {
    let mut blocks = Vec::new();
    while !rest.is_empty() && blocks.len() < BLOCKS_AT_ONCE {
        let (mut bytes, mut count) = (Vec::new(), 0);
        while count < rest.len() && bytes.len() < REWRITE_BLOCK_BYTES {
            ledger.with_outline(rest[count].ix, |outline| {
                bytes.extend_from_slice(outline.encoded)
            })?;
            count += 1;
        }
        blocks.push((&rest[..count], bytes));
        *rest = &rest[count..];
    }
    Ok(blocks)
}

/// Makes one block, adds its steps to the `uses` of each rule, and counts them.
fn pack(
    library: &Library,
    (listed, bytes): &Encoded,
    uses: &Mutex<Vec<u64>>,
) -> io::Result<(Vec<u8>, u64)> {
    let mut reader = Reader::new(bytes);
    let rewrites: Result<Vec<_>, _> = listed
        .iter()
        .map(|_| Rewrite::decode(&mut reader))
        .collect();
    let rewrites = rewrites.map_err(io::Error::other)?;
    let block = format::pack_rewrites(library, &rewrites)?;
    let (mut uses, mut steps) = (uses.lock().expect("packing does not panic"), 0);
    for (rewrite, listed) in rewrites.iter().zip(*listed) {
        steps += rewrite.steps().len() as u64;
        rewrite
            .steps()
            .iter()
            .for_each(|step| uses[step.rule.0 as usize] += listed.placements);
    }
    Ok((block, steps))
}
