//! Saving anew the records of entries that stand after one which no replica has.
//!
//! Each replica salvages its own log, so what a record needs may come later, from a peer's.

use std::collections::{BTreeMap, BTreeSet};

use super::{Replica, Stop};
use crate::history::{Fault, Outcome};
use crate::log::Log;
use crate::{Batch, RecordId};

#[derive(Default)]
pub(super) struct Salvage {
    /// The entries that were given up, parents first: each one's offset, and how many of its
    /// records could not be taken at its last try.
    entries: Vec<(u64, u64)>,
    /// The places of those that lack each record.
    needs: BTreeMap<RecordId, BTreeSet<usize>>,
    /// The places of those that are to be tried.
    due: BTreeSet<usize>,
    /// Whether those wait for memory.
    pub is_held_back: bool,
}

impl Salvage {
    pub fn is_waiting(&self) -> bool {
        !self.needs.is_empty()
    }

    pub fn is_due(&self) -> bool {
        !self.due.is_empty()
    }

    /// Notes that the history has gained a record.
    pub fn notice(&mut self, id: RecordId) {
        self.due.extend(self.needs.remove(&id).unwrap_or_default());
    }
}

impl Replica {
    /// Gives up on what no peer had, so that the entries that waited for it are salvaged.
    pub(super) fn give_up_stranded(&mut self) -> Result<(), Stop> {
        self.rouse()?;
        self.log.iter_mut().for_each(Log::trust_guesses);
        self.release_stranded()?;
        if self.library.is_blocking() {
            return Ok(());
        }
        let offsets = self.log.as_mut().map(Log::abandon_stranded);
        for offset in offsets.unwrap_or_default() {
            self.salvage.due.insert(self.salvage.entries.len());
            self.salvage.entries.push((offset, 0));
        }
        Ok(())
    }

    /// Lets the records of the entries that are due enter anew, except for those that lack another.
    /// Without the memory for that they stay due, and reads are stale.
    pub(super) fn salvage(&mut self) -> Result<(), Stop> {
        match self.salvage_due() {
            Err(stop) if stop.lacks_memory().is_none() => return Err(stop),
            _ => self.salvage.is_held_back = self.salvage.is_due(),
        }
        Ok(())
    }

    fn salvage_due(&mut self) -> Result<(), Stop> {
        self.rouse()?;
        while let Some(place) = self.salvage.due.pop_first() {
            let (offset, lost_before) = self.salvage.entries[place];
            let log = self.log.as_mut().expect("the entries are in it");
            let mut lost = 0;
            for record in Batch::decode_prefix(&log.entry_at(offset)?.batch).0.records {
                match self.history.add(&record, false) {
                    Ok(Outcome::New(id)) => {
                        id.into_iter().for_each(|id| self.salvage.notice(id));
                        self.enter(&record);
                    }
                    Ok(_) => {}
                    Err(Fault::Disk(error)) => {
                        self.salvage.due.insert(place);
                        return Err(error.into());
                    }
                    Err(Fault::Invalid(_)) => lost += 1,
                    Err(Fault::Missing(need)) => {
                        lost += 1;
                        self.has_lost_root |= need == RecordId::Root;
                        self.salvage.needs.entry(need).or_default().insert(place);
                    }
                }
            }
            self.salvage.entries[place].1 = lost;
            self.counts.lost_records = self.counts.lost_records - lost_before + lost;
        }
        Ok(())
    }
}
