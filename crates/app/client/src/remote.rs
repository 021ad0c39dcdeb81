//! Jobs on a cluster. The cluster owns each and finishes it, so this client holds no circuit for longer
//! than it takes to check its result, and may leave at any time.
//!
//! ```text
//! submit     inputs ──▶ groups of files ──▶ control gives each an owner
//! wait                                      control ──▶ news, until every circuit has finished
//! fetch      groups of files ──▶ check ──▶ the output folder
//! optimize   all three, for each circuit in its own time
//! ```

mod best;
mod check;
mod collector;
mod control;
mod earlier;
mod export;
mod faults;
mod fetch;
mod follow;
mod gate_count;
mod groups;
mod inquest;
mod optimize;
mod report;
mod shown;
mod status;
mod submit;
mod survey;
#[cfg(test)]
mod tests;

pub use best::{BestReader, Named, Reading, RoundReading, own_group};
pub use control::{delete, job, jobs, stop, undelete, wait};
pub use export::{Exported, export};
pub use faults::add_faults;
pub use fetch::{JobFiles, fetch};
pub(crate) use gate_count::GateCount;
pub use optimize::optimize;
pub use status::{CircuitCounts, CircuitState, CircuitStatus, JobState, JobStatus};
pub use submit::{Batch, JobTerms, Submitted, submit};
