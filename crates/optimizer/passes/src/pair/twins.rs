//! Cancelling *twins*: two Toffolis on the same wires, with nothing between that changes a value.
//!
//! Pairs would cancel their phases too, but would misjudge all that they hide. Taken out at once, they
//! let the gates around them meet, so a circuit and its inverse unzip in one sweep however deep they are.

use regraft_circuit::{Angle, Op};
use regraft_diff::graph::{Node, Port};
use regraft_provers::Unproved;
use regraft_tile::derivation::Derivation;
use regraft_tile::reuse::Placer;
use regraft_tile::shape::Tokened;

use super::proof::ToffoliProof;
use crate::PassRules;
use crate::lanes::{Atom, Lanes, Name};
use crate::pieces::{Piece, Reader};
use crate::place::place_derived;
use crate::toffoli::{Toffoli, past_turns, turns_beside};

/// The most pieces between twins on one control. They all become part of the diff.
const MAX_BETWEEN: usize = 64;

struct Twins {
    early: Toffoli,
    late: Toffoli,
    /// On the control that the early square takes first, and on the other: the rotations before the
    /// twins, the pieces between them, and the rotations after them.
    around: [[Vec<Piece>; 3]; 2],
    /// What both twins commute with on their target: a Hadamard, CNOTs onto it and flips, and
    /// the change back. Or nothing.
    aside: Vec<Node>,
}

/// Cancels the Toffoli whose square has `node` for its second CNOT, if it has a twin before it.
/// Returns the gates made, in time order.
pub(crate) fn cancel(
    rules: &PassRules,
    placer: &mut Placer<'_, '_>,
    node: Node,
) -> Option<Vec<Node>> {
    let twins = Twins::at(rules.reader(&placer.draft.tile)?, node)?;
    place_derived(placer, |tile| {
        twins.derive(rules, tile).ok_or(Unproved::Stuck)
    })
}

impl Twins {
    fn at(reader: Reader<'_>, second: Node) -> Option<Self> {
        let Reader { tile, rules: kinds } = reader;
        let is_target = |port: &Port| port.side() == 1 && reader.is_cnot(port);
        let back = |port, gates: usize| tile.along(port, false).nth(gates - 1).filter(is_target);
        let first = back(Some(Port::new(second, 1)).filter(is_target)?, 2)?;
        let (aside, last) = aside(reader, past_turns(kinds, tile, first, false)?)?;
        is_target(&last).then_some(())?;
        let early = Toffoli::at(kinds, tile, back(last, 6)?.node(), |_| true)?;
        let is_free = |gate: &Node| !early.gates.contains(gate);
        let late = Toffoli::at(kinds, tile, first.node(), is_free)?;
        let mut cnots = aside
            .iter()
            .filter(|&&gate| tile.graph.wires(gate).len() == 2);
        cnots
            .all(|&cnot| !early.qubits.contains(&tile.graph.wires(cnot)[0]))
            .then_some(())?;
        // Twins of one sign need a negation, and that needs a rotation on the third wire.
        let has_turns = |of: &Toffoli| {
            (0..2).any(|end| !turns_beside(kinds, tile, of.ends[2][end], end == 1).is_empty())
        };
        let has_flip = aside
            .iter()
            .any(|&gate| Some(tile.token(gate).kind()) == kinds.flip.map(|(x, _)| x));
        (early.is_negated != late.is_negated || has_flip || has_turns(&early) || has_turns(&late))
            .then_some(())?;
        let [on_q, on_p] = [1, 0].map(|role| {
            let wire = early.qubits[role];
            let [start, end] = early.ends[role];
            let [late_start, late_end] =
                late.ends[late.qubits.iter().position(|&at| at == wire)?];
            let turns = |port, forwards| {
                let turns = turns_beside(kinds, tile, port, forwards);
                turns.into_iter().map(Piece::Rz).collect()
            };
            let between = between(reader, end, late_start)?;
            Some([turns(start, false), between, turns(late_end, true)])
        });
        Some(Self {
            around: [on_q?, on_p?],
            early,
            late,
            aside,
        })
    }

