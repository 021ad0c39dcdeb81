//! The steps of a shuttle's trip.

use regraft_circuit::Circuit;
use regraft_diff::Step;
use regraft_diff::graph::{Node, Port};

use super::{REACH, Trip};
use crate::first_pass::PassRules;
use crate::first_pass::cnots::{CnotProof, Name};
use crate::shape::Tokened;

/// Every gate that the trip's steps consume, in time order.
pub(super) fn gates(tile: &Tokened, trip: &Trip) -> Option<Vec<Node>> {
    let graph = &tile.graph;
    let time = |node: Node| (graph.label(node), node);
    let mut gates = Vec::new();
    // Takes the gates on the wire of `port` from that port out to two times.
    let mut take = |port: Port, from, to| {
        let way = |forwards| tile.along(port, forwards).take(4 * REACH).map(Port::node);
        gates.push(port.node());
        gates.extend(way(false).take_while(|&node| time(node) >= from));
        gates.extend(way(true).take_while(|&node| time(node) <= to));
    };
    let (from, to, &[cnot, twin]) = (time(trip.first), time(trip.last), trip.pairs.first()?);
    take(Port::new(cnot, trip.side), from, to);
    let twins = trip.pairs.iter().map(|&[_, twin]| time(twin));
    let (earliest, latest) = (twins.clone().min()?, twins.max()?);
    take(
        Port::new(twin, trip.side),
        from.min(earliest),
        to.max(latest),
    );
    for &[cnot, twin] in &trip.pairs {
        take(Port::new(cnot, 1 - trip.side), time(twin), time(twin));
    }
    graph.sort(&mut gates);
    gates.dedup();
    Some(gates)
}

/// The steps for `circuit`, which is the cut of `nodes`.
pub(super) fn prove(
    rules: &PassRules,
    circuit: &Circuit,
    nodes: &[Node],
    trip: &Trip,
) -> Option<Vec<Step>> {
    let name = |node| nodes.iter().position(|&other| other == node);
    let pairs = (trip.pairs.iter()).map(|&[cnot, twin]| Some([name(cnot)?, name(twin)?]));
    let pairs: Vec<[Name; 2]> = pairs.collect::<Option<_>>()?;
    let (first, last, [cnot, twin]) = (name(trip.first)?, name(trip.last)?, *pairs.first()?);
    let mut proof = CnotProof::new(rules, circuit)?;
    let shuttle = match first == cnot {
        true => proof.launch(cnot, twin, trip.side)?,
        false => first,
    };
    let mut copies = Vec::new();
    for gate in first + 1..=last {
        if proof.wires(gate) == proof.wires(shuttle) {
            proof.cancel(shuttle, gate)?;
        } else if !(first == cnot && gate == twin)
            && let Some(copy) = proof.pass(shuttle, gate)?
            && let Some(&[_, twin]) = pairs.iter().find(|[cnot, _]| *cnot == gate)
        {
            copies.push([copy, twin]);
        }
    }
    for [copy, twin] in copies {
        proof.cancel(copy, twin)?;
    }
    Some(proof.script.steps)
}
