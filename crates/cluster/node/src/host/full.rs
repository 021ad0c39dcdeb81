//! A disk with no room left.
//!
//! A node that has run with room exits when its disk fills, unless it has a deleted job to purge. No start does: until all of its replicas
//! have caught up with room to spare, lack of room stops only the replica that meets it. Control's
//! log is given the reserve, so that jobs can be deleted.

use std::sync::atomic::Ordering::Relaxed;

use regraft_store::Stop;

use super::Host;

impl Host {
    /// Notes if the node has come to run with room.
    pub(super) fn note_room(&self) {
        if self.0.has_had_room.load(Relaxed) || !self.has_joined() {
            return;
        }
        let slots = self.0.slots.lock();
        let is_whole = slots.groups.values().all(|it| it.stoppage().is_none())
            && slots.open().all(|group| group.status().is_caught_up());
        drop(slots);
        if is_whole && self.0.data.as_ref().is_some_and(|data| data.has_room()) {
            self.0.has_had_room.store(true, Relaxed);
        }
    }

    /// Whether the node must exit for `stop`.
    pub(super) fn is_fatal(&self, stop: &Stop) -> bool {
        let must_have_room = || self.0.has_had_room.load(Relaxed) && !self.can_purge();
        !stop.calls_for_a_restart() && (!stop.lacks_room() || must_have_room())
    }
}
