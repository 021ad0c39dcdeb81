//! Decides what the cluster does by itself. It runs on the leader, and forgets all when that changes.

mod owners;
mod progress;
mod repair;
mod retries;
mod voters;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

pub use self::progress::Progress;
pub use self::voters::{wanted_voters, wanted_voters_avoiding, zone_with_most_voters};
use crate::command::{Command, Refusal};
use crate::ids::{FolderId, NodeId};
use crate::node::Condition;
use crate::placement::Placer;
use crate::state::State;

/// With so many storing nodes, the voters get no new seat or circuit. On a machine with one core, the
/// checking of one large circuit would leave the whole cluster a fraction of that for control.
const SPARING_NODES: usize = 200;
/// A dead storing node without a seat is removed after a day. One whose group lost its majority is not,
/// since it may hold a last copy. A node that stores nothing is forgotten as soon as it is down.
const FORGET_AFTER_MS: u64 = 24 * 3_600_000;

/// Shows that a node is there.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The node.
    pub node: NodeId,
    /// The data folder that it runs on.
    pub folder: FolderId,
    /// Whether it can take no new seat.
    pub is_full: bool,
}

impl Heartbeat {
    /// The time between two of one node, in a cluster of so many `nodes`. All together send at most 500 a second.
    pub fn gap_ms(nodes: usize) -> u64 {
        (2 * nodes as u64).max(1_000)
    }
}

/// One of so many `nodes` that has been silent for this long is down: it loses its circuits and its vote, and
/// gets no new seat. A busy machine with one core can be two seconds late.
fn down_after_ms(nodes: usize) -> u64 {
    3 * Heartbeat::gap_ms(nodes) + 1_000
}

/// How long a new leader listens before it judges any. All must find it and shake hands, and where hundreds do
/// that at once, a first packet can take seconds.
fn listening_ms(nodes: usize) -> u64 {
    down_after_ms(nodes).max(20 * nodes as u64)
}

/// See the module. All times are the cluster's.
pub struct Planner {
    /// Since when it has listened without a break.
    listening_since_ms: u64,
    /// When it had heard nine tenths of the members since then. The rest have no crowd to wait behind.
    most_heard_ms: Option<u64>,
    planned_ms: u64,
    /// When each node was last heard, and in what condition; or else when it was first seen to be a member.
    heard: BTreeMap<NodeId, (u64, Option<Condition>)>,
    /// When each node closed its connection, if it has not been heard since.
    hung_up: BTreeMap<NodeId, u64>,
    /// The size that the cluster has lately had, and until when that counts. Nodes keep its slower pace until their next orders.
    former_size: (usize, u64),
    spared: BTreeSet<NodeId>,
    /// The nodes behind slow links. They get a circuit only if no other has room.
    pub slow: BTreeSet<NodeId>,
    /// What hinders the nodes, and holds circuits up.
    pub progress: Progress,
}

impl Planner {
    /// For a leader that begins at `now_ms`.
    pub fn new(now_ms: u64) -> Self {
        Self {
            listening_since_ms: now_ms,
            most_heard_ms: None,
            planned_ms: now_ms,
            heard: BTreeMap::new(),
            hung_up: BTreeMap::new(),
            former_size: (0, now_ms),
            spared: BTreeSet::new(),
            slow: BTreeSet::new(),
            progress: Progress::default(),
        }
    }

    /// Keeps new seats and circuits from the `voters`, if the cluster can do without them.
    pub fn spare(&mut self, state: &State, voters: BTreeSet<NodeId>) {
        let storing = || state.nodes().values().filter(|it| it.keeps_seats());
        // Also after the loss of a zone. They are the idlest then, and would get its largest circuits.
        let able = storing().filter(|it| it.takes_seats()).count();
        self.spared = match storing().count().min(2 * able) >= SPARING_NODES {
            true => voters,
            false => BTreeSet::new(),
        };
    }

    /// For new groups.
    pub fn placer(&self, state: &State) -> Placer {
        Placer::new(state).sparing(&self.spared)
    }

    /// Takes a heartbeat, unless another data folder has taken over the node.
    pub fn hear(&mut self, state: &State, beat: Heartbeat, now_ms: u64) -> Result<(), Refusal> {
        if state.node(beat.node)?.profile.folder != beat.folder {
            return Err(Refusal::Superseded);
        }
        let condition = if beat.is_full {
            Condition::Full
        } else {
            Condition::Up
        };
        self.heard.insert(beat.node, (now_ms, Some(condition)));
        self.hung_up.remove(&beat.node);
        Ok(())
    }

    /// Notes that `node` has closed the connection of a heartbeat that came by `came_ms`.
    pub fn hear_hang_up(&mut self, node: NodeId, came_ms: u64, now_ms: u64) {
        if self.heard.get(&node).is_some_and(|it| it.0 <= came_ms) {
            self.hung_up.entry(node).or_insert(now_ms);
        }
    }

    /// Whether the process of `node` has ended. One that has only lost its connection calls again at once.
    fn has_ended(&self, node: NodeId, now_ms: u64) -> bool {
        self.hung_up.get(&node).is_some_and(|&at_ms| {
            let silent_ms = now_ms.saturating_sub(at_ms.max(self.listening_since_ms));
            silent_ms >= Heartbeat::gap_ms(self.former_size.0) / 2
        })
    }

