//! Respelling a layer of gadgets about the axis of an xor's target, so that later stages can
//! recognise it.

use regraft_circuit::Kind;
use regraft_diff::graph::{Node, Port};
use regraft_rules::{AngleExpr, RuleIx};

use super::pieces::{Piece, Reader};
use super::rules::GadgetRules;
use crate::forms::{Forms, one, two};

/// The most gates that are looked at on a wire to find the next gadget of a layer.
const NEAR: usize = 8;

pub(crate) struct SpellRules {
    frame: Kind,
    /// A gadget about the other axis becomes a plain one, amid changes of frame.
    pub(super) straighten: RuleIx,
}

impl SpellRules {
    pub(super) fn find(forms: &Forms, kinds: GadgetRules) -> Option<Self> {
        let (frame, xor) = (kinds.frame?, two(kinds.xor, 0, 1));
        let [h, h1] = [0, 1].map(|wire| one(frame, AngleExpr::ZERO, wire));
        let [r, r1] = [0, 1].map(|wire| one(kinds.turn, AngleExpr::variable(0), wire));
        let straighten = forms.get(&[xor, h, r, h, xor], &[h, h1, xor, r1, xor, h, h1])?;
        Some(Self { frame, straighten })
    }

    /// The gadget about the other axis that `node` opens, if it is one of a layer: another follows it
    /// on one of its wires, or one that has been straightened comes before.
    pub(super) fn slanted_in_layer(&self, reader: Reader<'_>, node: Node) -> Option<[Node; 5]> {
        let (tile, gates) = (reader.tile, self.slanted(reader, node)?);
        let pair = tile.graph.wires(node);
        let is_elsewhere = |xor| {
            tile.graph
                .wires(xor)
                .iter()
                .any(|wire| !pair.contains(wire))
        };
        let is_in_layer = (0..2).any(|side| {
            let mut after = tile.along(Port::new(gates[4], side), true).take(NEAR);
            let next = after.find(|at| reader.is_xor(at)).map(Port::node);
            let mut before = tile.along(Port::new(node, side), false).take(NEAR);
            let frame = (before.next()).filter(|at| tile.token(at.node()).kind() == self.frame);
            let earlier = frame.and_then(|_| before.find(|at| !reader.is_turn(at)));
            let earlier = earlier.and_then(|at| reader.phase(at, false));
            next.is_some_and(|xor| self.slanted(reader, xor).is_some() && is_elsewhere(xor))
                || matches!(earlier, Some(Piece::Gadget([xor, ..])) if is_elsewhere(xor))
        });
        is_in_layer.then_some(gates)
    }

    fn slanted(&self, reader: Reader<'_>, open: Node) -> Option<[Node; 5]> {
        let (tile, GadgetRules { xor, turn, .. }) = (reader.tile, reader.rules);
        (tile.token(open).kind() == xor).then_some(())?;
        let mut control = tile.along(Port::new(open, 0), true).map(Port::node);
        let mut take = |kind| control.next().filter(|&at| tile.token(at).kind() == kind);
        let gates = [
            open,
            take(self.frame)?,
            take(turn)?,
            take(self.frame)?,
            take(xor)?,
        ];
        (tile.beside(Port::new(open, 1), true) == Some(Port::new(gates[4], 1))).then_some(gates)
    }
}
