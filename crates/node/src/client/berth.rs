//! Room for a group whose input, and so whose ID, is not known yet.

use std::sync::Arc;

use futures_util::future::join_all;
use regraft_circuit::Circuit;
use regraft_runtime::random::random;
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::{AbortHandle, spawn};
use regraft_store::GroupId;
use tokio::time::sleep;

use super::Client;
use super::claims::Claims;
use crate::host::room::{CLAIM_LIFE, plain_gates, plain_replica_bytes, replica_bytes};
use crate::protocol::Call;
use crate::{Error, GroupSpec, NodeName};

/// Nodes that a group could be placed on, which keep its memory until this is dropped. They refuse no
/// group that [takes its place](Client::with_berth).
pub struct Berth {
    /// Its ID is that of the claims, and of no group.
    pub(super) spec: GroupSpec,
    /// How many of them have agreed to it. The others only make up the number.
    willing: usize,
    renewal: AbortHandle,
    _claims: Claims,
}

/// A berth, until a group has been listed in it.
pub(super) type Vacancy = Arc<Mutex<Option<Arc<Berth>>>>;

impl Berth {
    /// How many gates to reserve for `root`, whose long angles count as several.
    pub fn gates_for(root: &Circuit) -> u64 {
        plain_gates(replica_bytes(root))
    }

    /// Its nodes.
    pub fn nodes(&self) -> &[NodeName] {
        &self.spec.replicas
    }

    /// At most so many of its nodes can be relied on, if the `doubted` ones cannot.
    pub fn sound_nodes(&self, doubted: &[NodeName]) -> usize {
        let nodes = self.spec.replicas.iter();
        (self.willing).min(nodes.filter(|it| !doubted.contains(it)).count())
    }

    /// Leaves it to a group's own claims to keep the memory.
    pub(super) fn enter(&self) {
        self.renewal.abort();
    }
}

impl Drop for Berth {
    fn drop(&mut self) {
        self.renewal.abort();
    }
}

impl Client {
    /// Finds a berth for a group of so many `gates`. It makes one attempt, which fails where founding would.
    pub async fn reserve(&self, gates: u64) -> Result<Berth, Error> {
        self.find_berth(gates, false).await
    }

    /// The same for a group that has had a berth, and that its circuit cannot go on without. Other
    /// circuits may have been admitted since, so nodes give it whatever memory they are measured to have.
    pub async fn reserve_owed(&self, gates: u64) -> Result<Berth, Error> {
        self.find_berth(gates, true).await
    }

    async fn find_berth(&self, gates: u64, is_owed: bool) -> Result<Berth, Error> {
        let (id, bytes) = (GroupId(random()), plain_replica_bytes(gates));
        let mut claims = Claims::new(self, id, None);
        claims.is_owed = is_owed;
        let (spec, starts) = self.place(&claims, bytes).await?;
        claims.keep_only(&spec.replicas);
        let (client, nodes) = (self.clone(), spec.replicas.clone());
        let renewal = spawn(async move {
            let renew = |node| client.call(node, Call::Assign(id, id, bytes));
            loop {
                sleep(CLAIM_LIFE / 4).await;
                join_all(nodes.iter().map(renew)).await;
            }
        });
        Ok(Berth {
            spec,
            willing: starts.len(),
            renewal: renewal.abort_handle(),
            _claims: claims,
        })
    }

    /// Whether it was [given a berth](Client::with_berth).
    pub fn has_berth(&self) -> bool {
        self.berth.is_some()
    }

    /// The same client, which founds its next group in `berth`.
    pub fn with_berth(&self, berth: Option<Arc<Berth>>) -> Self {
        Self {
            berth: berth.map(|berth| Arc::new(Mutex::new(Some(berth)))),
            ..self.clone()
        }
    }
}
