//! The bytes of a proof: a header, then blocks that can be read apart from each other.
//!
//! A block is a few columns, each of one kind of number and compressed by itself.

use std::cmp::Reverse;
use std::io::{self, Read};
use std::sync::{Mutex, PoisonError};

use rayon::prelude::*;
use regraft_circuit::codec::{DecodeError, Reader, put_bytes, put_signed, put_varint};
use regraft_circuit::{Circuit, FileBytes, Releaser};
use regraft_diff::{DiffId, MAX_REWRITE_GATES, MAX_REWRITE_STEPS, Rewrite, Step};
use regraft_rules::{Library, LibraryId, MAX_RULES, RuleIx};

use super::ProofError;
use super::allowance::decode_within;
use super::changes::{Change, Part};
use super::layout::LayoutBlock;
use super::lemmas::Lemmas;

pub(super) const MAGIC: &[u8] = b"regraft proof\n";
/// The latest version, and the first that may have cuts, parts or zeros. No other proof is written in it, so that
/// earlier releases can check those.
pub(super) const VERSION_WITH_CUTS: u64 = 6;
/// The version of a proof that is not cut. It has a block of lemmas, if only an empty one. Since this version,
/// a layout may leave idle qubits out and have longer columns.
pub(super) const VERSION_WITHOUT_CUTS: u64 = 5;
/// The first version whose output has its measurements in the input's order, and that may have a layout.
const VERSION_WITH_ORDER: u64 = 4;
/// An earlier version, which has neither lemmas nor a spelling.
const VERSION_WITHOUT_LEMMAS: u64 = 2;

/// The most bytes that one column may unpack to.
pub(super) const MAX_COLUMN_BYTES: u64 = 64 << 20;
/// Only one block of rewrites at a time may have a longer column than this, so memory does not follow
/// the threads. The writer ends a block at less, unless a single rewrite takes it there.
const LARGE_COLUMN_BYTES: u64 = 4 << 20;
/// Whoever holds it must hand no work to the pool of threads. It could take up another block while it waits.
static LARGE_BLOCK: Mutex<()> = Mutex::new(());
/// The most regions at any one time.
pub(super) const MAX_REGIONS: usize = 1 << 16;
/// The most gates that the input and the diffs may number. Ports then fit in 32 bits.
pub(super) const MAX_NUMBERED_GATES: usize = 2_000_000_000;
const DIFF_BLOCK_DIFFS: usize = 1 << 17;
const COMPRESSION_LEVEL: i32 = 3;

pub(super) const REWRITES: u8 = 1;
pub(super) const DIFFS: u8 = 2;
pub(super) const LEMMAS: u8 = 3;
pub(super) const SPELLING: u8 = 4;
pub(super) const LAYOUT: u8 = 5;
pub(super) const INPUT: u8 = 6;
pub(super) const CUT: u8 = 7;
pub(super) const PART: u8 = 8;
pub(super) const ZEROS: u8 = 10;
/// The tag of the blocks in that of zeros.
pub(super) const STRETCH: u8 = 11;
const END: u8 = 0;

const OVERSIZED: DecodeError = DecodeError::Invalid("a rewrite over its size limit");
const BAD_ANCHOR: DecodeError = DecodeError::Invalid("an anchor out of range");

/// One diff: which of the proof's rewrites, and the number of the gate that its first gate matches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Placement {
    pub rewrite: u32,
    pub anchor: u32,
}

pub(super) fn header(version: u64, library: LibraryId, root: DiffId) -> Vec<u8> {
    let mut out = MAGIC.to_vec();
    put_varint(&mut out, version);
    out.extend(library.0.iter().chain(&root.0));
    out
}

pub(super) const TRAILER: [u8; 1] = [END];

pub(super) fn pack(tag: u8, count: usize, columns: &[Vec<u8>]) -> io::Result<Vec<u8>> {
    if (columns.iter()).any(|it| it.len() as u64 > MAX_COLUMN_BYTES) {
        return Err(io::Error::other("a rewrite is too large for a proof"));
    }
    pack_loosely(tag, count, columns, 0)
}

