//! Runs control on the replicated log, and reaches its leader.
//!
//! ```text
//!  any process         every node
//!  Link ── requests ──▶ Controller ──▶ the leader's loop ──▶ Consensus ──▶ State
//!    ▲                                 places, plans, proposes
//!  Member (a node's heartbeats)
//! ```
//!
//! Every node starts a [`Controller`], and any may be made a voter. Only the leader's answers requests.

mod answers;
mod blackout;
mod clock;
mod controller;
mod events;
mod leader;
mod link;
mod link_tests;
mod log;
mod machine;
mod member;
mod message;
mod pace;
mod promises;
mod search;
mod stalls;
mod term;
mod timekeeping;

pub use controller::Controller;
pub use link::Link;
pub use machine::{peer_of, split_contact};
pub use member::{Member, Reporter};
pub use message::{
    Activity, Answer, Beat, Error, Orders, Overview, Position, Recency, Reply, Request,
};
