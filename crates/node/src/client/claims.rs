//! The memory that a founder has [claimed](crate::host::room) for a new group.

use std::collections::HashSet;

use parking_lot::Mutex;
use regraft_circuit::Circuit;
use regraft_store::{GroupId, MAX_REPLICAS};

use super::Client;
use super::jobs::without_stragglers;
use crate::cluster::Fitness;
use crate::host::room::{plain_replica_bytes, replica_bytes};
use crate::protocol::Call;
use crate::{Error, NodeName};

/// Dropping it gives back what the nodes have not been left with.
pub(super) struct Claims {
    client: Client,
    pub group: GroupId,
    nodes: Mutex<HashSet<NodeName>>,
}

impl Claims {
    pub fn new(client: &Client, group: GroupId) -> Self {
        Self {
            client: client.clone(),
            group,
            nodes: Mutex::default(),
        }
    }

    pub async fn make(&self, node: &NodeName, bytes: u64) -> Result<(), Error> {
        self.nodes.lock().insert(node.clone());
        let call = Call::Claim(self.group, bytes);
        self.client.call(node, call).await.map(drop)
    }

    /// Gives back the claims on all but these nodes.
    pub fn keep_only(&mut self, kept: &[NodeName]) {
        let Ok(runtime) = tokio::runtime::Handle::try_current() else {
            return;
        };
        for node in self.nodes.get_mut().extract_if(|node| !kept.contains(node)) {
            let (client, call) = (self.client.clone(), Call::Claim(self.group, 0));
            runtime.spawn(async move { client.call(&node, call).await });
        }
    }

    /// Leaves the claims to the group's replicas.
    pub fn hand_over(mut self) {
        self.nodes.get_mut().clear();
    }
}

impl Drop for Claims {
    fn drop(&mut self) {
        self.keep_only(&[]);
    }
}

impl Client {
    /// Whether this process has the memory to hold a circuit of so many `gates` for a while. One that is
    /// no node is taken to.
    pub fn can_hold(&self, gates: u64) -> bool {
        (self.host.as_ref()).is_none_or(|host| host.spare_bytes() >= plain_replica_bytes(gates))
    }

    /// Fails if the storing nodes lack the memory for an even share of the regions of `circuit`. The first
    /// of those would otherwise take the room of other circuits, in vain.
    pub async fn check_room_for(&self, circuit: &Circuit) -> Result<(), Error> {
        let Some(cluster) = self.cluster() else {
            return Ok(());
        };
        let stores = cluster.members().iter().filter(|it| it.store).count();
        let share = replica_bytes(circuit) * MAX_REPLICAS as u64 / stores.max(MAX_REPLICAS) as u64;
        let sample = cluster.replicas(&rand::random::<[u8; 16]>(), |_| Fitness::Prompt);
        let calls = (sample.iter()).map(|node| self.call(node, Call::Afford(share)));
        let answers = without_stragglers(calls, 1).await;
        let mut refusals = (answers.into_iter().filter_map(Result::err))
            .filter(|error| matches!(error, Error::NoRoom { .. }));
        // In a larger cluster, other nodes may have more to spare than a few that are full.
        let borne = if stores > MAX_REPLICAS {
            sample.len() - 1
        } else {
            0
        };
        refusals.nth(borne).map_or(Ok(()), Err)
    }
}
