//! A replicated log that survives old, empty and foreign disks.
//!
//! Each node starts a [`Consensus`] with a disk and a [`Transport`]. A few nodes are *voters*: they
//! agree on an order of commands by Raft, and each applies them to its own [`StateMachine`]. The others
//! sleep until a leader calls them.
//!
//! ```text
//!              a voter calls           enough voters are heard
//!    Empty ─────────────────▶ Waiting ─────────────────────────▶ Learner ⇄ Follower ⇄ Leader
//!                              ▲   │                                ▼
//!           any other start ───┘   └──▶ Foreign                  Retired
//! ```
//!
//! Raft trusts each disk to remember. This crate does not:
//!
//! - No confirmed command is lost while at most two voters' disks are wiped, damaged or rolled back at
//!   a time (one, with two or three voters). A disk counts until its node has caught up.
//! - A majority goes on through restarts of their processes. After a restart of its machine, a disk may be old.
//! - An empty disk founds no cluster. Only [`Consensus::found`] does.
//! - A folder from another history is refused, and nothing is written to it.
//!
//! The decisions behind these are the pure functions of [`protocol`].

mod error;
pub mod fuzzing;
mod handle;
mod machine;
mod message;
mod node;
pub mod planted;
pub mod protocol;
mod raft;
mod status;
mod storage;
mod transport;

pub use error::Error;
pub use handle::{Config, Consensus, MAX_COMMAND_BYTES};
pub use machine::{Stamp, StateMachine, View};
pub use protocol::{NodeId, voter_count};
pub use status::{Follower, Role, Status};
pub use transport::{Peer, Transport};
