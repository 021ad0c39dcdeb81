//! The stages that respell gates, and carry them back until they merge or cancel.

use regraft_diff::graph::{Node, Port};
use regraft_tile::reuse::Placer;

use super::stage::{AtEachGate, Setting, Stage, start_if};
use super::{PassRules, PortSet, pair, place};

/// The gates after a gap that are taken again: enough to reach the second CNOT of a Toffoli.
const UNCOVERED_GATES: usize = 4;

/// Leaves Toffolis whole, unless they have twins.
pub(super) fn first(_: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
    Some(Box::new(First::default()))
}

/// A rotation that phase folding has moved often stood between two gates that cancel.
pub(super) fn again(at: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
    start_if(at.rules.gadgets.is_some(), || {
        AtEachGate(|rules, node, placer| {
            _ = place::shorten(rules, node, placer).is_some() || place::carry(rules, node, placer)
        })
    })
}

#[derive(Default)]
struct First {
    /// The gates that have been taken, by their first ports.
    taken: PortSet,
}

impl Stage for First {
    /// Respells the gate, or cancels it or its Toffoli. What that changes or uncovers is taken again.
    fn take(
        &mut self,
        rules: &PassRules,
        placer: &mut Placer<'_, '_>,
        node: Node,
        waiting: &mut Vec<Node>,
    ) {
        *self.taken.at(Port::new(node, 0)) = true;
        if place::straighten(rules, node, placer) {
            return;
        }
        let made = place::shorten(rules, node, placer)
            .or_else(|| place::deepen(rules, node, placer))
            .or_else(|| pair::twins::cancel(rules, placer, node))
            .or_else(|| place::carry_outside_toffolis(rules, node, placer));
        let (tile, first) = (&placer.draft.tile, waiting.len());
        for gate in made.into_iter().flatten() {
            waiting.push(gate);
            if tile.graph.is_placeholder(gate) {
                let uncovered = tile.along(Port::new(gate, 0), true).take(UNCOVERED_GATES);
                let taken = uncovered
                    .map(Port::node)
                    .take_while(|&at| self.taken.has(Port::new(at, 0)));
                waiting.extend(taken);
            }
        }
        waiting[first..].reverse();
    }
}
