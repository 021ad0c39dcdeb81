//! Finding exact gates that undo each other, and so need only be right up to a phase.

use regraft_provers::toffoli::atom::{Axis, Shape};
use regraft_provers::toffoli::sweep::Goal;
use regraft_provers::toffoli::values::{Event, Id, Term, Values, mix};
use rustc_hash::FxHashMap;

/// The most writes on a target that are looked past for a neighbouring Toffoli.
const MAX_PASSED: isize = 4;
/// So many Toffolis in a row on one target cost less in a stack than relaxed.
const MIN_STACK: usize = 32;
const T_A_MASLOV_PAIR: usize = 16;
/// The same against losing only the phase on their controls.
const MIN_STACK_UNSPLIT: usize = 4;

/// The narrowest first. Of more than `most`, only those that later stages would miss. They may add up to
/// `spare_t` T gates.
pub(super) fn goals(values: &Values, most: usize, mut spare_t: usize) -> Vec<Goal> {
    let (mut open, mut goals) = (FxHashMap::default(), Vec::new());
    let is_left = left_to_later_stages(values, MIN_STACK);
    for (event, id) in values.events.iter().zip(0..) {
        let shape = event.atom.shape;
        if shape.relaxed() == shape || is_left[id as usize] {
            continue;
        }
        let controls = product(values, event);
        match open.remove(&(controls, values.value(event.before()).0)) {
            Some(early)
                if shape == Shape::WideToffoli
                    && spare_t >= T_A_MASLOV_PAIR
                    && values.value(values.event(early).after) == values.value(event.before()) =>
            {
                spare_t -= T_A_MASLOV_PAIR;
                goals.push(Goal::Shorten([early, id]));
            }
            Some(early) => goals.push(Goal::Relax([early, id], used_once(values, [early, id]))),
            None => _ = open.insert((controls, values.value(event.after).0), id),
        }
    }
    if goals.len() > most {
        keep_hidden(values, &mut goals);
    }
    goals.sort_by_key(|goal| goal.events()[1] - goal.events()[0]);
    goals
}

/// By version, a hash of its value as phase folding sees it: every write but a CNOT or an `x` starts afresh.
fn sums(values: &Values) -> Vec<u64> {
    let mut sums = Vec::from_iter((0..values.versions.len() as u64).map(|id| mix(id + 1)));
    for event in (values.events.iter()).filter(|it| matches!(it.atom.shape, Shape::X | Shape::Cx)) {
        let versions = event.versions[..event.atom.width()].iter();
        sums[event.after as usize] = versions.fold(0, |sum, &version| sum ^ sums[version as usize]);
    }
    sums
}

