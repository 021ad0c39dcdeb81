//! Keeps the worlds of one process within its limit on open files.
//!
//! Their disks are real folders. A file that could not be opened would be a fault that no seed has chosen.

use std::sync::{Condvar, LazyLock, Mutex};

use anyhow::{Result, ensure};
use rustix::process::{Resource, getrlimit, setrlimit};

/// What one world may have open. Most of it is for folders, of which each replica has one.
const FILES_A_WORLD: u64 = 1_000;
/// What the limit is raised to, if the system allows.
const AMPLE_FILES: u64 = 1 << 16;

static LIMIT: LazyLock<u64> = LazyLock::new(|| {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = Some(limit.maximum.unwrap_or(u64::MAX).min(AMPLE_FILES));
    let _read_back = setrlimit(Resource::Nofile, limit);
    getrlimit(Resource::Nofile).current.unwrap_or(AMPLE_FILES)
});
static WORLDS: Mutex<u64> = Mutex::new(0);
static ENDED: Condvar = Condvar::new();

/// One world's share of the limit, until it is dropped.
pub(crate) struct Admission(());

impl Admission {
    /// Waits until enough other worlds have ended.
    pub fn wait() -> Result<Self> {
        let most = *LIMIT / FILES_A_WORLD;
        ensure!(
            most > 0,
            "a simulation needs {FILES_A_WORLD} open files; raise `ulimit -n`"
        );
        let worlds = WORLDS.lock().expect("no holder panics");
        let admitted = ENDED.wait_while(worlds, |worlds| *worlds >= most);
        *admitted.expect("no holder panics") += 1;
        Ok(Self(()))
    }
}

impl Drop for Admission {
    fn drop(&mut self) {
        *WORLDS.lock().expect("no holder panics") -= 1;
        ENDED.notify_one();
    }
}
