//! Building a path sum anew: first its phases, and then what it adds to each wire.

use std::collections::BTreeMap;

use regraft_circuit::Angle;
use rustc_hash::FxHashMap;

use super::terms::{Terms, Turn};
use super::toggles::{
    Gates, Toggle, around, cnots, exact_toggle, rough_toggle, sign_flip, tidy_cost, tidy_toggle,
};
use crate::prover::path_sum::cube::{Cube, Esop, Wire, wires_in};
use crate::prover::path_sum::{Claim, Gate, PathSum, is_clifford_t};

/// How many cubes may be handled for each gate of a region, in reading it or in trying one plan.
const FUEL_A_GATE: usize = 60;
/// The most rotations on one wire that are compared, as the next of a tour.
const MAX_COMPARED: usize = 512;

/// Either rotations stay on the sums that they were on, or all are taken apart and pooled.
const EXPANSIONS: [fn(&Angle) -> bool; 2] = [is_clifford_t, |_| true];

pub(super) struct Plan {
    is_expanded: fn(&Angle) -> bool,
    pub gates: Gates,
}

impl Plan {
    /// The cheapest circuit for `old` that can be proved, if it has at most `most` CNOTs. Adds the
    /// cubes that it has handled to `work`.
    pub fn new(old: &[Gate], wires: usize, most: usize, work: &mut usize) -> Option<Plan> {
        let fuel = FUEL_A_GATE * old.len();
        let mut sum = PathSum::new((), vec![(); wires], fuel);
        let mut is_read = sum.run_all(old).is_ok();
        let mut plans = Vec::new();
        for is_expanded in EXPANSIONS {
            is_read = is_read && sum.expand(is_expanded).is_ok();
            let gates = is_read.then(|| build(&sum, most)).flatten();
            plans.extend(gates.map(|gates| (Plan { is_expanded, gates }, sum.clone())));
        }
        *work += fuel - sum.fuel;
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
            is_expanded: self.is_expanded,
            new: &self.gates,
        }
    }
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

fn build(sum: &PathSum<()>, most: usize) -> Option<Gates> {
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
    for (cube, wires) in targets {
        let first = wires.ilog2() as Wire;
        let fan = Vec::from_iter(wires_in(wires ^ 1 << first).map(|wire| Gate::Cx(first, wire)));
        let alone = |wire: Wire| exact_toggle(wire, cube, all & !cube.wires & !(1 << wire));
        (cube.wires & written == 0).then_some(())?;
        match cube.degree() {
            1 => wires_in(wires).try_for_each(|wire| push(alone(wire)?))?,
            _ => push(around(&fan, &alone(first)?))?,
        }
    }
    gates.extend(wires_in(negated).map(Gate::X));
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
