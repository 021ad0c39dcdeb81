//! Depth-first time orders, which follow one thread of a circuit as far as they can, so that gates
//! which act on each other are taken together.

use regraft_circuit::Circuit;
use regraft_diff::graph::{Graph, Node};

use crate::draft::Draft;

/// Visits `ready` and all that follows from it. `awaited` counts each gate's incoming edges.
fn depth_first<I: Iterator<Item = Node>>(
    mut ready: Vec<Node>,
    mut awaited: Vec<u8>,
    successors: impl Fn(Node) -> I,
    mut visit: impl FnMut(Node),
) {
    ready.reverse();
    while let Some(node) = ready.pop() {
        visit(node);
        for next in successors(node) {
            awaited[next.index()] -= 1;
            if awaited[next.index()] == 0 {
                ready.push(next);
            }
        }
    }
}

/// Every gate, last first.
pub fn last_first(graph: &Graph) -> Vec<Node> {
    let (mut awaited, mut ready) = (vec![0; graph.capacity()], Vec::new());
    for node in graph.nodes() {
        awaited[node.index()] = graph.predecessors(node).count() as u8;
        if awaited[node.index()] == 0 {
            ready.push(node);
        }
    }
    let mut order = Vec::with_capacity(graph.len());
    depth_first(
        ready,
        awaited,
        |node| graph.successors(node),
        |node| order.push(node),
    );
    order.reverse();
    order
}

/// A tile's order from one sweep to the next. Most gates stay, and to mend the order around the
/// others reads memory in turn, where a new search would jump about in it.
#[derive(Default)]
pub struct Order {
    /// Last first.
    nodes: Vec<Node>,
    /// How many gates the tile had ever held by then.
    held: usize,
}

impl Order {
    /// Every gate, last first.
    pub fn last_first(&mut self, draft: &Draft) -> Vec<Node> {
        let (graph, held) = (&draft.tile.graph, draft.backlog.gates_held());
        if self.nodes.is_empty() {
            self.nodes = last_first(graph);
        } else if held != self.held {
            let is_old = |&node: &Node| draft.backlog.serial(node) < self.held;
            let old = self.nodes.iter().rev().copied().filter(is_old);
            self.nodes = after_ancestors(graph, old.chain((0..graph.capacity() as u32).map(Node)));
            self.nodes.reverse();
        }
        self.held = held;
        self.nodes.clone()
    }
}

/// The live gates of `nodes` in their order, each once, with any that one waits for just before it.
fn after_ancestors(graph: &Graph, nodes: impl Iterator<Item = Node>) -> Vec<Node> {
    let (mut is_listed, mut stack) = (vec![false; graph.capacity()], Vec::new());
    let mut order = Vec::with_capacity(graph.len());
    for mut node in nodes {
        while !is_listed[node.index()] && graph.is_live(node) {
            match graph.predecessors(node).find(|at| !is_listed[at.index()]) {
                Some(earlier) => stack.push(std::mem::replace(&mut node, earlier)),
                None => {
                    is_listed[node.index()] = true;
                    order.push(node);
                    node = stack.pop().unwrap_or(node);
                }
            }
        }
    }
    order
}

/// A node for each gate, so that neighbours are close in memory. A file lists gates layer by layer,
/// where every step along a wire would miss the cache.
pub fn layout(circuit: &Circuit) -> Vec<Node> {
    const END: Node = Node(u32::MAX);
    let count = circuit.gates.len();
    let (mut next, mut awaited) = (vec![[END; 2]; count], vec![0; count]);
    let mut later = vec![END; circuit.wires as usize];
    for (at, gate) in circuit.gates.iter().enumerate().rev() {
        for (side, &wire) in gate.wires().iter().enumerate() {
            next[at][side] = std::mem::replace(&mut later[wire as usize], Node(at as u32));
            if let Some(edges) = awaited.get_mut(next[at][side].index()) {
                *edges += 1;
            }
        }
    }
    let ready = (0..count as u32)
        .map(Node)
        .filter(|at| awaited[at.index()] == 0)
        .collect();
    let successors = |at: Node| next[at.index()].into_iter().filter(|&next| next != END);
    let (mut nodes, mut placed) = (vec![END; count], 0);
    depth_first(ready, awaited, successors, |at| {
        nodes[at.index()] = Node(placed);
        placed += 1;
    });
    nodes
}
