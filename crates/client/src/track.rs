//! Keeps one region's follower up with the store.

mod grace_period;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Context;
use regraft_circuit::Cost;
use regraft_diff::Rank;
use regraft_job::link::{Need, StewardLink, cluster_grace_ms};
use regraft_job::protocol::{Answer, Ask, Call, Quote};
use regraft_job::{CheckedPage, Follower};
use regraft_node::{Client, GroupSpec};
use regraft_owner::Region;
use regraft_owner::blocking::work_on;
use regraft_owner::regions::{ROLL_CALL_GAP, Sources, is_out_of_reach, is_stuck};
use regraft_store::Follow;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until, timeout_at};

use self::grace_period::GracePeriod;
use crate::early_finish::Ticket;
use crate::resources::{PageRoom, Resources};
use crate::standing::Standing;
use crate::subject::Subject;

/// With this for each running circuit, a client asks for 1,000 quotes a second at most.
const PAUSE_PER_CIRCUIT: Duration = Duration::from_millis(1);

/// A group is lost once so many roll calls in a row have missed most of its replicas.
pub(crate) const ROLL_CALLS: u32 = 4;

/// How often a steward is asked who its workers are.
const HOLDERS_GAP: Duration = Duration::from_secs(1);

/// The first pause between looks, and every pause once search has ended.
const SHORTEST_POLL: Duration = Duration::from_millis(10);

/// How long a steward has to answer once search has ended: the first of these, and twice what the last
/// question took, up to the second.
const QUOTE_PATIENCE: (Duration, Duration) = (Duration::from_millis(80), Duration::from_secs(1));

/// A larger graph's steward is replaced later.
const TAKEOVER_GATES_A_MS: u64 = 500;

/// The pause between looks while the last diffs are being weighed.
const WEIGHING_POLL: Duration = Duration::from_millis(100);

/// How many pages are fetched ahead of the one that the follower is taking.
const PAGES_AHEAD: usize = 2;

/// A page that has been fetched, and whose rewrites are being checked.
type Pending = (
    oneshot::Receiver<anyhow::Result<CheckedPage>>,
    Option<PageRoom>,
);

/// Fetches pages from `first` on while `pages` has room, and starts the check of each.
async fn fetch_ahead(
    following: Following,
    spec: GroupSpec,
    first: Follow,
    pages: mpsc::Sender<Pending>,
) {
    let (checker, mut next) = (&following.subject.original().checker, Some(first));
    // The client of a job on a cluster may have to save them again, if this group is lost.
    let keeps_steps = following.standing.job().is_some();
    while let Some(follow) = next
        && let Ok(room) = pages.reserve().await
    {
        let fetch = following.client.follow(&spec, follow);
        let (page, memory) = following.resources.fetch_page(fetch).await;
        next = page.as_ref().ok().and_then(|page| page.next);
        let ((done, pending), checker) = (oneshot::channel(), checker.clone());
        rayon::spawn(move || {
            // After the cutoff, the results need these threads.
            let checked = (page.map_err(Into::into))
                .and_then(|page| CheckedPage::new(&checker, page, || !done.is_closed()));
            let _abandoned = done.send(checked.map(|it| it.keeping_steps(keeps_steps)));
        });
        room.send((pending, memory));
    }
}

/// What the tracks of one circuit's regions share.
#[derive(Clone)]
pub(crate) struct Following {
    pub client: Client,
    pub subject: Arc<Subject>,
    pub standing: Arc<Standing>,
    pub resources: Arc<Resources>,
    pub ticket: Arc<Ticket>,
    pub sources: Arc<Sources>,
}

impl Following {
    pub fn show_cost(&self) {
        (self.standing.removed).fetch_add(self.subject.newly_removed(), Relaxed);
    }

    /// The least pause between two looks, so that many circuits do not keep the nodes busy.
    fn least_pause(&self) -> Duration {
        let (finished, circuits) = self.standing.circuits();
        PAUSE_PER_CIRCUIT * circuits.saturating_sub(finished) as u32
    }
}

