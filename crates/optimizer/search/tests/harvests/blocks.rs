//! Three CNOTs on one pair that are one become one, before any walk.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::circuits::{EIGHTH, circuit, cx, h, rz, x};
use crate::judge::Judge;

#[test]
fn a_cnot_that_is_spelt_as_three_becomes_one_and_loses_its_rotations() {
    let angle = 12_345_u64;
    let before = [rz(angle, 0), h(1), rz(angle, 1), h(1)];
    let after = [
        rz(angle.wrapping_neg(), 0),
        h(1),
        rz(angle.wrapping_neg(), 1),
        h(1),
    ];
    // These are a CNOT from wire 0 to wire 1, up to a quarter turn about each of its axes.
    let core = [
        cx(0, 1),
        rz(2 * EIGHTH, 1),
        cx(0, 1),
        rz(6 * EIGHTH, 1),
        h(1),
        cx(0, 1),
        h(1),
        cx(0, 1),
    ];
    let mut judge = Judge::new(circuit([&before[..], &core, &after].concat()));
    judge.first_pass_alone();
    assert_eq!(judge.cost().two_qubit, 1);
    judge.assert_equal_to_input();
    let result = judge.chosen.circuit(&judge.ledger);
    let is_clifford = |turns: u64| turns.is_multiple_of(2 * EIGHTH);
    assert!(
        result
            .gates
            .iter()
            .all(|gate| is_clifford(gate.op.angle.shadow()))
    );
}

#[test]
fn random_blocks_come_back_equal() {
    let mut rng = SmallRng::seed_from_u64(1);
    let gates = (0..6_000).map(|at| {
        let first = at / 25 % 3;
        let wires = [first, (first + 1) % 3];
        let side = rng.random_range(0..2);
        match rng.random_range(0..20) {
            0 => rz(rng.random(), wires[side]),
            1..3 => x(wires[side]),
            3..8 => h(wires[side]),
            8..13 => rz(2 * EIGHTH * rng.random_range(0..4), wires[side]),
            _ => cx(wires[side], wires[1 - side]),
        }
    });
    let mut judge = Judge::new(circuit(gates));
    judge.first_pass_alone();
    judge.assert_equal_to_input();
}
