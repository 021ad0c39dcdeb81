//! Reading the log of an earlier release's catalogue, without a replica.

use std::io;

use super::Log;
use crate::message::Entry;
use crate::vector::Stream;
use crate::{Batch, ClusterTag, File, GroupId, Record};

/// All that a replica would find in a catalogue's log, saved or not.
pub struct CatalogueLog {
    /// The starts that it lists.
    pub starts: Vec<Stream>,
    /// Its notes, with those of stranded entries.
    pub notes: Vec<Vec<u8>>,
    /// How much of it is stepped over as damaged. That stays after a repair.
    pub damaged_bytes: u64,
    /// Whether its end is torn or damaged.
    pub has_bad_end: bool,
}

impl CatalogueLog {
    /// Reads `file`, and changes nothing in it.
    pub fn read(file: &dyn File, cluster: ClusterTag) -> io::Result<Self> {
        let mut copy = vec![0; file.size() as usize];
        file.read(0, &mut copy)?;
        super::title::mark_catalogue(&mut copy, cluster)?;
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
        })
    }
}
