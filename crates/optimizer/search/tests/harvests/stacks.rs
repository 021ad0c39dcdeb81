//! Rows of Toffolis are stacked, however they are spelt.

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use regraft_circuit::Coupling;
use regraft_qasm::read_qasm;
use regraft_rules::Library;
use regraft_search::Searcher;

use crate::circuits::{circuit, cx, h, rz, spelt_anyhow, toffoli, x};
use crate::judge::{Judge, memory, tries};

/// The wires of each Toffoli in the first `rows` rows of a product of polynomials modulo xⁿ + 1.
fn product(rows: u32, n: u32) -> impl Iterator<Item = [u32; 3]> {
    (0..rows).flat_map(move |i| (0..n).map(move |j| [2 * n + i, j, n + (i + j) % n]))
}

#[test]
fn a_toffoli_in_a_product_costs_little_more_than_two_gates() {
    let gates = product(24, 24).flat_map(|[a, b, c]| toffoli(a, b, c));
    let mut judge = Judge::new(circuit(gates));
    judge.first_pass();
    let cost = judge.cost().two_qubit;
    assert!(cost <= 2 * 24 * 24 + 10 * 24, "{cost}");
}

/// Two wires can then have their links in different orders. A failed proof ends the test.
#[test]
fn products_with_shuffled_targets_are_stacked() {
    let (mut before, mut after) = (0, 0);
    for seed in 0..40 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let (mut targets, mut gates) = ([4, 5, 6, 7], Vec::new());
        for spine in 8..16 {
            targets.shuffle(&mut rng);
            gates.extend((0..4).flat_map(|at| toffoli(spine, at, targets[at as usize])));
        }
        let mut judge = Judge::new(circuit(gates));
        before += judge.cost().two_qubit;
        judge.first_pass();
        after += judge.cost().two_qubit;
    }
    assert!(after < before * 4 / 5, "{after} of {before}");
}

/// A link may then change a wire that other links read. A failed proof ends the test.
#[test]
fn products_whose_wires_change_roles_are_stacked() {
    let text = include_bytes!("changing_roles.qasm");
    let input = read_qasm(text, Library::builtin().gate_set()).unwrap();
    let mut judge = Judge::new(input.circuit);
    let harvest = judge.lease(&mut Searcher::new(memory(), 1), tries(100_000));
    let work = &harvest.stages.0["stacks"];
    assert!(work.gain > 0 && work.unproved == 0);
}

#[test]
fn a_triangle_is_stacked_as_it_grows() {
    let rows = (8..30).flat_map(|k| (0..k).map(move |i| [60 + k, i, 30 + k - i]));
    let mut judge = Judge::new(circuit(rows.flat_map(|[c, a, b]| toffoli(a, b, c))));
    let before = judge.cost().two_qubit;
    judge.lease(&mut Searcher::new(memory(), 1), tries(100_000));
    assert!(
        judge.cost().two_qubit < before * 2 / 3,
        "{:?}",
        judge.cost()
    );
}

#[test]
fn every_spelling_is_stacked() {
    let mut rng = SmallRng::seed_from_u64(1);
    let mut gates = Vec::new();
    for (at, wires) in product(16, 16).enumerate() {
        // The first row's spelling decides which wires carry.
        gates.extend(match at < 16 {
            true => toffoli(wires[0], wires[1], wires[2])[1..14].to_vec(),
            false => spelt_anyhow(wires, &mut rng),
        });
    }
    let mut judge = Judge::new(circuit(gates));
    judge.lease(&mut Searcher::new(memory(), 1), tries(100_000));
    let cost = judge.cost().two_qubit;
    assert!(cost <= 3 * 16 * 16 + 5 * 16, "{cost}");
}

#[test]
fn disturbed_products_come_back_equal() {
    let mut searcher = Searcher::new(memory(), 2);
    for seed in 0..40 {
        let (mut rng, mut gates) = (SmallRng::seed_from_u64(seed), Vec::new());
        for wires in product(4, 4) {
            gates.extend(spelt_anyhow(wires, &mut rng));
            let (a, step) = (rng.random_range(0..12), rng.random_range(1..12));
            let strays = [h(a), x(a), rz(seed, a), cx(a, (a + step) % 12)];
            gates.extend(strays.get(rng.random_range(0..24)).cloned());
        }
        let mut judge = Judge::new(circuit(gates));
        judge.lease(&mut searcher, tries(5000));
        judge.assert_equal_to_input();
    }
}

#[test]
fn a_coupling_is_kept() {
    let input = circuit(product(6, 6).flat_map(|[a, b, c]| toffoli(a, b, c)));
    let pairs = input.gates.iter().filter_map(|gate| match *gate.wires() {
        [a, b] => Some((a, b)),
        _ => None,
    });
    let coupling: Coupling = pairs.collect();
    let mut judge = Judge::with(Library::builtin(), input, Some(coupling));
    let gain = judge
        .lease(&mut Searcher::new(memory(), 1), tries(200_000))
        .gain;
    assert!(gain.gates > 0);
}
