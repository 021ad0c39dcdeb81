//! Finding what is undone before anything reads it.
//!
//! The legs on a wire that do not commute with a flip are *walls*. Two equal writes with no wall between
//! them are dead. Their own controls then fall as walls, and so do phases that sum to nothing.

use std::collections::BTreeMap;

use regraft_provers::toffoli::atom::{Axis, Shape};
use regraft_provers::toffoli::net::Net;
use regraft_provers::toffoli::sweep::Goal;
use regraft_provers::toffoli::values::{Event, Id, NONE, Term, Values};
use rustc_hash::FxHashMap;

/// The most phases on one value that are looked back over for a sum of nothing.
const MAX_POOL: usize = 32;

/// A wire, and a wall's place on it plus one. Its start is wall 0.
type Wall = (u32, u32);

struct Search<'a> {
    values: &'a Values,
    /// By wire and wall, the walls that stand before and after it.
    links: Vec<Vec<[u32; 2]>>,
    /// The writes after a wall that have no match yet.
    gaps: FxHashMap<Wall, FxHashMap<Term, Id>>,
    /// Those whose walls have yet to fall, by their width and first event.
    due: BTreeMap<(Id, Id), Goal>,
    is_taken: Vec<bool>,
}

/// Each needs only earlier ones. Narrow ones go first, so that a mirror that is too large for one rewrite
/// loses its inner part.
pub(super) fn goals(net: &Net, values: &Values) -> Vec<Goal> {
    let mut search = Search {
        values,
        links: Vec::new(),
        gaps: FxHashMap::default(),
        due: BTreeMap::new(),
        is_taken: vec![false; values.events.len()],
    };
    (pools(net, values).into_iter()).for_each(|goal| search.add(goal));
    (0..values.wires.len() as u32).for_each(|wire| search.read(wire));
    let mut goals = Vec::new();
    while let Some((_, goal)) = search.due.pop_first() {
        for event in goal.events().iter().map(|&event| values.event(event)) {
            for leg in event.atom.legs().filter(|leg| leg.axis() != Some(Axis::X)) {
                let wire = values.version(event.versions[leg.index]).wire;
                search.fell((wire, event.places[leg.index] + 1));
            }
        }
        goals.push(goal);
    }
    keep_useful(values, goals)
}

/// The sets of like phases that read the same families and sum to nothing.
fn pools(net: &Net, values: &Values) -> Vec<Goal> {
    let (mut open, mut goals) = (FxHashMap::<Term, Vec<(Id, u64)>>::default(), Vec::new());
    // A rotation can be carried off only if a CNOT lies before it, to make a cell of.
    let mut has_cnot = vec![false; values.wires.len()];
    for (event, id) in values.events.iter().zip(0..) {
        let wire = |version| values.version(version).wire as usize;
        if event.atom.width() > 1 || matches!(event.atom.shape, Shape::Opaque(_)) {
            let versions = event.versions[..event.atom.width()].iter();
            versions.for_each(|&version| has_cnot[wire(version)] = event.atom.shape.cnots() > 0);
        }
        let Some(rz) = event.atom.rotation() else {
            continue;
        };
        let (mut key, mut angle) = ([NONE; 3], net.angle(rz).shadow());
        for (key, &version) in key.iter_mut().zip(&event.versions[..event.atom.width()]) {
            let (family, is_negated) = values.value(version);
            *key = 2 * family;
            match event.atom.shape {
                Shape::Triad => *key += Id::from(is_negated),
                _ if is_negated => angle = angle.wrapping_neg(),
                _ => {}
            }
        }
        key[..2].sort_unstable();
        let (earlier, mut sum) = (open.entry(key).or_default(), angle);
        if !has_cnot[wire(event.after)] {
            earlier.clear();
        }
        let found = (earlier.iter().enumerate().rev().take(MAX_POOL)).find_map(|(at, other)| {
            sum = sum.wrapping_add(other.1);
            let is_opposite = other.1 == angle.wrapping_neg();
            (is_opposite || sum == 0).then(|| at..if is_opposite { at + 1 } else { earlier.len() })
        });
        match found {
            Some(range) => {
                let events = earlier.drain(range).map(|(event, _)| event);
                goals.push(Goal::Pool(events.chain([id]).collect()));
            }
            None => earlier.push((id, angle)),
        }
    }
    goals
}

