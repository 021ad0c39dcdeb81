//! How many ports of each sort a run holds, in one word.

use bytemuck::Zeroable;
use serde::{Deserialize, Serialize};

use crate::key::{DETAILS, Key};

/// A byte for each sort of port. Sorts past the eighth share bytes, and a count of 256 reads as none,
/// so this only tells where looking is likely to pay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Zeroable, Serialize, Deserialize)]
pub(crate) struct Census(u64);

/// Where a sort of port is counted.
#[derive(Clone, Copy, Debug, Default, Zeroable)]
pub(crate) struct Sort(u8);

impl Sort {
    /// The sort of the ports that may have this key.
    #[inline]
    pub fn of(key: Key) -> Self {
        Self((key / DETAILS % 8 * 8) as u8)
    }
}

impl Census {
    /// Counts one more port.
    #[inline]
    #[must_use]
    pub fn with(self, sort: Sort) -> Self {
        Self(self.0.wrapping_add(1_u64.wrapping_shl(sort.0.into())))
    }

    /// Counts one less.
    #[inline]
    #[must_use]
    pub fn without(self, sort: Sort) -> Self {
        Self(self.0.wrapping_sub(1_u64.wrapping_shl(sort.0.into())))
    }

    /// Fills the byte of a sort.
    #[must_use]
    pub fn with_all(self, sort: Sort) -> Self {
        Self(self.0 | 0xff << sort.0)
    }

    /// Whether any port besides those `taken` has a sort whose byte `wanted` fills.
    #[inline]
    pub fn offers(self, taken: Census, wanted: Census) -> bool {
        (self.0 ^ taken.0) & wanted.0 != 0
    }
}
