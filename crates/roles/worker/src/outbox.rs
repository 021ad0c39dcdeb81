//! Reports and saves a worker's harvests in the background, in order for each circuit.
//!
//! Whatever has queued up behind a slow save or a busy steward goes out together, so a backlog
//! costs one round trip and not one for each harvest.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use regraft_diff::{GateId, Placed, RewriteId};
use regraft_job::link::{Need, cluster_grace_ms};
use regraft_job::pace::turn_ms;
use regraft_job::protocol::{Answer, Call, Progress, Shipment};
use regraft_node::Error;
use regraft_runtime::collections::{HashMap, HashSet};
use regraft_runtime::sync::Mutex;
use regraft_runtime::time::Instant;
use regraft_store::{Batch, GroupId, Record, Refusal};
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::circuit::CircuitHandle;
use crate::holding::{Holding, call};
use crate::pool::WorkerPool;

/// How long after a job's end its diffs are still worth saving, for a later `fetch`.
const GRACE: Duration = Duration::from_secs(30);
const RETRY: Duration = Duration::from_millis(250);
const MOST_PATIENCE: Duration = Duration::from_secs(30);
/// A save also gets so many times as long as the last one took, so that none is sent twice just because all are slow.
const LATE_FACTOR: u32 = 12;
/// One that takes so long is logged, which shows when a group has saved again after a fault.
const SLOW_SAVE: Duration = Duration::from_secs(2);
/// What a busy replica on a slow machine checks.
const STEPS_A_MS: u64 = 500;
/// A small diff costs a replica about as much as this many steps of a new rewrite.
const STEPS_A_DIFF: usize = 200;

/// Each batch waits for the steward and then for the store, so a large harvest goes in few.
const SHIPMENT_WEIGHT: usize = 6 << 20;

/// Ends once a harvest is saved, or given up.
pub(crate) type Delivery = oneshot::Receiver<()>;

/// One harvest.
pub(crate) struct Parcel {
    pub diffs: Vec<Placed>,
    /// The two-qubit gates that they remove.
    pub gain: i64,
    pub progress: Progress,
    pub holding: Arc<Holding>,
}

/// A parcel, its weight, and the other end of its [`Delivery`].
type Queued = (Parcel, usize, oneshot::Sender<()>);

/// One worker's harvests. A circuit with any has a task of its own, so that one whose replicas are
/// away holds up no other.
#[derive(Clone)]
pub(crate) struct Outbox {
    pool: Arc<WorkerPool>,
    worker: u64,
    lanes: Arc<Mutex<HashMap<GroupId, Vec<Queued>>>>,
}

/// Carries one worker's harvests to one circuit.
struct Courier {
    outbox: Outbox,
    circuit: Arc<CircuitHandle>,
    /// The reports that no steward has taken yet, and their leases.
    reports: Vec<Progress>,
    holdings: Vec<Arc<Holding>>,
}

/// The memory that `diffs` hold. A rewrite that others also hold is counted in part.
fn weight(diffs: &[Placed]) -> usize {
    let weight = |placed: &Placed| {
        let rewrite = placed.rewrite.memory_bytes() / Arc::strong_count(&placed.rewrite);
        size_of::<Placed>() + size_of::<GateId>() * placed.diff.spent().count() + rewrite
    };
    size_of::<Queued>() + diffs.iter().map(weight).sum::<usize>()
}

fn joined(batches: Vec<Batch>) -> Vec<Batch> {
    let (mut joined, mut weight) = (Vec::<Batch>::new(), 0);
    for mut batch in batches {
        weight += batch.weight();
        match joined.last_mut().filter(|_| weight <= SHIPMENT_WEIGHT) {
            Some(last) => last.records.append(&mut batch.records),
            None => {
                weight = batch.weight();
                joined.push(batch);
            }
        }
    }
    joined
}

/// See [`Shipment::load`].
pub(crate) fn load(batch: &Batch) -> u32 {
    let load = |record: &Record| match record {
        Record::Rewrite(rewrite) => STEPS_A_DIFF + rewrite.steps().len(),
        _ => STEPS_A_DIFF,
    };
    u32::try_from(batch.records.iter().map(load).sum::<usize>()).unwrap_or(u32::MAX)
}

impl Outbox {
    pub fn new(pool: Arc<WorkerPool>, worker: u64) -> Self {
        Self {
            pool,
            worker,
            lanes: Arc::default(),
        }
    }

    /// Tells the steward of a harvest, and saves it after this worker's earlier ones.
    pub fn send(&self, parcel: Parcel) -> Delivery {
        let (circuit, bytes) = (parcel.holding.circuit.clone(), weight(&parcel.diffs));
        circuit.note_unsaved(self.worker);
        self.pool.outbox_bytes.fetch_add(bytes, Relaxed);
        let ((done, delivery), mut lanes) = (oneshot::channel(), self.lanes.lock());
        let lane = lanes.entry(circuit.group).or_insert_with(|| {
            let courier = Courier {
                outbox: self.clone(),
                circuit,
                reports: Vec::new(),
                holdings: Vec::new(),
            };
            self.pool.runtime.spawn(courier.run());
            Vec::new()
        });
        lane.push((parcel, bytes, done));
        delivery
    }
}