/// Pads the packed columns to `least_bytes` in all, with a frame that Zstandard skips.
pub(super) fn pack_loosely(
    tag: u8,
    count: usize,
    columns: &[Vec<u8>],
    least_bytes: usize,
) -> io::Result<Vec<u8>> {
    const SKIPPABLE_FRAME: u32 = 0x184D_2A50;
    let compress = |column: &Vec<u8>| zstd::bulk::compress(column, COMPRESSION_LEVEL);
    let mut packed: Vec<_> = columns.iter().map(compress).collect::<Result<_, _>>()?;
    let missing = least_bytes.saturating_sub(packed.iter().map(Vec::len).sum());
    if let Some(last) = packed.last_mut().filter(|_| missing > 0) {
        last.extend(
            [SKIPPABLE_FRAME, missing as u32]
                .map(u32::to_le_bytes)
                .concat(),
        );
        last.resize(last.len() + missing, 0);
    }
    let mut out = vec![tag];
    put_varint(&mut out, count as u64);
    packed.iter().for_each(|it| put_bytes(&mut out, it));
    Ok(out)
}

/// A block whose columns are still compressed.
#[derive(Clone)]
pub(super) struct Block<'a, const COLUMNS: usize> {
    /// How many items the blocks of this kind hold before this one.
    pub first: usize,
    pub count: usize,
    columns: [&'a [u8]; COLUMNS],
}

impl<'a, const COLUMNS: usize> Block<'a, COLUMNS> {
    pub fn read(reader: &mut Reader<'a>, earlier: &[Self]) -> Result<Self, DecodeError> {
        let count = reader.u32()? as usize;
        let mut columns = [&[][..]; COLUMNS];
        for column in &mut columns {
            *column = reader.bytes()?;
        }
        Ok(Self {
            first: total(earlier),
            count,
            columns,
        })
    }

    /// Appends it as it stood in its file.
    pub fn copy(&self, tag: u8, out: &mut Vec<u8>) {
        out.push(tag);
        put_varint(out, self.count as u64);
        self.columns.iter().for_each(|it| put_bytes(out, it));
    }

    pub fn packed_bytes(&self) -> usize {
        self.columns.iter().map(|it| it.len()).sum()
    }

    pub fn unpack(&self) -> Result<[Vec<u8>; COLUMNS], DecodeError> {
        self.unpack_within(MAX_COLUMN_BYTES)
    }

    pub fn unpack_within(&self, column_bytes: u64) -> Result<[Vec<u8>; COLUMNS], DecodeError> {
        let mut columns = [const { Vec::new() }; COLUMNS];
        for (column, packed) in columns.iter_mut().zip(self.columns) {
            let unpacked = zstd::Decoder::with_buffer(packed)
                .and_then(|decoder| decoder.take(column_bytes + 1).read_to_end(column));
            FileBytes::release(packed);
            if !unpacked.is_ok_and(|bytes| bytes as u64 <= column_bytes) {
                return Err(DecodeError::Invalid(
                    "a column that does not unpack within its limit",
                ));
            }
        }
        Ok(columns)
    }
}

/// How many items `blocks` hold.
pub(super) fn total<const COLUMNS: usize>(blocks: &[Block<COLUMNS>]) -> usize {
    blocks.last().map_or(0, |last| last.first + last.count)
}

/// Columns: sides and step counts; the rules in use, commonest first; steps' rules; steps' anchors.
pub(super) type RewriteBlock<'a> = Block<'a, 4>;
/// Columns: rewrites; anchors.
pub(super) type DiffBlock<'a> = Block<'a, 2>;

/// A proof, split into its blocks.
pub(super) struct ProofFile<'a> {
    pub bytes: usize,
    /// Whether its version promises the order of measurements.
    pub orders_measurements: bool,
    pub library: LibraryId,
    pub root: DiffId,
    pub rewrites: Vec<RewriteBlock<'a>>,
    pub diffs: Vec<DiffBlock<'a>>,
    /// The cuts and parts, which come after `diffs`. Each names regions that there are by then.
    pub changes: Vec<Change<'a>>,
    pub lemmas: Option<Lemmas>,
    pub lemma_block: Option<Block<'a, 2>>,
    /// Columns: rules; anchors.
    pub spelling: Vec<Block<'a, 2>>,
    /// The pieces of a copy of the input, if there is one.
    pub input: Vec<Block<'a, 1>>,
    pub layout: Option<LayoutBlock<'a>>,
    /// The body of its block of zeros.
    pub zeros: Option<&'a [u8]>,
}

