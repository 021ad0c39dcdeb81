//! Finds the fault that kept a circuit from being searched, if it was not mere lack of time.

use std::sync::OnceLock;
use std::time::Duration;

use futures_util::future::join_all;
use regraft_node::{Client, Error, GroupSpec, Member, NodeName, NodeStatus};
use regraft_store::quorum;
use tokio::sync::OnceCell;

use crate::protocol::{Tally, WORKERS_READING};

const THREAD_PROBE_GAP: Duration = Duration::from_millis(250);

type Statuses = Vec<(NodeName, Result<NodeStatus, Error>)>;

/// Asks the nodes what is wrong, at most twice for a whole job.
#[derive(Default)]
pub(super) struct Inquest {
    /// From the middle of the job, since its end may leave no time for answers.
    early: OnceCell<Statuses>,
    late: OnceCell<Statuses>,
    /// The first refusal of a thread. There may be room again by the end of the job.
    refusal: OnceLock<String>,
}

async fn survey(client: &Client) -> Statuses {
    let members = client.cluster().map(|cluster| cluster.members().to_vec());
    let ask = async |member: Member| (member.name.clone(), client.status(&member.name).await);
    join_all(members.into_iter().flatten().map(ask)).await
}

impl Inquest {
    /// Why a thread could not start, now or at an earlier call. The runtime queues work for which it
    /// cannot start one, and tells nobody.
    pub fn refused_thread(&self) -> Option<String> {
        if self.refusal.get().is_none()
            && let Err(cause) = std::thread::Builder::new().spawn(|| ())
        {
            (self.refusal).get_or_init(|| format!("cannot start a thread: {cause}"));
        }
        self.refusal.get().cloned()
    }

    /// Tries to start a thread now and then, until one is refused.
    pub async fn watch_threads(&self) {
        while self.refused_thread().is_none() {
            tokio::time::sleep(THREAD_PROBE_GAP).await;
        }
    }

    /// Asks while there is time. Call it for a job that has shown no gain.
    pub async fn prepare(&self, client: &Client) {
        self.early.get_or_init(|| survey(client)).await;
    }

    /// Why nobody searched a circuit. `group` is `None` if it was never saved, and `symptom` is the
    /// last error that the client met on its behalf.
    pub async fn cause(
        &self,
        client: &Client,
        patience: Duration,
        (group, tallies): (Option<&GroupSpec>, &[Tally]),
        symptom: Option<String>,
    ) -> Option<String> {
        if let Some(fault) = tallies.iter().find_map(|tally| tally.fault.clone()) {
            return Some(fault);
        }
        if let Some(refusal) = self.refusal.get() {
            return Some(refusal.clone());
        }
        let Some(cluster) = client.cluster() else {
            return symptom;
        };
        let survey = async || {
            let mut late = survey(&client.with_patience(patience)).await;
            for (late, early) in late.iter_mut().zip(self.early.get().into_iter().flatten()) {
                if late.0 == early.0 && matches!(late.1, Err(Error::TimedOut)) {
                    late.1 = early.1.clone();
                }
            }
            late
        };
        let statuses = self.late.get_or_init(survey).await;
        let groups = group.map(|group| &group.replicas[..]).into_iter();
        let mut groups = groups.chain([cluster.catalogue_replicas()]);
        (groups.find_map(|replicas| lost_majority(replicas, statuses)))
            .or_else(|| no_workers(statuses))
            .or(symptom)
    }
}

fn lost_majority(
    replicas: &[NodeName],
    statuses: &[(NodeName, Result<NodeStatus, Error>)],
) -> Option<String> {
    let ours = statuses.iter().filter(|(node, _)| replicas.contains(node));
    let causes: Vec<String> = ours
        .filter_map(|(_, status)| status.as_ref().err())
        .filter(|error| matches!(error, Error::Unreachable { .. }))
        .map(Error::to_string)
        .collect();
    (replicas.len() - causes.len() < quorum(replicas.len())).then(|| causes.join("; "))
}

fn no_workers(statuses: &[(NodeName, Result<NodeStatus, Error>)]) -> Option<String> {
    let may_search = |status: &Result<NodeStatus, Error>| match status {
        Ok(status) => (status.readings.iter())
            .any(|reading| reading.name == WORKERS_READING && reading.value > 0.0),
        Err(error) => *error == Error::TimedOut,
    };
    let has_none = !statuses.iter().any(|(_, status)| may_search(status));
    has_none.then(|| "no node that answers has a search thread".into())
}
