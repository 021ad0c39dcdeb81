//! What the parts of one run know of each other, outside the simulated network.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use regraft_control::State;
use regraft_node::{Cluster, Host, Member, NodeName, NodeStatus};
use regraft_runtime::random::random_range;
use tokio::time::sleep;

use crate::history::History;

pub(crate) const RETRY: Duration = Duration::from_millis(250);

/// How often each kind of event has happened.
pub type Tally = BTreeMap<String, u64>;

/// No code of a node reads any of this.
pub(crate) struct Shared {
    pub cluster: Cluster,
    pub history: RefCell<History>,
    pub nodes: BTreeMap<NodeName, RefCell<NodeView>>,
    /// The nodes that a receipt has named in this step, for faults to strike at.
    pub holders: RefCell<Vec<NodeName>>,
    /// How many voters control had when a leader last said.
    pub voters: Cell<usize>,
    /// Whether the next node is to speak for the deposed owners.
    pub has_late_commands: Cell<bool>,
    /// Whether all faults have ended for good.
    pub is_calm: Cell<bool>,
    /// What each part that has yet to end is waiting for, and why.
    pub waits: RefCell<BTreeMap<String, String>>,
    pub tally: RefCell<Tally>,
}

/// Whether a machine is meant to be in the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fate {
    /// It may join later.
    Spare,
    Member,
    Leaving,
    /// It has been removed or destroyed.
    Gone,
}

/// One node, seen from outside.
pub(crate) struct NodeView {
    pub member: Member,
    pub fate: Fate,
    /// That of its process, while it runs.
    pub host: Option<Host>,
    /// When its process last started.
    pub started: Duration,
    /// What that process last said of itself.
    pub status: Option<NodeStatus>,
    /// Whether its disk is failing.
    pub may_stop: bool,
    /// Whether it has been told that its machine is to be taken away.
    pub has_notice: bool,
}

impl Shared {
    /// Any of `members` that the cluster file does not list are spare.
    pub fn new(cluster: Cluster, members: Vec<Member>) -> Self {
        let view = |member: Member| NodeView {
            fate: cluster
                .member(&member.name)
                .map_or(Fate::Spare, |_| Fate::Member),
            member,
            host: None,
            started: Duration::ZERO,
            status: None,
            may_stop: false,
            has_notice: false,
        };
        Self {
            nodes: members
                .into_iter()
                .map(|it| (it.name.clone(), view(it).into()))
                .collect(),
            cluster,
            history: RefCell::default(),
            holders: RefCell::default(),
            voters: Cell::new(0),
            has_late_commands: Cell::new(false),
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

    /// Has `part` repeat `attempt` until it succeeds.
    pub async fn insist<T>(
        &self,
        part: &str,
        action: &str,
        attempt: impl AsyncFn() -> Result<T>,
    ) -> T {
        self.wait(part, action);
        loop {
            match attempt().await {
                Ok(outcome) => return outcome,
                Err(error) => self.wait(part, format!("{action}: {error:#}")),
            }
            sleep(RETRY).await;
        }
    }

    /// Looks at the latest state of control that any running node has.
    pub fn control<T>(&self, look: impl FnOnce(&State) -> T) -> Option<T> {
        let proposals = |it: &&RefCell<NodeView>| {
            it.borrow()
                .host
                .as_ref()?
                .glance_at_control(|it| it.version().proposals)
        };
        let latest = self.nodes.values().max_by_key(proposals)?;
        latest.borrow().host.as_ref()?.glance_at_control(look)
    }

    /// Why the cluster is not yet as if no fault had struck, unless it is.
    pub fn unrest(&self) -> Option<String> {
        let unready = self.nodes.iter().find_map(|(node, view)| {
            let view = view.borrow();
            let NodeView { fate, status, .. } = &*view;
            let is_ready = status.as_ref().is_some_and(NodeStatus::is_ready) && !view.has_notice;
            (*fate == Fate::Leaving || *fate == Fate::Member && !is_ready)
                .then(|| format!("{node} is {fate:?}: {}", ailments(status.as_ref())))
        });
        let is_as_it_should_be = |state: &State| {
            self.nodes.iter().all(|(node, view)| {
                // A worker that has gone must be no member at all.
                let is_counted = state
                    .node_named(node.as_str())
                    .is_some_and(|it| state.nodes()[&it].is_up() || !view.borrow().member.store);
                is_counted == (view.borrow().fate == Fate::Member)
            })
        };
        let is_quiet = self.is_calm.get() && self.control(is_as_it_should_be) == Some(true);
        unready.or((!is_quiet).then(|| "control to know who is up".into()))
    }
}

/// Any whole number of milliseconds up to `longest`.
pub(crate) fn any_time(longest: Duration) -> Duration {
    Duration::from_millis(random_range(0..=longest.as_millis() as u64))
}

/// What keeps a node from being ready.
pub(crate) fn ailments(status: Option<&NodeStatus>) -> String {
    let Some(NodeStatus {
        control,
        stopped,
        groups,
        ..
    }) = status
    else {
        return "it does not run".into();
    };
    let behind = groups.iter().filter(|it| !it.is_caught_up());
    let behind =
        Vec::from_iter(behind.map(|it| (it.id.to_string(), it.ready, it.stats.generations)));
    format!(
        "{:?}, {:?}; stopped: {stopped:?}; behind: {behind:?}",
        control.obstacle, control.log
    )
}
