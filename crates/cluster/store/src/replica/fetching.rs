//! Fetching the entries that peers have and this replica lacks, one page at a time.
//!
//! A page may take long, so a peer is not asked for another until it has answered or its answer is
//! known to be lost. The next peer is asked only when the answer is overdue by the measure of its
//! size and of the last one's time.

use std::cmp::Reverse;
use std::sync::Arc;

use super::{Replica, Stop};
use crate::message::{Body, Entry};
use crate::vector::Vector;
use crate::{MAX_REPLICAS, Seat};

/// How many of the shortest waits a fetch is given to be answered, or of the last one's time.
const PATIENCE: u64 = 4;
/// The longest wait for a page that is on its way, in the longest waits for a peer.
const MAX_PAGE_PATIENCE: u64 = 8;
/// The narrowest link, or share of one, that a first page is waited for over: 50 kB/s.
const LEAST_BYTES_PER_MS: u64 = 50;

/// The wish for entries that peers have synced. They are mostly on their way, so it waits a little.
struct Lack {
    wanted: Vector,
    due_ms: u64,
    patience_ms: u64,
    /// Until when a page that is on its way is waited for. Meanwhile there are only probes.
    page_due_ms: u64,
}

/// A fetch that has not been answered.
#[derive(Clone, Copy)]
struct Question {
    number: u64,
    asked_ms: u64,
}

#[derive(Default)]
pub(super) struct Fetching {
    lack: Option<Lack>,
    /// By seat.
    open: [Option<Question>; MAX_REPLICAS],
    /// When each peer's last answer was of no use, or lost.
    failed_ms: [Option<u64>; MAX_REPLICAS],
    /// The number of the latest question.
    number: u64,
    /// How long the last useful answer took.
    answer_ms: u64,
}

impl Fetching {
    pub fn due_ms(&self) -> Option<u64> {
        self.lack.as_ref().map(|lack| lack.due_ms)
    }

    /// Forgets what is wanted, which the next message works out again.
    pub fn reconsider(&mut self) {
        self.lack = None;
    }

    pub fn hurry(&mut self, now_ms: u64) {
        if let Some(lack) = &mut self.lack {
            (lack.due_ms, lack.page_due_ms) = (lack.due_ms.min(now_ms), 0);
        }
    }
}

impl Replica {
    pub(super) fn answer_fetch(&mut self, to: Seat, number: u64, held: Vector) -> Result<(), Stop> {
        if let Some(log) = &mut self.log {
            let entries = log.entries_after(held, self.limits.page_bytes)?;
            let bytes = entries.iter().map(|entry| entry.weight() as u64).sum();
            self.send(to, Body::Coming { number, bytes });
            self.send(to, Body::Fetched { number, entries });
        }
        Ok(())
    }

    pub(super) fn expect_page(&mut self, number: u64, bytes: u64) {
        let most_ms = MAX_PAGE_PATIENCE * self.limits.max_retry_ms;
        let wait_ms = (bytes / LEAST_BYTES_PER_MS).max(PATIENCE * self.fetching.answer_ms);
        let is_open = (self.fetching.open.iter().flatten()).any(|at| at.number == number);
        if let Some(lack) = self.fetching.lack.as_mut().filter(|_| is_open) {
            lack.page_due_ms = self.now_ms + wait_ms.min(most_ms);
        }
    }

    pub(super) fn accept_fetched(
        &mut self,
        from: Seat,
        number: u64,
        entries: Vec<Arc<Entry>>,
    ) -> Result<(), Stop> {
        let question = self.fetching.open[from.index()].take_if(|at| at.number == number);
        let (before, is_lost) = (self.roster.held().clone(), entries.is_empty());
        entries
            .into_iter()
            .try_for_each(|entry| self.accept(Some(from), entry))?;
        self.release_stranded()?;
        let helped = *self.roster.held() != before;
        if let Some(question) = question {
            self.fetching.failed_ms[from.index()] = (!helped).then_some(self.now_ms);
            if helped {
                self.fetching.answer_ms = self.now_ms - question.asked_ms;
            }
        }
        let patience_ms = self.first_patience_ms();
        let Some(lack) = &mut self.fetching.lack else {
            return Ok(());
        };
        if helped {
            (lack.patience_ms, lack.page_due_ms) = (patience_ms, 0);
            if !self.roster.held().holds_all(&lack.wanted) {
                self.fetch();
            }
        } else if is_lost && question.is_some() && number == self.fetching.number {
            lack.patience_ms = patience_ms;
            self.fetching.hurry(self.now_ms + self.limits.retry_ms);
        }
        Ok(())
    }

