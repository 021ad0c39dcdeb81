//! Real node processes on real sockets, seen as a user sees them.

mod durability;
mod extraction;
mod faults;
mod freshness;
mod harness;
mod jobs;
mod operations;
mod operator;
mod power;
mod region_faults;
mod regions;
mod scheduling;
mod store;
mod unsearched;
