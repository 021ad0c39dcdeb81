//! A node's replicas, which follow control's orders.
//!
//! ```text
//! orders ──▶ slots ──▶ plan ──▶ reconciler ──▶ running ──▶ a driver for each replica ◀── calls, peers
//!              ▲                    └────────▶ merging               │
//!              └── reporting ◀───────────────────────────────────────┘
//! ```

pub(crate) mod adoption;
mod assistants;
mod calls;
mod copying;
mod data;
mod deleted;
mod door;
mod driver;
mod full;
mod group;
mod head_start;
mod health;
mod holding;
mod imported;
mod inbox;
pub(crate) mod membership;
mod merging;
mod orders;
mod owner;
mod packed;
mod plan;
mod plug;
mod pool;
mod reconciler;
mod reporting;
mod resting;
pub(crate) mod room;
mod running;
mod scrub;
mod sealed;
mod serve;
mod sites;
mod slots;
mod stall;
mod tenure;
#[cfg(test)]
mod tests;
mod turns;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use regraft_runtime::collections::HashMap;
use regraft_runtime::lag::Lag;
use regraft_runtime::random::random;
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::Handle;
use regraft_runtime::time::Instant;
use regraft_store::{Libraries, StartId};
use tokio::sync::{Notify, Semaphore, watch};

pub use data::{
    check_seats_file, is_at_rest, jobs_to_undelete, remove_group_folder, sample_seats_files,
};
pub use group::GroupHandle;
pub use plug::Service;
pub use serve::StartError;

use crate::client::Connections;
use crate::network::Network;
use crate::{Client, Member, NodeName};
use assistants::Assistants;
use data::DataFolder;
use door::Door;
use membership::Membership;
use plug::Plug;
use pool::Pool;
use room::Room;
use slots::Slots;

/// A slow disk is no quicker for being idle, so its syncs count for longer than the waits for a core do.
const SYNC_MEMORY: std::time::Duration = std::time::Duration::from_secs(3);

/// One node's replicas, which share a few threads.
#[derive(Clone)]
pub struct Host(Arc<Shared>);

struct Shared {
    name: NodeName,
    /// The start ID of the replicas that it founds. Any other draws its own.
    start: StartId,
    /// The same of its peers, as far as it has seen.
    peer_starts: Mutex<HashMap<NodeName, StartId>>,
    started: Instant,
    libraries: Arc<Libraries>,
    connections: Arc<Connections>,
    membership: Membership,
    runtime: Handle,
    /// `None` if the replicas live in memory.
    data: Option<DataFolder>,
    slots: Mutex<Slots>,
    has_reports: Notify,
    has_inquiries: Notify,
    has_unmentioned: Notify,
    has_new_tenures: Notify,
    plug: Mutex<Plug>,
    pool: Pool,
    door: Door,
    disk_lag: Lag,
    assistants: Assistants,
    copying_turns: Arc<Semaphore>,
    merging_turns: Semaphore,
    room: Room,
    /// Whether all of its replicas have been caught up at once, with room to spare on its disk.
    has_had_room: AtomicBool,
    /// Whether it has had orders. It is set anew whenever they bring groups.
    joined: watch::Sender<bool>,
    /// Why the node has stopped, once it has.
    stopped: watch::Sender<Option<String>>,
}

impl Host {
    /// A node that is a cluster of its own: one replica for each group, in memory, with no socket.
    /// Must be called within a runtime.
    pub fn in_process() -> Self {
        Self::in_process_with(1)
    }

    /// The same, which tells its control of so many search `threads`.
    pub fn in_process_with(threads: usize) -> Self {
        let (membership, control) = Membership::alone(threads);
        let host = Self::new(None, Connections::new(None, control), membership, None);
        host.take_part();
        host
    }

