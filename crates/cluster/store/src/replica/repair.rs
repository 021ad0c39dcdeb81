//! Living with a damaged log: finding the damage, and keeping all that it has not touched.

use super::{Replica, Stop, decode, sleep};
use crate::Batch;
use crate::log::{Event, Log};

impl Replica {
    /// Reads the log into the history and begins this start, unless the library must be fetched
    /// first. An entry that cannot be replayed for another reason counts as damage.
    pub(super) fn load(&mut self) -> Result<(), Stop> {
        let mut log = self.log.take().expect("only a log is loaded");
        (self.counts.proposed, self.counts.resumed) = loop {
            let mut last = 0;
            match sleep::replay(&mut self.history, &log, false, &mut last) {
                Ok(counts) => break counts,
                Err(Stop::Disagreement(_)) => {}
                Err(stop) => return Err(stop),
            }
            let batch = Batch::decode_prefix(&log.entry_at(last)?.batch).0;
            let lacking = self.history.lacking_library(&batch)?;
            self.history.clear();
            if !lacking.is_empty() {
                self.log = Some(log);
                self.want_library(lacking, true);
                return Ok(());
            }
            log = log.without(last)?;
        };
        let me = self.roster.me();
        assert!(
            !log.held().lists(me),
            "a group is opened once under each start ID"
        );
        if log.harm.is_loss() || log.held().heads().next().is_none() {
            self.roster.begin_damaged();
        }
        log.append(&Event::Start(me));
        log.held().heads().for_each(|head| self.roster.hold(head));
        if log.is_partly_unreadable() {
            self.roster.doubt_disk();
        }
        (self.log, self.is_loaded) = (Some(log), true);
        Ok(())
    }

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

    /// Stops the replica if its log has been removed, replaced, cut or overwritten. It reads the log
    /// through only if something else has written to it.
    pub fn inspect(&mut self) -> Result<(), Stop> {
        self.attempt(|replica| Ok(replica.log.iter_mut().try_for_each(Log::inspect)?));
        self.stopped.clone().map_or(Ok(()), Err)
    }

    /// Takes up the stranded entries that have all that they need by now.
    pub(super) fn release_stranded(&mut self) -> Result<(), Stop> {
        while !self.library.is_blocking()
            && let Some(log) = &mut self.log
            && let Some((entry, offset)) = log.release()?
        {
            self.accept(None, entry.clone())?;
            if !self.roster.held().holds(entry.id) {
                let lacking = self.history.lacking_library(&decode(&entry)?)?;
                let log = self.log.as_mut().expect("the entry is in it");
                log.strand(&entry, offset, !lacking.is_empty());
                if !lacking.is_empty() {
                    self.want_library(lacking, true);
                }
            }
        }
        Ok(())
    }

    pub(super) fn has_stranded(&self) -> bool {
        self.log.as_ref().is_some_and(Log::has_stranded)
    }
}
