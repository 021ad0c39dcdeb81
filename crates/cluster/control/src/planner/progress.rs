//! Judges owners by their progress, and remembers what holds each circuit up. See `journal/progress.md`.

use std::collections::{BTreeMap, BTreeSet};

use regraft_store::quorum;

use crate::group::{Group, Holder, Kind};
use crate::ids::{CircuitId, JobKey, NodeId};
use crate::job::Circuit;
use crate::progress::{Hindrances, Holdup};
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
    /// As of the last plan, each with the time since which its circuit has had one.
    holdups: BTreeMap<CircuitId, (u64, Holdup)>,
    /// How often in a row each circuit has been taken from a hindered owner, and when last.
    moves: BTreeMap<CircuitId, (u32, u64)>,
    postponed: BTreeSet<JobKey>,
}

/// Those of its input and of its pieces' inputs, and its regions.
fn groups_of(state: &State, id: CircuitId) -> impl Iterator<Item = &Group> {
    let circuits = &state.jobs()[&id.job].circuits;
    let own = &circuits[id.place as usize];
    let pieces = own.pieces().iter().map(|&it| &circuits[it as usize]);
    let files = pieces.chain([own]).filter_map(|it| it.input);
    (files.map(|it| it.files.group))
        .chain(state.index.groups_of_circuit(id))
        .filter_map(|it| state.groups().get(&it))
        .filter(|it| it.is_kept_whole())
}

fn name_of(state: &State, node: NodeId) -> &String {
    &state.nodes()[&node].profile.name
}

/// The holdup of a circuit whose files cannot save, or that has a region which no replica serves.
pub(super) fn lack_of_replicas(state: &State, id: CircuitId) -> Option<Holdup> {
    let group = groups_of(state, id).find(|it| match it.kind {
        Kind::Files => !state.has_majority(it),
        _ => state.serving(it) == 0,
    })?;
    let away = group.seats.iter().filter(|it| !state.is_serving(it));
    let names = away.map(|it| name_of(state, it.node).clone());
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
            (&self.reports.get(&node)?.1, name_of(state, node));
        if stall.is_some() || unreached.is_empty() {
            return stall.map(|it| Holdup::Stalled(name.clone(), it));
        }
        // If the replicas are gone, this owner may be the last to have what they held.
        let is_there = |it: &&Holder| {
            let heard = self.reports.get(&it.node);
            state.is_serving(it) && heard.is_some_and(|it| now_ms < it.0 + LATELY_MS)
        };
        groups_of(state, id).find_map(|group| {
            let there = group.seats.iter().filter(is_there);
            let (missed, reached): (Vec<_>, Vec<_>) = there
                .map(|it| name_of(state, it.node))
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
        (self.moves).retain(|_, &mut (count, at_ms)| now_ms < at_ms + CALM_MS + 2 * wait_ms(count));
        for id in moved {
            let count = self.moves.get(&id).map_or(0, |it| it.0);
            self.moves.insert(id, (count + 1, now_ms));
        }
        let dated = |(id, holdup)| (id, (now_ms - self.held_ms(id, now_ms), holdup));
        self.holdups = holdups.into_iter().map(dated).collect();
        let mut jobs = BTreeSet::from_iter(self.holdups.keys().map(|it| it.job));
        jobs.retain(|&it| self.is_at_an_end(state, it, now_ms));
        self.postponed = jobs;
    }

    /// Whether a job's time is over, and none of its circuits can finish as things are. A hindered owner still may.
    fn is_at_an_end(&self, state: &State, key: JobKey, now_ms: u64) -> bool {
        let job = &state.jobs()[&key];
        let is_running = |&place: &u32| job.circuits[place as usize].ending.is_none();
        let cannot_finish = |(place, circuit): (u32, &Circuit)| {
            let since_ms = match self.holdups.get(&CircuitId { job: key, place }) {
                Some((since_ms, Holdup::NoRoom(_) | Holdup::NoNode)) => *since_ms,
                // Its owner may have all that it needs.
                Some((since_ms, Holdup::NoReplicas(_))) => job.deadline_ms().max(*since_ms),
                _ => return !is_running(&place) || circuit.pieces().iter().any(is_running),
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
                && self.held_ms(id, now_ms) >= NOTICE_MS
            {
                let place = circuit.parent.unwrap_or(id.place);
                summary.holdups.entry(place).or_insert(holdup.clone());
            }
        }
        summary.is_postponed = self.postponed.contains(&job) && !summary.holdups.is_empty();
    }
}
