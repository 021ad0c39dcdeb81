//! Disks that are short of room for a deleted job.
//!
//! Such a holder keeps its seats, but drops each log that three others have, as a former holder does: it merges the
//! log first. It gets the job again once it has room. Only when most holders are short is the job purged early.

use std::collections::{BTreeMap, BTreeSet};

use regraft_store::GroupId;
use serde::{Deserialize, Serialize};

use crate::group::Group;
use crate::ids::{JobKey, NodeId};
use crate::state::State;

/// One holder's lack of room for one job.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Shortage {
    /// What the job had taken on its disk.
    pub bytes: u64,
    /// The groups whose logs it is to drop, or has dropped.
    pub dropped: BTreeSet<GroupId>,
}

impl State {
    /// The jobs for which `node` lacks the room, each with the bytes that it would get back.
    pub(crate) fn shortages_of(&self, node: NodeId) -> BTreeMap<JobKey, u64> {
        let all = self.tables.additions.shortages.iter();
        let own = all.filter_map(|(&job, nodes)| {
            let shortage = nodes.get(&node)?;
            let comes_back = self.has_empty_seat(node, shortage);
            Some((job, if comes_back { shortage.bytes } else { 0 }))
        });
        own.collect()
    }

    fn has_empty_seat(&self, node: NodeId, shortage: &Shortage) -> bool {
        let mut groups = shortage.dropped.iter().flat_map(|&it| self.group(it));
        groups.any(|group| group.nodes().any(|it| it == node))
    }

    /// Whether `node` is to have no log of the group `id`, whatever seat it has.
    pub(crate) fn has_dropped(&self, node: NodeId, id: GroupId) -> bool {
        let nodes = self.tables.additions.shortages.get(&self.groups()[&id].job);
        (nodes.and_then(|it| it.get(&node))).is_some_and(|it| it.dropped.contains(&id))
    }

    /// Whether `group` is of a job that a user has deleted, and `node` lacks the room for any such.
    pub(crate) fn lacks_room_for(&self, node: NodeId, group: &Group) -> bool {
        let mut all = self.tables.additions.shortages.values();
        self.is_unwanted(group.job) && all.any(|it| it.contains_key(&node))
    }

    /// The name of each node that has dropped logs, with the ID of their job.
    pub(crate) fn dropped_copies(&self) -> impl Iterator<Item = (String, String)> {
        let all = self.tables.additions.shortages.iter();
        all.flat_map(move |(&job, nodes)| {
            nodes.iter().filter_map(move |(&node, shortage)| {
                let name = &self.node(node).ok()?.profile.name;
                self.has_empty_seat(node, shortage)
                    .then(|| (name.clone(), self.id_of(job).clone()))
            })
        })
    }
}
