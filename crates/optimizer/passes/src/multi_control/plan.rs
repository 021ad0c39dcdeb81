//! Building a path sum anew: first its phases, and then what it adds to each wire.

use std::collections::BTreeMap;

use regraft_provers::path_sum::cube::{Cube, Esop, Wire, wires_in};
use regraft_provers::path_sum::{Claim, Expansion, Gate, PathSum, is_clifford_t};
use rustc_hash::FxHashMap;

use super::terms::{Terms, Turn};
use super::toggles::{
    Gates, Toggle, around, cnots, exact_toggle, rough_toggle, sign_flip, tidy_cost, tidy_toggle,
};
use super::{ladders, spectrum};

/// How many cubes may be handled for each gate of a region, in reading it or in trying one plan.
const FUEL_A_GATE: usize = 60;
/// The percentage of CNOTs that sorted ladders may keep. Later stages take as much of them as before.
const MOST_KEPT_SORTED: usize = 90;
/// The most phases that are built from Toffolis, which takes time that grows as their square.
const MAX_TERMS: usize = 1200;
const MAX_PRODUCTS: usize = 3;
/// The most rotations on one wire that are compared, as the next of a tour.
const MAX_COMPARED: usize = 512;

pub(super) struct Plan {
    expansion: Expansion,
    pub gates: Gates,
}

impl Plan {
    /// The cheapest circuit for `old` that can be proved, if it has at most `most` CNOTs. Adds the
    /// cubes that it has handled to `work`.
    pub fn new(old: &[Gate], wires: usize, most: usize, work: &mut usize) -> Option<Plan> {
        let fuel = FUEL_A_GATE * old.len();
        let mut read = PathSum::new((), vec![(); wires], fuel);
        let is_read = read.run_all(old).is_ok();
        *work += fuel - read.fuel;
        let (flips, negated) = is_read.then(|| flips(&read))??;
        let (mut plans, has_fine) = (Vec::new(), non_cliffords(old)[1] > 0);
        let known = Vec::from_iter(read.terms().into_iter().map(|term| term.0));
        let (mut last_terms, most_sorted) = (None, cnots(old) * MOST_KEPT_SORTED / 100);
        for expansion in [Expansion::Coarse, Expansion::Plain, Expansion::All] {
            let mut sum = read.clone();
            sum.fuel = fuel / 2;
            let is_due = expansion != Expansion::All || has_fine && !has_ladders(&read);
            let is_expanded = is_due && sum.expand(expansion).is_ok();
            *work += fuel / 2 - sum.fuel;
            if expansion == Expansion::Coarse {
                read = sum.clone();
            }
            let terms = is_expanded.then(|| sum.terms());
            let count = terms.as_ref().map_or(0, Vec::len);
            let is_new = count <= MAX_TERMS && is_expanded && terms != last_terms;
            last_terms = terms;
            *work += usize::from(is_new) * count * count.min(MAX_COMPARED) / 8;
            let is_dense = is_expanded && has_fine && expansion == Expansion::All;
            let ways = [
                (is_new && flips.is_empty()).then(|| (ladders::build(&sum, &known), most_sorted)),
                is_new.then(|| (build(&sum, &flips, most), most)),
                is_dense.then(|| (spectrum::build(&sum, &flips), most)),
            ];
            for (gates, most) in ways.into_iter().flatten() {
                let Some(mut gates) = gates.filter(|gates| cnots(gates) <= most) else {
                    continue;
                };
                gates.extend(wires_in(negated).map(Gate::X));
                plans.push((Plan { expansion, gates }, sum.clone()));
            }
            if !is_expanded && expansion == Expansion::Coarse {
                break;
            }
        }
        plans.sort_by_key(|(plan, _)| cnots(&plan.gates));
        let is_proved = |(plan, mut sum): (Plan, PathSum<()>)| {
            *work += old.len();
            sum.fuel = fuel;
            let [before, after] = [old, &plan.gates].map(non_cliffords);
            (after[0] <= before[0] && after[1] <= before[1] && sum.admits(&plan.gates))
                .then_some(plan)
        };
        plans.into_iter().find_map(is_proved)
    }

    pub fn claim<'a>(&'a self, old: &'a [Gate], wires: usize) -> Claim<'a> {
        Claim {
            wires,
            old,
            expansion: self.expansion,
            new: &self.gates,
        }
    }
}

/// Whether some phase is on a sum of many products. Taken apart, it would be a great many.
fn has_ladders(sum: &PathSum<()>) -> bool {
    let products = |sum: &Esop| sum.iter().filter(|cube| cube.degree() > 1).count();
    sum.terms()
        .iter()
        .any(|(sum, _)| products(sum) > MAX_PRODUCTS)
}

/// The T gates, and the finer rotations.
fn non_cliffords(gates: &[Gate]) -> [usize; 2] {
    let mut counts = [0; 2];
    for gate in gates {
        if let Gate::Rz(_, angle) = gate {
            let is_finer = !is_clifford_t(angle);
            let is_clifford = !is_finer && angle.times(4).is_zero();
            counts[usize::from(is_finer)] += usize::from(!is_clifford);
        }
    }
    counts
}

