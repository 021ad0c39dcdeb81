//! The search of a region whose rotations repeat, as in QAOA or Trotter steps.
//!
//! It looks only at products, so angles and spelling may differ between periods. Two things then pay:
//!
//! - **A ring.** Two periods are annealed for all, and their seam moves round as they cool.
//! - **A mirror.** Layers that commute within themselves read the same backwards. The second half is then
//!   the first in reverse, which may end in any frame and need not undo its permutation.
//!
//! Either gives a skeleton of entanglers, which then hosts the region's own rotations. Those that it
//! cannot host stay on the old entanglers, whose other gates cancel. See `journal/periods.md`.

use crate::passage::Passage;
use crate::program::{Program, Quota};
use crate::region::{Neighbours, Part};
use crate::trek::{Course, Permuting, Scout, Trek};

/// Finding the entanglers that lead to a frame takes two bytes for each pair of wires.
const MAX_WIRES: usize = 4_096;
/// The fewest periods that are worth a mirror,
const LEAST_PERIODS: u32 = 4;
/// the periods in a ring, and the fewest that it must stand for to make up for its two ends.
const RING_PERIODS: u32 = 2;
const LEAST_RINGED: u32 = 8;
/// How often the seam moves, and in a trial, by how much of the ring each time, and the share of the trek by which it is done.
const SHIFTS: u32 = 24;
const TRIAL_SHIFTS: u32 = 4;
const SHIFT: f32 = 0.5;
const SHIFTING: f32 = 0.9;
/// What has passed the seam must cancel again, which takes so many steps for each entangler. So the seam
/// moves at most once while the ring's have so many.
const ENTRY_LENGTH: f32 = 80.0;
const LENGTH_A_SHIFT: f32 = 500.0;
/// The share of its rotations that may come before some of the first half without being in it. Where calls on
/// different graphs follow each other, each product repeats but the region does not.
const MOST_DRAGGED: f32 = 0.15;
/// The share of its rotations that a skeleton must host,
const HOSTED: f32 = 0.9;
/// and how many times as many entanglers as the region it may have.
const MOST_UNROLLED: usize = 32;
/// The share of the old cost that a trial must come below, if annealing has gained nothing and if it has.
const LEADS: [f32; 2] = [0.995, 1.015];
/// What a ring's ends add to the result: entanglers for each wire, and a share of the ring.
const RING_ENDS: (f32, f32) = (2.0, 0.4);
/// The share by which a ring that has gained is expected to shrink for each doubling of its trial's steps.
const GAIN_A_DOUBLING: f32 = 0.008;
/// The last trek has this part of the steps or that of one period, up to so many for each entangler.
const CLOSING_PART: u64 = 25;
const MOST_CLOSING: u64 = 500;
/// The steps for each entangler of a trek that only cancels gates,
const TIDYING_LENGTH: u64 = 150;
/// of a trial,
const TRIAL_LENGTH: f32 = 1_500.0;
/// and beyond which no trek gains.
const MOST_LENGTH: u64 = 250_000;

/// For each trek, its share of the steps that are left, and of the usual heat.
const TRIAL: (f32, f32) = (0.2, 1.0);
const HALF: (f32, f32) = (1.0, 1.0);
const RING: (f32, f32) = (0.7, 1.0);
/// In a long region the ring has more, and leaves its ends the share that so many periods have.
const ENDS_PERIODS: f32 = 5.0;
const ENTRY: (f32, f32) = (0.05, 0.5);
const UNROLLED: (f32, f32) = (1.0, 0.5);

/// What is searched for all.
#[derive(Clone, Copy)]
enum Shape {
    Ring,
    Half,
}

/// What the trek in hand is over.
enum Task {
    /// A ring or a half, whose gates only cancel, and then the same for a short trial, from this cost.
    Tidying(Shape),
    Trial(Shape, usize),
    Ring,
    /// The entanglers that lead to the seam of this ring.
    Entry(Passage),
    Half,
    /// The rest of the region, which follows these gates.
    Rest(Passage),
    /// The rounds of the ring and that rest, if there is no mirror.
    Unrolled,
    /// The result, whose permutation it undoes.
    Whole,
}

