//! Aligning swaps that were compiled for other gates, so that they are three bare CNOTs again.
//!
//! A swap in `cz`, in `ecr` or in CNOTs of one direction has quarter turns and Hadamards
//! between its CNOTs. A CNOT can be turned round, and can pass a quarter turn about its axis on
//! either wire. That moves everything between the CNOTs out to the ends, a gap at a time.
//!
//! A compiler that has disguised the swaps has disguised the gadgets too. They are aligned in the
//! same way once the swaps have gone, since a swap often takes a gadget's second CNOT with it.

use regraft_circuit::{Circuit, Kind, Op};
use regraft_diff::Step;
use regraft_diff::graph::{Node, Port};
use regraft_rules::{Library, Rule, RuleIx};
use regraft_tile::recorder::Recorder;
use regraft_tile::shape::Token;

use super::pieces::Reader;
use super::rules::{GadgetRules, QUARTER, named};
use super::words::{MAX_WORD, Word, WordRules};

/// The stage runs if one gate in this many opens a swap that needs it.
const GATES_A_SWAP: usize = 512;

/// Each rule's right side is one CNOT amid one-qubit gates.
pub(crate) struct AlignRules {
    rz: Kind,
    flip: Kind,
    /// Turns a CNOT round.
    reverse: (RuleIx, Rule),
    /// By side: puts a quarter turn before a CNOT, and its inverse after.
    twists: [(RuleIx, Rule); 2],
    /// By side: takes a half turn about the other axis from before a CNOT to after it.
    passes: [(RuleIx, Rule); 2],
    /// Takes a flip of the target from before a CNOT to after it.
    flip_pass: (RuleIx, Rule),
    /// Take a rotation through a control: to the earlier side, and to the later.
    rz_passes: [RuleIx; 2],
}

impl AlignRules {
    pub fn find(library: &Library, kinds: GadgetRules) -> Option<Self> {
        let rule = |name| named(library, name);
        Some(Self {
            rz: kinds.rz,
            flip: kinds.flip?.0,
            flip_pass: rule("x_past_target")?,
            rz_passes: [
                library.need("control_past_rz")?,
                library.need("rz_past_control")?,
            ],
            reverse: rule("reverse_cx")?,
            twists: [rule("twist_control")?, rule("twist_target")?],
            passes: [rule("x_past_control")?, rule("z_past_target")?],
        })
    }

    /// The steps that leave the CNOTs of [`opposed_gates`] with nothing between them.
    pub(super) fn prove_opposed(
        &self,
        shortener: &WordRules,
        circuit: &Circuit,
    ) -> Option<Vec<Step>> {
        let mut chain = Chain::new(shortener, circuit);
        for gap in 1..chain.cnots.len() {
            for wire in 0..2 {
                for at in [0, chain.cnots.len() - 1] {
                    chain = self.expelled(&chain, gap, wire, at).unwrap_or(chain);
                }
            }
        }
        for gap in 1..chain.cnots.len() {
            if chain.cnots[gap].1 == chain.cnots[gap - 1].1 {
                chain.apply(gap, &self.reverse)?;
            }
            for side in 0..2 {
                chain = self.twisted(&chain, gap, side, Word::is_empty)?;
            }
        }
        chain.recorder.finish().ok()
    }

