//! What a node knows of a group whose log it has. It is stored beside that log.

use std::collections::BTreeMap;
use std::sync::Arc;

use regraft_circuit::Cost;
use regraft_control::{Duty, Holding, JobKey, Kind, NodeId, Profile, Seated, Seating, Stage};
use regraft_diff::Rank;
use regraft_store::{Generations, Machines};
use serde::{Deserialize, Serialize};

use super::plan::Post;
use crate::spec::generations_of;
use crate::{GroupSpec, GroupStatus, NodeName};

/// See the module. It has one site for each seat, and no seat if the group is abandoned.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Tenure {
    pub spec: Arc<GroupSpec>,
    pub sites: Vec<Arc<Site>>,
    pub generations: Generations,
    pub job: JobKey,
    pub job_id: String,
    pub name: String,
    pub kind: Kind,
    pub stage: Stage,
    /// Whether control takes this node's replica to lack saved records, or the seat was taken on a peer's word.
    pub is_behind: bool,
    /// See [`Seating::may_lack_saved`].
    pub may_lack_saved: bool,
    /// Whether this node is to give its log up, even if it has a seat. Only orders tell.
    #[serde(skip)]
    pub is_dropped: bool,
}

/// Where a seat's node is.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Site {
    pub address: String,
    pub machine: String,
}

/// What a retired group's replica held once it had caught up and all was quiet. A start need not read such a log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Summary {
    /// A shorter log is not the one that this is of.
    pub log_bytes: u64,
    pub records: u64,
    /// The log is of no use without these blobs.
    pub library: Vec<regraft_store::BlobId>,
    input_cost: Option<Cost>,
    best: Option<Rank>,
    diffs: u64,
    selections: u64,
}

impl Summary {
    pub fn of(status: &GroupStatus, log_bytes: u64, library: Vec<regraft_store::BlobId>) -> Self {
        Self {
            log_bytes,
            records: status.version,
            library,
            input_cost: status.input_cost,
            best: status.best,
            diffs: status.stats.saved,
            selections: status.stats.selections,
        }
    }

    pub fn status(&self, tenure: &Tenure) -> GroupStatus {
        let mut status = GroupStatus::opening(tenure.spec.id);
        (status.ready, status.version) = (true, self.records);
        (status.input_cost, status.best) = (self.input_cost, self.best);
        let stats = &mut status.stats;
        (stats.held, stats.saved, stats.selections) = (self.diffs, self.diffs, self.selections);
        (stats.disk_bytes, stats.generations) = (self.log_bytes, tenure.generations);
        status
    }
}

impl Tenure {
    /// `None` if control has named a node that cannot be.
    pub fn new(job: JobKey, seating: Seating) -> Option<Self> {
        let (spec, generations) = (GroupSpec::of(&seating)?, generations_of(&seating));
        let site = |Seated {
                        address, machine, ..
                    }| Arc::new(Site { address, machine });
        Some(Self {
            spec: Arc::new(spec),
            sites: seating.seats.into_iter().map(site).collect(),
            generations,
            job,
            job_id: seating.job_id,
            name: seating.name,
            kind: seating.kind,
            stage: seating.stage,
            is_behind: false,
            may_lack_saved: seating.may_lack_saved,
            is_dropped: false,
        })
    }

    /// The same from a node's orders.
    pub fn ordered(
        group: regraft_store::GroupId,
        holding: &Holding,
        peers: &BTreeMap<NodeId, Profile>,
    ) -> Option<Self> {
        let seats = holding.seats.iter().map(|holder| {
            let profile = peers.get(&holder.node)?;
            Some(Seated {
                name: profile.name.clone(),
                address: profile.address.clone(),
                machine: profile.machine.clone(),
                generation: holder.generation,
                is_serving: true,
            })
        });
        let seating = Seating {
            group,
            job: holding.job,
            job_id: holding.job_id.clone(),
            name: holding.name.clone(),
            kind: holding.kind,
            stage: holding.stage,
            seats: seats.collect::<Option<_>>()?,
            may_lack_saved: holding.may_lack_saved,
        };
        let is_behind = match holding.duty {
            Duty::Serve(seat) => holding.seats.get(seat.index())?.behind_since_ms.is_some(),
            Duty::Merge | Duty::Discard => false,
        };
        Some(Self {
            is_behind,
            is_dropped: holding.duty == Duty::Merge,
            ..Self::new(holding.job, seating)?
        })
    }

    /// For a client. A node does not know which of the seats are serving.
    pub fn seating(&self) -> Seating {
        let seats = self
            .spec
            .seats()
            .zip(&self.sites)
            .map(|((seat, node), site)| Seated {
                name: node.to_string(),
                address: site.address.clone(),
                machine: site.machine.clone(),
                generation: self.generations.of(seat),
                is_serving: true,
            });
        Seating {
            group: self.spec.id,
            job: self.job,
            job_id: self.job_id.clone(),
            name: self.name.clone(),
            kind: self.kind,
            stage: self.stage,
            seats: seats.collect(),
            may_lack_saved: self.may_lack_saved,
        }
    }

    pub fn post_of(&self, node: &NodeName) -> Option<Post> {
        let seat = self.spec.seat_of(node).filter(|_| !self.is_dropped)?;
        Some((seat, self.generations.of(seat)))
    }

    pub fn machines(&self) -> Machines {
        Machines::named(&Vec::from_iter(self.sites.iter().map(|it| &it.machine)))
    }

    /// Whether the same nodes hold the same seats, on the same machines.
    pub fn has_seats_of(&self, other: &Self) -> bool {
        (&self.spec, self.generations, self.machines())
            == (&other.spec, other.generations, other.machines())
    }
}
