//! Talk among replicas: statuses and entries.
//!
//! A replica asks a peer for its status only while the two differ, so a group in which all agree is
//! silent but for a slow heartbeat.

use std::sync::Arc;

use super::{Output, Replica, Stop, apply, decode};
use crate::abridging::Abridging;
use crate::log::Event;
use crate::memory::{INPUT_BYTES_A_GATE, STEP_BYTES};
use crate::message::{Body, Entry, Status};
use crate::room::{Party, Room};
use crate::vector::{EntryId, Stream};
use crate::{Limits, Message, Neighbours, Record, Refusal, Seat};

/// The least time for which a replica is held back, once it has been refused memory.
const HOLD_MS: u64 = 1_000;

#[derive(Clone, Default)]
struct Peer {
    /// Whether a status is to be sent, and if so whether it asks for one in return.
    owed: Option<bool>,
    /// When the peer was last sent a status, and how long after that to ask it for one.
    told_ms: u64,
    patience_ms: u64,
    heard_ms: u64,
    /// Whether its latest start has sent an entry that fails its check.
    is_faulty: bool,
}

pub(super) struct Peers {
    /// By seat.
    list: Vec<Peer>,
    /// Entries that came before one that they need, with their senders.
    pub room: Room<EntryId, (Option<Seat>, Arc<Entry>)>,
    parties: Party,
    abridging: Abridging,
}

impl Peers {
    pub fn new(size: usize, limits: &Limits) -> Self {
        let peer = Peer {
            owed: Some(true),
            patience_ms: limits.retry_ms,
            ..Peer::default()
        };
        Self {
            list: vec![peer; size],
            room: Room::new(),
            parties: 0,
            abridging: Abridging::default(),
        }
    }

    /// The number of the last base that it has sent.
    pub fn base(&self) -> u32 {
        self.abridging.number
    }

    /// Goes on after that `base`. A peer that `is_level` has been told all.
    pub fn resume(&mut self, base: u32, is_level: impl Fn(Seat) -> bool) {
        self.abridging.number = base;
        for (seat, peer) in (0..).map(Seat).zip(&mut self.list) {
            peer.owed.take_if(|_| is_level(seat));
        }
    }

    pub fn widen(&mut self, size: usize) {
        self.list.resize(size, Peer::default());
    }

    pub fn is_faulty(&self, seat: Seat) -> bool {
        self.list[seat.index()].is_faulty
    }

    pub fn faulty(&self) -> usize {
        self.list.iter().filter(|peer| peer.is_faulty).count()
    }

    pub fn heard_ms(&self, seat: Seat) -> u64 {
        self.list[seat.index()].heard_ms
    }
}

impl Replica {
    /// Says that a peer has just become reachable, so that it hears of this group at once.
    pub fn nudge(&mut self, seat: Seat) {
        if let Some(peer) = self.peers.list.get_mut(seat.index()) {
            peer.owed = Some(true);
            peer.patience_ms = self.limits.retry_ms;
        }
    }

    pub(super) fn send(&mut self, seat: Seat, body: Body) {
        self.outputs.push(Output::Send(
            seat,
            Message {
                from: self.roster.me(),
                body,
            },
        ));
    }

    /// Owes every peer a status, since this replica's has changed.
    pub(super) fn announce(&mut self) {
        self.hurry_peers();
        for peer in &mut self.peers.list {
            peer.owed.get_or_insert(false);
        }
    }

    /// Ends any long wait for a peer, since a client now depends on it.
    pub(super) fn hurry_peers(&mut self) {
        for peer in &mut self.peers.list {
            peer.patience_ms = self.limits.retry_ms;
        }
    }

    pub(super) fn send_statuses(&mut self) {
        if !self.roster.status().synced.lists(self.roster.me()) || self.library.is_blocking() {
            return;
        }
        for seat in self.roster.peers() {
            let peer = &mut self.peers.list[seat.index()];
            if let Some(answer_wanted) = peer.owed.take() {
                peer.told_ms = self.now_ms;
                let mut status = self.roster.status().clone();
                let abridgement = self.peers.abridging.abridge(seat, &mut status.synced);
                self.send(
                    seat,
                    Body::Status {
                        checksum: status.generations.checksum(),
                        status,
                        abridgement,
                        neighbours: self.roster.own_neighbours(),
                        answer_wanted,
                        is_halted: self.history.mark.is_halted,
                    },
                );
            }
        }
    }

