//! The steps of a rewrite, replayed on gates that are only like its own.

use regraft_circuit::{Circuit, NonClifford};
use regraft_rules::{Library, Pattern, Rule};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::closure::Network;
use super::{Win, effects, groups, standing};
use crate::canonical::NONE;
use crate::replay::{Replay, ReplayError};
use crate::rewrite::Rewrite;

/// What [`adapt`] makes of a rewrite.
pub struct Adapted {
    /// In each, `made` gives a gate's place in the old rewrite's `after`, or `u32::MAX` if it has none.
    /// Some may change nothing.
    pub wins: Vec<Win>,
    /// For gates of the circuit that no placed win consumes: the place of each, and that of its like in
    /// that `after`. The surest come first.
    pub likes: Vec<(u32, u32)>,
    /// Whether every step held.
    pub is_whole: bool,
}

/// Folds those steps of `rewrite` that hold on `circuit`, whose angles and wiring may differ from its
/// `before`. `places` gives, for each gate of `before`, its like in `circuit`.
///
/// A step that fails is left out, and the gates that it would only have passed stand for those that it
/// would have made. Steps that lose more than what is left of their descendants gains are left out too.
/// The wins may close a cycle.
pub fn adapt(
    library: &Library,
    rewrite: &Rewrite,
    circuit: &Circuit,
    places: &[Option<u32>],
) -> Result<Adapted, ReplayError> {
    let _loan = super::borrow(library, [rewrite.steps()])?;
    let trace = Trace::of(library, rewrite)?;
    let mut is_taken = vec![true; rewrite.steps().len()];
    let (mut replay, mut nodes) = trace.follow(circuit, places, &mut is_taken)?;
    let is_whole = replay.applied.len() == is_taken.len();
    if !is_whole {
        let pays = network(library, &replay).best_closure();
        if pays.contains(&false) {
            let taken = is_taken.iter_mut().filter(|it| **it);
            taken.zip(pays).for_each(|(it, pays)| *it = pays);
            (replay, nodes) = trace.follow(circuit, places, &mut is_taken)?;
        }
    }
    let mut end_of = vec![NONE; replay.nodes.len()];
    for (&number, end) in trace.after.iter().zip(0..) {
        if let Some(slot) = end_of.get_mut(nodes[number as usize] as usize) {
            *slot = end;
        }
    }
    let groups = groups(&mut replay, circuit);
    let is_untouched =
        |&(at, end): &(u32, u32)| replay.nodes[at as usize].step == NONE && end != NONE;
    let ends = (0..circuit.gates.len() as u32).zip(end_of.iter().copied());
    let mut likes = Vec::from_iter(ends.filter(is_untouched));
    if !is_whole {
        // These serve the gates of a win that is refused.
        is_taken.fill(false);
        let (_, nodes) = trace.follow(circuit, places, &mut is_taken)?;
        let ends = trace.after.iter().map(|&it| nodes[it as usize]).zip(0..);
        likes.extend(ends.filter(|it| it.0 != NONE));
    }
    Ok(Adapted {
        likes,
        // Steps that stop halfway may leave a group that is no circuit.
        wins: effects(&replay, groups, end_of).flatten().collect(),
        is_whole,
    })
}

/// What a rewrite's steps do on its own gates, in the numbers that they give those.
struct Trace<'a> {
    library: &'a Library,
    rewrite: &'a Rewrite,
    /// The left side of one step after another.
    consumed: Vec<u32>,
    /// The gates of its `after`.
    after: Vec<u32>,
}

impl<'a> Trace<'a> {
    fn of(library: &'a Library, rewrite: &'a Rewrite) -> Result<Self, ReplayError> {
        let mut replay = Replay::new(library, rewrite.before(), rewrite.steps().len());
        let mut nodes = Vec::from_iter(0..rewrite.before().gates.len() as u32);
        let (edges, mut consumed) = (replay.first_edges(rewrite.before(), &nodes), Vec::new());
        for &step in rewrite.steps() {
            replay.run(&[step], &mut nodes)?;
            let gates = library.rules()[step.rule.0 as usize].left.len();
            consumed.extend_from_slice(&replay.matched[..gates]);
        }
        let mut after = standing(&replay, rewrite.after(), edges).ok_or(ReplayError::Mismatch)?;
        let mut number_of = vec![NONE; replay.nodes.len()];
        (nodes.iter().zip(0..)).for_each(|(&node, number)| number_of[node as usize] = number);
        (consumed.iter_mut().chain(&mut after)).for_each(|it| *it = number_of[*it as usize]);
        Ok(Self {
            library,
            rewrite,
            consumed,
            after,
        })
    }

