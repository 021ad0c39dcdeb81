//! What a node's circuits may take of its memory.
//!
//! A new group claims its memory on each of its nodes before it is listed. What has been
//! listed counts against new claims while its replica is awake, and is [held back](super::holding)
//! only if it is measured not to fit.
//!
//! Search adds to that by more than can be foreseen. So a node that is measured to be near its ceiling
//! also takes no further diffs from workers, until it has room again.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use regraft_circuit::Circuit;
use regraft_runtime::collections::{HashMap, HashSet};
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::spawn_blocking;
use regraft_runtime::time::Instant;
use regraft_runtime::{cpu, memory};
use regraft_store::{Batch, GroupId, MAX_REPLICAS, Record, Reservation};

use super::claimant::ClaimantId;
use super::{GroupHandle, Host};
use crate::{Cluster, Error, Member, memory_limit};

/// What a node takes with no circuit: its code, its libraries and the rewrites that it has met.
const BASE_BYTES: u64 = 256 << 20;
/// What it maps and does not use, such as its threads' stacks, on up to so many cores,
const MAPPED_BYTES: u64 = 256 << 20;
const MAPPED_CORES: usize = 32;
/// and the stack that each further core adds.
const STACK_BYTES: u64 = 2 << 20;
/// What a replica takes for each gate of its input, with a first pass and its part of the extractors,
const BYTES_A_GATE: u64 = 240;
/// and however small it is.
const BYTES_A_GROUP: u64 = 48 << 10;
/// One part in this many of the usable memory is left to tiles and to the growth of histories.
const SLACK_PART: u64 = 4;
/// A node's replicas never take the last part in this many of its ceiling.
const SAFETY_PART: u64 = 16;
/// Search gets one part in this many of what is free while replicas may still take it, which after a
/// start is for so long at most.
const FILLING_PART: u64 = 8;
const START_LIFE: Duration = Duration::from_secs(30);
/// How long a measurement of its memory holds, and how often it then looks for replicas that can sleep.
const MEASUREMENT_LIFE: Duration = Duration::from_millis(20);
const SWEEP_GAP: Duration = Duration::from_secs(2);
/// Taking more than this outdates a measurement.
const UNNOTICED_BYTES: u64 = 1 << 20;
/// How long a claim stands if its group does not come, and its [connection](super::claimant) does not end.
pub(crate) const CLAIM_LIFE: Duration = Duration::from_secs(60);
/// A closed replica that has been read so lately does not sleep for one that is being read too.
const READING: Duration = Duration::from_secs(2);
/// A client may still be closing a group whose search has ended. So an open one gives way to a new
/// group only after so long with no call, and to any other need after so long.
const UNCALLED: (Duration, Duration) = (Duration::from_secs(3), Duration::from_secs(60));

/// How much of the node `own` may be resident.
pub(super) fn ceiling_bytes(cluster: &Cluster, own: &Member) -> u64 {
    memory::limit_bytes(|| {
        // Nodes on one host share its memory, but no circuit is on more than its replicas.
        let neighbours = cluster.members().iter().filter(|it| it.host == own.host);
        let resident =
            memory_limit::resident_bytes(neighbours.count().clamp(1, MAX_REPLICAS) as u64);
        let unused = MAPPED_BYTES + STACK_BYTES * cpu::cores().saturating_sub(MAPPED_CORES) as u64;
        let used = |mapped: u64| mapped.saturating_sub(unused).max(mapped / 2);
        let limits = [resident, memory_limit::mapped_bytes().map(used)];
        limits.into_iter().flatten().min().unwrap_or(u64::MAX)
    })
}

/// About the memory of a replica whose input has so many `gates`, with no long angle.
pub(crate) fn plain_replica_bytes(gates: u64) -> u64 {
    BYTES_A_GROUP + BYTES_A_GATE * gates
}

/// The fewest such gates whose replica takes so many `bytes`.
pub(crate) fn plain_gates(bytes: u64) -> u64 {
    bytes.saturating_sub(BYTES_A_GROUP).div_ceil(BYTES_A_GATE)
}