impl<'a> ProofFile<'a> {
    pub fn read(bytes: &'a [u8]) -> Result<Self, ProofError> {
        let mut reader = Reader::new(bytes.strip_prefix(MAGIC).ok_or(ProofError::NotAProof)?);
        let version = reader.varint()?;
        if !(VERSION_WITHOUT_LEMMAS..=VERSION_WITH_CUTS).contains(&version) {
            return Err(ProofError::Version(version));
        }
        let (library, root) = (LibraryId(reader.array()?), DiffId(reader.array()?));
        let (mut rewrites, mut diffs, mut lemma_block) = (Vec::new(), Vec::new(), None);
        let (mut spelling, mut layout, mut input) = (Vec::new(), None, Vec::new());
        let (mut changes, mut regions, mut releaser) = (Vec::new(), 1, Releaser::new(bytes));
        let mut zeros = None;
        loop {
            releaser.reach(bytes.len() - reader.rest().len());
            match reader.byte()? {
                REWRITES => rewrites.push(Block::read(&mut reader, &rewrites)?),
                DIFFS => diffs.push(Block::read(&mut reader, &diffs)?),
                LEMMAS if lemma_block.is_none() => {
                    lemma_block = Some(Block::read(&mut reader, &[])?)
                }
                tag @ (CUT | PART) if version >= VERSION_WITH_CUTS => {
                    let change = Change::read(tag, &mut reader)?;
                    if change.regions.end > regions {
                        return Err(DecodeError::Invalid(
                            "a change of regions that the proof lacks",
                        )
                        .into());
                    }
                    regions = regions - change.regions.len() + change.made()?;
                    if regions > MAX_REGIONS {
                        return Err(DecodeError::Invalid("too many regions").into());
                    }
                    changes.push(change);
                }
                SPELLING if version > VERSION_WITHOUT_LEMMAS => {
                    spelling.push(Block::read(&mut reader, &spelling)?)
                }
                LAYOUT if version >= VERSION_WITH_ORDER && layout.is_none() => {
                    layout = Some(Block::read(&mut reader, &[])?)
                }
                INPUT if version > VERSION_WITHOUT_LEMMAS => {
                    input.push(Block::read(&mut reader, &input)?)
                }
                ZEROS if version >= VERSION_WITH_CUTS && zeros.is_none() => {
                    zeros = Some(reader.bytes()?)
                }
                END => break,
                _ => return Err(DecodeError::Invalid("an unknown kind of block").into()),
            }
        }
        reader.finish()?;
        let lemmas = lemma_block.as_ref().map(Lemmas::read).transpose()?;
        if lemmas.is_some() != (version > VERSION_WITHOUT_LEMMAS) {
            return Err(DecodeError::Invalid("lemmas that do not go with the version").into());
        }
        Ok(Self {
            bytes: bytes.len(),
            orders_measurements: version >= VERSION_WITH_ORDER,
            library,
            root,
            rewrites,
            diffs,
            changes,
            lemmas,
            lemma_block,
            spelling,
            layout,
            zeros,
            input,
        })
    }

    /// Whether its diffs start from another circuit than its input, since it has zeros or a layout.
    pub fn has_prelude(&self) -> bool {
        self.layout.is_some() || self.zeros.is_some()
    }

    /// The diffs and the spelling that are in no part.
    pub fn uncut(&self) -> Part<'a> {
        Part {
            diffs: self.diffs.clone(),
            spelling: self.spelling.clone(),
            ..Part::default()
        }
    }

    /// The place in `library`, which has just the proof's lemmas, of the rule that steps name so.
    #[inline]
    pub fn renumber(&self, library: &Library, rule: RuleIx) -> Result<RuleIx, DecodeError> {
        (self.lemmas.as_ref()).map_or(Ok(rule), |lemmas| lemmas.renumber(library, rule))
    }

    /// The library whose listed rules the proof rests on.
    pub fn listed(&self) -> LibraryId {
        (self.lemmas.as_ref()).map_or(self.library, |lemmas| lemmas.listed)
    }
}

