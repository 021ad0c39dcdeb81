//! The regions that control has posted to this node. While control is away they stay open until their ends.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use regraft_control::{JobKey, JobRegister, Opening, Postings};
use regraft_controller::{Activity, Orders};
use regraft_node::Client;
use regraft_runtime::collections::HashSet;
use regraft_store::GroupId;
use tokio::time::{sleep, timeout};

use crate::circuit::CircuitHandle;
use crate::job::OpenJob;
use crate::pool::WorkerPool;
use crate::shortlist::put_largest_first;

/// How often circuits whose time is over are forgotten, and workers sent to their priorities.
const SWEEP: Duration = Duration::from_secs(2);
/// How long control has to tell of new regions, before it is asked again.
const PATIENCE: Duration = Duration::from_secs(5);
const RETIRING_GAP: Duration = Duration::from_millis(20);

/// The latest that orders have said.
#[derive(Clone, Default)]
pub(crate) struct News {
    pub postings: Arc<Postings>,
    jobs: Option<Arc<JobRegister>>,
}

#[derive(Default)]
struct Board {
    jobs: BTreeMap<JobKey, Weak<OpenJob>>,
    /// Each region, with the count of changes that it is known to.
    circuits: BTreeMap<GroupId, (u64, Arc<CircuitHandle>)>,
}

impl Board {
    /// The regions to ask about. One that is no longer posted may have ended, or be left to other nodes,
    /// and a worker that has it `in_hand` should lose its tile only in the first case.
    fn questions(&self, postings: &Postings, in_hand: &[Arc<CircuitHandle>]) -> Vec<GroupId> {
        let mut unposted =
            Vec::from_iter(in_hand.iter().filter(|it| it.is_live()).map(|it| it.group));
        let changed = postings.regions.iter().filter(|posting| {
            unposted.retain(|&it| it != posting.region);
            (self.circuits.get(&posting.region)).is_none_or(|(known, _)| *known != posting.changed)
        });
        [Vec::from_iter(changed.map(|it| it.region)), unposted].concat()
    }

    fn job(&mut self, client: &Client, opening: &Opening) -> Arc<OpenJob> {
        let known = self.jobs.entry(opening.circuit.job).or_default();
        let job = (known.upgrade()).unwrap_or_else(|| OpenJob::new(client, opening).into());
        *known = Arc::downgrade(&job);
        job
    }

    /// Takes `postings`, and the `answers` to its [questions](Board::questions).
    fn take(&mut self, client: &Client, postings: &Postings, answers: &[Opening]) {
        let mut open = HashSet::default();
        for opening in answers {
            let job = self.job(client, opening);
            open.insert(opening.region.group);
            (self.circuits.entry(opening.region.group))
                .and_modify(|(_, circuit)| circuit.renew(client, opening))
                .or_insert_with(|| (0, CircuitHandle::new(client, job, opening).into()));
        }
        for posting in &postings.regions {
            if let Some((known, circuit)) = self.circuits.get_mut(&posting.region) {
                open.insert(posting.region);
                (*known, *circuit.warden.lock()) = (posting.changed, posting.warden);
                circuit.retime(posting.until_ms, posting.end_ms);
            }
        }
        for (_, (_, circuit)) in self
            .circuits
            .extract_if(.., |group, _| !open.contains(group))
        {
            circuit.end();
        }
        self.jobs.retain(|_, job| job.strong_count() > 0);
    }

    fn close_jobs(&self, is_closed: impl Fn(JobKey) -> bool) {
        for job in self.jobs.values().filter_map(Weak::upgrade) {
            job.closed.fetch_or(is_closed(job.key), Relaxed);
        }
    }

    fn live(&self) -> Vec<Arc<CircuitHandle>> {
        let all = self.circuits.values().map(|(_, circuit)| circuit);
        all.filter(|it| it.is_live()).cloned().collect()
    }
}

impl WorkerPool {
    /// Takes the answer to a heartbeat.
    pub fn hear(&self, orders: &Orders) {
        let (postings, jobs) = (&orders.postings, &orders.assignment.jobs);
        if postings.is_some() || jobs.is_some() {
            self.news.send_modify(|news| {
                news.postings = postings.clone().map_or(news.postings.clone(), Arc::new);
                news.jobs = jobs.clone().map(Arc::new).or(news.jobs.take());
            });
        }
    }

