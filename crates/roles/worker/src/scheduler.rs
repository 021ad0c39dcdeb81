//! Gets a worker its next tile: [chooses](super::choice) a circuit, and asks its steward.

mod asks;
#[cfg(test)]
mod stuck;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rand::seq::{IndexedRandom, IteratorRandom};
use regraft_circuit::Cost;
use regraft_job::link::{Need, cluster_grace_ms};
use regraft_job::pace::{TRIES_PER_MS, first_turns, race_tries, turn_ms};
use regraft_job::protocol::{Answer, Ask, Call, Grant, LeaseAsk, Offer, Quote};
use regraft_node::Client;
use regraft_runtime::random::{random, rng};
use regraft_runtime::time::Instant;
use regraft_store::MAX_REPLICAS;
use tokio::time::{sleep, timeout};

pub(crate) use self::asks::Asks;
use crate::choice::{Prospect, choose};
use crate::circuit::{CircuitHandle, Setting};
use crate::extra_worker::{Purpose, is_among};
use crate::holding::{Holding, call};
use crate::outbox::Delivery;
use crate::pool::WorkerPool;
use crate::priorities::keep_priority;
use crate::shortlist::shortlist;

/// How long a worker waits for the diffs of a whole circuit to be saved, before it asks all the same.
const SAVING_PATIENCE: Duration = Duration::from_secs(4);
/// How long a request for a tile stays open, unless its answer is arriving.
const LEASE_TIMEOUT: Duration = Duration::from_secs(20);
/// How long a worker waits for a steward before it asks another as well, and then for each further one.
const STEWARD_PATIENCE: (Duration, Duration) = (Duration::from_secs(3), Duration::from_secs(1));
/// How long it waits for a circuit's setting, which is fetched on meanwhile.
const SETTING_PATIENCE: Duration = Duration::from_secs(1);
const FEED_PATIENCE: Duration = Duration::from_secs(10);
const IDLE: Duration = Duration::from_millis(50);
/// From so many workers on, a circuit of a cluster has a crowd.
const CROWD: f64 = 8.0;
/// Those of a crowd that share a core with a replica let the others take its first tiles, by coming
/// this much later. The store would starve their first pass.
const GIVING_WAY: Duration = Duration::from_millis(700);
/// How long one of a crowd waits for room before it looks elsewhere. A first pass is over sooner,
/// and every other circuit that it asked would cost new connections.
const LOYALTY: Duration = Duration::from_secs(10);
/// A process samples other circuits once in this time for each worker that a circuit has on average,
/// so that a steward's load does not grow with the cluster,
const SAMPLING_A_WORKER: Duration = Duration::from_millis(60);
/// and no more often than this.
const LEAST_SAMPLING: Duration = Duration::from_millis(300);
/// With less time for a circuit, long work in first turns would leave the last circuits of a batch with none.
const AMPLE_SHARE: Duration = Duration::from_secs(1);
/// Long work may take this many times its share. What is left then must be so many times what the others' first turns need.
const OVERRUN: u32 = 2;
const KEPT_BACK: u32 = 5;

/// A worker that wants a tile.
pub(crate) struct Asker {
    pub worker: u64,
    /// What it was started for, if it is an extra worker.
    pub only: Option<Purpose>,
    /// The [priority](crate::priorities) that it serves first, if there are several.
    pub priority: Option<i32>,
    /// See [`LeaseAsk::core_share`].
    pub core_share: Option<f32>,
    /// Whether one steward can be stuck while others are not. In one process they share their threads.
    pub has_peers: bool,
    /// Whether long answers are arriving at its node.
    pub is_downloading: fn(&Client) -> bool,
    pub asks: Arc<tokio::sync::Mutex<Asks>>,
}

/// What a worker has while it asks for a tile.
pub(crate) enum Standpoint {
    Idle,
    /// A standby of this circuit.
    Waiting(Arc<CircuitHandle>),
    Holding(Held),
}

/// The lease that a worker is leaving.
pub(crate) struct Held {
    pub holding: Arc<Holding>,
    pub cost: Cost,
    /// What must be saved before another tile of the same circuit is worth having.
    pub published: Option<Delivery>,
}

/// A grant, and all that it takes to act on it.
pub(crate) struct Leased {
    pub circuit: Arc<CircuitHandle>,
    pub setting: Setting,
    pub grant: Grant,
    pub quote: Quote,
    pub is_frugal: bool,
    /// What a race between openings may take, if the circuit is new.
    pub race_tries: u64,
    /// The tile's share of the time that the circuit's workers have left, up to all of one's.
    pub stay: Duration,
    /// See [`is_brief_turn`].
    pub is_brief: bool,
}

