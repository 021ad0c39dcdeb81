//! Clients' records on their way in: push-back, checks, the waiting room, and this replica's entries.

use std::collections::BTreeMap;
use std::sync::Arc;

use regraft_check::PREFETCH_DIFFS;
use serde_bytes::ByteBuf;

use super::saving::Promise;
use super::{Replica, Stop};
use crate::batch::BatchWriter;
use crate::history::{Fault, Outcome};
use crate::log::Event;
use crate::message::{Body, Entry};
use crate::room::{Party, Room};
use crate::vector::{EntryId, Vector};
use crate::{BATCH_WEIGHT, Batch, NoMemory, Receipt, Record, RecordId, Refusal, Token};

/// A batch with records that are not in the history yet.
struct Admission {
    token: Token,
    left: usize,
    receipt: Receipt,
    due_ms: u64,
}

pub(super) struct Intake {
    admissions: BTreeMap<Party, Admission>,
    parties: Party,
    pub room: Room<RecordId, Record>,
    /// New records that something may be waiting for.
    pub arrived: Vec<RecordId>,
    /// The next entry of this replica's stream: its records, their weight, and the diffs offered.
    writer: BatchWriter,
    weight: usize,
    proposed: u32,
    pub has_rewrites: bool,
    /// What was held when the last entry was made.
    last_held: Vector,
}

impl Intake {
    pub fn new() -> Self {
        Self {
            admissions: BTreeMap::new(),
            parties: 0,
            room: Room::new(),
            arrived: Vec::new(),
            writer: BatchWriter::default(),
            weight: 0,
            proposed: 0,
            has_rewrites: false,
            last_held: Vector::default(),
        }
    }

    /// Whether records wait for a parent or for their entry.
    pub fn is_open(&self) -> bool {
        !self.admissions.is_empty() || self.weight > 0
    }

    pub fn due_ms(&self) -> Option<u64> {
        self.admissions
            .first_key_value()
            .map(|(_, oldest)| oldest.due_ms)
    }

    /// Drops the rest of an open batch, and tells who waits for its answer.
    fn dismiss(&mut self, party: Party) -> Token {
        self.room.evict(party);
        self.admissions.remove(&party).expect("it is open").token
    }
}

impl Replica {
    pub(super) fn admit(&mut self, token: Token, batch: Batch) -> Result<(), Stop> {
        self.glean_library(&batch)?;
        if let Some(refusal) = self.turn_away(&batch) {
            self.counts.pushed_back += u64::from(refusal == Refusal::Busy);
            self.refuse(token, refusal);
            return Ok(());
        }
        self.intake.parties += 1;
        let (party, due_ms) = (self.intake.parties, self.now_ms + self.limits.wait_ms);
        let receipt = Receipt::default();
        let admission = Admission {
            token,
            left: batch.records.len(),
            receipt,
            due_ms,
        };
        self.intake.admissions.insert(party, admission);
        self.promise_if_complete(party);
        let mut records = batch.records.into_iter();
        while records.len() > 0 {
            self.history.prefetch(records.as_slice());
            for record in records.by_ref().take(PREFETCH_DIFFS) {
                self.take(party, record)?;
            }
        }
        self.wake_records()?;
        while self.intake.room.weight() > self.limits.room_bytes {
            self.give_up(
                self.intake
                    .room
                    .oldest()
                    .expect("the weight is of some item"),
            );
        }
        Ok(())
    }

    fn turn_away(&self, batch: &Batch) -> Option<Refusal> {
        let lanes = 1 + usize::from(batch.is_urgent());
        if !self.roster.status().acknowledges || self.library.is_blocking() {
            Some(Refusal::Unknown)
        } else if !self.roster.machines().can_save() {
            Some(Refusal::NoQuorum)
        } else if self.is_halting() && batch.records.iter().any(|it| it.as_diff().is_some()) {
            Some(Refusal::Halted)
        } else if self.unsaved_bytes() >= self.limits.unsaved_bytes * lanes as u64
            || self.saving.waiting() >= self.limits.waiting_requests * lanes
        {
            Some(Refusal::Busy)
        } else {
            let cause = batch.check_limits().err()?;
            Some(Refusal::Invalid(format!(
                "it could not be read back: {cause}"
            )))
        }
    }

