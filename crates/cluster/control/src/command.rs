//! What the log holds. It is stored, so variants and fields keep their order, and a new format gets a
//! new variant.

use regraft_circuit::Cost;
use regraft_store::{Generations, GroupId, Seat, Wire};
use serde::{Deserialize, Serialize};

use crate::adoption::Adoption;
use crate::deletion::JobFence;
use crate::group::NewGroup;
use crate::ids::{CircuitId, ClusterEpoch, JobKey, NodeId};
use crate::job::{Best, Ending, Input, NewPiece, Round, Submission, Timing};
use crate::node::{Condition, Profile};

/// One entry of the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Proposal {
    /// An entry of 0.4.0. It is only ever replayed, and by the rules of that release.
    V1 {
        /// As in [`Proposal::V2`].
        now_ms: u64,
        /// Likewise.
        commands: Vec<Command>,
    },
    /// Commands that are applied in order, each by itself.
    V2 {
        /// The cluster's time, as its leader has counted on from the last proposal. An earlier one
        /// than that changes nothing.
        now_ms: u64,
        /// None, if only the time is to move.
        commands: Vec<Command>,
    },
}

impl Wire for Proposal {}

impl Proposal {
    /// Its time and its commands.
    pub fn into_parts(self) -> (u64, Vec<Command>) {
        let (Self::V1 { now_ms, commands } | Self::V2 { now_ms, commands }) = self;
        (now_ms, commands)
    }
}

/// Shows that a command comes from a circuit's current owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence {
    /// The circuit.
    pub circuit: CircuitId,
    /// Its [epoch](crate::Circuit::epoch) when the owner was assigned.
    pub epoch: u32,
}

