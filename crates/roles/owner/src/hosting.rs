//! The owners on one node, which its orders start and stop.
//!
//! An owner keeps nothing that needs saving. Its successor, here or elsewhere, starts from control's rounds
//! and from the store.

mod crashes;
mod intake;
mod postponing;
mod results;
mod schedule;
mod share;
mod splitting;
mod tenure;
mod trials;
mod troubles;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::Duration;

use regraft_check::Spill;
use regraft_control::{CircuitId, Hindrances, JobKey, Load, Profile};
use regraft_controller::Orders;
use regraft_job::stored::{AcceptedRequest, ReportRequest, ResultRequest};
use regraft_node::{Bytes, Client, Host};
use regraft_runtime::cpu;
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::{AbortHandle, Handle};
use regraft_runtime::time::Instant;
use regraft_store::Libraries;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use self::intake::{JobCache, Outgrown};
pub use self::intake::{stored_layout, stored_library};
use self::share::Share;
use self::tenure::Tenure;
use self::trials::Trials;
use crate::capacity::Capacity;
use crate::line::Buffers;

/// Within the data folder. Nothing in it outlives the process.
const FOLDER: &str = "staging";
/// One part in so many of the node's memory holds ledgers' entries. The rest are on disk.
const LEDGER_PART: u64 = 32;
const MOST_LEDGER_BYTES: u64 = 256 << 20;
/// How much of one circuit's rewrites may wait to be written. They are packed after the cutoff.
const WAITING_BYTES: usize = 2 << 20;
const PAGES_PER_CORE: usize = 6;
/// The owners of a node that does not search use no more cores than it has this much memory for.
const BYTES_PER_CORE: u64 = 256 << 20;
/// How often the owners' moments are worked out anew.
const RESCHEDULING: Duration = Duration::from_millis(250);

/// How many cores the owners of a node use. A limit on its search threads holds for them too.
fn cores_of(profile: &Profile) -> usize {
    match profile.threads {
        0 => (cpu::cores() as u64)
            .min(profile.memory_bytes / BYTES_PER_CORE)
            .max(1) as usize,
        threads => threads as usize,
    }
}

/// What the owners of one node share.
struct Node {
    client: Client,
    libraries: Arc<Libraries>,
    ceiling_bytes: u64,
    profile: Profile,
    cores: usize,
    folder: PathBuf,
    capacity: Arc<Capacity>,
    spill: Mutex<Weak<Spill>>,
    outgrown: Outgrown,
    /// Is held for an appraisal and the rest after it.
    appraiser: tokio::sync::Mutex<()>,
}

impl Node {
    /// Their file goes when no owner is left.
    fn buffers(&self, keeps_steps: bool) -> std::io::Result<Buffers> {
        let mut shared = self.spill.lock();
        let open = || {
            std::fs::create_dir_all(&self.folder)?;
            let ledger_bytes = (self.profile.memory_bytes / LEDGER_PART).min(MOST_LEDGER_BYTES);
            tempfile::tempfile_in(&self.folder)
                .map(|it| Arc::new(Spill::new(ledger_bytes as usize, it)))
        };
        let spill = shared.upgrade().map_or_else(open, Ok)?;
        *shared = Arc::downgrade(&spill);
        Ok(Buffers {
            spill,
            waiting_bytes: WAITING_BYTES,
            keeps_steps,
        })
    }
}

/// Ends its task when it is dropped.
struct Running(Arc<Tenure>, AbortHandle);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.depose();
        self.1.abort();
    }
}

#[derive(Default)]
struct Roll {
    /// Known from the first orders on.
    node: Option<Arc<Node>>,
    owners: BTreeMap<CircuitId, Running>,
    jobs: BTreeMap<JobKey, Arc<JobCache>>,
    hindrances: Hindrances,
    share: Share,
}

impl Roll {
    fn reschedule(&self) {
        let Some(node) = &self.node else { return };
        let loads = self
            .owners
            .values()
            .filter_map(|it| Some((&it.0, it.0.load()?)));
        let (owners, mut loads): (Vec<_>, Vec<_>) = loads.unzip();
        schedule::stretch(&mut loads, node.cores, self.share.stretch());
        for (owner, times) in owners.iter().zip(schedule::times(&loads, node.cores)) {
            owner.set_times(times);
        }
        node.capacity.set_running(owners.len());
    }
}

/// See the module.
pub struct Owners {
    client: Client,
    libraries: Arc<Libraries>,
    ceiling_bytes: u64,
    runtime: Handle,
    folder: PathBuf,
    roll: Arc<Mutex<Roll>>,
    news: Arc<Notify>,
}

