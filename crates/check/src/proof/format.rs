//! The bytes of a proof: a header, then blocks that can be read apart from each other.
//!
//! A block is a few columns, each of one kind of number and compressed by itself.

use std::io::{self, Read};

use regraft_circuit::Circuit;
use regraft_circuit::codec::{DecodeError, Reader, put_bytes, put_signed, put_varint};
use regraft_diff::{DiffId, MAX_REWRITE_GATES, MAX_REWRITE_STEPS, Rewrite, Step};
use regraft_rules::{LibraryId, RuleIx};

use super::ProofError;

const MAGIC: &[u8] = b"regraft proof\n";
pub(super) const VERSION: u64 = 1;

/// The most bytes that one column may unpack to.
const MAX_COLUMN_BYTES: u64 = 64 << 20;
const COMPRESSION_LEVEL: i32 = 3;

const REWRITES: u8 = 1;
const DIFFS: u8 = 2;
const END: u8 = 0;

/// One diff: which of the proof's rewrites, and the number of the gate that its first gate matches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Placement {
    pub rewrite: u32,
    pub anchor: u32,
}

pub(super) fn header(library: LibraryId, root: DiffId) -> Vec<u8> {
    let mut out = MAGIC.to_vec();
    put_varint(&mut out, VERSION);
    out.extend(library.0.iter().chain(&root.0));
    out
}

pub(super) const TRAILER: [u8; 1] = [END];

fn pack(tag: u8, count: usize, columns: &[Vec<u8>]) -> io::Result<Vec<u8>> {
    let mut out = vec![tag];
    put_varint(&mut out, count as u64);
    for column in columns {
        if column.len() as u64 > MAX_COLUMN_BYTES {
            return Err(io::Error::other("a rewrite is too large for a proof"));
        }
        put_bytes(&mut out, &zstd::bulk::compress(column, COMPRESSION_LEVEL)?);
    }
    Ok(out)
}

/// A block whose columns are still compressed.
pub(super) struct Block<'a, const COLUMNS: usize> {
    /// How many items the blocks of this kind hold before this one.
    pub first: usize,
    pub count: usize,
    columns: [&'a [u8]; COLUMNS],
}

