//! Sees to it that no circuit waits for its first pass while others are searched for seconds.
//!
//! A worker knows only the few circuits that it samples. So each circuit is the *ward* of one node
//! that control names, which asks after it until its first search is reported, since a lease's holder may
//! starve or die. More do so later, in case that node is
//! away or busy, and in the end all that hear of it. A ward of another job than the node's workers have calls one of them away, or else
//! may get an [extra worker](super::extra_worker).

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use regraft_control::WARDENS;
use regraft_job::pace::repeat_ms;
use regraft_runtime::task::spawn;
use regraft_runtime::time::Instant;
use tokio::time::{sleep, timeout};

use crate::circuit::CircuitHandle;
use crate::job::OpenJob;
use crate::pool::WorkerPool;

/// The bounds on the time between two rounds of questions.
const ROUND: (Duration, Duration) = (Duration::from_millis(20), Duration::from_millis(250));
/// The wards that are asked after in one round, for each search thread.
const WARDS_A_THREAD: usize = 8;
/// A ward's notice is one part in this many of its time, up to a limit. Each warden comes one notice
/// after the last. A worker that is called away has one, and an extra worker starts after two.
const NOTICE_PART: u32 = 40;
const LONGEST_NOTICE: Duration = Duration::from_secs(10);
/// A node that has no nearer ward to see to waits no longer, since all before it may be dead.
const MOST_NOTICES: u32 = 3;
/// A later warden that works for the ward's job already waits so long, while nearer wards have no lease.
const NOTICES_WHILE_AT_WORK: u32 = 8;
/// A round goes over all open circuits, so it is followed by this pause for each.
const ROUND_PER_CIRCUIT: Duration = Duration::from_micros(500);

/// This node's place among the wardens of `ward`. All that control has not named share the last, since
/// the others may die while control is away.
fn rank(ward: &CircuitHandle) -> u32 {
    ward.warden.lock().map_or(WARDENS as u32, u32::from)
}

fn notice(ward: &CircuitHandle) -> Duration {
    LONGEST_NOTICE.min((ward.opened.elapsed() + ward.time_left()) / NOTICE_PART)
}

/// Whether the turn has come with each of `wards`, for a warden of these ranks that works for `jobs`.
fn with_turns(
    wards: Vec<(Arc<CircuitHandle>, u32)>,
    jobs: &[Arc<OpenJob>],
) -> Vec<(Arc<CircuitHandle>, bool)> {
    let untouched = wards.iter().filter(|(ward, _)| !ward.is_touched());
    let nearest = untouched.map(|&(_, rank)| rank).min().unwrap_or(u32::MAX);
    let with_turn = |(ward, rank): (Arc<CircuitHandle>, u32)| {
        let delay = match rank > nearest && jobs.iter().any(|job| Arc::ptr_eq(job, &ward.job)) {
            true => rank * LONGEST_NOTICE.min(NOTICES_WHILE_AT_WORK * notice(&ward)),
            false => rank.min(MOST_NOTICES) * notice(&ward),
        };
        let is_due = ward.opened.elapsed() >= delay;
        (ward, is_due)
    };
    wards.into_iter().map(with_turn).collect()
}

impl WorkerPool {
    /// Runs until the node stops.
    pub(crate) async fn watch_wards(self: Arc<Self>) {
        while self.wait_for_work().await {
            let mut wards = self.waiting_wards();
            let soonest = wards.iter().map(|(ward, _)| notice(ward) / 2).min();
            wards.retain(|(ward, is_due)| *is_due && !ward.is_asked_after.load(Relaxed));
            self.keep_to_pace_of_crowd(&mut wards);
            wards.sort_by_cached_key(|(ward, _)| *ward.asked_after.lock());
            wards.truncate(WARDS_A_THREAD * self.threads);
            // Each on its own, so that one which is out of reach holds up no other.
            for (ward, _) in wards {
                ward.is_asked_after.store(true, Relaxed);
                spawn(self.clone().ask_after(ward));
            }
            let least = (ROUND_PER_CIRCUIT * self.circuits().len() as u32).clamp(ROUND.0, ROUND.1);
            let pause = soonest.unwrap_or(ROUND.1).clamp(least, ROUND.1);
            // A short job may come meanwhile.
            let news = async { tokio::join!(self.next_reading(), sleep(least)) };
            let _no_news = timeout(pause, news).await;
        }
    }

