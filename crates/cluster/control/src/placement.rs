//! Chooses the nodes of a group. In order of weight:
//!
//! 1. Each is on a machine of its own, and has the memory.
//! 2. No zone has more than two of the five, or else as few more as can be.
//! 3. The leader has just heard from each.
//! 4. A region's are not all those of its circuit's input, which must outlive them.
//! 5. The five already share a group, so that few sets of three machines hold any majority.
//! 6. They are the least loaded.
//!
//! `journal/placement.md` has what the fifth gains and costs.

use std::collections::{BTreeMap, BTreeSet};

use regraft_store::{MAX_REPLICAS, SAVED_COPIES};

use crate::command::{Command, Refusal};
use crate::group::{Group, NewGroup, Purpose};
use crate::ids::{CircuitId, NodeId};
use crate::state::State;

/// A zone with no more of a group's seats can be lost.
const SAFE_SEATS_IN_ZONE: usize = MAX_REPLICAS - SAVED_COPIES;
/// A set of nodes is used again if that leaves none of them with more than the least loaded nodes would
/// have, and this share besides: of that load, or of the memory that is left, if that is less.
const COPYSET_SLACK: f64 = 0.25;

/// What one replica asks of its node.
#[derive(Clone, Copy)]
pub(crate) struct Need {
    bytes: u64,
    is_searched: bool,
}

impl Need {
    pub fn of(group: &Group) -> Self {
        Self {
            bytes: group.bytes,
            is_searched: group.is_searched(),
        }
    }
}

/// A member, with what has been put on it so far.
struct Candidate {
    id: NodeId,
    machine: usize,
    zone: usize,
    takes_seats: bool,
    is_doubted: bool,
    memory_bytes: u64,
    reserved_bytes: u64,
    held_bytes: u64,
    /// Those that it is in.
    copysets: Vec<usize>,
}

impl Candidate {
    fn has_room(&self, need: Need) -> bool {
        let free_bytes = self.memory_bytes.saturating_sub(self.reserved_bytes);
        self.takes_seats && (!need.is_searched || need.bytes <= free_bytes)
    }

    /// Searched groups are spread by memory, and the others by disk.
    fn load_with(&self, need: Need) -> f64 {
        match need.is_searched {
            true => {
                (self.reserved_bytes as f64 + need.bytes as f64) / self.memory_bytes.max(1) as f64
            }
            false => self.held_bytes as f64 + need.bytes as f64,
        }
    }
}

/// Nodes that share some groups.
struct Copyset {
    nodes: Vec<usize>,
    groups: u64,
}

/// How badly a seat lies beside its group's others. Less is better.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Crowding {
    on_machine: usize,
    over_zone_limit: usize,
}

/// Places groups one after another. It counts each against its nodes at once, so one proposal can hold
/// thousands.
pub struct Placer {
    nodes: Vec<Candidate>,
    places: BTreeMap<NodeId, usize>,
    /// The nodes of each zone that take seats.
    zones: Vec<Vec<usize>>,
    copysets: Vec<Copyset>,
    /// Whether a group may have several seats on a machine, which guards against the loss of a process.
    shares_machines: bool,
    /// How many seats a group can have now.
    pub(crate) group_size: usize,
    /// Those of the running circuits.
    owners: BTreeMap<CircuitId, NodeId>,
    /// The holders of those circuits' inputs.
    inputs: BTreeMap<CircuitId, Vec<NodeId>>,
    /// The names of a few nodes that would take seats but for their disks.
    full: Vec<String>,
}

/// Numbers values in the order in which they are first seen.
fn number<T: Ord>(seen: &mut BTreeMap<T, usize>, value: T) -> usize {
    let next = seen.len();
    *seen.entry(value).or_insert(next)
}

/// Whether the loss of `nodes` would be that of all the `holders` of some group.
fn covers(nodes: &[usize], holders: &[usize]) -> bool {
    !holders.is_empty() && holders.iter().all(|it| nodes.contains(it))
}

