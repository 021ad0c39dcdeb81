//! How hard to search: the size of window, length of walk and temperature that have been paying.
//!
//! Each walk draws its settings at random around a centre, so that equal time goes to settings on
//! either side of it. Every win then pulls the centre a little towards its own settings, and so the
//! centre climbs to where the gain for each try is highest, and follows that place as it moves.

use rand::{Rng, RngExt};
use rand_distr::StandardNormal;
use serde::{Deserialize, Serialize};

use crate::window::Outline;

/// One setting of a walk. All but the last are base-two logarithms.
struct Dial {
    start: f32,
    least: f32,
    most: f32,
    /// The standard deviation of the draws.
    spread: f32,
    /// Whether a walk's time is proportional to the setting.
    costs_time: bool,
}

const GATES: usize = 0;
const TRIES_A_GATE: usize = 1;
const HEAT: usize = 2;
const NARROWNESS: usize = 3;

const DIALS: [Dial; 4] = [
    Dial {
        start: 6.0,
        least: 4.5,
        most: 11.0,
        spread: 0.7,
        costs_time: true,
    },
    Dial {
        start: 4.0,
        least: 2.0,
        most: 14.0,
        spread: 1.0,
        costs_time: true,
    },
    Dial {
        start: 0.0,
        least: -1.5,
        most: 1.0,
        spread: 0.25,
        costs_time: false,
    },
    Dial {
        start: 1.0,
        least: -1.0,
        most: 8.0,
        spread: 1.0,
        costs_time: false,
    },
];

/// What the search of one circuit has learnt about how to search it. The default suits a circuit
/// that has not been searched.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Effort {
    centre: [f32; 4],
    /// The running mean worth of a win.
    usual_worth: f32,
    /// The tries since the last gain.
    stalled: u64,
}

impl Default for Effort {
    fn default() -> Self {
        Self {
            centre: DIALS.map(|dial| dial.start),
            usual_worth: 1.0,
            stalled: 0,
        }
    }
}

/// The settings of one walk.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Plan([f32; 4]);

impl Plan {
    pub fn outline(self) -> Outline {
        Outline {
            gates: self.0[GATES].exp2() as usize,
            narrowness: self.0[NARROWNESS],
        }
    }

    /// The length of a walk on this many gates.
    pub fn tries(self, gates: usize) -> u64 {
        (gates as f32 * self.0[TRIES_A_GATE].exp2()) as u64
    }

    /// The factor on the annealer's own temperatures.
    pub fn heat(self) -> f64 {
        self.0[HEAT].exp2().into()
    }
}

impl Effort {
    /// Takes in what another lease on the same circuit has learnt.
    pub fn merge(&mut self, other: &Effort) {
        for (own, other) in self.centre.iter_mut().zip(other.centre) {
            *own = (*own + other) / 2.0;
        }
        self.usual_worth = (self.usual_worth + other.usual_worth) / 2.0;
        self.stalled = other.stalled;
    }

    pub(crate) fn plan(&self, rng: &mut impl Rng) -> Plan {
        let mut plan = Plan(std::array::from_fn(|at| {
            let dial = &DIALS[at];
            // Dear walks are drawn less often, in proportion to their time.
            let shift = if dial.costs_time {
                -std::f32::consts::LN_2 * dial.spread
            } else {
                0.0
            };
            let draw = (rng.sample::<f32, _>(StandardNormal) + shift).clamp(-3.0, 3.0);
            self.centre[at].clamp(dial.least, dial.most) + dial.spread * draw
        }));
        if knob!("LEVEL", -1) >= 0.0 {
            plan.0[1] = 4.0 + knob!("LEVEL", -1) as f32;
        }
        if knob!("GATES", -1) >= 0.0 {
            plan.0[0] = knob!("GATES", -1).log2() as f32;
        }
        if knob!("HEAT", -1) >= 0.0 {
            plan.0[2] = knob!("HEAT", -1).log2() as f32;
        }
        if knob!("NARROW", -1) >= 0.0 {
            plan.0[3] = knob!("NARROW", -1) as f32;
        }
        plan
    }

    /// Notes a walk that took `tries` and found wins of this `worth`, or none.
    pub(crate) fn record(&mut self, plan: Plan, worth: f32, tries: u64) {
        if worth <= 0.0 {
            self.stalled += tries;
            self.centre[TRIES_A_GATE] += knob!("CREEP", 0.001) as f32;
            self.centre[GATES] += knob!("CREEPG", 0) as f32;
        } else {
            self.stalled = 0;
            let rate = knob!("RATE", 0.03) as f32;
            let pull = rate * (worth / self.usual_worth).min(4.0);
            self.usual_worth += rate * (worth.min(8.0 * self.usual_worth) - self.usual_worth);
            let bias = [
                knob!("BIASG", 0.1) as f32,
                knob!("BIAS", 0.6) as f32,
                knob!("BIASH", 0) as f32,
                0.0,
            ];
            for ((centre, drawn), bias) in self.centre.iter_mut().zip(plan.0).zip(bias) {
                *centre += pull * (drawn + bias - *centre);
            }
        }
        for (centre, dial) in self.centre.iter_mut().zip(DIALS) {
            *centre = centre.clamp(dial.least, dial.most);
        }
    }

    /// Whether so much has failed that more is not worth trying on `gates` gates.
    pub(crate) fn is_exhausted(&self, gates: i64) -> bool {
        gates < 2 || self.stalled > (gates as u64).saturating_pow(2).saturating_mul(200_000)
    }
}
