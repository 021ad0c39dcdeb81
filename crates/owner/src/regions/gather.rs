//! Finds out what a region has become, for the round that will leave it.
//!
//! A diff that was confirmed after its region's pick could lie across a new seam, or evict one of the
//! pick's, and no later round could have it. So the region is halted first, and the pick is read once
//! every confirmed diff is weighed. A halt is for ever, so the room for the next round is claimed before it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use regraft_diff::Rank;
use regraft_job::announcement::Entry;
use regraft_job::link::StewardLink;
use regraft_job::protocol::{Answer, Ask, Experience};
use regraft_node::{Berth, Borrowed, Error, GroupSpec};
use regraft_runtime::time::Instant;
use regraft_store::better;
use tokio::time::{sleep, timeout, timeout_at};

use super::calls::ask_outcome;
use super::coordinator::Report;
use super::site::{PROBE, TRANSFERS};
use super::{Outcome, Site, drain};

/// How long a region's last diffs are waited for. Later ones are refused.
const SETTLING: Duration = Duration::from_secs(3);
/// A store that is still working off a flood has this long, while no gap between its gains is longer than that.
const DRAINING: (Duration, Duration) = (Duration::from_secs(7), Duration::from_secs(1));
/// A large region's harvests are slow to save. It has a millisecond more for so many gates, and thrice that
/// for a flood.
const SETTLED_GATES_A_MS: u64 = 200;
/// Everyone waits meanwhile. So after this long, one tile in so many of a crowd's is not waited for.
const STRAGGLING: Duration = Duration::from_millis(500);
const STRAGGLER_PART: u32 = 4;
const SETTLING_POLL: Duration = Duration::from_millis(30);
/// After this long, a region is carried into the next round as it is.
const GATHERING: Duration = Duration::from_secs(8);
/// How long a majority has to tell its best, and a replica that has that to send it.
const VOUCHING: Duration = Duration::from_secs(3);
/// How long one replica has to send a region before the next is asked too.
const HEDGE: Duration = Duration::from_millis(700);
/// What a halted region has for a takeover and a review: this, and a millisecond for so many gates.
const WEIGHING: Duration = Duration::from_secs(8);
const WEIGHED_GATES_A_MS: u64 = 100;

/// The room that the nodes keep for a round's new regions, in their order.
#[derive(Default)]
pub struct Berths(VecDeque<Arc<Berth>>);

impl Berths {
    /// Each of the `reservations` is awaited, lest a claim overtake its own withdrawal.
    async fn all(
        reservations: Vec<impl Future<Output = Result<Berth, Error>>>,
    ) -> Result<Self, Error> {
        let berths = join_all(reservations).await.into_iter();
        berths
            .map(|it| it.map(Arc::new))
            .collect::<Result<_, _>>()
            .map(Self)
    }

    /// `site`, for founding the next region. Carried regions can make for more new ones than were
    /// foreseen. Those have no more gates in all, so they share.
    pub(super) fn next(&mut self, site: &Site) -> Site {
        let berth = self.0.pop_front();
        self.0.extend(berth.clone());
        let client = site.client.with_berth(berth);
        Site {
            client,
            ..site.clone()
        }
    }
}

impl Site {
    /// Secures what must follow a halt of `regions`: this node's memory for the cut, and a berth for each
    /// of the `successors` of regions with such numbers of gates. It also fails if the catalogue could not
    /// list those. If a region is halted already, the berths are owed: its coordinator had them.
    pub(super) async fn prepare_cut(
        &self,
        regions: &[Entry],
        successors: impl FnOnce(Vec<u64>) -> Vec<u64>,
    ) -> anyhow::Result<(Borrowed, Berths)> {
        let hasty = &self.client.with_patience(PROBE);
        let size = async |region: &Entry| {
            let best = hasty.read_best(&region.spec, None).await.ok();
            let best = best.and_then(|best| best.rank);
            best.map_or(region.cost, |rank| rank.cost).gates as u64
        };
        let client = self.client.with_patience(VOUCHING);
        let sizes = join_all(Vec::from_iter(regions.iter().map(size)));
        let halted = join_all(Vec::from_iter(regions.iter().map(|it| self.is_halted(it))));
        let (sizes, listed) = tokio::join!(sizes, client.read_catalogue_even_if_stale());
        listed?;
        let gates = sizes.iter().sum();
        let (room, successors) = (self.borrow(gates)?, successors(sizes));
        let ordinary = async {
            client.check_room_for_gates(gates).await?;
            Berths::all(successors.iter().map(|&it| client.reserve(it)).collect()).await
        };
        let berths = match ordinary.await {
            Err(Error::NoRoom { .. }) if halted.await.contains(&true) => {
                Berths::all(
                    successors
                        .iter()
                        .map(|&it| client.reserve_owed(it))
                        .collect(),
                )
                .await
            }
            berths => berths,
        };
        Ok((room, berths?))
    }