/// One saved region, and the client's checked copy of it.
pub(crate) struct Track {
    following: Following,
    pub region: Arc<Region>,
    link: Arc<StewardLink>,
    /// When the steward was last asked who its workers are, and that request.
    holders: (Option<Instant>, JoinSet<Option<Answer>>),
    /// When the last look began, if it left the follower with the best of a majority.
    fresh_from: Option<Instant>,
    /// Whether a majority has answered since this was last cleared.
    is_heard: Arc<AtomicBool>,
    /// What the steward's graph last cost. A selection for it is saved, or soon will be.
    promised: Option<Cost>,
    /// Whether nothing is left to try.
    pub exhausted: bool,
    /// Whether a steward has told of any search.
    pub is_searched: bool,
    /// Whether its group has been out of reach for long.
    pub is_lost: bool,
    /// What last went wrong in following.
    pub symptom: Option<String>,
}

impl Track {
    pub fn new(following: Following, region: Arc<Region>) -> Self {
        let is_heard = region.missed_calls.load(Relaxed) == 0;
        Self {
            link: Arc::new(StewardLink::new(&following.client, region.spec())),
            following,
            region,
            holders: Default::default(),
            fresh_from: None,
            is_heard: Arc::new(is_heard.into()),
            promised: None,
            exhausted: false,
            is_searched: false,
            is_lost: false,
            symptom: None,
        }
    }

    /// Follows until the region has settled or is lost, or `stop` gives a moment. Until then there is
    /// time for a last look. Workers are not waited for after `settled_by`, unless their
    /// steward has [kept them waiting](grace_period).
    pub async fn run(
        mut self,
        (search_end, settled_by): (Instant, Instant),
        longest_poll: Duration,
        mut stop: watch::Receiver<Option<Instant>>,
    ) -> Self {
        let (following, region) = (self.following.clone(), self.region.clone());
        let is_heard = self.is_heard.clone();
        let stopped = async { stop.wait_for(Option::is_some).await.ok().and_then(|it| *it) };
        tokio::select! {
            () = self.follow((search_end, settled_by), longest_poll) => {}
            () = lost(&following, &region, &is_heard, search_end) => self.is_lost = true,
            until = stopped => if let Some(until) = until.filter(|&until| until > Instant::now()) {
                let _late = timeout_at(until.into(), self.look()).await;
            }
        }
        self.finish();
        self
    }

    fn work<T>(&self, work: impl FnOnce() -> T) -> T {
        work_on(self.following.subject.size(), work)
    }

    /// Reads the best selection, and checks the way to it. It may be dropped at any point.
    pub async fn look(&mut self) -> anyhow::Result<()> {
        let (began, seen) = (Instant::now(), self.region.best());
        let read = (self.following.client).read_best(self.region.spec(), seen);
        let best = self.following.resources.ask(read).await?;
        self.is_heard.fetch_or(!best.stale, Relaxed);
        if best.rank != seen {
            self.fresh_from = None;
            self.following.ticket.has_gained.store(true, Relaxed);
            self.reach(best.rank).await?;
        }
        self.fresh_from = (!best.stale).then_some(began);
        Ok(())
    }

    /// Checks the way to `target`, unless that is no better than what is checked.
    pub async fn reach(&mut self, target: Option<Rank>) -> anyhow::Result<()> {
        match self.work(|| self.region.update(|follower| follower.aim(target))) {
            Some(first) => self.catch_up(first).await,
            None => Ok(()),
        }
    }

    /// Takes every page from `first` on. Fetching, replaying steps and placing diffs overlap.
    async fn catch_up(&mut self, first: Follow) -> anyhow::Result<()> {
        let (sender, mut pages) = mpsc::channel(PAGES_AHEAD);
        let following = self.following.clone();
        let ends = Vec::from_iter(first.from.into_iter().chain([first.to]));
        let source = following
            .sources
            .of(&following.client, self.region.spec(), &ends);
        let spec = source.await;
        // Dropping the set ends its task.
        let mut fetcher = JoinSet::new();
        fetcher.spawn(fetch_ahead(following, spec, first, sender));
        loop {
            let (page, _memory) = pages.recv().await.context("the pages end too soon")?;
            let page = page.await??;
            let core = self.following.resources.core().await;
            self.following.resources.headroom.admit_diffs()?;
            let next = self.work(|| self.following.subject.take(&self.region, page))?;
            drop(core);
            self.following.show_cost();
            if next.is_none() {
                return Ok(());
            }
            // The next page may be ready already, and the caller's deadline must get its turn.
            tokio::task::yield_now().await;
        }
    }

