//! The workers of one process, and what they share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use regraft_check::Checker;
use regraft_job::builtin;
use regraft_job::learned;
use regraft_job::protocol::{Ask, LAG_READING, Term, WORKERS_READING};
use regraft_node::{Client, GroupSpec, Host, NodeName, Reading};
use regraft_rules::LibraryId;
use regraft_runtime::collections::HashMap;
use regraft_runtime::cpu;
use regraft_runtime::random::rng;
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::{Handle, spawn, spawn_blocking};
use regraft_runtime::thread::lower_priority;
use regraft_runtime::time::Instant;
use regraft_search::Memory;
use regraft_steward::Stewards;
use regraft_store::{Libraries, Refusal, Root};
use tokio::sync::watch;

use crate::board::News;
use crate::circuit::{CircuitHandle, Setting};
use crate::extra_worker::Purpose;
use crate::job::OpenJob;
use crate::priorities::Shares;
use crate::reserve::Reserve;
use crate::search_counts::SearchCounts;

/// On a node, saving must never wait for a search thread.
const NODE_NICENESS: i32 = 15;
/// An urgent job's extra worker gets five sixths of a core that it shares with a worker. The rest is
/// enough for that one's first pass not to count as starved.
const URGENT_NICENESS: i32 = NODE_NICENESS - 7;
/// In a run of its own, enough to let the store and the client keep up, without giving the machine
/// away to other programs.
const LOCAL_NICENESS: i32 = 4;
/// About what a first pass takes of a worker's memory.
pub(crate) const BYTES_A_TILE_GATE: u64 = 450;
/// A lap of routing takes so many times that: it copies its tile, and proves and replays long routes.
const LAP_MEMORY_FACTOR: usize = 3;
/// A worker takes a tile of this size however little memory its node has left.
pub(crate) const SURE_TILE_GATES: usize = 20_000;

/// A library, and the rewrites that this process has met for it.
type Knowledge = (Arc<Checker>, Arc<Memory>);

fn knowledge(checker: Arc<Checker>) -> Knowledge {
    let memory = Arc::new(Memory::new(checker.library().clone()));
    (checker, memory)
}

/// What others know of one worker.
#[derive(Default)]
pub(crate) struct Post {
    /// Its place among the node's workers.
    pub number: usize,
    /// Whether it is an [extra worker](crate::extra_worker).
    is_extra: bool,
    /// That of the worker whose core it takes, if it is an urgent job's extra worker.
    pub beside: Option<usize>,
    /// That of its tile.
    pub circuit: Mutex<Option<Arc<CircuitHandle>>>,
    /// Makes it stop searching, and look at how things stand.
    pub interrupt: Arc<AtomicBool>,
    /// When it is to be done with its tile, because another job needs a worker.
    pub summons: Mutex<Option<Instant>>,
    /// Whether an interruption would spoil its tile's first pass.
    pub is_in_first_pass: AtomicBool,
    /// Whether it is in the opening of a circuit that repeats, which no summons ends.
    pub is_in_opening: AtomicBool,
    /// The size of its tile.
    pub gates: AtomicUsize,
}

impl Post {
    /// Tells it to have ended its lease or its stay by `end`.
    pub fn summon(&self, end: Instant) {
        *self.summons.lock() = Some(end);
        self.interrupt.store(true, Relaxed);
    }
}

/// See the module.
pub struct WorkerPool {
    pub(crate) runtime: Handle,
    pub(crate) host: Host,
    pub(crate) client: Client,
    pub(crate) node: NodeName,
    pub(crate) stewards: Arc<Stewards>,
    pub(crate) threads: usize,
    /// The circuits that are open, or `None` once the node has stopped.
    circuits: watch::Sender<Option<Arc<Vec<Arc<CircuitHandle>>>>>,
    pub(crate) news: watch::Sender<News>,
    pub(crate) is_retiring: tokio::sync::Notify,
    pub(crate) shares: Mutex<Shares>,
    libraries: Arc<Libraries>,
    memories: tokio::sync::Mutex<HashMap<[u8; 16], Knowledge>>,
    pub(crate) outbox_bytes: AtomicUsize,
    pub(crate) searched: SearchCounts,
    pub(crate) diffs: AtomicU64,
    posts: Mutex<Vec<Arc<Post>>>,
    /// What each extra worker is for.
    pub(crate) extra_workers: Mutex<Vec<Option<Purpose>>>,
    /// The jobs that have found no seat, and so share the extra workers of others.
    pub(crate) unseated_jobs: Mutex<Vec<Arc<OpenJob>>>,
    pub(crate) reserve: Reserve,
    /// How often workers other than extra workers have ended a lease, and so chosen a circuit anew.
    pub(crate) choices: AtomicU64,
    /// When other circuits were last sampled.
    pub(crate) sampled: Mutex<Instant>,
    /// How many lots for a first circuit have been drawn.
    pub(crate) lots: AtomicUsize,
    /// The latest chore for the workers that have nothing to search.
    pub(crate) chore: watch::Sender<fn()>,
}

