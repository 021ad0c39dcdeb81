//! Asking the nodes themselves what they hold and whom they reach.

use std::time::Duration;

use regraft_runtime::collections::HashMap;
use regraft_store::{GroupId, Wire, quorum};

use super::Client;
use super::jobs::without_stragglers;
use crate::catalogue::Entry;
use crate::protocol::{Answer, Call};
use crate::{Error, HeldGroup, NodeName};

/// How long nodes have to answer while most of them are silent.
const CENSUS_PATIENCE: Duration = Duration::from_secs(3);

impl Client {
    /// Long enough for a silent link to count as down.
    pub(crate) const LINK_PATIENCE: Duration = Duration::from_secs(7);

    /// The groups of `job`, or of all jobs, on the nodes that answer promptly.
    ///
    /// [`Client::catalogue`] lists them all from then on, even if the saved catalogue has lost them.
    pub async fn census(&self, job: Option<&str>) -> Vec<HeldGroup> {
        let Some(cluster) = self.cluster() else {
            return Vec::new();
        };
        let client = self.with_patience(self.patience.min(CENSUS_PATIENCE));
        let (members, call) = (cluster.members(), Call::Census(job.map(Into::into)));
        let calls = members.iter().map(|it| client.call(&it.name, call.clone()));
        let mut groups = HashMap::<GroupId, HeldGroup>::default();
        for answer in without_stragglers(calls, quorum(members.len())).await {
            let Ok(Answer::Census(held)) = answer else {
                continue;
            };
            for group in held {
                let (id, diffs) = (group.listing.spec.id, group.diffs);
                let known = groups.entry(id).or_insert(group);
                known.diffs = known.diffs.max(diffs);
            }
        }
        self.learn((groups.values()).map(|it| Entry::Circuit(it.listing.clone()).to_bytes()));
        groups.into_values().collect()
    }

    /// Has `node` try its links to its replicas' peers, so that its status tells of any that are cut.
    /// An idle node would not notice. It waits for silent peers, so it is given time for that.
    pub async fn try_links(&self, node: &NodeName) -> Result<(), Error> {
        let client = self.with_patience(self.patience.saturating_add(Self::LINK_PATIENCE));
        client.call(node, Call::TryLinks).await.map(drop)
    }
}
