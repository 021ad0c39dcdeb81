//! Anneals the training circuits, and notes which rules the proofs use.

use std::sync::Arc;

use rayon::prelude::*;
use regraft_anneal::{Annealer, Matcher};
use regraft_circuit::Circuit;
use regraft_diff::Win;
use regraft_diff::graph::{Graph, Node};

/// The tries for each gate in one circuit's walks. Short walks come first, as in a real search.
const EFFORTS: [u64; 9] = [3, 10, 10, 30, 30, 30, 100, 100, 200];

/// What annealing all circuits showed.
pub struct Outcome {
    /// The circuits as they stood before each walk.
    pub states: Vec<Circuit>,
    /// By rule: how much the proofs used it.
    pub uses: Vec<u64>,
    /// The mean share of two-qubit gates removed, in percent.
    pub cut: f64,
}

/// Takes each circuit through all its walks.
pub fn anneal(matcher: &Arc<Matcher>, circuits: &[Circuit], seed: u64) -> Outcome {
    let seeded = circuits.par_iter().enumerate().with_max_len(1);
    let each: Vec<_> = seeded
        .map(|(at, circuit)| anneal_one(matcher, circuit, seed << 32 | at as u64))
        .collect();
    let rules = 0..matcher.library().rules().len();
    Outcome {
        // Rules that many circuits use beat those that one uses again and again.
        uses: rules
            .map(|rule| each.iter().map(|one| (one.uses[rule] << 8).isqrt()).sum())
            .collect(),
        cut: each.iter().map(|one| one.cut).sum::<f64>() / each.len() as f64,
        states: each.into_iter().flat_map(|one| one.states).collect(),
    }
}

fn anneal_one(matcher: &Arc<Matcher>, input: &Circuit, seed: u64) -> Outcome {
    let library = matcher.library();
    let mut annealer = Annealer::new(Arc::clone(matcher), seed);
    let (mut states, mut uses) = (Vec::new(), vec![0; library.rules().len()]);
    let mut circuit = input.clone();
    for effort in EFFORTS {
        let wins = annealer.drift(&circuit, None, effort * circuit.gates.len() as u64, &|_| {
            false
        });
        for step in wins.iter().flat_map(|win| win.rewrite.steps()) {
            uses[step.rule.0 as usize] += 1;
        }
        let next = after(&circuit, &wins);
        states.push(std::mem::replace(&mut circuit, next));
    }
    let [before, left] = [input, &circuit].map(|it| library.gate_set().cost_of(it).two_qubit);
    Outcome {
        states,
        uses,
        cut: 100.0 * (before - left) as f64 / before.max(1) as f64,
    }
}

/// `circuit` with the wins of one walk in place.
pub fn after(circuit: &Circuit, wins: &[Win]) -> Circuit {
    let mut graph = Graph::new(circuit);
    for Win {
        rewrite, consumed, ..
    } in wins
    {
        let consumed: Vec<_> = consumed.iter().copied().map(Node).collect();
        graph.splice(rewrite.before(), &consumed, rewrite.made());
    }
    graph.commit().expect("the wins of one walk leave no cycle");
    let mut circuit = graph.to_circuit();
    circuit
        .gates
        .retain(|gate| gate.op.kind != regraft_circuit::Kind::PLACEHOLDER);
    circuit
}
