//! Moves seats, so many bytes at a time for each node, and those of the groups most at risk first.

use std::collections::BTreeMap;

use regraft_store::{GroupId, SAVED_COPIES, Seat, quorum};

use crate::command::Command;
use crate::group::{Group, Holder, Kind, Stage};
use crate::ids::NodeId;
use crate::job::{Circuit, Ending};
use crate::node::Condition;
use crate::placement::{Crowding, Need, Placer};
use crate::state::State;

/// A node begins no copy while it takes in so many bytes. One more is kept for a replacement in a group with an
/// overdue copy, which may be waiting for that very seat.
const MOST_INCOMING_BYTES: u64 = 256 << 20;
/// Nor does a group while one of its replicas is a source for so many. Four share that work.
const MOST_OUTGOING_BYTES: u64 = 1 << 30;
/// What the syncs and round trips of a copy count for.
const BYTES_A_COPY: u64 = 2 << 20;
/// The least that a copy counts for which must not wait in line on its node: a searched group keeps growing, and a
/// successor that is overdue begins anew.
const BYTES_A_PRESSING_COPY: u64 = MOST_INCOMING_BYTES.div_ceil(7);
/// A node that answers, and has not caught up with a majority in this time, gives its seat up too. One
/// whose disk is full or fails gets no longer than a dead one, and one that is leaving no time at all.
const STUCK_AFTER_MS: u64 = 15 * 60_000;
/// A searched region gets a successor once it has lacked a majority for this long. Workers find nothing
/// that lasts meanwhile, so it does not wait for repair. Nor do the files of a running job, whose results go there.
const SEARCH_SUCCEEDS_AFTER_MS: u64 = 15_000;
/// Holders that go together are often cut off, and come back. One that is still down when another goes is no longer
/// waited for, if one part in so many of the time for repair lies between the two.
const IN_TURN_PART: u64 = 4;
/// A copy has this long, and one more millisecond for so many bytes. One may never end if a node of its
/// group has restarted or died.
const COPY_PATIENCE: (u64, u64) = (20_000, 10_000);

#[derive(Clone, Copy, Default)]
struct Copies {
    bytes: u64,
    largest_bytes: u64,
}

/// The copies under way at each node, in one direction.
struct Traffic {
    limit_bytes: u64,
    nodes: BTreeMap<NodeId, Copies>,
}

impl Traffic {
    fn new(limit_bytes: u64) -> Self {
        Self {
            limit_bytes,
            nodes: BTreeMap::new(),
        }
    }

    fn add(&mut self, node: NodeId, bytes: u64) {
        let copies = self.nodes.entry(node).or_default();
        copies.bytes += bytes;
        copies.largest_bytes = copies.largest_bytes.max(bytes);
    }

    fn is_at_limit(&self, node: NodeId) -> bool {
        (self.nodes.get(&node)).is_some_and(|it| it.bytes >= self.limit_bytes)
    }

    /// Whether it would be so with any one copy less.
    fn is_past_limit(&self, node: NodeId) -> bool {
        (self.nodes.get(&node)).is_some_and(|it| it.bytes - it.largest_bytes >= self.limit_bytes)
    }
}

/// What a group wants, from the most urgent on.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Want {
    /// Nodes for all of its lost seats at once, since they are a majority.
    Successor,
    /// A node for a seat whose holder is dead or stuck.
    Replacement,
    /// One more seat.
    Widening,
    /// A node for a seat whose holder is leaving.
    Handover,
    /// A node that lies better than this.
    Spreading(Crowding),
}

struct Repairs<'a> {
    state: &'a State,
    placer: Placer,
    incoming: Traffic,
    outgoing: Traffic,
    /// How many nodes could begin a copy.
    idle_nodes: usize,
}

