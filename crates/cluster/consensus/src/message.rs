//! What nodes say to each other. The transport's own handshake keeps releases apart.

use serde::{Deserialize, Serialize};

use crate::Peer;
use crate::protocol::{Epoch, History, LogId, NodeId, Report, Start, Starts, Vote};
use crate::storage::{Chunk, Entry};

/// A request, and whom it is for. Another node may have taken over the address.
pub type Envelope = (NodeId, Request);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Asks for a [`Reply::Report`].
    Probe {
        from: Peer,
        /// Whether the caller has a log, and so is worth waking up for.
        has_log: bool,
        /// A start of the caller, and the process that is to sync it first.
        start: Option<(Start, u64)>,
    },
    /// Asks for [`Reply::Entries`] from `index` on. If they are gone, for the [`Reply::Chunk`] of the
    /// snapshot at `offset`. The log must still hold `target`.
    Fetch {
        target: LogId,
        index: u64,
        offset: usize,
    },
    Raft(Box<RaftRequest>),
    /// Has this process sync that it is a founder under this epoch, if its disk is empty. Answered by a
    /// [`Reply::Report`].
    Enlist(Epoch, u64),
    /// Asks for [`Reply::Candidates`].
    Candidates,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RaftRequest {
    pub vote: Vote,
    /// The caller and its log. A leader sends them only when it is asked to.
    pub introduction: Option<(Peer, History)>,
    /// The latest start of the callee that the caller knows. It would ignore an earlier one.
    pub expected: Option<Start>,
    pub call: Call,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Call {
    PreVote {
        last: Option<LogId>,
    },
    Vote {
        last: Option<LogId>,
        handed_over_by: Option<Vote>,
    },
    Append {
        previous: Option<LogId>,
        entries: Vec<Entry>,
        committed: Option<LogId>,
    },
    Snapshot(Chunk),
    HandOver {
        to: NodeId,
        last: Option<LogId>,
    },
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// The callee cannot serve this caller now.
    Refused,
    /// The request must be sent again with its introduction.
    Introduce,
    Report(Report),
    Entries(Vec<Entry>),
    /// With the callee's vote, since the snapshot may be from a later epoch than the target.
    Chunk(Vote, Chunk),
    Raft {
        /// The callee's own.
        start: Start,
        /// Those that it knew of once it had answered.
        starts: Starts,
        answer: Answer,
    },
    /// The callee is at the gate, and has fetched so many parts of the log.
    Copying(u64),
    /// See [`Transport::candidates`](crate::Transport::candidates).
    Candidates(Vec<Peer>),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Vote {
        vote: Vote,
        is_granted: bool,
        last: Option<LogId>,
    },
    /// The log is synced up to here.
    Appended(Option<LogId>),
    /// The log lacks this entry, and holds those.
    Conflict(LogId, Option<Vec<LogId>>),
    HigherVote(Vote),
    /// Where the next chunk must begin.
    Continue(usize),
    /// The snapshot is synced, unless this vote is higher than the caller's.
    Installed(Vote, LogId),
    HandedOver,
}

impl Answer {
    /// How many of the caller's entries it vouches for.
    pub fn length(&self) -> u64 {
        LogId::length(match self {
            Self::Appended(last) => *last,
            Self::Conflict(_, Some(held)) => held.last().copied(),
            Self::Installed(_, last) => Some(*last),
            _ => None,
        })
    }
}
