//! The bytes of a proof's changes to its row of regions: cuts and parts.

use std::io;
use std::ops::Range;

use regraft_circuit::codec::{DecodeError, Reader, put_bytes, put_varint};
use regraft_circuit::{Circuit, Cut, Ports};

use super::format::{Block, CUT, DIFFS, DiffBlock, PART, REWRITES, RewriteBlock, SPELLING, pack};

/// The tag of the blocks in a cut.
const PORTS: u8 = 9;
const MISPLACED: DecodeError =
    DecodeError::Invalid("a block that does not belong in its cut or part");

/// Replaces some consecutive regions. Its body does not depend on where those stand.
#[derive(Clone)]
pub(super) struct Change<'a> {
    /// [`CUT`] or [`PART`].
    pub tag: u8,
    /// Not empty. A part has one.
    pub regions: Range<usize>,
    pub body: &'a [u8],
}

/// What happens within one region, or within a circuit that is not cut.
#[derive(Clone, Default)]
pub(super) struct Part<'a> {
    /// If it has none, its diffs name those of the file.
    pub rewrites: Vec<RewriteBlock<'a>>,
    pub diffs: Vec<DiffBlock<'a>>,
    pub spelling: Vec<Block<'a, 2>>,
    /// Whether its diffs number the gates [`by_wire`], and not in the order of their list.
    pub is_numbered_by_wire: bool,
}

/// The positions of the gates of a region, by the wire of their first port and then by their order on
/// it. That depends on the graph alone, so nobody need agree on a list.
pub(super) fn by_wire(region: &Circuit) -> Vec<u32> {
    let keys = (region.gates.iter().zip(0..)).map(|(gate, at)| u64::from(gate.wires[0]) << 32 | at);
    let mut keys = Vec::from_iter(keys);
    keys.sort_unstable();
    keys.iter().map(|&key| key as u32).collect()
}

impl Part<'_> {
    /// Turns the anchor of a diff into a number of a replay that starts from the list `region`.
    pub fn anchors(&self, region: &Circuit) -> impl Fn(u32) -> u32 + use<> {
        let positions = if self.is_numbered_by_wire {
            by_wire(region)
        } else {
            Vec::new()
        };
        move |anchor| positions.get(anchor as usize).copied().unwrap_or(anchor)
    }
}

impl<'a> Change<'a> {
    pub fn read(tag: u8, reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let (first, count) = (reader.u32()? as usize, reader.u32()? as usize);
        if count == 0 || tag == PART && count > 1 {
            return Err(DecodeError::Invalid(
                "a change of the wrong number of regions",
            ));
        }
        let (regions, body) = (first..first + count, reader.bytes()?);
        Ok(Self { tag, regions, body })
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut out = vec![self.tag];
        put_varint(&mut out, self.regions.start as u64);
        put_varint(&mut out, self.regions.len() as u64);
        put_bytes(&mut out, self.body);
        out
    }

    /// The body of a part.
    pub fn part(&self) -> Result<Part<'a>, DecodeError> {
        let (reader, mut part) = (&mut Reader::new(self.body), Part::default());
        part.is_numbered_by_wire = true;
        while !reader.is_empty() {
            match reader.byte()? {
                REWRITES => part.rewrites.push(Block::read(reader, &part.rewrites)?),
                DIFFS => part.diffs.push(Block::read(reader, &part.diffs)?),
                SPELLING => part.spelling.push(Block::read(reader, &part.spelling)?),
                _ => return Err(MISPLACED),
            }
        }
        Ok(part)
    }

    /// The body of a cut: a block for each new region but the last.
    fn ports(&self) -> Result<Vec<Block<'a, 1>>, DecodeError> {
        let (mut reader, mut blocks) = (Reader::new(self.body), Vec::new());
        while !reader.is_empty() {
            (reader.byte()? == PORTS).then_some(()).ok_or(MISPLACED)?;
            blocks.push(Block::read(&mut reader, &[])?);
        }
        Ok(blocks)
    }

    /// How many regions it makes.
    pub fn made(&self) -> Result<usize, DecodeError> {
        Ok(1 + if self.tag == CUT {
            self.ports()?.len()
        } else {
            0
        })
    }

    /// The body of a cut of so many `gates`.
    pub fn cut(&self, gates: usize) -> Result<Cut, DecodeError> {
        let (mut regions, mut room) = (Vec::new(), 2 * gates);
        for block in self.ports()? {
            let ports = Ports::decode(&block.unpack()?[0], room)?;
            if ports.wires() != block.count {
                return Err(DecodeError::Invalid(
                    "a region with another number of wires",
                ));
            }
            room -= ports.wires();
            regions.push(ports);
        }
        Ok(Cut { regions })
    }
}

pub(super) fn pack_cut(regions: Range<usize>, cut: &Cut) -> io::Result<Vec<u8>> {
    let blocks = (cut.regions.iter()).map(|ports| pack(PORTS, ports.wires(), &[ports.encode()]));
    let (tag, body) = (CUT, &blocks.collect::<io::Result<Vec<_>>>()?.concat());
    Ok(Change { tag, regions, body }.encode())
}

pub(super) fn pack_part(region: usize, body: &[u8]) -> Vec<u8> {
    let (tag, regions) = (PART, region..region + 1);
    Change { tag, regions, body }.encode()
}
