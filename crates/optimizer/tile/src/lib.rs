//! A worker's own copy of one tile: its draft, the wins that are placed there, and their way out as diffs.
//!
//! Every method of search builds on this. It knows none of them.

#![allow(missing_docs, reason = "only the search uses it")]

pub mod backlog;
pub mod budget;
pub mod derivation;
pub mod draft;
pub mod faces;
pub mod fixture;
pub mod fused;
pub mod index;
pub mod instances;
pub mod order;
pub mod recorder;
pub mod reuse;
mod rotations;
pub mod shape;
mod sites;
mod sums;
pub mod unproved;
pub mod window;
