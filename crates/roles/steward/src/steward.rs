//! A circuit's steward: it extracts, hands out tiles and says what search is worth.
//!
//! There is one beside each replica, and [one at a time](succession) works. Two at once waste a
//! little time and break nothing. It has no clock and no socket, and nothing that it holds needs saving.

mod accounts;
mod arrivals;
mod extraction;
mod feed;
mod first_pass;
mod flow;
mod granting;
mod handover;
mod leases;
mod news;
mod payoff;
mod requests;
mod review;
mod sizing;
mod succession;

use regraft_circuit::Cost;
use regraft_diff::{Selection, SelectionId};
use regraft_job::protocol::Progress;
use regraft_search::Effort;

use self::arrivals::Arrivals;
use self::extraction::Extraction;
use self::feed::Feed;
use self::first_pass::FirstPass;
use self::flow::Flow;
use self::handover::Handover;
use self::leases::{Lease, Leases};
pub use self::news::{Lender, News, Reading};
use self::payoff::Payoff;
pub use self::payoff::untouched_rate;
pub use self::requests::Reply;
use self::requests::Requests;
use self::review::{Finish, QUIET_MS, Review, Volume};
pub use self::succession::{Finding, Probe, Succession};

/// An extractor that nobody has needed for this long gives its memory back.
const IDLE_MS: u64 = 60_000;
/// How often open leases are looked at, with nothing else to do.
const LOOK_MS: u64 = 250;

/// Tells a steward's requests apart. Its caller chooses them.
pub type Ticket = u64;

/// How much of a circuit has been found to have nothing left, since its cost last fell.
#[derive(Default)]
struct Exhaustion {
    tried_gates: usize,
    needed_gates: usize,
}

impl Exhaustion {
    fn add(&mut self, lease: &Lease) {
        self.tried_gates += match lease.terms.is_whole {
            true => self.needed_gates,
            false => lease.gates,
        };
    }
}

/// What a new extractor takes for each gate of the input.
pub(crate) const EXTRACTOR_BYTES_A_GATE: u64 = 72;

/// See the module. Feed it [`News`], save what it proposes, and pass it requests.
#[derive(Default)]
pub struct Steward {
    name: u64,
    grace_ms: u64,
    extraction: Option<Extraction>,
    review: Option<Review>,
    review_due_ms: Option<u64>,
    /// No review begins before this, since the last found no memory.
    crowded_until_ms: u64,
    /// While one waits so, what another replica would need for it.
    lacking_bytes: Option<u64>,
    finish: Option<Finish>,
    /// Without an extractor, it counts only diffs that one was [done](Steward::is_done) with.
    read_diffs: u32,
    /// Of the diffs that its extractors have been offered.
    volume: Volume,
    /// How many diffs had been read when the last saved selection was made, and the one after it.
    selected_diffs: (u32, u32),
    /// How many had been read when the extractor was last in no doubt about any.
    cleared_diffs: u32,
    /// That count for the same two selections.
    selected_cleared: (u32, u32),
    /// How many a reader has wanted reviewed, and when one last did.
    wanted: (u64, u64),
    last_needed_ms: u64,
    settled_ms: u64,
    arrivals: Arrivals,
    leases: Leases,
    flow: Flow,
    requests: Requests,
    handover: Handover,
    first_pass: FirstPass,
    granted: u64,
    first_asked_ms: Option<u64>,
    feed: Feed,
    effort: Effort,
    payoff: Option<Payoff>,
    cost: Cost,
    exhaustion: Exhaustion,
    is_searched: bool,
    is_cut_off: bool,
    is_halted: bool,
    /// The reports that no tally has yet.
    reports: Vec<Progress>,
    /// The gain of the diffs that have been read.
    saved_gain: i64,
    /// The gain that the extractors before the present one have evicted.
    earlier_undone: i64,
}

impl Steward {
    /// `name` must differ from that of every other steward of the circuit. It also seeds the cuts.
    pub fn new(name: u64) -> Self {
        Self {
            name,
            ..Self::default()
        }
    }

    /// The same, waiting so much longer for any worker before it gives its tile to another.
    pub fn with_grace(self, grace_ms: u64) -> Self {
        Self { grace_ms, ..self }
    }

    /// Notes what its quotes are to say of [its reach](Quote::is_cut_off). It goes on serving, since some
    /// workers may have nobody else.
    pub fn note_reach(&mut self, is_cut_off: bool) {
        self.is_cut_off = is_cut_off;
    }

    /// Notes that its group takes no more diffs. It then grants no lease, and reviews at once.
    pub fn halt(&mut self) {
        if !std::mem::replace(&mut self.is_halted, true) {
            self.review_due_ms = Some(0);
        }
    }

