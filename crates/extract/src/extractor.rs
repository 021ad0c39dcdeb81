//! The extractor of one circuit.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;

use regraft_circuit::{Circuit, Cost, DenseWires, NonClifford};
use regraft_diff::graph::{Node, prefetch_range};
use regraft_diff::{DiffId, GateId, Placed, Selection, SelectionId, Snapshot, Tile};
use regraft_rules::Library;

use crate::allowance::{Allowance, ByKind, by_kind, is_reserve};
use crate::best::{Best, Refusal, by_wire};
use crate::changes::Changes;
use crate::component::Component;
use crate::exchange::{Exchange, MAX_EXCHANGE, Reach};
use crate::pool::{Archive, DiffIx, Entry, Fate, GateIx, Pool, Reader};
use crate::ration::Ration;
use crate::set::Set;
use crate::solve::{Cyclic, Solver};
use crate::stats::Stats;
use crate::sweep::{LeaseId, Sweep};

/// The pool of recent diffs may take this much memory,
const POOL_BYTES: usize = 16 << 20;
/// and this much more for each gate of the circuit.
const POOL_BYTES_FOR_EACH_GATE: usize = 8;
/// A new diff that loses is weighed against at most so many others as it arrives.
const REMOVED_AT_A_LOSS: usize = 64;
/// The work on components, counted in gates and choices looked at, that each gate of a new diff pays for,
const WORK_FOR_EACH_GATE: usize = 8;
/// that each call for a selection pays for,
const WORK_FOR_EACH_SELECTION: usize = 1 << 17;
/// and that can be saved up.
const MAX_WORK_SAVED: usize = 1 << 22;
/// Components are solved, without waiting for a selection, once this many diffs are unsettled.
const MAX_UNSETTLED: usize = 4096;
/// The graph is laid out again once as many gates as it has are new, but not within this many laps.
const LAPS_A_LAYOUT: usize = 3;
const PREFETCH_DIFFS: usize = 16;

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
    changes: Changes,
    sweep: Sweep,
    wear: Wear,
    /// Diffs whose components are to be solved, oldest first.
    unsettled: VecDeque<DiffIx>,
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
            changes,
            unsettled: VecDeque::new(),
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
    /// chooses just as if its pool had no bound. It keeps about 100 bytes for each diff, 4 for each gate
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

    /// Weighs a saved diff. Parents must be offered first; a diff whose parents are unknown, or that
    /// was offered before, changes nothing.
    pub fn offer(&mut self, placed: Placed) {
        self.reading(&mut |_| None, |this, reader| this.take_in(placed, reader));
    }

    fn reading(&mut self, archive: Archive, work: impl FnOnce(&mut Self, &mut Reader)) {
        let library = Arc::clone(&self.library);
        let gate_set = library.gate_set();
        work(self, &mut Reader { archive, gate_set });
    }

    fn take_in(&mut self, placed: Placed, reader: &mut Reader) {
        if self.pool.find(placed.id).is_some() {
            self.stats.duplicates += 1;
            return;
        }
        let admitted = self.pool.admit(&placed, self.library.gate_set());
        let gain = match admitted {
            Some(diff) => self.pool.entry(diff).effect.gain,
            None => placed.rewrite.gain(self.library.gate_set()),
        };
        self.stats.offered += 1;
        self.stats.gain_offered += gain;
        self.stats.gain_redone += gain;
        let Some(diff) = admitted else {
            self.stats.stale += 1;
            return;
        };
        // Even one that gains nothing may break a cycle.
        self.stats.doubtful += u64::from(self.pool.has_forgotten_watchers);
        self.allow_work(WORK_FOR_EACH_GATE * self.pool.entry(diff).size());
        self.weigh(diff, reader);
        self.allowance.note(&self.pool, diff);
        if self.unsettled.len() >= MAX_UNSETTLED {
            self.settle(reader);
        }
        self.pool.shrink_to(self.max_pool_bytes);
    }

    /// [`Extractor::offer`] for each of `diffs` in turn, but quicker: the gates that a few dozen
    /// consume are first loaded together, so that their cache misses overlap.
    pub fn offer_all(&mut self, diffs: Vec<Placed>) {
        self.reading(&mut |_| None, |this, reader| {
            this.take_in_all(diffs, reader)
        });
    }

    /// [`Self::offer_all`] and then [`Self::solve`], reading [shelved](Self::with_shelf) diffs from
    /// `archive` where they bear on a choice.
    pub fn offer_from(&mut self, diffs: Vec<Placed>, archive: Archive) {
        self.reading(archive, |this, reader| {
            this.take_in_all(diffs, reader);
            this.solve_with(reader);
        });
    }

    fn take_in_all(&mut self, diffs: Vec<Placed>, reader: &mut Reader) {
        let (mut diffs, mut gates) = (diffs.into_iter(), Vec::new());
        while diffs.len() > 0 {
            self.prefetch(diffs.as_slice(), &mut gates);
            diffs
                .by_ref()
                .take(PREFETCH_DIFFS)
                .for_each(|placed| self.take_in(placed, reader));
        }
    }

    /// Starts to load what the first few of `diffs` will read, and the next few themselves.
    fn prefetch(&self, diffs: &[Placed], gates: &mut Vec<GateIx>) {
        let (next, later) = diffs.split_at(diffs.len().min(PREFETCH_DIFFS));
        for placed in later.iter().take(PREFETCH_DIFFS) {
            prefetch_range(&placed.diff.consumed, 0..placed.diff.consumed.len());
            prefetch_range(std::slice::from_ref(&*placed.rewrite), 0..1);
        }
        let consumed = next.iter().flat_map(|placed| &placed.diff.consumed);
        self.pool.prefetch(consumed, gates);
        let nodes = gates.iter().filter_map(|&gate| self.pool.node(gate));
        for node in nodes.clone() {
            self.best.prefetch(node);
            self.sweep.front.prefetch(node);
        }
        next.iter()
            .for_each(|placed| self.pool.prefetch_effect(&placed.rewrite));
        nodes.for_each(|node| self.best.graph.prefetch_neighbours(node));
    }

    /// The change since the last selection, if the best graph has become cheaper. A very large
    /// change comes as several selections, so call this until it returns `None`.
    pub fn select(&mut self) -> Option<Selection> {
        self.solve();
        self.changes.next_selection()
    }

    /// Does the weighing that [`Self::select`] would, and leaves the selections for later.
    pub fn solve(&mut self) {
        self.reading(&mut |_| None, Self::solve_with);
    }

    fn solve_with(&mut self, reader: &mut Reader) {
        self.ration.renew();
        while let Some(id) = self.ration.next() {
            if let Some(diff) = self.pool.find(id).filter(|&it| self.pool.is_open(it))
                && self.pool.recall(diff, reader).is_some()
            {
                self.weigh(diff, reader);
                self.pool.shrink_to(self.max_pool_bytes);
            }
        }
        self.allow_work(WORK_FOR_EACH_SELECTION);
        self.settle(reader);
    }

    /// The chosen diffs of an extractor that began on the bare root and has made no selection.
    pub fn chosen(&self) -> HashSet<DiffId> {
        self.changes.chosen()
    }

    /// Makes `selection`, which must lead to the best graph, the next one, whatever its parent.
    pub fn restate(&mut self, selection: Selection) {
        self.changes.restate(selection);
    }

    /// Leases a tile of at most `gates` gates, and on average seven eighths of that: the part
    /// that has gone longest without one. With `gates` at least [`Self::gate_count`] it is the whole circuit.
    ///
    /// A tile is convex, or else has fences that stand for the paths which leave it and come back.
    /// Those fences have no ID of their own, and join a wire after the circuit's last.
    ///
    /// The tile avoids open leases as long as they leave a fifth of the circuit free. Cuts can move
    /// only into free gates, so ask for well under an equal share for each worker.
    pub fn lease(&mut self, gates: usize) -> (LeaseId, Tile) {
        let is_worn = self.wear.made.min(self.wear.leased / LAPS_A_LAYOUT) > self.best.graph.len();
        if is_worn && gates < self.gate_count() {
            self.lay_out_again();
        }
        let cut = self.sweep.lease(&self.best.graph, gates, self.gate_count());
        self.wear.leased += cut.gates;
        let tile = Tile {
            gates: self.best.tile(&self.pool, &cut.items, &self.wires),
        };
        self.stats.tiles += 1;
        self.stats.shared_tiles += u64::from(cut.shared);
        self.stats.tile_gates += cut.gates as u64;
        (cut.lease, tile)
    }

    /// Opens a lease on those of `gates` that are in the best graph, as another extractor cut them.
    /// Also returns how many there are.
    pub fn adopt(&mut self, gates: impl Iterator<Item = GateId>) -> (LeaseId, usize) {
        let node = |GateId { diff, index }| {
            let maker = self.pool.find(diff)?;
            self.pool.node(GateIx { maker, index })
        };
        self.sweep.adopt(gates.filter_map(node))
    }

    /// Whether the diff has been offered, or is part of the graph that the extractor began with.
    /// One is forgotten in time, once none of its gates is in the best graph.
    pub fn knows(&self, diff: DiffId) -> bool {
        self.pool.find(diff).is_some()
    }

    /// A tile of about `gates` gates from anywhere, under no lease.
    pub fn sample(&mut self, gates: usize) -> Tile {
        let items = self.sweep.sample(&self.best.graph, gates);
        Tile {
            gates: self.best.tile(&self.pool, &items, &self.wires),
        }
    }

    /// Whether open leases leave room for a tile of `gates` that overlaps none of them.
    pub fn has_room(&self, gates: usize) -> bool {
        self.sweep.has_room(gates, self.gate_count())
    }

    /// Whether some gates have never been leased, or have been taken back. The next tile is then cut
    /// from those, room or not.
    pub fn is_on_first_lap(&self) -> bool {
        !self.sweep.has_lapped || !self.sweep.unserved.is_empty()
    }

    /// Ends a lease whose work was not done. Its gates are the next tile, unless far fewer are asked for.
    pub fn take_back(&mut self, lease: LeaseId) {
        self.release(lease);
        self.sweep.unserved.push(lease);
    }

    /// Ends a lease. An unknown or ended one is ignored.
    pub fn release(&mut self, lease: LeaseId) {
        self.sweep.release(lease);
    }

    /// New gates sit wherever a place was free, and the front knows their urgency only roughly. This
    /// brings neighbours together in memory again, measures urgency, and gives back the free places.
    fn lay_out_again(&mut self) {
        let order = self.best.graph.order();
        let marks = self.sweep.front.dismantle(&order);
        let (circuit, names) = self.best.dismantle(&order);
        drop(order);
        let nodes = by_wire(&circuit);
        (self.sweep.front).lay_out(&circuit, &nodes, move |place| marks[place]);
        self.best = Best::new(&mut self.pool, &circuit, names.into_iter(), &nodes);
        self.wear = Wear::default();
    }

    fn allow_work(&mut self, work: usize) {
        self.work_allowed = (self.work_allowed + work as isize).min(MAX_WORK_SAVED as isize);
    }

    fn weigh(&mut self, diff: DiffIx, reader: &mut Reader) {
        // A diff that gains nothing is of use only to a child, which will bring it along, or to let
        // a refused diff in.
        let Entry { effect, spent, .. } = self.pool.entry(diff);
        let is_watched = |&gate: &GateIx| !self.pool.watchers.get(gate).is_empty();
        let frees_rotations = self.allowance.has_waiting() && self.pool.saves_rotations(diff);
        if effect.gain <= Cost::ZERO && !frees_rotations && !spent.iter().any(is_watched) {
            return self.pool.claim(diff);
        }
        let reach = Reach {
            added: MAX_EXCHANGE,
            ancestors_gates: self.ration.reach(),
            removed_at_a_loss: REMOVED_AT_A_LOSS,
        };
        let mut gates = 0;
        let exchange = Exchange::to_take(&mut self.pool, diff, reach, &mut gates, reader);
        self.stats.unreached += u64::from(exchange.is_none());
        if let Some(exchange) = exchange.filter(|exchange| exchange.gain > Cost::ZERO) {
            match self.make(&exchange) {
                Ok(()) => return self.unsettle_around(&exchange),
                Err(Refusal::Cycle(cycle)) => {
                    self.set_fate(diff, Fate::Refused);
                    self.pool.watch(diff, &cycle);
                }
                Err(Refusal::Rotations(lacking)) => self.allowance.defer(diff, lacking),
                Err(Refusal::Misfit) => {}
            }
        }
        self.ration.charge(self.pool.id(diff), gates);
        self.pool.claim(diff);
        self.unsettle(diff);
    }

    /// Diffs may gain now that had lost to those which `exchange` evicted, or could not pay for an
    /// ancestor that it brought in, in gates or in rotations.
    fn unsettle_around(&mut self, exchange: &Exchange) {
        exchange
            .removed
            .iter()
            .for_each(|&gone| self.unsettle(gone));
        for &diff in &exchange.added {
            if self.pool.entry(diff).effect.gain < Cost::ZERO || is_reserve(&self.pool, diff) {
                self.unsettle(diff);
            }
        }
    }

    /// Makes an exchange that gains, or changes nothing.
    fn make(&mut self, exchange: &Exchange) -> Result<(), Refusal> {
        let spare = self.allowance.after(&self.pool, exchange);
        if spare.is_overdrawn() {
            return Err(Refusal::Rotations(by_kind(spare).map(|left| left < 0)));
        }
        self.best.open(&mut self.pool, exchange)?;
        self.best.commit();
        self.stats.doubtful += u64::from(self.pool.has_forgotten_watchers);
        if let Some(mut woken) = self.allowance.settle(spare) {
            self.doubt();
            woken.retain(|&diff| self.pool.summary(diff).is_some());
            woken.into_iter().for_each(|diff| self.unsettle(diff));
        }
        self.sweep
            .follow(&self.best.graph, &self.best.turnover, exchange.gain.gates);
        self.wear.made += self.best.turnover.fresh.len();
        self.changes.record(&self.pool, exchange);
        for &diff in &exchange.removed {
            self.set_fate(diff, Fate::Evicted);
            self.pool.claim(diff);
        }
        exchange
            .added
            .iter()
            .for_each(|&diff| self.set_fate(diff, Fate::Chosen));
        if !self.pool.watchers.is_empty() {
            self.wake_watchers();
        }
        Ok(())
    }

    /// The last exchange may have broken cycles that kept other diffs out.
    fn wake_watchers(&mut self) {
        let watchers = |&node: &Node| self.pool.watchers.get(self.best.gate(node));
        let woken: Vec<DiffIx> = self
            .best
            .turnover
            .gone
            .iter()
            .flat_map(watchers)
            .copied()
            .collect();
        woken.into_iter().for_each(|diff| self.unsettle(diff));
    }

    fn set_fate(&mut self, diff: DiffIx, fate: Fate) {
        let entry = self.pool.entry_mut(diff);
        self.stats.shift(
            entry.effect.gain,
            std::mem::replace(&mut entry.fate, fate),
            fate,
        );
        self.allowance.note(&self.pool, diff);
    }

    fn doubt(&mut self) {
        self.stats.doubtful += u64::from(self.pool.has_closed_choices);
    }

    fn unsettle(&mut self, diff: DiffIx) {
        self.doubt();
        if !self.pool.set_unsettled(diff, true) {
            self.unsettled.push_back(diff);
        }
    }

    /// Solves the components of unsettled diffs, newest first, as far as the work is paid for. Under
    /// overload the oldest keep the outcome of having been weighed alone.
    fn settle(&mut self, reader: &mut Reader) {
        while self.work_allowed > 0
            && let Some(diff) = self.unsettled.pop_back()
        {
            // Its component may have lost members since it began to wait.
            self.doubt();
            if self.pool.is_unsettled(diff) && self.pool.recall(diff, reader).is_some() {
                self.work_allowed -= self.solve_around(diff, reader) as isize;
                self.pool.shrink_to(self.max_pool_bytes);
            }
        }
        self.keep_unsettled(MAX_UNSETTLED / 2);
    }

    /// Gives up the diffs and components that still wait. Nothing then changes until the next diff.
    pub fn drop_backlog(&mut self) {
        self.ration.drop_backlog();
        self.keep_unsettled(0);
    }

    fn keep_unsettled(&mut self, newest: usize) {
        let excess = self.unsettled.len().saturating_sub(newest);
        for diff in self.unsettled.drain(..excess) {
            self.pool.set_unsettled(diff, false);
        }
    }

    /// Improves the choice in the component around `seed`. Returns the work that it took.
    fn solve_around(&mut self, seed: DiffIx, reader: &mut Reader) -> usize {
        let (cost, visits) = (self.cost(), self.best.graph.visits());
        let mut work = 1;
        let component = Component::around(&mut self.pool, (seed, &[]), &mut work, reader);
        let starts = component.those(|diff| self.pool.is_unsettled(diff));
        for &diff in component.members.iter().chain([&seed]) {
            self.pool.set_unsettled(diff, false);
        }
        let lacking = self.solve_component(&component, starts, seed, &mut work);
        self.allowance.defer(seed, lacking);
        let wanted = self.allowance.wanted_from(&self.pool, &component.members);
        let contested = std::array::from_fn(|kind| lacking[kind] || wanted[kind]);
        if contested.contains(&true) {
            self.share_rotations(seed, contested, &mut work, reader);
        }
        self.stats.gain_from_components += cost - self.changes.cost();
        work + (self.best.graph.visits() - visits) as usize
    }

    /// Solves the component of `seed` together with those that contend for these kinds of rotation.
    fn share_rotations(
        &mut self,
        seed: DiffIx,
        contested: ByKind<bool>,
        work: &mut usize,
        reader: &mut Reader,
    ) {
        let others = (self.allowance).contenders(contested, &mut self.pool, work, reader);
        let joint = Component::around(&mut self.pool, (seed, &others), work, reader);
        let before = joint.chosen(&self.pool);
        let lacking = self.solve_component(&joint, joint.those(|diff| diff == seed), seed, work);
        // Whatever has given up its rotations now waits for others.
        let way_back = joint.exchange(&self.pool, before);
        for diff in way_back.added.into_iter().chain(way_back.removed) {
            self.allowance.defer(diff, lacking);
        }
        // To free one kind can take some of the other.
        if (0..contested.len()).any(|kind| lacking[kind] && !contested[kind]) {
            self.share_rotations(seed, [true; 2], work, reader);
        }
    }

    /// Adds the choices looked at to `work`. Returns the kinds of rotation that a better one may lack.
    fn solve_component(
        &mut self,
        component: &Component,
        starts: Set,
        seed: DiffIx,
        work: &mut usize,
    ) -> ByKind<bool> {
        let problem = component.problem(&self.pool, |effect| effect.gain);
        let (chosen, spare) = (component.chosen(&self.pool), by_kind(self.allowance.spare));
        let mut solver = Solver::new(&problem, chosen, spare, |wanted| {
            self.choose(component, wanted, seed)
        });
        let is_exact = solver.solve(starts);
        *work += solver.work;
        let lacking = solver.lacking;
        self.stats.solved_exactly += u64::from(is_exact);
        self.stats.searched_locally += u64::from(!is_exact);
        lacking
    }

    /// Makes `wanted` the component's choice. A cycle may run through diffs outside the component,
    /// so `seed` watches it and is solved again, with them.
    fn choose(&mut self, component: &Component, wanted: Set, seed: DiffIx) -> Result<(), Cyclic> {
        self.make(&component.exchange(&self.pool, wanted))
            .map_err(|refusal| match refusal {
                Refusal::Cycle(cycle) => {
                    if self.pool.watch(seed, &cycle) {
                        self.unsettle(seed);
                    }
                    component.cyclic(&cycle)
                }
                Refusal::Rotations(_) | Refusal::Misfit => Cyclic {
                    with: wanted,
                    without: Set::EMPTY,
                },
            })
    }
}
