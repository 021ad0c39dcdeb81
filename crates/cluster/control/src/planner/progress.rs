//! Judges owners by their progress, and remembers what holds each circuit up. See `journal/progress.md`.

use std::collections::{BTreeMap, BTreeSet};

use regraft_store::quorum;

use crate::group::{Holder, Kind};
use crate::ids::{CircuitId, JobKey, NodeId};
use crate::job::{Circuit, Job};
use crate::progress::{Hindrances, Holdup, Load};
use crate::state::State;
use crate::views::JobSummary;

/// A node takes longer than this to report a peer. So one that has been heard so lately is not simply dead.
const LATELY_MS: u64 = 4_000;
/// A shorter holdup is not shown.
const NOTICE_MS: u64 = 2_000;
/// A job is not given up for a shorter one. A restart takes less.
const PATIENCE_MS: u64 = 10_000;
/// A circuit is taken from a hindered owner at once, so many times in a row. Then the wait doubles from this, so
/// that it ends even where all nodes stall by turns.
const PROMPT_MOVES: (u32, u64) = (3, 5_000);
/// Moves are no longer in a row after a calm of this, and of twice that wait.
const CALM_MS: u64 = 60_000;

/// See the module. All times are the cluster's.
#[derive(Default)]
pub struct Progress {
    /// Each node's latest word, and when that came.
    reports: BTreeMap<NodeId, (u64, Hindrances)>,
    loads: BTreeMap<NodeId, Load>,
    /// As of the last plan, each with the time since which its circuit has had one.
    holdups: BTreeMap<CircuitId, (u64, Holdup)>,
    /// How often in a row each circuit has been taken from a hindered owner, and when last.
    moves: BTreeMap<CircuitId, (u32, u64)>,
    /// The jobs that are at an end for now, each with the time since which this leader has seen that.
    postponed: BTreeMap<JobKey, u64>,
}

/// The holdup of a circuit that waits for absent holders with no owner: it is postponed for them, or it is due and
/// one of its pieces is.
pub(super) fn absence(state: &State, id: CircuitId, now_ms: u64) -> Option<Holdup> {
    let job = &state.jobs()[&id.job];
    let circuit = &job.circuits[id.place as usize];
    let pieces = (circuit.pieces().iter()).filter(|_| now_ms >= job.deadline_of(circuit));
    let all = pieces.map(|&place| CircuitId { place, ..id }).chain([id]);
    let unowned = all.filter(|it| state.index.unowned.contains(it));
    let awaited = BTreeSet::from_iter(unowned.flat_map(|it| state.postponed_for(it)));
    let (back, away): (Vec<_>, Vec<_>) = awaited.iter().partition(|it| state.nodes()[it].is_up());
    let names = |nodes: Vec<NodeId>| nodes.iter().map(|&it| state.name_of(it).clone()).collect();
    match (back.is_empty(), away.is_empty()) {
        (true, true) => None,
        (_, false) => Some(Holdup::Absent(names(away))),
        (_, true) => Some(Holdup::NoReplicas(names(back))),
    }
}

/// The holdup of a circuit whose files cannot save, or that has a region which no replica serves.
pub(super) fn lack_of_replicas(state: &State, id: CircuitId) -> Option<Holdup> {
    let group = state
        .groups_of(id)
        .map(|it| it.1)
        .find(|it| match it.kind {
            Kind::Files => !state.has_majority(it),
            _ => state.serving(it) == 0,
        })?;
    let away = group.seats.iter().filter(|it| !state.is_serving(it));
    let names = away.map(|it| state.name_of(it.node).clone());
    Some(Holdup::NoReplicas(names.collect()))
}

fn wait_ms(moves: u32) -> u64 {
    (moves.checked_sub(PROMPT_MOVES.0)).map_or(0, |more| PROMPT_MOVES.1 << more.min(16))
}

impl Progress {
    /// Takes what a heartbeat of `node` says.
    pub fn hear(&mut self, node: NodeId, hindrances: Hindrances, now_ms: u64) {
        self.reports.insert(node, (now_ms, hindrances));
    }

    /// Takes what it says of its cores.
    pub fn hear_load(&mut self, node: NodeId, load: Load) {
        self.loads.insert(node, load);
    }

    /// The latest of that.
    pub fn load(&self, node: NodeId) -> Load {
        self.loads.get(&node).copied().unwrap_or_default()
    }

    /// Whether the disk or the processor of `node` does next to no work.
    pub fn is_stalled(&self, node: NodeId) -> bool {
        (self.reports.get(&node)).is_some_and(|it| it.1.stall.is_some())
    }

