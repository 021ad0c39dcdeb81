//! Layers of commuting phases: dense ones are rebuilt as parity networks, and sparse ones are braided.

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use regraft_circuit::Gate;
use regraft_rules::Library;
use regraft_search::Searcher;

use crate::circuits::{EIGHTH, circuit, cx, disguised, disturb, gadget, h, rz};
use crate::judge::{Judge, memory, tries};

fn random_graph(vertices: u32, density: f64, rng: &mut SmallRng) -> Vec<[u32; 2]> {
    let all = (0..vertices).flat_map(|a| (0..a).map(move |b| [a, b]));
    all.filter(|_| rng.random_bool(density)).collect()
}

fn grid(rows: u32, columns: u32) -> Vec<[u32; 2]> {
    let across = (0..rows * columns).filter(|at| at % columns > 0);
    let down = (columns..rows * columns).map(|at| [at - columns, at]);
    across.map(|at| [at - 1, at]).chain(down).collect()
}

/// In each layer the edges come in any order and either way round, some with a rotation beside them.
fn evolution(mut edges: Vec<[u32; 2]>, layers: usize, rng: &mut SmallRng) -> Vec<Gate> {
    let wires = edges.iter().flatten().max().map_or(0, |last| last + 1);
    let mut gates = Vec::new();
    for _ in 0..layers {
        edges.shuffle(rng);
        for edge in &mut edges {
            edge.shuffle(rng);
            gates.extend(gadget(rng.random(), edge[0], edge[1]));
            gates.extend(rng.random_bool(0.2).then(|| rz(rng.random(), edge[0])));
        }
        gates.extend((0..wires).flat_map(|wire| [h(wire), rz(rng.random(), wire), h(wire)]));
    }
    gates
}

fn cx_after_first_pass(gates: Vec<Gate>) -> usize {
    let mut judge = Judge::new(circuit(gates));
    judge.first_pass();
    judge.cost().two_qubit as usize
}

#[test]
fn a_dense_graph_takes_little_more_than_one_cx_an_edge() {
    let mut rng = SmallRng::seed_from_u64(1);
    for (density, hundredths) in [(1.0, 104), (0.5, 115), (0.25, 140)] {
        let edges = random_graph(60, density, &mut rng);
        let most = 2 * edges.len() * hundredths / 100;
        let cost = cx_after_first_pass(evolution(edges, 2, &mut rng));
        assert!(cost <= most, "{cost} against {most} at {density}");
    }
}

#[test]
fn a_routed_graph_is_rebuilt_however_its_cx_are_spelt() {
    let mut rng = SmallRng::seed_from_u64(7);
    let (edges, mut gates) = (random_graph(40, 0.6, &mut rng), Vec::new());
    let mut places: Vec<u32> = (0..40).collect();
    for &[a, b] in &edges {
        let [from, to] = [a, b].map(|qubit| places[qubit as usize]);
        gates.extend(gadget(rng.random(), from, to));
        if rng.random_bool(0.5) {
            gates.pop();
            gates.extend([cx(to, from), cx(from, to)]);
        } else {
            gates.extend([cx(from, to), cx(to, from), cx(from, to)]);
        }
        places.swap(a as usize, b as usize);
    }
    let most = edges.len() * 125 / 100 + 3 * 39;
    let cost = cx_after_first_pass(disguised(&circuit(gates), 7).gates);
    assert!(cost <= most, "{cost} against {most}");
}

#[test]
fn a_graph_too_large_for_one_rewrite_is_rebuilt_in_parts() {
    let mut rng = SmallRng::seed_from_u64(2);
    let edges = random_graph(160, 0.6, &mut rng);
    let most = edges.len() * 13 / 10;
    let cost = cx_after_first_pass(evolution(edges, 1, &mut rng));
    assert!(cost <= most, "{cost} against {most}");
}

#[test]
fn a_lattice_saves_one_cx_for_two_qubits_at_all_but_one_mixing() {
    let mut rng = SmallRng::seed_from_u64(3);
    for edges in [grid(1, 36), grid(6, 6)] {
        let most = 2 * 10 * edges.len() - 8 * 17;
        let cost = cx_after_first_pass(evolution(edges, 10, &mut rng));
        assert!(cost <= most, "{cost} against {most}");
    }
}

#[test]
fn a_wide_lattice_gains_before_an_extractor_loses_patience() {
    let gates = evolution(grid(20, 20), 30, &mut SmallRng::seed_from_u64(6));
    let mut judge = Judge::new(circuit(gates));
    let harvest = judge.lease(&mut Searcher::new(memory(), 1), tries(1_500_000));
    let (mut gain, mut best, mut waited) = (0, 0, 0);
    for placed in &harvest.diffs {
        gain += placed.rewrite.gain(Library::builtin().gate_set()).two_qubit;
        waited = if gain > best { 0 } else { waited + 1 };
        best = best.max(gain);
        assert!(waited < 1024, "after a gain of {best}");
    }
    assert!(best > 3000, "{best}");
}

/// The gates as they come back from a machine whose only other one-qubit gate is the root of `x`.
fn through_roots(gates: Vec<Gate>) -> Vec<Gate> {
    let respelt = |gate: Gate| {
        let (wire, s) = (gate.wires[0], rz(2 * EIGHTH, gate.wires[0]));
        match gate == h(wire) {
            true => vec![s.clone(), h(wire), s.clone(), h(wire), s],
            false => vec![gate],
        }
    };
    gates.into_iter().flat_map(respelt).collect()
}

/// An evolution with the two axes exchanged, as `rxx` and `rz` would write it.
fn about_other_axis(gates: Vec<Gate>) -> Vec<Gate> {
    let mut is_mixing = false;
    let respelt = |gate: Gate| match *gate.wires() {
        [a, b] => vec![cx(b, a)],
        _ if gate == h(gate.wires[0]) => {
            is_mixing = !is_mixing;
            Vec::new()
        }
        _ if is_mixing => vec![gate],
        _ => vec![h(gate.wires[0]), gate.clone(), h(gate.wires[0])],
    };
    gates.into_iter().flat_map(respelt).collect()
}

#[test]
fn other_spellings_of_a_chain_are_braided() {
    let gates = evolution(grid(1, 12), 10, &mut SmallRng::seed_from_u64(5));
    for gates in [through_roots(gates.clone()), about_other_axis(gates)] {
        let mut judge = Judge::new(circuit(gates));
        judge.first_pass();
        judge.assert_equal_to_input();
        assert!(judge.cost().two_qubit <= 220 - 8 * 5, "{:?}", judge.cost());
    }
}

#[test]
fn disturbed_layers_come_back_equal() {
    let mut searcher = Searcher::new(memory(), 4);
    for seed in 0..60 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut gates = match seed % 2 {
            0 => evolution(random_graph(10, 0.7, &mut rng), 2, &mut rng),
            _ => evolution(grid(2, 5), 8, &mut rng),
        };
        disturb(&mut gates, 10, seed / 6, &mut rng);
        let mut judge = Judge::new(circuit(gates));
        judge.lease(&mut searcher, tries(20_000));
        judge.assert_equal_to_input();
    }
}
