//! `regraft optimize` without a cluster, run as a user runs it.

mod batches;
mod circuits;
mod harness;
mod properties;
