//! Which holder of each seat is the current one.

use serde::{Deserialize, Serialize};

use crate::{MAX_REPLICAS, Seat};

/// How often each seat of a group is known to have moved to another node. All begin at 0.
///
/// Only control raises one, and it gives each generation of a seat to one node. Replicas log what
/// they learn and repeat it in all that they vouch for. A replica stops when it learns that its
/// own seat has moved, so the number that it tells for that seat is its own.
///
/// ```
/// use regraft_store::{Generations, Seat};
///
/// let first = Generations::default();
/// let later = first.with_moved(Seat(2));
/// assert!(later.replaces(Seat(2), &first) && !later.replaces(Seat(3), &first));
/// ```
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Generations(pub [u32; MAX_REPLICAS]);

impl Generations {
    /// The generation of `seat`.
    pub fn of(&self, seat: Seat) -> u32 {
        self.0[seat.index()]
    }

    /// The same after `seat` has moved once more.
    pub fn with_moved(mut self, seat: Seat) -> Self {
        self.0[seat.index()] += 1;
        self
    }

    /// A majority of a group that its reader takes to have `size` seats. One that is added later
    /// begins in generation 1, so these may show that there are more.
    pub fn quorum(&self, size: usize) -> usize {
        let last = self.0.iter().rposition(|&generation| generation > 0);
        crate::quorum(last.map_or(size, |last| size.max(last + 1)))
    }

    /// Adds what `other` knows.
    pub fn join(&mut self, other: &Self) {
        self.0 = std::array::from_fn(|seat| self.0[seat].max(other.0[seat]));
    }

    /// Whether this knows of every move that `other` does.
    pub fn covers(&self, other: &Self) -> bool {
        self.0.iter().zip(other.0).all(|(&own, other)| own >= other)
    }

    /// A move that has been believed stops a replica for good, so a status carries this besides.
    pub(crate) fn checksum(&self) -> u32 {
        crc32fast::hash(self.0.map(u32::to_le_bytes).as_flattened())
    }

    /// Whether this voids the word of the holder of `seat` that has `told` these generations.
    pub fn replaces(&self, seat: Seat, told: &Self) -> bool {
        self.of(seat) > told.of(seat) && !crate::planted::Bug::CountFormerHolders.is_planted()
    }
}
