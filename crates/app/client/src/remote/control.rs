//! Listing, awaiting, stopping, deleting and undeleting jobs.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{anyhow, bail};
use regraft_control::{Applied, Command, Fate, Job, JobKey, JobSummary, Refusal};
use regraft_controller::Error;
use regraft_node::Client;
use regraft_runtime::collections::HashMap;
use tokio::time::{sleep, timeout};

use super::status::{CircuitState, CircuitStatus, JobState, JobStatus};
use super::survey::Survey;
use crate::standing::Standing;

/// A busy job has news all the time. This keeps one who waits from asking for each piece.
const NEWS_GAP: Duration = Duration::from_millis(100);

/// Control's answer, if it comes within the patience of `client`.
pub(super) async fn answer<T>(
    client: &Client,
    question: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    (timeout(client.patience(), question).await).unwrap_or(Err(Error::NoLeader))
}

/// Has one command applied.
pub(super) async fn propose(client: &Client, command: Command) -> Result<Applied, Error> {
    let mut outcomes = answer(client, client.control().propose(vec![command])).await?;
    Ok(outcomes.remove(0)?)
}

/// Whether control says that it has no such job.
pub(super) fn is_gone(error: &Error) -> bool {
    matches!(error, Error::Refused(Refusal::NoSuchJob | Refusal::Deleted))
}

/// What to tell a user of an `error` about the job `id`.
pub(super) fn explained(error: Error, id: &str) -> anyhow::Error {
    match error {
        Error::Refused(Refusal::NoSuchJob) => anyhow!(
            "there is no job {id}: it was deleted, or never submitted; `regraft jobs` lists the jobs"
        ),
        Error::Refused(Refusal::Deleted) => anyhow!("job {id} was deleted"),
        Error::NoLeader => anyhow!(error)
            .context("cannot reach the cluster (`regraft status` shows which nodes answer)"),
        other => other.into(),
    }
}

pub(super) async fn find(client: &Client, id: &str) -> anyhow::Result<(JobKey, Job)> {
    (answer(client, client.control().job(id)).await).map_err(|it| explained(it, id))
}

/// All jobs, the oldest first.
pub(super) async fn summaries(client: &Client) -> anyhow::Result<Vec<JobSummary>> {
    let jobs = answer(client, client.control().jobs()).await;
    let mut jobs = jobs.map_err(|it| explained(it, ""))?;
    jobs.sort_by_key(|it| (it.submitted_ms, it.key.number));
    Ok(jobs)
}

/// How all jobs stand, the oldest first.
pub async fn jobs(client: &Client) -> anyhow::Result<Vec<JobStatus>> {
    let (jobs, now_ms) = (summaries(client).await?, client.control().now_ms());
    Ok(jobs.iter().map(|it| JobStatus::of(it, now_ms)).collect())
}

/// How one job stands, with each of its circuits.
pub async fn job(client: &Client, id: &str) -> anyhow::Result<JobStatus> {
    let ((key, _), control) = (find(client, id).await?, client.control());
    let questions = async {
        tokio::try_join!(
            control.watch(key, None),
            control.overview(),
            control.groups(key)
        )
    };
    let answers = answer(client, questions).await;
    let (news, overview, groups) = answers.map_err(|it| explained(it, id))?;
    let nodes: HashMap<_, _> = overview.nodes.into_iter().collect();
    let groups: HashMap<_, _> = groups.into_iter().map(|it| (it.group, it.seats)).collect();
    let details = news.circuits.iter().map(|(place, circuit)| {
        let seats = circuit.input.and_then(|it| groups.get(&it.files.group));
        let owner = circuit.owner.and_then(|it| nodes.get(&it));
        CircuitStatus {
            owner: (owner.filter(|it| it.is_up())).map(|it| it.profile.name.clone()),
            stored_on: seats
                .into_iter()
                .flatten()
                .map(|it| it.name.clone())
                .collect(),
            ..CircuitStatus::of(circuit).within(&news.summary, *place)
        }
    });
    let mut job = JobStatus {
        details: Some(details.collect()),
        ..JobStatus::of(&news.summary, control.now_ms())
    };
    if news.summary.failed > 0 {
        prefer_noted_results(client, &mut job).await;
    }
    Ok(job)
}

/// After a restore or a recovery, control may fail a circuit that had a result. `fetch` gives that, so it counts here too.
async fn prefer_noted_results(client: &Client, job: &mut JobStatus) -> Option<()> {
    let survey = timeout(client.patience(), Survey::take(client, &job.id)).await;
    for entry in survey.ok()?.ok()?.entries {
        let noted = CircuitStatus::of(&entry.notes.to_circuit());
        let has_result = matches!(noted.state, CircuitState::Final | CircuitState::Stale);
        let shown = job.details.as_mut()?.get_mut(entry.place as usize)?;
        if shown.state == CircuitState::Failed && has_result {
            job.circuits.failed -= 1;
            job.circuits.uploaded += u32::from(entry.decided.is_some_and(|it| it.input.is_none()));
            job.circuits.stale += u32::from(noted.state == CircuitState::Stale);
            // As in control's sums, a circuit whose first cost is not known has no gain.
            job.two_qubit_before += noted.two_qubit.unwrap_or(0);
            job.two_qubit += noted.two_qubit.unwrap_or(0);
            (shown.state, shown.two_qubit, shown.error) = (noted.state, noted.two_qubit, None);
        }
    }
    Some(())
}

