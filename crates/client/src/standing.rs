//! How a job stands, for a progress display; and the way to stop it early.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Context;
use parking_lot::Mutex;
use regraft_node::Error;
use regraft_store::GroupId;
use tokio::sync::Notify;

/// Shared between a running job and whoever started it.
pub struct Standing {
    started: Instant,
    pub(crate) job: OnceLock<String>,
    job_list: Option<PathBuf>,
    /// See [`crate::journal`].
    pub(crate) journal: Option<Mutex<Box<dyn Write + Send>>>,
    circuits: AtomicUsize,
    pub(crate) finished: AtomicUsize,
    pub(crate) before: AtomicI64,
    pub(crate) removed: AtomicI64,
    /// Workers that have no steward to count them.
    pub(crate) workers: AtomicI64,
    /// Those that each steward last named. One that has moved may be named twice.
    pub(crate) holders: Mutex<HashMap<GroupId, Vec<u64>>>,
    pub(crate) interrupted: AtomicBool,
    /// Why the job cannot go on, if it cannot.
    pub(crate) fault: OnceLock<String>,
    /// When a circuit was last read, sent or first searched.
    advanced: Mutex<Instant>,
    wake: Notify,
}

impl Standing {
    /// For a job whose time counts from `started`.
    pub fn new(started: Instant) -> Self {
        Self {
            started,
            job: OnceLock::new(),
            job_list: None,
            journal: None,
            circuits: AtomicUsize::new(0),
            finished: AtomicUsize::new(0),
            before: AtomicI64::new(0),
            removed: AtomicI64::new(0),
            workers: AtomicI64::new(0),
            holders: Mutex::default(),
            interrupted: AtomicBool::new(false),
            fault: OnceLock::new(),
            advanced: started.into(),
            wake: Notify::new(),
        }
    }

    /// Has the job's ID appended to the file `path` before the cluster hears of it.
    pub fn listed_in(self, path: Option<PathBuf>) -> Self {
        Self {
            job_list: path,
            ..self
        }
    }

    /// Has each input's outcome written to `sink` as it comes, for a [`Salvage`](crate::Salvage).
    pub fn journaled_in(self, sink: Option<impl Write + Send + 'static>) -> Self {
        let journal = sink.map(|sink| Mutex::new(Box::new(sink) as _));
        Self { journal, ..self }
    }

    /// Puts the ID `job` on disk, if that was asked for, so that it outlives a client that is killed.
    pub(crate) fn list(&self, job: &str) -> anyhow::Result<()> {
        let Some(path) = &self.job_list else {
            return Ok(());
        };
        let append = || {
            let mut file = File::options().append(true).create(true).open(path)?;
            file.write_all(format!("{job}\n").as_bytes())?;
            file.sync_all()
        };
        append().with_context(|| format!("cannot write {}", path.display()))
    }

    /// The time since the job started.
    pub fn elapsed(&self) -> Duration {
        self.started.elapsed()
    }

    /// The job's ID on a cluster, once it has one.
    pub fn job(&self) -> Option<&str> {
        self.job.get().map(String::as_str)
    }

    /// How many inputs are finished, and how many there are.
    pub fn circuits(&self) -> (usize, usize) {
        (self.finished.load(Relaxed), self.circuits.load(Relaxed))
    }

    /// The two-qubit gates of the inputs that have been read, and of their checked best.
    pub fn two_qubit(&self) -> (i64, i64) {
        let before = self.before.load(Relaxed);
        (before, before - self.removed.load(Relaxed))
    }

    /// How many workers hold a tile.
    pub fn workers(&self) -> i64 {
        let named: HashSet<u64> = self.holders.lock().values().flatten().copied().collect();
        self.workers.load(Relaxed) + named.len() as i64
    }

    /// Makes the job write its checked best and end.
    pub fn interrupt(&self) {
        self.interrupted.store(true, Relaxed);
        self.wake.notify_waiters();
    }

    /// Like [`Standing::interrupt`], because of a fault.
    pub(crate) fn halt(&self, cause: String) {
        self.fault.get_or_init(|| cause);
        self.interrupt();
    }

    /// Whether the job's deletion has halted it.
    pub(crate) fn is_deleted(&self) -> bool {
        self.fault.get() == Some(&Error::Deleted.to_string())
    }

    /// Notes that a circuit has been read, sent or searched for the first time.
    pub(crate) fn note_advance(&self) {
        *self.advanced.lock() = Instant::now();
    }

    pub(crate) fn last_advance(&self) -> Instant {
        *self.advanced.lock()
    }

    pub(crate) fn expect(&self, circuits: usize) {
        self.circuits.store(circuits, Relaxed);
    }

    pub(crate) fn started(&self) -> Instant {
        self.started
    }

    pub(crate) async fn interruption(&self) {
        let woken = self.wake.notified();
        if !self.interrupted.load(Relaxed) {
            woken.await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_that_two_stewards_name_counts_once() {
        let standing = Standing::new(Instant::now());
        let named = [
            (GroupId([1; 16]), vec![7, 8]),
            (GroupId([2; 16]), vec![8, 9]),
        ];
        standing.holders.lock().extend(named);
        assert_eq!(standing.workers(), 3);
    }
}
