//! The graph against a model that keeps a plain list for each wire.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use regraft_circuit::{Angle, Circuit, Gate, Kind, NO_WIRE, Op};

use super::{Cycle, Graph, LAYER, Node, Port};

fn gate(kind: Kind, wires: &[u32]) -> Gate {
    Gate {
        op: Op {
            kind,
            angle: Angle::ZERO,
        },
        wires: [wires[0], *wires.get(1).unwrap_or(&NO_WIRE)],
    }
}

fn circuit(wires: u32, gates: &[&[u32]]) -> Circuit {
    Circuit {
        wires,
        gates: gates.iter().map(|wires| gate(Kind(0), wires)).collect(),
    }
}

fn random_circuit(rng: &mut SmallRng, wires: u32, gates: usize) -> Circuit {
    let gates =
        (0..gates).map(
            |_| match [rng.random_range(0..wires), rng.random_range(0..wires)] {
                [a, b] if a == b => gate(Kind(0), &[a]),
                pair => gate(Kind(0), &pair),
            },
        );
    Circuit {
        wires,
        gates: gates.collect(),
    }
}

/// The ports along each wire, read by following links, which must agree with the labels.
fn lanes(graph: &Graph) -> Vec<Vec<Port>> {
    let mut lanes = vec![Vec::new(); graph.wire_count() as usize];
    for node in graph.order() {
        for (side, &wire) in graph.wires(node).iter().enumerate() {
            let (port, lane) = (Port::new(node, side), &mut lanes[wire as usize]);
            assert_eq!(graph.prev(port), lane.last().copied());
            if let Some(&prev) = lane.last() {
                assert_eq!(graph.next(prev), Some(port));
                assert!(graph.label(prev.node()) < graph.label(node));
            }
            lane.push(port);
        }
    }
    assert!(
        lanes
            .iter()
            .filter_map(|lane| lane.last())
            .all(|&port| graph.next(port).is_none())
    );
    assert_eq!(graph.len(), graph.nodes().count());
    lanes
}

fn is_acyclic(mut lanes: Vec<Vec<Port>>) -> bool {
    loop {
        let is_last = |node: Node| {
            lanes
                .iter()
                .all(|lane| lane.iter().rev().skip(1).all(|port| port.node() != node))
        };
        let ends = lanes
            .iter()
            .filter_map(|lane| lane.last())
            .map(|port| port.node());
        let Some(last) = { ends }.find(|&node| is_last(node)) else {
            return lanes.iter().all(Vec::is_empty);
        };
        lanes
            .iter_mut()
            .for_each(|lane| lane.retain(|port| port.node() != last));
    }
}

/// Replaces a few gates, each port a segment of its own, by a random circuit, in graph and model.
fn random_splice(rng: &mut SmallRng, graph: &mut Graph, model: &mut [Vec<Port>]) {
    let nodes: Vec<Node> = graph.nodes().collect();
    let mut consumed = vec![nodes[rng.random_range(0..nodes.len())]];
    let other = nodes[rng.random_range(0..nodes.len())];
    consumed.extend(Some(other).filter(|&other| other != consumed[0] && rng.random()));
    let (mut before, mut segments) = (circuit(0, &[]), Vec::new());
    for &node in &consumed {
        let sides = 0..graph.wires(node).len();
        let wires: Vec<u32> = sides
            .clone()
            .map(|side| before.wires + side as u32)
            .collect();
        segments.extend(sides.map(|side| (graph.wires(node)[side], Port::new(node, side))));
        before.wires += wires.len() as u32;
        before.gates.push(gate(Kind(0), &wires));
    }
    let size = rng.random_range(if nodes.len() < 15 { 2..5 } else { 0..3 });
    let made = random_circuit(rng, before.wires, size);
    let new = graph.splice(&before, &consumed, &made).to_vec();
    for (segment, (wire, old)) in (0..).zip(segments) {
        let ports = made.gates.iter().zip(&new).filter_map(|(gate, &node)| {
            Some(Port::new(
                node,
                gate.wires().iter().position(|&wire| wire == segment)?,
            ))
        });
        let lane = &mut model[wire as usize];
        let at = lane.iter().position(|&port| port == old).unwrap();
        lane.splice(at..=at, ports);
    }
}

