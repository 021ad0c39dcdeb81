//! The sorts of gate in a circuit of Clifford gates and rotations, and the axes that they keep.

/// An axis of one wire. A CNOT keeps `Z` on its first wire and `X` on its second.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Axis {
    X,
    Y,
    Z,
}

impl Axis {
    pub const ALL: [Axis; 3] = [Axis::X, Axis::Y, Axis::Z];

    /// The axis on the other side of a local Clifford that keeps `kept` and exchanges the other two.
    #[inline]
    pub fn turned(self, kept: Axis) -> Axis {
        match self == kept {
            true => self,
            false => Axis::ALL[3 - self as usize - kept as usize],
        }
    }
}

/// What a gate does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sort {
    /// Exchanges `X` and `Z`. This and the next two are the *local Cliffords*.
    Hadamard,
    /// A half turn about `X`.
    Flip,
    /// So many quarter turns about `Z`.
    Quarters(u8),
    /// Any other turn about `Z`.
    Rotation,
    Cnot,
    /// The start or the end of a wire.
    Edge,
}

impl Sort {
    #[inline]
    pub fn is_local(self) -> bool {
        matches!(self, Sort::Hadamard | Sort::Flip | Sort::Quarters(_))
    }

    /// For a local Clifford that exchanges two axes, the third.
    #[inline]
    pub fn kept(self) -> Option<Axis> {
        match self {
            Sort::Hadamard => Some(Axis::Y),
            Sort::Quarters(1 | 3) => Some(Axis::Z),
            _ => None,
        }
    }

    /// The axis on the other side of a local Clifford. Any other gate leaves it as it is.
    #[inline]
    pub fn carry(self, axis: Axis) -> Axis {
        self.kept().map_or(axis, |kept| axis.turned(kept))
    }
}
