//! One annealing of one region.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt, SeedableRng};

use crate::answers::Answers;
use crate::block::Block;
use crate::passage::Passage;
use crate::permutation::Permutation;
use crate::products::MAX_GUESTS;
use crate::question::Demands;
use crate::region::{Neighbours, Part, Region};
use crate::tables::Choice;
use crate::web::{PortIx, Web};
use crate::xor::Opening;

/// How often each kind of move is tried.
struct Mix {
    /// Of 256 steps, those that only move one entangler.
    shuffles: u64,
    /// The entanglers in a block, each as likely.
    lengths: [usize; 16],
    /// How hard a level move is held back for each change of axis that it adds. Most level moves lead
    /// to circuits in which little commutes, and so away from any gain.
    turn_strain: f32,
}

const FREE: Mix = Mix {
    shuffles: 28,
    lengths: [3, 3, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 5, 5, 5, 5],
    turn_strain: 0.4,
};
/// Under a coupling a block has few ways, so that longer ones are soon answered, and far fewer moves
/// go uphill than are tried.
const COUPLED: Mix = Mix {
    shuffles: 110,
    lengths: [3, 4, 4, 4, 4, 4, 4, 4, 5, 5, 5, 5, 5, 5, 5, 6],
    turn_strain: 0.3,
};
const COUPLED_HEAT: f32 = 3.0;
/// A block of a region ends where it would have so many more guests than entanglers.
/// Few such blocks have another way. See `journal/scout-clusters.md`.
const SPARE_GUESTS: usize = 3;
/// The ways of a block that are tried before it is left as it is.
const ATTEMPTS: usize = 2;
/// A trek of up to so many steps for each entangler has no time to go uphill.
const COLD_LENGTH: f32 = 200.0;
const HEAT_A_DOUBLING: f32 = 0.02;
const MOST_HEAT: f32 = 0.11;
/// The share of a trek after which it adds no entangler, but to undo its permutation.
const COLD_FROM: f32 = 0.85;
/// The shares between which it undoes its permutation,
const SORTING: [f32; 2] = [0.7, 0.97];
/// the price in entanglers of a wire that misses its end, at first and at last,
const PRICES: [f32; 2] = [0.5, 2.2];
/// how hard each entangler's worth holds a move back,
const PRICE_STRAIN: f32 = 3.5;
/// and of 32 blocks, those that look for a way to bring a wire home by one more entangler.
const CLOSINGS: u64 = 5;
/// After an [opening](crate::xor) with a larger share than this, the rest of a trek only finishes it. That is cold,
/// and undoes the permutation from the price that it has when so far sorted.
const FINISHING_FROM: f32 = 0.5;
const FIRST_SORTED: f32 = 0.4;
/// Of 256 draws, the most that pass over an entangler whose blocks have had no other way. Each such
/// block takes it one part in so many nearer to that.
const MOST_IDLENESS: u8 = 240;
const IDLE_RATE: u8 = 8;
/// The steps for each entangler between two spreadings of the times.
const STEPS_A_ROUND: usize = 16;
/// Steps stay among so many entanglers at a time, whose neighbourhoods fit in the second-level cache.
const BATCH: usize = 256;
/// The least number of rounds in a trek.
const LEAST_ROUNDS: u64 = 64;
/// The steps for each entangler between two interludes, and those of one for each gate, which make four sweeps.
const INTERLUDE_GAP: u64 = 30;
const INTERLUDE_LENGTH: f32 = 1.3;
/// With dozens of neighbours for each wire they take so many times as long as on a device.
const INTERLUDE_SLOWNESS: u64 = 3;
/// The frames that a search for paths visits in the time of one step.
const VISITS_A_STEP: u64 = 8;

/// One thread's means of scouting.
pub struct Scout {
    answers: Answers,
    rng: SmallRng,
}

impl Scout {
    /// Knows no block yet.
    pub fn new(seed: u64) -> Self {
        Self {
            answers: Answers::default(),
            rng: SmallRng::seed_from_u64(seed),
        }
    }
}

/// The settings of one trek.
#[derive(Clone, Copy, Debug)]
pub struct Course {
    /// Its length. A step takes about half a microsecond.
    pub steps: u64,
    /// The share of the first steps that add an entangler.
    pub heat: f32,
    /// The share of its own usual heat that the opening has, which takes most of a trek over QAOA. At 0 there is none.
    pub opening_heat: f32,
    /// Whether wires may be permuted on the way.
    pub permuting: Permuting,
    /// Whether blocks of CNOTs alone are to stay so.
    pub is_plain: bool,
}

