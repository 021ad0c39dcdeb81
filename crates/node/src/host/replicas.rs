//! Lists a node's replicas of circuits, for those who look after their copies.

use regraft_store::GroupId;

use super::{GroupHandle, Host};

impl Host {
    /// Those that are open, whether they serve, sleep or catch up.
    pub fn replicas(&self) -> Vec<GroupHandle> {
        let groups = self.0.groups.lock();
        let open = groups.open.values();
        let circuits = open.filter(|it| it.id() != GroupId::CATALOGUE);
        circuits.cloned().collect()
    }

    /// Whether its disk could take so many more `bytes`, and not be short of room. It blocks.
    pub fn has_disk_to_spare(&self, bytes: u64) -> bool {
        self.0
            .data
            .as_ref()
            .is_none_or(|data| data.can_spare(bytes))
    }

    /// Those that have stopped, or wait for their disk or for memory. It touches no file.
    pub fn stopped_replicas(&self) -> Vec<GroupId> {
        let is_stuck = |it: &GroupHandle| it.has_stalled() || it.status().stats.is_held_back;
        let stuck = self.replicas().into_iter().filter(is_stuck);
        let mut stopped = Vec::from_iter(stuck.map(|it| it.id()));
        stopped.extend(self.0.groups.lock().stopped.keys());
        stopped
    }
}
