//! When to ping a peer, and how long to wait for it.
//!
//! Whatever a peer sends shows that it lives, so a ping goes out only when an answer is late. A
//! call that the peer holds on purpose is pinged ever more rarely.

use std::time::Duration;

use regraft_runtime::time::Instant;

/// The least silence before a ping.
const MIN_GAP: Duration = Duration::from_millis(50);
/// The longest silence before the first ping for a call, however slow the peer has been.
const MAX_FIRST_GAP: Duration = Duration::from_secs(1);
/// The longest gap is this for each node, so that a node that all others wait on gets about a
/// hundred pings a second in a cluster of any size.
const GAP_PER_NODE: Duration = Duration::from_millis(10);
const MAX_GAPS: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(10));
/// After this much silence a large network may have to find the way to a peer again.
const COLD: Duration = Duration::from_secs(20);
const GRACE_PER_NODE: Duration = Duration::from_millis(8);
const MAX_GRACE: Duration = Duration::from_secs(5);

/// What one link expects of its peer.
pub(super) struct Pulse {
    min_gap: Duration,
    max_gap: Duration,
    cold_grace: Duration,
    /// When to ping, unless the peer is heard first.
    due: Option<Instant>,
    heard: Option<Instant>,
    last_call: Instant,
    /// A moving mean of how long calls take.
    latency: Duration,
}

impl Pulse {
    /// For a peer in a cluster of `nodes`.
    pub fn new(nodes: usize, now: Instant) -> Self {
        Self {
            min_gap: MIN_GAP,
            max_gap: (GAP_PER_NODE * nodes as u32).clamp(MAX_GAPS.0, MAX_GAPS.1),
            cold_grace: MAX_GRACE.min(GRACE_PER_NODE * nodes as u32),
            due: None,
            heard: None,
            last_call: now,
            latency: Duration::ZERO,
        }
    }

    /// From now on no ping is due within the time for which control's leader holds a heartbeat in a large cluster.
    pub fn expect_holds(&mut self) {
        self.min_gap = self.max_gap / 3;
    }

    /// When to ping, if anything is expected of the peer.
    pub fn due(&self) -> Option<Instant> {
        self.due
    }

    /// How much longer than usual to wait for the answer to a ping.
    pub fn grace(&self, now: Instant) -> Duration {
        match self.heard {
            Some(heard) if now < heard + COLD => Duration::ZERO,
            _ => self.cold_grace,
        }
    }

    /// Notes a call or a greeting. Tells whether the ping is due sooner for it.
    pub fn called(&mut self, now: Instant) -> bool {
        self.last_call = now;
        self.expect_by(now + self.first_gap())
    }

    /// Notes a one-way message. Tells whether the ping is due sooner for it.
    pub fn told(&mut self, now: Instant) -> bool {
        self.expect_by(now + self.max_gap)
    }

    /// Notes how long a call took.
    pub fn answered(&mut self, latency: Duration) {
        self.latency = (self.latency * 3 + latency.min(MAX_FIRST_GAP)) / 4;
    }

    /// Notes a sign of life, after which calls may still be `waiting`.
    pub fn heard(&mut self, now: Instant, waiting: bool) {
        let gap = (2 * (now - self.last_call)).clamp(self.first_gap(), self.max_gap);
        self.heard = Some(now);
        self.due = waiting.then_some(now + gap);
    }

    fn first_gap(&self) -> Duration {
        (2 * self.latency)
            .min(MAX_FIRST_GAP)
            .clamp(self.min_gap, self.max_gap)
    }

    fn expect_by(&mut self, due: Instant) -> bool {
        let sooner = self.due.is_none_or(|old| due < old);
        if sooner {
            self.due = Some(due);
        }
        sooner
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINUTE: Duration = Duration::from_secs(60);

    #[test]
    fn a_call_that_is_held_for_a_minute_costs_few_pings_and_the_next_is_watched_closely() {
        let start = Instant::now();
        let mut pulse = Pulse::new(500, start);
        pulse.called(start);
        assert_eq!(pulse.due(), Some(start + MIN_GAP));
        let mut pings = 0;
        while let Some(due) = pulse.due().filter(|&due| due < start + MINUTE) {
            pings += 1;
            pulse.heard(due, true);
        }
        assert!((15..=20).contains(&pings), "{pings}");
        assert!(pulse.called(start + MINUTE));
        assert_eq!(pulse.due(), Some(start + MINUTE + MIN_GAP));
        pulse.heard(start + MINUTE, false);
        assert_eq!(pulse.due(), None);
    }

    #[test]
    fn the_heartbeats_of_a_large_cluster_cost_no_pings() {
        for nodes in [400, 1_000] {
            let start = Instant::now();
            let mut pulse = Pulse::new(nodes, start);
            pulse.expect_holds();
            pulse.called(start);
            let hold = Duration::from_millis(regraft_control::Heartbeat::gap_ms(nodes));
            assert!(pulse.due() > Some(start + hold));
        }
    }

    #[test]
    fn only_a_cold_peer_in_a_large_cluster_gets_seconds_of_grace() {
        let start = Instant::now();
        assert!(Pulse::new(8, start).grace(start) < Duration::from_millis(100));
        let mut pulse = Pulse::new(1_000, start);
        assert_eq!(pulse.grace(start), MAX_GRACE);
        pulse.heard(start, false);
        assert_eq!(pulse.grace(start + COLD / 2), Duration::ZERO);
        assert_eq!(pulse.grace(start + MINUTE), MAX_GRACE);
    }
}
