//! The open leases of one extractor, and when a worker should keep the tile that it has.
//!
//! A worker saves through any replica, and the steward's own may lag behind. So a tile is free only
//! once its last diff has reached the extractor. Leased any sooner, its work would be done twice.

use std::collections::BTreeMap;

use regraft_diff::{DiffId, Tile};
use regraft_extract::{Extractor, LeaseId};

use super::arrivals::Arrivals;
use super::terms::{MS_PER_WORKER, Terms};
use crate::protocol::{LeaseAsk, LeaseName, Progress};

/// A lease lapses when it is overdue by half its length and this much.
pub(crate) const GRACE_MS: u64 = 4_000;
/// How long a worker's last diffs have to be saved, and then to reach the extractor.
const HANDOVER_MS: u64 = 20_000;
/// A crowd waits for a first pass, so only this many that are lost are handed out again.
const MAX_TAKEN_BACK: usize = 16;

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Held,
    /// Its worker has gone on to another tile here, or has been told to give it back.
    Superseded,
    /// Its worker has given it back.
    Returned,
}

pub(super) struct Lease {
    worker: u64,
    tile: LeaseId,
    pub gates: usize,
    pub whole: bool,
    is_first_pass: bool,
    /// The time that has been granted and not yet reported.
    pub owed_ms: u64,
    lapses_ms: u64,
    stage: Stage,
    /// The last diff that was reported, until the extractor has it or the time given has passed.
    awaited: Option<(DiffId, u64)>,
}

impl Lease {
    /// Whether the tile was cut for a first pass, an opening or a far smaller crowd.
    fn is_outsize(&self, terms: Terms, extractor: &Extractor) -> bool {
        self.gates > 2 * terms.tile_gates && terms.tile_gates < extractor.gate_count()
    }

    fn supersede(&mut self, now_ms: u64) {
        (self.stage, self.lapses_ms) = (Stage::Superseded, now_ms + HANDOVER_MS);
    }
}

/// Who wants tiles.
#[derive(Clone, Copy)]
pub(super) struct Demand {
    /// How many workers do, or are expected to, with the one that is asking.
    pub workers: usize,
    /// How many of the others have none.
    unserved: usize,
    /// Whether diffs are waiting for the store. Tiles that overlapped now would be searched long
    /// before either holder heard of the other's wins.
    is_flooded: bool,
}

#[derive(Default)]
pub(super) struct Leases {
    open: BTreeMap<LeaseName, Lease>,
    /// The workers that found no room, and until when they are counted on to come back.
    turned_away: BTreeMap<u64, u64>,
    taken_back: usize,
}

impl Leases {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    /// How many workers hold a lease, besides the holder of `but`.
    pub fn workers(&self, but: Option<LeaseName>) -> usize {
        let held = self
            .open
            .iter()
            .filter(|(_, lease)| lease.stage == Stage::Held);
        held.filter(|&(&name, _)| Some(name) != but).count()
    }

    /// The demand, if there are at least `expected` workers.
    pub fn demand(
        &mut self,
        ask: &LeaseAsk,
        expected: usize,
        is_flooded: bool,
        now_ms: u64,
    ) -> Demand {
        self.turned_away
            .retain(|&worker, until_ms| worker != ask.worker && *until_ms > now_ms);
        let served = self.workers(ask.held.map(|(name, _)| name)) + 1;
        let workers = expected.max(served + self.turned_away.len());
        Demand {
            workers,
            unserved: workers - served,
            is_flooded,
        }
    }

    /// Whether a worker that holds nothing must wait, because the others' tiles were cut for an
    /// opening or a smaller crowd. Their next ones will leave it room.
    pub fn turn_away(
        &mut self,
        ask: &LeaseAsk,
        (terms, demand): (Terms, Demand),
        extractor: &Extractor,
        now_ms: u64,
    ) -> bool {
        let holds = ask
            .held
            .is_some_and(|(name, _)| self.open.contains_key(&name));
        let is_exclusive = terms.is_opening || self.keeps_apart(terms, demand, extractor);
        let has_room = terms.is_first_pass || extractor.has_room(terms.tile_gates);
        let refused = !holds && is_exclusive && !self.is_empty() && !has_room;
        if refused {
            self.turned_away
                .insert(ask.worker, now_ms + 2 * terms.extension_ms + GRACE_MS);
        }
        refused
    }

    /// Whether tiles must not overlap. They may once the store keeps up, if there are too few gates
    /// for one more worker to have a tile of its own.
    fn keeps_apart(&self, terms: Terms, demand: Demand, extractor: &Extractor) -> bool {
        let gates = extractor.gate_count();
        (demand.is_flooded && terms.tile_gates < gates)
            || self
                .open
                .values()
                .any(|lease| lease.is_outsize(terms, extractor))
            || (self.workers(None) + 1) * terms.tile_gates * 5 <= gates * 4
    }

    /// How many tiles are waiting for their last diffs.
    pub fn handovers(&self) -> usize {
        self.open.len() - self.workers(None)
    }

    pub fn owed_ms(&self) -> u64 {
        self.open.values().map(|lease| lease.owed_ms).sum()
    }

