//! Fold: a chain of steps or diffs collapses into its net effect, with the joined proof.

mod adapt;
mod closure;

use std::collections::BTreeMap;

use regraft_circuit::{Circuit, Gate, Kind, NO_WIRE};
use regraft_rules::Library;

pub use self::adapt::{Adapted, adapt};
use crate::canonical::{NONE, canonical, time_order};
use crate::replay::{Replay, ReplayError};
use crate::rewrite::{Rewrite, RewriteError, Step};
use crate::spare::{Loan, replay_bytes};

/// A canonical rewrite, and where it stands in the circuit that was folded.
#[derive(Clone, Debug)]
pub struct Win {
    /// The net effect of one independent group of steps.
    pub rewrite: Rewrite,
    /// For each gate of the rewrite's `before`, its place in the circuit.
    pub consumed: Vec<u32>,
    /// For each gate of the rewrite's `after`, its number in the chain that was folded.
    pub made: Vec<u32>,
}

/// Replays `steps` on `circuit` with exact angles, and returns one win for each group of steps that
/// shares no gate with the others. A group is left out if it changes nothing, or if one of its
/// steps would make an angle past [its limits](regraft_circuit::Angle::is_within_limits).
///
/// Placeholders in the circuit are stepped over, and are not listed in any win.
pub fn fold_steps(
    library: &Library,
    circuit: &Circuit,
    steps: &[Step],
) -> Result<Vec<Win>, ReplayError> {
    let _loan = borrow(library, [steps])?;
    let (replay, numbers) = replayed(library, circuit, steps)?;
    split(replay, circuit, &numbers)
}

/// The same with one win for each connected part of `circuit`, which consumes all of that part. Its
/// groups may each close a cycle unless the others are placed too.
pub fn fold_whole(
    library: &Library,
    circuit: &Circuit,
    steps: &[Step],
) -> Result<Vec<Win>, ReplayError> {
    let _loan = borrow(library, [steps])?;
    let (mut replay, numbers) = replayed(library, circuit, steps)?;
    let firsts = first_wires(circuit);
    let part_of = |place: u32| firsts[circuit.gates[place as usize].wires[0] as usize];
    let mut parts: BTreeMap<u32, Group> = BTreeMap::new();
    for place in 0..circuit.gates.len() as u32 {
        parts
            .entry(part_of(place))
            .or_default()
            .consumed
            .push(place);
    }
    for group in groups(&mut replay, circuit) {
        let part = parts.entry(part_of(group.consumed[0])).or_default();
        part.steps.extend(group.steps);
        part.is_oversized |= group.is_oversized;
    }
    wins(&replay, parts.into_values().collect(), &numbers)
}

/// The memory to fold these `proofs` together.
fn borrow<'a>(
    library: &Library,
    proofs: impl IntoIterator<Item = &'a [Step]>,
) -> Result<Loan, ReplayError> {
    let bytes = proofs.into_iter().map(|steps| replay_bytes(library, steps));
    Loan::of(bytes.sum()).ok_or(ReplayError::NoMemory)
}

/// The replay of `steps`, and the node of each gate number.
fn replayed<'a>(
    library: &'a Library,
    circuit: &Circuit,
    steps: &[Step],
) -> Result<(Replay<'a>, Vec<u32>), ReplayError> {
    let mut replay = Replay::new(library, circuit, steps.len());
    let mut numbers: Vec<u32> = (0..circuit.gates.len() as u32).collect();
    replay.run(steps, &mut numbers)?;
    Ok((replay, numbers))
}

/// For each wire, the lowest that gates connect it with.
fn first_wires(circuit: &Circuit) -> Vec<u32> {
    let mut lower = Vec::from_iter(0..circuit.wires);
    for gate in circuit.gates.iter().filter(|gate| gate.arity() == 2) {
        let [one, other] = gate.wires.map(|mut wire| {
            while lower[wire as usize] != wire {
                lower[wire as usize] = lower[lower[wire as usize] as usize];
                wire = lower[wire as usize];
            }
            wire
        });
        lower[one.max(other) as usize] = one.min(other);
    }
    for wire in 0..lower.len() {
        lower[wire] = lower[lower[wire] as usize];
    }
    lower
}