/// One change. Any may be sent again after a lost answer, and then does nothing a second time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// A leader's first command. If a restore has made control forget a job, its key is not given again.
    BeginEpoch(ClusterEpoch),

    /// Adds a node, or takes the new profile of one that has started again. Another data folder may take
    /// over the name of a node that is down, with its seats. A member, or one that was removed, must give its count of
    /// [starts](crate::Node::starts), so that an earlier start cannot undo a later one.
    Join(Profile, u64),
    /// Records what the leader hears of a node.
    Mark(NodeId, Condition),
    /// Has a node hand over its seats, its circuits and its vote, if it still has this count of starts. One that runs
    /// must leave five storing machines.
    Drain(NodeId, u64),
    /// Forgets a node that is down or drained, and has no seat that another could take.
    Remove(NodeId),

    /// Seats a new group on these nodes.
    Place(NewGroup, Vec<NodeId>),
    /// Gives a seat to another node.
    Reseat {
        /// The group.
        group: GroupId,
        /// The seat.
        seat: Seat,
        /// The generation that it must still have.
        generation: u32,
        /// The new holder.
        to: NodeId,
    },
    /// Adds a seat to a group that has fewer than five.
    Widen(GroupId, NodeId),
    /// Records whether a replica holds all that its group has saved.
    Report {
        /// The group.
        group: GroupId,
        /// The replica's seat.
        seat: Seat,
        /// The generation under which it holds that.
        generation: u32,
        /// Whether it does.
        is_caught_up: bool,
        /// The node's start, and a number that rises with each of its reports.
        order: (u64, u64),
    },
    /// Says that a former holder's log is merged into the group. The number is
    /// its [`Holding::left`](crate::Holding::left), since a node may lose a seat in one group twice.
    Release(GroupId, NodeId, u64),
    /// Has a group that has lost its majority go on from what its survivors hold. It keeps its ID, and
    /// every generation rises. The holders that are away merge their logs if they return.
    Succeed {
        /// The group.
        group: GroupId,
        /// The generation that its first seat must still have.
        generation: u32,
        /// The node for each seat: its holder, a new one, or a former one that is back with its log.
        nodes: Vec<NodeId>,
    },

    /// Begins a job with circuits of these names. Its time runs from now. With none, it only holds
    /// [bare](crate::Purpose::Bare) groups. The ID of a deleted job is refused.
    Submit(Submission, Vec<String>),
    /// Says that a circuit's input is saved, so that it can have an owner.
    Upload(CircuitId, Input),
    /// Brings a job's deadline forward to now.
    Stop(JobKey),
    /// Brings one circuit's deadline forward to this time.
    Due(CircuitId, u64),
    /// Stops a job, and hides it for [a week](crate::RETENTION_MS). If it is hidden already, that is known to be wanted.
    Delete(JobFence),

    /// Deposes the owner of this epoch, if there is one, for this node.
    Assign(Fence, NodeId),
    /// Cuts a circuit anew, and opens the new regions to workers.
    CommitRound(Fence, Round),
    /// Moves the ends of the search of all current regions, either way.
    Retime(Fence, Timing),
    /// Gives up a group that was placed for a round which will not be committed.
    Abandon(Fence, GroupId),
    /// Gives a circuit up, for another owner.
    Resign(Fence),
    /// Reports a best. One that is no cheaper than the last changes nothing.
    Improve(Fence, Best),
    /// Says that every copy of this best is lost, so that what is left can be reported.
    Retract(Fence, Best),
    /// Ends a circuit, for good.
    Finish(Fence, Ending),

    /// Changes the settings. The leader sends it for as long as they are not its own, which mends a late one.
    Configure(crate::Settings),
    /// Says that decisions may have been lost, for the time with this number. Every seat and owner is put
    /// above any that those could have made. So all nodes that have followed control before may stay.
    Recover(u32),
    /// Removes a job for good whose user has deleted it, once its time has come. The node is that of a full disk, for
    /// which 0.4.0 did so sooner.
    Purge(JobFence, Option<NodeId>),

    /// Says that a huge circuit of this cost is cut into so many pieces. The first word stands.
    Split(Fence, Cost, u32),
    /// Adds a piece of such a circuit to its job, so that it gets an owner.
    AddPiece(Fence, NewPiece),

    /// Moves the time on to this, after a blackout in which it stood still. Clocks may be wrong, so it goes
    /// no further than the last running job's deadline, and finished jobs are kept for that much longer.
    SkipTo(u64),

    /// Hides a job with this ID that only nodes have: one that control has forgotten, or one whose purge may be
    /// another history's.
    SetAside(JobFence, String),
    /// Says that a job's deletion may be another history's, so that it is named, and stays until a user deletes it.
    Doubt(JobFence),
    /// Brings a hidden job back. It is then kept until it is deleted again, whatever its `keep_ms` was.
    Undelete(JobFence),

    /// Records that a bare group or a region has saved its input, and a selection of this cost. Its
    /// [mark](crate::Job::attested) only falls.
    Attest(GroupId, Option<Cost>),

    /// Takes in what only nodes have of a job that is not running, so that it is repaired. It is listed, unless it
    /// is hidden. [`Adoption::commands`] makes these.
    Adopt {
        /// Some of its groups and circuits.
        part: Box<Adoption>,
        /// The place of the first of those circuits.
        first: u32,
        /// How many the job has. Each is [forgotten](Ending::Forgotten) until a part brings it.
        count: u32,
    },
    /// [`Command::SetAside`] for a purged job only, from a node that holds it and was away from its deletion to
    /// its purge.
    Retain(JobFence, String),
    /// Tells of an earlier release's folders.
    Earlier(crate::Earlier),

    /// Gives back the memory of a bare group whose input is [overdue](crate::Job::awaits_input). It keeps its logs,
    /// and has its memory again if that input is attested after all.
    Lapse(GroupId),

    /// Forgets a node that stores nothing, if it still has this count of starts. Its circuits lose their owner.
    Forget(NodeId, u64),
    /// [`Command::Join`] for a running node that is no longer a member. It is refused if that was removed.
    Return(Profile, u64),

    /// A [`Command::Report`] of a replica that has a log, and cannot catch up from its peers. If no other holder
    /// serves, it counts as the one that does, so that a [successor](Command::Succeed) begins from it.
    Volunteer {
        /// The group.
        group: GroupId,
        /// The replica's seat.
        seat: Seat,
        /// The generation under which it holds that.
        generation: u32,
        /// As in a report.
        order: (u64, u64),
    },

    /// Says that a node lacks the room for a job whose user has deleted it, of which it has so many bytes. It is to
    /// drop the logs that three others have. If most holders have said so, the job is purged.
    Short(JobFence, NodeId, u64),
    /// Takes that back, so that the node has its copies again.
    Room(JobKey, NodeId),

    /// Gives a circuit up until these groups wait for no absent holder. It has no owner meanwhile.
    Postpone(Fence, Vec<GroupId>),
    /// Has no running circuit wait for a node, if it still has this count of starts. It counts as down until it is heard.
    GiveUp(NodeId, u64),
    /// Says that a node has come to a group with no log of it.
    Forfeit(GroupId, NodeId),

    /// Takes back the [drain](Command::Drain) of a node that the cluster cannot do without, if it still has this count of starts.
    Stay(NodeId, u64),

    /// Gives a circuit up for this cause, which lies in the owner's node or in the cluster. Others try it first.
    Decline(Fence, String),
    /// Says that the search of a circuit's last round is over before its time, so that no successor waits for it.
    EndSearch(Fence, crate::EarlyEnd),
    /// Commits again the round with this number, which a recovery may have lost. Its groups are on their nodes
    /// already, and are as given here unless control knows them.
    Reinstate(Fence, u32, Round, Vec<crate::FoundGroup>),
    /// A replica has restarted, and has not caught up for want of peers. It counts as a [`Command::Volunteer`] if it
    /// would wait for ever, and else changes nothing.
    Wait {
        /// Its group.
        group: GroupId,
        /// Its seat.
        seat: Seat,
        /// That of its seat.
        generation: u32,
        /// As in [`Command::Report`].
        order: (u64, u64),
        /// Whether it saves meanwhile, with stale reads.
        is_stale: bool,
    },

    /// Gives a circuit up until there is room for its first round.
    AwaitRoom(Fence, crate::UnplacedRound),
    /// Takes a circuit from its owner and retires its regions, to make room for a more urgent one. They are searched
    /// again under its next owner.
    Suspend(Fence),
    /// Says which library a circuit has, before its upload.
    UseLibrary(CircuitId, crate::OwnLibrary),
    /// A [`Command::Submit`] that is too long for one request. Its parts come in order, before any upload.
    SubmitPart {
        /// The same in each part.
        submission: Submission,
        /// Those of some circuits.
        names: Vec<String>,
        /// The place of the first of those.
        first: u32,
        /// How many the job has.
        count: u32,
    },
    /// Raises each seat to at least this generation, and moves nothing. It is for a folder that knows of moves which a
    /// whole restore has undone.
    Outnumber(u32),
    /// Ends regions whose diffs were all weighed once they had halted under these generations. It is refused if one
    /// has a later successor, which may have missed the halt and confirmed more.
    Conclude(Fence, Vec<(GroupId, Generations)>, Conclusion),
    /// Adds again a piece that a recovery may have lost. The group of its input is on its nodes already, and is as given
    /// here unless control knows it. The pieces with these numbers must end so, since it was cut from their results.
    ReinstatePiece(Fence, NewPiece, Box<crate::FoundGroup>, Vec<(u32, Ending)>),
}

