//! Living with a damaged log: finding the damage, and keeping all that it has not touched.

use super::{Replica, Stop, sleep};
use crate::history::{Fault, History, Outcome};
use crate::log::Log;
use crate::{Batch, Config, Disk};

/// Reads the log on `disk` into a history. An entry that cannot be replayed counts as damage.
/// Returns what [`sleep::replay`] counted too.
pub(super) fn open(
    config: &Config,
    mut disk: Box<dyn Disk>,
) -> Result<(Log, History, (u64, u64)), Stop> {
    let mut log = Log::open(disk.open("log")?, config.group)?;
    let mut history = History::new(config.clone(), disk);
    loop {
        let mut last = 0;
        match sleep::replay(&mut history, &log, &mut last) {
            Ok(counts) => return Ok((log, history, counts)),
            Err(Stop::Disagreement(_)) => log = log.without(last)?,
            Err(stop) => return Err(stop),
        }
        history.clear();
    }
}

impl Replica {
    /// Checks about `bytes` more of the log, and tells whether there is more to come before it
    /// begins anew. It corrects a flipped bit where it can, and stops the replica at other damage:
    /// a [restart](Stop::calls_for_a_restart) then copies what is lost from the peers.
    pub fn scrub(&mut self, bytes: u64) -> bool {
        let mut more = false;
        self.attempt(|replica| {
            if let Some(log) = &mut replica.log {
                more = log.scrub(bytes)?;
            }
            Ok(())
        });
        more
    }

    /// Takes up the stranded entries that have all that they need by now.
    pub(super) fn release_stranded(&mut self) -> Result<(), Stop> {
        while let Some(log) = &mut self.log
            && let Some(entry) = log.release()?
        {
            self.accept(entry)?;
        }
        Ok(())
    }

    pub(super) fn has_stranded(&self) -> bool {
        self.log.as_ref().is_some_and(Log::has_stranded)
    }

    /// Gives up on what no peer had. The records of the entries that waited for it enter anew,
    /// except for those that descend from it.
    pub(super) fn salvage(&mut self) -> Result<(), Stop> {
        self.rouse()?;
        let offsets = self.log.as_mut().map(Log::abandon_stranded);
        for offset in offsets.unwrap_or_default() {
            let log = self.log.as_mut().expect("the entries are in it");
            for record in Batch::decode_prefix(&log.entry_at(offset)?.batch).0.records {
                match self.history.add(&record, false) {
                    Ok(Outcome::New(_)) => self.enter(&record),
                    Err(Fault::Disk(error)) => return Err(error.into()),
                    _ => {}
                }
            }
        }
        Ok(())
    }
}
