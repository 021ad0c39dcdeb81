//! Aligning swaps that were compiled for other gates, so that they are three bare xors again.
//!
//! A swap in `cz`, in `ecr` or in xors of one direction has quarter turns and changes of frame
//! between its xors. An xor can be turned round, and can pass a quarter turn about its axis on
//! either wire. That moves everything between the xors out to the ends, a gap at a time.

use std::ops::RangeFrom;

use regraft_circuit::{Circuit, Op};
use regraft_diff::Step;
use regraft_diff::graph::{Node, Port};
use regraft_rules::{AngleExpr, Library, Pattern, Rule, RuleIx};

use super::pieces::Reader;
use super::rules::{GadgetRules, QUARTER};
use super::spell::{MAX_WORD, SpellRules, Word};
use crate::forms::{Forms, one, two};

/// The stage runs if one gate in this many opens a swap that needs it.
const GATES_A_SWAP: usize = 512;

/// Each rule's right side is one xor amid one-qubit gates.
pub(crate) struct AlignRules {
    /// Turns an xor round.
    reverse: (RuleIx, Rule),
    /// By side: puts a quarter turn before an xor, and its inverse after.
    twists: [(RuleIx, Rule); 2],
    /// By side: takes a half turn about the other axis from before an xor to after it.
    passes: [(RuleIx, Rule); 2],
}

impl AlignRules {
    pub(super) fn find(library: &Library, forms: &Forms, kinds: GadgetRules) -> Option<Self> {
        let plain = |kind| [0, 1].map(|wire| one(kind, AngleExpr::ZERO, wire));
        let ([h0, h1], [x0, x1]) = (plain(kinds.frame?), plain(kinds.flip?.0));
        let q = |count, wire| one(kinds.turn, AngleExpr::from_turns(count * QUARTER), wire);
        let xor = two(kinds.xor, 0, 1);
        let listed = |left: &[Pattern], right: &[Pattern]| {
            let ix = forms.get(left, right)?;
            Some((ix, library.rules()[ix.0 as usize].clone()))
        };
        Some(Self {
            reverse: listed(&[xor], &[h0, h1, two(kinds.xor, 1, 0), h0, h1])?,
            twists: [
                listed(&[xor], &[q(1, 0), xor, q(3, 0)])?,
                listed(&[xor], &[h1, q(1, 1), h1, xor, h1, q(3, 1), h1])?,
            ],
            passes: [
                listed(&[x0, xor], &[xor, x0, x1])?,
                listed(&[q(2, 1), xor], &[xor, q(2, 0), q(2, 1)])?,
            ],
        })
    }

    /// The steps that leave the xors of what [`opened_by`] found opposed, with nothing between them.
    pub(super) fn prove(&self, spell: &SpellRules, circuit: &Circuit) -> Option<Vec<Step>> {
        let mut chain = Chain::new(circuit);
        for gap in 1..chain.xors.len() {
            if chain.xors[gap].1 == chain.xors[gap - 1].1 {
                chain.apply(gap, &self.reverse, spell)?;
            }
            for side in 0..2 {
                let mut twists = (0..16).map(|count| [count / 4, count % 4]);
                chain = twists.find_map(|twists| self.clear(spell, &chain, gap, side, twists))?;
            }
        }
        Some(chain.steps)
    }

    /// Empties the gap before an xor on one of its sides, if so many twists of the first xor and of
    /// this one do it. The first xor may be twisted only while the gap after it is not yet empty.
    fn clear(
        &self,
        spell: &SpellRules,
        chain: &Chain,
        gap: usize,
        side: usize,
        [earlier, own]: [usize; 2],
    ) -> Option<Chain> {
        (gap == 1 || earlier == 0).then_some(())?;
        let mut chain = chain.clone();
        let wire = chain.xors[gap].1[side] as usize;
        spell.shorten_word(
            &mut chain.words[gap][wire],
            &mut chain.steps,
            &mut chain.numbers,
        );
        (0..earlier).try_for_each(|_| chain.apply(0, &self.twists[1 - side], spell))?;
        (0..own).try_for_each(|_| chain.apply(gap, &self.twists[side], spell))?;
        if gap > 1 && !chain.words[gap][wire].is_empty() {
            chain.apply(gap, &self.passes[side], spell)?;
        }
        chain.words[gap][wire].is_empty().then_some(chain)
    }
}

/// Xors on two wires, as steps have left them.
#[derive(Clone)]
struct Chain {
    /// The number and the wires of each.
    xors: Vec<(u32, [u32; 2])>,
    /// What stands on each wire before each xor, and after the last.
    words: Vec<[Word; 2]>,
    steps: Vec<Step>,
    numbers: RangeFrom<u32>,
}

impl Chain {
    fn new(circuit: &Circuit) -> Self {
        let (mut xors, mut words) = (Vec::new(), vec![<[Word; 2]>::default()]);
        for (gate, number) in circuit.gates.iter().zip(0..) {
            if let &[wire] = gate.wires() {
                words[xors.len()][wire as usize].push((gate.op.clone(), number));
            } else {
                xors.push((number, gate.wires));
                words.push(Default::default());
            }
        }
        Self {
            xors,
            words,
            steps: Vec::new(),
            numbers: circuit.gates.len() as u32..,
        }
    }