    /// Whether any worker holds a lease.
    pub fn has_workers(&self) -> bool {
        !self.leases.is_empty()
    }

    /// What to ask the replica for. With `wanted`, an extractor starts even if no diff is new.
    pub fn reading(&self, wanted: bool) -> Reading {
        let record = self.extraction.as_ref().map(|extraction| extraction.record);
        Reading {
            diffs: self.read_diffs,
            record,
            wanted,
        }
    }

    /// Weighs newly saved diffs.
    pub fn absorb(&mut self, news: News, now_ms: u64) {
        if let Some(start) = news.start {
            self.rest();
            // Every saved diff is in the start's graph or comes with it, unless none is new.
            if !start.is_weighed {
                self.saved_gain = start.gain();
            }
            self.extraction = Some(Extraction::new(start, self.name.wrapping_add(self.granted)));
            self.forget_leases(now_ms);
        }
        let Some(Extraction {
            extractor,
            is_solved,
            ..
        }) = &mut self.extraction
        else {
            return;
        };
        *is_solved &= news.diffs.is_empty();
        (self.payoff).get_or_insert_with(|| Payoff::new(extractor.cost()));
        for placed in &news.diffs {
            self.volume.add(placed);
            self.feed.count(&placed.rewrite);
            self.arrivals.note(placed.id, now_ms);
        }
        let offered = extractor.stats().gain_offered;
        extractor.offer_all(news.diffs);
        self.saved_gain += (extractor.stats().gain_offered - offered).two_qubit;
        self.is_searched |= news.read > 0;
        self.read_diffs = news.read;
        self.last_needed_ms = now_ms;
        self.note_cost();
    }

    /// For a new extractor, which has cut no tile. Those who hold one will have to claim it.
    fn forget_leases(&mut self, now_ms: u64) {
        self.name = self.name.wrapping_add(u64::from(!self.leases.is_empty()));
        self.handover = Handover::new(now_ms + self.grace_ms);
        self.leases = Leases::default();
        self.leases.grace_ms = self.grace_ms;
        self.inherit_first_pass();
    }

    fn note_cleared(&mut self) {
        if (self.extraction.as_ref()).is_some_and(|it| it.is_solved && !it.is_in_doubt()) {
            self.cleared_diffs = self.read_diffs;
        }
    }

    fn note_cost(&mut self) {
        if let Some(Extraction { extractor, .. }) = &self.extraction {
            if std::mem::replace(&mut self.cost, extractor.cost()) != self.cost {
                self.exhaustion.tried_gates = 0;
            }
            if let Some(payoff) = &mut self.payoff {
                payoff.reach(self.cost);
            }
            // Cuts move, so it takes two rounds of tiles to have tried the seams as well.
            self.exhaustion.needed_gates = 2 * extractor.gate_count();
        }
    }

    /// Frees the tiles and the part of the window whose diffs are in, and lets leases lapse.
    fn make_room(&mut self, now_ms: u64) {
        if let Some(Extraction { extractor, .. }) = &mut self.extraction {
            self.leases.settle(&self.arrivals, now_ms, extractor);
            let has_arrived = |diff| self.arrivals.contains(diff) || extractor.knows(diff);
            self.flow.settle(has_arrived, now_ms);
        }
        self.watch_first_pass();
        (self.settled_ms, self.requests.may_have_room) = (now_ms, true);
    }

    /// Makes room for requests, and returns a selection if it is time for one. Save it, then call
    /// [`Steward::settle`]; no other is proposed until then.
    pub fn propose(&mut self, now_ms: u64) -> Option<Selection> {
        self.make_room(now_ms);
        let extraction = self.extraction.as_mut()?;
        let was_in_doubt = extraction.is_in_doubt();
        let selection = extraction.propose(now_ms);
        // The first parts of a large change lack some of the gain.
        let is_whole =
            (selection.as_ref()).is_some_and(|it| it.cost <= extraction.extractor.cost());
        if extraction.is_in_doubt() && !was_in_doubt {
            self.review_due_ms = Some(now_ms);
        }
        if extraction.saving || !self.leases.is_empty() {
            self.last_needed_ms = now_ms;
        }
        self.note_cleared();
        if is_whole {
            (self.selected_diffs.1, self.selected_cleared.1) =
                (self.read_diffs, self.cleared_diffs);
        }
        self.note_cost();
        if !self.is_done() {
            self.stay_awake(now_ms);
        } else if now_ms >= self.last_needed_ms + IDLE_MS {
            self.rest();
        }
        selection
    }

