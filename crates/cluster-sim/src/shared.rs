//! What the parts of one run know of each other, outside the simulated network.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use regraft_node::{Cluster, NodeName, NodeStatus};
use regraft_runtime::random::random_range;

use crate::history::History;
use crate::receipts::Receipt;

/// How often each kind of event has happened.
pub type Tally = BTreeMap<String, u64>;

/// No code of a node reads any of this.
pub(crate) struct Shared {
    pub cluster: Cluster,
    pub history: RefCell<History>,
    pub nodes: BTreeMap<NodeName, RefCell<NodeView>>,
    /// Those of this step, to be checked, and for faults to strike at.
    pub receipts: RefCell<Vec<Receipt>>,
    /// Whether all faults have ended for good.
    pub is_calm: Cell<bool>,
    /// What each part that has yet to end is waiting for, and why.
    pub waits: RefCell<BTreeMap<String, String>>,
    pub tally: RefCell<Tally>,
}

/// One node, seen from outside.
#[derive(Default)]
pub(crate) struct NodeView {
    /// When its process last started.
    pub started: Duration,
    /// What that process last said of itself.
    pub status: Option<NodeStatus>,
    /// Whether its disk is failing.
    pub may_stop: bool,
}

impl Shared {
    pub fn new(cluster: Cluster) -> Self {
        let names = cluster.members().iter().map(|member| member.name.clone());
        Self {
            nodes: names.map(|name| (name, RefCell::default())).collect(),
            cluster,
            history: RefCell::default(),
            receipts: RefCell::default(),
            is_calm: Cell::new(false),
            waits: RefCell::default(),
            tally: RefCell::default(),
        }
    }

    pub fn count(&self, event: &str, times: u64) {
        *self.tally.borrow_mut().entry(event.into()).or_default() += times;
    }

    /// Notes that `part` is waiting, and for what. The run does not end until it [is done](Self::done).
    pub fn wait(&self, part: &str, cause: impl ToString) {
        (self.waits.borrow_mut()).insert(part.into(), cause.to_string());
    }

    pub fn done(&self, part: &str) {
        self.waits.borrow_mut().remove(part);
    }
}

/// Any whole number of milliseconds up to `longest`.
pub(crate) fn any_time(longest: Duration) -> Duration {
    Duration::from_millis(random_range(0..=longest.as_millis() as u64))
}
