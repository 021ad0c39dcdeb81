//! What nodes and clients say to each other.

use bytes::Bytes;
use regraft_control::{Refusal as ControlRefusal, Seating};
use regraft_controller::Error as ControlError;
use regraft_store::{GroupId, Message, Refusal, Request, Response, Seat, Wire};
use serde::{Deserialize, Serialize};

use crate::host::membership::{Ask, Told};
use crate::{GroupStatus, NodeName, NodeStatus};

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
    /// Control has refused, or has no leader within reach.
    #[error(transparent)]
    Control(ControlError),
    /// The last node that was asked has the group's job hidden. Only control knows whether it still is.
    #[error("the node takes the job for deleted")]
    Hidden,
}

impl From<ControlError> for Error {
    fn from(error: ControlError) -> Self {
        match error {
            ControlError::Refused(ControlRefusal::NoSuchJob) => Self::Deleted,
            other => Self::Control(other),
        }
    }
}

/// Why a node that does not speak this version of the protocol cannot be reached.
pub(crate) const OTHER_RELEASE: &str = "it runs another release of regraft";

fn list(nodes: &[NodeName]) -> String {
    Vec::from_iter(nodes.iter().map(NodeName::as_str)).join(", ")
}

impl Error {
    /// Whether the same request will fail again, whichever replica is asked and whenever.
    pub fn is_permanent(&self) -> bool {
        use ControlRefusal::{NoRoom, NoSpace, TooFewMachines, Unfit};

        if let Self::Control(ControlError::Refused(refusal)) = self {
            return !matches!(refusal, NoRoom(_) | NoSpace(_) | TooFewMachines(_) | Unfit);
        }
        matches!(
            self,
            Self::Refused(Refusal::Invalid(_) | Refusal::Halted)
                | Self::Deleted
                | Self::Protocol(_)
        )
    }

    /// Whether too few nodes have the memory for a new group, for now.
    pub fn lacks_memory(&self) -> bool {
        matches!(
            self,
            Self::Control(ControlError::Refused(ControlRefusal::NoRoom(_)))
        )
    }

    /// Whether the node runs, but a release that this one cannot talk to.
    pub fn is_of_another_release(&self) -> bool {
        matches!(self, Self::Unreachable { cause, .. } if cause == OTHER_RELEASE)
    }

    /// The same error, naming the `nodes` that are down if they may be to blame.
    pub(crate) fn blaming(self, nodes: Vec<NodeName>) -> Self {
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
    /// Answered by [`Answer::Store`].
    Store(GroupId, Request),
    /// Answered by [`Answer::Service`].
    Service(GroupId, Bytes),
    /// Answered by [`Answer::Status`].
    Status,
    /// Answered by [`Answer::GroupStatus`].
    GroupStatus(GroupId),
    /// Asks what it knows of a group's seats. Answered by [`Answer::Seating`].
    Seating(GroupId),
    /// Answered by [`Answer::Done`].
    Ping,
    /// Asks which groups of this job, or of any, it holds. Answered by [`Answer::Census`].
    Census(Option<String>),
    /// Has it call its replicas' peers. Answered by [`Answer::Done`].
    TryLinks,
    /// Answered by [`Answer::Membership`].
    Membership(Ask),
    /// Asks for a blob, even of a job that is deleted and still kept. Answered by [`Answer::Store`].
    KeptBlob(GroupId, regraft_store::BlobId),
}

impl Call {
    /// Whether a holder of the clients' key may make it.
    pub fn is_for_clients(&self) -> bool {
        match self {
            Self::Membership(ask) => ask.is_for_clients(),
            // It logs entries under any replica's name.
            Self::Store(_, Request::Adopt(_)) => false,
            Self::KeptBlob(..) => false,
            _ => true,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Answer {
    /// Never [`Response::Refused`], which becomes an [`Error`].
    Store(Response),
    Service(Bytes),
    Status(Box<NodeStatus>),
    GroupStatus(GroupStatus),
    Seating(Seating),
    Done,
    Census(Vec<Seating>),
    Membership(Told),
    /// The node has this lag, and the save must wait with its sender.
    Overloaded(std::time::Duration),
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