    /// Whether a replica of `region` says that it is halted.
    pub(super) async fn is_halted(&self, region: &Entry) -> bool {
        let statuses = self.statuses(&region.spec).await;
        statuses.iter().any(|it| it.stats.is_halting)
    }

    /// Claims this node's memory for so many `gates`.
    pub(super) fn borrow(&self, gates: u64) -> anyhow::Result<Borrowed> {
        (self.client.try_borrow(gates)).context("this node lacks the memory")
    }

    /// Does [`Action::Gather`](super::coordinator::Action::Gather).
    pub(super) async fn gather(&self, place: usize, region: &Entry) -> Report {
        let (began, link) = (Instant::now(), StewardLink::new(&self.client, &region.spec));
        let slack = Duration::from_millis(region.cost.gates as u64 / SETTLED_GATES_A_MS);
        let _late = timeout(DRAINING.0 + 3 * slack, self.settle(region, &link, slack)).await;
        let settled = began.elapsed();
        let (outcome, experience) =
            tokio::join!(self.last_outcome(region), timeout(PROBE, experience(&link)));
        let (took, is_cut) = (began.elapsed(), outcome.is_some());
        tracing::debug!(place, ?settled, ?took, is_cut, "a region is gathered");
        Report::Gathered(place, outcome, experience.ok().flatten().map(Box::new))
    }

    /// Halts `region`, unless it is out of reach, and returns what all of its confirmed diffs come to,
    /// if that is known in time.
    pub(super) async fn last_outcome(&self, region: &Entry) -> Option<Outcome> {
        self.vouched_best(&region.spec).await?;
        let review = Duration::from_millis(region.cost.gates as u64 / WEIGHED_GATES_A_MS);
        let weighing = timeout(WEIGHING + review, drain(&self.client, &region.spec));
        weighing.await.ok()?;
        let outcome = timeout(GATHERING, self.vouched_outcome(&region.spec));
        outcome.await.ok()?
    }

    /// Returns once a region's workers have gone, and all that they found is in its best.
    async fn settle(&self, region: &Entry, link: &StewardLink, slack: Duration) {
        let (spec, root_cost) = (&region.spec, region.cost);
        let (began, mut cost) = (Instant::now(), root_cost);
        let mut until = began + SETTLING + slack;
        while Instant::now() < until
            && let Ok(Some(Answer::Quote(Some(quote)))) =
                timeout_at(until, link.ask(&Ask::Quote)).await
        {
            if std::mem::replace(&mut cost, quote.cost) != quote.cost {
                until = until.max(Instant::now() + DRAINING.1 + slack);
            }
            let stragglers = match began.elapsed() >= STRAGGLING && quote.backlog_ms == 0 {
                true => quote.crowd / STRAGGLER_PART,
                false => 0,
            };
            if quote.workers + quote.handovers <= stragglers
                && let Ok(best) = self.client.read_best(spec, None).await
                && (best.rank).map_or(root_cost, |rank| rank.cost) <= quote.cost
            {
                return;
            }
            sleep(SETTLING_POLL).await;
        }
    }

    /// A region's best selection. Without its majority there is none, since that may be saving more.
    async fn vouched_best(&self, spec: &GroupSpec) -> Option<Option<Rank>> {
        let client = self.client.with_patience(VOUCHING);
        let best = client.read_best(spec, None).await.ok()?;
        (!best.stale).then_some(best.rank)
    }

    async fn vouched_outcome(&self, spec: &GroupSpec) -> Option<Outcome> {
        let best = self.vouched_best(spec).await?;
        let outcome = self.outcome_at(spec, best).await;
        outcome.filter(|it| better(best, it.pick) == it.pick)
    }

    /// A region's best, or failing that the best of any replica that answers.
    pub(super) async fn outcome(&self, spec: &GroupSpec) -> Option<Outcome> {
        let best = self.client.with_patience(PROBE).read_best(spec, None).await;
        self.outcome_at(spec, best.ok().and_then(|best| best.rank))
            .await
    }

    /// The first answer that is as good as `wanted`, or else any.
    async fn outcome_at(&self, spec: &GroupSpec, wanted: Option<Rank>) -> Option<Outcome> {
        let _turn = TRANSFERS.acquire().await;
        let (mut nodes, mut asked) = (spec.replicas.iter(), FuturesUnordered::new());
        let (began, mut found) = (Instant::now(), None::<Outcome>);
        loop {
            asked.extend((nodes.next()).map(|node| ask_outcome(&self.client, node, spec.id)));
            match timeout(HEDGE, asked.next()).await {
                Ok(None) => return found,
                Ok(Some(Some(one))) if better(wanted, one.pick) == one.pick => return Some(one),
                Ok(Some(one)) => found = found.or(one),
                Err(_) if found.is_some() && nodes.len() == 0 && began.elapsed() >= VOUCHING => {
                    return found;
                }
                Err(_) => {}
            }
        }
    }
}

async fn experience(link: &StewardLink) -> Option<Experience> {
    match link.ask(&Ask::Tally).await? {
        Answer::Tally(tally) => tally.experience,
        _ => None,
    }
}
