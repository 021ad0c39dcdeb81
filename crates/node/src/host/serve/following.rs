//! How a node follows the catalogue, and how a replica of the catalogue keeps its followers waiting.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::spawn_blocking;
use regraft_runtime::time::Instant;
use regraft_store::{Cursor, GroupId, Refusal, quorum};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::host::{GroupHandle, Host};
use crate::network::Network;
use crate::{Error, GroupStatus, Listing};

/// The least time between one node's reads of the catalogue is this for each node of the cluster, so
/// that the load of a changing catalogue does not grow with the cluster.
const POLL_PER_NODE: Duration = Duration::from_millis(1);
const MIN_POLL: Duration = Duration::from_millis(10);
/// How long a replica of the catalogue holds a read for which it has nothing new.
const CATALOGUE_WAIT: Duration = Duration::from_secs(15);
/// Long enough that a read which is held is not sent to a second replica.
const POLL_PATIENCE: Duration = CATALOGUE_WAIT.saturating_mul(4);
/// While it holds one, it compares itself with its peers after this many of the least times between
/// reads, and at most once a second.
const POLLS_PER_COMPARISON: u32 = 10;
const MIN_COMPARISON_GAP: Duration = Duration::from_secs(1);
/// How long it waits for their answers, and then for notes that they have saved already.
const COMPARISON_WAIT: Duration = Duration::from_millis(500);

fn poll_gap(network: &Network) -> Duration {
    MIN_POLL.max(POLL_PER_NODE * network.cluster().members().len() as u32)
}

/// The notes that a node has read, and that the replica which it follows lacks.
#[derive(Default)]
struct Shortfall {
    /// How many of them a majority is known to lack.
    lost: usize,
    /// Since when there have been more.
    since: Option<Instant>,
}

impl Shortfall {
    /// For how long a replica may be merely behind.
    const LAG: Duration = Duration::from_secs(10);

    /// Whether a majority must be asked, now that so many are `lacking`, in a start that `is_new` or not.
    fn is_doubtful(&mut self, lacking: usize, is_new: bool) -> bool {
        self.lost = if is_new { 0 } else { self.lost.min(lacking) };
        self.since = (lacking > self.lost).then(|| self.since.unwrap_or_else(Instant::now));
        (self.since.take_if(|it| is_new || it.elapsed() >= Self::LAG)).is_some()
    }
}

impl Host {
    /// Reads the catalogue from a majority, since one replica may be behind without knowing it. A
    /// majority that goes on without its fifth will do, or the cluster could take no job.
    pub(super) async fn join(self) {
        let client = self.client();
        while client.read_catalogue().await.is_err() {
            if client.notes(&client.catalogue_spec()).await.is_ok() {
                let _ = client.read_catalogue().await;
                break;
            }
            sleep(MIN_POLL).await;
        }
        self.begin_inputs();
        self.joined();
        let catalogue = client.catalogue();
        self.relist(|entry| catalogue.borrow().has(entry)).await;
    }

    /// An earlier disk of this node may have held any group that is listed by now.
    fn begin_inputs(&self) {
        let (host, catalogue) = (self.clone(), self.client().catalogue());
        let is_own = |it: &&Listing| it.spec.replicas.contains(self.name());
        let older = Vec::from_iter(
            catalogue
                .borrow()
                .circuits()
                .filter(is_own)
                .map(|it| it.spec.id),
        );
        let begin = move || {
            if let Some(data) = host.0.data.as_ref().filter(|data| data.check().is_ok()) {
                data.inputs.begin(older);
            }
        };
        spawn_blocking(begin);
    }

    pub(super) async fn poll_catalogue(self, network: Arc<Network>) {
        let (client, doubt) = (self.client().with_patience(POLL_PATIENCE), Notify::new());
        let (rewind, shortfall) = (Arc::new(Notify::new()), Mutex::new(Shortfall::default()));
        let polling = async {
            loop {
                let before = client.catalogue_cursor();
                let outcome = tokio::select! {
                    biased;
                    () = rewind.notified() => {
                        client.rewind_catalogue();
                        continue;
                    }
                    outcome = client.await_catalogue() => outcome,
                };
                if let Err(cause) = &outcome {
                    tracing::debug!(%cause, "cannot read the catalogue");
                }
                if let Some(now) = client.catalogue_cursor() {
                    let known = client.catalogue().borrow().entries();
                    let lacking = known.saturating_sub(now.position as usize);
                    let is_new = before.is_some_and(|it| it.start != now.start);
                    if shortfall.lock().is_doubtful(lacking, is_new) {
                        doubt.notify_one();
                    }
                }
                sleep(poll_gap(&network)).await;
            }
        };
        let comparing = async {
            loop {
                doubt.notified().await;
                let comparison = self.compare_with_catalogue().await;
                shortfall.lock().lost = comparison.lost;
                for job in comparison.undeleted {
                    let (host, rewind) = (self.clone(), rewind.clone());
                    self.spawn(async move {
                        while !host.has_dropped(&job) {
                            sleep(MIN_COMPARISON_GAP).await;
                        }
                        host.forget_deletion(&job);
                        rewind.notify_one();
                    });
                }
                self.relist(|entry| comparison.saved.contains(entry)).await;
            }
        };
        tokio::join!(polling, comparing);
    }

    /// Returns once this node's replica of the catalogue may have notes after `cursor`, or it has
    /// waited long enough. It fails if the replica may be quiet only because it is cut off or its
    /// disk has stalled, so that the reader moves to another.
    pub(in crate::host) async fn catalogue_passes(
        &self,
        cursor: Option<Cursor>,
    ) -> Result<(), Error> {
        let (Some(network), Ok(group)) = (self.network(), self.group(GroupId::CATALOGUE)) else {
            return Ok(());
        };
        let Some(cursor) = cursor.filter(|cursor| cursor.start == group.start()) else {
            return self.compare_with_peers(&group).await.map(drop);
        };
        let gap = MIN_COMPARISON_GAP.max(POLLS_PER_COMPARISON * poll_gap(network));
        let began = Instant::now();
        while !holds_notes(&group, u64::from(cursor.position) + 1, gap).await {
            let answers = self.compare_with_peers(&group).await?;
            if began.elapsed() >= CATALOGUE_WAIT {
                let is_in_touch = answers >= quorum(group.spec().replicas.len());
                return is_in_touch.then_some(()).ok_or(Refusal::NoQuorum.into());
            }
        }
        Ok(())
    }

    /// Fails if a peer has saved notes that do not come here. Returns how many replicas answered.
    async fn compare_with_peers(&self, group: &GroupHandle) -> Result<usize, Error> {
        let client = self.client().with_patience(COMPARISON_WAIT);
        let ask = |node| client.group_status(node, GroupId::CATALOGUE);
        let answers = join_all(group.spec().replicas.iter().map(ask)).await;
        let notes = Vec::from_iter(answers.iter().flatten().map(|status| status.stats.notes));
        let most = notes.iter().copied().max().unwrap_or(0);
        // One that is not ready refuses the read by itself.
        let keeps_up = !group.status().ready || holds_notes(group, most, COMPARISON_WAIT).await;
        keeps_up
            .then_some(notes.len())
            .ok_or(Refusal::Unknown.into())
    }
}

/// Whether the replica knows of `count` saved notes within `wait`, or has closed.
async fn holds_notes(group: &GroupHandle, count: u64, wait: Duration) -> bool {
    let holds = |status: &GroupStatus| status.stats.notes >= count;
    timeout(wait, group.watch().wait_for(holds)).await.is_ok()
}