/// Whether `grant` is a first turn that must leave routing and treks for later: others of the job may
/// have had no turn, and `circuit` has a small `share` of the time left, or so many `workers` might not get to them.
fn is_brief_turn(
    grant: &Grant,
    (share, workers): (Duration, usize),
    circuit: &Arc<CircuitHandle>,
    all: &[Arc<CircuitHandle>],
) -> bool {
    let waits = |it: &&Arc<CircuitHandle>| {
        Arc::ptr_eq(&it.job, &circuit.job)
            && !Arc::ptr_eq(it, circuit)
            && !it.is_touched()
            && it.is_open()
    };
    let mut turns = (all.iter().filter(waits)).map(|it| first_turns(1, it.size() as u64));
    let spare = circuit.time_left().saturating_sub(OVERRUN * share);
    let mut needed = Duration::ZERO;
    matches!(grant, Grant::New { terms, .. } if terms.is_fresh)
        && turns.any(|turn| {
            needed += turn / workers.max(1) as u32;
            share < AMPLE_SHARE || spare < KEPT_BACK * needed
        })
}

/// Returns soon after `circuit` has closed.
async fn closing(circuit: &CircuitHandle) {
    loop {
        sleep(SETTING_PATIENCE).await;
        if !circuit.is_open() {
            return;
        }
    }
}

impl WorkerPool {
    /// Tries until it has a grant other than [`Grant::Wait`], or no circuit is left.
    pub(crate) async fn next_lease(
        self: &Arc<Self>,
        asker: Asker,
        from: Standpoint,
    ) -> Option<Leased> {
        let mut asks = asker.asks.lock().await;
        if let Some(first_pass) = asks.renew() {
            return Some(first_pass);
        }
        let (is_idle, began) = (matches!(from, Standpoint::Idle), Instant::now());
        let (mut held, mut home) = match from {
            Standpoint::Idle => (None, None),
            Standpoint::Waiting(circuit) => (None, Some(circuit)),
            Standpoint::Holding(held) => (Some(held), None),
        };
        let own = (held.as_ref().map(|it| it.holding.circuit.clone())).or_else(|| home.clone());
        // Between two rounds of one job, a crowd's standbys would be of no use a moment later.
        let lacks_work = |asked: &CircuitHandle| {
            (own.as_ref()).is_none_or(|own| !own.is_live() && !Arc::ptr_eq(&own.job, &asked.job))
        };
        let mut published = held.as_mut().and_then(|held| held.published.take());
        let (worker, mut refusals) = (asker.worker, 0);
        loop {
            let mut circuits = self.circuits();
            if let Some(purpose) = &asker.only {
                let jobs = self.jobs_of_extra_worker(purpose, &circuits);
                Arc::make_mut(&mut circuits).retain(|it| is_among(&it.job, &jobs));
            } else if let Some(priority) = asker.priority {
                keep_priority(&mut circuits, priority, worker);
                home.take_if(|home| !circuits.iter().any(|it| Arc::ptr_eq(it, home)));
            }
            // A worker that has a tile keeps it between two rounds, in case the next does not come.
            let is_left = |it: &Arc<CircuitHandle>| it.is_open() || (!is_idle && it.is_live());
            if !circuits.iter().any(is_left) {
                return None;
            }
            held.take_if(|held| !held.holding.circuit.is_open());
            let current = held.as_ref().map(|held| &held.holding.circuit);
            let circuits = shortlist(&circuits, current);
            home.take_if(|home| {
                began.elapsed() > LOYALTY || asks.has(home) || !self.is_worth_a_wait(worker, home)
            });
            let pick = || {
                (asks.others(&circuits).iter())
                    .find_map(|others| self.pick(worker, others, current, refusals))
            };
            let mut patience = IDLE;
            let is_downloading = (asker.is_downloading)(&self.client);
            // A worker that has a tile searches on, and leaves the link to the first passes of others.
            let gives_way = is_downloading
                && held.is_some()
                && circuits.iter().any(|it| it.is_first_pass_arriving());
            let may_ask = !gives_way && !asks.may_be_on_the_way(is_downloading);
            let choice = may_ask.then(|| home.clone().map(|it| (it, true)).or_else(pick));
            if let Some((circuit, would_wait)) = choice.flatten() {
                let is_staying = current.is_some_and(|it| Arc::ptr_eq(it, &circuit));
                if let Some(published) = published.take_if(|_| is_staying) {
                    let _late = timeout(SAVING_PATIENCE, published).await;
                    continue;
                }
                let held = held.as_ref().filter(|_| is_staying);
                let ask = LeaseAsk {
                    worker,
                    held: held.map(|held| (held.holding.name, held.cost)),
                    // One process alone cannot be cut off.
                    wants_standby: lacks_work(&circuit) && asker.has_peers,
                    would_wait,
                    core_share: asker.core_share,
                    ..LeaseAsk::default()
                };
                patience = match asker.has_peers {
                    true => self.patience(&circuit, &ask, asks.are_waited_for()),
                    false => Duration::MAX,
                };
                circuit.note_arrival();
                let holding = held.map(|held| held.holding.clone());
                let answer = self.clone().ask(circuit.clone(), ask, holding);
                asks.add(circuit, self.runtime.spawn(answer));
            }
            match timeout(patience, asks.next()).await {
                Ok(Some(leased)) => {
                    self.sample(&circuits, &leased.circuit);
                    if asker.has_peers {
                        self.keep_reserve();
                    }
                    return Some(leased);
                }
                Ok(None) => refusals += 1,
                Err(_) => {}
            }
        }
    }

