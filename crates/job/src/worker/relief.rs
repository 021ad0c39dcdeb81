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
/// What it must have spare for each, to have more. They start together and grow later, so those that
/// run are counted again. One with a tile of 50,000 gates maps a third of this.
const RELIEF_BYTES: u64 = 128 << 20;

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
    fn seat_relief(self: &Arc<Self>, job: &Arc<OpenJob>, spare_bytes: u64) -> Option<Relief> {
        let mut reliefs = self.reliefs.lock();
        let has_one = reliefs.iter().flatten().any(|it| Arc::ptr_eq(it, job));
        let has_room =
            |&seat: &usize| seat < SURE_RELIEFS.max((spare_bytes / RELIEF_BYTES) as usize);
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
        let Some(relief) = self.seat_relief(job, self.host.spare_bytes()) else {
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

    /// How many of so many new `jobs` get a relief, on a node with so many MiB spare.
    fn relieved(jobs: usize, mib: u64) -> usize {
        let pool = Fixture::new(&Host::in_process(), 1).pool;
        let job = |_| OpenJob::new("new".into(), &Part::default(), JobClock::start().into());
        let jobs = Vec::from_iter((0..jobs).map(job).map(Arc::new));
        let reliefs = Vec::from_iter(
            jobs.iter()
                .filter_map(|job| pool.seat_relief(job, mib << 20)),
        );
        assert!(pool.seat_relief(&jobs[0], mib << 20).is_none());
        reliefs.len()
    }

    #[tokio::test]
    async fn each_of_many_new_jobs_gets_one_relief() {
        assert_eq!(relieved(100, 16_000), 100);
    }

    #[tokio::test]
    async fn reliefs_that_start_together_fit_in_what_is_spare() {
        assert!((5..=25).contains(&relieved(100, 1_000)));
    }

    #[tokio::test]
    #[should_panic(expected = "a new job waits")]
    async fn known_issue_a_fifth_new_job_waits_on_a_node_that_is_short_of_memory() {
        assert_eq!(relieved(5, 0), 5, "a new job waits");
    }
}
