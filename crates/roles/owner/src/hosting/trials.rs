//! Finds out whether an owner on this node can make progress.
//!
//! An owner's own steps tell little: one may take a minute on a huge circuit, and it may not need its disk or its
//! files until the deadline. So the node keeps trying a small task on each thing that an owner needs: the
//! processor, the disk, and the other nodes. One that has missed its time [`STRIKES`] times is reported to control.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use regraft_control::{Hindrances, Stall};
use regraft_job::stored::FileGroup;
use regraft_node::{Client, NodeName};
use regraft_runtime::task::{JoinHandle, JoinSet, spawn_blocking};
use regraft_runtime::time::Instant;
use regraft_runtime::{fs, thread};
use regraft_store::quorum;

/// The time between two steps, which is what a task has. Steps are counted and not timed, so a pause of the whole
/// process is only one.
pub(super) const GAP: Duration = Duration::from_secs(1);
const STRIKES: u32 = 5;
/// A sound node that owns nothing begins its tasks at one step in so many.
const IDLE_STEPS: u64 = 3;
/// The processor's task is so many naps of this length. It is too slow if it runs under a tenth of the time.
const NAPS: (u32, Duration) = (20, Duration::from_millis(5));
/// The disk's is so many writes and a sync, as for a small result.
const WRITES: u32 = 4;

/// One task that may block, again and again.
struct Trial {
    task: Arc<dyn Fn() + Send + Sync>,
    /// With whether it has missed its time.
    under_way: Option<(JoinHandle<()>, bool)>,
    strikes: u32,
}

impl Trial {
    fn new(task: impl Fn() + Send + Sync + 'static) -> Self {
        Self {
            task: Arc::new(task),
            under_way: None,
            strikes: 0,
        }
    }

    /// Tells whether it has stalled.
    fn step(&mut self, is_due: bool) -> bool {
        if let Some((task, is_late)) = self.under_way.take() {
            let is_over = task.is_finished();
            self.strikes = match is_over && !is_late {
                // What is only quick by chance still strikes out.
                true => self.strikes / 2,
                false => STRIKES.min(self.strikes + 1),
            };
            self.under_way = (!is_over).then_some((task, true));
        }
        if self.under_way.is_none() && (is_due || self.strikes > 0) {
            let task = self.task.clone();
            self.under_way = Some((spawn_blocking(move || task()), false));
        }
        self.strikes == STRIKES
    }
}

/// Writes to a `file` of `folder` that has no name.
fn write_and_sync(file: &OnceLock<File>, folder: &Path) -> io::Result<()> {
    let file = match file.get() {
        Some(file) => file,
        None => tempfile::tempfile_in(folder).map(|new| file.get_or_init(|| new))?,
    };
    (0..WRITES).try_for_each(|_| file.write_all_at(&[0], 0))?;
    fs::sync_data(file)
}

/// How long it takes until most holders of `files` have answered a ping, if they do.
pub(super) async fn round_trip_to(client: &Client, files: &FileGroup) -> Option<Duration> {
    let (began, nodes) = (Instant::now(), client.current(files.spec()).replicas);
    let mut pings = FuturesUnordered::new();
    pings.extend(nodes.iter().map(|it| client.ping(it)));
    for _ in 0..quorum(nodes.len()) {
        while pings.next().await?.is_err() {}
    }
    Some(began.elapsed())
}

/// See the module.
pub(super) struct Trials {
    client: Client,
    steps: u64,
    processor: Trial,
    disk: Trial,
    pings: JoinSet<()>,
    /// For how many steps each node has been silent.
    silences: BTreeMap<NodeName, u32>,
}

impl Trials {
    /// For a node whose data is in `folder`.
    pub fn new(client: Client, folder: PathBuf) -> Self {
        let file = OnceLock::new();
        Self {
            client,
            steps: 0,
            processor: Trial::new(|| (0..NAPS.0).for_each(|_| thread::sleep(NAPS.1))),
            // An owner meets an error at once, and resigns.
            disk: Trial::new(move || drop(write_and_sync(&file, &folder))),
            pings: JoinSet::new(),
            silences: BTreeMap::new(),
        }
    }

    /// Judges the tasks that are under way, and begins the next. Owners call their regions all the time, but seldom
    /// their `files`.
    pub fn step<'a>(
        &mut self,
        files: impl Iterator<Item = &'a FileGroup>,
        has_owners: bool,
    ) -> Hindrances {
        self.steps += 1;
        let is_due = has_owners || self.steps.is_multiple_of(IDLE_STEPS);
        let (is_starved, is_blocked) = (self.processor.step(is_due), self.disk.step(is_due));

        let count = |node| (self.silences.get(&node).map_or(1, |it| it + 1), node);
        let silent = self.client.unreached().into_iter().map(count);
        self.silences = silent.map(|(steps, node)| (node, steps)).collect();
        let holders = files.flat_map(|it| self.client.current(it.spec()).replicas);
        self.pings = JoinSet::from_iter(BTreeSet::from_iter(holders).into_iter().map(|node| {
            let client = self.client.clone();
            async move { drop(client.ping(&node).await) }
        }));
        let unreached = self.silences.iter().filter(|it| *it.1 >= STRIKES);
        Hindrances {
            // A starved process is late with its disk too.
            stall: (is_starved.then_some(Stall::Processor)).or(is_blocked.then_some(Stall::Disk)),
            unreached: unreached.map(|it| it.0.to_string()).collect(),
        }
    }
}
