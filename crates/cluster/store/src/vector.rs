//! Version vectors: a whole set of entries in a few dozen bytes.

use serde::{Deserialize, Serialize};

use crate::{Seat, StartId};

/// The entries that one replica writes between a start and the next crash.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Stream {
    /// The replica.
    pub seat: Seat,
    /// Its start.
    pub start: StartId,
}

/// Names an entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EntryId {
    /// Its stream.
    pub stream: Stream,
    /// Its place there, from one.
    pub number: u64,
}

/// How many entries of each stream a replica holds. A stream listed with none says that the
/// replica knows of that start.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "Vec<EntryId>")]
pub struct Vector(Vec<EntryId>);

impl TryFrom<Vec<EntryId>> for Vector {
    type Error = &'static str;

    fn try_from(heads: Vec<EntryId>) -> Result<Self, Self::Error> {
        let sorted = heads.is_sorted_by(|a, b| a.stream < b.stream);
        sorted
            .then_some(Self(heads))
            .ok_or("the streams are out of order")
    }
}

impl Vector {
    /// The last entry of each stream, in the streams' order.
    pub fn heads(&self) -> impl Iterator<Item = EntryId> + '_ {
        self.0.iter().copied()
    }

    /// Whether the start of `stream` is known.
    pub fn lists(&self, stream: Stream) -> bool {
        self.find(stream).is_ok()
    }

    /// How many entries of `stream` are held.
    pub fn count(&self, stream: Stream) -> u64 {
        self.find(stream).map_or(0, |at| self.0[at].number)
    }

    /// Whether `entry` is held.
    pub fn holds(&self, entry: EntryId) -> bool {
        self.count(entry.stream) >= entry.number
    }

    /// Whether this holds every entry that `other` does.
    pub fn holds_all(&self, other: &Self) -> bool {
        other.heads().all(|head| self.holds(head))
    }

    /// Whether this holds every entry, and lists every start, that `other` does.
    pub fn covers(&self, other: &Self) -> bool {
        other
            .heads()
            .all(|head| self.lists(head.stream) && self.holds(head))
    }

    /// The heads that `other` does not cover.
    pub fn beyond(&self, other: &Self) -> Self {
        let is_covered = |head: &EntryId| {
            other
                .find(head.stream)
                .is_ok_and(|at| other.0[at].number >= head.number)
        };
        Self(self.heads().filter(|head| !is_covered(head)).collect())
    }

    /// Adds `head` and all of its stream before it.
    pub fn raise(&mut self, head: EntryId) {
        match self.find(head.stream) {
            Ok(at) => self.0[at].number = self.0[at].number.max(head.number),
            Err(at) => self.0.insert(at, head),
        }
    }

    /// Becomes equal to `other`. It writes only if they differ, and allocates only to grow.
    pub fn copy_from(&mut self, other: &Self) {
        if self != other {
            self.0.clone_from(&other.0);
        }
    }

    /// Adds all of `other`.
    pub fn join(&mut self, other: &Self) {
        other.heads().for_each(|head| self.raise(head));
    }

    fn find(&self, stream: Stream) -> Result<usize, usize> {
        self.0.binary_search_by_key(&stream, |head| head.stream)
    }
}