impl WorkerPool {
    /// For `threads` workers.
    pub(crate) fn new(host: &Host, stewards: Arc<Stewards>, threads: usize) -> Arc<Self> {
        Arc::new(Self {
            runtime: Handle::current(),
            host: host.clone(),
            client: host.client(),
            node: host.name().clone(),
            stewards,
            threads,
            circuits: watch::Sender::new(Some(Arc::default())),
            libraries: host.libraries().clone(),
            memories: Default::default(),
            outbox_bytes: AtomicUsize::new(0),
            searched: SearchCounts::default(),
            diffs: AtomicU64::new(0),
            posts: Mutex::default(),
            extra_workers: Mutex::default(),
            unseated_jobs: Mutex::default(),
            reserve: Reserve::default(),
            choices: AtomicU64::new(0),
            sampled: Mutex::new(Instant::now()),
            lots: AtomicUsize::new(0),
            chore: watch::Sender::new(|| ()),
            news: watch::Sender::default(),
            is_retiring: Default::default(),
            shares: Mutex::new(Shares::new()),
        })
    }

    /// Begins to follow the node's orders.
    pub(crate) fn start(self: &Arc<Self>) {
        spawn(self.clone().follow_orders());
        if self.threads > 0 && self.client.has_cluster() {
            spawn(self.clone().prepare_builtin());
            spawn(self.clone().watch_wards());
        }
    }

    /// Takes on the calling thread as a worker, which is an extra one if it has a `purpose`.
    pub(crate) fn enlist(&self, purpose: Option<&Purpose>) -> Arc<Post> {
        let beside = purpose.and_then(|it| Some(it.beside.as_ref()?.number));
        self.give_way(beside.is_some());
        self.stewards.search_clocks.join();
        let mut posts = self.posts.lock();
        let post = Arc::new(Post {
            number: posts.len(),
            is_extra: purpose.is_some(),
            beside,
            ..Post::default()
        });
        posts.push(post.clone());
        post
    }

    /// Lets the calling thread go, which has held `post`.
    pub(crate) fn discharge(&self, post: &Arc<Post>) {
        self.stewards.search_clocks.leave();
        self.posts.lock().retain(|other| !Arc::ptr_eq(other, post));
    }

    /// Has the thread of each idle worker do `chore`.
    pub fn on_each_thread(&self, chore: fn()) {
        self.chore.send_replace(chore);
    }

    /// Takes the `circuits` that are open now, or `None` for good, and ends the searches of the others.
    pub(crate) fn set_circuits(&self, circuits: Option<Vec<Arc<CircuitHandle>>>) {
        for post in self.posts.lock().iter() {
            if post.circuit.lock().as_ref().is_some_and(|it| !it.is_open()) {
                post.interrupt.store(true, Relaxed);
            }
        }
        self.circuits.send_replace(circuits.map(Arc::new));
    }

    pub(crate) fn posts(&self) -> Vec<Arc<Post>> {
        self.posts.lock().clone()
    }

    /// The circuit of each worker that has a tile.
    pub(crate) fn in_hand(&self) -> Vec<Arc<CircuitHandle>> {
        self.posts
            .lock()
            .iter()
            .filter_map(|it| it.circuit.lock().clone())
            .collect()
    }

    /// Likewise its job.
    pub(crate) fn jobs_in_hand(&self) -> Vec<Arc<OpenJob>> {
        self.in_hand().iter().map(|it| it.job.clone()).collect()
    }

    /// The job that has most of each core which searches.
    pub(crate) fn jobs_on_cores(&self) -> Vec<Arc<OpenJob>> {
        let job =
            |post: &Arc<Post>| Some((post.clone(), post.circuit.lock().as_ref()?.job.clone()));
        let busy = Vec::from_iter(self.posts().iter().filter_map(job));
        let is_displaced = |post: &Post, job: &OpenJob| {
            busy.iter().any(|(other, its_job)| match post.beside {
                Some(_) => other.beside == post.beside && its_job.priority > job.priority,
                None => other.beside == Some(post.number),
            })
        };
        let leading = busy.iter().filter(|(post, job)| !is_displaced(post, job));
        leading.map(|(_, job)| job.clone()).collect()
    }

