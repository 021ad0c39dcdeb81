//! When a circuit is routed anew, and how hard.
//!
//! Walks and the scout blur the swaps that a lap must find. So the *opening* laps come before them,
//! for as long as they pay. One more then refines the route that there is, and after that the scout gains
//! more. See journal/routing.md.

use serde::{Deserialize, Serialize};

/// The most of a tile's time that one lap takes, if the last did not pay and otherwise.
const STAY_SHARES: [f32; 2] = [0.15, 0.35];
/// The tries for each gate of the first lap. It only shrinks a large tile, which others wait for.
/// On a small one it goes as far as the second number, since only it sees the gates as they were written.
const FIRST_TRIES: [f32; 2] = [20.0, 2000.0];
const SMALL_TILE_GATES: i64 = 45_000;
/// How many times as thorough as the last an opening lap is: at least, and if another can follow.
const GROWTH: [f32; 2] = [3.0, 12.0];
const MOST_TRIES: f32 = 8000.0;
/// The age at which the refining lap is due, and that of any after it.
const AT_ONCE: f32 = -1.0;
const NEVER: f32 = f32::MAX;
/// The refining lap has this share of the tries that walks have had, or the last lap, within these bounds.
const LATER_SHARE: f32 = 0.3;
const LATER_TRIES: [f32; 2] = [100.0, 3000.0];
/// With time for fewer, walks need it more.
const LEAST_LATER_TRIES: f32 = 40.0;
/// A lap has paid if it removes one part in this many.
const PAYING_PART: f32 = 30.0;
/// After one that has paid, the next is worth having even if it is less thorough: its regions hold more
/// of the circuit, and have other seams. But walks gain more than a lap with fewer tries for each gate
/// than this, or than this share of the last one's.
const LEAST_TRIES_AGAIN: f32 = 150.0;
const LEAST_SHARE_AGAIN: f32 = 0.3;
/// Tiles overlap and shrink, so a lap over this much of a circuit counts as one over all of it.
const WHOLE: f32 = 0.95;
/// Walks take more off another router's output than off ours, which has merged its swaps already. So
/// until they have run, replacing it must remove this share of its CNOTs.
const MARGIN: f32 = 0.05;

/// How one lap goes about its regions.
#[derive(Clone, Copy)]
pub(crate) struct Style {
    pub tries_a_gate: f32,
    /// Whether it only refines the route that there is. After walks no new one would beat that.
    pub only_refines: bool,
    /// What a new route must remove, as a share of the CNOTs.
    pub margin: f32,
}

/// How far the routing of a circuit has come. It is part of the circuit's [`Effort`](crate::Effort).
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Schedule {
    /// Whether a worker has found that the circuit has a coupling, and the library the rules.
    pub is_in_use: bool,
    was_large: bool,
    /// The number of the lap that is under way or next, and the share of the circuit that has had it.
    lap: u32,
    covered: f32,
    /// What it has done in that share.
    tally: Tally,
    /// The one before it.
    last: Option<Outcome>,
    /// The tries that walks must have had for each gate before it starts. Zero in the opening.
    due_age: f32,
    /// The lap that a worker has ended since it last reported, and the gates that its tile has left.
    news: Option<(u32, i64, Tally)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Outcome {
    tries_a_gate: f32,
    has_paid: bool,
}

/// Sums over the tiles of one lap. One tile alone says little: some gain a tenth, and some nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Tally {
    /// The CNOTs that they had, and those that it has removed.
    cnots: f32,
    gain: f32,
    /// Their tries for each gate, each times its CNOTs.
    tries: f32,
}

impl Schedule {
    pub fn is_due(&self, age: f32) -> bool {
        age >= self.due_age
    }

    /// Whether no lap has gone over the whole circuit.
    pub fn is_first(&self) -> bool {
        self.lap == 0
    }

    fn is_opening(&self) -> bool {
        self.due_age == 0.0
    }

