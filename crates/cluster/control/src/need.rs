//! The memory that circuits need besides their owners', as their clients and owners have told it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::group::{Group, Stage};
use crate::ids::{CircuitId, JobKey};
use crate::state::State;

/// What one replica takes of the groups of a first round that has no room yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("the cluster lacks the memory for its replicas")]
pub struct UnplacedRound {
    /// Of the largest.
    pub largest_bytes: u64,
    /// Of all together.
    pub all_bytes: u64,
}

/// A rule library that is not built in. Any node may load it while one of its circuits is searched.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnLibrary {
    /// Tells it from others.
    pub id: [u8; 16],
    /// What it takes on one node.
    pub bytes: u64,
}

/// What control stores of those, by the circuits' places in their job.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct JobNeeds {
    pub first_rounds: BTreeMap<u32, UnplacedRound>,
    pub libraries: BTreeMap<u32, OwnLibrary>,
}

/// For each job that has not finished.
pub(crate) type Needs = BTreeMap<JobKey, JobNeeds>;

impl State {
    fn need<T: Copy>(&self, id: CircuitId, of: fn(&JobNeeds) -> &BTreeMap<u32, T>) -> Option<T> {
        of(self.tables.additions.needs.get(&id.job)?)
            .get(&id.place)
            .copied()
    }

    /// The size of its first round, if an owner has found no room for that.
    pub(crate) fn first_round_size(&self, id: CircuitId) -> Option<UnplacedRound> {
        self.need(id, |it| &it.first_rounds)
    }

    pub(crate) fn own_library(&self, id: CircuitId) -> Option<OwnLibrary> {
        self.need(id, |it| &it.libraries)
    }

    /// Those of its current regions that are in this `stage`. They are retired only while it has no owner, or is due.
    pub(crate) fn regions_in(&self, id: CircuitId, stage: Stage) -> impl Iterator<Item = &Group> {
        let regions = self.circuit(id).into_iter().flat_map(|it| &it.regions);
        (regions.map(|it| &self.groups()[it])).filter(move |it| it.stage == stage)
    }
}
