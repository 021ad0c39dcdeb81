//! The names of nodes, elections and entries.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A node. It may keep its ID when it loses its disk, but two nodes must not run under one.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct NodeId(pub u64);

/// Raft's term, made unique: two histories that both reach term 7 draw different nonces for it.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Term {
    /// It rises with each election.
    pub number: u64,
    /// Drawn at random by the candidate.
    pub nonce: u64,
}

/// One node's bid for the lead, and its time as leader if it wins. No two histories share a new one.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Epoch {
    /// When.
    pub term: Term,
    /// Who.
    pub leader: NodeId,
}

/// A promise to follow no earlier epoch. A node's vote only rises.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Vote {
    /// The epoch voted for.
    pub epoch: Epoch,
    /// Whether it is known to have won.
    pub is_elected: bool,
}

/// An entry. Two logs that hold it, from whatever history, are equal up to it.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LogId {
    /// The epoch in which it was made.
    pub epoch: Epoch,
    /// Its place. Entry 0 founds the cluster.
    pub index: u64,
}

impl LogId {
    /// The length of the log that ends with `last`.
    pub fn length(last: Option<Self>) -> u64 {
        last.map_or(0, |last| last.index.saturating_add(1))
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Display for Term {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:016x}", self.number, self.nonce)
    }
}
