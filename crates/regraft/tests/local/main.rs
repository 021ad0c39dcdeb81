//! The commands that need no cluster, run as a user runs them.

mod batches;
mod circuits;
mod harness;
mod large_angles;
mod limits;
mod properties;
mod regions;
mod reports;
mod results;
mod rules;
mod shell;
mod starvation;
mod verify;