/// Folds a chain of placed rewrites, as [`fold_steps`] folds single steps.
///
/// The circuit's gates are numbered from zero, and each link appends the gates of its `after`. A
/// link lists the number of each gate of its `before`.
pub fn fold(
    library: &Library,
    circuit: &Circuit,
    chain: &[(&Rewrite, &[u32])],
) -> Result<Vec<Win>, ReplayError> {
    let _loan = borrow(library, chain.iter().map(|(rewrite, _)| rewrite.steps()))?;
    let steps = chain.iter().map(|(rewrite, _)| rewrite.steps().len()).sum();
    let mut replay = Replay::new(library, circuit, steps);
    let mut numbers: Vec<u32> = (0..circuit.gates.len() as u32).collect();
    for &(rewrite, consumed) in chain {
        let local = consumed
            .iter()
            .map(|&number| numbers.get(number as usize).copied());
        let mut local: Vec<u32> = local.collect::<Option<_>>().ok_or(ReplayError::Mismatch)?;
        let edges = replay.first_edges(rewrite.before(), &local);
        replay.run(rewrite.steps(), &mut local)?;
        numbers.extend(standing(&replay, rewrite.after(), edges).ok_or(ReplayError::Mismatch)?);
    }
    if !replay.oversized.is_empty() {
        return Err(RewriteError::Angles.into());
    }
    split(replay, circuit, &numbers)
}

/// The nodes of the gates of `circuit`, which stands on the wires that start at `edges`.
pub(crate) fn standing(
    replay: &Replay<'_>,
    circuit: &Circuit,
    mut edges: Vec<u32>,
) -> Option<Vec<u32>> {
    let node = |gate: &Gate| {
        let mut wires = gate.wires().iter();
        wires.try_fold(NONE, |_, &wire| advance(replay, &mut edges[wire as usize]))
    };
    circuit.gates.iter().map(node).collect()
}

/// Moves `edge` past the next gate on its wire, and returns that gate.
fn advance(replay: &Replay<'_>, edge: &mut u32) -> Option<u32> {
    while *edge != NONE {
        let (index, port) = replay.head(*edge);
        let node = replay.nodes.get(index as usize)?;
        *edge = node.outputs[port];
        if node.kind != Kind::PLACEHOLDER {
            return Some(index);
        }
    }
    None
}

/// Steps that depend on each other, and the gates of the circuit that they consume.
#[derive(Default)]
struct Group {
    steps: Vec<u32>,
    consumed: Vec<u32>,
    is_oversized: bool,
}

/// The groups of steps that share no gate.
fn groups(replay: &mut Replay<'_>, circuit: &Circuit) -> Vec<Group> {
    let mut groups: Vec<Group> = Vec::new();
    let mut places: Vec<u32> = Vec::with_capacity(replay.applied.len());
    for step in 0..replay.applied.len() as u32 {
        // A group is named after its first step.
        let known = places.get(replay.group(step) as usize).copied();
        let place = known.unwrap_or_else(|| {
            groups.push(Group::default());
            groups.len() as u32 - 1
        });
        places.push(place);
        groups[place as usize].steps.push(step);
    }
    for (index, node) in (0..).zip(&replay.nodes[..circuit.gates.len()]) {
        if let Some(&place) = places.get(node.step as usize) {
            groups[place as usize].consumed.push(index);
        }
    }
    for &step in &replay.oversized {
        groups[places[step as usize] as usize].is_oversized = true;
    }
    groups
}

fn split(
    mut replay: Replay<'_>,
    circuit: &Circuit,
    numbers: &[u32],
) -> Result<Vec<Win>, ReplayError> {
    let groups = groups(&mut replay, circuit);
    wins(&replay, groups, numbers)
}

/// The effects that change something. `numbers` gives the node of each gate number.
fn wins(replay: &Replay<'_>, groups: Vec<Group>, numbers: &[u32]) -> Result<Vec<Win>, ReplayError> {
    let mut number_of = vec![NONE; replay.nodes.len()];
    for (number, &node) in numbers.iter().enumerate() {
        number_of[node as usize] = number as u32;
    }
    let is_idle = |win: &Win| win.rewrite.before() == win.rewrite.after();
    let effects = effects(replay, groups, number_of);
    effects
        .filter(|it| !it.as_ref().is_ok_and(is_idle))
        .collect()
}

/// The net effect of each group. `number_of` names the nodes that it makes.
fn effects(
    replay: &Replay<'_>,
    groups: Vec<Group>,
    number_of: Vec<u32>,
) -> impl Iterator<Item = Result<Win, ReplayError>> {
    let mut scratch = vec![NONE; replay.nodes.len()];
    let mut ending_at = vec![NONE; replay.edge_count()];
    let win = move |group: Group| {
        let (before, stretches) = before_of(replay, &group.consumed, &mut ending_at);
        let after = after_of(replay, &stretches, &mut scratch)?;
        let (spelled_before, spelled_after) = canonical(&before.circuit, &after.circuit);
        let consumed = before.nodes_at(&spelled_before.origins);
        let made = after.nodes_at(&spelled_after.origins);
        let steps = renumber(replay, &group.steps, &consumed, &mut scratch);
        Ok(Win {
            rewrite: Rewrite::new(spelled_before.circuit, spelled_after.circuit, steps)?,
            consumed,
            made: made.iter().map(|&node| number_of[node as usize]).collect(),
        })
    };
    let groups = groups.into_iter().filter(|group| !group.is_oversized);
    groups.map(win)
}