/// What follows regions that are gathered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Conclusion {
    /// As in [`Command::CommitRound`].
    Round(Round),
    /// As in [`Command::Finish`].
    Ending(Ending),
}

/// What a command that is accepted returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Applied {
    /// Nothing.
    Done,
    /// The node that has joined, and its count of starts.
    Node(NodeId, u64),
    /// The job that has been submitted.
    Job(JobKey),
}

/// Why a command has changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each has its message")]
pub enum Refusal {
    #[error("there is no such node")]
    NoSuchNode,
    #[error("there is no such group")]
    NoSuchGroup,
    #[error("there is no such job")]
    NoSuchJob,
    #[error("a running node at {0} has that name")]
    NameInUse(String),
    #[error("the node has had {0} starts")]
    Restarted(u64),
    #[error("the node still holds {0} replicas; drain it, or add a machine that can take them")]
    StillHolds(usize),
    #[error("the node is down, full or leaving, or holds the group already")]
    Unfit,
    #[error(
        "the cluster lacks the memory: this needs about {} MiB on each of its nodes. Use more or larger \
         machines, or run fewer circuits at once",
        .0.div_ceil(1 << 20)
    )]
    NoRoom(u64),
    #[error("only {0} storing machines are up, and saving needs three")]
    TooFewMachines(usize),
    #[error("too few of the group's replicas are up and caught up to copy from")]
    TooFewPeers,
    #[error("another decision has come first")]
    Superseded,
    #[error("the circuit has finished")]
    Finished,
    #[error("the result is worse than a best that was reported")]
    WorseThanBest,
    #[error("{0}")]
    Invalid(String),
    #[error("the job was deleted")]
    Deleted,
    #[error("no space is left on {}, or their disks fail; see `status`, and delete a job or make room", .0.join(", "))]
    NoSpace(Vec<String>),
    #[error("only {0} other storing machines are up, and a cluster keeps five. Add machines first")]
    TooFewLeft(usize),
}

/// What came of a command.
pub type Outcome = Result<Applied, Refusal>;