/// A rewrite as a proof states it. Nothing is known of it but its sizes and that each gate's wires
/// are in range.
pub(super) struct Stated<'a> {
    pub sides: [Circuit; 2],
    /// What `decode_sides` reads.
    pub side_bytes: &'a [u8],
    pub steps: &'a [Step],
}

/// Their angles may take `room` bytes.
pub(super) fn decode_sides(
    reader: &mut Reader,
    mut room: usize,
) -> Result<[Circuit; 2], ProofError> {
    let mut side = || {
        // Looked at first, so that an oversized side is refused before it is built.
        let mut sizes = reader.clone();
        if sizes.u32()? as usize > regraft_diff::MAX_REWRITE_WIRES
            || sizes.u32()? as usize > MAX_REWRITE_GATES
        {
            return Err(OVERSIZED.into());
        }
        decode_within(reader, &mut room)
    };
    Ok([side()?, side()?])
}

/// How many gates a step of `rule` makes. A rule that is not listed is refused later, by name.
#[inline]
fn gates_made(library: &Library, rule: RuleIx) -> u32 {
    library.rule(rule).map_or(0, |rule| rule.right.len() as u32)
}

/// `rewrites` must have been checked against `library`.
/// Also returns the rules that they use.
pub(super) fn pack_rewrites(
    library: &Library,
    rewrites: &[&Rewrite],
) -> io::Result<(Vec<u8>, Vec<usize>)> {
    let mut columns = [const { Vec::new() }; 4];
    let [sides, table, rules, ages] = &mut columns;
    let mut uses = vec![0_u32; library.rules().len()];
    rewrites
        .iter()
        .flat_map(|rewrite| rewrite.steps())
        .for_each(|step| uses[step.rule.0 as usize] += 1);
    let mut used: Vec<_> = (0..uses.len()).filter(|&rule| uses[rule] > 0).collect();
    used.sort_by_key(|&rule| Reverse(uses[rule]));
    // Each rule's place in the table, and the gates that it makes.
    let mut ranks = vec![(0_u32, 0); uses.len()];
    for (&rule, rank) in used.iter().zip(0..) {
        put_varint(table, rule as u64);
        ranks[rule] = (rank, gates_made(library, RuleIx(rule as u32)));
    }
    for rewrite in rewrites {
        sides.extend_from_slice(rewrite.encoded_sides());
        put_varint(sides, rewrite.steps().len() as u64);
        let mut numbered = rewrite.before().gates.len() as u32;
        for step in rewrite.steps() {
            let (rank, made) = ranks[step.rule.0 as usize];
            put_varint(rules, rank.into());
            put_varint(ages, (numbered - 1 - step.anchor).into());
            numbered += made;
        }
    }
    Ok((pack(REWRITES, rewrites.len(), &columns)?, used))
}

/// Each rule of a block's table, with the number of gates that it makes.
fn read_table(
    library: &Library,
    file: &ProofFile,
    column: &[u8],
) -> Result<Vec<(RuleIx, u32)>, DecodeError> {
    let (mut reader, mut table) = (Reader::new(column), Vec::new());
    while !reader.is_empty() && table.len() < 2 * MAX_RULES {
        let rule = file.renumber(library, RuleIx(reader.u32()?))?;
        table.push((rule, gates_made(library, rule)));
    }
    reader.finish().map(|()| table)
}