    /// Keeps the leases of a worker that is waiting to publish, until it is due to ask again.
    pub fn hold(&mut self, worker: u64, now_ms: u64) {
        let until_ms = now_ms + 2 * MS_PER_WORKER * self.open.len() as u64 + GRACE_MS;
        for lease in self.open.values_mut().filter(|it| it.worker == worker) {
            lease.lapses_ms = lease.lapses_ms.max(until_ms);
        }
    }

    /// Keeps a lease whose worker has been heard from, and returns it if it is open.
    pub fn keep(&mut self, name: LeaseName, now_ms: u64) -> Option<&mut Lease> {
        let lease = self.open.get_mut(&name)?;
        lease.lapses_ms = lease.lapses_ms.max(now_ms + GRACE_MS);
        Some(lease)
    }

    /// Takes a worker's report, and returns its lease if that is open.
    pub fn report(&mut self, progress: &Progress, now_ms: u64) -> Option<&Lease> {
        let lease = self.keep(progress.lease, now_ms)?;
        lease.owed_ms = lease
            .owed_ms
            .saturating_sub((progress.work.search_s * 1e3) as u64);
        if let Some(&last) = progress.work.samples.last() {
            lease.awaited = Some((last, now_ms + HANDOVER_MS));
        }
        if progress.released {
            (lease.stage, lease.owed_ms) = (Stage::Returned, 0);
        }
        Some(lease)
    }

    /// Frees the tiles whose diffs are all in, and those whose workers have fallen silent.
    pub fn settle(&mut self, arrivals: &Arrivals, now_ms: u64, extractor: &mut Extractor) {
        let is_over = |_: &LeaseName, lease: &mut Lease| {
            lease
                .awaited
                .take_if(|(diff, until_ms)| *until_ms < now_ms || arrivals.contains(*diff));
            lease.awaited.is_none() && (lease.stage == Stage::Returned || lease.lapses_ms < now_ms)
        };
        for (_, lease) in self.open.extract_if(.., is_over) {
            // Its worker has died, or never got the tile. Small tiles would spoil that first pass.
            let is_lost = lease.is_first_pass && lease.stage == Stage::Held;
            if is_lost && self.taken_back < MAX_TAKEN_BACK {
                self.taken_back += 1;
                extractor.take_back(lease.tile);
            } else {
                extractor.release(lease.tile);
            }
        }
    }

    /// Extends the lease that the worker holds, or opens the lease `fresh` and returns its tile.
    pub fn grant(
        &mut self,
        fresh: LeaseName,
        ask: &LeaseAsk,
        (terms, demand): (Terms, Demand),
        extractor: &mut Extractor,
        now_ms: u64,
    ) -> (LeaseName, &Lease, Option<Tile>) {
        let (name, mut lease, tile) = match self.renew(ask, (terms, demand), extractor, now_ms) {
            Some((name, lease)) => (name, lease, None),
            None => {
                let whole = terms.tile_gates >= extractor.gate_count();
                let (id, tile) = extractor.lease(terms.tile_gates);
                let (gates, owed_ms) = (tile.gates.ids.len(), terms.lease_ms);
                (
                    fresh,
                    Lease {
                        worker: ask.worker,
                        tile: id,
                        gates,
                        whole,
                        is_first_pass: terms.is_first_pass,
                        owed_ms,
                        lapses_ms: 0,
                        stage: Stage::Held,
                        awaited: None,
                    },
                    Some(tile),
                )
            }
        };
        if lease.stage == Stage::Held {
            lease.lapses_ms = now_ms + lease.owed_ms + lease.owed_ms / 2 + GRACE_MS;
        }
        (
            name,
            self.open.entry(name).insert_entry(lease).into_mut(),
            tile,
        )
    }

