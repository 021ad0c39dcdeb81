//! What a node says about itself.

use std::collections::BTreeMap;

use regraft_circuit::Cost;
use regraft_diff::Rank;
use regraft_store::protocol::Vector;
use regraft_store::{BestAnswer, GroupId, Stats};
use serde::{Deserialize, Serialize};

/// One node at one moment.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeStatus {
    /// Its process ID.
    pub process: u32,
    /// Seconds since it started.
    pub uptime_seconds: f64,
    /// Seconds of processor time that it has used.
    pub cpu_seconds: f64,
    /// Its resident memory.
    pub memory_bytes: u64,
    /// The most resident memory that it has had.
    pub peak_memory_bytes: u64,
    /// Its open connections, in and out.
    pub connections: u64,
    /// What it has sent, before encryption.
    pub sent_bytes: u64,
    /// What it has received, after decryption.
    pub received_bytes: u64,
    /// Whether it has had orders since it started.
    pub joined: bool,
    /// Its part in control.
    pub control: ControlStatus,
    /// Its replicas, in order of ID.
    pub groups: Vec<GroupStatus>,
    /// Whether it has further logs, of groups that control does not know.
    pub has_strays: bool,
    /// A group of its own whose reads are stale, since a former holder may have more of it.
    pub doubtful: Option<GroupId>,
    /// Its replicas that have stopped, and why. They are not among `groups`.
    pub stopped: BTreeMap<GroupId, String>,
    /// The logs of its former seats that it cannot read, and so cannot offer to their groups, and why.
    pub unmerged: BTreeMap<GroupId, String>,
    /// Why its disk can take nothing more, if it is to store anything.
    pub disk_fault: Option<String>,
    /// What it has tried for some seconds, in vain.
    pub hindrances: regraft_control::Hindrances,
    /// What its [`Service`](crate::Service) adds.
    pub readings: Vec<Reading>,
}

impl NodeStatus {
    /// Whether the node has had orders and has not stalled, and all of its replicas run and have caught up.
    pub fn is_ready(&self) -> bool {
        self.joined
            && self.control.obstacle.is_none()
            && self.control.log_fault.is_none()
            && self.hindrances.stall.is_none()
            && self.stopped.is_empty()
            && self.groups.iter().all(GroupStatus::is_caught_up)
    }

    /// Its replica of `id`.
    pub fn group(&self, id: GroupId) -> Option<&GroupStatus> {
        let place = self.groups.binary_search_by_key(&id, |group| group.id);
        place.ok().map(|place| &self.groups[place])
    }

    /// The figures that the operating system keeps for this process.
    pub fn of_process() -> Self {
        use nix::sys::resource::{UsageWho, getrusage};
        use nix::sys::time::TimeValLike;
        use regraft_runtime::simulator::unless_simulated;

        let mut status = Self {
            process: unless_simulated(|| Some(std::process::id())).unwrap_or(0),
            ..Self::default()
        };
        if let Some(usage) = unless_simulated(|| getrusage(UsageWho::RUSAGE_SELF).ok()) {
            let unit = if cfg!(target_os = "macos") { 1 } else { 1024 };
            status.peak_memory_bytes = usage.max_rss() as u64 * unit;
            status.cpu_seconds =
                (usage.user_time() + usage.system_time()).num_microseconds() as f64 / 1e6;
        }
        status.memory_bytes = regraft_runtime::memory::resident_bytes().unwrap_or(0);
        status
    }
}

/// One node's part in control.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ControlStatus {
    /// Why it has had no orders since it started, unless it has.
    pub obstacle: Option<String>,
    /// Why its own copy of the log was not seen on its disk just now, unless it was.
    pub log_fault: Option<String>,
    /// Its picture of the log's voters.
    pub log: regraft_consensus::Status,
    /// Whether it has read its own disk. Until then the rest says nothing.
    pub has_read_log: bool,
    /// How far its own copy of the log is committed, if it has one.
    pub committed: Option<regraft_consensus::Stamp>,
    /// Whether its folder has an earlier release's jobs, which no control has taken over.
    pub awaits_import: bool,
    /// The IDs of the jobs in its own copy of the log, while it knows of no leader.
    pub jobs: std::collections::BTreeSet<String>,
    /// How the cluster's groups stand, if it leads.
    pub health: Option<regraft_control::Health>,
    /// How many cores the running jobs can keep busy, likewise.
    pub wanted_cores: u64,
    /// The nodes that have told it that their folders are from another history, and have not joined since.
    pub refused: std::collections::BTreeSet<crate::NodeName>,
}

