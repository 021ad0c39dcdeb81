//! Growing one tile by moving the front on as few wires as possible.

use std::collections::{BinaryHeap, VecDeque};

use regraft_diff::graph::{Graph, Node, Port};

use super::LeaseId;
use super::front::Front;

/// One tile being grown. `is_barred` tells the leases whose gates it must leave alone.
pub(super) struct Growth<'a, F> {
    graph: &'a Graph,
    front: &'a mut Front,
    is_barred: F,
    /// The wires taken on so far.
    active: Vec<u32>,
    /// Active wires that may be able to move.
    moving: VecDeque<u32>,
    /// Other wires that block an active one, by the urgency of the gate that they share.
    blocking: BinaryHeap<(u32, u32)>,
    nodes: Vec<Node>,
    gates: usize,
}

impl<'a, F: Fn(LeaseId) -> bool> Growth<'a, F> {
    pub fn new(graph: &'a Graph, front: &'a mut Front, is_barred: F) -> Self {
        Growth {
            graph,
            front,
            is_barred,
            active: Vec::new(),
            moving: VecDeque::new(),
            blocking: BinaryHeap::new(),
            nodes: Vec::new(),
            gates: 0,
        }
    }

    /// The tile's nodes in time order: `size` gates, or fewer if the lap ends or leases hem it in.
    pub fn run(mut self, size: usize) -> Vec<Node> {
        while self.gates < size {
            if let Some(wire) = self.moving.pop_front() {
                self.advance(wire);
            } else if let Some(wire) = self
                .blocking
                .pop()
                .map(|(_, wire)| wire)
                .or_else(|| self.seed())
            {
                self.activate(wire);
            } else {
                break;
            }
        }
        for wire in self.active {
            self.front.set_active(wire, false);
            self.front.enqueue(wire);
        }
        self.nodes
    }

    fn activate(&mut self, wire: u32) {
        if !self.front.is_active(wire) {
            self.front.set_active(wire, true);
            self.active.push(wire);
            self.moving.push_back(wire);
        }
    }

    /// The other wire of the gate at `port`, and whether the front has reached the gate there.
    fn partner(&self, port: Port) -> Option<(u32, bool)> {
        let other = Port::new(port.node(), 1 - port.side());
        let &wire = self.graph.wires(port.node()).get(other.side())?;
        Some((wire, self.front.next(wire) == Some(other)))
    }

    /// Takes the wire's next gate into the tile, if nothing blocks it.
    fn advance(&mut self, wire: u32) {
        let Some(port) = self.front.next(wire) else {
            return;
        };
        let node = port.node();
        if (self.is_barred)(self.front.lease(node)) {
            return;
        }
        match self.partner(port) {
            Some((other, _)) if !self.front.is_active(other) => {
                self.blocking.push((self.front.urgency(node), other))
            }
            Some((_, false)) => {}
            _ => {
                self.front.pass(self.graph, node);
                self.nodes.push(node);
                self.gates += usize::from(self.graph.op(node).kind.is_gate());
                self.moving.extend(self.graph.wires(node));
            }
        }
    }

    /// A wire on which to start, or to start again when the tile can grow no further. Barred gates
    /// in the way are passed over, unless they follow the tile: it would no longer be convex.
    fn seed(&mut self) -> Option<u32> {
        loop {
            let wire = self.front.most_urgent_wire()?;
            let (at, node) = self.first_ready(wire);
            self.front.enqueue(wire);
            let follows_tile = self
                .graph
                .wires(node)
                .iter()
                .any(|&wire| self.front.is_active(wire));
            if !(self.is_barred)(self.front.lease(node)) && !follows_tile {
                return Some(at);
            }
            if follows_tile {
                return None;
            }
            self.front.pass(self.graph, node);
        }
    }

    /// The wire's next gate, or else a gate that it waits for and that waits for none; with its wire.
    fn first_ready(&self, mut wire: u32) -> (u32, Node) {
        loop {
            let port = self
                .front
                .next(wire)
                .expect("a wire that is waited for has a gate ahead");
            match self.partner(port) {
                Some((other, false)) => wire = other,
                _ => return (wire, port.node()),
            }
        }
    }
}
