//! Only a user's request destroys a job, and even then it is hidden for a week before it is purged.
//!
//! ```text
//!         delete, or --keep            a week, or most holders short of room
//! listed ──────────────────▶ deleted ───────────────────────────────────────▶ purged
//!    ▲                        │  ▲                                              │
//!    │         a recovery, or │  │ delete                a holder that has not  │
//!    │              a restore ▼  │                       seen it deleted        │
//!    └─────── undelete ───── doubted ◀──────────────────────────────────────────┘
//!           (from either)
//! ```
//!
//! A hidden job, deleted or doubted, keeps its ID and its groups, which are repaired like any others. Nodes remove
//! only purged jobs, and [spare copies](crate::shortage) of deleted ones.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::ids::{ClusterEpoch, JobKey};
use crate::state::State;

/// How long a deleted job can be had back.
pub const RETENTION_MS: u64 = 7 * 24 * 3_600_000;

/// Names a job as a command's sender has seen it, so that a late command undoes no newer one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobFence {
    /// The job.
    pub job: JobKey,
    /// How often its deletion had been undone or doubted.
    pub undeletions: u32,
}

impl From<JobKey> for JobFence {
    /// For a job that has never been undeleted.
    fn from(job: JobKey) -> Self {
        let undeletions = 0;
        Self { job, undeletions }
    }
}

/// How a hidden job stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deletion {
    /// As in its [`JobFence`].
    pub undeletions: u32,
    /// When it is purged, in the cluster's time, if that is requested.
    pub purge_ms: u64,
    /// Whether a user or `--keep` is known to have asked for it. Only then is it ever purged.
    pub is_requested: bool,
}

/// What control holds of a job from its first deletion until it is purged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Deleted {
    pub id: String,
    /// The latest one, or once that is undone only its count.
    pub deletion: Deletion,
    pub is_hidden: bool,
}

/// A job that was purged before its time, since most of its holders were short of room.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EarlyPurge {
    /// The job's ID.
    pub id: String,
    /// Their names, for people.
    pub node: String,
    /// When it would have been purged otherwise.
    pub due_ms: u64,
}

/// What has become of the job with some ID.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    /// Control lists it.
    Listed(JobFence),
    /// It is not deleted, but only nodes have it, until they have had control [adopt](crate::Command::Adopt) it.
    Forgotten(JobFence),
    /// It is deleted, and can be had back.
    Hidden(JobFence),
    /// It is gone, perhaps for the full disks of these nodes.
    Purged(Option<String>),
    /// Control has not heard of it.
    Unknown,
}

/// Tells a purged job from one that control has never heard of, with no record of each purge.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobRegister {
    submitted: BTreeMap<ClusterEpoch, u64>,
    kept: BTreeSet<JobKey>,
    hidden: BTreeMap<JobKey, Deletion>,
    /// The exception: jobs that control has heard of from their holders.
    found: BTreeMap<JobKey, u32>,
}

impl JobRegister {
    /// The deleted jobs that can be had back.
    pub fn hidden(&self) -> &BTreeMap<JobKey, Deletion> {
        &self.hidden
    }

    /// For a command about a `job` that is hidden or purged.
    pub fn fence(&self, job: JobKey) -> JobFence {
        let count = self.hidden.get(&job).map(|it| &it.undeletions);
        let undeletions = count.or(self.found.get(&job)).copied().unwrap_or(0);
        JobFence { job, undeletions }
    }

    /// Whether control has ever had `job`.
    pub fn knows(&self, job: JobKey) -> bool {
        self.kept.contains(&job) || self.is_deleted(job)
    }

    /// Whether `job` is hidden or purged.
    pub fn is_deleted(&self, job: JobKey) -> bool {
        self.hidden.contains_key(&job) || self.is_purged(job)
    }

    /// Whether this history had the job, and has purged it. Nothing else allows a node to drop its data:
    /// a job that a restore or a recovery has made control forget is not purged.
    pub fn is_purged(&self, job: JobKey) -> bool {
        let was_known = self.found.contains_key(&job) || was_submitted(&self.submitted, job);
        was_known && !self.kept.contains(&job) && !self.hidden.contains_key(&job)
    }
}

