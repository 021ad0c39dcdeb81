//! Saves the groups and rounds of one circuit.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::join_all;
use regraft_circuit::{Circuit, Coupling};
use regraft_job::Round;
use regraft_job::announcement::Announcement;
use regraft_node::{Berth, Bytes, Client, Error, GroupSpec, GroupStatus};
use regraft_rules::Library;
use regraft_runtime::random::random;
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::{Handle, spawn_blocking};
use regraft_store::{Batch, Input, Libraries, Root, Wire};
use tokio::sync::Semaphore;
use tokio::time::sleep;

use super::JobFeed;
use crate::blocking::work_on;

/// How long a node has to show that it is there, or to tell something that is only a hint.
pub(super) const PROBE: Duration = Duration::from_secs(1);
/// A new group that takes longer has a slow replica. If there are other nodes, another is tried, for twice as long.
const FOUNDING: Duration = Duration::from_secs(10);
const RETRY: Duration = Duration::from_millis(250);
/// How many regions are moved at once.
pub(super) static TRANSFERS: Semaphore = Semaphore::const_new(32);
/// How many groups that were refused ask the nodes for memory at once. These turns are their own, and
/// last for one question, so that they hold up no group that fits.
static WAITS: Semaphore = Semaphore::const_new(32);

/// The latest lack of memory on the nodes that one of a circuit's groups has waited for.
pub type Shortage = Arc<Mutex<Option<Error>>>;

/// How many attempts to save one input have timed out. Each doubles the patience of the next, since
/// the slow link may be the sender's own.
#[derive(Default)]
pub struct Timeouts(AtomicU32);

/// Where the groups of one circuit are saved, and what they have in common.
#[derive(Clone)]
pub struct Site {
    /// Reaches the store.
    pub client: Client,
    /// The job's ID.
    pub job: Arc<str>,
    /// What the catalogue says of the job.
    pub feed: Arc<JobFeed>,
    /// The circuit's rules.
    pub library: Arc<Library>,
    /// The pairs that its result may use.
    pub coupling: Option<Arc<Coupling>>,
    /// The cache of the replicas, if they are in this process.
    pub local: Option<Arc<Libraries>>,
    /// Whether the nodes lack the memory for a group.
    pub shortage: Shortage,
}

/// New groups that no round lists yet. Dropping this closes them, so that they give way on a node that
/// is short of memory.
pub(super) struct Unlisted<'a>(pub &'a Client, pub Vec<GroupSpec>);

impl Unlisted<'_> {
    pub fn abandon(&mut self) {
        let Some(runtime) = Handle::try_current() else {
            return;
        };
        for spec in self.1.drain(..) {
            let client = self.0.clone();
            runtime.spawn(async move { client.begin_closing(&spec).await });
        }
    }

    /// Leaves them open, for a round that is about to list them.
    pub fn keep(&mut self) {
        self.1.clear();
    }
}

impl Drop for Unlisted<'_> {
    fn drop(&mut self) {
        self.abandon();
    }
}

impl Site {
    /// Saves `root` in a new group. After an error, the group is not used again.
    pub async fn found(
        &self,
        name: &str,
        root: &Arc<Circuit>,
        frame: &[u8],
    ) -> Result<GroupSpec, Error> {
        let input = Input {
            library: &self.library,
            circuit: root,
            frame,
            coupling: self.coupling.as_deref(),
        };
        let (group, batches) = work_on(root.gates.len(), || input.pack(random()));
        if let Some(local) = &self.local {
            local.lend(root, &batches);
        }
        let spec = self.client.found_for(&self.job, name, group, root).await?;
        let mut founded = Unlisted(&self.client, vec![spec.clone()]);
        self.save_input(name, &spec, batches).await?;
        founded.keep();
        Ok(spec)
    }

    /// The same, as the next attempt after these `timeouts`.
    pub async fn found_after(
        &self,
        timeouts: &Timeouts,
        name: &str,
        (root, frame): (&Arc<Circuit>, &[u8]),
    ) -> Result<GroupSpec, Error> {
        let factor = 2u32.saturating_pow(timeouts.0.load(Relaxed));
        let site = Self {
            client: (self.client).with_patience(self.client.patience().saturating_mul(factor)),
            ..self.clone()
        };
        let founded = site.found(name, root, frame).await;
        match founded {
            Ok(_) => timeouts.0.store(0, Relaxed),
            Err(Error::TimedOut) => _ = timeouts.0.fetch_add(1, Relaxed),
            Err(_) => {}
        }
        founded
    }

    /// Keeps to `group` for as long as another could do no better. That would begin from nothing, on links
    /// that this one's replicas would go on filling.
    async fn save_input(
        &self,
        name: &str,
        group: &GroupSpec,
        batches: Vec<Batch>,
    ) -> Result<(), Error> {
        let (client, patient) = (&self.client, self.client.with_patience(Duration::MAX));
        let giving_up = async {
            loop {
                sleep(client.patience()).await;
                if client.has_prompt_store_besides(group).await {
                    return Err(Error::TimedOut);
                }
                let cause = Error::TimedOut.blaming(client.absent(group));
                tracing::warn!(%cause, "cannot save {name} yet");
            }
        };
        tokio::select! {
            saved = patient.save_input(group, batches) => saved,
            failure = giving_up => failure,
        }
    }

    /// Notes the `cause` of a refusal if it is a lack of memory that may pass, and tells whether it is.
    pub fn note_shortage(&self, cause: &Error) -> bool {
        let may_pass = matches!(cause, Error::NoRoom { may_pass: true, .. });
        if may_pass {
            *self.shortage.lock() = Some(cause.clone());
        }
        may_pass
    }

