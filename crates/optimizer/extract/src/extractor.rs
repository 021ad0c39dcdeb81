//! The extractor of one circuit.

mod leasing;
mod offering;
mod retrying;
mod settling;
mod untangling;
mod weighing;

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;

use regraft_circuit::{Circuit, Cost, DenseWires, NonClifford};
use regraft_diff::{DepthBound, DiffId, Selection, SelectionId, Snapshot};
use regraft_rules::Library;

use crate::allowance::Allowance;
use crate::best::{Best, by_wire};
use crate::changes::Changes;
use crate::depth::Depth;
use crate::pool::{Archive, DiffIx, GateIx, Pool, Reader};
use crate::ration::Ration;
use crate::stats::Stats;
use crate::sweep::Sweep;

/// The pool of recent diffs may take this much memory,
const POOL_BYTES: usize = 16 << 20;
/// and this much more for each gate of the circuit.
const POOL_BYTES_FOR_EACH_GATE: usize = 8;

/// What has happened since the graph was last laid out, in gates.
#[derive(Debug, Default)]
struct Wear {
    made: usize,
    leased: usize,
}

/// Keeps the best set of one circuit's saved diffs, and cuts its graph into tiles.
///
/// A new diff is taken at once if it gains more, with its unchosen ancestors, than all that it
/// would evict. Otherwise it is weighed again together with its whole conflict component. Time
/// follows the new diffs and the tiles, and memory the live gates; neither follows the store.
#[derive(Debug)]
pub struct Extractor {
    library: Arc<Library>,
    pool: Pool,
    max_pool_bytes: usize,
    best: Best,
    /// The cost of the gates that are held as fences.
    held: Cost,
    /// How the best graph and the sweep number the wires.
    wires: DenseWires,
    allowance: Allowance,
    depth: Option<Depth>,
    changes: Changes,
    sweep: Sweep,
    wear: Wear,
    /// Diffs whose components are to be solved, oldest first.
    unsettled: VecDeque<DiffIx>,
    is_tangled: bool,
    /// Work on components that is paid for. A large component leaves a debt.
    work_allowed: isize,
    ration: Ration,
    stats: Stats,
}

impl Extractor {
    /// Starts from the graph of the selection `base`, given by its ID and number, or of the bare
    /// root. What that selection holds is never evicted. `seed` decides where tiles are cut.
    pub fn new(
        library: Arc<Library>,
        snapshot: Snapshot,
        base: Option<(SelectionId, u64)>,
        seed: u64,
    ) -> Extractor {
        let Snapshot { circuit, ids } = snapshot;
        let (mut pool, gates) = Pool::new(&ids);
        pool.has_closed_choices = base.is_some();
        drop(ids);
        Self::start(library, pool, &circuit, gates.into_iter(), base, seed)
    }

    /// Starts from the bare root, whose ID is `id`, without making a snapshot of it.
    pub fn of_root(library: Arc<Library>, root: &Circuit, id: DiffId, seed: u64) -> Extractor {
        let (pool, gates) = Pool::of_root(id, root.gates.len());
        Self::start(library, pool, root, gates, None, seed)
    }

    fn start(
        library: Arc<Library>,
        mut pool: Pool,
        circuit: &Circuit,
        gates: impl Iterator<Item = GateIx>,
        base: Option<(SelectionId, u64)>,
        seed: u64,
    ) -> Extractor {
        let wires = DenseWires::of(circuit);
        let circuit = &*wires.narrow(circuit);
        let nodes = by_wire(circuit);
        let best = Best::new(&mut pool, circuit, gates, &nodes);
        let changes = Changes::new(base, library.gate_set().cost_of(circuit));
        Extractor {
            held: changes.cost() - library.gate_set().unheld_cost_of(circuit),
            library,
            pool,
            max_pool_bytes: POOL_BYTES + POOL_BYTES_FOR_EACH_GATE * best.graph.len(),
            sweep: Sweep::new(circuit, &nodes, seed),
            wear: Wear::default(),
            best,
            wires,
            allowance: Allowance::default(),
            depth: None,
            changes,
            unsettled: VecDeque::new(),
            is_tangled: false,
            work_allowed: 0,
            ration: Ration::default(),
            stats: Stats::default(),
        }
    }

