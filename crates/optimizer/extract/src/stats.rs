//! What became of the diffs that an extractor was offered.

use regraft_circuit::Cost;
use serde::{Deserialize, Serialize};

use crate::pool::Fate;

/// Counts since the extractor was made.
///
/// Each distinct diff's gain is in one of four shares:
/// `gain_offered = gain_chosen + gain_redone + gain_undone + gain_refused`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    /// Distinct diffs offered.
    pub offered: u64,
    /// Offers of a diff that the extractor still remembered.
    pub duplicates: u64,
    /// Diffs that needed a gate that is spent for good, or an ancestor that is forgotten.
    pub stale: u64,
    /// Diffs that were taken in, but whose ancestors or rivals went too far back to be weighed.
    pub unreached: u64,
    /// Choices that were made while some diffs were frozen or forgotten, which might have tipped them.
    pub doubtful: u64,
    /// Offered diffs that are now chosen.
    pub chosen: u64,
    /// Times that a chosen diff gave way to better ones.
    pub evicted: u64,
    /// Diffs that are not chosen because they would close a cycle.
    pub refused: u64,
    /// Conflict components solved exactly.
    pub solved_exactly: u64,
    /// Conflict components given to local search.
    pub searched_locally: u64,
    /// Tiles handed out.
    pub tiles: u64,
    /// Tiles that were cut without regard to open leases, for lack of room.
    pub shared_tiles: u64,
    /// Gates in all tiles.
    pub tile_gates: u64,
    /// The gain of all distinct diffs.
    pub gain_offered: Cost,
    /// The gain of the chosen ones.
    pub gain_chosen: Cost,
    /// The gain of diffs that were never chosen, because another had done better with their gates.
    pub gain_redone: Cost,
    /// The gain of diffs that were chosen and then evicted.
    pub gain_undone: Cost,
    /// The gain of diffs that would close a cycle.
    pub gain_refused: Cost,
    /// The part of `gain_chosen` that solving components added to weighing diffs one at a time.
    pub gain_from_components: Cost,
}

impl Stats {
    /// Moves a diff's gain from one share to another.
    pub(crate) fn shift(&mut self, gain: Cost, from: Fate, to: Fate) {
        *self.share(from) -= gain;
        *self.share(to) += gain;
        let moved = |count: u64, fate| count + u64::from(to == fate) - u64::from(from == fate);
        self.chosen = moved(self.chosen, Fate::Chosen);
        self.refused = moved(self.refused, Fate::Refused);
        self.evicted += u64::from(to == Fate::Evicted);
    }

    fn share(&mut self, fate: Fate) -> &mut Cost {
        match fate {
            Fate::Passed => &mut self.gain_redone,
            Fate::Chosen => &mut self.gain_chosen,
            Fate::Evicted => &mut self.gain_undone,
            Fate::Refused => &mut self.gain_refused,
        }
    }
}
