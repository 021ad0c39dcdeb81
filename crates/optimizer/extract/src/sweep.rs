//! Tiles and their leases.
//!
//! A front sweeps the graph from its inputs to its outputs, lap after lap, and a tile is what lies
//! between two positions of the front. Such tiles are convex and no edge goes against their order,
//! so their results cannot close a cycle with each other; and the next is always the part that has
//! waited longest. A tile's cut edges are two for each of its wires, so the front moves on as few
//! wires as it can.
//!
//! Two things depart from that: a tile leaves out gates that another holds, and it takes in the
//! far side of its long edges. Its outline then has fences for the paths outside.

mod far_side;
mod front;
mod growth;
mod outline;
mod sample;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use regraft_circuit::Circuit;
use regraft_diff::graph::{Graph, Node};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::best::Turnover;
pub(crate) use front::Front;
use growth::{Grown, Growth};
pub(crate) use outline::Item;
use outline::outline;

/// Tiles are disjoint while open leases cover no more than this share of the gates.
const MAX_LEASED_PERCENT: usize = 80;
/// Each gate asked for pays for passing over this many, which keeps cost in proportion to tiles.
const PASSES_FOR_EACH_GATE: usize = 6;

/// Names one lease of one extractor.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LeaseId(pub u32);

impl LeaseId {
    /// Marks gates that no lease has held.
    const NEVER: LeaseId = LeaseId(0);
}

/// A leased part of the graph.
pub(crate) struct Cut {
    pub lease: LeaseId,
    /// In time order.
    pub items: Vec<Item>,
    pub gates: usize,
    pub shared: bool,
}

/// The leases whose gates a new tile leaves out.
#[derive(Clone, Copy)]
struct Barred<'a> {
    /// The open ones, unless room has run out.
    open: Option<&'a FxHashMap<LeaseId, usize>>,
    /// And those after this one: their gates have had their turn in this lap, as a far side.
    last_of_last_lap: LeaseId,
}

impl Barred<'_> {
    fn bars(self, lease: LeaseId) -> bool {
        lease > self.last_of_last_lap || self.open.is_some_and(|open| open.contains_key(&lease))
    }
}

/// See the [module](self).
#[derive(Debug)]
pub(crate) struct Sweep {
    pub front: Front,
    /// The gates in each open lease.
    open: FxHashMap<LeaseId, usize>,
    leased_gates: usize,
    /// How many more gates the front may pass over without leasing them. It can be a debt.
    passes_left: isize,
    last_lease: LeaseId,
    last_of_last_lap: LeaseId,
    /// Whether every gate has been leased once.
    pub has_lapped: bool,
    /// Ended leases whose tiles are to be leased again before the front moves on.
    pub unserved: Vec<LeaseId>,
    rng: SmallRng,
}

