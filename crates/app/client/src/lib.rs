//! The client of a job: it reads the inputs, saves them, follows the results and writes them out.

#![cfg_attr(test, allow(clippy::disallowed_methods, clippy::disallowed_types))]

mod deadline;
mod destination;
mod earlier;
mod headroom;
mod huge;
mod in_the_way;
mod inputs;
mod intake;
mod journal;
pub mod manifest;
mod memory;
mod optimize;
mod options;
mod outcome;
mod own_reports;
mod planner;
mod publishing;
mod readers;
pub mod remote;
mod resources;
mod seal;
mod source;
mod sources;
mod stamp;
mod standing;
mod subject;
mod uncarried;

// Only a run in one process has these, and that is never simulated.
#[allow(clippy::disallowed_methods, clippy::disallowed_types)]
mod checkpoints;
#[allow(clippy::disallowed_methods, clippy::disallowed_types)]
mod early_finish;
#[allow(clippy::disallowed_methods, clippy::disallowed_types)]
mod lockstep;
#[allow(clippy::disallowed_methods, clippy::disallowed_types)]
mod session;
#[allow(clippy::disallowed_methods, clippy::disallowed_types)]
mod timed;
#[allow(clippy::disallowed_methods, clippy::disallowed_types)]
mod timetable;

pub use inputs::compressed::{bytes_of, text_bytes};
pub use inputs::{files_under, result_names};
pub use journal::Salvage;
pub use optimize::{link_folders, optimize};
pub use options::Options;
pub use regraft_owner::{CouplingChoice, LayoutChoice, Limit, MaxDepth, Recipe, Syndromes};
pub use regraft_upgrade::needs_its_files;
pub use remote::JobFiles;
pub use standing::Standing;
