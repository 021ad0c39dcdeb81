//! Why a request was not served.

use crate::{MAX_COMMAND_BYTES, Peer};

/// Why a request was not served. After any but [`Error::Unknown`], it has had no effect.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Ask the leader, if one is named, or else try again soon.
    #[error("this node does not lead")]
    NotLeader(Option<Peer>),
    /// The command may have been applied, or may be yet. So commands should be safe to repeat.
    #[error("the lead was lost before the outcome was known")]
    Unknown,
    /// The command takes so many bytes.
    #[error("a command of {0} bytes is over the limit of {MAX_COMMAND_BYTES}")]
    TooLarge(usize),
    /// The lead can only be handed to another voter.
    #[error("that node is not another voter")]
    NotAnotherVoter,
    /// A cluster cannot be founded while this founder is silent.
    #[error("{0} does not answer, and may hold a cluster")]
    Unheard(Peer),
    /// A cluster cannot be founded, since this node has one, or the remains of one.
    #[error("{0} already holds a cluster")]
    Founded(Peer),
    /// Only the founder with the lowest ID may found a cluster.
    #[error("this node is not the first of the founders")]
    NotFirstFounder,
    /// Recovery is refused, since the cluster can go on without it.
    #[error("enough voters answer, so there is nothing to recover from")]
    HasMajority,
    /// Recovery is refused, since no log is in reach, or this node's is foreign.
    #[error("this node has no log of the cluster to recover from")]
    NothingToRecover,
    /// The node has stopped, for this reason, and must be started again.
    #[error("{0}")]
    Stopped(String),
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        Self::Stopped(error.to_string())
    }
}
