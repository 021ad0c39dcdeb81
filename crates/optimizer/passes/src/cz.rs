//! Cancels and merges CZs.
//!
//! A CNOT beside a Hadamard on its target is a CZ, which commutes with diagonal gates. It cancels
//! the next CZ between the same two wires, and merges with the next CNOT between them. That is how
//! a Toffoli and the one that undoes it lose their fourth CNOTs, however far apart they are.

mod proof;

use regraft_diff::graph::{Node, Port};
use regraft_provers::Unproved;
use regraft_tile::reuse::Placer;

pub(super) use self::proof::CzRules;
use super::PassRules;
use super::lanes::LaneRules;
use super::pieces::{Piece, Reader};
use super::place::{carry, place_derived};
use super::stage::{Setting, Stage, start_if};

/// The most pieces that a CZ passes on one wire. They all become part of its diff.
const MAX_PASSED: usize = 1024;

/// What a CZ passes.
#[derive(Clone, Copy)]
enum Passed {
    Piece(Piece),
    Flip(Node),
}

/// A CZ's way to its partner.
struct Way {
    cnot: Node,
    hadamard: Node,
    forwards: bool,
    /// On its control, and on its target beyond the Hadamard.
    passed: [Vec<Passed>; 2],
    partner: Node,
    /// Whether the partner's control is on the CZ's target.
    is_opposed: bool,
    /// The partner's Hadamard, if it is a CZ too.
    far_hadamard: Option<Node>,
}

struct Czs;

pub(super) fn start(at: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
    let has_lanes = at.rules.lanes.is_some_and(LaneRules::is_complete);
    start_if(
        has_lanes && at.rules.join.is_some() && at.rules.cz.is_some(),
        || Czs,
    )
}

impl Stage for Czs {
    fn take(
        &mut self,
        rules: &PassRules,
        placer: &mut Placer<'_, '_>,
        node: Node,
        waiting: &mut Vec<Node>,
    ) {
        waiting.extend(merge(rules, placer, node));
    }
}

/// Merges the gate if it is a CZ with a partner, and returns the gates made.
pub(super) fn merge(rules: &PassRules, placer: &mut Placer<'_, '_>, node: Node) -> Vec<Node> {
    let made = [true, false].into_iter().find_map(|forwards| {
        let way = Way::from(rules.reader(&placer.draft.tile)?, node, forwards)?;
        place_derived(placer, |tile| {
            proof::derive(rules, tile, &way).ok_or(Unproved::Stuck)
        })
    });
    for &node in made.iter().flatten() {
        if placer.draft.tile.graph.is_live(node) && placer.draft.tile.graph.wires(node).len() == 1 {
            carry(rules, node, placer);
        }
    }
    made.into_iter().flatten().rev().collect()
}

impl Way {
    fn from(reader: Reader<'_>, cnot: Node, forwards: bool) -> Option<Self> {
        let tile = reader.tile;
        let is_hadamard =
            |port: &Port| Some(tile.token(port.node()).kind()) == reader.rules.hadamard;
        let [control, target] = [0, 1].map(|side| Port::new(cnot, side));
        reader.is_cnot(&control).then_some(())?;
        let hadamard = tile.beside(target, forwards).filter(is_hadamard)?;
        let [from, onto] = [control, target].map(|port| reader.wire(port));
        // Where a wire stops the CZ, and the port of the CNOT there, past any Hadamard.
        let stop = |start, other| {
            let (passed, stop) = follow(reader, start, other, forwards)?;
            let hadamard = Some(stop).filter(is_hadamard);
            let port = hadamard.map_or(Some(stop), |hadamard| {
                tile.beside(hadamard, forwards)
                    .filter(|port| port.side() == 1)
            })?;
            (reader.is_cnot(&port) && reader.across(port.node(), reader.wire(port)) == other)
                .then_some((passed, hadamard, port))
        };
        let (on_target, target_hadamard, port) = stop(hadamard, from)?;
        let (on_control, control_hadamard, other) = stop(control, onto)?;
        (port.node() == other.node()).then(|| Self {
            cnot,
            hadamard: hadamard.node(),
            forwards,
            passed: [on_control, on_target],
            partner: port.node(),
            is_opposed: port.side() == 0,
            far_hadamard: target_hadamard.or(control_hadamard).map(Port::node),
        })
    }
}

/// What a CZ with the `other` wire can pass from `start` on, and the port where it stops.
fn follow(
    reader: Reader<'_>,
    start: Port,
    other: u32,
    forwards: bool,
) -> Option<(Vec<Passed>, Port)> {
    let (tile, wire) = (reader.tile, reader.wire(start));
    let (mut passed, mut port) = (Vec::new(), tile.beside(start, forwards)?);
    while passed.len() < MAX_PASSED {
        let node = port.node();
        let (next, last) = if reader.rules.flip?.0 == tile.token(node).kind() {
            (Passed::Flip(node), node)
        } else if reader.is_rz(&port) {
            (Passed::Piece(Piece::Rz(node)), node)
        } else if !reader.is_cnot(&port) || reader.across(node, wire) == other {
            return Some((passed, port));
        } else if port.side() == 0 {
            (Passed::Piece(Piece::Cnot(node)), node)
        } else {
            let gadget = reader.phase(port, forwards)?;
            (
                Passed::Piece(gadget),
                if forwards {
                    gadget.last()
                } else {
                    gadget.first()
                },
            )
        };
        passed.push(next);
        port = tile.beside(reader.port(last, wire), forwards)?;
    }
    None
}
