//! A node's part in [deletions](regraft_control::Deletion).
//!
//! It keeps the replicas of a hidden job running, so that they are repaired, but shows them to no client.

mod shortage;

use std::collections::BTreeMap;

use regraft_control::{Command, Deletion, Fate, JobKey, JobRegister};
use regraft_controller::Error as ControlError;
use regraft_runtime::task::spawn_blocking;
use regraft_store::GroupId;

use super::Host;
use super::slots::{Slot, Slots};
use crate::Error;

/// The deleted jobs that can be had back.
pub(super) type Hidden = BTreeMap<JobKey, Deletion>;

impl Slots {
    pub fn is_hidden(&self, slot: &Slot) -> bool {
        self.hidden.contains_key(&slot.tenure.job)
    }
}

impl Host {
    /// Fails if the job of `group` is hidden. Only control can say that it still is, so callers must ask there.
    pub(super) fn check_shown(&self, group: GroupId) -> Result<(), Error> {
        let slots = self.0.slots.lock();
        match slots.groups.get(&group).filter(|it| slots.is_hidden(it)) {
            None => Ok(()),
            Some(_) if self.network().is_none() => Err(Error::Deleted),
            Some(_) => Err(Error::Hidden),
        }
    }

    /// Has control name and keep all jobs that it calls deleted, and tells whether there were any. It is for a log
    /// that is from a backup, since a user may have undeleted them after that.
    pub(super) async fn doubt_all_deletions(
        &self,
        jobs: &JobRegister,
    ) -> Result<bool, ControlError> {
        let requested = jobs.hidden().iter().filter(|it| it.1.is_requested);
        self.object(
            requested
                .map(|it| Command::Doubt(jobs.fence(*it.0)))
                .collect(),
        )
        .await
    }

    /// Has control name and keep the jobs of this folder that it calls deleted, and that the node has never
    /// seen hidden. Tells whether there were any. It is for a folder that cannot tell the cluster from another history.
    pub(super) async fn doubt_deletions(
        &self,
        jobs: &JobRegister,
        earlier: Vec<String>,
    ) -> Result<bool, ControlError> {
        let mut unseen = self.unseen_deletions(jobs);
        // The import has judged the deletions of the others.
        let earlier = earlier.into_iter().map(|id| (JobKey::imported(&id), id));
        unseen.extend(earlier.filter(|it| jobs.is_purged(it.0) && !self.has_seen_hidden(it.0)));
        let command = |(job, id): (JobKey, String)| match jobs.hidden().get(&job) {
            Some(deletion) => (deletion.is_requested).then(|| Command::Doubt(jobs.fence(job))),
            None => Some(Command::SetAside(jobs.fence(job), id)),
        };
        self.object(unseen.into_iter().filter_map(command).collect())
            .await
    }

    /// Has control hide the jobs of this folder again that were deleted and purged while the node was away, and tells
    /// whether there were any. Nothing shows such a node that the purge is not that of a copy with the cluster's keys.
    pub(super) async fn retain_unseen_purges(
        &self,
        jobs: &JobRegister,
    ) -> Result<bool, ControlError> {
        let purged = (self.unseen_deletions(jobs).into_iter()).filter(|it| jobs.is_purged(it.0));
        let commands = purged.map(|(job, id)| Command::Retain(jobs.fence(job), id));
        self.object(commands.collect()).await
    }

    fn has_seen_hidden(&self, job: JobKey) -> bool {
        self.0.slots.lock().hidden.contains_key(&job)
    }

    /// The jobs of this folder that control calls deleted, and that the node has not seen hidden, with their IDs.
    pub(super) fn unseen_deletions(&self, jobs: &JobRegister) -> BTreeMap<JobKey, String> {
        let slots = self.0.slots.lock();
        let shown = (slots.groups.values()).filter(|it| !it.is_purged && !slots.is_hidden(it));
        // A seat that was taken on a peer's word may be of a job that this node had purged long before.
        let is_hearsay = |it: &Slot| {
            it.tenure.is_behind && (it.tenure.post_of(self.name())).is_some_and(|it| it.1 == 0)
        };
        let deleted = shown.filter(|it| jobs.is_deleted(it.tenure.job) && !is_hearsay(it));
        (deleted.map(|it| (it.tenure.job, it.tenure.job_id.clone()))).collect()
    }

    /// Proposes `commands`, and tells whether there were any.
    pub(super) async fn object(&self, commands: Vec<Command>) -> Result<bool, ControlError> {
        for commands in commands.chunks(100) {
            self.client().control().propose(commands.into()).await?;
        }
        Ok(!commands.is_empty())
    }

    /// Undeletes the jobs that an operator has listed in the data folder, and then removes the list.
    pub(super) async fn undelete_listed(self) -> Option<()> {
        let host = self.clone();
        let read = move || Some(host.0.data.as_ref()?.jobs_to_undelete());
        let ids = spawn_blocking(read).await.ok()??;
        let warn = |cause: &_| tracing::warn!(%cause, "cannot use the file `undelete`");
        let ids = ids.inspect_err(warn).ok()??;
        let client = self.client();
        for id in ids {
            let control = client.control();
            match control.fate(&id).await.ok()? {
                Fate::Hidden(job) => {
                    _ = control.propose(vec![Command::Undelete(job)]).await.ok()?
                }
                Fate::Listed(_) | Fate::Forgotten(_) => {}
                Fate::Purged(_) | Fate::Unknown => {
                    tracing::warn!(job = %id, "cannot undelete a job: it is purged, or never was")
                }
            }
        }
        let remove = move || self.0.data.iter().try_for_each(|it| it.end_undeleting());
        spawn_blocking(remove).await.ok()?.inspect_err(warn).ok()
    }
}
