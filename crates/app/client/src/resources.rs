//! What the circuits of one client share: the output folder, the cores and the memory.

use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Context;
use regraft_check::Spill;
use regraft_files::{Disk, Folder, Synced};
use regraft_owner::{Buffers, Capacity};
use regraft_runtime::simulator::unless_simulated;
use regraft_runtime::thread::Pool;
use rustix::process::{Resource, getrlimit};
use tokio::sync::{Mutex, Semaphore, SemaphorePermit, oneshot};

use crate::checkpoints::Budget;
use crate::deadline::{Deadline, Task};
use crate::headroom::Headroom;
use crate::inputs::InputFile;
use crate::own_reports;
use crate::uncarried::Uncarried;

/// How much of all ledgers' entries stays in memory.
const LEDGER_BYTES: usize = 256 << 20;
/// How much memory all rewrites that are not yet in a proof file may take, and the bounds on one
/// circuit's share. A small share makes short blocks, which pack badly.
const WAITING_BYTES: usize = 256 << 20;
const LEAST_SHARE_BYTES: usize = 1 << 20;
const MOST_SHARE_BYTES: usize = 24 << 20;
/// Written at the start, so that a full disk stops a job before its search and not after.
const PROBE_BYTES: usize = 64 << 10;
/// How often a sync is tried in the course of a job, and the least gap between two.
const TRIALS_PER_JOB: u32 = 50;
const LEAST_TRIAL_GAP: Duration = Duration::from_millis(250);
/// How many results wait for the disk at once. A file system syncs them together.
const SYNCS: u64 = 32;
/// Each has up to three files open, and together they take a small part of what the process may open.
const FILE_LIMIT_PER_SYNC: u64 = 16;
/// How many results may hold their locks, each an open file, for each that may wait for the disk.
const LOCKS_PER_SYNC: usize = 4;
/// How many pages may be on their way from a replica to a follower. Decoded, one takes several MiB.
const PAGES: usize = 48;

type Unnamed = (Synced, oneshot::Sender<anyhow::Result<()>>);

/// See the module.
pub(crate) struct Resources {
    /// The folder for results and proofs.
    pub out: Arc<Folder>,
    /// Whether to replace whatever is there.
    pub force: bool,
    pub uncarried: Arc<Uncarried>,
    pub deadline: Arc<Deadline>,
    pub checkpoints: Arc<Budget>,
    pub headroom: Arc<Headroom>,
    /// They spill to a file in `out` that has no name. The usual folder for such files is often in memory.
    pub buffers: Buffers,
    /// The disk of `out`, and how many results wait for it at once.
    pub disk: Arc<Disk>,
    pub syncs_at_once: usize,
    pub capacity: Arc<Capacity>,
    pub syncs: Semaphore,
    pub locks: Semaphore,
    /// The results that wait for their names, and the turn at giving those.
    pub unnamed: regraft_runtime::sync::Mutex<Vec<Unnamed>>,
    pub naming: Mutex<()>,
    pub examiner: Arc<Examiner>,
    /// The threads for computing, in a client that does not search.
    pub idle_pool: OnceLock<Pool>,
}

/// Verifies earlier results, on threads that new results do not wait for.
pub(crate) struct Examiner {
    cores: usize,
    pool: OnceLock<Option<Pool>>,
    /// Ahead of time, one is verified at once.
    pub turn: Mutex<()>,
}

impl Examiner {
    pub fn pool(&self) -> Option<&Pool> {
        self.pool
            .get_or_init(|| Pool::new("examiner", self.cores).ok())
            .as_ref()
    }

    /// Starts `work`, or does it here if no thread can be had.
    pub fn spawn(&self, work: impl FnOnce() + Send + 'static) {
        match self.pool() {
            Some(pool) => pool.spawn(work),
            None => work(),
        }
    }
}

impl Resources {
    /// Like [`Resources::within`], with no deadline.
    #[cfg(test)]
    pub fn new(
        out: &Path,
        circuits: usize,
        cores: usize,
        keeps_steps: bool,
        force: bool,
    ) -> anyhow::Result<Self> {
        Self::within(Arc::default(), out, circuits, cores, keeps_steps, force)
    }

    /// For so many `circuits` at once. `out` must exist.
    pub fn within(
        deadline: Arc<Deadline>,
        out: &Path,
        circuits: usize,
        cores: usize,
        keeps_steps: bool,
        force: bool,
    ) -> anyhow::Result<Self> {
        if !force {
            own_reports::refuse_others(out)?;
        }
        let file = tempfile::tempfile_in(out).and_then(|file| {
            file.write_all_at(&[0; PROBE_BYTES], 0)?;
            file.set_len(0)?;
            Ok((file, tempfile::tempfile_in(out)?))
        });
        let cannot_write = || format!("cannot write in {}", out.display());
        let (file, probe) = file.with_context(cannot_write)?;
        let disk = Arc::new(Disk::default());
        let gap = deadline
            .time()
            .map(|time| LEAST_TRIAL_GAP.max(time / TRIALS_PER_JOB));
        disk.measure(probe, gap).with_context(cannot_write)?;
        if deadline.time().is_some() {
            let deadline = deadline.clone();
            disk.watch(out, move || deadline.cause(Task::StalledSync).is_some());
        }
        let files = unless_simulated(|| getrlimit(Resource::Nofile).current).unwrap_or(u64::MAX);
        let syncs_at_once = (files / FILE_LIMIT_PER_SYNC).clamp(1, SYNCS) as usize;
        let headroom = Headroom::new(cores);
        let share = (WAITING_BYTES / circuits.max(1)).clamp(LEAST_SHARE_BYTES, MOST_SHARE_BYTES);
        // It shapes the proofs, and those of a budget of tries must not depend on the machine.
        let waiting_bytes = deadline.time().map_or(share, |_| headroom.fitted(share));
        Ok(Self {
            out: Folder::new(out),
            force,
            uncarried: Arc::new(Uncarried::new(out)),
            checkpoints: Budget::new(cores),
            deadline,
            examiner: Arc::new(Examiner {
                cores,
                pool: OnceLock::new(),
                turn: Mutex::default(),
            }),
            idle_pool: OnceLock::new(),
            syncs: Semaphore::new(syncs_at_once),
            locks: Semaphore::new(LOCKS_PER_SYNC * syncs_at_once),
            unnamed: Default::default(),
            naming: Mutex::default(),
            disk,
            syncs_at_once,
            capacity: Capacity::new(cores, headroom.fitted(PAGES)),
            buffers: Buffers {
                spill: Arc::new(Spill::new(headroom.fitted(LEDGER_BYTES), file)),
                waiting_bytes,
                keeps_steps,
            },
            headroom,
        })
    }

    /// Notes that `input` has failed. Unless that may be for lack of time, no earlier proof waits for its claims.
    pub fn note_failed(&self, input: &InputFile) {
        if self.deadline.cause(Task::Wait).is_none() {
            self.uncarried.note_failed(input.stem());
        }
    }

    /// Whether results wait for their turn at the disk.
    pub fn has_queue(&self) -> bool {
        self.syncs.available_permits() == 0
    }

    /// Waits for a turn at checking or writing. More threads than cores would only take memory.
    pub async fn core(&self) -> SemaphorePermit<'_> {
        self.capacity.core().await
    }
}
