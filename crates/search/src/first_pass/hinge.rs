//! Merging hinges.
//!
//! A *hinge* is an xor whose target changes frame just after it, or just before. Seen from beyond the
//! change of frame it is a sign on both its wires, so it passes all that keeps their values. It
//! cancels the next hinge between the same two wires, and merges with the next xor between them.
//! That is how a Toffoli and the one that undoes it lose their fourth xors, however far apart they are.

mod proof;

use regraft_diff::graph::{Node, Port};

pub(super) use self::proof::HingeRules;
use super::PassRules;
use super::pieces::{Piece, Reader};
use super::place::{carry, place_derived};
use crate::reuse::Placer;

/// The most pieces that a hinge passes on one wire. They all become part of its diff.
const MAX_PASSED: usize = 1024;

/// What a hinge passes.
#[derive(Clone, Copy)]
enum Passed {
    Piece(Piece),
    Flip(Node),
}

/// A hinge's way to its partner.
struct Way {
    xor: Node,
    frame: Node,
    forwards: bool,
    /// On its control, and on its target beyond the change of frame.
    passed: [Vec<Passed>; 2],
    partner: Node,
    /// Whether the partner's control is on the hinge's target.
    is_opposed: bool,
    /// The partner's change of frame, if it is a hinge too.
    far_frame: Option<Node>,
}

/// Merges the gate if it is a hinge with a partner, and returns the gates made.
pub(super) fn merge(rules: &PassRules, placer: &mut Placer<'_, '_>, node: Node) -> Vec<Node> {
    let made = [true, false].into_iter().find_map(|forwards| {
        let way = Way::from(rules.reader(&placer.draft.tile)?, node, forwards)?;
        place_derived(placer, |tile| proof::derive(rules, tile, &way))
    });
    for &node in made.iter().flatten() {
        if placer.draft.tile.graph.is_live(node) && placer.draft.tile.graph.wires(node).len() == 1 {
            carry(rules, node, placer);
        }
    }
    made.into_iter().flatten().rev().collect()
}

impl Way {
    fn from(reader: Reader<'_>, xor: Node, forwards: bool) -> Option<Self> {
        let tile = reader.tile;
        let is_frame = |port: &Port| Some(tile.token(port.node()).kind()) == reader.rules.frame;
        let [control, target] = [0, 1].map(|side| Port::new(xor, side));
        reader.is_xor(&control).then_some(())?;
        let frame = tile.beside(target, forwards).filter(is_frame)?;
        let [from, onto] = [control, target].map(|port| reader.wire(port));
        // Where a wire stops the hinge, and the port of the xor there, past any change of frame.
        let stop = |start, other| {
            let (passed, stop) = follow(reader, start, other, forwards)?;
            let frame = Some(stop).filter(is_frame);
            let port = frame.map_or(Some(stop), |frame| {
                tile.beside(frame, forwards).filter(|port| port.side() == 1)
            })?;
            (reader.is_xor(&port) && reader.across(port.node(), reader.wire(port)) == other)
                .then_some((passed, frame, port))
        };
        let (on_target, target_frame, port) = stop(frame, from)?;
        let (on_control, control_frame, other) = stop(control, onto)?;
        (port.node() == other.node()).then(|| Self {
            xor,
            frame: frame.node(),
            forwards,
            passed: [on_control, on_target],
            partner: port.node(),
            is_opposed: port.side() == 0,
            far_frame: target_frame.or(control_frame).map(Port::node),
        })
    }
}

/// What a hinge with the `other` wire can pass from `start` on, and the port where it stops.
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
        } else if reader.is_turn(&port) {
            (Passed::Piece(Piece::Turn(node)), node)
        } else if !reader.is_xor(&port) || reader.across(node, wire) == other {
            return Some((passed, port));
        } else if port.side() == 0 {
            (Passed::Piece(Piece::Xor(node)), node)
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
