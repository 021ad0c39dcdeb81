//! Finding exact gates that undo each other, and so need only be right up to a phase.

use rustc_hash::FxHashMap;

use crate::prover::toffoli::atom::{Axis, Shape};
use crate::prover::toffoli::sweep::Goal;
use crate::prover::toffoli::values::{Event, Id, Values};

/// The most writes on a target that are looked past for a neighbouring Toffoli.
const MAX_PASSED: usize = 4;

/// The narrowest first.
pub(super) fn goals(values: &Values) -> Vec<Goal> {
    let (mut open, mut goals) = (FxHashMap::default(), Vec::new());
    for (event, id) in values.events.iter().zip(0..) {
        let shape = event.atom.shape;
        if shape.relaxed() == shape {
            continue;
        }
        let mut controls = values.signed_controls(event);
        if shape == Shape::Toffoli {
            controls.sort_unstable();
        }
        match open.remove(&(controls, values.value(event.before()).0)) {
            Some(early) => goals.push(Goal::Relax([early, id], used_once(values, [early, id]))),
            None => _ = open.insert((controls, values.value(event.after).0), id),
        }
    }
    goals.sort_by_key(|goal| goal.events()[1] - goal.events()[0]);
    goals
}

/// The Toffolis next to this one on its target, with no read between.
fn neighbours(values: &Values, id: Id) -> impl Iterator<Item = Id> {
    let event = values.event(id);
    let on = &values.wires[values.version(event.after).wire as usize];
    [-1, 1].into_iter().filter_map(move |way: isize| {
        let place = |step| {
            (event.places[event.atom.width() - 1] as usize).checked_add_signed(way * step as isize)
        };
        let near = (1..=MAX_PASSED).map_while(|step| on.get(place(step)?));
        let atom = |id| values.event(id).atom;
        near.take_while(|&&(id, leg)| atom(id).leg(leg.into()).axis() == Some(Axis::X))
            .map(|&(id, _)| id)
            .find(|&id| atom(id).shape == Shape::Toffoli)
    })
}

/// Two Margolus gates in a row lose a CNOT each if the control that they use twice is the same.
fn used_once(values: &Values, pair: [Id; 2]) -> Id {
    let reads = |event: &Event, version| {
        (event.controls().iter()).any(|&own| values.value(own).0 == values.value(version).0)
    };
    let shares = |&version: &Id| {
        let near = pair.into_iter().flat_map(|id| neighbours(values, id));
        near.filter(|&id| !pair.contains(&id) && reads(values.event(id), version))
            .count()
    };
    let controls = values.event(pair[0]).controls();
    (controls.iter().copied().min_by_key(shares)).unwrap_or(controls[0])
}
