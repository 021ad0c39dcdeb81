//! CNOTs that two wires have in common are made once.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use regraft_circuit::Gate;
use regraft_search::Searcher;

use crate::circuits::{circuit, cx, h, rz, x};
use crate::judge::{Judge, memory, tries};

/// A CNOT from wire 0 to `wire`, or the other way round.
fn spoke(wire: u32, is_outwards: bool) -> Gate {
    if is_outwards {
        cx(0, wire)
    } else {
        cx(wire, 0)
    }
}

#[test]
fn a_column_that_copies_another_costs_two_gates() {
    for is_outwards in [true, false] {
        let rows = (1..=150).flat_map(|row| {
            let columns = [1, 2].map(|wire| spoke(wire, is_outwards));
            columns
                .into_iter()
                .chain([h(0), rz(row, 0), h(0), rz(row, 0)])
        });
        let mut judge = Judge::new(circuit(rows));
        judge.lease(&mut Searcher::new(memory(), 1), tries(4000));
        assert_eq!(judge.cost().two_qubit, 152);
        judge.assert_equal_to_input();
    }
}

#[test]
fn disturbed_tables_come_back_equal_and_cheaper() {
    let mut searcher = Searcher::new(memory(), 2);
    for seed in 0..40 {
        let (mut rng, mut gates) = (SmallRng::seed_from_u64(seed), Vec::new());
        for row in 1..60 {
            let columns = (1..8).filter(|_| rng.random_bool(0.6));
            gates.extend(columns.map(|wire| spoke(wire, seed % 2 == 0)));
            gates.extend([h(0), rz(row, 0), h(0), rz(row, 0)]);
            let (a, step) = (rng.random_range(0..7), rng.random_range(1..7));
            let strays = [
                h(1 + a),
                x(1 + a),
                rz(row, 1 + a),
                cx(1 + a, 1 + (a + step) % 7),
            ];
            gates.extend(strays.get(rng.random_range(0..8)).cloned());
        }
        let mut judge = Judge::new(circuit(gates));
        let gain = judge.lease(&mut searcher, tries(12_000)).gain;
        assert!(gain.two_qubit >= 15, "seed {seed}: {gain:?}");
        judge.assert_equal_to_input();
    }
}

#[test]
fn a_shuttle_along_a_sparse_row_keeps_to_what_has_been_read_of_a_dense_one() {
    let (mut rng, mut gates) = (SmallRng::seed_from_u64(72), Vec::new());
    for row in 1..1500 {
        for (wire, share) in [(1, 0.03), (2, 0.9), (3, 0.5)] {
            gates.extend(rng.random_bool(share).then(|| cx(0, wire)));
        }
        if rng.random_bool(0.02) {
            let strays = [h(2), rz(row, 2), x(2), cx(2, 3), cx(3, 2)];
            gates.push(strays[rng.random_range(0..5)].clone());
        }
        gates.extend([h(0), rz(row, 0), h(0), rz(row, 0)]);
    }
    let mut judge = Judge::new(circuit(gates));
    let before = judge.cost();
    // A plan that has no proof panics in a test.
    judge.first_pass_alone();
    assert!(judge.cost().two_qubit < before.two_qubit);
    judge.assert_equal_to_input();
}