    /// The largest tile of `circuit` that the node has the memory for, if that is less than all of it.
    /// The tiles that workers hold count against that, and those that they may be about to get.
    pub(crate) fn max_gates(&self, circuit: &Arc<CircuitHandle>) -> Option<usize> {
        let size = |circuit: &CircuitHandle| circuit.size() as usize;
        if size(circuit) <= SURE_TILE_GATES {
            return None;
        }
        let held: usize = (self.posts.lock().iter())
            .map(|it| it.gates.load(Relaxed))
            .sum();
        let circuits = self.circuits();
        let asked = (circuits.iter()).filter(|it| {
            size(it) > SURE_TILE_GATES && !Arc::ptr_eq(it, circuit) && it.has_arrivals()
        });
        let coming: usize = asked.map(|it| size(it)).sum();
        let spare = (self.host.spare_bytes()).saturating_sub(self.client.borrowed_bytes());
        let room = (spare.min(regraft_diff::spare::bytes()) / BYTES_A_TILE_GATE) as usize;
        let is_coupled = (circuit.setting.get()).is_some_and(|it| it.coupling.is_some());
        let factor = if is_coupled { LAP_MEMORY_FACTOR } else { 1 };
        let max_gates = (room.saturating_sub(held + coming) / factor).max(SURE_TILE_GATES);
        (max_gates < size(circuit)).then_some(max_gates)
    }

    /// Whether some worker has a tile of `job`, or is asking for one.
    pub(crate) fn serves(&self, job: &Arc<OpenJob>) -> bool {
        self.jobs_in_hand().iter().any(|it| Arc::ptr_eq(it, job))
            || (self.circuits().iter()).any(|it| Arc::ptr_eq(&it.job, job) && it.has_arrivals())
    }

    /// Tells one worker to have ended its lease or its stay by `end`, unless all are in first passes.
    /// It `is_extra`, or else one of the node's own. That of an urgent job is never called away.
    pub(crate) fn summon(&self, end: Instant, is_extra: bool) {
        let posts = self.posts.lock();
        let mut free = posts.iter().filter(|it| {
            it.is_extra == is_extra && it.beside.is_none() && !it.is_in_first_pass.load(Relaxed)
        });
        if let Some(post) = free.find(|post| post.circuit.lock().is_some()) {
            post.summon(end);
        }
    }

    /// Tells a circuit's steward why a worker has failed there, for the client to ask.
    pub(crate) fn report_fault(&self, circuit: &Arc<CircuitHandle>, cause: &str) {
        let ask = Ask::Fault(format!("a worker on {} failed: {cause}", self.node));
        let circuit = circuit.clone();
        (self.runtime).spawn(async move { circuit.link.ask(&ask).await });
    }

    /// Lowers the calling thread's priority, if it could hold up the store.
    fn give_way(&self, is_urgent: bool) {
        let spare_core = cpu::cores() > self.threads;
        let niceness = match self.client.has_cluster() {
            true if is_urgent => URGENT_NICENESS,
            true => NODE_NICENESS,
            false if spare_core => 0,
            false => LOCAL_NICENESS,
        };
        if let Err(cause) = lower_priority(niceness) {
            tracing::debug!(%cause, "search runs at the process's own priority");
        }
    }

    /// The place of this node's thread `number` among all of the cluster, and their count, as if every
    /// node had as many. A node's places lie far apart.
    pub(crate) fn place_of(&self, number: usize) -> Option<(usize, usize)> {
        let (place, nodes) = self.news.borrow().postings.place;
        let (place, nodes) = (place as usize, nodes as usize);
        (nodes > 0 && number < self.threads)
            .then_some((number * nodes + place, nodes * self.threads))
    }

    /// The circuits that were open a moment ago.
    pub(crate) fn circuits(&self) -> Arc<Vec<Arc<CircuitHandle>>> {
        self.circuits.borrow().clone().unwrap_or_default()
    }

    /// Returns when the circuits have next been read.
    pub(crate) async fn next_reading(&self) {
        let _never_closed = self.circuits.subscribe().changed().await;
    }

    /// Waits until some circuit is open. False once the node has stopped.
    pub(crate) async fn wait_for_work(&self) -> bool {
        let mut circuits = self.circuits.subscribe();
        let found = circuits.wait_for(|circuits| {
            circuits
                .as_ref()
                .is_none_or(|all| all.iter().any(|circuit| circuit.is_open()))
        });
        found.await.is_ok_and(|circuits| circuits.is_some())
    }

