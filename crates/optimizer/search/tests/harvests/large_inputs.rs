//! Inputs on which the work or the memory could grow faster than the circuit.

use std::collections::HashSet;

use regraft_circuit::{Angle, Circuit, Coupling, Gate, Op};
use regraft_qasm::read_angle;
use regraft_rules::Library;
use regraft_search::Searcher;

use crate::circuits::{EIGHTH, circuit, gadget, h, rz};
use crate::judge::{Judge, memory, tries};

fn op(name: &str, angle: Angle) -> Op {
    Op::new(Library::builtin().gate_set().kind(name).unwrap(), angle)
}

fn rotations(angles: impl Iterator<Item = String>) -> Circuit {
    (angles.map(|angle| Gate::one(op("rz", read_angle(&angle).unwrap()), 0))).collect()
}

/// Searches until nothing is left to try. Returns the gates left, and every angle that a diff has made.
fn search(circuit: Circuit) -> (i64, HashSet<Angle>) {
    let (mut judge, mut angles) = (Judge::new(circuit), HashSet::new());
    let mut searcher = Searcher::new(memory(), 1);
    let mut search = judge.open(&mut searcher);
    while !search.is_exhausted() {
        let harvest = search.run(&mut searcher, tries(100_000));
        judge.take(&harvest);
        let made = (harvest.diffs.iter()).flat_map(|placed| &placed.rewrite.after().gates);
        angles.extend(made.map(|gate| gate.op.angle.clone()));
    }
    (judge.cost().gates, angles)
}

#[test]
fn many_symbols_on_a_wire_become_one_rotation_without_every_partial_sum() {
    const SYMBOLS: usize = 5000;
    let (gates, angles) = search(rotations((0..SYMBOLS).map(|at| format!("a{at}"))));
    assert_eq!(gates, 1);
    let bytes: usize = angles.iter().map(Angle::heap_bytes).sum();
    assert!(bytes < 1000 * SYMBOLS, "{bytes}");
}

#[test]
fn a_few_gates_on_a_wide_device_keep_to_its_pairs() {
    let [a, b, c] = [7, 2_000_000, 4_000_000];
    let cnot = |&(control, target): &(u32, u32)| Gate::two(op("cx", Angle::ZERO), control, target);
    // The first four are one `cx` between the ends, which the device lacks.
    let pairs = [(a, b), (b, c), (a, b), (b, c), (c, b), (c, b)];
    let circuit = Circuit::from_iter(pairs.iter().map(cnot));
    let left = |coupling: Option<Coupling>| {
        let mut judge = Judge::with(Library::builtin(), circuit.clone(), coupling);
        judge.lease(&mut Searcher::new(memory(), 1), tries(100_000));
        judge.chosen.circuit(&judge.ledger)
    };
    assert_eq!(left(None), Circuit::from_iter([cnot(&(a, c))]));
    let device = Coupling::from_iter([(0, 2), (a, b), (b, c)]);
    assert_eq!(left(Some(device)).gates.len(), 4);
}

#[test]
fn a_huge_tile_whose_first_lap_has_not_paid_leaves_the_next_to_a_crowd() {
    let step = |at: u64| {
        let couplings = (1..40).flat_map(move |it| gadget(EIGHTH / 3 + at, it - 1, it));
        couplings.chain((0..40).flat_map(move |it| [h(it), rz(EIGHTH / 5 + at, it), h(it)]))
    };
    let input = circuit((0..2_200).flat_map(step));
    let (stay, coupling) = (3_000 * input.gates.len(), Coupling::of_circuit(&input));
    let judge = Judge::with(Library::builtin(), input, Some(coupling));
    let mut searcher = Searcher::new(memory(), 1);
    let mut search = judge.open(&mut searcher);
    search.set_whole(true);
    search.allow_stay(stay as u64);
    while !search.has_had_first_pass() {
        search.improve(&mut searcher, tries(1));
    }
    search.improve(&mut searcher, tries(1));
    assert!(search.offers_lap());
}
