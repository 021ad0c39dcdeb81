//! The memory that a founder has [claimed](crate::host::room) for a new group, or a coordinator for a cut.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use regraft_circuit::Circuit;
use regraft_runtime::collections::HashSet;
use regraft_runtime::random::random;
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::Handle;
use regraft_store::{GroupId, MAX_REPLICAS};

use super::jobs::without_stragglers;
use super::{Berth, Client, Connections};
use crate::cluster::Fitness;
use crate::host::room::{plain_replica_bytes, replica_bytes};
use crate::protocol::Call;
use crate::{Error, Host, NodeName};

/// How long a node has to take back a claim before the next is made.
const YIELDING: Duration = Duration::from_millis(500);

/// Dropping it gives back what the nodes have not been left with.
pub(super) struct Claims {
    client: Client,
    pub group: GroupId,
    /// See [`Client::reserve_owed`].
    pub is_owed: bool,
    berth: Option<Arc<Berth>>,
    nodes: Mutex<HashSet<NodeName>>,
}

impl Claims {
    pub fn new(client: &Client, group: GroupId, berth: Option<Arc<Berth>>) -> Self {
        berth.iter().for_each(|berth| berth.enter());
        Self {
            client: client.clone(),
            group,
            is_owed: false,
            berth,
            nodes: Mutex::default(),
        }
    }

    /// What ranks the nodes. A berth's key leads to its nodes again, unless better ones have come.
    pub fn key(&self) -> GroupId {
        self.berth.as_ref().map_or(self.group, |it| it.spec.id)
    }

    pub async fn make(&self, node: &NodeName, bytes: u64) -> Result<(), Error> {
        self.nodes.lock().insert(node.clone());
        let call = match self.berth.as_ref().map(|berth| &berth.spec) {
            Some(berth) if berth.replicas.contains(node) => {
                Call::Assign(berth.id, self.group, bytes)
            }
            _ if self.is_owed => Call::ClaimOwed(self.group, bytes),
            _ => Call::Claim(self.group, bytes),
        };
        self.client.call(node, call).await.map(drop)
    }

    /// Gives back the claims that have been made, until the next attempt. Founders that each kept a part
    /// of the room would wait for each other. A berth has been promised, and is kept.
    pub async fn yield_room(&self) {
        if self.berth.is_some() {
            return;
        }
        let nodes = self.nodes.lock().clone();
        let client = self.client.with_patience(YIELDING);
        let give_back = |node| client.call(node, Call::Claim(self.group, 0));
        join_all(nodes.iter().map(give_back)).await;
    }

    /// Gives back the claims on all but these nodes.
    pub fn keep_only(&mut self, kept: &[NodeName]) {
        let Some(runtime) = Handle::try_current() else {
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

/// Memory that a node has set aside for work on a circuit, until this is dropped.
pub struct Borrowed(Arc<Connections>, u64);

impl Drop for Borrowed {
    fn drop(&mut self) {
        self.0.borrowed.fetch_sub(self.1, Relaxed);
    }
}

impl Client {
    /// Sets aside the memory for a circuit of so many `gates`, whether or not there is that much.
    pub fn borrow(&self, gates: u64) -> Borrowed {
        let bytes = plain_replica_bytes(gates);
        self.shared.borrowed.fetch_add(bytes, Relaxed);
        Borrowed(self.shared.clone(), bytes)
    }

    /// The same, if this process can spare it. One that is no node is taken to.
    pub fn try_borrow(&self, gates: u64) -> Option<Borrowed> {
        let borrowed = self.borrow(gates);
        let fits = |host: &Host| self.borrowed_bytes() <= host.spare_bytes();
        self.host.as_ref().is_none_or(fits).then_some(borrowed)
    }

    /// How much of [`Host::spare_bytes`] is set aside.
    pub fn borrowed_bytes(&self) -> u64 {
        self.shared.borrowed.load(Relaxed)
    }

    /// Fails if the storing nodes lack the memory for an even share of the regions of `circuit`. The first
    /// of those would otherwise take the room of other circuits, in vain.
    pub async fn check_room_for(&self, circuit: &Circuit) -> Result<(), Error> {
        self.check_room(replica_bytes(circuit)).await
    }

    /// The same, for a circuit of which only the number of `gates` is known. Passing promises nothing:
    /// only a [`Berth`] does.
    pub async fn check_room_for_gates(&self, gates: u64) -> Result<(), Error> {
        self.check_room(plain_replica_bytes(gates)).await
    }

    async fn check_room(&self, bytes: u64) -> Result<(), Error> {
        let Some(cluster) = self.cluster() else {
            return Ok(());
        };
        let stores = cluster.members().iter().filter(|it| it.store).count();
        let share = bytes * MAX_REPLICAS as u64 / stores.max(MAX_REPLICAS) as u64;
        let sample = cluster.replicas(&random::<[u8; 16]>(), |_| Fitness::Prompt);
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
