//! A second extraction, from the bare root.
//!
//! An extractor can never evict what it began with, or what it has frozen to bound its memory. So
//! once it has turned a diff away for that, and the circuit is quiet, all saved diffs are weighed
//! afresh. The cheaper outcome stands, and the best does not depend on when an extractor began.

use regraft_extract::Extractor;

use super::news::{Lender, old_diffs};

/// How long a circuit has had no diff and no worker before a review begins.
pub(super) const QUIET_MS: u64 = 1_000;
/// The most diffs that are weighed in one turn.
const DIFFS_A_TURN: u32 = 4_096;

pub(super) struct Review {
    pub extractor: Extractor,
    read: u32,
}

impl Review {
    /// `None` if the replica does not hold its input at present.
    pub fn begin<L: Lender>(lender: &mut L, seed: u64) -> Result<Option<Self>, L::Error> {
        let origin = lender.lend(|replica| Ok(Some(replica.origin().cloned())))?;
        Ok(origin.map(|origin| Self {
            extractor: Extractor::of_root(origin.library, &origin.circuit, origin.id, seed),
            read: 0,
        }))
    }

    /// Weighs more of the first `saved` diffs, and tells whether that was the last of them.
    pub fn advance<L: Lender>(&mut self, lender: &mut L, saved: u32) -> Result<bool, L::Error> {
        let end = saved.min(self.read + DIFFS_A_TURN);
        let numbers = Vec::from_iter(self.read..end);
        self.extractor.offer_all(old_diffs(lender, &numbers)?);
        self.extractor.solve();
        self.read = end;
        Ok(end == saved)
    }
}
