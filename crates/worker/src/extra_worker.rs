//! One more search thread, for a new job that no worker can be called away to.
//!
//! A first pass may take minutes, and one that is cut short is mostly lost. So a node whose workers
//! are all busy in that way lets an *extra worker* share their cores, until one of them is done with its tile.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use crate::circuit::OpenJob;
use crate::pool::WorkerPool;

/// The most that a node has at once if it is short of memory. Each holds a tile.
const SURE_EXTRA_WORKERS: usize = 4;
/// What it must have spare for each, to have more. They start together and grow later, so those that
/// run are counted again. One with a tile of 50,000 gates maps a third of this.
const EXTRA_WORKER_BYTES: u64 = 128 << 20;

/// What an extra worker is for. Dropping it makes room for another.
pub(crate) struct ExtraWorker {
    pool: Arc<WorkerPool>,
    pub job: Arc<OpenJob>,
    pub seat: usize,
    /// How often the node's own workers had chosen a circuit at its start.
    choices: u64,
}

impl ExtraWorker {
    /// Whether the node's own workers are choosing circuits again, and no ward of its job waits.
    pub fn is_needless(&self) -> bool {
        self.pool.choices.load(Relaxed) > self.choices && !self.pool.has_waiting_ward(&self.job)
    }
}

impl Drop for ExtraWorker {
    fn drop(&mut self) {
        self.pool.extra_workers.lock()[self.seat] = None;
    }
}

impl WorkerPool {
    /// A seat for an extra worker of `job`, unless it has one or there is no room.
    pub(crate) fn seat_extra_worker(
        self: &Arc<Self>,
        job: &Arc<OpenJob>,
        spare_bytes: u64,
    ) -> Option<ExtraWorker> {
        let mut extra_workers = self.extra_workers.lock();
        let has_one = extra_workers
            .iter()
            .flatten()
            .any(|it| Arc::ptr_eq(it, job));
        let has_room = |&seat: &usize| {
            seat < SURE_EXTRA_WORKERS.max((spare_bytes / EXTRA_WORKER_BYTES) as usize)
        };
        let free = extra_workers.iter().position(Option::is_none);
        let seat = free
            .or(Some(extra_workers.len()))
            .filter(|_| !has_one)
            .filter(has_room)?;
        if seat == extra_workers.len() {
            extra_workers.push(None);
        }
        extra_workers[seat] = Some(job.clone());
        Some(ExtraWorker {
            pool: self.clone(),
            job: job.clone(),
            seat,
            choices: self.choices.load(Relaxed),
        })
    }
}

#[cfg(test)]
mod tests {
    use regraft_job::announcement::Part;
    use regraft_job::clock::JobClock;
    use regraft_node::Host;

    use super::*;
    use crate::fixture::Fixture;

    /// How many of so many new `jobs` get an extra worker, on a node with so many MiB spare.
    fn relieved(jobs: usize, mib: u64) -> usize {
        let pool = Fixture::new(&Host::in_process(), 1).pool;
        let job = |_| OpenJob::new("new".into(), &Part::default(), JobClock::start().into());
        let jobs = Vec::from_iter((0..jobs).map(job).map(Arc::new));
        let extra_workers = Vec::from_iter(
            jobs.iter()
                .filter_map(|job| pool.seat_extra_worker(job, mib << 20)),
        );
        assert!(pool.seat_extra_worker(&jobs[0], mib << 20).is_none());
        extra_workers.len()
    }

    #[tokio::test]
    async fn each_of_many_new_jobs_gets_one_extra_worker() {
        assert_eq!(relieved(100, 16_000), 100);
    }

    #[tokio::test]
    async fn extra_workers_that_start_together_fit_in_what_is_spare() {
        assert!((5..=25).contains(&relieved(100, 1_000)));
    }

    #[tokio::test]
    #[should_panic(expected = "a new job waits")]
    async fn known_issue_a_fifth_new_job_waits_on_a_node_that_is_short_of_memory() {
        assert_eq!(relieved(5, 0), 5, "a new job waits");
    }
}
