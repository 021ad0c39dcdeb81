//! Building phases on few wires from their Walsh spectrum: a rotation on each parity, in a Gray code.
//!
//! That takes 2ⁿ CNOTs for any number of gates on n wires, and no spare wire. But it takes as many
//! fine rotations, so it suits only circuits that had those.

use std::collections::BTreeMap;

use regraft_circuit::Angle;
use regraft_provers::path_sum::cube::{Cube, Wire, wires_in};
use regraft_provers::path_sum::{EIGHTH, Gate, HALF, PathSum};

use super::toggles::{Gates, around};

/// The most literals in a cube. Each one more doubles the circuit and its proof.
const MAX_DEGREE: u32 = 9;

/// The angle on each parity, in units of 2π/2⁶⁴. The empty one has the global phase.
#[derive(Default)]
struct Spectrum(BTreeMap<u64, u64>);

impl Spectrum {
    /// Adds a phase on a cube, given twice its share of each parity.
    fn spread(&mut self, cube: Cube, share: u64) {
        let smaller = |&set: &u64| (set != 0).then(|| (set - 1) & cube.wires);
        for parity in std::iter::successors(Some(cube.wires), smaller) {
            let is_odd = (parity & !cube.negated).count_ones() % 2 == 1;
            let turns = self.0.entry(parity).or_default();
            *turns = turns.wrapping_add(if is_odd { share } else { share.wrapping_neg() });
        }
    }

    fn add(&mut self, cube: Cube, turns: u64) -> Option<()> {
        let halvings = cube
            .degree()
            .checked_sub(1)
            .filter(|&less| less < MAX_DEGREE)?;
        (turns.trailing_zeros() >= halvings).then(|| self.spread(cube, turns >> halvings))
    }

    /// Each parity is taken on its highest wire among the `hosts`, or else its highest.
    fn gates(&self, hosts: u64) -> Gates {
        let place = |(&parity, &turns): (&u64, &u64)| {
            let host = (parity & hosts)
                .checked_ilog2()
                .or(parity.checked_ilog2())?;
            let rest = parity ^ 1 << host;
            let rank = (0..u64::BITS).fold(0, |rank, shift| rank ^ rest >> shift);
            (turns != 0).then_some((host as Wire, rank, rest, turns))
        };
        let mut stops = Vec::from_iter(self.0.iter().filter_map(place));
        stops.sort_unstable();
        let mut gates = Vec::new();
        for stops in stops.chunk_by(|one, next| one.0 == next.0) {
            let (host, mut held) = (stops[0].0, 0);
            let steps = |wires| wires_in(wires).map(move |wire| Gate::Cx(wire, host));
            for &(_, _, rest, turns) in stops {
                gates.extend(steps(std::mem::replace(&mut held, rest) ^ rest));
                gates.push(Gate::Rz(host, Angle::from_turns(turns)));
            }
            gates.extend(steps(held));
        }
        gates
    }
}

/// The phases of `sum`, which are on single cubes, and then `flips` of the wires with each cube.
pub(super) fn build(sum: &PathSum<()>, flips: &BTreeMap<Cube, u64>) -> Option<Gates> {
    let targets = flips.values().fold(0, |all, wires| all | wires);
    let (mut before, mut after) = (Spectrum::default(), Spectrum::default());
    let (mut global, mut widest) = (0u64, Cube::ONE);
    for (cubes, angle) in sum.terms() {
        let turns = angle.as_turns().filter(|_| cubes.len() <= 1)?;
        global = global.wrapping_add(turns);
        if let Some(&cube) = cubes.first() {
            let is_early = cube.wires & targets != 0;
            if is_early { &mut before } else { &mut after }.add(cube, turns)?;
            widest = std::cmp::max_by_key(widest, cube.on(!targets), |cube| cube.degree());
        }
    }
    for (cube, &wires) in flips {
        for cube in wires_in(wires).filter_map(|wire| cube.times(Cube::of(wire))) {
            after.add(cube, HALF)?;
            widest = std::cmp::max_by_key(widest, cube, |cube| cube.degree());
        }
    }
    // No rule changes the global phase by less than a T gate does. A whole turn on a cube makes up for that.
    let empty = |spectrum: &Spectrum| spectrum.0.get(&0).copied().unwrap_or(0);
    let lack = global
        .wrapping_add(empty(&before))
        .wrapping_add(empty(&after))
        % EIGHTH;
    if lack != 0 {
        let degree = u64::BITS + 1 - lack.trailing_zeros();
        (degree <= widest.degree()).then_some(())?;
        let wires = wires_in(widest.wires).take(degree as usize);
        after.spread(widest.on(wires.fold(0, |set, wire| set | 1 << wire)), lack);
    }
    let turned = Vec::from_iter(wires_in(targets).map(Gate::H));
    Some(
        [
            before.gates(targets),
            around(&turned, &after.gates(targets)),
        ]
        .concat(),
    )
}
