//! What a fence's angle says: the statement that it stands for, or the [held](crate::Held) gate.
//!
//! A fence on n wires is a ladder of two-wire fence gates, down the wires and back up, so that no
//! gate in a circuit has more than two wires. Whatever precedes the fence on any of its wires
//! precedes the apex of the ladder, and whatever follows it follows the apex. The apex carries the
//! number of the statement, and is where the statement is written.

use crate::{Angle, Kind, Op};

/// A held gate's fence has this bit in its angle, and no statement's has. Stored circuits rely on it.
const MARK: u64 = 1 << 31;
/// The bits of that angle which are the gate's own.
const QUARTER_TURNS: u64 = 3 << 62;
const KIND_SHIFT: u32 = 54;

/// The number of the statement that is written at the fence gate `op`, if it is an apex.
#[inline]
pub fn statement_number(op: &Op) -> Option<usize> {
    (op.angle.as_turns()?.reverse_bits() as usize).checked_sub(1)
}

/// The same for any gate.
#[inline]
pub fn statement_at(op: &Op) -> Option<usize> {
    (op.kind == Kind::FENCE).then(|| statement_number(op))?
}

/// The apex for the statement with this `number`.
#[inline]
pub fn apex(number: usize) -> Op {
    // Reversed, because the encoding of an angle is short when its low bits are zero.
    Op::new(
        Kind::FENCE,
        Angle::from_turns((number as u64 + 1).reverse_bits()),
    )
}

/// The fence that stands for `op`, if its angle is a multiple of π/2.
pub(crate) fn fence_for(op: &Op) -> Option<Op> {
    let own = op.angle.as_turns().filter(|it| it & !QUARTER_TURNS == 0)?;
    let turns = own | u64::from(op.kind.0) << KIND_SHIFT | MARK;
    Some(Op::new(Kind::FENCE, Angle::from_turns(turns)))
}

/// What `fence` stands for, if it is that of a held gate.
#[inline]
pub(crate) fn held_op(fence: &Op) -> Option<Op> {
    let turns = (fence.kind == Kind::FENCE).then(|| fence.angle.as_turns())??;
    let kind = Kind((turns >> KIND_SHIFT) as u8);
    let op = Op::new(kind, Angle::from_turns(turns & QUARTER_TURNS));
    (fence_for(&op)? == *fence).then_some(op)
}
