//! What is asked of control, and what it answers.

use std::collections::{BTreeMap, BTreeSet};

use regraft_consensus::{Follower, Peer, Stamp};
use regraft_control::{
    Assignment, Brief, CircuitId, Command, Fate, Fence, Health, Heartbeat, Hindrances, Job, JobKey,
    JobNews, JobSummary, Load, NewGroup, Node, NodeId, Opening, Outcome, Postings, Refusal,
    Seating, Version,
};
use regraft_store::{GroupId, Wire};
use serde::{Deserialize, Serialize};

/// How far a node has followed control. It stores this together with what it has done on that word.
pub type Position = (Version, Stamp);

/// How recent a node's orders must be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Recency {
    /// No older than its last. A deposed leader may give them.
    Usual,
    /// With all that was decided before it asked. Only such orders confirm the seats of a replica that has started.
    Confirmed,
}

/// What a node's workers are doing, and what hinders it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activity {
    /// How many have a tile of each job.
    pub threads: Vec<(JobKey, u32)>,
    /// What it has tried in vain.
    pub hindrances: Hindrances,
    /// How its cores keep up.
    pub load: Load,
}

/// A heartbeat, which asks for orders.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Beat {
    /// Who is there.
    pub heartbeat: Heartbeat,
    /// What its workers are doing.
    pub activity: Activity,
    /// How far it has followed control.
    pub position: Option<Position>,
    /// Whether it has had no orders since it started, and so needs them whole.
    pub is_first: bool,
    /// How recent they must be.
    pub recency: Recency,
}

/// A request. Each is safe to repeat.
#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// A node is there. The answer waits a while for news.
    Beat(Beat),
    /// Apply these.
    Propose(Vec<Command>),
    /// Choose nodes for these, and place them.
    Place(Vec<NewGroup>),
    /// Is this moment part of the cluster's history?
    Recognise(Stamp),
    /// Where are the members of these names?
    Find(Vec<String>),
    /// May a node stay that has followed control so far?
    Admit(Position),
    /// How does the cluster stand?
    Overview,
    /// How does the job with this ID stand?
    Job(String),
    /// How do all jobs stand?
    Jobs,
    /// What has changed in this job since? The answer waits a while for news.
    Watch(JobKey, Option<Version>),
    /// How does this circuit stand?
    Circuit(CircuitId),
    /// What does the owner of this epoch start from?
    Start(Fence),
    /// Where are this job's groups?
    Groups(JobKey),
    /// Where are these groups?
    Locate(Vec<GroupId>, Recency),
    /// Who holds their seats, by all that is decided so far, and even if their jobs are hidden?
    Seats(Vec<GroupId>),
    /// What has become of the job with this ID?
    Fate(String),
    /// What must a worker know of these regions?
    Openings(Vec<GroupId>),
    /// This node has tested its link. Was it slow?
    Link(NodeId, bool),
    /// For such a test. Any node answers this and the next.
    Ballast(Vec<u8>),
    /// What is the cluster's time, by its own clocks?
    Time,
    /// Pass this encoded request on to the leader, which the caller cannot reach. Any voter does.
    Relay(Vec<u8>),
    /// For how long has it run? Any node answers.
    Uptime,
    /// What are this job's circuits, even if it is hidden?
    Circuits(JobKey),
}

impl Request {
    /// Whether a sound leader may keep it waiting for news.
    pub(crate) fn may_be_held(&self) -> bool {
        matches!(
            self,
            Self::Beat(Beat {
                is_first: false,
                ..
            }) | Self::Watch(_, Some(_))
        )
    }
}

/// The answer to a heartbeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Orders {
    /// What the node is to hold and own.
    pub assignment: Assignment,
    /// Whether that has all of its groups, and not just those that have changed.
    pub is_whole: bool,
    /// How recent it is.
    pub recency: Recency,
    /// What its workers may search, if that has changed.
    pub postings: Option<Postings>,
    /// The cluster's time.
    pub now_ms: u64,
    /// How many members the cluster has.
    pub members: u32,
    /// The contacts with which it is to test its link, if any.
    pub link_test: Vec<String>,
    /// The moment of the log that this was read from.
    pub stamp: Stamp,
}

