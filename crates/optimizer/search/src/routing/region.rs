//! Cutting a tile into regions, from its inputs to its outputs.
//!
//! A region lies between two positions of a front, so it is convex and holds one stretch of each of
//! its qubits. Each qubit that it takes on must be brought back to its site, so it takes on another
//! only when it can go no further without.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use regraft_circuit::Kind;
use regraft_diff::graph::{Graph, Node, Port};
use rustc_hash::FxHashMap;

/// Earliest first.
type ByLabel<T> = BinaryHeap<Reverse<(u64, T)>>;

/// How far a region has grown.
#[derive(Clone, Copy)]
pub(super) struct Size {
    pub gates: usize,
    pub cnots: usize,
    pub qubits: usize,
}

/// The first gate of each qubit that has not been swept.
#[derive(Clone)]
pub(super) struct Front {
    ports: Vec<Option<Port>>,
    /// Every qubit that has such a gate, by the label that it had when it was queued.
    queue: ByLabel<u32>,
}

impl Front {
    pub fn new(graph: &Graph) -> Self {
        let mut this = Self {
            ports: vec![None; graph.wire_count() as usize],
            queue: BinaryHeap::new(),
        };
        for node in graph.nodes() {
            for (port, wire) in ports(graph, node).filter(|&(port, _)| graph.prev(port).is_none()) {
                this.ports[wire as usize] = Some(port);
                this.queue.push(Reverse((graph.label(node), wire)));
            }
        }
        this
    }

    /// Moves past gates that are next, in time order.
    pub fn sweep(&mut self, graph: &Graph, nodes: &[Node]) {
        for (port, wire) in nodes.iter().flat_map(|&node| ports(graph, node)) {
            self.ports[wire as usize] = graph.next(port);
        }
    }

    /// Takes note that `made`, in time order, have replaced a region.
    pub fn follow(&mut self, graph: &Graph, made: &[Node]) {
        for &node in made.iter().rev() {
            ports(graph, node).for_each(|(port, wire)| self.ports[wire as usize] = Some(port));
        }
    }

    /// The earliest gate at the front. Fences and placeholders before it are swept.
    fn earliest(&mut self, graph: &Graph) -> Option<Node> {
        loop {
            let Reverse((_, wire)) = self.queue.pop()?;
            let Some(mut node) = self.ports[wire as usize].map(Port::node) else {
                continue;
            };
            self.queue.push(Reverse((graph.label(node), wire)));
            if self.queue.peek().is_some_and(|first| first.0.1 != wire) {
                continue;
            }
            // Placing a region changes labels, so the queue may be out of order.
            while let Some((_, wire)) =
                ports(graph, node).find(|&(port, wire)| self.ports[wire as usize] != Some(port))
            {
                node = self.ports[wire as usize]?.node();
            }
            if graph.op(node).kind.is_gate() {
                return Some(node);
            }
            self.sweep(graph, &[node]);
        }
    }

    /// The next region, which is connected, in time order. Also says whether it was cut
    /// off because it `is_full`, by its size.
    pub fn region(
        &mut self,
        graph: &Graph,
        is_full: impl Fn(Size) -> bool,
    ) -> Option<(Vec<Node>, bool)> {
        let seed = self.earliest(graph)?;
        let mut growth = Growth {
            graph,
            ports: FxHashMap::default(),
            ready: BinaryHeap::new(),
            blocked: BinaryHeap::new(),
        };
        (graph.wires(seed).iter()).for_each(|&wire| growth.arrive(wire, self.ports[wire as usize]));
        let (mut nodes, mut cnots) = (Vec::new(), 0);
        while !is_full(Size {
            gates: nodes.len(),
            cnots,
            qubits: growth.ports.len(),
        }) {
            if let Some(Reverse((_, node))) = growth.ready.pop() {
                nodes.push(node);
                cnots += graph.wires(node).len() - 1;
                ports(graph, node).for_each(|(port, wire)| growth.arrive(wire, graph.next(port)));
            } else if let Some(Reverse((_, wire))) = growth.blocked.pop() {
                if !growth.ports.contains_key(&wire) {
                    growth.arrive(wire, self.ports[wire as usize]);
                }
            } else {
                return Some((largest_part(graph, nodes), false));
            }
        }
        Some((largest_part(graph, nodes), true))
    }
}

fn ports(graph: &Graph, node: Node) -> impl Iterator<Item = (Port, u32)> {
    let wires = graph.wires(node).iter().enumerate();
    wires.map(move |(side, &wire)| (Port::new(node, side), wire))
}

struct Growth<'a> {
    graph: &'a Graph,
    /// How far each qubit that has been taken on has come.
    ports: FxHashMap<u32, Option<Port>>,
    ready: ByLabel<Node>,
    /// The qubits that gates wait for.
    blocked: ByLabel<u32>,
}

impl Growth<'_> {
    fn arrive(&mut self, wire: u32, mut port: Option<Port>) {
        let graph = self.graph;
        while let Some(at) = port.filter(|at| graph.is_placeholder(at.node())) {
            port = graph.next(at);
        }
        self.ports.insert(wire, port);
        let Some(node) = port
            .map(Port::node)
            .filter(|&node| graph.op(node).kind != Kind::FENCE)
        else {
            return;
        };
        match ports(graph, node).find(|(port, wire)| self.ports.get(wire) != Some(&Some(*port))) {
            Some((_, other)) => self.blocked.push(Reverse((graph.label(node), other))),
            None => self.ready.push(Reverse((graph.label(node), node))),
        }
    }
}

/// The largest connected part of some gates.
fn largest_part(graph: &Graph, mut nodes: Vec<Node>) -> Vec<Node> {
    let mut parts: FxHashMap<u32, u32> = FxHashMap::default();
    for wires in nodes.iter().map(|&node| graph.wires(node)) {
        let [one, other] =
            [wires[0], wires[wires.len() - 1]].map(|wire| *parts.entry(wire).or_insert(wire));
        if one != other {
            (parts.values_mut().filter(|part| **part == other)).for_each(|part| *part = one);
        }
    }
    let mut sizes: FxHashMap<u32, usize> = FxHashMap::default();
    let part = |node: &Node| parts[&graph.wires(*node)[0]];
    nodes
        .iter()
        .for_each(|node| *sizes.entry(part(node)).or_default() += 1);
    let largest = sizes.into_iter().max_by_key(|&(part, size)| (size, part));
    nodes.retain(|node| largest.is_some_and(|(largest, _)| part(node) == largest));
    nodes
}

/// Takes from gates in time order the `count` that are nearest to their outputs, or at most two thirds.
pub(super) fn drop_tail(graph: &Graph, nodes: &mut Vec<Node>, count: usize) {
    let mut depths: FxHashMap<u32, u32> = FxHashMap::default();
    let mut depth_of = |&node: &Node| {
        let wires = graph.wires(node);
        let depth = 1 + wires
            .iter()
            .filter_map(|wire| depths.get(wire))
            .max()
            .unwrap_or(&0);
        depths.extend(wires.iter().map(|&wire| (wire, depth)));
        depth
    };
    let mut backwards: Vec<u32> = nodes.iter().rev().map(&mut depth_of).collect();
    let least = *backwards
        .clone()
        .select_nth_unstable(count.min(nodes.len() * 2 / 3))
        .1;
    nodes.retain(|_| backwards.pop().is_some_and(|depth| depth >= least));
}