/// A region that repeats, under search.
pub struct Periods {
    program: Program,
    periods: u32,
    neighbours: Neighbours,
    /// The rotations of the first half, if the second mirrors it.
    half: Option<Quota>,
    /// The steps that it may still take before its last trek, and in that.
    steps: u64,
    closing_steps: u64,
    task: Task,
    trek: Trek,
    /// How often this trek's seam has moved, or its end has been trimmed.
    moves: u32,
    /// How often the seam is to move.
    shifts: u32,
    /// The entanglers that lead to the ring's seam.
    entry: Passage,
    /// The ring to take up if the mirror fails.
    spare: Option<Passage>,
}

/// A trek of so many `steps`, with this share of the usual `heat`.
fn trek(
    passage: Passage,
    neighbours: &Neighbours,
    steps: f32,
    heat: f32,
    permuting: Permuting,
) -> Trek {
    let cost = passage.cost();
    let mut course = Course::new((steps as u64).min(MOST_LENGTH * cost as u64), cost);
    (course.heat, course.permuting) = (heat * course.heat, permuting);
    (course.opening_heat, course.is_plain) = (heat, neighbours.is_none());
    Trek::over(passage, neighbours.clone(), course)
}

fn tidying(passage: Passage, neighbours: &Neighbours) -> Trek {
    let steps = TIDYING_LENGTH * passage.cost() as u64;
    trek(passage, neighbours, steps as f32, 0.0, Permuting::Kept)
}

/// The rounds of a ring that host so many `periods`, wherever its seam lies.
fn rounds(periods: u32) -> usize {
    periods.div_ceil(RING_PERIODS) as usize + 1
}

fn sum(quota: &[u32]) -> f32 {
    quota.iter().sum::<u32>() as f32
}

/// Whether these gates of a ring or a half would host nearly all rotations. One that they miss holds up
/// all later ones that it does not commute with.
fn hosts(program: &Program, shape: Shape, entry: &Passage, gates: &Passage) -> bool {
    let (all, periods) = (Vec::from_iter(program.counts()), program.repeats());
    let skeleton = match shape {
        Shape::Half => gates.clone().then(&gates.undoing()),
        Shape::Ring if gates.cost() * rounds(periods) > MOST_UNROLLED * program.old.cost() => {
            return false;
        }
        Shape::Ring => {
            std::iter::repeat_n(gates, rounds(periods)).fold(entry.clone(), Passage::then)
        }
    };
    // An odd period stays as it is.
    let wanted = HOSTED * sum(&all) * (periods & !1) as f32 / periods as f32;
    sum(&program.host(&skeleton, &all).1) >= wanted
}

impl Periods {
    /// A search of about so many `steps`, unless the `parts` do not repeat.
    pub fn new(wires: usize, parts: Vec<Part>, neighbours: Neighbours, steps: u64) -> Option<Self> {
        let mut program = Program::new(Passage::new(wires, parts));
        let periods = program.repeats();
        (wires <= MAX_WIRES).then_some(())?;
        // The permutation that a router has left would be dear to make again.
        (neighbours.is_none() || 2 * program.strayed <= wires).then_some(())?;
        (periods >= LEAST_PERIODS).then(|| program.find_clashes())??;
        let all = Vec::from_iter(program.counts());
        // The rotations of the first so many periods, and the old gates as far as they need them.
        let first = |count: u32| {
            let quota = Vec::from_iter(all.iter().map(|all| (all * count + periods / 2) / periods));
            let gates = program.old_with(|class, at| at < quota[class]).trimmed();
            (quota, gates)
        };
        let (half, start) = first(periods / 2);
        // A product that does not repeat may come last, after all others.
        let repeating =
            (half.iter().zip(&all)).map(|(half, &all)| half * u32::from(all >= periods));
        (program.share_dragged_by(&Vec::from_iter(repeating)) <= MOST_DRAGGED).then_some(())?;
        let entry = Passage::new(wires, Vec::new());
        let mut half = Some(half).filter(|_| hosts(&program, Shape::Half, &entry, &start));
        let ring = first(RING_PERIODS).1;
        let ring = ring.clone().then(&ring.undoing());
        let may_ring = periods >= LEAST_RINGED && hosts(&program, Shape::Ring, &entry, &ring);
        // A mirror is of little use if some permutation must be made all the same.
        if may_ring && (neighbours.is_some() || 2 * program.strayed > wires) {
            half = None;
        }
        let covered = if half.is_some() { periods / 2 } else { periods };
        let spare = (may_ring && covered < LEAST_RINGED).then(|| ring.clone());
        let (task, trek) = if may_ring && covered >= LEAST_RINGED {
            (Task::Tidying(Shape::Ring), tidying(ring, &neighbours))
        } else {
            half.as_ref()?;
            (Task::Tidying(Shape::Half), tidying(start, &neighbours))
        };
        let mut search = Self {
            program,
            periods,
            neighbours,
            half,
            steps: 0,
            closing_steps: 0,
            task,
            trek,
            moves: 0,
            shifts: 0,
            entry,
            spare,
        };
        search.plan(steps);
        Some(search)
    }

