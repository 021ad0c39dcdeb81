//! What a worker does next with its tile. It has no clock and no socket.
//!
//! A worker searches for the length of its lease, asks for the next, and searches on until the
//! answer comes. So a slow steward costs little, and a worker that is cut off stays useful.

use regraft_job::protocol::LeaseTerms;
use regraft_store::planted::Bug;

/// How long a worker that holds a whole circuit waits for the next lease before it searches on.
const PATIENCE_MS: u64 = 1_000;
/// How long a worker waits for a lease before it searches a standby. Most waits are shorter, and
/// the machine's cores are then better left to the first pass and the store.
const STANDBY_PATIENCE_MS: u64 = 2_500;
/// How often a worker that cannot get a new tile publishes what it has found in the old one.
const OVERTIME_MS: u64 = 2_000;
/// How soon a worker that rests looks again.
const REST_MS: u64 = 20;
/// It searches again after this long, since it may be cut off.
const LONGEST_REST_MS: u64 = 6_000;
/// An opening goes on while each stretch of it removes more than one part in this many of the cost.
const PAYING_PART: i64 = 100;

/// How things stand with a tile.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Facts {
    /// Whether its circuit may still be searched.
    pub is_open: bool,
    /// If not, whether that is only for a round that has yet to come.
    pub awaits_round: bool,
    pub is_exhausted: bool,
    pub has_had_first_pass: bool,
    /// Whether a tile that nobody has searched would gain faster.
    pub has_given_way: bool,
    /// Whether work is under way that needs the tile as it is.
    pub is_engaged: bool,
    /// Whether a lap of routing has begun that the steward may rather give to a crowd.
    pub offers_lap: bool,
    /// Whether a race between openings has taken time since the last facts.
    pub has_raced: bool,
    /// Its two-qubit gates, with every win so far.
    pub two_qubit: i64,
    /// Whether all that the worker has published on its circuit is saved.
    pub is_clear: bool,
    /// Whether there is no memory for more wins.
    pub is_full: bool,
}

/// What to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    /// For at most so many milliseconds, or until an answer comes.
    Search(u64),
    /// Likewise.
    Wait(u64),
    /// Likewise, in place of a search. Its time passes all the same, so that a lease or a stay ends when it is due.
    Rest(u64),
    /// Send what has been found.
    Publish,
    /// Likewise, and give the tile back.
    Release,
    /// Ask for a lease, in the background. It is the next one, if the tile [is leased](Cycle::is_leased).
    Ask,
}

#[derive(Clone, Copy, Debug)]
enum Phase {
    Serving {
        due_ms: u64,
    },
    /// The store is behind. The lease goes on if its last harvest is saved by then.
    Resting {
        due_ms: u64,
    },
    /// Nothing is left to try, but the tile is to be kept until then.
    Idling {
        due_ms: u64,
    },
    Ending,
    Recalled,
    /// The tile is searched from `from_ms` on.
    Asking {
        from_ms: u64,
        has_searched: bool,
    },
}

/// See the module.
#[derive(Debug)]
pub(crate) struct Cycle {
    phase: Phase,
    /// `None` for a standby, whose wins are not published.
    terms: Option<LeaseTerms>,
    began_ms: u64,
    /// Whether there has been search since the last harvest, and since the lease last began.
    has_news: bool,
    has_begun: bool,
    /// During an opening, what the tile cost when that was last seen to pay.
    opening: Option<i64>,
    has_raced: bool,
    /// Whether it has gone on beyond its lease.
    has_overstayed: bool,
}

impl Cycle {
    /// For a tile under a lease with these `terms`, or else a standby.
    pub fn new(terms: Option<LeaseTerms>, now_ms: u64) -> Self {
        let serving = |terms: LeaseTerms| Phase::Serving {
            due_ms: now_ms + terms.search_ms,
        };
        Self {
            phase: terms.map_or(Phase::Ending, serving),
            terms,
            began_ms: now_ms,
            has_news: false,
            has_begun: false,
            opening: None,
            has_raced: false,
            has_overstayed: false,
        }
    }

    /// Makes this the opening of a circuit that repeats, and has so many `two_qubit` gates.
    pub fn begin_opening(&mut self, two_qubit: i64) {
        self.opening = Some(two_qubit);
    }

