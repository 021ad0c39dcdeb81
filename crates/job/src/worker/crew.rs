//! The workers of one process, and what they share.

use std::collections::HashMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Context;
use regraft_check::Checker;
use regraft_node::{Client, GroupSpec, Host, NodeName, Reading};
use regraft_rules::Library;
use regraft_search::Memory;
use regraft_store::{Libraries, Root, Wire};
use tokio::runtime::Handle;
use tokio::sync::watch;

use super::Worker;
use super::board::Board;
use super::venue::{Setting, Venue};
use crate::announcement::Announcement;
use crate::learned;
use crate::protocol::{Ask, WORKERS_READING};
use crate::service::{AFTER_PANIC, ask_steward, panic_text};
use crate::stewards::Stewards;

/// Workers stop searching while this much waits to be saved.
const MAX_OUTBOX_BYTES: usize = 256 << 20;
/// On a node, saving must never wait for a search thread.
const NODE_NICENESS: i32 = 15;
/// In a run of its own, enough to let the store and the client keep up, without giving the machine
/// away to other programs.
const LOCAL_NICENESS: i32 = 4;
/// How often circuits whose time is over are forgotten.
const SWEEP: Duration = Duration::from_secs(2);

/// A library, and the rewrites that this process has met for it.
type Knowledge = (Arc<Checker>, Arc<Memory>);

fn knowledge(checker: Arc<Checker>) -> Knowledge {
    let memory = Arc::new(Memory::new(checker.library().clone()));
    (checker, memory)
}

/// See the module.
pub(crate) struct Crew {
    pub(super) runtime: Handle,
    pub(super) client: Client,
    pub(super) node: NodeName,
    pub(super) stewards: Arc<Stewards>,
    pub(super) threads: usize,
    /// The circuits that are open, or `None` once the node has stopped.
    venues: watch::Sender<Option<Arc<Vec<Arc<Venue>>>>>,
    libraries: Arc<Libraries>,
    memories: tokio::sync::Mutex<HashMap<[u8; 16], Knowledge>>,
    pub(super) outbox_bytes: AtomicUsize,
    search_us: AtomicU64,
    tries: AtomicU64,
    diffs: AtomicU64,
}

impl Crew {
    /// Starts `threads` workers, which take part in every job that `host` hears of.
    pub fn start(
        host: &Host,
        stewards: Arc<Stewards>,
        threads: usize,
    ) -> anyhow::Result<Arc<Self>> {
        let crew = Arc::new(Self {
            runtime: Handle::current(),
            client: host.client(),
            node: host.name().clone(),
            stewards,
            threads,
            venues: watch::Sender::new(Some(Arc::default())),
            libraries: host.libraries().clone(),
            memories: Default::default(),
            outbox_bytes: AtomicUsize::new(0),
            search_us: AtomicU64::new(0),
            tries: AtomicU64::new(0),
            diffs: AtomicU64::new(0),
        });
        tokio::spawn(crew.clone().follow_catalogue(host.clone()));
        if threads > 0 && crew.client.cluster().is_some() {
            tokio::spawn(crew.clone().prepare_builtin());
        }
        for number in 0..threads {
            let name = format!("{}/{number}", host.name());
            let crew = crew.clone();
            std::thread::Builder::new()
                .name("search".into())
                .spawn(move || {
                    crew.give_way();
                    loop {
                        let mut worker = Worker::new(crew.clone(), name.clone());
                        let Err(panic) = catch_unwind(AssertUnwindSafe(|| worker.run())) else {
                            return;
                        };
                        if let Some(venue) = worker.venue {
                            crew.report_fault(&venue, &panic_text(&*panic));
                        }
                        std::thread::sleep(AFTER_PANIC);
                    }
                })
                .with_context(|| format!("cannot start {threads} search threads"))?;
        }
        Ok(crew)
    }

    /// Tells a circuit's steward why a worker has failed there, for the client to ask.
    pub(super) fn report_fault(&self, venue: &Venue, cause: &str) {
        let ask = Ask::Fault(format!("a worker on {} failed: {cause}", self.node));
        let (client, spec) = (self.client.clone(), venue.entry.spec.clone());
        (self.runtime).spawn(async move { ask_steward(&client, &spec, &ask).await });
    }

    /// Lowers the calling thread's priority, if it could hold up the store.
    fn give_way(&self) {
        let spare_core =
            std::thread::available_parallelism().is_ok_and(|cores| cores.get() > self.threads);
        let niceness = match self.client.cluster() {
            Some(_) => NODE_NICENESS,
            None if spare_core => 0,
            None => LOCAL_NICENESS,
        };
        // Other systems would lower the whole process.
        if cfg!(target_os = "linux")
            && let Err(cause) = rustix::process::nice(niceness)
        {
            tracing::debug!(%cause, "search runs at the process's own priority");
        }
    }

    async fn follow_catalogue(self: Arc<Self>, host: Host) {
        let (mut catalogue, mut board) = (self.client.catalogue(), Board::default());
        loop {
            board.read(&catalogue.borrow_and_update());
            if self.keeps_time() {
                for (job, reading_ms) in board.overdue_readings() {
                    let (client, note) = (self.client.clone(), Announcement::Elapsed(reading_ms));
                    tokio::spawn(
                        async move { client.announce(&job, note.to_bytes().into()).await },
                    );
                }
            }
            self.venues
                .send_replace(Some(Arc::new(board.venues.values().cloned().collect())));
            tokio::select! {
                _ = catalogue.changed() => {}
                () = tokio::time::sleep(SWEEP) => {}
                _ = host.stopped() => break,
            }
        }
        board
            .venues
            .values()
            .for_each(|venue| venue.job.closed.store(true, Relaxed));
        self.venues.send_replace(None);
    }

