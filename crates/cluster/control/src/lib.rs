//! Control decides the five things on which a whole cluster must agree: who is a member, where a group
//! lives, which round is current, whether a job exists, and what its result is.
//!
//! ```text
//! clients, owners, nodes ── commands ──┐
//!                                      ▼
//! heartbeats ──▶ Planner ── commands ──▶ the log ──▶ State::apply ──▶ Assignment, for each node
//!                   ▲                                     │
//!                   └─────────────── reads ───────────────┘
//! ```
//!
//! Nothing here has a clock, a socket or a random number, and nothing holds a gate or a diff.
//! [`State::apply`] only checks and records. Every choice, such as a group's nodes, is made on the
//! leader and spelt out in its command, so a later release may choose otherwise and still replay the log.

mod absence;
mod adoption;
mod apply;
mod assignment;
mod board;
mod command;
mod deletion;
mod earlier;
mod floor;
mod given;
mod group;
mod health;
mod ids;
mod import;
mod index;
mod job;
mod legacy;
mod need;
mod node;
mod placement;
mod planner;
mod progress;
mod shortage;
mod state;
mod tables;
mod views;

pub use absence::Absence;
pub use adoption::{Adoption, FoundGroup};
pub use apply::check_names;
pub use assignment::{Assignment, Duty, Holding, Ownership};
pub use board::{Board, Opening, Posting, Postings, WARDENS};
pub use command::{Applied, Command, Conclusion, Fence, Outcome, Proposal, Refusal};
pub use deletion::{Deletion, EarlyPurge, Fate, JobFence, JobRegister, RETENTION_MS};
pub use earlier::{CatalogueSeat, Earlier};
pub use group::{Group, Holder, Kind, NewGroup, Purpose, Stage};
pub use health::Health;
pub use ids::{CircuitId, ClusterEpoch, FolderId, JobKey, NodeId, Version};
pub use import::ImportedGroup;
pub use job::{
    Best, Circuit, Ending, Input, Job, NewPiece, Pick, Region, Round, Split, Stored, Submission,
    Terms, Timing,
};
pub use legacy::EarlyEnd;
pub use need::{OwnLibrary, UnplacedRound};
pub use node::{Condition, Node, Profile};
pub use placement::Placer;
pub use planner::{
    Heartbeat, Planner, Progress, wanted_voters, wanted_voters_avoiding, zone_with_most_voters,
};
pub use progress::{Hindrances, Holdup, Load, Stall};
pub use state::State;
pub use tables::Settings;
pub use views::{Brief, JobNews, JobSummary, Seated, Seating};
