//! Respelling what compilers write in many ways, so that later stages can recognise it.
//!
//! Lowering `u3`, `sx` or `cz` leaves changes of frame that undo each other, or would but for a
//! quarter turn between them. And a layer of gadgets may be about the axis of an xor's target.

use std::ops::RangeFrom;

use regraft_circuit::{Angle, Circuit, Kind, Op};
use regraft_diff::Step;
use regraft_diff::graph::{Node, Port};
use regraft_rules::{AngleExpr, Library, Pattern, Rule, RuleIx};

use super::pieces::{Piece, Reader};
use super::rules::{GadgetRules, QUARTER};
use crate::forms::{Forms, one, two};

/// The most one-qubit gates in a row that are respelt together.
pub(super) const MAX_WORD: usize = 32;

/// The most gates that are looked at on a wire to find the next gadget of a layer.
const NEAR: usize = 8;

/// One-qubit gates in a row, each with the number by which steps name it.
pub(super) type Word = Vec<(Op, u32)>;

pub(crate) struct SpellRules {
    frame: Kind,
    /// Each drops gates, drops a change of frame, or moves a flip later, so using them comes to an end.
    shortenings: Vec<(RuleIx, Rule)>,
    /// A gadget about the other axis becomes a plain one, amid changes of frame.
    pub(super) straighten: RuleIx,
}

impl SpellRules {
    pub(super) fn find(library: &Library, forms: &Forms, kinds: GadgetRules) -> Option<Self> {
        let (frame, zero) = (kinds.frame?, AngleExpr::ZERO);
        let ([h, h1], x) = (
            [0, 1].map(|wire| one(frame, zero, wire)),
            one(kinds.flip?.0, zero, 0),
        );
        let q = |count| one(kinds.turn, AngleExpr::from_turns(count * QUARTER), 0);
        let r = |a, b| {
            let mut angle = zero;
            angle.coefficients[..2].copy_from_slice(&[a, b]);
            one(kinds.turn, angle, 0)
        };
        let sides: [(&[Pattern], &[Pattern]); 9] = [
            (&[q(0)], &[]),
            (&[h, h], &[]),
            (&[x, x], &[]),
            (&[r(1, 0), r(0, 1)], &[r(1, 1)]),
            (&[x, r(1, 0)], &[r(-1, 0), x]),
            (&[x, h], &[h, q(2)]),
            (&[h, q(2), h], &[x]),
            (&[h, q(1), h], &[q(3), h, q(3)]),
            (&[h, q(3), h], &[q(1), h, q(1)]),
        ];
        let listed = |(left, right)| {
            let ix = forms.get(left, right)?;
            Some((ix, library.rules()[ix.0 as usize].clone()))
        };
        let (xor, turn) = (
            two(kinds.xor, 0, 1),
            one(kinds.turn, AngleExpr::variable(0), 1),
        );
        Some(Self {
            frame,
            shortenings: sides.into_iter().map(listed).collect::<Option<_>>()?,
            straighten: forms.get(&[xor, h, r(1, 0), h, xor], &[h, h1, xor, turn, xor, h, h1])?,
        })
    }

    /// The one-qubit gates in a row that start with `node`, if they change frame more than once and
    /// are more than a rotation about the other axis.
    pub(super) fn word(&self, reader: Reader<'_>, node: Node) -> Option<Vec<Node>> {
        let (tile, start) = (reader.tile, Port::new(node, 0));
        let is_single = |at: &Port| {
            tile.token(at.node()).kind().is_gate() && tile.graph.wires(at.node()).len() == 1
        };
        let is_first =
            is_single(&start) && !tile.beside(start, false).is_some_and(|at| is_single(&at));
        let word = || {
            let all = std::iter::once(start).chain(tile.along(start, true));
            all.take_while(is_single).take(MAX_WORD).map(Port::node)
        };
        let is_frame = |at: &Node| tile.token(*at).kind() == self.frame;
        is_first.then(|| word().filter(is_frame).nth(1))??;
        let word: Vec<Node> = word().collect();
        (!matches!(word[..], [_, middle, _] if !is_frame(&middle))).then_some(word)
    }

    /// The steps that shorten a word, if any do.
    pub(super) fn shorten(&self, circuit: &Circuit) -> Option<Vec<Step>> {
        let ops = circuit.gates.iter().map(|gate| gate.op.clone());
        let mut word: Word = ops.zip(0..).collect();
        let (mut steps, mut numbers) = (Vec::new(), word.len() as u32..);
        self.shorten_word(&mut word, &mut steps, &mut numbers);
        (word.len() < circuit.gates.len()).then_some(steps)
    }

    /// Shortens `word` by further `steps`, whose gates take the next `numbers`.
    pub(super) fn shorten_word(
        &self,
        word: &mut Word,
        steps: &mut Vec<Step>,
        numbers: &mut RangeFrom<u32>,
    ) {
        while let Some((at, (ix, rule), angles)) = (self.shortenings.iter()).find_map(|listed| {
            let mut places = word.windows(listed.1.left.len()).enumerate();
            places.find_map(|(at, gates)| Some((at, listed, bind(&listed.1.left, gates)?)))
        }) {
            steps.push(Step {
                rule: *ix,
                anchor: word[at].1,
            });
            let made = rule.right.iter().map(|pattern| pattern.gate(&angles).op);
            word.splice(at..at + rule.left.len(), made.zip(&mut *numbers));
        }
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

/// The values of a left side's variables, which it names in order, if it fits `gates`.
fn bind(left: &[Pattern], gates: &[(Op, u32)]) -> Option<Vec<Angle>> {
    let mut angles = Vec::new();
    for (pattern, (op, _)) in left.iter().zip(gates) {
        (pattern.kind == op.kind).then_some(())?;
        match pattern.angle.as_constant() {
            Some(turns) => (op.angle.as_turns() == Some(turns)).then_some(())?,
            None => angles.push(op.angle.clone()),
        }
    }
    Some(angles)
}