    /// Uses a rule on the xor at `at`, and shortens the words around it.
    fn apply(&mut self, at: usize, (ix, rule): &(RuleIx, Rule), spell: &SpellRules) -> Option<()> {
        let (mut anchor, wires) = self.xors[at];
        let own = rule.left.last()?.wires;
        let wire_of = |wire: u8| wires[usize::from(wire != own[0])];
        if let [first, _] = &rule.left[..] {
            let (op, number) = self.words[at][wire_of(first.wires[0]) as usize].pop()?;
            (op == first.gate(&[]).op).then_some(())?;
            anchor = number;
        }
        self.steps.push(Step { rule: *ix, anchor });
        let mut after = None::<[Word; 2]>;
        for (pattern, number) in rule.right.iter().zip(&mut self.numbers) {
            if let &[wire] = pattern.wires() {
                let words = after.as_mut().unwrap_or(&mut self.words[at]);
                words[wire_of(wire) as usize].push((pattern.gate(&[]).op, number));
            } else {
                self.xors[at] = (number, pattern.wires.map(wire_of));
                after = Some(Default::default());
            }
        }
        for (word, made) in self.words[at + 1].iter_mut().zip(after?) {
            word.splice(..0, made);
        }
        for word in self.words[at..=at + 1].iter_mut().flatten() {
            spell.shorten_word(word, &mut self.steps, &mut self.numbers);
        }
        Some(())
    }
}

/// Whether the tile has enough swaps to align. Without them, opposed pairs are left as they are.
pub(super) fn is_needed(reader: Reader<'_>) -> bool {
    let graph = &reader.tile.graph;
    let is_hidden = |xors: [Node; 3]| between(reader, &xors).next().is_some();
    let mut swaps = (graph.nodes()).filter(|&node| swap(reader, node).is_some_and(is_hidden));
    swaps.nth(1 + graph.len() / GATES_A_SWAP).is_some()
}

/// The gates, in time order, of the swap or else the opposed pair that `node` opens, unless it is bare.
pub(super) fn opened_by(reader: Reader<'_>, node: Node) -> Option<Vec<Node>> {
    let mut gates = match swap(reader, node) {
        Some(xors) => xors.to_vec(),
        None => {
            let (second, _) = opposed(reader, node)?;
            swap(reader, second).is_none().then(|| vec![node, second])?
        }
    };
    let inner: Vec<Node> = between(reader, &gates).collect();
    (!inner.is_empty()).then_some(())?;
    gates.extend(inner);
    reader.tile.graph.sort(&mut gates);
    Some(gates)
}

/// The one-qubit gates between xors that follow each other on both wires.
fn between<'a>(reader: Reader<'a>, xors: &'a [Node]) -> impl Iterator<Item = Node> + 'a {
    let ports = xors[1..]
        .iter()
        .flat_map(move |&xor| reader.tile.ports(xor));
    let word =
        move |port| (reader.tile.along(port, false)).take_while(move |at| !reader.is_xor(at));
    ports.flat_map(word).map(Port::node)
}

/// The three xors of a swap: the third has the axes of the first.
fn swap(reader: Reader<'_>, first: Node) -> Option<[Node; 3]> {
    let (second, axes) = opposed(reader, first)?;
    opposed(reader, second)?;
    let (third, axes) = follow(reader, second, axes)?;
    (axes == AXES).then_some([first, second, third])
}

/// The next xor on both wires of the xor `node` if its axis is another on each, and the axes of
/// `node` as they reach it.
fn opposed(reader: Reader<'_>, node: Node) -> Option<(Node, [Axis; 2])> {
    reader.is_xor(&Port::new(node, 0)).then_some(())?;
    follow(reader, node, AXES).filter(|(_, axes)| axes[0] != AXES[0] && axes[1] != AXES[1])
}

/// Takes an axis on each side of an xor to the next xor, if only quarter turns and the like lie between.
fn follow(reader: Reader<'_>, node: Node, axes: [Axis; 2]) -> Option<(Node, [Axis; 2])> {
    let reach = |side: usize| {
        let mut axis = axes[side];
        for at in reader
            .tile
            .along(Port::new(node, side), true)
            .take(MAX_WORD)
        {
            if reader.is_xor(&at) {
                return Some((at, axis));
            }
            axis = axis.after(reader.rules, reader.tile.graph.op(at.node()))?;
        }
        None
    };
    let ((one, first), (other, second)) = (reach(0)?, reach(1)?);
    let axes = if one.side() == 0 {
        [first, second]
    } else {
        [second, first]
    };
    (one.node() == other.node()).then_some((one.node(), axes))
}

/// An axis of a qubit, whichever way it points. The third axis has a part along both of [`AXES`].
#[derive(Clone, Copy, PartialEq, Eq)]
struct Axis {
    control: bool,
    target: bool,
}

/// The axes that an xor keeps, by side.
const AXES: [Axis; 2] = [
    Axis {
        control: true,
        target: false,
    },
    Axis {
        control: false,
        target: true,
    },
];

impl Axis {
    fn after(mut self, kinds: GadgetRules, op: &Op) -> Option<Self> {
        if Some(op.kind) == kinds.frame {
            std::mem::swap(&mut self.control, &mut self.target);
        } else if op.kind == kinds.turn {
            let turns = op.angle.as_turns().filter(|turns| turns % QUARTER == 0)?;
            self.control ^= self.target && turns & QUARTER != 0;
        } else {
            kinds.flip.filter(|&(flip, _)| flip == op.kind)?;
        }
        Some(self)
    }
}
