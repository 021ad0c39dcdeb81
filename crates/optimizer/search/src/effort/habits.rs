//! What the scout has learnt about one circuit.

use serde::{Deserialize, Serialize};

/// The least and the most gates for a far scout. Its result may have more, and must fit in one rewrite.
const FAR_GATES: [u32; 2] = [1_000, 48_000];
/// The most until a proof has shown how many steps a gate takes.
const FIRST_FAR_GATES: u32 = 20_000;
/// The steps that its proof should stay within.
const FAR_STEPS: usize = regraft_diff::MAX_REWRITE_STEPS * 2 / 5;
/// The bounds of [`Habits::caution`], and the factor by which a trek that gains nothing moves it.
const CAUTIONS: [f32; 2] = [0.5, 6.0];
const CAUTION_STEP: f32 = 1.6;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Habits {
    /// How far through a tile the next far scout starts, as a share.
    pub cursor: f32,
    /// The most gates that it takes.
    pub far_gates: u32,
    /// How many times as deep as usual a region must be for its wires to be permuted. Where few pairs of
    /// wires meet, undoing that costs more than it gains.
    pub caution: f32,
}

impl Default for Habits {
    fn default() -> Self {
        Self {
            cursor: 0.0,
            far_gates: regraft_route::knob("FFG", FIRST_FAR_GATES.into()) as u32,
            caution: 1.0,
        }
    }
}

impl Habits {
    /// Takes another worker's, unless they are out of bounds.
    pub fn merge(&mut self, other: &Habits) {
        if (0.0..1.0).contains(&other.cursor)
            && (FAR_GATES[0]..=FAR_GATES[1]).contains(&other.far_gates)
            && (CAUTIONS[0]..=CAUTIONS[1]).contains(&other.caution)
        {
            *self = *other;
        }
    }

    /// Notes that a far scout's proof on so many `gates` has taken at least so many `steps`.
    pub fn note_proof(&mut self, gates: usize, steps: usize) {
        let fitting = (gates * FAR_STEPS / steps.max(1)).min(2 * self.far_gates as usize);
        self.far_gates = (fitting as u32).clamp(FAR_GATES[0], FAR_GATES[1]);
    }

    /// Notes that a far scout has gained nothing, so that the next is likelier to do the opposite.
    pub fn note_failure(&mut self, has_permuted: bool) {
        let factor = CAUTION_STEP.powi(if has_permuted { 1 } else { -1 });
        self.caution = (self.caution * factor).clamp(CAUTIONS[0], CAUTIONS[1]);
    }
}
