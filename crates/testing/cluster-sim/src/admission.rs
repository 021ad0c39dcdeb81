//! Keeps the runs of one process within its limit on open files.
//!
//! Their disks are real folders. A file that could not be opened would be a fault that no seed has chosen.

use std::sync::LazyLock;

use regraft_runtime::sync::{Condvar, Mutex};
use rustix::process::{Resource, getrlimit};

/// Twice the most that a run has been seen to hold open: the logs that its nodes are using, and their locks.
const FIRST_RUN_FILES: u64 = 700;
/// Few runs need that many, and only for a moment. This is near twice the mean of their peaks.
const FURTHER_RUN_FILES: u64 = 280;

static RUNS: Mutex<u64> = Mutex::new(0);
static ENDED: LazyLock<Condvar> = LazyLock::new(Condvar::default);

/// One run's share of the limit, until it is dropped. A thread that holds one must not wait for another.
pub(crate) struct Admission(());

impl Admission {
    /// Waits until enough other runs have ended.
    pub fn wait() -> Self {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let mut runs = RUNS.lock();
        while *runs > limit.saturating_sub(FIRST_RUN_FILES) / FURTHER_RUN_FILES {
            ENDED.wait(&mut runs);
        }
        *runs += 1;
        Self(())
    }
}

impl Drop for Admission {
    fn drop(&mut self) {
        *RUNS.lock() -= 1;
        ENDED.notify_one();
    }
}