    /// How often the region repeats.
    pub fn count(&self) -> usize {
        self.periods as usize
    }

    /// Plans for so many more `steps` instead, unless its long treks have begun.
    pub fn plan(&mut self, steps: u64) {
        if let Task::Tidying(_) | Task::Trial(..) = self.task {
            self.closing_steps = (steps / CLOSING_PART.max(self.periods.into()))
                .min(MOST_CLOSING * self.program.old.cost() as u64);
            self.steps = steps - self.closing_steps;
        }
    }

    /// Takes at most so many more `steps`.
    pub fn hurry(&mut self, steps: u64) {
        self.closing_steps = self.closing_steps.min(steps);
        self.steps = self.steps.min(steps - self.closing_steps);
        match self.task {
            Task::Tidying(_) | Task::Entry(_) | Task::Rest(_) => {}
            Task::Whole => self.trek.hurry(steps),
            _ => self.trek.hurry(self.steps),
        }
    }

    /// The region as it has become, once the search is over.
    pub fn result(&mut self) -> Option<Vec<Part>> {
        (matches!(self.task, Task::Whole) && self.trek.is_over()).then(|| self.trek.finish())
    }

    /// Goes on for some milliseconds, and returns the steps that this has taken.
    pub fn advance(&mut self, scout: &mut Scout) -> u64 {
        if self.trek.is_over() {
            self.begin_next();
        }
        let (most, is_ring) = match self.task {
            Task::Trial(Shape::Ring, _) => (TRIAL_SHIFTS, true),
            Task::Ring => (self.shifts, true),
            Task::Half => (SHIFTS, false),
            _ => (0, false),
        };
        if self.moves < most.min((self.trek.progress() / SHIFTING * most as f32) as u32) {
            self.moves += 1;
            let mut passage = self.trek.passage();
            if is_ring {
                let start = passage.split_off_start((SHIFT * passage.parts.len() as f32) as usize);
                self.entry = self.entry.clone().then(&start.skeleton());
                if self.neighbours.is_none() {
                    self.entry = self.entry.shortened();
                }
                self.trek.go_on_with(passage.then(&start));
            } else {
                self.trek.go_on_with(passage.trimmed());
            }
        }
        let steps = self.trek.advance(scout);
        self.steps = self.steps.saturating_sub(steps);
        steps
    }

