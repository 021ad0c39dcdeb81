//! Submitting and stopping jobs.

use super::{Checked, require, require_at_most, require_short, require_valid};
use crate::command::Refusal;
use crate::deletion::Fate;
use crate::ids::{CircuitId, ClusterEpoch, JobKey};
use crate::index::Change;
use crate::job::{Circuit, Job, Submission};
use crate::state::State;

const MAX_JOBS: usize = 100_000;
pub(super) const MAX_CIRCUITS: usize = 100_000;
/// Every voter holds the names of all jobs, and a client reads those of one at once.
const MAX_NAMES_BYTES: usize = 32 << 20;

/// Refuses the `names` of a job's circuits if they are too many or too long.
pub fn check_names<'a>(names: impl Iterator<Item = &'a String> + Clone) -> Result<(), Refusal> {
    require_at_most(names.clone().count(), MAX_CIRCUITS, "circuits")?;
    require_short(names.clone())?;
    let bytes = names.map(String::len).sum();
    require_at_most(bytes, MAX_NAMES_BYTES, "bytes of file names")
}

fn named(name: String) -> Circuit {
    Circuit {
        name,
        ..Circuit::default()
    }
}

impl State {
    pub(super) fn begin_epoch(&mut self, epoch: ClusterEpoch) -> Checked {
        if self.tables.submitted.contains_key(&epoch) {
            return require(epoch == self.version().epoch, Refusal::Superseded);
        }
        self.tables.submitted.retain(|_, jobs| *jobs > 0);
        self.tables.submitted.insert(epoch, 0);
        self.tables.version.epoch = epoch;
        Ok(())
    }

    pub(crate) fn count_job(&mut self, change: Change, job: JobKey, circuits: &[Circuit]) {
        self.tables.jobs_changed = self.tables.version.proposals;
        for (place, circuit) in (0..).zip(circuits) {
            self.index
                .count_circuit(change, CircuitId { job, place }, circuit);
        }
    }

    pub(super) fn require_room_for_job(&self) -> Checked {
        let count = self.jobs().len() + self.tables.hidden_jobs.len();
        let what = "jobs, with those deleted in the last week,";
        require_at_most(count + 1, MAX_JOBS, what)
    }

    pub(super) fn submit(&mut self, submission: Submission, names: Vec<String>) -> Checked<JobKey> {
        if let Some(key) = self.job_with_id(&submission.id) {
            let job = &self.jobs()[&key];
            // An adopted job's terms are lost. Its client compares the inputs.
            let is_retry = (job.submission == submission || self.is_adopted(key))
                && job.listed().iter().map(|it| &it.name).eq(&names);
            return require_valid(is_retry, "another job has that ID").map(|()| key);
        }
        match self.fate(&submission.id) {
            Fate::Hidden(_) | Fate::Purged(_) => return Err(Refusal::Deleted),
            fate => require_valid(fate == Fate::Unknown, "another job has that ID")?,
        }
        self.require_room_for_job()?;
        require_at_most(names.len(), MAX_CIRCUITS, "circuits")?;
        require_short(names.iter().chain([&submission.id]).chain(&submission.name))?;

        let epoch = self.version().epoch;
        let submitted = self.tables.submitted.entry(epoch).or_default();
        let key = JobKey {
            epoch,
            number: *submitted,
        };
        *submitted = submitted.saturating_add(1);
        let job = Job {
            submission,
            submitted_ms: self.now_ms(),
            attested: Default::default(),
            stopped_ms: None,
            finished_ms: names.is_empty().then_some(self.now_ms()),
            skipped_ms: 0,
            circuits: names.into_iter().map(named).collect(),
        };
        self.count_job(Change::Add, key, &job.circuits);
        self.tables.jobs.insert(key, job);
        Ok(key)
    }

    pub(super) fn submit_part(
        &mut self,
        submission: Submission,
        names: Vec<String>,
        (first, count): (usize, usize),
    ) -> Checked<JobKey> {
        require_at_most(count, MAX_CIRCUITS, "circuits")?;
        let end = first + names.len();
        require_valid(first < end && end <= count, "a part lies within its job")?;
        let Some(key) = self.job_with_id(&submission.id) else {
            require(first == 0, Refusal::NoSuchJob)?;
            return self.submit(submission, names);
        };
        let job = &self.jobs()[&key];
        let known = || job.listed().iter().map(|it| &it.name);
        let has_begun = |it: &Circuit| it.input.is_some() || it.ending.is_some();
        let is_same = (job.submission == submission || self.is_adopted(key))
            && (first..=count).contains(&known().len())
            && known().skip(first).zip(&names).all(|(a, b)| a == b)
            && (known().len() == count
                || job.finished_ms.is_none() && !job.circuits.iter().any(has_begun));
        require_valid(is_same, "another job has that ID")?;
        let (listed, new) = (known().len(), names.iter().skip(known().len() - first));
        check_names(known().chain(new.clone()))?;
        for (place, circuit) in (listed as u32..).zip(new.cloned().map(named)) {
            (self.index).count_circuit(Change::Add, CircuitId { job: key, place }, &circuit);
            (self.tables.jobs.entry(key)).and_modify(|it| it.circuits.push(circuit));
        }
        Ok(key)
    }

    pub(super) fn stop(&mut self, key: JobKey) -> Checked {
        let now_ms = self.now_ms();
        let job = self.tables.jobs.get_mut(&key).ok_or(Refusal::NoSuchJob)?;
        if job.finished_ms.is_none() && job.stopped_ms.is_none() {
            job.stopped_ms = Some(now_ms);
            for place in 0..job.circuits.len() as u32 {
                self.touch_owner(CircuitId { job: key, place });
            }
            self.touch_search();
        }
        Ok(())
    }

    pub(super) fn skip_to(&mut self, at_ms: u64) {
        let running = self.jobs().values().filter(|it| it.finished_ms.is_none());
        let last_ms = running.map(Job::deadline_ms).max().unwrap_or(0);
        let skipped_ms = at_ms.min(last_ms).saturating_sub(self.now_ms());
        self.tables.now_ms += skipped_ms;
        let finished = self
            .tables
            .jobs
            .values_mut()
            .filter(|it| it.finished_ms.is_some());
        for job in finished {
            job.skipped_ms = job.skipped_ms.saturating_add(skipped_ms);
        }
        for deletion in self.tables.deleted.values_mut().map(|it| &mut it.deletion) {
            deletion.purge_ms = deletion.purge_ms.saturating_add(skipped_ms);
        }
    }
}