    /// Checks one record of a batch, or parks it until what it lacks arrives.
    fn take(&mut self, party: Party, record: Record) -> Result<(), Stop> {
        let Some(admission) = self.intake.admissions.get_mut(&party) else {
            return Ok(());
        };
        match self.history.admit(&record) {
            Ok(Some(outcome)) => {
                admission.left -= 1;
                if let Record::Diff(_) = record {
                    admission.receipt.new_diffs += u32::from(outcome != Outcome::Duplicate);
                    admission.receipt.duplicate_diffs += u32::from(outcome == Outcome::Duplicate);
                    self.intake.proposed = self.intake.proposed.saturating_add(1);
                    self.counts.proposed += 1;
                }
                let complete = admission.left == 0;
                if let Outcome::New(id) = outcome {
                    let is_awaited = self.awaits_records();
                    self.intake.arrived.extend(id.filter(|_| is_awaited));
                    self.enter(&record);
                }
                if let Outcome::Aside(id) = outcome {
                    self.intake.arrived.push(RecordId::Blob(id));
                }
                if complete {
                    self.promise_if_complete(party);
                }
            }
            Ok(None) => {
                let token = self.intake.dismiss(party);
                self.refuse(token, Refusal::Halted);
            }
            Err(Fault::Missing(need)) => {
                let weight = record.weight();
                self.intake.room.park(party, need, record, weight);
            }
            Err(Fault::Invalid(cause)) => {
                let token = self.intake.dismiss(party);
                self.counts.invalid += 1;
                self.refuse(token, Refusal::Invalid(cause));
            }
            Err(Fault::Disk(error)) if NoMemory::of(&error).is_some() => {
                let token = self.intake.dismiss(party);
                self.push_back(token);
            }
            Err(Fault::Disk(error)) => return Err(error.into()),
        }
        Ok(())
    }

    /// Once the history holds all of a batch, duplicates too, saving the history saves the batch.
    fn promise_if_complete(&mut self, party: Party) {
        if self.intake.admissions[&party].left == 0
            && let Some(Admission { token, receipt, .. }) = self.intake.admissions.remove(&party)
        {
            self.promise(token, Promise::Save(receipt));
        }
    }

    /// Whether anything waits for a record to arrive.
    pub(super) fn awaits_records(&self) -> bool {
        !self.intake.room.is_empty() || self.salvage.is_waiting()
    }

    pub(super) fn wake_records(&mut self) -> Result<(), Stop> {
        while let Some(id) = self.intake.arrived.pop() {
            self.salvage.notice(id);
            while let Some((party, record)) = self.intake.room.wake(id) {
                self.take(party, record)?;
            }
        }
        Ok(())
    }

    pub(super) fn expire_admissions(&mut self) {
        while let Some((&party, oldest)) = self.intake.admissions.first_key_value()
            && oldest.due_ms <= self.now_ms
        {
            self.give_up(party);
        }
    }

    fn give_up(&mut self, party: Party) {
        let need = self
            .intake
            .room
            .evict(party)
            .expect("an open admission has a parked record");
        let admission = self
            .intake
            .admissions
            .remove(&party)
            .expect("a parked record has one");
        self.refuse(admission.token, Refusal::Missing(need));
    }

    /// Adds a new record to the next entry.
    pub(super) fn enter(&mut self, record: &Record) {
        // Sealing first keeps an entry within the limit that its readers apply to a batch.
        if self.intake.weight + record.weight() > BATCH_WEIGHT {
            self.seal();
        }
        self.intake.weight += record.weight();
        self.intake.has_rewrites |= matches!(record, Record::Rewrite(_));
        if self.log.is_some() {
            self.intake.writer.push(record);
        }
        if let Record::Blob(_) = record {
            self.history.blobs_are_in(self.next_entry());
        }
    }

    fn next_entry(&self) -> EntryId {
        let stream = self.roster.me();
        let number = self.roster.held().count(stream) + 1;
        EntryId { stream, number }
    }

    /// Ends the next entry, if it has a record: logs it, and sends it to every peer. It may leave
    /// before it is synced, since no later start will write to this stream.
    pub(super) fn seal(&mut self) {
        if std::mem::take(&mut self.intake.weight) == 0 {
            return;
        }
        let (stream, held) = (self.roster.me(), self.roster.held());
        let is_news = |head: &EntryId| head.stream != stream && !self.intake.last_held.holds(*head);
        let entry = Arc::new(Entry {
            id: self.next_entry(),
            after: held.heads().filter(is_news).collect(),
            proposed: std::mem::take(&mut self.intake.proposed),
            batch: ByteBuf::from(std::mem::take(&mut self.intake.writer).bytes),
        });
        self.intake.last_held.clone_from(held);
        self.intake.has_rewrites = false;
        self.roster.hold(entry.id);
        for seat in self.roster.peers() {
            self.send(seat, Body::Entry(entry.clone()));
        }
        self.append(&Event::Entry(entry));
    }
}