impl<'a, const COLUMNS: usize> Block<'a, COLUMNS> {
    fn read(reader: &mut Reader<'a>, earlier: &[Self]) -> Result<Self, DecodeError> {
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

    fn unpack(&self) -> Result<[Vec<u8>; COLUMNS], DecodeError> {
        let mut columns = [const { Vec::new() }; COLUMNS];
        for (column, packed) in columns.iter_mut().zip(self.columns) {
            let unpacked = zstd::Decoder::with_buffer(packed)
                .and_then(|decoder| decoder.take(MAX_COLUMN_BYTES + 1).read_to_end(column));
            if !unpacked.is_ok_and(|bytes| bytes as u64 <= MAX_COLUMN_BYTES) {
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

/// Columns: sides and step counts; rules' low bytes; rules' remaining bits; anchors.
pub(super) type RewriteBlock<'a> = Block<'a, 4>;
/// Columns: rewrites; anchors.
pub(super) type DiffBlock<'a> = Block<'a, 2>;

/// A proof, split into its blocks.
pub(super) struct ProofFile<'a> {
    pub library: LibraryId,
    pub root: DiffId,
    pub rewrites: Vec<RewriteBlock<'a>>,
    pub diffs: Vec<DiffBlock<'a>>,
}

impl<'a> ProofFile<'a> {
    pub fn read(bytes: &'a [u8]) -> Result<Self, ProofError> {
        let mut reader = Reader::new(bytes.strip_prefix(MAGIC).ok_or(ProofError::NotAProof)?);
        let version = reader.varint()?;
        if version != VERSION {
            return Err(ProofError::Version(version));
        }
        let (library, root) = (LibraryId(reader.array()?), DiffId(reader.array()?));
        let (mut rewrites, mut diffs) = (Vec::new(), Vec::new());
        loop {
            match reader.byte()? {
                REWRITES => rewrites.push(Block::read(&mut reader, &rewrites)?),
                DIFFS => diffs.push(Block::read(&mut reader, &diffs)?),
                END => break,
                _ => return Err(DecodeError::Invalid("an unknown kind of block").into()),
            }
        }
        reader.finish()?;
        Ok(Self {
            library,
            root,
            rewrites,
            diffs,
        })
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

pub(super) fn decode_sides(reader: &mut Reader) -> Result<[Circuit; 2], DecodeError> {
    let mut side = || {
        // Looked at first, so that an oversized side is refused before it is built.
        let mut sizes = reader.clone();
        if sizes.u32()? as usize > 2 * MAX_REWRITE_GATES
            || sizes.u32()? as usize > MAX_REWRITE_GATES
        {
            return Err(DecodeError::Invalid("a rewrite over its size limit"));
        }
        Circuit::decode(reader)
    };
    Ok([side()?, side()?])
}

pub(super) fn pack_rewrites(rewrites: &[Rewrite]) -> io::Result<Vec<u8>> {
    let mut columns = [const { Vec::new() }; 4];
    let [sides, low, high, anchors] = &mut columns;
    for rewrite in rewrites {
        rewrite.before().encode(sides);
        rewrite.after().encode(sides);
        put_varint(sides, rewrite.steps().len() as u64);
        let mut last = 0;
        for step in rewrite.steps() {
            low.push(step.rule.0 as u8);
            put_varint(high, (step.rule.0 >> 8).into());
            put_anchor(anchors, step.anchor, &mut last);
        }
    }
    pack(REWRITES, rewrites.len(), &columns)
}

impl RewriteBlock<'_> {
    /// Passes each rewrite, with its number, to `take`.
    pub fn for_each(
        &self,
        mut take: impl FnMut(usize, Stated) -> Result<(), ProofError>,
    ) -> Result<(), ProofError> {
        let columns = self.unpack()?;
        let mut readers = columns.each_ref().map(|column| Reader::new(column));
        let mut steps = Vec::new();
        for number in self.first..self.first + self.count {
            let [reader, low, high, anchors] = &mut readers;
            let start = reader.rest();
            let sides = decode_sides(reader)?;
            let side_bytes = &start[..start.len() - reader.rest().len()];
            let count = reader.u32()? as usize;
            if count > MAX_REWRITE_STEPS {
                return Err(DecodeError::Invalid("a rewrite over its size limit").into());
            }
            steps.clear();
            let mut last = 0;
            for _ in 0..count {
                let rule = RuleIx(high.u32()?.saturating_mul(256) | u32::from(low.byte()?));
                steps.push(Step {
                    rule,
                    anchor: read_anchor(anchors, &mut last)?,
                });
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

fn put_anchor(out: &mut Vec<u8>, anchor: u32, last: &mut u32) {
    put_signed(
        out,
        i64::from(anchor) - i64::from(std::mem::replace(last, anchor)),
    );
}

#[inline]
fn read_anchor(reader: &mut Reader, last: &mut u32) -> Result<u32, DecodeError> {
    *last = u32::try_from(reader.signed()?.saturating_add(i64::from(*last)))
        .map_err(|_| DecodeError::Invalid("an anchor out of range"))?;
    Ok(*last)
}

pub(super) fn pack_diffs(diffs: &[Placement]) -> io::Result<Vec<u8>> {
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
        fresh = fresh.max(diff.rewrite + 1);
        put_anchor(anchors, diff.anchor, &mut last);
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
        let (mut fresh, mut last) = (0, 0);
        for number in self.first..self.first + self.count {
            let rewrite = rewrites.u32()?.checked_sub(1).unwrap_or(fresh);
            fresh = fresh.max(rewrite.saturating_add(1));
            take(
                number,
                Placement {
                    rewrite,
                    anchor: read_anchor(&mut anchors, &mut last)?,
                },
            )?;
        }
        Ok(rewrites.finish().and(anchors.finish())?)
    }
}
