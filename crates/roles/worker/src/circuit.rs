//! What the workers of one process know about one circuit.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use regraft_check::Checker;
use regraft_circuit::{Cost, Coupling};
use regraft_control::{CircuitId, Opening};
use regraft_diff::RewriteId;
use regraft_job::link::{Need, StewardLink};
use regraft_job::pace::turn_ms;
use regraft_job::protocol::{Answer, Ask, Experience, FeedCursor, FeedPage, Grant, Quote};
use regraft_node::{Client, GroupSpec, NodeName};
use regraft_runtime::collections::HashSet;
use regraft_runtime::random::random_range;
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::AbortHandle;
use regraft_runtime::time::Instant;
use regraft_search::Memory;
use regraft_steward::untouched_rate;
use regraft_store::{GroupId, Record, Wire};
use tokio::sync::OnceCell;
use tokio::time::timeout;

use crate::choice::Prospect;
use crate::job::OpenJob;
use crate::search_period::SearchPeriod;

/// When this many rewrites are known to be saved, they are forgotten, and sent again if needed.
const MAX_SAVED_REWRITES: usize = 50_000;
/// How much a point of the mean cut is worth, against a point of the batch's total.
const MEAN_CUT_WEIGHT: f64 = 0.1;
const QUOTE_PATIENCE: Duration = Duration::from_secs(10);
/// A quote older than this says nothing about where to go.
const QUOTE_LIFE: Duration = Duration::from_secs(12);
/// The time that a worker is taken to spend on a circuit that it has just asked for.
const ARRIVAL_S: f64 = 0.3;
/// For how long a process's other workers leave a first pass that came late to the one that has it.
const LATE_TILE_LIFE: Duration = Duration::from_secs(5);
/// A worker with so many unsaved harvests of a circuit takes no more of its tiles. That bounds its
/// memory while the circuit's replicas are away.
const MAX_UNSAVED: usize = 4;

/// What it takes to search a circuit's tiles.
#[derive(Clone)]
pub(crate) struct Setting {
    pub checker: Arc<Checker>,
    pub memory: Arc<Memory>,
    pub coupling: Option<Arc<Coupling>>,
}

/// A circuit that may be searched.
pub(crate) struct CircuitHandle {
    pub job: Arc<OpenJob>,
    /// The input that it is a region of.
    circuit: CircuitId,
    pub group: GroupId,
    pub name: String,
    /// That of its root.
    pub cost: Cost,
    spec: Mutex<GroupSpec>,
    /// This node's place among its [wardens](crate::wards), if it is one.
    pub warden: Mutex<Option<u8>>,
    pub link: StewardLink,
    /// Stands in for a slow link, which one process lacks.
    #[cfg(test)]
    pub is_slow: std::sync::atomic::AtomicBool,
    /// Its part of the job's gates.
    pub share: f64,
    /// What a gate removed here counts for.
    weight: f64,
    /// What search has learnt about its gates in another group.
    pub experience: Option<Experience>,
    search_period: Mutex<SearchPeriod>,
    pub setting: OnceCell<Setting>,
    /// When this process heard of it, and when it last asked whether it has been searched.
    pub opened: Instant,
    pub asked_after: Mutex<Option<Instant>>,
    /// Whether that question awaits its answer.
    pub is_asked_after: AtomicBool,
    is_touched: AtomicBool,
    is_searched: AtomicBool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// What its steward last said, and when. An inner `None` means that nobody has searched it.
    quote: Option<(Option<Quote>, Instant)>,
    /// The steward that last granted something.
    steward: Option<u64>,
    /// How many of this process's workers are asking for a tile.
    arriving: u32,
    /// It had no room, which holds until then.
    full_until: Option<Instant>,
    /// No steward answered, so nobody asks until then.
    silent_until: Option<Instant>,
    /// A tile has come late, and its worker has until then to report.
    late_until: Option<Instant>,
    /// Its setting is slow to come, so nobody asks until this task has ended.
    fetching: Option<AbortHandle>,
    /// The worker of each harvest that is not saved yet.
    unsaved: Vec<u64>,
    feed: FeedCursor,
    saved_rewrites: HashSet<RewriteId>,
}

