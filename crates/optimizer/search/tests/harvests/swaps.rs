//! Swaps are carried to the end, unless a coupling is to be kept.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use regraft_circuit::{Circuit, Coupling, Gate, Kind, Op};
use regraft_rules::Library;
use regraft_search::{Budget, Searcher};

use crate::circuits::{circuit, cx, disguised, h, rz, x};
use crate::judge::{Judge, memory, tries};

fn swap(a: u32, b: u32) -> [Gate; 3] {
    [cx(a, b), cx(b, a), cx(a, b)]
}

/// Rounds of two swaps and a `cx` between neighbours on a line, with other gates in between.
fn routed(wires: u32, rounds: usize, seed: u64) -> Circuit {
    let mut rng = SmallRng::seed_from_u64(seed);
    circuit((0..rounds).flat_map(|_| {
        let [a, b, c] = [(); 3].map(|()| rng.random_range(1..wires));
        let others = [cx(c, c - 1), h(c), rz(rng.random(), c), x(c - 1), h(c - 1)];
        [&swap(a, a - 1)[..], &[h(a)], &swap(b - 1, b), &others].concat()
    }))
}

/// Runs until `most` cx are left, a few diffs at a time, with far too few tries for walks to do it.
fn assert_reaches(judge: &mut Judge, most: i64) {
    let mut searcher = Searcher::new(memory(), 0);
    let mut search = judge.open(&mut searcher);
    let mut tries_left = 40 * judge.cost().gates as u64;
    while judge.cost().two_qubit > most {
        assert!(tries_left > 0, "{:?} is above {most}", judge.cost());
        let budget = Budget {
            credits: 2,
            ..tries(1)
        };
        let harvest = search.run(&mut searcher, budget);
        tries_left = tries_left.saturating_sub(harvest.tries);
        judge.take(&harvest);
    }
}

#[test]
fn at_most_one_swap_a_qubit_is_left() {
    for (seed, rounds) in (0..).zip([30, 60, 100, 200, 2000]) {
        let wires = 3 + seed as u32;
        let mut judge = Judge::new(routed(wires, rounds, seed));
        assert_reaches(&mut judge, rounds as i64 + 3 * i64::from(wires - 1));
        judge.assert_equal_to_input();
    }
}

#[test]
fn a_wide_circuit_loses_its_swaps_over_many_diffs() {
    let mut judge = Judge::new(routed(300, 6000, 1));
    assert_reaches(&mut judge, 6000 + 3 * 299);
}

#[test]
fn swaps_go_however_their_cx_are_spelt() {
    for seed in 0..4 {
        let mut judge = Judge::new(disguised(&routed(7, 200, seed), seed));
        assert_reaches(&mut judge, 200 + 3 * 6);
        judge.assert_equal_to_input();
    }
}

#[test]
fn two_opposed_cx_become_one() {
    let rounds = (0..200).flat_map(|at| {
        let (a, b) = (at % 5, (at + 1 + at / 5 % 4) % 5);
        [cx(a, b), cx(b, a), h(a), rz(u64::from(at) << 50, a), h(b)]
    });
    let mut judge = Judge::new(circuit(rounds));
    assert_reaches(&mut judge, 200 + 3 * 4 + 4);
    judge.assert_equal_to_input();
}

#[test]
fn swaps_stop_at_fences() {
    let mut gates = Vec::new();
    for seed in 0..6 {
        gates.extend(routed(8, 100, seed).gates);
        gates.push(Gate::one(Op::plain(Kind::FENCE), seed as u32));
    }
    assert_reaches(&mut Judge::new(circuit(gates)), 600 + 7 * 3 * 7);
}

#[test]
fn swaps_that_a_coupling_needs_stay() {
    let input = routed(6, 200, 2);
    let line = Coupling::of_circuit(&input);
    let mut judge = Judge::with(Library::builtin(), input, Some(line));
    judge.lease(&mut Searcher::new(memory(), 0), tries(100_000));
    judge.assert_equal_to_input();
}
