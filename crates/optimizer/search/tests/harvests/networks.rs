//! Rotations about products of Paulis, and long Clifford stretches, are rebuilt as networks.

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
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

fn clifford(wires: u32, cnots: usize, rng: &mut SmallRng) -> Vec<Gate> {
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
    (0..cnots).flat_map(step).collect()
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

/// Searches for a first pass, and then for as long as the tile is engaged.
fn while_engaged(judge: &mut Judge, stay: u64) -> u64 {
    let mut searcher = Searcher::new(memory(), 1);
    let mut search = judge.open(&mut searcher);
    search.allow_stay(stay);
    let mut spent = 0;
    while !search.has_had_first_pass() || search.is_engaged() {
        let harvest = search.run(&mut searcher, tries(20_000));
        spent += harvest.tries;
        judge.take(&harvest);
    }
    spent
}

#[test]
fn a_tile_that_looks_like_a_network_is_engaged_until_it_is_one() {
    let gates = ladders(10, 400, &mut SmallRng::seed_from_u64(4));
    let [mut patient, mut hurried] = [(); 2].map(|()| Judge::new(circuit(gates.clone())));
    while_engaged(&mut patient, 10_000_000);
    patient.assert_equal_to_input();
    assert!(
        patient.cost().two_qubit < 400 * 7 / 2,
        "{:?}",
        patient.cost()
    );
    assert!(while_engaged(&mut hurried, 1_000_000) < 200_000);
}

#[test]
fn a_long_clifford_stretch_is_rebuilt_before_walks() {
    let mut rng = SmallRng::seed_from_u64(9);
    let gates = [ladders(10, 30, &mut rng), clifford(10, 4000, &mut rng)].concat();
    let mut judge = Judge::new(circuit(gates));
    while_engaged(&mut judge, 20_000_000);
    judge.assert_equal_to_input();
    assert!(judge.cost().two_qubit < 500, "{:?}", judge.cost());
}

#[test]
fn a_dense_stretch_on_more_wires_than_a_word_has_bits_is_rebuilt() {
    let mut gates = clifford(66, 1700, &mut SmallRng::seed_from_u64(10));
    gates.retain(|gate| gate.arity() == 2);
    let mut judge = Judge::new(circuit(gates));
    while_engaged(&mut judge, 16_000_000);
    assert!(judge.cost().two_qubit < 1300, "{:?}", judge.cost());
}

#[test]
fn dense_stretches_keep_their_few_rotations_and_are_found_among_other_gates() {
    let (mut rng, mut gates) = (SmallRng::seed_from_u64(11), Vec::new());
    for _ in 0..2 {
        for wire in 0..12 {
            gates.extend(clifford(12, 50, &mut rng));
            gates.push(rz(EIGHTH, wire));
        }
        gates.extend((0..360).flat_map(|at| [h(at % 12), rz(rng.random(), at % 12)]));
    }
    let mut judge = Judge::new(circuit(gates));
    while_engaged(&mut judge, 1_000_000);
    judge.assert_equal_to_input();
    assert!(judge.cost().two_qubit < 250, "{:?}", judge.cost());
}

#[test]
fn a_layer_of_phases_on_three_wires_is_made_in_the_order_that_suits_it() {
    let mut rng = SmallRng::seed_from_u64(7);
    let triples = (0..14).flat_map(|a| (0..a).flat_map(move |b| (0..b).map(move |c| [a, b, c])));
    let mut triples = Vec::from_iter(triples);
    triples.shuffle(&mut rng);
    let phase =
        |&[a, b, c]: &[u32; 3]| [cx(a, b), cx(b, c), rz(rng.random(), c), cx(b, c), cx(a, b)];
    let mut judge = Judge::new(circuit(triples.iter().flat_map(phase)));
    judge.lease(&mut Searcher::new(memory(), 1), tries(2_000_000));
    judge.assert_equal_to_input();
    assert!(judge.cost().two_qubit < 364 * 2, "{:?}", judge.cost());
}

#[test]
fn a_tile_that_no_network_shortens_is_not_engaged() {
    let mut rng = SmallRng::seed_from_u64(5);
    let step = |_| {
        let [a, b] = two_wires(10, &mut rng);
        [cx(a, b), rz(rng.random(), b), h(b), rz(rng.random(), b)]
    };
    let mut judge = Judge::new(circuit((0..2000).flat_map(step)));
    assert!(while_engaged(&mut judge, 10_000_000) < 100_000);
}

#[test]
fn cnots_are_added_only_by_a_worker_that_will_stay_until_they_pay() {
    let gates = clifford(50, 1800, &mut SmallRng::seed_from_u64(6));
    let worst_harvest = |stay| {
        let mut searcher = Searcher::new(memory(), 1);
        let mut search = Judge::new(circuit(gates.clone())).open(&mut searcher);
        search.allow_stay(stay);
        let gains =
            (0..20).map(|_| search.run(&mut searcher, tries(100_000)).gain + search.withheld());
        gains.map(|gain| gain.two_qubit).min().unwrap()
    };
    assert!([0, 2_000_000].map(worst_harvest).iter().all(|&it| it >= 0));
    assert!(worst_harvest(16_000_000) < 0);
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
fn unrelated_rotations_share_their_ladders_on_a_line() {
    let mut gates = Vec::new();
    let swap = |wire: u32| [cx(wire, wire + 1), cx(wire + 1, wire), cx(wire, wire + 1)];
    for gate in ladders(8, 60, &mut SmallRng::seed_from_u64(8)) {
        let &[a, b] = gate.wires() else {
            gates.push(gate);
            continue;
        };
        gates.extend((a..b - 1).flat_map(swap));
        gates.push(cx(b - 1, b));
        gates.extend((a..b - 1).rev().flat_map(swap));
    }
    let line: Coupling = (0..7).map(|wire| (wire, wire + 1)).collect();
    let mut judge = Judge::with(Library::builtin(), circuit(gates), Some(line));
    let harvest = judge.lease(&mut Searcher::new(memory(), 1), tries(2_000_000));
    judge.assert_equal_to_input();
    assert!(harvest.stages.0["pauli_networks"].gain > 0);
    assert!(judge.cost().two_qubit < 60 * 6, "{:?}", judge.cost());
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