    /// What to propose now. Call it at least once a second, each time after its last commands are applied.
    /// An urgent command may take the ground from a later one, which is then refused and planned anew.
    pub fn plan(&mut self, state: &State, now_ms: u64) -> Vec<Command> {
        let size = state.nodes().len();
        if size >= self.former_size.0 || now_ms >= self.former_size.1 {
            self.former_size = (size, now_ms.saturating_add(down_after_ms(size)));
        }
        // A leader that was paused has heard nobody, which says nothing of them.
        if now_ms.saturating_sub(self.planned_ms) > down_after_ms(self.former_size.0) / 2 {
            (self.listening_since_ms, self.most_heard_ms) = (now_ms, None);
        }
        self.planned_ms = now_ms;
        self.heard
            .retain(|node, _| state.nodes().contains_key(node));
        (self.hung_up).retain(|node, _| state.nodes().contains_key(node));
        for &node in state.nodes().keys() {
            self.heard.entry(node).or_insert((now_ms, None));
        }
        let heard = self.heard.values();
        let heard = heard.filter(|it| it.1.is_some() && it.0 >= self.listening_since_ms);
        if 10 * heard.count() >= 9 * size {
            self.most_heard_ms.get_or_insert(now_ms);
        }

        let mut commands = self.marks(state, now_ms);
        let owners = owners::plan(state, &state.index.running, self, now_ms);
        (self.progress).note(state, (owners.moved, owners.holdups), now_ms);
        commands.extend(owners.commands);
        // Until then a node may be down in the state, and long since back.
        if self.has_listened(now_ms) {
            // One that is being drained is not expected back.
            let is_dead = |node, span_ms| {
                let span_ms = if state.nodes()[&node].is_draining {
                    0
                } else {
                    span_ms
                };
                self.is_dead(state, node, span_ms, now_ms)
            };
            commands.extend(repair::plan(state, self.placer(state), now_ms, is_dead));
            let needed = state.needed_leavers(|it| is_dead(it, state.settings().repair_after_ms));
            commands.extend(
                (needed.into_iter()).map(|it| Command::Stay(it, state.nodes()[&it].starts)),
            );
            commands.extend(self.forgotten_nodes(state, now_ms).map(Command::Remove));
        }
        let expired = state.jobs().iter().filter(|&(&key, job)| {
            let times = (self.progress.finished_ms(key, job)).zip(state.keep_ms(key));
            times.is_some_and(|(finished_ms, keep_ms)| {
                now_ms.saturating_sub(finished_ms) >= keep_ms.saturating_add(job.skipped_ms)
            })
        });
        for (&job, _) in expired {
            let fence = state.job_fence(job);
            commands.push(Command::Delete(fence));
            // A user may have had it back, under the control that has lost it. That would have ended its `keep_ms`.
            commands.extend(state.is_adopted(job).then_some(Command::Doubt(fence)));
        }
        let overdue =
            (state.jobs().iter()).flat_map(|(&key, job)| state.overdue_groups(key, job, now_ms));
        commands.extend(overdue.map(Command::Lapse));
        let due = (state.hidden())
            .filter(|it| state.is_unwanted(it.0) && it.1.deletion.purge_ms <= now_ms);
        commands.extend(due.map(|(job, _)| Command::Purge(state.job_fence(job), None)));
        commands
    }

    /// The part of a plan that cannot wait for the next: owners for the circuits that have none.
    pub fn plan_first_owners(&self, state: &State, now_ms: u64) -> Vec<Command> {
        /// This follows every proposal, so more wait for a whole plan.
        const MOST_CIRCUITS: usize = 2_048;
        match state.index.unowned.len() {
            1..=MOST_CIRCUITS => owners::plan(state, &state.index.unowned, self, now_ms).commands,
            _ => Vec::new(),
        }
    }

    fn has_listened(&self, now_ms: u64) -> bool {
        let (size, since) = (self.former_size.0, |ms| now_ms.saturating_sub(ms));
        since(self.listening_since_ms) >= listening_ms(size)
            || self.most_heard_ms.map(since) >= Some(down_after_ms(size))
    }

    /// What the heartbeats of `node` show, if they show anything yet.
    fn condition(&self, node: NodeId, now_ms: u64) -> Option<Condition> {
        let (heard_ms, condition) = self.heard[&node];
        if now_ms.saturating_sub(heard_ms) < down_after_ms(self.former_size.0) {
            return condition;
        }
        let since_ms = heard_ms.max(self.listening_since_ms);
        self.has_listened(now_ms)
            .then_some(Condition::Down { since_ms })
    }

    fn marks(&self, state: &State, now_ms: u64) -> Vec<Command> {
        let members = state.nodes().iter().filter(|it| !it.1.is_removed);
        let marks = members.filter_map(|(&id, node)| {
            let condition = self.condition(id, now_ms)?;
            if matches!(condition, Condition::Down { .. }) && state.stores_nothing(id) {
                return Some(Command::Forget(id, node.starts));
            }
            let is_news =
                std::mem::discriminant(&condition) != std::mem::discriminant(&node.condition);
            is_news.then_some(Command::Mark(id, condition))
        });
        marks.collect()
    }

    /// Whether `node` has been down for `span_ms`, and is not just back.
    fn is_dead(&self, state: &State, node: NodeId, span_ms: u64, now_ms: u64) -> bool {
        state.nodes()[&node].has_been_down(span_ms, now_ms)
            && matches!(self.condition(node, now_ms), Some(Condition::Down { .. }))
    }

    fn forgotten_nodes(&self, state: &State, now_ms: u64) -> impl Iterator<Item = NodeId> {
        state.nodes().keys().copied().filter(move |&node| {
            let groups = state.index.load(node).groups.iter();
            let mut groups = groups.map(|it| &state.groups()[it]);
            // One that is removed was listed only for its seats, and will merge no log.
            if state.nodes()[&node].is_removed {
                return groups.all(|it| it.former.contains_key(&node));
            }
            !state.stores_nothing(node)
                && self.is_dead(state, node, FORGET_AFTER_MS, now_ms)
                && groups.all(|it| it.former.contains_key(&node) && !it.unheard.contains(&node))
        })
    }
}
