//! How near the client is to its limit on memory. It grows with every diff that it follows, which no
//! estimate foresees, and it must stop while it can still write its results.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::bail;
use regraft_node::memory_limit::{Gauge, Usage};
use regraft_owner::blocking::SPARES_THREADS;
use regraft_runtime::sync::{Condvar, Mutex};
use regraft_runtime::task::{JoinError, spawn_blocking};

use crate::standing::Standing;

/// What writing a result takes for each gate: the graph as a list, and that read back.
const WRITING_BYTES_PER_GATE: u64 = 64;
/// At most one part in this many of the limit is kept for that.
const WRITING_PART: u64 = 4;
/// The least that a local search takes for each gate before it gains: a replica, an extractor and a tile.
const SETUP_BYTES_PER_GATE: u64 = 200;
/// It takes as much again, up to this.
const SETUP_BUFFER_BYTES: u64 = 32 << 20;
/// What writing an input takes in all when no search has prepared anything, and a quarter to spare.
const BARE_BYTES_PER_GATE: u64 = 180;
/// One part in this many is kept for what is under way when following stops, and as much again
/// for the last diffs of a search that is ended.
const MARGIN_PART: u64 = 32;
const LEAST_MARGIN_BYTES: u64 = 16 << 20;
/// Under a lower limit buffers shrink, down to one part in so many.
const AMPLE_BYTES: u64 = 4 << 30;
const SMALLEST_PART: u64 = 16;
/// How often the process is measured.
const GLANCE: Duration = Duration::from_millis(10);

/// See the module.
pub(crate) struct Headroom {
    gauge: Gauge,
    /// How many results are written at once.
    writers: usize,
    /// The gates and a serial number of each circuit whose writing has yet to begin.
    unwritten: Mutex<BTreeSet<(usize, usize)>>,
    serial: AtomicUsize,
    /// What the work that is under way [with room](Headroom::with_room) may take.
    lent_bytes: Mutex<u64>,
    returned: Condvar,
}

impl regraft_owner::Observer for Headroom {
    fn admit_diffs(&self) -> anyhow::Result<()> {
        Headroom::admit_diffs(self)
    }
}

/// Keeps room for the writing of one result, until it is dropped.
pub(crate) struct Unwritten(Arc<Headroom>, (usize, usize));

impl Drop for Unwritten {
    fn drop(&mut self) {
        self.0.unwritten.lock().remove(&self.1);
    }
}

/// So many bytes that are lent until it is dropped.
struct Loan<'a>(&'a Headroom, u64);

impl Drop for Loan<'_> {
    fn drop(&mut self) {
        *self.0.lent_bytes.lock() -= self.1;
        self.0.returned.notify_one();
    }
}

impl Headroom {
    pub fn new(writers: usize) -> Arc<Self> {
        Arc::new(Self {
            gauge: Gauge::of_process(),
            writers,
            unwritten: Mutex::default(),
            serial: AtomicUsize::new(0),
            lent_bytes: Mutex::default(),
            returned: Condvar::default(),
        })
    }

    /// The size for this process of a buffer that is so large where memory is `ample`.
    pub fn fitted(&self, ample: usize) -> usize {
        let limit = self.gauge.limit_bytes().unwrap_or(AMPLE_BYTES);
        let limit = limit.clamp(AMPLE_BYTES / SMALLEST_PART, AMPLE_BYTES);
        (ample as u64 * limit / AMPLE_BYTES) as usize
    }

    /// Keeps room to write a result of so many `gates`.
    pub fn keep(self: &Arc<Self>, gates: usize) -> Unwritten {
        let key = (gates, self.serial.fetch_add(1, Relaxed));
        self.unwritten.lock().insert(key);
        Unwritten(self.clone(), key)
    }

    /// The room for the writing, and so many `margins`.
    fn kept_bytes(&self, margins: u64, limit_bytes: u64) -> u64 {
        let unwritten = self.unwritten.lock();
        let largest = unwritten.iter().rev().take(self.writers);
        let gates: u64 = largest.map(|&(gates, _)| gates as u64).sum();
        let writing = (gates * WRITING_BYTES_PER_GATE).min(limit_bytes / WRITING_PART);
        writing + margins * (limit_bytes / MARGIN_PART).max(LEAST_MARGIN_BYTES)
    }