    /// Whether this node saves the readings of a job whose client has gone. If the catalogue can
    /// save at all, most of its nodes are running.
    fn keeps_time(&self) -> bool {
        let cluster = self.client.cluster();
        cluster.is_some_and(|cluster| cluster.catalogue_replicas().contains(&self.node))
    }

    /// The circuits that were open a moment ago.
    pub(super) fn venues(&self) -> Arc<Vec<Arc<Venue>>> {
        self.venues.borrow().clone().unwrap_or_default()
    }

    /// Waits until some circuit is open. False once the node has stopped.
    pub(super) async fn wait_for_work(&self) -> bool {
        let mut venues = self.venues.subscribe();
        let found = venues.wait_for(|venues| {
            venues
                .as_ref()
                .is_none_or(|all| all.iter().any(|venue| venue.is_open()))
        });
        found.await.is_ok_and(|venues| venues.is_some())
    }

    pub(super) fn has_outbox_room(&self) -> bool {
        self.outbox_bytes.load(Relaxed) < MAX_OUTBOX_BYTES
    }

    /// Fetches the library and the coupling of a circuit, the first time that they are needed.
    pub(super) async fn setting(&self, venue: &Venue) -> anyhow::Result<Setting> {
        let spec = &venue.entry.spec;
        let fetch = || async {
            let root = self.client.root(spec).await?;
            let coupling = Root::decode_coupling(&self.client.blobs(spec, &root.coupling).await?)?;
            let (checker, memory) = self.memory(spec, &root).await?;
            anyhow::Ok(Setting {
                checker,
                memory,
                coupling: coupling.map(Arc::new),
            })
        };
        let setting = venue.setting.get_or_try_init(fetch).await?;
        self.prime(venue, setting).await;
        Ok(setting.clone())
    }

    /// Compiles the usual library while the node is idle, so that no job waits for it.
    async fn prepare_builtin(self: Arc<Self>) {
        let mut memories = self.memories.lock().await;
        let build = || knowledge(Arc::new(Checker::new(Library::builtin())));
        if let Ok(known) = tokio::task::spawn_blocking(build).await {
            memories.insert(known.0.library().id().0, known);
        }
    }

    async fn memory(&self, spec: &GroupSpec, root: &Root) -> anyhow::Result<Knowledge> {
        let mut memories = self.memories.lock().await;
        if let Some(known) = memories.get(&root.library) {
            return Ok(known.clone());
        }
        let (text, libraries) = (
            self.client.blobs(spec, &root.library_text).await?,
            self.libraries.clone(),
        );
        let build = move || {
            let checker = libraries.checker(&text).map_err(anyhow::Error::msg)?;
            anyhow::Ok(knowledge(checker))
        };
        let known = tokio::task::spawn_blocking(build).await??;
        // Memories outlive their jobs, so that a night starts from the last, until another library
        // needs the room.
        memories.retain(|_, (_, memory)| Arc::strong_count(memory) > 1);
        Ok(memories.entry(root.library).or_insert(known).clone())
    }

    /// Learns the rewrites that the client sent with the job, once, from any group that has them.
    async fn prime(&self, venue: &Venue, setting: &Setting) {
        let venues = self.venues();
        let holders = venues
            .iter()
            .filter(|other| other.entry.has_rewrites && Arc::ptr_eq(&other.job, &venue.job));
        let Some(holder) = rand::seq::IteratorRandom::choose(holders, &mut rand::rng()) else {
            return;
        };
        if !venue.job.primed.swap(true, Relaxed) {
            let client = self.client.with_patience(Duration::from_secs(5));
            let notes = client.notes(&holder.entry.spec).await.unwrap_or_default();
            let Setting {
                checker, memory, ..
            } = setting.clone();
            let learn = move || {
                learned::from_notes(&checker, &notes)
                    .into_iter()
                    .for_each(|rewrite| memory.learn(rewrite))
            };
            let _panicked = tokio::task::spawn_blocking(learn).await;
        }
    }

    pub(super) fn count_search(&self, tries: u64, search_s: f64) {
        self.tries.fetch_add(tries, Relaxed);
        self.search_us.fetch_add((search_s * 1e6) as u64, Relaxed);
    }

    pub(super) fn count_diffs(&self, diffs: usize) {
        self.diffs.fetch_add(diffs as u64, Relaxed);
    }

    /// Numbers for the node's status and metrics.
    pub fn readings(&self) -> Vec<Reading> {
        let search_s = self.search_us.load(Relaxed) as f64 / 1e6;
        vec![
            Reading::gauge(WORKERS_READING, "Search threads", self.threads as f64),
            Reading::gauge(
                "outbox_bytes",
                "Diffs that wait to be saved",
                self.outbox_bytes.load(Relaxed) as f64,
            ),
            Reading::counter("search_seconds", "Processor time spent searching", search_s),
            Reading::counter(
                "tries",
                "Tries of the search",
                self.tries.load(Relaxed) as f64,
            ),
            Reading::counter(
                "found_diffs",
                "Diffs found",
                self.diffs.load(Relaxed) as f64,
            ),
        ]
    }
}