/// The wires that each cube is added to, if none of them reads another, and the wires that end negated.
fn flips(sum: &PathSum<()>) -> Option<(BTreeMap<Cube, u64>, u64)> {
    let (mut targets, mut negated) = (BTreeMap::<Cube, u64>::new(), 0);
    for wire in 0..sum.wire_count() {
        let mut added = sum.value(wire)?.plus(&[Cube::of(wire)]);
        added.merge(added.to_vec(), 1 << wire, |_, _| Some(()))?;
        for &cube in added.iter() {
            *if cube == Cube::ONE {
                &mut negated
            } else {
                targets.entry(cube).or_default()
            } |= 1 << wire;
        }
    }
    let written = targets.values().fold(0, |all, wires| all | wires);
    (targets.keys().all(|cube| cube.wires & written == 0)).then_some((targets, negated))
}

/// The phases of `sum` and then `flips`, from Toffolis.
fn build(sum: &PathSum<()>, flips: &BTreeMap<Cube, u64>, most: usize) -> Option<Gates> {
    let all = u64::MAX >> (u64::BITS - u32::from(sum.wire_count()));
    let terms = Terms::of(sum)?;
    let (mut gates, mut left) = (Vec::new(), most);
    let mut push = |more: Gates| {
        left = left.checked_sub(cnots(&more))?;
        gates.extend(more);
        Some(())
    };
    for &cube in terms.signs.merged().iter() {
        push(sign_flip(cube, all & !cube.wires)?)?;
    }
    for (&wire, rotations) in &terms.rotations {
        let free = all ^ 1 << wire;
        let ways = [
            tour(wire, rotations, free),
            one_by_one(wire, rotations, free),
        ];
        push(
            ways.into_iter()
                .flatten()
                .min_by_key(|gates| cnots(gates))?,
        )?;
    }
    for (&cube, &wires) in flips {
        let first = wires.ilog2() as Wire;
        let fan = Vec::from_iter(wires_in(wires ^ 1 << first).map(|wire| Gate::Cx(first, wire)));
        let alone = |wire: Wire| exact_toggle(wire, cube, all & !cube.wires & !(1 << wire));
        match cube.degree() {
            1 => wires_in(wires).try_for_each(|wire| push(alone(wire)?))?,
            _ => push(around(&fan, &alone(first)?))?,
        }
    }
    Some(gates)
}

/// Each rotation between toggles of its own, which need not be tidy.
fn one_by_one(wire: Wire, rotations: &BTreeMap<Esop, Turn>, free: u64) -> Option<Gates> {
    let mut gates = Vec::new();
    for (sum, turn) in rotations {
        let toggle =
            |&cube: &Cube| rough_toggle(wire, cube, free & !sum.wires(), sum.wires() & !cube.wires);
        let toggles = sum.iter().map(toggle).fold(Toggle::default(), Toggle::then);
        gates.extend(toggles.around(&Vec::from_iter(turn.gates(wire))));
    }
    Some(gates)
}

/// All rotations in one round trip, always on to the nearest. So neighbours share what they have in
/// common, as in a Gray code. Toggles by one cube are each other's inverses in turn.
fn tour(wire: Wire, rotations: &BTreeMap<Esop, Turn>, free: u64) -> Option<Gates> {
    let cost = |step: &Esop| -> u32 {
        let cost = |cube: &Cube| tidy_cost(cube.degree(), (free & !cube.wires).count_ones());
        step.iter().map(cost).sum()
    };
    let (mut left, mut here, mut stops) = (Vec::from_iter(rotations), &Esop::default(), Vec::new());
    left.reverse();
    while !left.is_empty() {
        let near = left.iter().enumerate().rev().take(MAX_COMPARED);
        let steps = near.map(|(at, (sum, _))| (at, here.plus(sum).merged()));
        let (at, step) = steps.min_by_key(|(_, step)| cost(step))?;
        let (sum, turn) = left.remove(at);
        stops.push((step, Some(turn)));
        here = sum;
    }
    stops.push((here.clone(), None));
    let mut counts = FxHashMap::<Cube, usize>::default();
    for &cube in stops.iter().flat_map(|(step, _)| step.iter()) {
        *counts.entry(cube).or_default() += 1;
    }
    let (mut gates, mut unmatched) = (Vec::new(), Esop::default());
    for (step, turn) in stops {
        for &cube in step.iter() {
            let (count, spare) = (counts.get_mut(&cube)?, free & !cube.wires);
            *count -= 1;
            gates.extend(match unmatched.has(cube) {
                true => tidy_toggle(wire, cube, spare).back,
                false if *count == 0 => exact_toggle(wire, cube, spare)?,
                false => tidy_toggle(wire, cube, spare).forth,
            });
            unmatched.add([cube]);
        }
        gates.extend(turn.into_iter().flat_map(|turn| turn.gates(wire)));
    }
    Some(gates)
}