    /// Whether it stays on for as long as that pays, whatever its lease.
    pub fn is_opening(&self) -> bool {
        self.is_leased() && self.opening.is_some()
    }

    /// Whether it stays only to finish something. If it began more, it might never get to choose its circuit again.
    pub fn is_overdue(&self) -> bool {
        self.has_overstayed && matches!(self.phase, Phase::Serving { .. })
    }

    pub fn is_leased(&self) -> bool {
        self.terms.is_some()
    }

    /// Takes the answer to go on for `search_ms`. While the store `is_behind`, a worker has one
    /// harvest on its way and one lease's wins in hand, and no more: deeper search would only make
    /// long proofs, which hold up the cheap gains of other tiles.
    pub fn extend(&mut self, search_ms: u64, is_behind: bool, is_exhausted: bool, now_ms: u64) {
        let Some(terms) = &mut self.terms else {
            return self.phase = Phase::Ending;
        };
        let due_ms = now_ms + search_ms;
        (terms.search_ms, self.began_ms, self.has_begun) = (search_ms, now_ms, false);
        self.has_overstayed = false;
        self.phase = match terms.is_whole {
            false if is_exhausted => Phase::Idling { due_ms },
            false if is_behind => Phase::Resting { due_ms },
            _ => Phase::Serving { due_ms },
        };
    }

    /// Ends the lease by `end_ms`.
    pub fn end_by(&mut self, end_ms: u64) {
        if let Phase::Serving { due_ms } | Phase::Resting { due_ms } | Phase::Idling { due_ms } =
            &mut self.phase
        {
            *due_ms = end_ms.min(*due_ms);
        }
    }

    /// Takes the answer to give the tile back.
    pub fn recall(&mut self) {
        self.phase = Phase::Recalled;
    }

    /// Gives the tile back, unless the lease is at its end anyway.
    pub fn give_back(&mut self) {
        if let Phase::Serving { .. } | Phase::Resting { .. } | Phase::Idling { .. } = self.phase {
            self.recall();
        }
    }

    /// Takes the news that another worker has the tile.
    pub fn revoke(&mut self) {
        if self.terms.take().is_some() && !matches!(self.phase, Phase::Asking { .. }) {
            self.phase = Phase::Ending;
        }
    }

    /// Whether a worker that goes on to another tile must give this one back. The steward itself
    /// takes back a whole circuit when it hands out the next.
    pub fn must_release(&self, stays_on_circuit: bool) -> bool {
        let is_taken_back =
            |terms: LeaseTerms| terms.is_whole && stays_on_circuit && !self.has_news;
        self.terms.is_some_and(|terms| !is_taken_back(terms))
    }

    /// The next step, which the caller must take.
    pub fn next(&mut self, facts: Facts, now_ms: u64) -> Step {
        self.has_raced |= facts.has_raced;
        let step = match self.choose(facts, now_ms) {
            Step::Search(_) if facts.is_full => Step::Rest(REST_MS),
            step => step,
        };
        match step {
            // It leaves nothing to publish. An empty harvest would be one more to wait for, and so on for ever.
            Step::Rest(_) => self.has_begun = true,
            Step::Search(_) => (self.has_news, self.has_begun) = (self.is_leased(), true),
            Step::Publish => self.has_news = false,
            Step::Release => (self.has_news, self.terms) = (false, None),
            Step::Wait(_) | Step::Ask => {}
        }
        step
    }

