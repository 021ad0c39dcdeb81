//! Does what a [`Coordinator`] asks for, on a node or in a client.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use regraft_circuit::{Circuit, Cost, Coupling};
use regraft_node::{Client, Error, GroupSpec, NodeName};
use regraft_rules::Library;
use regraft_store::{Input, Libraries, Wire, better};
use tokio::sync::Semaphore;
use tokio::task::{JoinSet, block_in_place};
use tokio::time::{sleep, timeout, timeout_at};

use super::coordinator::{Coordinator, Errand, Report};
use super::service::ask_outcome;
use super::{Outcome, Round, RoundFeed};
use crate::announcement::{Announcement, Entry};
use crate::blocking::work_on;
use crate::link::StewardLink;
use crate::protocol::{Answer, Ask, Experience};

/// How long a region's last diffs are waited for. Later ones are lost to the next round.
const SETTLING: Duration = Duration::from_secs(3);
/// A store that is still working off a flood has this long, while no gap between its gains is longer than that.
const DRAINING: (Duration, Duration) = (Duration::from_secs(7), Duration::from_secs(1));
/// Everyone waits meanwhile. So after this long, one tile in so many of a crowd's is not waited for.
const STRAGGLING: Duration = Duration::from_millis(500);
const STRAGGLER_PART: u32 = 4;
const SETTLING_POLL: Duration = Duration::from_millis(30);
/// After this long, a region is carried into the next round as it is.
const GATHERING: Duration = Duration::from_secs(8);
/// How long one replica has to send a region before the next is asked too.
const HEDGE: Duration = Duration::from_millis(700);
/// How long a node has to show that it is there, or to tell something that is only a hint.
const PROBE: Duration = Duration::from_secs(1);
/// A new group that takes longer has a slow replica, and another is tried.
const FOUNDING: Duration = Duration::from_secs(10);
const RETRY: Duration = Duration::from_millis(250);
/// How many regions are moved at once.
static TRANSFERS: Semaphore = Semaphore::const_new(32);

/// Where the groups of one circuit are saved, and what they have in common.
#[derive(Clone)]
pub(crate) struct Site {
    pub client: Client,
    pub job: Arc<str>,
    pub library: Arc<Library>,
    pub coupling: Option<Arc<Coupling>>,
    /// The cache of the replicas, if they are in this process.
    pub local: Option<Arc<Libraries>>,
}

impl Site {
    /// Saves `root` in a new group. After an error, the group is not used again.
    pub async fn found(
        &self,
        name: &str,
        root: &Arc<Circuit>,
        frame: &[u8],
    ) -> Result<GroupSpec, Error> {
        let input = Input {
            library: &self.library,
            circuit: root,
            frame,
            coupling: self.coupling.as_deref(),
        };
        let (group, batches) = work_on(root.gates.len(), || input.pack(rand::random()));
        if let Some(local) = &self.local {
            local.lend(root, &batches);
        }
        let spec = self.client.found(&self.job, name, group).await?;
        self.client.save_input(&spec, batches).await?;
        Ok(spec)
    }

    /// Saves a region, however many attempts that takes.
    pub async fn found_region(self, name: String, root: Arc<Circuit>) -> GroupSpec {
        let client = self.client.with_patience(FOUNDING);
        let site = Self { client, ..self };
        loop {
            let turn = TRANSFERS.acquire().await;
            match site.found(&name, &root, &[]).await {
                Ok(spec) => return spec,
                Err(cause) => tracing::warn!(%cause, "cannot save {name} yet"),
            }
            drop(turn);
            sleep(RETRY).await;
        }
    }

    /// Saves a round, likewise.
    pub async fn announce(&self, round: Round) {
        let (name, number) = (round.home.name.clone(), round.number);
        let (regions, ms) = (round.part.circuits.len(), round.made_ms);
        let note = Announcement::Round(Box::new(round)).to_bytes();
        while let Err(cause) = self.client.announce(&self.job, note.clone().into()).await {
            tracing::warn!(%cause, "cannot announce a round of {name} yet");
            sleep(RETRY).await;
        }
        tracing::debug!(name, number, regions, ms, "a round is announced");
    }

