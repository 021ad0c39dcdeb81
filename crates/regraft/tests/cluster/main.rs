//! Real node processes on real sockets, seen as a user sees them.

mod absences;
mod bodies;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod carrying;
mod clocks;
mod compressed;
mod devices;
mod durability;
mod earlier_jobs;
mod extraction;
mod faults;
mod freshness;
mod harness;
mod jobs;
mod layouts;
mod operations;
mod operator;
mod order;
mod pieces;
mod power;
mod region_faults;
mod regions;
mod reports;
mod scheduling;
mod slow_links;
mod store;
mod unsearched;
mod upgrade;
mod ways_out;
mod zeros;