/// About the memory of a replica of `circuit`.
pub(crate) fn replica_bytes(circuit: &Circuit) -> u64 {
    let gates = circuit.gates.iter();
    let long_bytes = |bytes: usize| bytes.saturating_sub(BYTES_A_GATE as usize) as u64;
    let angles: u64 = (gates.map(|gate| long_bytes(gate.op.angle.heap_bytes()))).sum();
    plain_replica_bytes(circuit.gates.len() as u64) + angles
}

/// The memory of one node's groups.
pub(super) struct Room {
    /// What the node may have resident, and what of that is for circuits and tiles.
    ceiling: u64,
    usable: u64,
    ledger: Mutex<Ledger>,
    resident: Mutex<Option<(u64, Instant)>>,
    /// What is about to be taken, and may not be resident yet.
    reserved: AtomicU64,
    /// When it last refused that.
    refused: Mutex<Option<Instant>>,
    /// When it was last found short.
    swept: Mutex<Option<Instant>>,
    /// The jobs whose search has ended.
    ended: Mutex<HashSet<Arc<str>>>,
}

/// When a claim was made, and by whom if that is another process.
#[derive(Clone, Copy)]
struct Claim {
    made: Instant,
    claimant: Option<ClaimantId>,
}

#[derive(Clone, Default)]
struct Ledger {
    /// The bytes of each group, and their claim if it has no input yet.
    groups: HashMap<GroupId, (u64, Option<Claim>)>,
    total: u64,
}

impl Ledger {
    fn remove(&mut self, group: GroupId) -> u64 {
        let (bytes, _) = self.groups.remove(&group).unwrap_or_default();
        self.total -= bytes;
        bytes
    }

    fn add(&mut self, group: GroupId, bytes: u64, claimed: Option<Instant>) {
        let claimant = None;
        (self.groups).insert(group, (bytes, claimed.map(|made| Claim { made, claimant })));
        self.total += bytes;
    }

    fn end_claims(&mut self, has_ended: impl Fn(Claim) -> bool) {
        (self.groups).retain(|_, (_, claim)| !claim.is_some_and(&has_ended));
        self.total = self.groups.values().map(|&(bytes, _)| bytes).sum();
    }

    fn end_lapsed_claims(&mut self) {
        self.end_claims(|claim| claim.made.elapsed() >= CLAIM_LIFE);
    }

    /// What all need with `bytes` more, in groups up to the `largest`. The largest group counts twice,
    /// since this node may have to extract it.
    fn need(&mut self, bytes: u64, largest: u64) -> u64 {
        self.end_lapsed_claims();
        let sizes = self.groups.values().map(|&(bytes, _)| bytes);
        let needs = [self.total, bytes, sizes.fold(largest, u64::max)];
        needs.into_iter().fold(0, u64::saturating_add)
    }

    /// Whether one more group of `bytes` is within `capacity`.
    fn fits(&mut self, bytes: u64, capacity: u64) -> bool {
        self.total.saturating_add(bytes) <= capacity / 2 || self.need(bytes, bytes) <= capacity
    }
}

impl Room {
    /// For a node that may have so many bytes resident. A tiny one still takes tiny circuits.
    pub fn new(ceiling: u64) -> Self {
        Self {
            ceiling,
            usable: ceiling.saturating_sub(BASE_BYTES).max(ceiling / 16),
            ledger: Mutex::default(),
            resident: Mutex::default(),
            reserved: AtomicU64::new(0),
            refused: Mutex::default(),
            swept: Mutex::default(),
            ended: Mutex::default(),
        }
    }

    /// From how many resident bytes on the node is short of memory.
    fn brim(&self) -> u64 {
        memory_limit::brim(self.ceiling)
    }

    /// Takes the node to be at its ceiling or to use nothing, for the next hour.
    #[cfg(test)]
    pub fn pretend(&self, is_short: bool) {
        let until = Instant::now() + Duration::from_secs(3_600);
        *self.resident.lock() = Some((self.ceiling * u64::from(is_short), until));
    }

    /// Keeps the node from making room, until this is dropped.
    #[cfg(test)]
    pub fn hold_up(&self) -> impl Sized {
        self.ended.lock()
    }

    /// What may still become resident before the node is short of memory.
    pub fn free_bytes(&self) -> u64 {
        self.brim().saturating_sub(self.resident())
    }

