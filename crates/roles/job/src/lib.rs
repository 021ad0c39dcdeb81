//! What the roles of a job agree on: its stored files, its pace, and the calls between them.
//!
//! An owner saves each circuit's regions in the store. Workers lease tiles from stewards and
//! save the diffs that they find, stewards turn saved diffs into selections, and a [`Follower`]
//! checks those. Each role has a crate of its own.

#![cfg_attr(test, allow(clippy::disallowed_methods, clippy::disallowed_types))]

pub mod builtin;
pub mod cpu;
mod follower;
pub mod learned;
pub mod link;
pub mod pace;
pub mod panics;
pub mod patience;
mod plan;
pub mod protocol;
pub mod stored;

pub use follower::{CheckedPage, Follower};
pub use plan::{BYTES_PER_GATE, Demand, Plan};
