//! One more search thread, for a new job that no worker can be called away to.
//!
//! A first pass may take minutes, and one that is cut short is mostly lost. So a node whose workers
//! are all busy in that way lets an *extra worker* share their cores, until one of them is done with its tile.
//! Jobs for which it lacks the memory to start one share those that it has.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use regraft_runtime::time::Instant;

use crate::circuit::{CircuitHandle, OpenJob};
use crate::pool::WorkerPool;

/// The most that a node has at once if it is short of memory. Each holds a tile.
const SURE_EXTRA_WORKERS: usize = 4;
/// What it must have spare for each, to have more. They start together and grow later, so those that
/// run are counted again. One with a tile of 50,000 gates maps a third of this.
const EXTRA_WORKER_BYTES: u64 = 128 << 20;

pub(crate) fn is_among<'a>(
    job: &Arc<OpenJob>,
    jobs: impl IntoIterator<Item = &'a Arc<OpenJob>>,
) -> bool {
    jobs.into_iter().any(|it| Arc::ptr_eq(it, job))
}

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
        let mut extra_workers = self.pool.extra_workers.lock();
        extra_workers[self.seat] = None;
        if extra_workers.iter().all(Option::is_none) {
            self.pool.unseated_jobs.lock().clear();
        }
    }
}

impl WorkerPool {
    /// Calls one of the extra workers away to `job`, unless that has its own.
    pub(crate) fn share_extra_workers(&self, job: &Arc<OpenJob>) {
        if is_among(job, self.extra_workers.lock().iter().flatten()) {
            return;
        }
        let circuits = self.circuits();
        let mut unseated = self.unseated_jobs.lock();
        unseated
            .retain(|it| !Arc::ptr_eq(it, job) && is_among(it, circuits.iter().map(|it| &it.job)));
        unseated.push(job.clone());
        drop(unseated);
        self.summon(Instant::now(), true);
    }

    /// The jobs whose `circuits` the extra worker of `own` chooses among. Those that nobody has turned to come first.
    pub(crate) fn jobs_of_extra_worker(
        &self,
        own: &Arc<OpenJob>,
        circuits: &[Arc<CircuitHandle>],
    ) -> Vec<Arc<OpenJob>> {
        let waits = |job: &Arc<OpenJob>| {
            let mut open = circuits
                .iter()
                .filter(|it| Arc::ptr_eq(&it.job, job) && it.is_open());
            open.clone()
                .all(|it| !it.is_touched() && !it.has_arrivals())
                && open.any(|it| it.prospect(0, false).is_some())
        };
        let mut jobs = self.unseated_jobs.lock().clone();
        let waiting = Vec::from_iter(jobs.iter().filter(|it| waits(it)).cloned());
        jobs.push(own.clone());
        if waiting.is_empty() { jobs } else { waiting }
    }

    /// A seat for an extra worker of `job`, unless it has one or there is no room.
    pub(crate) fn seat_extra_worker(
        self: &Arc<Self>,
        job: &Arc<OpenJob>,
        spare_bytes: u64,
    ) -> Option<ExtraWorker> {
        let mut extra_workers = self.extra_workers.lock();
        let has_one = is_among(job, extra_workers.iter().flatten());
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
    use futures_util::FutureExt;
    use regraft_circuit::Cost;
    use regraft_job::announcement::{Announcement, Entry, Part};
    use regraft_job::clock::JobClock;
    use regraft_node::{Host, NodeName};
    use regraft_store::{GroupId, Wire};

    use super::*;
    use crate::fixture::Fixture;
    use crate::pool::Post;
    use crate::scheduler::{Asker, Standpoint};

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
    async fn known_issue_a_fifth_new_job_waits_for_first_passes_on_a_node_short_of_memory() {
        let (pool, extra_workers, fifth) = five_new_jobs(&Host::in_process()).await;
        let posts = Vec::from_iter(extra_workers.iter().map(|_| at_work(&pool, true)));
        let has_seat = pool.seat_extra_worker(&fifth, 0).is_some();
        pool.share_extra_workers(&fifth);
        let is_called = posts.iter().any(|it| it.summons.lock().is_some());
        assert!(has_seat || is_called, "a new job waits");
    }

    /// A node with no memory to spare, the extra workers of four jobs, and a fifth job with a far smaller circuit.
    async fn five_new_jobs(host: &Host) -> (Arc<WorkerPool>, Vec<ExtraWorker>, Arc<OpenJob>) {
        let pool = Fixture::new(host, 1).pool;
        for number in 1..=5 {
            let mut entry = Entry::unsaved("a".into(), Cost::new(0, i64::from(number < 5) << 30));
            (entry.spec.id, entry.spec.replicas) = (GroupId([number; 16]), vec![NodeName::local()]);
            let open = Announcement::Open(Part {
                until_ms: 3_600_000,
                circuits: vec![entry],
                ..Part::default()
            });
            (pool
                .client
                .announce(&number.to_string(), open.to_bytes().into())
                .await)
                .unwrap();
        }
        while pool.circuits().len() < 5 {
            pool.next_reading().await;
        }
        let mut jobs = Vec::from_iter(pool.circuits().iter().map(|it| it.job.clone()));
        jobs.sort_by_key(|it| it.id.clone());
        let fifth = jobs.pop().unwrap();
        let seated = jobs
            .iter()
            .map(|it| pool.seat_extra_worker(it, 0).unwrap())
            .collect();
        (pool, seated, fifth)
    }

    /// The post of an extra worker that has a tile.
    fn at_work(pool: &WorkerPool, is_in_first_pass: bool) -> Arc<Post> {
        let post = pool.enlist(true);
        *post.circuit.lock() = pool.circuits().first().cloned();
        post.is_in_first_pass.store(is_in_first_pass, Relaxed);
        post
    }

    #[tokio::test]
    async fn a_fifth_new_job_calls_an_extra_worker_away_and_is_the_first_that_it_asks() {
        let (pool, extra_workers, fifth) = five_new_jobs(&Host::in_process()).await;
        let posts = [true, false].map(|is_in_first_pass| at_work(&pool, is_in_first_pass));
        assert!(pool.seat_extra_worker(&fifth, 0).is_none());
        pool.share_extra_workers(&fifth);
        assert_eq!(posts.map(|it| it.summons.lock().is_some()), [false, true]);

        let asker = Asker {
            worker: 0,
            only: Some(extra_workers[1].job.clone()),
            core_share: None,
            has_peers: false,
            is_downloading: |_| false,
            asks: Arc::default(),
        };
        assert!(
            pool.next_lease(asker, Standpoint::Idle)
                .now_or_never()
                .is_none()
        );
        for circuit in pool.circuits().iter() {
            assert_eq!(circuit.has_arrivals(), Arc::ptr_eq(&circuit.job, &fifth));
        }
    }
}
