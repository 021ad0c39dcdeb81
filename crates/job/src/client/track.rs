//! Keeps one circuit's follower up with the store.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::Context;
use futures_util::future::join_all;
use regraft_check::Checker;
use regraft_circuit::Cost;
use regraft_node::{Client, GroupSpec};
use regraft_store::{Follow, Stats};
use tokio::sync::{mpsc, oneshot};
use tokio::task::{JoinSet, block_in_place};
use tokio::time::{sleep_until, timeout_at};

use super::Standing;
use super::checkpoints::Checkpoints;
use super::desk::Desk;
use super::outcome::Subject;
use crate::follower::CheckedPage;
use crate::link::{StewardLink, ask_node};
use crate::protocol::{Answer, Ask, Call, Quote, Tally};

/// The first pause between looks, and every pause once search has ended.
const SHORTEST_POLL: Duration = Duration::from_millis(10);

/// How long a steward has to answer once search has ended.
const QUOTE_PATIENCE: Duration = Duration::from_millis(80);

/// How often a steward is asked who its workers are.
const ROLL_CALL: Duration = Duration::from_secs(1);

/// How many pages are fetched ahead of the one that the follower is taking.
const PAGES_AHEAD: usize = 2;

/// A page that has been fetched, and whose rewrites are being checked.
type Pending = oneshot::Receiver<anyhow::Result<CheckedPage>>;

/// Fetches pages from `first` on while `pages` has room, and starts the check of each.
async fn fetch_ahead(
    (client, spec): (Client, GroupSpec),
    checker: Arc<Checker>,
    first: Follow,
    pages: mpsc::Sender<Pending>,
) {
    let mut next = Some(first);
    while let Some(follow) = next
        && let Ok(room) = pages.reserve().await
    {
        let page = client.follow(&spec, follow).await;
        next = page.as_ref().ok().and_then(|page| page.next);
        let ((done, pending), checker) = (oneshot::channel(), checker.clone());
        rayon::spawn(move || {
            let check = || CheckedPage::new(&checker, page?);
            let _abandoned = done.send(check());
        });
        room.send(pending);
    }
}

/// One saved circuit, and the client's checked copy of it.
pub(super) struct Track<'a> {
    client: &'a Client,
    spec: &'a GroupSpec,
    subject: &'a mut Subject,
    standing: &'a Standing,
    desk: &'a Desk,
    steward: Arc<StewardLink>,
    /// The two-qubit gates that the standing last counted for this circuit.
    shown: i64,
    /// When the steward was last asked who its workers are, and that request.
    roll_call: (Option<Instant>, JoinSet<Option<Answer>>),
    /// When the last look began, if it left the follower with the best of a majority.
    fresh_from: Option<Instant>,
    /// What the steward's graph last cost. A selection for it is saved, or soon will be.
    promised: Option<Cost>,
    /// Whether nothing is left to try.
    pub exhausted: bool,
    /// Whether a steward has told of any search.
    pub is_searched: bool,
    /// What last went wrong in following.
    pub symptom: Option<String>,
    checkpoints: Option<Checkpoints>,
}

impl<'a> Track<'a> {
    pub fn new(
        client: &'a Client,
        spec: &'a GroupSpec,
        subject: &'a mut Subject,
        standing: &'a Standing,
        desk: &'a Desk,
    ) -> Self {
        let shown = subject.follower.cost().two_qubit;
        Self {
            client,
            spec,
            subject,
            standing,
            desk,
            steward: Arc::new(StewardLink::new(client, spec)),
            shown,
            roll_call: Default::default(),
            fresh_from: None,
            promised: None,
            exhausted: false,
            is_searched: false,
            symptom: None,
            checkpoints: None,
        }
    }

    /// Makes [`Track::follow`] write the best so far now and then.
    pub fn write_checkpoints(&mut self) {
        let cost = self.subject.follower.cost();
        self.checkpoints = Some(Checkpoints::new(
            &self.desk.checkpoints,
            cost,
            Instant::now(),
        ));
    }

    async fn checkpoint(&mut self, search_end: Instant) {
        let (subject, cost) = (&*self.subject, self.subject.follower.cost());
        let is_due = |due: &&mut Checkpoints| due.is_due(cost, Instant::now(), Some(search_end));
        if let Some(checkpoints) = self.checkpoints.as_mut().filter(is_due) {
            let _core = self.desk.core().await;
            if is_due(&checkpoints) {
                block_in_place(|| checkpoints.take(cost, || subject.checkpoint()));
            }
        }
    }

    /// Reads the best selection, and checks the way to it. It may be dropped at any point.
    pub async fn look(&mut self) -> anyhow::Result<()> {
        let began = Instant::now();
        let best = self
            .client
            .read_best(self.spec, self.subject.follower.best())
            .await?;
        if let Some(first) = self.subject.follower.aim(best.rank) {
            self.fresh_from = None;
            self.catch_up(first).await?;
        }
        self.fresh_from = (!best.stale).then_some(began);
        Ok(())
    }

    /// Takes every page from `first` on. Fetching, replaying steps and placing diffs overlap.
    async fn catch_up(&mut self, first: Follow) -> anyhow::Result<()> {
        let (sender, mut pages) = mpsc::channel(PAGES_AHEAD);
        let source = (self.client.clone(), self.spec.clone());
        let checker = self.subject.follower.ledger().checker().clone();
        // Dropping the set ends its task.
        let mut fetcher = JoinSet::new();
        fetcher.spawn(fetch_ahead(source, checker, first, sender));
        loop {
            let page = pages
                .recv()
                .await
                .context("the pages end too soon")?
                .await??;
            let core = self.desk.core().await;
            let next = block_in_place(|| self.subject.take(page))?;
            drop(core);
            self.show_cost();
            if next.is_none() {
                return Ok(());
            }
            // The next page may be ready already, and the caller's deadline must get its turn.
            tokio::task::yield_now().await;
        }
    }