/// Phase folding is cheaper for a pool, unless that is in the way of a dead pair or spans a write.
fn keep_useful(values: &Values, mut goals: Vec<Goal>) -> Vec<Goal> {
    let mut depths = Vec::from_iter(values.wires.iter().map(|on| vec![0i32; on.len()]));
    let wire = |version| values.version(version).wire as usize;
    for goal in &goals {
        let Goal::Drop(pair) = goal else { continue };
        for (event, change) in pair
            .map(|event| values.event(event))
            .into_iter()
            .zip([1, -1])
        {
            depths[wire(event.after)][event.places[event.atom.width() - 1] as usize] += change;
        }
    }
    for depths in &mut depths {
        (1..depths.len()).for_each(|place| depths[place] += depths[place - 1]);
    }
    let is_in_the_way = |event: &Event| {
        let mut legs = 0..event.atom.width();
        legs.any(|leg| depths[wire(event.versions[leg])][event.places[leg] as usize] > 0)
    };
    goals.retain(|goal| {
        let Goal::Pool(events) = goal else {
            return true;
        };
        let first = values.event(events[0]);
        let is_far = |event: &Event| !first.versions.iter().all(|it| event.versions.contains(it));
        let mut events = events.iter().map(|&event| values.event(event));
        events.any(|event| is_in_the_way(event) || event.atom.width() > 1 && is_far(event))
    });
    goals
}

impl Search<'_> {
    fn add(&mut self, goal: Goal) {
        let (first, last) = (goal.events()[0], goal.events()[goal.events().len() - 1]);
        self.due.insert((last - first, first), goal);
    }

    fn read(&mut self, wire: u32) {
        let on = &self.values.wires[wire as usize];
        let (mut wall, mut gap) = (0, FxHashMap::default());
        self.links.push(vec![[NONE; 2]; on.len() + 1]);
        for (&(id, leg), place) in on.iter().zip(1..) {
            let event = self.values.event(id);
            if event.atom.leg(leg.into()).axis() != Some(Axis::X) {
                self.links[wire as usize][wall as usize][1] = place;
                self.links[wire as usize][place as usize][0] = wall;
                self.settle((wire, wall), std::mem::take(&mut gap));
                wall = place;
            } else if event.atom.shape != Shape::X {
                let key = self.key(event);
                match gap.remove(&key) {
                    Some(early) => self.add(Goal::Drop([early, id])),
                    None => _ = gap.insert(key, id),
                }
            }
        }
        self.settle((wire, wall), gap);
    }

    /// The same for writes that cancel. Two CNOTs may leave an `x`.
    fn key(&self, event: &Event) -> Term {
        let mut key = self.values.signed_controls(event);
        match event.atom.shape {
            Shape::Cx => key[0] /= 2,
            Shape::Toffoli => key.sort_unstable(),
            _ => {}
        }
        key
    }

    /// Joins the gaps on the two sides of a wall.
    fn fell(&mut self, (wire, wall): Wall) {
        let links = &mut self.links[wire as usize];
        let [before, after] = links[wall as usize];
        links[before as usize][1] = after;
        if after != NONE {
            links[after as usize][0] = before;
        }
        let mut gaps =
            [before, wall].map(|wall| self.gaps.remove(&(wire, wall)).unwrap_or_default());
        gaps.sort_by_key(|gap| gap.len());
        let [small, mut gap] = gaps;
        for (key, one) in small {
            match gap.remove(&key) {
                Some(other) => self.add(Goal::Drop([one.min(other), one.max(other)])),
                None => _ = gap.insert(key, one),
            }
        }
        self.settle((wire, before), gap);
    }

    /// Notes the writes after a wall. With none, the walls around may be gates that cancel.
    fn settle(&mut self, (wire, wall): Wall, gap: FxHashMap<Term, Id>) -> Option<()> {
        if !gap.is_empty() {
            self.gaps.insert((wire, wall), gap);
            return None;
        }
        let (values, next) = (self.values, self.links[wire as usize][wall as usize][1]);
        let write = |wall: u32| {
            let &(id, leg) = values.wires[wire as usize].get(wall.checked_sub(1)? as usize)?;
            let atom = values.event(id).atom;
            let is_write = atom.shape.is_classical() && atom.target().index == usize::from(leg);
            (is_write && !self.is_taken[id as usize]).then_some(id)
        };
        let pair = [write(wall)?, write(next)?];
        let [early, late] = pair.map(|event| values.event(event));
        let is_inverse = early.atom.shape.inverse() == late.atom.shape
            && self.key(early) == self.key(late)
            && (values.value(early.after) == values.value(late.before())
                || early.atom.shape == Shape::WideToffoli);
        is_inverse.then(|| {
            (pair.iter()).for_each(|&event| self.is_taken[event as usize] = true);
            self.add(Goal::Drop(pair));
        })
    }
}