/// Keeps the pairs that phase folding cannot see, since a Toffoli between them changes one of their
/// wires, and those that can be inlined into such. Later stages relax most others for a fifth of the work.
fn keep_hidden(values: &Values, goals: &mut Vec<Goal>) {
    let sums = sums(values);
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
/// long stack, and those that the next on their target undoes with a control negated, as in a table.
fn left_to_later_stages(values: &Values, min_stack: usize) -> Vec<bool> {
    let [mut is_left, mut is_in_run] = [(); 2].map(|()| vec![false; values.events.len()]);
    let leg = |&(id, leg): &(Id, u8)| values.event(id).atom.leg(leg.into());
    let toffolis = |legs: &[(Id, u8)]| {
        let is_write = |it: &&_| leg(it).atom.shape == Shape::Toffoli && !leg(it).is_read();
        Vec::from_iter(legs.iter().filter(is_write).map(|&(id, _)| id))
    };
    let is_negated = |pair: &&[Id]| {
        let [early, late] = [0, 1].map(|at| values.event(pair[at]));
        values.term(early) == values.term(late)
            && product(values, early) != product(values, late)
            && values.value(early.before()).0 == values.value(late.after).0
    };
    for on in &values.wires {
        let runs = on.split(|it| leg(it).axis() != Some(Axis::X)).map(toffolis);
        let stacked = runs.filter(|run| run.len() >= min_stack).flatten();
        stacked.for_each(|id| is_in_run[id as usize] = true);
        let all = toffolis(on);
        let branches = all.windows(2).filter(is_negated).flatten();
        branches.for_each(|&id| is_left[id as usize] = true);
    }
    // A stack has rows too: Toffolis that follow each other on a control.
    for row in values.wires.iter().flat_map(|on| on.windows(2)) {
        let [one, other] = [0, 1].map(|at| values.event(row[at].0));
        if row
            .iter()
            .all(|it| is_in_run[it.0 as usize] && leg(it).is_read())
            && values.version(one.after).wire != values.version(other.after).wire
        {
            row.iter().for_each(|it| is_left[it.0 as usize] = true);
        }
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

/// The writes next to this one on its target, as far as the first Toffoli on each side.
fn neighbours(values: &Values, id: Id) -> impl Iterator<Item = Id> {
    [-1, 1].into_iter().flat_map(move |way| {
        let near = (1..=MAX_PASSED).map_while(move |step| values.ahead(id, way * step));
        let flips = near.take_while(|(_, leg)| leg.axis() == Some(Axis::X));
        flips.scan(false, |is_over, (id, leg)| {
            (!std::mem::replace(is_over, leg.atom.shape == Shape::Toffoli)).then_some(id)
        })
    })
}

/// The control of two Toffolis that is best used only once. A Margolus gate merges with a write
/// beside it that has its other control, and the product on this one may be [inlined].
fn used_once(values: &Values, pair: [Id; 2]) -> Id {
    let reads = |event: &Event, version| {
        (event.controls().iter()).any(|&own| values.value(own).0 == values.value(version).0)
    };
    let loss = |&version: &Id| {
        let near = pair.into_iter().flat_map(|id| neighbours(values, id));
        let shares = near.filter(|&id| !pair.contains(&id) && reads(values.event(id), version));
        let maker = values.version(version).maker;
        let is_inlined = maker < pair[0] && sole_reader(values, maker) == Some(pair[0]);
        shares.count() as isize - 3 * isize::from(is_inlined)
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

/// Whether a Margolus gate's product can be inlined, and the events that would take part.
fn inlined(values: &Values, id: Id) -> Option<[Id; 3]> {
    let reader = sole_reader(values, id)?;
    let (read, (undo, write)) = (values.ahead(id, 1)?.1, values.ahead(id, 2)?);
    let is_fit = [values.event(id).atom.shape, write.atom.shape] == [Shape::Margolus; 2]
        && matches!(
            (read.atom.shape, read.index),
            (Shape::Cx | Shape::Margolus, 0)
        );
    is_fit.then_some([id, reader, undo])
}

/// Pairs of gates that add the same product, to any wires, and can shed its phase: Margolus gates that
/// compute it for one CNOT to read, or Toffolis that phase folding finds no match for. The narrowest first.
pub(super) fn products(values: &Values) -> Vec<Goal> {
    let (mut open, mut goals) = (FxHashMap::default(), Vec::new());
    let (mut is_taken, sums) = (
        left_to_later_stages(values, MIN_STACK_UNSPLIT),
        sums(values),
    );
    let plane = |event: &Event| {
        let [a, b] = [0, 1].map(|leg| sums[event.versions[leg] as usize]);
        ([a, b, a ^ b].map(mix).into_iter()).fold(0, u64::wrapping_add)
    };
    let mut planes = FxHashMap::<u64, usize>::default();
    for event in (values.events.iter()).filter(|event| event.atom.shape == Shape::Toffoli) {
        *planes.entry(plane(event)).or_default() += 1;
    }
    for (event, id) in values.events.iter().zip(0..) {
        let is_exact = event.atom.shape == Shape::Toffoli;
        let parts = match is_exact {
            true => (planes[&plane(event)] == 1).then_some([id; 3]),
            false => inlined(values, id),
        };
        let Some(parts) = parts.filter(|parts| parts.iter().all(|&id| !is_taken[id as usize]))
        else {
            continue;
        };
        parts.iter().for_each(|&id| is_taken[id as usize] = true);
        let key = (product(values, event), is_exact);
        match open.remove(&key) {
            Some(early) if is_exact => goals.push(Goal::Split([early, id])),
            Some(early) => goals.push(Goal::Inline([early, id])),
            None => _ = open.insert(key, id),
        }
    }
    goals.sort_by_key(|goal| goal.events()[1] - goal.events()[0]);
    goals
}