/// Which entries one replica has at one moment. Unlike counts, these can be compared between replicas.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Holdings {
    /// All that it holds, and so all that it has acknowledged.
    pub held: Vector,
    /// Those that it knows to be saved.
    pub saved: Vector,
    /// How many diffs those have. They are the first in its own order.
    pub saved_diffs: u64,
    /// Whether those that it holds have a [halt](regraft_store::Halt) or a closure.
    pub is_halted: bool,
    /// Its word is void if another's generations [replace](regraft_store::Generations::replaces) its seat.
    pub generations: regraft_store::Generations,
}

/// One replica at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupStatus {
    /// Its group.
    pub id: GroupId,
    /// Whether it answers clients.
    pub ready: bool,
    /// Whether it does so without having caught up, for want of one peer.
    pub stale: bool,
    /// Whether its node reaches too few peers for a save, or what it holds has long waited for one.
    pub cannot_save: bool,
    /// Grows whenever it knows more to be saved.
    pub version: u64,
    /// The cost of the input, once that is saved.
    pub input_cost: Option<Cost>,
    /// The best selection that it knows to be saved.
    pub best: Option<Rank>,
    /// Its counters.
    pub stats: Stats,
}

impl GroupStatus {
    pub(crate) fn opening(id: GroupId) -> Self {
        Self {
            id,
            ready: false,
            stale: false,
            cannot_save: false,
            version: 0,
            input_cost: None,
            best: None,
            stats: Stats::default(),
        }
    }

    /// Whether it holds all that was saved before it started.
    pub fn is_caught_up(&self) -> bool {
        self.ready && !self.stale
    }

    /// Whether the replica has caught up and holds the saved input.
    pub fn is_serving(&self) -> bool {
        self.ready && self.input_cost.is_some()
    }

    /// What the replica would say of its best, if all that it has acknowledged is saved. It publishes
    /// its status between each sync and the acknowledgement of that.
    pub(crate) fn settled_best(&self) -> Option<BestAnswer> {
        let (best, settled) = (self.best, self.stats.unsaved_bytes == 0);
        (self.ready && !self.stale && settled).then_some(BestAnswer {
            best,
            settled,
            generations: self.stats.generations,
        })
    }

    /// The cost of the best selection, or of the input if there is none.
    pub fn cost(&self) -> Option<Cost> {
        self.best.map(|rank| rank.cost).or(self.input_cost)
    }
}

/// A number that a [`Service`](crate::Service) adds to its node's status and metrics.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reading {
    /// A Prometheus name, without the prefix `regraft_` or the suffix `_total`.
    pub name: String,
    /// One sentence on what it measures.
    pub help: String,
    /// Whether it only grows, so that its rate is what matters.
    pub is_counter: bool,
    /// The group that it is about, if it is about one.
    pub group: Option<GroupId>,
    /// The number.
    pub value: f64,
}

impl Reading {
    /// A number that goes up and down.
    pub fn gauge(name: &str, help: &str, value: f64) -> Self {
        Self {
            name: name.into(),
            help: help.into(),
            is_counter: false,
            group: None,
            value,
        }
    }

    /// A running total.
    pub fn counter(name: &str, help: &str, value: f64) -> Self {
        Self {
            is_counter: true,
            ..Self::gauge(name, help, value)
        }
    }

    /// The same reading, about one group.
    pub fn of(self, group: GroupId) -> Self {
        Self {
            group: Some(group),
            ..self
        }
    }
}
