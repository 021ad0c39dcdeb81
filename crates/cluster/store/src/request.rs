//! What clients ask of a replica, and what they get back.

use regraft_circuit::Cost;
use regraft_diff::{DiffId, GateId, Rank, RewriteId, SelectionId};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::vector::Vector;
use crate::{Adoption, Batch, BlobId, Generations, RecordId, Root, Seat, StartId};

/// The caller's name for a request. Each request gets exactly one reply, under its token.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Token(pub u64);

/// A client's request. Any may be repeated, at the same replica or another.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Request {
    /// Starts a new group without catching up: answered by [`Response::Founded`].
    ///
    /// The list holds the start IDs that the group's nodes gave **before the first record was sent
    /// to any of them**. A replica whose own start is listed has run since before the group held
    /// anything, so it has lost nothing. A node that has restarted is not listed, however late this
    /// arrives, and catches up as usual. If all gave one, the list is by seat.
    Found(Vec<StartId>),
    /// Answered by [`Response::Saved`] once every record is saved.
    Save(Batch),
    /// Answered by [`Response::Best`]. See [`BestRead`](crate::BestRead).
    Best,
    /// Answered by [`Response::Root`].
    Root,
    /// Answered by [`Response::Blob`].
    Blob(BlobId),
    /// Answered by [`Response::Notes`] once all that the replica holds is saved. The notes of a
    /// majority of replicas, none stale, include every note that was saved before they were asked.
    Notes(Option<Cursor>),
    /// Answered by [`Response::Followed`].
    Follow(Follow),
    /// Answered by [`Response::Contents`].
    Contents(Option<Cursor>),
    /// Answered by [`Response::Merges`].
    Merges,
    /// Answered by [`Response::Digest`] or [`Response::StaleDigest`].
    Digest,
    /// Answered by [`Response::Notes`] at once, with those that the replica knows to be saved. In a
    /// group of [files](crate::Config::holds_files), with all that it holds.
    SavedNotes(Option<Cursor>),
    /// Answered by [`Response::Adopted`] at once. See [`FormerLog`](crate::FormerLog).
    Adopt(Adoption),
    /// Answered by [`Response::Rewrite`].
    Rewrite(RewriteId),
}

impl Request {
    /// Whether the request should be handled ahead of queued diffs.
    pub fn is_urgent(&self) -> bool {
        match self {
            Self::Save(batch) => batch.is_urgent(),
            Self::Found(_) | Self::Best | Self::Notes(_) | Self::Follow(_) => true,
            _ => false,
        }
    }
}

/// A replica's reply.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Response {
    /// The replica acknowledges records from now on.
    Founded,
    /// Every record of the batch is saved.
    Saved(Receipt),
    /// The best selection that the replica knows to be saved.
    Best(BestAnswer),
    /// The saved root.
    Root(Box<Root>),
    /// The bytes of a saved blob.
    Blob(ByteBuf),
    /// Saved notes.
    Notes(Page<ByteBuf>),
    /// Records that lead to a selection.
    Followed(Followed),
    /// Saved diffs, each after its parents.
    Contents(Page<Listed>),
    /// The merge results of the saved set.
    Merges(Merges),
    /// The digest of the saved set.
    Digest(Digest),
    /// The request was not carried out.
    Refused(Refusal),
    /// The digest of a replica that [may lack saved records](crate::Replica::is_stale).
    StaleDigest(Digest),
    /// The replica has taken what it can of a former holder's entries.
    Adopted {
        /// What it holds now.
        held: Vector,
        /// The blobs of the root's library that it must have first.
        lacking: Vec<BlobId>,
        /// Whether three holders have acknowledged the whole of that log.
        is_saved: bool,
        /// The generations of those holders.
        generations: Generations,
    },
    /// A saved rewrite, as the only record.
    Rewrite(Batch),
}

