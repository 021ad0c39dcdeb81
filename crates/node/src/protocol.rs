//! What nodes and clients say to each other.

use bytes::Bytes;
use regraft_store::{
    BlobId, Cursor, GroupId, Message, Refusal, Request, Response, Seat, StartId, Wire,
};
use serde::{Deserialize, Serialize};

use crate::testimony::Testimony;
use crate::{GroupStatus, HeldGroup, Listing, Member, NodeName, NodeStatus};

/// Why a client's request was not carried out, or is not known to have been.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// The last replica that was asked said no.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The last node that was asked gave no answer.
    #[error("cannot reach {node}: {cause}")]
    Unreachable {
        /// The node.
        node: NodeName,
        /// What went wrong.
        cause: String,
    },
    /// The client's patience ran out.
    #[error("no answer came in time")]
    TimedOut,
    /// The group's job was deleted, or its host has shut down.
    #[error("the job has been deleted")]
    Deleted,
    /// A request or its answer was malformed or too large.
    #[error("{0}")]
    Protocol(String),
    /// The last node that was asked is running, but its replica of the group is not.
    #[error("the replica on {node} has stopped: {cause}")]
    Stopped {
        /// The node.
        node: NodeName,
        /// What went wrong.
        cause: String,
    },
    /// The request failed, or has only a stale answer, while some of the group's nodes are down.
    #[error("{cause}; start or replace {}", list(.nodes))]
    Absent {
        /// Those nodes.
        nodes: Vec<NodeName>,
        /// What went wrong.
        cause: String,
    },
    /// A new group would not fit in the memory of a node that it cannot do without.
    #[error(
        "{node} lacks the memory: this needs about {} MiB there, and {} of the {} MiB that it can spare \
         are taken. Use more or larger machines, or run fewer circuits at once",
        .needed.div_ceil(1 << 20), .taken >> 20, .capacity >> 20
    )]
    NoRoom {
        /// The node.
        node: NodeName,
        /// The bytes that the group needs.
        needed: u64,
        /// Those that its other groups have.
        taken: u64,
        /// Those that it has for all.
        capacity: u64,
        /// Whether the unfinished groups that have their input leave enough. The rest may be given back.
        may_pass: bool,
    },
}

/// Why a node that does not speak this version of the protocol cannot be reached.
pub(crate) const OTHER_RELEASE: &str = "it runs another release of regraft";

fn list(nodes: &[NodeName]) -> String {
    Vec::from_iter(nodes.iter().map(NodeName::as_str)).join(", ")
}

impl Error {
    /// Whether the same request will fail again, whichever replica is asked and whenever.
    pub fn is_permanent(&self) -> bool {
        matches!(
            self,
            Self::Refused(Refusal::Invalid(_) | Refusal::Halted)
                | Self::Deleted
                | Self::Protocol(_)
                | Self::NoRoom {
                    may_pass: false,
                    ..
                }
        )
    }

    /// Whether the node runs, but a release that this one cannot talk to.
    pub fn is_of_another_release(&self) -> bool {
        matches!(self, Self::Unreachable { cause, .. } if cause == OTHER_RELEASE)
    }

    /// The same error, naming the `nodes` that are down if they may be to blame.
    pub fn blaming(self, nodes: Vec<NodeName>) -> Self {
        match self {
            Self::Refused(Refusal::Unknown | Refusal::NoQuorum)
            | Self::Unreachable { .. }
            | Self::TimedOut
                if !nodes.is_empty() =>
            {
                let cause = self.to_string();
                Self::Absent { nodes, cause }
            }
            other => other,
        }
    }

