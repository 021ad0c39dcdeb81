//! All that a node keeps, as it is in memory, and the records that change it.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Assembly, CHUNK_BYTES, Chunk, Snapshot, ensure};
use crate::protocol::{
    Epoch, History, LogId, Members, Membership, NodeId, Origin, Report, Standing, Start, Starts,
    Vote,
};

/// One place in the log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub id: LogId,
    pub payload: Payload,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Payload {
    /// What a leader begins with.
    Blank,
    Command(Bytes),
    Members(Arc<Members>),
}

impl Entry {
    /// About how many bytes it takes.
    pub fn weight(&self) -> usize {
        match &self.payload {
            Payload::Command(command) => size_of::<LogId>() + command.len(),
            Payload::Blank | Payload::Members(_) => size_of::<LogId>(),
        }
    }
}

/// What is known of a disk's past.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    /// Its node has never caught up on it.
    #[default]
    Blank,
    /// Something that was synced could not be read, and its node has not caught up since.
    Damaged,
    Whole,
}

/// A change to a [`Log`]. These are stored, so new kinds go at the end.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    Condition(Condition),
    Vote(Vote),
    Start(NodeId, Start),
    Entry(Entry),
    /// Keeps so many entries.
    Truncate(u64),
    /// See [`History::commit`].
    Commit(LogId),
    Snapshot(Chunk),
    /// See [`Report::founding`].
    Founding(Option<(Epoch, u64)>),
    /// The node has passed the gate on this disk, under a start of this origin.
    Passed(Origin),
}

/// A node's vote, log and snapshot.
///
/// Invariant: either there is no entry, or `snapshot` stands for a prefix of `history` and `entries` is a
/// suffix that meets or overlaps it.
#[derive(Debug, Default)]
pub struct Log {
    pub condition: Condition,
    pub founding: Option<(Epoch, u64)>,
    /// See [`Report::intact_since`]. A start that finds no mark forgets it.
    pub intact_since: Option<Origin>,
    pub vote: Vote,
    pub starts: Starts,
    pub history: History,
    pub snapshot: Option<Snapshot>,
    entries: VecDeque<Entry>,
    /// The snapshot's, and all later ones.
    memberships: Vec<Membership>,
    /// Of the entries that were added after the snapshot.
    weight: usize,
    arriving: Assembly,
}

impl Log {
    /// Makes a change, unless it would break the invariant or undo a commit.
    pub fn apply(&mut self, record: Record) -> io::Result<()> {
        match record {
            Record::Condition(condition) => self.condition = condition,
            Record::Founding(founding) => self.founding = founding,
            Record::Passed(origin) => self.intact_since = Some(origin),
            Record::Vote(vote) => self.vote = self.vote.max(vote),
            Record::Start(node, start) => self.starts.extend([(node, start)]),
            Record::Entry(entry) => self.push(entry)?,
            Record::Truncate(length) => self.truncate(length)?,
            Record::Commit(entry) => self.history.commit(entry),
            Record::Snapshot(chunk) => {
                if let Some(snapshot) = self.arriving.add(chunk)? {
                    self.install(snapshot)?;
                }
            }
        }
        Ok(())
    }

    fn push(&mut self, entry: Entry) -> io::Result<()> {
        let fits = self.snapshot.is_some() && self.history.push(entry.id);
        ensure(fits, "an entry out of order")?;
        if let Payload::Members(members) = &entry.payload {
            ensure(members.is_valid(), "a malformed membership")?;
            self.memberships.push(Membership {
                since: entry.id,
                members: members.clone(),
            });
        }
        self.weight += entry.weight();
        self.entries.push_back(entry);
        Ok(())
    }

    fn truncate(&mut self, length: u64) -> io::Result<()> {
        ensure(
            length >= LogId::length(self.committed()),
            "a committed entry undone",
        )?;
        self.entries
            .truncate((length - self.first_index()) as usize);
        self.memberships.retain(|it| it.since.index < length);
        self.history.truncate(length);
        Ok(())
    }

