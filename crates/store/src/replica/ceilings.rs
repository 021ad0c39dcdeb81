//! Copying a [closure](Closure) no sooner than a lost disk may have had it.
//!
//! A selection that has counted is within the ceilings of a majority, and so of one of any peers that a
//! replica can catch up from. So one that is catching up copies up to their ceilings before it takes
//! its first closure. Otherwise it could join those that had the closure first, and outvote the rest.
//! One that cannot wait for that writes a [`Deferral`] first.

use regraft_diff::Rank;

use super::{Replica, Stop, decode};
use crate::deferral::Deferral;
use crate::history::Mark;
use crate::message::Entry;
use crate::roster::Heard;
use crate::vector::Stream;
use crate::{Closure, MAX_REPLICAS, Record, better};

/// How often a closure is left out for a selection that no peer sends: for about two minutes.
const MAX_DELAYS: u32 = 32;

#[derive(Default)]
pub(super) struct Ceilings {
    /// By seat, a peer's latest start and the best ceiling that it has told of.
    told: [Option<(Stream, Option<Rank>)>; MAX_REPLICAS],
    /// Whether a closure has been left out, and too few peers have told theirs since.
    pub are_awaited: bool,
    delays: u32,
}

impl Replica {
    /// The ceiling, unless a closure names it. No closure comes before such a selection in the log.
    pub(super) fn unnamed_ceiling(&self) -> Option<Rank> {
        let Mark { best, closure, .. } = self.history.mark;
        best.filter(|_| closure.is_none_or(|it| it.best != best))
    }

    /// Takes that of a `peer`, after the status that came with it.
    pub(super) fn hear_ceiling(&mut self, peer: Stream, unnamed: Option<Rank>) {
        if (self.roster.heard(peer.seat)).is_some_and(|heard| heard.from == peer) {
            let told = &mut self.ceilings.told[peer.seat.index()];
            let before = told.filter(|it| it.0 == peer).and_then(|it| it.1);
            *told = Some((peer, better(before, unnamed)));
        }
    }

    /// Whether a peer's `entry` has a closure that must wait. Leaving it out is like losing it on the way.
    pub(super) fn puts_off_closure(&mut self, entry: &Entry) -> bool {
        if !self.may_put_off_closure() || !Closure::may_be_in(&entry.batch) {
            return false;
        }
        let records = decode(entry).unwrap_or_default().records;
        if !self.closes_too_soon(&records) {
            return false;
        }
        if !self.roster.could_catch_up_from(|_| true) {
            self.ceilings.are_awaited = true;
            return true;
        }
        self.ceilings.delays += 1;
        self.ceilings.delays <= MAX_DELAYS
    }

    /// Whether `records` have the first closure, and a selection that has counted may come after it.
    fn closes_too_soon(&self, records: &[Record]) -> bool {
        if self.roster.status().caught_up || self.history.mark.closure.is_some() {
            return false;
        }
        let Some(place) = records.iter().position(Closure::is_record) else {
            return false;
        };
        let rank = |record: &Record| match record {
            Record::Selection(selection) => Some(selection.rank()),
            _ => None,
        };
        let own = (records[..place].iter().map(rank)).fold(self.history.mark.best, better);
        let is_reached = |heard: &Heard| {
            let told = self.ceilings.told[heard.from.seat.index()];
            told.is_some_and(|(peer, unnamed)| peer == heard.from && better(own, unnamed) == own)
        };
        !self.roster.could_catch_up_from(is_reached)
    }

    /// Begins a [`Deferral`] if `records`, which are about to be added, call for one.
    pub(super) fn defer_closure(&mut self, records: &[Record]) -> Result<(), Stop> {
        let (by, is_over) = (self.roster.me(), false);
        if self.closes_too_soon(records) && self.history.mark.deferred_by != Some(by.start) {
            self.enter_own(Deferral { by, is_over }.into())?;
            self.seal();
        }
        Ok(())
    }

    /// Ends a [`Deferral`] if the replica has caught up. If so, it must sync before it says anything.
    pub(super) fn end_deferral(&mut self) -> Result<bool, Stop> {
        let (seat, is_over) = (self.roster.me().seat, self.roster.status().caught_up);
        let Some(start) = self.history.mark.deferred_by.filter(|_| is_over) else {
            return Ok(false);
        };
        let by = Stream { seat, start };
        self.enter_own(Deferral { by, is_over }.into())?;
        Ok(true)
    }

    /// Fetches a closure that has waited for more peers, once they have spoken.
    pub(super) fn recall_closure(&mut self) {
        if self.ceilings.are_awaited
            && (!self.may_put_off_closure() || self.roster.could_catch_up_from(|_| true))
        {
            self.ceilings.are_awaited = false;
            self.fetching.hurry(self.now_ms);
        }
    }

    fn may_put_off_closure(&self) -> bool {
        !self.roster.status().acknowledges
            && self.history.mark.closure.is_none()
            && !self.roster.could_go_on()
    }
}