impl Course {
    /// One of so many `steps` over so many `entanglers`, with the heat that suits its length.
    pub fn new(steps: u64, entanglers: usize) -> Self {
        let doublings = (steps as f32 / entanglers.max(1) as f32 / COLD_LENGTH).log2();
        Self {
            steps,
            heat: (HEAT_A_DOUBLING * doublings).clamp(0.0, MOST_HEAT),
            opening_heat: 1.0,
            permuting: Permuting::Undone,
            is_plain: true,
        }
    }
}

impl Region {
    /// Whether most of a trek over it is an opening, which melts what earlier treks have found.
    pub fn melts(&self) -> bool {
        self.neighbours.is_none()
            && Opening::new(&mut self.web()).is_some_and(|it| it.share > FINISHING_FROM)
    }
}

/// Whether a trek permutes wires. Under a coupling none does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Permuting {
    /// It does not.
    Never,
    /// It does so freely at first, and undoes that towards its end.
    Undone,
    /// It undoes a permutation from its start.
    Undoing,
    /// It does so freely, for a caller that can use any permutation.
    Kept,
}

/// What becomes of a way that permutes wires.
enum Phase {
    /// It costs nothing.
    Free,
    /// Each wire that misses its own end has a price, in entanglers.
    Sorting(Permutation, f32),
    /// There is none.
    Fixed,
}

/// A region under search.
pub struct Trek {
    web: Web,
    opening: Option<Opening>,
    course: Course,
    is_open: Vec<bool>,
    neighbours: Neighbours,
    phase: Phase,
    /// The share of steps that add an entangler now.
    heat: f32,
    steps: u64,
    /// Those since the last interlude, if it has interludes.
    unswept: Option<u64>,
    /// By entangler, a count that rises while the blocks from it have no other way.
    idleness: Vec<u8>,
    /// The entanglers that this round has yet to come to, by their first ports, last first.
    agenda: Vec<PortIx>,
    spare_guests: usize,
}

impl Trek {
    /// Starts from the region as it is.
    pub fn new(region: &Region, course: Course) -> Self {
        Self {
            spare_guests: SPARE_GUESTS,
            unswept: region.neighbours.is_none().then_some(0),
            ..Self::through(region.web(), region.neighbours.clone(), course)
        }
    }

    pub(crate) fn over(passage: Passage, neighbours: Neighbours, course: Course) -> Self {
        Self::through(Web::of(passage), neighbours, course)
    }

    fn through(mut web: Web, neighbours: Neighbours, mut course: Course) -> Self {
        if neighbours.is_some() {
            (course.heat, course.permuting) = (course.heat * COUPLED_HEAT, Permuting::Never);
        }
        let may_open = neighbours.is_none() && course.opening_heat > 0.0;
        Self {
            opening: (may_open.then(|| Opening::new(&mut web))).flatten(),
            is_open: (0..web.wires()).map(|wire| web.is_open(wire)).collect(),
            neighbours,
            phase: match course.permuting {
                Permuting::Never => Phase::Fixed,
                _ => Phase::Free,
            },
            heat: course.heat,
            steps: 0,
            unswept: None,
            idleness: Vec::new(),
            agenda: Vec::new(),
            spare_guests: MAX_GUESTS,
            course,
            web,
        }
    }

    /// Takes back the circuit that its opening has in hand.
    fn catch_up(&mut self) {
        (self.opening.iter_mut()).for_each(|opening| opening.write(&mut self.web));
    }

    /// The circuit in hand.
    pub(crate) fn passage(&mut self) -> Passage {
        self.catch_up();
        Permutation::of(&mut self.web);
        self.web.passage()
    }

    /// Takes another circuit for the rest of its course.
    pub(crate) fn go_on_with(&mut self, passage: Passage) {
        self.catch_up();
        self.web = Web::of(passage);
        self.idleness.clear();
        self.agenda.clear();
    }

    /// The share of its course that it has gone.
    pub(crate) fn progress(&self) -> f32 {
        self.steps as f32 / self.course.steps.max(1) as f32
    }

    /// Whether it has come to its end.
    pub fn is_over(&self) -> bool {
        self.steps >= self.course.steps || self.cost() == 0
    }

