//! Saves a worker's harvests in the background, in order for each circuit.
//!
//! Whatever has queued up behind a slow save or a busy steward goes out together, so a backlog
//! costs one round trip and not one for each harvest.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use regraft_diff::{GateId, Placed, RewriteId};
use regraft_node::Error;
use regraft_store::{Batch, GroupId, Record};
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;

use super::Crew;
use super::heartbeat::Heartbeat;
use super::venue::{Ticket, Venue};
use crate::protocol::{Answer, Ask, Passage, Progress, Verdict};
use crate::service::ask_steward;
use crate::steward::LEAST_WINDOW;

/// How long after a job's end its diffs are still worth saving, for a later `fetch`.
const GRACE: Duration = Duration::from_secs(30);
const RETRY: Duration = Duration::from_millis(250);
const MAX_TOGETHER: usize = 64;
/// This many steps of a new rewrite cost a replica about as much as a small diff.
const STEPS_PER_LOAD: usize = 200;

/// Ends once a harvest is saved and reported, or given up.
pub(super) type Delivery = oneshot::Receiver<()>;

/// Bytes that count towards [`Crew::has_outbox_room`] until this is dropped.
struct Charge(Arc<Crew>, usize);

impl Charge {
    fn new(crew: &Arc<Crew>, bytes: usize) -> Self {
        crew.outbox_bytes.fetch_add(bytes, Relaxed);
        Self(crew.clone(), bytes)
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.0.outbox_bytes.fetch_sub(self.1, Relaxed);
    }
}

/// What the steward is told once a harvest is saved. Dropping it ends the [`Delivery`].
type Notice = (Progress, (oneshot::Sender<()>, Charge));

struct Parcel {
    diffs: Vec<Placed>,
    _charge: Charge,
    _heartbeat: Option<Arc<Heartbeat>>,
    ticket: Ticket,
    notice: Notice,
}

/// One lane for each circuit, so that a circuit whose replicas are away holds up no other.
pub(super) struct Outbox {
    crew: Arc<Crew>,
    worker: u64,
    /// How many harvests have been sent.
    sent: u64,
    /// Bounded by [`Crew::has_outbox_room`], which workers heed.
    lanes: HashMap<GroupId, (Arc<Venue>, mpsc::UnboundedSender<Parcel>)>,
}

/// Carries one worker's harvests to one circuit.
#[derive(Clone)]
struct Courier {
    crew: Arc<Crew>,
    worker: u64,
    venue: Arc<Venue>,
}

/// The memory that `diffs` hold. A rewrite that others also hold is counted in part.
fn weight(diffs: &[Placed]) -> usize {
    let weight = |placed: &Placed| {
        let rewrite = placed.rewrite.memory_bytes() / Arc::strong_count(&placed.rewrite);
        size_of::<Placed>() + size_of::<GateId>() * placed.diff.spent().count() + rewrite
    };
    diffs.iter().map(weight).sum()
}

/// See [`Passage::load`].
fn load(batch: &Batch) -> u32 {
    let load = |record: &Record| match record {
        Record::Rewrite(rewrite) => 1 + rewrite.steps().len() / STEPS_PER_LOAD,
        _ => 1,
    };
    batch.records.iter().map(load).sum::<usize>() as u32
}

impl Outbox {
    pub fn new(crew: Arc<Crew>, worker: u64) -> Self {
        Self {
            crew,
            worker,
            sent: 0,
            lanes: HashMap::new(),
        }
    }

    /// Whether all that this worker has sent to the circuit is saved.
    pub fn is_clear(&self, venue: &Venue) -> bool {
        let unsaved = &venue.state.lock().unsaved;
        !unsaved.iter().any(|ticket| ticket.worker == self.worker)
    }

    /// Saves `diffs` after this worker's earlier ones, then tells the steward.
    pub fn send(
        &mut self,
        venue: &Arc<Venue>,
        diffs: Vec<Placed>,
        progress: Progress,
        heartbeat: Option<Arc<Heartbeat>>,
    ) -> Delivery {
        self.lanes.retain(|_, (venue, _)| !venue.is_over(GRACE));
        let (_, lane) = self.lanes.entry(venue.entry.spec.id).or_insert_with(|| {
            let ((parcels, to_save), (notices, to_report)) =
                (mpsc::unbounded_channel(), mpsc::unbounded_channel());
            let courier = Courier {
                crew: self.crew.clone(),
                worker: self.worker,
                venue: venue.clone(),
            };
            let runtime = &self.crew.runtime;
            runtime.spawn(courier.clone().save_all(to_save, notices));
            runtime.spawn(courier.report_all(to_report));
            (venue.clone(), parcels)
        });
        self.sent += 1;
        let ticket = Ticket {
            sent: Instant::now(),
            worker: self.worker,
            number: self.sent,
        };
        venue.state.lock().unsaved.insert(ticket);
        let (done, delivery) = oneshot::channel();
        let notice_charge = Charge::new(&self.crew, size_of::<Parcel>());
        let _stopping = lane.send(Parcel {
            _charge: Charge::new(&self.crew, weight(&diffs)),
            _heartbeat: heartbeat,
            diffs,
            ticket,
            notice: (progress, (done, notice_charge)),
        });
        delivery
    }
}

