//! Carrying a gate back along its wires, past gates that it commutes with, to one that it merges
//! with or cancels. A CNOT also passes a half turn that it does not commute with, which leaves a copy
//! on its other wire.

use regraft_circuit::{Angle, Kind, Op};
use regraft_diff::Step;
use regraft_diff::graph::{Node, Port};
use regraft_rules::{Library, RuleIx};
use regraft_tile::shape::Tokened;

use super::PassRules;
use super::rules::{GadgetRules, QUARTER};

/// The most gates that a gate is carried past on one wire. They all become part of its diff.
const MAX_PASSED: usize = 32;

/// The rules that move a CNOT back past a half turn.
pub(crate) struct PauliRules {
    cnot: Kind,
    /// By the CNOT's side: a flip on its control, and a rotation on its target.
    passes: [(Op, RuleIx); 2],
}

impl PauliRules {
    pub fn find(library: &Library, kinds: GadgetRules) -> Option<Self> {
        let [x, z] = library.needs(["x_past_control", "z_past_target"])?;
        let half_turn = Op::new(kinds.rz, Angle::from_turns(2 * QUARTER));
        Some(Self {
            cnot: kinds.cnot,
            passes: [(Op::plain(kinds.flip?.0), x), (half_turn, z)],
        })
    }

    /// The rule that moves the gate at `port` back past the `earlier` one.
    fn pass(&self, tile: &Tokened, earlier: Node, port: Port) -> Option<RuleIx> {
        let (half, rule) = &self.passes[port.side()];
        (tile.token(port.node()).kind() == self.cnot && tile.graph.op(earlier) == half)
            .then_some(*rule)
    }
}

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
    let pass = |at: Port, port| {
        (rules.swap(face(at), face(port)))
            .or_else(|| rules.paulis.as_ref()?.pass(tile, at.node(), port))
    };
    let is_on_same_wires = |other: Node| {
        let (own, others) = (graph.wires(node), graph.wires(other));
        own.len() == others.len() && own.iter().all(|wire| others.contains(wire))
    };
    // The last port first: a target's run is mostly the shorter.
    let last = Port::new(node, graph.wires(node).len() - 1);
    let mut stops = (0..=last.side()).rev().map(|side| {
        let port = Port::new(node, side);
        let stops = |&at: &Port| is_on_same_wires(at.node()) || pass(at, port).is_none();
        tile.along(port, false).take(MAX_PASSED + 1).find(stops)
    });
    let mut stop = stops.next()?.filter(|at| is_on_same_wires(at.node()))?;
    let partner = stop.node();
    for other in stops {
        stop = other.filter(|at| at.node() == partner)?;
    }
    let rule = rules.merge(face(stop), face(Port::new(node, 0)))?;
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
                rule: pass(at, port)?,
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
