//! The steps on one XOR program.

use std::array::from_fn;
use std::hint::select_unpredictable as select;

use super::block::{Block, Guests, Made};
use super::homing::Homing;
use super::program::Program;
use super::terms::{NO_TERM, Terms};
use super::values::{Id, NONE, PINNED, Values};
use super::vertices::are_odd;
use super::ways::{MAX_GATES, TABLES, Tables, Way};

/// Steps stay among so many gates at a time, whose neighbourhoods fit in the first-level cache.
const BATCH: usize = 400;
/// The energy of a value that is no term, and what is added unless it lies on two vertices.
const ENERGIES: [u8; 2] = [3, 3];
/// What a way that removes a gate counts for, whatever its values.
const GAIN_ENERGY: i32 = 3;
/// Each unit of energy makes a way so many times as likely.
const ODDS_A_UNIT: f32 = 0.78;
/// Of 256 steps, those that may make a value on more than two vertices,
const LAX_STEPS: u8 = 8;
/// and those that move their gate in time if its block has no other way.
const RETIMING_STEPS: u8 = 60;

/// What holds for a round of steps.
#[derive(Clone, Copy)]
pub(super) struct Climate {
    /// The share of them that try to add a gate.
    pub heat: f32,
    pub may_permute: bool,
    /// How far the undoing of the permutation has come, from 0 to 1, once it has begun.
    pub homing: Option<f32>,
}

/// The random bits of one step.
#[derive(Clone, Copy)]
struct Lots(u64);

impl Lots {
    /// One of sixteen, for the second gate of the block.
    fn partner(self) -> usize {
        self.0 as usize & 15
    }

    /// How long the block may grow forwards, before it grows backwards.
    fn forwards(self) -> usize {
        2 + ((self.0 >> 4 & 15) as usize + 6) / 8
    }

    /// How long it may grow if it is to gain a gate.
    fn uphill_length(self) -> usize {
        2 + (self.0 >> 8 & 1) as usize
    }

    fn retimes(self) -> bool {
        ((self.0 >> 8) as u8) < RETIMING_STEPS
    }

    fn heat(self) -> u32 {
        u32::from((self.0 >> 16) as u16)
    }

    fn odds(self) -> u32 {
        u32::from((self.0 >> 32) as u16)
    }

    fn is_lax(self) -> bool {
        ((self.0 >> 48) as u8) < LAX_STEPS
    }

    fn turn(self) -> u32 {
        (self.0 >> 58) as u32
    }
}

pub(super) struct Annealer {
    pub program: Program,
    /// The gates that this round has yet to come to, last first.
    agenda: Vec<Id>,
    /// Of 65,536 steps, those that try to add a gate.
    heat: u32,
    /// By the rise in energy, the ways of 65,536 that are taken.
    odds: [u32; 64],
    /// The flags that every block has.
    pins: u8,
    homing: Option<Homing>,
    guests: Guests,
    rng: fastrand::Rng,
}

#[inline(always)]
fn energy(term: u32, vertices: u64) -> u8 {
    u8::from(term == NO_TERM) * (ENERGIES[0] + ENERGIES[1] * u8::from(are_odd(vertices)))
}

/// A gate that shares a value with `seed`. Most often one kills the other, as two do in every block that gains.
#[inline(always)]
fn partner(values: &Values, seed: Id, lots: Lots) -> Option<Id> {
    const KINDS: [usize; 16] = [0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 1, 2, 2, 2];
    let gate = &values[seed];
    let partner = [gate.input, gate.control, values[gate.control].killer][KINDS[lots.partner()]];
    let partner = select(values[partner].control == NONE, gate.killer, partner);
    (values[partner].control != NONE).then_some(partner)
}

/// The values that `way` would make of those that `block` starts with.
#[inline(always)]
fn made(values: &Values, terms: &Terms, block: &Block, way: &Way) -> [Made; MAX_GATES] {
    // The code 0 must have a sum that is no term, and no empty place among them.
    let span = |[a, b, c]: [u64; 3]| [1, a, b, a ^ b, c, a ^ c, b ^ c, a ^ b ^ c];
    let sums = span(block.starts.map(|start| values[start].sum));
    let vertices = span(block.starts.map(|start| values[start].vertices));
    from_fn(|at| {
        let code = usize::from(way.codes[at] & 7);
        let term = terms.find(sums[code]);
        Made {
            sum: sums[code],
            vertices: vertices[code],
            term,
            energy: u8::from(code != 0) * energy(term, vertices[code]),
        }
    })
}