    /// The steps that leave the CNOTs of [`gadget_gates`] with at most a rotation of their target
    /// between them. Flips go on past the gadget, since one between two gadgets would end a layer.
    pub(super) fn prove_gadget(
        &self,
        shortener: &WordRules,
        circuit: &Circuit,
    ) -> Option<Vec<Step>> {
        let is_rz = |word: &Word| word.len() < 2 && word.iter().all(|(op, _)| op.kind == self.rz);
        let bare = |chain| self.twisted(&self.twisted(&chain, 1, 0, Word::is_empty)?, 1, 1, is_rz);
        let mut start = Chain::new(shortener, circuit);
        for (wire, at) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
            start = self.expelled(&start, 1, wire, at).unwrap_or(start);
        }
        let mut chain = start.cnots[0].1.into_iter().find_map(|control| {
            let mut chain = start.clone();
            for at in (0..2).filter(|&at| start.cnots[at].1[0] != control) {
                chain.apply(at, &self.reverse)?;
            }
            bare(chain)
        })?;
        let [control, target] = chain.cnots[0].1.map(|wire| wire as usize);
        let ends_in_flip = |word: &Word| word.last().is_some_and(|(op, _)| op.kind == self.flip);
        if ends_in_flip(&chain.words[0][control]) {
            chain.apply(0, &self.passes[0])?;
        }
        if ends_in_flip(&chain.words[0][target]) {
            chain.apply(0, &self.flip_pass)?;
        }
        bare(chain)?.recorder.finish().ok()
    }

    /// The chain with a rotation taken out of a `gap`, through the CNOT at `at`, if it borders on that.
    fn expelled<'a>(
        &self,
        chain: &Chain<'a>,
        gap: usize,
        wire: usize,
        at: usize,
    ) -> Option<Chain<'a>> {
        let is_rotation = |(op, _): &(Op, u32)| !Token::of(op).is_quarter_turns();
        let has_rotation = chain.words[gap][wire].iter().any(is_rotation);
        (has_rotation && (at == gap || at + 1 == gap)).then_some(())?;
        let (mut chain, is_later) = (chain.clone(), at == gap);
        let is_target = chain.cnots[at].1[1] as usize == wire;
        if is_target {
            chain.apply(at, &self.reverse)?;
        }
        let last = chain.words[gap][wire].last();
        if is_later && last.is_some_and(|(op, _)| op.kind == self.flip) {
            chain.apply(at, &self.passes[0])?;
        }
        let word = &mut chain.words[gap][wire];
        let place = if is_later {
            word.len().checked_sub(1)?
        } else {
            0
        };
        word.get(place).filter(|it| is_rotation(it))?;
        let ((op, number), cnot) = (word.remove(place), &mut chain.cnots[at].0);
        let (rule, anchor) = (
            self.rz_passes[usize::from(is_later)],
            if is_later { number } else { *cnot },
        );
        let first = chain.recorder.record(rule, anchor, 2).start;
        let second = first + 1;
        if is_later {
            *cnot = first;
            chain.words[at + 1][wire].insert(0, (op, second));
        } else {
            *cnot = second;
            chain.words[at][wire].push((op, first));
        }
        chain.shorten();
        if is_target {
            chain.apply(at, &self.reverse)?;
        }
        Some(chain)
    }

    /// The chain with twists that make the word before a CNOT, on one of its sides, as `is_done` asks.
    fn twisted<'a>(
        &self,
        chain: &Chain<'a>,
        at: usize,
        side: usize,
        is_done: impl Fn(&Word) -> bool,
    ) -> Option<Chain<'a>> {
        let wire = chain.cnots[at].1[side];
        let first_side = usize::from(chain.cnots[0].1[0] != wire);
        let is_done = |chain: &Chain<'_>| is_done(&chain.words[at][wire as usize]);
        // Twisting the second of three would fill the gap before it again.
        let choices = if at == 1 { 16 } else { 4 };
        (0..choices).find_map(|choice| {
            let mut chain = chain.clone();
            (0..choice / 4).try_for_each(|_| chain.apply(0, &self.twists[first_side]))?;
            (0..choice % 4).try_for_each(|_| chain.apply(at, &self.twists[side]))?;
            if !is_done(&chain) {
                chain.apply(at, &self.passes[side])?;
            }
            is_done(&chain).then_some(chain)
        })
    }
}

/// CNOTs on two wires, as steps have left them.
#[derive(Clone)]
pub(super) struct Chain<'a> {
    shortener: &'a WordRules,
    /// The number and the wires of each.
    cnots: Vec<(u32, [u32; 2])>,
    /// What stands on each wire before each CNOT, and after the last.
    words: Vec<[Word; 2]>,
    pub recorder: Recorder,
}

impl<'a> Chain<'a> {
    pub fn new(shortener: &'a WordRules, circuit: &Circuit) -> Self {
        let (mut cnots, mut words) = (Vec::new(), vec![<[Word; 2]>::default()]);
        for (gate, number) in circuit.gates.iter().zip(0..) {
            if let &[wire] = gate.wires() {
                words[cnots.len()][wire as usize].push((gate.op.clone(), number));
            } else {
                cnots.push((number, gate.wires));
                words.push(Default::default());
            }
        }
        let mut chain = Self {
            shortener,
            cnots,
            words,
            recorder: Recorder::new(circuit.gates.len()),
        };
        chain.shorten();
        chain
    }