    /// Puts off a rest, but not a review.
    fn stay_awake(&mut self, now_ms: u64) {
        self.last_needed_ms = (self.last_needed_ms).max(now_ms.saturating_sub(QUIET_MS));
    }

    /// Like [`Steward::propose`], but at once.
    pub fn select(&mut self, now_ms: u64) -> Option<Selection> {
        self.make_room(now_ms);
        let selection = self.extraction.as_mut()?.select();
        self.note_cost();
        selection
    }

    /// When [`Steward::propose`] and [`Steward::answer`] are next to be called, unless there is news
    /// or a request before that.
    pub fn due_ms(&self) -> Option<u64> {
        let answer_ms = self.answer_due_ms();
        let extraction = self.extraction.as_ref().map(|extraction| {
            let look_ms = match self.leases.is_empty() && answer_ms.is_none() {
                true => self.last_needed_ms + IDLE_MS,
                false => self.settled_ms + LOOK_MS,
            };
            let selection_ms = extraction.next_selection_ms().unwrap_or(u64::MAX);
            look_ms.min(selection_ms.max(self.settled_ms + 1))
        });
        [extraction, answer_ms, self.review_due_ms]
            .into_iter()
            .flatten()
            .min()
    }

    /// Says whether a proposed selection was saved. If not, extraction starts again from the best.
    pub fn settle(&mut self, selection: SelectionId, saved: bool) {
        let current =
            |extraction: &&mut Extraction| extraction.head.is_some_and(|head| head.id == selection);
        if let Some(extraction) = self.extraction.as_mut().filter(current) {
            extraction.saving = false;
            if saved {
                self.selected_diffs.0 = self.selected_diffs.1;
                self.selected_cleared.0 = self.selected_cleared.1;
            } else {
                self.rest();
                self.read_diffs = 0;
            }
        }
    }

    /// How many diffs have been weighed, with all that came of them saved.
    pub fn selected_diffs(&self) -> u64 {
        u64::from(match self.is_ahead() {
            true => self.selected_diffs.0,
            false => self.read_diffs,
        })
    }

    /// Likewise, if no review of them is to come.
    pub fn reviewed_diffs(&self) -> u64 {
        u64::from(match (self.is_done(), self.is_ahead()) {
            (true, _) => self.read_diffs,
            (_, true) => self.selected_cleared.0,
            (_, false) => self.cleared_diffs,
        })
    }

    /// Whether nothing more will come of the diffs that have been read.
    fn is_done(&self) -> bool {
        !self.is_ahead() && !(self.extraction.as_ref()).is_some_and(Extraction::is_in_doubt)
    }

    fn is_ahead(&self) -> bool {
        (self.extraction.as_ref()).is_some_and(|it| it.saving || it.next_selection_ms().is_some())
    }

    /// Whether the steward holds an extractor.
    pub fn is_working(&self) -> bool {
        self.extraction.is_some()
    }

    /// Drops the extractor, and with it every lease. Their holders will have to claim them.
    /// Unless it was done with the diffs, they count as unread.
    pub fn rest(&mut self) {
        if !self.is_done() {
            self.read_diffs = 0;
        }
        // What no saved selection has is lost with the extractor.
        (self.selected_diffs.1, self.selected_cleared.1) =
            (self.selected_diffs.0, self.selected_cleared.0);
        self.cleared_diffs = 0;
        self.name = self.name.wrapping_add(u64::from(!self.leases.is_empty()));
        self.earlier_undone = self.undone_gain();
        (self.extraction, self.review, self.review_due_ms) = (None, None, None);
        (self.arrivals, self.leases, self.lacking_bytes) = Default::default();
        self.feed.clear();
    }

    /// Like [`Steward::rest`], and forgets every request.
    pub fn resign(&mut self) {
        self.rest();
        (self.flow, self.requests, self.read_diffs) = Default::default();
    }

    /// Takes a worker's report.
    pub fn progress(&mut self, mut progress: Progress, now_ms: u64) {
        if let Some(effort) = progress.effort.take() {
            self.effort.merge(&effort);
            (self.effort).merge_routing(&effort, self.cost.gates as usize);
            self.is_searched |= progress.last_diff.is_none();
        }
        if let Some(payoff) = &mut self.payoff {
            payoff.spend(progress.work.search_s);
        }
        let lease = self.leases.report(&progress, now_ms);
        if let Some(lease) = lease.filter(|lease| progress.exhausted && lease.is_all_in()) {
            self.exhaustion.add(lease);
        }
        self.reports.push(progress);
    }
}

#[cfg(test)]
mod tests;
