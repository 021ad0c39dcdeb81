//! Talk among replicas: statuses, entries, and fetching whatever went astray.
//!
//! A replica asks a peer for its status only while the two differ, so a group in which all agree is
//! silent but for a slow heartbeat.

use std::cmp::Reverse;
use std::sync::Arc;

use serde_bytes::ByteBuf;

use super::{Output, Replica, Stop, apply, decode};
use crate::log::Event;
use crate::message::{Body, Entry, Status};
use crate::room::{Party, Room};
use crate::vector::{EntryId, Stream, Vector};
use crate::{Batch, BlobId, Limits, Message, Record, Seat};

/// How many of the shortest waits a fetch is given to be answered.
const FETCH_PATIENCE: u64 = 4;

#[derive(Clone, Default)]
struct Peer {
    /// Whether a status is to be sent, and if so whether it asks for one in return.
    owed: Option<bool>,
    /// When the peer was last sent a status, and how long after that to ask it for one.
    told_ms: u64,
    patience_ms: u64,
    heard_ms: u64,
    /// When it was last sent a fetch that it has not answered.
    unanswered_ms: Option<u64>,
}

/// The wish for entries that peers have synced. They are mostly on their way, so it waits a little.
struct Lack {
    wanted: Vector,
    due_ms: u64,
    patience_ms: u64,
}