    fn choose(&mut self, facts: Facts, now_ms: u64) -> Step {
        // Wins that wait in the tile are folded together, which leaves a busy store less to do.
        let may_publish = self.has_news && facts.is_clear && self.is_leased();
        let is_over = !facts.is_open && !facts.awaits_round;
        loop {
            self.phase = match (self.phase, self.terms) {
                (Phase::Asking { .. }, Some(_)) if !facts.is_open => {
                    self.phase = Phase::Asking {
                        from_ms: now_ms + STANDBY_PATIENCE_MS,
                        has_searched: false,
                    };
                    return Step::Release;
                }
                (Phase::Asking { from_ms, .. }, _) if now_ms < from_ms => {
                    return Step::Wait(from_ms - now_ms);
                }
                (
                    Phase::Asking {
                        has_searched: true, ..
                    },
                    _,
                ) if may_publish => return Step::Publish,
                (Phase::Asking { .. }, _)
                    if facts.is_exhausted || is_over || Bug::IdleWithoutLease.is_planted() =>
                {
                    return Step::Wait(PATIENCE_MS);
                }
                (Phase::Asking { from_ms, .. }, _) => {
                    self.phase = Phase::Asking {
                        from_ms,
                        has_searched: true,
                    };
                    return Step::Search(OVERTIME_MS);
                }
                (_, None) => return self.ask(now_ms + STANDBY_PATIENCE_MS),
                (Phase::Recalled, _) => return Step::Release,
                _ if !facts.is_open => return Step::Release,
                // The next tile of a whole circuit overlaps this one, so it must include what was found.
                (Phase::Ending, Some(terms)) if terms.is_whole && self.has_news => {
                    return Step::Publish;
                }
                (Phase::Ending, Some(terms)) => {
                    return self.ask(now_ms + if terms.is_whole { PATIENCE_MS } else { 0 });
                }
                (Phase::Resting { due_ms }, _)
                    if facts.is_clear
                        || !facts.has_had_first_pass
                        || now_ms >= self.began_ms + LONGEST_REST_MS =>
                {
                    Phase::Serving { due_ms }
                }
                (Phase::Idling { .. }, _) if may_publish => return Step::Publish,
                (Phase::Resting { due_ms } | Phase::Idling { due_ms }, _) if now_ms < due_ms => {
                    return Step::Wait(REST_MS);
                }
                (Phase::Resting { .. }, _) => return self.ask(now_ms + OVERTIME_MS),
                (Phase::Idling { .. }, _) => Phase::Ending,
                (Phase::Serving { .. }, _) if facts.is_exhausted && self.has_begun => Phase::Ending,
                (Phase::Serving { .. }, Some(terms))
                    if facts.has_given_way
                        && self.has_begun
                        && terms.is_fresh
                        && !terms.is_whole =>
                {
                    Phase::Ending
                }
                (Phase::Serving { due_ms }, Some(terms)) if now_ms >= due_ms && self.has_begun => {
                    let more_ms = OVERTIME_MS.min(terms.search_ms / 2).max(1);
                    self.has_overstayed = true;
                    match self.stays(facts, terms, now_ms) {
                        true => Phase::Serving {
                            due_ms: now_ms + more_ms,
                        },
                        false => Phase::Ending,
                    }
                }
                (Phase::Serving { .. }, _) if may_publish => return Step::Publish,
                (Phase::Serving { due_ms }, _) => {
                    return Step::Search(due_ms.saturating_sub(now_ms).max(1));
                }
            };
        }
    }

    fn ask(&mut self, from_ms: u64) -> Step {
        self.phase = Phase::Asking {
            from_ms,
            has_searched: false,
        };
        Step::Ask
    }

