//! Which circuit a worker searches next. There is no queue and no master: each worker compares what
//! a few circuits have lately paid for a core-second, and moves when another pays clearly more.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::seq::IndexedRandom;
use regraft_circuit::Cost;
use regraft_store::Record;
use tokio::time::{sleep, timeout};

use super::Crew;
use super::outbox::Delivery;
use super::venue::{Setting, Venue};
use crate::protocol::{Answer, Ask, Grant, LeaseAsk, LeaseName};
use crate::service::ask_steward;
use crate::steward::{Rate, TRIES_PER_MS, race_tries};

/// Moving costs a worker its tile, so the other circuit must pay this many times more.
const INERTIA: f64 = 1.3;
/// How much a point of the mean cut is worth, against a point of the batch's total.
const MEAN_CUT_WEIGHT: f64 = 0.1;
/// A quote older than this says nothing about where to go.
const QUOTE_LIFE: Duration = Duration::from_secs(12);
/// The time that a worker is taken to spend on a circuit that it has just asked for.
const ARRIVAL_S: f64 = 0.3;
/// A circuit whose diffs have waited this long to be saved gets no more workers until they are.
const MAX_UNSAVED: Duration = Duration::from_secs(4);
/// How long to wait for a steward, before trying another circuit.
const LEASE_TIMEOUT: Duration = Duration::from_secs(15);
const IDLE: Duration = Duration::from_millis(50);

/// The lease that a worker is leaving.
pub(super) struct Held {
    pub venue: Arc<Venue>,
    pub lease: LeaseName,
    pub cost: Cost,
    /// What must be saved before another tile of the same circuit is worth having.
    pub published: Option<Delivery>,
}

/// A lease, and all that it takes to begin.
pub(super) struct Leased {
    pub venue: Arc<Venue>,
    pub setting: Setting,
    pub grant: Box<Grant>,
    /// What a race between openings may take, if this is the first lease and on the whole circuit.
    pub race_tries: Option<u64>,
    /// The tile's share of the time that the circuit's workers have left, up to all of one's.
    pub stay: Duration,
}

fn size(venue: &Arc<Venue>) -> f64 {
    venue.entry.cost.gates as f64 + 1.0
}

impl Crew {
    /// Tries until it has a lease, or no circuit is open. A worker that `is_idle` may get a standby.
    pub(super) async fn next_lease(
        self: &Arc<Self>,
        worker: u64,
        mut held: Option<Held>,
        is_idle: bool,
    ) -> Option<Leased> {
        if let Some(published) = held.as_mut().and_then(|held| held.published.take()) {
            let _late = timeout(MAX_UNSAVED, published).await;
        }
        let mut stranded = false;
        loop {
            let venues = self.venues();
            if !venues.iter().any(|venue| venue.is_open()) {
                return None;
            }
            let Some(venue) = self.choose(
                &venues,
                held.as_ref().filter(|_| !stranded).map(|held| &held.venue),
            ) else {
                sleep(IDLE).await;
                continue;
            };
            let held = held
                .as_ref()
                .filter(|held| Arc::ptr_eq(&held.venue, &venue));
            let leased = timeout(LEASE_TIMEOUT, self.lease(worker, &venue, held, is_idle))
                .await
                .ok()
                .flatten();
            venue.state.lock().arriving -= 1;
            if leased.as_ref().is_some_and(|it| !it.grant.is_standby()) {
                self.sample(&venues);
            } else {
                venue.shun();
            }
            if leased.is_some() {
                return leased;
            }
            // A worker whose own steward does not answer looks elsewhere, and otherwise waits for it.
            stranded |= held.is_some();
        }
    }

    /// Picks a circuit, and counts the worker as arriving there.
    fn choose(&self, venues: &[Arc<Venue>], current: Option<&Arc<Venue>>) -> Option<Arc<Venue>> {
        let is_current =
            |venue: &Arc<Venue>| current.is_some_and(|current| Arc::ptr_eq(current, venue));
        let usable: Vec<(&Arc<Venue>, Option<f64>)> = venues
            .iter()
            .filter_map(|venue| Some((venue, self.worth(venue, is_current(venue))?)))
            .collect();
        let chosen = if usable.iter().any(|(venue, _)| is_current(venue)) {
            let pull = |&(venue, worth): &(&Arc<Venue>, Option<f64>)| match is_current(venue) {
                true => worth.map_or(f64::MIN_POSITIVE, |worth| worth * INERTIA),
                false => worth.unwrap_or(0.0),
            };
            usable.iter().max_by(|a, b| pull(a).total_cmp(&pull(b)))
        } else {
            // Workers that start together must spread out, and size is all that they know.
            usable
                .choose_weighted(&mut rand::rng(), |(venue, _)| size(venue))
                .ok()
        };
        let (venue, _) = chosen?;
        venue.state.lock().arriving += 1;
        Some(Arc::clone(venue))
    }

