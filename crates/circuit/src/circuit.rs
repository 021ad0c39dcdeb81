//! Gates, and circuits as lists of gates.

use rayon::prelude::*;

use crate::codec::{DecodeError, Reader, put_signed, put_varint};
use crate::{Angle, DenseWires};

/// Which gate an operation is: an index into the library's gate set, or a reserved value.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Kind(pub u8);

impl Kind {
    /// Stands on a wire that a rewrite left empty. Costs nothing.
    pub const PLACEHOLDER: Kind = Kind(255);
    /// Part of a statement that nothing may cross. Costs nothing and is never consumed.
    pub const FENCE: Kind = Kind(254);

    /// Whether this is a library gate, and not a placeholder or a fence.
    #[inline]
    pub const fn is_gate(self) -> bool {
        self.0 < Self::FENCE.0
    }
}

/// A gate without its wires.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Op {
    /// Which gate.
    pub kind: Kind,
    /// Its angle; zero for a kind that takes none.
    pub angle: Angle,
}

impl Op {
    /// An operation with an angle.
    pub const fn new(kind: Kind, angle: Angle) -> Self {
        Self { kind, angle }
    }

    /// An operation of a kind that takes no angle.
    pub const fn plain(kind: Kind) -> Self {
        Self::new(kind, Angle::ZERO)
    }
}

/// The second wire of a gate that has only one.
pub const NO_WIRE: u32 = u32::MAX;

/// An operation on one or two wires.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Gate {
    /// What the gate does.
    pub op: Op,
    /// The wire at each port; the second is [`NO_WIRE`] for a gate on one wire.
    pub wires: [u32; 2],
}

impl Gate {
    /// A gate on one wire.
    pub const fn one(op: Op, wire: u32) -> Self {
        Self {
            op,
            wires: [wire, NO_WIRE],
        }
    }

    /// A gate on two wires.
    pub const fn two(op: Op, first: u32, second: u32) -> Self {
        Self {
            op,
            wires: [first, second],
        }
    }

    /// A placeholder on `wire`.
    pub const fn placeholder(wire: u32) -> Self {
        Self::one(Op::plain(Kind::PLACEHOLDER), wire)
    }

    /// The number of wires: 1 or 2.
    #[inline]
    pub fn arity(&self) -> usize {
        1 + usize::from(self.wires[1] != NO_WIRE)
    }

    /// The wire at each port.
    #[inline]
    pub fn wires(&self) -> &[u32] {
        &self.wires[..self.arity()]
    }

    /// The same operation with each wire renamed.
    #[inline]
    pub fn map_wires(&self, mut rename: impl FnMut(u32) -> u32) -> Gate {
        let wires = self
            .wires
            .map(|wire| if wire == NO_WIRE { wire } else { rename(wire) });
        Gate {
            op: self.op.clone(),
            wires,
        }
    }
}

/// Gates in time order, on wires `0..wires`.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Circuit {
    /// The number of wires.
    pub wires: u32,
    /// The gates, earliest first.
    pub gates: Vec<Gate>,
}

const HAS_ANGLE: u64 = 1;
const TWO_WIRES: u64 = 2;
/// How much of a new list one thread touches at a time.
const TOUCH_GATES: usize = 1 << 17;
const PAGE_BYTES: usize = 4096;
const PIECE_GATES: usize = 1 << 14;

/// The circuit that is just wide enough for the gates.
impl FromIterator<Gate> for Circuit {
    fn from_iter<I: IntoIterator<Item = Gate>>(gates: I) -> Self {
        let gates: Vec<Gate> = gates.into_iter().collect();
        let last = gates.iter().flat_map(Gate::wires).max();
        let wires = last.map_or(0, |last| last + 1);
        Self { wires, gates }
    }
}

impl Circuit {
    /// The most wires that a circuit may have.
    pub const MAX_WIRES: u32 = 1 << 22;
    /// The most gates that a circuit may have.
    pub const MAX_GATES: usize = 100_000_000;

    /// A circuit with no gates.
    pub const fn new(wires: u32) -> Self {
        Self {
            wires,
            gates: Vec::new(),
        }
    }

    /// An empty list with room for `gates`. The first touch of fresh memory costs more than filling
    /// it, so for a long list that is done here, on all cores.
    pub fn room_for(gates: usize) -> Vec<Gate> {
        let mut list = Vec::with_capacity(gates);
        if gates > TOUCH_GATES {
            let pieces = list.spare_capacity_mut().par_chunks_mut(TOUCH_GATES);
            pieces.for_each(|piece| {
                for gate in piece.iter_mut().step_by(PAGE_BYTES / size_of::<Gate>()) {
                    gate.write(Gate::placeholder(0));
                }
            });
        }
        list
    }