    fn resident(&self) -> u64 {
        let mut resident = self.resident.lock();
        resident.take_if(|(_, at)| at.elapsed() >= MEASUREMENT_LIFE);
        let measure = || (memory::resident_bytes().unwrap_or(0), Instant::now());
        resident.get_or_insert_with(measure).0
    }

    /// What is resident, `borrowed`, or claimed by groups that have yet to come, if that is more than the
    /// node can bear.
    fn excess(&self, borrowed: u64) -> Option<u64> {
        let (resident, mut ledger) = (self.resident() + borrowed, self.ledger.lock());
        let is_over = |more: u64| resident + more > self.brim();
        is_over(ledger.total).then(|| ledger.end_lapsed_claims())?;
        let claims = (ledger.groups.values()).filter(|(_, claim)| claim.is_some());
        let coming = claims.map(|&(bytes, _)| bytes).sum();
        is_over(coming).then_some(resident + coming)
    }

    pub fn capacity(&self) -> u64 {
        self.usable - self.usable / SLACK_PART
    }

    fn need(&self, bytes: u64, largest: u64) -> u64 {
        self.ledger.lock().need(bytes, largest)
    }

    /// Replaces the claim of `group`, unless that has its input. Tells whether it fits.
    pub fn claim(&self, group: GroupId, bytes: u64) -> bool {
        let mut ledger = self.ledger.lock();
        match ledger.groups.get(&group) {
            Some((_, None)) => return true,
            _ => ledger.remove(group),
        };
        let fits = bytes == 0 || ledger.fits(bytes, self.capacity());
        if fits && bytes > 0 {
            ledger.add(group, bytes, Some(Instant::now()));
        }
        fits
    }

    /// Gives any claim of `group` to `claimant`.
    pub fn tie(&self, group: GroupId, claimant: ClaimantId) {
        if let Some((_, Some(claim))) = self.ledger.lock().groups.get_mut(&group) {
            claim.claimant = Some(claimant);
        }
    }

    /// Ends the claims of `claimant`.
    pub fn release(&self, claimant: ClaimantId) {
        (self.ledger.lock()).end_claims(|claim| claim.claimant == Some(claimant));
    }

    fn assign(&self, berth: GroupId, group: GroupId, bytes: u64) {
        let mut ledger = self.ledger.lock();
        let has_input = |ledger: &Ledger, id| matches!(ledger.groups.get(&id), Some((_, None)));
        if !has_input(&ledger, berth) {
            ledger.remove(berth);
        }
        if !has_input(&ledger, group) {
            ledger.remove(group);
            // Whatever a caller says, the total must not overflow.
            let most = self.capacity().min(u64::MAX - ledger.total);
            ledger.add(group, bytes.min(most), Some(Instant::now()));
        }
    }

    /// Notes how many `gates` of its input a replica has in memory, if any. Tells whether all fit.
    fn note(&self, group: GroupId, gates: Option<u64>) -> bool {
        let mut ledger = self.ledger.lock();
        let claimed = ledger.remove(group);
        gates.is_none_or(|gates| {
            ledger.add(group, claimed.max(plain_replica_bytes(gates)), None);
            ledger.fits(0, self.capacity())
        })
    }
}

/// So many bytes of a node's [`Room::reserved`].
struct SetAside(Host, u64);

impl Drop for SetAside {
    fn drop(&mut self) {
        let room = &self.0.0.room;
        if self.1 > UNNOTICED_BYTES {
            (room.resident.lock()).take_if(|(_, at)| *at <= Instant::now());
        }
        room.reserved.fetch_sub(self.1, Relaxed);
    }
}

impl Host {
    /// Keeps `bytes` for a replica that is about to take them, if they fit. If not, it frees what it
    /// can, in the background.
    pub(super) fn set_aside(&self, bytes: u64) -> Option<Reservation> {
        let (room, now) = (&self.0.room, Instant::now());
        if self.0.data.is_none() {
            return Some(Box::new(()));
        }
        let (resident, most) = (room.resident(), room.ceiling - room.ceiling / SAFETY_PART);
        let add = |all: u64| Some(all + bytes).filter(|all| resident + all <= most);
        if room.reserved.fetch_update(Relaxed, Relaxed, add).is_ok() {
            return Some(Box::new(SetAside(self.clone(), bytes)));
        }
        let mut refused = room.refused.lock();
        if refused.is_none_or(|at| now >= at + READING / 4) {
            *refused = Some(now);
            self.make_room_soon(UNCALLED.0);
        }
        None
    }

