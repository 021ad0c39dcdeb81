//! The open leases of one extractor, and when a worker should keep the tile that it has.
//!
//! A worker saves through any replica, and the steward's own may lag behind. So a tile is free only
//! once its last diff has reached the extractor. Leased any sooner, its work would be done twice.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use regraft_circuit::Cost;
use regraft_diff::{DiffId, Tile};
use regraft_extract::{Extractor, LeaseId};
use regraft_job::pace::{OVERDUE_MS, beat_ms, lapse_ms, turn_ms};
use regraft_job::protocol::{Beat, Claim, LeaseAsk, LeaseName, LeaseTerms, Progress};

use super::arrivals::Arrivals;
use super::sizing::{MIN_TILE_GATES, Sizing};

/// A tile for a lap of routing is cut if one part in this many of its gates is free.
const LEAST_ROUTING_PART: usize = 3;
/// How long a worker's last diffs have to be saved, and then to reach the extractor.
const HANDOVER_MS: u64 = 20_000;
/// A worker is silent for this much longer while a thousand gates reach it.
const DELIVERY_MS_A_THOUSAND_GATES: u64 = 5;
/// How long a worker that found no room is counted on to come back, beyond its turn.
const RETURN_MS: u64 = 4_000;
/// A crowd waits for a first pass, so only this many that are lost are handed out again,
const MAX_TAKEN_BACK: usize = 16;
/// and of those only so many for being slow: every machine may be.
const MAX_REVOKED: usize = 3;
/// How long the diffs of a first pass have to reach a store that has nothing else to do.
const SHIPPING_MS: u64 = 2_500;
/// For how many times its lease the first pass of a small circuit has no rivals. Its holder may be starved.
const LEASES_ALONE: u64 = 3;
/// Open leases are looked at more often than this, unless the steward is stopped or hard at work.
const LOOK_GAP_MS: u64 = 500;
/// A small circuit's first pass takes milliseconds. A holder that is overdue, and has reported nothing
/// for so long, has no core.
const STALLED_MS: u64 = OVERDUE_MS;
/// The share of a core below which a first pass is better begun again elsewhere.
const STARVED_SHARE: f32 = 0.12;
/// The share that most of the workers who wait must have for that.
const BETTER_SHARE: f32 = 2.0 * STARVED_SHARE;

#[derive(Clone, Copy, Debug, PartialEq)]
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
    pub terms: LeaseTerms,
    /// The time that has been granted and not yet reported.
    owed_ms: u64,
    lapses_ms: u64,
    /// Until when its worker's latest batch may have waited for admission.
    shipped_ms: u64,
    stage: Stage,
    has_reported: bool,
    /// Whether it is a first pass whose worker has yet to ask for more.
    is_on_first_pass: bool,
    /// Until when it may have no rivals, unless the extractor has had its first diffs.
    alone_until_ms: Option<u64>,
    /// When its holder counts as stalled, if it is a small circuit's first and has had no report.
    stalls_ms: Option<u64>,
    /// Whether it is a first pass whose worker's latest word was that it gets almost no core.
    is_starved: bool,
    /// Whether its worker may look for wins with long proofs.
    is_lavish: bool,
    /// Whether it was cut for a lap of routing, all of which any overlap would lose.
    is_routing: bool,
    /// The last diff that was reported, until the extractor has it or the time given has passed.
    awaited: Option<(DiffId, u64)>,
}

impl Lease {
    /// Whether the extractor has every diff that has been reported.
    pub fn is_all_in(&self) -> bool {
        self.awaited.is_none()
    }

    /// Whether the tile was cut for a first pass, an opening or a far smaller crowd.
    fn is_outsize(&self, terms: Sizing, extractor: &Extractor) -> bool {
        self.gates > 2 * terms.tile_gates && terms.tile_gates < extractor.gate_count()
    }

