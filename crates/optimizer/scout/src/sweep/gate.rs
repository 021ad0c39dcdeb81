//! Gates in one shape, so that no pass over them has to branch.

use crate::frames::{Axis, Local};

pub(super) type Wire = u16;

/// Nothing joins this wire. A rotation is an entangler to its axis 1.
pub(super) const NOWHERE: Wire = 0;
/// Each fence lies on this wire too, which keeps them all in their order.
pub(super) const FENCES: Wire = 1;
/// The first wire of the circuit's own.
pub(super) const FIRST_WIRE: Wire = 2;

/// An entangler, a rotation, or a *fence*, which has the axes 0 and lets nothing pass. Also the product
/// of its two factors, of which the second may have the axis 0.
#[derive(Clone, Copy, Default)]
#[repr(C, align(8))]
pub(super) struct Gate {
    pub wires: [Wire; 2],
    pub axes: [Axis; 2],
}

impl Gate {
    pub fn rotation(wire: Wire, axis: Axis) -> Self {
        Self {
            wires: [wire, NOWHERE],
            axes: [axis, 1],
        }
    }

    pub fn fence(wire: Wire) -> Self {
        Self {
            wires: [wire, FENCES],
            axes: [0; 2],
        }
    }

    /// The product of one factor.
    #[inline]
    pub fn single(wire: Wire, axis: Axis) -> Self {
        Self {
            wires: [wire, NOWHERE],
            axes: [axis, 0],
        }
    }

    #[inline]
    pub fn is_on_two_wires(self) -> bool {
        self.wires[1] >= FIRST_WIRE
    }

    #[inline]
    pub fn is_fence(self) -> bool {
        self.wires[1] == FENCES
    }

    /// The gate once a local Clifford on each wire has passed it. A fence takes that of its wire in.
    #[inline]
    pub fn renamed(mut self, locals: &mut [Local]) -> Self {
        if self.is_fence() {
            locals[usize::from(self.wires[0])] = Local::IDENTITY;
        }
        for side in 0..2 {
            self.axes[side] = locals[usize::from(self.wires[side])].of(self.axes[side]);
        }
        self
    }
}

/// A product on one wire or two neighbours, after so many gates.
#[derive(Clone, Copy, Default)]
pub(super) struct Site {
    pub time: u32,
    pub product: Gate,
}

/// The two axes that are not this one.
#[inline]
pub(super) fn others(axis: Axis) -> [Axis; 2] {
    [1 + u8::from(axis == 1), 3 - u8::from(axis == 3)]
}

/// The neighbours of each wire.
pub(super) struct Device(pub Vec<Vec<Wire>>);

impl Device {
    pub fn wires(&self) -> usize {
        self.0.len()
    }

    #[inline]
    pub fn neighbours(&self, wire: Wire) -> &[Wire] {
        &self.0[usize::from(wire)]
    }
}