    pub(super) async fn run(self, errand: Errand) -> Option<Report> {
        match errand {
            Errand::Gather(place, Entry { spec, cost, .. }) => {
                let began = Instant::now();
                let link = StewardLink::new(&self.client, &spec);
                let _late = timeout(DRAINING.0, self.settle(&spec, cost, &link)).await;
                tracing::debug!(place, took = ?began.elapsed(), "a region has settled");
                let (outcome, experience) = tokio::join!(
                    timeout(GATHERING, self.outcome(&spec)),
                    timeout(PROBE, experience(&link))
                );
                Some(Report::Gathered(
                    place,
                    outcome.ok().flatten(),
                    experience.ok().flatten().map(Box::new),
                ))
            }
            Errand::Found(place, name, root) => {
                Some(Report::Founded(place, self.found_region(name, root).await))
            }
            Errand::Announce(round) => {
                self.announce(*round).await;
                None
            }
        }
    }

    /// Returns once a region's workers have gone, and all that they found is in its best.
    async fn settle(&self, spec: &GroupSpec, root_cost: Cost, link: &StewardLink) {
        let (began, mut cost) = (Instant::now(), root_cost);
        let mut until = began + SETTLING;
        while Instant::now() < until
            && let Ok(Some(Answer::Quote(Some(quote)))) =
                timeout_at(until.into(), link.ask(&Ask::Quote)).await
        {
            if std::mem::replace(&mut cost, quote.cost) != quote.cost {
                until = until.max(Instant::now() + DRAINING.1);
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

    /// A region's best, or failing that the best of any replica that answers.
    pub(super) async fn outcome(&self, spec: &GroupSpec) -> Option<Outcome> {
        let best = self.client.with_patience(PROBE).read_best(spec, None).await;
        let wanted = best.ok().and_then(|best| best.rank);
        let _turn = TRANSFERS.acquire().await;
        let (mut nodes, mut asked) = (spec.replicas.iter(), FuturesUnordered::new());
        let mut found: Option<Outcome> = None;
        loop {
            asked.extend((nodes.next()).map(|node| ask_outcome(&self.client, node, spec.id)));
            match timeout(HEDGE, asked.next()).await {
                Ok(None) => return found,
                Ok(Some(Some(one))) if better(wanted, one.pick) == one.pick => return Some(one),
                Ok(Some(one)) => found = found.or(one),
                Err(_) if found.is_some() && nodes.len() == 0 => return found,
                Err(_) => {}
            }
        }
    }

    /// One that is slow to answer may well be busy cutting.
    async fn count_alive(&self, nodes: &[NodeName], home: &GroupSpec) -> usize {
        let client = self.client.with_patience(PROBE);
        let answers = join_all(nodes.iter().map(|node| client.group_status(node, home.id))).await;
        let is_dead = |answer: &&Result<_, _>| matches!(answer, Err(Error::Unreachable { .. }));
        nodes.len() - answers.iter().filter(is_dead).count()
    }
}

async fn experience(link: &StewardLink) -> Option<Experience> {
    match link.ask(&Ask::Tally).await? {
        Answer::Tally(tally) => tally.experience,
        _ => None,
    }
}

/// Coordinates the circuit whose own group is `home` until its last round, after the coordinators of
/// that group's first `seniors` nodes. Something else must keep the client's catalogue up to date.
pub(crate) async fn coordinate(site: Site, home: GroupSpec, seniors: usize) {
    let (mut catalogue, mut errands) = (site.client.catalogue(), JoinSet::new());
    let mut feed = RoundFeed::new(&site.job, home.id);
    let mut coordinator = Coordinator::new(site.library.clone());
    loop {
        feed.read(&catalogue.borrow_and_update());
        if coordinator.hear(&feed.rounds) {
            errands = JoinSet::new();
        }
        let is_over =
            |round: &Arc<Round>| round.is_last() || feed.clock.now_ms() >= round.plan.end_ms();
        if feed.is_closed || feed.rounds.current().is_some_and(is_over) {
            return;
        }
        let alive = match coordinator.due_ms(0) {
            Some(due_ms) if due_ms <= feed.clock.now_ms() => {
                site.count_alive(&home.replicas[..seniors], &home).await
            }
            _ => seniors,
        };
        for errand in block_in_place(|| coordinator.poll(feed.clock.now_ms(), alive)) {
            errands.spawn(site.clone().run(errand));
        }
        let due_ms = coordinator.due_ms(0).unwrap_or(0);
        let wait = due_ms.checked_sub(feed.clock.now_ms());
        tokio::select! {
            _ = catalogue.changed() => {}
            () = sleep(wait.map_or(PROBE, Duration::from_millis)) => {}
            Some(done) = errands.join_next() => match done {
                Ok(report) => report.into_iter().for_each(|it| coordinator.report(it)),
                Err(cause) => return tracing::error!(%cause, "a coordinator gives up"),
            }
        }
    }
}
