//! How many steps a trek gives each CNOT.

use crate::effort::Method;

/// The part of the stay that the last pass over a tile takes.
const STAY_PART: f32 = 0.82;
/// A trek is shorter while walks, at their present rate, would remove this share of the CNOTs in its time.
const WALKERS_SHARE: f32 = 0.2;
/// A pass takes all that the stay has room for, if that is under so many times its own length,
const LAST_PASS: f32 = 2.0;
/// but at least this part of its own.
const LEAST_LAST_PASS: f32 = 0.3;

/// Where passes melt, the part of the stay for a tile of fewer gates that is not all of its circuit. Its seams must move more often.
const SMALL_STAY_PART: (i64, f32) = (10_000, 0.25);
/// The least and the most steps there, for each that its gates have had so far,
const LENGTHS_AN_AGE: [f32; 2] = [0.5, 24.0];
/// and a factor on the most for sweeps. A short pass takes nearly as long to prove as the one that erases it.
const SWEEPS_LENGTH: f32 = 8.0;
/// Until the tile is old enough for that long one, each pass is this many times shorter than the next.
const LENGTH_RATIO: f32 = 12.0;

/// What a tile has had and may yet have, in steps for each CNOT.
#[derive(Clone, Copy)]
pub(super) struct Times {
    pub age: f32,
    /// 0 if no stay is promised.
    pub stay: f32,
    /// The CNOTs that walks remove in the time of a step.
    pub walking_rate: f32,
}

impl Times {
    /// Each trek is as long as all search before it. It is cool, and so goes on from what the last has found:
    /// at most half of the search is ever unsaved, and a circuit that no longer pays can be left.
    /// See `journal/wide-circuits.md`.
    pub fn of_trek(self, method: Method) -> f32 {
        let (own, all) = (
            self.age.min(WALKERS_SHARE / self.walking_rate),
            STAY_PART * self.stay,
        );
        match method == Method::FarScout && all > 0.0 && all < LAST_PASS * own {
            true => all.max(LEAST_LAST_PASS * own),
            false => own,
        }
    }

    /// Under a coupling, and over QAOA, a pass melts what the last has found, so one long one takes most of the stay.
    pub fn of_melting(self, gates: i64, is_whole: bool, may_sweep: bool) -> f32 {
        let share = self.stay
            * match SMALL_STAY_PART {
                (least, part) if gates < least && !is_whole => part,
                _ => STAY_PART,
            };
        let longest = (LENGTHS_AN_AGE[1] * self.age).min(WALKERS_SHARE / self.walking_rate);
        let longest = longest * [1.0, SWEEPS_LENGTH][usize::from(may_sweep)];
        let passes = (share / longest).log(LENGTH_RATIO).ceil();
        (share / LENGTH_RATIO.powf(passes.max(0.0))).max(LENGTHS_AN_AGE[0] * self.age)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn treks_fill_a_stay_and_one_that_is_stopped_early_has_saved_half_of_its_time() {
        for all in [300.0, 7_000.0, 100_000.0] {
            let mut times = Times {
                age: 20.0,
                stay: all,
                walking_rate: 1e-9,
            };
            while times.age + times.of_trek(Method::FarScout) < all / 2.0 {
                let length = times.of_trek(Method::FarScout);
                assert!(length <= times.age, "{length} after {}", times.age);
                (times.age, times.stay) = (times.age + length, times.stay - length);
            }
            assert!(times.of_trek(Method::FarScout) <= times.stay);
        }
    }
}