#[test]
fn random_edits_are_refused_exactly_when_cyclic() {
    let mut outcomes = [0; 2];
    for seed in 0..200 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut graph = Graph::new(&random_circuit(rng, 6, 25));
        for _ in 0..100 {
            let old = lanes(&graph);
            let mut model = old.clone();
            for _ in 0..rng.random_range(1..4) {
                random_splice(rng, &mut graph, &mut model);
            }
            let accepted = graph.check().is_ok();
            if accepted {
                graph.commit().unwrap();
            } else {
                let cycle = graph.cycle();
                for (&from, &to) in cycle.iter().zip(cycle.iter().cycle().skip(1)) {
                    assert!(graph.successors(from).any(|next| next == to), "seed {seed}");
                }
                graph.abort();
            }
            assert_eq!(accepted, is_acyclic(model.clone()), "seed {seed}");
            assert_eq!(
                lanes(&graph),
                if accepted { model } else { old },
                "seed {seed}"
            );
            outcomes[usize::from(accepted)] += 1;
        }
    }
    assert!(outcomes.iter().all(|&count| count > 2_000), "{outcomes:?}");
}

#[test]
fn two_disjoint_swaps_close_a_cycle() {
    let mut graph = Graph::new(&circuit(
        4,
        &[&[0, 1], &[2, 3], &[1], &[3], &[2, 1], &[0, 3]],
    ));
    let (before, after) = (
        circuit(3, &[&[0, 1], &[0, 2]]),
        circuit(3, &[&[0, 2], &[0, 1]]),
    );
    graph.replace(&before, &[Node(0), Node(5)], &after).unwrap();
    let old = lanes(&graph);
    assert_eq!(
        graph.replace(&before, &[Node(1), Node(4)], &after),
        Err(Cycle)
    );
    assert_eq!(lanes(&graph), old);
}

#[test]
fn inner_placeholders_are_listed_and_removed() {
    let mut padded = circuit(2, &[&[0, 1], &[0], &[1], &[1], &[1, 0], &[0]]);
    for index in [1, 2, 3, 5] {
        padded.gates[index].op.kind = Kind::PLACEHOLDER;
    }
    let mut graph = Graph::new(&padded);
    let (before, consumed) = (circuit(2, &[&[0, 1], &[1, 0]]), [Node(0), Node(4)]);
    assert_eq!(
        graph.inner_placeholders(&before, &consumed),
        Some(vec![Node(2), Node(3), Node(1)])
    );
    assert_eq!(
        graph.inner_placeholders(&circuit(2, &[&[0, 1], &[0, 1]]), &consumed),
        None
    );
    graph.replace(&before, &consumed, &circuit(2, &[])).unwrap();
    assert_eq!(graph.order(), [Node(5)]);
}

#[test]
fn growth_at_one_spot_finds_room_nearby() {
    let mut graph = Graph::new(&circuit(1, &[&[0u32] as &[u32]; 1_000]));
    let (one, two) = (circuit(1, &[&[0]]), circuit(1, &[&[0], &[0]]));
    let mut spot = Node(500);
    for round in 0..50_000 {
        spot = graph.replace(&one, &[spot], &two).unwrap()[round % 2];
    }
    assert_eq!(lanes(&graph)[0].len(), 51_000);
    assert!(graph.visits() < 50_000 * 50, "{} visits", graph.visits());
}

#[test]
fn a_gate_on_an_idle_wire_moves_alone() {
    let mut gates: Vec<&[u32]> = vec![&[0, 1], &[1]];
    gates.extend([&[2u32, 3] as &[u32]; 10_000]);
    gates.push(&[0, 2]);
    let mut graph = Graph::new(&circuit(4, &gates));
    let (before, after) = (
        circuit(3, &[&[0, 1], &[0, 2]]),
        circuit(3, &[&[0, 2], &[0, 1]]),
    );
    let start = graph.label(Node(1));
    graph
        .replace(&before, &[Node(0), Node(10_002)], &after)
        .unwrap();
    lanes(&graph);
    assert!(graph.label(Node(1)) > start + 9_000 * LAYER);
    assert!(graph.visits() < 10);
}