    /// How many workers `circuit` has, or is about to.
    fn crowd(&self, circuit: &CircuitHandle) -> usize {
        (circuit.crowd()).max(self.share_of_workers(circuit) as usize)
    }

    /// How long `ask` is waited for before another is made, if it `is_further` to one that is overdue.
    fn patience(&self, circuit: &CircuitHandle, ask: &LeaseAsk, is_further: bool) -> Duration {
        let grace = Duration::from_millis(cluster_grace_ms(&self.client));
        let is_held = ask.would_wait && !ask.wants_standby;
        let hold = Duration::from_millis(u64::from(is_held) * turn_ms(self.crowd(circuit)));
        hold + match is_further {
            true => STEWARD_PATIENCE.1,
            false => STEWARD_PATIENCE.0.max(grace),
        }
    }

    /// Makes one request, whose arrival has been noted.
    async fn ask(
        self: Arc<Self>,
        circuit: Arc<CircuitHandle>,
        ask: LeaseAsk,
        holding: Option<Arc<Holding>>,
    ) -> Option<Leased> {
        let began = Instant::now();
        let leased = tokio::select! {
            biased;
            leased = circuit.link.within(LEASE_TIMEOUT, self.lease(&circuit, ask, holding)) => leased.flatten(),
            () = closing(&circuit) => None,
        };
        let is_new = matches!(
            leased,
            Some(Leased {
                grant: Grant::New { .. },
                ..
            })
        );
        if is_new && began.elapsed() >= STEWARD_PATIENCE.0 {
            circuit.note_late_tile();
        }
        tracing::trace!(circuit = circuit.name, is_new, "asked");
        circuit.note_outcome(leased.as_ref().map(|leased| &leased.grant));
        leased
    }

    /// Whether `circuit` has a crowd, and no more than its share.
    fn is_worth_a_wait(&self, worker: u64, circuit: &CircuitHandle) -> bool {
        let share = self.share_of_workers(circuit);
        self.client.has_cluster()
            && share >= CROWD
            && circuit.crowd() as f64 <= 1.5 * share
            && circuit.prospect(worker, false).is_some()
    }

    fn pick(
        &self,
        worker: u64,
        circuits: &[Arc<CircuitHandle>],
        current: Option<&Arc<CircuitHandle>>,
        refusals: u32,
    ) -> Option<(Arc<CircuitHandle>, bool)> {
        let prospect = |circuit: &Arc<CircuitHandle>| {
            // A process always knows how the circuits that it extracts are doing, so each circuit
            // has workers that will notice if it has had no first pass.
            let is_stored = circuit.is_stored_on(&self.node);
            if let Some(quote) = is_stored
                .then(|| self.stewards.quote(circuit.group))
                .flatten()
            {
                circuit.hear(quote);
            }
            Some(Prospect {
                is_sibling: current.is_some_and(|it| it.is_sibling_of(circuit))
                    && circuit.has_holders(),
                ..circuit.prospect(worker, current.is_some_and(|it| Arc::ptr_eq(it, circuit)))?
            })
        };
        let (usable, prospects): (Vec<_>, Vec<Prospect>) = circuits
            .iter()
            .filter_map(|circuit| Some((circuit, prospect(circuit)?)))
            .unzip();
        let is_crowd = current.is_none() && refusals == 0 && self.all_workers() >= 2 * usable.len();
        let lot = (is_crowd && self.client.has_cluster())
            .then(|| self.even_lot())
            .flatten();
        let (at, would_wait) = choose(&prospects, refusals, lot.unwrap_or_else(random))?;
        Some((usable[at].clone(), would_wait))
    }