    /// Fetches the library and the coupling of a circuit, the first time that they are needed.
    pub(crate) async fn setting(&self, circuit: &CircuitHandle) -> anyhow::Result<Setting> {
        let spec = &circuit.spec();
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
        let setting = circuit.setting.get_or_try_init(fetch).await?;
        self.prime(circuit, setting).await;
        Ok(setting.clone())
    }

    /// Compiles the usual library while the node is idle, so that no job waits for it. Its replicas
    /// share it.
    async fn prepare_builtin(self: Arc<Self>) {
        let mut memories = self.memories.lock().await;
        let libraries = self.libraries.clone();
        let _left_to_the_first_job = spawn_blocking(move || libraries.stock(builtin::checker()));
        let build = || {
            let memory = builtin::memory();
            memory.matcher();
            (builtin::checker().clone(), memory)
        };
        if let Ok(known) = spawn_blocking(build).await {
            memories.insert(known.0.library().id().0, known);
        }
    }

    async fn memory(&self, spec: &GroupSpec, root: &Root) -> anyhow::Result<Knowledge> {
        if let Some(known) = self.memories.lock().await.get(&root.library) {
            return Ok(known.clone());
        }
        // Without the lock, since the group may be out of reach.
        let text = self.client.blobs(spec, &root.library_text).await?;
        let (mut memories, libraries) = (self.memories.lock().await, self.libraries.clone());
        if let Some(known) = memories.get(&root.library) {
            return Ok(known.clone());
        }
        // Memories outlive their jobs, so that a night starts from the last, until another library
        // needs the room.
        memories.retain(|_, (_, memory)| Arc::strong_count(memory) > 1);
        let build = move || {
            if libraries.bytes_to_load(&text) > regraft_diff::spare::bytes() {
                return Err(regraft_node::Error::Refused(Refusal::Busy).into());
            }
            let checker = libraries.checker(&text).map_err(anyhow::Error::msg)?;
            anyhow::Ok(knowledge(checker))
        };
        let known = spawn_blocking(build).await??;
        Ok(memories.entry(root.library).or_insert(known).clone())
    }

    /// Learns the rewrites that the client sent with the job, once for each library, from any group
    /// that has them.
    async fn prime(&self, circuit: &CircuitHandle, setting: &Setting) {
        let (job, library) = (&circuit.job, setting.checker.library().id());
        if job.primed.lock().contains(&library) {
            return;
        }
        let client = self.client.with_patience(Duration::from_secs(5));
        let mut holders = job.rewrite_holders.lock().clone();
        rand::seq::SliceRandom::shuffle(&mut holders[..], &mut rng());
        for (holder, its_library) in &holders {
            let ask = async || Some(LibraryId(client.root(holder).await.ok()?.library));
            if *its_library.get_or_init(ask).await != Some(library) {
                continue;
            } else if !job.primed.lock().insert(library) {
                return;
            }
            let mut notes = client.notes(holder).await.unwrap_or_default();
            notes.retain(|note| Term::from_note(note).is_none());
            let Setting {
                checker, memory, ..
            } = setting.clone();
            let learn = move || {
                learned::from_notes(&checker, &notes)
                    .into_iter()
                    .for_each(|rewrite| memory.learn(rewrite))
            };
            let _panicked = spawn_blocking(learn).await;
            return;
        }
    }

    /// Numbers for the node's status and metrics.
    pub fn readings(&self) -> Vec<Reading> {
        let search_s = self.searched.seconds();
        vec![
            Reading::gauge(WORKERS_READING, "Search threads", self.threads as f64),
            Reading::gauge(
                "outbox_bytes",
                "Diffs that wait to be saved",
                self.outbox_bytes.load(Relaxed) as f64,
            ),
            Reading::gauge(
                LAG_READING,
                "For how long its work waits for a core",
                self.host.lag().get().as_secs_f64(),
            ),
            Reading::counter("search_seconds", "Processor time spent searching", search_s),
            Reading::counter(
                "service_seconds",
                "Processor time of all but the search threads",
                self.stewards.search_clocks.service_seconds(),
            ),
            Reading::counter("tries", "Tries of the search", self.searched.tries() as f64),
            Reading::counter(
                "found_diffs",
                "Diffs found",
                self.diffs.load(Relaxed) as f64,
            ),
        ]
    }
}