    pub(super) fn hear(&mut self, Message { from, body }: Message) -> Result<(), Stop> {
        if !self.roster.peers().any(|seat| seat == from.seat) {
            return Ok(());
        }
        self.peers.list[from.seat.index()].heard_ms = self.now_ms;
        match body {
            Body::AskLibrary(ids) => self.send_library(from.seat, &ids)?,
            Body::Library(blobs) => self.take_library(&blobs)?,
            _ if self.library.is_blocking() => {}
            Body::Status {
                mut status,
                checksum,
                abridgement,
                neighbours,
                answer_wanted,
                is_halted,
            } => {
                if checksum != status.generations.checksum() {
                    return Ok(());
                }
                self.roster.learn(&status.generations);
                self.keep_seat()?;
                if (self.roster.generations()).replaces(from.seat, &status.generations) {
                    return Ok(());
                }
                if !(self.peers.abridging).restore(from, abridgement, &mut status.synced) {
                    self.nudge(from.seat);
                    return Ok(());
                }
                self.halted_peers.hear(from, is_halted);
                if answer_wanted {
                    self.peers.list[from.seat.index()].owed.get_or_insert(false);
                }
                self.hear_status(from, &status, neighbours)?;
            }
            Body::Entry(entry) => self.accept(Some(from.seat), entry)?,
            Body::Fetch { number, held } => self.answer_fetch(from.seat, number, held)?,
            Body::Coming { number, bytes } => self.expect_page(number, bytes),
            Body::Fetched { number, entries } => self.accept_fetched(from.seat, number, entries)?,
            Body::Probe { number } => {
                let entries = Vec::new();
                self.send(from.seat, Body::Fetched { number, entries });
            }
        }
        self.review_lack();
        Ok(())
    }

    /// When the replica stops waiting for its last peer, if it is to.
    pub(super) fn impatience_due_ms(&self) -> Option<u64> {
        let waits = self.may_stop_waiting && !self.roster.status().caught_up;
        waits.then_some(self.limits.absence_ms)
    }

    pub(super) fn stop_waiting_if_due(&mut self) {
        if self
            .impatience_due_ms()
            .is_some_and(|due| due <= self.now_ms)
        {
            self.may_stop_waiting = false;
            self.roster.stop_waiting();
            self.announce();
        }
    }

    fn hear_status(
        &mut self,
        from: Stream,
        status: &Status,
        neighbours: Neighbours,
    ) -> Result<(), Stop> {
        let (before, machines) = (self.standing(), self.roster.machines());
        let latest = |at: &Self| at.roster.heard(from.seat).map(|heard| heard.from);
        let earlier = latest(self);
        for start in self.roster.hear(from, status) {
            self.append(&Event::Start(start));
        }
        let has_had_another = earlier.is_some() || status.generations.of(from.seat) > 0;
        if has_had_another && latest(self) != earlier {
            self.forget_fetch(from.seat);
            self.peers.list[from.seat.index()].is_faulty = false;
        }
        self.roster.place(from, neighbours);
        if self.roster.machines() != machines {
            self.doubt_holders();
        }
        if self.standing() != before {
            self.announce();
        }
        self.settle()
    }

    /// Checks and logs a peer's entry, and all that waited for it; or parks it. An entry
    /// with no `sender` is from this replica's own disk, or a former holder's.
    pub(super) fn accept(&mut self, sender: Option<Seat>, entry: Arc<Entry>) -> Result<(), Stop> {
        let mut ready = vec![(sender, entry)];
        while let Some((sender, entry)) = ready.pop() {
            let is_unwanted = sender.is_some() && self.counts.is_held_back;
            if is_unwanted || self.roster.held().holds(entry.id) {
                continue;
            }
            if let Some(need) = entry.lacks(self.roster.held()) {
                self.park(need, sender, entry);
                continue;
            }
            if sender.is_some() && self.lacks_memory_for(&entry) {
                (self.counts.is_held_back, self.awaited_room) = (true, (STEP_BYTES, 0));
                continue;
            }
            // One that has yet to answer anybody has no standing to keep, and stops to free all it has.
            let may_wait = sender.is_some() && self.ready;
            match self
                .rouse()
                .and_then(|()| self.add_records(&entry, may_wait))
            {
                Ok(true) => {}
                Ok(false) => continue,
                Err(Stop::Disagreement(cause)) => {
                    self.blame(sender, cause)?;
                    continue;
                }
                Err(stop) => {
                    let lack = stop.lacks_memory().filter(|_| may_wait);
                    self.hold_back(lack.map(|lack| lack.0).ok_or(stop)?);
                    continue;
                }
            }
            self.counts.proposed += u64::from(entry.proposed);
            self.roster.hold(entry.id);
            self.history.blobs_are_in(entry.id);
            ready.extend(std::iter::from_fn(|| {
                Some(self.peers.room.wake(entry.id)?.1)
            }));
            self.append(&Event::Entry(entry));
        }
        self.wake_records()
    }

