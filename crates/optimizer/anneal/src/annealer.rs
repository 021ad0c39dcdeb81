//! The walk: many tries at a falling temperature.

use std::sync::Arc;

use fastrand::Rng;
use regraft_circuit::{Circuit, Cost, Coupling, Kind};
use regraft_diff::Win;

use crate::find::{Finder, MAX_BATCH, Sighting, Try};
use crate::log::Log;
use crate::matcher::Matcher;
use crate::pair::Shortener;
use crate::prove::prove;
use crate::thermostat::Thermostat;
use crate::window::{MAX_WINDOW_GATES, Slot, TAKEN, Window};

/// How many tries share one temperature and one look at the stop signal.
const TRIES_A_ROUND: u64 = 256;

/// Each try earns this share of a unit of work for the pruning of proofs. A unit takes about as long
/// as a try.
const PRUNING_SHARE: u64 = 4;
/// The most work that is saved up.
const MAX_PRUNING: u64 = 1 << 19;

/// The least and the greatest part of a walk that its quench takes. In the first half of the quench
/// the temperature falls to zero, and in the second the window settles.
const QUENCH: (f64, f64) = (0.1, 0.6);

/// The tries for each gate that a window takes to settle, even when its walk is stopped.
const SETTLING_TRIES: u64 = 8;

/// The tries for each gate before the first look for shorter paths between two wires, and between
/// one look and the next.
const SHORTENING: (u64, u64) = (12, 12);

/// The most paths that one look shortens.
const MAX_SHORTENED: usize = 32;

/// A batch has one try for so many gates of the window. In a larger one, more of the moves found
/// would be spoilt by those made before them.
const GATES_A_TRY: usize = 12;

/// The most moves of one try that are attempted.
const MAX_ATTEMPTS: usize = 4;

/// The shape of a walk. Its temperatures are nominal, in units of the dearest gate. The defaults suit
/// any library: the annealer scales them if far too many tries go uphill, or far too few.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// The temperature at the start.
    pub hot: f64,
    /// The temperature before the final quench.
    pub cold: f64,
    /// A walk cools early enough to end within this many moves. That bounds its memory, the time that
    /// its proof takes, and the proof's length.
    pub moves: usize,
    /// The most moves that are proved for a gain of nothing but gates without a cost.
    pub idle_moves: usize,
    /// A kind of gate that no move may make.
    pub barred: Option<Kind>,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            hot: 0.29,
            cold: 0.19,
            // Several walks gain as much as a longer one.
            moves: 1 << 18,
            idle_moves: usize::MAX,
            barred: None,
        }
    }
}

impl Tuning {
    /// The temperature when this much of a walk is done, and this much of it is quench.
    fn at(self, done: f64, quench: f64) -> f64 {
        (self.hot + (self.cold - self.hot) * done)
            * (2.0 * (1.0 - done) / quench - 1.0).clamp(0.0, 1.0)
    }
}

/// What a walk is asked for.
#[derive(Clone, Copy)]
struct Task<'a> {
    window: &'a Circuit,
    pairs: Option<&'a Coupling>,
    tries: u64,
    stop: &'a dyn Fn(u64) -> bool,
    /// Whether a circuit as cheap as the best replaces it.
    drift: bool,
}

/// One thread's annealer. With the same seed and calls, it gives the same results.
pub struct Annealer {
    /// The settings of the next walks.
    pub tuning: Tuning,
    matcher: Arc<Matcher>,
    rng: Rng,
    thermostat: Thermostat,
    finder: Box<Finder>,
    /// The moves that the latest batch found.
    found: Vec<Sighting>,
    window: Window,
    shortener: Shortener,
    log: Log,
    /// Where the latest try was made.
    slot: Slot,
    /// The greatest gain of this walk.
    best: Cost,
    /// For each gain that was the greatest in its time, how many moves of the log lead to it.
    marks: Vec<usize>,
    tries: u64,
    /// The work that may go into pruning the next proof.
    pruning: u64,
}

