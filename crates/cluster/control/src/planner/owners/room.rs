//! Gives a circuit an owner only if all the rest of it fits too: its replicas, and its library. So a circuit that waits
//! holds nothing. An urgent one that does not fit has others [suspended](Command::Suspend). See `journal/admission.md`.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use regraft_store::MAX_REPLICAS;

use super::Candidate;
use crate::command::{Command, Fence};
use crate::group::{Group, Stage};
use crate::ids::{CircuitId, NodeId};
use crate::job::Circuit;
use crate::need::UnplacedRound;
use crate::progress::Holdup;
use crate::state::State;

/// Until an owner has measured it, a replica is taken to need so many fifths of what that needs beyond the least.
const REPLICA_FIFTHS: u64 = 4;
const LEAST_OWNER_BYTES: u64 = 256 << 10;
const LEAST_REPLICA_BYTES: u64 = 48 << 10;
/// The libraries in use may take one part in so many of a usual storing node, besides what is given to circuits.
const LIBRARIES_PART: u64 = 4;
/// A circuit that is due within one part in so many of an urgent one's time is left to finish.
const FINISHING_PART: u64 = 4;

/// What a circuit asks of the cluster besides its owner's bytes.
#[derive(Default)]
pub(super) struct Claim {
    /// What its replicas will take of certain nodes,
    seats: BTreeMap<NodeId, u64>,
    /// and of all together.
    replica_bytes: u64,
    /// Whether they have those seats already.
    is_seated: bool,
    /// If not, and an owner has measured them: what each of a group's nodes must keep free.
    kept_bytes: u64,
}

impl Claim {
    /// Whether `node` can take an owner of so many `bytes`, and leave room for the rest.
    pub fn suits(&self, node: &Candidate, bytes: u64) -> bool {
        let seat_bytes = self.seats.get(&node.id).copied().unwrap_or(0);
        node.has_room(bytes) && bytes + seat_bytes <= node.free_bytes
    }
}

/// What is spoken for, beyond what the nodes have been given.
#[derive(Clone)]
pub(super) struct Room<'a> {
    state: &'a State,
    now_ms: u64,
    /// How many seats a group has.
    seats: usize,
    /// Whether there are more storing nodes than that.
    has_spare_nodes: bool,
    usual_node_bytes: u64,
    /// For the replicas that owners have yet to place.
    promised_bytes: u64,
    /// The highest priority of a circuit whose replicas were refused once, and are about to be placed. Groups are
    /// placed as they come, so no lower one begins meanwhile.
    placing_priority: Option<i32>,
    /// The bytes of each library in use, and how many circuits have it.
    libraries: BTreeMap<[u8; 16], (u64, usize)>,
    /// How many circuits have an owner, other than for pieces.
    searched: usize,
}

/// The circuits that have an owner.
fn owned(state: &State) -> impl Iterator<Item = (CircuitId, &Circuit)> {
    let all = (state.nodes().keys()).flat_map(|&it| &state.index.load(it).circuits);
    all.filter_map(|&id| Some((id, state.circuit(id).ok()?)))
}

fn priority(state: &State, id: CircuitId) -> i32 {
    state.jobs()[&id.job].submission.priority
}

fn owner_bytes(circuit: &Circuit) -> u64 {
    circuit.input.map_or(0, |it| it.owner_bytes)
}

/// What each node has of `groups`.
fn seats_of<'a>(groups: impl Iterator<Item = &'a Group>) -> BTreeMap<NodeId, u64> {
    let mut seats = BTreeMap::new();
    for group in groups {
        (group.nodes()).for_each(|it| *seats.entry(it).or_default() += group.bytes);
    }
    seats
}

