//! Merging the log of a seat's former holder into its group, so that it can be deleted.

use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::Log;
use crate::frame::invalid;
use crate::message::Entry;
use crate::vector::Vector;
use crate::{
    Batch, BlobId, ClusterTag, Disk, Generations, GroupId, Libraries, Record, Request, Response,
};

/// A page of a [`FormerLog`], for [`Request::Adopt`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Adoption {
    pub(crate) entries: Vec<Arc<Entry>>,
    /// All the entries of the log.
    pub(crate) whole: Vector,
    /// The blobs of the root's library that the replica has said it lacks.
    pub(crate) library: Vec<ByteBuf>,
}

impl Adoption {
    /// About how many bytes it takes.
    pub fn weight(&self) -> usize {
        let entries = self.entries.iter().map(|entry| entry.weight());
        entries.chain(self.library.iter().map(|it| it.len())).sum()
    }
}

/// The log of a circuit's replica whose seat has moved. It may hold the last copy of a record.
///
/// Send [`FormerLog::request`] to one current holder, and give each response to
/// [`FormerLog::take`], until that says that the log may go. Pause when a request weighs nothing.
/// Entries keep their IDs, so all of this may be repeated or interrupted, and works on a closed group.
pub struct FormerLog {
    log: Log,
    /// The offsets of the entries that stand after one which damage has taken, parents first.
    stranded: Vec<u64>,
    whole: Vector,
    generations: Generations,
    /// What the last replica to answer holds.
    held_there: Option<Vector>,
    /// What it lacks of the library.
    lacking: Vec<BlobId>,
    group: GroupId,
}

impl FormerLog {
    /// Reads the log on `disk`, which no replica may have open. `generations` are those by which
    /// the seat has moved.
    pub fn open(disk: &mut dyn Disk, group: GroupId, generations: Generations) -> io::Result<Self> {
        let mut log = Log::open(disk.open("log")?, group, ClusterTag::default())?;
        if log.is_partly_unreadable() {
            return Err(invalid("a part of the log cannot be read"));
        }
        let (mut whole, stranded) = (Vector::default(), log.abandon_stranded());
        let heads = log.held().heads().filter(|head| head.number > 0);
        heads.for_each(|head| whole.raise(head));
        for &offset in &stranded {
            whole.raise(log.entry_at(offset)?.id);
        }
        Ok(Self {
            log,
            stranded,
            whole,
            generations,
            held_there: None,
            lacking: Vec::new(),
            group,
        })
    }

    /// The next request, with entries of about `page_bytes` that the replica lacks. The first has none.
    /// It brings what the replica lacks of the root's library, if the node's `libraries` have that.
    pub fn request(&mut self, page_bytes: usize, libraries: &Libraries) -> io::Result<Request> {
        let held = self.held_there.as_ref().unwrap_or(&self.whole);
        let mut entries = self.log.entries_after(held.clone(), page_bytes)?;
        if entries.is_empty() && !held.holds_all(&self.whole) {
            let (mut held, mut bytes) = (held.clone(), 0);
            for &offset in &self.stranded {
                let entry = self.log.entry_at(offset)?;
                if !held.holds(entry.id) && entry.lacks(&held).is_none() {
                    held.raise(entry.id);
                    bytes += entry.weight();
                    entries.push(entry);
                }
                if bytes >= page_bytes {
                    break;
                }
            }
        }
        self.log.rest();
        let mut library = Vec::new();
        for &id in &self.lacking {
            let blob = libraries.depot().get(id, Some(self.group))?;
            library.extend(blob.map(|blob| ByteBuf::from(blob.to_vec())));
        }
        let whole = self.whole.clone();
        Ok(Request::Adopt(Adoption {
            entries,
            whole,
            library,
        }))
    }

    /// Whether it holds anything that search has made.
    pub fn has_diffs(&mut self) -> io::Result<bool> {
        let has_diffs = |entry: &Entry| {
            Batch::decode(&entry.batch).map_or(true, |it| it.records.iter().any(Record::is_search))
        };
        for &offset in &self.stranded {
            if has_diffs(&*self.log.entry_at(offset)?) {
                return Ok(true);
            }
        }
        for entry in self.log.entries() {
            if has_diffs(&entry?.0) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether a replica that has `held` these entries needs no more of it.
    pub fn is_within(&self, held: &Vector) -> bool {
        held.holds_all(&self.whole)
    }

    /// Tells whether three current holders have every entry on disk. Only then may the log be deleted.
    pub fn take(&mut self, response: Response) -> bool {
        let Response::Adopted {
            held,
            lacking,
            is_saved,
            generations,
        } = response
        else {
            return false;
        };
        (self.held_there, self.lacking) = (Some(held), lacking);
        is_saved && generations.covers(&self.generations)
    }
}