impl Owners {
    /// Those of `host`, unless it has no disk: a local run owns its circuits itself. Must be called
    /// within a runtime.
    pub fn start(host: &Host) -> Option<Self> {
        let data = host.data_path()?;
        let mut trials = Trials::new(host.client(), data.into());
        let owners = Self {
            folder: data.join(FOLDER),
            client: host.client(),
            libraries: host.libraries().clone(),
            ceiling_bytes: host.ceiling_bytes(),
            runtime: Handle::current(),
            roll: Arc::default(),
            news: Arc::default(),
        };
        let (host, roll, news) = (host.clone(), owners.roll.clone(), owners.news.clone());
        owners.runtime.spawn(async move {
            let keep_time = async {
                loop {
                    let is_idle = roll.lock().owners.is_empty();
                    match is_idle {
                        true => {
                            roll.lock().share = Share::default();
                            news.notified().await;
                        }
                        false => {
                            // Work on small circuits waits in the same queue as this task.
                            let _wait = host.lag().wait_from(Instant::now() + RESCHEDULING);
                            let _or_none = timeout(RESCHEDULING, news.notified()).await;
                        }
                    }
                    roll.lock().reschedule();
                }
            };
            let keep_trying = async {
                loop {
                    sleep(trials::GAP).await;
                    let roll = &mut *roll.lock();
                    // A data folder that control refuses must stay as it is.
                    if roll.node.is_some() {
                        let files = roll.owners.values().filter_map(|it| it.0.files());
                        roll.hindrances = trials.step(files, !roll.owners.is_empty());
                    }
                }
            };
            let keep_measuring = async {
                loop {
                    sleep(share::GAP).await;
                    if roll.lock().owners.len() < share::LEAST_OWNERS {
                        continue;
                    }
                    let took = Share::try_core().await;
                    roll.lock().share.add(took);
                }
            };
            tokio::select! {
                biased;
                _ = host.stopped() => roll.lock().owners.clear(),
                _ = keep_trying => {}
                _ = keep_time => {}
                _ = keep_measuring => {}
            }
        });
        Some(owners)
    }

    /// What would keep an owner on this node from making progress.
    pub fn hindrances(&self) -> Hindrances {
        self.roll.lock().hindrances.clone()
    }

    /// How much room the node has for more of them.
    pub fn load(&self) -> Load {
        Load {
            cores: (self.roll.lock().node.as_ref()).map_or(0, |it| it.cores as u32),
            lag_ms: self.client.lag().get().as_millis() as u64,
        }
    }

    /// Starts and stops owners, and tells them their deadlines.
    pub fn follow_orders(&self, orders: &Orders) {
        let (assignment, roll) = (&orders.assignment, &mut *self.roll.lock());
        let node = roll.node.get_or_insert_with(|| {
            // No sooner, since a data folder that control refuses must stay as it is.
            let _seldom_there = std::fs::remove_dir_all(&self.folder);
            let profile = assignment.node.profile.clone();
            let cores = cores_of(&profile);
            Arc::new(Node {
                cores,
                client: self.client.clone(),
                libraries: self.libraries.clone(),
                ceiling_bytes: self.ceiling_bytes,
                profile,
                folder: self.folder.clone(),
                capacity: Capacity::of_node(cores, PAGES_PER_CORE * cores, self.client.lag()),
                spill: Mutex::default(),
                outgrown: Outgrown::default(),
                appraiser: Default::default(),
            })
        });
        let mut has_news = roll.owners.is_empty() && !assignment.circuits.is_empty();
        let fences = BTreeMap::from_iter(
            assignment
                .circuits
                .iter()
                .map(|it| (it.fence.circuit, it.fence)),
        );
        let is_deposed = |id: &CircuitId, it: &mut Running| fences.get(id) != Some(&it.0.fence);
        for (_, deposed) in roll.owners.extract_if(.., is_deposed) {
            if let Some(parting) = deposed.0.parting_copy() {
                self.runtime.spawn(parting);
            }
        }
        roll.jobs
            .retain(|job, _| fences.keys().any(|it| it.job == *job));
        for ownership in &assignment.circuits {
            let start = || {
                let job = roll.jobs.entry(ownership.fence.circuit.job).or_default();
                let tenure = Arc::new(Tenure::new(node.clone(), job.clone(), *ownership));
                Running(
                    tenure.clone(),
                    self.runtime.spawn(tenure.serve()).abort_handle(),
                )
            };
            let owner = roll
                .owners
                .entry(ownership.fence.circuit)
                .or_insert_with(start);
            has_news |= owner.0.set_deadline(*ownership);
        }
        if has_news {
            self.news.notify_one();
        }
    }

    /// Whether one of its circuits is due within `time`.
    pub fn has_due_within(&self, time: Duration) -> bool {
        (self.roll.lock().owners.values()).any(|it| it.0.time_left() <= time)
    }

    /// Answers a call to the node's service, if it is for an owner.
    pub async fn answer(&self, call: &[u8]) -> Option<Bytes> {
        let owner = |circuit| self.roll.lock().owners.get(&circuit).map(|it| it.0.clone());
        if let Some(ReportRequest(circuit, cost)) = ReportRequest::in_call(call) {
            let work = owner(circuit).and_then(|it| it.work());
            let is_reported = work.is_some_and(|it| it.hasten_report(cost));
            return Some(ReportRequest::reply(is_reported));
        }
        if let Some(AcceptedRequest(circuit)) = AcceptedRequest::in_call(call) {
            let work = owner(circuit).and_then(|it| it.work());
            return Some(AcceptedRequest::reply(
                work.and_then(|it| Some((it.accepted()?, it.rounds().0))),
            ));
        }
        let ResultRequest(circuit) = ResultRequest::in_call(call)?;
        Some(ResultRequest::reply(match owner(circuit) {
            Some(owner) => owner
                .save_best_so_far()
                .await
                .map_err(|it| format!("{it:#}")),
            None => Err("that node does not own the circuit".into()),
        }))
    }
}
