//! The walk: many tries at a falling temperature.

use std::sync::Arc;

use fastrand::Rng;
use regraft_circuit::{Circuit, Cost, Coupling, Kind};
use regraft_diff::Win;

use crate::find::Finder;
use crate::guide::Guide;
use crate::kinds::Energy;
use crate::scout::Scout;
use crate::log::Log;
use crate::matcher::Matcher;
use crate::prove::prove;
use crate::thermostat::Thermostat;
use crate::window::{MAX_WINDOW_GATES, TAKEN, Window};

/// How many tries share one temperature and one look at the stop signal.
const TRIES_A_ROUND: u64 = 256;

/// A walk cools early enough to end within this many moves. That bounds its memory, the time that
/// its proof takes, and the proof's length. Several walks gain as much as one longer one.
const MAX_MOVES: usize = 1 << 18;

/// The least and the greatest part of a walk that its quench takes. In the first half of the quench
/// the temperature falls to zero, and in the second the window settles.
const QUENCH: (f64, f64) = (0.04, 0.6);

/// The tries for each gate that a window takes to settle, even when its walk is stopped.
const SETTLING_TRIES: u64 = 8;

/// The nominal temperatures of a walk, in units of the dearest gate. The defaults suit any library:
/// the annealer scales them if far too many tries go uphill, or far too few.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// The temperature at the start.
    pub hot: f64,
    /// The temperature before the final quench.
    pub cold: f64,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            hot: 0.29,
            cold: 0.19,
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
    stop: &'a dyn Fn() -> bool,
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
    finder: Finder,
    window: Window,
    log: Log,
    scout: Scout,
    guide: Option<Guide>,
    /// The greatest gain of this walk.
    best: Cost,
    /// For each gain that was the greatest in its time, how many moves of the log lead to it.
    marks: Vec<usize>,
    tries: u64,
}

impl Annealer {
    /// An annealer whose walks all share its working memory, so that they start quickly.
    pub fn new(matcher: Arc<Matcher>, seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        Self {
            tuning: Tuning::default(),
            matcher,
            thermostat: Thermostat::new(),
            finder: Finder::new(rng.fork()),
            rng,
            window: Window::new(),
            log: Log::default(),
            scout: Scout::new(),
            guide: None,
            best: Cost::ZERO,
            marks: Vec::new(),
            tries: 0,
        }
    }

    /// How many tries all walks so far have used.
    pub fn tries(&self) -> u64 {
        self.tries
    }