    /// Gives its worker `ms` more for everything.
    fn postpone(&mut self, ms: u64) {
        // That limit is nearer than the next look may be, so it gets the whole gap back.
        if let Some(stalls_ms) = self.stalls_ms.as_mut().filter(|_| ms > 0) {
            *stalls_ms += ms + LOOK_GAP_MS;
        }
        let limits = self.alone_until_ms.iter_mut();
        let limits = limits.chain(self.awaited.as_mut().map(|(_, until_ms)| until_ms));
        (limits.chain([&mut self.lapses_ms, &mut self.shipped_ms])).for_each(|limit| *limit += ms);
    }

    fn hear(&mut self, crowd: usize, now_ms: u64) {
        let until_ms = now_ms + lapse_ms(self.terms.beat_ms, crowd);
        self.lapses_ms = self.lapses_ms.max(until_ms);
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

/// What a worker that asks is to be told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Decision {
    Cut,
    /// For so many milliseconds.
    Extend(u64),
    Recall,
    Wait,
}

#[derive(Default)]
pub(super) struct Leases {
    open: BTreeMap<LeaseName, Lease>,
    /// The workers that found no room, and until when they are counted on to come back.
    turned_away: BTreeMap<u64, u64>,
    /// The workers that have lately had too little of a core to be given another's first pass.
    starved: BTreeSet<u64>,
    /// The leases whose gates have been put back for another worker.
    taken_back: BTreeSet<LeaseName>,
    /// The leases of earlier stewards that have been claimed.
    claimed: BTreeSet<LeaseName>,
    has_stalled: bool,
    /// When they were last looked at.
    settled_ms: u64,
    /// How many workers the latest lease was cut for.
    pub crowd: usize,
    /// How much later than they are due leases lapse.
    pub grace_ms: u64,
}

impl Leases {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    /// Whether a worker that was given a first pass has died with it, or got no core.
    pub fn has_lost_first_pass(&self) -> bool {
        self.has_stalled || self.has_taken_back()
    }

    /// Whether the gates of a first pass have been put back for another worker.
    pub fn has_taken_back(&self) -> bool {
        !self.taken_back.is_empty()
    }

    /// Whether some first pass is under way, or its diffs are.
    pub fn are_on_first_pass(&self) -> bool {
        self.open.values().any(|it| it.is_on_first_pass)
    }

    /// When a first pass is next overdue.
    pub fn due_ms(&self) -> Option<u64> {
        let stalls_ms =
            |it: &Lease| Some(it.stalls_ms.filter(|_| !self.has_stalled)? + self.grace_ms);
        let ends = (self.open.values())
            .flat_map(|it| [it.alone_until_ms, stalls_ms(it)])
            .flatten();
        ends.min().map(|until_ms| until_ms + 1)
    }

    /// The workers that hold a lease.
    pub fn holders(&self) -> impl Iterator<Item = u64> {
        let held = self.open.values().filter(|it| it.stage == Stage::Held);
        held.map(|lease| lease.worker)
    }

    /// How many tiles are waiting for their last diffs.
    pub fn handovers(&self) -> usize {
        self.open.len() - self.holders().count()
    }

    /// The search that is under way. A starved first pass is none if another worker may do better,
    /// so its circuit's quote calls for one, as it would if the holder had died.
    pub fn owed_ms(&self) -> u64 {
        let is_on_offer = |lease: &Lease| lease.is_starved && self.may_revoke_starved();
        let leases = self.open.values().filter(|lease| !is_on_offer(lease));
        leases.map(|lease| lease.owed_ms).sum()
    }

    pub fn is_claimed(&self, name: LeaseName) -> bool {
        self.claimed.contains(&name)
    }

