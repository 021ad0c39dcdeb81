//! How much of a batch the client can hold. It holds each circuit from its reading to its writing, and a
//! process that runs out of memory loses them all.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::ensure;
use regraft_node::memory_limit;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::deadline::{GLANCE, GRACE};
use crate::options::Options;

/// The peak for each gate of a night's batch. See `journal/client-memory.md`.
const LOCAL_BYTES_PER_GATE: u64 = 400;
/// The peak for each gate while a circuit is fetched and written, and what it takes with no diff.
const FETCH_BYTES_PER_GATE: u64 = 400;
const LEAST_BYTES_PER_GATE: u64 = 130;
/// An empty circuit takes as much as so many gates.
const GATES_PER_CIRCUIT: u64 = 250;
/// What any job takes besides, and what each of its search threads does.
const BUFFER_BYTES: u64 = 256 << 20;
const SEARCH_BYTES: u64 = 192 << 20;
/// A process's own limits also count what is mapped and never touched, so it can use only this much.
const USABLE_PERCENT: u64 = 75;

/// What a circuit of so many `gates` counts for, in memory and in time.
pub(crate) fn weight(gates: u64) -> u64 {
    gates + GATES_PER_CIRCUIT
}

/// A circuit of this [`weight`] does not fit beside the others.
#[derive(Debug)]
pub(crate) struct Crowded(pub u64);

impl std::fmt::Display for Crowded {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        out.write_str("it must wait for memory")
    }
}

/// The memory for a batch's circuits.
pub(crate) struct Memory {
    /// As many of those that were asked for as leave half of the memory to the circuits, or one.
    search_threads: usize,
    circuits_bytes: u64,
    free_bytes: Arc<AtomicU64>,
}

/// One circuit's part, until it is dropped.
pub(crate) struct Share {
    bytes: u64,
    free_bytes: Arc<AtomicU64>,
}

impl Drop for Share {
    fn drop(&mut self) {
        self.free_bytes.fetch_add(self.bytes, Relaxed);
    }
}

/// What this process can use, if its limit can be known.
fn usable_bytes() -> Option<u64> {
    let own = memory_limit::mapped_bytes().map(|bytes| bytes / 100 * USABLE_PERCENT);
    own.into_iter().chain(memory_limit::resident_bytes(1)).min()
}

/// How many gates a local run can hold, if its limit can be known.
pub(crate) fn fitting_gates() -> Option<usize> {
    Some((usable_bytes()? / LOCAL_BYTES_PER_GATE) as usize)
}

/// The bytes for a batch's circuits, and for each of their gates, if it has this `memory`, or else if
/// its circuits take turns.
pub(crate) fn for_reading(memory: Option<&Memory>) -> Option<(u64, u64)> {
    Some(match memory {
        Some(it) => (it.circuits_bytes, LOCAL_BYTES_PER_GATE),
        None => (usable_bytes()?, LEAST_BYTES_PER_GATE),
    })
}

/// Memory that is taken in turns, in the order of asking.
pub(crate) struct Room {
    all_mib: u32,
    free_mib: Arc<Semaphore>,
}

/// A part of a [`Room`], until it is dropped.
pub(crate) type Turn = OwnedSemaphorePermit;

impl Room {
    pub fn new(bytes: u64) -> Self {
        let all_mib = (bytes >> 20).clamp(1, u32::MAX.into()) as u32;
        let free_mib = Arc::new(Semaphore::new(all_mib as usize));
        Self { all_mib, free_mib }
    }

    fn mib_for(&self, bytes: u64) -> u32 {
        bytes.div_ceil(1 << 20).clamp(1, self.all_mib.into()) as u32
    }

    /// Waits for so many `bytes`, or to be alone if there are not so many.
    pub async fn take(&self, bytes: u64) -> Turn {
        let turn = (self.free_mib.clone()).acquire_many_owned(self.mib_for(bytes));
        turn.await.expect("it is never closed")
    }

    /// The same in place of a turn that is `held`. Two that waited with theirs could wait for ever.
    async fn exchange(&self, held: Option<Turn>, bytes: u64) -> Turn {
        let part = held.and_then(|mut held| held.split(self.mib_for(bytes) as usize));
        match part {
            Some(part) => part,
            None => self.take(bytes).await,
        }
    }
}

/// Turns for circuits that need not be in memory together.
pub(crate) struct Turns {
    usable_bytes: u64,
    room: Room,
}

impl Turns {
    pub fn of_process() -> Self {
        let usable_bytes = usable_bytes().unwrap_or(u64::MAX);
        let room = Room::new(Memory::within(usable_bytes, 0).circuits_bytes);
        Self { usable_bytes, room }
    }

