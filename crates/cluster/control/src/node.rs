//! A member of the cluster.

use serde::{Deserialize, Serialize};

use crate::ids::FolderId;

/// What a node says of itself when it joins.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    /// No two members share one.
    pub name: String,
    /// `HOST:PORT`.
    pub address: String,
    /// Two nodes share this just when they share a machine.
    pub machine: String,
    /// The machines that may all be lost at once. Those without one count as one more zone.
    pub zone: Option<String>,
    /// Its data folder.
    pub folder: FolderId,
    /// The memory that its replicas and owners may have together.
    pub memory_bytes: u64,
    /// Whether it takes seats.
    pub stores: bool,
    /// Its search threads.
    pub threads: u32,
}

impl Profile {
    pub(crate) fn host(&self) -> &str {
        let host = self.address.rsplit_once(':').unwrap_or_default().0;
        host.trim_matches(['[', ']']).trim_end_matches('.')
    }

    /// Whether its machine is known by more than its host.
    pub(crate) fn names_machine(&self) -> bool {
        !self.machine.eq_ignore_ascii_case(self.host())
    }
}

/// What the leader last made of a node's heartbeats. No safety rests on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    /// It answers.
    Up,
    /// It answers, but its disk or memory can take no new seat.
    Full,
    /// It is silent.
    Down {
        /// When it was last heard, or the leader began to listen.
        since_ms: u64,
    },
}

/// A member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    /// From its latest start.
    pub profile: Profile,
    /// Whether it answers.
    pub condition: Condition,
    /// Whether it is handing all that it has to others.
    pub is_draining: bool,
    /// Whether it has been removed, and is listed only for the seats that no other could take. It counts as down and draining.
    pub is_removed: bool,
    /// How often it has joined.
    pub starts: u64,
    /// The count of proposals when it last got something new to do.
    pub(crate) changed: u64,
}

impl Node {
    /// Whether it answers.
    pub fn is_up(&self) -> bool {
        !matches!(self.condition, Condition::Down { .. })
    }

    /// Whether it has been silent for `span_ms` at `now_ms`.
    pub fn has_been_down(&self, span_ms: u64, now_ms: u64) -> bool {
        matches!(self.condition, Condition::Down { since_ms } if now_ms.saturating_sub(since_ms) >= span_ms)
    }

    /// Whether it may keep the seats that it has.
    pub(crate) fn keeps_seats(&self) -> bool {
        self.profile.stores && !self.is_draining
    }

    /// Whether it may be given one more.
    pub fn takes_seats(&self) -> bool {
        self.keeps_seats() && self.condition == Condition::Up
    }

    /// Whether workers run on it.
    pub(crate) fn searches(&self) -> bool {
        self.profile.threads > 0 && self.is_up() && !self.is_draining
    }

    /// Whether it may be given a circuit to own.
    pub(crate) fn takes_circuits(&self) -> bool {
        !self.is_draining && self.condition == Condition::Up
    }
}
