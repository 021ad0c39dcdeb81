//! What a worker does with a tile: a linear first pass, reuse of known rewrites, and annealed
//! windows.
//!
//! A process keeps one [`Memory`] for each library, and each thread a [`Searcher`]. The searcher
//! opens a tile as a [`TileSearch`], whose every run returns a [`Harvest`] of diffs. Nothing here
//! does I/O, and no gate is known by name.

mod backlog;
mod budget;
mod derivation;
mod draft;
mod effort;
mod faces;
mod first_pass;
#[cfg(test)]
mod fixture;
mod fused;
mod index;
mod instances;
mod memory;
mod order;
mod periods;
mod prover;
mod recorder;
mod repetition;
mod reuse;
mod rotations;
mod routing;
mod search;
mod shape;
mod sites;
mod stages;
mod sums;
mod unswap;
mod window;

pub use budget::{Budget, Deadline, room_for_wins};
pub use effort::Effort;
pub use memory::Memory;
pub use repetition::repeats;
pub use search::{Harvest, Searcher, TileSearch};
pub use stages::{StageWork, Stages};
