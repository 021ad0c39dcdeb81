//! What keeps a node from working though it sends heartbeats, and what keeps a circuit from going on.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// A part of a node that has not done a small task in time for some seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each has its message")]
pub enum Stall {
    #[error("its disk has stalled, or is very slow")]
    Disk,
    #[error("it gets hardly any processor time")]
    Processor,
}

/// What a node has tried for some seconds, in vain. It says so in each heartbeat.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hindrances {
    /// Which part of itself.
    pub stall: Option<Stall>,
    /// The nodes that it has called.
    pub unreached: BTreeSet<String>,
}

/// What a node says of its cores in each heartbeat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// How many its owners use, or 0 before its first orders.
    pub cores: u32,
    /// For how long its work waits for one.
    pub lag_ms: u64,
}

/// Why a running circuit does not go on. The leader knows of no node that could do better.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each has its message")]
pub enum Holdup {
    #[error("no node that is up has {} MiB to spare for its owner", .0.div_ceil(1 << 20))]
    NoRoom(u64),
    #[error("no node can own it, since all are down, full or leaving")]
    NoNode,
    #[error("its owner {0} has stalled: {1}")]
    Stalled(String, Stall),
    #[error("its owner {0} cannot reach {names}", names = .1.join(", "))]
    CutOff(String, Vec<String>),
    #[error("it needs replicas on {}, which are down or catching up", .0.join(", "))]
    NoReplicas(Vec<String>),
    #[error("it waits for {}, which are away and may alone have a part of it", .0.join(", "))]
    Absent(Vec<String>),
    #[error("it would not fit in memory: it waits for a node with {} MiB to spare", .0.div_ceil(1 << 20))]
    TooLarge(u64),
    #[error("{0} has given it back: {1}")]
    Declined(String, String),
    #[error("too few nodes have {} MiB to spare for its replicas", .0.div_ceil(1 << 20))]
    NoRoomForReplicas(u64),
    #[error("the nodes do not have {} MiB to spare for its rule library", .0.div_ceil(1 << 20))]
    NoRoomForLibrary(u64),
}

impl Holdup {
    /// Whether memory that other circuits give back may end it.
    pub fn is_lack_of_room(&self) -> bool {
        matches!(
            self,
            Self::NoRoom(_) | Self::NoRoomForReplicas(_) | Self::NoRoomForLibrary(_)
        )
    }
}
