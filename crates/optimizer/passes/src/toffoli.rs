//! Recognising the phases of a Toffoli, in the ways that compilers spell them.
//!
//! They are a *square*, four CNOTs from `q` and `p` in turn onto `r` with three rotations between,
//! and a *pair*, a rotation on the sum of `p` and `q`. Rotations on single wires are no part of it.

use regraft_diff::graph::{Node, Port};
use regraft_tile::shape::Tokened;

use super::rules::{EIGHTH, GadgetRules};

/// The most rotations in a row that are looked past.
const MAX_TURNS: usize = 16;
/// The most CNOTs that are followed along a target. It is even.
const MAX_CHAIN: usize = 16;

pub(super) struct Toffoli {
    /// The square's seven gates, and then the pair's three.
    pub gates: [Node; 10],
    /// `p`, `q` and `r`.
    pub qubits: [u32; 3],
    /// The first and last port on each.
    pub ends: [[Port; 2]; 3],
    pub is_pair_first: bool,
    /// Whether the pair's rotation is on `p`.
    pub is_mirrored: bool,
    /// Whether the first rotation of the square is positive.
    pub is_negated: bool,
}

/// The nearest gate along the wire that is no rotation.
pub(super) fn past_turns(
    kinds: GadgetRules,
    tile: &Tokened,
    port: Port,
    forwards: bool,
) -> Option<Port> {
    let mut near = tile.along(port, forwards).take(MAX_TURNS + 1);
    near.find(|at| tile.token(at.node()).kind() != kinds.rz)
}

/// The rotations that stand next to `port` on its wire, in time order.
pub(super) fn turns_beside(
    kinds: GadgetRules,
    tile: &Tokened,
    port: Port,
    forwards: bool,
) -> Vec<Node> {
    let near = tile.along(port, forwards).take(MAX_TURNS).map(Port::node);
    let mut turns: Vec<Node> = near
        .take_while(|&at| tile.token(at).kind() == kinds.rz)
        .collect();
    if !forwards {
        turns.reverse();
    }
    turns
}

/// Whether the CNOT starts what may be a square or a pair, or with `forwards` false, ends it.
pub(super) fn is_end(kinds: GadgetRules, tile: &Tokened, cnot: Node, forwards: bool) -> bool {
    let next = |&cnot: &Node| {
        let angle = eighth_beside(kinds, tile, cnot, forwards)?;
        Some(hop(kinds, tile, cnot, angle, forwards)?[1])
    };
    // Squares and pairs have even numbers of CNOTs, so of an odd chain one is a stranger.
    let chain = std::iter::successors(Some(cnot), next).take(MAX_CHAIN);
    chain.count() % 2 == 0
}

/// The rotation that is next on a CNOT's target, and the CNOT onto that wire after it.
pub(super) fn next_turn(kinds: GadgetRules, tile: &Tokened, cnot: Node) -> Option<[Node; 2]> {
    (tile.token(cnot).kind() == kinds.cnot).then_some(())?;
    let rz = tile.beside(target(cnot), true)?;
    let after = (tile.token(rz.node()).kind() == kinds.rz).then(|| tile.beside(rz, true))??;
    (after.side() == 1).then_some([rz.node(), after.node()])
}

/// Whether `node` is the first of three CNOTs onto one wire, the outer two alike, with opposite eighths or
/// sixteenths between. Each gate with two or three controls has such, exact or not.
pub(super) fn starts_zigzag(kinds: GadgetRules, tile: &Tokened, node: Node) -> bool {
    let next = |cnot: Node| {
        let [rz, after] = next_turn(kinds, tile, cnot)?;
        Some((tile.graph.op(rz).angle.as_turns()?, after))
    };
    let zigzag = next(node).and_then(|(one, second)| Some((one, next(second)?)));
    zigzag.is_some_and(|(one, (two, third))| {
        one == two.wrapping_neg()
            && [EIGHTH, EIGHTH / 2].contains(&one.min(two))
            && past_turns(kinds, tile, control(node), true) == Some(control(third))
    })
}

fn control(cnot: Node) -> Port {
    Port::new(cnot, 0)
}

fn target(cnot: Node) -> Port {
    Port::new(cnot, 1)
}

/// The angle of the rotation next to a CNOT's target, if it is an eighth either way.
fn eighth_beside(kinds: GadgetRules, tile: &Tokened, cnot: Node, forwards: bool) -> Option<u64> {
    let op = tile.graph.op(tile.beside(target(cnot), forwards)?.node());
    let angle = op.angle.as_turns().filter(|_| op.kind == kinds.rz)?;
    (angle == EIGHTH || angle == EIGHTH.wrapping_neg()).then_some(angle)
}

/// The rotation by the eighth `angle` that is next on a CNOT's target, and the CNOT onto that wire
/// after it. Or the same, backwards.
fn hop(
    kinds: GadgetRules,
    tile: &Tokened,
    cnot: Node,
    angle: u64,
    forwards: bool,
) -> Option<[Node; 2]> {
    (eighth_beside(kinds, tile, cnot, forwards)? == angle).then_some(())?;
    let rz = tile.beside(target(cnot), forwards)?;
    let next = tile.beside(rz, forwards)?;
    (next.side() == 1 && tile.token(next.node()).kind() == kinds.cnot)
        .then_some([rz.node(), next.node()])
}

impl Toffoli {
    /// The Toffoli whose square starts with `node`, if its pair `is_free`.
    pub fn at(
        kinds: GadgetRules,
        tile: &Tokened,
        node: Node,
        is_free: impl Fn(&Node) -> bool,
    ) -> Option<Self> {
        let is_cnot = |node| tile.token(node).kind() == kinds.cnot;
        let hop = |cnot, angle, forwards| hop(kinds, tile, cnot, angle, forwards);
        let leads_to = |from, to, forwards| past_turns(kinds, tile, from, forwards) == Some(to);

        let angle = is_cnot(node).then(|| eighth_beside(kinds, tile, node, true))??;
        let [one, second] = hop(node, angle, true)?;
        let [two, third] = hop(second, angle.wrapping_neg(), true)?;
        let [three, fourth] = hop(third, angle, true)?;
        let is_square = leads_to(control(node), control(third), true)
            && leads_to(control(second), control(fourth), true);
        (is_square && is_free(&node) && is_free(&fourth)).then_some(())?;

        let square = [
            [second, fourth].map(control),
            [node, third].map(control),
            [node, fourth].map(target),
        ];
        // A free pair before the square is its own, but one after it may be the next Toffoli's.
        [false, true].into_iter().find_map(|forwards| {
            let way = usize::from(forwards);
            let on_p = past_turns(kinds, tile, square[0][way], forwards)?;
            let near = Some(on_p.node()).filter(|near| is_cnot(*near) && is_free(near))?;
            let [rz, far] = hop(near, angle, forwards)?;
            let sides = [on_p.side(), 1 - on_p.side()];
            let is_pair = leads_to(square[1][way], Port::new(near, sides[1]), forwards)
                && leads_to(control(near), control(far), forwards);
            let mut ends = square;
            (0..2).for_each(|wire| ends[wire][way] = Port::new(far, sides[wire]));
            let [early, late] = if forwards { [near, far] } else { [far, near] };
            is_pair.then(|| Self {
                gates: [
                    node, one, second, two, third, three, fourth, early, rz, late,
                ],
                qubits: square.map(|[port, _]| tile.graph.wires(port.node())[port.side()]),
                ends,
                is_pair_first: !forwards,
                is_mirrored: on_p.side() == 1,
                is_negated: angle == EIGHTH,
            })
        })
    }
}
