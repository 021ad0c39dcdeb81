//! What one node reads of control: only what concerns it, and of its groups only what has changed.

use std::collections::BTreeMap;

use regraft_store::{GroupId, Seat, Wire};
use serde::{Deserialize, Serialize};

use crate::command::{Fence, Refusal};
use crate::deletion::JobRegister;
use crate::group::{Group, Holder, Kind, Stage};
use crate::ids::{JobKey, NodeId, Version};
use crate::job::Circuit;
use crate::node::{Node, Profile};
use crate::state::State;

/// What a node must do with its log of a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Duty {
    /// Run a replica.
    Serve(Seat),
    /// Merge it into the group, then delete it, and then [release](crate::Command::Release) it. A node that
    /// is [short of room](crate::Command::Short) may have a seat all the same.
    Merge,
    /// Release it, and delete it if it holds no diff, as it should not.
    Discard,
}

/// One group whose log a node has, or is to have.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    /// The job with which it is purged.
    pub job: JobKey,
    /// What its client calls that job.
    pub job_id: String,
    /// As in [`Group`].
    pub name: String,
    /// As in [`Group`].
    pub kind: Kind,
    /// As in [`Group`].
    pub bytes: u64,
    /// What to do with it.
    pub duty: Duty,
    /// For its [release](crate::Command::Release), once the node has lost its seat.
    pub left: u64,
    /// As in [`Group`].
    pub stage: Stage,
    /// As in [`Group`].
    pub seats: Vec<Holder>,
    /// As in [`Group`].
    pub survivors: Vec<Seat>,
    /// As in [`Seating`](crate::Seating).
    pub may_lack_saved: bool,
}

/// One circuit that a node owns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ownership {
    /// For its commands.
    pub fence: Fence,
    /// When its result is due, in the cluster's time.
    pub deadline_ms: u64,
    /// Whether that is because its job was stopped.
    pub is_interrupted: bool,
}

/// See the module.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    /// What to ask from next time.
    pub version: Version,
    /// What control holds of it.
    pub node: Node,
    /// Those of its groups that have changed. Any other stays, until it is released or its job purged.
    pub groups: BTreeMap<GroupId, Holding>,
    /// The nodes in the seats of those.
    pub peers: BTreeMap<NodeId, Profile>,
    /// All that it owns.
    pub circuits: Vec<Ownership>,
    /// Tells which jobs are deleted, if that has changed.
    pub jobs: Option<JobRegister>,
    /// All deleted jobs for which it [lacks the room](crate::Command::Short), each with the bytes that it
    /// would get back.
    pub shortages: BTreeMap<JobKey, u64>,
}

impl Wire for Assignment {}

impl State {
    /// What `node` must know, if it has read all up to `since`.
    pub fn assignment(&self, node: NodeId, since: Option<Version>) -> Result<Assignment, Refusal> {
        let member = self.node(node)?.clone();
        let (version, load) = (self.version(), self.index.load(node));
        let known = version.known(since);
        if known > version.proposals {
            // A deposed leader must not take a node back to an earlier state.
            return Err(Refusal::Superseded);
        }
        let changed = (load.groups_since(known)).map(|id| (id, self.holding(node, id)));
        let groups = BTreeMap::from_iter(changed);
        let peers = groups
            .values()
            .flat_map(|it| &it.seats)
            .map(|it| (it.node, &self.nodes()[&it.node].profile));
        let peers = BTreeMap::from_iter(peers)
            .into_iter()
            .map(|(id, it)| (id, it.clone()))
            .collect();
        let circuits = load.circuits.iter().map(|&circuit| {
            let job = &self.jobs()[&circuit.job];
            let entry @ &Circuit { epoch, .. } = &job.circuits[circuit.place as usize];
            let deadline_ms = job.deadline_of(entry);
            Ownership {
                fence: Fence { circuit, epoch },
                deadline_ms,
                is_interrupted: job.stopped_ms == Some(deadline_ms),
            }
        });
        Ok(Assignment {
            version,
            node: member,
            groups,
            peers,
            circuits: circuits.collect(),
            jobs: (known == 0 || self.tables.jobs_changed > known).then(|| self.job_register()),
            shortages: self.shortages_of(node),
        })
    }

    /// Whether `node` itself has got something new to do `since`.
    pub fn has_news_for(&self, node: NodeId, since: Version) -> bool {
        since.epoch != self.version().epoch
            || !self
                .node(node)
                .is_ok_and(|it| it.changed <= since.proposals)
    }

    /// Whether something has happened `since` that may concern any node.
    pub fn has_news_for_all(&self, since: Version) -> bool {
        self.tables.jobs_changed.max(self.tables.search_changed) > since.proposals
    }

    fn holding(&self, node: NodeId, id: GroupId) -> Holding {
        let group: &Group = &self.groups()[&id];
        let duty = match group.nodes().position(|it| it == node) {
            Some(_) if self.has_dropped(node, id) => Duty::Merge,
            Some(seat) => Duty::Serve(Seat(seat as u8)),
            None if group.stage == Stage::Abandoned => Duty::Discard,
            None => Duty::Merge,
        };
        Holding {
            job: group.job,
            job_id: self.id_of(group.job).clone(),
            name: group.name.clone(),
            kind: group.kind,
            bytes: group.bytes,
            duty,
            left: group.former.get(&node).copied().unwrap_or(0),
            stage: match group.stage {
                Stage::Unlisted => Stage::Retired,
                stage => stage,
            },
            seats: group.seats.clone(),
            survivors: group.survivors.clone(),
            may_lack_saved: group.may_lack_saved(),
        }
    }
}
