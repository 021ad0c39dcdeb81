//! The far side of a tile: the gates across its long edges.
//!
//! A gate and the gate that undoes it are often neighbours on a wire that idles for most of the
//! circuit. A convex tile that held both would hold everything between, so no movement of the cuts
//! ever brings such an edge inside one.

use std::collections::VecDeque;

use regraft_diff::graph::{Graph, Node};

use super::front::Front;
use super::{Barred, LeaseId};

/// The gates ahead of the front that are joined to `near` by a long edge: one that ends later than
/// `near` does by more than half its length.
pub(super) fn across_long_edges(
    graph: &Graph,
    front: &Front,
    barred: Barred,
    near: &[Node],
) -> Vec<Node> {
    let mut labels: Vec<u64> = near.iter().map(|&node| graph.label(node)).collect();
    let Some(&last) = labels.iter().max() else {
        return Vec::new();
    };
    let (_, &mut middle, _) = labels.select_nth_unstable(near.len() / 2);
    let horizon = last.saturating_add((last - middle) * super::knob("HORIZON", 1) as u64);
    let beyond = near.iter().flat_map(|&node| graph.successors(node));
    beyond
        .filter(|&node| graph.label(node) > horizon && is_free(front, barred, node))
        .collect()
}

fn is_free(front: &Front, barred: Barred, node: Node) -> bool {
    !front.is_swept(node) && !barred.bars(front.lease(node))
}

/// Leases up to `size` free nodes ahead of the front, nearest to `starts` first.
pub(super) fn grow(
    graph: &Graph,
    front: &mut Front,
    barred: Barred,
    lease: LeaseId,
    starts: Vec<Node>,
    size: usize,
) -> Vec<Node> {
    let (mut reached, mut nodes) = (VecDeque::from(starts), Vec::new());
    while nodes.len() < size
        && let Some(node) = reached.pop_front()
    {
        if front.lease(node) != lease && is_free(front, barred, node) {
            front.set_lease(node, lease);
            nodes.push(node);
            reached.extend(graph.predecessors(node).chain(graph.successors(node)));
        }
    }
    nodes
}
