//! A circuit as a linked graph that can be edited in place and refuses cycles.
//!
//! Every node carries a label, and labels rise along every edge. That proves the graph acyclic, and
//! it bounds the search that an edit needs: most edits find room for their new labels between
//! their neighbours' and search nothing.
//!
//! An edit is a series of [`Graph::splice`] calls closed by [`Graph::commit`]. Only the final state
//! must be acyclic. [`Graph::replace`] is the edit with one splice.

mod ops;
mod order;
mod splice;
#[cfg(test)]
mod tests;

use std::ops::Range;

use prefetch_index::prefetch_index;
use regraft_circuit::{Circuit, Gate, Kind, NO_WIRE, Op};

/// A gate's place in a [`Graph`]. The places of removed gates are used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Node(pub u32);

impl Node {
    /// The node as an index into a table of [`Graph::capacity`] entries.
    #[inline]
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// Where one wire passes through one gate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Port(u32);

impl Port {
    const NONE: Port = Port(u32::MAX);

    /// Port `side` (0 or 1, an index into the gate's wires) of `node`.
    #[inline]
    pub fn new(node: Node, side: usize) -> Port {
        Port(node.0 << 1 | side as u32)
    }

    /// The gate.
    #[inline]
    pub fn node(self) -> Node {
        Node(self.0 >> 1)
    }

    /// The index into the gate's wires.
    #[inline]
    pub fn side(self) -> usize {
        (self.0 & 1) as usize
    }

    #[inline]
    fn some(self) -> Option<Port> {
        (self != Port::NONE).then_some(self)
    }
}

/// The edit would have closed a cycle, and was taken back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cycle;

impl std::fmt::Display for Cycle {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("the replacement closes a cycle")
    }
}

impl std::error::Error for Cycle {}

/// The label of a place that holds no gate.
const VACANT: u64 = 0;
/// The label of a new graph's first layer.
const ORIGIN: u64 = 1 << 62;
/// The distance between the labels of neighbouring layers in a new graph.
pub const LAYER: u64 = 1 << 32;

/// All that a traversal reads of a node, in half a cache line.
#[derive(Clone, Copy, Debug)]
#[repr(align(16))]
struct Links {
    label: u64,
    wires: [u32; 2],
    prev: [Port; 2],
    next: [Port; 2],
}

impl Links {
    fn unlinked(label: u64, wires: [u32; 2]) -> Links {
        Links {
            label,
            wires,
            prev: [Port::NONE; 2],
            next: [Port::NONE; 2],
        }
    }
}

/// A table with an entry for each of `nodes`, and some room to grow. An edit adds gates before it
/// frees any, and without the room the first would copy the whole table.
pub fn node_table<T: Clone>(entry: T, nodes: usize) -> Vec<T> {
    let mut table = Vec::with_capacity(nodes + nodes / 16 + 64);
    table.resize(nodes, entry);
    table
}

/// Starts to load the given entries of a table into the processor's cache. They need not exist.
#[inline]
pub fn prefetch_range<T>(table: &[T], entries: Range<usize>) {
    const CACHE_LINE_BYTES: usize = 64;
    for entry in entries.step_by((CACHE_LINE_BYTES / size_of::<T>()).max(1)) {
        prefetch_index(table, entry);
    }
}

/// An editable circuit. See the [module](self).
#[derive(Clone, Debug)]
pub struct Graph {
    wire_count: u32,
    links: Vec<Links>,
    ops: ops::Ops,
    vacant: Vec<Node>,
    edit: splice::Edit,
    search: order::Search,
}

impl Graph {
    /// The graph of `circuit`. Node `i` is gate `i`.
    pub fn new(circuit: &Circuit) -> Graph {
        Graph::laid_out(circuit, (0..).map(Node))
    }

    /// The graph of `circuit` with each gate at the node given for it, so that a large graph can
    /// keep neighbours close in memory. `nodes` must be a permutation.
    pub fn laid_out(circuit: &Circuit, nodes: impl Iterator<Item = Node>) -> Graph {
        let mut links = node_table(Links::unlinked(VACANT, [NO_WIRE; 2]), circuit.gates.len());
        let mut ops = ops::Ops::new(circuit.gates.len());
        let mut last = vec![Port::NONE; circuit.wires as usize];
        for (node, gate) in nodes.zip(&circuit.gates) {
            let mut new = Links::unlinked(ORIGIN, gate.wires);
            for (side, &wire) in gate.wires().iter().enumerate() {
                let port = Port::new(node, side);
                new.prev[side] = std::mem::replace(&mut last[wire as usize], port);
                if let Some(prev) = new.prev[side].some() {
                    let earlier = &mut links[prev.node().index()];
                    earlier.next[prev.side()] = port;
                    new.label = new.label.max(earlier.label + LAYER);
                }
            }
            links[node.index()] = new;
            ops.set(node, &gate.op);
        }
        Graph {
            wire_count: circuit.wires,
            links,
            ops,
            vacant: Vec::new(),
            edit: splice::Edit::default(),
            search: order::Search::default(),
        }
    }