    /// Whether `entry` brings search that there is no memory for. Leaving it out is like losing it on the way.
    fn lacks_memory_for(&self, entry: &Entry) -> bool {
        self.history.memory().is_used_up()
            && decode(entry).is_ok_and(|batch| batch.records.iter().any(Record::is_search))
    }

    /// Copies nothing until there is room for so many `bytes`, with the input that it may have.
    fn hold_back(&mut self, bytes: u64) {
        let input = self.history.mark.input_cost.filter(|_| !self.is_asleep());
        let held = input.unwrap_or_default().gates as u64 * INPUT_BYTES_A_GATE;
        let more = bytes.saturating_sub(held).max(STEP_BYTES);
        // A try may cost a reading of the whole log.
        self.awaited_room = (more, self.now_ms + HOLD_MS);
        self.counts.is_held_back = true;
    }

    pub(super) fn resume_if_room(&mut self) {
        let (bytes, due_ms) = self.awaited_room;
        if self.counts.is_held_back
            && due_ms <= self.now_ms
            && self.history.memory().reserve(0, bytes).is_ok()
        {
            self.counts.is_held_back = false;
            self.fetching.hurry(self.now_ms);
        }
    }

    /// Checks the records of `entry` and adds them, unless the library must come first. If one is
    /// invalid, or finds no memory and `may_wait`, those before it enter as this replica's own, since
    /// the history has them.
    fn add_records(&mut self, entry: &Entry, may_wait: bool) -> Result<bool, Stop> {
        let batch = decode(entry)?;
        let lacking = self.history.lacking_library(&batch)?;
        if !lacking.is_empty() {
            self.want_library(lacking, false);
            return Ok(false);
        }
        // The index names rewrites by number, so a start must meet them in the same order.
        if self.intake.has_rewrites {
            self.seal();
        }
        let (awaited, arrived) = (self.awaits_records(), &mut self.intake.arrived);
        let mut added = Vec::new();
        let outcome = apply(&mut self.history, &batch, false, |place, id| {
            added.push(place);
            arrived.extend(id.filter(|_| awaited));
        });
        let goes_on = |stop: &Stop| {
            matches!(stop, Stop::Disagreement(_)) || (may_wait && stop.lacks_memory().is_some())
        };
        if outcome.as_ref().is_err_and(goes_on) {
            added
                .into_iter()
                .for_each(|at| self.enter(&batch.records[at]));
        }
        outcome.map(|()| true)
    }

    /// Goes on without an invalid entry. If a second peer sends one, the fault may well be here.
    fn blame(&mut self, sender: Option<Seat>, cause: Refusal) -> Result<(), Stop> {
        if let Some(seat) = sender {
            self.peers.list[seat.index()].is_faulty = true;
            self.fetching.reconsider();
        }
        match self.peers.faulty() {
            0 | 1 => Ok(()),
            _ => Err(Stop::Disagreement(cause)),
        }
    }

    fn park(&mut self, need: EntryId, sender: Option<Seat>, entry: Arc<Entry>) {
        let Peers { room, parties, .. } = &mut self.peers;
        let weight = entry.weight();
        *parties += 1;
        room.park(*parties, need, (sender, entry), weight);
        while let Some(oldest) = room
            .oldest()
            .filter(|_| room.weight() > self.limits.room_bytes)
        {
            room.evict(oldest);
        }
    }

    fn question_due_ms(&self, seat: Seat) -> u64 {
        let peer = &self.peers.list[seat.index()];
        // A peer that comes back asks for itself, so many old groups need not keep calling a dead one.
        let is_given_up =
            self.is_on_disk_alone() && self.ready && peer.patience_ms == self.limits.max_retry_ms;
        peer.told_ms
            + if is_given_up || self.roster.is_level_with(seat) {
                self.limits.heartbeat_ms
            } else {
                peer.patience_ms + self.leeway_ms
            }
    }

    pub(super) fn peers_due_ms(&self) -> Option<u64> {
        let questions = self.roster.peers().map(|seat| self.question_due_ms(seat));
        questions.min()
    }

    pub(super) fn prompt_peers(&mut self) {
        for seat in self.roster.peers() {
            if self.question_due_ms(seat) <= self.now_ms {
                let level = self.roster.is_level_with(seat);
                let peer = &mut self.peers.list[seat.index()];
                peer.owed = Some(!level);
                peer.patience_ms = self.limits.max_retry_ms.min(2 * peer.patience_ms);
            }
        }
    }
}
