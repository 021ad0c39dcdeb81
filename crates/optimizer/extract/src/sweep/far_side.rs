//! The far side of a tile: the gates across its long edges.
//!
//! A gate and the gate that undoes it are often neighbours on a wire that idles for most of the
//! circuit. A convex tile that held both would hold everything between, so no movement of the cuts
//! ever brings such an edge inside one.
//!
//! Other long edges lead to scattered gates that are better left to their own tiles. The difference
//! shows in the cut: a mirror image closes about as many edges as it opens.

use std::collections::VecDeque;

use regraft_diff::graph::{Graph, Node};

use super::front::Front;
use super::{Barred, LeaseId};

/// A far side has at least this many gates for each long edge, or it is only a rim,
const MIN_GATES_FOR_EACH_EDGE: usize = 4;
/// and at most this many.
const MAX_GATES_FOR_EACH_EDGE: usize = 100;
/// The search ends once it has added this many more cut edges than the largest far side may.
const MAX_EDGES_ADDED: i32 = 24;
/// The length of the near side is judged from about this many of its gates.
const SAMPLED_GATES: usize = 64;

/// The search for one far side.
pub(super) struct FarSide<'a> {
    pub graph: &'a Graph,
    pub barred: Barred<'a>,
    pub lease: LeaseId,
    /// The most nodes to take.
    pub room: usize,
    /// The most cut edges that each of them may add.
    pub edges_for_each_gate: f64,
}

impl FarSide<'_> {
    /// Leases and returns the far side of the gates `near`, which end on `wires`, if they have one.
    pub fn take(&self, front: &mut Front, near: &[Node], wires: &[u32]) -> Vec<Node> {
        let mut reached = self.across_long_edges(front, near, wires);
        let least = MIN_GATES_FOR_EACH_EDGE * reached.len();
        let most = self.room.min(MAX_GATES_FOR_EACH_EDGE * reached.len());
        let mut tried: Vec<(Node, LeaseId)> = Vec::new();
        let (mut added_edges, mut best) = (0, (0.0, 0));
        let most_edges = MAX_EDGES_ADDED + (self.edges_for_each_gate * most as f64) as i32;
        while tried.len() < most
            && added_edges <= most_edges
            && least <= most
            && let Some(node) = reached.pop_front()
        {
            if !self.is_free(front, node) {
                continue;
            }
            tried.push((node, front.lease(node)));
            front.set_lease(node, self.lease);
            for other in self
                .graph
                .predecessors(node)
                .chain(self.graph.successors(node))
            {
                added_edges += if front.lease(other) == self.lease {
                    -1
                } else {
                    1
                };
                reached.push_back(other);
            }
            let margin = self.edges_for_each_gate * tried.len() as f64 - f64::from(added_edges);
            if tried.len() >= least && margin > best.0 {
                best = (margin, tried.len());
            }
        }
        tried
            .drain(best.1..)
            .for_each(|(node, lease)| front.set_lease(node, lease));
        tried.into_iter().map(|(node, _)| node).collect()
    }

    /// The free gates that follow `near` directly, yet begin later than it ends by over half its length.
    fn across_long_edges(&self, front: &Front, near: &[Node], wires: &[u32]) -> VecDeque<Node> {
        let sample = near.iter().rev().step_by(near.len() / SAMPLED_GATES + 1);
        let mut labels: Vec<u64> = sample.map(|&node| self.graph.label(node)).collect();
        labels.sort_unstable();
        let edges = (wires.iter()).filter_map(|&wire| {
            let next = front.next(wire)?;
            let end = self.graph.prev(next)?.node();
            (front.lease(end) == self.lease).then_some((end, next.node()))
        });
        let ends = edges.clone().map(|(end, _)| self.graph.label(end));
        let Some(last) = ends.chain(labels.last().copied()).max() else {
            return VecDeque::new();
        };
        let horizon = last.saturating_add(last - labels[labels.len() / 2]);
        (edges.map(|(_, beyond)| beyond))
            .filter(|&node| self.graph.label(node) > horizon && self.is_free(front, node))
            .collect()
    }

    fn is_free(&self, front: &Front, node: Node) -> bool {
        !front.is_swept(node) && !self.barred.bars(front.lease(node))
    }
}