    /// Tells the node all the `jobs` whose search has ended. Their groups give way to others.
    pub fn set_ended_jobs(&self, jobs: impl IntoIterator<Item = Arc<str>>) {
        *self.0.room.ended.lock() = jobs.into_iter().collect();
    }

    /// The memory that this node's replicas leave to its search. While some have yet to be read or
    /// copied, or wait for memory, they may take most of what is free.
    pub fn spare_bytes(&self) -> u64 {
        let room = &self.0.room;
        let unclaimed = room.usable.saturating_sub(room.ledger.lock().total);
        unclaimed.min(room.free_bytes() / if self.is_filling() { FILLING_PART } else { 1 })
    }

    fn is_filling(&self) -> bool {
        let groups = self.0.groups.lock();
        let is_unread = |it: &GroupHandle| !it.may_be_founded() && !it.status().ready;
        let is_starting = self.0.started.elapsed() < START_LIFE
            && (!self.has_joined() || groups.open.values().any(is_unread));
        is_starting || !groups.held_back.is_empty()
    }

    /// Whether the node is near its ceiling. It then frees what it can, in the background.
    pub fn is_short_of_memory(&self) -> bool {
        let (room, now) = (&self.0.room, Instant::now());
        let is_short = room.resident() > room.brim();
        let mut swept = room.swept.lock();
        if is_short && swept.is_none_or(|at| now >= at + SWEEP_GAP) {
            if swept.replace(now).is_none_or(|at| now >= at + CLAIM_LIFE) {
                let (mib, ceiling) = (room.resident() >> 20, room.ceiling >> 20);
                tracing::warn!(mib, ceiling, "memory is short, so new diffs must wait");
            }
            self.make_room_soon(UNCALLED.1);
        }
        is_short
    }

    /// Whether `batch` is mere search, which the node has no memory for now.
    pub(super) fn must_refuse(&self, batch: &Batch) -> bool {
        self.0.data.is_some()
            && batch.records.iter().all(Record::is_search)
            && self.is_short_of_memory()
    }

    /// Keeps `bytes` for `group`, in place of any earlier claim of it.
    pub(super) async fn claim(&self, group: GroupId, bytes: u64) -> Result<(), Error> {
        let room = &self.0.room;
        if bytes == 0 {
            room.claim(group, 0);
            return Ok(());
        }
        (self.admit((bytes, bytes), |room| room.claim(group, bytes))).await?;
        self.keep_if_measured_to_fit(group, bytes)
    }

    /// The same for room that is owed, which may come out of what is left to tiles.
    pub(super) async fn claim_owed(&self, group: GroupId, bytes: u64) -> Result<(), Error> {
        match self.claim(group, bytes).await {
            Err(_) if Ledger::default().fits(bytes, self.0.room.capacity()) => {
                self.assign(group, group, bytes);
                self.keep_if_measured_to_fit(group, bytes)
            }
            outcome => outcome,
        }
    }

    fn keep_if_measured_to_fit(&self, group: GroupId, bytes: u64) -> Result<(), Error> {
        let room = &self.0.room;
        let Some(taken) = room.excess(self.client().borrowed_bytes()) else {
            return Ok(());
        };
        room.claim(group, 0);
        self.make_room_soon(UNCALLED.0);
        Err(Error::NoRoom {
            node: self.name().clone(),
            needed: bytes,
            taken: taken.saturating_sub(bytes),
            capacity: room.brim(),
            may_pass: true,
        })
    }

    /// Keeps `bytes` for `group`, in place of the claim of a `berth`. That was a promise, so it is not refused.
    pub(super) fn assign(&self, berth: GroupId, group: GroupId, bytes: u64) {
        self.0.room.assign(berth, group, bytes);
    }

    /// Whether small groups of so many `bytes` in all would fit.
    pub(super) async fn afford(&self, bytes: u64) -> Result<(), Error> {
        let fits = |room: &Room| room.need(bytes, 0) <= room.capacity();
        self.admit((bytes, 0), fits).await
    }

