//! What a node can say of itself and of the voters.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Peer;

/// What a node is doing.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// It has no log, and no voter has called it.
    Empty,
    /// It has not yet heard enough voters to trust its disk.
    #[default]
    Waiting,
    /// Its folder is from another history than the voters'. It must be moved away.
    Foreign,
    /// It copies the log, and has no vote.
    Learner,
    /// It is a voter that does not lead.
    Follower,
    /// It leads, and a majority has lately answered it.
    Leader,
    /// It is no longer a member, so its state only grows older.
    Retired,
    /// It has stopped, for this reason.
    Stopped(String),
}

/// One node's picture of the cluster. It does not change with each command.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// What the node is doing.
    pub role: Role,
    /// Who leads, if the node has lately heard from a leader.
    pub leader: Option<Peer>,
    /// It rises with each election.
    pub term: u64,
    /// The voters. During a change, the old and the new.
    pub voters: Vec<Peer>,
    /// The members that have no vote.
    pub learners: Vec<Peer>,
    /// While there is no leader, the voters that are silent or foreign or have lost their disks.
    pub missing: Vec<Peer>,
}

/// What the leader knows of another member.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Follower {
    /// The member.
    pub peer: Peer,
    /// How long ago it last answered. `None` if it has never answered this leader.
    pub silent_for: Option<Duration>,
    /// How many entries of the log it has not acknowledged.
    pub lag: u64,
    /// How many it has.
    pub acknowledged: u64,
    /// It changes with each part of a copy of the log that the member gets, none of which it can acknowledge yet.
    pub copied: u64,
}