    fn shorten(&mut self) {
        for word in self.words.iter_mut().flatten() {
            self.shortener.shorten_word(word, &mut self.recorder);
        }
    }

    /// Uses a rule on the CNOT at `at`, and shortens the words around it.
    pub fn apply(&mut self, at: usize, (ix, rule): &(RuleIx, Rule)) -> Option<()> {
        let (mut anchor, wires) = self.cnots[at];
        let own = rule.left.last()?.wires;
        let wire_of = |wire: u8| wires[usize::from(wire != own[0])];
        if let [first, _] = &rule.left[..] {
            let (op, number) = self.words[at][wire_of(first.wires[0]) as usize].pop()?;
            (op == first.gate(&[]).op).then_some(())?;
            anchor = number;
        }
        let numbers = self.recorder.record(*ix, anchor, rule.right.len());
        let mut after = None::<[Word; 2]>;
        for (pattern, number) in rule.right.iter().zip(numbers) {
            if let &[wire] = pattern.wires() {
                let words = after.as_mut().unwrap_or(&mut self.words[at]);
                words[wire_of(wire) as usize].push((pattern.gate(&[]).op, number));
            } else {
                self.cnots[at] = (number, pattern.wires.map(wire_of));
                after = Some(Default::default());
            }
        }
        for (word, made) in self.words[at + 1].iter_mut().zip(after?) {
            word.splice(..0, made);
        }
        self.shorten();
        Some(())
    }
}

/// Whether the tile has enough swaps to align. An opposed pair is one merged with a CNOT, and
/// counts as one only if the caller `counts_pairs`.
pub(super) fn is_needed(reader: Reader<'_>, counts_pairs: bool) -> bool {
    let is_hidden = |cnots: &[Node]| between(reader, cnots).next().is_some();
    is_common(reader, |node| match counts_pairs {
        true => {
            opposed(reader, node, Exit::Either).is_some_and(|(next, _)| is_hidden(&[node, next]))
        }
        false => swap(reader, node).is_some_and(|cnots| is_hidden(&cnots)),
    })
}

/// Whether it has enough gadgets with a change of frame inside.
pub(super) fn has_hidden_gadgets(reader: Reader<'_>) -> bool {
    let is_hadamard = |node| Some(reader.tile.token(node).kind()) == reader.rules.hadamard;
    is_common(reader, |node| {
        gadget_end(reader, node).is_some_and(|end| between(reader, &[node, end]).any(is_hadamard))
    })
}

fn is_common(reader: Reader<'_>, opens: impl Fn(Node) -> bool) -> bool {
    let graph = &reader.tile.graph;
    let mut found = graph.nodes().filter(|&node| opens(node));
    found.nth(1 + graph.len() / GATES_A_SWAP).is_some()
}

/// The gates, in time order, of the swap or else the opposed pair that `node` opens, unless it is bare.
pub(super) fn opposed_gates(reader: Reader<'_>, node: Node) -> Option<Vec<Node>> {
    if let Some(cnots) = swap(reader, node) {
        return spanned(reader, &cnots, []);
    }
    let (second, _) = opposed(reader, node, Exit::Either)?;
    swap(reader, second)
        .is_none()
        .then(|| spanned(reader, &[node, second], []))?
}

/// The same for what may be a gadget, with the one-qubit gates before it: two CNOTs on one pair
/// that have the same axis on one of its wires.
pub(super) fn gadget_gates(reader: Reader<'_>, node: Node) -> Option<Vec<Node>> {
    let (tile, close) = (reader.tile, gadget_end(reader, node)?);
    let word =
        |port| (tile.along(port, false).take(MAX_WORD)).take_while(|at| is_single(reader, at));
    spanned(reader, &[node, close], tile.ports(node).flat_map(word))
}

/// The second CNOT of what may be a gadget.
fn gadget_end(reader: Reader<'_>, node: Node) -> Option<Node> {
    reader.is_cnot(&Port::new(node, 0)).then_some(())?;
    (0..2).find_map(|side| {
        let (end, axis) = reach(reader, Port::new(node, side), AXES[side], Exit::Either)?;
        let mut others = reader
            .tile
            .along(Port::new(node, 1 - side), true)
            .take(MAX_WORD);
        let other = others.find(|at| !is_single(reader, at))?;
        (axis == AXES[end.side()] && other.node() == end.node()).then_some(end.node())
    })
}

