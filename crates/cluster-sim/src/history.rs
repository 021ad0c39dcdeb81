//! All that clients have been told, and the promises as checks on each new answer.
//!
//! It has no I/O. Times are the world's, which no node can read. A fact is known from the moment that an
//! answer arrives, and binds only the requests that are sent after that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use regraft_diff::{DiffId, Rank, SelectionId};
use regraft_node::{Catalogue, GroupSpec};
use regraft_simulator::{elapsed, record};
use regraft_store::{GroupId, Listed, Merge, Merges, better};

#[derive(Default)]
pub(crate) struct History {
    pub jobs: BTreeMap<String, JobHistory>,
    /// Those whose input has been saved.
    pub groups: BTreeMap<GroupId, GroupHistory>,
}

#[derive(Default)]
pub(crate) struct JobHistory {
    /// When its search ends at the latest.
    pub deadline: Duration,
    /// When its client began to end it before that.
    pub stopping: Option<Duration>,
    /// Whether its deletion has been asked for. Nothing is promised of its groups from then on.
    pub is_deleting: bool,
    /// When that was confirmed.
    pub deleted: Option<Duration>,
}

pub(crate) struct GroupHistory {
    pub job: String,
    pub spec: GroupSpec,
    pub founded: Duration,
    /// Since when each diff has been known to be saved, by a receipt or because a replica has shown it.
    saved: BTreeMap<DiffId, Duration>,
    /// Each fresh read that has improved on the last.
    bests: Vec<(Duration, Option<Rank>)>,
    /// The best that was made final, and when.
    result: Option<(Duration, Option<Rank>)>,
    /// By the sum of the diffs' IDs, and the selection.
    merges: BTreeMap<(u128, Option<SelectionId>), Vec<Merge>>,
}

impl History {
    pub fn note_group(&mut self, job: &str, spec: &GroupSpec) {
        let group = GroupHistory {
            job: job.into(),
            spec: spec.clone(),
            founded: elapsed(),
            saved: BTreeMap::new(),
            bests: Vec::new(),
            result: None,
            merges: BTreeMap::new(),
        };
        self.groups.insert(spec.id, group);
    }

    pub fn job(&mut self, job: &str) -> &mut JobHistory {
        self.jobs.entry(job.into()).or_default()
    }

    /// The groups that the promises cover.
    pub fn kept(&self) -> Vec<GroupSpec> {
        let kept = (self.groups.values()).filter(|group| !self.jobs[&group.job].is_deleting);
        kept.map(|group| group.spec.clone()).collect()
    }

    /// Does `check` on a group, if the promises cover it.
    pub fn check(
        &mut self,
        id: GroupId,
        check: impl FnOnce(&mut GroupHistory) -> Result<()>,
    ) -> Result<()> {
        let group = self.groups.get_mut(&id);
        let group = group.filter(|group| !self.jobs[&group.job].is_deleting);
        (group.map_or(Ok(()), check)).map_err(|error| error.context(format!("group {id}")))
    }

    /// Takes a fresh read of the catalogue, which was `asked` for then.
    pub fn check_catalogue(&self, catalogue: &Catalogue, asked: Duration) -> Result<()> {
        for (name, job) in &self.jobs {
            let is_deleted = catalogue.is_deleted(name);
            ensure!(job.is_deleting || !is_deleted, "nobody has deleted {name}");
            let must_be = job.deleted.is_some_and(|at| at < asked);
            ensure!(
                is_deleted || !must_be,
                "promise 1: the deleted {name} is back"
            );
        }
        for group in self.groups.values().filter(|it| it.founded < asked) {
            let is_listed = catalogue.circuits().any(|it| it.spec == group.spec);
            let (job, id) = (&group.job, group.spec.id);
            ensure!(
                is_listed || catalogue.is_deleted(job),
                "promise 1: {job} has lost {id}"
            );
        }
        Ok(())
    }
}

impl GroupHistory {
    pub fn saved_diffs(&self) -> u64 {
        self.saved.len() as u64
    }

    pub fn note_saved(&mut self, diff: DiffId) {
        self.saved.entry(diff).or_insert_with(|| {
            record(diff);
            elapsed()
        });
    }

    /// Takes all that a replica shows. It must have every diff that was known to be saved `before` then.
    pub fn check_contents(&mut self, contents: &[Listed], before: Duration) -> Result<()> {
        let mut shown = BTreeSet::new();
        for Listed { id, parents } in contents {
            let has_parents = parents.iter().all(|parent| shown.contains(parent));
            ensure!(has_parents, "promise 3: {id} is shown before a parent");
            ensure!(shown.insert(*id), "promise 2: {id} is shown twice");
            self.note_saved(*id);
        }
        match (self.saved.iter()).find(|(id, at)| **at < before && !shown.contains(id)) {
            Some((id, at)) => bail!("promise 1: {id} was saved by {at:?}, and is gone"),
            None => Ok(()),
        }
    }

    pub fn check_merges(&mut self, merges: &Merges) -> Result<()> {
        let key = (merges.digest.diff_sum, merges.selection);
        let first = (self.merges.entry(key)).or_insert_with(|| merges.edges.clone());
        ensure!(
            *first == merges.edges,
            "promise 2: the same diffs give other merge results"
        );
        Ok(())
    }

    /// Takes a fresh read of the best, which was `asked` for then by a client that remembered no other.
    pub fn check_best(&mut self, best: Option<Rank>, asked: Duration) -> Result<()> {
        record(best.map(|rank| rank.id));
        if let Some((at, earlier)) = self.bests.iter().rfind(|(at, _)| *at < asked) {
            let is_as_good = better(best, *earlier) == best;
            ensure!(
                is_as_good,
                "promise 4: the best was {earlier:?} by {at:?}, and is {best:?}"
            );
        }
        if let Some((at, result)) = self.result {
            let agrees = best == result || (asked <= at && better(best, result) == result);
            ensure!(agrees, "the result was {result:?}, and is {best:?}");
        }
        if (self.bests.last()).is_none_or(|(_, last)| better(best, *last) != *last) {
            self.bests.push((elapsed(), best));
        }
        Ok(())
    }

    /// Takes the best that has been made final.
    pub fn check_result(&mut self, result: Option<Rank>) -> Result<()> {
        self.check_best(result, Duration::MAX)?;
        self.result = Some((elapsed(), result));
        Ok(())
    }
}