    /// Says that the peer has started again, so that no answer is on its way.
    pub(super) fn forget_fetch(&mut self, seat: Seat) {
        let question = self.fetching.open[seat.index()].take();
        if question.is_some_and(|at| at.number == self.fetching.number) {
            self.fetching.hurry(self.now_ms);
        }
    }

    fn first_patience_ms(&self) -> u64 {
        let usual_ms = self.limits.retry_ms.max(self.fetching.answer_ms);
        self.limits.max_retry_ms.min(PATIENCE * usual_ms)
    }

    /// The peers that have synced something that this replica lacks.
    fn peers_ahead(&self) -> impl Iterator<Item = (Seat, &Vector)> {
        let synced = self
            .roster
            .peers()
            .filter(|&at| !self.peers.is_faulty(at))
            .filter_map(|at| Some((at, &self.roster.heard(at)?.status.synced)));
        synced.filter(|(_, synced)| !self.roster.held().holds_all(synced))
    }

    /// Whether a peer is known to have something that it lacks.
    pub fn is_outrun(&self) -> bool {
        self.peers_ahead().next().is_some()
    }

    /// Whether saved entries are missing here, and every peer has shown that it has nothing to add.
    pub(super) fn has_lost_saved(&self) -> bool {
        self.roster.status().is_short
            && self
                .roster
                .peers()
                .all(|at| self.roster.heard(at).is_some())
            && self.peers_ahead().next().is_none()
    }

    /// Whether it has the input and all else that its peers have shown, but is not ready.
    pub(super) fn awaits_peers(&self) -> bool {
        let has_all = self.peers_ahead().next().is_none();
        let has_input = self.history.mark.input_cost.is_some() || self.history.holds_files();
        !self.ready && has_input && has_all
    }

    fn wanted(&self) -> Option<Vector> {
        let mut ahead = self.peers_ahead();
        let mut wanted = ahead.next()?.1.clone();
        ahead.for_each(|(_, synced)| wanted.join(synced));
        Some(wanted)
    }

    /// Begins a new wait once all that the last one was for has come.
    pub(super) fn review_lack(&mut self) {
        let is_met = |lack: &Lack| self.roster.held().holds_all(&lack.wanted);
        if self.fetching.lack.as_ref().is_none_or(is_met) {
            let grace_ms = if self.ready {
                self.limits.retry_ms + self.leeway_ms
            } else {
                0
            };
            self.fetching.lack = self.wanted().map(|wanted| Lack {
                wanted,
                due_ms: self.now_ms + grace_ms,
                patience_ms: self.first_patience_ms(),
                page_due_ms: 0,
            });
        }
    }

    pub(super) fn fetch_if_due(&mut self) {
        if self.fetching.due_ms().is_some_and(|due| due <= self.now_ms) {
            for seat in self.roster.peers() {
                if let Some(Question { number, .. }) = self.fetching.open[seat.index()] {
                    self.send(seat, Body::Probe { number });
                }
            }
            self.fetch();
        }
    }

    /// Asks the peer that is most likely to answer, of those that owe no answer, unless a page is awaited.
    fn fetch(&mut self) {
        let (Some(wanted), Some(lack)) = (self.wanted(), self.fetching.lack.take()) else {
            return;
        };
        self.fetching.lack = Some(Lack {
            wanted,
            due_ms: self.now_ms + lack.patience_ms,
            patience_ms: self.limits.max_retry_ms.min(2 * lack.patience_ms),
            page_due_ms: lack.page_due_ms,
        });
        let is_blocked = self.library.is_wanting() || self.counts.is_held_back;
        if self.now_ms < lack.page_due_ms || is_blocked {
            return;
        }
        let Fetching {
            open, failed_ms, ..
        } = &self.fetching;
        let doubt = |seat: &Seat| (failed_ms[seat.index()], Reverse(self.peers.heard_ms(*seat)));
        let seats = self.peers_ahead().map(|(seat, _)| seat);
        let seats = seats.filter(|seat| open[seat.index()].is_none());
        if let Some(seat) = seats.min_by_key(doubt) {
            self.fetching.number += 1;
            let (number, asked_ms) = (self.fetching.number, self.now_ms);
            self.fetching.open[seat.index()] = Some(Question { number, asked_ms });
            let held = self.roster.held().clone();
            self.send(seat, Body::Fetch { number, held });
        }
    }
}