impl<'a> Room<'a> {
    /// Takes from the `nodes` what is kept free for replicas.
    pub fn of(state: &'a State, nodes: &mut [Candidate], now_ms: u64) -> Self {
        let storing = nodes.iter().filter(|it| it.stores());
        let mut sizes = Vec::from_iter(storing.map(|it| it.memory_bytes));
        sizes.sort_unstable();
        let mut room = Self {
            state,
            now_ms,
            seats: sizes.len().min(MAX_REPLICAS),
            has_spare_nodes: sizes.len() > MAX_REPLICAS,
            usual_node_bytes: sizes.get(sizes.len() / 2).copied().unwrap_or(u64::MAX),
            promised_bytes: 0,
            placing_priority: None,
            libraries: BTreeMap::new(),
            searched: 0,
        };
        for (id, circuit) in owned(state) {
            let kept_bytes = room
                .first_round(id, circuit)
                .map_or(0, |it| room.kept_bytes(it));
            room.promise(room.unplaced_bytes(id, circuit), kept_bytes, nodes);
            room.count(id, circuit, 1);
        }
        room
    }

    /// What each of a group's nodes needs for a first round of this `size`, if that `is_measured`.
    fn kept_bytes(&self, (size, is_measured): (UnplacedRound, bool)) -> u64 {
        match (is_measured, self.has_spare_nodes) {
            (false, _) => 0,
            (true, true) => size.largest_bytes,
            (true, false) => size.all_bytes,
        }
    }

    /// Sets `bytes` aside for replicas, and of those `kept_bytes` on each of the roomiest nodes. A sum alone would let the
    /// next owner take the room of one seat.
    fn promise(&mut self, mut bytes: u64, kept_bytes: u64, nodes: &mut [Candidate]) {
        let kept_bytes = kept_bytes.min(bytes / self.seats.max(1) as u64);
        if kept_bytes > 0 {
            let mut storing = Vec::from_iter(nodes.iter_mut().filter(|it| it.stores()));
            storing.sort_by_key(|it| Reverse(it.free_bytes));
            for node in storing.into_iter().take(self.seats) {
                let taken_bytes = kept_bytes.min(node.free_bytes);
                node.free_bytes -= taken_bytes;
                bytes -= taken_bytes;
            }
        }
        self.promised_bytes += bytes;
    }

    fn time_left_ms(&self, id: CircuitId, circuit: &Circuit) -> u64 {
        (self.state.jobs()[&id.job].deadline_of(circuit)).saturating_sub(self.now_ms)
    }

    /// The size of the first round that an owner would make, and whether that is measured.
    fn first_round(&self, id: CircuitId, circuit: &Circuit) -> Option<(UnplacedRound, bool)> {
        let guess = || {
            let more_bytes = owner_bytes(circuit).saturating_sub(LEAST_OWNER_BYTES);
            let all_bytes = LEAST_REPLICA_BYTES + more_bytes / 5 * REPLICA_FIFTHS;
            let size = UnplacedRound {
                largest_bytes: 0,
                all_bytes,
            };
            (self.time_left_ms(id, circuit) > 0).then_some((size, false))
        };
        (circuit.rounds.is_empty() && circuit.split.is_none()).then_some(())?;
        (self.state.first_round_size(id).map(|it| (it, true))).or_else(guess)
    }

    /// What the owner of a circuit has yet to place.
    fn unplaced_bytes(&self, id: CircuitId, circuit: &Circuit) -> u64 {
        self.first_round(id, circuit).map_or(0, |(size, _)| {
            let placed_bytes: u64 = self.searched_seats(id).values().sum();
            (self.seats as u64 * size.all_bytes).saturating_sub(placed_bytes)
        })
    }

    fn searched_seats(&self, id: CircuitId) -> BTreeMap<NodeId, u64> {
        let groups = self.state.index.groups_of_circuit(id).into_iter();
        seats_of(
            groups
                .map(|it| &self.state.groups()[&it])
                .filter(|it| it.is_searched()),
        )
    }

