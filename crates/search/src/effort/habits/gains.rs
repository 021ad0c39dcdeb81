//! What far treks have gained in each [grade](regraft_scout::Grading) of gates, and so the time that it gets.
//!
//! A trek's gain grows with the logarithm of its length. The sum of such gains is highest when each part
//! has time in proportion to its gain.

use regraft_scout::GRADES;
use serde::{Deserialize, Serialize};

/// A grade is taken to have had so many more CNOTs that gained as the mean did.
const PRIOR_CNOTS: f32 = 100.0;
/// Each is taken to gain at least this part of the mean, so that it is still measured.
const LEAST_WEIGHT: f32 = 0.1;
/// The part of what is known that is kept while treks go once over a tile.
const KEPT_A_PASS: f32 = 0.3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Gains {
    cnots: [f32; GRADES],
    gains: [f32; GRADES],
}

impl Gains {
    /// Notes the CNOTs of each grade before and after a trek over this `share` of a tile.
    pub fn note(&mut self, before: [u32; GRADES], after: [u32; GRADES], share: f32) {
        let kept = KEPT_A_PASS.powf(share);
        for grade in 0..GRADES {
            let [before, after] = [before, after].map(|census| census[grade] as f32);
            self.cnots[grade] = kept * self.cnots[grade] + before;
            self.gains[grade] = kept * self.gains[grade] + before - after;
        }
    }

    /// The time for a CNOT of each grade, where that for the mean CNOT so far is 1.
    pub fn weights(&self) -> [f32; GRADES] {
        let (gains, cnots) = (
            self.gains.map(|it| it.max(0.0)),
            self.cnots.iter().sum::<f32>(),
        );
        let mean = gains.iter().sum::<f32>() / cnots;
        if std::env::var("TRACE").is_ok() {
            eprintln!("{self:.0?}");
        } // KNOB
        if std::env::var("FLAT").is_ok() {
            return [1.0; GRADES];
        } // KNOB
        if !mean.is_normal() {
            return [1.0; GRADES];
        }
        let weights: [f32; GRADES] = std::array::from_fn(|at| {
            ((gains[at] / mean + PRIOR_CNOTS) / (self.cnots[at] + PRIOR_CNOTS)).max(LEAST_WEIGHT)
        });
        let all: f32 = weights.iter().zip(self.cnots).map(|(a, b)| a * b).sum();
        weights.map(|weight| weight * cnots / all)
    }

    /// Whether its numbers could be counts.
    pub fn is_sound(&self) -> bool {
        self.cnots.iter().all(|it| (0.0..1e12).contains(it))
            && self.gains.iter().all(|it| it.abs() < 1e12)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_follows_the_latest_gains_and_adds_up_to_what_there_is() {
        let mut gains = Gains::default();
        assert_eq!(gains.weights(), [1.0; GRADES]);
        for best in [2, 5] {
            let mut after = [5_000; GRADES];
            after[best] -= 400;
            (0..3).for_each(|_| gains.note([5_000; GRADES], after, 1.0));
            let weights = gains.weights();
            assert!((weights.iter().sum::<f32>() - GRADES as f32).abs() < 1e-3);
            assert!(weights[best] > 0.85 * GRADES as f32, "{weights:?}");
            assert!(weights.iter().all(|&weight| weight > 0.05));
        }
    }
}
