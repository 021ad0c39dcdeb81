//! A rewrite as it lies on the shelf: a flat outline that is read in place, then its encoding.

use hashbrown::HashMap;
use regraft_circuit::{Circuit, Cost, Gate, GateSet, Kind, NO_WIRE, Op};
use regraft_diff::Rewrite;

use crate::error::Invalid;

/// An operation's number in an [`OpTable`].
pub(crate) type OpIx = u32;

/// Every distinct operation in a ledger's rewrites, so that outlines have records of one size.
pub(crate) struct OpTable {
    ops: Vec<Op>,
    numbers: HashMap<Op, OpIx>,
    /// The last number given for each of a few quick hashes, to be tried before `numbers`.
    recent: [OpIx; 256],
}

impl OpTable {
    pub const PLACEHOLDER: OpIx = 0;
    const CAPACITY: usize = 1 << OP_BITS;

    pub fn new() -> Self {
        let placeholder = Op::plain(Kind::PLACEHOLDER);
        Self {
            ops: vec![placeholder.clone()],
            numbers: HashMap::from([(placeholder, Self::PLACEHOLDER)]),
            recent: [Self::PLACEHOLDER; 256],
        }
    }

    #[inline]
    pub fn get(&self, op: OpIx) -> &Op {
        &self.ops[op as usize]
    }

    #[inline]
    fn number(&mut self, op: &Op) -> Result<OpIx, Invalid> {
        let word = op.angle.shadow().swap_bytes() << 8 | u64::from(op.kind.0);
        let place = (word.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as usize;
        if self.get(self.recent[place]) != op {
            self.recent[place] = self.look_up(op)?;
        }
        Ok(self.recent[place])
    }

    fn look_up(&mut self, op: &Op) -> Result<OpIx, Invalid> {
        if let Some(&number) = self.numbers.get(op) {
            return Ok(number);
        }
        if self.ops.len() == Self::CAPACITY {
            return Err(Invalid::Full);
        }
        let number = self.ops.len() as OpIx;
        self.numbers.insert(op.clone(), number);
        self.ops.push(op.clone());
        Ok(number)
    }
}

/// The bits of a record's first word that hold the operation; the next two hold `is_last`, and the
/// last two the seventeenth bit of each `prev`.
const OP_BITS: u32 = 28;
const NONE: u16 = u16::MAX;
const NO_PORT: u32 = (1 << 17) - 1;
const HEADER_BYTES: usize = 28;
const RECORD_BYTES: usize = 12;

/// One gate of an outline: the operation, and for each port its wire and the port before it.
#[derive(Clone, Copy)]
pub(crate) struct Record([u8; RECORD_BYTES]);

impl Record {
    #[inline]
    fn head(&self) -> u32 {
        u32::from_le_bytes([self.0[0], self.0[1], self.0[2], self.0[3]])
    }

    #[inline]
    fn half(&self, offset: usize) -> u16 {
        u16::from_le_bytes([self.0[offset], self.0[offset + 1]])
    }

    #[inline]
    pub fn op(&self) -> OpIx {
        self.head() % (1 << OP_BITS)
    }

    #[inline]
    pub fn wires(&self) -> [u32; 2] {
        [self.half(4), self.half(6)].map(|half| if half == NONE { NO_WIRE } else { half.into() })
    }

    /// The port (twice a gate's position, plus 0 or 1) that leads into `port`, unless it is first.
    #[inline]
    pub fn prev(&self, port: usize) -> Option<u32> {
        let top = self.head() >> (OP_BITS + 2 + port as u32) & 1;
        Some(top << 16 | u32::from(self.half(8 + 2 * port))).filter(|&prev| prev != NO_PORT)
    }

    /// Whether `port` is the last on its wire.
    #[inline]
    pub fn is_last(&self, port: usize) -> bool {
        self.head() >> (OP_BITS + port as u32) & 1 == 1
    }
}

/// What placing a rewrite needs to know of it.
pub(crate) struct Outline<'a> {
    pub wires: usize,
    pub gain: Cost,
    before: &'a [[u8; RECORD_BYTES]],
    made: &'a [[u8; RECORD_BYTES]],
    /// What follows the outline: what [`Rewrite::encode`] wrote, or nothing.
    pub encoded: &'a [u8],
}