    /// Lets diffs add so many non-Clifford rotations: those that the base has fewer than its root.
    pub fn with_spare_rotations(mut self, spare: NonClifford) -> Extractor {
        self.allowance.spare = spare;
        self
    }

    /// Keeps the graph within `bound`, if there is one. A base that is over it gets no deeper.
    pub fn within(mut self, bound: Option<DepthBound>) -> Extractor {
        self.depth = bound.map(|it| Depth::new(it, &self.library, &self.best.graph, &self.wires));
        self
    }

    /// How many non-Clifford rotations diffs may still add. A base that is over the bound makes it negative.
    pub fn spare_rotations(&self) -> NonClifford {
        self.allowance.spare
    }

    /// Sets the memory for recent diffs. Older ones are frozen if chosen, and otherwise forgotten.
    pub fn with_pool_bytes(mut self, bytes: usize) -> Extractor {
        self.max_pool_bytes = bytes;
        self
    }

    /// Has old diffs shelved, and neither frozen nor forgotten. Through [`Self::offer_from`] it then
    /// chooses just as if its pool had no bound. It keeps about 120 bytes for each diff, 4 for each gate
    /// that one makes, and 50 for each gate that an unchosen one consumes.
    pub fn with_shelf(mut self) -> Extractor {
        self.pool.open_shelf();
        self
    }

    /// Shelves no more diffs, so that its memory is bounded again.
    pub fn close_shelf(&mut self) {
        self.pool.close_shelf();
    }

    /// Whether a cycle or the count of rotations may have kept out a diff, which any later one could let in.
    pub fn has_refused(&self) -> bool {
        self.pool.has_forgotten_watchers
            || !self.pool.watchers.is_empty()
            || self.allowance.has_waiting()
    }

    /// Notes that there may be such diffs which it does not hold. Every later diff is then
    /// [doubtful](Stats::doubtful).
    pub fn note_refused_elsewhere(&mut self) {
        self.pool.has_forgotten_watchers = true;
    }

    /// The cost of the best graph, which may be ahead of the last selection.
    pub fn cost(&self) -> Cost {
        self.changes.cost()
    }

    /// That cost without the held gates, as a tile of the whole graph counts it.
    pub fn unheld_cost(&self) -> Cost {
        self.cost() - self.held
    }

    /// The gates in the best graph, without fences and placeholders.
    pub fn gate_count(&self) -> usize {
        self.unheld_cost().gates as usize
    }

    /// What became of the diffs offered so far.
    pub fn stats(&self) -> Stats {
        self.stats
    }

    /// The whole best graph.
    pub fn snapshot(&self) -> Snapshot {
        self.best
            .snapshot(&self.pool, &self.best.graph.order(), &self.wires)
    }

    fn reading(&mut self, archive: Archive, work: impl FnOnce(&mut Self, &mut Reader)) {
        let library = Arc::clone(&self.library);
        let gate_set = library.gate_set();
        work(self, &mut Reader { archive, gate_set });
    }

    /// The change since the last selection, if the best graph has become cheaper. A very large
    /// change comes as several selections, so call this until it returns `None`.
    pub fn select(&mut self) -> Option<Selection> {
        self.solve();
        self.changes.next_selection()
    }

    /// The chosen diffs of an extractor that began on the bare root and has made no selection.
    pub fn chosen(&self) -> HashSet<DiffId> {
        self.changes.chosen()
    }

    /// Makes `selection`, which must lead to the best graph, the next one, whatever its parent.
    pub fn restate(&mut self, selection: Selection) {
        self.changes.restate(selection);
    }

    /// Whether the diff has been offered, or is part of the graph that the extractor began with.
    /// One is forgotten in time, once none of its gates is in the best graph.
    pub fn knows(&self, diff: DiffId) -> bool {
        self.pool.find(diff).is_some()
    }
}