    /// A lot from this node's own stretches of them, so that a crowd spreads more evenly than by
    /// chance. They lie far apart, or a region would lose all its workers with one node.
    fn even_lot(&self) -> Option<f64> {
        let number = self.lots.fetch_add(1, Relaxed).checked_rem(self.threads)?;
        let (place, threads) = self.place_of(number)?;
        Some((place as f64 + random::<f64>()) / threads as f64)
    }

    /// Asks, in the background, how one circuit drawn by size and one drawn evenly are doing, and
    /// what has been found in another region of the same input as `own`.
    fn sample(&self, circuits: &[Arc<CircuitHandle>], own: &Arc<CircuitHandle>) {
        let mean_crowd = (self.all_workers() / circuits.len().max(1)) as u32;
        let mut sampled = self.sampled.lock();
        if sampled.elapsed()
            < LEAST_SAMPLING.max(SAMPLING_A_WORKER * mean_crowd) / self.threads as u32
        {
            return;
        }
        *sampled = Instant::now();
        let rng = &mut rng();
        // Each new peer costs a connection, so one region stands for all of its input.
        let is_sibling = |it: &&Arc<CircuitHandle>| it.is_sibling_of(own);
        let sibling = circuits.iter().filter(is_sibling).choose(rng);
        let drawn = [
            circuits.choose_weighted(rng, |it| it.size()).ok(),
            circuits.choose(rng),
        ];
        let others = drawn.into_iter().flatten().filter(|it| !is_sibling(it));
        let is_unknown = |it: &&Arc<CircuitHandle>| {
            !Arc::ptr_eq(it, own) && self.stewards.quote(it.group).is_none()
        };
        for circuit in others.chain(sibling).filter(is_unknown) {
            self.ask_quote(circuit.clone());
        }
        let sibling = sibling.filter(|_| self.client.has_cluster());
        if let Some((sibling, setting)) = sibling.cloned().zip(own.setting.get().cloned()) {
            self.runtime.spawn(timeout(FEED_PATIENCE, async move {
                let ask = Ask::Call(Call::Feed(sibling.feed_cursor()));
                if let Some(Answer::Feed(page)) = sibling.link.ask(&ask).await {
                    sibling.learn(page, &setting);
                }
            }));
        }
    }

    fn ask_quote(&self, circuit: Arc<CircuitHandle>) {
        self.runtime.spawn(async move { circuit.ask_quote().await });
    }

    fn all_workers(&self) -> usize {
        (self.news.borrow().postings.threads as usize).max(self.threads)
    }

    /// How many workers a circuit would have if they were shared out by size.
    fn share_of_workers(&self, circuit: &CircuitHandle) -> f64 {
        circuit.share * self.all_workers() as f64
    }

    /// Whether a replica of an open circuit may take this worker's core, and most workers have none.
    /// That is known only if this node has heard of most of a job's gates.
    fn shares_core_with_store(&self) -> bool {
        let circuits = self.circuits();
        self.threads <= 2
            && 2 * MAX_REPLICAS * circuits.len() * self.threads <= self.all_workers()
            && circuits.iter().map(|it| it.share).sum::<f64>() > 0.5
            && circuits.iter().any(|it| it.is_stored_on(&self.node))
    }

    /// The setting of `circuit`, if it comes soon. A group that is out of reach must not keep a worker
    /// from the others.
    async fn prompt_setting(self: &Arc<Self>, circuit: &Arc<CircuitHandle>) -> Option<Setting> {
        let (pool, wanted) = (self.clone(), circuit.clone());
        let mut fetching = self.runtime.spawn(async move {
            let setting = timeout(LEASE_TIMEOUT, pool.setting(&wanted)).await.ok()?;
            let is_fault = |cause: &&anyhow::Error| !cause.is::<regraft_node::Error>();
            if let Some(cause) = setting.as_ref().err().filter(is_fault) {
                pool.report_fault(&wanted, &format!("{cause:#}"));
            }
            setting.ok()
        });
        let patience = SETTING_PATIENCE + Duration::from_millis(cluster_grace_ms(&self.client));
        match timeout(patience, &mut fetching).await {
            Ok(setting) => setting.ok()?,
            // Only the rewrites to start from are late, if it has a setting.
            Err(_) => circuit.setting.get().cloned().or_else(|| {
                circuit.await_setting(fetching.abort_handle());
                None
            }),
        }
    }

