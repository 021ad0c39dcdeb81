//! Sees to it that no circuit waits for its first pass while others are searched for seconds.
//!
//! A worker knows only the few circuits that it samples. So each circuit is the *ward* of one node
//! that searches, which asks after it until it has had a lease. Two more do so later, in case that
//! node is away. If the job's client has gone, they also move a ward whose group is out of reach.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use rand::seq::SliceRandom;
use regraft_node::{GroupSpec, NodeName};
use tokio::time::{sleep, timeout};

use super::circuit::CircuitHandle;
use super::pool::WorkerPool;
use crate::protocol::{Answer, Ask};
use crate::regions::{JobFeed, ROLL_CALL_GAP, Site, is_out_of_reach};

const ROUND: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_secs(2);
/// The wards that are asked after in one round, for each search thread.
const WARDS_A_THREAD: usize = 8;
const WARDENS: usize = 3;
/// Each later warden waits for one part in this many of the circuit's time, up to a limit.
const DELAY_PART: u32 = 5;
const LONGEST_DELAY: Duration = Duration::from_secs(10);
/// A ward of a new job that has waited this long calls a worker away from an older job,
const SUMMONING: Duration = Duration::from_millis(500);
/// which has one part in this many of the ward's time to finish what it is doing, up to a limit.
const NOTICE_PART: u32 = 10;
const LONGEST_NOTICE: Duration = Duration::from_secs(5);
/// A ward is moved after so many roll calls, and so many more for each warden before this one.
const MISSED_ROLL_CALLS: u32 = 4;
const MISSED_FOR_SENIOR: u32 = 3;
const ROLL_CALLS_AT_ONCE: usize = 64;
const RESCUE: Duration = Duration::from_secs(20);

/// How many wardens of `group` come before `node`, unless it is none. The first is the node of the
/// first steward if that is among the `searchers`, which are sorted.
fn rank(group: &GroupSpec, searchers: &[&NodeName], node: &NodeName) -> Option<u32> {
    let drawn = u128::from_le_bytes(group.id.0).checked_rem(searchers.len() as u128)?;
    let steward = searchers.binary_search(&group.replicas.first()?);
    let wardens = searchers.iter().cycle();
    let mut wardens = wardens
        .skip(steward.unwrap_or(drawn as usize))
        .take(WARDENS);
    Some(wardens.position(|&warden| warden == node)? as u32)
}

impl WorkerPool {
    /// Runs until the node stops.
    pub(super) async fn watch_wards(self: Arc<Self>) {
        while self.wait_for_work().await {
            sleep(ROUND).await;
            let wards = self.wards_to_ask_after();
            join_all(wards.iter().map(|ward| self.ask_after(ward))).await;
        }
    }

    /// The open wards that are `wanted`, each with the number of wardens before this node.
    fn wards(&self, wanted: impl Fn(&CircuitHandle) -> bool) -> Vec<(Arc<CircuitHandle>, u32)> {
        let Some(cluster) = self.client.cluster() else {
            return Vec::new();
        };
        let searchers = cluster.members().iter().filter(|it| it.search);
        let mut searchers: Vec<&NodeName> = searchers.map(|it| &it.name).collect();
        searchers.sort_unstable();
        let ranked = |circuit: &Arc<CircuitHandle>| {
            let rank = rank(&circuit.entry.spec, &searchers, &self.node)?;
            Some((circuit.clone(), rank))
        };
        let circuits = self.circuits();
        let wanted = circuits.iter().filter(|it| wanted(it) && it.is_open());
        wanted.filter_map(ranked).collect()
    }

    /// Of the wards that may have had no lease, those that have gone longest without a question.
    fn wards_to_ask_after(&self) -> Vec<Arc<CircuitHandle>> {
        let if_due = |(ward, rank): (Arc<CircuitHandle>, u32)| {
            let waited = ward.opened.elapsed();
            let delay = LONGEST_DELAY.min((waited + ward.time_left()) / DELAY_PART);
            (waited >= rank * delay).then_some(ward)
        };
        let wards = self.wards(|it| !it.is_touched()).into_iter();
        let mut wards: Vec<_> = wards.filter_map(if_due).collect();
        wards.sort_by_cached_key(|ward| *ward.asked_after.lock());
        wards.truncate(WARDS_A_THREAD * self.threads);
        wards
    }

    async fn ask_after(&self, ward: &CircuitHandle) {
        *ward.asked_after.lock() = Some(Instant::now());
        if let Ok(Some(Answer::Quote(quote))) = timeout(PATIENCE, ward.link.ask(&Ask::Quote)).await
        {
            ward.hear(quote);
            if !ward.is_touched() && ward.opened.elapsed() >= SUMMONING {
                self.summon(ward, LONGEST_NOTICE.min(ward.time_left() / NOTICE_PART));
            }
        }
    }

    /// Calls the roll of the wards whose client has gone, and moves those that stay out of reach.
    pub(super) async fn watch_orphans(self: Arc<Self>) {
        let mut missed = HashMap::new();
        while self.wait_for_work().await {
            sleep(ROLL_CALL_GAP).await;
            let mut wards = self.wards(|it| it.job.is_orphan());
            wards.shuffle(&mut rand::rng());
            wards.sort_by_key(|(ward, _)| !missed.contains_key(&ward.entry.spec.id));
            wards.truncate(ROLL_CALLS_AT_ONCE);
            let calls = (wards.iter()).map(|(it, _)| is_out_of_reach(&self.client, &it.entry.spec));
            let (are_away, before) = (join_all(calls).await, std::mem::take(&mut missed));
            for ((ward, rank), _) in wards.iter().zip(are_away).filter(|(_, is_away)| *is_away) {
                let count = before.get(&ward.entry.spec.id).unwrap_or(&0) + 1;
                if count < MISSED_ROLL_CALLS + rank * MISSED_FOR_SENIOR {
                    missed.insert(ward.entry.spec.id, count);
                } else if let Ok(Err(cause)) = timeout(RESCUE, self.rescue(ward)).await {
                    tracing::debug!("cannot move {}: {cause:#}", ward.entry.name);
                }
            }
        }
    }

    async fn rescue(&self, ward: &CircuitHandle) -> anyhow::Result<()> {
        let setting = self.setting(ward).await?;
        let site = Site {
            client: self.client.clone(),
            job: ward.job.id.clone(),
            feed: JobFeed::new(&self.client, &ward.job.id),
            library: setting.checker.library().clone(),
            coupling: setting.coupling,
            local: None,
        };
        site.rescue(&ward.entry.spec, ward.job.clock.now_ms()).await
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
        let names: Vec<&NodeName> = members.iter().map(|it| &it.name).collect();
        for (count, id, steward) in [(1, 0, 5), (2, 7, 5), (5, 3, 5), (5, 9, 4)] {
            let (searchers, replicas) = (&names[..count], vec![names[steward].clone()]);
            let id = GroupId([id; 16]);
            let group = GroupSpec { id, replicas };
            let rank = |node: &&NodeName| rank(&group, searchers, node);
            let mut ranks: Vec<u32> = names.iter().filter_map(rank).collect();
            ranks.sort_unstable();
            assert!(ranks.into_iter().eq(0..count.min(WARDENS) as u32));
            assert_eq!(rank(&names[steward]), (steward < count).then_some(0));
        }
    }
}