    fn new(
        home: Option<Member>,
        connections: Arc<Connections>,
        membership: Membership,
        data: Option<DataFolder>,
    ) -> Self {
        let name = home
            .as_ref()
            .map_or_else(NodeName::local, |it| it.name.clone());
        let placed = connections.network.as_ref().zip(home.as_ref());
        let ceiling = placed.map(|(network, home)| room::ceiling_bytes(&network.cluster(), home));
        let host = Self(Arc::new(Shared {
            room: Room::new(ceiling.unwrap_or(u64::MAX)),
            membership,
            runtime: Handle::current(),
            name,
            start: StartId(random()),
            started: Instant::now(),
            libraries: data
                .as_ref()
                .map_or_else(Arc::default, |data| data.libraries.clone()),
            connections,
            data,
            peer_starts: Mutex::default(),
            slots: Mutex::default(),
            has_reports: Notify::new(),
            has_inquiries: Notify::new(),
            has_unmentioned: Notify::new(),
            has_new_tenures: Notify::new(),
            plug: Mutex::default(),
            pool: Pool::new(),
            door: Door::new(regraft_runtime::cpu::cores()),
            disk_lag: Lag::fading_in(SYNC_MEMORY),
            assistants: Assistants::new(),
            copying_turns: Arc::new(Semaphore::new(copying::AT_ONCE)),
            has_had_room: AtomicBool::new(false),
            merging_turns: Semaphore::new(merging::AT_ONCE),
            joined: watch::Sender::new(false),
            stopped: watch::Sender::new(None),
        }));
        if let Err(cause) = host.pool().start() {
            host.stop(format!("cannot start a thread: {cause}"));
        }
        host
    }

    /// This node's name.
    pub fn name(&self) -> &NodeName {
        &self.0.name
    }

    /// The node's data folder, in which a service may keep a small file. `None` without a cluster.
    pub fn data_path(&self) -> Option<&std::path::Path> {
        self.0.data.as_ref().map(DataFolder::path)
    }

    /// The rule libraries that this node's replicas share.
    pub fn libraries(&self) -> &Arc<Libraries> {
        &self.0.libraries
    }

    /// For how long its work waits for a core.
    pub fn lag(&self) -> &Lag {
        self.pool().lag()
    }

    /// For how long its replicas wait for their syncs.
    pub(crate) fn disk_lag(&self) -> &Lag {
        &self.0.disk_lag
    }

    /// A client that reaches this node's replicas directly and shares its connections.
    pub fn client(&self) -> Client {
        Client::new(self.0.connections.clone(), Some(self.clone()))
    }

    /// Waits until the node stops, as it does when its disk fails, and tells why.
    pub async fn stopped(&self) -> String {
        let mut stopped = self.0.stopped.subscribe();
        let cause = stopped
            .wait_for(Option::is_some)
            .await
            .ok()
            .and_then(|cause| cause.clone());
        cause.unwrap_or_default()
    }

    /// Stops listening, closes every replica and lets go of the service. If it has a data folder, it
    /// blocks until no replica is using that.
    pub fn shut_down(&self) {
        self.stop("it was shut down".into());
        if self.0.data.is_some() {
            self.pool().wait_until_idle();
        }
    }

    /// Shuts down a host whose threads will never run again, and frees the work that waits for them.
    pub fn dismantle(&self) {
        self.stop("it was shut down".into());
        self.pool().clear();
    }

    fn stop(&self, cause: String) {
        self.0
            .stopped
            .send_modify(|stopped| _ = stopped.get_or_insert(cause));
        let slots = std::mem::take(&mut *self.0.slots.lock());
        slots.open().for_each(|group| group.inbox().close());
        self.0.membership.stop();
        let _plug = std::mem::take(&mut *self.0.plug.lock());
    }

    fn is_stopped(&self) -> bool {
        self.0.stopped.borrow().is_some()
    }

    fn has_joined(&self) -> bool {
        *self.0.joined.borrow()
    }

    fn pool(&self) -> &Pool {
        &self.0.pool
    }

    fn network(&self) -> Option<&Arc<Network>> {
        self.0.connections.network.as_ref()
    }
}