    /// The demand, if there are at least `expected` workers.
    pub fn demand(
        &mut self,
        worker: u64,
        expected: usize,
        is_flooded: bool,
        now_ms: u64,
    ) -> Demand {
        (self.turned_away).retain(|&other, until_ms| other != worker && *until_ms > now_ms);
        let served = self.holders().filter(|&other| other != worker).count() + 1;
        self.crowd = expected.max(served + self.turned_away.len());
        Demand {
            workers: self.crowd,
            unserved: self.crowd - served,
            is_flooded,
        }
    }

    /// The open lease that the worker says it holds, and the cost of its tile.
    fn held(&self, ask: &LeaseAsk) -> Option<(&Lease, Cost)> {
        let (name, cost) = ask.held?;
        let lease = self.open.get(&name).filter(|it| it.stage == Stage::Held)?;
        Some((lease, cost))
    }

    /// What to say while no tile may be cut.
    pub fn defer(&self, ask: &LeaseAsk, terms: Sizing) -> Decision {
        match (self.held(ask), ask.held) {
            (Some(_), _) => Decision::Extend(terms.extension_ms),
            (None, Some(_)) => Decision::Recall,
            (None, None) => Decision::Wait,
        }
    }

    pub fn decide(
        &self,
        ask: &LeaseAsk,
        (terms, demand): (Sizing, Demand),
        extractor: &Extractor,
    ) -> Decision {
        let lacks_room = |tiles| match terms.is_routing {
            _ if terms.is_first_pass => false,
            // A lap takes most of the time, so it must not leave a fifth of the circuit for later.
            true if terms.tile_gates < extractor.gate_count() => {
                LEAST_ROUTING_PART * extractor.free_gates() < terms.tile_gates
            }
            _ => !extractor.has_room(tiles * terms.tile_gates),
        };
        let keeps_apart = || self.keeps_apart(terms, demand, extractor);
        // The whole circuit is cut only once every part of it is back.
        let awaits_parts = terms.tile_gates >= extractor.gate_count()
            && self.open.values().any(|lease| !lease.terms.is_whole);
        let Some((lease, cost)) = self.held(ask) else {
            // The others' next tiles will leave it room.
            let is_exclusive = terms.is_opening || terms.is_routing;
            // Rivals on a small circuit would repeat its first pass, while others have had none.
            let must_wait = awaits_parts
                || self.open.values().any(|it| it.alone_until_ms.is_some())
                || (lacks_room(1) && (is_exclusive || keeps_apart()));
            return if must_wait {
                self.defer(ask, terms)
            } else {
                Decision::Cut
            };
        };
        let (best, is_outsize) = (extractor.unheld_cost(), lease.is_outsize(terms, extractor));
        if lease.terms.is_whole {
            let stays_whole = terms.tile_gates >= extractor.gate_count();
            return match cost < best {
                // A worker that is level with the best keeps its own line, and the walk that it is on.
                _ if stays_whole && cost.two_qubit == best.two_qubit => {
                    Decision::Extend(terms.lease_ms)
                }
                true if is_outsize => Decision::Recall,
                true if lease.awaited.is_some() => Decision::Extend(terms.extension_ms),
                _ => Decision::Cut,
            };
        }
        // Nobody gets a second tile out of the room that others need for their first. And while the
        // store is slow, tiles come back late, and a new one would overlap them.
        let is_spoken_for = lacks_room(demand.unserved + 1);
        let is_late = demand.is_flooded || self.handovers() > 0;
        if awaits_parts || (is_spoken_for && is_outsize) || (terms.is_routing && lacks_room(1)) {
            Decision::Recall
        } else if (terms.is_opening && lacks_room(1)) || (is_spoken_for && is_late && keeps_apart())
        {
            Decision::Extend(terms.extension_ms)
        } else {
            Decision::Cut
        }
    }

    /// Whether tiles must not overlap. They may once wins are rare and the store keeps up, if there are too few gates
    /// for one more worker to have a tile of its own.
    fn keeps_apart(&self, terms: Sizing, demand: Demand, extractor: &Extractor) -> bool {
        let gates = extractor.gate_count();
        ((demand.is_flooded || terms.is_rich) && terms.tile_gates < gates)
            || (self.open.values()).any(|it| it.is_routing || it.is_outsize(terms, extractor))
            || (self.holders().count() + 1) * terms.tile_gates * 5 <= gates * 4
    }