impl Placer {
    /// For the cluster as it stands in `state`.
    pub fn new(state: &State) -> Self {
        let mut members = Vec::from_iter(state.nodes());
        members.sort_by_key(|(id, _)| id.shuffled());
        let (mut machines, mut zone_names) = (BTreeMap::new(), BTreeMap::new());
        let nodes = Vec::from_iter(members.iter().map(|&(&id, node)| Candidate {
            id,
            machine: number(&mut machines, &node.profile.machine),
            zone: number(&mut zone_names, &node.profile.zone),
            takes_seats: node.takes_seats(),
            is_doubted: false,
            memory_bytes: node.profile.memory_bytes,
            reserved_bytes: state.index.load(id).reserved_bytes(),
            held_bytes: state.index.load(id).held_bytes,
            copysets: Vec::new(),
        }));
        let mut zones = vec![Vec::new(); zone_names.len()];
        for (place, node) in nodes.iter().enumerate().filter(|(_, it)| it.takes_seats) {
            zones[node.zone].push(place);
        }

        let storing = || {
            members
                .iter()
                .map(|it| it.1)
                .zip(&nodes)
                .filter(|it| it.0.keeps_seats())
        };
        let live = || {
            storing()
                .filter(|it| it.0.takes_seats())
                .map(|it| it.1.machine)
        };
        let shares_machines = state.settings().allows_few_hosts
            && BTreeSet::from_iter(storing().map(|it| it.1.machine)).len() < SAVED_COPIES;
        let most_seats = if shares_machines {
            live().count()
        } else {
            BTreeSet::from_iter(live()).len()
        };
        let full = storing().filter(|it| it.0.is_up() && !it.0.takes_seats());
        let full = full
            .map(|it| it.0.profile.name.clone())
            .take(MAX_REPLICAS)
            .collect();
        let owned = |&node| (state.index.load(node).circuits.iter()).map(move |&it| (it, node));
        let owners = BTreeMap::from_iter(state.nodes().keys().flat_map(owned));
        let input = |&id| {
            let files = state.circuit(id).ok()?.input?.files;
            Some((id, state.group(files.group).ok()?.nodes().collect()))
        };
        let mut placer = Self {
            inputs: owners.keys().filter_map(input).collect(),
            owners,
            places: nodes.iter().map(|it| it.id).zip(0..).collect(),
            nodes,
            zones,
            copysets: Vec::new(),
            shares_machines,
            group_size: most_seats.min(MAX_REPLICAS),
            full,
        };
        for (ids, &groups) in &state.index.copysets {
            placer.add_copyset(placer.places_of(ids), groups);
        }
        placer
    }

    /// The same, which gives new groups other nodes than those that it `doubts`, where it can.
    pub fn doubting(mut self, doubts: impl Fn(NodeId) -> bool) -> Self {
        self.nodes
            .iter_mut()
            .for_each(|it| it.is_doubted = doubts(it.id));
        self
    }

    /// The same, which gives no seat to the `spared`.
    pub(crate) fn sparing(mut self, spared: &BTreeSet<NodeId>) -> Self {
        for &place in spared.iter().filter_map(|it| self.places.get(it)) {
            self.nodes[place].takes_seats = false;
        }
        self
    }

