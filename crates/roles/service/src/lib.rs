//! What a node runs on top of its replicas.

mod leaving;

use std::sync::Arc;

use regraft_control::Circuit;
use regraft_controller::{Activity, Orders};
use regraft_job::stored::{Note, Notes};
use regraft_node::{BoxFuture, Bytes, GroupHandle, Host, Reading, Service};
use regraft_owner::Owners;
use regraft_steward::Stewards;
use regraft_store::{GroupId, Wire};
use regraft_worker::{self as worker, WorkerPool};

/// Starts a steward for each of the host's replicas, an owner for each of its circuits, and `threads`
/// workers. They run until the host stops. Must be called within a runtime.
pub fn serve(host: &Host, threads: usize) -> anyhow::Result<Serving> {
    let stewards = Arc::new(Stewards::new(host.client(), threads)?);
    let workers = worker::start(host, stewards.clone(), threads)?;
    let service = Arc::new(JobService {
        owners: Owners::start(host),
        stewards,
        workers,
    });
    host.set_service(service.clone());
    Ok(Serving(service))
}

/// What [`serve`] has started. It goes on if this is dropped.
#[derive(Clone)]
pub struct Serving(Arc<JobService>);

impl Serving {
    /// Has each thread of the stewards and of the idle workers do `chore`, once it is free.
    pub fn on_each_thread(&self, chore: fn()) {
        self.0.stewards.on_each_thread(chore);
        self.0.workers.on_each_thread(chore);
    }
}

struct JobService {
    owners: Option<Owners>,
    stewards: Arc<Stewards>,
    workers: Arc<WorkerPool>,
}

impl Service for JobService {
    fn group_ready(&self, group: GroupHandle) {
        self.stewards.start(group);
    }

    fn group_deleted(&self, group: GroupId) {
        self.stewards.stop(group);
    }

    fn call(self: Arc<Self>, group: GroupId, request: Bytes) -> BoxFuture<'static, Bytes> {
        Box::pin(async move {
            if let Some(owners) = &self.owners
                && let Some(reply) = owners.answer(&request).await
            {
                return reply;
            }
            self.stewards.answer(group, &request).await.into()
        })
    }

    fn orders(&self, orders: &Orders) {
        self.workers.hear(orders);
        self.owners.iter().for_each(|it| it.follow_orders(orders));
    }

    fn circuits_in(&self, notes: &[Vec<u8>]) -> Vec<Circuit> {
        Notes::from_iter(notes.iter().flat_map(|it| Note::from_bytes(it))).into_circuits()
    }

    fn terms_in(&self, notes: &[Vec<u8>]) -> (Option<String>, Option<u64>) {
        let notes = Notes::from_iter(notes.iter().flat_map(|it| Note::from_bytes(it)));
        notes.terms.unwrap_or_default()
    }

    fn activity(&self) -> Activity {
        Activity {
            hindrances: (self.owners.as_ref().map(Owners::hindrances)).unwrap_or_default(),
            load: (self.owners.as_ref().map(Owners::load)).unwrap_or_default(),
            ..self.workers.activity()
        }
    }

    fn readings(&self) -> Vec<Reading> {
        let mut readings = self.workers.readings();
        readings.push(self.stewards.reading());
        readings
    }
}
