//! Shares the cluster's search threads among the priorities of its jobs. Each priority has four times
//! the threads of the next lower one, so none starves. Jobs of one priority share by their gain.
//!
//! ```text
//! threads   0 1 2 3 4 5 6 7 8 9      they move on slowly, so that even one serves both in turn
//! serve     ├── urgent ───┤ ├─┤
//! ```
//!
//! Every node works this out for itself. A thread whose priority has no room for it searches any job.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rand::seq::IteratorRandom;
use regraft_runtime::random::rng;
use regraft_runtime::time::Instant;

use crate::circuit::CircuitHandle;
use crate::pool::{Post, WorkerPool};

const RATIO: f64 = 4.0;
/// The threads move on by one place in this time, and by no more than a fifth of the way round.
const STEP: Duration = Duration::from_secs(12);
/// A circuit has room for a worker for each so many gates.
const GATES_A_WORKER: f64 = 700.0;

/// The priorities that have open regions, from the lowest, and since when.
pub(crate) struct Shares(Vec<i32>, Instant);

impl Shares {
    pub fn new() -> Self {
        Self(Vec::new(), Instant::now())
    }

    pub fn follow(&mut self, priorities: &[i32]) {
        if self.0 != priorities {
            *self = Self(priorities.into(), Instant::now());
        }
    }

    /// The one that the thread in this `place` among so many `threads` serves, if there are several.
    fn of(&self, place: usize, threads: usize) -> Option<i32> {
        self.0.get(1)?;
        let moved = self.1.elapsed().div_duration_f64(STEP) / threads.max(5) as f64;
        let weights = (0..self.0.len()).map(|rank| RATIO.powi(-(rank as i32)));
        let mut left =
            ((place as f64 + 0.5) / threads as f64 + moved).fract() * weights.clone().sum::<f64>();
        let mut shares = self.0.iter().rev().zip(weights);
        shares.find_map(|(&priority, weight)| {
            left -= weight;
            (left < 0.0).then_some(priority)
        })
    }
}

/// Leaves those of `circuits` that have this `priority`, if any of them has room for `worker`.
pub(crate) fn keep_priority(
    circuits: &mut Arc<Vec<Arc<CircuitHandle>>>,
    priority: i32,
    worker: u64,
) {
    let is_of_it = |it: &Arc<CircuitHandle>| it.job.priority == priority;
    let has_room =
        |it: &Arc<CircuitHandle>| it.prospect(worker, false).is_some_and(|it| !it.is_full);
    if circuits.iter().any(|it| is_of_it(it) && has_room(it)) {
        Arc::make_mut(circuits).retain(is_of_it);
    }
}

impl WorkerPool {
    /// The priority that the worker of `post` serves, if there are several.
    pub(crate) fn priority_of(&self, post: &Post) -> Option<i32> {
        let (place, threads) = self.place_of(post.number)?;
        self.shares.lock().of(place, threads)
    }

    /// The same, if it has a tile of another.
    pub(crate) fn priority_owed(&self, post: &Post) -> Option<i32> {
        let own = post.priority()?;
        self.priority_of(post).filter(|&due| due != own)
    }

    /// Ends the leases of the workers that another priority has a right to, and room for. A higher one
    /// does not wait for those that cannot leave, but gets an [extra worker](crate::extra_worker) beside each.
    pub(crate) fn summon_to_priorities(self: &Arc<Self>) {
        let lacks_workers = |it: &CircuitHandle| {
            it.prospect(0, false).is_some_and(|it| !it.is_full)
                && (!it.is_touched() || it.size() > GATES_A_WORKER * it.crowd() as f64)
        };
        let circuits = self.circuits();
        for post in self.posts() {
            let Some(due) = self.priority_owed(&post) else {
                continue;
            };
            let wanting =
                (circuits.iter()).filter(|it| it.job.priority == due && lacks_workers(it));
            let Some(circuit) = wanting.choose(&mut rng()) else {
                continue;
            };
            let is_in_first_pass = post.is_in_first_pass.load(Relaxed);
            if !is_in_first_pass {
                post.summon(Instant::now());
            }
            if (is_in_first_pass || post.is_in_opening.load(Relaxed)) && post.priority() < Some(due)
            {
                self.start_extra_worker(circuit.job.clone(), Some(post));
            }
        }
    }
}