    /// Tries whether `bytes` fit, in groups up to the `largest`, and again after making room.
    async fn admit(
        &self,
        (bytes, largest): (u64, u64),
        fits: impl Fn(&Room) -> bool,
    ) -> Result<(), Error> {
        let room = &self.0.room;
        if fits(room) {
            return Ok(());
        }
        let needed = bytes.saturating_add(largest);
        if needed <= room.capacity() {
            let host = self.clone();
            let _panicked =
                spawn_blocking(move || host.make_room(Duration::ZERO, UNCALLED.0)).await;
        }
        if fits(room) {
            return Ok(());
        }
        let taken = room.need(0, 0);
        let mut staying = room.ledger.lock().clone();
        for group in self.finished_groups() {
            staying.remove(group.id());
        }
        // A claim may be a berth's, a refused founder's or a dead one's. Only an input shows that it stays.
        staying.groups.retain(|_, (_, claimed)| claimed.is_none());
        Err(Error::NoRoom {
            node: self.name().clone(),
            needed: room.need(bytes, largest).saturating_sub(taken),
            taken,
            capacity: room.capacity(),
            may_pass: staying.need(bytes, largest) <= room.capacity(),
        })
    }

    /// See [`Room::note`].
    pub(super) fn note_gates(&self, group: GroupId, gates: Option<u64>) {
        if !self.0.room.note(group, gates) {
            self.make_room_soon(UNCALLED.1);
        }
    }

    fn make_room_soon(&self, uncalled: Duration) {
        let host = self.clone();
        self.pool()
            .run_in_background(move || host.make_room(READING, uncalled));
    }

    /// The replicas that are awake, and closed or of a job that has ended.
    fn finished_groups(&self) -> Vec<GroupHandle> {
        let room = &self.0.room;
        let awake = Vec::from_iter(room.ledger.lock().groups.keys().copied());
        let is_finished = |group: &GroupHandle| {
            group.status().stats.is_closing || room.ended.lock().contains(&*group.listing().job)
        };
        let groups = awake.into_iter().filter_map(|id| self.group(id).ok());
        groups.filter(is_finished).collect()
    }

    /// Puts the finished replicas to sleep: the closed ones that have been `unused` for so long, and
    /// the open ones that have been `uncalled` for so long.
    fn make_room(&self, unused: Duration, uncalled: Duration) {
        for group in self.finished_groups() {
            if group.status().stats.is_closing {
                group.sleep_if_unused(unused);
            } else if group.since_call() >= uncalled {
                // The service has memory of its own, and its numbers for diffs do not outlast a sleep.
                self.withdraw(group.id());
                group.sleep_if_unused(READING);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    fn group(number: u16) -> GroupId {
        GroupId(u128::from(number).to_le_bytes())
    }

    #[test]
    fn what_does_not_fit_is_refused_alone_and_fits_once_another_has_gone() {
        let room = Room::new(BASE_BYTES + 400 * MIB);
        assert!(!room.claim(group(0), 151 * MIB) && !room.claim(group(0), u64::MAX));
        assert!(room.claim(group(1), 100 * MIB) && room.claim(group(2), 90 * MIB));
        assert!(!room.claim(group(3), 50 * MIB) && room.claim(group(4), 5 * MIB));
        assert!(room.claim(group(2), 0) && room.claim(group(3), 50 * MIB));

        assert!(room.note(group(1), Some(0)), "it keeps what it has claimed");
        assert!(room.claim(group(1), 0) && !room.claim(group(5), 100 * MIB));
        assert!(room.note(group(1), None) && room.claim(group(5), 100 * MIB));
    }

    #[test]
    fn a_listed_group_counts_though_it_claimed_nothing() {
        let room = Room::new(BASE_BYTES + 400 * MIB);
        assert!(!room.note(group(0), Some(2_000_000)));
        assert!(!room.claim(group(1), 1));
    }

    #[test]
    fn a_machine_of_four_gib_has_room_for_a_quarter_of_the_night_or_for_30_000_tiny_circuits() {
        let night = [2_000_000; 2].into_iter().chain([60_000; 60]);
        for sizes in [Vec::from_iter(night), vec![20; 30_000]] {
            let room = Room::new(3_800 * MIB);
            let fits = |(at, gates)| room.claim(group(at), plain_replica_bytes(gates));
            assert!((0..).zip(sizes).all(fits));
        }
    }
}
