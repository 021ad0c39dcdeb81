//! The service that runs on top of a node's replicas.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use regraft_control::Circuit;
use regraft_controller::{Activity, Orders};
use regraft_runtime::collections::HashMap;
use regraft_store::GroupId;

use super::{GroupHandle, Host};
use crate::Reading;

/// What runs on top of a node's replicas. No method may block.
pub trait Service: Send + Sync + 'static {
    /// Says, once, that a circuit's replica has caught up and holds the saved input. Of a
    /// replica that began asleep, it is said only when the replica or the service is first needed.
    fn group_ready(&self, group: GroupHandle);

    /// Says that a group's job was deleted, or its replica has stopped or lost its seat, so that its handle answers
    /// [`Error::Deleted`] from now on. Or the group is retired, and unused: it is then ready
    /// again when it is next needed.
    fn group_deleted(&self, group: GroupId);

    /// Answers [`Client::call_service`]. The node may not hold the group.
    fn call(self: Arc<Self>, group: GroupId, request: Bytes) -> BoxFuture<'static, Bytes>;

    /// Numbers for the node's status and metrics.
    fn readings(&self) -> Vec<Reading>;

    /// Gives the answer to each heartbeat, after the replicas have had it. Once the service is plugged
    /// in, [whole](Orders::is_whole) orders are the first to come.
    fn orders(&self, _orders: &Orders) {}

    /// The circuits that these notes of a job's files tell of, for a control that has lost the job. All have ended.
    fn circuits_in(&self, _notes: &[Vec<u8>]) -> Vec<Circuit> {
        Vec::new()
    }

    /// The job's name and `keep_ms` by the same notes.
    fn terms_in(&self, _notes: &[Vec<u8>]) -> (Option<String>, Option<u64>) {
        (None, None)
    }

    /// What the next heartbeat says of the workers.
    fn activity(&self) -> Activity {
        Activity::default()
    }
}

/// The service, and the groups that are ready for it.
#[derive(Default)]
pub(super) struct Plug {
    pub service: Option<Arc<dyn Service>>,
    /// Whether that has had whole orders.
    pub has_orders: bool,
    ready: HashMap<GroupId, GroupHandle>,
}

impl Host {
    /// Plugs in `service`, and tells it of the groups that are ready already.
    pub fn set_service(&self, service: Arc<dyn Service>) {
        let ready: Vec<_> = {
            let mut plug = self.0.plug.lock();
            plug.service = Some(service.clone());
            plug.ready.values().cloned().collect()
        };
        ready
            .into_iter()
            .for_each(|group| service.group_ready(group));
        self.confirm_seats();
    }

    pub(super) fn service(&self) -> Option<Arc<dyn Service>> {
        self.0.plug.lock().service.clone()
    }

    /// Hands a group that has begun to serve to the service, unless that has been done.
    pub(super) fn introduce(&self, group: &GroupHandle) {
        // The service is told under the lock, so that it hears of a withdrawal in the right order.
        let mut plug = self.0.plug.lock();
        if plug.ready.contains_key(&group.id()) || group.inbox().is_closed() {
            return;
        }
        plug.ready.insert(group.id(), group.clone());
        if let Some(service) = &plug.service {
            service.group_ready(group.clone());
        }
        if group.is_retired() {
            // Its driver takes it back.
            group.stir();
        }
    }

    /// Takes a group back from the service.
    pub(super) fn withdraw(&self, id: GroupId) {
        let mut plug = self.0.plug.lock();
        let was_ready = plug.ready.remove(&id).is_some();
        if was_ready && let Some(service) = &plug.service {
            service.group_deleted(id);
        }
    }
}