    fn begin_next(&mut self) {
        let found = self.trek.passage();
        self.moves = 0;
        let (all, steps) = (Vec::from_iter(self.program.counts()), self.steps as f32);
        (self.task, self.trek) = match std::mem::replace(&mut self.task, Task::Whole) {
            // The old gates may have hosted by chance what the search does not keep a place for.
            Task::Tidying(shape) | Task::Trial(shape, _)
                if !hosts(&self.program, shape, &self.entry, &found) =>
            {
                self.give_up()
            }
            Task::Tidying(shape) => {
                let steps = (TRIAL_LENGTH * found.cost() as f32).min(TRIAL.0 * steps);
                (
                    Task::Trial(shape, found.cost()),
                    self.annealing(found, steps, TRIAL.1),
                )
            }
            Task::Trial(shape, tidied) => self.after_trial(shape, tidied, found),
            Task::Ring => {
                let steps = (ENTRY.0 * steps).max(ENTRY_LENGTH * self.entry.cost() as f32);
                let entry = self.annealing(self.entry.clone(), steps, ENTRY.1);
                (Task::Entry(found), entry)
            }
            Task::Entry(ring) => {
                let rounds = std::iter::repeat_n(&ring, rounds(self.periods));
                let (exit, skeleton) = (found.undoing(), rounds.fold(found, Passage::then));
                let mirrors = |half: &Quota| {
                    let start = self.program.host(&skeleton, half).0.trimmed();
                    hosts(&self.program, Shape::Half, &self.entry, &start)
                };
                self.half = self.half.clone().filter(mirrors);
                let (start, done) = match &self.half {
                    Some(half) => self.program.host(&skeleton, half),
                    None => self.program.host(&skeleton.then(&exit), &all),
                };
                let (task, start) = match self.half {
                    Some(_) => (Task::Half, start.trimmed()),
                    None => (Task::Unrolled, start.then(&self.rest(&done))),
                };
                (task, self.annealing(start, UNROLLED.0 * steps, UNROLLED.1))
            }
            Task::Half => {
                let half = found.trimmed();
                let (made, done) = self.program.host(&half.clone().then(&half.undoing()), &all);
                (
                    Task::Rest(made),
                    tidying(self.rest(&done), &self.neighbours),
                )
            }
            Task::Rest(made) => (Task::Whole, self.closing(made.then(&found))),
            Task::Unrolled => (Task::Whole, self.closing(found)),
            Task::Whole => return,
        };
    }

    /// Gives up unless the trial is ahead of the old gates, and soon ends unless annealing has gained.
    fn after_trial(&mut self, shape: Shape, tidied: usize, found: Passage) -> (Task, Trek) {
        let periods = match shape {
            Shape::Ring => RING_PERIODS,
            Shape::Half => self.periods / 2,
        };
        let (old, cost) = (&self.program.old, found.cost() as f32);
        let mut expected =
            cost * self.periods as f32 / periods as f32 + self.program.strayed as f32;
        let has_gained = found.cost() < tidied;
        if let Shape::Ring = shape {
            let doublings = (self.steps as f32 / cost / TRIAL_LENGTH).log2().max(0.0);
            expected *= 1.0 - GAIN_A_DOUBLING * doublings * f32::from(has_gained);
            expected += RING_ENDS.0 * old.exits.len() as f32 + RING_ENDS.1 * cost;
        }
        if expected > LEADS[usize::from(has_gained)] * old.cost() as f32 {
            return self.give_up();
        } else if !has_gained {
            self.steps = self.steps.min(4 * TIDYING_LENGTH * old.cost() as u64);
        }
        let (task, (share, heat)) = match shape {
            Shape::Ring => (
                Task::Ring,
                (
                    1.0 - (ENDS_PERIODS / self.periods as f32).min(1.0 - RING.0),
                    RING.1,
                ),
            ),
            Shape::Half => (Task::Half, HALF),
        };
        let steps = share * self.steps as f32;
        self.shifts = SHIFTS.min((steps / cost / LENGTH_A_SHIFT) as u32);
        (task, self.annealing(found, steps, heat))
    }

    /// Goes on with the spare ring, or else ends with the old gates.
    fn give_up(&mut self) -> (Task, Trek) {
        if let Some(ring) = self.spare.take() {
            self.half = None;
            return (Task::Tidying(Shape::Ring), tidying(ring, &self.neighbours));
        }
        self.closing_steps = 0;
        (Task::Whole, self.closing(self.program.old.clone()))
    }

    /// The old entanglers, with the rotations that are not `done`.
    fn rest(&self, done: &[u32]) -> Passage {
        let rest = self.program.old_with(|class, at| at >= done[class]);
        match self.neighbours {
            None => rest.with_short_start(),
            Some(_) => rest,
        }
    }

    fn closing(&self, whole: Passage) -> Trek {
        trek(
            whole,
            &self.neighbours,
            self.closing_steps as f32,
            0.0,
            Permuting::Undoing,
        )
    }

    fn annealing(&self, passage: Passage, steps: f32, heat: f32) -> Trek {
        trek(passage, &self.neighbours, steps, heat, Permuting::Kept)
    }
}