    /// What a heartbeat says of the workers.
    pub fn activity(&self) -> Activity {
        let mut threads = BTreeMap::new();
        for job in self.jobs_on_cores() {
            *threads.entry(job.key).or_default() += 1;
        }
        Activity {
            threads: threads.into_iter().collect(),
            ..Activity::default()
        }
    }

    /// Keeps the pool's circuits up with its orders, until the node stops.
    pub(crate) async fn follow_orders(self: Arc<Self>) {
        let mut board = Board::default();
        tokio::select! {
            () = self.keep_up(&mut board) => {}
            _ = self.host.stopped() => board.close_jobs(|_| true),
            // Their jobs stay open, so that the last harvests are saved.
            () = self.is_retiring.notified() => board.circuits.values().for_each(|it| it.1.end()),
        }
        self.set_circuits(None);
    }

    /// Ends all search for good. It returns once every tile is given back, and what was found is saved.
    pub async fn retire(&self) {
        self.is_retiring.notify_one();
        while !self.in_hand().is_empty() || self.outbox_bytes.load(Relaxed) > 0 {
            sleep(RETIRING_GAP).await;
        }
    }

    async fn keep_up(self: &Arc<Self>, board: &mut Board) {
        let (mut news, mut taken) = (self.news.subscribe(), Arc::default());
        loop {
            let News { postings, jobs } = news.borrow_and_update().clone();
            board.close_jobs(|job| jobs.as_ref().is_some_and(|it| it.is_deleted(job)));
            if !Arc::ptr_eq(&postings, &taken)
                && let Some(answers) = self
                    .openings(board.questions(&postings, &self.in_hand()))
                    .await
            {
                board.take(&self.client, &postings, &answers);
                self.shares.lock().follow(&postings.priorities);
                taken = postings;
            }
            let mut circuits = board.live();
            put_largest_first(&mut circuits);
            self.set_circuits(Some(circuits));
            self.summon_to_priorities();
            let ends = self.in_hand().into_iter().map(|it| it.time_left());
            let pause = ends.filter(|it| !it.is_zero()).fold(SWEEP, Duration::min);
            let _no_news = timeout(pause, news.changed()).await;
        }
    }

    async fn openings(&self, regions: Vec<GroupId>) -> Option<Vec<Opening>> {
        match regions.is_empty() {
            true => Some(Vec::new()),
            false => timeout(PATIENCE, self.client.control().openings(regions))
                .await
                .ok()?
                .ok(),
        }
    }
}

#[cfg(test)]
mod tests {
    use regraft_control::Posting;
    use regraft_node::Host;

    use super::*;
    use crate::fixture::{HOUR_MS, opening};

    fn postings(regions: &[(u8, u64)]) -> Postings {
        let posting = |&(id, end_ms)| Posting {
            region: GroupId([id; 16]),
            changed: 1,
            until_ms: end_ms,
            end_ms,
            warden: None,
        };
        Postings {
            regions: regions.iter().map(posting).collect(),
            ..Postings::default()
        }
    }

    #[tokio::test]
    async fn a_region_closes_when_its_end_moves_or_it_is_not_posted_unless_it_is_open_and_in_hand()
    {
        let (mut board, client) = (Board::default(), Host::in_process().client());
        let first = postings(&[1, 2, 3, 4].map(|id| (id, HOUR_MS)));
        assert_eq!(board.questions(&first, &[]).len(), 4);
        board.take(&client, &first, &[1, 2, 3, 4].map(|id| opening("a", id)));
        let all = board.live();
        assert!(board.questions(&first, &all).is_empty());

        let second = postings(&[(1, HOUR_MS), (2, 0)]);
        assert_eq!(board.questions(&second, &all[3..]), [GroupId([4; 16])]);
        board.take(&client, &second, &[opening("a", 4)]);
        assert_eq!(
            Vec::from_iter(all.iter().map(|it| it.is_open())),
            [true, false, false, true]
        );
    }
}