    /// `None` if the circuit cannot be searched now; else what a second there is worth, if known.
    fn worth(&self, venue: &Venue, is_current: bool) -> Option<Option<f64>> {
        // A process always knows how the circuits that it extracts are doing, so each circuit has
        // workers that will notice if it has had no first pass.
        if self.is_home(venue) {
            venue.hear(self.stewards.quote(venue.entry.spec.id));
        }
        let state = venue.state.lock();
        let quote = state
            .quote
            .filter(|(_, at)| at.elapsed() < QUOTE_LIFE)
            .map(|(quote, _)| quote);
        let shunned = state
            .shunned_until
            .is_some_and(|until| Instant::now() < until);
        let clogged = state
            .unsaved
            .first()
            .is_some_and(|ticket| ticket.sent.elapsed() >= MAX_UNSAVED);
        let exhausted = quote.flatten().is_some_and(|quote| quote.exhausted);
        if (shunned && !is_current)
            || clogged
            || exhausted
            || !venue.is_open()
            || !self.has_outbox_room()
        {
            return None;
        }
        Some(quote.map(|quote| {
            let mut rate =
                quote.map_or_else(|| Rate::untouched(venue.entry.cost), |quote| quote.rate);
            rate.seconds += ARRIVAL_S * f64::from(state.arriving);
            let mean_gates = venue.job.gates as f64 / f64::from(venue.job.circuits);
            rate.per_second()
                * (1.0 + MEAN_CUT_WEIGHT * mean_gates / (venue.entry.cost.gates as f64 + 1.0))
        }))
    }

    fn is_home(&self, venue: &Venue) -> bool {
        venue.entry.spec.replicas.first() == Some(&self.node)
    }

    /// Asks, in the background, how one circuit drawn by size and one drawn evenly are doing.
    fn sample(&self, venues: &[Arc<Venue>]) {
        let mut rng = rand::rng();
        let drawn = [
            venues.choose_weighted(&mut rng, size).ok(),
            venues.choose(&mut rng),
        ];
        for venue in drawn
            .into_iter()
            .flatten()
            .filter(|venue| venues.len() > 1 && !self.is_home(venue))
        {
            let (client, venue) = (self.client.with_patience(QUOTE_LIFE), venue.clone());
            self.runtime.spawn(async move {
                if let Some(Answer::Quote(quote)) =
                    ask_steward(&client, &venue.entry.spec, &Ask::Quote).await
                {
                    venue.hear(quote);
                }
            });
        }
    }

    async fn lease(
        &self,
        worker: u64,
        venue: &Arc<Venue>,
        held: Option<&Held>,
        is_idle: bool,
    ) -> Option<Leased> {
        let setting = self.setting(venue).await;
        let setting = setting
            .inspect_err(|cause| self.report_fault(venue, &format!("{cause:#}")))
            .ok()?;
        let nodes = self.client.cluster().map_or(1, |cluster| {
            cluster
                .members()
                .iter()
                .filter(|member| member.search)
                .count()
        });
        let share = if venue.job.circuits == 1 {
            1.0
        } else {
            (size(venue) / venue.job.gates as f64).min(1.0)
        };
        let workers = share * (nodes * self.threads) as f64;
        let left_ms = venue.time_left().as_millis() as u64;
        let ask = Ask::Lease(LeaseAsk {
            worker,
            held: held.map(|held| (held.lease, held.cost)),
            // One process alone cannot be cut off.
            wants_standby: is_idle && self.client.cluster().is_some(),
            expected_workers: workers.round() as u32,
            left_ms,
            feed: self.client.cluster().map(|_| venue.state.lock().feed),
        });
        let mut grant = match ask_steward(&self.client, &venue.entry.spec, &ask).await? {
            Answer::Grant(grant) => grant,
            Answer::Quote(quote) => {
                venue.hear(quote);
                return None;
            }
            _ => return None,
        };
        venue.hear(Some(grant.quote));
        venue.state.lock().feed = grant.feed_end;
        // The feed holds only saved rewrites, which replicas have checked.
        for record in grant.feed.records.drain(..) {
            if let Record::Rewrite(rewrite) = record
                && !venue.state.lock().saved_rewrites.contains(&rewrite.id())
            {
                venue.holds([rewrite.id()]);
                setting.memory.learn(rewrite);
            }
        }
        // A steward that takes over numbers its leases anew.
        let is_first = grant.lease.number == 0 && grant.quote.cost == venue.entry.cost;
        // In a large batch a circuit has a worker for only a part of the time.
        let tries = workers.min(1.0) * left_ms as f64 * TRIES_PER_MS as f64;
        let gates = match &grant.tile {
            Some(tile) => tile.gates.ids.len() as i64,
            None => held.map_or(0, |held| held.cost.gates),
        };
        let part = gates as f64 / grant.quote.cost.gates.max(1) as f64;
        let stay_ms = ((workers * part).min(1.0) * left_ms as f64) as u64;
        Some(Leased {
            race_tries: (is_first && grant.whole).then(|| race_tries(tries as u64)),
            stay: Duration::from_millis(stay_ms),
            venue: venue.clone(),
            setting,
            grant,
        })
    }
}