    /// The number of entanglers, without the swaps that it may owe until it is over.
    pub fn cost(&self) -> usize {
        (self.opening.as_ref().and_then(Opening::cost)).unwrap_or(self.web.cost())
    }

    /// The region as it has become, in time order.
    pub fn finish(&mut self) -> Vec<Part> {
        self.catch_up();
        Permutation::of(&mut self.web).close(&mut self.web);
        self.passage().parts
    }

    /// Goes through what is left of its course in at most so many `steps`.
    pub fn hurry(&mut self, steps: u64) {
        let left = self.course.steps.saturating_sub(self.steps);
        if left > steps {
            self.steps = (self.steps as f64 * steps as f64 / left as f64) as u64;
            self.course.steps = self.steps + steps + 1;
        }
    }

    /// Goes on for some milliseconds, and returns the steps that this has taken.
    pub fn advance(&mut self, scout: &mut Scout) -> u64 {
        let progress = self.progress();
        if let Some(opening) = self.opening.as_mut().filter(|it| progress < it.share) {
            let steps = opening.advance(&mut self.web, &self.course, progress, scout.rng.random());
            self.steps += steps;
            return steps;
        }
        self.catch_up();
        if self.agenda.is_empty() {
            if let Some(steps) = self.interlude(&mut scout.rng) {
                self.steps += steps;
                return steps;
            }
            self.begin_round();
        }
        let batch = (self.agenda).split_off(self.agenda.len().saturating_sub(BATCH));
        let most =
            self.course.steps * batch.len() as u64 / (LEAST_ROUNDS * self.cost().max(1) as u64);
        let count = ((STEPS_A_ROUND * batch.len()) as u64).min(1 + most);
        let visits = scout.answers.visits;
        (0..count).for_each(|_| _ = self.step(scout, &batch));
        let steps = count + (scout.answers.visits - visits) / VISITS_A_STEP;
        self.steps += steps;
        self.unswept = self.unswept.map(|earlier| earlier + steps);
        steps
    }

    /// Has an [interlude](crate::interlude) if one is due, and returns the steps that this has taken.
    fn interlude(&mut self, rng: &mut SmallRng) -> Option<u64> {
        (self.unswept? > INTERLUDE_GAP * self.cost() as u64).then_some(())?;
        self.unswept = Some(0);
        let gates = self.cost() + (self.web.entanglers - self.web.rotations) as usize;
        let steps = (INTERLUDE_LENGTH * gates as f32) as u64;
        Permutation::of(&mut self.web);
        self.web = self.web.swept(steps, rng)?;
        self.idleness.clear();
        Some(INTERLUDE_SLOWNESS * steps)
    }

    fn begin_round(&mut self) {
        let opened = self.opening.as_ref().map_or(0.0, |it| it.share);
        let progress = (self.progress() - opened) / (1.0 - opened);
        let is_finishing = opened > FINISHING_FROM;
        let heat = self.course.heat * f32::from(!is_finishing);
        self.heat = heat * (1.0 - progress / COLD_FROM).max(0.0);
        let sorted = match self.course.permuting {
            Permuting::Kept => -1.0,
            _ if is_finishing => FIRST_SORTED + (1.0 - FIRST_SORTED) * progress / SORTING[1],
            Permuting::Undoing => progress / SORTING[1],
            _ => (progress - SORTING[0]) / (SORTING[1] - SORTING[0]),
        };
        let price = PRICES[0] + (PRICES[1] - PRICES[0]) * sorted;
        self.phase = match std::mem::replace(&mut self.phase, Phase::Fixed) {
            Phase::Free if sorted < 0.0 => Phase::Free,
            Phase::Free => Phase::Sorting(Permutation::of(&mut self.web), price),
            Phase::Sorting(permutation, _) if sorted < 1.0 => Phase::Sorting(permutation, price),
            Phase::Sorting(permutation, _) => {
                permutation.close(&mut self.web);
                Phase::Fixed
            }
            Phase::Fixed => Phase::Fixed,
        };
        self.agenda = self.web.order();
        self.web.set_times(&self.agenda);
        self.agenda.retain(|&port| self.web.is_entangler(port));
        self.agenda.reverse();
    }

