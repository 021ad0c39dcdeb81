//! Keeps every selection within the root's bound on depth, and tells each tile what is left of that.
//!
//! A stage may make a circuit much deeper on its way to a shallower one. So workers hear of the bound only
//! while some diff is refused for it, and refused diffs are also tried together. See `journal/depth.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use regraft_circuit::DenseWires;
use regraft_diff::graph::{Graph, Port};
use regraft_diff::{DepthBound, Margin, Timing};
use regraft_rules::Library;
use rustc_hash::FxHashMap;

use crate::exchange::MAX_TOGETHER;
use crate::pool::{DiffIx, Pool};
use crate::sweep::Item;

/// The most refused diffs that are remembered. The oldest gives way.
const MAX_WAITING: usize = MAX_TOGETHER;
/// The visits to gates that a selection pays for while diffs wait.
const VISITS_A_SELECTION: usize = 1 << 16;
/// How often margins are made exact while tiles go once round the graph.
const MEASUREMENTS_A_LAP: usize = 2;

#[derive(Debug)]
pub(crate) struct Depth {
    pub bound: DepthBound,
    pub timing: Timing,
    /// The refused diffs by their arrival, and whether any is new since they were last tried together.
    waiting: BTreeMap<u64, DiffIx>,
    has_news: bool,
    /// Whether they are left alone until the next diff. They still [bind](Self::binds).
    is_resting: bool,
    /// The gates that have been leased since margins were last made exact for a tile.
    leased: usize,
}

impl Depth {
    pub fn new(
        bound: DepthBound,
        library: &Arc<Library>,
        graph: &Graph,
        wires: &DenseWires,
    ) -> Self {
        Self {
            timing: Timing::new(&bound, library, graph, (&[], wires)),
            bound,
            waiting: BTreeMap::new(),
            has_news: false,
            is_resting: false,
            leased: 0,
        }
    }

    /// Goes on with the same gates at other nodes.
    pub fn follow(&mut self, library: &Arc<Library>, graph: &Graph, wires: &DenseWires) {
        self.timing = Timing::new(&self.bound, library, graph, (&[], wires));
    }

    /// Remembers a diff that was refused.
    pub fn defer(&mut self, pool: &Pool, diff: DiffIx) {
        self.has_news |= self
            .waiting
            .insert(pool.entry(diff).arrival, diff)
            .is_none();
        if self.waiting.len() > MAX_WAITING {
            self.waiting.pop_first();
        }
    }

    /// Tries no refused diff again until it is [woken](Self::wake).
    pub fn rest(&mut self) {
        self.is_resting = true;
    }

    pub fn wake(&mut self) {
        self.is_resting = false;
    }

    /// The refused diffs that have neither been chosen since nor lost a gate to a rival, newest first.
    fn still_waiting(&mut self, pool: &Pool) -> Vec<DiffIx> {
        self.waiting.retain(|&arrival, &mut diff| {
            let entry = pool.get(diff).filter(|it| it.arrival == arrival);
            entry.is_some_and(|it| it.spent.iter().all(|&gate| pool.spender(gate).is_none()))
        });
        self.waiting.values().rev().copied().collect()
    }

    /// Those, if any is new.
    pub fn due_together(&mut self, pool: &Pool) -> Option<Vec<DiffIx>> {
        (!self.is_resting && std::mem::take(&mut self.has_news)).then(|| self.still_waiting(pool))
    }

    /// Those, if the graph has changed and there is time to weigh them again.
    pub fn due_alone(&mut self, pool: &Pool, graph: &Graph) -> Option<Vec<DiffIx>> {
        let waiting = self.still_waiting(pool);
        (!self.is_resting && !waiting.is_empty() && self.timing.refresh(graph, VISITS_A_SELECTION))
            .then_some(waiting)
    }

    /// Whether workers must heed the bound.
    pub fn binds(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// The bound of the tile that has these `items`.
    pub fn of_tile(&mut self, graph: &Graph, items: &[Item], wires: &DenseWires) -> DepthBound {
        self.leased += items.len();
        if MEASUREMENTS_A_LAP * self.leased > graph.len() && items.len() < graph.len() {
            self.timing.refresh(graph, graph.len());
            self.leased = 0;
        }
        let mut bound = DepthBound::new(self.timing.limit().into());
        let places = || (0..items.len() as u32).zip(items.iter().copied());
        let mut sweep = |items: &mut dyn Iterator<Item = _>, end: fn(&mut Margin) -> &mut u32| {
            // By wire, the fence that was last met on it, unless a gate was.
            let mut met = FxHashMap::default();
            for (place, item) in items {
                let node = match item {
                    Item::Gate(node) => node,
                    Item::Exit(wire) | Item::Entry(wire) => {
                        bound.fences.entry(place).or_default();
                        met.insert(wire, Some(place));
                        continue;
                    }
                };
                for (side, &wire) in graph.wires(node).iter().enumerate() {
                    let margin = match met.insert(wire, None) {
                        None => bound.wires.entry(wires.original(wire)),
                        Some(Some(fence)) => bound.fences.entry(fence),
                        Some(None) => continue,
                    };
                    *end(margin.or_default()) =
                        *end(&mut self.timing.margin(graph, Port::new(node, side)));
                }
            }
        };
        sweep(&mut places(), |it| &mut it.before);
        sweep(&mut places().rev(), |it| &mut it.after);
        bound
    }
}
