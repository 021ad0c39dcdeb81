//! When a circuit is routed anew, and how hard.
//!
//! Walks blur the swaps that a lap must find, so the first laps come before any walk, each far more
//! thorough than the last. Later ones take turns with walks, and get fewer turns if they do not pay.
//! See journal/routing.md.

use serde::{Deserialize, Serialize};

/// The tries for each gate in the first laps. One takes all that it may if that is not enough for
/// the next to be worth having.
const OPENING: [f32; 3] = [20.0, 240.0, 8000.0];
/// How many times as thorough as the last such a lap must be.
const LEAST_GROWTH: f32 = 3.0;
/// The most of a tile's time that one lap takes.
const STAY_SHARE: f32 = 0.5;
/// The tries for each gate that walks get after the opening, at the least.
const LEAST_WALKS: f32 = 200.0;
/// A later lap has this share of the tries that walks have had, within these bounds.
const LATER_SHARE: f32 = 0.4;
const LATER_TRIES: [f32; 2] = [60.0, 3000.0];
/// A lap has paid if it removes one part in this many.
const PAYING_PART: i64 = 200;
/// By how much the tries of walks grow before the next lap, if the last did not pay and if it did.
const PAUSES: [f32; 2] = [4.0, 1.5];
/// Tiles overlap and shrink, so a lap over this much of a circuit counts as one over all of it.
const WHOLE: f32 = 0.95;

/// How far the routing of a circuit has come. It is part of the circuit's [`Effort`](crate::Effort).
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Schedule {
    /// Whether a worker has found that the circuit has a coupling, and the library the rules.
    pub is_in_use: bool,
    /// The number of the lap that is under way or next.
    lap: u32,
    /// The share of the circuit that has had it.
    covered: f32,
    /// The tries that walks must have had for each gate before it starts.
    due_age: f32,
    /// What a worker has done since it last reported.
    news: Option<Coverage>,
}

/// One lap over one tile.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Coverage {
    lap: u32,
    gates: i64,
    has_paid: bool,
}

impl Schedule {
    pub fn is_due(&self, age: f32) -> bool {
        age >= self.due_age
    }

    /// Whether no lap has gone over the whole circuit.
    pub fn is_first(&self) -> bool {
        self.lap == 0
    }

    /// The tries for each gate of the lap that is due, if there is one, and time for it. The tile may
    /// have `stay` more for each gate, and walks have had `age`.
    pub fn tries_a_gate(&mut self, stay: f32, age: f32) -> Option<f32> {
        self.is_due(age).then_some(())?;
        let (lap, most) = (self.lap as usize, STAY_SHARE * stay);
        let (tries, least) = match OPENING.get(lap) {
            Some(&tries) if lap == 0 => return Some(tries),
            Some(&tries) => {
                let has_next = lap + 1 < OPENING.len() && most > 2.0 * LEAST_GROWTH * tries;
                let is_last = !has_next && lap + 1 < OPENING.len();
                (
                    if is_last { most } else { tries },
                    LEAST_GROWTH * OPENING[lap - 1],
                )
            }
            None => (
                (LATER_SHARE * age).clamp(LATER_TRIES[0], LATER_TRIES[1]),
                LATER_TRIES[0],
            ),
        };
        if most < least {
            self.lap = self.lap.max(OPENING.len() as u32 - 1);
            self.end_lap(false, age);
        }
        (most >= least).then_some(tries.min(most))
    }

    /// Notes a lap that has left a tile with so many `gates`, and removed `gain` of its `cnots`.
    pub fn note(&mut self, gates: i64, [gain, cnots]: [i64; 2], is_whole: bool, age: f32) {
        let (lap, has_paid) = (self.lap, gain * PAYING_PART > cnots);
        self.news = Some(Coverage {
            lap,
            gates,
            has_paid,
        });
        if is_whole {
            self.end_lap(has_paid, age);
        }
    }

    fn end_lap(&mut self, has_paid: bool, age: f32) {
        (self.lap, self.covered) = (self.lap.saturating_add(1), 0.0);
        if self.lap as usize >= OPENING.len() {
            self.due_age = PAUSES[usize::from(has_paid)] * age.max(LEAST_WALKS);
        }
    }

    /// A copy for [`Self::merge`].
    pub fn report(&mut self) -> Self {
        Self {
            news: self.news.take(),
            ..*self
        }
    }

    /// Takes in a worker's report on a circuit of so many `gates`.
    pub fn merge(&mut self, other: &Self, gates: usize, age: f32) {
        self.is_in_use |= other.is_in_use;
        if other.lap > self.lap && other.due_age.is_finite() {
            (self.lap, self.covered, self.due_age) = (other.lap, 0.0, other.due_age);
        } else if let Some(news) = other.news.filter(|news| news.lap == self.lap) {
            self.covered += news.gates.max(0) as f32 / gates.max(1) as f32;
            if self.covered >= WHOLE {
                self.end_lap(news.has_paid, age);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The laps of a whole circuit that come before any walk.
    fn opening(mut stay: f32) -> Vec<f32> {
        let mut schedule = Schedule::default();
        let lap = || {
            let tries = schedule.tries_a_gate(stay, 0.0)?;
            schedule.note(1000, [0, 1000], true, 0.0);
            stay -= tries;
            Some(tries)
        };
        std::iter::from_fn(lap).collect()
    }

    #[test]
    fn the_opening_grows_with_the_time_and_leaves_some_for_walks() {
        assert_eq!(opening(0.0), [20.0]);
        assert_eq!(opening(1020.0), [20.0, 500.0]);
        assert_eq!(opening(4260.0), [20.0, 240.0, 2000.0]);
        assert_eq!(opening(1e9), OPENING);
    }

    #[test]
    fn a_lap_ends_once_tiles_have_covered_the_circuit() {
        let mut shared = Schedule::default();
        let mut worker = shared;
        worker.note(250, [10, 100], false, 0.0);
        let report = worker.report();
        for _ in 0..4 {
            assert!(shared.is_first());
            shared.merge(&report, 1000, 0.0);
            shared.merge(&worker.report(), 1000, 0.0);
        }
        assert!(!shared.is_first());
        let second = shared;
        shared.merge(&report, 250, 0.0);
        assert_eq!(shared, second, "a late report is of an earlier lap");
    }
}
