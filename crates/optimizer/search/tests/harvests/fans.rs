//! Ladders of controlled phases come down to about one `cx` for each.

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use regraft_circuit::Gate;
use regraft_search::Searcher;

use crate::circuits::{EIGHTH, circuit, cx, disturb, gadget, h, rz};
use crate::judge::{Judge, memory, tries};

/// A Fourier transform with arbitrary angles, in which each qubit reaches `reach` others.
fn ladder(wires: u32, reach: u32, is_shuffled: bool, rng: &mut SmallRng) -> Vec<Gate> {
    let mut gates = Vec::new();
    for target in 0..wires {
        gates.push(h(target));
        let mut row = Vec::from_iter(target + 1..wires.min(target + 1 + reach));
        if is_shuffled {
            row.shuffle(rng);
        }
        for control in row {
            gates.push(rz(rng.random(), control));
            gates.extend(match rng.random() {
                true => gadget(rng.random(), control, target),
                false => gadget(rng.random(), target, control),
            });
            gates.push(rz(rng.random(), target));
        }
    }
    gates
}

#[test]
fn a_ladder_takes_one_more_cx_a_row_than_it_has_phases() {
    let mut rng = SmallRng::seed_from_u64(1);
    for (is_reversed, reach) in [(false, 3), (false, 10), (true, 10), (true, 99)] {
        let mut gates = ladder(100, reach, false, &mut rng);
        if is_reversed {
            gates.reverse();
        }
        let mut judge = Judge::new(circuit(gates));
        let phases = judge.cost().two_qubit / 2;
        judge.first_pass();
        assert!(
            judge.cost().two_qubit <= phases + 100 + 10,
            "{:?} for {phases} phases",
            judge.cost()
        );
    }
}

#[test]
fn a_ladder_whose_columns_do_not_fit_in_one_rewrite_is_joined_from_its_first_row() {
    let mut rng = SmallRng::seed_from_u64(2);
    let mut judge = Judge::new(circuit(ladder(180, 179, false, &mut rng)));
    let most = judge.cost().two_qubit / 2 + 180 + 10;
    judge.first_pass();
    assert!(judge.cost().two_qubit <= most, "{:?}", judge.cost());
}

#[test]
fn a_sprint_leaves_merges_that_free_no_cx_for_the_fans() {
    // As a compiler writes a Fourier transform: each phase leaves a rotation on both of its wires.
    let row = |target: u32| {
        let phase = move |control: u32| {
            let turns = EIGHTH >> (control - target);
            let [open, turn, close] = gadget(turns.wrapping_neg(), control, target);
            [rz(turns, control), open, turn, close, rz(turns, target)]
        };
        std::iter::once(h(target)).chain((target + 1..target + 13).flat_map(phase))
    };
    let mut judge = Judge::new(circuit((0..300).flat_map(row)));
    let (before, mut searcher) = (judge.cost(), Searcher::new(memory(), 1));
    let mut search = judge.open(&mut searcher);
    search.allow_stay(3 * before.gates as u64);
    judge.take(&search.run(&mut searcher, tries(3 * before.gates as u64)));
    let after = judge.cost();
    assert!(
        4 * after.two_qubit < 3 * before.two_qubit,
        "{after:?} of {before:?}"
    );
}

#[test]
fn the_order_within_a_row_or_column_does_not_matter() {
    let mut rng = SmallRng::seed_from_u64(3);
    for is_reversed in [false, true] {
        let mut gates = ladder(50, 49, true, &mut rng);
        if is_reversed {
            gates.reverse();
        }
        let mut judge = Judge::new(circuit(gates));
        let most = judge.cost().two_qubit / 2 + 50 + 10;
        judge.first_pass();
        assert!(judge.cost().two_qubit <= most, "{:?}", judge.cost());
    }
}

#[test]
fn disturbed_ladders_come_back_equal() {
    let mut searcher = Searcher::new(memory(), 2);
    for seed in 0..30 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut gates = [ladder(9, 8, false, &mut rng), ladder(9, 6, true, &mut rng)].concat();
        disturb(&mut gates, 9, seed, &mut rng);
        let mut judge = Judge::new(circuit(gates));
        let harvest = judge.lease(&mut searcher, tries(20_000));
        assert!(harvest.gain.two_qubit > 0, "seed {seed}");
        judge.assert_equal_to_input();
    }
}

/// Adds a constant in the Fourier basis, under the two controls that follow the `wires`.
fn doubly_controlled_adder(wires: u32, rng: &mut SmallRng) -> Vec<Gate> {
    let mut phase = |control, target| {
        let [own, other, both] = rng.random();
        let gadget = gadget(both, control, target);
        [&[rz(own, control)][..], &gadget, &[rz(other, target)]].concat()
    };
    let (one, other, pair) = (wires, wires + 1, vec![cx(wires, wires + 1)]);
    let phases = (0..wires).flat_map(|target| {
        let [first, second, third] = [other, other, one].map(|control| phase(control, target));
        [first, pair.clone(), second, pair.clone(), third].concat()
    });
    phases.collect()
}

#[test]
fn a_doubly_controlled_phase_takes_four_cx_for_each_target() {
    let mut rng = SmallRng::seed_from_u64(4);
    let mut judge = Judge::new(circuit(doubly_controlled_adder(40, &mut rng)));
    judge.first_pass_alone();
    assert!(judge.cost().two_qubit <= 4 * 40 + 2, "{:?}", judge.cost());
}

#[test]
fn disturbed_adders_under_two_controls_come_back_equal() {
    for seed in 0..30 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let (adder, there) = (
            doubly_controlled_adder(7, &mut rng),
            ladder(7, 6, false, &mut rng),
        );
        let back = ladder(7, 6, false, &mut rng).into_iter().rev().collect();
        let mut gates = [there, adder, back].concat();
        disturb(&mut gates, 9, seed / 2, &mut rng);
        let mut judge = Judge::new(circuit(gates));
        judge.first_pass_alone();
        judge.assert_equal_to_input();
    }
}
