//! Finding exact gates that undo each other, and so need only be right up to a phase.

use rustc_hash::FxHashMap;

use crate::prover::toffoli::atom::{Axis, Shape};
use crate::prover::toffoli::sweep::Goal;
use crate::prover::toffoli::values::{Event, Id, Term, Values, mix};

/// The most writes on a target that are looked past for a neighbouring Toffoli.
const MAX_PASSED: isize = 4;
/// So many Toffolis in a row on one target cost less in a stack than relaxed.
const MIN_STACK: usize = 32;

/// The narrowest first.
pub(super) fn goals(values: &Values, is_hurried: bool) -> Vec<Goal> {
    let (mut open, mut goals) = (FxHashMap::default(), Vec::new());
    let is_left = left_to_later_stages(values);
    for (event, id) in values.events.iter().zip(0..) {
        let shape = event.atom.shape;
        if shape.relaxed() == shape || is_left[id as usize] {
            continue;
        }
        let controls = product(values, event);
        match open.remove(&(controls, values.value(event.before()).0)) {
            Some(early) => goals.push(Goal::Relax([early, id], used_once(values, [early, id]))),
            None => _ = open.insert((controls, values.value(event.after).0), id),
        }
    }
    if is_hurried {
        keep_hidden(values, &mut goals);
    }
    goals.sort_by_key(|goal| goal.events()[1] - goal.events()[0]);
    goals
}

/// Keeps the pairs that phase folding cannot see, since a Toffoli between them changes one of their
/// wires, and those that can be inlined into such. Later stages relax most others for a fifth of the work.
fn keep_hidden(values: &Values, goals: &mut Vec<Goal>) {
    let mut sums = Vec::from_iter((0..values.versions.len() as u64).map(|id| mix(id + 1)));
    for event in (values.events.iter()).filter(|it| matches!(it.atom.shape, Shape::X | Shape::Cx)) {
        let versions = event.versions[..event.atom.width()].iter();
        sums[event.after as usize] = versions.fold(0, |sum, &version| sum ^ sums[version as usize]);
    }
    let sum = |version: Id| sums[version as usize];
    let mut is_kept = vec![false; values.events.len()];
    for goal in goals.iter() {
        let [early, late] = [0, 1].map(|at| values.event(goal.events()[at]));
        let is_same = |&own: &Id| sum(own) == sum(late.versions[values.leg_on(late, own)]);
        let is_hidden = early.atom.shape != Shape::Toffoli
            || !early.controls().iter().chain([&early.after]).all(is_same);
        (goal.events().iter()).for_each(|&id| is_kept[id as usize] = is_hidden);
    }
    goals.retain(|goal| {
        let is_kept = |id: Id| is_kept[id as usize];
        is_kept(goal.events()[0]) || sole_reader(values, goal.events()[0]).is_some_and(is_kept)
    });
}

/// By event, whether it is a Toffoli that later stages make cheaper than a Margolus gate: those of a
/// long stack, and those that differ by a negated control from the next on their target, as in a table.
fn left_to_later_stages(values: &Values) -> Vec<bool> {
    let mut is_left = vec![false; values.events.len()];
    let leg = |&(id, leg): &(Id, u8)| values.event(id).atom.leg(leg.into());
    let toffolis = |legs: &[(Id, u8)]| {
        let is_write = |it: &&_| leg(it).atom.shape == Shape::Toffoli && !leg(it).is_read();
        Vec::from_iter(legs.iter().filter(is_write).map(|&(id, _)| id))
    };
    let is_negated = |pair: &&[Id]| {
        let [early, late] = [0, 1].map(|at| values.event(pair[at]));
        values.term(early) == values.term(late) && product(values, early) != product(values, late)
    };
    for on in &values.wires {
        let runs = on.split(|it| leg(it).axis() != Some(Axis::X)).map(toffolis);
        let stacked = runs.filter(|run| run.len() >= MIN_STACK).flatten();
        let all = toffolis(on);
        let branches = all.windows(2).filter(is_negated).flatten().copied();
        stacked
            .chain(branches)
            .for_each(|id| is_left[id as usize] = true);
    }
    is_left
}

