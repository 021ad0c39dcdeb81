//! A steward's requests, from their arrival to their answers.
//!
//! One that cannot be granted yet is held for a turn, and answered the moment that it can be. So a
//! crowd neither polls nor finds the door open seconds late.

use std::collections::VecDeque;

use regraft_job::pace::turn_ms;
use regraft_job::protocol::{Answer, Call, Grant, LeaseAsk, LeaseName, Progress, Shipment};

use super::sizing::MIN_TILE_GATES;
use super::{Steward, Ticket};

/// A request's ticket and its answer. With none, this steward cannot serve it.
pub type Reply = (Ticket, Option<Answer>);

/// The longest that a probe is held.
const PROBE_MS: u64 = 60_000;

/// A request that takes its turn for the steward's time.
enum Queued {
    Lease(Box<LeaseAsk>),
    Probe(u64),
}

#[derive(Default)]
pub(super) struct Requests {
    ready: VecDeque<Reply>,
    queued: VecDeque<(Ticket, Queued)>,
    /// Workers that wait for room, oldest first, each until some time.
    parked: VecDeque<(Ticket, Box<LeaseAsk>, u64)>,
    /// Whether there may be room for the first of them.
    pub may_have_room: bool,
    /// Probes that wait for so many diffs to be dealt with, likewise.
    probes: Vec<(Ticket, u64, u64)>,
}

impl Steward {
    /// Takes a request. [`Steward::answer`] returns its `ticket` once.
    pub fn hear(&mut self, ticket: Ticket, call: Call, now_ms: u64) {
        let named: Vec<LeaseName> = match &call {
            Call::Lease(ask) => ask.held.iter().map(|&(name, _)| name).collect(),
            Call::Publish(reports, _) => reports.iter().map(|report| report.lease).collect(),
            Call::Beat(beat) => vec![beat.lease],
            _ => Vec::new(),
        };
        let is_unclaimed = |it: &LeaseName| it.steward != self.name && !self.leases.is_claimed(*it);
        let answer = match (named.into_iter().find(is_unclaimed), call) {
            (Some(name), _) => {
                self.handover.begin();
                Answer::Unclaimed(name)
            }
            (_, Call::Lease(ask)) => {
                return self.requests.queued.push_back((ticket, Queued::Lease(ask)));
            }
            (_, Call::Probe { diffs }) => {
                return self
                    .requests
                    .queued
                    .push_back((ticket, Queued::Probe(diffs)));
            }
            (_, Call::Publish(reports, shipment)) => {
                return self.publish(ticket, reports, shipment, now_ms);
            }
            (_, Call::Beat(beat)) => {
                let extractor = self.extraction.as_mut().map(|it| &mut it.extractor);
                match extractor.is_none_or(|extractor| self.leases.beat(beat, extractor, now_ms)) {
                    true => Answer::Done,
                    false => Answer::Revoked,
                }
            }
            (_, Call::Claim(claim)) => {
                let answer = self.adopt(&claim, now_ms).map(|()| Answer::Done);
                return self.requests.ready.push_back((ticket, answer));
            }
            (_, Call::Feed(cursor)) => {
                Answer::Feed(self.feed_page(cursor, turn_ms(self.leases.crowd)))
            }
            (_, Call::Sample) => {
                let tile = (self.extraction.as_mut()).map(|it| it.extractor.sample(MIN_TILE_GATES));
                let answer = tile.map(|tile| Answer::Sample(tile.into()));
                return self.requests.ready.push_back((ticket, answer));
            }
        };
        self.requests.ready.push_back((ticket, Some(answer)));
    }

    fn publish(
        &mut self,
        ticket: Ticket,
        reports: Vec<Progress>,
        shipment: Option<Shipment>,
        now_ms: u64,
    ) {
        for report in reports {
            self.progress(report, now_ms);
        }
        match shipment.filter(|_| self.is_working()) {
            Some(shipment) => {
                let until_ms = now_ms + turn_ms(self.leases.crowd);
                self.leases.hold(shipment.worker, until_ms);
                self.flow.offer(ticket, shipment, now_ms, until_ms);
            }
            None => {
                let answer = Answer::Admission(true, self.quote(now_ms));
                self.requests.ready.push_back((ticket, Some(answer)));
            }
        }
    }