impl Annealer {
    /// An annealer whose walks all share its working memory, so that they start quickly.
    pub fn new(matcher: Arc<Matcher>, seed: u64) -> Self {
        Self {
            tuning: Tuning::default(),
            matcher,
            thermostat: Thermostat::new(),
            finder: Finder::new(),
            found: Vec::new(),
            rng: Rng::with_seed(seed),
            window: Window::new(),
            shortener: Shortener::default(),
            log: Log::default(),
            slot: 0,
            best: Cost::ZERO,
            marks: Vec::new(),
            tries: 0,
            pruning: MAX_PRUNING,
        }
    }

    /// How many tries all walks so far have used.
    pub fn tries(&self) -> u64 {
        self.tries
    }

    /// Anneals `window` for about `tries` tries, or until `stop` says so, and returns the way to
    /// the cheapest circuit met. `stop` is told the tries of the walk so far.
    ///
    /// The wins share no gate, and together they gain and leave no cycle. The window may hold
    /// fences but no placeholders; one above [`MAX_WINDOW_GATES`] is not walked. With `pairs`,
    /// which is over the window's own wires, every two-qubit gate made is on one of them.
    pub fn walk(
        &mut self,
        window: &Circuit,
        pairs: Option<&Coupling>,
        tries: u64,
        stop: &dyn Fn(u64) -> bool,
    ) -> Vec<Win> {
        self.run(Task {
            window,
            pairs,
            tries,
            stop,
            drift: false,
        })
    }

    /// Like [`Annealer::walk`], but ends at the last of the cheapest circuits, so that wins which
    /// gain nothing are returned too.
    pub fn drift(
        &mut self,
        window: &Circuit,
        pairs: Option<&Coupling>,
        tries: u64,
        stop: &dyn Fn(u64) -> bool,
    ) -> Vec<Win> {
        self.run(Task {
            window,
            pairs,
            tries,
            stop,
            drift: true,
        })
    }

    fn run(&mut self, task: Task) -> Vec<Win> {
        let gates = task.window.gates.len();
        if gates == 0 || gates.max(task.window.wires as usize) > MAX_WINDOW_GATES {
            self.tries += 1;
            return Vec::new();
        }
        self.log.clear();
        self.window.load(&self.matcher, task.window, &mut self.log);
        (self.best, self.marks) = (self.window.gain, vec![self.log.len()]);
        let (start, settling) = (self.tries, SETTLING_TRIES * gates as u64);
        let quench = (2.0 * settling as f64 / task.tries as f64).clamp(QUENCH.0, QUENCH.1);
        let mut due = start + SHORTENING.0 * gates as u64;
        loop {
            let done = ((self.tries - start) as f64 / task.tries as f64)
                .max(self.log.len() as f64 / self.tuning.moves as f64);
            if done >= 1.0 {
                break;
            } else if (task.stop)(self.tries - start) {
                let rounds = settling.div_ceil(TRIES_A_ROUND);
                (0..rounds).for_each(|_| self.round(task, 0.0));
                break;
            }
            // A shorter path leaves one-qubit gates behind, which the quench must have time to tidy.
            if self.tries >= due && done < 1.0 - quench / 4.0 {
                due = self.tries + SHORTENING.1 * gates as u64;
                self.shorten(task);
            }
            self.round(task, self.tuning.at(done, quench));
        }
        self.pruning = MAX_PRUNING.min(self.pruning + (self.tries - start) / PRUNING_SHARE);
        self.wins(task)
    }

    /// The way to the best circuit or, if that cannot be proved, to one met much earlier.
    fn wins(&mut self, task: Task) -> Vec<Win> {
        if self.best.two_qubit == 0 {
            self.marks.retain(|&moves| moves <= self.tuning.idle_moves);
        }
        while let Some(&moves) = self.marks.last().filter(|&&moves| moves > 0) {
            let (matcher, log, budget) = (&self.matcher, &self.log, &mut self.pruning);
            if let Some(wins) = prove(matcher, task.window, log, moves, task.drift, budget) {
                return wins;
            }
            self.marks.retain(|&earlier| earlier <= moves / 2);
        }
        Vec::new()
    }

