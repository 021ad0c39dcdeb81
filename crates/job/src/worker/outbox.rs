//! Saves a worker's harvests in the background, in order for each circuit.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures::future::{BoxFuture, FutureExt, Shared};
use regraft_diff::Placed;
use regraft_node::Error;
use regraft_store::{Batch, GroupId, Record};

use super::Crew;
use super::venue::Venue;
use crate::protocol::{Answer, Ask, Progress};
use crate::service::ask_steward;

/// How long after a job's end its diffs are still worth saving, for a later `fetch`.
const GRACE: Duration = Duration::from_secs(30);
const RETRY: Duration = Duration::from_millis(250);

/// Ends once a harvest is saved and reported, or given up.
pub(super) type Delivery = Shared<BoxFuture<'static, ()>>;

/// One queue for each circuit, so that a circuit whose replicas are away holds up no other.
#[derive(Default)]
pub(super) struct Outbox {
    last: HashMap<GroupId, Delivery>,
}

impl Outbox {
    /// Saves `diffs` after this worker's earlier ones, then tells the steward.
    pub fn send(
        &mut self,
        crew: &Arc<Crew>,
        venue: &Arc<Venue>,
        diffs: Vec<Placed>,
        progress: Progress,
    ) {
        let ticket = (Instant::now(), rand::random());
        let batches = {
            let mut state = venue.state.lock();
            state.unsaved.insert(ticket);
            Batch::of_diffs(&diffs, |rewrite| state.saved_rewrites.contains(&rewrite))
        };
        let bytes: usize = batches.iter().map(Batch::weight).sum();
        crew.outbox_bytes.fetch_add(bytes, Relaxed);
        let group = venue.entry.spec.id;
        let earlier = self.last.remove(&group);
        let (crew, venue, runtime) = (crew.clone(), venue.clone(), &crew.runtime);
        let task = runtime.spawn(async move {
            if let Some(earlier) = earlier {
                earlier.await;
            }
            if let Err(cause) = save(&crew, &venue, batches).await {
                let expected = venue.is_over(Duration::ZERO) || matches!(cause, Error::Deleted);
                if !expected {
                    tracing::warn!(%cause, circuit = venue.entry.name, "a harvest was dropped");
                }
            }
            crew.outbox_bytes.fetch_sub(bytes, Relaxed);
            venue.state.lock().unsaved.remove(&ticket);
            if let Some(Answer::Quote(quote)) =
                ask_steward(&crew.client, &venue.entry.spec, &Ask::Progress(progress)).await
            {
                venue.hear(quote);
            }
        });
        self.last
            .retain(|_, delivery| delivery.clone().now_or_never().is_none());
        self.last.insert(group, task.map(drop).boxed().shared());
    }

    /// The last thing that was sent for a circuit.
    pub fn last(&self, venue: &Venue) -> Option<Delivery> {
        self.last.get(&venue.entry.spec.id).cloned()
    }
}

async fn save(crew: &Crew, venue: &Venue, batches: Vec<Batch>) -> Result<(), Error> {
    for batch in batches {
        while let Err(cause) = crew.client.save(&venue.entry.spec, batch.clone()).await {
            if cause.is_permanent() || venue.is_over(GRACE) {
                return Err(cause);
            }
            tokio::time::sleep(RETRY).await;
        }
        venue.holds(batch.records.iter().filter_map(|record| match record {
            Record::Rewrite(rewrite) => Some(rewrite.id()),
            _ => None,
        }));
    }
    Ok(())
}