impl Annealer {
    pub fn new(mut program: Program, rng: fastrand::Rng) -> Self {
        for id in program.values.ids() {
            let value = &mut program.values[id];
            value.energy = energy(value.term, value.vertices);
        }
        Self {
            program,
            agenda: Vec::new(),
            heat: 0,
            odds: from_fn(|rise| (65_536.0 * ODDS_A_UNIT.powi(rise as i32)) as u32),
            pins: 0,
            homing: None,
            guests: Guests::default(),
            rng,
        }
    }

    pub fn is_between_rounds(&self) -> bool {
        self.agenda.is_empty()
    }

    /// Makes so many `passes` over the next batch, and returns the steps.
    pub fn advance(&mut self, climate: Climate, passes: u64) -> u64 {
        if self.is_between_rounds() {
            self.begin_round(climate);
        }
        let batch = (self.agenda).split_off(self.agenda.len().saturating_sub(BATCH));
        let tables = &*TABLES;
        for _ in 0..passes {
            (batch.iter().rev()).for_each(|&seed| _ = self.step(tables, seed));
        }
        passes * batch.len() as u64
    }

    fn begin_round(&mut self, climate: Climate) {
        self.agenda = self.program.values.order();
        (self.agenda).retain(|&gate| self.program.values[gate].is_suited);
        self.agenda.reverse();
        self.heat = (65_536.0 * climate.heat) as u32;
        self.pins = if climate.may_permute { 0 } else { 7 * PINNED };
        if let Some(progress) = climate.homing {
            let homing = (self.homing).get_or_insert_with(|| Homing::of(&mut self.program));
            homing.set(progress);
        }
    }

    /// Writes a block around `seed` in another way, or else may move that gate in time.
    #[inline(always)]
    fn step(&mut self, tables: &Tables, seed: Id) -> Option<()> {
        let (Program { values, terms, .. }, rng) = (&mut self.program, &mut self.rng);
        (values[seed].control != NONE).then_some(())?;
        let lots = Lots(rng.u64(..));
        let Some(partner) = partner(values, seed, lots) else {
            values.retime(seed, rng.u32(..));
            return None;
        };
        let is_uphill = lots.heat() < self.heat;
        let most = select(is_uphill, lots.uphill_length(), MAX_GATES);
        let block = Block::read(values, [seed, partner], most, lots.forwards())?;
        let shape = block.shape(tables);
        let goal = &tables.goals[usize::from(shape.goal)];
        let mut choice = block.choice(tables, values, terms, self.pins, lots.is_lax());
        // One bit for each length that will do.
        let mut lengths = (2 << block.length) - u32::from(!is_uphill);
        let homing = (self.homing.as_ref()).map(|it| (it, it.lanes(values, &block)));
        if let Some((homing, lanes)) = &homing
            && let Some((lane, code)) = lanes.wish(shape)
            && rng.bool()
        {
            choice = from_fn(|at| choice[at] & goal.ending[lane][usize::from(code & 7)][at]);
            lengths = (2 << block.length << u32::from(rng.u8(..) < homing.closings)) - 1;
        }
        let Some(way) = tables.draw(goal, choice, lengths, lots.turn()) else {
            if lots.retimes() {
                values.retime(seed, rng.u32(..));
            }
            return None;
        };
        let made = made(values, terms, &block, way);
        let rises = (block.gates.iter().zip(&made))
            .map(|(&old, new)| i32::from(new.energy) - i32::from(values[old].energy));
        let is_shorter = usize::from(way.length) < block.length;
        let rise = select(is_shorter, -GAIN_ENERGY, rises.sum())
            + homing.map_or(0, |(it, lanes)| it.price * lanes.rise(shape, way));
        (lots.odds() < self.odds[rise.clamp(0, 63) as usize]).then_some(())?;
        let Some(times) = block.schedule(values, shape, way, &mut self.guests, rng.u64(..)) else {
            values.retime(seed, rng.u32(..));
            values.retime(partner, rng.u32(..));
            return None;
        };
        block.write((values, terms), (shape, way), &self.guests, times, &made);
        if let Some(homing) = &mut self.homing {
            homing.follow(values, &block, (shape, way));
        }
        Some(())
    }
}