    /// Anneals `window` for about `tries` tries, or until `stop` says so, and returns the way to
    /// the cheapest circuit met.
    ///
    /// The wins share no gate, and together they gain and leave no cycle. The window may hold
    /// fences but no placeholders; one above [`MAX_WINDOW_GATES`] is not walked. With `pairs`,
    /// which is over the window's own wires, every two-qubit gate made is on one of them.
    pub fn walk(
        &mut self,
        window: &Circuit,
        pairs: Option<&Coupling>,
        tries: u64,
        stop: &dyn Fn() -> bool,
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
        stop: &dyn Fn() -> bool,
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
        if knob("SCOUT", 0.0) > 2.0 {
            let (mut n, mut got, mut used, mut t, mut steps, mut miss) = (0, 0, 0, 0.0, 0, 0);
            let t0 = std::time::Instant::now();
            let (m, gt, gh, gc) = (knob("M", 16.0) as usize, knob("GT", 10000.0) as usize, knob("GH", 0.3), knob("GC", 0.3));
            let mut seen = std::collections::HashSet::new();
            for _ in 0..8 {
                self.log.clear();
                self.window.load(&self.matcher, task.window, &mut self.log);
                self.scout.load(&self.matcher, &self.window);
                let t1 = std::time::Instant::now();
                let found = self.scout.probe(task.tries / 8, m, &mut self.rng);
                t += t1.elapsed().as_secs_f64();
                if !found { continue; }
                self.window.find_operators(&self.matcher);
                let (own, to) = (self.window.marks(&self.matcher), self.scout.marks());
                let g = Guide::new(&own, &to);
                let m0 = g.missing();
                let to: std::collections::HashSet<_> = to.into_iter().collect();
                let odd: Vec<u16> = self.window.in_order().into_iter().filter(|&s| self.window.mark_of(&self.matcher, s).is_some_and(|m| !to.contains(&m))).collect();
                if odd.is_empty() || odd.iter().filter(|&&s| seen.insert(s)).count() * 2 < odd.len() { continue; }
                miss += m0;
                n += 1;
                self.guide = Some(g);
                (self.best, self.marks) = (self.window.gain, vec![self.log.len()]);
                let base = self.best.two_qubit;
                let mut focus = vec![];
                for &s in &odd { for p in [2*s, 2*s+1] { let r = self.window.ports[p].run; let b = self.window.runs[r].beside; for r in [r, b[0], b[1]] { focus.extend(self.window.members(r).map(|p| p / 2)); } } }
                focus.sort(); focus.dedup();
                focus.extend(self.window.slots.highest + 1..self.window.slots.highest + 6);
                for i in 0..gt {
                    if i % 64 == 0 { self.thermostat.set(gh + (gc - gh) * (i % 2048) as f64 / 2048.0); }
                    let bits = self.rng.u64(..);
                    let slot = focus[self.rng.usize(..focus.len())];
                    let codes = [0, 1].map(|port| self.window.ports[2 * slot + port].code);
                    if slot <= self.window.slots.highest && (codes[0] != TAKEN) {
                        let allowance = self.thermostat.allowance(bits >> 1);
                        let reach = self.guide.as_ref().map_or(0, |guide| guide.reach(bits >> 13));
                        self.finder.search(&self.matcher.trie, &mut self.window, 2 * slot, allowance + reach);
                        if !self.finder.drawn.is_empty() { self.take_a_move(task, allowance); }
                    }
                    if self.best.two_qubit > base { got += 1; used += i; steps += self.wins(task).iter().map(|w| w.rewrite.steps().len()).sum::<usize>(); break; }
                }
                self.guide = None;
            }
            eprintln!("SC {n} {got} {miss} {t} {} {used} {steps}", t0.elapsed().as_secs_f64() - t);
            return Vec::new();
        }
        if knob("SCOUT", 0.0) > 1.0 {
            self.scout.load(&self.matcher, &self.window);
            let mut a = Scout::new();
            a.load(&self.matcher, &self.window);
            a.skeleton.level = knob("LV", 0.05) as f32;
            let before = self.scout.links() as i64;
            let t0 = std::time::Instant::now();
            let mut t = 0.0; let mut miss = 0;
            let checks = knob("CHECK", 1.0) as u64;
            for _ in 0..checks {
            let t1 = std::time::Instant::now();
            self.scout.roam(task.tries / checks, None, task.pairs, &mut self.rng, task.stop);
            t += t1.elapsed().as_secs_f64();
            for i in 0..knob("ALT", 4.0) as u64 {
                let mut back = Guide::new(&self.scout.marks(), &a.marks());
                self.scout.roam((if i == 0 { knob("RT0", 30.0) } else {knob("RT", 10.0)} * gates as f64) as u64, Some(&mut back), task.pairs, &mut self.rng, task.stop);
                let mut on = Guide::new(&a.marks(), &self.scout.marks());
                a.roam((knob("GT", 10.0) * gates as f64) as u64, Some(&mut on), task.pairs, &mut self.rng, task.stop);
                miss = on.missing();
            }
            }
            eprintln!("SC {} {} {} {t} {} {} {}", before - self.scout.links() as i64, before - a.links() as i64, miss, t0.elapsed().as_secs_f64() - t, a.skeleton.moves[0], a.skeleton.moves[1]);
            return Vec::new();
        }
        if knob("SCOUT", 0.0) > 0.0 {
            self.scout.load(&self.matcher, &self.window);
            let before = self.scout.links();
            let t0 = std::time::Instant::now();
            let rounds = knob("CHECK", 1.0) as u64;
            let mut spent = 0.0;
            let mut t1 = t0;
            for r in 0..rounds {
            self.scout.roam(task.tries / rounds, None, task.pairs, &mut self.rng, task.stop);
            if r == 0 { self.window.find_operators(&self.matcher); }
            let own = self.window.marks(&self.matcher);
            let mut back = Guide::new(&self.scout.marks(), &own);
            self.scout.roam((knob("RT", 50.0) * gates as f64) as u64, Some(&mut back), task.pairs, &mut self.rng, task.stop);
            spent += t1.elapsed().as_secs_f64();
            self.guide = Some(Guide::new(&own, &self.scout.marks()));
            let n = (knob("GT", 200.0) * gates as f64) as u64 / TRIES_A_ROUND / rounds;
            let (hot, cold) = (knob("GH", 0.25), knob("GC", 0.15));
            for i in 0..n { self.round(task, hot + (cold - hot) * i as f64 / n as f64); }
            t1 = std::time::Instant::now();
            }
            let miss = self.guide.take().unwrap().missing();
            (0..(SETTLING_TRIES * gates as u64).div_ceil(TRIES_A_ROUND)).for_each(|_| self.round(task, 0.0));
            eprintln!("SC {} {} {} {spent} {}", before as i64 - self.scout.links() as i64, self.best.two_qubit, miss, t0.elapsed().as_secs_f64() - spent);
            return self.wins(task);
        }
        let (start, settling) = (self.tries, SETTLING_TRIES * gates as u64);
        let quench = (2.0 * settling as f64 / task.tries as f64).clamp(QUENCH.0, QUENCH.1);
        loop {
            let done = ((self.tries - start) as f64 / task.tries as f64)
                .max(self.log.len() as f64 / MAX_MOVES as f64);
            if done >= 1.0 {
                break;
            } else if (task.stop)() {
                let rounds = settling.div_ceil(TRIES_A_ROUND);
                (0..rounds).for_each(|_| self.round(task, 0.0));
                break;
            }
            self.round(task, self.tuning.at(done, quench));
        }
        self.wins(task)
    }

