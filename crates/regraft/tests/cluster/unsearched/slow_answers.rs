//! A node that differs from its cluster file, and is too slow for the client's last question.

use std::path::PathBuf;
use std::sync::{Arc, RwLock};

use regraft_node::{BoxFuture, Bytes, GroupHandle, Reading, Service};
use regraft_store::GroupId;

use super::{Starved, expect_fault, optimize, with_service};
use crate::harness::Cluster;

/// A [`Starved`] thread whose node gives no status from when there is a `result` until the `job` is over.
struct SlowAtTheEnd {
    result: PathBuf,
    job: RwLock<()>,
}

impl Service for SlowAtTheEnd {
    fn group_ready(&self, _: GroupHandle) {}

    fn group_deleted(&self, _: GroupId) {}

    fn call(self: Arc<Self>, group: GroupId, request: Bytes) -> BoxFuture<'static, Bytes> {
        Arc::new(Starved).call(group, request)
    }

    fn readings(&self) -> Vec<Reading> {
        if self.result.exists() {
            tokio::task::block_in_place(|| drop(self.job.read()));
        }
        Starved.readings()
    }
}

#[test]
fn a_node_that_misses_the_last_question_still_has_its_search_thread() {
    let cluster = Cluster::new(1);
    let service = Arc::new(SlowAtTheEnd {
        result: cluster.path("out/a.qasm"),
        job: RwLock::default(),
    });
    let output = with_service(&cluster, service.clone(), |_| {
        let _running = service.job.write().unwrap();
        optimize(&cluster, "12s").output().unwrap()
    });
    expect_fault(&output, "though the job had the time");
}
