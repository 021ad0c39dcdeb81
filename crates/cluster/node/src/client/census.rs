//! Asking the nodes themselves what they hold and whom they reach.

use std::time::Duration;

use regraft_control::Seating;
use regraft_store::quorum;

use super::Client;
use super::retries::without_stragglers;
use crate::protocol::{Answer, Call};
use crate::spec::generations_of;
use crate::{Error, NodeName};

/// How long nodes have to answer while most of them are silent.
const CENSUS_PATIENCE: Duration = Duration::from_secs(3);

impl Client {
    /// Long enough for a silent link to count as down.
    pub(crate) const LINK_PATIENCE: Duration = Duration::from_secs(7);

    /// The groups of `job`, or of all jobs, on the nodes that answer promptly, in order of ID. It needs no
    /// control, and finds those too that control has forgotten.
    pub async fn census(&self, job: Option<&str>) -> Vec<Seating> {
        self.census_of(&self.known_nodes().await, job).await
    }

    pub(crate) async fn census_of(&self, nodes: &[NodeName], job: Option<&str>) -> Vec<Seating> {
        let client = self.with_patience(self.patience.min(CENSUS_PATIENCE));
        let calls = nodes
            .iter()
            .map(|it| client.call(it, Call::Census(job.map(Into::into))));
        let mut groups = Vec::new();
        for answer in without_stragglers(calls, quorum(nodes.len())).await {
            if let Ok(Answer::Census(held)) = answer {
                groups.extend(held);
            }
        }
        groups.sort_by_key(|it| (it.group, std::cmp::Reverse(generations_of(it).0)));
        groups.dedup_by_key(|it| it.group);
        groups.iter().for_each(|it| _ = self.learn_seats(it));
        groups
    }

    /// Has `node` try its links to its replicas' peers, so that its status tells of any that are cut.
    /// An idle node would not notice. It waits for silent peers, so it is given time for that.
    pub async fn try_links(&self, node: &NodeName) -> Result<(), Error> {
        let client = self.with_patience(self.patience.saturating_add(Self::LINK_PATIENCE));
        client.call(node, Call::TryLinks).await.map(drop)
    }
}