    /// Takes `snapshot`, and tells whether it was news. Entries that do not fit it are dropped.
    pub fn install(&mut self, snapshot: Snapshot) -> io::Result<bool> {
        let (last, head) = (snapshot.last(), &snapshot.head);
        if !self.history.contains(last) {
            let is_kept = self.committed().is_none_or(|it| head.history.contains(it));
            ensure(is_kept, "a snapshot from another history")?;
            let replaced = std::mem::replace(&mut self.history, head.history.clone());
            replaced.committed().inspect(|&it| self.history.commit(it));
            self.entries.clear();
            self.memberships.clear();
        } else if self.snapshot.as_ref().is_some_and(|it| it.last() >= last) {
            return Ok(false);
        }
        self.memberships.retain(|it| it.since > last);
        self.memberships.insert(0, head.membership.clone());
        self.weight = self
            .entries(last.index + 1..u64::MAX)
            .map(Entry::weight)
            .sum();
        self.snapshot = Some(snapshot);
        Ok(true)
    }

    /// Frees the entries before `index` that the snapshot stands for.
    pub fn forget_before(&mut self, index: u64) {
        let count = index
            .min(self.snapshot_length())
            .saturating_sub(self.first_index());
        self.entries.drain(..count as usize);
    }

    /// The fewest records that make this log of an empty one.
    pub fn records(&self) -> Vec<Record> {
        let entries = self.entries(self.snapshot_length()..u64::MAX);
        [Record::Condition(self.condition), Record::Vote(self.vote)]
            .into_iter()
            .chain(self.founding.map(|it| Record::Founding(Some(it))))
            .chain(self.intact_since.map(Record::Passed))
            .chain(
                self.starts
                    .iter()
                    .map(|(node, start)| Record::Start(node, start)),
            )
            .chain(
                self.snapshot
                    .iter()
                    .flat_map(Snapshot::chunks)
                    .map(Record::Snapshot),
            )
            .chain(entries.cloned().map(Record::Entry))
            .chain(self.history.committed().map(Record::Commit))
            .collect()
    }

    /// What `process` says of it at the gate.
    pub fn report(&self, process: u64) -> Report {
        Report {
            process,
            standing: match self.condition {
                Condition::Whole => Standing::Unsure,
                Condition::Damaged => Standing::Damaged,
                Condition::Blank => Standing::Blank,
            },
            is_copy: false,
            intact_since: self.intact_since,
            founding: self.founding,
            vote: self.vote,
            history: self.history.clone(),
            membership: self.membership().cloned(),
            starts: self.starts.clone(),
        }
    }

    fn snapshot_length(&self) -> u64 {
        LogId::length(self.snapshot.as_ref().map(Snapshot::last))
    }

    /// The last entry that is known to be committed.
    pub fn committed(&self) -> Option<LogId> {
        self.history
            .committed()
            .max(self.snapshot.as_ref().map(Snapshot::last))
    }

    /// That of the first entry that is still held.
    pub fn first_index(&self) -> u64 {
        self.history.length() - self.entries.len() as u64
    }

    /// The entries of `indices` that are held.
    pub fn entries(&self, indices: Range<u64>) -> impl Iterator<Item = &Entry> {
        let skipped = indices.start.saturating_sub(self.first_index());
        let rest = self.entries.iter().skip(skipped as usize);
        rest.take_while(move |entry| entry.id.index < indices.end)
    }

    /// The first of those, as many as suit one call.
    pub fn page(&self, indices: Range<u64>) -> Vec<Entry> {
        let mut weight = 0;
        let has_room = |entry: &&Entry| {
            let has_room = weight < CHUNK_BYTES;
            weight += entry.weight();
            has_room
        };
        self.entries(indices)
            .take_while(has_room)
            .cloned()
            .collect()
    }

    /// The one that is in force.
    pub fn membership(&self) -> Option<&Membership> {
        self.memberships.last()
    }

    /// The one that was in force at `entry`, unless that is before the snapshot's.
    pub fn membership_at(&self, entry: LogId) -> Option<&Membership> {
        self.memberships.iter().rfind(|it| it.since <= entry)
    }

    /// Whether the entries outweigh both `least_bytes` and a quarter of the snapshot. So snapshots are at most
    /// four fifths of what is written, unless the state has grown, and the entries take less memory than they do.
    pub fn is_worth_compacting(&self, least_bytes: usize) -> bool {
        (self.snapshot.as_ref()).is_some_and(|it| self.weight > least_bytes.max(it.state.len() / 4))
    }
}
