//! A long column of CNOTs is made of fewer values.

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use regraft_circuit::{Coupling, Gate, Kind, Op};
use regraft_rules::Library;

use crate::circuits::{circuit, cx, disturb, h, rz};
use crate::judge::Judge;

/// For each row, CNOTs from wire 0 to the columns that it lists, and then a new value on wire 0.
fn table(rows: impl Iterator<Item = Vec<u32>>) -> Vec<Gate> {
    let row = |(columns, at): (Vec<u32>, u64)| {
        let cnots = columns.into_iter().map(|column| cx(0, column));
        cnots.chain([h(0), rz(at, 0), h(0), rz(at, 0)])
    };
    rows.zip(1..).flat_map(row).collect()
}

fn random_table(rows: usize, columns: u32, rng: &mut SmallRng) -> Vec<Gate> {
    table((0..rows).map(|_| (1..=columns).filter(|_| rng.random()).collect()))
}

fn cnots_after_first_pass(judge: &mut Judge) -> i64 {
    judge.first_pass_alone();
    judge.cost().two_qubit
}

#[test]
fn a_column_that_is_the_sum_of_five_others_costs_ten_gates() {
    let mut rng = SmallRng::seed_from_u64(1);
    let mut rows: Vec<Vec<u32>> = vec![(1..=5).collect()];
    rows.extend((0..100).map(|_| (1..=5).filter(|_| rng.random()).collect()));
    let five = cnots_after_first_pass(&mut Judge::new(circuit(table(rows.iter().cloned()))));
    for row in rows.iter_mut().filter(|row| row.len() % 2 == 1) {
        row.push(6);
    }
    let mut judge = Judge::new(circuit(table(rows.into_iter())));
    let six = cnots_after_first_pass(&mut judge);
    assert!(six <= five + 16, "{five} and {six}");
    judge.assert_equal_to_input();
}

#[test]
fn a_random_table_takes_a_gate_for_every_four_bits() {
    for rows in [128, 700] {
        let gates = random_table(rows, 48, &mut SmallRng::seed_from_u64(2));
        let cnots = cnots_after_first_pass(&mut Judge::new(circuit(gates)));
        assert!(cnots < rows as i64 * 48 / 4, "{cnots} for {rows} rows");
    }
}

#[test]
fn a_table_whose_rows_list_their_columns_in_any_order_costs_no_more() {
    let mut rng = SmallRng::seed_from_u64(3);
    let row = |_| {
        let mut columns = Vec::from_iter((1..=16).filter(|_| rng.random()));
        columns.shuffle(&mut rng);
        columns
    };
    let cnots = cnots_after_first_pass(&mut Judge::new(circuit(table((0..1500).map(row)))));
    assert!(cnots < 1500 * 16 * 3 / 10, "{cnots}");
}

#[test]
fn disturbed_tables_come_back_equal() {
    for seed in 0..60 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut gates = random_table(50, 8, &mut rng);
        disturb(&mut gates, 9, seed % 20, &mut rng);
        let mut judge = Judge::new(circuit(gates));
        let before = judge.cost().two_qubit;
        assert!(
            cnots_after_first_pass(&mut judge) < before * 9 / 10,
            "seed {seed}"
        );
        judge.assert_equal_to_input();
    }
}

#[test]
fn cnots_between_busy_wires_come_back_equal() {
    for seed in 0..60 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let gates = (0..150).map(|_| {
            let (from, step) = (rng.random_range(0..4), rng.random_range(1..4));
            match rng.random_range(0..10) {
                0 => h(from),
                1..4 => cx(from, (from + step) % 4),
                _ => cx(from, rng.random_range(4..8)),
            }
        });
        let mut judge = Judge::new(circuit(gates));
        let before = judge.cost().two_qubit;
        assert!(cnots_after_first_pass(&mut judge) < before, "seed {seed}");
        judge.assert_equal_to_input();
    }
}

#[test]
fn a_table_keeps_its_coupling_and_its_fences() {
    let mut gates = random_table(60, 12, &mut SmallRng::seed_from_u64(3));
    let star: Coupling = (1..=12).map(|column| (0, column)).collect();
    let mut coupled = Judge::with(Library::builtin(), circuit(gates.clone()), Some(star));
    let before = coupled.cost().two_qubit;
    assert!(cnots_after_first_pass(&mut coupled) > before * 9 / 10);

    let fence = |wire| Gate::one(Op::plain(Kind::FENCE), wire);
    let middle = gates.len() / 2;
    gates.splice(middle..middle, (0..=12).step_by(2).map(fence));
    let mut fenced = Judge::new(circuit(gates));
    assert!(cnots_after_first_pass(&mut fenced) < before * 8 / 10);
}

#[test]
fn a_table_loses_as_much_after_cnots_between_its_columns() {
    let table = random_table(300, 12, &mut SmallRng::seed_from_u64(4));
    let ladder = (1..12).map(|column| cx(column, column + 1));
    let [alone, after] = [table.clone(), ladder.chain(table).collect()]
        .map(|gates| cnots_after_first_pass(&mut Judge::new(circuit(gates))));
    assert!(after < alone + 40, "{after} against {alone}");
}

#[test]
fn every_table_on_the_same_wires_is_decoded() {
    let rng = &mut SmallRng::seed_from_u64(5);
    let tables = [(); 6].map(|()| random_table(100, 12, rng));
    let left = |gates| cnots_after_first_pass(&mut Judge::new(circuit(gates)));
    let apart: i64 = tables.iter().cloned().map(left).sum();
    let wall = |wire| Gate::one(Op::plain(Kind::FENCE), wire);
    let walled = |table: Vec<Gate>| table.into_iter().chain((0..=12).map(wall));
    let together = left(tables.into_iter().flat_map(walled).collect());
    assert!(together < apart * 103 / 100, "{together} against {apart}");
}