    /// The error for a response that does not fit its request.
    pub fn wrong_answer() -> Self {
        Self::Protocol("a node gave the wrong kind of answer".into())
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Call {
    /// Answered by [`Answer::Start`].
    Start,
    /// Opens a new group and passes it [`Request::Found`]. Answered by [`Answer::Store`].
    Found(Listing, Vec<StartId>),
    /// Answered by [`Answer::Store`].
    Store(GroupId, Request),
    /// Waits a while for the catalogue to have notes after the cursor, and then is
    /// [`Request::Notes`] in a [`Call::Catalogue`] of so many seats. Answered by [`Answer::Store`].
    AwaitCatalogue(usize, Option<Cursor>),
    /// Answered by [`Answer::Service`].
    Service(GroupId, Bytes),
    /// Answered by [`Answer::Status`].
    Status,
    /// Answered by [`Answer::GroupStatus`].
    GroupStatus(GroupId),
    /// Answered by [`Answer::Greeting`]. The bytes only try the link.
    Greet(Bytes),
    /// Answered by [`Answer::Listing`].
    Listing(GroupId),
    /// Keeps so many bytes of memory for a new group, or none again. Answered by [`Answer::Fits`].
    Claim(GroupId, u64),
    /// Asks whether small groups of so many bytes in all would fit, and keeps none. Answered likewise.
    Afford(u64),
    /// As [`Call::Store`], for the catalogue, which the caller knows to have so many seats.
    Catalogue(usize, Request),
    /// Asks which of these nodes it seeks elsewhere, in vain. Answered by [`Answer::Misplaced`].
    Misplaced(Vec<Member>),
    /// Asks whether its disk has room for more of the catalogue than deletions. Answered by [`Answer::Fits`].
    CatalogueRoom,
    /// Turns the first claim into one of so many bytes for the second. Answered by [`Answer::Fits`].
    Assign(GroupId, GroupId, u64),
    /// Asks what its disk holds of the catalogue. Answered by [`Answer::Testimony`].
    Testimony,
    /// Asks which groups of this job, or of any, it holds. Answered by [`Answer::Census`].
    Census(Option<String>),
    /// Has it call its replicas' peers. Answered by [`Answer::Fits`].
    TryLinks,
    /// Asks after its replica of the catalogue. Answered by [`Answer::CatalogueStart`].
    CatalogueStart,
    /// As [`Call::Claim`], for room that is owed. Only the node's measured memory can refuse it.
    ClaimOwed(GroupId, u64),
}

impl Call {
    /// The group or berth for which it claims memory, if it does.
    pub fn claimed(&self) -> Option<GroupId> {
        match *self {
            Self::Claim(id, _) | Self::ClaimOwed(id, _) | Self::Assign(_, id, _) => Some(id),
            _ => None,
        }
    }

    /// The circuit's group whose replica answers it, if one does.
    pub fn group(&self) -> Option<GroupId> {
        match self {
            Self::Found(listing, _) => Some(listing.spec.id),
            Self::Store(group, _) | Self::GroupStatus(group) | Self::Listing(group) => Some(*group),
            _ => None,
        }
        .filter(|&group| group != GroupId::CATALOGUE)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Answer {
    Start(StartId),
    /// Never [`Response::Refused`], which becomes an [`Error`].
    Store(Response),
    Service(Bytes),
    Status(NodeStatus),
    GroupStatus(GroupStatus),
    /// With some of the libraries' blobs that the node has on disk.
    Greeting(StartId, Vec<BlobId>),
    Listing(Listing),
    Fits,
    Census(Vec<HeldGroup>),
    Misplaced(Vec<Member>),
    Testimony(Testimony),
    /// The replica's start with all others that it knows of, and whether it has caught up.
    CatalogueStart(Vec<StartId>, bool),
}

/// The body of a reply.
#[derive(Serialize, Deserialize)]
pub(crate) struct Outcome(pub Result<Answer, Error>);

/// The body of a one-way message.
#[derive(Serialize, Deserialize)]
pub(crate) struct PeerMessage {
    pub group: GroupId,
    /// The sender's name, and the seat that it takes the receiver to have.
    pub from: NodeName,
    pub to: Seat,
    pub message: Message,
}

impl Wire for Call {}
impl Wire for Outcome {}
impl Wire for PeerMessage {}
