//! A pool with no threads, whose questions to stewards a test hears and nobody answers.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use regraft_circuit::Cost;
use regraft_control::{
    CircuitId, ClusterEpoch, JobKey, Kind, Opening, Region, Seated, Seating, Stage, Terms,
};
use regraft_job::protocol::Ask;
use regraft_node::{Bytes, GroupHandle, Host, NodeName, Reading, Service};
use regraft_steward::Stewards;
use regraft_store::{GroupId, Wire};
use tokio::sync::mpsc;

use crate::circuit::CircuitHandle;
use crate::job::OpenJob;
use crate::pool::WorkerPool;

pub(crate) const HOUR_MS: u64 = 3_600_000;

/// A region with no gates, on this node and open for an hour. Names that begin alike are of one circuit.
pub(crate) fn opening(name: &str, id: u8) -> Opening {
    let (group, job) = (
        GroupId([id; 16]),
        JobKey {
            epoch: ClusterEpoch(0),
            number: 0,
        },
    );
    let seat = Seated {
        name: NodeName::local().to_string(),
        address: String::new(),
        machine: String::new(),
        generation: 0,
        is_serving: true,
    };
    Opening {
        circuit: CircuitId {
            job,
            place: name.as_bytes()[0].into(),
        },
        has_siblings: name.contains('/'),
        region: Region {
            group,
            cost: Cost::ZERO,
            has_rewrites: false,
        },
        terms: Terms {
            until_ms: HOUR_MS,
            end_ms: HOUR_MS,
            ..Terms::default()
        },
        seating: Seating {
            job: regraft_control::JobKey {
                epoch: regraft_control::ClusterEpoch(0),
                number: 0,
            },
            group,
            job_id: "night".into(),
            name: name.into(),
            kind: Kind::Region(0),
            stage: Stage::InUse,
            may_lack_saved: false,
            seats: vec![seat],
        },
        priority: 0,
        job_gates: 0,
        job_circuits: 0,
        submitted_ms: 0,
    }
}

struct Silence(mpsc::UnboundedSender<Ask>);

impl Service for Silence {
    fn group_ready(&self, _: GroupHandle) {}

    fn group_deleted(&self, _: GroupId) {}

    fn call(self: Arc<Self>, _: GroupId, request: Bytes) -> BoxFuture<'static, Bytes> {
        let _test_has_ended = self.0.send(Ask::from_bytes(&request).unwrap());
        Box::pin(std::future::pending())
    }

    fn readings(&self) -> Vec<Reading> {
        Vec::new()
    }
}

pub(crate) struct Fixture {
    pub pool: Arc<WorkerPool>,
    job: Arc<OpenJob>,
    asks: mpsc::UnboundedReceiver<Ask>,
}

impl Fixture {
    /// On `host`, as if it had so many `threads`.
    pub fn new(host: &Host, threads: usize) -> Self {
        let (sender, asks) = mpsc::unbounded_channel();
        host.set_service(Arc::new(Silence(sender)));
        let stewards = Stewards::new(host.client(), 0).unwrap();
        let job = OpenJob::new(&host.client(), &opening("a", 1));
        Self {
            pool: WorkerPool::new(host, stewards.into(), threads),
            job: job.into(),
            asks,
        }
    }

    /// An open circuit with two replicas.
    pub fn circuit(&self, name: &str) -> Arc<CircuitHandle> {
        let mut opening = opening(name, name.bytes().last().unwrap());
        opening.seating.seats.extend_from_within(..);
        CircuitHandle::new(&self.pool.client, self.job.clone(), &opening).into()
    }

    /// Waits for the first question that `pick` takes.
    pub async fn hear<T>(&mut self, pick: impl Fn(Ask) -> Option<T>) -> T {
        loop {
            let ask = tokio::time::timeout(Duration::from_secs(60), self.asks.recv()).await;
            if let Some(picked) = pick(ask.expect("that is never asked").unwrap()) {
                return picked;
            }
        }
    }
}
