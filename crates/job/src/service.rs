//! What a node runs on top of its replicas, and how others call it.

use std::any::Any;
use std::sync::Arc;
use std::time::Duration;

use regraft_node::{
    BoxFuture, Bytes, Client, GroupHandle, GroupSpec, Host, NodeName, Reading, Service,
};
use regraft_store::{GroupId, Wire};

use crate::protocol::{Answer, Ask};
use crate::stewards::Stewards;
use crate::worker::Crew;

/// A steward or a worker that panics starts again after this. All that it holds can be recomputed, so
/// a bug there should cost a lease, and not the rest of the night.
pub(crate) const AFTER_PANIC: Duration = Duration::from_secs(1);

/// What a panic said.
pub(crate) fn panic_text(panic: &(dyn Any + Send)) -> String {
    let text = panic.downcast_ref::<String>().map(String::as_str);
    let text = text.or_else(|| panic.downcast_ref::<&str>().copied());
    format!("a bug: {}", text.unwrap_or("no message"))
}

/// Starts a steward for each of the host's replicas, and `threads` workers. They run until the host
/// stops. Must be called within a runtime.
pub fn serve(host: &Host, threads: usize) -> anyhow::Result<()> {
    let stewards = Arc::new(Stewards::new());
    let crew = Crew::start(host, stewards.clone(), threads)?;
    host.set_service(Arc::new(JobService { stewards, crew }));
    Ok(())
}

struct JobService {
    stewards: Arc<Stewards>,
    crew: Arc<Crew>,
}

impl Service for JobService {
    fn group_ready(&self, group: GroupHandle) {
        self.stewards.start(group);
    }

    fn group_deleted(&self, group: GroupId) {
        self.stewards.stop(group);
    }

    fn call(self: Arc<Self>, group: GroupId, request: Bytes) -> BoxFuture<'static, Bytes> {
        Box::pin(async move { self.stewards.answer(group, &request).await.into() })
    }

    fn readings(&self) -> Vec<Reading> {
        self.crew.readings()
    }
}

/// Asks the steward on one node. `None` if it cannot be reached, or is not the one to ask.
pub(crate) async fn ask_node(
    client: &Client,
    node: &NodeName,
    group: GroupId,
    ask: &Ask,
) -> Option<Answer> {
    let reply = client
        .call_service(node, group, ask.to_bytes().into())
        .await
        .ok()?;
    Answer::from_bytes(&reply)
        .ok()
        .filter(|answer| !matches!(answer, Answer::Elsewhere))
}

/// Asks the first steward of `group` that will answer.
pub(crate) async fn ask_steward(client: &Client, group: &GroupSpec, ask: &Ask) -> Option<Answer> {
    for node in &group.replicas {
        if let Some(answer) = ask_node(client, node, group.id, ask).await {
            return Some(answer);
        }
    }
    None
}
