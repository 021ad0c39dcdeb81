//! The intervals that grow with the cluster, so that its leader's work does not.
//!
//! A small cluster gets every answer at once. In a large one, more is asked in each moment, and a short wait
//! lets many requests share one proposal, one round among the voters, and one order to each node.

use std::time::Duration;

use regraft_control::{Heartbeat, State};

/// For a cluster of so many nodes.
#[derive(Clone, Copy)]
pub(crate) struct Pace(pub usize);

impl Pace {
    pub const LEAST_HEDGE: Duration = Duration::from_millis(250);

    pub fn of(state: &State) -> Self {
        Self(state.nodes().len())
    }

    fn for_each_node(self, micros: u64) -> Duration {
        Duration::from_micros(micros * self.0 as u64)
    }

    /// The longest that the leader holds a heartbeat or a watch, for lack of news.
    pub fn hold(self) -> Duration {
        Duration::from_millis(Heartbeat::gap_ms(self.0))
    }

    /// A node that has been silent for so long is late.
    pub fn doubt_after(self) -> Duration {
        2 * self.hold()
    }

    /// News for all nodes is held back by this.
    pub fn news_gap(self) -> Duration {
        self.for_each_node(2_000)
    }

    /// A plan goes over all groups.
    pub fn plan_gap(self) -> Duration {
        self.hold() / 2
    }

    /// The next address is tried as well, once the last has been silent for so long. That is a handshake,
    /// and when the leader is merely busy, all nodes come to it at once.
    pub fn hedge(self) -> Duration {
        self.for_each_node(2_000).max(Self::LEAST_HEDGE)
    }

    /// The least time between two proposals, and likewise between two reads that ask the voters.
    /// Timers count milliseconds, so in a small cluster it is none.
    pub fn round_gap(self) -> Duration {
        Duration::from_millis(self.0 as u64 / 16)
    }

    /// The pause after a proposal that has `woken` so many nodes, each of which now gets its orders and asks again.
    pub fn rest(self, woken: usize) -> Duration {
        let each = self.round_gap().min(Duration::from_millis(64)) / 64;
        (self.round_gap() + each * woken as u32).min(Duration::from_secs(1))
    }
}
