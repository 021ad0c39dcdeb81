//! What clients and owners read of control.

use std::collections::BTreeMap;

use regraft_store::GroupId;
use serde::{Deserialize, Serialize};

use crate::absence::Absence;
use crate::command::Refusal;
use crate::group::{Kind, Stage};
use crate::ids::{CircuitId, JobKey, Version};
use crate::job::{Circuit, Ending, Submission};
use crate::progress::Holdup;
use crate::state::State;

/// The node in one seat, with all that it takes to reach it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seated {
    /// As in its [`Profile`](crate::Profile).
    pub name: String,
    /// Likewise.
    pub address: String,
    /// Likewise.
    pub machine: String,
    /// As in its [`Holder`](crate::Holder).
    pub generation: u32,
    /// Whether it is up, and not known to be behind.
    pub is_serving: bool,
}

/// Where a group's records are now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seating {
    /// The group.
    pub group: GroupId,
    /// Its job.
    pub job: JobKey,
    /// What its client calls that.
    pub job_id: String,
    /// As in [`Group`](crate::Group).
    pub name: String,
    /// Likewise.
    pub kind: Kind,
    /// Likewise.
    pub stage: Stage,
    /// Its replicas.
    pub seats: Vec<Seated>,
    /// Whether it has gone on without [holders](crate::Group::unheard) that may alone have a saved record.
    pub may_lack_saved: bool,
}

/// All that an owner starts from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Brief {
    /// What was asked of its job.
    pub submission: Submission,
    /// When that was.
    pub submitted_ms: u64,
    /// How many circuits the job has.
    pub job_circuits: u32,
    /// When its result is due.
    pub deadline_ms: u64,
    /// How it stands.
    pub circuit: Circuit,
    /// Those of its groups that have had absent holders.
    pub absences: BTreeMap<GroupId, Absence>,
    /// Why its search is over, if an owner has ended that before its time.
    pub early_end: Option<crate::EarlyEnd>,
    /// How often control had been recovered when that last happened while the circuit ran, or zero.
    pub recoveries: u32,
    /// How many nodes are up.
    pub nodes: u32,
    /// Their search threads.
    pub threads: u64,
}

/// How a job stands, in a few numbers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobSummary {
    /// The job.
    pub key: JobKey,
    /// What was asked for, but with no `keep_ms` once the job has been had back.
    pub submission: Submission,
    /// As in [`Job`](crate::Job).
    pub submitted_ms: u64,
    /// Likewise.
    pub stopped_ms: Option<u64>,
    /// Likewise.
    pub finished_ms: Option<u64>,
    /// When every result is due.
    pub deadline_ms: u64,
    /// How many circuits it has.
    pub circuits: u32,
    /// How many of them are uploaded.
    pub uploaded: u32,
    /// How many have ended, in any way.
    pub finished: u32,
    /// How many of those are stale.
    pub stale: u32,
    /// How many of those have failed.
    pub failed: u32,
    /// How many of those are [imported](Ending::Imported).
    pub imported: u32,
    /// Whether it was [adopted](crate::Command::Adopt), so that only the costs of its results are known.
    pub is_adopted: bool,
    /// The two-qubit gates that the circuits with a [cost](Circuit::cost) began with.
    pub two_qubit_before: i64,
    /// Those that they have now.
    pub two_qubit: i64,
    /// The search threads that work for it, by their nodes' heartbeats.
    pub threads: u64,
    /// Those of the whole cluster.
    pub cluster_threads: u64,
    /// The places of the circuits that do not go on, each with why. The leader [adds](crate::Progress::explain) them.
    pub holdups: BTreeMap<u32, Holdup>,
    /// Whether its time is over, and only those are left. They finish once their causes are gone.
    pub is_postponed: bool,
}

/// What has changed in a job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobNews {
    /// What to ask from next time.
    pub version: Version,
    /// The whole job.
    pub summary: JobSummary,
    /// The circuits that have changed, each after its place.
    pub circuits: Vec<(u32, Circuit)>,
}

impl State {
    /// Where the records of `group` are, unless control knows of no place, or its job is deleted.
    pub fn seating(&self, id: GroupId) -> Option<Seating> {
        self.seats(id).filter(|it| !self.is_hidden(it.job))
    }

