//! The opening of a trek, for gates that are `cx`, `rz` and `rx` on the edges of a graph, as in QAOA.
//!
//! Such gates are an in-place XOR program. A `cx` replaces one value by its sum with another, an `rx` adds a
//! fresh variable, and an `rz` only needs some value to hold its sum. A step there is six times as quick
//! as one among Pauli frames. See `journal/xor-kernel.md`.
//!
//! ```text
//! b ^= a; b ^= a; c ^= a; c ^= a; c ^= b; c ^= b      holds a^b, a^c and b^c
//! b ^= a; c ^= a; c ^= b; b ^= a; c ^= b              so does this
//! ```

mod annealer;
mod block;
mod homing;
mod program;
mod roles;
mod terms;
mod values;
mod vertices;
mod ways;

use self::annealer::{Annealer, Climate};
use self::program::Program;
use crate::permutation::Permutation;
use crate::trek::{Course, Permuting};
use crate::web::Web;

/// Its steps in the time of one of a trek's.
const STEPS_A_STEP: u64 = 6;
/// The share of a trek that it takes if all gates suit it, and the least share of them that must.
const MOST_SHARE: f32 = 0.85;
const LEAST_SUITED: f32 = 0.1;
/// The share of its steps that try to add a gate at first and at last, and the share of it after which none does.
const HEATS: [f32; 2] = [0.4, 0.015];
const COLD_FROM: f32 = 0.97;
/// It has no heat once the entanglers have grown by this share, since it might never win them back.
const MOST_SWELLING: f32 = 0.1;
/// The share of it from which it undoes its permutation.
const HOMING_FROM: f32 = 0.8;
/// It reads the circuit anew after each of so many legs, and takes that reading if it has fewer quarter turns.
const LEGS: u64 = 16;
/// The least steps of a leg for each gate, and the trek's steps that reading and writing take as long as.
const LEAST_LEG: u64 = 400;
const READING_STEPS: u64 = 6;
/// The least number of rounds in it, and the most passes over a batch in one round.
const LEAST_ROUNDS: u64 = 200;
const MOST_PASSES: u64 = 50;

pub(crate) struct Opening {
    /// The share of the trek that it takes.
    pub share: f32,
    /// The entanglers that it began with.
    began: usize,
    /// The program in hand, and the steps of this leg so far.
    leg: Option<(Annealer, u64)>,
}

fn read(web: &mut Web, rng: &mut fastrand::Rng) -> Program {
    Permutation::of(web);
    let (region, exits) = web.region();
    Program::of(&region, &exits, rng)
}

impl Opening {
    /// `None` unless enough of the gates suit it.
    pub fn new(web: &mut Web) -> Option<Self> {
        let program = read(web, &mut fastrand::Rng::with_seed(0));
        let suited = program.suited as f32 / program.values.gates.max(1) as f32;
        (suited >= LEAST_SUITED).then(|| Self {
            share: MOST_SHARE * suited,
            began: web.cost(),
            leg: None,
        })
    }

    /// The number of entanglers, if the trek's web is out of date.
    pub fn cost(&self) -> Option<usize> {
        (self.leg.as_ref()).map(|(annealer, _)| annealer.program.cost())
    }

    /// Brings `web` up to date. The next step reads it again.
    pub fn write(&mut self, web: &mut Web) {
        if let Some((mut annealer, _)) = self.leg.take() {
            let (region, exits) = annealer.program.region();
            *web = Web::leading(&region, exits);
        }
    }

    /// Goes on for some milliseconds at this `progress` of the trek, and returns the trek's steps that it took.
    pub fn advance(&mut self, web: &mut Web, course: &Course, progress: f32, seed: u64) -> u64 {
        let (mut steps, mut rng) = (1, fastrand::Rng::with_seed(seed));
        let (annealer, spent) = self.leg.get_or_insert_with(|| {
            steps += READING_STEPS * web.cost() as u64;
            (Annealer::new(read(web, &mut rng), rng.fork()), 0)
        });
        let suited = annealer.program.suited.max(1) as u64;
        let length = (self.share * STEPS_A_STEP as f32 * course.steps as f32) as u64 / suited;
        let swelling = annealer.program.cost() as f32 / self.began as f32 - 1.0;
        let climate = climate(course, progress / self.share, swelling);
        let made = annealer.advance(climate, (length / LEAST_ROUNDS).clamp(1, MOST_PASSES));
        *spent += made;
        if annealer.is_between_rounds() && *spent >= suited * (length / LEGS).max(LEAST_LEG) {
            let (region, exits) = annealer.program.region();
            let program = read(&mut Web::leading(&region, exits), &mut rng);
            (*spent, steps) = (0, steps + READING_STEPS * program.cost() as u64);
            if program.mixers < annealer.program.mixers {
                *annealer = Annealer::new(program, rng);
            }
        }
        // Where nothing suits it any more, it has only sorted the gates.
        steps + made.max(web.cost() as u64 * u64::from(made == 0)) / STEPS_A_STEP
    }
}

fn climate(course: &Course, progress: f32, swelling: f32) -> Climate {
    let heat = HEATS[0] * (HEATS[1] / HEATS[0]).powf(progress) * f32::from(progress < COLD_FROM);
    let homing_from = match course.permuting {
        Permuting::Undone => Some(HOMING_FROM),
        Permuting::Undoing => Some(0.0),
        Permuting::Never | Permuting::Kept => None,
    };
    let homing = homing_from.map(|from| (progress - from) / (1.0 - from));
    Climate {
        heat: course.opening_heat * heat * (1.0 - swelling / MOST_SWELLING).clamp(0.0, 1.0),
        may_permute: course.permuting != Permuting::Never,
        homing: homing.filter(|&it| it >= 0.0),
    }
}
