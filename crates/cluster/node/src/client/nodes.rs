//! What a client knows of the cluster's members, and asks of them.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use regraft_controller::{Link, Overview, split_contact};
use tokio::time::timeout;

use super::Client;
use crate::host::membership::{Ask, Consent, Told};
use crate::protocol::{Answer, Call};
use crate::{Address, Error, NodeName};

/// How long a list of the nodes waits for control's leader, and then for the nodes that stand in for it.
const LIST_PATIENCE: Duration = Duration::from_secs(1);
/// How many nodes of the cluster file are asked then, besides the voters.
const STAND_INS: usize = 32;
/// Among so many storing nodes, a job is likely to need each.
const MAX_WARMED: usize = 12;

impl Client {
    /// The way to control's leader.
    pub fn control(&self) -> &Arc<Link> {
        &self.shared.control
    }

    /// Whether it reaches other processes.
    pub fn has_cluster(&self) -> bool {
        self.shared.network.is_some()
    }

    /// About how many nodes there are: as control last said, or else by the cluster file.
    pub fn cluster_size(&self) -> usize {
        self.shared.network.as_ref().map_or(1, |it| it.size())
    }

    /// That of the node which it belongs to. Without one, it is a gauge that nobody else reads.
    pub fn lag(&self) -> regraft_runtime::lag::Lag {
        (self.host.as_ref()).map_or_else(Default::default, |it| it.lag().clone())
    }

    /// Likewise, for how long that node's replicas wait for their syncs.
    pub fn disk_lag(&self) -> regraft_runtime::lag::Lag {
        (self.host.as_ref()).map_or_else(Default::default, |it| it.disk_lag().clone())
    }

    /// Takes control's word that the node `name` is at `address`.
    pub fn learn_address(&self, name: &str, address: &str) {
        if let Some(network) = &self.shared.network {
            network.learn_text(name, address);
        }
    }

    /// Connects to a `node` that a user has named, though the cluster file may lack it or have a former address.
    pub async fn reach(&self, node: &NodeName) {
        if let Some(network) = &self.shared.network
            && self
                .with_patience(LIST_PATIENCE)
                .call(node, Call::Ping)
                .await
                .is_err()
        {
            let listed = network.cluster().member(node).map(|it| it.address());
            self.known_nodes().await;
            if network
                .learnt()
                .get(node)
                .is_some_and(|it| Some(it) != listed.as_ref())
            {
                let _down_there_too = timeout(LIST_PATIENCE, network.link(node).returns()).await;
            }
        }
    }

    /// Connects to control's likely voters and to the storing nodes, if those are few. On a far network the
    /// handshakes would otherwise follow one another. It never returns.
    pub async fn warm_up(&self) -> Infallible {
        if let Some(cluster) = self.cluster() {
            let storing = Vec::from_iter(cluster.members().iter().filter(|it| it.store));
            let few = storing.iter().filter(|_| storing.len() <= MAX_WARMED);
            let pings = join_all(few.map(|it| self.ping(&it.name)));
            tokio::join!(self.control().greet_all(), pings);
        }
        std::future::pending().await
    }

    /// How the cluster stands. It learns where all members are. The caller sets the timeout.
    pub async fn overview(&self) -> Result<Overview, regraft_controller::Error> {
        let overview = self.control().overview().await?;
        for (_, node) in &overview.nodes {
            self.learn_address(&node.profile.name, &node.profile.address);
        }
        if let Some(network) = &self.shared.network {
            network.learn_size(overview.nodes.len());
        }
        Ok(overview)
    }

    /// The members, or without control's leader [all that may be](Client::possible_nodes).
    pub async fn known_nodes(&self) -> Vec<NodeName> {
        match timeout(LIST_PATIENCE, self.overview()).await {
            Ok(Ok(it)) => it
                .nodes
                .iter()
                .flat_map(|it| it.1.profile.name.parse())
                .collect(),
            _ => self.possible_nodes().await.into_keys().collect(),
        }
    }

    /// Those of the cluster file, and all that some of them or a voter knows of. It needs no leader.
    pub async fn possible_nodes(&self) -> BTreeMap<NodeName, Address> {
        let Some(network) = &self.shared.network else {
            return BTreeMap::new();
        };
        let (cluster, client) = (network.cluster(), self.with_patience(LIST_PATIENCE));
        let listed = cluster
            .members()
            .iter()
            .map(|it| (it.name.clone(), it.address()));
        let mut asked =
            BTreeMap::from_iter(listed.clone().step_by(listed.len().div_ceil(STAND_INS)));
        for contact in self.control().learnt() {
            let (name, address) = split_contact(&contact);
            network.learn_text(name, address);
            asked.extend(name.parse().ok().zip(address.parse().ok()));
        }
        let lists = join_all(asked.keys().map(|node| client.ask_member(node, Ask::Nodes))).await;
        let mut known = network.learnt();
        for list in lists {
            let Ok(Told::Nodes(nodes)) = list else {
                continue;
            };
            for (node, address) in nodes {
                network.learn(&node, known.entry(node.clone()).or_insert(address).clone());
            }
        }
        listed.chain(known).collect()
    }

    /// Has `node` found the cluster at once, if all listed nodes run and none has been a member. Only
    /// whoever has just made the cluster's keys knows that no other node can hold it.
    pub async fn found_cluster(&self, node: &NodeName) -> Result<(), Error> {
        self.ask_member(node, Ask::Found(Consent::All))
            .await
            .map(drop)
    }

    /// Has `node` found the cluster once two thirds of the listed nodes run, if this client's keys have the
    /// founding token. It does nothing otherwise.
    pub async fn vouch_for_first_start(&self, node: &NodeName) -> Result<(), Error> {
        if self.cluster().is_some_and(|it| it.has_founding_token()) {
            self.ask_member(node, Ask::Found(Consent::Vouched)).await?;
        }
        Ok(())
    }

    /// Has control go on from the log of `node` without a majority, or anew if no node has a log.
    pub async fn recover_control(&self, node: &NodeName) -> Result<(), Error> {
        self.ask_member(node, Ask::Recover).await.map(drop)
    }

    pub(crate) async fn ask_member(&self, node: &NodeName, ask: Ask) -> Result<Told, Error> {
        match self.call(node, Call::Membership(ask)).await? {
            Answer::Membership(told) => Ok(told),
            _ => Err(Error::wrong_answer()),
        }
    }
}
