//! The open leases of one extractor, and when a worker should keep the tile that it has.

use std::collections::BTreeMap;

use regraft_diff::Tile;
use regraft_extract::{Extractor, LeaseId};

use super::terms::Terms;
use crate::protocol::{LeaseAsk, LeaseName};

/// A lease lapses when it is overdue by its own length and this much.
const GRACE_MS: u64 = 4_000;
/// How long a worker that has moved on has to get its last diffs saved.
const HANDOVER_MS: u64 = 10_000;
/// A lease that is extended for lack of room gets this part of the usual time.
const EXTENSION_DIVISOR: u64 = 3;

pub(super) struct Lease {
    tile: LeaseId,
    pub gates: usize,
    pub whole: bool,
    /// The time that has been granted and not yet reported.
    pub owed_ms: u64,
    lapses_ms: u64,
    /// Whether its worker has gone on to another tile here.
    superseded: bool,
}

#[derive(Default)]
pub(super) struct Leases(BTreeMap<LeaseName, Lease>);

impl Leases {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get_mut(&mut self, name: LeaseName) -> Option<&mut Lease> {
        self.0.get_mut(&name)
    }

    /// How many workers hold a lease, besides the holder of `but`.
    pub fn workers(&self, but: Option<LeaseName>) -> usize {
        self.0
            .iter()
            .filter(|&(&name, lease)| !lease.superseded && Some(name) != but)
            .count()
    }

    pub fn owed_ms(&self) -> u64 {
        self.0.values().map(|lease| lease.owed_ms).sum()
    }

    pub fn release(&mut self, name: LeaseName, extractor: &mut Extractor) {
        if let Some(lease) = self.0.remove(&name) {
            extractor.release(lease.tile);
        }
    }

    pub fn lapse(&mut self, now_ms: u64, extractor: &mut Extractor) {
        for (_, lease) in self.0.extract_if(.., |_, lease| lease.lapses_ms < now_ms) {
            extractor.release(lease.tile);
        }
    }

    /// Opens the lease `name`: on a new tile, which is returned, or on the one that the worker holds.
    pub fn grant(
        &mut self,
        name: LeaseName,
        ask: &LeaseAsk,
        terms: Terms,
        extractor: &mut Extractor,
        now_ms: u64,
    ) -> (&Lease, Option<Tile>) {
        let whole = terms.tile_gates >= extractor.gate_count();
        let (mut lease, tile) = match self.renew(ask, terms, extractor, now_ms) {
            Some(lease) => (lease, None),
            None => {
                let (id, tile) = extractor.lease(terms.tile_gates);
                let gates = tile.gates.ids.len();
                (
                    Lease {
                        tile: id,
                        gates,
                        whole,
                        owed_ms: terms.lease_ms,
                        lapses_ms: 0,
                        superseded: false,
                    },
                    Some(tile),
                )
            }
        };
        lease.lapses_ms = now_ms + 2 * terms.lease_ms + GRACE_MS;
        (self.0.entry(name).insert_entry(lease).into_mut(), tile)
    }

    /// Takes out the lease that the worker holds, if it should go on with that tile.
    fn renew(
        &mut self,
        ask: &LeaseAsk,
        terms: Terms,
        extractor: &mut Extractor,
        now_ms: u64,
    ) -> Option<Lease> {
        let (name, cost) = ask.held?;
        let mut lease = self.0.remove(&name)?;
        if lease.whole {
            // A worker that is level with the best keeps its own line, and the walk that it is on.
            if terms.tile_gates >= extractor.gate_count()
                && cost.two_qubit == extractor.cost().two_qubit
            {
                return Some(Lease {
                    owed_ms: terms.lease_ms,
                    ..lease
                });
            }
            extractor.release(lease.tile);
            return None;
        }
        // While the store is slow, tiles come back late. A new one would overlap them.
        let room_is_coming = self.0.values().any(|other| other.superseded);
        if room_is_coming && !extractor.has_room(terms.tile_gates) && self.fit(terms, extractor) {
            return Some(Lease {
                owed_ms: terms.lease_ms / EXTENSION_DIVISOR,
                ..lease
            });
        }
        (lease.superseded, lease.lapses_ms) = (true, now_ms + HANDOVER_MS);
        self.0.insert(name, lease);
        None
    }

    /// Whether every worker can have a tile of its own.
    fn fit(&self, terms: Terms, extractor: &Extractor) -> bool {
        (self.workers(None) + 1) * terms.tile_gates <= extractor.gate_count()
    }
}
