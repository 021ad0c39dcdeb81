//! The steps that join a fan.

use regraft_diff::graph::Node;
use regraft_rules::RuleIx;
use rustc_hash::FxHashMap;

use super::{Fan, Link, Piece, Reader};
use crate::derivation::{Derivation, Handle};
use crate::first_pass::PassRules;
use crate::first_pass::rules::GadgetRules;

/// Writes the steps, and returns the xor that gives the second hub its value back.
pub(super) fn prove(
    rules: &PassRules,
    join: RuleIx,
    fan: &Fan,
    derivation: &mut Derivation<'_>,
) -> Option<Handle> {
    let mut proof = Proof {
        rules,
        moves: rules.gadgets?,
        derivation,
        handles: FxHashMap::default(),
        pivots: FxHashMap::default(),
    };
    for link in &fan.links {
        proof.clear(link)?;
    }
    let closings: Vec<Node> = fan.links.iter().map(|link| link.closing.last()).collect();
    let openings: Vec<Node> = fan.links.iter().map(|link| link.opening.first()).collect();
    let place = |xors: &[Node], node| xors.iter().position(|&xor| xor == node);
    proof.sort(fan.hubs[0], &fan.rows[0], |node| {
        place(&closings, node).map_or(0, |at| at + 1)
    })?;
    proof.sort(fan.hubs[1], &fan.rows[1], |node| {
        place(&openings, node).unwrap_or(usize::MAX)
    })?;

    let xor = (proof.moves.xor, 0);
    let mut last = None;
    for (closing, opening) in closings.into_iter().zip(openings) {
        proof.handle(opening);
        let anchor = proof.handle(closing);
        let [_, _, undo] = proof.derivation.apply(join, anchor);
        if let Some(undone) = last.replace(undo) {
            proof.derivation.apply::<0>(rules.merge(xor, xor)?, undone);
        }
    }
    last
}

/// Steps that only move gates about, so that each keeps the name of the node that it started as.
struct Proof<'a, 'b> {
    rules: &'a PassRules,
    moves: GadgetRules,
    derivation: &'a mut Derivation<'b>,
    handles: FxHashMap<Node, Handle>,
    /// The wire that each gadget changes, by its first gate, if it has been mirrored.
    pivots: FxHashMap<Node, u32>,
}

impl Proof<'_, '_> {
    /// The gate as it now is, for a step to consume.
    fn handle(&mut self, node: Node) -> Handle {
        *self.handles.entry(node).or_insert_with(|| {
            self.derivation.consume([node]);
            Handle::Standing(node)
        })
    }

    /// A step that consumes `old` and makes `new`.
    fn step<const M: usize, const N: usize>(
        &mut self,
        rule: RuleIx,
        old: [Node; M],
        new: [Node; N],
    ) {
        let anchor = old.map(|node| self.handle(node))[0];
        let made: [Handle; N] = self.derivation.apply(rule, anchor);
        self.handles.extend(new.into_iter().zip(made));
    }

    /// Exchanges two gates that leave the wire that they share as it is.
    fn exchange(&mut self, earlier: Node, later: Node) -> Option<()> {
        let face = |node| (self.derivation.tile.graph.op(node).kind, 0);
        let rule = self.rules.swap(face(earlier), face(later))?;
        self.step(rule, [earlier, later], [later, earlier]);
        Some(())
    }

    /// Makes a gadget change the other of its wires than `wire`.
    fn pivot_off(&mut self, gadget: [Node; 3], wire: u32) {
        let wires = self.derivation.tile.graph.wires(gadget[0]);
        let pivot = self.pivots.entry(gadget[0]).or_insert(wires[1]);
        if *pivot == wire {
            *pivot = wires[usize::from(wires[0] == wire)];
            self.step(self.moves.mirror, gadget, gadget);
        }
    }

    /// Moves the rotations between a link's xors out through one of its gadgets.
    ///
    /// A wire that is linked for the first time has all the rotations of its row gathered before
    /// the link. It may not hold its own value again until the end of the ladder, where a rotation
    /// would stand between two xors that a walk can turn into one.
    fn clear(&mut self, link: &Link) -> Option<()> {
        let (mut row, is_forwards) = if let Piece::Gadget(_) = link.closing {
            let reader = Reader {
                tile: self.derivation.tile,
                rules: self.moves,
            };
            let start = reader.port(link.closing.first(), link.wire);
            (reader.row(start).collect::<Vec<_>>(), false)
        } else {
            let turns = link.turns.iter().map(|&turn| Piece::Turn(turn));
            (turns.chain([link.opening]).collect(), true)
        };
        if !is_forwards {
            row.reverse();
        }
        self.sweep(link.wire, &row, is_forwards).map(drop)
    }

    /// Merges the rotations of `row` into one and takes it to the end, or with the row reversed
    /// to the start. Returns that rotation, if there is any.
    fn sweep(&mut self, wire: u32, row: &[Piece], is_forwards: bool) -> Option<Option<Node>> {
        let in_time = |first, second| match is_forwards {
            true => [first, second],
            false => [second, first],
        };
        let mut carried = None;
        for &piece in row {
            let (turn, xors) = match (carried, piece) {
                (None, Piece::Turn(turn)) => (turn, &[][..]),
                (None, _) => continue,
                (Some(turn), Piece::Turn(other)) => {
                    let face = (self.moves.turn, 0);
                    self.step(self.rules.merge(face, face)?, in_time(turn, other), [turn]);
                    continue;
                }
                (Some(turn), Piece::Xor(xor)) => (turn, &[xor][..]),
                (Some(turn), Piece::Gadget(gadget @ [open, _, close])) => {
                    self.pivot_off(gadget, wire);
                    (turn, &in_time(open, close)[..])
                }
            };
            for &xor in xors {
                let [earlier, later] = in_time(turn, xor);
                self.exchange(earlier, later)?;
            }
            carried = Some(turn);
        }
        Some(carried)
    }

    /// Makes every xor of `row` start from the hub, and sorts the gates on the hub by `key`.
    fn sort(&mut self, hub: u32, row: &[Piece], key: impl Fn(Node) -> usize) -> Option<()> {
        let turn = self.sweep(hub, row, true)?;
        let mut nodes = Vec::new();
        for &piece in row {
            match piece {
                Piece::Turn(_) => {}
                Piece::Xor(xor) => nodes.push(xor),
                Piece::Gadget(gadget @ [open, _, close]) => {
                    self.pivot_off(gadget, hub);
                    nodes.extend([open, close]);
                }
            }
        }
        nodes.extend(turn);
        let mut gates: Vec<_> = nodes.into_iter().map(|node| (key(node), node)).collect();
        for sorted in 1..gates.len() {
            let mut at = sorted;
            while at > 0 && gates[at - 1].0 > gates[at].0 {
                self.exchange(gates[at - 1].1, gates[at].1)?;
                gates.swap(at - 1, at);
                at -= 1;
            }
        }
        Some(())
    }
}