    /// The next answer that needs no tile, and so no news.
    pub fn quick_answer(&mut self, now_ms: u64) -> Option<Reply> {
        self.requests.ready.pop_front().or_else(|| {
            let (ticket, admitted) = self.flow.next(now_ms)?;
            Some((
                ticket,
                Some(Answer::Admission(admitted, self.quote(now_ms))),
            ))
        })
    }

    /// The next answer of any kind, the quick ones first.
    pub fn answer(&mut self, now_ms: u64) -> Option<Reply> {
        loop {
            if let Some(quick) = self.quick_answer(now_ms) {
                return Some(quick);
            }
            let reviewed = self.reviewed_diffs();
            let (selected, requests) = (self.selected_diffs(), &mut self.requests);
            let is_over = |&mut (_, diffs, until_ms): &mut (Ticket, u64, u64)| {
                diffs <= selected || until_ms <= now_ms
            };
            if let Some((ticket, diffs, _)) = requests.probes.extract_if(.., is_over).next() {
                let answer = match self.lacking_bytes.filter(|_| diffs > reviewed) {
                    Some(bytes) => Answer::Crowded {
                        bytes,
                        has_weighed: true,
                    },
                    None => Answer::to_probe(diffs <= reviewed),
                };
                return Some((ticket, (diffs <= selected).then_some(answer)));
            }
            let is_due =
                |(.., until_ms): &mut (_, _, u64)| requests.may_have_room || *until_ms <= now_ms;
            if let Some((ticket, ask, until_ms)) = requests.parked.pop_front_if(is_due) {
                if let Some(ask) = self.serve(ticket, ask, until_ms > now_ms, now_ms) {
                    self.requests.may_have_room = false;
                    self.requests.parked.push_front((ticket, ask, until_ms));
                }
                continue;
            }
            match requests.queued.pop_front()? {
                (ticket, Queued::Probe(diffs)) => {
                    requests.probes.push((ticket, diffs, now_ms + PROBE_MS))
                }
                (ticket, Queued::Lease(ask)) => {
                    let would_wait = ask.would_wait;
                    if let Some(ask) = self.serve(ticket, ask, would_wait, now_ms) {
                        let until_ms = now_ms + turn_ms(self.leases.crowd).min(ask.left_ms);
                        self.requests.parked.push_back((ticket, ask, until_ms));
                    }
                }
            }
        }
    }

    /// Answers `ask`, or gives it back if there is no room and it `may_wait`.
    fn serve(
        &mut self,
        ticket: Ticket,
        ask: Box<LeaseAsk>,
        may_wait: bool,
        now_ms: u64,
    ) -> Option<Box<LeaseAsk>> {
        let offer = self.lease(&ask, now_ms);
        if may_wait
            && offer
                .as_ref()
                .is_some_and(|it| matches!(it.grant, Grant::Wait))
        {
            return Some(ask);
        }
        let answer = offer.map(|offer| Answer::Offer(offer.into()));
        self.requests.ready.push_back((ticket, answer));
        None
    }

    /// When some request can be answered or the quote changes, unless news comes first.
    pub(super) fn answer_due_ms(&self) -> Option<u64> {
        let (requests, selected) = (&self.requests, self.selected_diffs());
        let now_or = |is_ready: bool, until_ms: u64| if is_ready { 0 } else { until_ms };
        let has_some = !requests.ready.is_empty() || !requests.queued.is_empty();
        let parked = (requests.parked.front()).map(|it| now_or(requests.may_have_room, it.2));
        let probes = requests
            .probes
            .iter()
            .map(|it| now_or(it.1 <= selected, it.2));
        (probes.chain(parked).chain(self.flow.due_ms()))
            .chain(has_some.then_some(0))
            .chain(self.leases.due_ms())
            .min()
    }
}
