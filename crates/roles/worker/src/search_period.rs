//! When a group is open for search, in the job's time.
//!
//! A region closes at the end of its round, so that the next can be cut. A partition may keep that
//! round from being made, or from being heard of. The region then opens again.

/// A next round is overdue after so many of its plan's pauses, and this long besides.
const OVERDUE_PAUSES: u64 = 3;
const OVERDUE_MS: u64 = 5_000;

/// See the module.
#[derive(Debug)]
pub(crate) struct SearchPeriod {
    until_ms: u64,
    overdue_ms: u64,
    last_ms: u64,
}

impl SearchPeriod {
    /// Open until `until_ms`, when a round should follow after `pause_ms`, in a search that ends at `last_ms`.
    pub fn new(until_ms: u64, pause_ms: u64, last_ms: u64) -> Self {
        let overdue_ms = (pause_ms.saturating_mul(OVERDUE_PAUSES)).saturating_add(OVERDUE_MS);
        Self {
            until_ms: until_ms.min(last_ms),
            overdue_ms,
            last_ms,
        }
    }

    pub fn retime(&mut self, until_ms: u64, last_ms: u64) {
        (self.until_ms, self.last_ms) = (until_ms.min(last_ms), last_ms);
    }

    pub fn end(&mut self, now_ms: u64) {
        (self.until_ms, self.last_ms) = (self.until_ms.min(now_ms), self.last_ms.min(now_ms));
    }

    /// How long it stays open from `now_ms`.
    pub fn open_ms(&self, now_ms: u64) -> u64 {
        let is_resumed = now_ms >= self.until_ms.saturating_add(self.overdue_ms);
        let end_ms = if is_resumed {
            self.last_ms
        } else {
            self.until_ms
        };
        end_ms.saturating_sub(now_ms)
    }

    /// When it closes for good.
    pub fn last_ms(&self) -> u64 {
        self.last_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_region_opens_again_unless_the_next_round_comes() {
        let mut search_period = SearchPeriod::new(20_000, 1_000, 60_000);
        let open = |search_period: &SearchPeriod| {
            [19, 20, 27, 28, 60].map(|s| search_period.open_ms(1_000 * s))
        };
        assert_eq!(open(&search_period), [1_000, 0, 0, 32_000, 0]);
        search_period.end(21_000);
        assert_eq!(open(&search_period), [1_000, 0, 0, 0, 0]);
    }
}
