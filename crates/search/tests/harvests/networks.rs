//! Rotations about products of Paulis, and long Clifford stretches, are rebuilt as networks.

use rand::rngs::SmallRng;
use rand::seq::index::sample;
use rand::{RngExt, SeedableRng};
use regraft_circuit::{Coupling, Gate, Kind, Op};
use regraft_rules::Library;
use regraft_search::Searcher;

use crate::circuits::{EIGHTH, circuit, cx, h, rz};
use crate::judge::{Judge, memory, tries};

fn two_wires(wires: u32, rng: &mut SmallRng) -> [u32; 2] {
    let drawn = sample(rng, wires as usize, 2);
    [0, 1].map(|at| drawn.index(at) as u32)
}

fn clifford(wires: u32, xors: usize, rng: &mut SmallRng) -> Vec<Gate> {
    let step = |_| {
        let [a, b] = two_wires(wires, rng);
        [
            cx(a, b),
            if rng.random() {
                h(a)
            } else {
                rz(2 * EIGHTH, b)
            },
        ]
    };
    (0..xors).flat_map(step).collect()
}

/// Each rotation has a ladder of its own, down and up again.
fn ladders(wires: u32, count: usize, rng: &mut SmallRng) -> Vec<Gate> {
    let mut gates = Vec::new();
    for _ in 0..count {
        let support = Vec::from_iter((0..wires).filter(|&wire| wire == 0 || rng.random_bool(0.7)));
        let axes = Vec::from_iter(support.iter().map(|&wire| (wire, rng.random_range(0..3))));
        let turn =
            |(wire, axis): (u32, usize), turns| [h(wire), rz(turns, wire)].into_iter().take(axis);
        let ladder = support.windows(2).map(|pair| cx(pair[0], pair[1]));
        gates.extend(axes.iter().flat_map(|&axis| turn(axis, 6 * EIGHTH).rev()));
        gates.extend(ladder.clone());
        gates.push(rz(rng.random(), support[support.len() - 1]));
        gates.extend(ladder.rev());
        gates.extend(axes.iter().flat_map(|&axis| turn(axis, 2 * EIGHTH)));
    }
    gates
}

fn after_search(mut judge: Judge) -> i64 {
    judge.lease(&mut Searcher::new(memory(), 1), tries(600_000));
    judge.assert_equal_to_input();
    judge.cost().two_qubit
}

#[test]
fn a_clifford_stretch_shrinks_to_what_its_width_needs() {
    for (seed, wires) in (4..11).enumerate() {
        let gates = clifford(wires, 400, &mut SmallRng::seed_from_u64(seed as u64));
        let cost = after_search(Judge::new(circuit(gates)));
        assert!(
            cost <= i64::from(wires * (wires + 1) / 2),
            "{cost} on {wires}"
        );
    }
}

#[test]
fn unrelated_rotations_share_their_ladders() {
    for seed in 0..6 {
        let gates = ladders(8, 40, &mut SmallRng::seed_from_u64(seed));
        let cost = after_search(Judge::new(circuit(gates)));
        assert!(cost <= 3 * 40 + 15, "{cost} for seed {seed}");
    }
}

#[test]
fn a_long_region_is_proved_in_instalments_once_walks_have_had_a_turn() {
    let gates = ladders(10, 250, &mut SmallRng::seed_from_u64(1));
    let mut judge = Judge::new(circuit(gates));
    judge.lease(&mut Searcher::new(memory(), 1), tries(4_000_000));
    judge.assert_equal_to_input();
    assert!(judge.cost().two_qubit < 250 * 7 / 2, "{:?}", judge.cost());
}

#[test]
fn a_fence_ends_a_region() {
    let mut rng = SmallRng::seed_from_u64(2);
    let fence = Gate::two(Op::plain(Kind::FENCE), 0, 1);
    let halves = [(); 2].map(|()| clifford(6, 200, &mut rng));
    let mut judge = Judge::new(circuit(halves.join(&fence)));
    judge.lease(&mut Searcher::new(memory(), 1), tries(600_000));
    assert!(judge.cost().two_qubit <= 2 * 21, "{:?}", judge.cost());
}

#[test]
fn a_coupling_is_kept() {
    let mut gates = clifford(6, 450, &mut SmallRng::seed_from_u64(3));
    gates.retain(|gate| !matches!(*gate.wires(), [a, b] if a.abs_diff(b) > 1));
    let line: Coupling = (0..5).map(|wire| (wire, wire + 1)).collect();
    let before = circuit(gates);
    let most = Library::builtin().gate_set().cost_of(&before).two_qubit;
    assert!(after_search(Judge::with(Library::builtin(), before, Some(line))) < most);
}