/// At most one move for each group. A second one follows in the next plan. `is_dead` tells whether a
/// node has been down for so many milliseconds.
pub(super) fn plan(
    state: &State,
    placer: Placer,
    now_ms: u64,
    is_dead: impl Fn(NodeId, u64) -> bool,
) -> Vec<Command> {
    let mut repairs = Repairs {
        state,
        placer,
        incoming: Traffic::new(MOST_INCOMING_BYTES),
        outgoing: Traffic::new(MOST_OUTGOING_BYTES),
        idle_nodes: state.nodes().values().filter(|it| it.takes_seats()).count(),
    };
    let repair_after_ms = state.settings().repair_after_ms;
    let is_stuck = |holder: &Holder| {
        holder.behind_since_ms.is_some_and(|since_ms| {
            let patience_ms = match &state.nodes()[&holder.node] {
                node if node.is_draining => 0,
                node if node.condition == Condition::Full => repair_after_ms,
                _ => STUCK_AFTER_MS,
            };
            now_ms.saturating_sub(since_ms) >= patience_ms
        })
    };
    let mut wants = Vec::new();
    for (&id, group) in state.groups() {
        let is_dead =
            |node, span_ms: u64| is_dead(node, span_ms.min(in_turn_ms(state, group, now_ms)));
        let is_stuck = |holder: &Holder| is_stuck(holder) || state.has_dropped(holder.node, id);
        let is_lost = |holder: &Holder| is_dead(holder.node, repair_after_ms) || is_stuck(holder);
        let serving = state.serving(group);
        let has_peers = serving >= group.peers_needed();
        if !has_peers && !is_being_succeeded(group, now_ms) {
            let is_running = state
                .jobs()
                .get(&group.job)
                .is_some_and(|it| it.finished_ms.is_none());
            // A circuit would wait for this successor, though a user has said that it is to wait for those no longer.
            let is_dead =
                |node, span_ms| is_dead(node, span_ms) || is_running && state.is_written_off(node);
            if has_lost_majority((group, is_running), (repair_after_ms, now_ms), is_dead) {
                wants.push((serving, Want::Successor, !group.is_searched(), id, 0));
            }
            continue;
        }
        let behind = group
            .seats
            .iter()
            .filter(|it| it.behind_since_ms.is_some() && !is_stuck(it));
        for holder in behind.filter(|it| state.nodes()[&it.node].is_up()) {
            repairs.count_copy(group, holder.node);
        }
        let want = match serving == group.seats.len() {
            _ if !has_peers => None,
            true => repairs.want_of_whole(group),
            false => group
                .seats
                .iter()
                .position(is_lost)
                .map(|seat| (Want::Replacement, seat)),
        };
        wants.extend(want.map(|(want, seat)| (serving, want, !group.is_searched(), id, seat)));
    }
    wants.sort_unstable();
    wants
        .into_iter()
        .filter_map(|(_, want, _, id, seat)| match want {
            Want::Successor => repairs.succeed(id),
            _ => repairs.grant(id, seat, want, now_ms),
        })
        .collect()
}

/// A holder of `group` that has been down for this long went [well before](IN_TURN_PART) the last that did.
fn in_turn_ms(state: &State, group: &Group, now_ms: u64) -> u64 {
    let down_ms = |node| match state.nodes()[&node].condition {
        Condition::Down { since_ms } => Some(now_ms.saturating_sub(since_ms)),
        _ => None,
    };
    let gap_ms = state.settings().repair_after_ms / IN_TURN_PART;
    (group.nodes().filter_map(down_ms).min()).map_or(u64::MAX, |it| it.saturating_add(gap_ms))
}

/// Whether a copy of `group` that began then should have ended.
fn is_overdue(group: &Group, since_ms: u64, now_ms: u64) -> bool {
    now_ms.saturating_sub(since_ms) >= COPY_PATIENCE.0 + group.bytes / COPY_PATIENCE.1
}

fn is_being_succeeded(group: &Group, now_ms: u64) -> bool {
    let copying = group.seats.iter().filter(|it| it.succeeds);
    (copying.filter_map(|it| it.behind_since_ms)).any(|it| !is_overdue(group, it, now_ms))
}

