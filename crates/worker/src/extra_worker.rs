//! One more search thread, for a new or urgent job that no worker can be called away to.
//!
//! A first pass may take minutes, and one that is cut short is mostly lost. So a node whose workers
//! are all busy in that way lets an *extra worker* share their cores, until one of them is done with its tile.
//! An urgent job gets one *beside* each such worker that it has a right to, with most of that worker's core.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use crate::job::OpenJob;
use crate::pool::{Post, WorkerPool};

/// The most that a node has at once if it is short of memory. Each holds a tile.
const SURE_EXTRA_WORKERS: usize = 4;
/// What it must have spare for each, to have more. They start together and grow later, so those that
/// run are counted again. One with a tile of 50,000 gates maps a third of this.
const EXTRA_WORKER_BYTES: u64 = 128 << 20;

/// What an extra worker is for.
#[derive(Clone)]
pub(crate) struct Purpose {
    pub job: Arc<OpenJob>,
    /// The worker whose core that job has a right to, if it is urgent.
    pub beside: Option<Arc<Post>>,
}

impl Purpose {
    /// Whether an extra worker for this makes one for `other` needless.
    fn covers(&self, other: &Self) -> bool {
        match (&self.beside, &other.beside) {
            (_, None) => Arc::ptr_eq(&self.job, &other.job),
            (Some(own), Some(post)) => {
                Arc::ptr_eq(own, post) && self.job.priority >= other.job.priority
            }
            (None, Some(_)) => false,
        }
    }
}

/// The seat of an extra worker. Dropping it makes room for another.
pub(crate) struct ExtraWorker {
    pool: Arc<WorkerPool>,
    pub purpose: Purpose,
    pub seat: usize,
    /// How often the node's own workers had chosen a circuit at its start.
    choices: u64,
}

impl ExtraWorker {
    /// Whether the worker beside it owes its job no core any more. With none, whether the node's own
    /// workers are choosing circuits again, and no ward of its job waits.
    pub fn is_needless(&self) -> bool {
        let (pool, Purpose { job, beside }) = (&self.pool, &self.purpose);
        match beside {
            Some(post) => pool.priority_owed(post) != Some(job.priority),
            None => pool.choices.load(Relaxed) > self.choices && !pool.has_waiting_ward(job),
        }
    }
}

impl Drop for ExtraWorker {
    fn drop(&mut self) {
        self.pool.extra_workers.lock()[self.seat] = None;
    }
}

impl WorkerPool {
    /// A seat for an extra worker, unless there is one for that `purpose`, or no room.
    pub(crate) fn seat_extra_worker(
        self: &Arc<Self>,
        purpose: Purpose,
        spare_bytes: u64,
    ) -> Option<ExtraWorker> {
        let mut extra_workers = self.extra_workers.lock();
        let has_one = extra_workers.iter().flatten().any(|it| it.covers(&purpose));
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
        extra_workers[seat] = Some(purpose.clone());
        Some(ExtraWorker {
            pool: self.clone(),
            purpose,
            seat,
            choices: self.choices.load(Relaxed),
        })
    }
}

#[cfg(test)]
mod tests {
    use regraft_node::Host;

    use super::*;
    use crate::fixture::{Fixture, opening};

    /// How many of so many new `jobs` get an extra worker, on a node with so many MiB spare.
    fn relieved(jobs: usize, mib: u64) -> usize {
        let pool = Fixture::new(&Host::in_process(), 1).pool;
        let job = |_| Purpose {
            job: OpenJob::new(&pool.client, &opening("a", 1)).into(),
            beside: None,
        };
        let jobs = Vec::from_iter((0..jobs).map(job));
        let extra_workers = Vec::from_iter(
            jobs.iter()
                .filter_map(|job| pool.seat_extra_worker(job.clone(), mib << 20)),
        );
        assert!(pool.seat_extra_worker(jobs[0].clone(), mib << 20).is_none());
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
