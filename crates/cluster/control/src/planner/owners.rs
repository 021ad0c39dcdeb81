//! Sees to it that every running circuit has an owner that makes progress.

mod records;
mod room;

use std::cmp::Reverse;
use std::collections::BTreeSet;

use self::records::Records;
use self::room::{Claim, Room};
use super::Planner;
use super::progress::{absence, lack_of_replicas};
use crate::command::{Command, Fence};
use crate::ids::{CircuitId, NodeId};
use crate::job::{Ending, Job};
use crate::legacy::Trouble;
use crate::progress::Holdup;
use crate::state::State;

/// A circuit is bulky if its owner takes more than one part in so many of the largest node.
const BULKY_PART: u64 = 4;
const ALTERNATES: usize = 8;
/// About what a gate takes in its owner, and how many times that in five replicas with room for their rounds.
const OWNER_BYTES_PER_GATE: u64 = 250;
const GROUPS_PER_OWNER: f64 = 6.0;
/// One core checks what about so many workers find.
const WORKERS_PER_CORE: u64 = 8;

/// A node that can own, with what it has been given so far.
#[derive(Clone)]
struct Candidate {
    id: NodeId,
    memory_bytes: u64,
    free_bytes: u64,
    owner_bytes: u64,
    /// The part of that for circuits which are split. Their pieces must not wait for them.
    split_bytes: u64,
    /// Its cores for owners if it stores, and else 0.
    steady_cores: u64,
}

impl Candidate {
    /// Owners leave half of a node's memory to the groups that they will place, unless one alone needs more.
    pub fn has_room(&self, bytes: u64) -> bool {
        let taken_bytes = self.owner_bytes - self.split_bytes;
        let half_bytes = self.memory_bytes.saturating_sub(self.split_bytes) / 2;
        bytes <= self.free_bytes && (self.owner_bytes == 0 || taken_bytes + bytes <= half_bytes)
    }

    fn stores(&self) -> bool {
        self.steady_cores > 0
    }

    /// Gives it an owner of so many `bytes`.
    fn take(&mut self, bytes: u64) {
        self.free_bytes -= bytes;
        self.owner_bytes += bytes;
    }
}

fn candidates(state: &State, planner: &Planner) -> Vec<Candidate> {
    let able = state.nodes().iter().filter(|(_, it)| it.takes_circuits());
    let split_bytes = |&id: &CircuitId| {
        let circuit = state.circuit(id).ok().filter(|it| it.split.is_some())?;
        Some(circuit.input?.owner_bytes)
    };
    let records = Records::of(state);
    Vec::from_iter(able.map(|(&id, node)| {
        let cores = planner.progress.load(id).cores.max(node.profile.threads);
        Candidate {
            id,
            memory_bytes: node.profile.memory_bytes,
            free_bytes: state.free_bytes(id).saturating_sub(records.bytes_on(id)),
            owner_bytes: state.index.load(id).owner_bytes,
            split_bytes: state
                .index
                .load(id)
                .circuits
                .iter()
                .filter_map(split_bytes)
                .sum(),
            steady_cores: u64::from(node.profile.stores) * u64::from(cores.max(1)),
        }
    }))
}

/// How much the storing nodes can own. They are the ones that last, so an owner is best there. But they must have
/// the memory for the groups too, and the cores to keep up with the workers.
struct SteadyRoom {
    /// The share of each one's memory that the groups leave.
    spare_share: f64,
    bytes_per_core: u64,
}

impl SteadyRoom {
    fn of(state: &State, nodes: &[Candidate]) -> Self {
        let is_running = |it: &&Job| it.finished_ms.is_none() && state.now_ms() < it.deadline_ms();
        let jobs = state.jobs().values().filter(is_running);
        // Most circuits may have yet to be uploaded.
        let gates = jobs.fold(0, |sum, it| it.submission.gates.saturating_add(sum));
        let inputs = (state.index.running.iter()).filter(|&&it| state.postponed_for(it).is_empty());
        let inputs = inputs.filter_map(|&it| state.circuit(it).ok()?.input);
        let all_bytes = (inputs.map(|it| it.owner_bytes).sum::<u64>())
            .max(gates.saturating_mul(OWNER_BYTES_PER_GATE));
        let steady = nodes.iter().filter(|it| it.steady_cores > 0);
        let memory_bytes: f64 = steady.map(|it| it.memory_bytes as f64).sum();
        Self {
            spare_share: 1.0 - GROUPS_PER_OWNER * all_bytes as f64 / memory_bytes,
            bytes_per_core: (all_bytes / state.threads().max(1)).saturating_mul(WORKERS_PER_CORE),
        }
    }

    fn admits(&self, node: &Candidate, bytes: u64) -> bool {
        (node.owner_bytes + bytes) as f64 <= self.spare_share * node.memory_bytes as f64
            && node.owner_bytes < node.steady_cores.saturating_mul(self.bytes_per_core)
    }
}

