//! One more search thread, for a new job that no worker can be called away to.
//!
//! A first pass may take minutes, and one that is cut short is mostly lost. So a node whose workers
//! are all busy in that way lets a *relief* share their cores, until one of them is done with its tile.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::circuit::OpenJob;
use super::pool::WorkerPool;
use super::thread;

/// The most that a node has at once if it is short of memory. Each holds a tile.
const SURE_RELIEFS: usize = 4;

/// What a relief is for. Dropping it makes room for another.
pub(super) struct Relief {
    pool: Arc<WorkerPool>,
    pub job: Arc<OpenJob>,
    seat: usize,
    /// How often the node's own workers had chosen a circuit at its start.
    choices: u64,
}

/// The job that each of a node's reliefs works for.
pub(super) type Reliefs = Vec<Option<Arc<OpenJob>>>;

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
    /// A seat for a relief of `job`, unless it has one or there is no room.
    fn seat_relief(
        self: &Arc<Self>,
        job: &Arc<OpenJob>,
        is_short_of_memory: bool,
    ) -> Option<Relief> {
        let mut reliefs = self.reliefs.lock();
        let has_one = reliefs.iter().flatten().any(|it| Arc::ptr_eq(it, job));
        let has_room = |&seat: &usize| seat < SURE_RELIEFS || !is_short_of_memory;
        let free = reliefs.iter().position(Option::is_none);
        let seat = free
            .or(Some(reliefs.len()))
            .filter(|_| !has_one)
            .filter(has_room)?;
        if seat == reliefs.len() {
            reliefs.push(None);
        }
        reliefs[seat] = Some(job.clone());
        Some(Relief {
            pool: self.clone(),
            job: job.clone(),
            seat,
            choices: self.choices.load(Relaxed),
        })
    }

    /// Starts a relief for `job`, if it gets a seat.
    pub(super) fn relieve(self: &Arc<Self>, job: &Arc<OpenJob>) {
        let Some(relief) = self.seat_relief(job, self.host.is_short_of_memory()) else {
            return;
        };
        let name = format!("{}/{}", self.node, self.threads + relief.seat);
        if let Err(cause) = thread::spawn(self, name, Some(relief)) {
            tracing::debug!(%cause, "cannot start a search thread for a new job");
        }
    }
}

#[cfg(test)]
mod tests {
    use regraft_node::Host;

    use super::*;
    use crate::announcement::Part;
    use crate::clock::JobClock;
    use crate::worker::fixture::Fixture;

    fn expect_one_relief_each(jobs: usize, is_short: bool) {
        let pool = Fixture::new(&Host::in_process(), 1).pool;
        let job = |_| OpenJob::new("new".into(), &Part::default(), JobClock::start().into());
        let jobs = Vec::from_iter((0..jobs).map(job).map(Arc::new));
        let reliefs = Vec::from_iter(
            jobs.iter()
                .filter_map(|job| pool.seat_relief(job, is_short)),
        );
        assert_eq!(reliefs.len(), jobs.len(), "a new job waits");
        assert!(pool.seat_relief(&jobs[0], is_short).is_none());
    }

    #[tokio::test]
    async fn each_of_many_new_jobs_gets_one_relief() {
        expect_one_relief_each(100, false);
    }

    #[tokio::test]
    #[should_panic(expected = "a new job waits")]
    async fn known_issue_a_fifth_new_job_waits_on_a_node_that_is_short_of_memory() {
        expect_one_relief_each(5, true);
    }
}
