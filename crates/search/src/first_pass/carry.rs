//! Carrying a gate back along its wires, past gates that it commutes with, to one that it merges
//! with or cancels.

use regraft_diff::Step;
use regraft_diff::graph::{Node, Port};

use super::PassRules;
use crate::shape::Tokened;

/// The most gates that a gate is carried past on one wire. They all become part of its diff.
const MAX_PASSED: usize = 32;

/// A gate's way back.
pub(super) struct Route {
    /// In time order: the partner, the gates passed on each wire, and the carried gate.
    pub gates: Vec<Node>,
    pub steps: Vec<Step>,
}

/// The steps that merge the gate with an earlier one, or drop it. Only a thorough pass carries
/// rotations, but any cancels one with the opposite rotation beside it.
pub(super) fn route(
    rules: &PassRules,
    tile: &Tokened,
    node: Node,
    is_thorough: bool,
) -> Option<Route> {
    let graph = &tile.graph;
    if let Some(rule) = rules.drop(graph.op(node)) {
        return Some(Route {
            gates: vec![node],
            steps: vec![Step { rule, anchor: 0 }],
        });
    }
    if !is_thorough && !graph.op(node).angle.is_zero() && !undoes_previous(tile, node) {
        return None;
    }
    let face = |port: Port| (tile.token(port.node()).kind(), port.side());
    let is_on_same_wires = |other: Node| {
        let (own, others) = (graph.wires(node), graph.wires(other));
        own.len() == others.len() && own.iter().all(|wire| others.contains(wire))
    };
    let mut stops = tile.ports(node).map(|port| {
        let stops =
            |&at: &Port| is_on_same_wires(at.node()) || rules.swap(face(at), face(port)).is_none();
        tile.along(port, false).take(MAX_PASSED + 1).find(stops)
    });
    let partner = stops.next()??;
    let rule = rules.merge(face(partner), face(Port::new(node, 0)))?;
    let partner = partner.node();
    if stops.any(|stop| stop.map(Port::node) != Some(partner)) {
        return None;
    }
    let mut route = Route {
        gates: vec![partner],
        steps: Vec::new(),
    };
    for port in tile.ports(node) {
        let passed: Vec<Port> = tile
            .along(port, false)
            .take_while(|at| at.node() != partner)
            .collect();
        route.gates.extend(passed.iter().rev().map(|at| at.node()));
        for (&at, anchor) in passed.iter().zip((0..route.gates.len() as u32).rev()) {
            route.steps.push(Step {
                rule: rules.swap(face(at), face(port))?,
                anchor,
            });
        }
    }
    route.gates.push(node);
    route.steps.push(Step { rule, anchor: 0 });
    Some(route)
}

fn undoes_previous(tile: &Tokened, node: Node) -> bool {
    let op = tile.graph.op(node);
    (tile.beside(Port::new(node, 0), false)).is_some_and(|at| {
        let previous = tile.graph.op(at.node());
        previous.kind == op.kind && (&previous.angle + &op.angle).is_zero()
    })
}