/// Whether too few holders are left to be worth waiting for. Without a majority, one that is behind has
/// too few peers to catch up from.
fn has_lost_majority(
    (group, is_running): (&Group, bool),
    (repair_after_ms, now_ms): (u64, u64),
    is_dead: impl Fn(NodeId, u64) -> bool,
) -> bool {
    let soon_ms = repair_after_ms.min(SEARCH_SUCCEEDS_AFTER_MS);
    let wait_ms = match group.kind {
        Kind::Region(_) if group.is_searched() => soon_ms,
        Kind::Files if is_running => soon_ms,
        _ => repair_after_ms,
    };
    let is_left = |it: &&Holder| {
        !is_dead(it.node, wait_ms)
            && (it.behind_since_ms).is_none_or(|since_ms| now_ms.saturating_sub(since_ms) < soon_ms)
    };
    group.is_kept_whole() && group.seats.iter().filter(is_left).count() < quorum(group.seats.len())
}

/// An empty replica does not [volunteer](Command::Volunteer), since the true logs may be elsewhere. If nothing is known
/// to have been saved in the group, and all of its holders run, any of them will do.
fn volunteer_for_unwritten(state: &State, id: GroupId) -> Option<Command> {
    let group = &state.groups()[&id];
    let job = (state.jobs().get(&group.job)).or(state.tables.hidden_jobs.get(&group.job))?;
    let may_use = |circuit: &Circuit| {
        circuit.input.is_some_and(|it| it.files.group == id)
            || match &circuit.ending {
                Some(Ending::Final(_, files) | Ending::Stale(_, files)) => files.group == id,
                Some(Ending::Imported(_) | Ending::Forgotten) => true,
                Some(Ending::Failed(_)) | None => false,
            }
    };
    let is_unwritten = || match group.kind {
        Kind::Files => !job.circuits.iter().any(may_use),
        Kind::Region(_) => group.stage == Stage::Placed,
        Kind::Bare => !job.attested.contains_key(&id),
    };
    // Founders catch up from each other.
    let has_moved = group.seats.iter().any(|it| it.generation > 0);
    let all_run = (group.nodes()).all(|it| state.nodes()[&it].condition == Condition::Up);
    let first = group.seats.first()?;
    let (start, count) = first.reported;
    let order = (start, count.saturating_add(1)).max((state.nodes()[&first.node].starts, 0));
    (has_moved && all_run && group.former.is_empty() && is_unwritten()).then_some(
        Command::Volunteer {
            group: id,
            seat: Seat(0),
            generation: first.generation,
            order,
        },
    )
}

fn others(group: &Group, seat: usize) -> Vec<NodeId> {
    group
        .nodes()
        .enumerate()
        .filter(|it| it.0 != seat)
        .map(|it| it.1)
        .collect()
}

