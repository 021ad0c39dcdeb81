//! Which qubits of the problem a sum lies on, whatever frame the region starts in.
//!
//! The mixers about one product mark a *vertex*, and a value between the first and the last lies on it if it does
//! not commute with them. The terms of QAOA lie on two vertices each, and a sum on more seldom leads to any.

use rustc_hash::FxHashMap;

use super::terms::NO_TERM;
use super::values::{Id, MIXER, Value, Values};

/// A term on two vertices counts 1 for the gates around it. One on more, or a quarter turn about `X`, counts so
/// much against them. Each gate further away has this share of that.
const AGAINST: f32 = 1.5;
const MEMORY: f32 = 0.95;
/// A gate is suited if they come to more than this.
const LEAST_SCORE: f32 = 3.0;

/// The wire that a gate changes, and that of its control unless it is a mixer.
fn wires(values: &Values, gate: Id) -> (usize, Option<usize>) {
    let control = &values[values[gate].control];
    let other = (control.flags & MIXER == 0).then_some(usize::from(control.wire));
    (usize::from(values[gate].wire), other)
}

/// For each mixer, the bit of its vertex if it is the first there, and if it is the last.
fn bounds(values: &Values, width: usize, gates: &[Id], rng: &mut fastrand::Rng) -> Vec<[u64; 2]> {
    let mut products = Vec::from_iter((0..width).map(|_| rng.u64(..)));
    let (mut latest, mut bounds) = (FxHashMap::default(), vec![[0; 2]; gates.len()]);
    for (at, &gate) in gates.iter().enumerate() {
        match wires(values, gate) {
            (target, Some(control)) => products[control] ^= products[target],
            (wire, None) => {
                bounds[at] = match latest.insert(products[wire], at) {
                    Some(earlier) => [0, std::mem::take(&mut bounds[earlier][1])],
                    None => [1 << (latest.len() % 64); 2],
                }
            }
        }
    }
    bounds
}

/// Marks the values, and returns the number of terms on one vertex or two. The first vertex on each wire may
/// `last` from the start, and the last to the end.
fn spread(
    values: &mut Values,
    starts: &[Id],
    gates: &[Id],
    mut bounds: Vec<[u64; 2]>,
    lasts: [bool; 2],
) -> usize {
    let mut from_start = vec![0; gates.len()];
    let mut has_room = vec![lasts; starts.len()];
    for at in 0..gates.len() {
        for (side, at) in [at, gates.len() - 1 - at].into_iter().enumerate() {
            let has_room = &mut has_room[usize::from(values[gates[at]].wire)][side];
            if bounds[at][side] != 0 && std::mem::take(has_room) {
                from_start[at] |= std::mem::take(&mut bounds[at][side]) * u64::from(side == 0);
            }
        }
    }
    let mut marks = vec![0; starts.len()];
    for (&gate, bit) in gates.iter().zip(from_start).rev() {
        let (target, control) = wires(values, gate);
        marks[target] ^= control.map_or(bit, |control| marks[control]);
    }
    (starts.iter().zip(marks)).for_each(|(&start, marks)| values[start].vertices = marks);
    let mut fitting = 0;
    for (&gate, [first, last]) in gates.iter().zip(bounds) {
        let it = values[gate];
        if values[it.control].flags & MIXER != 0 {
            values[it.control].vertices = first ^ last;
        }
        let vertices = values[it.input].vertices ^ values[it.control].vertices;
        values[gate].vertices = vertices;
        fitting += usize::from(it.term != NO_TERM && vertices != 0 && !are_many(vertices));
    }
    fitting
}

/// Gives each value its vertices. The `gates` are in time order, on wires that begin with `starts`.
pub(super) fn mark(values: &mut Values, starts: &[Id], gates: &[Id], rng: &mut fastrand::Rng) {
    let bounds = bounds(values, starts.len(), gates, rng);
    let mut spread = |lasts| spread(values, starts, gates, bounds.clone(), lasts);
    // Where the frame changes, a vertex that lasts too long counts twice.
    let choices = [[false, false], [true, false], [false, true], [true, true]];
    let best = choices.into_iter().max_by_key(|&lasts| spread(lasts));
    spread(best.expect("there are four"));
}

/// Finds the gates around which terms lie on two vertices, and returns their number.
pub(super) fn find_suited(
    values: &mut Values,
    width: usize,
    gates: &[Id],
    is_quarter: impl Fn(&Value) -> bool,
) -> usize {
    let evidence = |gate: Id| match (&values[gate], &values[values[gate].control]) {
        (_, mixer) if mixer.flags & MIXER != 0 && is_quarter(mixer) => -AGAINST,
        (value, _) if value.term == NO_TERM => 0.0,
        (value, _) if are_many(value.vertices) => -AGAINST,
        (value, _) => f32::from(!are_odd(value.vertices)),
    };
    let mut scores = vec![0.0; gates.len()];
    for is_forwards in [true, false] {
        let mut fronts = vec![0.0; width];
        for at in (0..gates.len()).map(|at| {
            if is_forwards {
                at
            } else {
                gates.len() - 1 - at
            }
        }) {
            let (target, control) = wires(values, gates[at]);
            let control = control.unwrap_or(target);
            let score =
                MEMORY * f32::midpoint(fronts[target], fronts[control]) + evidence(gates[at]);
            (fronts[target], fronts[control]) = (score, score);
            scores[at] += score;
        }
    }
    (gates.iter().zip(&scores))
        .for_each(|(&gate, &score)| values[gate].is_suited = score > LEAST_SCORE);
    gates.iter().filter(|&&gate| values[gate].is_suited).count()
}

/// Whether they are more than two.
#[inline(always)]
pub(super) fn are_many(vertices: u64) -> bool {
    let others = vertices & vertices.wrapping_sub(1);
    others & others.wrapping_sub(1) != 0
}

/// Whether they are not just two.
#[inline(always)]
pub(super) fn are_odd(vertices: u64) -> bool {
    are_many(vertices) | (vertices & vertices.wrapping_sub(1) == 0)
}
