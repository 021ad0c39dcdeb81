//! Finds a job's circuits and their results: from control, from the notes beside them, or from both.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use regraft_control::{Circuit, Ending, Job, JobKey, Kind, Refusal, Stored};
use regraft_controller::Error;
use regraft_job::stored::{CircuitNotes, FileGroup, Notes};
use regraft_node::{Client, GroupSpec};
use regraft_store::GroupId;
use tokio::time::sleep;

use super::control::{answer, explained};
use super::shown::Shown;
use super::status::{CircuitCounts, CircuitState, CircuitStatus, JobStatus};

/// How long control has to answer before the nodes are asked as well.
const CONTROL_HEAD_START: Duration = Duration::from_secs(1);
const GROUPS_AT_ONCE: usize = 128;

/// The result that `ending` names, if it names one.
pub(super) fn files_of(ending: &Ending) -> Option<Stored> {
    match ending {
        Ending::Final(_, files) | Ending::Stale(_, files) => Some(*files),
        Ending::Failed(_) | Ending::Imported(_) | Ending::Forgotten => None,
    }
}

/// All that is known of one circuit.
#[derive(Clone)]
pub(super) struct Entry {
    pub place: u32,
    pub name: String,
    pub notes: CircuitNotes,
    /// What control has, if it has answered and has not forgotten the circuit.
    pub decided: Option<Circuit>,
}

impl Entry {
    /// A note comes first: it is what earlier fetches have given, even if control has been restored since.
    pub fn ending(&self) -> Option<&Ending> {
        let decided = || self.decided.as_ref()?.ending.as_ref();
        self.notes.ending.as_ref().or_else(decided)
    }

    pub fn shown(&self) -> Shown {
        Shown::of(self.decided.as_ref(), &self.notes)
    }
}

/// See the module.
pub(super) struct Survey {
    pub key: JobKey,
    pub entries: Vec<Entry>,
    /// How many further circuits the job has, of which nothing is in reach.
    pub missing: usize,
    /// Whether control says that the job has finished, though it may have forgotten how.
    pub is_over: bool,
    /// The notes of the pieces that its circuits are searched in, by their places.
    pub pieces: BTreeMap<u32, CircuitNotes>,
    /// Each group of files, or why its notes could not be read.
    pub groups: BTreeMap<GroupId, Result<FileGroup, regraft_node::Error>>,
}

impl Survey {
    /// It waits for control only if the notes leave something open.
    pub async fn take(client: &Client, id: &str) -> anyhow::Result<Self> {
        let decided = answer(client, async {
            let (key, job) = client.control().job(id).await?;
            Ok((key, job, client.control().groups(key).await?))
        });
        let finished = async {
            sleep(CONTROL_HEAD_START).await;
            Self::of_nodes(client, id).await.filter(Self::has_finished)
        };
        let decided = tokio::select! {
            decided = decided => decided,
            Some(survey) = finished => return Ok(survey),
        };
        let error = match decided {
            Ok((key, job, groups)) => {
                let groups = groups.iter().filter(|it| it.kind == Kind::Files);
                let specs = groups.map(|it| client.learn(it)).collect();
                let survey = Self::read(client, specs, Some((key, job))).await;
                return Ok(survey.expect("control has named the job"));
            }
            Err(deleted @ Error::Refused(Refusal::Deleted)) => return Err(explained(deleted, id)),
            Err(error) => error,
        };
        // Control may be away, or may have forgotten the job in a restore or a recovery.
        let Some(survey) = Self::of_nodes(client, id).await else {
            return Err(explained(error, id));
        };
        if error != Error::NoLeader
            && let Err(deleted @ Error::Refused(Refusal::Deleted)) =
                answer(client, client.control().watch(survey.key, None)).await
        {
            return Err(explained(deleted, id));
        }
        Ok(survey)
    }

    /// From the nodes alone, unless none in reach has anything of the job.
    pub async fn of_nodes(client: &Client, id: &str) -> Option<Self> {
        let groups = client.census(Some(id)).await;
        let files = groups.iter().filter(|it| it.kind == Kind::Files);
        Self::read(client, files.filter_map(GroupSpec::of).collect(), None).await
    }

    async fn read(
        client: &Client,
        specs: Vec<GroupSpec>,
        job: Option<(JobKey, Job)>,
    ) -> Option<Self> {
        let read = |spec| {
            let group = FileGroup::new(client, spec);
            async move { (group.notes().await, group) }
        };
        let mut reads = stream::iter(specs)
            .map(read)
            .buffer_unordered(GROUPS_AT_ONCE);
        let (mut notes, mut groups) = (Notes::default(), BTreeMap::new());
        while let Some((read, group)) = reads.next().await {
            groups.insert(group.id(), read.map(|it| notes.extend(it)).map(|()| group));
        }
        let is_over = job.as_ref().is_some_and(|it| it.1.finished_ms.is_some());
        let (key, mut circuits) = match job {
            Some((key, job)) => (key, Vec::from_iter(job.circuits.into_iter().map(Some))),
            None => (notes.job?.0, Vec::new()),
        };
        // Of a job that it has adopted, control may know less than the notes.
        let noted = notes.job.map_or(0, |it| it.1 as usize);
        circuits.resize(noted.max(circuits.len()), None);
        let count = circuits.len();
        let entries = Vec::from_iter((0..).zip(circuits).filter_map(|(place, decided)| {
            let decided = decided.filter(|it| it.ending != Some(Ending::Forgotten));
            let notes = notes.circuits.remove(&place).unwrap_or_default();
            let name = decided
                .as_ref()
                .map(|it| &it.name)
                .or(notes.name.as_ref())?;
            Some(Entry {
                place,
                name: name.clone(),
                notes,
                decided,
            })
        }));
        let missing = count.saturating_sub(entries.len());
        Some(Self {
            key,
            entries,
            missing,
            is_over,
            pieces: notes.circuits,
            groups,
        })
    }

    /// Whether every circuit is known to have ended.
    pub fn has_finished(&self) -> bool {
        self.missing == 0 && self.entries.iter().all(|it| it.ending().is_some())
    }

    /// What the notes tell of the job `id`, which has finished.
    pub fn status(&self, id: &str) -> JobStatus {
        let details = Vec::from_iter(self.entries.iter().map(|entry| {
            let mut circuit = Circuit::default();
            (circuit.name, circuit.ending) = (entry.name.clone(), entry.ending().cloned());
            CircuitStatus::of(&circuit)
        }));
        let count = |state| details.iter().filter(|it| it.state == state).count() as u32;
        let uploaded = self.entries.iter().filter(|it| it.notes.input.is_some());
        JobStatus {
            id: id.into(),
            circuits: CircuitCounts {
                postponed: 0,
                all: details.len() as u32,
                uploaded: uploaded.count() as u32,
                finished: details.len() as u32,
                stale: count(CircuitState::Stale),
                failed: count(CircuitState::Failed),
            },
            two_qubit: details.iter().filter_map(|it| it.two_qubit).sum(),
            details: Some(details),
            ..JobStatus::default()
        }
    }
}
