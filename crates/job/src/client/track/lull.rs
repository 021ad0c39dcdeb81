//! Tells when a region's last diffs have had their time. It has no clock and no socket.
//!
//! Workers hold their diffs back while their steward is silent. Closing the group then would shut
//! that gain out, so only time with a steward counts.

use std::time::{Duration, Instant};

use crate::pace::gathering_ms;
use crate::protocol::Quote;

/// How long a steward that is back takes to hear the workers that have waited for it.
const WAKING: Duration = Duration::from_millis(50);

pub(super) struct Lull {
    search_end: Instant,
    /// When workers that are late are given up.
    settled_by: Instant,
    /// What they get anew after a silence.
    extra: Duration,
    /// Before this, the steward may not know of all its workers.
    gathered_by: Instant,
    /// The last quote, if that told of workers.
    busy: Option<Quote>,
    is_silent: bool,
}

impl Lull {
    pub fn new((search_end, settled_by): (Instant, Instant)) -> Self {
        Self {
            search_end,
            settled_by,
            extra: settled_by.saturating_duration_since(search_end) / 2,
            gathered_by: search_end,
            busy: None,
            is_silent: false,
        }
    }

    /// Takes the steward's `answer`, or its silence.
    pub fn hear(&mut self, answer: Option<Option<Quote>>, now: Instant) {
        let was_silent = std::mem::replace(&mut self.is_silent, answer.is_none());
        let Some(quote) = answer else { return };
        let busy = quote.filter(|it| it.workers + it.handovers > 0);
        let wait = match std::mem::replace(&mut self.busy, busy) {
            Some(last) if quote.is_none_or(|it| it.steward != last.steward) => {
                Duration::from_millis(gathering_ms(last.crowd as usize))
            }
            Some(_) if was_silent => WAKING,
            _ => return,
        };
        self.gathered_by = self.gathered_by.max(now + wait);
        self.settled_by = self.settled_by.max(now + wait.max(self.extra));
    }

    /// Whether workers may be waiting for a steward that is silent.
    pub fn is_stalled(&self) -> bool {
        self.is_silent && self.busy.is_some()
    }

    /// Whether to stop following. `idle_at` is when the steward was asked, if it had nothing to come.
    pub fn is_over(&self, idle_at: Option<Instant>, now: Instant) -> bool {
        let is_idle = idle_at.is_some_and(|asked| asked >= self.search_end.max(self.gathered_by));
        !self.is_stalled() && (is_idle || now >= self.settled_by)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn quote(steward: u64, workers: u32) -> Option<Option<Quote>> {
        Some(Some(Quote {
            steward,
            workers,
            crowd: workers,
            ..Quote::default()
        }))
    }

    #[test]
    fn only_time_with_a_steward_counts_for_late_workers() {
        let end = Instant::now();
        let at = |ms| end + Duration::from_millis(ms);
        let after = |answers: &[(Option<Option<Quote>>, u64)]| {
            let mut lull = Lull::new((end, at(400)));
            (answers.iter()).for_each(|&(answer, ms)| lull.hear(answer, at(ms)));
            lull
        };
        assert!(after(&[(quote(1, 2), 0)]).is_over(None, at(400)));
        assert!(after(&[(quote(1, 0), 0), (None, 100)]).is_over(None, at(400)));
        assert!(!after(&[(quote(1, 2), 0), (None, 100)]).is_over(None, at(9_000)));

        let woken = after(&[(quote(1, 2), 0), (None, 100), (quote(1, 0), 900)]);
        assert!(!woken.is_over(Some(at(900)), at(910)));
        assert!(woken.is_over(Some(at(960)), at(970)));

        let replaced = after(&[(quote(1, 2), 0), (Some(None), 900)]);
        assert!(!replaced.is_over(Some(at(1_500)), at(1_500)));
        assert!(replaced.is_over(None, at(2_300)));
    }
}
