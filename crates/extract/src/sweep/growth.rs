//! Growing one tile by moving the front on as few wires as possible.

use std::collections::{BinaryHeap, VecDeque};

use regraft_diff::graph::{Graph, Node, Port};
use rustc_hash::FxHashSet;

use super::front::Front;
use super::{Barred, LeaseId};

/// After passing over this many gates, and half as many as the tile has, growth starts again from one
/// wire. The wires that it has taken on were for another tile's gates.
const PASSES_BEFORE_RESTART: usize = 64;

/// One tile being grown.
pub(super) struct Growth<'a> {
    graph: &'a Graph,
    front: &'a mut Front,
    barred: Barred<'a>,
    lease: LeaseId,
    /// The wires taken on so far.
    active: Vec<u32>,
    /// Active wires that may be able to move.
    moving: VecDeque<u32>,
    /// Other wires that block an active one, by the urgency of the gate that they share.
    blocking: BinaryHeap<(u32, u32)>,
    passes: usize,
    pub grown: Grown,
}

/// The gates that the front has moved over for one tile.
#[derive(Default)]
pub(super) struct Grown {
    /// The tile, in time order.
    pub nodes: Vec<Node>,
    pub gates: usize,
    /// Whether any of it has never been leased.
    pub is_new: bool,
    /// The barred gates passed over that descend from the tile.
    pub holes: FxHashSet<Node>,
}

impl<'a> Growth<'a> {
    pub fn new(graph: &'a Graph, front: &'a mut Front, barred: Barred<'a>, lease: LeaseId) -> Self {
        Growth {
            graph,
            front,
            barred,
            lease,
            active: Vec::new(),
            moving: VecDeque::new(),
            blocking: BinaryHeap::new(),
            passes: 0,
            grown: Grown::default(),
        }
    }

    pub fn front(&self) -> &Front {
        self.front
    }

    /// Goes on until the tile has `size` gates, or the lap ends.
    pub fn grow_to(&mut self, size: usize) {
        while self.grown.gates < size {
            if self.passes > PASSES_BEFORE_RESTART + self.grown.gates / 2 {
                self.drop_wires();
            } else if let Some(wire) = self.moving.pop_front() {
                self.advance(wire);
            } else if let Some((_, wire)) = self.blocking.pop() {
                self.activate(wire);
            } else if let Some(wire) = self.front.most_urgent_wire() {
                self.activate(wire);
            } else {
                break;
            }
        }
    }

    pub fn finish(mut self) -> Grown {
        self.drop_wires();
        self.grown
    }

    fn drop_wires(&mut self) {
        for wire in self.active.drain(..) {
            self.front.set_active(wire, false);
            self.front.enqueue(wire);
        }
        self.moving.clear();
        self.blocking.clear();
        self.passes = 0;
    }

    fn activate(&mut self, wire: u32) {
        if !self.front.is_active(wire) {
            self.front.set_active(wire, true);
            self.active.push(wire);
            self.moving.push_back(wire);
        }
    }

    /// Moves the front over the wire's next gate, if nothing blocks it.
    fn advance(&mut self, wire: u32) {
        let Some(port) = self.front.next(wire) else {
            return;
        };
        let (node, opposite) = (port.node(), Port::new(port.node(), 1 - port.side()));
        match self.graph.wires(node).get(opposite.side()) {
            Some(&other) if !self.front.is_active(other) => {
                self.blocking.push((self.front.urgency(node), other))
            }
            Some(&other) if self.front.next(other) != Some(opposite) => {}
            _ => {
                self.front.pass(self.graph, node);
                self.moving.extend(self.graph.wires(node));
                self.take_or_leave(node);
            }
        }
    }

    fn take_or_leave(&mut self, node: Node) {
        let (grown, last_lease) = (&mut self.grown, self.front.lease(node));
        if self.barred.bars(last_lease) {
            self.passes += 1;
            let follows =
                |prev| self.front.lease(prev) == self.lease || grown.holes.contains(&prev);
            if self.graph.predecessors(node).any(follows) {
                grown.holes.insert(node);
            }
        } else {
            self.front.set_lease(node, self.lease);
            grown.nodes.push(node);
            grown.gates += usize::from(self.graph.op(node).kind.is_gate());
            grown.is_new |= last_lease == LeaseId::NEVER;
        }
    }
}
