//! A whole cluster under faults, which one seed replays.
//!
//! Each node runs what `regraft node` runs, on a machine of `regraft_simulator`.
//!
//! ```text
//!  faults ──▶ nodes ◀── user      submits circuits, saves diffs, takes results, deletes jobs
//!               ▲  ◀── auditor   reads single replicas, the best and the catalogue
//!               │         │
//!               └─▶ history ◀┘    all that anyone was told; it fails on the first broken promise
//! ```
//!
//! A run has three phases: the cluster starts, faults strike while jobs run, and then all faults end and
//! everything must settle. A new kind of client is a module like `user`, a new fault a variant of
//! [`Fault`], and a new promise a method of the history.

mod admission;
mod auditor;
mod faults;
mod history;
mod node;
mod receipts;
mod run;
mod scenario;
mod searching;
mod settling;
mod shared;
mod user;
mod workload;

pub use faults::Fault;
pub use run::{Outcome, simulate, simulate_many};
pub use scenario::Scenario;
pub use shared::Tally;
