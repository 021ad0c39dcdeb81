//! A replica that nobody uses gives back its history's memory, and reads the log again when needed.
//!
//! Sleep is no new start: the replica keeps its roster and its marks, and goes on acknowledging.
//! Marks are taken at the ends of entries, so the same marks hold in the log's order.

use std::io;

use super::{Replica, Stop, apply, decode};
use crate::Record;
use crate::frame::invalid;
use crate::history::History;
use crate::log::Log;
use crate::memory::{INPUT_BYTES_A_GATE, STEP_BYTES};

/// Fills an empty `history` from `log`. Returns how many diffs were proposed in all, and how many
/// were taken from the index without a check. `last` is left at the offset of the last entry tried.
/// Proofs and selections are checked, unless they have `passed` in this very start.
pub(super) fn replay(
    history: &mut History,
    log: &Log,
    passed: bool,
    last: &mut u64,
) -> Result<(u64, u64), Stop> {
    let indexed = history.resume(log)?;
    let (mut proposed, resumed) = (0, history.mark.digest.diffs);
    let mut granted = STEP_BYTES;
    for entry in log.entries() {
        let (entry, offset, end) = entry?;
        if end.offset > granted {
            let gates = history.mark.input_cost.unwrap_or_default().gates as u64;
            (history.memory()).reserve(gates * INPUT_BYTES_A_GATE, STEP_BYTES)?;
            granted = end.offset + STEP_BYTES;
        }
        *last = offset;
        let mut batch = decode(&entry)?;
        if end.offset <= indexed {
            batch
                .records
                .retain(|record| !matches!(record, Record::Diff(_)));
        }
        apply(history, &batch, passed, |_, _| ())?;
        history.blobs_are_in(entry.id);
        history.reached(end);
        proposed += u64::from(entry.proposed);
    }
    Ok((proposed, resumed))
}

impl Replica {
    /// Gives back the history's memory, unless something is under way. Only a circuit's replica
    /// with a log can sleep. Requests and messages wake it if they must; before any other read
    /// than of its [best](Replica::best) and its counters, call [`Replica::wake`].
    pub fn sleep(&mut self) {
        let is_busy = self.intake.is_open() || self.saving.waiting() > 0 || self.merging.is_some();
        if self.log.is_some() && !is_busy {
            self.history.sleep();
        }
    }

    /// Reads the history again if the replica sleeps, and counts as a use of it. The diffs and
    /// notes may then be numbered in another order. One that [lacks the memory](Stop::lacks_memory)
    /// has not stopped: it sleeps on.
    pub fn wake(&mut self) -> Result<(), Stop> {
        self.stopped.clone().map_or(Ok(()), Err)?;
        let outcome = self.rouse();
        self.stopped = (outcome.clone().err()).filter(|stop| stop.lacks_memory().is_none());
        outcome
    }

    /// Whether the replica has given back its history.
    pub fn is_asleep(&self) -> bool {
        self.history.is_asleep()
    }

    /// Whether it sleeps, or holds files and so has nothing to give back.
    pub(super) fn is_on_disk_alone(&self) -> bool {
        self.is_asleep() || self.history.holds_files()
    }

    /// Whether it sleeps and all its peers hold what it does, so that it needs no tick until its
    /// next input.
    pub fn is_dormant(&self) -> bool {
        let is_level = |seat| self.roster.is_level_with(seat);
        self.is_on_disk_alone()
            && !self.intake.is_open()
            && self.saving.waiting() == 0
            && self.ready
            && self.unsaved_bytes() == 0
            && self.roster.peers().all(is_level)
    }

    pub(super) fn rouse(&mut self) -> Result<(), Stop> {
        self.unused_since_ms = None;
        let Some((log, remains)) = self.log.as_mut().zip(self.history.remains()) else {
            return Ok(());
        };
        let before = self.history.mark;
        // Most refusals thus cost no reading.
        let gates = before.input_cost.unwrap_or_default().gates as u64;
        (self.history.memory()).reserve(0, gates * INPUT_BYTES_A_GATE)?;
        self.history.clear();
        self.wakes += 1;
        log.write()?;
        let outcome = replay(&mut self.history, log, true, &mut 0);
        if (outcome.as_ref()).is_err_and(|stop| stop.lacks_memory().is_some()) {
            self.history.sleep_with(remains);
        }
        // The room that this takes is free again after an exit, so the next start would do the same.
        outcome.map_err(|stop| match stop.lacks_room() {
            true => io::Error::new(io::ErrorKind::WouldBlock, stop).into(),
            false => stop,
        })?;
        let after = self.history.mark;
        if (after.records, after.digest) != (before.records, before.digest) {
            return Err(invalid("the log has changed while its replica slept").into());
        }
        Ok(())
    }

    pub(super) fn sleep_if_unused(&mut self) {
        let unused_ms = self.now_ms - *self.unused_since_ms.get_or_insert(self.now_ms);
        if self.limits.sleep_ms.is_some_and(|limit| unused_ms >= limit) {
            self.sleep();
        }
    }

    pub(super) fn sleep_due_ms(&self) -> Option<u64> {
        let limit = self.limits.sleep_ms?;
        let due_ms = self.unused_since_ms.unwrap_or(self.now_ms) + limit;
        (due_ms > self.now_ms && !self.is_asleep()).then_some(due_ms)
    }
}