    /// Notes that a circuit has so many `more` owners.
    fn count(&mut self, id: CircuitId, circuit: &Circuit, more: isize) {
        if more > 0 && matches!(self.first_round(id, circuit), Some((_, true))) {
            self.placing_priority = self.placing_priority.max(Some(priority(self.state, id)));
        }
        if circuit.split.is_none() {
            self.searched = self.searched.saturating_add_signed(more);
        }
        if let Some(library) = self.state.own_library(id) {
            let (_, users) = (self.libraries.entry(library.id)).or_insert((library.bytes, 0));
            *users = users.saturating_add_signed(more);
            if *users == 0 {
                self.libraries.remove(&library.id);
            }
        }
    }

    /// What a circuit would take with a new owner, or why it must wait. With no other being searched, a guess holds none up.
    pub fn claim(&self, id: CircuitId, nodes: &[Candidate]) -> Result<Claim, Holdup> {
        let circuit = &self.state.jobs()[&id.job].circuits[id.place as usize];
        let mut claim = Claim::default();
        if circuit.owner.is_some() || self.state.regions_in(id, Stage::InUse).next().is_some() {
            return Ok(claim);
        }
        self.require_library(id)?;
        let storing = || nodes.iter().filter(|it| it.stores());
        let (shown_bytes, is_binding);
        if let Some((size, is_measured)) = self.first_round(id, circuit) {
            claim.replica_bytes = self.seats as u64 * size.all_bytes;
            (shown_bytes, is_binding) = (size.all_bytes, is_measured || self.searched > 0);
            let kept_bytes = self.kept_bytes((size, is_measured));
            let roomy = storing().filter(|it| it.free_bytes >= kept_bytes);
            claim.kept_bytes = kept_bytes;
            match roomy.clone().take(self.seats + 1).count() {
                count if count < self.seats => return Err(Holdup::NoRoomForReplicas(shown_bytes)),
                count if count > self.seats || !is_measured => {}
                _ => claim.seats.extend(roomy.map(|it| (it.id, kept_bytes))),
            }
        } else if self.time_left_ms(id, circuit) > 0 {
            claim.seats = seats_of(self.state.regions_in(id, Stage::Retired));
            (claim.replica_bytes, claim.is_seated) = (claim.seats.values().sum(), true);
            shown_bytes = claim.seats.values().copied().max().unwrap_or(0);
            is_binding = self.searched > 0 && shown_bytes > 0;
        } else {
            return Ok(claim);
        }
        if !is_binding {
            claim.seats.clear();
            return Ok(claim);
        }
        if Some(priority(self.state, id)) < self.placing_priority {
            return Err(Holdup::NoRoomForReplicas(shown_bytes));
        }
        let bytes = owner_bytes(circuit);
        let has_seat = |it: &Candidate| claim.seats.get(&it.id) <= Some(&it.free_bytes);
        let owners = || nodes.iter().filter(|it| it.has_room(bytes));
        let needed_bytes = self.promised_bytes
            + claim.replica_bytes
            + bytes * u64::from(owners().all(Candidate::stores));
        let free_bytes = storing().fold(0, |sum, it| it.free_bytes.saturating_add(sum));
        // If no owner fits, that is the first thing to say.
        let fits = owners().next().is_none()
            || needed_bytes <= free_bytes
                && nodes.iter().all(has_seat)
                && (claim.seats.is_empty() || nodes.iter().any(|it| claim.suits(it, bytes)));
        match fits {
            true => Ok(claim),
            false => Err(Holdup::NoRoomForReplicas(shown_bytes)),
        }
    }

    fn require_library(&self, id: CircuitId) -> Result<(), Holdup> {
        let library = self.state.own_library(id);
        let Some(library) = library.filter(|it| !self.libraries.contains_key(&it.id)) else {
            return Ok(());
        };
        let others_bytes: u64 = self.libraries.values().map(|it| it.0).sum();
        let part = if others_bytes == 0 { 1 } else { LIBRARIES_PART };
        match others_bytes + library.bytes <= self.usual_node_bytes / part {
            true => Ok(()),
            false => Err(Holdup::NoRoomForLibrary(library.bytes)),
        }
    }