/// Has a job finish now, with what it has found. One that has finished stays as it is.
pub async fn stop(client: &Client, id: &str) -> anyhow::Result<()> {
    command(client, id, Command::Stop).await
}

/// Stops a job, and hides it with its results until it is purged or [undeleted](undelete).
pub async fn delete(client: &Client, id: &str) -> anyhow::Result<()> {
    let deleted = async {
        let command = match answer(client, client.control().fate(id)).await? {
            Fate::Listed(job) | Fate::Hidden(job) => Command::Delete(job),
            Fate::Forgotten(job) => Command::SetAside(job, id.into()),
            Fate::Purged(_) => return Err(Refusal::Deleted.into()),
            // A restore or a recovery may have made control forget a job that nodes still hold.
            Fate::Unknown => {
                let group = client.census(Some(id)).await.pop();
                Command::SetAside(group.ok_or(Refusal::NoSuchJob)?.job.into(), id.into())
            }
        };
        propose(client, command).await
    };
    deleted.await.map(drop).map_err(|it| explained(it, id))
}

/// Brings a deleted job back, and tells whether it was deleted.
pub async fn undelete(client: &Client, id: &str) -> anyhow::Result<bool> {
    loop {
        let fate = answer(client, client.control().fate(id)).await;
        let job = match fate.map_err(|it| explained(it, id))? {
            Fate::Hidden(job) => job,
            Fate::Listed(_) | Fate::Forgotten(_) => return Ok(false),
            Fate::Purged(None) => bail!("job {id} has been purged, so it cannot be had back"),
            Fate::Purged(Some(nodes)) => {
                bail!("job {id} was purged early, since {nodes} ran short of room")
            }
            Fate::Unknown => {
                bail!("there is no job {id}, and none was deleted in the last seven days")
            }
        };
        match propose(client, Command::Undelete(job)).await {
            Err(Error::Refused(Refusal::Deleted | Refusal::Superseded)) => {}
            outcome => return outcome.map(|_| true).map_err(|it| explained(it, id)),
        }
    }
}

async fn command(client: &Client, id: &str, command: fn(JobKey) -> Command) -> anyhow::Result<()> {
    let (key, _) = find(client, id).await?;
    let applied = propose(client, command(key)).await;
    applied.map(drop).map_err(|it| explained(it, id))
}

impl Standing {
    /// Shows what control says of a job, but for its circuits.
    pub(super) fn show(&self, job: &JobSummary) {
        self.before.store(job.two_qubit_before, Relaxed);
        (self.removed).store(job.two_qubit_before - job.two_qubit, Relaxed);
        self.workers.store(job.threads as i64, Relaxed);
    }
}

/// Waits until a job has finished or what is left of it is postponed, and shows its progress in `standing`.
///
/// While control is away it goes by the notes beside the results. It fails if those are out of reach too,
/// unless the job is known to have time left.
pub async fn wait(client: &Client, id: &str, standing: &Standing) -> anyhow::Result<JobStatus> {
    let (mut deadline_ms, mut is_told) = (0, false);
    loop {
        match follow(client, id, standing, &mut deadline_ms).await {
            Ok(()) => match job(client, id).await? {
                job if job.state == JobState::Finished => return Ok(job),
                _goes_on_after_all => continue,
            },
            Err(Error::NoLeader) => {}
            Err(error) => return Err(explained(error, id)),
        }
        match Survey::of_nodes(client, id).await {
            Some(survey) if survey.has_finished() => return Ok(survey.status(id)),
            None if client.control().now_ms() >= deadline_ms => {
                bail!(explained(Error::NoLeader, id))
            }
            _ if std::mem::replace(&mut is_told, true) => {}
            _ => tracing::warn!("{}; still waiting", Error::NoLeader),
        }
    }
}

async fn follow(
    client: &Client,
    id: &str,
    standing: &Standing,
    deadline_ms: &mut u64,
) -> Result<(), Error> {
    let (control, mut since) = (client.control(), None);
    let (key, _) = answer(client, control.job(id)).await?;
    loop {
        let news = answer(client, control.watch(key, since)).await?;
        standing.show(&news.summary);
        standing.expect(news.summary.circuits as usize);
        standing
            .finished
            .store(news.summary.finished as usize, Relaxed);
        if news.summary.finished_ms.is_some() || news.summary.is_postponed {
            return Ok(());
        }
        (since, *deadline_ms) = (Some(news.version), news.summary.deadline_ms);
        sleep(NEWS_GAP).await;
    }
}