    /// The same for its holders, which keep a hidden job whole.
    pub fn seats(&self, id: GroupId) -> Option<Seating> {
        let group = self.groups().get(&id).filter(|it| it.is_kept_whole())?;
        let seats = group.seats.iter().map(|holder| {
            let profile = &self.nodes()[&holder.node].profile;
            Seated {
                name: profile.name.clone(),
                address: profile.address.clone(),
                machine: profile.machine.clone(),
                generation: holder.generation,
                is_serving: self.is_serving(holder),
            }
        });
        Some(Seating {
            group: id,
            job: group.job,
            job_id: self.id_of(group.job).clone(),
            name: group.name.clone(),
            kind: group.kind,
            stage: group.stage,
            seats: seats.collect(),
            may_lack_saved: group.may_lack_saved(),
        })
    }

    /// The groups of `job` that have seats.
    pub fn seatings(&self, job: JobKey) -> Vec<Seating> {
        self.index
            .groups_of_job(job)
            .into_iter()
            .filter_map(|id| self.seating(id))
            .collect()
    }

    /// The search threads of the nodes that are up.
    pub fn threads(&self) -> u64 {
        let searchers = self.nodes().values().filter(|it| it.searches());
        searchers.map(|it| u64::from(it.profile.threads)).sum()
    }

    /// For the owner of a circuit.
    pub fn brief(&self, id: CircuitId) -> Result<Brief, Refusal> {
        let (circuit, job) = (self.circuit(id)?.clone(), &self.jobs()[&id.job]);
        Ok(Brief {
            submission: job.submission.clone(),
            submitted_ms: job.submitted_ms,
            job_circuits: job.circuits.len() as u32,
            deadline_ms: job.deadline_of(&circuit),
            circuit,
            absences: self.absences(id),
            early_end: self.early_end(id),
            recoveries: self.recoveries_of(id),
            nodes: self.nodes().values().filter(|it| it.is_up()).count() as u32,
            threads: self.threads(),
        })
    }

    /// How a job stands, for which so many `threads` work.
    pub fn summary(&self, key: JobKey, threads: u64) -> Result<JobSummary, Refusal> {
        let absence = || match self.is_hidden(key) || self.is_purged(key) {
            true => Refusal::Deleted,
            false => Refusal::NoSuchJob,
        };
        let job = self.jobs().get(&key).ok_or_else(absence)?;
        let count = |holds: fn(&&Circuit) -> bool| job.listed().iter().filter(holds).count() as u32;
        let costs = job.listed().iter().filter_map(|it| {
            let now = it.cost()?;
            Some((
                it.two_qubit_before().unwrap_or(now.two_qubit),
                now.two_qubit,
            ))
        });
        let (two_qubit_before, two_qubit) = costs.fold((0i64, 0i64), |sum, it| {
            (sum.0.saturating_add(it.0), sum.1.saturating_add(it.1))
        });
        Ok(JobSummary {
            key,
            submission: Submission {
                keep_ms: self.keep_ms(key),
                ..job.submission.clone()
            },
            submitted_ms: job.submitted_ms,
            stopped_ms: job.stopped_ms,
            finished_ms: job.finished_ms,
            deadline_ms: job.deadline_ms(),
            circuits: job.listed().len() as u32,
            uploaded: count(|it| it.input.is_some()),
            finished: count(|it| it.ending.is_some()),
            stale: count(|it| matches!(it.ending, Some(Ending::Stale(..) | Ending::Forgotten))),
            failed: count(|it| matches!(it.ending, Some(Ending::Failed(_)))),
            imported: count(|it| matches!(it.ending, Some(Ending::Imported(_)))),
            is_adopted: self.is_adopted(key),
            two_qubit_before,
            two_qubit,
            threads,
            cluster_threads: self.threads(),
            holdups: BTreeMap::new(),
            is_postponed: false,
        })
    }

    /// What has changed `since` in a job for which so many `threads` work.
    pub fn news(
        &self,
        key: JobKey,
        threads: u64,
        since: Option<Version>,
    ) -> Result<JobNews, Refusal> {
        let (summary, known) = (self.summary(key, threads)?, self.version().known(since));
        let all = (0..).zip(self.jobs()[&key].listed());
        let changed = all.filter(|(_, it)| known == 0 || it.changed > known);
        Ok(JobNews {
            version: self.version(),
            summary,
            circuits: changed.map(|(place, it)| (place, it.clone())).collect(),
        })
    }

    /// Whether the job has gone `since`, or one of its circuits has changed.
    pub fn has_news_of(&self, key: JobKey, since: Option<Version>) -> bool {
        let known = self.version().known(since);
        let job = self.jobs().get(&key).filter(|_| known > 0);
        job.is_none_or(|job| job.listed().iter().any(|it| it.changed > known))
    }
}