    /// Drops those `wards` that this node shares with all others, and has asked after lately.
    fn keep_to_pace_of_crowd(&self, wards: &mut Vec<(Arc<CircuitHandle>, bool)>) {
        let (_, searchers) = self.news.borrow().postings.place;
        let gap = Duration::from_millis(repeat_ms(searchers as usize));
        wards.retain(|(ward, _)| {
            ward.warden.lock().is_some()
                || ward.asked_after.lock().is_none_or(|at| at.elapsed() >= gap)
        });
    }

    /// The open wards that may have had no search, and whether this node's turn with each has come.
    fn waiting_wards(&self) -> Vec<(Arc<CircuitHandle>, bool)> {
        let circuits = self.circuits();
        let waiting = circuits
            .iter()
            .filter(|it| !it.is_searched() && it.is_open());
        let ranked = waiting.map(|it| (it.clone(), rank(it)));
        with_turns(ranked.collect(), &self.jobs_in_hand())
    }

    pub(crate) fn has_waiting_ward(&self, job: &Arc<OpenJob>) -> bool {
        let wards = self.waiting_wards();
        (wards.iter())
            .any(|(ward, is_due)| *is_due && !ward.is_touched() && Arc::ptr_eq(&ward.job, job))
    }

    async fn ask_after(self: Arc<Self>, ward: Arc<CircuitHandle>) {
        *ward.asked_after.lock() = Some(Instant::now());
        if ward.ask_quote().await {
            // Within one job, each circuit's stays leave the others their share.
            if !ward.is_touched() && !self.serves(&ward.job) {
                let (waited, notice) = (ward.opened.elapsed(), notice(&ward));
                if waited >= notice / 2 {
                    self.summon(ward.opened + notice, false);
                }
                if waited >= 2 * notice && self.merits_extra_worker(&ward) {
                    self.start_extra_worker(ward.job.clone(), None);
                }
            }
        }
        ward.is_asked_after.store(false, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use regraft_job::protocol::{Quote, Rate};
    use regraft_node::Host;

    use super::*;
    use crate::fixture::opening;

    #[tokio::test]
    async fn a_warden_whose_nearer_wards_have_leases_turns_to_the_next_and_back_if_a_lease_is_lost()
    {
        let client = Host::in_process().client();
        let job = Arc::new(OpenJob::new(&client, &opening("a", 1)));
        // A notice is a second, and five have passed.
        let wards = [0, 2].map(|rank| {
            let mut ward = CircuitHandle::new(&client, job.clone(), &opening("a", 1));
            ward.retime(35_000, 35_000);
            ward.opened -= Duration::from_secs(5);
            (Arc::new(ward), rank)
        });
        for (seconds, is_due) in [(0.0, false), (0.1, true), (0.0, false)] {
            wards[0].0.hear(Some(Quote {
                rate: Rate { gain: 1.0, seconds },
                ..Quote::default()
            }));
            let turns = with_turns(wards.to_vec(), std::slice::from_ref(&job));
            assert_eq!((turns[0].1, turns[1].1), (true, is_due));
            assert!(!wards[0].0.is_searched());
        }
    }

    #[tokio::test]
    async fn every_searcher_looks_after_a_circuit_that_has_waited_for_a_twelfth_of_its_time() {
        let client = Host::in_process().client();
        let job = Arc::new(OpenJob::new(&client, &opening("a", 1)));
        let is_due = |place: u8, seconds| {
            let mut ward = CircuitHandle::new(&client, job.clone(), &opening("a", 1));
            ward.retime(1_000 * (90 - seconds), 1_000 * (90 - seconds));
            ward.opened -= Duration::from_secs(seconds);
            *ward.warden.lock() = Some(place).filter(|&it| usize::from(it) < WARDENS);
            let rank = rank(&ward);
            with_turns(vec![(ward.into(), rank)], std::slice::from_ref(&job))[0].1
        };
        let wardens_after = |seconds| (0..100).filter(|&place| is_due(place, seconds)).count();
        assert!(wardens_after(1) <= WARDENS);
        assert_eq!(wardens_after(7), 100);
    }
}
