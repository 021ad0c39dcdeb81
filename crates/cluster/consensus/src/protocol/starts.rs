//! The order of one node's starts, by which what it said before the latest is known to be void.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{LogId, Members, NodeId, Vote};

/// One passage of one node through the gate. A later one is greater.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Start {
    /// The latest start, up to this one, whose disk was not known to be [intact](super::Survey::is_intact).
    /// So no number of restarts on one disk outranks a later start on another.
    pub origin: Origin,
    /// No earlier than the membership whose voters were told of it. Later voters may never hear of it,
    /// so a count alone could run backwards.
    pub since: LogId,
    /// More than in any start that those voters knew of.
    pub count: u64,
    /// The [`Report::process`](super::Report::process) that chose it.
    pub process: u64,
}

/// The other three fields of a [`Start`].
pub type Origin = (LogId, u64, u64);

impl Start {
    /// One that is its own origin.
    pub fn new(since: LogId, count: u64, process: u64) -> Self {
        Self {
            origin: (since, count, process),
            since,
            count,
            process,
        }
    }

    /// Whether it has taken over an earlier one's origin.
    pub fn is_resumed(self) -> bool {
        self != Self::new(self.since, self.count, self.process)
    }
}

/// The latest known start of each node.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Starts(BTreeMap<NodeId, Start>);

impl Starts {
    /// That of `node`.
    pub fn of(&self, node: NodeId) -> Option<Start> {
        self.0.get(&node).copied()
    }

    /// Those that a log with `members` must name in an answer under `vote`.
    ///
    /// A node becomes a voter only once the entry that made it a member is committed. So a leader needs
    /// no others, and its heartbeats do not grow with each voter that has ever been replaced.
    pub fn for_answer(&self, vote: Vote, members: &Members) -> Self {
        self.iter()
            .filter(|&(node, _)| !vote.is_elected || members.contains(node))
            .collect()
    }

    /// All, in the order of their nodes.
    pub fn iter(&self) -> impl Iterator<Item = (NodeId, Start)> {
        self.0.iter().map(|(&node, &start)| (node, start))
    }
}

impl Extend<(NodeId, Start)> for Starts {
    fn extend<I: IntoIterator<Item = (NodeId, Start)>>(&mut self, starts: I) {
        for (node, start) in starts {
            let known = self.0.entry(node).or_default();
            *known = start.max(*known);
        }
    }
}

impl FromIterator<(NodeId, Start)> for Starts {
    fn from_iter<I: IntoIterator<Item = (NodeId, Start)>>(starts: I) -> Self {
        let mut latest = Self::default();
        latest.extend(starts);
        latest
    }
}