impl<'a> Outline<'a> {
    pub fn write(
        rewrite: &Rewrite,
        gate_set: &GateSet,
        ops: &mut OpTable,
        out: &mut Vec<u8>,
    ) -> Result<(), Invalid> {
        let (before, made, gain) = (rewrite.before(), rewrite.made(), rewrite.gain(gate_set));
        out.extend(
            [
                before.wires,
                before.gates.len() as u32,
                made.gates.len() as u32,
            ]
            .map(u32::to_le_bytes)
            .as_flattened(),
        );
        out.extend(
            [gain.two_qubit, gain.gates]
                .map(i64::to_le_bytes)
                .as_flattened(),
        );
        write_records(before, ops, out)?;
        write_records(made, ops, out)?;
        Ok(())
    }

    /// Reads what `write` wrote. A shelf returns the bytes that it was given, so this cannot fail.
    #[inline]
    pub fn read(entry: &'a [u8]) -> Self {
        let (header, rest) = entry.split_at(HEADER_BYTES);
        let (counts, gain) = (header[..12].as_chunks().0, header[12..].as_chunks().0);
        let [wires, before, made] = [0, 1, 2].map(|word| u32::from_le_bytes(counts[word]) as usize);
        let (records, encoded) = rest.split_at((before + made) * RECORD_BYTES);
        let (before, made) = records.as_chunks().0.split_at(before);
        let gain = Cost::new(i64::from_le_bytes(gain[0]), i64::from_le_bytes(gain[1]));
        Self {
            wires,
            gain,
            before,
            made,
            encoded,
        }
    }

    #[inline]
    pub fn before(&self) -> impl ExactSizeIterator<Item = Record> + use<'a> {
        self.before.iter().copied().map(Record)
    }

    #[inline]
    pub fn made(&self) -> impl ExactSizeIterator<Item = Record> + use<'a> {
        self.made.iter().copied().map(Record)
    }

    #[inline]
    pub fn made_gate(&self, index: u32) -> Option<Record> {
        self.made.get(index as usize).copied().map(Record)
    }
}

// A wire must fit in 16 bits, and a port that has another after it in 17.
const _: () = assert!(regraft_diff::MAX_REWRITE_WIRES <= NONE as usize);
const _: () = assert!(2 * (regraft_diff::MAX_REWRITE_GATES - 1) <= NO_PORT as usize);

fn write_records(circuit: &Circuit, ops: &mut OpTable, out: &mut Vec<u8>) -> Result<(), Invalid> {
    let (prev, last) = chain(circuit);
    let start = out.len();
    out.resize(start + RECORD_BYTES * prev.len(), 0);
    let records = out[start..].as_chunks_mut::<RECORD_BYTES>().0;
    for ((record, gate), prev) in records.iter_mut().zip(&circuit.gates).zip(prev) {
        // `NO_WIRE` and `FIRST` are all ones, so they narrow to `NONE` and `NO_PORT`.
        let halves = [gate.wires[0], gate.wires[1], prev[0], prev[1]];
        let tops = (prev[0] >> 16 & 1) | (prev[1] >> 16 & 1) << 1;
        record[..4].copy_from_slice(&(ops.number(&gate.op)? | tops << (OP_BITS + 2)).to_le_bytes());
        record[4..].copy_from_slice(
            halves
                .map(|word| (word as u16).to_le_bytes())
                .as_flattened(),
        );
    }
    for port in last.into_iter().filter(|&port| port != FIRST) {
        records[port as usize / 2][3] |= 1 << (OP_BITS + port % 2 - 24);
    }
    Ok(())
}

/// Stands for the port before the first one on a wire.
pub(crate) const FIRST: u32 = u32::MAX;

/// The port before each port of `circuit`, and the last port on each wire.
pub(crate) fn chain(circuit: &Circuit) -> (Vec<[u32; 2]>, Vec<u32>) {
    // The extra place takes the second port of one-wire gates.
    let mut last = vec![FIRST; circuit.wires as usize + 1];
    let link = |(position, gate): (usize, &Gate)| {
        let (port, [first, second]) = (2 * position as u32, gate.wires);
        last[circuit.wires as usize] = FIRST;
        [
            std::mem::replace(&mut last[first as usize], port),
            std::mem::replace(&mut last[second.min(circuit.wires) as usize], port + 1),
        ]
    };
    let prev = circuit.gates.iter().enumerate().map(link).collect();
    last.pop();
    (prev, last)
}
