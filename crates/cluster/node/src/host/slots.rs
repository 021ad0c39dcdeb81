//! The groups whose logs a node has, and how each stands.

use std::sync::Arc;
use std::time::Duration;

use regraft_control::Stage;
use regraft_runtime::collections::{HashMap, HashSet};
use regraft_runtime::time::Instant;
use regraft_store::protocol::Vector;
use regraft_store::{Bookmark, GroupId, Wire};
use serde::{Deserialize, Serialize};

use super::GroupHandle;
use super::head_start::HeadStart;
use super::packed::Packed;
use super::plan::{Goal, Phase, Post};
use super::resting::Rest;
use super::sites::Sites;
use super::tenure::Tenure;
use crate::NodeName;

#[derive(Default)]
pub(super) struct Slots {
    pub groups: HashMap<GroupId, Slot>,
    pub sites: Sites,
    pub hidden: super::deleted::Hidden,
    /// Those that have been purged or discarded since the start.
    pub deleted: HashSet<GroupId>,
    /// Those that the last whole orders have left out, until control is known to have them.
    pub unmentioned: std::collections::BTreeSet<GroupId>,
    /// Those whose logs are gone, each with the number for its release, until control has been told.
    pub releases: Vec<(GroupId, u64)>,
    /// Those of its first orders that it has no log of, until control has been told.
    pub forfeits: Vec<GroupId>,
    /// See [`NodeStatus::unmerged`](crate::NodeStatus::unmerged).
    pub unmerged: std::collections::BTreeMap<GroupId, String>,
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

/// A [`Phase`], with what belongs to it.
pub(super) enum State {
    Closed,
    Open(GroupHandle),
    Stopped(Box<Stoppage>),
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
    /// The post that it has heard of then, and what it leaves to this node if that is the holder.
    pub bequest: Option<(Post, HeadStart)>,
}

/// The entries that a replica knew to be saved, and the size of that log.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Saved(pub Vector, pub u64);

impl Wire for Saved {}

/// A node has one for each finished circuit, so all that is large or rare is behind a pointer.
pub(super) struct Slot {
    pub tenure: Arc<Tenure>,
    pub source: Source,
    pub state: State,
    pub is_purged: bool,
    /// Present for as long as the log need not be opened.
    pub rest: Option<Packed<Rest>>,
    /// Left by a replica that has closed for want of use, until the next is open.
    pub bookmark: Option<Packed<Bookmark>>,
    /// A bit for each seat that control takes to be caught up.
    pub whole_seats: u8,
    /// It serves files while the log cannot be written.
    pub reader: Option<super::sealed::Reader>,
    /// For the first replica in its post.
    pub head_start: Option<Box<HeadStart>>,
    /// What earlier replicas in this process knew.
    pub saved: Option<Packed<Saved>>,
    /// How long it waited after its last failure, unless it has run well since.
    pub waited: Duration,
    /// Since when it has been seen to lack saved records.
    pub lacking_since: Option<Instant>,
    /// Whether control waits to hear that it has [caught up again](regraft_control::Holder::has_restarted).
    pub owes_word: bool,
}

impl Slot {
    pub fn new(tenure: Arc<Tenure>, source: Source) -> Self {
        Self {
            tenure,
            source,
            state: State::Closed,
            is_purged: false,
            rest: None,
            bookmark: None,
            whole_seats: 0,
            reader: None,
            head_start: None,
            saved: None,
            waited: Duration::ZERO,
            lacking_since: None,
            owes_word: false,
        }
    }

    pub fn goal(&self, own: &NodeName) -> Goal {
        match self.tenure.post_of(own) {
            _ if self.is_purged || self.tenure.stage == Stage::Abandoned => Goal::Remove,
            Some(_) if self.rest.is_some() => Goal::Rest,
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
