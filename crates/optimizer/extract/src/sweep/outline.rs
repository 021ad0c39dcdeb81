//! Writing a set of gates that need not be convex as a circuit of its own.
//!
//! Where a path may leave the tile and come back, a fence stands on the edge out and another on the
//! edge in, and an extra wire, the clock, joins all such fences in the order of the labels beyond
//! them. Any path outside follows that order. So gates are neighbours in the tile only if they are in
//! the circuit, and a change that leaves the tile acyclic leaves the circuit so.

use regraft_diff::graph::{Graph, Node, Port};

/// One gate of a tile.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Item {
    /// A fence between the clock and a wire that leaves the tile.
    Exit(u32),
    /// A fence between the clock and a wire that enters it.
    Entry(u32),
    Gate(Node),
}

impl Item {
    /// The gate of the circuit, unless this is a fence of the outline.
    pub fn node(self) -> Option<Node> {
        match self {
            Item::Gate(node) => Some(node),
            _ => None,
        }
    }
}

/// A tile's gates and fences in time order.
///
/// `nodes` must be in time order unless one follows a gate that `may_descend` from the tile.
pub(super) fn outline(
    graph: &Graph,
    nodes: &[Node],
    is_inside: impl Fn(Node) -> bool,
    may_descend: impl Fn(Node) -> bool,
) -> Vec<Item> {
    let (mut exits, mut fences) = (Vec::new(), Vec::new());
    let outsider = |port: Option<Port>| port.map(Port::node).filter(|&node| !is_inside(node));
    for &node in nodes {
        for (side, &wire) in graph.wires(node).iter().enumerate() {
            let port = Port::new(node, side);
            exits.extend(
                outsider(graph.next(port)).map(|next| (graph.label(next), Item::Exit(wire))),
            );
            if let Some(prev) = outsider(graph.prev(port)) {
                fences.extend(may_descend(prev).then(|| (graph.label(prev), Item::Entry(wire))));
            }
        }
    }
    let Some(&(last_entry, _)) = fences.iter().max() else {
        return nodes.iter().copied().map(Item::Gate).collect();
    };
    let mut timed = fences;
    timed.extend(exits.into_iter().filter(|&(label, _)| label <= last_entry));
    timed.extend(
        nodes
            .iter()
            .map(|&node| (graph.label(node), Item::Gate(node))),
    );
    timed.sort_unstable();
    timed.into_iter().map(|(_, item)| item).collect()
}
