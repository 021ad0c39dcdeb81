//! What a node's circuits may take of its memory.
//!
//! Control gives a node no more than its [capacity](Room::capacity), by an estimate for each group. A replica
//! is [held back](super::holding) only if it is measured not to fit.
//!
//! Search adds to that by more than can be foreseen. So a node that is measured to be near its ceiling
//! also takes no further diffs from workers, until it has room again.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use regraft_circuit::Circuit;
use regraft_control::Kind;
use regraft_runtime::sync::Mutex;
use regraft_runtime::time::Instant;
use regraft_runtime::{cpu, memory};
use regraft_store::{Batch, MAX_REPLICAS, Record, Reservation};

use super::slots::Slot;
use super::{GroupHandle, Host};
use crate::{Cluster, Member, memory_limit};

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
/// One cache takes at most one part in this many of what is free,
const CACHE_PART: u64 = 32;
/// and one in this many for each replica that is awake. Two of a replica's caches grow with its search, so together they
/// take a quarter.
const CACHE_PARTS_A_REPLICA: u64 = 8;
/// Search gets one part in this many of what is free while replicas may still take it, which after a
/// start is for so long at most.
const FILLING_PART: u64 = 8;
const START_LIFE: Duration = Duration::from_secs(30);
/// Finding out whether they may takes a look at every group, so it holds for this long.
const FILLING_LIFE: Duration = Duration::from_millis(200);
/// How long a measurement of its memory holds, and how often it then looks for replicas that can sleep.
const MEASUREMENT_LIFE: Duration = Duration::from_millis(20);
const SWEEP_GAP: Duration = Duration::from_secs(2);
/// Taking more than this outdates a measurement.
const UNNOTICED_BYTES: u64 = 1 << 20;
/// How often a lasting shortage is logged.
const WARNING_GAP: Duration = Duration::from_secs(60);
/// A replica that has been read so lately does not sleep for one that is being read too.
const READING: Duration = Duration::from_secs(2);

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
pub fn plain_replica_bytes(gates: u64) -> u64 {
    BYTES_A_GROUP + BYTES_A_GATE * gates
}

/// About the memory of a replica of `circuit`.
pub fn replica_bytes(circuit: &Circuit) -> u64 {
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
    /// About what the replicas take that are awake.
    awake: AtomicU64,
    /// How many they are.
    awake_count: AtomicU64,
    resident: Mutex<Option<(u64, Instant)>>,
    /// What is about to be taken, and may not be resident yet.
    reserved: AtomicU64,
    /// Whether replicas may yet take most of what is free, and when that was found.
    filling: Mutex<Option<(bool, Instant)>>,
    /// When it last refused that.
    refused: Mutex<Option<Instant>>,
    /// When it was last found short.
    swept: Mutex<Option<Instant>>,
}