    /// Whether to go on beyond the lease.
    fn stays(&mut self, facts: Facts, terms: LeaseTerms, now_ms: u64) -> bool {
        // A first pass that is cut short is mostly lost, and the next holder begins it again.
        if !facts.has_had_first_pass {
            let has_time = now_ms < self.began_ms + terms.first_pass_ms;
            return facts.is_engaged || has_time && !facts.offers_lap;
        }
        let has_raced = std::mem::take(&mut self.has_raced);
        let pays = |then: &i64| (then - facts.two_qubit) * PAYING_PART > facts.two_qubit;
        self.opening =
            (self.opening.filter(|then| has_raced || pays(then))).and(Some(facts.two_qubit));
        self.opening.is_some() || facts.is_engaged
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The longest time without search in the minute after a worker's last answer.
    fn longest_pause_ms(mut cycle: Cycle, facts: Facts) -> u64 {
        let (mut now_ms, mut searched_ms, mut longest_ms) = (0, 0, 0);
        while now_ms < 60_000 {
            match cycle.next(facts, now_ms) {
                Step::Search(ms) => (now_ms, searched_ms) = (now_ms + ms, now_ms + ms),
                Step::Wait(ms) | Step::Rest(ms) => now_ms += ms,
                Step::Publish | Step::Release | Step::Ask => now_ms += 1,
            }
            longest_ms = longest_ms.max(now_ms - searched_ms);
        }
        longest_ms
    }

    #[test]
    fn a_worker_that_is_cut_off_never_idles_for_10_s_whatever_it_was_last_told() {
        const LONG_MS: u64 = 10_000;
        let answers: [fn(&mut Cycle); 5] = [
            |_| {},
            |cycle| cycle.extend(LONG_MS, false, false, 0),
            |cycle| cycle.extend(LONG_MS, true, false, 0),
            Cycle::recall,
            Cycle::revoke,
        ];
        for (place, answer) in answers.into_iter().enumerate() {
            for case in 0..32 {
                let [is_leased, is_whole, is_open, is_clear, has_had_first_pass] =
                    [1, 2, 4, 8, 16].map(|bit| case & bit != 0);
                let terms = LeaseTerms {
                    search_ms: LONG_MS,
                    is_whole,
                    ..LeaseTerms::default()
                };
                let facts = Facts {
                    is_open,
                    awaits_round: true,
                    is_clear,
                    has_had_first_pass,
                    ..Facts::default()
                };
                let mut cycle = Cycle::new(is_leased.then_some(terms), 0);
                answer(&mut cycle);
                let pause_ms = longest_pause_ms(cycle, facts);
                assert!(
                    pause_ms < 10_000,
                    "{pause_ms} ms: answer {place}, case {case}"
                );
            }
        }
    }

    #[test]
    fn a_worker_that_stays_for_a_trek_is_overdue_until_its_lease_is_extended() {
        let terms = LeaseTerms {
            search_ms: 100,
            ..LeaseTerms::default()
        };
        let facts = Facts {
            is_open: true,
            has_had_first_pass: true,
            is_engaged: true,
            ..Facts::default()
        };
        let mut cycle = Cycle::new(Some(terms), 0);
        for (now_ms, is_overdue) in [(0, false), (99, false), (100, true), (120, true)] {
            assert!(matches!(cycle.next(facts, now_ms), Step::Search(_)));
            assert_eq!(cycle.is_overdue(), is_overdue, "{now_ms} ms");
        }
        cycle.extend(100, false, false, 200);
        assert!(!cycle.is_overdue());
    }

    #[test]
    fn a_first_pass_outlasts_its_lease_unless_a_crowd_may_share_its_lap() {
        let terms = LeaseTerms {
            search_ms: 100,
            first_pass_ms: 10_000,
            ..LeaseTerms::default()
        };
        for offers_lap in [false, true] {
            let facts = Facts {
                is_open: true,
                offers_lap,
                ..Facts::default()
            };
            let mut cycle = Cycle::new(Some(terms), 0);
            assert_eq!(cycle.next(facts, 0), Step::Search(100));
            assert_eq!(cycle.next(facts, 100) == Step::Ask, offers_lap);
        }
    }

    /// No harvest takes wins that gain nothing by themselves.
    #[test]
    fn a_worker_whose_harvest_frees_no_memory_searches_again_once_that_is_saved() {
        let terms = LeaseTerms {
            search_ms: 10_000,
            ..LeaseTerms::default()
        };
        let mut cycle = Cycle::new(Some(terms), 0);
        let steps = [true, true, false, true].map(|is_clear| {
            let facts = Facts {
                is_open: true,
                is_clear,
                is_full: !is_clear,
                ..Facts::default()
            };
            cycle.next(facts, 0)
        });
        let search = Step::Search(terms.search_ms);
        assert_eq!(steps, [search, Step::Publish, Step::Rest(REST_MS), search]);
    }

    #[test]
    fn a_worker_whose_next_round_does_not_come_searches_on_and_publishes_nothing() {
        for (awaits_round, last) in [
            (true, Step::Search(OVERTIME_MS)),
            (false, Step::Wait(PATIENCE_MS)),
        ] {
            let facts = Facts {
                awaits_round,
                is_clear: true,
                ..Facts::default()
            };
            let mut cycle = Cycle::new(Some(LeaseTerms::default()), 0);
            let steps = [0, 0, 0, 2_500, 4_500].map(|now_ms| cycle.next(facts, now_ms));
            let wait = Step::Wait(STANDBY_PATIENCE_MS);
            assert_eq!(steps, [Step::Release, Step::Ask, wait, last, last]);
        }
    }
}
