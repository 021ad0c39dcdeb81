//! Holding back the replicas that a node lacks the memory for.
//!
//! [Claims](super::room) keep most groups from such a node. But it may have been away when a group was
//! placed, have replaced a larger machine, or be outgrown. A replica that is opening or catching up
//! then stops, with its log intact, and is opened again once there is room. One that has caught up never
//! stops, since it would need more peers to catch up again than to go on. It answers `Busy` to what does
//! not fit, and copies nothing while its peers' records do not.

use std::time::Duration;

use regraft_runtime::time::Instant;
use regraft_store::{Memory, Reservation};

use super::running::Opening;
use super::{GroupHandle, Host};
use crate::{Error, Listing};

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

    fn free_bytes(&self) -> u64 {
        self.0.room.free_bytes()
    }
}

impl Host {
    /// Opens a stopped replica again once `bytes` fit. Each try would cost its peers a sync, and a
    /// place in every acknowledgement.
    pub(super) fn open_with_room(&self, listing: Listing, opening: Opening, bytes: u64) {
        let is_due = self
            .0
            .groups
            .lock()
            .held_back
            .contains_key(&listing.spec.id);
        if !is_due || self.is_stopped() || self.set_aside(bytes).is_some() {
            return self.open(&listing, opening);
        }
        let host = self.clone();
        self.pool().set_alarm(Instant::now() + LOOK_GAP, move || {
            host.open_with_room(listing, opening, bytes);
        });
    }

    /// A node that cannot hold what it has may stay so for long. Its `refusal` of a new group then
    /// makes it count as down, lest it keep the cluster from taking any.
    pub(super) fn excuse(&self, refusal: Error) -> Error {
        let groups = self.0.groups.lock();
        let lags = |group: &GroupHandle| group.status().stats.is_held_back;
        if groups.held_back.is_empty() && !groups.open.values().any(lags) {
            return refusal;
        }
        Error::Stopped {
            node: self.name().clone(),
            cause: refusal.to_string(),
        }
    }
}

impl GroupHandle {
    /// Sets `bytes` aside for work that can wait, if they fit.
    pub fn set_aside(&self, bytes: u64) -> Option<Reservation> {
        self.host().set_aside(bytes)
    }
}
