//! Readings of this process's memory.

use crate::simulator;

/// What it has resident, if the system tells.
pub fn resident_bytes() -> Option<u64> {
    match simulator::current() {
        Some(simulator) => Some(simulator.resident_bytes()),
        None => Some(memory_stats::memory_stats()?.physical_mem as u64),
    }
}

/// What it may have resident, which on a real machine is what `measure` finds.
pub fn limit_bytes(measure: impl FnOnce() -> u64) -> u64 {
    simulator::current().map_or_else(measure, |it| it.limit_bytes())
}