    /// Moves one entangler, or writes one block in another way.
    #[inline]
    fn step(&mut self, Scout { answers, rng }: &mut Scout, batch: &[PortIx]) -> Option<()> {
        let (web, lots) = (&mut self.web, rng.next_u64());
        (web.cost() > 0).then_some(())?;
        let mix = self.neighbours.as_ref().map_or(&FREE, |_| &COUPLED);
        self.idleness.resize(web.cost(), 0);
        // One that has gone has left its number to another, or to none.
        let draw = |lots: u64| {
            let first = batch[((lots >> 40) as usize * batch.len()) >> 24];
            ((first - web.entanglers) as usize / 2).min(web.cost() - 1)
        };
        let mut place = draw(lots);
        while self.idleness[place] > 0
            && let lots = rng.next_u64()
            && (lots as u8) < self.idleness[place]
        {
            place = draw(lots);
        }
        let seed = web.entanglers + 2 * place as PortIx + (lots >> 39 & 1) as PortIx;
        if lots & 255 < mix.shuffles {
            return web.shuffle(seed, rng);
        }
        let is_sorting = matches!(self.phase, Phase::Sorting(..));
        let is_closing = is_sorting && (lots >> 8 & 31) < CLOSINGS;
        let is_uphill = is_closing || f32::from((lots >> 16) as u16) < 65536.0 * self.heat;
        let length = match mix.lengths[lots as usize >> 32 & 15] {
            _ if is_closing => 1 + (lots >> 32 & 1) as usize,
            length if is_uphill => length.min(3),
            length => length,
        };
        let mut block = Block::read(
            web,
            seed,
            length,
            (lots >> 36 & 7 | 8).trailing_zeros(),
            self.spare_guests,
        );
        let idleness = &mut self.idleness[place];
        *idleness += u8::from(!is_uphill) * ((MOST_IDLENESS - *idleness) / IDLE_RATE);
        // Two entanglers on three wires have no other way of their length but their other order.
        let least = if is_uphill { 2 } else { block.width() };
        (block.entanglers.len() >= least || is_closing).then_some(())?;
        let (labels, width) = (block.labels(web), block.width());
        if let Some(all) = &self.neighbours {
            block.keep_to(web, |one, other| all[one].contains(&(other as u32)));
        }
        let question = &mut block.question;
        question.may_permute = match self.phase {
            Phase::Free => true,
            Phase::Sorting(..) => is_closing || lots >> 13 & 1 == 1,
            Phase::Fixed => false,
        } && labels[..width].iter().all(|&wire| self.is_open[wire]);
        (question.is_uphill, question.is_plain) = (is_uphill, self.course.is_plain);
        let demands = Demands::of(question);
        let (mut choice, known) = match self.neighbours {
            None => (Some(Choice::new(question, &demands, rng)), &[][..]),
            Some(_) => (None, answers.ways(question, rng)),
        };
        let mut draw = |rng: &mut SmallRng| match &mut choice {
            Some(choice) => choice.draw(rng),
            None => known.choose(rng).copied(),
        };
        let mut first = Some(draw(rng)?);
        *idleness = 0;
        let borders = block.borders(web);
        let (way, times) = (0..ATTEMPTS).find_map(|_| {
            let path = first.take().or_else(|| draw(rng))?;
            let way = demands.spell(&path, rng.random());
            let rise = path.len() as i32 - block.entanglers.len() as i32;
            let exits = way.exits.map(|exit| usize::from(exit.0));
            let swaps = match &mut self.phase {
                Phase::Sorting(permutation, price) if exits != [0, 1, 2] => {
                    *price * permutation.rise(&labels[..width], exits) as f32
                }
                _ => 0.0,
            };
            let strain = match rise {
                _ if is_closing && swaps >= 0.0 => return None,
                _ if is_closing => PRICE_STRAIN * (1.0 + swaps),
                _ if swaps != 0.0 => PRICE_STRAIN * (rise.min(0) as f32 + swaps),
                0 => mix.turn_strain * block.turns(&borders, &way) as f32,
                _ => 0.0,
            };
            (strain <= 0.0 || rng.random::<f32>() < (-strain).exp()).then_some(())?;
            Some((way, block.schedule(web, &way, rng.next_u64())?))
        })?;
        for first in &block.entanglers {
            self.idleness[(first - web.entanglers) as usize / 2] = 0;
        }
        block.write(web, &borders, &way, &times);
        if let Phase::Sorting(permutation, _) = &mut self.phase {
            for (wire, exit) in way.exits.iter().enumerate() {
                if usize::from(exit.0) != wire {
                    permutation.follow(web, 2 * labels[wire] as PortIx);
                }
            }
        }
        Some(())
    }
}
