//! Sees to it that no circuit waits for its first pass while others are searched for seconds.
//!
//! A worker knows only the few circuits that it samples. So each circuit is the *ward* of one node
//! that searches, which asks after it until it has had a lease. More do so later, in case that node is
//! away or busy. A ward of another job than the node's workers have calls one of them away, or else
//! gets a [relief](super::relief).

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use regraft_node::{GroupSpec, NodeName};
use tokio::time::{sleep, timeout};

use super::circuit::{CircuitHandle, OpenJob};
use super::pool::WorkerPool;
use crate::protocol::{Answer, Ask};

/// The bounds on the time between two rounds of questions.
const ROUND: (Duration, Duration) = (Duration::from_millis(20), Duration::from_millis(250));
const PATIENCE: Duration = Duration::from_secs(2);
/// The wards that are asked after in one round, for each search thread.
const WARDS_A_THREAD: usize = 8;
const WARDENS: usize = 12;
/// A ward's notice is one part in this many of its time, up to a limit. Each warden comes one notice
/// after the last. A worker that is called away has one, and a relief starts after two.
const NOTICE_PART: u32 = 40;
const LONGEST_NOTICE: Duration = Duration::from_secs(10);
/// A later warden that works for the ward's job already has its own wards to see to first.
const NOTICES_WHILE_AT_WORK: u32 = 8;
/// A round goes over all open circuits, so it is followed by this pause for each.
const ROUND_PER_CIRCUIT: Duration = Duration::from_micros(500);

/// The `searchers`, which are sorted, in the order in which they look after `group`. The first is the
/// node of the first steward, if that searches.
pub(super) fn wardens<'a>(
    group: &GroupSpec,
    searchers: &'a [NodeName],
) -> impl Iterator<Item = &'a NodeName> + use<'a> {
    let drawn = u128::from_le_bytes(group.id.0).checked_rem(searchers.len() as u128);
    let steward = (group.replicas.first()).and_then(|node| searchers.binary_search(node).ok());
    let (before, after) = searchers.split_at(steward.unwrap_or(drawn.unwrap_or(0) as usize));
    after.iter().chain(before).take(WARDENS)
}

fn notice(ward: &CircuitHandle) -> Duration {
    LONGEST_NOTICE.min((ward.opened.elapsed() + ward.time_left()) / NOTICE_PART)
}

impl WorkerPool {
    /// Runs until the node stops.
    pub(super) async fn watch_wards(self: Arc<Self>) {
        while self.wait_for_work().await {
            let mut wards = self.waiting_wards();
            let soonest = wards.iter().map(|(ward, _)| notice(ward) / 2).min();
            wards.retain(|(ward, is_due)| *is_due && !ward.is_asked_after.load(Relaxed));
            wards.sort_by_cached_key(|(ward, _)| *ward.asked_after.lock());
            wards.truncate(WARDS_A_THREAD * self.threads);
            // Each on its own, so that one which is out of reach holds up no other.
            for (ward, _) in wards {
                ward.is_asked_after.store(true, Relaxed);
                tokio::spawn(self.clone().ask_after(ward));
            }
            let least = (ROUND_PER_CIRCUIT * self.circuits().len() as u32).clamp(ROUND.0, ROUND.1);
            let pause = soonest.unwrap_or(ROUND.1).clamp(least, ROUND.1);
            // A short job may come meanwhile.
            let news = async { tokio::join!(self.next_reading(), sleep(least)) };
            let _no_news = timeout(pause, news).await;
        }
    }

    /// The nodes that search, sorted.
    pub(super) fn searchers(&self) -> Vec<NodeName> {
        let cluster = self.client.cluster();
        let members = cluster.iter().flat_map(|cluster| cluster.members());
        let mut searchers =
            Vec::from_iter(members.filter(|it| it.search).map(|it| it.name.clone()));
        searchers.sort_unstable();
        searchers
    }

    /// The open wards that may have had no lease, and whether this node's turn with each has come.
    fn waiting_wards(&self) -> Vec<(Arc<CircuitHandle>, bool)> {
        let (circuits, searchers) = (
            self.circuits(),
            std::cell::LazyCell::new(|| self.searchers()),
        );
        let jobs = self.jobs_in_hand();
        let if_ward = |circuit: &Arc<CircuitHandle>| {
            let rank = wardens(&circuit.entry.spec, &searchers).position(|it| *it == self.node)?;
            let delay = match jobs.iter().any(|job| Arc::ptr_eq(job, &circuit.job)) {
                true => LONGEST_NOTICE.min(NOTICES_WHILE_AT_WORK * notice(circuit)),
                false => notice(circuit),
            };
            let is_due = circuit.opened.elapsed() >= rank as u32 * delay;
            Some((circuit.clone(), is_due))
        };
        let waiting = circuits
            .iter()
            .filter(|it| !it.is_touched() && it.is_open());
        waiting.filter_map(if_ward).collect()
    }

    pub(super) fn has_waiting_ward(&self, job: &Arc<OpenJob>) -> bool {
        let wards = self.waiting_wards();
        (wards.iter()).any(|(ward, is_due)| *is_due && Arc::ptr_eq(&ward.job, job))
    }

    async fn ask_after(self: Arc<Self>, ward: Arc<CircuitHandle>) {
        *ward.asked_after.lock() = Some(Instant::now());
        if let Ok(Some(Answer::Quote(quote))) = timeout(PATIENCE, ward.link.ask(&Ask::Quote)).await
        {
            ward.hear(quote);
            // Within one job, each circuit's stays leave the others their share.
            if !ward.is_touched() && !self.serves(&ward.job) {
                let (waited, notice) = (ward.opened.elapsed(), notice(&ward));
                if waited >= notice / 2 {
                    self.summon(ward.opened + notice);
                }
                if waited >= 2 * notice {
                    self.relieve(&ward.job);
                }
            }
        }
        ward.is_asked_after.store(false, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use regraft_node::parse_hosts;
    use regraft_store::GroupId;

    use super::*;

    #[test]
    fn every_circuit_has_one_warden_of_each_rank_and_a_steward_that_searches_is_the_first() {
        let members = parse_hosts("a:1\nb:1\nc:1\nd:1\ne:1\nstore:1").unwrap();
        let names = Vec::from_iter(members.into_iter().map(|it| it.name));
        for (count, id, steward) in [(0, 0, 5), (1, 0, 5), (2, 7, 5), (5, 3, 5), (5, 9, 4)] {
            let (searchers, replicas) = (&names[..count], vec![names[steward].clone()]);
            let id = GroupId([id; 16]);
            let mut wardens = Vec::from_iter(wardens(&GroupSpec { id, replicas }, searchers));
            assert_eq!(wardens.first() == Some(&&names[steward]), steward < count);
            wardens.sort_unstable();
            assert!(wardens.into_iter().eq(searchers));
        }
    }
}
