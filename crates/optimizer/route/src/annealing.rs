//! Simulated annealing of a whole route.
//!
//! A beam settles each swap knowing only the next few dozen interactions. Here every swap stays open
//! to change, and is judged by what the whole route costs. See journal/annealing-routes.md.

mod exchange;
mod lines;
mod retime;

use std::sync::{Arc, LazyLock};

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use self::exchange::Meeting;
use self::lines::{Event, Lines};
use crate::{Device, Move, Qubit, Task};

/// With less work than this for each move of a route, annealing is not worth starting.
pub(crate) const LEAST_WORK_A_MOVE: u64 = 40;
/// The first temperature at that work and at most, and what each doubling of the work adds to it.
const HOT: [f32; 2] = [0.35, 1.3];
const HEAT_A_DOUBLING: f32 = 0.09;
/// It falls evenly towards this, and to zero in the last part of the work.
const COLD: f32 = 0.5;
const QUENCH: f32 = 0.08;
/// In steps along two lines: a beam's unit of work, finding where changes start, and making an exchange.
const STEPS_A_UNIT: u64 = 4;
const VISIT_STEPS: u64 = 4;
const EXCHANGE_STEPS: u64 = 8;

/// Evenly spaced quantiles of the exponential distribution, and of Gumbel's.
static QUANTILES: LazyLock<[[f32; 2]; DRAWS]> = LazyLock::new(|| {
    std::array::from_fn(|at| {
        let exponential = -((at as f32 + 0.5) / DRAWS as f32).ln();
        [exponential, -exponential.ln()]
    })
});
const DRAWS: usize = 1 << 10;

/// The random choices at one temperature, and a count of the steps that were taken.
struct Chance {
    rng: SmallRng,
    /// In CNOTs.
    temperature: f32,
    steps: u64,
}

impl Chance {
    /// The CNOTs that a change may add, by the Metropolis rule.
    #[inline]
    fn allowance(&mut self) -> i32 {
        (-self.temperature * (1.0 - self.rng.random::<f32>()).ln()) as i32
    }

    /// With this taken off each of some costs, the least is a draw by their Boltzmann weights.
    #[inline]
    fn noise(&mut self) -> f32 {
        self.temperature * QUANTILES[self.rng.random::<u32>() as usize % DRAWS][1]
    }
}

/// A route that is being annealed.
pub(crate) struct Annealing {
    device: Arc<Device>,
    lines: Lines,
    chance: Chance,
    /// The first temperature, and the steps at which it has cooled.
    hot: f32,
    steps: u64,
    /// The share of that cooling which one step takes.
    cooling: f32,
    /// The qubit whose line is next.
    turn: usize,
    stretches: [Vec<Event>; 2],
}

impl Annealing {
    /// One that ends after so much `work`.
    pub fn new(device: Arc<Device>, task: &Task, moves: &[Move], work: u64, seed: u64) -> Self {
        let steps = work * STEPS_A_UNIT;
        let doublings =
            (work as f32 / (LEAST_WORK_A_MOVE * moves.len().max(1) as u64) as f32).log2();
        Self {
            device,
            lines: Lines::new(task, moves),
            chance: Chance {
                rng: SmallRng::seed_from_u64(seed),
                temperature: 0.0,
                steps: 0,
            },
            hot: (HOT[0] + HEAT_A_DOUBLING * doublings).clamp(HOT[0], HOT[1]),
            steps,
            cooling: 1.0 / steps.max(1) as f32,
            turn: 0,
            stretches: Default::default(),
        }
    }

    /// What it has done, in a [beam's units](crate::Beam::work).
    pub fn work(&self) -> u64 {
        self.chance.steps / STEPS_A_UNIT
    }

    /// Goes through what is left of its cooling in at most so much `work`.
    pub fn hurry(&mut self, work: u64) {
        let most = work.saturating_mul(STEPS_A_UNIT);
        if self.steps.saturating_sub(self.chance.steps) > most {
            self.cooling = self.left() / most.max(1) as f32;
            self.steps = self.chance.steps + most;
        }
    }

    /// The share of its cooling that is still to come.
    fn left(&self) -> f32 {
        self.cooling * self.steps.saturating_sub(self.chance.steps) as f32
    }

    /// Tries changes all along one qubit's line. Once it has cooled it returns the moves, which may
    /// be dearer than those it was given.
    pub fn advance(&mut self) -> Option<Vec<Move>> {
        if self.chance.steps >= self.steps {
            return Some(self.lines.moves(&self.device));
        }
        let (left, cold) = (self.left(), COLD.min(self.hot));
        self.chance.temperature = (cold + (self.hot - cold) * left).min(cold * left / QUENCH);
        self.turn = (self.turn + 1) % self.lines.of.len();
        let (qubit, mut place) = (self.turn as Qubit, 1);
        while place < self.lines.line(qubit).len() {
            self.chance.steps += VISIT_STEPS;
            self.add_swap(qubit, place);
            self.change_event(qubit, place);
            place += 1;
        }
        None
    }

    /// Tries an exchange with any neighbour that starts with a new swap, before the event at `place`.
    fn add_swap(&mut self, qubit: Qubit, place: usize) {
        let (lines, rng) = (&self.lines, &mut self.chance.rng);
        let last = lines.line(qubit)[place - 1];
        let (gap, neighbours) = (
            last.time + 1..lines.line(qubit)[place].time,
            self.device.neighbours(last.site),
        );
        if gap.is_empty() || neighbours.is_empty() {
            return;
        }
        let (time, site) = (
            rng.random_range(gap),
            neighbours[rng.random_range(0..neighbours.len())],
        );
        let (_, other) = lines.arrivals[usize::from(site)][lines.arrival(site, time) - 1];
        let places = [place, lines.place(other, time)];
        if lines.line(other)[places[1]].time != time {
            self.try_exchange([qubit, other], Meeting { time, places });
        }
    }

    /// Moves the event at `place`, or tries to drop it if it is a swap. That is left to its higher qubit.
    fn change_event(&mut self, qubit: Qubit, place: usize) {
        let Some(&event) = self
            .lines
            .line(qubit)
            .get(place)
            .filter(|it| it.partner < qubit)
        else {
            return;
        };
        let (qubits, time) = ([qubit, event.partner], event.time);
        let places = [place, self.lines.place(event.partner, time)];
        if event.is_interaction() {
            self.lines
                .retime_interaction(&self.device, qubits, places, &mut self.chance);
        } else if !self.try_exchange(qubits, Meeting { time, places }) {
            self.lines.retime_swap(qubits, places, &mut self.chance);
        }
    }

    fn try_exchange(&mut self, qubits: [Qubit; 2], start: Meeting) -> bool {
        let end = self
            .lines
            .best_end(&self.device, qubits, start, &mut self.chance);
        if let Some(end) = end {
            self.chance.steps += EXCHANGE_STEPS;
            self.lines
                .exchange(qubits, [start, end], &mut self.stretches);
        }
        end.is_some()
    }
}