fn is_single(Reader { tile, .. }: Reader<'_>, at: &Port) -> bool {
    tile.token(at.node()).kind().is_gate() && tile.graph.wires(at.node()).len() == 1
}

/// The CNOTs, the gates between them and `others` in time order, if that is more than the CNOTs.
fn spanned(
    reader: Reader<'_>,
    cnots: &[Node],
    others: impl IntoIterator<Item = Port>,
) -> Option<Vec<Node>> {
    let mut gates: Vec<Node> = between(reader, cnots)
        .chain(cnots.iter().copied())
        .collect();
    gates.extend(others.into_iter().map(Port::node));
    reader.tile.graph.sort(&mut gates);
    (gates.len() > cnots.len()).then_some(gates)
}

/// The one-qubit gates between CNOTs that follow each other on both wires.
fn between<'a>(reader: Reader<'a>, cnots: &'a [Node]) -> impl Iterator<Item = Node> + 'a {
    let ports = cnots[1..]
        .iter()
        .flat_map(move |&cnot| reader.tile.ports(cnot));
    let word =
        move |port| (reader.tile.along(port, false)).take_while(move |at| !reader.is_cnot(at));
    ports.flat_map(word).map(Port::node)
}

/// The way by which a rotation may leave the gap between two CNOTs: through one whose axis it has.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Exit {
    Earlier,
    Later,
    Either,
}

/// The three CNOTs of a swap: the third has the axes of the first. A rotation that only the second
/// lets pass would make them a gadget and a swap.
fn swap(reader: Reader<'_>, first: Node) -> Option<[Node; 3]> {
    let (second, axes) = opposed(reader, first, Exit::Earlier)?;
    opposed(reader, second, Exit::Later)?;
    let (third, axes) = follow(reader, second, axes, Exit::Later)?;
    (axes == AXES).then_some([first, second, third])
}

/// The next CNOT on both wires of the CNOT `node` if its axis is another on each, and the axes of
/// `node` as they reach it.
fn opposed(reader: Reader<'_>, node: Node, exit: Exit) -> Option<(Node, [Axis; 2])> {
    reader.is_cnot(&Port::new(node, 0)).then_some(())?;
    follow(reader, node, AXES, exit).filter(|(_, axes)| axes[0] != AXES[0] && axes[1] != AXES[1])
}

/// Takes an axis along a wire to the next CNOT, if only quarter turns and the like lie between, and
/// rotations that can leave by the `exit`.
fn reach(reader: Reader<'_>, from: Port, mut axis: Axis, exit: Exit) -> Option<(Port, Axis)> {
    // The first CNOT's own axis, and that of the rotations which it does not let pass.
    let (mut own, mut held) = (AXES[from.side()], None);
    for at in reader.tile.along(from, true).take(MAX_WORD) {
        if reader.is_cnot(&at) {
            let can_leave = |held| exit != Exit::Earlier && held == AXES[at.side()];
            return held.is_none_or(can_leave).then_some((at, axis));
        }
        let op = reader.tile.graph.op(at.node());
        if op.kind == reader.rules.rz && !reader.tile.token(at.node()).is_quarter_turns() {
            if exit == Exit::Later || own != AXES[0] || held.is_some() {
                (*held.get_or_insert(AXES[0]) == AXES[0]).then_some(())?;
            }
            continue;
        }
        for axis in [&mut axis, &mut own].into_iter().chain(&mut held) {
            *axis = axis.after(reader.rules, op)?;
        }
    }
    None
}

/// The same for an axis on each side of a CNOT, if they reach one CNOT.
fn follow(
    reader: Reader<'_>,
    node: Node,
    axes: [Axis; 2],
    exit: Exit,
) -> Option<(Node, [Axis; 2])> {
    let (one, first) = reach(reader, Port::new(node, 0), axes[0], exit)?;
    let (other, second) = reach(reader, Port::new(node, 1), axes[1], exit)?;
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

/// The axes that a CNOT keeps, by side.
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
        if Some(op.kind) == kinds.hadamard {
            std::mem::swap(&mut self.control, &mut self.target);
        } else if op.kind == kinds.rz {
            let turns = op.angle.as_turns().filter(|turns| turns % QUARTER == 0)?;
            self.control ^= self.target && turns & QUARTER != 0;
        } else {
            kinds.flip.filter(|&(flip, _)| flip == op.kind)?;
        }
        Some(self)
    }
}
