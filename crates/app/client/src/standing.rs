//! How a job stands, for a progress display; and the way to stop it early.

use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Context;
use regraft_runtime::sync::Mutex;
use regraft_runtime::time::Instant;
use tokio::sync::Notify;

/// Shared between a running job and whoever started it.
pub struct Standing {
    started: Instant,
    pub(crate) job: OnceLock<String>,
    job_list: Option<PathBuf>,
    pub(crate) journal: Option<Mutex<Box<dyn Write + Send>>>,
    circuits: AtomicUsize,
    pub(crate) finished: AtomicUsize,
    pub(crate) before: AtomicI64,
    pub(crate) removed: AtomicI64,
    pub(crate) workers: AtomicI64,
    pub(crate) interrupted: AtomicBool,
    /// Why the job cannot go on, if it cannot.
    pub(crate) fault: OnceLock<String>,
    wake: Notify,
}

impl Standing {
    /// For a job whose time counts from `started`.
    pub fn new(started: impl Into<Instant>) -> Self {
        Self {
            started: started.into(),
            job: OnceLock::new(),
            job_list: None,
            journal: None,
            circuits: AtomicUsize::new(0),
            finished: AtomicUsize::new(0),
            before: AtomicI64::new(0),
            removed: AtomicI64::new(0),
            workers: AtomicI64::new(0),
            interrupted: AtomicBool::new(false),
            fault: OnceLock::new(),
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

    /// Has the run tell `journal` of each input that it finishes, for a [`Salvage`](crate::Salvage).
    pub fn recorded_in(self, journal: Option<impl Write + Send + 'static>) -> Self {
        Self {
            journal: journal.map(|it| Mutex::new(Box::new(it) as _)),
            ..self
        }
    }

    /// Puts the ID `job` on disk, if that was asked for, so that it outlives a client that is killed.
    pub(crate) fn list(&self, job: &str) -> anyhow::Result<()> {
        let Some(path) = &self.job_list else {
            return Ok(());
        };
        let append = || {
            let mut file = File::options().append(true).create(true).open(path)?;
            file.write_all(format!("{job}\n").as_bytes())?;
            regraft_runtime::fs::sync_all(&file)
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
        self.workers.load(Relaxed)
    }

    /// Makes the job write its checked best and end.
    pub fn interrupt(&self) {
        self.interrupted.store(true, Relaxed);
        self.wake.notify_waiters();
    }

    /// Whether it has been told to.
    pub fn is_interrupted(&self) -> bool {
        self.interrupted.load(Relaxed)
    }

    /// Like [`Standing::interrupt`], because of a fault.
    pub(crate) fn halt(&self, cause: String) {
        self.fault.get_or_init(|| cause);
        self.interrupt();
    }

    pub(crate) fn expect(&self, circuits: usize) {
        self.circuits.store(circuits, Relaxed);
    }

    #[allow(clippy::disallowed_types, reason = "only a run in one process asks")]
    pub(crate) fn started(&self) -> std::time::Instant {
        self.started.into()
    }

    pub(crate) async fn interruption(&self) {
        let woken = self.wake.notified();
        if !self.interrupted.load(Relaxed) {
            woken.await;
        }
    }
}
