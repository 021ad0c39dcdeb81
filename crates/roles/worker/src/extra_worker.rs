//! One more search thread, for a new or urgent job that no worker can be called away to.
//!
//! A first pass may take minutes, and one that is cut short is mostly lost. So a node whose workers
//! are all busy in that way lets an *extra worker* share their cores, until one of them is done with its tile.
//! An urgent job gets one *beside* each such worker that it has a right to, with most of that worker's core.
//! A job that has workers elsewhere gets none, unless it is due much sooner: more threads only slow each first pass.
//! New jobs for which the node lacks the memory to start one share those that are beside nobody.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use regraft_runtime::time::Instant;

use crate::circuit::CircuitHandle;
use crate::job::OpenJob;
use crate::pool::{Post, WorkerPool};

/// The most that a node has at once if it is short of memory. Each holds a tile.
const SURE_EXTRA_WORKERS: usize = 4;
/// What it must have spare for each, to have more. They start together and grow later, so those that
/// run are counted again. One with a tile of 50,000 gates maps a third of this.
const EXTRA_WORKER_BYTES: u64 = 128 << 20;

/// A job is pressed if the node's workers have so many times as long for theirs.
const PRESSING: u32 = 2;

pub(crate) fn is_among<'a>(
    job: &Arc<OpenJob>,
    jobs: impl IntoIterator<Item = &'a Arc<OpenJob>>,
) -> bool {
    jobs.into_iter().any(|it| Arc::ptr_eq(it, job))
}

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
        let mut extra_workers = self.pool.extra_workers.lock();
        extra_workers[self.seat] = None;
        if extra_workers.iter().all(Option::is_none) {
            self.pool.unseated_jobs.lock().clear();
        }
    }
}

impl WorkerPool {
    /// Whether `ward` is worth slowing the node's own workers for. That is so if nobody is known to search its job.
    /// For one that is pressed, the node at most doubles its threads.
    pub(crate) fn merits_extra_worker(&self, ward: &CircuitHandle) -> bool {
        let has_workers =
            |it: &Arc<CircuitHandle>| Arc::ptr_eq(&it.job, &ward.job) && it.is_touched();
        let is_pressed = |it: &Arc<CircuitHandle>| it.time_left() > PRESSING * ward.time_left();
        let extra_workers = self.extra_workers.lock().iter().flatten().count();
        !self.circuits().iter().any(has_workers)
            || (extra_workers < self.threads && self.in_hand().iter().any(is_pressed))
    }

    /// Calls one of the extra workers away to `job`, unless that has its own.
    pub(crate) fn share_extra_workers(&self, job: &Arc<OpenJob>) {
        let extra_workers = self.extra_workers.lock();
        if is_among(job, extra_workers.iter().flatten().map(|it| &it.job)) {
            return;
        }
        drop(extra_workers);
        let circuits = self.circuits();
        let mut unseated = self.unseated_jobs.lock();
        unseated
            .retain(|it| !Arc::ptr_eq(it, job) && is_among(it, circuits.iter().map(|it| &it.job)));
        unseated.push(job.clone());
        drop(unseated);
        self.summon(Instant::now(), true);
    }

    /// The jobs whose `circuits` the extra worker for this `purpose` chooses among. Those that nobody has
    /// turned to come first.
    pub(crate) fn jobs_of_extra_worker(
        &self,
        purpose: &Purpose,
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
        let mut jobs = match purpose.beside {
            Some(_) => Vec::new(),
            None => self.unseated_jobs.lock().clone(),
        };
        let waiting = Vec::from_iter(jobs.iter().filter(|it| waits(it)).cloned());
        jobs.push(purpose.job.clone());
        if waiting.is_empty() { jobs } else { waiting }
    }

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
    use futures_util::FutureExt;
    use regraft_circuit::Cost;
    use regraft_node::Host;

    use super::*;
    use crate::fixture::{Fixture, opening};
    use crate::scheduler::{Asker, Standpoint};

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
    async fn a_job_that_has_workers_elsewhere_gets_one_extra_worker_and_only_if_it_is_pressed() {
        let pool = Fixture::new(&Host::in_process(), 1).pool;
        let job = || Arc::new(OpenJob::new(&pool.client, &opening("a", 1)));
        let circuit = |job| Arc::new(CircuitHandle::new(&pool.client, job, &opening("a", 1)));
        let other = job();
        let [own, ward, sibling] = [job(), other.clone(), other].map(circuit);
        pool.set_circuits(Some(vec![own.clone(), ward.clone(), sibling.clone()]));
        *pool.enlist(None).circuit.lock() = Some(own);
        assert!(pool.merits_extra_worker(&ward));

        sibling.hear(Some(regraft_job::protocol::Quote {
            is_searched: true,
            ..Default::default()
        }));
        assert!(!pool.merits_extra_worker(&ward));

        let due_ms = ward.job.now_ms() + ward.time_left().as_millis() as u64 / 3;
        ward.retime(due_ms, due_ms);
        assert!(pool.merits_extra_worker(&ward));
        let purpose = Purpose {
            job: job(),
            beside: None,
        };
        let _seated = pool.seat_extra_worker(purpose, 0);
        assert!(!pool.merits_extra_worker(&ward));
    }