    /// Replays on `circuit` each step that `is_taken`, and strikes out those that fail. Also returns the
    /// node that stands for each number, or `NONE`.
    fn follow(
        &self,
        circuit: &Circuit,
        places: &[Option<u32>],
        is_taken: &mut [bool],
    ) -> Result<(Replay<'a>, Vec<u32>), ReplayError> {
        let mut replay = Replay::new(self.library, circuit, is_taken.len());
        let mut nodes = Vec::from_iter(places.iter().map(|place| place.unwrap_or(NONE)));
        let (mut consumed, mut passes) = (self.consumed.iter(), FxHashMap::default());
        for (&step, is_taken) in self.rewrite.steps().iter().zip(is_taken) {
            let rule = &self.library.rules()[step.rule.0 as usize];
            let left = consumed.by_ref().take(rule.left.len());
            let left = Nodes::from_iter(left.map(|&it| nodes[it as usize]));
            // A gate that has been held up may match where it stands, and would displace other steps' gates.
            *is_taken = *is_taken
                && left[0] != NONE
                && replay.find(rule, left[0]).is_some()
                && (left.iter().zip(&replay.matched))
                    .all(|(&it, &found)| it == found || it == NONE)
                && match replay.run(&[step], &mut nodes) {
                    Err(ReplayError::Mismatch) => false,
                    other => other.map(|()| true)?,
                };
            if !*is_taken {
                let likes = passes.entry(step.rule).or_insert_with(|| passed(rule));
                nodes.extend(
                    likes
                        .iter()
                        .map(|&at| *left.get(at as usize).unwrap_or(&NONE)),
                );
            }
        }
        Ok((replay, nodes))
    }
}

type Nodes = SmallVec<[u32; 16]>;

/// For each gate of the rule's right side, the place of the one on its left that is most like it, or `NONE`.
fn passed(rule: &Rule) -> Nodes {
    let likenesses: [fn(&Pattern, &Pattern) -> bool; 3] = [
        |a, b| a.wires == b.wires && a.angle == b.angle,
        |a, b| a.angle == b.angle && a.angle.as_variable().is_some(),
        |a, b| a.wires == b.wires,
    ];
    let mut right = Nodes::from_elem(NONE, rule.right.len());
    let mut free = Nodes::from_iter(0..rule.left.len() as u32);
    for is_like in likenesses {
        for (at, new) in right.iter_mut().zip(&rule.right).filter(|it| *it.0 == NONE) {
            let mut olds = free.iter().map(|&it| &rule.left[it as usize]);
            if let Some(found) = olds.position(|old| old.kind == new.kind && is_like(old, new)) {
                *at = free.remove(found);
            }
        }
    }
    right
}

/// The steps of `replay`. Each gains the two-qubit gates and the rotations that it removes.
fn network(library: &Library, replay: &Replay<'_>) -> Network {
    let (mut gains, mut links) = (vec![0; replay.applied.len()], Vec::new());
    let (mut steps, mut maker) = (replay.applied.iter().zip(0..).peekable(), NONE);
    for (node, index) in replay.nodes.iter().zip(0..) {
        if let Some((_, step)) = steps.next_if(|it| it.0.made.start == index) {
            maker = step;
        }
        let rotations = NonClifford::of_op(&replay.op(node), library.gate_set());
        let cost = i32::from(node.arity() == 2) + (rotations.t + rotations.other_rotations) as i32;
        if maker != NONE {
            gains[maker as usize] -= cost;
        }
        if node.step != maker {
            gains[node.step as usize] += cost;
            links.extend((maker != NONE).then_some((node.step, maker)));
        }
    }
    links.dedup();
    let mut network = Network::new(gains);
    (links.into_iter()).for_each(|(child, parent)| network.link(child, parent));
    network
}