impl CircuitHandle {
    pub fn new(client: &Client, job: Arc<OpenJob>, opening: &Opening) -> Self {
        let (Opening { region, terms, .. }, spec) = (opening, client.learn(&opening.seating));
        let size = region.cost.gates.max(0) as f64 + 1.0;
        let mean_gates = opening.job_gates as f64 / f64::from(opening.job_circuits.max(1));
        if region.has_rewrites {
            job.rewrite_holders
                .lock()
                .push((spec.clone(), Arc::default()));
        }
        let (until_ms, end_ms) = (job.time_at(terms.until_ms), job.time_at(terms.end_ms));
        job.end_ms.fetch_max(end_ms, Relaxed);
        Self {
            job,
            circuit: opening.circuit,
            group: region.group,
            name: opening.seating.name.clone(),
            cost: region.cost,
            link: StewardLink::new(client, &spec),
            spec: Mutex::new(spec),
            warden: Mutex::default(),
            #[cfg(test)]
            is_slow: false.into(),
            // A job's gates are guessed from the sizes of its files.
            share: match opening.job_circuits <= 1 && !opening.has_siblings {
                true => 1.0,
                false => (size / opening.job_gates as f64).min(1.0),
            },
            weight: match opening.has_siblings {
                true => 1.0,
                false => 1.0 + MEAN_CUT_WEIGHT * mean_gates / size,
            },
            experience: Experience::from_bytes(&terms.experience).ok(),
            search_period: Mutex::new(SearchPeriod::new(until_ms, terms.pause_ms, end_ms)),
            setting: OnceCell::new(),
            opened: Instant::now(),
            asked_after: Mutex::default(),
            is_asked_after: AtomicBool::new(false),
            is_touched: AtomicBool::new(false),
            is_searched: AtomicBool::new(false),
            state: Mutex::default(),
        }
    }

    pub fn size(&self) -> f64 {
        self.cost.gates.max(0) as f64 + 1.0
    }

    /// Takes a later word on its seats and its end.
    pub fn renew(&self, client: &Client, opening: &Opening) {
        *self.spec.lock() = client.learn(&opening.seating);
        self.retime(opening.terms.until_ms, opening.terms.end_ms);
    }

    /// Its group, as it was last posted.
    pub fn spec(&self) -> GroupSpec {
        self.spec.lock().clone()
    }

    pub fn is_stored_on(&self, node: &NodeName) -> bool {
        self.spec.lock().replicas.contains(node)
    }

    /// Whether they are two regions of one input.
    pub fn is_sibling_of(&self, other: &Self) -> bool {
        self.circuit == other.circuit && self.group != other.group
    }

    /// How long it stays open for leases.
    pub fn time_left(&self) -> Duration {
        Duration::from_millis(self.search_period.lock().open_ms(self.job.now_ms()))
    }

    /// How long it may still be searched, if no next round comes.
    pub fn life_left(&self) -> Duration {
        let last_ms = self.search_period.lock().last_ms();
        Duration::from_millis(last_ms.saturating_sub(self.job.now_ms()))
    }

    /// Whether it is open, or waits for a next round.
    pub fn is_live(&self) -> bool {
        !self.job.closed.load(Relaxed) && !self.life_left().is_zero()
    }

    /// Takes the ends of its round and of its search, in the cluster's time.
    pub fn retime(&self, until_ms: u64, end_ms: u64) {
        let (until_ms, end_ms) = (self.job.time_at(until_ms), self.job.time_at(end_ms));
        self.job.end_ms.fetch_max(end_ms, Relaxed);
        self.search_period.lock().retime(until_ms, end_ms);
    }