    /// Whether the follower holds the best that was saved by `moment`, and knows of none better.
    pub fn is_fresh(&self, moment: Instant) -> bool {
        let is_level = self
            .promised
            .is_none_or(|cost| self.subject.follower.cost().two_qubit <= cost.two_qubit);
        is_level && self.fresh_from.is_some_and(|from| from >= moment)
    }

    /// Follows until the circuit is exhausted, or its search has ended and the result has settled.
    pub async fn follow(&mut self, search_end: Instant, longest_poll: Duration) {
        // No diff can come for a while, so a spare core builds the graph that they will change.
        if let Some(_core) = self.desk.spare_core() {
            block_in_place(|| self.subject.follower.chosen());
        }
        let mut poll = SHORTEST_POLL;
        loop {
            let asked = Instant::now();
            // A silent steward must not use up the time for the last read, which does not need it.
            let answer = timeout_at(search_end.max(asked + QUOTE_PATIENCE).into(), self.quote());
            let quote = answer.await.ok().flatten();
            // Once search has ended the steward needs a moment to catch up, and is given it.
            if asked < search_end || quote.is_none() {
                self.promised = quote.map(|quote| quote.cost);
            }
            let began = Instant::now();
            self.show_workers(quote.is_some_and(|quote| quote.workers > 0));
            self.is_searched |= quote.is_some_and(|quote| quote.is_searched);
            if let Err(cause) = self.look().await {
                tracing::debug!(group = %self.spec.id, "cannot follow: {cause:#}");
                self.symptom = Some(format!("{cause:#}"));
            } else if self.fresh_from.is_none() {
                self.symptom = Some("too few of its replicas answered".into());
            }
            let level = quote.is_some_and(|quote| {
                self.is_fresh(began) && self.subject.follower.cost() <= quote.cost
            });
            self.exhausted = level && quote.is_some_and(|quote| quote.exhausted);
            let deserted = asked >= search_end
                && quote.is_some_and(|quote| quote.workers + quote.handovers == 0);
            if self.exhausted || (deserted && level) {
                return;
            }
            self.checkpoint(search_end).await;
            let now = Instant::now();
            // A look that took long found a flood, and the next one will too.
            poll = if now - began > poll {
                SHORTEST_POLL
            } else {
                (poll + poll / 4).min(longest_poll)
            };
            let late = SHORTEST_POLL.max(longest_poll / 20);
            sleep_until(
                if now < search_end {
                    (now + poll).min(search_end)
                } else {
                    now + late
                }
                .into(),
            )
            .await;
        }
    }

    async fn quote(&self) -> Option<Quote> {
        match self.steward.ask(&Ask::Quote).await? {
            Answer::Quote(quote) => quote,
            _ => None,
        }
    }

    fn show_cost(&mut self) {
        let cost = self.subject.follower.cost().two_qubit;
        self.standing
            .removed
            .fetch_add(std::mem::replace(&mut self.shown, cost) - cost, Relaxed);
    }

    fn show_workers(&mut self, has_some: bool) {
        let (asked, answers) = &mut self.roll_call;
        if let Some(Ok(Some(Answer::Holders(workers)))) = answers.try_join_next() {
            self.standing.holders.lock().insert(self.spec.id, workers);
        }
        if !has_some {
            self.standing.holders.lock().remove(&self.spec.id);
        } else if answers.is_empty() && asked.is_none_or(|at| at.elapsed() >= ROLL_CALL) {
            let steward = self.steward.clone();
            answers.spawn(async move { steward.ask(&Ask::Call(Call::Holders)).await });
            *asked = Some(Instant::now());
        }
    }

    /// Takes in what a dropped look had already checked.
    pub fn finish(mut self) {
        if let Err(cause) = block_in_place(|| self.subject.follower.move_up()) {
            tracing::warn!(group = %self.spec.id, "a selection was refused: {cause:#}");
        }
        self.show_cost();
        self.show_workers(false);
    }
}

/// The counters of the replica that has seen most, and of every steward that answers in time.
pub(super) async fn counters(
    client: &Client,
    spec: &GroupSpec,
    patience: Duration,
) -> (Stats, Vec<Tally>) {
    let client = client.with_patience(patience);
    let stats = join_all(spec.replicas.iter().map(|node| client.status(node)));
    let tallies = join_all(
        spec.replicas
            .iter()
            .map(|node| ask_node(&client, node, spec.id, &Ask::Tally)),
    );
    let (statuses, tallies) = tokio::join!(stats, tallies);
    let groups = statuses
        .into_iter()
        .flatten()
        .flat_map(|status| status.groups);
    let stats = groups
        .filter(|group| group.id == spec.id)
        .map(|group| group.stats);
    let tallies = tallies.into_iter().filter_map(|answer| match answer {
        Ok(Answer::Tally(tally)) => Some(*tally),
        _ => None,
    });
    (
        stats
            .max_by_key(|stats| (stats.saved, stats.proposed))
            .unwrap_or_default(),
        tallies.collect(),
    )
}
