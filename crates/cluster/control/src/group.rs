//! Where a group lives.

use std::collections::BTreeMap;

use regraft_store::{GroupId, Seat, quorum};
use serde::{Deserialize, Serialize};

use crate::command::Fence;
use crate::ids::{JobKey, NodeId};

/// A group that is to be placed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewGroup {
    /// The hash of its root.
    pub id: GroupId,
    /// It is deleted with this job.
    pub job: JobKey,
    /// For people.
    pub name: String,
    /// What it will hold.
    pub purpose: Purpose,
    /// What one replica takes: in memory while it is searched, and else on disk.
    pub bytes: u64,
}

/// Why a group is placed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// For inputs and results.
    Files,
    /// For a region, by its circuit's owner.
    Region(Fence),
    /// For a circuit with no owner, whose diffs a user saves.
    Bare,
}

/// What a group holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    /// Blobs and notes, with no root.
    Files,
    /// A region of the circuit that has this place in the job.
    Region(u32),
    /// A circuit with no owner.
    Bare,
}

/// The node in one seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    /// The node.
    pub node: NodeId,
    /// Rises whenever the seat goes to another data folder. Peers ignore lower ones.
    pub generation: u32,
    /// Since when it is known to lack saved records, if it does.
    pub behind_since_ms: Option<u64>,
    /// The order of its latest [report](crate::Command::Report).
    pub reported: (u64, u64),
    /// Whether a [succession](crate::Command::Succeed) gave it this generation.
    pub succeeds: bool,
}

/// What a group is good for.
///
/// ```text
/// Placed ──▶ InUse ──▶ Retired
///    ├─────▶ Abandoned
///    └─────▶ Unlisted
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// Nothing refers to it yet.
    Placed,
    /// It is a current region, or holds an input or a result.
    InUse,
    /// Its search is over, or for files its job. It is kept whole, but needs no memory.
    Retired,
    /// Its owner went before a round listed it, so nothing was ever searched in it.
    Abandoned,
    /// A recovery may have lost the round that listed it, so it may hold saved diffs, or not even its root. Nodes
    /// keep it as one that is retired.
    Unlisted,
}

/// A group. No node is in `seats` and `former` more than once, and `seats` is empty just when it is
/// abandoned.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    /// As in [`NewGroup`].
    pub job: JobKey,
    /// As in [`NewGroup`].
    pub name: String,
    /// What it holds.
    pub kind: Kind,
    /// As in [`NewGroup`].
    pub bytes: u64,
    /// What it is good for.
    pub stage: Stage,
    /// Its replicas.
    pub seats: Vec<Holder>,
    /// Nodes that have yet to merge their log, with the count of proposals when each lost its seat. Each
    /// may hold a last copy.
    pub former: BTreeMap<NodeId, u64>,
    /// The seats that its latest [successor](crate::Command::Succeed) began from.
    pub survivors: Vec<Seat>,
    /// The holders that a successor went on without, until each one's log is merged or gone for good. Any
    /// of them may alone have a saved record, since the others' disks may have gone back.
    pub unheard: Vec<NodeId>,
    /// Whether it was imported from disks of which most may have lacked a saved record. That doubt stays.
    pub is_partial: bool,
    /// The count of proposals at its last change.
    pub(crate) changed: u64,
}

impl Group {
    /// Whether it has memory set aside on its nodes.
    pub fn is_searched(&self) -> bool {
        self.kind != Kind::Files && matches!(self.stage, Stage::Placed | Stage::InUse)
    }

    /// See [`Seating::may_lack_saved`](crate::Seating::may_lack_saved).
    pub(crate) fn may_lack_saved(&self) -> bool {
        self.is_partial || !self.unheard.is_empty()
    }

    /// Whether it is kept on five machines.
    pub(crate) fn is_kept_whole(&self) -> bool {
        self.stage != Stage::Abandoned
    }

    /// Makes all of its holders former ones, at this count of `proposals`.
    pub(crate) fn vacate(&mut self, proposals: u64) {
        self.former
            .extend(self.seats.drain(..).map(|seat| (seat.node, proposals)));
    }

    /// Notes that the log of `node` has been merged, or else is gone for good.
    pub(crate) fn account_for(&mut self, node: NodeId) {
        self.unheard.retain(|&it| it != node);
    }

    /// The nodes in its seats, in order.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.seats.iter().map(|seat| seat.node)
    }

    /// All that have its log: in a seat, or from one.
    pub(crate) fn log_holders(&self) -> impl Iterator<Item = NodeId> {
        self.nodes().chain(self.former.keys().copied())
    }

    /// How many caught-up peers an empty disk copies from.
    pub(crate) fn peers_needed(&self) -> usize {
        let size = self.seats.len();
        quorum(size).min(size.saturating_sub(1)).max(1)
    }
}
