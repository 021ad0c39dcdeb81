//! Clocks. Tokio's monotonic clock and timers are simulated as they are.

use std::time::SystemTime;

pub use tokio::time::Instant;

use crate::simulator;

/// The time of day. Machines need not agree on it.
pub fn wall_clock() -> SystemTime {
    simulator::current().map_or_else(SystemTime::now, |it| it.wall_clock())
}