    #[tokio::test]
    async fn extra_workers_that_start_together_fit_in_what_is_spare() {
        assert!((5..=25).contains(&relieved(100, 1_000)));
    }

    #[tokio::test]
    #[should_panic(expected = "a new job waits")]
    async fn known_issue_a_fifth_new_job_waits_for_first_passes_on_a_node_short_of_memory() {
        let (pool, extra_workers, fifth) = five_new_jobs(&Host::in_process());
        let posts = Vec::from_iter(extra_workers.iter().map(|it| at_work(it, true)));
        let has_seat = pool.seat_extra_worker(fifth.clone(), 0).is_some();
        pool.share_extra_workers(&fifth.job);
        let is_called = posts.iter().any(|it| it.summons.lock().is_some());
        assert!(has_seat || is_called, "a new job waits");
    }

    /// A node with no memory to spare, the extra workers of four jobs, and a fifth job with a far smaller circuit.
    fn five_new_jobs(host: &Host) -> (Arc<WorkerPool>, Vec<ExtraWorker>, Purpose) {
        let pool = Fixture::new(host, 1).pool;
        let circuits = [1, 2, 3, 4, 5].map(|number| {
            let mut opening = opening("a", number);
            opening.circuit.job.number = number.into();
            opening.region.cost = Cost::new(0, i64::from(number < 5) << 30);
            let job = OpenJob::new(&pool.client, &opening);
            Arc::new(CircuitHandle::new(&pool.client, job.into(), &opening))
        });
        let [four @ .., fifth] = circuits.each_ref().map(|it| Purpose {
            job: it.job.clone(),
            beside: None,
        });
        pool.set_circuits(Some(circuits.into()));
        let seated = four.map(|it| pool.seat_extra_worker(it, 0).unwrap());
        (pool, seated.into(), fifth)
    }

    /// The post of `extra_worker`, with a tile.
    fn at_work(extra_worker: &ExtraWorker, is_in_first_pass: bool) -> Arc<Post> {
        let post = extra_worker.pool.enlist(Some(&extra_worker.purpose));
        *post.circuit.lock() = extra_worker.pool.circuits().first().cloned();
        post.is_in_first_pass.store(is_in_first_pass, Relaxed);
        post
    }

    #[tokio::test]
    async fn a_fifth_new_job_calls_an_extra_worker_away_and_is_the_first_that_it_asks() {
        let (pool, extra_workers, fifth) = five_new_jobs(&Host::in_process());
        let posts = [0, 1].map(|at| at_work(&extra_workers[at], at == 0));
        assert!(pool.seat_extra_worker(fifth.clone(), 0).is_none());
        pool.share_extra_workers(&fifth.job);
        assert_eq!(posts.map(|it| it.summons.lock().is_some()), [false, true]);

        let asker = Asker {
            worker: 0,
            only: Some(extra_workers[1].purpose.clone()),
            priority: None,
            core_share: None,
            has_peers: false,
            is_downloading: |_| false,
            asks: Arc::default(),
        };
        let leased = pool.next_lease(asker, Standpoint::Idle);
        assert!(leased.now_or_never().is_none());
        for circuit in pool.circuits().iter() {
            let is_fifth = Arc::ptr_eq(&circuit.job, &fifth.job);
            assert_eq!(circuit.has_arrivals(), is_fifth);
        }
    }

    #[tokio::test]
    async fn an_urgent_job_does_not_share_its_extra_worker() {
        let (pool, mut extra_workers, fifth) = five_new_jobs(&Host::in_process());
        extra_workers[0].purpose.beside = Some(pool.enlist(None));
        let (urgent, post) = (&extra_workers[0].purpose, at_work(&extra_workers[0], false));
        pool.share_extra_workers(&fifth.job);
        assert!(post.summons.lock().is_none());
        let jobs = pool.jobs_of_extra_worker(urgent, &pool.circuits());
        assert!(jobs.len() == 1 && is_among(&urgent.job, &jobs));
    }
}
