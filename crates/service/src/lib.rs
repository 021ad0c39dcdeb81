//! What a node runs on top of its replicas.

use std::sync::Arc;

use regraft_node::{BoxFuture, Bytes, GroupHandle, Host, Reading, Service};
use regraft_owner::regions::{RegionService, SPARE_SUFFIX};
use regraft_owner::repair::{answer_roll_call, keep_spares};
use regraft_runtime::collections::HashMap;
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::spawn;
use regraft_steward::Stewards;
use regraft_store::GroupId;
use regraft_worker::{self as worker, WorkerPool};

/// Starts a steward for each of the host's replicas, and `threads` workers. They run until the host
/// stops. Must be called within a runtime.
pub fn serve(host: &Host, threads: usize) -> anyhow::Result<Serving> {
    let stewards = Arc::new(Stewards::new(host.client(), threads)?);
    let workers = worker::start(host, stewards.clone(), threads)?;
    host.set_service(Arc::new(JobService {
        host: host.clone(),
        spares: Mutex::default(),
        regions: RegionService::start(host),
        stewards: stewards.clone(),
        workers: workers.clone(),
    }));
    spawn(keep_spares(host.clone()));
    Ok(Serving(stewards, workers))
}

/// What [`serve`] has started. It goes on if this is dropped.
pub struct Serving(Arc<Stewards>, Arc<WorkerPool>);

impl Serving {
    /// Has each thread of the stewards and of the idle workers do `chore`, once it is free.
    pub fn on_each_thread(&self, chore: fn()) {
        self.0.on_each_thread(chore);
        self.1.on_each_thread(chore);
    }
}

struct JobService {
    host: Host,
    /// The spares that have no steward. One gets it when a reader first asks, for want of the spare's group.
    /// Until then it only has that group's selections.
    spares: Mutex<HashMap<GroupId, GroupHandle>>,
    regions: RegionService,
    stewards: Arc<Stewards>,
    workers: Arc<WorkerPool>,
}

impl Service for JobService {
    fn group_ready(&self, group: GroupHandle) {
        self.regions.add(&group);
        match group.listing().name.ends_with(SPARE_SUFFIX) {
            true => _ = self.spares.lock().insert(group.id(), group),
            false => self.stewards.start(group),
        }
    }

    fn group_deleted(&self, group: GroupId) {
        self.regions.remove(group);
        self.spares.lock().remove(&group);
        self.stewards.stop(group);
    }

    fn call(self: Arc<Self>, group: GroupId, request: Bytes) -> BoxFuture<'static, Bytes> {
        Box::pin(async move {
            if let Some(reply) = answer_roll_call(&self.host, &request) {
                return reply.into();
            }
            if let Some(reply) = self.regions.answer(group, &request).await {
                return reply.into();
            }
            // The lock is kept, so that the group is not deleted in between.
            if let Some(spare) = self.spares.lock().remove(&group) {
                self.stewards.start(spare);
            }
            self.stewards.answer(group, &request).await.into()
        })
    }

    fn readings(&self) -> Vec<Reading> {
        let mut readings = self.workers.readings();
        readings.push(self.stewards.reading());
        readings
    }
}
