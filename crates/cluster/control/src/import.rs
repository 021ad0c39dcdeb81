//! Jobs that are older than control. They are part of a cluster's first state, so no command brings them.

use std::collections::BTreeMap;

use regraft_circuit::Cost;
use regraft_store::GroupId;

use crate::deletion::{RETENTION_MS, hash_of_id};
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
    /// One to five different members, each with whether it may have all that it had saved.
    pub seats: Vec<(NodeId, bool)>,
    /// As in [`Group`].
    pub is_partial: bool,
    /// As in [`Job`].
    pub attested: Option<Option<Cost>>,
}

impl JobKey {
    /// That of the imported job with this ID. It has an epoch to itself, so a node that finds the ID in an old
    /// folder can tell whether the job is purged.
    pub fn imported(id: &str) -> Self {
        let hash = u128::from_le_bytes(hash_of_id(id));
        Self {
            epoch: ClusterEpoch(hash as u64),
            number: 0,
        }
    }
}

impl State {
    /// The circuits of `job`, hidden or not, for its holders to keep a copy of.
    pub fn circuits_of(&self, job: JobKey) -> Option<&[Circuit]> {
        let entry = (self.jobs().get(&job)).or_else(|| self.tables.hidden_jobs.get(&job));
        entry.map(Job::listed)
    }

    /// Records that there was a job with this `id`, of which nothing is left.
    pub fn import_purge(&mut self, id: &str) {
        self.import_id(id);
        self.note_purge(id);
    }

    fn import_id(&mut self, id: &str) -> JobKey {
        let key = JobKey::imported(id);
        self.tables.submitted.insert(key.epoch, 1);
        self.tables.jobs_changed = self.tables.version.proposals;
        key
    }

    /// Hides the imported job with this `id`, whose groups have been set aside for `age_ms`. With no age, a
    /// node has it still, so the deletion is the import's own decision.
    pub fn import_deletion(&mut self, id: &str, age_ms: Option<u64>) {
        let job = self.import_id(id);
        let _or_only_nodes_have_it = self.delete(job.into());
        self.note_deletion(job, id.into(), age_ms.is_some());
        let spent_ms = age_ms.unwrap_or(0).min(RETENTION_MS);
        let entry = self.tables.deleted.entry(job);
        entry.and_modify(|it| it.deletion.purge_ms -= spent_ms);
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
            attested: groups
                .iter()
                .filter_map(|it| Some((it.id, it.attested?)))
                .collect(),
            submission,
            submitted_ms: now_ms,
            stopped_ms: None,
            finished_ms: Some(now_ms),
            skipped_ms: 0,
            circuits,
        };
        self.tables.jobs.insert(job, entry);
        for old in groups {
            let holder = |(node, has_log): (NodeId, bool)| Holder {
                node,
                // Readers ask whether a group may lack something only once its generations have risen.
                generation: u32::from(old.is_partial),
                behind_since_ms: (!has_log).then_some(now_ms),
                reported: (0, 0),
                succeeds: false,
            };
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
                is_partial: old.is_partial,
                changed: 0,
            };
            self.insert_group(old.id, group);
        }
    }
}
