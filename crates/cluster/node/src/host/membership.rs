//! A node's part in control.
//!
//! ```text
//!  start ─▶ is the folder of this history? ─▶ open the stored replicas ─▶ join ─▶ heartbeats ⇄ orders
//!            │ no: stop       (control is away: go by its peers)           ▲
//!            ▼                                                             │
//!           exit                                 a new cluster: founding ──┘
//! ```
//!
//! Beside that, every node runs a [`Controller`], which sleeps until the leader makes it a voter.

mod calls;
mod founding;
mod heartbeats;
mod import;
mod recognition;
mod record;
mod refusal;
pub(crate) mod voter;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use regraft_control::{FolderId, Profile, Settings};
use regraft_controller::{Controller, Reporter};
use regraft_runtime::sync::Mutex;
use tokio::sync::{Notify, watch};

pub(crate) use self::calls::{Ask, Told};
pub(crate) use self::founding::Consent;
pub use self::import::{Import, JobIds};
use self::record::Keeper;
pub(super) use self::record::cluster_of;
pub(crate) use self::record::keeping_home;
pub use self::record::{check_member_file, sample_member_files};
use super::Host;
use crate::Member;
use crate::cluster::Keys;

/// What a node is started with, besides its cluster file and its data folder.
pub struct Startup {
    /// What it is. It need not be in the cluster file.
    pub member: Member,
    /// Its search threads.
    pub threads: usize,
    /// How an earlier release's jobs enter the cluster.
    pub import: Option<Arc<dyn Import>>,
}

pub(super) struct Membership {
    /// What it says of itself, but for its memory. It joins again whenever that changes.
    profile: watch::Sender<Profile>,
    /// `None` until its log has been read.
    controller: watch::Sender<Option<Arc<Controller>>>,
    /// `None` in a run with no cluster.
    keeper: Option<Keeper>,
    founding: founding::Founding,
    importing: import::Importing,
    /// `None` until it has joined.
    reporter: Mutex<Option<Reporter>>,
    /// Why it has had no orders since it started, unless it has.
    obstacle: Mutex<Option<String>>,
    /// Whether a voter, its peers or an operator have spoken for the folder.
    may_take_log: AtomicBool,
    /// The nodes that have said that they were refused, each with how often it had joined by then.
    refused: Mutex<BTreeMap<crate::NodeName, Option<u64>>>,
    /// Whether it [has led a restore](Host::has_led_a_restore).
    has_led_a_restore: AtomicBool,
    is_full: AtomicBool,
    /// As in its last orders.
    shortages: Mutex<BTreeMap<regraft_control::JobKey, u64>>,
    wants_whole_orders: Notify,
    is_leaving: Notify,
}

impl Membership {
    fn new(profile: Profile, controller: Option<Arc<Controller>>) -> Self {
        Self {
            profile: watch::Sender::new(profile),
            controller: watch::Sender::new(controller),
            keeper: None,
            founding: founding::Founding::default(),
            importing: import::Importing::default(),
            reporter: Mutex::default(),
            obstacle: Mutex::new(Some(heartbeats::NO_LEADER.into())),
            may_take_log: AtomicBool::new(false),
            refused: Mutex::default(),
            has_led_a_restore: AtomicBool::new(false),
            is_full: AtomicBool::new(false),
            shortages: Mutex::default(),
            wants_whole_orders: Notify::new(),
            is_leaving: Notify::new(),
        }
    }

    /// For a run in one process. Must be called within a runtime.
    pub fn alone(threads: usize) -> (Self, Arc<regraft_controller::Link>) {
        let controller = Controller::alone(Settings {
            repair_after_ms: u64::MAX,
            allows_few_hosts: true,
        });
        let profile = Profile {
            name: crate::NodeName::local().to_string(),
            address: String::new(),
            machine: String::new(),
            zone: None,
            folder: FolderId(0),
            memory_bytes: 0,
            stores: true,
            threads: threads as u32,
        };
        let link = controller.link().clone();
        (Self::new(profile, Some(controller)), link)
    }

    /// For a node with the data folder `data`. It writes nothing there.
    pub fn stored(startup: Startup, data: &std::path::Path, keys: &Keys) -> io::Result<Self> {
        let (keeper, member) = (Keeper::read(data, keys)?, &startup.member);
        let groups = regraft_runtime::fs::read_dir(&data.join(super::data::GROUPS_FOLDER));
        if !member.store && groups.is_ok_and(|it| it.is_empty()) {
            keeper.forget_history();
        }
        let profile = Profile {
            name: member.name.to_string(),
            address: member.address().to_string(),
            machine: member.machine(),
            zone: member.zone.clone(),
            folder: keeper.folder(),
            memory_bytes: 0,
            stores: member.store,
            threads: startup.threads as u32,
        };
        let mut membership = Self::new(profile, None);
        membership.keeper = Some(keeper);
        membership.importing = import::Importing::new(startup.import);
        Ok(membership)
    }

    /// Ends its part in the log.
    pub fn stop(&self) {
        self.controller.send_replace(None);
    }
}

impl Host {
    /// What [`Host::stopped`] says of a node that `cluster remove` has taken out.
    pub const REMOVED: &str = "it has been removed from the cluster";

    pub(super) fn take_part(&self) {
        if let (Some(network), Some(keeper)) = (self.network(), &self.0.membership.keeper) {
            keeper.teach(network);
            self.spawn_for_control(self.clone().vote(network.clone()));
            self.spawn(self.clone().stand_for_founder(network.clone()));
            self.spawn(self.clone().spend_token(network.clone()));
            self.spawn(self.clone().import_late());
            self.spawn(self.clone().outlive_two_of_three());
            self.spawn(self.clone().knock(network.clone()));
            self.spawn(self.clone().follow_own_entry(network.clone()));
        }
        self.spawn_for_control(self.clone().follow_control());
    }

    /// For its replicas' reports, once it has joined. It has the node's ID.
    pub fn reporter(&self) -> Option<Reporter> {
        self.0.membership.reporter.lock().clone()
    }

    /// See [`Assignment::shortages`](regraft_control::Assignment::shortages).
    pub(super) fn shortages(&self) -> BTreeMap<regraft_control::JobKey, u64> {
        self.0.membership.shortages.lock().clone()
    }

    /// Has the next orders be whole, and [confirmed](regraft_controller::Recency) after this call.
    pub fn confirm_seats(&self) {
        self.0.membership.wants_whole_orders.notify_one();
    }

    /// Looks at this node's copy of control's state, if it has one. That may be old.
    pub fn glance_at_control<T>(
        &self,
        look: impl FnOnce(&regraft_control::State) -> T,
    ) -> Option<T> {
        self.controller()?.glance(look)
    }

    pub(super) fn controller(&self) -> Option<Arc<Controller>> {
        self.0.membership.controller.borrow().clone()
    }

    /// The same, once its log has been read.
    async fn started_controller(&self) -> Arc<Controller> {
        let mut controllers = self.0.membership.controller.subscribe();
        let started = controllers.wait_for(Option::is_some).await;
        (started.ok().and_then(|it| it.clone())).expect("the host holds the sender")
    }

    fn profile(&self) -> Profile {
        Profile {
            memory_bytes: self.0.room.capacity(),
            ..self.0.membership.profile.borrow().clone()
        }
    }
}