/// Why a request was not carried out. Some records of a refused batch may be saved all the same.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The replica is catching up, or does not know the record to be saved. Ask again, anywhere.
    #[error("the replica does not know yet")]
    Unknown,
    /// Too much waits to be saved. Nothing of the batch was taken; wait and send it again.
    #[error("the replica is overloaded")]
    Busy,
    /// Too few replicas acknowledged in time. Ask again, anywhere.
    #[error("too few replicas can be reached")]
    NoQuorum,
    /// The named record did not arrive while the batch could wait for it.
    #[error("a record needs {0:?}, which is missing")]
    Missing(RecordId),
    /// A record failed its check, and always will.
    #[error("invalid record: {0}")]
    Invalid(String),
    /// The group has [halted](crate::Halt), so no diff is confirmed any more, not even one that it holds.
    /// Once it is [closed](crate::Closure), neither is a new selection.
    #[error("the group's search has ended, and the record comes too late")]
    Halted,
}

/// Says that a batch is saved.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// How many of the batch's diffs the replica did not hold before.
    pub new_diffs: u32,
    /// How many it did.
    pub duplicate_diffs: u32,
    /// The replicas known to have all of it on disk: at least a majority.
    pub holders: Vec<Seat>,
    /// The generations under which they hold their seats.
    pub generations: Generations,
}

/// One replica's answer to [`Request::Best`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BestAnswer {
    /// The best saved selection, or `None` for the bare root.
    pub best: Option<Rank>,
    /// Whether `best` is as good as any selection that the replica held when asked, saved or not.
    pub settled: bool,
    /// What the replica knows of moves. They void the answers of former holders.
    pub generations: Generations,
}

/// A place in the list of one replica in one start. Anywhere else it means the list's beginning.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// The start that made the list.
    pub start: StartId,
    /// How many items came before.
    pub position: u32,
}

/// Part of a list that only grows.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Page<T> {
    /// The items, in this replica's order.
    pub items: Vec<T>,
    /// Where to go on from.
    pub next: Cursor,
    /// Whether more items are ready now.
    pub more: bool,
    /// A page counts towards a majority only if no other [replaces](Generations::replaces) its seat.
    pub generations: Generations,
    /// Whether the replica [may lack saved records](crate::Replica::is_stale).
    pub stale: bool,
}

/// A saved diff in a listing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listed {
    /// The diff.
    pub id: DiffId,
    /// The diffs that made the gates it consumes, without the root, in order of ID.
    pub parents: Vec<DiffId>,
}

/// Asks for the records that lead from one saved selection to another. Every replica gives the same
/// pages, so a client may change replicas between them. One that lacks `from` begins at the root.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Follow {
    /// A selection whose records, and whose ancestors' records, the client has; `None` for the root.
    pub from: Option<SelectionId>,
    /// The selection to reach.
    pub to: SelectionId,
    /// How many records of the first selection to leave out: zero, except in [`Followed::next`].
    pub skip: u32,
}

/// One page of the answer to [`Follow`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Followed {
    /// For each selection after the common ancestor of the two: the rewrites that no ancestor of
    /// it uses, the diffs that it adds, and the selection itself. If the first selection's parent
    /// is not `from`, the client undoes its own selections back to that parent.
    pub batch: Batch,
    /// The request for the next page, if there is one.
    pub next: Option<Follow>,
}

/// A summary of a saved set that does not depend on the order of arrival, or on proofs.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    /// How many diffs are saved.
    pub diffs: u64,
    /// The sum of their IDs, as big-endian numbers, modulo 2^128.
    pub diff_sum: u128,
    /// How many selections are saved.
    pub selections: u64,
    /// The sum of their IDs.
    pub selection_sum: u128,
}

/// The diffs that a worker could merge with the best selection's graph: a pure function of the
/// saved diffs and that selection.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Merges {
    /// The saved set that the results are for.
    pub digest: Digest,
    /// The selection that they are for.
    pub selection: Option<SelectionId>,
    /// The results, in order of edge.
    pub edges: Vec<Merge>,
    /// Whether later edges were left out to keep the reply small.
    pub truncated: bool,
    /// Whether the replica [may lack saved records](crate::Replica::is_stale).
    pub stale: bool,
}

/// The best diffs that end on one edge, and the best that begin on it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Merge {
    /// The edge: the diff or root that minted it, and its number there.
    pub edge: GateId,
    /// The diffs before the edge with their gains, by (gain, ID).
    pub before: Vec<(Cost, DiffId)>,
    /// The diffs after it, likewise.
    pub after: Vec<(Cost, DiffId)>,
}