impl RewriteBlock<'_> {
    /// Passes each rewrite, with its number, to `take`. The angles of each may take `room` bytes.
    pub fn for_each(
        &self,
        library: &Library,
        file: &ProofFile,
        room: usize,
        mut take: impl FnMut(usize, Stated) -> Result<(), ProofError>,
    ) -> Result<(), ProofError> {
        let small = self.unpack_within(LARGE_COLUMN_BYTES);
        let _turn =
            (small.is_err()).then(|| LARGE_BLOCK.lock().unwrap_or_else(PoisonError::into_inner));
        let [sides, table, rules, ages] = &small.or_else(|_| self.unpack())?;
        let table = read_table(library, file, table)?;
        let mut readers = [sides, rules, ages].map(|column| Reader::new(column));
        let mut steps = Vec::new();
        for number in self.first..self.first + self.count {
            let [reader, rules, ages] = &mut readers;
            let start = reader.rest();
            let sides = decode_sides(reader, room)?;
            let side_bytes = &start[..start.len() - reader.rest().len()];
            let count = reader.u32()? as usize;
            if count > MAX_REWRITE_STEPS {
                return Err(OVERSIZED.into());
            }
            steps.clear();
            let mut numbered = sides[0].gates.len() as u32;
            for _ in 0..count {
                let &(rule, made) = table
                    .get(rules.u32()? as usize)
                    .ok_or(DecodeError::Invalid("a rule outside its table"))?;
                let anchor = numbered
                    .checked_sub(ages.u32()?.saturating_add(1))
                    .ok_or(BAD_ANCHOR)?;
                steps.push(Step { rule, anchor });
                numbered += made;
            }
            take(
                number,
                Stated {
                    sides,
                    side_bytes,
                    steps: &steps,
                },
            )?;
        }
        Ok(readers.iter().try_for_each(Reader::finish)?)
    }
}

/// As many blocks as `diffs` need.
pub(super) fn pack_diffs(diffs: &[Placement]) -> io::Result<Vec<u8>> {
    let blocks = diffs.par_chunks(DIFF_BLOCK_DIFFS).map(pack_diff_block);
    Ok(blocks.collect::<io::Result<Vec<_>>>()?.concat())
}

fn pack_diff_block(diffs: &[Placement]) -> io::Result<Vec<u8>> {
    let mut columns = [const { Vec::new() }; 2];
    let [rewrites, anchors] = &mut columns;
    let (mut fresh, mut last) = (0, 0);
    for diff in diffs {
        // Rewrites are numbered in order of first use, so most are either old or the next.
        put_varint(
            rewrites,
            if diff.rewrite == fresh {
                0
            } else {
                u64::from(diff.rewrite) + 1
            },
        );
        fresh = fresh.max(diff.rewrite.saturating_add(1));
        put_signed(anchors, i64::from(diff.anchor) - last);
        last = diff.anchor.into();
    }
    pack(DIFFS, diffs.len(), &columns)
}

impl DiffBlock<'_> {
    /// Passes each diff, with its number, to `take`.
    pub fn for_each(
        &self,
        mut take: impl FnMut(usize, Placement) -> Result<(), ProofError>,
    ) -> Result<(), ProofError> {
        let columns = self.unpack()?;
        let [mut rewrites, mut anchors] = columns.each_ref().map(|column| Reader::new(column));
        let (mut fresh, mut anchor) = (0, 0_u32);
        for number in self.first..self.first + self.count {
            let rewrite = rewrites.u32()?.checked_sub(1).unwrap_or(fresh);
            fresh = fresh.max(rewrite.saturating_add(1));
            anchor = u32::try_from(anchors.signed()?.saturating_add(anchor.into()))
                .map_err(|_| BAD_ANCHOR)?;
            take(number, Placement { rewrite, anchor })?;
        }
        Ok(rewrites.finish().and(anchors.finish())?)
    }
}

#[cfg(test)]
mod tests {
    use regraft_rules::sample;

    use super::*;

    #[test]
    fn only_a_large_block_keeps_other_large_ones_waiting() {
        const EMPTY_REWRITE: [u8; 5] = [0; 5];
        let library = sample::library("h 0; h 0 -> nothing\n");
        let most = LARGE_COLUMN_BYTES as usize / EMPTY_REWRITE.len();
        for (count, is_large) in [(most, false), (most + 1, true)] {
            let columns = [EMPTY_REWRITE.repeat(count), vec![], vec![], vec![]];
            let block = pack(REWRITES, count, &columns).unwrap();
            let bytes = [MAGIC, &[2], &[0; 32], &block, &TRAILER].concat();
            let (file, mut with_the_turn) = (ProofFile::read(&bytes).unwrap(), 0);
            let read = file.rewrites[0].for_each(&library, &file, 0, |_, _| {
                with_the_turn += usize::from(LARGE_BLOCK.try_lock().is_err());
                Ok(())
            });
            assert_eq!(
                (read, with_the_turn),
                (Ok(()), count * usize::from(is_large))
            );
        }
    }
}
