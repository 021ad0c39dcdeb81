//! Sees to it that every running circuit has an owner that answers.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use super::Planner;
use crate::command::{Command, Fence};
use crate::ids::{CircuitId, NodeId};
use crate::job::Ending;
use crate::state::State;

const ALTERNATES: usize = 8;

/// A node that can own, with what it has been given so far.
struct Candidate {
    id: NodeId,
    memory_bytes: u64,
    free_bytes: u64,
    owner_bytes: u64,
    /// The part of that for circuits which are split. Their pieces must not wait for them.
    split_bytes: u64,
}

impl Candidate {
    /// Owners leave half of a node's memory to the groups that they will place, unless one alone needs more.
    fn has_room(&self, bytes: u64) -> bool {
        let taken_bytes = self.owner_bytes - self.split_bytes;
        let half_bytes = self.memory_bytes.saturating_sub(self.split_bytes) / 2;
        bytes <= self.free_bytes && (self.owner_bytes == 0 || taken_bytes + bytes <= half_bytes)
    }
}

fn candidates(state: &State) -> Vec<Candidate> {
    let able = state.nodes().iter().filter(|(_, it)| it.takes_circuits());
    let split_bytes = |&id: &CircuitId| {
        let circuit = state.circuit(id).ok().filter(|it| it.split.is_some())?;
        Some(circuit.input?.owner_bytes)
    };
    Vec::from_iter(able.map(|(&id, node)| {
        Candidate {
            id,
            memory_bytes: node.profile.memory_bytes,
            free_bytes: state.free_bytes(id),
            owner_bytes: state.index.load(id).owner_bytes,
            split_bytes: state
                .index
                .load(id)
                .circuits
                .iter()
                .filter_map(split_bytes)
                .sum(),
        }
    }))
}

pub(super) fn plan(
    state: &State,
    circuits: &BTreeSet<CircuitId>,
    Planner { spared, slow, .. }: &Planner,
    now_ms: u64,
) -> Vec<Command> {
    let most_bytes = state
        .nodes()
        .values()
        .map(|it| it.profile.memory_bytes)
        .max();
    let is_at_work = |node| {
        state
            .node(node)
            .is_ok_and(|it| it.is_up() && !it.is_draining)
    };
    let (mut commands, mut waiting) = (Vec::new(), Vec::new());
    for &id in circuits {
        let job = &state.jobs()[&id.job];
        let circuit = &job.circuits[id.place as usize];
        let fence = Fence {
            circuit: id,
            epoch: circuit.epoch,
        };
        let mut fail =
            |reason: String| commands.push(Command::Finish(fence, Ending::Failed(reason)));
        match circuit.input.map(|it| it.owner_bytes) {
            None if now_ms >= job.deadline_ms() => fail("it was not uploaded in time".into()),
            None => {}
            Some(_) if circuit.owner.is_some_and(is_at_work) => {}
            Some(bytes)
                if most_bytes.is_some_and(|most| most < bytes) && circuit.best.is_none() =>
            {
                fail(format!(
                    "it would not fit in memory: it needs a node with {} MiB to spare",
                    bytes.div_ceil(1 << 20)
                ));
            }
            Some(bytes) => waiting.push((job, bytes, fence)),
        }
    }
    if waiting.is_empty() {
        return commands;
    }

    waiting.sort_by_key(|&(job, bytes, _)| {
        (
            Reverse(job.submission.priority),
            job.deadline_ms(),
            Reverse(bytes),
        )
    });
    let mut nodes = candidates(state);
    nodes.retain(|it| !spared.contains(&it.id));
    for (_, bytes, fence) in waiting {
        // An owner's checking grows with its size, so this spreads the work too.
        let mut roomy = Vec::from_iter(nodes.iter_mut().filter(|it| it.has_room(bytes)));
        if roomy.iter().any(|it| !slow.contains(&it.id)) {
            roomy.retain(|it| !slow.contains(&it.id));
        }
        // One death should not take both an owner and a steward.
        let regions =
            &state.jobs()[&fence.circuit.job].circuits[fence.circuit.place as usize].regions;
        let first_seats = regions
            .iter()
            .filter_map(|it| state.groups().get(it)?.seats.first());
        let stewards = BTreeSet::from_iter(first_seats.map(|it| it.node));
        if roomy.iter().filter(|it| !stewards.contains(&it.id)).count() > 1 {
            roomy.retain(|it| !stewards.contains(&it.id));
        }
        // The idlest may be the one that has just resigned, so successive owners take turns among a few.
        if let Some(turn) = (fence.epoch as usize / 2).checked_rem(roomy.len().min(ALTERNATES)) {
            let (_, node, _) = roomy.select_nth_unstable_by_key(turn, |it| {
                (it.owner_bytes, Reverse(it.free_bytes), it.id)
            });
            node.free_bytes -= bytes;
            node.owner_bytes += bytes;
            commands.push(Command::Assign(fence, node.id));
        }
    }
    commands
}