    fn round(&mut self, task: Task, temperature: f64) {
        self.thermostat.set(temperature);
        let (mut live, mut uphill, mut left) = (0, 0, TRIES_A_ROUND as usize);
        let (mut tries, mut found) = ([Try::default(); MAX_BATCH], std::mem::take(&mut self.found));
        while left > 0 {
            let slots = (self.window.slots.in_use() / GATES_A_TRY).clamp(1, MAX_BATCH.min(left));
            left -= slots;
            let count = self.draw_tries(&mut tries[..slots]);
            let numbered = self.window.numbered;
            self.finder.search(
                &self.matcher.trie,
                &mut self.window,
                &tries[..count],
                &mut found,
            );
            live += count as u64;

            for moves in found.chunk_by_mut(|a, b| a.by == b.by) {
                uphill += u64::from(self.take_a_move(task, moves, numbered));
            }
        }
        self.found = found;
        self.tries += TRIES_A_ROUND;
        self.thermostat.observe(live, uphill);
    }

    /// Goes on through as many slots as there are `tries`, and returns how many have a gate to try.
    fn draw_tries(&mut self, tries: &mut [Try]) -> usize {
        let mut count = 0;
        for _ in 0..tries.len() {
            let bits = self.rng.u64(..);
            // In turn, no gate is tried twice before its surroundings have had a chance to change.
            let is_last = self.slot >= self.window.slots.highest;
            let slot = if is_last { 1 } else { self.slot + 1 };
            self.slot = slot;
            // A gate that can be turned round has equal codes, and is matched from either port.
            let codes = [0, 1].map(|port| self.window.ports[2 * slot + port].code);
            tries[count] = Try {
                anchor: 2 * slot + (u16::from(codes[0] == codes[1]) & bits as u16),
                allowance: self.thermostat.allowance(bits >> 1),
            };
            count +=
                usize::from((codes[0] != TAKEN) & Kind(self.window.gates[slot].kind).is_gate());
        }
        count
    }

    /// Shortens paths between pairs of wires. Each takes a pass over the window, so a long series
    /// is left to the cheaper moves.
    fn shorten(&mut self, task: Task) {
        for _ in 0..MAX_SHORTENED {
            let (draw, window, log) = (self.rng.usize(..), &mut self.window, &mut self.log);
            if !self
                .shortener
                .shorten(&self.matcher, window, task.pairs, draw, log)
            {
                break;
            }
            self.note_gain(task);
        }
    }

    #[inline]
    fn note_gain(&mut self, task: Task) {
        let gain = self.window.gain;
        if gain > self.best || (task.drift && gain == self.best) {
            self.marks.pop_if(|_| gain == self.best);
            self.marks.push(self.log.len());
            self.best = gain;
        }
    }

    /// Applies one of the moves that a try found when so many gates had been `numbered`, if any can
    /// be applied, and tells whether it went uphill.
    fn take_a_move(&mut self, task: Task, found: &mut [Sighting], numbered: u32) -> bool {
        let (matcher, window) = (&*self.matcher, &mut self.window);
        let move_of = |sighting: &Sighting| &matcher.moves[sighting.leaf.index as usize];

        for left in (1..=found.len()).rev().take(MAX_ATTEMPTS) {
            // Long rules match seldom, and lead farther.
            let gates = |at: usize| move_of(&found[at]).left.len();
            let [a, b] = [(); 2].map(|()| self.rng.usize(..left));
            let drawn = if gates(a) < gates(b) { b } else { a };
            found.swap(drawn, left - 1);
            let (sighting, drawn) = (&found[left - 1], move_of(&found[left - 1]));
            let makes = |kind| drawn.right.iter().any(|gate| gate.kind == kind);
            if self.tuning.barred.is_some_and(makes) {
                continue;
            }
            let ports = self.finder.ports(sighting, drawn.left.len());
            let (rng, log) = (&mut self.rng, &mut self.log);
            if window.apply(matcher, (drawn, ports), numbered, task.pairs, rng, log) {
                self.note_gain(task);
                return sighting.leaf.rise > 0;
            }
        }
        false
    }
}
