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
    /// Leases and returns the far side of the gates `near`, if they have one.
    pub fn take(&self, front: &mut Front, near: &[Node]) -> Vec<Node> {
        let mut reached = self.across_long_edges(front, near);
        let least = MIN_GATES_FOR_EACH_EDGE * reached.len();
        let most = self.room.min(MAX_GATES_FOR_EACH_EDGE * reached.len());
        let mut tried: Vec<(Node, LeaseId)> = Vec::new();
        let (mut added_edges, mut best) = (0, (0.0, 0));
        while tried.len() < most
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
    fn across_long_edges(&self, front: &Front, near: &[Node]) -> VecDeque<Node> {
        let mut labels: Vec<u64> = near.iter().map(|&node| self.graph.label(node)).collect();
        let Some(&last) = labels.iter().max() else {
            return VecDeque::new();
        };
        let (_, &mut middle, _) = labels.select_nth_unstable(near.len() / 2);
        let horizon = last.saturating_add(last - middle);
        let beyond = near.iter().flat_map(|&node| self.graph.successors(node));
        beyond
            .filter(|&node| self.graph.label(node) > horizon && self.is_free(front, node))
            .collect()
    }

    fn is_free(&self, front: &Front, node: Node) -> bool {
        !front.is_swept(node) && !self.barred.bars(front.lease(node))
    }
}
