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

/// The share of the way to its settings by which a usual win moves the centre.
const PULL: f32 = 0.03;
/// How much longer each failure makes walks, so that a search that wins nothing does not stay put.
const CREEP: f32 = 0.001;

const GATES: usize = 0;
const TRIES_A_GATE: usize = 1;
const HEAT: usize = 2;
const NARROWNESS: usize = 3;

const DIALS: [Dial; 4] = [
    Dial {
        start: 6.0,
        least: 4.5,
        most: 10.0,
        spread: 0.7,
        costs_time: true,
    },
    Dial {
        start: 4.0,
        least: 2.0,
        most: 12.0,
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
    /// Roughly the tries that each gate has had.
    age: f32,
    /// The tries since the last gain.
    stalled: u64,
}

impl Default for Effort {
    fn default() -> Self {
        Self {
            centre: DIALS.map(|dial| dial.start),
            usual_worth: 1.0,
            age: 0.0,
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
        self.age = (self.age + other.age) / 2.0;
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

    /// Notes a walk on a tile of `gates` that took `tries`, and found wins of this `worth` or none.
    pub(crate) fn record(&mut self, plan: Plan, worth: f32, tries: u64, gates: i64) {
        self.age += tries as f32 / gates.max(1) as f32;
        if worth > 0.0 {
            self.stalled = 0;
            let pull = PULL * (worth / self.usual_worth).min(4.0);
            self.usual_worth += PULL * (worth.min(8.0 * self.usual_worth) - self.usual_worth);
            // Long walks pay later than they seem to, and a search that has gone on long has time.
            let patience = (knob!("PAT", 0.15) as f32
                * (1.0 + self.age / knob!("AGE0", 30) as f32).log2())
            .min(knob!("PATMAX", 0.8) as f32);
            let leanings = [patience * knob!("BIASG", 0.25) as f32, patience, 0.0, 0.0];
            for ((centre, drawn), leaning) in self.centre.iter_mut().zip(plan.0).zip(leanings) {
                *centre += pull * (drawn + leaning - *centre);
            }
        } else {
            self.stalled = self.stalled.saturating_add(tries);
            self.centre[TRIES_A_GATE] += CREEP;
        }
        let shortest = (self.age / knob!("PASSES", 32) as f32).log2();
        self.centre[TRIES_A_GATE] = self.centre[TRIES_A_GATE].max(shortest);
        self.centre[GATES] = self.centre[GATES]
            .max((self.centre[TRIES_A_GATE] - knob!("GFLOOR", 2) as f32).min(8.5));
        for (centre, dial) in self.centre.iter_mut().zip(DIALS) {
            *centre = centre.clamp(dial.least, dial.most);
        }
    }

    pub(crate) fn age(&self) -> f32 {
        self.age
    }

    /// Whether so much has failed that more is not worth trying on `gates` gates.
    pub(crate) fn is_exhausted(&self, gates: i64) -> bool {
        gates < 2 || self.stalled > (gates as u64).saturating_pow(2).saturating_mul(200_000)
    }
}