    async fn lease(
        self: &Arc<Self>,
        circuit: &Arc<CircuitHandle>,
        ask: LeaseAsk,
        holding: Option<Arc<Holding>>,
    ) -> Option<Leased> {
        let workers = self.share_of_workers(circuit);
        if workers >= CROWD && circuit.setting.get().is_none() {
            // This opens the way to the steward while another replica sends the setting.
            self.ask_quote(circuit.clone());
            if circuit.experience.is_none() && self.shares_core_with_store() {
                sleep(GIVING_WAY).await;
            }
        }
        let setting = self.prompt_setting(circuit).await?;
        let left_ms = circuit.time_left().as_millis() as u64;
        let (crowd, held) = (self.crowd(circuit), ask.held);
        let hold_ms = if ask.would_wait { turn_ms(crowd) } else { 0 };
        let ask = LeaseAsk {
            has_unsaved: !circuit.is_clear(ask.worker),
            last_steward: circuit.last_steward(),
            expected_workers: workers.round() as u32,
            experience: circuit.experience.clone(),
            max_gates: self.max_gates(circuit),
            left_ms,
            job_ms: circuit.job.end_ms.load(Relaxed),
            feed: self.client.has_cluster().then(|| circuit.feed_cursor()),
            ..ask
        };
        let holdings = holding.as_slice();
        let need = Need::Work { hold_ms, crowd };
        let Answer::Offer(offer) = call(circuit, holdings, Call::Lease(ask.into()), need).await?
        else {
            return None;
        };
        let Offer {
            grant,
            is_frugal,
            feed,
            quote,
        } = *offer;
        circuit.hear(Some(quote));
        feed.into_iter()
            .for_each(|page| circuit.learn(page, &setting));
        let gates = match &grant {
            Grant::New { tile, .. } => tile.gates.ids.len() as i64,
            _ => held.map_or(0, |(_, cost)| cost.gates),
        };
        // In a large batch a circuit has a worker for only a part of the time.
        let share_of_time = |part: f64| ((workers * part).min(1.0) * left_ms as f64) as u64;
        let share = Duration::from_millis(share_of_time(1.0));
        Some(Leased {
            is_brief: workers < 1.0
                && is_brief_turn(
                    &grant,
                    (share, self.all_workers()),
                    circuit,
                    &self.circuits(),
                ),
            race_tries: race_tries(share_of_time(1.0).saturating_mul(TRIES_PER_MS)),
            stay: Duration::from_millis(share_of_time(
                gates as f64 / quote.cost.gates.max(1) as f64,
            )),
            circuit: circuit.clone(),
            setting,
            grant,
            quote,
            is_frugal,
        })
    }
}

#[cfg(test)]
mod tests {
    use regraft_job::protocol::LeaseTerms;
    use regraft_node::Host;
    use regraft_runtime::task::spawn;

    use super::*;
    use crate::fixture::Fixture;

    #[tokio::test]
    async fn a_first_turn_is_brief_only_while_time_is_short_and_another_circuit_has_had_none() {
        let fixture = Fixture::new(&Host::in_process(), 0);
        let all = ["a", "b"].map(|name| fixture.circuit(name));
        let is_brief = |is_fresh, share| {
            let grant = Grant::New {
                lease: Default::default(),
                tile: Default::default(),
                terms: LeaseTerms {
                    is_fresh,
                    ..LeaseTerms::default()
                },
                effort: Default::default(),
            };
            is_brief_turn(&grant, (share, 1), &all[0], &all)
        };
        assert!(is_brief(true, AMPLE_SHARE / 2));
        assert!(!is_brief(true, AMPLE_SHARE) && !is_brief(false, AMPLE_SHARE / 2));
        let hour = Duration::from_secs(3_600);
        assert!(!is_brief(true, hour / 3));
        assert!(
            is_brief(true, hour / 2),
            "an overrun would leave the other nothing"
        );
        all[1].hear(Some(Quote {
            is_searched: true,
            ..Quote::default()
        }));
        assert!(!is_brief(true, AMPLE_SHARE / 2));
    }

    #[tokio::test]
    async fn a_circuit_whose_setting_does_not_come_is_left_for_others() {
        let fixture = Fixture::new(&Host::in_process(), 0);
        let (pool, circuit) = (&fixture.pool, fixture.circuit("a"));
        let fetching = circuit.clone();
        spawn(async move { _ = fetching.setting.get_or_init(std::future::pending).await });
        assert!(circuit.prospect(0, false).is_some());

        let lease = pool.lease(&circuit, LeaseAsk::default(), None);
        assert!(timeout(LEASE_TIMEOUT, lease).await.unwrap().is_none());
        assert!(circuit.prospect(0, false).is_none());
    }
}

#[cfg(test)]
mod crowds;
