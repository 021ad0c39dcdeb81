//! The circuit that a shuttle's trip leaves.

use regraft_diff::graph::{Node, Port};
use regraft_provers::linear::Plan;

use super::{REACH, Reader, Trip};

/// The gates that the shuttle passes, and those between a CNOT and its twin.
fn region(reader: Reader<'_>, trip: &Trip) -> Option<Vec<Node>> {
    let (time, mut gates) = (|node| reader.time(node), Vec::new());
    // Takes the gates on the wire of `port` from that port out to two times.
    let mut take = |port: Port, from, to| {
        let way = |forwards| {
            reader
                .tile
                .along(port, forwards)
                .take(4 * REACH)
                .map(Port::node)
        };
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
    Some(gates)
}

pub(super) fn of(reader: Reader<'_>, trip: &Trip) -> Option<Plan> {
    let mut plan = Plan::new(reader.tile, region(reader, trip)?);
    let mut shuttle = trip.pairs.first()?.map(|cnot| Port::new(cnot, trip.side));
    shuttle.rotate_left(1 - trip.side);
    let wires = shuttle.map(|port| reader.wire(port.node(), port.side()));
    let span = reader.time(trip.first)..=reader.time(trip.last);
    for gate in plan.region().to_vec() {
        let (own, is_passed) = (
            reader.tile.graph.wires(gate),
            span.contains(&reader.time(gate)),
        );
        // A standing shuttle at either end takes the place of a new one.
        if is_passed && own == wires || trip.pairs.iter().any(|&[_, twin]| twin == gate) {
            continue;
        }
        if gate == trip.first {
            plan.add(shuttle[0], shuttle[1]);
        }
        plan.keep(gate);
        if is_passed && trip.pairs.iter().all(|&[cnot, _]| cnot != gate) {
            match *own {
                [control, _] if control == wires[1] => plan.add(shuttle[0], Port::new(gate, 1)),
                [_, target] if target == wires[0] => plan.add(Port::new(gate, 0), shuttle[1]),
                _ => {}
            }
        }
        if gate == trip.last {
            plan.add(shuttle[0], shuttle[1]);
        }
    }
    Some(plan)
}