    /// The leases whose holders may look for wins with long proofs.
    pub fn lavish(&self) -> impl Iterator<Item = LeaseName> {
        let open = self.open.iter();
        open.filter_map(|(&name, it)| (it.is_lavish && it.stage == Stage::Held).then_some(name))
    }

    /// Decides whether the holder of `name` must keep to short proofs. The holder of a whole circuit
    /// never must: no other tile's gains wait behind its own.
    pub fn is_frugal(&mut self, name: LeaseName, allows: impl FnOnce(usize) -> bool) -> bool {
        let others = self.lavish().filter(|&other| other != name).count();
        self.open.get_mut(&name).is_some_and(|lease| {
            lease.is_lavish = lease.terms.is_whole || allows(others);
            !lease.is_lavish
        })
    }

    /// Notes how much of a core the worker of `ask` has. With enough, a starved first pass is put back for it.
    pub fn note_share(&mut self, ask: &LeaseAsk, extractor: &mut Extractor) {
        if ask.core_share.is_some_and(|share| share < BETTER_SHARE) {
            self.starved.insert(ask.worker);
            return;
        }
        self.starved.remove(&ask.worker);
        let mut open = self.open.iter();
        if let Some((&name, _)) = open.find(|(_, it)| it.is_starved && it.worker != ask.worker)
            && self.may_revoke_starved()
        {
            self.revoke(name, extractor);
        }
    }

    fn revoke(&mut self, name: LeaseName, extractor: &mut Extractor) {
        if let Some(lease) = self.open.remove(&name) {
            tracing::debug!(lease.gates, "a first pass is revoked");
            extractor.take_back(lease.tile);
            self.taken_back.insert(name);
        }
    }

    /// Counts on a worker that found no room to come back.
    pub fn turn_away(&mut self, worker: u64, now_ms: u64) {
        (self.turned_away).insert(worker, now_ms + turn_ms(self.crowd) + RETURN_MS);
    }

    pub fn extend(&mut self, ask: &LeaseAsk, search_ms: u64, now_ms: u64) {
        if let Some(lease) = ask.held.and_then(|(name, _)| self.open.get_mut(&name)) {
            (lease.owed_ms, lease.is_on_first_pass) = (search_ms, false);
            lease.hear(self.crowd, now_ms);
        }
    }

    /// Notes that the worker is to give back the lease that it holds.
    pub fn supersede(&mut self, ask: &LeaseAsk, now_ms: u64) {
        if let Some(lease) = ask.held.and_then(|(name, _)| self.open.get_mut(&name)) {
            if lease.stage == Stage::Held {
                lease.stage = Stage::Superseded;
            }
            lease.hear(self.crowd, now_ms);
        }
    }

    /// Opens the lease `name`, in place of any that the worker holds.
    pub fn cut(
        &mut self,
        name: LeaseName,
        (ask, terms): (&LeaseAsk, Sizing),
        extractor: &mut Extractor,
        now_ms: u64,
    ) -> (Tile, LeaseTerms) {
        // The sweep reaches the tile that was just searched last, so it is safe to count it as free.
        let is_cramped = !terms.is_first_pass && !extractor.has_room(terms.tile_gates);
        let ends = (self.held(ask)).is_some_and(|(lease, _)| lease.terms.is_whole || is_cramped);
        let ended = ask.held.filter(|_| ends);
        if let Some(lease) = ended.and_then(|(name, _)| self.open.remove(&name)) {
            extractor.release(lease.tile);
        }
        self.supersede(ask, now_ms);
        let granted = LeaseTerms {
            search_ms: terms.lease_ms,
            first_pass_ms: terms.first_pass_ms,
            beat_ms: beat_ms(self.open.len()),
            is_whole: terms.tile_gates >= extractor.gate_count(),
            is_fresh: terms.is_fresh,
        };
        let (id, tile) = match terms.is_routing {
            true => extractor.lease_apart(terms.tile_gates),
            false => extractor.lease(terms.tile_gates),
        };
        self.insert(
            name,
            ask.worker,
            (id, tile.gates.ids.len()),
            granted,
            now_ms,
        );
        if let Some(lease) = self.open.get_mut(&name) {
            lease.is_routing = terms.is_routing && !granted.is_whole;
        }
        (tile, granted)
    }

