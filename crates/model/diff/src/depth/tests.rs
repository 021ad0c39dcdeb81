//! Random edits, against the depth of the whole circuit.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use regraft_circuit::DenseWires;

use super::*;
use crate::graph::{Graph, Node};

const WIRES: u32 = 7;

fn cx(a: u32, b: u32) -> Gate {
    let kind = Library::builtin().gate_set().kind("cx").unwrap();
    Gate::two(Op::plain(kind), a, b)
}

fn random_gates(wires: &[u32], count: usize, rng: &mut SmallRng) -> Vec<Gate> {
    let gate = |_| {
        let (a, step) = (
            rng.random_range(0..wires.len()),
            rng.random_range(1..wires.len()),
        );
        cx(wires[a], wires[(a + step) % wires.len()])
    };
    (0..count).map(gate).collect()
}

fn circuit(gates: Vec<Gate>) -> Circuit {
    let wires = WIRES;
    Circuit { wires, gates }
}

fn depth(parts: &[Circuit]) -> u64 {
    circuit(parts.iter().flat_map(|it| it.gates.clone()).collect()).depths()[1]
}

/// Tries edits that mostly add gates. Also returns how many were refused though `is_within` holds of them,
/// and how many it holds of.
fn edit(
    part: &Circuit,
    bound: &DepthBound,
    rng: &mut SmallRng,
    is_within: impl Fn(&Circuit) -> bool,
) -> (Circuit, [u32; 2]) {
    let (mut graph, mut counts) = (Graph::new(part), [0; 2]);
    let layout = (&[][..], &DenseWires::of(part));
    let mut timing = Timing::new(bound, &Library::builtin(), &graph, layout);
    for _ in 0..300 {
        let mut nodes: Vec<Node> = graph.order();
        nodes.retain(|&node| !graph.is_placeholder(node));
        let nodes = &nodes[rng.random_range(0..nodes.len() - 3)..][..3];
        let before = graph.circuit_of(nodes);
        let mut wires = Vec::from_iter(before.gates.iter().flat_map(|it| it.wires));
        wires.sort_unstable();
        wires.dedup();
        let mut made = random_gates(&wires, rng.random_range(2..6), rng);
        made.extend(wires.into_iter().map(Gate::placeholder));
        graph.splice(&before, nodes, &circuit(made));
        graph.check().unwrap();
        let is_within = is_within(&graph.to_circuit());
        counts[1] += u32::from(is_within);
        match timing.admits(&mut graph) {
            true => assert!(is_within && graph.commit().is_ok()),
            false => counts[0] += u32::from(is_within),
        }
    }
    (graph.to_circuit(), counts)
}

#[test]
fn no_edit_past_the_limit_is_admitted_and_few_within_it_are_refused() {
    for seed in 0..10 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let input = circuit(random_gates(&Vec::from_iter(0..WIRES), 100, rng));
        let limit = input.depths()[1] * 11 / 10;
        let is_within = |it: &Circuit| it.depths()[1] <= limit;
        let (_, [refused, within]) = edit(&input, &DepthBound::new(limit), rng, is_within);
        assert!((50..280).contains(&within), "{seed}: {within}");
        assert!(10 * refused < within, "{seed}: {refused} of {within}");
    }
}

#[test]
fn parts_that_keep_to_their_bounds_keep_to_the_whole_and_use_its_slack() {
    let library = Library::builtin();
    for seed in 0..10 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut parts = [(); 3].map(|()| circuit(random_gates(&Vec::from_iter(0..WIRES), 50, rng)));
        let (before, limit) = (depth(&parts), depth(&parts) * 3 / 2);
        let mut bounds = DepthBound::new(limit).split(&parts, &library);
        for _round in 0..2 {
            for (part, bound) in parts.iter_mut().zip(&bounds) {
                *part = edit(part, bound, rng, |_| true).0;
            }
            assert!((before * 5 / 4..=limit).contains(&depth(&parts)), "{seed}");
            // The last seam moves, and the first stays.
            let moved = Vec::from_iter(parts[2].gates.drain(..40));
            parts[1].gates.extend(moved);
            let span = bounds[1].clone().joined(&bounds[2]);
            bounds.splice(1.., span.split(&parts[1..], &library));
        }
        let mut bytes = Vec::new();
        bounds[1].encode(&mut bytes);
        let read = DepthBound::decode(&mut Reader::new(&bytes));
        assert_eq!(read.unwrap(), bounds[1]);
    }
}