    /// The command that places `group`.
    pub fn place(&mut self, group: NewGroup) -> Result<Command, Refusal> {
        if self.group_size
            < if self.shares_machines {
                1
            } else {
                SAVED_COPIES
            }
        {
            return Err(match self.full.is_empty() {
                true => Refusal::TooFewMachines(self.group_size),
                false => Refusal::NoSpace(self.full.clone()),
            });
        }
        let need = Need {
            bytes: group.bytes,
            is_searched: group.purpose != Purpose::Files,
        };
        let mut fresh = Vec::new();
        for _ in 0..self.group_size {
            let is_doubted = |node| Some(self.nodes[self.places[&node]].is_doubted);
            let next = self.next_seat(&fresh, need, None, is_doubted);
            fresh.push(next.ok_or(Refusal::NoRoom(group.bytes))?);
        }
        let input = match group.purpose {
            Purpose::Region(fence) => self.inputs.get(&fence.circuit),
            Purpose::Files | Purpose::Bare => None,
        };
        let input = input.map_or_else(Vec::new, |it| self.places_of(it));
        self.part_from(&input, &mut fresh, need);
        let copyset = self
            .copyset_like(&fresh, need, &input)
            .unwrap_or_else(|| self.add_copyset(fresh, 0));
        let copyset = &mut self.copysets[copyset];
        let mut seats = Vec::from_iter(copyset.nodes.iter().map(|&it| self.nodes[it].id));
        // The first seat extracts, so the nodes take turns at it. The owner's comes last in line: it takes longer
        // to replace than a steward, and readers wait for both.
        let owner = match group.purpose {
            Purpose::Region(fence) => self.owners.get(&fence.circuit),
            Purpose::Files | Purpose::Bare => None,
        };
        seats.sort_by_key(|it| Some(it) == owner);
        let others = seats.iter().filter(|&it| Some(it) != owner).count().max(1);
        seats[..others].rotate_left(copyset.groups as usize % others);
        copyset.groups += 1;
        seats.iter().for_each(|&node| self.charge(node, need));
        Ok(Command::Place(group, seats))
    }

    /// The best node for one more seat beside `others`, if any lies better than `to_beat`. `is_busy` tells
    /// those that should be taken last, and gives `None` for those that cannot be.
    pub(crate) fn choose(
        &self,
        others: &[NodeId],
        need: Need,
        to_beat: Option<Crowding>,
        is_busy: impl Fn(NodeId) -> Option<bool>,
    ) -> Option<NodeId> {
        let place = self.next_seat(&self.places_of(others), need, to_beat, is_busy)?;
        Some(self.nodes[place].id)
    }

    /// The seat of `group` that lies worst beside the others, and how badly.
    pub(crate) fn worst_seat(&self, group: &Group) -> (Crowding, usize) {
        self.worst_of(&Vec::from_iter(group.nodes().map(|it| self.places[&it])))
    }

    /// Counts one more replica against `node`.
    pub(crate) fn charge(&mut self, node: NodeId, need: Need) {
        let node = &mut self.nodes[self.places[&node]];
        node.held_bytes = node.held_bytes.saturating_add(need.bytes);
        if need.is_searched {
            node.reserved_bytes += need.bytes;
        }
    }

    fn places_of(&self, nodes: &[NodeId]) -> Vec<usize> {
        nodes.iter().map(|it| self.places[it]).collect()
    }

    fn add_copyset(&mut self, mut nodes: Vec<usize>, groups: u64) -> usize {
        let copyset = self.copysets.len();
        nodes.sort_unstable();
        nodes
            .iter()
            .for_each(|&it| self.nodes[it].copysets.push(copyset));
        self.copysets.push(Copyset { nodes, groups });
        copyset
    }

    fn over_zone_limit(&self, zone: usize, others: &[usize]) -> usize {
        let in_zone = others.iter().filter(|&&it| self.nodes[it].zone == zone);
        (in_zone.count() + 1).saturating_sub(SAFE_SEATS_IN_ZONE)
    }

    fn on_machine(&self, machine: usize, others: &[usize]) -> usize {
        others
            .iter()
            .filter(|&&it| self.nodes[it].machine == machine)
            .count()
    }

    /// The last seat on a machine or in a zone has all of the others there before it.
    fn worst_of(&self, places: &[usize]) -> (Crowding, usize) {
        let crowding = |seat: usize| Crowding {
            on_machine: self.on_machine(self.nodes[places[seat]].machine, &places[..seat]),
            over_zone_limit: self.over_zone_limit(self.nodes[places[seat]].zone, &places[..seat]),
        };
        (0..places.len())
            .map(|seat| (crowding(seat), seat))
            .max()
            .unwrap_or_default()
    }

