//! The one byte encoding of a circuit.

use crate::codec::{DecodeError, Reader, put_signed, put_varint};
use crate::{Angle, Circuit, Gate, Gates, Kind, NO_WIRE, Op};

const HAS_ANGLE: u64 = 1;
const TWO_WIRES: u64 = 2;
const PIECE_GATES: usize = 1 << 14;

impl Circuit {
    /// Appends the circuit's one encoding. Each wire is written as a step from the one before.
    pub fn encode(&self, out: &mut Vec<u8>) {
        encode_in_pieces(self, out, |_| {});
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

/// As [`Circuit::encode`], but `drain` may empty `out` after every few thousand gates.
pub fn encode_in_pieces(
    circuit: &impl Gates,
    out: &mut Vec<u8>,
    mut drain: impl FnMut(&mut Vec<u8>),
) {
    put_varint(out, circuit.width().into());
    put_varint(out, circuit.size() as u64);
    let mut last = 0;
    for slice in circuit.slices() {
        for piece in slice.chunks(PIECE_GATES) {
            for gate in piece {
                encode_gate(gate, &mut last, out);
            }
            drain(out);
        }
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
