//! Rewrites, diffs, IDs, compatibility, merge and fold.
//!
//! Gates are spent like coins: a [`Diff`] places a [`Rewrite`], which consumes gates that earlier
//! diffs made and makes new ones. Nothing here does I/O.

mod canonical;
mod depth;
mod diff;
mod fold;
mod fuse;
pub mod graph;
mod id;
mod replay;
mod rewrite;
mod selection;
pub mod spare;
mod tile;

pub use depth::{DepthBound, Margin, Timing};
pub use diff::{Diff, MAX_PLACEHOLDERS, Placed};
pub use fold::{Adapted, Win, adapt, fold, fold_steps, fold_whole};
pub use fuse::Fuser;
pub use id::{DiffId, GateId, RewriteId, RootHasher, SelectionId, content_hash, root_id};
pub use replay::ReplayError;
pub use rewrite::{
    MAX_REWRITE_GATES, MAX_REWRITE_STEPS, MAX_REWRITE_WIRES, Rewrite, RewriteError, Step,
    USUAL_REWRITE_GATES,
};
pub use selection::{MAX_SELECTION_DIFFS, Rank, Selection};
pub use tile::{Snapshot, Tile};
