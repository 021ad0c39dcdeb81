//! A whole cluster under faults, which one seed replays.
//!
//! Each node runs what `regraft node` runs, on a machine of `regraft_simulator`.
//!
//! ```text
//!  faults ──▶ nodes ◀── user      submits, follows, stops, fetches and deletes jobs
//!               ▲   ◀── writer    saves diffs of its own
//!               │   ◀── operator  drains and removes nodes
//!               │   ◀── auditor   reads single replicas, the best and the list of jobs
//!               │         │
//!               └─▶ history ◀┘    all that anyone was told; it fails on the first broken promise
//! ```
//!
//! A run has three phases: the cluster starts, faults strike while jobs run, and then all faults end and
//! everything must settle. A new kind of client is a module like `user`, a new fault a variant of
//! [`Fault`], and a new promise a method of the history.

mod admission;
mod auditor;
mod completeness;
mod copies;
mod faults;
mod history;
mod losses;
mod node;
mod operator;
mod run;
mod scenario;
mod searching;
mod settling;
mod shared;
mod user;
mod voters;
mod workload;
mod writer;

pub use faults::Fault;
pub use run::{Outcome, simulate, simulate_many};
pub use scenario::Scenario;
pub use shared::Tally;
pub use workload::diffs_for;
