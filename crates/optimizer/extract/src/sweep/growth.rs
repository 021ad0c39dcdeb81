//! Growing one tile by moving the front on as few wires as possible.

use std::collections::BinaryHeap;

use regraft_diff::graph::{Graph, Node, Port};
use rustc_hash::FxHashSet;

use super::far_side::FarSide;
use super::front::Front;
use super::{Barred, LeaseId};

/// After passing over this many gates, and half as many as the tile has, growth starts again from one
/// wire. The wires that it has taken on were for another tile's gates.
const PASSES_BEFORE_RESTART: usize = 64;

/// A far side may add this many cut edges for each wire of the near one, in proportion to its size.
const FAR_EDGES_FOR_EACH_WIRE: f64 = 0.3;

/// One tile being grown.
pub(super) struct Growth<'a> {
    graph: &'a Graph,
    front: &'a mut Front,
    barred: Barred<'a>,
    lease: LeaseId,
    /// The wires taken on so far.
    active: Vec<u32>,
    /// Active wires that may be able to move.
    moving: Vec<u32>,
    /// Other wires that block an active one, by the urgency of the gate that they share.
    blocking: BinaryHeap<(u32, u32)>,
    passes: usize,
    /// The lease that held the last gate met, and whether it is barred.
    verdict: (LeaseId, bool),
    grown: Grown,
}

/// The gates of one tile.
#[derive(Default)]
pub(super) struct Grown {
    pub nodes: Vec<Node>,
    /// Whether `nodes` has any that the front has yet to reach. If not, it is in time order.
    pub has_far_side: bool,
    pub gates: usize,
    /// The gates left out because an open lease holds them.
    pub passed_over: usize,
    /// Whether any of it has never been leased.
    pub is_new: bool,
    /// The barred gates passed over that descend from the tile.
    pub holes: FxHashSet<Node>,
}

impl Grown {
    fn add(&mut self, front: &Front, node: Node) {
        self.nodes.push(node);
        self.gates += usize::from(front.is_gate(node));
    }
}

impl<'a> Growth<'a> {
    pub fn new(graph: &'a Graph, front: &'a mut Front, barred: Barred<'a>, lease: LeaseId) -> Self {
        Growth {
            graph,
            front,
            barred,
            lease,
            active: Vec::new(),
            moving: Vec::new(),
            blocking: BinaryHeap::new(),
            passes: 0,
            verdict: (LeaseId::NEVER, false),
            grown: Grown::default(),
        }
    }

    /// Grows a tile of `size` gates, or fewer if the lap ends. Its first half may have a far side.
    pub fn run(mut self, size: usize) -> Grown {
        self.grown.nodes.reserve(size + size / 4);
        self.grow_to(size.div_ceil(2));
        let far_side = FarSide {
            graph: self.graph,
            barred: self.barred,
            lease: self.lease,
            room: size - self.grown.gates,
            edges_for_each_gate: FAR_EDGES_FOR_EACH_WIRE * self.active.len() as f64 / size as f64,
        };
        for node in far_side.take(self.front, &self.grown.nodes, &self.active) {
            self.grown.add(self.front, node);
            self.grown.has_far_side = true;
        }
        self.grow_to(size);
        self.drop_wires();
        self.grown
    }

    /// Goes on until the tile has `size` gates, or the lap ends.
    fn grow_to(&mut self, size: usize) {
        while self.grown.gates < size {
            if self.passes > PASSES_BEFORE_RESTART + self.grown.gates / 2 {
                self.drop_wires();
            } else if let Some(wire) = self.moving.pop() {
                self.advance(wire, size);
            } else if let Some((_, wire)) = self.blocking.pop() {
                self.activate(wire);
            } else if let Some(wire) = self.front.most_urgent_wire() {
                self.activate(wire);
            } else {
                assert_eq!(
                    self.front.gates_ahead(),
                    0,
                    "every wire with gates ahead is queued"
                );
                break;
            }
        }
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
            self.moving.push(wire);
        }
    }

    /// Moves the front along the wire until a gate blocks it, or the tile has `size` gates.
    fn advance(&mut self, wire: u32, size: usize) {
        while let Some(port) = self.front.next(wire) {
            if self.grown.gates >= size {
                return self.moving.push(wire);
            }
            let (node, opposite) = (port.node(), Port::new(port.node(), 1 - port.side()));
            self.front
                .prefetch_around(self.graph, Node(node.0 + 8), self.lease);
            if let Some(&other) = self.graph.wires(node).get(opposite.side()) {
                if !self.front.is_active(other) {
                    if let Some(next) = self.front.next(other) {
                        self.front
                            .prefetch_around(self.graph, next.node(), self.lease);
                    }
                    return self.blocking.push((self.front.urgency(node), other));
                }
                if self.front.next(other) != Some(opposite) {
                    return;
                }
                self.moving.push(other);
            }
            self.front.pass(self.graph, node);
            self.take_or_leave(node);
        }
    }

    fn take_or_leave(&mut self, node: Node) {
        let (grown, last_lease) = (&mut self.grown, self.front.lease(node));
        if self.verdict.0 != last_lease {
            self.verdict = (last_lease, self.barred.bars(last_lease));
        }
        if self.verdict.1 {
            self.passes += 1;
            grown.passed_over += usize::from(last_lease <= self.barred.last_of_last_lap);
            let follows =
                |prev| self.front.lease(prev) == self.lease || grown.holes.contains(&prev);
            if self.graph.predecessors(node).any(follows) {
                grown.holes.insert(node);
            }
        } else {
            self.front.set_lease(node, self.lease);
            grown.add(self.front, node);
            grown.is_new |= last_lease == LeaseId::NEVER;
        }
    }
}
