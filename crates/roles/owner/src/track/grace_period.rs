//! Tells when a region's last diffs have had their time. It has no clock and no socket.
//!
//! Workers hold their diffs back while their steward is silent. Halting the group then would shut
//! that gain out, so only time with a steward counts.

use std::time::Duration;

use regraft_job::pace::gathering_ms;
use regraft_job::protocol::Quote;
use regraft_runtime::time::Instant;

use super::Period;

/// How long a steward that is back takes to hear the workers that have waited for it.
const WAKING: Duration = Duration::from_millis(50);

/// A steward that is silent to all is replaced within this, and some more for a large graph or cluster.
const TAKEOVER: Duration = Duration::from_secs(5);

pub(super) struct GracePeriod {
    /// Workers that a steward has kept waiting are not given up before this.
    extended_to: Option<Instant>,
    /// Before this, the steward may not know of all its workers.
    gathered_by: Option<Instant>,
    /// The last quote, if that told of workers.
    busy: Option<Quote>,
    silent_since: Option<Instant>,
    /// A longer silence with no successor shows that only this owner cannot hear the steward.
    longest_silence: Duration,
}

impl GracePeriod {
    /// A takeover may take so much `grace` longer than usual.
    pub fn new(grace: Duration) -> Self {
        Self {
            extended_to: None,
            gathered_by: None,
            busy: None,
            silent_since: None,
            longest_silence: TAKEOVER + grace,
        }
    }

    /// Whether the search is over for good, and its steward has been silent for too much of the time that is left.
    pub fn needs_deputy(&self, period: Period, now: Instant) -> bool {
        let patience = (period.settled_by - period.until) / 4;
        let is_long = |since| now >= since + patience;
        period.is_last && now >= period.until && self.silent_since.is_some_and(is_long)
    }

    /// Takes the steward's `answer`, or its silence.
    pub fn hear(&mut self, answer: Option<Option<Quote>>, period: Period, now: Instant) {
        let Some(quote) = answer else {
            self.silent_since.get_or_insert(now);
            return;
        };
        let was_silent = self.silent_since.take().is_some();
        let busy = quote.filter(|it| it.workers + it.handovers > 0);
        let wait = match std::mem::replace(&mut self.busy, busy) {
            Some(last) if quote.is_none_or(|it| it.steward != last.steward) => {
                Duration::from_millis(gathering_ms(last.crowd as usize))
            }
            Some(_) if was_silent => WAKING,
            _ => return,
        };
        self.gathered_by = self.gathered_by.max(Some(now + wait));
        let extra = (period.settled_by - period.until) / 2;
        self.extended_to = self.extended_to.max(Some(now + wait.max(extra)));
    }

    /// Whether workers may be waiting for a steward that is silent.
    pub fn is_stalled(&self, now: Instant) -> bool {
        let is_recent = |since| now < since + self.longest_silence;
        self.busy.is_some() && self.silent_since.is_some_and(is_recent)
    }

    /// Whether to stop following. `idle_at` is when the steward was asked, if it had nothing to come.
    pub fn is_over(&self, idle_at: Option<Instant>, period: Period, now: Instant) -> bool {
        let is_idle = idle_at >= self.gathered_by.max(Some(period.until));
        !self.is_stalled(now)
            && (is_idle || Some(now) >= self.extended_to.max(Some(period.settled_by)))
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
        let period = Period {
            until: end,
            settled_by: at(400),
            is_last: true,
        };
        let after = |answers: &[(Option<Option<Quote>>, u64)]| {
            let mut grace_period = GracePeriod::new(Duration::ZERO);
            (answers.iter()).for_each(|&(answer, ms)| grace_period.hear(answer, period, at(ms)));
            grace_period
        };
        assert!(after(&[(quote(1, 2), 0)]).is_over(None, period, at(400)));
        assert!(after(&[(quote(1, 0), 0), (None, 100)]).is_over(None, period, at(400)));
        assert!(!after(&[(quote(1, 2), 0), (None, 100)]).is_over(None, period, at(5_000)));
        assert!(after(&[(quote(1, 2), 0), (None, 100)]).is_over(None, period, at(5_100)));

        let woken = after(&[(quote(1, 2), 0), (None, 100), (quote(1, 0), 900)]);
        assert!(!woken.is_over(Some(at(900)), period, at(910)));
        assert!(woken.is_over(Some(at(960)), period, at(970)));

        let replaced = after(&[(quote(1, 2), 0), (Some(None), 900)]);
        assert!(!replaced.is_over(Some(at(1_500)), period, at(1_500)));
        assert!(replaced.is_over(None, period, at(2_300)));
    }
}