    /// Looks again and again, until it is dropped.
    pub async fn keep_up(&mut self) {
        loop {
            sleep(WEIGHING_POLL.max(self.following.least_pause())).await;
            let _tried_again = self.look().await;
        }
    }

    /// Checks the way to `target`, and ends.
    pub async fn end_at(mut self, target: Option<Rank>) -> anyhow::Result<()> {
        let reached = self.reach(target).await;
        self.finish();
        reached
    }

    /// Whether the follower holds the best that was saved by `moment`, and knows of none better. That
    /// only tells when to stop following.
    fn is_level(&self, moment: Instant) -> bool {
        let is_as_promised = self
            .promised
            .is_none_or(|cost| self.region.cost().two_qubit <= cost.two_qubit);
        is_as_promised && self.fresh_from.is_some_and(|from| from >= moment)
    }

    /// Follows until the circuit is exhausted, or its search has ended and the result has settled.
    async fn follow(
        &mut self,
        (search_end, settled_by): (Instant, Instant),
        longest_poll: Duration,
    ) {
        // No diff can come for a while, so a spare core builds the graph that they will change.
        if let Some(_core) = self.following.resources.spare_core() {
            self.work(|| _ = self.region.follower.read().chosen());
        }
        let gates = self.region.cost().gates as u64;
        let grace_ms = 2 * cluster_grace_ms(&self.following.client) + gates / TAKEOVER_GATES_A_MS;
        let mut grace_period =
            GracePeriod::new((search_end, settled_by), Duration::from_millis(grace_ms));
        let mut poll = SHORTEST_POLL;
        let mut patience = QUOTE_PATIENCE.0;
        // In a large batch, others are still being saved, and this one has had no search yet.
        sleep_until(
            search_end
                .min(Instant::now() + self.following.least_pause())
                .into(),
        )
        .await;
        loop {
            let asked = Instant::now();
            // A silent steward must not use up the time for the last read, which does not need it.
            let patient = async {
                let sent = Instant::now();
                let until = search_end.max(sent + patience);
                let answer =
                    timeout_at(until.into(), self.quote(grace_period.is_stalled(sent))).await;
                (answer.ok().flatten(), sent.elapsed())
            };
            let (answer, took) = self.following.resources.ask(patient).await;
            patience = QUOTE_PATIENCE.0 + QUOTE_PATIENCE.1.min(2 * took);
            grace_period.hear(answer, Instant::now());
            let quote = answer.flatten();
            // Once search has ended the steward needs a moment to catch up, and is given it.
            if asked < search_end || quote.is_none() {
                self.promised = quote.map(|quote| quote.cost);
            }
            let began = Instant::now();
            self.show_workers(quote.is_some_and(|quote| quote.workers > 0));
            // A steward takes any diff for a sign of search, even one that was carried.
            let is_carried = self.following.subject.carried.get().is_some();
            self.is_searched |=
                quote.is_some_and(|it| it.is_searched && (!is_carried || it.workers > 0));
            if self.is_searched && !self.following.ticket.is_searched.swap(true, Relaxed) {
                self.following.standing.note_advance();
            }
            // A look asks every replica, so it waits for the steward to have news. But the roll call
            // must hear of a majority now and then.
            let is_known = |it: Quote| !it.exhausted && it.cost == self.region.cost();
            let is_quiet = answer.is_some_and(|quote| quote.is_none_or(is_known))
                && self.symptom.is_none()
                && self.is_heard.load(Relaxed);
            if is_quiet && began < search_end {
            } else if let Err(cause) = self.look().await {
                tracing::debug!(group = %self.region.spec().id, "cannot follow: {cause:#}");
                self.symptom = Some(format!("{cause:#}"));
            } else if self.fresh_from.is_none() {
                self.symptom = Some("too few of its replicas answered".into());
            } else if began < search_end {
                // The group could be searched after all.
                self.symptom = None;
            }
            let level =
                quote.is_some_and(|quote| self.is_level(began) && self.region.cost() <= quote.cost);
            self.exhausted = level && quote.is_some_and(|quote| quote.exhausted);
            let is_settled = match quote {
                Some(quote) => level && quote.workers + quote.handovers == 0,
                // Nobody has come to the steward.
                None => answer.is_some() && self.is_level(began),
            };
            let now = Instant::now();
            if self.exhausted || grace_period.is_over(is_settled.then_some(asked), now) {
                return;
            }
            // A look that took long found a flood, and the next one will too.
            poll = if now - began > poll {
                SHORTEST_POLL
            } else {
                (poll + poll / 4).min(longest_poll)
            };
            let least = self.following.least_pause();
            let late = SHORTEST_POLL.max(longest_poll / 20);
            sleep_until(
                if now < search_end {
                    (now + poll.max(least)).min(search_end)
                } else {
                    now + late.max(least / 16)
                }
                .into(),
            )
            .await;
        }
    }