    /// The way to the best circuit or, if that cannot be proved, to one met much earlier.
    fn wins(&mut self, task: Task) -> Vec<Win> {
        while let Some(&moves) = self.marks.last().filter(|&&moves| moves > 0) {
            if let Some(wins) = prove(&self.matcher, task.window, &self.log, moves, task.drift) {
                return wins;
            }
            self.marks.retain(|&earlier| earlier <= moves / 2);
        }
        Vec::new()
    }

    fn round(&mut self, task: Task, temperature: f64) {
        self.thermostat.set(temperature);
        let (mut live, mut uphill) = (0, 0);
        for _ in 0..TRIES_A_ROUND {
            let bits = self.rng.u64(..);
            let slot = 1 + (((bits >> 32) * u64::from(self.window.slots.highest)) >> 32) as u16;
            // A gate that can be turned round has equal codes, and is matched from either port.
            let codes = [0, 1].map(|port| self.window.ports[2 * slot + port].code);
            if (codes[0] != TAKEN) & Kind(self.window.gates[slot].kind).is_gate() {
                let anchor = 2 * slot + (u16::from(codes[0] == codes[1]) & bits as u16);
                let allowance = self.thermostat.allowance(bits >> 1);
                let reach = self.guide.as_ref().map_or(0, |guide| guide.reach(bits >> 13));
                self.finder
                    .search(&self.matcher.trie, &mut self.window, anchor, allowance + reach);
                live += 1;
                uphill += u64::from(!self.finder.drawn.is_empty() && self.take_a_move(task, allowance));
            }
        }
        self.tries += TRIES_A_ROUND;
        if self.guide.is_none() {
 self.thermostat.observe(live, uphill);
}
    }

    /// Applies one of the moves drawn, if any can be applied, and tells whether it went uphill.
    fn take_a_move(&mut self, task: Task, allowance: Energy) -> bool {
        let (drawn, window) = (&mut self.finder.drawn, &mut self.window);
        while !drawn.is_empty() {
            let found = drawn.swap_remove(self.rng.usize(..drawn.len()));
            if window.apply(
                &self.matcher,
                &found,
                task.pairs,
                self.guide.as_mut().map(|guide| (guide, allowance - found.rise)),
                &mut self.rng,
                &mut self.log,
            ) {
                if window.gain > self.best || (task.drift && window.gain == self.best) {
                    self.marks.pop_if(|_| window.gain == self.best);
                    self.marks.push(self.log.len());
                    self.best = window.gain;
                }
                return found.rise > 0;
            }
        }
        false
    }
}

pub(crate) fn knob(name: &str, default: f64) -> f64 {
    std::env::var(name).map_or(default, |text| text.parse().unwrap())
}
