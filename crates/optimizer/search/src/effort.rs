//! How hard to search: the size of window, length of walk and temperature that have been paying.
//!
//! Each walk draws its settings at random around a centre, so that equal time goes to settings on
//! either side of it. Every win then pulls the centre a little towards its own settings, and so the
//! centre climbs to where the gain for each try is highest, and follows that place as it moves.

mod habits;
mod lesson;
mod yields;

use rand::{Rng, RngExt};
use rand_distr::StandardNormal;
use regraft_circuit::Cost;
use regraft_tile::draft::SMALL_TILE_GATES;
use regraft_tile::window::Outline;
use serde::{Deserialize, Serialize};

use self::habits::Habits;
use self::lesson::Lesson;
pub(crate) use self::yields::Method;
use self::yields::Yields;
use crate::routing::Schedule;

/// One setting of a walk. All but the last are base-two logarithms.
struct Dial {
    start: f32,
    least: f32,
    most: f32,
    /// The standard deviation of the draws.
    spread: f32,
    /// Whether a walk's time is proportional to the setting.
    costs_time: bool,
    /// How far above a win's own setting a patient search aims.
    leaning: f32,
}

impl Dial {
    fn draw(&self, centre: f32, rng: &mut impl Rng) -> f32 {
        // Dear walks are drawn less often, in proportion to their time.
        let shift = if self.costs_time {
            -std::f32::consts::LN_2 * self.spread
        } else {
            0.0
        };
        let deviations = (rng.sample::<f32, _>(StandardNormal) + shift).clamp(-3.0, 3.0);
        centre.clamp(self.least, self.most) + self.spread * deviations
    }
}

/// The share of the way to its settings by which a usual win moves the centre.
const PULL: f32 = 0.03;
/// How much longer each failure makes walks, so that a search that wins nothing does not stay put.
const CREEP: f32 = 0.001;
/// How many of its spreads a setting may get ahead of a worker that reports. Lessons come late, and
/// those of a large crowd would overshoot.
const MOST_SPREADS_AHEAD: f32 = 1.0;

/// However well short walks seem to pay, a walk gives each gate at least its age over this.
const MOST_WALKS_A_LIFE: f32 = 32.0;
/// The size of window that has room for the longest walks.
const ROOMY_WINDOW: f32 = 8.5;

/// The steps of proof that each unit of cost removed pays for. A step takes about two bytes.
const STEPS_A_GAIN: f32 = 150.0;
/// About the steps that a first pass leaves unused for each gate.
const USUAL_SPARE_STEPS: f32 = 30.0;
/// The steps for each unit of gain at which a win is worth half, while there are steps to spare.
const DEAR_STEPS: f32 = 4000.0;
/// No tile is given up sooner than this many tries after its last gain.
const LEAST_STALL: u64 = 200_000;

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
        leaning: 0.25,
    },
    Dial {
        start: 4.0,
        least: 2.0,
        most: 12.0,
        spread: 1.0,
        costs_time: true,
        leaning: 1.0,
    },
    Dial {
        start: 0.0,
        least: -1.5,
        most: 1.0,
        spread: 0.25,
        costs_time: false,
        leaning: 0.0,
    },
    Dial {
        start: 1.0,
        least: -1.0,
        most: 8.0,
        spread: 1.0,
        costs_time: false,
        leaning: 0.0,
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
    /// How far routing has come, if the circuit has a coupling.
    pub(crate) routing: Schedule,
    /// Roughly the steps of proof that each gate has earned and not used.
    spare_steps: f32,
    /// The tries since the last gain.
    stalled: u64,
    /// What has happened to the centre since the last report,
    centre_lessons: [Lesson; 4],
    /// and to the usual worth.
    worth_lesson: Lesson,
    /// What walks and the scout have been gaining.
    pub(crate) yields: Yields,
    pub(crate) habits: Habits,
}

