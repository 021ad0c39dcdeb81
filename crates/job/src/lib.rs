//! A job: its client, extractors, workers and scheduling.
//!
//! A client ([`optimize`]) saves each circuit in the store and announces it. On every node,
//! [`serve`] runs a [`Steward`] beside each replica and a worker on each core. Workers lease tiles
//! from stewards and save the diffs that they find, stewards turn saved diffs into selections, and
//! the client's [`Follower`] checks those and writes the result.

mod announcement;
mod blocking;
mod client;
mod clock;
mod cpu;
#[cfg(test)]
mod crowd;
mod files;
mod follower;
mod learned;
mod link;
mod pace;
mod panics;
pub mod protocol;
pub mod regions;
pub mod report;
mod service;
mod steward;
mod stewards;
mod stored_frame;
mod worker;

pub use client::{CouplingChoice, Limit, Options, Place, Standing, fetch, fetch_circuit, optimize};
pub use follower::Follower;
pub use service::{Serving, serve};
pub use steward::{Lender, News, Reading, Reply, Steward, Ticket};
