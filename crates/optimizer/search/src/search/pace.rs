//! How far a stay that the clock sets will go in tries.
//!
//! The caller turns time into tries at a nominal rate. On a slow or busy machine a stay then runs
//! out sooner than its tries are made, and work that was planned to fill it would be cut off.

/// What the nominal rate counts for at first, in tries, and what all samples together count for later.
const PRIOR: f64 = 1e5;
const MEMORY: f64 = 1e7;
/// Until samples cover this part of the stay, or half of that memory, the nominal rate stands for the rest. A first
/// pass counts its tries only roughly, and would else make a long stay look too short for periods or a long proof.
const SAMPLED_PART: f64 = 1.0 / 12.0;
/// A stay that falls by more than this for each try has been set anew, or the search has waited.
const SLOWEST: u64 = 6;

pub(super) struct Pace {
    /// The stay when it was last given, and the tries since.
    stay: u64,
    pub tries: u64,
    /// The tries that have been made, and how far the stay fell meanwhile.
    made: f64,
    fallen: f64,
}

impl Default for Pace {
    fn default() -> Self {
        Self {
            stay: 0,
            tries: 0,
            made: PRIOR,
            fallen: PRIOR,
        }
    }
}

impl Pace {
    /// The stay as it was last given, which falls only with the clock.
    pub fn nominal_stay(&self) -> u64 {
        self.stay
    }

    /// The tries that there is time for in a nominal `stay`.
    pub fn tries_in(&mut self, stay: u64) -> u64 {
        let tries = std::mem::take(&mut self.tries);
        let fall = std::mem::replace(&mut self.stay, stay).saturating_sub(stay);
        if (1..tries.saturating_mul(SLOWEST)).contains(&fall) {
            let kept = (MEMORY / self.fallen).min(1.0);
            self.made = self.made * kept + tries as f64;
            self.fallen = self.fallen * kept + fall as f64;
        }
        let unsampled = ((SAMPLED_PART * stay as f64).min(MEMORY / 2.0) - self.fallen).max(0.0);
        let rate = (self.made + unsampled) / (self.fallen + unsampled);
        (stay as f64 * rate.min(1.0)).ceil() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_slow_moment_does_not_halve_a_long_stay() {
        let mut pace = Pace::default();
        pace.tries_in(80_000_000);
        pace.tries = 400_000;
        assert!(pace.tries_in(78_000_000) > 50_000_000);
    }

    #[test]
    fn a_slow_machine_gets_a_shorter_stay_and_a_new_stay_is_no_sample() {
        let (mut pace, mut left) = (Pace::default(), 0);
        for stay in (100..200).rev().chain([50]) {
            left = pace.tries_in(stay * 1_000_000);
            pace.tries = 500_000;
        }
        assert!((24_900_000..25_100_000).contains(&left), "{left}");
    }
}
