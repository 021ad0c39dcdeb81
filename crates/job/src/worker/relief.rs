//! One more search thread, for a new job that no worker can be called away to.
//!
//! A first pass may take minutes, and one that is cut short is mostly lost. So a node whose workers
//! are all busy in that way lets a *relief* share their cores, until one of them is done with its tile.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::circuit::OpenJob;
use super::pool::WorkerPool;
use super::thread;

/// The most that one node has at once. Each holds a tile's memory.
const MAX_RELIEFS: usize = 4;

/// What a relief is for. Dropping it makes room for another.
pub(super) struct Relief {
    pool: Arc<WorkerPool>,
    pub job: Arc<OpenJob>,
    seat: usize,
    /// How often the node's own workers had chosen a circuit at its start.
    choices: u64,
}

/// The job that each of a node's reliefs works for.
pub(super) type Reliefs = [Option<Arc<OpenJob>>; MAX_RELIEFS];

impl Relief {
    /// Whether the node's own workers are choosing circuits again, and no ward of its job waits.
    pub fn is_needless(&self) -> bool {
        self.pool.choices.load(Relaxed) > self.choices && !self.pool.has_waiting_ward(&self.job)
    }
}

impl Drop for Relief {
    fn drop(&mut self) {
        self.pool.reliefs.lock()[self.seat] = None;
    }
}

impl WorkerPool {
    /// Starts a relief for `job`, unless it has one or there is no room.
    pub(super) fn relieve(self: &Arc<Self>, job: &Arc<OpenJob>) {
        let mut reliefs = self.reliefs.lock();
        let has_one = reliefs.iter().flatten().any(|it| Arc::ptr_eq(it, job));
        let Some(seat) = (reliefs.iter().position(Option::is_none)).filter(|_| !has_one) else {
            return;
        };
        reliefs[seat] = Some(job.clone());
        drop(reliefs);
        let relief = Relief {
            pool: self.clone(),
            job: job.clone(),
            seat,
            choices: self.choices.load(Relaxed),
        };
        let name = format!("{}/{}", self.node, self.threads + seat);
        if let Err(cause) = thread::spawn(self, name, Some(relief)) {
            tracing::debug!(%cause, "cannot start a search thread for a new job");
        }
    }
}