    fn derive<'a>(&self, rules: &PassRules, tile: &'a Tokened) -> Option<Derivation<'a>> {
        let (kinds, moves) = (rules.gadgets?, rules.pair?);
        let on_third =
            |of: &Toffoli, end: usize| turns_beside(kinds, tile, of.ends[2][end], end == 1);
        let lanes = Lanes::new(rules.lanes?, Derivation::new(tile));
        let mut proof = ToffoliProof::new(moves, lanes, &self.early);
        proof.tidy()?;
        proof.pivot_on(1);
        let [before, between] = [0, 1].map(|end| proof.merged(on_third(&self.early, end)));
        let mut between = proof.pass(before, between, true);
        let mut framed = Vec::new();
        if !self.aside.is_empty() {
            let mut lane = Vec::from_iter(between.map(Atom::Rz));
            framed = self.bring_into_hadamard(rules, &mut proof.lanes, &mut lane)?;
            lane.extend(proof.merged(on_third(&self.late, 0)).map(Atom::Rz));
            proof.lanes.sweep(&mut lane, true)?;
            between = lane.get(framed.len()).map(|rz| rz.names()[0]);
        }
        let (early, early_lanes) = (proof.gates(), [0, 1].map(|wire| proof.lane(wire)));

        // The late twin becomes the mirror image of the early one.
        let mut proof = ToffoliProof::new(moves, proof.lanes, &self.late);
        proof.tidy()?;
        if self.late.qubits == self.early.qubits {
            proof.reverse();
        }
        let after = proof.merged(on_third(&self.late, 1));
        let rz = proof.pass(after, between, false);
        if self.late.is_negated == self.early.is_negated {
            proof.negate(rz?, self.late.is_negated)?;
        }
        proof.pass(rz, None, true);
        for &gates in framed.iter().rev() {
            proof.let_pass(rules, gates[1])?;
        }
        for gates in framed {
            rules.cz?.rz(&mut proof.lanes, gates);
        }
        proof.pivot_on(0);
        let (late, late_lanes) = (proof.gates(), [1, 0].map(|wire| proof.lane(wire)));

        let mut lanes = proof.lanes;
        let parts = [&early[..7], &late[..7], &early[7..], &late[7..]];
        for (at, (early, late)) in early_lanes.into_iter().zip(late_lanes).enumerate() {
            let wire = self.early.qubits[1 - at];
            let [before, between, after] =
                (self.around[at].each_ref()).map(|pieces| lanes.lane(wire, pieces));
            let mut lane = [before, early, between, late, after].concat();
            lanes.sweep(&mut lane, true)?;
            let part = |_, atom: Atom| {
                let has = |part: &&[Name]| part.contains(&atom.names()[0]);
                parts.iter().position(has).unwrap_or(parts.len())
            };
            lanes.sort(&mut lane, part)?;
        }
        unzip(rules, &mut lanes, parts[0], parts[1])?;
        unzip(rules, &mut lanes, parts[2], parts[3])?;
        Some(lanes.steps)
    }

    /// Cancels the Hadamards around what is aside, and lists that in `lane` as half turns and
    /// CNOTs from the wire. Returns those CNOTs, each between its own Hadamards.
    fn bring_into_hadamard(
        &self,
        rules: &PassRules,
        lanes: &mut Lanes<'_>,
        lane: &mut Vec<Atom>,
    ) -> Option<Vec<[Name; 3]>> {
        let (moves, face, mut framed) = (rules.cz?, (rules.gadgets?.hadamard?, 0), Vec::new());
        let names: Vec<Name> = self.aside.iter().map(|&gate| lanes.name(gate)).collect();
        for (&name, &gate) in names.iter().zip(&self.aside).take(names.len() - 1).skip(1) {
            if lanes.steps.tile.graph.wires(gate).len() == 2 {
                framed.push(moves.hadamard(lanes, name, names[0], false));
                lane.push(Atom::Control(name));
            } else {
                moves.unframe(lanes, names[0], name);
                lane.push(Atom::Rz(name));
            }
        }
        lanes.apply(rules.merge(face, face)?, names[0], &[]);
        Some(framed)
    }
}

/// The gates aside that end at `port`, if any do, and the nearest before them that is no rotation.
fn aside(reader: Reader<'_>, port: Port) -> Option<(Vec<Node>, Port)> {
    let Reader { tile, rules: kinds } = reader;
    let kind = |port: &Port| Some(tile.token(port.node()).kind());
    if kind(&port) != kinds.hadamard {
        return Some((Vec::new(), port));
    }
    let commutes = |at: &Port| {
        reader.is_cnot(at) && at.side() == 1 || kind(at) == kinds.flip.map(|(flip, _)| flip)
    };
    let earlier = || tile.along(port, false).take(MAX_BETWEEN);
    let inner = earlier().take_while(commutes).count();
    let open = earlier()
        .nth(inner)
        .filter(|at| kind(at) == kinds.hadamard)?;
    let mut gates: Vec<Node> = std::iter::once(port)
        .chain(earlier())
        .take(inner + 2)
        .map(Port::node)
        .collect();
    gates.reverse();
    Some((gates, past_turns(kinds, tile, open, false)?))
}

/// What stands between two ports of a wire, if all of it keeps the wire's value.
fn between(reader: Reader<'_>, from: Port, to: Port) -> Option<Vec<Piece>> {
    let (mut pieces, mut port) = (Vec::new(), reader.tile.beside(from, true)?);
    while port != to {
        let piece = (reader.piece(port, 0)).filter(|_| pieces.len() < MAX_BETWEEN)?;
        pieces.push(piece);
        port = reader.after(piece, reader.wire(from))?;
    }
    Some(pieces)
}

/// Cancels CNOTs and rotations in turn with their mirror image, which follows them directly.
fn unzip(rules: &PassRules, lanes: &mut Lanes<'_>, early: &[Name], late: &[Name]) -> Option<()> {
    let kinds = rules.gadgets?;
    let cancel = rules.merge((kinds.cnot, 0), (kinds.cnot, 0))?;
    let drop = rules.drop(&Op::new(kinds.rz, Angle::ZERO))?;
    for (at, (&early, &late)) in early.iter().rev().zip(late).enumerate() {
        if at % 2 == 0 {
            lanes.apply(cancel, early, &[]);
        } else {
            lanes.sweep(&mut vec![Atom::Rz(early), Atom::Rz(late)], true)?;
            lanes.apply(drop, early, &[]);
        }
    }
    Some(())
}