impl Sweep {
    pub fn new(circuit: &Circuit, nodes: &[Node], seed: u64) -> Sweep {
        Sweep {
            front: Front::new(circuit, nodes),
            open: FxHashMap::default(),
            leased_gates: 0,
            passes_left: 0,
            last_lease: LeaseId::NEVER,
            last_of_last_lap: LeaseId::NEVER,
            has_lapped: false,
            unserved: Vec::new(),
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    /// Takes note of an exchange that was just committed, and that removed `gates_removed` on balance.
    pub fn follow(&mut self, graph: &Graph, turnover: &Turnover, gates_removed: i64) {
        let lease = self.front.follow(graph, turnover);
        if let Some(gates) = self.open.get_mut(&lease) {
            let left = gates.saturating_add_signed(-gates_removed as isize);
            self.leased_gates = self.leased_gates + left - std::mem::replace(gates, left);
        }
    }

    /// Whether open leases leave room for `wanted` more of the graph's `total` gates.
    pub fn has_room(&self, wanted: usize, total: usize) -> bool {
        self.open.is_empty()
            || (self.leased_gates + wanted.min(total)) * 100 <= total * MAX_LEASED_PERCENT
    }

    /// How many of the graph's `total` gates no open lease holds.
    pub fn free_gates(&self, total: usize) -> usize {
        total.saturating_sub(self.leased_gates)
    }

    /// Leases up to `wanted` of the graph's `total` gates. Fences and placeholders do not count. A tile that
    /// `keeps_apart` avoids open leases even if they leave no room.
    pub fn lease(&mut self, graph: &Graph, wanted: usize, total: usize, keeps_apart: bool) -> Cut {
        let wanted = wanted.max(1).min(total);
        // In the first lap, all that lies ahead is free.
        let is_behind_leases = self.has_lapped && !keeps_apart;
        let crowded = !self.has_room(wanted, total) && (is_behind_leases || wanted == total);
        self.passes_left =
            (self.passes_left + (PASSES_FOR_EACH_GATE * wanted) as isize).min(total as isize);
        let unserved = self.unserved.pop();
        let cut = if wanted == total {
            self.unserved.clear();
            let items = graph.order().into_iter().map(Item::Gate).collect();
            Cut {
                lease: self.next_lease(),
                items,
                gates: total,
                shared: crowded,
            }
        } else {
            (unserved.and_then(|lease| self.cut_again(graph, lease, 2 * wanted)))
                .unwrap_or_else(|| self.cut(graph, wanted, total, crowded))
        };
        self.has_lapped |= wanted == total || self.front.gates_ahead() == 0;
        self.leased_gates += cut.gates;
        self.open.insert(cut.lease, cut.gates);
        cut
    }

    /// Opens a lease on `nodes`, and counts its gates.
    pub fn adopt(&mut self, nodes: impl Iterator<Item = Node>) -> (LeaseId, usize) {
        let (lease, mut gates) = (self.next_lease(), 0);
        for node in nodes {
            self.front.set_lease(node, lease);
            gates += usize::from(self.front.is_gate(node));
        }
        self.passes_left += gates as isize;
        self.leased_gates += gates;
        self.open.insert(lease, gates);
        (lease, gates)
    }

    /// About `gates` gates from anywhere, whoever holds them.
    pub fn sample(&mut self, graph: &Graph, gates: usize) -> Vec<Item> {
        sample::sample(graph, gates, &mut self.rng)
    }

    pub fn release(&mut self, lease: LeaseId) {
        self.leased_gates -= self.open.remove(&lease).unwrap_or(0);
    }

    fn next_lease(&mut self) -> LeaseId {
        self.last_lease.0 += 1;
        self.last_lease
    }

    /// The next tile. Leased gates, and a scrap at the end of a lap, are passed over for as long as
    /// that is paid for; after that the tile is shared.
    fn cut(&mut self, graph: &Graph, wanted: usize, total: usize, crowded: bool) -> Cut {
        loop {
            if self.front.gates_ahead() == 0 {
                self.has_lapped |= self.last_lease != LeaseId::NEVER;
                self.front.start_lap(total, &mut self.rng);
                self.last_of_last_lap = self.last_lease;
            }
            let (shared, lease) = (crowded || self.passes_left <= 0, self.next_lease());
            let barred = Barred {
                open: (!shared).then_some(&self.open),
                last_of_last_lap: self.last_of_last_lap,
            };
            let size = tile_size(&mut self.rng, wanted, self.front.gates_ahead());
            let grown = Growth::new(graph, &mut self.front, barred, lease).run(size);
            self.passes_left -= grown.passed_over as isize;
            if grown.gates > 0 && (grown.is_new || shared || grown.gates * 4 >= wanted) {
                return self.describe(graph, lease, grown, shared);
            }
            self.passes_left -= grown.gates as isize;
        }
    }

    /// The gates that `lease` was the last to hold, if there are some and no more than `most`.
    fn cut_again(&self, graph: &Graph, lease: LeaseId, most: usize) -> Option<Cut> {
        let is_inside = |node| self.front.lease(node) == lease;
        let (mut nodes, mut descendants) = (Vec::new(), FxHashSet::default());
        for node in graph.order() {
            let follows = |prev| is_inside(prev) || descendants.contains(&prev);
            if is_inside(node) {
                nodes.push(node);
            } else if graph.predecessors(node).any(follows) {
                descendants.insert(node);
            }
        }
        let gates = nodes.iter().filter(|&&it| self.front.is_gate(it)).count();
        (1..=most).contains(&gates).then(|| Cut {
            lease,
            items: outline(graph, &nodes, is_inside, |it| descendants.contains(&it)),
            gates,
            shared: false,
        })
    }

    fn describe(&self, graph: &Graph, lease: LeaseId, mut grown: Grown, shared: bool) -> Cut {
        if grown.has_far_side {
            graph.sort(&mut grown.nodes);
        }
        let is_inside = |node| self.front.lease(node) == lease;
        let may_descend = |node| !self.front.is_swept(node) || grown.holes.contains(&node);
        let items = if grown.has_far_side || !grown.holes.is_empty() {
            outline(graph, &grown.nodes, is_inside, may_descend)
        } else {
            grown.nodes.iter().copied().map(Item::Gate).collect()
        };
        Cut {
            lease,
            items,
            gates: grown.gates,
            shared,
        }
    }
}

/// Sizes vary at random, which moves the cuts from lap to lap, and no lap ends on a sliver.
fn tile_size(rng: &mut SmallRng, wanted: usize, ahead: usize) -> usize {
    if ahead <= wanted {
        return wanted;
    }
    let most = wanted.min(ahead - ahead / 3);
    rng.random_range(most - most / 4..=most)
}
