//! Does what a [`Coordinator`] asks for, on a node or in a client.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use regraft_circuit::{Circuit, Cost, Coupling};
use regraft_diff::Rank;
use regraft_node::{Bytes, Client, Error, GroupSpec, NodeName};
use regraft_rules::Library;
use regraft_store::{Input, Libraries, Root, Wire, better};
use tokio::sync::Semaphore;
use tokio::task::{JoinSet, block_in_place, spawn_blocking};
use tokio::time::{sleep, timeout, timeout_at};

use super::coordinator::{Coordinator, Errand, Report};
use super::late::Carrier;
use super::service::ask_outcome;
use super::{JobFeed, Outcome, Round};
use crate::announcement::{Announcement, Entry};
use crate::blocking::work_on;
use crate::link::StewardLink;
use crate::protocol::{Answer, Ask, Experience};

/// How long a region's last diffs are waited for. Later ones are [carried on](super::late).
const SETTLING: Duration = Duration::from_secs(3);
/// A store that is still working off a flood has this long, while no gap between its gains is longer than that.
const DRAINING: (Duration, Duration) = (Duration::from_secs(7), Duration::from_secs(1));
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
    pub feed: Arc<JobFeed>,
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
        let spec = self.client.found_for(&self.job, name, group, root).await?;
        self.client.save_input(&spec, batches).await?;
        Ok(spec)
    }

    /// Saves a region, for as long as trying again may help.
    pub async fn found_region(self, name: String, root: Arc<Circuit>) -> Result<GroupSpec, Error> {
        let client = self.client.with_patience(FOUNDING);
        let site = Self { client, ..self };
        let found = || async {
            let _turn = TRANSFERS.acquire().await;
            site.found(&name, &root, &[]).await
        };
        insist(&format!("save {name}"), found).await
    }

    /// Closes `groups` that no round will name, so that they give way on a node that is short of memory.
    pub fn abandon(&self, groups: impl IntoIterator<Item = GroupSpec>) {
        for spec in groups {
            let client = self.client.clone();
            tokio::spawn(async move { client.begin_closing(&spec).await });
        }
    }

    /// Saves a circuit's first round, likewise. Only its client may, before it follows the circuit.
    pub async fn announce(&self, round: Round) -> Result<(), Error> {
        let (name, number) = (round.home.name.clone(), round.number);
        let (regions, ms) = (round.part.circuits.len(), round.made_ms);
        self.save_note(&name, Announcement::Round(Box::new(round)))
            .await?;
        tracing::debug!(name, number, regions, ms, "a round is announced");
        Ok(())
    }

    /// Saves any other round, unless the circuit has ended or has such a round already. Its groups
    /// are named first, so that a client which [ends the circuit](super::finale) meanwhile closes them.
    pub async fn propose(&self, round: Round) -> Result<(), Error> {
        let (name, home) = (&round.home.name, round.home.spec.id);
        let groups = round.regions().map(|(spec, _)| spec.clone()).collect();
        self.save_note(name, Announcement::Founded(home, groups))
            .await?;
        let read = || self.client.read_catalogue_even_if_stale();
        let is_stale = insist("read the catalogue", read).await?;
        let course = self.feed.course(home);
        let is_late = (course.rounds.current()).is_some_and(|it| it.number >= round.number);
        // A stale catalogue may have lost the circuit's end, which its groups then show.
        let searched = match course.rounds.current() {
            Some(current) => current.regions().map(|(spec, _)| spec).collect(),
            None => vec![&round.home.spec],
        };
        match course.has_ended || is_late || (is_stale && self.is_any_closing(searched).await) {
            true => Ok(()),
            false => self.announce(round).await,
        }
    }

    async fn is_any_closing(&self, groups: Vec<&GroupSpec>) -> bool {
        let (client, mut statuses) = (self.client.with_patience(PROBE), Vec::new());
        for group in groups {
            statuses
                .extend((group.replicas.iter()).map(|node| client.group_status(node, group.id)));
        }
        (join_all(statuses).await.iter().flatten()).any(|status| status.stats.is_closing)
    }

    async fn save_note(&self, name: &str, note: Announcement) -> Result<(), Error> {
        let note = Bytes::from(note.to_bytes());
        let save = || self.client.announce(&self.job, note.clone());
        insist(&format!("announce a round of {name}"), save).await
    }

    pub(crate) async fn run(self, errand: Errand) -> Option<Report> {
        match errand {
            Errand::Gather(place, Entry { spec, cost, .. }) => {
                let began = Instant::now();
                let link = StewardLink::new(&self.client, &spec);
                let _late = timeout(DRAINING.0, self.settle(&spec, cost, &link)).await;
                tracing::debug!(place, took = ?began.elapsed(), "a region has settled");
                let (outcome, experience) = tokio::join!(
                    timeout(GATHERING, self.vouched_outcome(&spec)),
                    timeout(PROBE, experience(&link))
                );
                Some(Report::Gathered(
                    place,
                    outcome.ok().flatten(),
                    experience.ok().flatten().map(Box::new),
                ))
            }
            Errand::Found(place, name, root) => {
                let founded = self.found_region(name, root).await;
                Some(Report::Founded(place, founded.ok()?))
            }
            Errand::Announce(round, cutting) => {
                // The news of the round ends this errand, perhaps before its saving has returned.
                tokio::spawn(
                    self.clone()
                        .carry_late_gain(Round::clone(&round), Carrier::Maker(cutting)),
                );
                self.propose(*round).await.ok().and(None)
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

    /// A region's best. Without its majority there is none, since that may be saving more.
    async fn vouched_outcome(&self, spec: &GroupSpec) -> Option<Outcome> {
        let read = self
            .client
            .with_patience(VOUCHING)
            .read_best(spec, None)
            .await;
        let best = read.ok().filter(|best| !best.stale)?;
        let outcome = self.outcome_at(spec, best.rank).await;
        outcome.filter(|it| better(best.rank, it.pick) == it.pick)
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

    /// One that is slow to answer may well be busy cutting.
    pub(super) async fn count_alive(&self, nodes: &[NodeName], home: &GroupSpec) -> usize {
        let client = self.client.with_patience(PROBE);
        let answers = join_all(nodes.iter().map(|node| client.group_status(node, home.id))).await;
        let is_dead = |answer: &&Result<_, _>| matches!(answer, Err(Error::Unreachable { .. }));
        nodes.len() - answers.iter().filter(is_dead).count()
    }
}

/// The root of a group.
pub(crate) async fn fetch_root(client: Client, spec: GroupSpec) -> anyhow::Result<Arc<Circuit>> {
    let bytes = client
        .blobs(&spec, &client.root(&spec).await?.circuit)
        .await?;
    Ok(Arc::new(
        spawn_blocking(move || Root::decode_circuit(&bytes)).await??,
    ))
}

/// Repeats `attempt` until it succeeds or fails for good. `what` it does goes into the log.
pub(crate) async fn insist<T, F>(what: &str, attempt: impl Fn() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    loop {
        match attempt().await {
            Err(cause) if !cause.is_permanent() => tracing::warn!(%cause, "cannot {what} yet"),
            outcome => return outcome.inspect_err(|cause| tracing::warn!(%cause, "cannot {what}")),
        }
        sleep(RETRY).await;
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
    let (feed, mut errands) = (&site.feed, JoinSet::new());
    let mut news = feed.watch(home.id);
    let (mut coordinator, mut made) = (Coordinator::new(site.library.clone()), None);
    // The groups of a round that has yet to be proposed.
    let mut founded = Vec::new();
    loop {
        let course = news.borrow_and_update().clone();
        if coordinator.hear(&course.rounds) {
            errands = JoinSet::new();
            site.abandon(founded.drain(..));
            let is_anothers = |it: &&Arc<Round>| made != Some(it.id()) && it.may_leave_gain();
            if let Some(round) = course.rounds.current().filter(is_anothers) {
                let carrier = Carrier::After(seniors);
                tokio::spawn(site.clone().carry_late_gain(Round::clone(round), carrier));
            }
        }
        let is_over =
            |round: &Arc<Round>| round.is_last() || feed.clock.now_ms() >= round.plan.end_ms();
        if course.has_ended || course.rounds.current().is_some_and(is_over) {
            return;
        }
        let alive = match coordinator.due_ms(0) {
            Some(due_ms) if due_ms <= feed.clock.now_ms() => {
                site.count_alive(&home.replicas[..seniors], &home).await
            }
            _ => seniors,
        };
        // A coordinator holds the whole circuit, so one that lacks the memory leaves it to the next.
        let regions = course
            .rounds
            .current()
            .into_iter()
            .flat_map(|it| it.regions());
        let gates = regions.map(|(_, cost)| cost.gates as u64).sum();
        let has_begun = coordinator.due_ms(0).is_none();
        let due = match has_begun || site.client.can_hold(gates) {
            true => block_in_place(|| coordinator.poll(feed.clock.now_ms(), alive)),
            false => Vec::new(),
        };
        for errand in due {
            if let Errand::Announce(round, _) = &errand {
                made = Some(round.id());
                founded.clear();
            }
            errands.spawn(site.clone().run(errand));
        }
        if errands.is_empty() {
            site.abandon(founded.drain(..));
        }
        let due_ms = coordinator.due_ms(0).unwrap_or(0);
        let wait = due_ms.checked_sub(feed.clock.now_ms());
        tokio::select! {
            _ = news.changed() => {}
            // A reading may bring the clock forward.
            () = sleep(wait.map_or(PROBE, Duration::from_millis).min(PROBE)) => {}
            Some(done) = errands.join_next() => match done {
                Ok(report) => {
                    if let Some(Report::Founded(_, spec)) = &report {
                        founded.push(spec.clone());
                    }
                    report.into_iter().for_each(|it| coordinator.report(it));
                }
                Err(cause) => return tracing::error!(%cause, "a coordinator gives up"),
            }
        }
    }
}
