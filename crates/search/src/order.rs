//! Depth-first time orders, which follow one thread of a circuit as far as they can, so that gates
//! which act on each other are taken together.

use regraft_circuit::Circuit;
use regraft_diff::graph::{Graph, Node};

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
pub(crate) fn last_first(graph: &Graph) -> Vec<Node> {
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

/// A node for each gate, so that neighbours are close in memory. A file lists gates layer by layer,
/// where every step along a wire would miss the cache.
pub(crate) fn layout(circuit: &Circuit) -> Vec<Node> {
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