/// Keeps only those of `nodes` that are `better`, if at least so many are.
fn prefer(nodes: &mut Vec<&mut Candidate>, least: usize, better: impl Fn(&Candidate) -> bool) {
    if nodes.iter().filter(|it| better(it)).take(least).count() == least {
        nodes.retain(|it| better(it));
    }
}

/// What comes of a look at some circuits.
#[derive(Default)]
pub(super) struct Decisions {
    pub commands: Vec<Command>,
    /// Those that are taken from a hindered owner.
    pub moved: Vec<CircuitId>,
    pub holdups: Vec<(CircuitId, Holdup)>,
}

/// A circuit that needs a new owner.
struct Vacancy {
    fence: Fence,
    bytes: u64,
    /// That of its present owner, if that is up.
    hindrance: Option<Holdup>,
}

pub(super) fn plan(
    state: &State,
    circuits: &BTreeSet<CircuitId>,
    planner: &Planner,
    now_ms: u64,
) -> Decisions {
    let most_bytes = state
        .nodes()
        .values()
        .map(|it| it.profile.memory_bytes)
        .max();
    let is_at_work = |&node: &NodeId| {
        (state.node(node)).is_ok_and(|it| it.is_up() && !it.is_draining)
            && !planner.has_ended(node, now_ms)
    };
    let (mut decisions, mut vacancies) = (Decisions::default(), Vec::new());
    for &id in circuits {
        let job = &state.jobs()[&id.job];
        let circuit = &job.circuits[id.place as usize];
        let fence = Fence {
            circuit: id,
            epoch: circuit.epoch,
        };
        let Some(bytes) = circuit.input.map(|it| it.owner_bytes) else {
            if now_ms >= job.deadline_ms() {
                let failure = Ending::Failed("it was not uploaded in time".into());
                decisions.commands.push(Command::Finish(fence, failure));
            }
            continue;
        };
        let vacancy = |hindrance| Vacancy {
            fence,
            bytes,
            hindrance,
        };
        if let Some(holdup) = absence(state, id, now_ms) {
            (decisions.commands).extend(circuit.owner.map(|_| Command::Resign(fence)));
            decisions.holdups.push((id, holdup));
        } else if let Some(owner) = circuit.owner.filter(is_at_work) {
            match planner.progress.hindrance(state, (owner, id), now_ms) {
                Some(it) if planner.progress.may_move(id, now_ms) => {
                    vacancies.push(vacancy(Some(it)))
                }
                hindrance => {
                    let due_ms = job.deadline_of(circuit);
                    let trouble =
                        (state.trouble(id)).filter(|it| it.outlasts(owner, due_ms, now_ms));
                    decisions.hold(state, id, hindrance.or(trouble.map(Trouble::holdup)));
                }
            }
        } else if most_bytes.is_some_and(|most| most < bytes) {
            decisions.holdups.push((id, Holdup::TooLarge(bytes)));
        } else {
            vacancies.push(vacancy(None));
        }
    }
    if !vacancies.is_empty() {
        decisions.fill(state, vacancies, planner, now_ms);
    }
    decisions
}

impl Decisions {
    /// Notes what holds up a circuit that keeps its owner, which may have a `hindrance`.
    fn hold(&mut self, state: &State, id: CircuitId, hindrance: Option<Holdup>) {
        let holdup = lack_of_replicas(state, id).or(hindrance);
        self.holdups.extend(holdup.map(|it| (id, it)));
    }

