//! Respelling a layer of gadgets about the axis of a CNOT's target, so that later stages can
//! recognise it.

use regraft_circuit::Kind;
use regraft_diff::graph::{Node, Port};
use regraft_rules::{Library, RuleIx};

use super::pieces::{Piece, Reader};
use super::rules::GadgetRules;

/// The most gates that are looked at on a wire to find the next gadget of a layer.
const NEAR: usize = 8;

pub(crate) struct SpellRules {
    hadamard: Kind,
    /// A gadget about the other axis becomes a plain one, amid Hadamards.
    pub(super) straighten: RuleIx,
}

impl SpellRules {
    pub fn find(library: &Library, kinds: GadgetRules) -> Option<Self> {
        Some(Self {
            hadamard: kinds.hadamard?,
            straighten: library.need("straighten")?,
        })
    }

    /// The gadget about the other axis that `node` opens, if it is one of a layer: another follows it
    /// on one of its wires, or one that has been straightened comes before.
    pub(super) fn slanted_in_layer(&self, reader: Reader<'_>, node: Node) -> Option<[Node; 5]> {
        let (tile, gates) = (reader.tile, self.slanted(reader, node)?);
        let pair = tile.graph.wires(node);
        let is_elsewhere = |cnot| {
            tile.graph
                .wires(cnot)
                .iter()
                .any(|wire| !pair.contains(wire))
        };
        let is_in_layer = (0..2).any(|side| {
            let mut after = tile.along(Port::new(gates[4], side), true).take(NEAR);
            let next = after.find(|at| reader.is_cnot(at)).map(Port::node);
            let mut before = tile.along(Port::new(node, side), false).take(NEAR);
            let hadamard =
                (before.next()).filter(|at| tile.token(at.node()).kind() == self.hadamard);
            let earlier = hadamard.and_then(|_| before.find(|at| !reader.is_rz(at)));
            let earlier = earlier.and_then(|at| reader.phase(at, false));
            next.is_some_and(|cnot| self.slanted(reader, cnot).is_some() && is_elsewhere(cnot))
                || matches!(earlier, Some(Piece::Gadget([cnot, ..])) if is_elsewhere(cnot))
        });
        is_in_layer.then_some(gates)
    }

    fn slanted(&self, reader: Reader<'_>, open: Node) -> Option<[Node; 5]> {
        let (tile, GadgetRules { cnot, rz, .. }) = (reader.tile, reader.rules);
        (tile.token(open).kind() == cnot).then_some(())?;
        let mut control = tile.along(Port::new(open, 0), true).map(Port::node);
        let mut take = |kind| control.next().filter(|&at| tile.token(at).kind() == kind);
        let gates = [
            open,
            take(self.hadamard)?,
            take(rz)?,
            take(self.hadamard)?,
            take(cnot)?,
        ];
        (tile.beside(Port::new(open, 1), true) == Some(Port::new(gates[4], 1))).then_some(gates)
    }
}