    /// Takes out the lease that the worker holds, if it gets no new tile. One with no time owed is
    /// recalled.
    fn renew(
        &mut self,
        ask: &LeaseAsk,
        (terms, demand): (Terms, Demand),
        extractor: &mut Extractor,
        now_ms: u64,
    ) -> Option<(LeaseName, Lease)> {
        let (name, cost) = ask.held?;
        let mut lease = self.open.remove(&name)?;
        let gates = extractor.gate_count();
        // A worker that is level with the best keeps its own line, and the walk that it is on.
        let is_level = lease.whole
            && terms.tile_gates >= gates
            && cost.two_qubit == extractor.cost().two_qubit;
        let is_ahead = lease.whole && cost < extractor.cost();
        // While the store is slow, tiles come back late. A new one would overlap them.
        let needs_room = !lease.whole && !terms.is_first_pass;
        let is_cramped = needs_room && !extractor.has_room(terms.tile_gates);
        // And nobody gets a second tile out of the room that others need for their first.
        let is_spoken_for =
            needs_room && !extractor.has_room((demand.unserved + 1) * terms.tile_gates);
        if (is_ahead || is_spoken_for) && lease.is_outsize(terms, extractor) {
            lease.supersede(now_ms);
            lease.owed_ms = 0;
            return Some((name, lease));
        }
        let must_wait = (is_cramped && terms.is_opening)
            || (is_spoken_for
                && (demand.is_flooded || self.handovers() > 0)
                && self.keeps_apart(terms, demand, extractor));
        if is_level || (is_ahead && lease.awaited.is_some()) || must_wait {
            lease.owed_ms = if is_level {
                terms.lease_ms
            } else {
                terms.extension_ms
            };
            return Some((name, lease));
        }
        // The sweep reaches the tile that was just searched last, so it is safe to count it as free.
        if lease.whole || is_cramped {
            extractor.release(lease.tile);
        } else {
            lease.supersede(now_ms);
            self.open.insert(name, lease);
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use regraft_diff::root_id;
    use regraft_generate::{Family, Recipe, Shape};
    use regraft_rules::Library;

    use super::super::terms::Wants;
    use super::*;

    /// A steward whose store takes in nothing, so that no tile ever comes back.
    struct Desk {
        leases: Leases,
        extractor: Extractor,
        expected: usize,
        is_flooded: bool,
        left_ms: u64,
        held: BTreeMap<u64, LeaseName>,
        granted: u64,
        leased_gates: usize,
    }

    impl Desk {
        fn new(gates: usize, expected: usize, is_flooded: bool) -> Self {
            let recipe = Recipe {
                family: Family::Mixed,
                shape: Shape::Balanced,
                gates,
                qubits: None,
                seed: 1,
            };
            let (library, circuit) = (Library::builtin(), recipe.build().unwrap());
            let id = root_id(&circuit, library.id());
            Self {
                leases: Leases::default(),
                extractor: Extractor::of_root(library, &circuit, id, 1),
                expected,
                is_flooded,
                left_ms: 0,
                held: BTreeMap::new(),
                granted: 0,
                leased_gates: 0,
            }
        }

        /// Whether the worker gets a new tile.
        fn ask(&mut self, worker: u64) -> bool {
            let cost = self.extractor.cost();
            let ask = LeaseAsk {
                worker,
                held: self.held.get(&worker).map(|&name| (name, cost)),
                ..LeaseAsk::default()
            };
            let demand = self.leases.demand(&ask, self.expected, self.is_flooded, 0);
            let wants = Wants {
                opening: false,
                first_pass: self.extractor.is_on_first_lap(),
            };
            let terms = Terms::new(
                self.extractor.gate_count(),
                demand.workers,
                0.0,
                self.left_ms,
                wants,
            );
            if (self.leases).turn_away(&ask, (terms, demand), &self.extractor, 0) {
                return false;
            }
            self.granted += 1;
            let fresh = LeaseName {
                steward: 0,
                number: self.granted,
            };
            let (name, _, tile) =
                (self.leases).grant(fresh, &ask, (terms, demand), &mut self.extractor, 0);
            self.held.insert(worker, name);
            self.leased_gates += tile.as_ref().map_or(0, |tile| tile.gates.ids.len());
            tile.is_some()
        }
    }

    #[test]
    fn early_workers_leave_room_for_those_that_are_expected() {
        let mut desk = Desk::new(100_000, 40, false);
        let early = (0..100).filter(|turn| desk.ask(turn % 10)).count();
        assert!(early > 10, "spare room is used");
        assert!((10..40).all(|worker| desk.ask(worker)));
    }

    #[test]
    fn a_first_pass_is_on_few_tiles_and_nobody_shares_them_until_they_are_back() {
        let mut desk = Desk::new(100_000, 200, false);
        desk.left_ms = 1_333;
        let served = (0..200).filter(|&worker| desk.ask(worker)).count();
        assert!((3..=4).contains(&served), "{served}");
        assert!(!(0..200).any(|worker| desk.ask(worker)));
        assert_eq!(desk.leased_gates, 100_000);
        assert_eq!(desk.leases.handovers(), served, "all are recalled");

        let returned = Progress {
            lease: desk.held[&0],
            released: true,
            ..Progress::default()
        };
        desk.leases.report(&returned, 0);
        (desk.leases).settle(&Arrivals::default(), 0, &mut desk.extractor);
        assert!(desk.ask(100));
    }

    #[test]
    fn a_slow_first_pass_keeps_its_tile_only_while_its_worker_is_heard() {
        let mut desk = Desk::new(50_000, 10, false);
        desk.left_ms = 60_000;
        assert!(desk.ask(0));
        for now_ms in (0..=30_000).step_by(1_000) {
            desk.leases.keep(desk.held[&0], now_ms);
            (desk.leases).settle(&Arrivals::default(), now_ms + 999, &mut desk.extractor);
            assert!(!desk.ask(1));
        }
        (desk.leases).settle(&Arrivals::default(), 30_001 + GRACE_MS, &mut desk.extractor);
        assert!(desk.ask(1));
        assert_eq!(desk.leased_gates, 2 * 50_000, "it is leased whole again");
    }

    #[test]
    fn too_large_a_crowd_shares_gates_only_while_the_store_keeps_up() {
        for is_flooded in [false, true] {
            let mut desk = Desk::new(20_000, 40, is_flooded);
            (0..120).for_each(|turn| _ = desk.ask(turn % 40));
            assert_eq!(desk.leased_gates <= 20_000, is_flooded);
        }
    }
}
