//! Hiding, undeleting and purging jobs.

use regraft_store::planted::Bug;

use super::{Checked, require, require_at_most, require_short, require_valid};
use crate::command::Refusal;
use crate::deletion::{Deleted, Deletion, EarlyPurge, JobFence, RETENTION_MS, hash_of_id};
use crate::group::{Kind, Stage};
use crate::ids::{CircuitId, JobKey, NodeId};
use crate::index::Change;
use crate::state::State;

/// Every node is sent them all.
const MAX_FOUND: usize = 10_000;
/// No command is so late that so many jobs are purged meanwhile.
const MAX_PURGED_IDS: usize = 20_000;
const MAX_EARLY_PURGES: usize = 100;
const MAX_NAMED_NODES: usize = 5;

fn keep_latest<T>(items: &mut Vec<T>, count: usize) {
    items.drain(..items.len().saturating_sub(count));
}

impl State {
    pub(super) fn require_current(&self, fence: JobFence) -> Checked {
        require(self.job_fence(fence.job) == fence, Refusal::Superseded)
    }

    /// Begins the week of the job with this `id`.
    pub(crate) fn note_deletion(&mut self, job: JobKey, id: String, is_requested: bool) {
        let deletion = Deletion {
            undeletions: self.job_fence(job).undeletions,
            purge_ms: self.now_ms().saturating_add(RETENTION_MS),
            is_requested,
        };
        let deleted = Deleted {
            id,
            deletion,
            is_hidden: true,
        };
        self.tables.deleted.insert(job, deleted);
        self.tables.jobs_changed = self.version().proposals;
    }

    /// Moves the groups of `job` that have no owner to `stage`.
    fn stage_bare_groups(&mut self, job: JobKey, stage: Stage) {
        for group in self.index.groups_of_job(job) {
            if self.groups()[&group].kind == Kind::Bare {
                self.set_stage(group, stage);
            }
        }
    }

    /// A running job is stopped, and gives back its memory. If it is undeleted, it finishes with what it has.
    pub(crate) fn delete(&mut self, fence: JobFence) -> Checked {
        let key = fence.job;
        if self.is_purged(key) {
            return Ok(());
        }
        self.require_current(fence)?;
        let is_first_rule = self.follows_first_rules();
        let purge_ms = self.now_ms().saturating_add(RETENTION_MS);
        if let Some(hidden) = self.tables.deleted.get_mut(&key).filter(|it| it.is_hidden) {
            if !std::mem::replace(&mut hidden.deletion.is_requested, true) {
                if !is_first_rule {
                    hidden.deletion.purge_ms = purge_ms;
                }
                self.tables.jobs_changed = self.version().proposals;
            }
            return Ok(());
        }
        self.stop(key)?;
        for place in 0..self.jobs()[&key].circuits.len() as u32 {
            let id = CircuitId { job: key, place };
            if self.index.running.contains(&id) {
                self.set_owner(id, None);
                self.advance_groups(id, Stage::InUse, Stage::Retired);
            }
        }
        self.stage_bare_groups(key, Stage::Retired);
        let job = self.tables.jobs.remove(&key).expect("it was stopped");
        self.count_job(Change::Remove, key, &job.circuits);
        if Bug::ReviveDeletedJob.is_planted() {
            self.submit(job.submission.clone(), Vec::new())?;
        }
        self.note_deletion(key, job.submission.id.clone(), true);
        self.tables.hidden_jobs.insert(key, job);
        Ok(())
    }

    /// Notes a `job` that control has heard of from its holders, so that it can tell when that is purged.
    pub(super) fn make_known(&mut self, job: JobKey) -> Checked {
        let count = self.tables.found.len() + 1;
        if !self.is_purged(job) && !self.tables.deleted.contains_key(&job) {
            require(job.epoch != self.version().epoch, Refusal::NoSuchJob)?;
            require_at_most(count, MAX_FOUND, "jobs that control has forgotten")?;
        }
        if count <= MAX_FOUND {
            self.tables.found.entry(job).or_default();
        }
        Ok(())
    }

    pub(super) fn set_aside(&mut self, fence: JobFence, id: String) -> Checked {
        let job = fence.job;
        self.require_current(fence)?;
        if self.is_hidden(job) {
            return Ok(());
        }
        if self.jobs().contains_key(&job) {
            // It may have been adopted since its user asked.
            return require(self.is_adopted(job), Refusal::Superseded)
                .and_then(|()| self.delete(fence));
        }
        require_short([&id])?;
        let (is_purged, id) = (self.is_purged(job), self.free_id(job, id));
        self.make_known(job)?;
        match is_purged {
            true => self.note_doubt(job, id),
            false => self.note_deletion(job, id, true),
        }
        Ok(())
    }

    pub(super) fn retain(&mut self, fence: JobFence, id: String) -> Checked {
        require(self.is_purged(fence.job), Refusal::Superseded)?;
        self.set_aside(fence, id)?;
        match self.follows_first_rules() {
            true => self.delete(self.job_fence(fence.job)),
            false => Ok(()),
        }
    }