    /// The lap that is due, if there is one and time for it, on a tile of so many `gates` that may
    /// have `stay` more tries. Walks have had `age` for each gate.
    pub fn next_lap(&mut self, gates: i64, stay: u64, age: f32) -> Option<Style> {
        self.is_due(age).then_some(())?;
        let has_paid = self.last.map(|last| last.has_paid);
        let share = STAY_SHARES[usize::from(has_paid != Some(false))];
        let k = |name, default: f32| regraft_route::knob(name, default.into()) as f32;
        let share = share * k("OS", 0.35) / 0.35;
        let most = (share * stay as f32 / gates.max(1) as f32).min(MOST_TRIES);
        let tries = match self.last {
            None if gates > SMALL_TILE_GATES => { self.was_large = k("FT", 0.) == 0.; Some(k("FT", FIRST_TRIES[0])) }
            None => Some(most.clamp(FIRST_TRIES[0], FIRST_TRIES[1])),
            Some(_) if self.is_opening() && self.lap as f32 >= k("LAPS", 99.) + f32::from(self.was_large) => None,
            Some(_) if self.is_opening() && k("LAPS", 99.) < 99. => Some(most),
            Some(_) if !self.is_opening() && k("AS", 0.) > 0. => Some(k("AS", 0.) * stay as f32 / gates.max(1) as f32),
            Some(last) if self.is_opening() => {
                let [least, next] = GROWTH.map(|growth| growth * last.tries_a_gate);
                let again = LEAST_TRIES_AGAIN.max(LEAST_SHARE_AGAIN * last.tries_a_gate);
                (most >= least || last.has_paid && most > again).then_some(
                    if most > 2.0 * GROWTH[0] * next {
                        next
                    } else {
                        most
                    },
                )
            }
            Some(last) => (most >= LEAST_LATER_TRIES).then(|| {
                (LATER_SHARE * age.max(last.tries_a_gate))
                    .clamp(LATER_TRIES[0], LATER_TRIES[1])
                    .min(most)
            }),
        };
        let Some(tries_a_gate) = tries else {
            self.count_lap();
            self.end_phase();
            return self.next_lap(gates, stay, age);
        };
        let is_foreign = self.is_opening() && has_paid != Some(true);
        Some(Style {
            tries_a_gate,
            only_refines: !self.is_opening(),
            margin: if is_foreign { MARGIN } else { 0.0 },
        })
    }

    /// Notes a lap that has left a tile with so many `gates`, and removed `gain` of its `cnots`.
    pub fn note(&mut self, style: Style, gates: i64, [gain, cnots]: [i64; 2], is_whole: bool) {
        let cnots = cnots.max(1) as f32;
        let tally = Tally {
            cnots,
            gain: gain as f32,
            tries: style.tries_a_gate * cnots,
        };
        self.news = Some((self.lap, gates, tally));
        if is_whole {
            self.end_lap(tally);
        }
    }

    fn count_lap(&mut self) {
        (self.lap, self.covered, self.tally) = (self.lap.saturating_add(1), 0.0, Tally::default());
    }

    fn end_lap(&mut self, Tally { cnots, gain, tries }: Tally) {
        let outcome = Outcome {
            tries_a_gate: (tries / cnots.max(1.0)).round(),
            has_paid: gain * PAYING_PART > cnots,
        };
        // A quick lap does not show what a thorough one could gain.
        let goes_on = outcome.has_paid || outcome.tries_a_gate <= FIRST_TRIES[0];
        self.count_lap();
        self.last = Some(outcome);
        if !(self.is_opening() && goes_on) {
            self.end_phase();
        }
    }

    fn end_phase(&mut self) {
        self.due_age = if self.is_opening() { AT_ONCE } else { NEVER };
    }

    /// A copy for [`Self::merge`].
    pub fn report(&mut self) -> Self {
        Self {
            news: self.news.take(),
            ..*self
        }
    }

