//! What a region computes: rotations about products, and then a Clifford operation.

use super::pauli::{Axis, Column, Product};

/// What a gate means to a network.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Sort {
    /// Exchanges `X` and `Z`. This and the next two are the *letters*.
    Mirror,
    /// A half turn about `X`.
    Flip,
    /// So many quarter turns about `Z`.
    Quarters(u8),
    /// Any other turn about `Z`.
    Rotation,
    Xor,
    /// The start or the end of a wire.
    Edge,
}

impl Sort {
    #[inline]
    pub fn is_letter(self) -> bool {
        matches!(self, Sort::Mirror | Sort::Flip | Sort::Quarters(_))
    }

    /// The axis on the other side of a letter. Any other gate leaves it as it is.
    #[inline]
    pub fn turn(self, axis: Axis) -> Axis {
        match self {
            Sort::Mirror => axis.turned(Axis::Y),
            Sort::Quarters(1 | 3) => axis.turned(Axis::Z),
            _ => axis,
        }
    }
}

/// A gate on a region's own wires.
#[derive(Clone, Copy)]
pub(super) struct Sorted {
    pub sort: Sort,
    /// A gate on one wire names it twice.
    pub wires: [u8; 2],
    /// Whether it is a rotation by nearly an odd number of quarter turns. Such a one has often taken
    /// in a letter, without which later axes look longer than they were.
    pub is_skewed: bool,
}

pub(super) struct Program {
    /// The axis of each rotation, carried to the end of the region.
    pub rotations: Vec<Product>,
    /// The `X` and `Z` of each wire at the end, carried to the start, as rows in a product's order.
    pub ends: Vec<Column>,
}

impl Program {
    /// `gates` are in time order. With `unskews`, a quarter turn is split off each skewed rotation.
    pub fn new(wires: usize, gates: &[Sorted], unskews: bool) -> Self {
        let own = |wire: usize| Column {
            x: 1 << wire,
            z: 1 << (32 + wire),
        };
        let (mut ends, mut rotations) = (Vec::from_iter((0..wires).map(own)), Vec::new());
        for gate in gates.iter().rev() {
            let [a, b] = gate.wires.map(usize::from);
            let Column { x, z } = ends[a];
            match gate.sort {
                Sort::Mirror => ends[a] = Column { x: z, z: x },
                Sort::Quarters(1 | 3) => ends[a].z ^= x,
                // A product has a factor where it does not commute with the other row of that wire.
                Sort::Rotation => {
                    rotations.push(Product(x.rotate_left(32)));
                    ends[a].z ^= if unskews && gate.is_skewed { x } else { 0 };
                }
                Sort::Xor => {
                    [ends[a], ends[b]] = Column::linked([ends[a], ends[b]], [Axis::Z, Axis::X]);
                }
                _ => {}
            }
        }
        rotations.reverse();
        Self { rotations, ends }
    }
}