impl Courier {
    async fn save_all(
        self,
        mut lane: mpsc::UnboundedReceiver<Parcel>,
        notices: mpsc::UnboundedSender<Notice>,
    ) {
        let (venue, mut parcels) = (&self.venue, Vec::new());
        while lane.recv_many(&mut parcels, MAX_TOGETHER).await > 0 {
            if let Err(cause) = self.save(self.batches(&parcels)).await
                && !venue.is_over(Duration::ZERO)
                && !matches!(cause, Error::Deleted)
            {
                tracing::warn!(%cause, circuit = venue.entry.name, "a harvest was dropped");
                (self.crew).report_fault(venue, &format!("its diffs were refused: {cause}"));
                for (progress, _) in parcels.iter_mut().map(|parcel| &mut parcel.notice) {
                    (progress.work, progress.exhausted) = Default::default();
                }
            }
            for parcel in parcels.drain(..) {
                venue.state.lock().unsaved.remove(&parcel.ticket);
                let _stopping = notices.send(parcel.notice);
            }
        }
    }

    fn batches(&self, parcels: &[Parcel]) -> Vec<Batch> {
        let diffs = || parcels.iter().flat_map(|parcel| &parcel.diffs);
        let mut saved: HashSet<RewriteId> = diffs().map(|placed| placed.diff.rewrite).collect();
        self.venue.keep_saved(&mut saved);
        Batch::of_diffs(diffs(), |rewrite| saved.contains(&rewrite))
    }

    async fn save(&self, batches: Vec<Batch>) -> Result<(), Error> {
        let Self { crew, venue, .. } = self;
        for batch in batches {
            self.wait_for_passage(&batch).await;
            while let Err(cause) = crew.client.save(&venue.entry.spec, batch.clone()).await {
                if cause.is_permanent() || venue.is_over(GRACE) {
                    return Err(cause);
                }
                sleep(RETRY).await;
            }
            venue.holds(batch.records.iter().filter_map(|record| match record {
                Record::Rewrite(rewrite) => Some(rewrite.id()),
                _ => None,
            }));
        }
        Ok(())
    }

    /// Waits for as long as a steward says so, unless every worker could send such a batch at once.
    async fn wait_for_passage(&self, batch: &Batch) {
        let (crowd, load) = (u64::from(self.venue.crowd()), load(batch));
        let last = batch.records.iter().rev().find_map(Record::as_diff);
        let Some(last) = last.filter(|_| 2 * crowd * u64::from(load) > u64::from(LEAST_WINDOW))
        else {
            return;
        };
        let ask = Ask::Pass(Passage {
            worker: self.worker,
            last: last.id(),
            load,
        });
        while !self.venue.is_over(GRACE)
            && let Some(Answer::Pass(Verdict::Wait { is_behind })) = self.ask(&ask).await
        {
            let pause = self.venue.turn_at_turnstile();
            if is_behind {
                self.venue.note_backlog(pause + RETRY);
            }
            sleep(pause).await;
        }
    }

    async fn report_all(self, mut lane: mpsc::UnboundedReceiver<Notice>) {
        let mut notices = Vec::new();
        while lane.recv_many(&mut notices, MAX_TOGETHER).await > 0 {
            let (reports, _deliveries): (Vec<_>, Vec<_>) = notices.drain(..).unzip();
            let ask = Ask::Progress(reports);
            loop {
                match self.ask(&ask).await {
                    Some(Answer::Quote(quote)) => break self.venue.hear(quote),
                    _ if self.venue.is_over(GRACE) => break,
                    _ => sleep(RETRY).await,
                }
            }
        }
    }

    async fn ask(&self, ask: &Ask) -> Option<Answer> {
        ask_steward(&self.crew.client, &self.venue.entry.spec, ask).await
    }
}
