//! What the client keeps of the groups that a circuit has left, so that it can save their spares
//! though none of their replicas answers.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use regraft_owner::Region;
use regraft_store::GroupId;
use tokio::sync::{Semaphore, SemaphorePermit};

/// How many gates the kept regions of all circuits may have together.
static ROOM: Semaphore = Semaphore::const_new(500_000);

/// See the module.
#[derive(Default)]
pub(crate) struct RetainedRegions {
    /// The circuit's own group and its frame, if it was cut from the start. That root has no gates.
    cut_home: OnceLock<(GroupId, Vec<u8>)>,
    regions: Mutex<HashMap<GroupId, (Arc<Region>, SemaphorePermit<'static>)>>,
    /// The region of the circuit's [`StartLine`](crate::start::StartLine). It is locked while that is checked.
    pub start: Arc<tokio::sync::Mutex<Weak<Region>>>,
}

impl RetainedRegions {
    /// Keeps the `frame` of the circuit's own group, `home`, which holds no gates.
    pub fn keep_frame(&self, home: GroupId, frame: Vec<u8>) {
        self.cut_home.get_or_init(|| (home, frame));
    }

    /// The frame of `group`, if that is the circuit's own.
    pub fn frame(&self, group: GroupId) -> Option<&[u8]> {
        let (home, frame) = self.cut_home.get()?;
        (*home == group).then_some(frame)
    }

    /// Keeps `region`, if there is room. The input of a cut circuit is no group's root.
    pub fn keep(&self, region: &Arc<Region>) {
        if self.frame(region.spec().id).is_some() {
            return;
        }
        let gates = u32::try_from(region.root.circuit().gates.len()).unwrap_or(u32::MAX);
        if let Ok(room) = ROOM.try_acquire_many(gates) {
            (self.regions.lock()).insert(region.spec().id, (region.clone(), room));
        }
    }

    pub fn region(&self, group: GroupId) -> Option<Arc<Region>> {
        Some(self.regions.lock().get(&group)?.0.clone())
    }
}