    /// The number of wires.
    pub fn wire_count(&self) -> u32 {
        self.wire_count
    }

    /// The number of gates, placeholders included.
    pub fn len(&self) -> usize {
        self.links.len() - self.vacant.len() - self.edit.removed.len()
    }

    /// Whether there is no gate.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// A bound on every node's index. It never falls.
    pub fn capacity(&self) -> usize {
        self.links.len()
    }

    /// Whether `node` holds a gate.
    #[inline]
    pub fn is_live(&self, node: Node) -> bool {
        self.links
            .get(node.index())
            .is_some_and(|links| links.label != VACANT)
    }

    /// Every gate, in order of index.
    pub fn nodes(&self) -> impl Iterator<Item = Node> + '_ {
        (0..self.links.len() as u32)
            .map(Node)
            .filter(|&node| self.is_live(node))
    }

    /// What the gate does.
    #[inline]
    pub fn op(&self, node: Node) -> &Op {
        self.ops.get(node)
    }

    /// Whether the gate is a placeholder.
    #[inline]
    pub fn is_placeholder(&self, node: Node) -> bool {
        self.op(node).kind == Kind::PLACEHOLDER
    }

    /// The gate's one or two wires.
    #[inline]
    pub fn wires(&self, node: Node) -> &[u32] {
        let wires = &self.links[node.index()].wires;
        &wires[..if wires[1] == NO_WIRE { 1 } else { 2 }]
    }

    /// A copy of the gate.
    #[inline]
    pub fn gate(&self, node: Node) -> Gate {
        Gate {
            op: self.op(node).clone(),
            wires: self.links[node.index()].wires,
        }
    }

    /// The gate's label. It is greater than the label of every ancestor; unrelated gates may tie.
    #[inline]
    pub fn label(&self, node: Node) -> u64 {
        self.links[node.index()].label
    }

    /// The next port along the wire, if the gate has such a side and the wire goes on.
    #[inline]
    pub fn next(&self, port: Port) -> Option<Port> {
        self.links[port.node().index()].next[port.side()].some()
    }

    /// The port before this one along the wire, if there is one.
    #[inline]
    pub fn prev(&self, port: Port) -> Option<Port> {
        self.links[port.node().index()].prev[port.side()].some()
    }

    /// [`Graph::next`], passing over placeholders.
    #[inline]
    pub fn next_gate(&self, port: Port) -> Option<Port> {
        std::iter::successors(self.next(port), |&at| self.next(at))
            .find(|at| !self.is_placeholder(at.node()))
    }

    /// The gate at the end of each outgoing edge.
    #[inline]
    pub fn successors(&self, node: Node) -> impl Iterator<Item = Node> + use<> {
        self.links[node.index()]
            .next
            .into_iter()
            .filter_map(Port::some)
            .map(Port::node)
    }

    /// The gate at the start of each incoming edge.
    #[inline]
    pub fn predecessors(&self, node: Node) -> impl Iterator<Item = Node> + use<> {
        self.links[node.index()]
            .prev
            .into_iter()
            .filter_map(Port::some)
            .map(Port::node)
    }

    /// Starts to load the gate into the processor's cache.
    #[inline]
    pub fn prefetch(&self, node: Node) {
        prefetch_index(&self.links, node.index());
        prefetch_index(&self.ops.places, node.index());
    }

    /// Starts to load the gate's neighbours.
    #[inline]
    pub fn prefetch_neighbours(&self, node: Node) {
        let Links { prev, next, .. } = &self.links[node.index()];
        for port in [prev[0], prev[1], next[0], next[1]] {
            // No port at all stands for the last node, which spares a branch that cannot be foreseen.
            prefetch_index(&self.links, port.node().index().min(self.links.len() - 1));
        }
    }

    /// Starts to load all the nodes with these indices.
    #[inline]
    pub fn prefetch_all(&self, nodes: Range<usize>) {
        prefetch_range(&self.links, nodes.clone());
        prefetch_range(&self.ops.places, nodes);
    }

    /// Puts `nodes` in time order.
    pub fn sort(&self, nodes: &mut [Node]) {
        let key = |&node: &Node| u128::from(self.label(node)) << 32 | u128::from(node.0);
        let mut keys: Vec<u128> = nodes.iter().map(key).collect();
        keys.sort_unstable();
        for (node, key) in nodes.iter_mut().zip(keys) {
            *node = Node(key as u32);
        }
    }

    /// Every gate, in time order.
    pub fn order(&self) -> Vec<Node> {
        let mut nodes: Vec<Node> = self.nodes().collect();
        self.sort(&mut nodes);
        nodes
    }

    /// The circuit whose gate `i` is `nodes[i]`, on the graph's own wires.
    pub fn circuit_of(&self, nodes: &[Node]) -> Circuit {
        Circuit {
            wires: self.wire_count,
            gates: nodes.iter().map(|&node| self.gate(node)).collect(),
        }
    }

    /// The whole graph, placeholders included, in the order of [`Graph::order`].
    pub fn to_circuit(&self) -> Circuit {
        self.circuit_of(&self.order())
    }
}
