//! Holding back the replicas that a node lacks the memory for.
//!
//! Control keeps most groups from such a node. But it may have replaced a larger machine, or be
//! outgrown. A replica that is opening or catching up
//! then stops, with its log intact, and is opened again once there is room. One that has caught up never
//! stops, since it would need more peers to catch up again than to go on. It answers `Busy` to what does
//! not fit, and copies nothing while its peers' records do not.

use std::time::Duration;

use regraft_runtime::time::Instant;
use regraft_store::{GroupId, Memory, Reservation};

use super::slots::State;
use super::{GroupHandle, Host};

/// Why a running replica is not ready.
pub(super) const CAUSE: &str = "the node lacks the memory to copy more of it";
/// For so long a stopped one counts as catching up. At a start, finished ones soon give way to it.
pub(super) const GRACE: Duration = Duration::from_millis(if cfg!(test) { 100 } else { 10_000 });
/// How often a stopped one looks for room.
const LOOK_GAP: Duration = Duration::from_millis(if cfg!(test) { 50 } else { 1_000 });

impl std::fmt::Debug for Host {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Host").field(self.name()).finish()
    }
}

impl Memory for Host {
    fn reserve(&self, bytes: u64) -> Option<Reservation> {
        self.set_aside(bytes)
    }

    fn cache_bytes(&self) -> u64 {
        self.0.room.cache_bytes()
    }
}

impl Host {
    /// Opens the replica that has been stopped `since` then again, once any `bytes` that it lacked fit. Each try
    /// would cost its peers a sync, and a place in every acknowledgement.
    pub(super) fn retry(&self, id: GroupId, since: Instant, bytes: Option<u64>) {
        let fits = bytes.is_none_or(|bytes| self.set_aside(bytes).is_some());
        self.edit_slot(id, |slot| {
            match slot.stoppage().is_some_and(|it| it.since == since) {
                true if fits => slot.state = State::Closed,
                true => {
                    let host = self.clone();
                    self.pool().set_alarm(Instant::now() + LOOK_GAP, move || {
                        host.retry(id, since, bytes)
                    });
                }
                false => {}
            }
        });
    }
}

impl GroupHandle {
    /// Sets `bytes` aside for work that can wait, if they fit.
    pub fn set_aside(&self, bytes: u64) -> Option<Reservation> {
        self.host().set_aside(bytes)
    }
}
