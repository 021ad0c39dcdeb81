//! The groups whose logs a node has, and how each stands.

use std::sync::Arc;
use std::time::Duration;

use regraft_control::Stage;
use regraft_runtime::collections::{HashMap, HashSet};
use regraft_runtime::time::Instant;
use regraft_store::protocol::Vector;
use regraft_store::{GroupId, Seat};

use super::GroupHandle;
use super::plan::{Goal, Phase, Post};
use super::tenure::{Summary, Tenure};
use crate::NodeName;

#[derive(Default)]
pub(super) struct Slots {
    pub groups: HashMap<GroupId, Slot>,
    pub hidden: super::deleted::Hidden,
    /// Those that have been purged or discarded since the start.
    pub deleted: HashSet<GroupId>,
    /// Those that the last whole orders have left out, until control is known to have them.
    pub unmentioned: std::collections::BTreeSet<GroupId>,
    /// Those whose logs are gone, each with the number for its release, until control has been told.
    pub releases: Vec<(GroupId, u64)>,
    /// The peers whose return is being watched for.
    pub watched: HashSet<NodeName>,
    /// Whether no log may be written.
    pub is_sealed: bool,
}

impl Slots {
    pub fn open(&self) -> impl Iterator<Item = &GroupHandle> {
        self.groups.values().filter_map(Slot::handle)
    }
}

/// Where a slot's tenure is from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Source {
    Disk,
    /// With the number for its release.
    Orders(u64),
    /// The orders do not mention the group, so control was asked. If that knows nothing of it either, as
    /// after a restore, the replica runs on as the disk has it until it is [adopted](super::adoption).
    Inquiry,
}

/// What spares a replica the usual catching up. Either needs a post that is younger than the node's start.
#[derive(Clone)]
pub(super) enum HeadStart {
    Founder,
    /// With the survivors.
    Successor(Vec<Seat>),
}

/// A [`Phase`], with what belongs to it.
pub(super) enum State {
    Closed,
    Open(GroupHandle),
    Stopped(Stoppage),
    Busy,
    Merged,
    Removed,
}

pub(super) struct Stoppage {
    pub post: Post,
    pub cause: String,
    pub since: Instant,
    pub lacks_memory: bool,
    /// Whether its seat has a later holder.
    pub is_replaced: bool,
}

pub(super) struct Slot {
    pub tenure: Arc<Tenure>,
    pub source: Source,
    pub state: State,
    pub is_purged: bool,
    /// Present for as long as the log need not be opened.
    pub summary: Option<Summary>,
    /// It serves files while the log cannot be written.
    pub reader: super::sealed::Reader,
    /// For the first replica in its post.
    pub head_start: Option<HeadStart>,
    /// What earlier replicas in this process knew to be saved, and the size of that log.
    pub saved: Option<(Vector, u64)>,
    /// How long it waited after its last failure, unless it has run well since.
    pub waited: Duration,
    /// Since when it has been seen to lack saved records.
    pub lacking_since: Option<Instant>,
}

impl Slot {
    pub fn new(tenure: Arc<Tenure>, source: Source) -> Self {
        Self {
            tenure,
            source,
            state: State::Closed,
            is_purged: false,
            summary: None,
            reader: Default::default(),
            head_start: None,
            saved: None,
            waited: Duration::ZERO,
            lacking_since: None,
        }
    }

    pub fn goal(&self, own: &NodeName) -> Goal {
        match self.tenure.post_of(own) {
            _ if self.is_purged || self.tenure.stage == Stage::Abandoned => Goal::Remove,
            Some(_) if self.summary.is_some() => Goal::Rest,
            Some(post) => Goal::Serve(post),
            None => Goal::Merge,
        }
    }

    pub fn phase(&self) -> Phase {
        match &self.state {
            State::Closed => Phase::Closed,
            State::Open(group) => Phase::Open(group.post()),
            State::Stopped(stoppage) => Phase::Stopped(stoppage.post),
            State::Busy => Phase::Busy,
            State::Merged => Phase::Merged,
            State::Removed => Phase::Removed,
        }
    }

    /// An old disk may bring back the log of a group that control has abandoned. That cannot catch up, which is no
    /// fault of its node, and is kept until its job goes.
    pub fn is_stray(&self) -> bool {
        self.source == Source::Inquiry
            && match &self.state {
                State::Open(group) => !group.status().is_caught_up(),
                State::Stopped(stoppage) => stoppage.is_replaced,
                _ => false,
            }
    }

    pub fn handle(&self) -> Option<&GroupHandle> {
        match &self.state {
            State::Open(group) => Some(group),
            _ => None,
        }
    }

    pub fn stoppage(&self) -> Option<&Stoppage> {
        match &self.state {
            State::Stopped(stoppage) => Some(stoppage),
            _ => None,
        }
    }
}
