//! What a replica asks of its node before it takes much more memory.

use std::fmt::Debug;
use std::io;
use std::sync::Arc;

/// What a history takes for each gate of its input, besides the encoded bytes,
pub(crate) const INPUT_BYTES_A_GATE: u64 = 48;
/// and for the live graph on which it checks selections.
pub(crate) const GRAPH_BYTES_A_GATE: u64 = 40;
/// Less than this is taken without asking. A history that grows asks for this much at a time.
pub(crate) const STEP_BYTES: u64 = 1 << 20;

/// Keeps memory from others until it is dropped, by when that should be in use.
pub type Reservation = Box<dyn Send>;

/// The memory that a process's replicas share.
pub trait Memory: Debug + Send + Sync {
    /// Sets `bytes` aside, if they fit.
    fn reserve(&self, bytes: u64) -> Option<Reservation>;

    /// What one cache may hold. Each replica has several.
    fn cache_bytes(&self) -> u64 {
        u64::MAX
    }
}

/// A replica cannot go on until there is room for so many bytes.
#[derive(Debug, thiserror::Error)]
#[error("the node lacks the memory for it, about {} MiB", .0.div_ceil(1 << 20))]
pub struct NoMemory(pub u64);

impl NoMemory {
    /// The lack that `error` tells of, if any.
    pub(crate) fn of(error: &io::Error) -> Option<&Self> {
        error.get_ref()?.downcast_ref()
    }
}

impl From<NoMemory> for io::Error {
    fn from(lack: NoMemory) -> Self {
        Self::new(io::ErrorKind::OutOfMemory, lack)
    }
}

/// The [`Memory`] that a replica draws on. By default it has no end.
#[derive(Debug, Clone, Default)]
pub struct Allowance(pub Option<Arc<dyn Memory>>);

impl Allowance {
    /// Sets `more` bytes aside for a replica that has `held` so many.
    pub(crate) fn reserve(&self, held: u64, more: u64) -> io::Result<Reservation> {
        match self.0.as_ref().filter(|_| more >= STEP_BYTES) {
            Some(memory) => (memory.reserve(more)).ok_or(NoMemory(held + more).into()),
            None => Ok(Box::new(())),
        }
    }

    /// Whether a cache may have so many `bytes`.
    pub(crate) fn may_cache(&self, bytes: u64) -> bool {
        let has_room = |memory: &Arc<dyn Memory>| bytes <= memory.cache_bytes();
        bytes <= STEP_BYTES || self.0.as_ref().is_none_or(has_room)
    }

    /// Whether a history must not grow.
    pub(crate) fn is_used_up(&self) -> bool {
        self.reserve(0, STEP_BYTES).is_err()
    }
}
