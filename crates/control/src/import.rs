//! Jobs that are older than control. They are part of a cluster's first state, so no command brings them.

use std::collections::BTreeMap;

use regraft_store::GroupId;

use crate::group::{Group, Holder, Kind, Stage};
use crate::ids::{ClusterEpoch, JobKey, NodeId};
use crate::index::Change;
use crate::job::{Circuit, Job, Submission};
use crate::state::State;
use crate::tables::MAX_BYTES;

/// A group that is on its nodes already.
pub struct ImportedGroup {
    /// One that the state lacks.
    pub id: GroupId,
    /// For people.
    pub name: String,
    /// What it holds.
    pub kind: Kind,
    /// [`Stage::Placed`] or [`Stage::Retired`].
    pub stage: Stage,
    /// What one replica takes.
    pub bytes: u64,
    /// One to five different members, each with whether it may have its log.
    pub seats: Vec<(NodeId, bool)>,
}

impl JobKey {
    /// That of the imported job with this ID. It has an epoch to itself, so a node that finds the ID in an old
    /// folder can tell whether the job is deleted.
    pub fn imported(id: &str) -> Self {
        let hash = u128::from_le_bytes(regraft_diff::content_hash(b'J', id.as_bytes()));
        Self {
            epoch: ClusterEpoch(hash as u64),
            number: 0,
        }
    }
}

impl State {
    /// Records that there was a job with this `id`. It counts as deleted unless it is [kept](Self::import_job).
    pub fn import_id(&mut self, id: &str) -> JobKey {
        let key = JobKey::imported(id);
        self.tables.submitted.insert(key.epoch, 1);
        self.tables.jobs_changed = self.tables.version.proposals;
        key
    }

    /// Adds a finished job that the state lacks, whose `circuits` have all ended, and refer only to its `groups`.
    pub fn import_job(
        &mut self,
        submission: Submission,
        circuits: Vec<Circuit>,
        groups: Vec<ImportedGroup>,
    ) {
        let (job, now_ms) = (self.import_id(&submission.id), self.now_ms());
        self.count_job(Change::Add, job, &circuits);
        let entry = Job {
            submission,
            submitted_ms: now_ms,
            stopped_ms: None,
            finished_ms: Some(now_ms),
            circuits,
        };
        self.tables.jobs.insert(job, entry);
        let holder = |(node, has_log): (NodeId, bool)| Holder {
            node,
            generation: 0,
            behind_since_ms: (!has_log).then_some(now_ms),
            reported: (0, 0),
            succeeds: false,
        };
        for old in groups {
            let group = Group {
                job,
                name: old.name,
                kind: old.kind,
                bytes: old.bytes.min(MAX_BYTES),
                stage: old.stage,
                seats: old.seats.into_iter().map(holder).collect(),
                former: BTreeMap::new(),
                survivors: Vec::new(),
                unheard: Vec::new(),
                changed: 0,
            };
            self.insert_group(old.id, group);
        }
    }
}
