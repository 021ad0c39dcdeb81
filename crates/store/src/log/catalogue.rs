//! Reading a catalogue's log without a replica, and writing it anew with fewer notes.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use super::{Event, Log};
use crate::batch::BatchWriter;
use crate::frame::invalid;
use crate::message::Entry;
use crate::vector::{EntryId, Stream};
use crate::{Batch, ClusterTag, File, GroupId, Record};

/// All that a replica would find in a catalogue's log, saved or not.
pub struct CatalogueLog {
    /// The starts that it lists.
    pub starts: Vec<Stream>,
    /// Its notes, with those of stranded entries.
    pub notes: Vec<Vec<u8>>,
    /// How much of it is stepped over as damaged. That stays after a repair.
    pub damaged_bytes: u64,
    /// Whether its end is torn or damaged. Its replica will cut that off.
    pub has_bad_end: bool,
    cluster: ClusterTag,
    is_partly_unreadable: bool,
}

impl CatalogueLog {
    /// Reads `file`, and leaves any damage for its replica to find.
    pub fn read(file: &dyn File, cluster: ClusterTag) -> io::Result<Self> {
        let mut copy = vec![0; file.size() as usize];
        file.read(0, &mut copy)?;
        let mut log = Log::open(Box::new(copy), GroupId::CATALOGUE, cluster)?;
        let mut notes = Vec::new();
        let mut take = |entry: &Entry| {
            for record in Batch::decode_prefix(&entry.batch).0.records {
                if let Record::Note(note) = record {
                    notes.push(note);
                }
            }
        };
        for entry in log.entries() {
            take(&entry?.0);
        }
        for offset in log.abandon_stranded() {
            take(&*log.entry_at(offset)?);
        }
        Ok(Self {
            starts: log.held().heads().map(|head| head.stream).collect(),
            notes,
            damaged_bytes: log.harm.damaged_bytes,
            has_bad_end: log.harm.dropped_bytes > 0 || file.has_lost_sectors(),
            cluster,
            is_partly_unreadable: file.has_lost_sectors(),
        })
    }

    /// The bytes of a log with these starts and notes. Peers may hold the old entries, so the notes
    /// enter anew, in a `stream` that has never been used. Each enters once, since peers may do the same.
    pub fn rewritten(self, stream: Stream) -> io::Result<Vec<u8>> {
        if self.is_partly_unreadable {
            return Err(invalid("a part of the catalogue's log cannot be read"));
        }
        let mut log = Log::open(Box::new(Vec::new()), GroupId::CATALOGUE, self.cluster)?;
        for start in [stream].into_iter().chain(self.starts) {
            log.append(&Event::Start(start));
        }
        let mut seen = BTreeSet::new();
        let notes = self.notes.iter().filter(|&note| seen.insert(note));
        for (note, number) in notes.cloned().zip(1..) {
            let mut writer = BatchWriter::default();
            writer.push(&Record::Note(note));
            log.append(&Event::Entry(Arc::new(Entry {
                id: EntryId { stream, number },
                after: Vec::new(),
                proposed: 0,
                batch: writer.bytes.into(),
            })));
        }
        Ok(log.pending)
    }
}
