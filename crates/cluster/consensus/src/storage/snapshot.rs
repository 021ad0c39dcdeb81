//! The state at one entry, and the chunks in which it is stored and sent.

use std::io;

use bytes::Bytes;
use regraft_runtime::random::random;
use serde::{Deserialize, Serialize};

use super::ensure;
use crate::protocol::{Epoch, History, LogId, Members, Membership};

/// About the most that one call or frame carries, of a snapshot or of entries.
pub const CHUNK_BYTES: usize = 512 << 10;

/// What a committed prefix of the log comes to. It is never empty.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Snapshot {
    pub head: Head,
    /// The encoded state machine.
    pub state: Bytes,
}

/// All of a snapshot but the state.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// Drawn at random. Two nodes may encode one state differently, and their chunks must not mix.
    pub id: u64,
    pub history: History,
    pub membership: Membership,
}

/// A part of a snapshot.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    head: Head,
    offset: usize,
    bytes: Bytes,
    pub is_last: bool,
}

impl Snapshot {
    /// Entry 0 of a new cluster.
    pub fn first(epoch: Epoch, founders: Members, state: Vec<u8>) -> Self {
        let (since, mut history) = (LogId { epoch, index: 0 }, History::default());
        assert!(history.push(since));
        history.commit(since);
        let membership = Membership {
            since,
            members: founders.into(),
        };
        Self {
            head: Head {
                id: random(),
                history,
                membership,
            },
            state: state.into(),
        }
    }

    /// The last entry that it stands for.
    pub fn last(&self) -> LogId {
        self.head.history.last().expect("a snapshot is never empty")
    }

    /// The chunk from `offset` on.
    pub fn chunk(&self, offset: usize) -> Chunk {
        let offset = offset.min(self.state.len());
        let end = self.state.len().min(offset + CHUNK_BYTES);
        Chunk {
            head: self.head.clone(),
            offset,
            bytes: self.state.slice(offset..end),
            is_last: end == self.state.len(),
        }
    }

    pub fn chunks(&self) -> impl Iterator<Item = Chunk> {
        let offsets = (0..self.state.len().max(1)).step_by(CHUNK_BYTES);
        offsets.map(|offset| self.chunk(offset))
    }
}

/// The beginning of a snapshot that is arriving.
#[derive(Debug, Default)]
pub struct Assembly {
    id: u64,
    state: Vec<u8>,
}

impl Assembly {
    /// Where the next chunk must begin. Any other is passed over.
    pub fn offset(&self) -> usize {
        self.state.len()
    }

    /// Returns the snapshot that `chunk` completes, if any. A chunk of another snapshot begins anew.
    pub fn add(&mut self, chunk: Chunk) -> io::Result<Option<Snapshot>> {
        let Chunk {
            head,
            offset,
            bytes,
            is_last,
        } = chunk;
        if std::mem::replace(&mut self.id, head.id) != head.id {
            self.state.clear();
        }
        if offset != self.offset() {
            return Ok(None);
        }
        let (history, membership) = (&head.history, &head.membership);
        let is_valid = history.is_valid() && membership.members.is_valid();
        ensure(
            is_valid && history.contains(membership.since),
            "a malformed snapshot",
        )?;
        self.state.extend_from_slice(&bytes);
        Ok(is_last.then(|| Snapshot {
            head,
            state: std::mem::take(&mut self.state).into(),
        }))
    }
}
