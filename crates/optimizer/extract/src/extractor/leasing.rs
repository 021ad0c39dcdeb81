//! Cuts tiles from the best graph, and keeps their leases.

use regraft_diff::{GateId, Tile};

use super::{Extractor, Wear};
use crate::best::{Best, by_wire};
use crate::pool::GateIx;
use crate::sweep::{Item, LeaseId};

/// The graph is laid out again once as many gates as it has are new, but not within this many laps.
const LAPS_A_LAYOUT: usize = 3;

impl Extractor {
    /// Leases a tile of at most `gates` gates, and on average seven eighths of that: the part
    /// that has gone longest without one. With `gates` at least [`Self::gate_count`] it is the whole circuit.
    ///
    /// A tile is convex, or else has fences that stand for the paths which leave it and come back.
    /// Those fences have no ID of their own, and join a wire after the circuit's last.
    ///
    /// The tile avoids open leases as long as they leave a fifth of the circuit free. Cuts can move
    /// only into free gates, so ask for well under an equal share for each worker.
    pub fn lease(&mut self, gates: usize) -> (LeaseId, Tile) {
        self.cut(gates, false)
    }

    /// The same from the [free gates](Self::free_gates), however few they are. Such tiles can cover the circuit.
    pub fn lease_apart(&mut self, gates: usize) -> (LeaseId, Tile) {
        self.cut(gates, true)
    }

    /// How many gates no open lease holds.
    pub fn free_gates(&self) -> usize {
        self.sweep.free_gates(self.gate_count())
    }

    fn cut(&mut self, gates: usize, keeps_apart: bool) -> (LeaseId, Tile) {
        let is_worn = self.wear.made.min(self.wear.leased / LAPS_A_LAYOUT) > self.best.graph.len();
        if is_worn && gates < self.gate_count() {
            self.lay_out_again();
        }
        let cut = self
            .sweep
            .lease(&self.best.graph, gates, self.gate_count(), keeps_apart);
        self.wear.leased += cut.gates;
        let tile = self.tile(&cut.items);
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

    /// A tile of about `gates` gates from anywhere, under no lease.
    pub fn sample(&mut self, gates: usize) -> Tile {
        let items = self.sweep.sample(&self.best.graph, gates);
        self.tile(&items)
    }

    fn tile(&mut self, items: &[Item]) -> Tile {
        Tile {
            gates: self.best.tile(&self.pool, items, &self.wires),
            depth: (self.depth.as_mut().filter(|it| it.binds()))
                .map(|it| it.of_tile(&self.best.graph, items, &self.wires)),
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

    /// Counts all gates as leased before, as they have been by another extractor.
    pub fn end_first_lap(&mut self) {
        self.sweep.has_lapped = true;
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
        if let Some(depth) = &mut self.depth {
            depth.follow(&self.library, &self.best.graph, &self.wires);
        }
    }
}
