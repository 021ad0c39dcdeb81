//! Opens the clusters and jobs of releases up to 0.3.0, which had a catalogue in the place of control.
//!
//! ```text
//! each node's old folder ──▶ the founder ──▶ control's first state: jobs, seats, and a lineage for each circuit
//!                                                                                       │
//! the old groups, as they are ──▶ fetch: reads their bests, and checks the way to the cheapest ◀──┘
//! ```
//!
//! The import writes nothing but that first state, which a cluster has whole or not at all. So it can be
//! killed at any moment. A folder that comes later has control adopt what it brings. No other crate knows of catalogues, rival rounds or spares.

mod catalogue;
mod circuit;
mod deletions;
mod first_state;
mod folder;
#[doc(hidden)]
pub mod fuzzing;
mod input;
mod job_files;
mod late;
mod lineage;
mod record;
mod stored_frame;
mod testimony;
mod upgrade;

pub use circuit::{ImportedCircuit, Way};
pub use job_files::{Source, needs_its_files};
pub use upgrade::Upgrade;