    /// Fails if a circuit of so many `gates` cannot fit even alone.
    pub fn admit(&self, gates: u64) -> anyhow::Result<()> {
        ensure!(
            gates.saturating_mul(LEAST_BYTES_PER_GATE) <= self.usable_bytes,
            "it would not fit in memory: it needs about {} MiB, and this process has {} MiB",
            gates.saturating_mul(FETCH_BYTES_PER_GATE) >> 20,
            self.usable_bytes >> 20
        );
        Ok(())
    }

    /// Waits until a circuit of so many `gates` fits beside the others. With `None` it waits to be alone.
    pub async fn take(&self, gates: Option<u64>) -> Turn {
        let bytes = gates.map_or(u64::MAX, |it| it.saturating_mul(FETCH_BYTES_PER_GATE));
        self.room.take(bytes).await
    }

    /// How many gates one of so many `readers` may read in a turn for a `guessed` number. It holds them while
    /// it waits for its [correct](Self::correct) turn, so they must be few beside a search.
    pub fn readable(&self, guessed: u64, readers: usize) -> u64 {
        let all_gates = (u64::from(self.room.all_mib) << 20) / FETCH_BYTES_PER_GATE;
        (2 * guessed).max(all_gates / readers.max(1) as u64)
    }

    /// Does [`Turns::take`] for a circuit that may have a turn for a `guessed` size.
    pub async fn correct(&self, guessed: Option<Turn>, gates: u64) -> Turn {
        let bytes = gates.saturating_mul(FETCH_BYTES_PER_GATE);
        self.room.exchange(guessed, bytes).await
    }
}

impl Memory {
    /// That of this process, if its limit can be known. It lowers the threads of a local run to those that fit.
    pub fn for_batch(options: &mut Options) -> Option<Self> {
        let wanted = options.threads;
        let memory = Self::within(usable_bytes()?, wanted);
        if memory.search_threads < wanted {
            options.threads = memory.search_threads;
            tracing::warn!(
                "there is memory for only {} of {wanted} threads",
                options.threads
            );
        }
        Some(memory)
    }

    fn within(limit_bytes: u64, search_threads: usize) -> Self {
        let most_threads = (limit_bytes / 2).saturating_sub(BUFFER_BYTES) / SEARCH_BYTES;
        let search_threads = search_threads.min(most_threads.max(1) as usize);
        let fixed_bytes = BUFFER_BYTES + SEARCH_BYTES * search_threads as u64;
        let circuits_bytes = limit_bytes - fixed_bytes.min(limit_bytes / 8 * 7);
        Self {
            search_threads,
            circuits_bytes,
            free_bytes: Arc::new(circuits_bytes.into()),
        }
    }

    /// The [`weight`] of the circuits that fit at once.
    pub fn room(&self) -> u64 {
        self.circuits_bytes / LOCAL_BYTES_PER_GATE
    }

    /// Waits until the circuits that have finished are freed. One that is stuck is given up, and forgotten.
    pub async fn await_release(&self) {
        for _ in 0..GRACE.div_duration_f32(GLANCE) as u32 {
            if self.free_bytes.load(Relaxed) >= self.circuits_bytes {
                return;
            }
            tokio::time::sleep(GLANCE).await;
        }
        self.free_bytes.store(self.circuits_bytes, Relaxed);
    }

    /// Sets aside what a circuit of so many `gates` will need. It fails with [`Crowded`] if others have that.
    pub fn take(&self, gates: usize) -> anyhow::Result<Share> {
        let weight = weight(gates as u64);
        let bytes = weight * LOCAL_BYTES_PER_GATE;
        ensure!(
            bytes <= self.circuits_bytes,
            "it would not fit in memory: it needs about {} MiB, and this process has {} MiB for the circuits \
             of a batch; give it a run of its own",
            bytes.div_ceil(1 << 20),
            self.circuits_bytes >> 20
        );
        let taken = (self.free_bytes).fetch_update(Relaxed, Relaxed, |it| it.checked_sub(bytes));
        ensure!(taken.is_ok(), Crowded(weight));
        let free_bytes = self.free_bytes.clone();
        Ok(Share { bytes, free_bytes })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_limit_pays_for_the_process_and_one_thread_first() {
        let memory = Memory::within(512 << 20, 2);
        assert_eq!(memory.search_threads, 1);
        assert!(memory.take(200_000).is_err() && memory.take(100_000).is_ok());
    }

    #[test]
    fn a_circuit_gets_what_the_others_leave() {
        let memory = Memory::within(18 << 30, 1);
        let night = memory.take(30_000_000).unwrap();
        assert!(memory.take(20_000_000).is_err());
        let _small = memory.take(1_000_000).unwrap();
        drop(night);
        assert!(memory.take(20_000_000).is_ok());
    }
}
