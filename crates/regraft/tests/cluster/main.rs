//! Real node processes on real sockets, seen as a user sees them.

mod faults;
mod harness;
mod jobs;
mod operations;
mod regions;
mod store;
mod unsearched;