    /// Ends its search now.
    pub fn end(&self) {
        self.search_period.lock().end(self.job.now_ms());
    }

    pub fn is_open(&self) -> bool {
        !self.job.closed.load(Relaxed) && !self.time_left().is_zero()
    }

    /// Whether it is too late for a diff to reach any result.
    pub fn is_over(&self, grace: Duration) -> bool {
        let last_ms =
            (self.search_period.lock().last_ms()).saturating_add(grace.as_millis() as u64);
        self.job.now_ms() > last_ms || self.job.closed.load(Relaxed)
    }

    /// Asks the steward how the circuit is doing, and tells whether it answered.
    ///
    /// That counts as work, so a steward that does not answer is replaced. Workers go only where they
    /// have heard a quote, so nobody else would miss one that has no workers.
    pub async fn ask_quote(&self) -> bool {
        let (hold_ms, crowd) = (0, self.crowd());
        let answer = self
            .link
            .ask_for(&Ask::Quote, Need::Work { hold_ms, crowd });
        let Ok(Some(Answer::Quote(quote))) = timeout(QUOTE_PATIENCE, answer).await else {
            return false;
        };
        self.hear(quote);
        true
    }

    pub fn hear(&self, quote: Option<Quote>) {
        let mut state = self.state.lock();
        (self.is_searched).fetch_or(quote.is_some_and(|it| it.is_searched), Relaxed);
        let is_leased = quote.is_some_and(|it| it.rate.seconds > 0.0);
        (self.is_touched).store(is_leased || self.is_searched(), Relaxed);
        state.quote = Some((quote, Instant::now()));
    }

    /// Whether it is known to have been searched, or to have a lease. That may yet come to nothing.
    pub fn is_touched(&self) -> bool {
        self.is_touched.load(Relaxed)
    }

    /// Whether some search of it is known to have been reported.
    pub fn is_searched(&self) -> bool {
        self.is_searched.load(Relaxed)
    }

    /// How many workers were here when the steward was last heard, and at least one.
    pub fn crowd(&self) -> usize {
        let quote = self.state.lock().quote.and_then(|(quote, _)| quote);
        quote.map_or(1, |quote| quote.crowd.max(1) as usize)
    }

    /// Whether some worker held a lease when the steward was last heard.
    pub fn has_holders(&self) -> bool {
        let quote = self.state.lock().quote.and_then(|(quote, _)| quote);
        quote.is_some_and(|quote| quote.workers > 0)
    }

    pub fn last_steward(&self) -> Option<u64> {
        self.state.lock().steward
    }

    /// How the circuit looks to `worker`, unless it cannot be searched now.
    pub fn prospect(&self, worker: u64, is_current: bool) -> Option<Prospect> {
        let (state, now) = (self.state.lock(), Instant::now());
        let quote = state
            .quote
            .filter(|&(_, at)| now < at + QUOTE_LIFE)
            .map(|(quote, _)| quote);
        let unsaved = state
            .unsaved
            .iter()
            .filter(|&&other| other == worker)
            .count();
        let is_barred = quote.flatten().is_some_and(|quote| quote.exhausted)
            || state.silent_until > Some(now)
            || state.fetching.as_ref().is_some_and(|it| !it.is_finished())
            // Its first pass is here or on its way, though on a slow link its lease may have lapsed.
            || (!is_current && self.is_first_pass_arriving())
            || (!is_current && !self.is_searched() && state.late_until > Some(now))
            || unsaved >= MAX_UNSAVED;
        let rate = quote.map(|quote| quote.map_or_else(|| untouched_rate(self.cost), |it| it.rate));
        let rate = rate.map(|mut rate| {
            rate.seconds += ARRIVAL_S * f64::from(state.arriving);
            rate
        });
        (!is_barred && self.is_open()).then(|| Prospect {
            gates: self.size(),
            worth: rate.map(|rate| self.weight * rate.per_second()),
            is_untouched: rate.is_some_and(|rate| rate.seconds == 0.0),
            is_full: state.full_until > Some(now),
            is_current,
            is_sibling: false,
        })
    }

