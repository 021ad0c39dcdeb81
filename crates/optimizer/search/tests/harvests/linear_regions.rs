//! Many CNOTs on few wires are planned afresh.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use regraft_circuit::{Coupling, Gate, Kind, Op};
use regraft_rules::Library;

use crate::circuits::{circuit, cx, disturb, h, rz, toffoli, x};
use crate::judge::Judge;

/// Random CNOTs, with a flip after some.
fn linear_region(wires: u32, cnots: usize, rng: &mut SmallRng) -> Vec<Gate> {
    let piece = |_| {
        let (from, step) = (rng.random_range(0..wires), rng.random_range(1..wires));
        let flip = rng.random_ratio(1, 8).then(|| x(from));
        std::iter::once(cx(from, (from + step) % wires)).chain(flip)
    };
    (0..cnots).flat_map(piece).collect()
}

fn cnots_after_first_pass(judge: &mut Judge) -> i64 {
    judge.first_pass_alone();
    judge.cost().two_qubit
}

#[test]
fn a_linear_region_takes_what_its_width_needs_however_long_it_is() {
    for (wires, cnots, most) in [(4, 40, 9), (8, 100, 24), (8, 9000, 75), (16, 400, 90)] {
        let gates = linear_region(wires, cnots, &mut SmallRng::seed_from_u64(1));
        let mut judge = Judge::new(circuit(gates));
        let left = cnots_after_first_pass(&mut judge);
        assert!(left <= most, "{left} on {wires} wires");
        if wires <= 8 {
            judge.assert_equal_to_input();
        }
    }
}

#[test]
fn linear_regions_among_toffolis_and_strays_come_back_equal() {
    for seed in 0..60 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let wires = rng.random_range(3..8);
        let mut gates = Vec::new();
        for _ in 0..4 {
            gates.extend(linear_region(wires, 60, &mut rng));
            gates.extend(toffoli(0, 1, 2));
        }
        disturb(&mut gates, wires, seed % 5, &mut rng);
        let mut judge = Judge::new(circuit(gates));
        let left = cnots_after_first_pass(&mut judge);
        assert!(left < 130, "{left} with seed {seed}");
        judge.assert_equal_to_input();
    }
}

#[test]
fn a_linear_region_keeps_its_coupling_and_its_fences() {
    let mut rng = SmallRng::seed_from_u64(2);
    let on_line = |_| {
        let (wire, is_up) = (rng.random_range(0..5), rng.random::<bool>());
        cx(wire + u32::from(is_up), wire + u32::from(!is_up))
    };
    let gates: Vec<Gate> = (0..200).map(on_line).collect();
    let line: Coupling = (0..5).map(|wire| (wire, wire + 1)).collect();
    let mut coupled = Judge::with(Library::builtin(), circuit(gates), Some(line));
    assert!(cnots_after_first_pass(&mut coupled) > 40);

    let half = linear_region(6, 100, &mut rng);
    let fences = (0..6).map(|wire| Gate::one(Op::plain(Kind::FENCE), wire));
    let undone = half.iter().rev().cloned();
    let mut fenced = Judge::new(circuit(half.iter().cloned().chain(fences).chain(undone)));
    let left = cnots_after_first_pass(&mut fenced);
    assert!((12..=32).contains(&left), "{left}");
}

#[test]
fn many_linear_regions_leave_their_sums_on_any_wires() {
    let mut rng = SmallRng::seed_from_u64(3);
    let turns = |wire| [h(wire), rz(1, wire), h(wire), rz(1, wire)];
    let mut cnots_for = |linear_regions: i64| {
        let block = |_| {
            [
                linear_region(8, 80, &mut rng),
                (0..8).flat_map(turns).collect(),
            ]
            .concat()
        };
        let mut judge = Judge::new(circuit(Vec::from_iter((0..linear_regions).flat_map(block))));
        let left = cnots_after_first_pass(&mut judge);
        judge.assert_equal_to_input();
        left * 10 / linear_regions
    };
    let (few, many) = (cnots_for(10), cnots_for(60));
    assert!(many < few * 85 / 100, "{few} and {many} for ten");
}