    /// What the process may still take before the job is ended, if that can be known.
    pub fn spare_bytes(&self) -> Option<u64> {
        let usage = self.gauge.read()?;
        let taken_bytes = usage.used_bytes + self.kept_bytes(2, usage.limit_bytes);
        Some(usage.limit_bytes.saturating_sub(taken_bytes))
    }

    /// Does `work` that the job can do without, and that takes so many `bytes` for a while. It waits for other such
    /// work if both would not fit, and fails if they are lacking even so.
    pub fn with_room<T>(&self, bytes: u64, work: impl FnOnce() -> T) -> anyhow::Result<T> {
        let mut lent = self.lent_bytes.lock();
        while let Some(spare) = self.spare_bytes().filter(|&it| *lent + bytes > it) {
            // A thread of a pool may have taken this up in the middle of the work that it would wait for.
            if *lent == 0 || rayon::current_thread_index().is_some() {
                let (needed, spare) = (bytes.div_ceil(1 << 20), spare.saturating_sub(*lent) >> 20);
                bail!("it needs about {needed} MiB of memory, and this process can spare {spare}");
            }
            self.returned.wait_for(&mut lent, GLANCE);
        }
        *lent += bytes;
        drop(lent);
        let _loan = Loan(self, bytes);
        Ok(work())
    }

    /// Fails unless there is room for the writing, so many `margins`, and `bytes` more.
    fn check(&self, margins: u64, bytes: u64) -> anyhow::Result<()> {
        let Some(Usage {
            used_bytes,
            limit_bytes,
        }) = self.gauge.read()
        else {
            return Ok(());
        };
        if used_bytes + bytes + self.kept_bytes(margins, limit_bytes) > limit_bytes {
            let wanted = match bytes.div_ceil(1 << 20) {
                0 => String::new(),
                mib => format!(", where a search needs over {mib} MiB more"),
            };
            bail!(
                "this process ran short of memory, at {} of its {} MiB{wanted}; give it more, or fewer \
                 circuits or threads",
                used_bytes >> 20,
                limit_bytes >> 20
            );
        }
        Ok(())
    }

    /// Fails if further diffs would leave too little to write the results.
    pub fn admit_diffs(&self) -> anyhow::Result<()> {
        self.check(1, 0)
    }

    /// Fails if that moment is near.
    pub fn admit_work(&self) -> anyhow::Result<()> {
        self.check(2, 0)
    }

    /// The fault of a local search of so many `gates`, if it would come to that while it is set up. That
    /// cannot be stopped, and would take the room for the writing. Fails if even that is lacking.
    pub fn lack_for_search(&self, gates: usize) -> anyhow::Result<Option<String>> {
        let bytes = gates as u64 * SETUP_BYTES_PER_GATE;
        match self.check(2, bytes + bytes.min(SETUP_BUFFER_BYTES)) {
            Ok(()) => Ok(None),
            Err(lack) => self.admit_writing(gates).map(|()| Some(lack.to_string())),
        }
    }

    /// Fails if not even an input of so many `gates` could be written.
    fn admit_writing(&self, gates: usize) -> anyhow::Result<()> {
        let bytes = gates as u64 * BARE_BYTES_PER_GATE;
        match self.gauge.read() {
            Some(usage) if usage.used_bytes + bytes > usage.limit_bytes => bail!(
                "it would not fit in memory: it needs over {} MiB, and this process has {} MiB",
                (usage.used_bytes + bytes) >> 20,
                usage.limit_bytes >> 20
            ),
            _ => Ok(()),
        }
    }

    /// Does [`Headroom::admit_work`], and has the process [spare threads](SPARES_THREADS) until that passes again.
    fn admit_threads(&self) -> anyhow::Result<()> {
        let admitted = self.admit_work();
        SPARES_THREADS.store(admitted.is_err(), Relaxed);
        admitted
    }

    /// Does `work` on a thread that may block. Near the limit it is done here, since a new thread's stack
    /// and heap would take the room for the results.
    pub async fn aside<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, JoinError> {
        match self.admit_threads() {
            Ok(()) => spawn_blocking(work).await,
            Err(_) => Ok(work()),
        }
    }

    /// Ends the job if memory runs short while it `is_searching`.
    pub async fn watch(&self, standing: &Standing, is_searching: impl Fn() -> bool) {
        while !standing.interrupted.load(Relaxed) {
            if let Err(cause) = self.admit_threads()
                && is_searching()
            {
                tracing::warn!("the search ends early: {cause}");
                standing.halt(cause.to_string());
            }
            tokio::time::sleep(GLANCE).await;
        }
    }
}