/// One side of a group, and the node behind each of its gates.
struct Side {
    circuit: Circuit,
    nodes: Vec<u32>,
}

impl Side {
    fn nodes_at(&self, places: &[u32]) -> Vec<u32> {
        places
            .iter()
            .map(|&place| self.nodes[place as usize])
            .collect()
    }
}

/// The consumed gates, with a wire for each unbroken stretch of them along a qubit. Also returns the
/// first and last edge of each stretch. `ending_at` is a table by edge, which is left empty again.
fn before_of(
    replay: &Replay<'_>,
    consumed: &[u32],
    ending_at: &mut [u32],
) -> (Side, Vec<(u32, u32)>) {
    let mut stretches: Vec<(u32, u32)> = Vec::new();
    let mut gates = Vec::with_capacity(consumed.len());
    let mut nodes = Vec::with_capacity(consumed.len());
    for &index in consumed {
        let node = &replay.nodes[index as usize];
        let mut wires = [NO_WIRE; 2];
        for (port, wire) in wires.iter_mut().enumerate().take(node.arity()) {
            *wire = std::mem::replace(&mut ending_at[node.inputs[port] as usize], NONE);
            if *wire == NONE {
                *wire = stretches.len() as u32;
                stretches.push((node.inputs[port], NONE));
            }
            stretches[*wire as usize].1 = node.outputs[port];
            ending_at[node.outputs[port] as usize] = *wire;
        }
        if node.kind != Kind::PLACEHOLDER {
            gates.push(Gate {
                op: replay.op(node),
                wires,
            });
            nodes.push(index);
        }
    }
    for &(_, last) in &stretches {
        ending_at[last as usize] = NONE;
    }
    (
        Side {
            circuit: Circuit {
                wires: stretches.len() as u32,
                gates,
            },
            nodes,
        },
        stretches,
    )
}

/// The gates that now stand on the stretches, in time order.
fn after_of(
    replay: &Replay<'_>,
    stretches: &[(u32, u32)],
    places: &mut [u32],
) -> Result<Side, ReplayError> {
    let mut found: Vec<(u32, Gate)> = Vec::new();
    let mut previous: Vec<[u32; 2]> = Vec::new();
    for (wire, &(mut edge, last)) in stretches.iter().enumerate() {
        let mut earlier = NONE;
        while edge != last {
            let (index, port) = replay.head(edge);
            let node = replay.nodes.get(index as usize).ok_or(ReplayError::Cycle)?;
            edge = node.outputs[port];
            if node.kind == Kind::PLACEHOLDER {
                continue;
            }
            let place = &mut places[index as usize];
            if *place == NONE {
                *place = found.len() as u32;
                found.push((
                    index,
                    Gate {
                        op: replay.op(node),
                        wires: [NO_WIRE; 2],
                    },
                ));
                previous.push([NONE; 2]);
            }
            found[*place as usize].1.wires[port] = wire as u32;
            previous[*place as usize][port] = std::mem::replace(&mut earlier, *place);
        }
    }
    let order = time_order(&previous, 0..found.len() as u32).ok_or(ReplayError::Cycle)?;
    let (nodes, gates) = order
        .iter()
        .map(|&place| found[place as usize].clone())
        .unzip();
    Ok(Side {
        circuit: Circuit {
            wires: stretches.len() as u32,
            gates,
        },
        nodes,
    })
}

/// The group's steps, with anchors counted from the gates of its own `before`.
fn renumber(
    replay: &Replay<'_>,
    steps: &[u32],
    consumed: &[u32],
    numbers: &mut [u32],
) -> Vec<Step> {
    let applied = steps.iter().map(|&step| &replay.applied[step as usize]);
    let made = applied.clone().flat_map(|applied| applied.made.clone());
    for (number, node) in consumed.iter().copied().chain(made).enumerate() {
        numbers[node as usize] = number as u32;
    }
    let renumbered = |step: Step| Step {
        anchor: numbers[step.anchor as usize],
        ..step
    };
    applied.map(|applied| renumbered(applied.step)).collect()
}