impl Courier {
    async fn run(mut self) {
        while let Some(queued) = self.take() {
            if queued.is_empty() {
                sleep(RETRY).await;
            }
            let parcels = || queued.iter().map(|(parcel, ..)| parcel);
            self.reports
                .extend(parcels().map(|parcel| parcel.progress.clone()));
            self.holdings
                .extend(parcels().map(|parcel| parcel.holding.clone()));
            let diffs = || parcels().flat_map(|parcel| &parcel.diffs);
            let mut saved: HashSet<RewriteId> = diffs().map(|placed| placed.diff.rewrite).collect();
            self.circuit.keep_saved(&mut saved);
            let batches = joined(Batch::of_diffs(diffs(), |rewrite| saved.contains(&rewrite)));
            let outcome = self
                .deliver(batches, parcels().map(|parcel| parcel.gain).sum())
                .await;
            let (circuit, Outbox { pool, worker, .. }) = (&self.circuit, &self.outbox);
            if let Err(cause) = outcome
                && !circuit.is_over(Duration::ZERO)
                && !matches!(cause, Error::Deleted | Error::Refused(Refusal::Halted))
            {
                tracing::warn!(%cause, circuit = circuit.name, "a harvest was dropped");
                pool.report_fault(circuit, &format!("its diffs were refused: {cause}"));
            }
            for (_, bytes, _done) in queued {
                pool.outbox_bytes.fetch_sub(bytes, Relaxed);
                circuit.note_saved(*worker);
            }
        }
    }

    /// What is waiting, or `None` if there is nothing left to do, and the lane is closed.
    fn take(&self) -> Option<Vec<Queued>> {
        let (id, mut lanes) = (self.circuit.group, self.outbox.lanes.lock());
        let queued = std::mem::take(lanes.get_mut(&id)?);
        if queued.is_empty() && (self.reports.is_empty() || self.circuit.is_over(GRACE)) {
            lanes.remove(&id);
            return None;
        }
        Some(queued)
    }

    async fn deliver(&mut self, batches: Vec<Batch>, gain: i64) -> Result<(), Error> {
        let density = 1e3 * gain as f32 / batches.iter().map(|it| load(it) as f32).sum::<f32>();
        for batch in batches {
            let shipment = batch
                .records
                .iter()
                .rev()
                .find_map(Record::as_diff)
                .map(|last| Shipment {
                    worker: self.outbox.worker,
                    last: last.id(),
                    load: load(&batch),
                    density,
                    waited_ms: 0,
                });
            let began = Instant::now();
            self.publish(shipment).await;
            let admitted = began.elapsed();
            let (circuit, mut patience) = (&self.circuit, self.patience(&batch));
            while let Err(cause) = self.save(batch.clone(), patience).await {
                patience = MOST_PATIENCE.min(2 * patience);
                if cause.is_permanent() || circuit.is_over(GRACE) {
                    return Err(cause);
                }
                sleep(RETRY).await;
            }
            let (diffs, saved) = (batch.records.len(), began.elapsed());
            match saved >= SLOW_SAVE {
                true => tracing::info!(
                    circuit = circuit.name,
                    diffs,
                    ?admitted,
                    ?saved,
                    "a save was slow"
                ),
                false => tracing::trace!(circuit = circuit.name, diffs, ?admitted, ?saved),
            }
            circuit.holds(batch.records.iter().filter_map(|record| match record {
                Record::Rewrite(rewrite) => Some(rewrite.id()),
                _ => None,
            }));
        }
        if !self.reports.is_empty() {
            self.publish(None).await;
        }
        Ok(())
    }

    /// How long a save may take at first. After a third of it the batch also goes to another replica,
    /// since one behind a slow link still answers pings. The window keeps a crowd's wait short.
    fn patience(&self, batch: &Batch) -> Duration {
        let grace_ms = cluster_grace_ms(&self.outbox.pool.client);
        let usual_ms = 2 * turn_ms(self.circuit.crowd()) + u64::from(load(batch)) / STEPS_A_MS;
        let lately = LATE_FACTOR * self.outbox.pool.client.save_time();
        MOST_PATIENCE.min(Duration::from_millis(4 * usual_ms + 2 * grace_ms) + lately)
    }

    async fn save(&self, batch: Batch, patience: Duration) -> Result<(), Error> {
        let client = &self.outbox.pool.client;
        let patience = if client.has_cluster() {
            patience
        } else {
            Duration::MAX
        };
        let client = client.with_patience(patience);
        client.save(&self.circuit.spec(), batch).await.map(drop)
    }

    /// Hands in the reports, and waits for as long as a steward holds the shipment back. Saving
    /// needs no steward, so without one it does not wait.
    async fn publish(&mut self, shipment: Option<Shipment>) {
        let (began, circuit) = (Instant::now(), &self.circuit);
        while !circuit.is_over(GRACE) {
            let (waited_ms, crowd) = (began.elapsed().as_millis() as u64, circuit.crowd());
            let shipment = shipment.map(|shipment| Shipment {
                waited_ms,
                ..shipment
            });
            let need = Need::Work {
                hold_ms: turn_ms(crowd),
                crowd,
            };
            let ask = Call::Publish(self.reports.clone(), shipment);
            let Some(Answer::Admission(is_admitted, quote)) =
                call(circuit, &self.holdings, ask, need).await
            else {
                return;
            };
            circuit.hear(quote);
            (self.reports, self.holdings) = Default::default();
            if is_admitted {
                return;
            }
        }
    }
}
