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
const GRACE_MS: u64 = 4_000;
/// How long a worker's last diffs have to be saved, and then to reach the extractor.
const HANDOVER_MS: u64 = 20_000;

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Held,
    /// Its worker has gone on to another tile here.
    Superseded,
    /// Its worker has given it back.
    Returned,
}

pub(super) struct Lease {
    worker: u64,
    tile: LeaseId,
    pub gates: usize,
    pub whole: bool,
    /// The time that has been granted and not yet reported.
    pub owed_ms: u64,
    lapses_ms: u64,
    stage: Stage,
    /// The last diff that was reported, until the extractor has it or the time given has passed.
    awaited: Option<(DiffId, u64)>,
}

#[derive(Default)]
pub(super) struct Leases {
    open: BTreeMap<LeaseName, Lease>,
    /// The workers that found no room, and until when they are counted on to come back.
    turned_away: BTreeMap<u64, u64>,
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

    /// How many workers want a tile, with the one that is asking.
    pub fn demand(&mut self, ask: &LeaseAsk, now_ms: u64) -> usize {
        self.turned_away
            .retain(|&worker, until_ms| worker != ask.worker && *until_ms > now_ms);
        self.workers(ask.held.map(|(name, _)| name)) + self.turned_away.len() + 1
    }

    /// Whether a worker that holds nothing must wait, because the others' tiles were cut for an
    /// opening or a smaller crowd. Their next ones will leave it room.
    pub fn turn_away(
        &mut self,
        ask: &LeaseAsk,
        terms: Terms,
        extractor: &Extractor,
        now_ms: u64,
    ) -> bool {
        let holds = ask
            .held
            .is_some_and(|(name, _)| self.open.contains_key(&name));
        let is_exclusive = terms.is_opening || self.all_fit(terms, extractor);
        let refused =
            !holds && is_exclusive && !self.is_empty() && !extractor.has_room(terms.tile_gates);
        if refused {
            self.turned_away
                .insert(ask.worker, now_ms + 2 * terms.extension_ms + GRACE_MS);
        }
        refused
    }

    /// Whether there are gates enough for one more worker to have a tile of its own.
    fn all_fit(&self, terms: Terms, extractor: &Extractor) -> bool {
        (self.workers(None) + 1) * terms.tile_gates * 5 <= extractor.gate_count() * 4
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

    /// Takes a worker's report, and returns its lease if that is open.
    pub fn report(&mut self, progress: &Progress, now_ms: u64) -> Option<&Lease> {
        let lease = self.open.get_mut(&progress.lease)?;
        lease.owed_ms = lease
            .owed_ms
            .saturating_sub((progress.work.search_s * 1e3) as u64);
        lease.lapses_ms = lease.lapses_ms.max(now_ms + GRACE_MS);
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
            extractor.release(lease.tile);
        }
    }

    /// Extends the lease that the worker holds, or opens the lease `fresh` and returns its tile.
    pub fn grant(
        &mut self,
        fresh: LeaseName,
        ask: &LeaseAsk,
        terms: Terms,
        extractor: &mut Extractor,
        now_ms: u64,
    ) -> (LeaseName, &Lease, Option<Tile>) {
        let (name, mut lease, tile) = match self.renew(ask, terms, extractor, now_ms) {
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
                        owed_ms,
                        lapses_ms: 0,
                        stage: Stage::Held,
                        awaited: None,
                    },
                    Some(tile),
                )
            }
        };
        lease.lapses_ms = now_ms + lease.owed_ms + lease.owed_ms / 2 + GRACE_MS;
        (
            name,
            self.open.entry(name).insert_entry(lease).into_mut(),
            tile,
        )
    }

    /// Takes out the lease that the worker holds, if it should go on with that tile.
    fn renew(
        &mut self,
        ask: &LeaseAsk,
        terms: Terms,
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
        let is_ahead = lease.whole && lease.awaited.is_some() && cost < extractor.cost();
        // While the store is slow, tiles come back late. A new one would overlap them.
        let is_cramped = !lease.whole && !extractor.has_room(terms.tile_gates);
        let must_wait = is_cramped
            && (terms.is_opening || (self.handovers() > 0 && self.all_fit(terms, extractor)));
        if is_level || is_ahead || must_wait {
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
            (lease.stage, lease.lapses_ms) = (Stage::Superseded, now_ms + HANDOVER_MS);
            self.open.insert(name, lease);
        }
        None
    }
}
