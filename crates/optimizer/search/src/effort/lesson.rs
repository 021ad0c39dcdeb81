//! What one worker has done to a running mean, in a form that can be done again to another's.
//!
//! Averaging the workers' means would make a crowd learn at the pace of one of them, and late in a
//! job one worker has only a few wins in each lease.

use serde::{Deserialize, Serialize};

/// Any series of pulls and shifts: it takes `mean` to `kept * mean + added`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Lesson {
    kept: f32,
    added: f32,
}

impl Default for Lesson {
    fn default() -> Self {
        Self {
            kept: 1.0,
            added: 0.0,
        }
    }
}

impl Lesson {
    /// Moves `mean` by `share` of the way to `target`, and notes that.
    pub fn pull(&mut self, mean: &mut f32, share: f32, target: f32) {
        *mean += share * (target - *mean);
        self.added += share * (target - self.added);
        self.kept *= 1.0 - share;
    }

    /// Adds `step` to `mean`, and notes that.
    pub fn shift(&mut self, mean: &mut f32, step: f32) {
        *mean += step;
        self.added += step;
    }

    /// What `mean` becomes by all that was noted.
    pub fn applied_to(self, mean: f32) -> f32 {
        self.kept * mean + self.added
    }
}