    /// The most gates on any path. Fences and placeholders order gates but do not count.
    pub fn depth(&self) -> u64 {
        let narrow = DenseWires::of(self).narrow(self);
        let mut depths = vec![0; narrow.wires as usize];
        for gate in &narrow.gates {
            let deepest = gate
                .wires()
                .iter()
                .map(|&wire| depths[wire as usize])
                .fold(0, u64::max);
            for &wire in gate.wires() {
                depths[wire as usize] = deepest + u64::from(gate.op.kind.is_gate());
            }
        }
        depths.into_iter().fold(0, u64::max)
    }

    /// Appends the circuit's one encoding. Each wire is written as a step from the one before.
    pub fn encode(&self, out: &mut Vec<u8>) {
        self.encode_in_pieces(out, |_| {});
    }

    /// As [`Circuit::encode`], but `drain` may empty `out` after every few thousand gates.
    pub fn encode_in_pieces(&self, out: &mut Vec<u8>, mut drain: impl FnMut(&mut Vec<u8>)) {
        put_varint(out, self.wires.into());
        put_varint(out, self.gates.len() as u64);
        let mut last = 0;
        for piece in self.gates.chunks(PIECE_GATES) {
            for gate in piece {
                encode_gate(gate, &mut last, out);
            }
            drain(out);
        }
    }

    /// Reads what [`Circuit::encode`] wrote. Each gate's wires are distinct and in range; whether
    /// its kind belongs to a library is for [`GateSet::admits`](crate::GateSet::admits) to say.
    pub fn decode(reader: &mut Reader) -> Result<Circuit, DecodeError> {
        Self::decode_admitting(reader, |_| Ok(()))
    }

    /// The same, but stops at the first gate that `admit` refuses.
    #[inline]
    pub fn decode_admitting<E: From<DecodeError>>(
        reader: &mut Reader,
        mut admit: impl FnMut(&Gate) -> Result<(), E>,
    ) -> Result<Circuit, E> {
        let wires = reader.u32()?;
        if wires > Self::MAX_WIRES {
            return Err(DecodeError::Invalid("too many wires").into());
        }
        let count = reader.count(Self::MAX_GATES.min(reader.rest().len() / 2))?;
        let mut gates = Vec::with_capacity(count);
        let mut last = 0;
        // A copy can stay in registers.
        let mut rest = reader.clone();
        for _ in 0..count {
            let gate = decode_gate(&mut rest, wires, &mut last)?;
            admit(&gate)?;
            gates.push(gate);
        }
        *reader = rest;
        Ok(Circuit { wires, gates })
    }
}

#[inline]
fn encode_gate(gate: &Gate, last: &mut i64, out: &mut Vec<u8>) {
    let has_angle = !gate.op.angle.is_zero();
    let flags = u64::from(has_angle) * HAS_ANGLE + u64::from(gate.arity() == 2) * TWO_WIRES;
    // Adding two gives the reserved kinds one-byte codes too.
    put_varint(out, u64::from(gate.op.kind.0.wrapping_add(2)) << 2 | flags);
    for &wire in gate.wires() {
        put_signed(out, i64::from(wire) - std::mem::replace(last, wire.into()));
    }
    if has_angle {
        gate.op.angle.encode(out);
    }
}

#[inline(always)]
fn decode_wire(reader: &mut Reader, wires: u32, last: &mut u32) -> Result<u32, DecodeError> {
    let wire = reader.signed()?.saturating_add(i64::from(*last));
    *last = (u32::try_from(wire).ok())
        .filter(|&wire| wire < wires)
        .ok_or(DecodeError::Invalid("a wire out of range"))?;
    Ok(*last)
}

#[inline]
fn decode_gate(reader: &mut Reader, wires: u32, last: &mut u32) -> Result<Gate, DecodeError> {
    let head = reader.varint()?;
    let kind = u8::try_from(head >> 2).map_err(|_| DecodeError::Invalid("an unknown gate kind"))?;
    let first = decode_wire(reader, wires, last)?;
    let second = if head & TWO_WIRES != 0 {
        decode_wire(reader, wires, last)?
    } else {
        NO_WIRE
    };
    if first == second {
        return Err(DecodeError::Invalid("a gate that uses one wire twice"));
    }
    let mut angle = Angle::ZERO;
    if head & HAS_ANGLE != 0 {
        angle = Angle::decode(reader)?;
        if angle.is_zero() {
            return Err(DecodeError::Invalid("a zero angle written out"));
        }
    }
    Ok(Gate::two(
        Op::new(Kind(kind.wrapping_sub(2)), angle),
        first,
        second,
    ))
}