/// The same for gates that add the same. Only two controls can change places.
fn product(values: &Values, event: &Event) -> Term {
    let mut controls = values.signed_controls(event);
    if event.controls().len() == 2 {
        controls.sort_unstable();
    }
    controls
}

/// The Toffolis next to this one on its target, with no read between.
fn neighbours(values: &Values, id: Id) -> impl Iterator<Item = Id> {
    [-1, 1].into_iter().filter_map(move |way| {
        let near = (1..=MAX_PASSED).map_while(|step| values.ahead(id, way * step));
        let mut near = near.take_while(|(_, leg)| leg.axis() == Some(Axis::X));
        Some(near.find(|(_, leg)| leg.atom.shape == Shape::Toffoli)?.0)
    })
}

/// The control of two Toffolis that is best used only once. Two Margolus gates in a row lose a CNOT
/// each if the other is the same in both, and so does one whose product can be [inlined](inlines).
fn used_once(values: &Values, pair: [Id; 2]) -> Id {
    let reads = |event: &Event, version| {
        (event.controls().iter()).any(|&own| values.value(own).0 == values.value(version).0)
    };
    let loss = |&version: &Id| {
        let near = pair.into_iter().flat_map(|id| neighbours(values, id));
        let shares = near.filter(|&id| !pair.contains(&id) && reads(values.event(id), version));
        let maker = values.version(version).maker;
        let is_inlined = maker < pair[0] && sole_reader(values, maker) == Some(pair[0]);
        shares.count() as isize - 2 * isize::from(is_inlined)
    };
    let controls = values.event(pair[0]).controls();
    (controls.iter().copied().min_by_key(loss)).unwrap_or(controls[0])
}

/// The one gate that reads a product of two wires, if the same write follows it on all three.
fn sole_reader(values: &Values, id: Id) -> Option<Id> {
    let (event, (reader, read)) = (values.event(id), values.ahead(id, 1)?);
    let (undo, write) = values.ahead(id, 2)?;
    let follows = |leg: usize| {
        let undo = values.event(undo);
        (undo.versions[leg], undo.places[leg]) == (event.versions[leg], event.places[leg] + 1)
    };
    let is_sandwich = event.atom.shape.relaxed() == Shape::Margolus
        && write.atom.shape.relaxed() == Shape::Margolus
        && read.is_read()
        && !write.is_read()
        && (0..2).all(follows);
    is_sandwich.then_some(reader)
}

/// Pairs of equal products that Margolus gates compute for one CNOT to read. The narrowest first.
pub(super) fn inlines(values: &Values) -> Vec<Goal> {
    let (mut open, mut goals) = (FxHashMap::default(), Vec::new());
    let mut is_taken = vec![false; values.events.len()];
    for (event, id) in values.events.iter().zip(0..) {
        let parts =
            sole_reader(values, id).and_then(|_| values.ahead(id, 1).zip(values.ahead(id, 2)));
        let Some(((reader, read), (undo, write))) = parts else {
            continue;
        };
        let is_fit = [event.atom.shape, write.atom.shape] == [Shape::Margolus; 2]
            && matches!(
                (read.atom.shape, read.index),
                (Shape::Cx | Shape::Margolus, 0)
            )
            && [id, reader, undo].iter().all(|&id| !is_taken[id as usize]);
        if is_fit {
            [id, reader, undo]
                .iter()
                .for_each(|&id| is_taken[id as usize] = true);
            let controls = product(values, event);
            match open.remove(&controls) {
                Some(early) => goals.push(Goal::Inline([early, id])),
                None => _ = open.insert(controls, id),
            }
        }
    }
    goals.sort_by_key(|goal| goal.events()[1] - goal.events()[0]);
    goals
}
