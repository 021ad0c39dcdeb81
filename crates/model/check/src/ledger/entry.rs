//! A diff as it lies on the shelf: varints, with earlier diffs named by their distance back.
//!
//! A store keeps these bytes across restarts, so a change here needs a new version of its checkpoint.

use regraft_circuit::codec::{DecodeError, Reader, put_varint};
use smallvec::SmallVec;

/// A diff's place in one ledger, in order of arrival: parents come before their children.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct DiffIx(pub u32);

impl DiffIx {
    /// The input circuit.
    pub const ROOT: DiffIx = DiffIx(u32::MAX);
}

/// A rewrite's place in one ledger, in order of arrival.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RewriteIx(pub u32);

/// Names a gate within one ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct GateIx {
    pub diff: DiffIx,
    pub index: u32,
}

/// Names an edge within one ledger, for ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct EdgeId {
    /// The diff that minted the edge, or the root.
    pub diff: DiffIx,
    /// The port that the edge left when it was minted: twice the gate's index, plus 0 or 1. The
    /// edges into the circuit are the root's, and follow its ports in wire order.
    pub index: u32,
}

/// Where one wire of a rewrite is placed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Boundary {
    /// The edge into the wire's first gate.
    pub input: EdgeId,
    /// The edge out of its last.
    pub output: EdgeId,
    /// The wire of the whole circuit.
    pub wire: u32,
}

/// A gate or a placeholder that a diff consumes.
#[derive(Clone, Copy)]
pub(crate) struct Spent {
    pub gate: GateIx,
    /// For a placeholder, the rewrite's wire that it stands on.
    pub placeholder_on: Option<u32>,
}

pub(crate) type Boundaries = SmallVec<[Boundary; 8]>;
pub(crate) type SpentList = SmallVec<[Spent; 48]>;

/// Appends the entry of diff `ix`. `spent` is in time order.
pub(crate) fn write(
    ix: DiffIx,
    rewrite: RewriteIx,
    boundary: &[Boundary],
    spent: &[Spent],
    out: &mut Vec<u8>,
) {
    let distance = |diff: DiffIx| {
        if diff == DiffIx::ROOT {
            0
        } else {
            u64::from(ix.0 - diff.0)
        }
    };
    put_varint(out, rewrite.0.into());
    put_varint(out, boundary.len() as u64);
    for wire in boundary {
        put_varint(out, wire.wire.into());
        for edge in [wire.input, wire.output] {
            put_varint(out, distance(edge.diff));
            put_varint(out, edge.index.into());
        }
    }
    let mut last = None;
    for &Spent {
        gate,
        placeholder_on,
    } in spent
    {
        let fresh = last.replace(gate.diff) != Some(gate.diff);
        put_varint(
            out,
            u64::from(gate.index) << 2
                | u64::from(placeholder_on.is_some()) << 1
                | u64::from(fresh),
        );
        if fresh {
            put_varint(out, distance(gate.diff));
        }
        if let Some(wire) = placeholder_on {
            put_varint(out, wire.into());
        }
    }
}

/// Reads the parts of an entry in the order of these methods, as far as they are needed.
pub(crate) struct EntryReader<'a> {
    ix: DiffIx,
    reader: Reader<'a>,
    pub rewrite: RewriteIx,
}

impl<'a> EntryReader<'a> {
    #[inline]
    pub fn new(ix: DiffIx, entry: &'a [u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(entry);
        let rewrite = RewriteIx(reader.u32()?);
        Ok(Self {
            ix,
            reader,
            rewrite,
        })
    }

    #[inline(always)]
    fn diff(&mut self) -> Result<DiffIx, DecodeError> {
        Ok(match self.reader.u32()? {
            0 => DiffIx::ROOT,
            distance => DiffIx(self.ix.0.wrapping_sub(distance)),
        })
    }

    #[inline(always)]
    fn edge(&mut self) -> Result<EdgeId, DecodeError> {
        Ok(EdgeId {
            diff: self.diff()?,
            index: self.reader.u32()?,
        })
    }

    /// Passes each wire's boundary to `take`.
    #[inline]
    pub fn boundary(&mut self, mut take: impl FnMut(Boundary)) -> Result<(), DecodeError> {
        for _ in 0..self.reader.u32()? {
            take(Boundary {
                wire: self.reader.u32()?,
                input: self.edge()?,
                output: self.edge()?,
            });
        }
        Ok(())
    }

    /// Steps over the boundary, in place of reading it.
    #[inline]
    pub fn skip_boundary(&mut self) -> Result<(), DecodeError> {
        let wires = self.reader.u32()? as usize;
        self.reader.skip_varints(5 * wires)
    }

    /// Passes each consumed gate or placeholder to `take`, in time order.
    #[inline]
    pub fn spent(&mut self, mut take: impl FnMut(Spent)) -> Result<(), DecodeError> {
        let mut diff = DiffIx::ROOT;
        while !self.reader.is_empty() {
            let head = self.reader.varint()?;
            if head & 1 != 0 {
                diff = self.diff()?;
            }
            let placeholder_on = if head & 2 != 0 {
                Some(self.reader.u32()?)
            } else {
                None
            };
            take(Spent {
                gate: GateIx {
                    diff,
                    index: (head >> 2) as u32,
                },
                placeholder_on,
            });
        }
        Ok(())
    }
}
