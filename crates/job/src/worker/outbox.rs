//! Saves a worker's harvests in the background, in order for each circuit.
//!
//! Whatever has queued up behind a slow save or a busy steward goes out together, so a backlog
//! costs one round trip and not one for each harvest.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use regraft_diff::{GateId, Placed};
use regraft_node::Error;
use regraft_store::{Batch, GroupId, Record};
use tokio::sync::{mpsc, oneshot};

use super::Crew;
use super::venue::Venue;
use crate::protocol::{Answer, Ask, Progress};
use crate::service::ask_steward;

/// How long after a job's end its diffs are still worth saving, for a later `fetch`.
const GRACE: Duration = Duration::from_secs(30);
const RETRY: Duration = Duration::from_millis(250);
const MAX_TOGETHER: usize = 64;

/// Ends once a harvest is saved and reported, or given up.
pub(super) type Delivery = oneshot::Receiver<()>;

/// What the steward is told once a harvest is saved. Dropping it ends the [`Delivery`].
type Notice = (Progress, oneshot::Sender<()>);

struct Parcel {
    diffs: Vec<Placed>,
    bytes: usize,
    ticket: (Instant, u64),
    notice: Notice,
}

struct Lane {
    venue: Arc<Venue>,
    /// Bounded by [`Crew::has_outbox_room`], which workers heed.
    parcels: mpsc::UnboundedSender<Parcel>,
}

/// One lane for each circuit, so that a circuit whose replicas are away holds up no other.
#[derive(Default)]
pub(super) struct Outbox {
    lanes: HashMap<GroupId, Lane>,
}

/// The memory that `diffs` hold. A rewrite that others also hold is counted in part.
fn weight(diffs: &[Placed]) -> usize {
    let weight = |placed: &Placed| {
        let rewrite = placed.rewrite.memory_bytes() / Arc::strong_count(&placed.rewrite);
        size_of::<Placed>() + size_of::<GateId>() * placed.diff.spent().count() + rewrite
    };
    size_of::<Parcel>() + diffs.iter().map(weight).sum::<usize>()
}

impl Outbox {
    /// Saves `diffs` after this worker's earlier ones, then tells the steward.
    pub fn send(
        &mut self,
        crew: &Arc<Crew>,
        venue: &Arc<Venue>,
        diffs: Vec<Placed>,
        progress: Progress,
    ) -> Delivery {
        self.lanes.retain(|_, lane| !lane.venue.is_over(GRACE));
        let lane = self.lanes.entry(venue.entry.spec.id).or_insert_with(|| {
            let ((parcels, to_save), (notices, to_report)) =
                (mpsc::unbounded_channel(), mpsc::unbounded_channel());
            crew.runtime
                .spawn(save_all(crew.clone(), venue.clone(), to_save, notices));
            crew.runtime
                .spawn(report_all(crew.clone(), venue.clone(), to_report));
            Lane {
                venue: venue.clone(),
                parcels,
            }
        });
        let (ticket, bytes) = ((Instant::now(), rand::random()), weight(&diffs));
        venue.state.lock().unsaved.insert(ticket);
        crew.outbox_bytes.fetch_add(bytes, Relaxed);
        let (done, delivery) = oneshot::channel();
        let _stopping = lane.parcels.send(Parcel {
            diffs,
            bytes,
            ticket,
            notice: (progress, done),
        });
        delivery
    }
}

async fn save_all(
    crew: Arc<Crew>,
    venue: Arc<Venue>,
    mut lane: mpsc::UnboundedReceiver<Parcel>,
    notices: mpsc::UnboundedSender<Notice>,
) {
    let mut parcels = Vec::new();
    while lane.recv_many(&mut parcels, MAX_TOGETHER).await > 0 {
        let batches = {
            let state = venue.state.lock();
            let diffs = parcels.iter().flat_map(|parcel| &parcel.diffs);
            Batch::of_diffs(diffs, |rewrite| state.saved_rewrites.contains(&rewrite))
        };
        if let Err(cause) = save(&crew, &venue, batches).await
            && !venue.is_over(Duration::ZERO)
            && !matches!(cause, Error::Deleted)
        {
            tracing::warn!(%cause, circuit = venue.entry.name, "a harvest was dropped");
        }
        for parcel in parcels.drain(..) {
            // The notice still counts towards the outbox's bound.
            crew.outbox_bytes
                .fetch_sub(parcel.bytes - size_of::<Parcel>(), Relaxed);
            venue.state.lock().unsaved.remove(&parcel.ticket);
            let _stopping = notices.send(parcel.notice);
        }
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

async fn report_all(crew: Arc<Crew>, venue: Arc<Venue>, mut lane: mpsc::UnboundedReceiver<Notice>) {
    let mut notices = Vec::new();
    while lane.recv_many(&mut notices, MAX_TOGETHER).await > 0 {
        let (reports, _deliveries): (Vec<_>, Vec<_>) = notices.drain(..).unzip();
        let (bytes, ask) = (reports.len() * size_of::<Parcel>(), Ask::Progress(reports));
        loop {
            match ask_steward(&crew.client, &venue.entry.spec, &ask).await {
                Some(Answer::Quote(quote)) => break venue.hear(quote),
                _ if venue.is_over(GRACE) => break,
                _ => tokio::time::sleep(RETRY).await,
            }
        }
        crew.outbox_bytes.fetch_sub(bytes, Relaxed);
    }
}