impl Post {
    /// That of its tile's job.
    fn priority(&self) -> Option<i32> {
        self.circuit.lock().as_ref().map(|it| it.job.priority)
    }
}

#[cfg(test)]
mod tests {
    use regraft_node::Host;

    use super::*;
    use crate::extra_worker::Purpose;
    use crate::fixture::{Fixture, opening};
    use crate::job::OpenJob;

    #[tokio::test(start_paused = true)]
    async fn the_highest_priority_has_most_threads_at_once_and_a_lone_thread_serves_all_in_turn() {
        let mut shares = Shares::new();
        shares.follow(&[3]);
        assert_eq!(shares.of(0, 1), None);
        shares.follow(&[-5, 0, 90]);
        let count = |priority| {
            (0..42)
                .filter(|&it| shares.of(it, 42) == Some(priority))
                .count()
        };
        assert_eq!([-5, 0, 90].map(count), [2, 8, 32]);

        let mut served = Vec::new();
        for _ in 0..60 {
            served.extend(shares.of(0, 1));
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        served.dedup();
        assert_eq!(served, [90, 0, -5, 90]);
    }

    fn circuit_of(pool: &WorkerPool, priority: u8) -> Arc<CircuitHandle> {
        let mut opening = opening("a", priority);
        opening.priority = priority.into();
        let job = OpenJob::new(&pool.client, &opening);
        CircuitHandle::new(&pool.client, job.into(), &opening).into()
    }

    /// A cluster of one node with jobs of the priorities 0 and 1, whose five workers are all in first
    /// passes of the `busy` one.
    fn in_first_passes(busy: usize) -> Fixture {
        let fixture = Fixture::new(&Host::in_process(), 5);
        let pool = &fixture.pool;
        let circuits = [0, 1].map(|priority| circuit_of(pool, priority));
        for post in [(); 5].map(|()| pool.enlist(None)) {
            *post.circuit.lock() = Some(circuits[busy].clone());
            post.is_in_first_pass.store(true, Relaxed);
        }
        (pool.news).send_modify(|news| Arc::make_mut(&mut news.postings).place = (0, 1));
        pool.set_circuits(Some(circuits.into()));
        pool.shares.lock().follow(&[0, 1]);
        fixture
    }

    #[tokio::test(start_paused = true)]
    async fn only_an_urgent_job_runs_beside_first_passes_and_none_is_interrupted() {
        for (busy, expected) in [(0, vec![0, 1, 2, 3]), (1, vec![])] {
            let pool = &in_first_passes(busy).pool;
            pool.summon_to_priorities();
            pool.summon_to_priorities();
            let extras = pool.extra_workers.lock().clone().into_iter().flatten();
            let urgent = extras.inspect(|it| assert_eq!(it.job.priority, 1));
            let beside = Vec::from_iter(urgent.map(|it| it.beside.unwrap().number));
            assert_eq!(beside, expected);
            assert!(pool.posts().iter().all(|it| !it.interrupt.load(Relaxed)));
            pool.set_circuits(None);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_urgent_extra_worker_counts_for_its_core_and_ends_once_that_is_free() {
        let pool = &in_first_passes(0).pool;
        let (worker, urgent) = (pool.posts().remove(0), pool.circuits()[1].clone());
        let purpose = Purpose {
            job: urgent.job.clone(),
            beside: Some(worker.clone()),
        };
        let extra_worker = pool.seat_extra_worker(purpose, 0).unwrap();
        *pool.enlist(Some(&extra_worker.purpose)).circuit.lock() = Some(urgent.clone());
        for is_free in [false, true] {
            let priorities = Vec::from_iter(pool.jobs_on_cores().iter().map(|it| it.priority));
            assert_eq!(priorities, [0, 0, 0, 0, 1]);
            assert_eq!(extra_worker.is_needless(), is_free);
            *worker.circuit.lock() = Some(urgent.clone());
        }
    }
}