    /// This site, with a berth for `root` as soon as the nodes have the memory. It has none if they refuse
    /// for another cause, or for good.
    pub async fn with_room_for(&self, root: &Circuit) -> Self {
        let gates = Berth::gates_for(root);
        let berth = loop {
            let _turn = WAITS.acquire().await;
            match self.client.reserve(gates).await {
                Err(cause) if self.note_shortage(&cause) => {
                    // Groups that have each got a part of the room must not meet again.
                    sleep(RETRY.mul_f64(0.5 + random::<f64>())).await;
                }
                berth => break berth.ok(),
            }
        };
        Self {
            client: self.client.with_berth(berth.map(Arc::new)),
            ..self.clone()
        }
    }

    /// Saves a region, for as long as trying again may help. One that `holds_room` for the rest of its round
    /// waits for more only so long, since whoever has that may be waiting too.
    pub async fn found_region(
        self,
        name: String,
        root: Arc<Circuit>,
        holds_room: bool,
    ) -> Result<GroupSpec, Error> {
        let (is_refused, timeouts) = (AtomicBool::new(false), Timeouts::default());
        let found = || async {
            let mut site = match is_refused.load(Relaxed) {
                true => self.with_room_for(&root).await,
                false => self.clone(),
            };
            site.client = (site.client.with_patience(FOUNDING)).waiting_for_room(holds_room);
            let _turn = TRANSFERS.acquire().await;
            let mut founded = site.found_after(&timeouts, &name, (&root, &[])).await;
            match &mut founded {
                Err(Error::NoRoom { may_pass, .. }) if holds_room => *may_pass = false,
                Err(cause) => is_refused.store(site.note_shortage(cause), Relaxed),
                Ok(_) => {}
            }
            founded
        };
        insist(&format!("save {name}"), found).await
    }

    /// Saves a circuit's first round, likewise. Only its client may, before it follows the circuit.
    pub async fn announce(&self, round: Round) -> Result<(), Error> {
        let (name, number) = (round.home.name.clone(), round.number);
        let (regions, ms) = (round.part.circuits.len(), round.made_ms);
        self.save_note(&name, Announcement::Round(Box::new(round)))
            .await?;
        tracing::debug!(name, number, regions, ms, "a round is announced");
        Ok(())
    }

    /// Saves any other round, unless the circuit has ended or has such a round already. Its groups
    /// are named first, so that a client which [ends the circuit](super::finale) meanwhile closes them.
    pub async fn propose(&self, round: Round) -> Result<(), Error> {
        let (name, home) = (&round.home.name, round.home.spec.id);
        let groups = round.regions().map(|(spec, _)| spec.clone()).collect();
        self.save_note(name, Announcement::Founded(home, groups))
            .await?;
        let read = || self.client.read_catalogue_even_if_stale();
        let is_stale = insist("read the catalogue", read).await?;
        let course = self.feed.course(home);
        let is_late = (course.rounds.current()).is_some_and(|it| it.number >= round.number);
        // A stale catalogue may have lost the circuit's end, which its groups then show.
        let searched: Vec<_> = match course.rounds.current() {
            Some(current) => current.regions().map(|(spec, _)| spec).collect(),
            None => vec![&round.home.spec],
        };
        let is_closing = async || {
            let statuses = join_all(Vec::from_iter(searched.iter().map(|it| self.statuses(it))));
            (statuses.await.iter().flatten()).any(|status| status.stats.is_closing)
        };
        if !(course.has_ended || is_late || (is_stale && is_closing().await)) {
            let made_ms = round.made_ms.max(self.feed.clock.now_ms());
            return self.announce(Round { made_ms, ..round }).await;
        }
        let listed = course.rounds.groups(&round.home.spec);
        let new = round.regions().filter(|(spec, _)| !listed.contains(spec));
        Unlisted(&self.client, new.map(|(spec, _)| spec.clone()).collect()).abandon();
        Ok(())
    }

    /// Those of the replicas of `group` that answer at once.
    pub(super) async fn statuses(&self, group: &GroupSpec) -> Vec<GroupStatus> {
        let client = self.client.with_patience(PROBE);
        let calls = (group.replicas.iter()).map(|node| client.group_status(node, group.id));
        join_all(calls).await.into_iter().flatten().collect()
    }

    async fn save_note(&self, name: &str, note: Announcement) -> Result<(), Error> {
        let note = Bytes::from(note.to_bytes());
        let save = || self.client.announce(&self.job, note.clone());
        insist(&format!("announce a round of {name}"), save).await
    }
}

/// The root of a group.
pub async fn fetch_root(client: Client, spec: GroupSpec) -> anyhow::Result<Arc<Circuit>> {
    fetch_gates(&client, &spec, &client.root(&spec).await?).await
}

/// The circuit that the `root` of `group` names.
pub(super) async fn fetch_gates(
    client: &Client,
    group: &GroupSpec,
    root: &Root,
) -> anyhow::Result<Arc<Circuit>> {
    let bytes = client.blobs(group, &root.circuit).await?;
    Ok(Arc::new(
        spawn_blocking(move || Root::decode_circuit(&bytes)).await??,
    ))
}

/// Repeats `attempt` until it succeeds or fails for good. `what` it does goes into the log.
pub async fn insist<T, F>(what: &str, attempt: impl Fn() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    loop {
        match attempt().await {
            Err(cause) if !cause.is_permanent() => tracing::warn!(%cause, "cannot {what} yet"),
            outcome => return outcome.inspect_err(|cause| tracing::warn!(%cause, "cannot {what}")),
        }
        sleep(RETRY).await;
    }
}
