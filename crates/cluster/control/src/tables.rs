//! What a snapshot stores. All else is derived from it.

use std::collections::{BTreeMap, BTreeSet};

use regraft_store::{GroupId, MAX_REPLICAS};
use serde::{Deserialize, Serialize};

use crate::deletion::{Deleted, EarlyPurge};
use crate::group::Group;
use crate::ids::{CircuitId, ClusterEpoch, JobKey, NodeId, Version};
use crate::job::{Circuit, Job};
use crate::node::Node;

/// No group or owner is larger, so no sum of sizes overflows.
pub(crate) const MAX_BYTES: u64 = 1 << 40;

/// In place of the count of starts of a worker that has gone. It may come back at any time.
pub(crate) const FORGOTTEN: u64 = 0;

/// What is chosen when a cluster is made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// How long a node is silent before its seats go to others.
    pub repair_after_ms: u64,
    /// Whether a cluster of fewer than three storing machines takes groups.
    pub allows_few_hosts: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tables {
    pub settings: Settings,
    pub version: Version,
    pub now_ms: u64,
    /// How many nodes have ever joined.
    pub joined: u64,
    /// How many jobs each epoch of this history has had.
    pub submitted: BTreeMap<ClusterEpoch, u64>,
    /// The count of proposals when a job was last submitted, hidden, undeleted or purged.
    pub jobs_changed: u64,
    /// Likewise when an open region, or the nodes that search, last changed.
    pub search_changed: u64,
    pub nodes: BTreeMap<NodeId, Node>,
    /// The names of the latest nodes that were removed or [`FORGOTTEN`], and have not joined since, with their counts of starts.
    pub departed: Vec<(String, u64)>,
    /// The jobs that control has heard of from their holders, each with the count for its
    /// [fence](crate::JobFence) after its last purge.
    pub found: BTreeMap<JobKey, u32>,
    /// A hash of the ID of each of the latest jobs that were purged.
    pub purged_ids: Vec<[u8; 16]>,
    pub early_purges: Vec<EarlyPurge>,
    pub deleted: BTreeMap<JobKey, Deleted>,
    /// Those of them that are hidden, and that control has not forgotten.
    pub hidden_jobs: BTreeMap<JobKey, Job>,
    pub groups: BTreeMap<GroupId, Group>,
    pub jobs: BTreeMap<JobKey, Job>,
    pub earlier: crate::earlier::Remains,
    /// Stored after the rest, which is laid out as in 0.4.0.
    #[serde(skip)]
    pub additions: Additions,
}

/// What a snapshot of 0.4.0 lacks. Such a snapshot stands for the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Additions {
    /// For each hidden job, its holders that lack the room for it.
    pub shortages: BTreeMap<JobKey, BTreeMap<NodeId, crate::shortage::Shortage>>,
    pub absences: crate::absence::Absences,
    pub legacies: crate::legacy::Legacies,
    pub needs: crate::need::Needs,
}

impl Tables {
    pub fn circuits(&self) -> impl Iterator<Item = (CircuitId, &Circuit)> {
        self.jobs.iter().flat_map(|(&job, it)| {
            (0..)
                .map(move |place| CircuitId { job, place })
                .zip(&it.circuits)
        })
    }

    /// Whether all that they refer to exists, as it does after any commands.
    pub fn are_consistent(&self) -> bool {
        self.groups.values().all(|it| self.is_consistent_group(it))
            && self
                .circuits()
                .all(|(_, it)| self.is_consistent_circuit(it))
            && self.hidden_jobs.iter().all(|(key, job)| {
                let is_unowned =
                    |it: &Circuit| it.owner.is_none() && self.is_consistent_circuit(it);
                self.deleted.get(key).is_some_and(|it| it.is_hidden)
                    && job.circuits.iter().all(is_unowned)
            })
            && (self.deleted.iter()).all(|(key, it)| !it.is_hidden || !self.jobs.contains_key(key))
    }

    fn is_consistent_group(&self, group: &Group) -> bool {
        let holders = BTreeSet::from_iter(group.log_holders());
        holders.len() == group.seats.len() + group.former.len()
            && holders.iter().all(|node| self.nodes.contains_key(node))
            && group.seats.len() <= MAX_REPLICAS
            && group.seats.is_empty() != group.is_kept_whole()
            && group.survivors.iter().all(|it| it.index() < MAX_REPLICAS)
            && group.bytes <= MAX_BYTES
            && (self.jobs.contains_key(&group.job) || self.hidden_jobs.contains_key(&group.job))
    }

    fn is_consistent_circuit(&self, circuit: &Circuit) -> bool {
        let can_be_owned = circuit.input.is_some() && circuit.ending.is_none();
        (circuit.owner).is_none_or(|node| can_be_owned && self.nodes.contains_key(&node))
            && circuit.input.is_none_or(|it| it.owner_bytes <= MAX_BYTES)
            && circuit
                .regions
                .iter()
                .all(|it| self.groups.contains_key(it))
    }
}