    /// Takes on a lease that an earlier steward granted.
    pub fn adopt(&mut self, claim: &Claim, extractor: &mut Extractor, now_ms: u64) {
        if self.claimed.insert(claim.lease) {
            let tile = extractor.adopt(claim.gates());
            self.insert(claim.lease, claim.worker, tile, claim.terms, now_ms);
        }
    }

    fn insert(
        &mut self,
        name: LeaseName,
        worker: u64,
        (tile, gates): (LeaseId, usize),
        terms: LeaseTerms,
        now_ms: u64,
    ) {
        if self.open.is_empty() {
            self.settled_ms = now_ms;
        }
        let mut lease = Lease {
            worker,
            tile,
            gates,
            terms,
            owed_ms: terms.search_ms,
            lapses_ms: 0,
            shipped_ms: now_ms,
            stage: Stage::Held,
            has_reported: false,
            is_on_first_pass: terms.is_fresh,
            alone_until_ms: (terms.is_whole && terms.is_fresh)
                .then_some(now_ms + LEASES_ALONE * terms.search_ms),
            stalls_ms: (terms.is_whole && terms.is_fresh && gates < 2 * MIN_TILE_GATES)
                .then_some(now_ms + STALLED_MS.max(LEASES_ALONE * terms.search_ms)),
            is_starved: false,
            is_lavish: false,
            is_routing: false,
            awaited: None,
        };
        lease.hear(
            self.crowd,
            now_ms + DELIVERY_MS_A_THOUSAND_GATES * gates as u64 / 1_000,
        );
        self.open.insert(name, lease);
    }

    /// Keeps the leases of a worker whose diffs are waiting for the store.
    pub fn hold(&mut self, worker: u64, until_ms: u64) {
        for lease in self.open.values_mut().filter(|it| it.worker == worker) {
            lease.hear(self.crowd, until_ms);
            lease.shipped_ms = until_ms;
            if let Some((_, lost_ms)) = &mut lease.awaited {
                *lost_ms = until_ms + HANDOVER_MS;
            }
        }
    }

    fn may_revoke(&self) -> bool {
        self.taken_back.len() < MAX_REVOKED && !self.turned_away.is_empty()
    }

    /// Whether a starved first pass may be begun again: not if most of those who wait are starved too.
    fn may_revoke_starved(&self) -> bool {
        let waiting =
            (self.turned_away.iter()).filter(|&(_, &until_ms)| until_ms > self.settled_ms);
        let starved = (waiting.clone()).filter(|(worker, _)| self.starved.contains(worker));
        self.taken_back.len() < MAX_REVOKED && 2 * starved.count() <= waiting.count()
    }

    /// Takes a heartbeat, and tells whether its worker may go on.
    pub fn beat(&mut self, beat: Beat, extractor: &mut Extractor, now_ms: u64) -> bool {
        if let Some(lease) = self.open.get_mut(&beat.lease) {
            lease.hear(self.crowd, now_ms);
            lease.is_starved = beat.core_share.is_some_and(|share| share < STARVED_SHARE)
                && lease.terms.is_fresh
                && lease.awaited.is_none();
            self.has_stalled |= lease.is_starved;
            if lease.is_starved && self.may_revoke() && self.may_revoke_starved() {
                self.revoke(beat.lease, extractor);
            }
        }
        // A worker that was only away keeps its work, unless another has begun it again.
        let is_wanted = !self.open.is_empty() || !self.turned_away.is_empty();
        !(is_wanted && self.taken_back.contains(&beat.lease))
    }

