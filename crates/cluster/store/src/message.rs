//! What the replicas of a group say to each other.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::abridging::Abridgement;
use crate::vector::{EntryId, Stream, Vector};
use crate::{BlobId, Generations, Neighbours, Seat};

/// A message between two replicas of one group. Any may be lost, late or repeated.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Message {
    pub(crate) from: Stream,
    pub(crate) body: Body,
}

impl Message {
    /// The seat of its sender.
    pub fn sender(&self) -> Seat {
        self.from.seat
    }

    /// The start of its sender.
    pub fn start(&self) -> crate::StartId {
        self.from.start
    }

    /// Whether it only tells what its sender holds, which is quickly taken in.
    pub fn is_status(&self) -> bool {
        matches!(self.body, Body::Status { .. })
    }

    /// About how many bytes the message takes.
    pub fn weight(&self) -> usize {
        size_of::<Self>()
            + match &self.body {
                Body::Entry(entry) => entry.weight(),
                Body::Fetched { entries, .. } => entries.iter().map(|entry| entry.weight()).sum(),
                Body::Library(blobs) => blobs.iter().map(|blob| blob.len()).sum(),
                _ => 0,
            }
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Body {
    /// The acknowledgement of everything on the sender's disk.
    Status {
        status: Status,
        /// That of its generations.
        checksum: u32,
        abridgement: Abridgement,
        answer_wanted: bool,
        /// Whether the sender holds a halt.
        is_halted: bool,
        /// The seats that the sender takes to be on its machine.
        neighbours: Neighbours,
    },
    /// A new entry, from the replica that made it.
    Entry(Arc<Entry>),
    /// Asks for the entries that the sender lacks. The answers repeat the `number`.
    Fetch { number: u64, held: Vector },
    /// Says that an answer of this many bytes is on its way, right behind.
    Coming { number: u64, bytes: u64 },
    /// The first of those entries, each after all that it needs.
    Fetched {
        number: u64,
        entries: Vec<Arc<Entry>>,
    },
    /// Asks for an empty [`Body::Fetched`]. That queues behind the real one, so if it comes first,
    /// the real one is lost.
    Probe { number: u64 },
    /// Asks for these blobs of the root's library.
    AskLibrary(Vec<BlobId>),
    /// Those of them that the sender has.
    Library(Vec<ByteBuf>),
}

/// What one start of a replica has synced.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Status {
    /// The entries and starts on its disk.
    pub synced: Vector,
    /// The generations on its disk.
    pub generations: Generations,
    /// Until this is true, `synced` is something to copy from and not an acknowledgement.
    pub acknowledges: bool,
    /// Whether `synced` has all that an earlier start on this seat has helped to save.
    pub caught_up: bool,
    /// Whether the disk holds more entries, which wait for one that damage has taken.
    pub stranded: bool,
    /// Whether the disk may hold more, in sectors that gave read errors, and it has not caught up.
    pub unreadable: bool,
    /// Whether the disk was empty at this start, and it has not caught up.
    pub is_new: bool,
    /// Whether its log was damaged or missing at this start, and it has not caught up.
    pub is_damaged: bool,
    /// Whether `synced` lacks entries that the replica's node has known to be saved.
    pub is_short: bool,
}

/// The unit of the log and of replication: records that one replica checked and found new.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub id: EntryId,
    /// What its maker had taken from other streams since its last entry. A replica that holds these
    /// and the stream's last entry holds every ancestor of every record here.
    pub after: Vec<EntryId>,
    /// How many diffs clients offered its maker since its last entry, duplicates included.
    pub proposed: u32,
    /// An encoded [`Batch`](crate::Batch).
    pub batch: ByteBuf,
}

impl Entry {
    pub fn weight(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.after[..]) + self.batch.len()
    }

    /// An entry that this one needs and `held` lacks.
    pub fn lacks(&self, held: &Vector) -> Option<EntryId> {
        let last = EntryId {
            number: self.id.number.saturating_sub(1),
            ..self.id
        };
        self.after
            .iter()
            .copied()
            .chain([last])
            .find(|&entry| !held.holds(entry))
    }
}