impl Default for Effort {
    fn default() -> Self {
        Self {
            centre: DIALS.map(|dial| dial.start),
            usual_worth: 1.0,
            age: 0.0,
            routing: Schedule::default(),
            spare_steps: 0.0,
            stalled: 0,
            centre_lessons: Default::default(),
            worth_lesson: Lesson::default(),
            yields: Yields::default(),
            habits: Habits::default(),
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
    /// That of a circuit of which it is only known that each gate has had so many `tries`.
    pub fn of_age(tries: f32) -> Self {
        let mut effort = Self::default();
        (effort.age, effort.yields.age) = (tries, tries);
        effort.spare_steps = USUAL_SPARE_STEPS;
        effort
    }

    /// A copy for [`Effort::merge`], with the lessons since the last one.
    pub(crate) fn report(&mut self) -> Effort {
        Effort {
            centre_lessons: std::mem::take(&mut self.centre_lessons),
            worth_lesson: std::mem::take(&mut self.worth_lesson),
            routing: self.routing.report(),
            yields: self.yields.report(),
            ..*self
        }
    }

    /// Takes in what another lease on the same circuit has learnt, unless its numbers are not numbers.
    pub fn merge(&mut self, other: &Effort) {
        let centre: [f32; 4] =
            std::array::from_fn(|at| other.centre_lessons[at].applied_to(self.centre[at]));
        let usual_worth = other.worth_lesson.applied_to(self.usual_worth);
        let others = [usual_worth, other.age, other.spare_steps];
        let mut numbers = centre.iter().chain(&other.centre).chain(&others);
        if !numbers.all(|number| number.is_finite()) || usual_worth <= 0.0 || other.age < 0.0 {
            return;
        }
        for (at, dial) in DIALS.iter().enumerate() {
            let lead = MOST_SPREADS_AHEAD * dial.spread;
            self.centre[at] = centre[at].clamp(other.centre[at] - lead, other.centre[at] + lead);
        }
        self.usual_worth = usual_worth;
        self.age = self.age.midpoint(other.age);
        self.spare_steps = self.spare_steps.midpoint(other.spare_steps);
        self.stalled = other.stalled;
        self.yields.merge(&other.yields);
        self.habits.merge(&other.habits);
        self.keep_in_bounds();
    }

    /// Takes in how far another lease has routed a circuit of so many `gates`.
    pub fn merge_routing(&mut self, other: &Effort, gates: usize) {
        self.routing.merge(&other.routing, gates);
    }

    /// Whether the circuit is due to be routed anew, which small tiles cannot do well.
    pub fn wants_large_tiles(&self) -> bool {
        self.routing.is_in_use && self.routing.is_due(self.age)
    }

    pub(crate) fn plan(&self, rng: &mut impl Rng) -> Plan {
        Plan(std::array::from_fn(|at| {
            DIALS[at].draw(self.centre[at], rng)
        }))
    }

    /// Notes a walk on a tile of `gates` that took `tries`, and found wins of this `worth` or none.
    pub(crate) fn record(&mut self, plan: Plan, worth: f32, tries: u64, gates: i64) {
        self.age += tries as f32 / gates.max(1) as f32;
        if worth > 0.0 {
            self.stalled = 0;
            self.follow(plan, worth);
        } else {
            self.stalled = self.stalled.saturating_add(tries);
            self.centre_lessons[TRIES_A_GATE].shift(&mut self.centre[TRIES_A_GATE], CREEP);
        }
        self.keep_in_bounds();
    }

    /// Notes what a trek has gained in a tile of `gates`.
    pub(crate) fn record_scouting(&mut self, method: Method, gain: i64, tries: u64, gates: i64) {
        self.yields.record(method, gain, tries, gates);
        self.yields.count_trek(method);
        self.stalled = if gain > 0 {
            0
        } else {
            self.stalled.saturating_add(tries)
        };
    }

    fn keep_in_bounds(&mut self) {
        let shortest = if self.is_thrifty() {
            0.0
        } else {
            (self.age / MOST_WALKS_A_LIFE).log2()
        };
        let length = self.centre[TRIES_A_GATE].max(shortest);
        self.centre[TRIES_A_GATE] = length;
        // A long walk soon finds all there is in a small window.
        self.centre[GATES] = self.centre[GATES].max((length - 2.0).min(ROOMY_WINDOW));
        for (centre, dial) in self.centre.iter_mut().zip(DIALS) {
            *centre = centre.clamp(dial.least, dial.most);
        }
    }

    fn follow(&mut self, plan: Plan, worth: f32) {
        let pull = PULL * (worth / self.usual_worth).min(4.0);
        let capped = worth.min(8.0 * self.usual_worth);
        self.worth_lesson.pull(&mut self.usual_worth, PULL, capped);
        // Long walks pay later than they seem to, and a search that has gone on long has time.
        let patience = (0.15 * (1.0 + self.age / 30.0).log2()).min(0.8);
        let patience = if self.is_thrifty() { 0.0 } else { patience };
        for (at, dial) in DIALS.iter().enumerate() {
            let target = plan.0[at] + patience * dial.leaning;
            self.centre_lessons[at].pull(&mut self.centre[at], pull, target);
        }
    }

    /// Notes that a tile of `gates` has gained `gain` by new proofs of so many `steps`.
    pub(crate) fn account(&mut self, gain: i64, steps: usize, gates: i64) {
        if gates >= SMALL_TILE_GATES {
            self.spare_steps += (STEPS_A_GAIN * gain as f32 - steps as f32) / gates as f32;
        }
    }

    /// Whether proofs have outgrown the gain, so that the search must look for short ones.
    fn is_thrifty(&self) -> bool {
        self.spare_steps < 0.0
    }

    /// What a win is worth that removes `gain` at each of its `places`, by so many `steps`.
    pub(crate) fn worth(&self, gain: i64, places: u32, steps: usize) -> f32 {
        let (gain, places) = (gain as f32, places as f32);
        let dear = if self.is_thrifty() {
            STEPS_A_GAIN
        } else {
            DEAR_STEPS
        };
        // The root keeps one lucky win from outweighing all the others.
        gain * places.sqrt() / (1.0 + steps as f32 / (dear * gain * places))
    }

    /// The tries that each gate has had, by walks and by the scout.
    pub(crate) fn age(&self) -> f32 {
        self.age.max(self.yields.age)
    }

    /// Whether so much has failed that more is not worth trying on a tile of this cost.
    pub(crate) fn is_exhausted(&self, cost: Cost) -> bool {
        let gates = cost.gates as u64;
        // About a second at 20 gates, a minute at 60, and never at 300.
        let most = if cost.two_qubit == 0 {
            1000 * gates
        } else {
            gates.saturating_pow(4).saturating_mul(10)
        };
        gates < 2 || self.stalled > most.max(LEAST_STALL)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    #[test]
    fn the_length_of_walks_goes_to_where_the_gain_for_each_try_is_highest() {
        for best in [3.0, 6.0, 9.0] {
            let (mut effort, mut rng) = (Effort::default(), SmallRng::seed_from_u64(1));
            for _ in 0..20_000 {
                let plan = effort.plan(&mut rng);
                // Shorter walks seldom cross the barrier, and longer ones find nothing more.
                let chance = 0.5 * (2.0 * (plan.0[TRIES_A_GATE] - best)).exp2().min(1.0);
                effort.record(plan, f32::from(rng.random::<f32>() < chance), 0, 1);
            }
            let length = effort.centre[TRIES_A_GATE];
            assert!((length - best).abs() < 1.0, "{length} for {best}");
        }
    }

    #[test]
    fn a_crowd_learns_from_all_its_wins_and_not_from_each_workers_alone() {
        let mut wide = Plan(Effort::default().centre);
        wide.0[GATES] += 0.5;
        let (mut alone, mut shared) = (Effort::default(), Effort::default());
        for _ in 0..40 {
            let mut worker = Effort::default();
            worker.record(wide, 1.0, 0, 1);
            shared.merge(&worker.report());
            // A second report brings no lesson twice.
            shared.merge(&worker.report());
            alone.record(wide, 1.0, 0, 1);
        }
        assert!(alone.centre[GATES] > DIALS[GATES].start + 0.3);
        assert!((shared.centre[GATES] - alone.centre[GATES]).abs() < 1e-3);
    }

    #[test]
    fn a_crowd_that_wins_nothing_stays_near_what_its_workers_have_tried() {
        let (mut shared, mut worker) = (Effort::default(), Effort::default());
        (0..100).for_each(|_| worker.record(Plan(shared.centre), 0.0, 0, 1));
        let report = worker.report();
        (0..1000).for_each(|_| shared.merge(&report));
        let lead = shared.centre[TRIES_A_GATE] - report.centre[TRIES_A_GATE];
        assert!(lead > 0.5 && lead < 1.01, "{lead}");
    }

    #[test]
    fn a_report_that_is_no_number_is_passed_over() {
        let mut effort = Effort::default();
        effort.merge(&Effort {
            age: f32::NAN,
            ..Effort::default()
        });
        assert_eq!(effort, Effort::default());
    }
}
