//! A kind of block, and the ways to write it.
//!
//! A *block* is a few entanglers on three wires: a path from one frame to another. A rotation between
//! them, or an entangler to a fourth wire, is a *guest*. It needs only that some frame of the path
//! has its product on one wire, after the guests that it does not commute with.

use crate::frames::{Axis, ENTANGLERS, Local, MAX_PATH};

/// Neighbours that keep the same axis count as one guest.
pub(crate) const MAX_GUESTS: usize = 10;
pub(crate) const MAX_ITEMS: usize = MAX_PATH + MAX_GUESTS;

/// An entangler by its number, or a guest by its place among the guests, its wire and its axis.
#[derive(Clone, Copy)]
pub(crate) struct Item(pub u8);

impl Default for Item {
    /// Fills the room after the last item.
    fn default() -> Self {
        Self(ENTANGLERS)
    }
}

impl Item {
    #[inline]
    pub fn guest(number: usize, wire: usize, axis: Axis) -> Self {
        Self((number as u8 + 2) << 4 | (wire as u8) << 2 | axis)
    }

    #[inline]
    pub fn as_guest(self) -> Option<(usize, usize, Axis)> {
        let number = usize::from(self.0 >> 4).checked_sub(2)?;
        Some((number, usize::from(self.0 >> 2 & 3), self.0 & 3))
    }
}

/// A kind of block, and what is asked of its other ways.
#[derive(Clone, Copy, Default)]
pub(crate) struct Question {
    /// In time order.
    pub items: [Item; MAX_ITEMS],
    pub count: u8,
    /// The pairs of wires that an entangler may join, as bits.
    pub pairs: u8,
    /// For each wire, the guests that a coupling keeps off it.
    pub barred: [Guests; 3],
    pub may_permute: bool,
    /// Whether the ways are to have one more entangler.
    pub is_uphill: bool,
    /// Whether a block of CNOTs alone is to stay one. Most other ways lead far from any gain.
    pub is_plain: bool,
}

/// A set of guests.
pub(crate) type Guests = u16;

pub(crate) type Key = ([u32; 4], [Guests; 3], u8);

impl Question {
    #[inline]
    pub fn key(&self) -> Key {
        let flags = [self.may_permute, self.is_uphill, self.is_plain];
        let rest = flags
            .iter()
            .fold(self.pairs, |all, &flag| all << 1 | u8::from(flag));
        let items = u128::from_le_bytes(self.items.map(|item| item.0));
        (
            [0, 32, 64, 96].map(|shift| (items >> shift) as u32),
            self.barred,
            rest,
        )
    }
}

/// One way to write a block.
#[derive(Clone, Copy)]
pub(crate) struct Way {
    pub items: [Item; MAX_ITEMS],
    pub count: u8,
    /// For each wire, its first and last axis, or 0 if it is idle.
    pub outer: [[Axis; 2]; 3],
    /// How often the axis changes between neighbours, less the same for the block.
    pub turns: i8,
    /// For each wire, the old wire whose products it ends with, and from its axes to that one's.
    pub exits: [(u8, Local); 3],
}