/// How the cluster stands.
#[derive(Debug, Serialize, Deserialize)]
pub struct Overview {
    /// Its groups.
    pub health: Health,
    /// Its members.
    pub nodes: Vec<(NodeId, Node)>,
    /// How many seats each of them has, if it has any.
    pub seats: BTreeMap<NodeId, usize>,
    /// The names of those that have no vote, and are [dispensable](regraft_control::State::is_dispensable).
    pub dispensable: BTreeSet<String>,
    /// See [`State::departed`](regraft_control::State::departed).
    pub departed: Vec<String>,
    /// The last few of them that were workers, if no search thread is left.
    pub last_workers: Vec<String>,
    /// The voters.
    pub voters: Vec<Peer>,
    /// Whether they are those that the leader wants.
    pub are_voters_settled: bool,
    /// How far it has got.
    pub version: Version,
    /// The leader's [contact](crate::peer_of).
    pub leader: String,
    /// The other voters, and those that are about to be.
    pub followers: Vec<Follower>,
}

/// What the leader answers.
#[derive(Debug, Serialize, Deserialize)]
pub enum Answer {
    /// To [`Request::Beat`].
    Orders(Box<Orders>),
    /// To [`Request::Propose`]: one for each command.
    Outcomes(Vec<Outcome>),
    /// To [`Request::Place`]: the seats of each group, unless it has been given up since.
    Placed(Vec<Result<Option<Seating>, Refusal>>),
    /// To [`Request::Recognise`] and [`Request::Admit`].
    Recognised,
    /// To [`Request::Find`]: the name and address of each that there is.
    Addresses(Vec<(String, String)>),
    /// To [`Request::Overview`].
    Overview(Box<Overview>),
    /// To [`Request::Job`].
    Job(JobKey, Box<Job>),
    /// To [`Request::Jobs`].
    Jobs(Vec<JobSummary>),
    /// To [`Request::Watch`].
    News(Box<JobNews>),
    /// To [`Request::Circuit`].
    Brief(Box<Brief>),
    /// To [`Request::Start`], with the seats of its input's group.
    Start(Box<(Brief, Option<Seating>)>),
    /// To [`Request::Groups`].
    Groups(Vec<Seating>),
    /// To [`Request::Locate`] and [`Request::Seats`]: one for each group.
    Seatings(Vec<Option<Seating>>),
    /// To [`Request::Fate`].
    Fate(Fate),
    /// To [`Request::Openings`]: those that have not ended.
    Openings(Vec<Opening>),
    /// To [`Request::Link`] and [`Request::Ballast`].
    Noted,
    /// To [`Request::Time`].
    Time(Option<u64>),
    /// To [`Request::Uptime`].
    Uptime(crate::timekeeping::Uptime),
    /// To [`Request::Circuits`].
    Circuits(Vec<regraft_control::Circuit>),
}

/// Why there is no answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// The request may have had its effect all the same.
    #[error("control has no leader within reach, or too few voters to confirm anything")]
    NoLeader,
    /// The node has acted on decisions that a restore or a recovery has undone, or on another cluster's.
    #[error("its data folder is from another history of the cluster")]
    Foreign,
    /// It will be refused again.
    #[error(transparent)]
    Refused(#[from] Refusal),
}

/// What any node answers.
#[derive(Debug, Serialize, Deserialize)]
pub struct Reply {
    /// [`Error::NoLeader`], unless it leads.
    pub answer: Result<Answer, Error>,
    /// Where else to ask: the leader that it knows of, and then the voters.
    pub addresses: Vec<String>,
    /// The cluster's time, if it leads and its voters bear that out.
    pub now_ms: Option<u64>,
    /// On how many machines its state has storing members, counted up to three.
    pub machines: usize,
}

impl Wire for Request {}
impl Wire for Reply {}
