//! Gates, and circuits as lists of gates.

use rayon::prelude::*;

use crate::{Angle, limits};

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
    #[inline]
    pub const fn new(kind: Kind, angle: Angle) -> Self {
        Self { kind, angle }
    }

    /// An operation of a kind that takes no angle.
    #[inline]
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
    #[inline]
    pub const fn one(op: Op, wire: u32) -> Self {
        Self {
            op,
            wires: [wire, NO_WIRE],
        }
    }

    /// A gate on two wires.
    #[inline]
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

/// How much of a new list one thread touches at a time.
const TOUCH_GATES: usize = 1 << 17;
const PAGE_BYTES: usize = 4096;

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
    pub const MAX_WIRES: u32 = limits::MAX_WIRES;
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
}