    /// What keeps `node` from owning a circuit, and need not keep another.
    pub(super) fn hindrance(
        &self,
        state: &State,
        (node, id): (NodeId, CircuitId),
        now_ms: u64,
    ) -> Option<Holdup> {
        let (Hindrances { stall, unreached }, name) =
            (&self.reports.get(&node)?.1, state.name_of(node));
        if stall.is_some() || unreached.is_empty() {
            return stall.map(|it| Holdup::Stalled(name.clone(), it));
        }
        // If the replicas are gone, this owner may be the last to have what they held.
        let is_there = |it: &&Holder| {
            let heard = self.reports.get(&it.node);
            state.is_serving(it) && heard.is_some_and(|it| now_ms < it.0 + LATELY_MS)
        };
        state.groups_of(id).find_map(|(_, group)| {
            let there = group.seats.iter().filter(is_there);
            let (missed, reached): (Vec<_>, Vec<_>) = there
                .map(|it| state.name_of(it.node))
                .partition(|&it| unreached.contains(it));
            let needed = quorum(group.seats.len());
            (reached.len() < needed && reached.len() + missed.len() >= needed)
                .then(|| Holdup::CutOff(name.clone(), missed.into_iter().cloned().collect()))
        })
    }

    fn held_ms(&self, id: CircuitId, now_ms: u64) -> u64 {
        (self.holdups.get(&id)).map_or(0, |it| now_ms.saturating_sub(it.0))
    }

    /// Whether the hindered owner of a circuit has had its time.
    pub(super) fn may_move(&self, id: CircuitId, now_ms: u64) -> bool {
        self.held_ms(id, now_ms) >= self.moves.get(&id).map_or(0, |it| wait_ms(it.0))
    }

    /// Takes what a whole plan has found: the circuits that it has `moved`, and the `holdups` that are left.
    pub(super) fn note(
        &mut self,
        state: &State,
        (moved, holdups): (Vec<CircuitId>, Vec<(CircuitId, Holdup)>),
        now_ms: u64,
    ) {
        (self.reports).retain(|&node, _| state.node(node).is_ok_and(|it| it.is_up()));
        (self.loads).retain(|node, _| self.reports.contains_key(node));
        (self.moves).retain(|_, &mut (count, at_ms)| now_ms < at_ms + CALM_MS + 2 * wait_ms(count));
        for id in moved {
            let count = self.moves.get(&id).map_or(0, |it| it.0);
            self.moves.insert(id, (count + 1, now_ms));
        }
        let dated = |(id, holdup): (CircuitId, Holdup)| {
            // Holders that are back get their time to merge their logs.
            let is_absent = |it: &Holdup| matches!(it, Holdup::Absent(_));
            let was_absent = self.holdups.get(&id).is_some_and(|it| is_absent(&it.1));
            let held_ms = self.held_ms(id, now_ms) * u64::from(!was_absent || is_absent(&holdup));
            (id, (now_ms - held_ms, holdup))
        };
        self.holdups = holdups.into_iter().map(dated).collect();
        let mut jobs = BTreeSet::from_iter(self.holdups.keys().map(|it| it.job));
        jobs.retain(|&it| self.is_at_an_end(state, it, now_ms));
        let since = |job| (job, self.postponed.get(&job).copied().unwrap_or(now_ms));
        self.postponed = jobs.into_iter().map(since).collect();
    }

    /// When a `job` has finished, or else was postponed, which counts as that for as long as it lasts.
    pub(super) fn finished_ms(&self, key: JobKey, job: &Job) -> Option<u64> {
        job.finished_ms.or(self.postponed.get(&key).copied())
    }

    /// Whether a job's time is over, and none of its circuits can finish as things are. A hindered owner still may.
    fn is_at_an_end(&self, state: &State, key: JobKey, now_ms: u64) -> bool {
        let job = &state.jobs()[&key];
        let is_running = |&place: &u32| job.circuits[place as usize].ending.is_none();
        let cannot_finish = |(place, circuit): (u32, &Circuit)| {
            let since_ms = match self.holdups.get(&CircuitId { job: key, place }) {
                None | Some((_, Holdup::Stalled(..) | Holdup::CutOff(..))) => {
                    return !is_running(&place) || circuit.pieces().iter().any(is_running);
                }
                // Its owner may have all that it needs, or may cope this time.
                Some((since_ms, Holdup::NoReplicas(_) | Holdup::Declined(..))) => {
                    job.deadline_ms().max(*since_ms)
                }
                Some((since_ms, _)) => *since_ms,
            };
            now_ms >= since_ms.saturating_add(PATIENCE_MS)
        };
        now_ms >= job.deadline_ms() && (0..).zip(&job.circuits).all(cannot_finish)
    }

    /// Adds what holds a job up to its `summary`. What holds up a piece does so to its circuit.
    pub fn explain(&self, state: &State, summary: &mut JobSummary, now_ms: u64) {
        let job = summary.key;
        let places = CircuitId { job, place: 0 }..;
        for (&id, (_, holdup)) in (self.holdups.range(places)).take_while(|it| it.0.job == job) {
            if let Ok(circuit) = state.circuit(id)
                && circuit.ending.is_none()
                && (self.held_ms(id, now_ms) >= NOTICE_MS || matches!(holdup, Holdup::TooLarge(_)))
            {
                let place = circuit.parent.unwrap_or(id.place);
                // Its owner may have postponed it since the last plan.
                let holdup = absence(state, id, now_ms).unwrap_or_else(|| holdup.clone());
                summary.holdups.entry(place).or_insert(holdup);
            }
        }
        summary.is_postponed = self.postponed.contains_key(&job) && !summary.holdups.is_empty();
    }
}
