//! Sampling the sites of a stage that does not pay on a tile.

/// The most tries that removing one two-qubit gate is worth.
const TRIES_A_GAIN: u64 = 3000;
/// While this many tries have not paid, only one site in so many is looked at.
const PATIENCE_TRIES: u64 = 100_000;
const SAMPLE_SITES: u32 = 8;

#[derive(Default)]
pub(super) struct Patience {
    unpaid_tries: u64,
    /// The sites that have come while it was spent.
    sites: u32,
}

impl Patience {
    /// Whether to look at the next site.
    pub fn allows(&mut self) -> bool {
        let is_spent = self.unpaid_tries > PATIENCE_TRIES;
        self.sites += u32::from(is_spent);
        !is_spent || self.sites.is_multiple_of(SAMPLE_SITES)
    }

    /// Notes what a look has cost and gained. A few gains make up for any stretch without.
    pub fn note(&mut self, tries: u64, gain: i64) {
        let worth = TRIES_A_GAIN * gain.max(0).cast_unsigned();
        let unpaid = (self.unpaid_tries + tries).saturating_sub(worth);
        self.unpaid_tries = unpaid.min(2 * PATIENCE_TRIES);
    }
}
