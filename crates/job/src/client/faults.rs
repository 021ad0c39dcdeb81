//! Finds the fault that kept a circuit from being searched, if it was not mere lack of time.

use std::time::Duration;

use futures_util::future::join_all;
use regraft_node::{Client, Error, GroupSpec, Member, NodeName, NodeStatus};
use regraft_store::quorum;
use tokio::sync::OnceCell;

use crate::protocol::{Tally, WORKERS_READING};

type Statuses = Vec<(NodeName, Result<NodeStatus, Error>)>;

/// Asks the nodes what is wrong, at most twice for a whole job.
#[derive(Default)]
pub(super) struct Inquest {
    /// From the middle of the job, since its end may leave no time for answers.
    early: OnceCell<Statuses>,
    late: OnceCell<Statuses>,
}

async fn survey(client: &Client) -> Statuses {
    let members = client.cluster().map(|cluster| cluster.members().to_vec());
    let ask = async |member: Member| (member.name.clone(), client.status(&member.name).await);
    join_all(members.into_iter().flatten().map(ask)).await
}

impl Inquest {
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
        // The runtime queues work for which it cannot start a thread, and tells nobody.
        if let Err(cause) = std::thread::Builder::new().spawn(|| ()) {
            return Some(format!("cannot start a thread: {cause}"));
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
