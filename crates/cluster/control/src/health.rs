//! What an operator is shown of the groups.

use std::collections::BTreeSet;

use regraft_store::{GroupId, MAX_REPLICAS, quorum};
use serde::{Deserialize, Serialize};

use crate::deletion::{EarlyPurge, Fate};
use crate::group::Group;
use crate::node::{Condition, Node};
use crate::state::State;
use crate::{Circuit, Job};

const MOST_NAMED: usize = 100;

/// See the module.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    /// Groups with fewer replicas that are up and caught up than the cluster's machines could give them.
    pub short_groups: usize,
    /// Those of them that cannot save.
    pub groups_without_majority: usize,
    /// Replicas that are up, have room, and are copying.
    pub repairs: usize,
    /// Groups that have a majority in one zone, in a cluster of several.
    pub groups_in_one_zone: usize,
    /// Zones with storing members, of which none is up.
    pub lacking_zones: Vec<String>,
    /// The IDs of some hidden jobs that no user is known to have deleted.
    pub set_aside: Vec<String>,
    /// The latest jobs that could still be had back, but for full disks.
    pub early_purges: Vec<EarlyPurge>,
    /// Some nodes that have dropped their copy of a deleted job for lack of room, each with that job's ID.
    pub dropped_copies: Vec<(String, String)>,
    /// The imported groups that have a spare, each with that.
    pub spares: Vec<(GroupId, GroupId)>,
}

/// With fewer gates than this each, workers' tiles overlap and they redo each other's gain.
const GATES_A_CORE: u64 = 1_300;

/// The cores that the unfinished circuits of `job` can use. One with no round yet is taken to be of average size.
fn wanted_cores(job: &Job, now_ms: u64) -> u64 {
    if job.finished_ms.is_some() || job.deadline_ms() <= now_ms {
        return 0;
    }
    let gates = |circuit: &Circuit| {
        let all = circuit.rounds.iter().flat_map(|it| &it.new);
        let open = all.filter(|it| circuit.regions.contains(&it.group));
        match (circuit.rounds.is_empty(), circuit.parent) {
            (true, None) => job.submission.gates / job.listed().len() as u64,
            _ => open.map(|it| it.cost.gates as u64).sum(),
        }
    };
    let searched = (job.circuits.iter()).filter(|it| it.ending.is_none() && it.split.is_none());
    searched.map(|it| (gates(it) / GATES_A_CORE).max(1)).sum()
}

impl State {
    /// How many cores the running jobs can keep busy.
    pub fn wanted_cores(&self) -> u64 {
        (self
            .jobs()
            .values()
            .map(|it| wanted_cores(it, self.now_ms())))
        .sum()
    }

    /// How the groups stand.
    pub fn health(&self) -> Health {
        let storing = || self.nodes().values().filter(|it| it.keeps_seats());
        let zones = BTreeSet::from_iter(storing().map(|it| &it.profile.zone));
        let live =
            BTreeSet::from_iter(storing().filter(|it| it.is_up()).map(|it| &it.profile.zone));
        let machines = BTreeSet::from_iter(storing().map(|it| &it.profile.machine));
        let mut health = Health {
            lacking_zones: zones
                .difference(&live)
                .filter_map(|&it| it.clone())
                .collect(),
            set_aside: (self.hidden().filter(|it| !it.1.deletion.is_requested))
                .map(|it| it.1.id.clone())
                .take(MOST_NAMED)
                .collect(),
            early_purges: (self.tables.early_purges.iter())
                .filter(|it| {
                    self.now_ms() < it.due_ms && matches!(self.fate(&it.id), Fate::Purged(_))
                })
                .cloned()
                .collect(),
            dropped_copies: self.dropped_copies().take(MOST_NAMED).collect(),
            spares: self.spares().collect(),
            ..Health::default()
        };
        for (&id, group) in self.groups() {
            if !group.is_kept_whole() || self.is_left_to_spare(id) {
                continue;
            }
            let serving = self.serving(group);
            let copying = group.seats.iter().filter(|it| {
                it.behind_since_ms.is_some() && self.nodes()[&it.node].condition == Condition::Up
            });
            let whole = machines.len().clamp(group.seats.len(), MAX_REPLICAS);
            if self.is_hidden(group.job) {
                // What cannot be repaired is no longer anybody's concern.
                let mut holders = group.seats.iter().filter(|it| {
                    self.node(it.node)
                        .is_ok_and(|it| group.bytes <= it.profile.memory_bytes)
                        && !self.has_dropped(it.node, id)
                });
                let is_short = self.is_being_mended(id)
                    || serving >= group.peers_needed()
                        && (holders.any(|it| !self.is_serving(it))
                            || serving < whole && self.has_heir(group));
                health.short_groups += usize::from(is_short);
                health.repairs += usize::from(is_short) * copying.count();
                continue;
            }
            health.short_groups += usize::from(serving < whole);
            health.groups_without_majority += usize::from(!self.has_majority(group));
            health.repairs += copying.count();
            health.groups_in_one_zone += usize::from(zones.len() > 1 && self.is_in_one_zone(group));
        }
        health
    }

    fn nodes_of(&self, group: &Group) -> impl Iterator<Item = &Node> {
        group.nodes().map(|it| &self.nodes()[&it])
    }

    fn is_in_one_zone(&self, group: &Group) -> bool {
        let zones = Vec::from_iter(self.nodes_of(group).map(|it| &it.profile.zone));
        let count = |zone| zones.iter().filter(|&it| it == zone).count();
        zones.iter().any(|zone| count(zone) >= quorum(zones.len()))
    }
}