    fn fill(&mut self, state: &State, mut vacancies: Vec<Vacancy>, planner: &Planner, now_ms: u64) {
        let mut nodes = candidates(state, planner);
        nodes.retain(|it| !planner.spared.contains(&it.id) && !planner.has_ended(it.id, now_ms));
        // Once a bulky circuit has been given back, its like would fill a node in turn, and keep all others out.
        let most_bytes = nodes.iter().map(|it| it.memory_bytes).max().unwrap_or(0);
        let is_bulky = |it: &Vacancy| it.bytes > most_bytes / BULKY_PART;
        let has_come_back = |it: &Vacancy| state.trouble(it.fence.circuit).is_some();
        let bulky_go_last = vacancies.iter().any(|it| is_bulky(it) && has_come_back(it));
        vacancies.sort_by_cached_key(|it| {
            let job = &state.jobs()[&it.fence.circuit.job];
            let priority = Reverse(job.submission.priority);
            let is_new = job.circuits[it.fence.circuit.place as usize]
                .rounds
                .is_empty();
            let size = (bulky_go_last && is_bulky(it), Reverse(it.bytes));
            (priority, job.deadline_ms(), is_new, size)
        });
        let (steady, has_nodes) = (SteadyRoom::of(state, &nodes), !nodes.is_empty());
        let mut room = Room::of(state, &mut nodes, now_ms);
        let priority = |it: &Vacancy| state.jobs()[&it.fence.circuit.job].submission.priority;
        for peers in vacancies.chunk_by(|a, b| priority(a) == priority(b)) {
            let mut waiting = Vec::new();
            for vacancy in peers {
                let (fence, id, bytes) = (vacancy.fence, vacancy.fence.circuit, vacancy.bytes);
                let claim = room.claim(id, &nodes);
                if let Ok(claim) = &claim
                    && let Some(node) = choose(
                        state,
                        (vacancy, claim),
                        &mut nodes,
                        (planner, &steady),
                        now_ms,
                    )
                {
                    node.take(bytes);
                    self.commands.push(Command::Assign(fence, node.id));
                    self.moved.extend(vacancy.hindrance.as_ref().map(|_| id));
                    let trouble = state.trouble(id).filter(|it| it.nodes.contains(&node.id));
                    self.holdups.extend(trouble.map(|it| (id, it.holdup())));
                    room.take(id, claim, &mut nodes);
                } else if vacancy.hindrance.is_some() {
                    self.hold(state, id, vacancy.hindrance.clone());
                } else {
                    let has_room = |_: &&Trouble| nodes.iter().any(|it| it.has_room(bytes));
                    let holdup = match (claim, state.trouble(id).filter(has_room)) {
                        _ if !has_nodes => Holdup::NoNode,
                        (Err(holdup), _) => holdup,
                        (_, Some(trouble)) => trouble.holdup(),
                        (_, None) => Holdup::NoRoom(bytes),
                    };
                    waiting.extend(holdup.is_lack_of_room().then_some((id, bytes)));
                    self.holdups.push((id, holdup));
                }
            }
            let suspensions = room.clear_for(&waiting, &nodes);
            if !suspensions.is_empty() {
                // What is free now is for those that wait, too.
                return self.commands.extend(suspensions);
            }
        }
    }
}

/// The best of `nodes` for `vacancy`. A hindered owner gives way only to one that is not.
fn choose<'a>(
    state: &State,
    (vacancy, claim): (&Vacancy, &Claim),
    nodes: &'a mut [Candidate],
    (planner, steady): (&Planner, &SteadyRoom),
    now_ms: u64,
) -> Option<&'a mut Candidate> {
    let Fence { circuit: id, epoch } = vacancy.fence;
    let mut roomy = Vec::from_iter(nodes.iter_mut().filter(|it| claim.suits(it, vacancy.bytes)));
    let least = usize::from(vacancy.hindrance.is_none());
    prefer(&mut roomy, least, |it| {
        (planner.progress.hindrance(state, (it.id, id), now_ms)).is_none()
    });
    if let Some(trouble) = state.trouble(id) {
        let due_ms = state.jobs()[&id.job].deadline_of(state.circuit(id).ok()?);
        let admits = trouble.admission(state, due_ms, now_ms);
        roomy.retain(|it| admits(it.id, it.memory_bytes));
        prefer(&mut roomy, 1, |it| !trouble.nodes.contains(&it.id));
        // Only a try shows that a node is mended, so once all have declined, every other try goes round them all.
        let tries = epoch as usize / 2;
        if tries % 2 == 1 && roomy.iter().all(|it| trouble.nodes.contains(&it.id)) {
            let turn = (tries / 2).checked_rem(roomy.len())?;
            return Some(roomy.swap_remove(turn));
        }
        // It may need more than was thought.
        let most_bytes = roomy.iter().map(|it| it.memory_bytes).max()?;
        let is_repeated = trouble.first_ms < trouble.last_ms;
        roomy.retain(|it| !is_repeated || it.memory_bytes >= most_bytes / 2);
    }
    prefer(&mut roomy, 1, |it| !planner.slow.contains(&it.id));
    // Two, since one alone may be the one that has just resigned.
    prefer(&mut roomy, 2, |it| steady.admits(it, vacancy.bytes));
    // One death should not take both an owner and a steward.
    let regions = state.circuit(id).ok()?.regions.iter();
    let first_seats = regions.filter_map(|it| state.groups().get(it)?.seats.first());
    let stewards = BTreeSet::from_iter(first_seats.map(|it| it.node));
    prefer(&mut roomy, 2, |it| !stewards.contains(&it.id));
    // The idlest may be the one that has just resigned, so successive owners take turns among a few.
    let turn = (epoch as usize / 2).checked_rem(roomy.len().min(ALTERNATES))?;
    // An owner's checking grows with its size, so this spreads the work too.
    roomy.select_nth_unstable_by_key(turn, |it| (it.owner_bytes, Reverse(it.free_bytes), it.id));
    Some(roomy.swap_remove(turn))
}
