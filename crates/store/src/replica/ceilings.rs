//! Copying a [closure](Closure) no sooner than a lost disk may have had it.
//!
//! A selection that has counted is within the ceilings of a majority, and so of one of any peers that a
//! replica can catch up from. So one that is catching up copies up to their ceilings before it takes
//! its first closure. Otherwise it could join those that had the closure first, and outvote the rest.

use regraft_diff::Rank;

use super::{Replica, decode};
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
        if !self.may_lack_ceiling() || !Closure::may_be_in(&entry.batch) {
            return false;
        }
        let records = decode(entry).unwrap_or_default().records;
        let Some(place) = records.iter().position(Closure::is_record) else {
            return false;
        };
        if !self.roster.could_catch_up_from(|_| true) {
            self.ceilings.are_awaited = true;
            return true;
        }
        let rank = |record: &Record| match record {
            Record::Selection(selection) => Some(selection.rank()),
            _ => None,
        };
        let own = (records[..place].iter().map(rank)).fold(self.history.mark.best, better);
        let is_reached = |heard: &Heard| {
            let told = self.ceilings.told[heard.from.seat.index()];
            told.is_some_and(|(peer, unnamed)| peer == heard.from && better(own, unnamed) == own)
        };
        let is_low = !self.roster.could_catch_up_from(is_reached);
        self.ceilings.delays += u32::from(is_low);
        is_low && self.ceilings.delays <= MAX_DELAYS
    }

    /// Fetches a closure that has waited for more peers, once they have spoken.
    pub(super) fn recall_closure(&mut self) {
        if self.ceilings.are_awaited
            && (!self.may_lack_ceiling() || self.roster.could_catch_up_from(|_| true))
        {
            self.ceilings.are_awaited = false;
            self.fetching.hurry(self.now_ms);
        }
    }

    fn may_lack_ceiling(&self) -> bool {
        !self.roster.status().acknowledges && self.history.mark.closure.is_none()
    }
}