impl Repairs<'_> {
    /// These moves cost a group a replica for a while, or add one that is empty. So they wait until it is whole.
    fn want_of_whole(&self, group: &Group) -> Option<(Want, usize)> {
        let size = group.seats.len();
        if size < self.placer.group_size {
            return Some((Want::Widening, size));
        }
        let leaving = group
            .nodes()
            .position(|it| !self.state.nodes()[&it].keeps_seats());
        // An only replica has no peer that its replacement could copy from.
        if let Some(seat) = leaving.filter(|_| size > 1) {
            return Some((Want::Handover, seat));
        }
        let (crowding, seat) = self.placer.worst_seat(group);
        (crowding > Crowding::default()).then_some((Want::Spreading(crowding), seat))
    }

    /// Whether `node` has no log of `group`, and has not given such jobs up for lack of room.
    fn may_get(&self, node: NodeId, group: &Group) -> bool {
        group.log_holders().all(|it| it != node) && !self.state.lacks_room_for(node, group)
    }

    fn count_copy(&mut self, group: &Group, to: NodeId) {
        let was_idle = !self.incoming.is_at_limit(to) && self.state.nodes()[&to].takes_seats();
        let is_pressing = group.is_searched() || self.state.serving(group) < group.peers_needed();
        let bytes = match is_pressing {
            true => group.bytes.max(BYTES_A_PRESSING_COPY),
            false => group.bytes + BYTES_A_COPY,
        };
        self.incoming.add(to, bytes);
        self.idle_nodes -= usize::from(was_idle && self.incoming.is_at_limit(to));
        for source in group.seats.iter().filter(|it| self.state.is_serving(it)) {
            self.outgoing.add(source.node, bytes);
        }
    }

    /// A seat for which there is no node stays with its holder, for a later repair.
    fn succeed(&mut self, id: GroupId) -> Option<Command> {
        let (state, group) = (self.state, &self.state.groups()[&id]);
        let is_up = |node: &NodeId| state.nodes()[node].is_up();
        let mut nodes = Vec::from_iter(group.nodes());
        if self.idle_nodes == 0 || nodes.iter().any(|&it| self.outgoing.is_at_limit(it)) {
            return None;
        }
        if !group.seats.iter().any(|it| state.survives(group, it)) {
            if let Some(command) = volunteer_for_unwritten(state, id) {
                return Some(command);
            }
            let is_former = |node| group.former.contains_key(&node).then_some(false);
            let seat = nodes.iter().position(|it| !is_up(it)).unwrap_or(0);
            nodes[seat] = self.placer.choose(&[], Need::of(group), None, is_former)?;
        }
        // Those that are down go first. One that is up and behind may only have lacked peers.
        let is_unfit = |&seat: &usize| {
            !state.survives(group, &group.seats[seat]) && nodes[seat] == group.seats[seat].node
        };
        let mut unfit = Vec::from_iter((0..nodes.len()).filter(is_unfit));
        unfit.retain(|&seat| {
            !state.nodes()[&nodes[seat]].takes_seats() || group.seats[seat].succeeds
        });
        unfit.sort_by_key(|&seat| is_up(&nodes[seat]));
        for seat in unfit {
            let others = nodes
                .iter()
                .copied()
                .filter(|it| is_up(it) && *it != nodes[seat]);
            let is_new = |node| self.may_get(node, group);
            let is_busy = |node| is_new(node).then(|| self.incoming.is_at_limit(node));
            match self
                .placer
                .choose(&Vec::from_iter(others), Need::of(group), None, is_busy)
            {
                Some(to) if self.incoming.is_at_limit(to) => return None,
                Some(to) => nodes[seat] = to,
                None => {}
            }
        }
        if nodes.iter().filter(|it| is_up(it)).count() < SAVED_COPIES.min(nodes.len()) {
            return None;
        }
        for (&to, _) in nodes.iter().zip(group.nodes()).filter(|it| *it.0 != it.1) {
            self.placer.charge(to, Need::of(group));
            self.count_copy(group, to);
        }
        Some(Command::Succeed {
            group: id,
            generation: group.seats[0].generation,
            nodes,
        })
    }

    fn grant(&mut self, id: GroupId, seat: usize, want: Want, now_ms: u64) -> Option<Command> {
        let group = &self.state.groups()[&id];
        let mut sources = group.seats.iter().filter(|it| self.state.is_serving(it));
        let mut copies = group
            .seats
            .iter()
            .filter(|it| self.state.nodes()[&it.node].is_up())
            .filter_map(|it| it.behind_since_ms);
        let is_awaited =
            want == Want::Replacement && copies.any(|it| is_overdue(group, it, now_ms));
        if !is_awaited
            && (self.idle_nodes == 0 || sources.any(|it| self.outgoing.is_at_limit(it.node)))
        {
            return None;
        }
        let is_full = |node| match is_awaited {
            true => self.incoming.is_past_limit(node),
            false => self.incoming.is_at_limit(node),
        };
        let to_beat = if let Want::Spreading(crowding) = want {
            Some(crowding)
        } else {
            None
        };
        let is_busy = |node| self.may_get(node, group).then(|| is_full(node));
        let to = self
            .placer
            .choose(&others(group, seat), Need::of(group), to_beat, is_busy)?;
        // Waiting for a busy node is better than a seat in the wrong zone, which would be copied twice.
        if is_full(to) {
            return None;
        }
        self.placer.charge(to, Need::of(group));
        self.count_copy(group, to);
        Some(match group.seats.get(seat) {
            Some(&Holder { generation, .. }) => Command::Reseat {
                group: id,
                seat: Seat(seat as u8),
                generation,
                to,
            },
            None => Command::Widen(id, to),
        })
    }
}