    /// Takes a worker's report, and returns its lease if that is open.
    pub fn report(&mut self, progress: &Progress, now_ms: u64) -> Option<&Lease> {
        let lease = self.open.get_mut(&progress.lease)?;
        lease.hear(self.crowd, now_ms);
        (lease.has_reported, lease.stalls_ms) = (true, None);
        lease.is_starved &= progress.last_diff.is_none() && !progress.released;
        lease.owed_ms = (lease.owed_ms).saturating_sub((progress.work.search_s * 1e3) as u64);
        if let Some(last) = progress.last_diff {
            (lease.awaited, lease.shipped_ms) = (Some((last, now_ms + HANDOVER_MS)), now_ms);
        }
        if progress.released {
            (lease.stage, lease.owed_ms) = (Stage::Returned, 0);
        }
        Some(lease)
    }

    /// Frees the tiles whose diffs are all in, and those whose workers have fallen silent.
    pub fn settle(&mut self, arrivals: &Arrivals, now_ms: u64, extractor: &mut Extractor) {
        // Heartbeats and diffs may have waited meanwhile, so the steward's own absence is nobody's silence.
        let looked_ms = std::mem::replace(&mut self.settled_ms, now_ms);
        let absence_ms = now_ms.saturating_sub(looked_ms + LOOK_GAP_MS);
        (self.open.values_mut()).for_each(|lease| lease.postpone(absence_ms));
        let is_quiet = !arrivals.are_flowing(now_ms);
        // If several workers' diffs are missing, it is the store that is stuck.
        let may_revoke = self.may_revoke() && self.open.len() == 1 && is_quiet;
        let late_ms = now_ms.saturating_sub(self.grace_ms);
        let is_over = |_: &LeaseName, lease: &mut Lease| {
            let is_in = |diff| arrivals.contains(diff) || extractor.knows(diff);
            (lease.awaited).take_if(|&mut (diff, until_ms)| until_ms < now_ms || is_in(diff));
            let has_delivered = lease.has_reported && lease.is_all_in();
            let was_alone =
                (lease.alone_until_ms).take_if(|&mut until_ms| has_delivered || until_ms < now_ms);
            // Its holder may get no core. So the quote calls for a rival, unless a circuit has had no lease.
            if was_alone.is_some() && lease.stalls_ms.is_some() {
                lease.owed_ms = lease.owed_ms.min(1);
            }
            self.has_stalled |= lease.stalls_ms.is_some_and(|stalls_ms| stalls_ms < late_ms);
            match lease.awaited {
                // A worker beats until its last harvest is saved, so no more of this one will come.
                Some(_) if is_quiet && lease.lapses_ms < late_ms => true,
                Some(_) => {
                    lease.terms.is_fresh && may_revoke && lease.shipped_ms + SHIPPING_MS < late_ms
                }
                None => lease.stage == Stage::Returned || lease.lapses_ms < late_ms,
            }
        };
        let over: Vec<_> = self.open.extract_if(.., is_over).collect();
        for (name, lease) in over {
            // Its worker has died, or its link is too slow. Small tiles would spoil that first pass.
            let is_lost =
                lease.terms.is_fresh && (lease.stage == Stage::Held || lease.awaited.is_some());
            if is_lost || lease.stage != Stage::Returned {
                tracing::debug!(lease.gates, ?lease.stage, is_lost, "a lease has lapsed");
            }
            if is_lost && self.taken_back.len() < MAX_TAKEN_BACK {
                self.taken_back.insert(name);
                extractor.take_back(lease.tile);
            } else {
                extractor.release(lease.tile);
            }
        }
    }
}
