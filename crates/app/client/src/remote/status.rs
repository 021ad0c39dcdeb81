//! How a job stands, as `jobs` and `wait` show it.

use std::time::{Duration, SystemTime};

use anyhow::anyhow;
use regraft_control::{Circuit, Ending, JobSummary};
use serde::Serialize;

use crate::outcome::failure;

/// A job's state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum JobState {
    /// Some inputs have yet to arrive. The others are searched.
    Uploading,
    /// All have arrived, and some have no result yet.
    Running,
    /// It was told to finish early.
    Stopping,
    /// Every circuit has its result, has failed, or is [postponed](CircuitState::Postponed).
    #[default]
    Finished,
}

/// A circuit's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum CircuitState {
    /// Its input has not arrived.
    Unsent,
    /// It waits for an owner or for memory, or is being read.
    Waiting,
    /// It is open to workers, or its result is being written.
    Running,
    /// Its result will never change.
    Final,
    /// Likewise, but every copy of a better one was lost.
    Stale,
    /// Its time is over, and it cannot be finished now. It will be once the cause is gone.
    Postponed,
    /// It has no result.
    Failed,
    /// An earlier release ran it. `fetch` makes its result from what is stored.
    Imported,
}

/// How many of a job's circuits have come how far.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct CircuitCounts {
    /// All of them.
    pub all: u32,
    /// Those whose input has arrived.
    pub uploaded: u32,
    /// Those that have ended, in any way.
    pub finished: u32,
    /// Of those, the stale ones.
    pub stale: u32,
    /// And the failed ones.
    pub failed: u32,
    /// Those that are postponed. They have not ended.
    pub postponed: u32,
}

/// See the module.
#[derive(Clone, Debug, Default, Serialize)]
pub struct JobStatus {
    /// What `submit` printed.
    pub id: String,
    /// Its `--name`.
    pub name: Option<String>,
    /// Its state.
    pub state: JobState,
    /// Its `--priority`.
    pub priority: i32,
    /// Its `--keep`.
    pub keep_seconds: Option<f64>,
    /// When every result is due, by this machine's clock, in RFC 3339.
    pub deadline: Option<String>,
    /// The time until then, or 0 once it has finished.
    pub seconds_left: f64,
    /// Its circuits.
    pub circuits: CircuitCounts,
    /// Whether an earlier release ran it. The next two are then 0, and only `fetch` tells its costs.
    pub imported: bool,
    /// Whether control had lost it. Both counts are then those of its final results alone.
    pub adopted: bool,
    /// The two-qubit gates of those that have been read.
    pub two_qubit_before: i64,
    /// Those of their checked bests.
    pub two_qubit: i64,
    /// The search threads that work for it now.
    pub threads: u64,
    /// Their share of the cluster's, from 0 to 1.
    pub share: f64,
    /// Each circuit, if this job was asked for.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub details: Option<Vec<CircuitStatus>>,
}

/// How one circuit stands.
#[derive(Clone, Debug, Serialize)]
pub struct CircuitStatus {
    /// The file name of its result.
    pub name: String,
    /// Its state.
    pub state: CircuitState,
    /// The node that sees it through.
    pub owner: Option<String>,
    /// The nodes that hold its input and its result.
    pub stored_on: Vec<String>,
    /// The two-qubit gates of its lowered input.
    pub two_qubit_before: Option<i64>,
    /// Those of its checked best.
    pub two_qubit: Option<i64>,
    /// Why it has failed, is postponed, or does not go on.
    pub error: Option<String>,
    /// What has cut its search short, if that has been [looked up](super::add_faults).
    pub fault: Option<String>,
}

impl JobStatus {
    /// At the cluster's time `now_ms`.
    pub(super) fn of(job: &JobSummary, now_ms: u64) -> Self {
        let deadline = regraft_runtime::time::wall_clock()
            .checked_add(Duration::from_millis(job.deadline_ms))
            .and_then(|it| it.checked_sub(Duration::from_millis(now_ms)))
            .filter(|&it| it >= SystemTime::UNIX_EPOCH);
        let state = match (job.finished_ms, job.stopped_ms) {
            (Some(_), _) => JobState::Finished,
            _ if job.is_postponed => JobState::Finished,
            (_, Some(_)) => JobState::Stopping,
            _ if job.uploaded + job.failed < job.circuits => JobState::Uploading,
            _ => JobState::Running,
        };
        let end_ms = job.finished_ms.unwrap_or(job.deadline_ms);
        Self {
            id: job.submission.id.clone(),
            name: job.submission.name.clone(),
            state,
            priority: job.submission.priority,
            keep_seconds: job.submission.keep_ms.map(|it| it as f64 / 1e3),
            deadline: deadline.map(|it| humantime::format_rfc3339_seconds(it).to_string()),
            seconds_left: end_ms.saturating_sub(now_ms) as f64 / 1e3,
            imported: job.imported > 0,
            adopted: job.is_adopted,
            circuits: CircuitCounts {
                all: job.circuits,
                uploaded: job.uploaded,
                finished: job.finished,
                stale: job.stale,
                failed: job.failed,
                postponed: u32::from(job.is_postponed) * (job.circuits - job.finished),
            },
            two_qubit_before: job.two_qubit_before,
            two_qubit: job.two_qubit,
            threads: job.threads,
            share: (job.threads as f64 / job.cluster_threads.max(1) as f64).min(1.0),
            details: None,
        }
    }
}

impl CircuitStatus {
    /// The same, with what holds up the circuit at `place` of `job`.
    pub(super) fn within(mut self, job: &JobSummary, place: u32) -> Self {
        if let Some(holdup) = job.holdups.get(&place) {
            self.error = Some(failure(&self.name, &anyhow!(holdup.clone())).error);
            if job.is_postponed {
                self.state = CircuitState::Postponed;
            }
        }
        self
    }

    /// Without its nodes.
    pub(super) fn of(circuit: &Circuit) -> Self {
        let (state, error) = match &circuit.ending {
            Some(Ending::Final(..)) => (CircuitState::Final, None),
            Some(Ending::Stale(..) | Ending::Forgotten) => (CircuitState::Stale, None),
            Some(Ending::Failed(cause)) => (
                CircuitState::Failed,
                Some(failure(&circuit.name, &anyhow!(cause.clone())).error),
            ),
            Some(Ending::Imported(_)) => (CircuitState::Imported, None),
            None if circuit.input.is_none() => (CircuitState::Unsent, None),
            None if circuit.first_cost().is_none() => (CircuitState::Waiting, None),
            None => (CircuitState::Running, None),
        };
        Self {
            name: circuit.name.clone(),
            state,
            owner: None,
            stored_on: Vec::new(),
            two_qubit_before: circuit.two_qubit_before(),
            two_qubit: circuit.cost().map(|it| it.two_qubit),
            error,
            fault: None,
        }
    }
}