    /// Notes that a worker is asking for a tile. [`CircuitHandle::note_outcome`] must follow.
    pub fn note_arrival(&self) {
        self.state.lock().arriving += 1;
    }

    /// Whether one of this process's workers is asking for a tile.
    pub fn has_arrivals(&self) -> bool {
        self.state.lock().arriving > 0
    }

    /// Whether a part of a first tile has reached this process, and the rest is on its way.
    pub fn is_first_pass_arriving(&self) -> bool {
        !self.is_searched() && self.is_answering()
    }

    /// Whether a long answer of its steward is arriving.
    pub fn is_answering(&self) -> bool {
        #[cfg(test)]
        if self.is_slow.load(std::sync::atomic::Ordering::Relaxed) {
            return true;
        }
        self.link.is_answering()
    }

    /// Notes that one of this process's workers has a tile whose lease may have lapsed on the way.
    pub fn note_late_tile(&self) {
        self.state.lock().late_until = Some(Instant::now() + LATE_TILE_LIFE);
    }

    /// Keeps workers away until `fetching` has ended.
    pub fn await_setting(&self, fetching: AbortHandle) {
        self.state.lock().fetching = Some(fetching);
    }

    /// Takes what the worker got, if any steward answered.
    pub fn note_outcome(&self, grant: Option<&Grant>) {
        let turn = Duration::from_millis(turn_ms(self.crowd()));
        let (mut state, now) = (self.state.lock(), Instant::now());
        state.arriving -= 1;
        match grant {
            None => {
                return state.silent_until = Some(now + turn.mul_f64(random_range(0.1..0.5)));
            }
            Some(Grant::Wait | Grant::Standby { .. } | Grant::Recall) => {
                state.full_until = Some(now + turn)
            }
            Some(Grant::New { .. } | Grant::Extend { .. }) => {}
        }
        state.steward = state.quote.and_then(|(quote, _)| Some(quote?.steward));
    }

    /// Notes a harvest of `worker` that is on its way, until [`CircuitHandle::note_saved`].
    pub fn note_unsaved(&self, worker: u64) {
        self.state.lock().unsaved.push(worker);
    }

    pub fn note_saved(&self, worker: u64) {
        let unsaved = &mut self.state.lock().unsaved;
        unsaved.extract_if(.., |other| *other == worker).next();
    }

    /// Whether all that `worker` has published here is saved.
    pub fn is_clear(&self, worker: u64) -> bool {
        !self.state.lock().unsaved.contains(&worker)
    }

    pub fn feed_cursor(&self) -> FeedCursor {
        self.state.lock().feed
    }

    /// Takes a page of this circuit's feed. It holds only saved rewrites, which replicas have checked.
    pub fn learn(&self, page: FeedPage, setting: &Setting) {
        self.state.lock().feed = page.end;
        for record in page.rewrites.records {
            if let Record::Rewrite(rewrite) = record
                && !self.state.lock().saved_rewrites.contains(&rewrite.id())
            {
                self.holds([rewrite.id()]);
                setting.memory.learn(rewrite);
            }
        }
    }

    /// Leaves those of `rewrites` that the circuit's group is known to hold.
    pub fn keep_saved(&self, rewrites: &mut HashSet<RewriteId>) {
        let saved = &self.state.lock().saved_rewrites;
        rewrites.retain(|rewrite| saved.contains(rewrite));
    }

    /// Notes that the circuit's group holds these rewrites, so that diffs can go without them.
    pub fn holds(&self, rewrites: impl IntoIterator<Item = RewriteId>) {
        let saved = &mut self.state.lock().saved_rewrites;
        if saved.len() > MAX_SAVED_REWRITES {
            saved.clear();
        }
        saved.extend(rewrites);
    }
}
