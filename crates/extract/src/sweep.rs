//! Tiles and their leases.
//!
//! A front sweeps the graph from its inputs to its outputs, lap after lap, and each tile is what
//! lies between two positions of the front. That makes every tile convex, and puts the tiles of a
//! lap in an order that no edge goes against, so their results cannot close a cycle with each
//! other. The next tile is always the part that has waited longest.
//!
//! A tile's cut edges are two for each of its wires. So the front moves on as few wires as it can,
//! and takes on another only when all of those are blocked.

mod front;
mod growth;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use regraft_diff::graph::{Graph, Node};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::best::Turnover;
use front::Front;
use growth::Growth;

/// Tiles are disjoint while open leases cover no more than this share of the gates.
const MAX_LEASED_PERCENT: usize = 80;
/// Each gate asked for pays for passing over this many, which keeps cost in proportion to tiles.
const PASSES_FOR_EACH_GATE: usize = 2;

/// Names one lease of one extractor.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LeaseId(pub u32);

/// A leased part of the graph.
pub(crate) struct Cut {
    pub lease: LeaseId,
    /// In time order.
    pub nodes: Vec<Node>,
    pub gates: usize,
    /// The edges that enter or leave it.
    pub edges: usize,
    pub shared: bool,
}

/// See the [module](self).
#[derive(Debug)]
pub(crate) struct Sweep {
    front: Front,
    /// The gates in each open lease, when it was cut.
    open: FxHashMap<LeaseId, usize>,
    leased_gates: usize,
    /// How many more gates the front may pass over without leasing them.
    passes_left: usize,
    last_lease: LeaseId,
    rng: SmallRng,
}

impl Sweep {
    pub fn new(graph: &Graph, seed: u64) -> Sweep {
        Sweep {
            front: Front::new(graph),
            open: FxHashMap::default(),
            leased_gates: 0,
            passes_left: 0,
            last_lease: LeaseId::default(),
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    /// Takes note of an exchange that was just committed.
    pub fn follow(&mut self, graph: &Graph, turnover: &Turnover) {
        self.front.follow(graph, turnover);
    }

    /// Leases up to `wanted` of the graph's `total` gates. Fences and placeholders do not count.
    pub fn lease(&mut self, graph: &Graph, wanted: usize, total: usize) -> Cut {
        // Lease zero marks gates that were never leased.
        self.last_lease = LeaseId(self.last_lease.0.wrapping_add(1).max(1));
        let (lease, wanted) = (self.last_lease, wanted.max(1));
        let covered = self.leased_gates + wanted.min(total);
        let crowded = !self.open.is_empty() && covered * 100 > total * MAX_LEASED_PERCENT;
        self.passes_left = (self.passes_left + PASSES_FOR_EACH_GATE * wanted.min(total)).min(total);
        let (nodes, shared) = if wanted >= total {
            (graph.order(), crowded)
        } else {
            self.cut(graph, wanted, total, crowded)
        };
        nodes
            .iter()
            .for_each(|&node| self.front.set_lease(node, lease));
        let gates = gates_among(graph, &nodes);
        self.leased_gates += gates;
        self.open.insert(lease, gates);
        let neighbours = nodes
            .iter()
            .flat_map(|&node| graph.predecessors(node).chain(graph.successors(node)));
        let edges = neighbours
            .filter(|&node| self.front.lease(node) != lease)
            .count();
        Cut {
            lease,
            nodes,
            gates,
            edges,
            shared,
        }
    }

    pub fn release(&mut self, lease: LeaseId) {
        self.leased_gates -= self.open.remove(&lease).unwrap_or(0);
    }

    /// The next tile, and whether it is shared. Leased gates, and the scraps left between them, are
    /// passed over for as long as that is paid for.
    fn cut(
        &mut self,
        graph: &Graph,
        wanted: usize,
        total: usize,
        crowded: bool,
    ) -> (Vec<Node>, bool) {
        loop {
            if self.front.gates_ahead() == 0 {
                self.front.start_lap(graph, total, &mut self.rng);
            }
            let (shared, ahead) = (crowded || self.passes_left == 0, self.front.gates_ahead());
            let nodes = self.grow(graph, wanted, shared);
            let gates = gates_among(graph, &nodes);
            let is_new = |&node: &Node| self.front.lease(node) == LeaseId::default();
            let taken = gates * 4 >= wanted || gates > 0 && (shared || nodes.iter().any(is_new));
            let passed = ahead - self.front.gates_ahead() - if taken { gates } else { 0 };
            assert!(
                passed > 0 || !nodes.is_empty(),
                "the front moves while gates are ahead"
            );
            self.passes_left = self.passes_left.saturating_sub(passed);
            if taken {
                return (nodes, shared);
            }
        }
    }

    /// Sizes vary at random, which moves the cuts from lap to lap. No lap ends on a sliver.
    fn grow(&mut self, graph: &Graph, wanted: usize, shared: bool) -> Vec<Node> {
        let (ahead, least) = (self.front.gates_ahead(), wanted - wanted / 2);
        let size = if ahead <= wanted {
            usize::MAX
        } else {
            self.rng
                .random_range(least.min(ahead / 3 + 1)..=wanted.min(ahead - ahead / 3))
        };
        let is_barred = |lease| !shared && self.open.contains_key(&lease);
        Growth::new(graph, &mut self.front, is_barred).run(size)
    }
}

fn gates_among(graph: &Graph, nodes: &[Node]) -> usize {
    nodes
        .iter()
        .filter(|&&node| graph.op(node).kind.is_gate())
        .count()
}