    /// What the steward says, if it answers. It has no quote before a worker has come.
    /// One that `is_needed` is replaced if it is gone.
    async fn quote(&self, is_needed: bool) -> Option<Option<Quote>> {
        let need = match is_needed {
            true => Need::Work {
                hold_ms: 0,
                crowd: 1,
            },
            false => Need::Curiosity,
        };
        match self.link.ask_for(&Ask::Quote, need).await? {
            Answer::Quote(quote) => Some(quote),
            _ => None,
        }
    }

    fn show_workers(&mut self, has_some: bool) {
        let (shown, group) = (&self.following.standing.holders, self.region.spec().id);
        let (asked, answers) = &mut self.holders;
        if let Some(Ok(Some(Answer::Holders(workers)))) = answers.try_join_next() {
            shown.lock().insert(group, workers);
        }
        if !has_some {
            shown.lock().remove(&group);
        } else if answers.is_empty() && asked.is_none_or(|at| at.elapsed() >= HOLDERS_GAP) {
            let link = self.link.clone();
            answers.spawn(async move { link.ask(&Ask::Call(Call::Holders)).await });
            *asked = Some(Instant::now());
        }
    }

    /// Takes in what a dropped look had already checked.
    pub fn finish(&mut self) {
        if self.fresh_from.is_none()
            && let Err(cause) = self.work(|| self.region.update(Follower::move_up))
        {
            tracing::warn!(group = %self.region.spec().id, "a selection was refused: {cause:#}");
        }
        self.following.show_cost();
        self.show_workers(false);
    }
}

/// Returns once most replicas of `region` have long been away or unable to save while the catalogue's
/// were not, if there is still time to go on elsewhere.
async fn lost(following: &Following, region: &Region, is_heard: &AtomicBool, search_end: Instant) {
    let (spec, missed) = (region.spec(), &region.missed_calls);
    while following.client.cluster().is_some() && Instant::now() + 2 * ROLL_CALL_GAP < search_end {
        let best = region.best();
        sleep(ROLL_CALL_GAP.max(8 * following.least_pause())).await;
        let is_stuck = region.best() == best && is_stuck(&following.client, spec).await;
        match is_stuck {
            true => _ = region.stuck_calls.fetch_add(1, Relaxed),
            false => region.stuck_calls.store(0, Relaxed),
        }
        let is_doubted = !is_heard.swap(false, Relaxed) || is_stuck;
        let is_away = is_doubted && is_out_of_reach(&following.client, spec).await;
        if !is_away {
            missed.store(0, Relaxed);
        } else if missed.fetch_add(1, Relaxed) + 1 >= ROLL_CALLS {
            return;
        }
    }
    std::future::pending().await
}