    /// Takes in a worker's report on a circuit of so many `gates`, unless its numbers are not numbers.
    pub fn merge(&mut self, other: &Self, gates: usize) {
        let tallies = other.news.map(|(.., tally)| tally).into_iter();
        let mut numbers = (tallies.flat_map(|it| [it.cnots, it.gain, it.tries]))
            .chain(other.last.map(|it| it.tries_a_gate))
            .chain([other.due_age]);
        if !numbers.all(f32::is_finite) {
            return;
        }
        self.is_in_use |= other.is_in_use;
        if other.lap > self.lap {
            *self = Self {
                covered: 0.0,
                tally: Tally::default(),
                news: None,
                ..*other
            };
        } else if let Some((_, tile_gates, tally)) = other.news.filter(|news| news.0 == self.lap) {
            self.covered += tile_gates.max(0) as f32 / gates.max(1) as f32;
            self.tally.cnots += tally.cnots;
            self.tally.gain += tally.gain;
            self.tally.tries += tally.tries;
            if self.covered >= WHOLE {
                self.end_lap(self.tally);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The laps of a whole circuit that come before any walk, if the first removes `percent`
    /// and each other half of what the last did.
    fn opening(gates: i64, tries_a_gate: u64, mut percent: i64) -> Vec<u64> {
        let (mut schedule, mut left) = (Schedule::default(), tries_a_gate);
        let lap = || {
            let style = schedule
                .next_lap(gates, left * gates as u64, 0.0)
                .filter(|it| !it.only_refines)?;
            schedule.note(style, gates, [percent, 100], true);
            percent /= 2;
            let tries = style.tries_a_gate.round() as u64;
            left = left.saturating_sub(tries);
            Some(tries)
        };
        std::iter::from_fn(lap).collect()
    }

    #[test]
    fn the_opening_grows_with_the_time_and_goes_on_while_it_pays() {
        assert_eq!(opening(100_000, 0, 10), [20]);
        assert_eq!(opening(100_000, 1020, 10), [20, 350, 228]);
        assert_eq!(opening(100_000, 6260, 10), [20, 240, 2100]);
        assert_eq!(opening(10_000, 1000, 10), [350, 228]);
        assert_eq!(opening(10_000, 1 << 40, 10), [2000, 8000, 8000]);
    }

    #[test]
    fn the_opening_ends_with_a_thorough_lap_that_has_not_paid() {
        assert_eq!(opening(100_000, 1 << 40, 0), [20, 240]);
        assert_eq!(opening(10_000, 1 << 40, 0), [2000]);
    }

    #[test]
    fn a_route_is_refined_once_before_walks_and_never_again() {
        let (mut schedule, stay) = (Schedule::default(), 10_000_000);
        for only_refines in [false, true] {
            let style = schedule.next_lap(10_000, stay, 0.0).unwrap();
            assert_eq!(style.only_refines, only_refines);
            schedule.note(style, 10_000, [0, 100], true);
        }
        for age in [0.0, 2000.0, 1e12] {
            assert!(schedule.next_lap(10_000, stay, age).is_none());
        }
    }

    #[test]
    fn a_lap_has_paid_by_all_its_tiles_and_not_by_the_last() {
        let mut shared = Schedule::default();
        for gain in [30, 0] {
            let mut worker = Schedule::default();
            let style = worker.next_lap(500, 1 << 30, 0.0).unwrap();
            worker.note(style, 500, [gain, 100], false);
            shared.merge(&worker.report(), 1000);
        }
        assert!(!shared.is_first() && shared.is_opening());
    }

    #[test]
    fn a_lap_ends_once_tiles_have_covered_the_circuit() {
        let mut shared = Schedule::default();
        let mut worker = shared;
        let style = worker.next_lap(250, 0, 0.0).unwrap();
        worker.note(style, 250, [10, 100], false);
        let report = worker.report();
        for _ in 0..4 {
            assert!(shared.is_first());
            shared.merge(&report, 1000);
            shared.merge(&worker.report(), 1000);
        }
        assert!(!shared.is_first());
        let second = shared;
        shared.merge(&report, 250);
        assert_eq!(shared, second, "a late report is of an earlier lap");
    }
}
