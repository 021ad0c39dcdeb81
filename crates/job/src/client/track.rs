//! Keeps one circuit's follower up with the store.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use regraft_circuit::Cost;
use regraft_node::{Client, GroupSpec};
use regraft_store::Stats;
use tokio::task::block_in_place;
use tokio::time::{sleep_until, timeout_at};

use super::Standing;
use crate::Follower;
use crate::protocol::{Answer, Ask, Quote, Tally};
use crate::service::{ask_node, ask_steward};

/// The first pause between looks, and every pause once search has ended.
const SHORTEST_POLL: Duration = Duration::from_millis(10);

/// How long a steward has to answer once search has ended.
const QUOTE_PATIENCE: Duration = Duration::from_millis(80);

/// One saved circuit, and the client's checked copy of it.
pub(super) struct Track<'a> {
    client: &'a Client,
    spec: &'a GroupSpec,
    follower: &'a mut Follower,
    standing: &'a Standing,
    /// What this circuit has added to the standing: two-qubit gates as last counted, and workers.
    shown: (i64, i64),
    /// When the last look began, if it left the follower with the best of a majority.
    fresh_from: Option<Instant>,
    /// What the steward's graph last cost. A selection for it is saved, or soon will be.
    promised: Option<Cost>,
    /// Whether nothing is left to try.
    pub exhausted: bool,
}

impl<'a> Track<'a> {
    pub fn new(
        client: &'a Client,
        spec: &'a GroupSpec,
        follower: &'a mut Follower,
        standing: &'a Standing,
    ) -> Self {
        let shown = (follower.cost().two_qubit, 0);
        Self {
            client,
            spec,
            follower,
            standing,
            shown,
            fresh_from: None,
            promised: None,
            exhausted: false,
        }
    }

    /// Reads the best selection, and checks the way to it. It may be dropped at any point.
    pub async fn look(&mut self) -> anyhow::Result<()> {
        let began = Instant::now();
        let best = self.client.read_best(self.spec, self.follower.best()).await;
        let mut next = self.follower.aim(best.rank);
        self.fresh_from.take_if(|_| next.is_some());
        while let Some(follow) = next {
            let page = self.client.follow(self.spec, follow).await?;
            next = block_in_place(|| self.follower.take(page))?;
            self.show_cost();
        }
        self.fresh_from = (!best.stale).then_some(began);
        Ok(())
    }

    /// Whether the follower holds the best that was saved by `moment`, and knows of none better.
    pub fn is_fresh(&self, moment: Instant) -> bool {
        let is_level = self
            .promised
            .is_none_or(|cost| self.follower.cost().two_qubit <= cost.two_qubit);
        is_level && self.fresh_from.is_some_and(|from| from >= moment)
    }

    /// Follows until the circuit is exhausted, or its search has ended and the result has settled.
    pub async fn follow(&mut self, search_end: Instant, longest_poll: Duration) {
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
            self.show_workers(quote.map_or(0, |quote| i64::from(quote.workers)));
            if let Err(cause) = self.look().await {
                tracing::debug!(group = %self.spec.id, "cannot follow: {cause:#}");
            }
            let level = quote
                .is_some_and(|quote| self.is_fresh(began) && self.follower.cost() <= quote.cost);
            self.exhausted = level && quote.is_some_and(|quote| quote.exhausted);
            let deserted = asked >= search_end
                && quote.is_some_and(|quote| quote.workers + quote.handovers == 0);
            if self.exhausted || (deserted && level) {
                return;
            }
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
        match ask_steward(self.client, self.spec, &Ask::Quote).await? {
            Answer::Quote(quote) => quote,
            _ => None,
        }
    }

    fn show_cost(&mut self) {
        let cost = self.follower.cost().two_qubit;
        self.standing
            .removed
            .fetch_add(std::mem::replace(&mut self.shown.0, cost) - cost, Relaxed);
    }

    fn show_workers(&mut self, workers: i64) {
        self.standing.workers.fetch_add(
            workers - std::mem::replace(&mut self.shown.1, workers),
            Relaxed,
        );
    }

    /// Takes in what a dropped look had already checked.
    pub fn finish(mut self) {
        if let Err(cause) = block_in_place(|| self.follower.move_up()) {
            tracing::warn!(group = %self.spec.id, "a selection was refused: {cause:#}");
        }
        self.show_cost();
        self.show_workers(0);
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
        Some(Answer::Tally(tally)) => Some(tally),
        _ => None,
    });
    (
        stats
            .max_by_key(|stats| (stats.saved, stats.proposed))
            .unwrap_or_default(),
        tallies.collect(),
    )
}