    fn next_seat(
        &self,
        others: &[usize],
        need: Need,
        to_beat: Option<Crowding>,
        is_busy: impl Fn(NodeId) -> Option<bool>,
    ) -> Option<usize> {
        let beats = |crowding| to_beat.is_none_or(|it| crowding < it);
        let mut best: Option<((Crowding, bool, f64), usize)> = None;
        for (zone, places) in self.zones.iter().enumerate() {
            let over_zone_limit = self.over_zone_limit(zone, others);
            if !beats(Crowding {
                on_machine: 0,
                over_zone_limit,
            }) {
                continue;
            }
            for &place in places.iter().filter(|&&it| self.nodes[it].has_room(need)) {
                let (node, load) = (&self.nodes[place], self.nodes[place].load_with(need));
                let rank = |on_machine, is_busy| {
                    (
                        (
                            Crowding {
                                on_machine,
                                over_zone_limit,
                            },
                            is_busy,
                            load,
                        ),
                        place,
                    )
                };
                if best.is_some_and(|it| it < rank(0, false)) {
                    continue;
                }
                let on_machine = self.on_machine(node.machine, others);
                if (on_machine == 0 || self.shares_machines && !others.contains(&place))
                    && let Some(is_busy) = is_busy(node.id)
                    && let rank @ ((crowding, ..), _) = rank(on_machine, is_busy)
                    && beats(crowding)
                    && best.is_none_or(|it| rank < it)
                {
                    best = Some(rank);
                }
            }
        }
        best.map(|(_, place)| place)
    }

    /// If the `fresh` nodes are all those of an `input`, it gives one seat to another node that lies as well.
    fn part_from(&self, input: &[usize], fresh: &mut [usize], need: Need) {
        if !covers(fresh, input) {
            return;
        }
        let is_free = |node| {
            let place = self.places[&node];
            (!self.nodes[place].is_doubted && !fresh.contains(&place)).then_some(false)
        };
        let parted = (0..fresh.len()).rev().find_map(|seat| {
            let mut set = fresh.to_vec();
            set.remove(seat);
            set.push(self.next_seat(&set, need, None, is_free)?);
            (!covers(&set, input) && self.worst_of(&set).0 <= self.worst_of(fresh).0).then_some(set)
        });
        parted.inspect(|it| fresh.copy_from_slice(it));
    }

    /// The most used copyset that has one of the `fresh` nodes, and is about as good as those beside an `input`.
    fn copyset_like(&self, fresh: &[usize], need: Need, input: &[usize]) -> Option<usize> {
        // The greatest alone would leave four nodes of nine idle, since five must include a loaded one.
        let loads = |set: &[usize]| {
            let each = set.iter().map(|&it| self.nodes[it].load_with(need));
            [
                each.clone().fold(0.0, f64::max),
                each.sum::<f64>() / set.len() as f64,
            ]
        };
        let limits = loads(fresh).map(|load| {
            let left = if need.is_searched { 1.0 - load } else { load };
            load + COPYSET_SLACK * load.min(left)
        });
        let (most_crowding, _) = self.worst_of(fresh);
        let doubted = |set: &[usize]| set.iter().filter(|&&it| self.nodes[it].is_doubted).count();
        let is_as_good = |&copyset: &usize| {
            let set = &self.copysets[copyset].nodes;
            set.len() == fresh.len()
                && (!covers(set, input) || covers(fresh, input))
                && doubted(set) <= doubted(fresh)
                && set.iter().all(|&it| self.nodes[it].has_room(need))
                && loads(set)
                    .into_iter()
                    .zip(limits)
                    .all(|(load, limit)| load <= limit)
                && self.worst_of(set).0 <= most_crowding
        };
        let near = fresh
            .iter()
            .flat_map(|&it| &self.nodes[it].copysets)
            .copied();
        near.filter(is_as_good)
            .max_by_key(|&it| self.copysets[it].groups)
    }
}