fn was_submitted(submitted: &BTreeMap<ClusterEpoch, u64>, job: JobKey) -> bool {
    (submitted.get(&job.epoch)).is_some_and(|&count| job.number < count)
}

/// What stands for a purged job's ID, which may be long.
pub(crate) fn hash_of_id(id: &str) -> [u8; 16] {
    regraft_diff::content_hash(b'J', id.as_bytes())
}

impl State {
    /// Tells which jobs are deleted.
    pub fn job_register(&self) -> JobRegister {
        let back = self.tables.deleted.iter().filter(|it| !it.1.is_hidden);
        JobRegister {
            submitted: self.tables.submitted.clone(),
            kept: (self.jobs().keys().chain(back.map(|it| it.0)).copied()).collect(),
            hidden: self.hidden().map(|(job, it)| (job, it.deletion)).collect(),
            found: self.tables.found.clone(),
        }
    }

    /// For a command about `job` that is decided now.
    pub fn job_fence(&self, job: JobKey) -> JobFence {
        let count = (self.tables.deleted.get(&job)).map(|it| &it.deletion.undeletions);
        let undeletions = count.or(self.tables.found.get(&job)).copied().unwrap_or(0);
        JobFence { job, undeletions }
    }

    /// How long the listed `job` is kept once it has finished. One that was had back would expire again at once.
    pub(crate) fn keep_ms(&self, job: JobKey) -> Option<u64> {
        let keep_ms = self.jobs()[&job].submission.keep_ms;
        keep_ms.filter(|_| !self.tables.deleted.contains_key(&job))
    }

    /// What has become of the job that its client calls `id`.
    pub fn fate(&self, id: &str) -> Fate {
        if let Some(job) = self.job_with_id(id) {
            return Fate::Listed(self.job_fence(job));
        }
        match self.tables.deleted.iter().find(|it| it.1.id == id) {
            Some((&job, it)) if it.is_hidden => Fate::Hidden(self.job_fence(job)),
            Some((&job, _)) => Fate::Forgotten(self.job_fence(job)),
            None if self.tables.purged_ids.contains(&hash_of_id(id)) => {
                let early = self.tables.early_purges.iter().find(|it| it.id == id);
                Fate::Purged(early.map(|it| it.node.clone()))
            }
            None => Fate::Unknown,
        }
    }

    pub(crate) fn hidden(&self) -> impl Iterator<Item = (JobKey, &Deleted)> {
        let hidden = self.tables.deleted.iter().filter(|it| it.1.is_hidden);
        hidden.map(|(&job, it)| (job, it))
    }

    /// Whether control has its record of `job` from the holders.
    pub(crate) fn is_adopted(&self, job: JobKey) -> bool {
        self.tables.found.contains_key(&job)
    }

    pub(crate) fn is_hidden(&self, job: JobKey) -> bool {
        self.tables.deleted.get(&job).is_some_and(|it| it.is_hidden)
    }

    /// Whether `job` is hidden by a user's request. Nothing else allows a copy of it to go.
    pub(crate) fn is_unwanted(&self, job: JobKey) -> bool {
        (self.tables.deleted.get(&job)).is_some_and(|it| it.is_hidden && it.deletion.is_requested)
    }

    /// As [`JobRegister::is_purged`].
    pub(crate) fn is_purged(&self, job: JobKey) -> bool {
        let tables = &self.tables;
        (tables.found.contains_key(&job) || was_submitted(&tables.submitted, job))
            && !tables.jobs.contains_key(&job)
            && !tables.deleted.contains_key(&job)
    }

    /// The ID of a `job` that has groups, hidden or not.
    pub(crate) fn id_of(&self, job: JobKey) -> &String {
        match self.jobs().get(&job) {
            Some(listed) => &listed.submission.id,
            None => &self.tables.deleted[&job].id,
        }
    }
}
