//! Finds the fault that kept a circuit from being searched, if it was not mere lack of time.

use std::time::Duration;

use futures_util::future::join_all;
use regraft_node::{Client, Error, GroupSpec, NodeName, NodeStatus};
use regraft_store::quorum;
use tokio::sync::OnceCell;

use crate::protocol::{Tally, WORKERS_READING};

/// Asks the nodes what is wrong. Each question is asked once for a whole job.
#[derive(Default)]
pub(super) struct Inquest {
    statuses: OnceCell<Vec<(NodeName, Result<NodeStatus, Error>)>>,
}

impl Inquest {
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
        let client = client.with_patience(patience);
        let ask = async |node: &NodeName| (node.clone(), client.status(node).await);
        let survey = || join_all(cluster.members().iter().map(|member| ask(&member.name)));
        let statuses = self.statuses.get_or_init(survey).await;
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