impl Room {
    /// For a node that may have so many bytes resident. A tiny one still takes tiny circuits.
    pub fn new(ceiling: u64) -> Self {
        Self {
            ceiling,
            usable: ceiling.saturating_sub(BASE_BYTES).max(ceiling / 16),
            awake: AtomicU64::new(0),
            awake_count: AtomicU64::new(0),
            resident: Mutex::default(),
            reserved: AtomicU64::new(0),
            filling: Mutex::default(),
            refused: Mutex::default(),
            swept: Mutex::default(),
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

    /// What may still become resident before the node is short of memory.
    pub fn free_bytes(&self) -> u64 {
        self.brim().saturating_sub(self.resident())
    }

    /// What one of a replica's caches may hold.
    pub fn cache_bytes(&self) -> u64 {
        self.free_bytes() / CACHE_PART.max(CACHE_PARTS_A_REPLICA * self.awake_count.load(Relaxed))
    }

    /// How much may be resident once replicas have taken all that they can. The system has needs of its own, which grow
    /// with a node's files and connections. So a node that is short of memory also goes by what is `available`.
    fn most_bytes(&self, resident: u64, available: impl FnOnce() -> Option<u64>) -> u64 {
        let available = (resident > self.brim()).then(available).flatten();
        let ceiling = available.map_or(self.ceiling, |it| self.ceiling.min(resident + it));
        ceiling.saturating_sub(self.ceiling / SAFETY_PART)
    }

    fn resident(&self) -> u64 {
        let mut resident = self.resident.lock();
        resident.take_if(|(_, at)| at.elapsed() >= MEASUREMENT_LIFE);
        let measure = || (memory::resident_bytes().unwrap_or(0), Instant::now());
        resident.get_or_insert_with(measure).0
    }

    /// What control may give the node's replicas and owners together.
    pub fn capacity(&self) -> u64 {
        self.usable - self.usable / SLACK_PART
    }

    /// Notes that a replica which took so many bytes `before` takes so many `now`.
    pub fn count_awake(&self, before: u64, now: u64) {
        self.awake.fetch_add(now.wrapping_sub(before), Relaxed);
        let more = u64::from(now > 0).wrapping_sub(u64::from(before > 0));
        self.awake_count.fetch_add(more, Relaxed);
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
    /// What the node may have resident.
    pub fn ceiling_bytes(&self) -> u64 {
        self.0.room.ceiling
    }

    /// Keeps `bytes` for a replica that is about to take them, if they fit. If not, it frees what it
    /// can, in the background.
    pub(super) fn set_aside(&self, bytes: u64) -> Option<Reservation> {
        let (room, now) = (&self.0.room, Instant::now());
        if self.0.data.is_none() {
            return Some(Box::new(()));
        }
        let resident = room.resident();
        let most = room.most_bytes(resident, memory_limit::available_bytes);
        let add = |all: u64| Some(all + bytes).filter(|all| resident + all <= most);
        if room.reserved.fetch_update(Relaxed, Relaxed, add).is_ok() {
            return Some(Box::new(SetAside(self.clone(), bytes)));
        }
        let mut refused = room.refused.lock();
        if refused.is_none_or(|at| now >= at + READING / 4) {
            *refused = Some(now);
            self.make_room_soon();
        }
        None
    }

    /// The memory that this node's replicas leave to its search. While some have yet to be read or
    /// copied, or wait for memory, they may take most of what is free.
    pub fn spare_bytes(&self) -> u64 {
        let room = &self.0.room;
        let left = room.usable.saturating_sub(room.awake.load(Relaxed));
        left.min(room.free_bytes() / if self.is_filling() { FILLING_PART } else { 1 })
    }

    fn is_filling(&self) -> bool {
        let is_starting = self.0.started.elapsed() < START_LIFE;
        let may_grow = |slot: &Slot| {
            let is_unread =
                |it: &GroupHandle| it.opened_for_callers().is_none() && !it.status().ready;
            slot.stoppage().is_some_and(|it| it.lacks_memory)
                || (is_starting && slot.handle().is_some_and(is_unread))
        };
        let look = || {
            (is_starting && !self.has_joined()) || self.0.slots.lock().groups.values().any(may_grow)
        };
        let mut filling = self.0.room.filling.lock();
        filling.take_if(|(_, at)| at.elapsed() >= FILLING_LIFE);
        self.0.data.is_some() && filling.get_or_insert_with(|| (look(), Instant::now())).0
    }

    /// Whether the node is near its ceiling. It then frees what it can, in the background.
    pub fn is_short_of_memory(&self) -> bool {
        let (room, now) = (&self.0.room, Instant::now());
        let is_short = room.resident() > room.brim();
        let mut swept = room.swept.lock();
        if is_short && swept.is_none_or(|at| now >= at + SWEEP_GAP) {
            if swept.replace(now).is_none_or(|at| now >= at + WARNING_GAP) {
                let (mib, ceiling) = (room.resident() >> 20, room.ceiling >> 20);
                tracing::warn!(mib, ceiling, "memory is short, so new diffs must wait");
            }
            self.make_room_soon();
        }
        is_short
    }

    /// Whether `batch` is mere search, which the node has no memory for now.
    pub(super) fn must_refuse(&self, batch: &Batch) -> bool {
        self.0.data.is_some()
            && batch.records.iter().all(Record::is_search)
            && self.is_short_of_memory()
    }

    /// Puts the replicas to sleep that no worker searches and nobody reads.
    fn make_room_soon(&self) {
        let host = self.clone();
        self.pool().run_in_background(move || {
            let is_unsearched =
                |it: &&GroupHandle| it.is_retired() || it.tenure().kind == Kind::Bare;
            let groups = Vec::from_iter(host.0.slots.lock().open().filter(is_unsearched).cloned());
            groups.iter().for_each(|it| it.sleep_if_unused(READING));
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_caches_of_any_number_of_replicas_leave_most_of_what_is_free() {
        let room = Room::new(8 << 30);
        room.pretend(false);
        assert!(room.cache_bytes() >= 64 << 20);
        (0..150).for_each(|_| room.count_awake(0, 1 << 20));
        assert!(2 * 150 * room.cache_bytes() <= room.free_bytes() / 4);
        (0..150).for_each(|_| room.count_awake(1 << 20, 0));
        assert!(room.cache_bytes() >= 64 << 20);
    }

    #[test]
    fn a_node_that_fills_its_machine_leaves_the_system_what_that_has_taken() {
        let room = Room::new(8_000 << 20);
        let most_mib = |resident: u64, available: u64| {
            room.most_bytes(resident << 20, || Some(available << 20)) >> 20
        };
        assert_eq!(most_mib(6_600, 600), 6_700);
        assert_eq!(most_mib(6_600, 50_000), 7_500);
        // Other programs and caches may give way to one that is small.
        assert_eq!(most_mib(1_000, 100), 7_500);
    }

    #[test]
    fn a_machine_of_four_gib_has_room_for_a_quarter_of_the_night_or_for_30_000_tiny_circuits() {
        let night = [2_000_000; 2].into_iter().chain([60_000; 60]);
        for sizes in [Vec::from_iter(night), vec![20; 30_000]] {
            let bytes: u64 = sizes.into_iter().map(plain_replica_bytes).sum();
            assert!(bytes <= Room::new(3_800 << 20).capacity());
        }
    }
}