    /// Hides a job that no user is known to have deleted. Only a newer command can say that one has.
    fn note_doubt(&mut self, job: JobKey, id: String) {
        self.end_shortages(job);
        self.note_deletion(job, id, false);
        let entry = self.tables.deleted.entry(job);
        entry.and_modify(|it| it.deletion.undeletions = it.deletion.undeletions.saturating_add(1));
    }

    pub(crate) fn doubt(&mut self, fence: JobFence) -> Checked {
        self.require_current(fence)?;
        require(self.is_hidden(fence.job), Refusal::Superseded)?;
        self.note_doubt(fence.job, self.id_of(fence.job).clone());
        Ok(())
    }

    pub(crate) fn undelete(&mut self, fence: JobFence) -> Checked {
        let key = fence.job;
        require(!self.is_purged(key), Refusal::Deleted)?;
        let deleted = self.tables.deleted.get_mut(&key);
        let deleted = deleted.ok_or(Refusal::NoSuchJob)?;
        if !deleted.is_hidden {
            return Ok(());
        }
        let count = deleted.deletion.undeletions;
        require(count == fence.undeletions, Refusal::Superseded)?;
        (deleted.is_hidden, deleted.deletion.undeletions) = (false, count.saturating_add(1));
        self.tables.jobs_changed = self.version().proposals;
        self.end_shortages(key);
        if let Some(job) = self.tables.hidden_jobs.remove(&key) {
            self.count_job(Change::Add, key, &job.circuits);
            self.tables.jobs.insert(key, job);
            self.stage_bare_groups(key, Stage::Placed);
        }
        Ok(())
    }

    pub(crate) fn purge(&mut self, fence: JobFence, full: Option<NodeId>) -> Checked {
        let key = fence.job;
        if self.is_purged(key) {
            return Ok(());
        }
        self.require_current(fence)?;
        require(self.is_hidden(key), Refusal::Superseded)?;
        let (deletion, is_first_rule) = (
            self.tables.deleted[&key].deletion,
            self.follows_first_rules(),
        );
        let is_due = self.now_ms() >= deletion.purge_ms;
        let may_go = deletion.is_requested || is_due && is_first_rule;
        require_valid(may_go, "no user has deleted the job")?;
        match full.filter(|_| is_first_rule) {
            _ if is_due => self.destroy(key),
            Some(full) => {
                self.node(full)?;
                self.purge_early(key, &[full]);
            }
            None => return Err(Refusal::Superseded),
        }
        Ok(())
    }

    /// Purges a hidden `job`, and notes the `short` holders as the cause.
    pub(super) fn purge_early(&mut self, job: JobKey, short: &[NodeId]) {
        let Deleted { id, deletion, .. } = self.tables.deleted[&job].clone();
        let names = short
            .iter()
            .map(|it| self.nodes()[it].profile.name.as_str());
        let mut names = Vec::from_iter(names);
        let more = format!("{} more", names.len().saturating_sub(MAX_NAMED_NODES));
        if names.len() > MAX_NAMED_NODES {
            names.splice(MAX_NAMED_NODES.., [more.as_str()]);
        }
        let early = EarlyPurge {
            id,
            node: names.join(", "),
            due_ms: deletion.purge_ms,
        };
        self.tables.early_purges.retain(|it| it.id != early.id);
        self.tables.early_purges.push(early);
        keep_latest(&mut self.tables.early_purges, MAX_EARLY_PURGES);
        self.destroy(job);
    }

    /// Forgets the hidden job `key`, which has every node remove its logs.
    fn destroy(&mut self, key: JobKey) {
        let Deleted { id, deletion, .. } = self.tables.deleted[&key].clone();
        self.end_shortages(key);
        for group in self.index.groups_of_job(key) {
            self.remove_group(group);
        }
        // So no late command of this week meets the next, should a holder have the job hidden again.
        let next = deletion.undeletions.saturating_add(1);
        if deletion.undeletions > 0 && self.tables.found.len() < MAX_FOUND {
            self.tables.found.insert(key, next);
        }
        self.tables.found.entry(key).and_modify(|it| *it = next);
        self.tables.deleted.remove(&key);
        self.tables.hidden_jobs.remove(&key);
        self.note_purge(&id);
    }

    pub(crate) fn note_purge(&mut self, id: &str) {
        self.tables.purged_ids.push(hash_of_id(id));
        keep_latest(&mut self.tables.purged_ids, MAX_PURGED_IDS);
        self.tables.jobs_changed = self.version().proposals;
    }

    /// Keeps every hidden job until a user deletes it again, since a decision that is lost may have undeleted it.
    pub(super) fn doubt_deletions(&mut self) {
        let hidden = Vec::from_iter(self.hidden().map(|(job, it)| (job, it.id.clone())));
        for (job, id) in hidden {
            self.note_doubt(job, id);
        }
    }
}
