//! What a worker does with a tile: a linear first pass, reuse of known rewrites, and annealed
//! windows.
//!
//! A process keeps one [`Memory`] for each library, and each thread a [`Searcher`]. The searcher
//! opens a tile as a [`TileSearch`], whose every run returns a [`Harvest`] of diffs. Nothing here
//! does I/O, and no gate is known by name.

mod effort;
mod memory;
mod periods;
mod repetition;
mod routing;
mod search;
mod stages;

pub use effort::Effort;
pub use memory::Memory;
pub use regraft_tile::budget::{Budget, Deadline, room_for_wins};
pub use repetition::repeats;
pub use search::{Harvest, Searcher, TileSearch};
pub use stages::{StageWork, Stages};

/// KNOB
pub fn knob(name: &str, usual: f64) -> f64 {
    static ALL: std::sync::LazyLock<Vec<(String, f64)>> = std::sync::LazyLock::new(|| std::env::vars().filter_map(|(k, v)| Some((k.strip_prefix("K_")?.to_string(), v.parse().ok()?))).collect());
    ALL.iter().find(|it| it.0 == name).map_or(usual, |it| it.1)
}