    /// Notes that a circuit gets an owner, whose own bytes are counted already.
    pub fn take(&mut self, id: CircuitId, claim: &Claim, nodes: &mut [Candidate]) {
        let circuit = &self.state.jobs()[&id.job].circuits[id.place as usize];
        if circuit.owner.is_none() {
            self.count(id, circuit, 1);
        }
        if !claim.is_seated {
            return self.promise(claim.replica_bytes, claim.kept_bytes, nodes);
        }
        for node in nodes.iter_mut().filter(|_| !claim.seats.is_empty()) {
            let bytes = claim.seats.get(&node.id).copied().unwrap_or(0);
            node.free_bytes = node.free_bytes.saturating_sub(bytes);
        }
    }

    fn release(&mut self, id: CircuitId, circuit: &Circuit, nodes: &mut [Candidate]) {
        self.promised_bytes =
            (self.promised_bytes).saturating_sub(self.unplaced_bytes(id, circuit));
        self.count(id, circuit, -1);
        let seats = self.searched_seats(id);
        for node in nodes {
            let bytes = owner_bytes(circuit) * u64::from(circuit.owner == Some(node.id));
            node.owner_bytes = node.owner_bytes.saturating_sub(bytes);
            let freed_bytes = bytes + seats.get(&node.id).copied().unwrap_or(0);
            node.free_bytes = node
                .memory_bytes
                .min(node.free_bytes.saturating_add(freed_bytes));
        }
    }

    /// The place among `nodes` of an owner for a circuit, if all of it fits.
    fn fit(&self, id: CircuitId, bytes: u64, nodes: &[Candidate]) -> Option<(usize, Claim)> {
        let claim = self.claim(id, nodes).ok()?;
        let suited = (0..nodes.len()).filter(|&it| claim.suits(&nodes[it], bytes));
        Some((suited.max_by_key(|&it| nodes[it].free_bytes)?, claim))
    }

    /// Suspends circuits of lower priorities, until there is room for as many of the `waiting` as can have it. Those
    /// have one priority, and each its owner's bytes. The next plan gives them their owners.
    pub fn clear_for(&self, waiting: &[(CircuitId, u64)], nodes: &[Candidate]) -> Vec<Command> {
        let state = self.state;
        let time_of = |id| (state.circuit(id)).map_or(0, |it| self.time_left_ms(id, it));
        let times = waiting.iter().map(|it| time_of(it.0));
        let Some(least_ms) = times.filter(|&it| it > 0).min() else {
            return Vec::new();
        };
        let mut others = Vec::from_iter(owned(state).filter(|&(id, circuit)| {
            priority(state, id) < priority(state, waiting[0].0)
                && circuit.split.is_none()
                && time_of(id) > least_ms / FINISHING_PART
        }));
        // One that has no round yet loses least. Of the others, a few large ones lose less than many small ones.
        others.sort_by_key(|&(id, it)| {
            let has_begun = !it.rounds.is_empty();
            (
                priority(state, id),
                has_begun,
                Reverse((time_of(id), owner_bytes(it))),
            )
        });
        let (mut now, mut gone) = ((self.clone(), nodes.to_vec()), 0);
        let mut cleared = now.clone();
        (others.iter()).for_each(|&(id, it)| cleared.0.release(id, it, &mut cleared.1));
        for &(id, bytes) in waiting.iter().filter(|it| time_of(it.0) > 0) {
            if gone == others.len() || cleared.0.fit(id, bytes, &cleared.1).is_none() {
                continue;
            }
            while now.0.fit(id, bytes, &now.1).is_none() && gone < others.len() {
                now.0.release(others[gone].0, others[gone].1, &mut now.1);
                gone += 1;
            }
            for (room, nodes) in [&mut now, &mut cleared] {
                if let Some((place, claim)) = room.fit(id, bytes, nodes) {
                    nodes[place].take(bytes);
                    room.take(id, &claim, nodes);
                }
            }
        }
        let suspend = |&(circuit, &Circuit { epoch, .. }): &(_, &_)| {
            Command::Suspend(Fence { circuit, epoch })
        };
        others[..gone].iter().map(suspend).collect()
    }
}