pub(super) struct Peers {
    /// By seat.
    list: Vec<Peer>,
    lack: Option<Lack>,
    /// The blobs for want of which an entry with the root was dropped.
    library: Vec<BlobId>,
    /// Entries that came before one that they need.
    pub room: Room<EntryId, Arc<Entry>>,
    parties: Party,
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
            lack: None,
            library: Vec::new(),
            room: Room::new(),
            parties: 0,
        }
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
        if !self.roster.status().synced.lists(self.roster.me()) {
            return;
        }
        for seat in self.roster.peers() {
            let peer = &mut self.peers.list[seat.index()];
            if let Some(answer_wanted) = peer.owed.take() {
                peer.told_ms = self.now_ms;
                let status = self.roster.status().clone();
                self.send(
                    seat,
                    Body::Status {
                        status,
                        answer_wanted,
                        is_closed: self.history.mark.closure.is_some(),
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
            Body::Status {
                status,
                answer_wanted,
                is_closed,
            } => {
                if is_closed {
                    self.hear_of_closure(from);
                }
                if answer_wanted {
                    self.peers.list[from.seat.index()].owed.get_or_insert(false);
                }
                self.hear_status(from, &status)?;
            }
            Body::Entry(entry) => self.accept(entry)?,
            Body::Fetch { held, library: ids } => {
                if let Some(log) = &mut self.log {
                    let entries = log.entries_after(held, self.limits.page_bytes)?;
                    let mut library = Vec::new();
                    for id in ids {
                        let blob = self.history.library_blob(id)?;
                        library.extend(blob.map(|blob| ByteBuf::from(blob.to_vec())));
                    }
                    self.send(from.seat, Body::Fetched { entries, library });
                }
            }
            Body::Fetched { entries, library } => {
                let blobs = library.iter().map(|blob| Record::Library(blob[..].into()));
                let records = blobs.collect();
                apply(&mut self.history, &Batch { records }, false, |_| ())?;
                self.accept_fetched(from.seat, entries)?;
            }
        }
        self.review_lack();
        Ok(())
    }

    /// Whether the replica acknowledges, and whether it has caught up.
    pub(super) fn standing(&self) -> (bool, bool) {
        let status = self.roster.status();
        (status.acknowledges, status.caught_up)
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

    fn hear_status(&mut self, from: Stream, status: &Status) -> Result<(), Stop> {
        let before = self.standing();
        for start in self.roster.hear(from, status) {
            self.append(&Event::Start(start));
        }
        if self.standing() != before {
            self.announce();
        }
        self.settle()
    }

    fn accept_fetched(&mut self, from: Seat, entries: Vec<Arc<Entry>>) -> Result<(), Stop> {
        let before = (self.roster.held().clone(), self.peers.library.clone());
        if !entries.is_empty() {
            self.peers.list[from.index()].unanswered_ms = None;
        }
        entries
            .into_iter()
            .try_for_each(|entry| self.accept(entry))?;
        self.release_stranded()?;
        let helped = *self.roster.held() != before.0 || self.peers.library != before.1;
        if let Some(lack) = self.peers.lack.as_mut().filter(|_| helped) {
            lack.patience_ms = FETCH_PATIENCE * self.limits.retry_ms;
            if !self.roster.held().holds_all(&lack.wanted) {
                self.fetch();
            }
        }
        Ok(())
    }

    /// Checks and logs a peer's entry, and all that waited for it; or parks it.
    pub(super) fn accept(&mut self, entry: Arc<Entry>) -> Result<(), Stop> {
        let mut ready = vec![entry];
        while let Some(entry) = ready.pop() {
            if self.roster.held().holds(entry.id) {
                continue;
            }
            if let Some(need) = entry.lacks(self.roster.held()) {
                self.park(need, entry);
                continue;
            }
            self.rouse()?;
            let batch = decode(&entry)?;
            let lacking = self.history.lacking_library(&batch)?;
            if !lacking.is_empty() {
                self.peers.library = lacking;
                continue;
            }
            // The index names rewrites by number, so a start must meet them in the same order.
            if self.intake.has_rewrites {
                self.seal();
            }
            let (awaited, arrived) = (!self.intake.room.is_empty(), &mut self.intake.arrived);
            let note = |id| arrived.extend(awaited.then_some(id));
            apply(&mut self.history, &batch, false, note)?;
            self.counts.proposed += u64::from(entry.proposed);
            self.roster.hold(entry.id);
            ready.extend(std::iter::from_fn(|| {
                Some(self.peers.room.wake(entry.id)?.1)
            }));
            self.append(&Event::Entry(entry));
        }
        if self.history.rooted.is_some() {
            self.peers.library.clear();
        }
        self.wake_records()
    }

    fn park(&mut self, need: EntryId, entry: Arc<Entry>) {
        let Peers { room, parties, .. } = &mut self.peers;
        let weight = entry.weight();
        *parties += 1;
        room.park(*parties, need, entry, weight);
        while let Some(oldest) = room
            .oldest()
            .filter(|_| room.weight() > self.limits.room_bytes)
        {
            room.evict(oldest);
        }
    }

    /// The peers that have synced something that this replica lacks.
    fn peers_ahead(&self) -> impl Iterator<Item = (Seat, &Vector)> {
        let synced = self
            .roster
            .peers()
            .filter_map(|at| Some((at, &self.roster.heard(at)?.status.synced)));
        synced.filter(|(_, synced)| !self.roster.held().holds_all(synced))
    }

    fn wanted(&self) -> Option<Vector> {
        let mut ahead = self.peers_ahead();
        let mut wanted = ahead.next()?.1.clone();
        ahead.for_each(|(_, synced)| wanted.join(synced));
        Some(wanted)
    }

    /// Begins a new wait once all that the last one was for has come.
    fn review_lack(&mut self) {
        if self
            .peers
            .lack
            .as_ref()
            .is_none_or(|lack| self.roster.held().holds_all(&lack.wanted))
        {
            let grace_ms = if self.ready { self.limits.retry_ms } else { 0 };
            let (due_ms, patience_ms) = (
                self.now_ms + grace_ms,
                FETCH_PATIENCE * self.limits.retry_ms,
            );
            self.peers.lack = self.wanted().map(|wanted| Lack {
                wanted,
                due_ms,
                patience_ms,
            });
        }
    }

    /// Asks the peer that is most likely to answer.
    fn fetch(&mut self) {
        let doubt = |seat: &Seat| {
            let peer = &self.peers.list[seat.index()];
            (peer.unanswered_ms, Reverse(peer.heard_ms))
        };
        let seat = self.peers_ahead().map(|(seat, _)| seat).min_by_key(doubt);
        let (Some(seat), Some(wanted), Some(lack)) = (seat, self.wanted(), self.peers.lack.take())
        else {
            return;
        };
        self.peers.lack = Some(Lack {
            wanted,
            due_ms: self.now_ms + lack.patience_ms,
            patience_ms: self.limits.max_retry_ms.min(2 * lack.patience_ms),
        });
        self.peers.list[seat.index()].unanswered_ms = Some(self.now_ms);
        self.send(
            seat,
            Body::Fetch {
                held: self.roster.held().clone(),
                library: self.peers.library.clone(),
            },
        );
    }

    fn question_due_ms(&self, seat: Seat) -> u64 {
        let peer = &self.peers.list[seat.index()];
        // A peer that comes back asks for itself, so many old groups need not keep calling a dead one.
        let is_given_up =
            self.is_asleep() && self.ready && peer.patience_ms == self.limits.max_retry_ms;
        peer.told_ms
            + if is_given_up || self.roster.is_level_with(seat) {
                self.limits.heartbeat_ms
            } else {
                peer.patience_ms
            }
    }

    pub(super) fn peers_due_ms(&self) -> Option<u64> {
        let questions = self.roster.peers().map(|seat| self.question_due_ms(seat));
        questions
            .chain(self.peers.lack.as_ref().map(|lack| lack.due_ms))
            .min()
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
        if self
            .peers
            .lack
            .as_ref()
            .is_some_and(|lack| lack.due_ms <= self.now_ms)
        {
            self.fetch();
        }
    }
}
