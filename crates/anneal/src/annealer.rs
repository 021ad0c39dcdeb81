//! The walk: many tries at a falling temperature.

use std::sync::Arc;

use fastrand::Rng;
use regraft_circuit::{Circuit, Cost, Coupling};
use regraft_diff::{Win, fold_steps};

use crate::erase::erase_loops;
use crate::find::{Finder, Scratch};
use crate::log::Log;
use crate::matcher::{Matcher, UNIT, knob};
use crate::moves::Energy;
use crate::spell::spell;
use crate::trim::gainful;
use crate::untangle::untangle;
use crate::window::{MAX_WINDOW_GATES, Window};

/// How many tries share one temperature and one look at the stop signal.
const TRIES_PER_ROUND: u64 = 256;

/// A walk ends when its log has this many words, so that its proof stays within a rewrite's caps.
const MAX_LOG_WORDS: usize = 1 << 22;

/// The settings of a walk.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// The first temperature, in units of the dearest gate.
    pub hot: f64,
    /// The last temperature.
    pub cold: f64,
    /// The chance that a move which matches, and is not downhill, is taken.
    pub chance: f64,
    ///
    pub down: f64,
    ///
    pub up: f64,
    ///
    pub f0: f64,
    ///
    pub fu: f64,
    ///
    pub alpha: f64,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            hot: knob("HOT", 0.25),
            cold: knob("COLD", 0.13),
            down: knob("DOWN", 1.),
            up: knob("UP", 2.),
            f0: knob("F0", 1.),
            fu: knob("FU", 1.),
            alpha: knob("ALPHA", 1.),
            chance: knob("CHANCE", 0.3),
        }
    }
}

/// One thread's annealer. With the same seed and calls, it gives the same results.
pub struct Annealer {
    /// The settings of the next walks.
    pub tuning: Tuning,
    matcher: Arc<Matcher>,
    rng: Rng,
    window: Window,
    scratch: Scratch,
    log: Log,
    tries: u64,
    ///
    pub dbg: [u64; 4],
}

impl Annealer {
    /// An annealer with about 5 MB of working memory, which all its walks share.
    pub fn new(matcher: Arc<Matcher>, seed: u64) -> Self {
        let mut scratch = Scratch::default();
        scratch.odds = vec![(0, 1000); matcher.trie.leaves.len()];
        Self {
            tuning: Tuning::default(),
            matcher,
            rng: Rng::with_seed(seed),
            window: Window::default(),
            scratch,
            log: Log::default(),
            tries: 0,
            dbg: [0; 4],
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
        self.run(window, pairs, tries, stop, false)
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
        self.run(window, pairs, tries, stop, true)
    }

    #[doc(hidden)]
    pub fn free(
        &mut self,
        circuit: &Circuit,
        tries: u64,
        uses: &mut [u64],
    ) -> (Cost, Cost, [u64; 5]) {
        self.window.load(&self.matcher, circuit);
        let mut best = (Cost::ZERO, 0);
        unsafe extern "C" {
            fn clock_gettime(c: i32, t: *mut [i64; 2]) -> i32;
        }
        let now = || {
            let mut t = [0; 2];
            unsafe { clock_gettime(3, &mut t) };
            (t[0] * 1000000 + t[1] / 1000) as u64
        };
        let start = now();
        let mut el = 0;
        let mut k = 0;
        while el < tries {
            k += 1;
            if k % 16 == 0 {
                el = now() - start;
            }
            self.log.truncate(0);
            self.window.numbered = 0;
            let done = el as f64 / tries as f64;
            self.round(
                None,
                self.tuning.hot + (self.tuning.cold - self.tuning.hot) * done,
                false,
                &mut best,
            );
            if !uses.is_empty() {
                for e in self.log.entries(&self.matcher.library) {
                    uses[e.rule.0 as usize] += 1;
                }
            }
        }
        let s = std::mem::take(&mut self.scratch.stats);
        (
            best.0,
            self.window.gain,
            [
                std::mem::take(&mut self.scratch.work),
                s[0],
                s[1],
                s[2],
                s[3],
            ],
        )
    }

    fn run(
        &mut self,
        circuit: &Circuit,
        pairs: Option<&Coupling>,
        tries: u64,
        stop: &dyn Fn() -> bool,
        drift: bool,
    ) -> Vec<Win> {
        if circuit.gates.is_empty()
            || circuit.gates.len().max(circuit.wires as usize) > MAX_WINDOW_GATES
        {
            self.tries += 1;
            return Vec::new();
        }
        self.window.load(&self.matcher, circuit);
        self.log.truncate(0);
        for slot in 1..=self.window.slots.highest {
            self.window.tidy(&self.matcher, slot, &mut self.log);
        }
        let mut best = (self.window.gain, self.log.len());
        let start = self.tries;
        while self.tries - start < tries && self.log.len() < MAX_LOG_WORDS && !stop() {
            let done = (self.tries - start) as f64 / tries as f64;
            let temperature = self.tuning.hot + (self.tuning.cold - self.tuning.hot) * done;
            self.round(pairs, temperature, drift, &mut best);
        }
        self.log.truncate(best.1);
        if best.1 == 0 {
            return Vec::new();
        }
        let library = &self.matcher.library;
        let colours = &self.matcher.colours;
        let moves = erase_loops(&self.matcher, circuit, &self.log);
        let mut history = spell(&moves, colours, circuit);
        let all = history.standing();
        let kept = gainful(&history, &all, drift);
        self.dbg = [
            moves.records.len(),
            moves.standing().len(),
            all.len(),
            kept.len(),
        ]
        .map(|x| x as u64);
        let kept =
            untangle(&mut history, colours, kept).or_else(|| untangle(&mut history, colours, all));
        let steps = history.steps(&kept.expect("the window has no cycle"));
        // Exact replay refuses steps that held only for the shadows of their angles.
        fold_steps(library, circuit, &steps).unwrap_or_default()
    }

    fn round(
        &mut self,
        pairs: Option<&Coupling>,
        temperature: f64,
        drift: bool,
        best: &mut (Cost, usize),
    ) {
        let scale = (temperature * f64::from(UNIT)) as f32;
        let mut finder = Finder {
            matcher: &self.matcher,
            window: &mut self.window,
            scratch: &mut self.scratch,
            rng: &mut self.rng,
            pairs,
            allowance: 0,
        };
        for _ in 0..TRIES_PER_ROUND {
            let slot = finder.rng.u16(1..=finder.window.slots.highest);
            finder.allowance = (-scale * (1.0 - finder.rng.f32()).ln()) as Energy;
            if let Some(found) = finder.find(slot) {
                finder
                    .window
                    .splice(&self.matcher, &finder.scratch.site, found, &mut self.log);
                if finder.window.gain > best.0 || (drift && finder.window.gain == best.0) {
                    *best = (finder.window.gain, self.log.len());
                }
            }
        }
        self.tries += TRIES_PER_ROUND;
        if self.tries % (1 << 14) == 0 {
            let (f0, alpha, fu) = (self.tuning.f0, self.tuning.alpha, self.tuning.fu);
            for (leaf, (offers, chance)) in
                self.matcher.trie.leaves.iter().zip(&mut self.scratch.odds)
            {
                let f = f64::from(*offers) / self.tries as f64;
                let (base, f0) = if leaf.rise < 0 {
                    (self.tuning.down, 1e9)
                } else if leaf.rise == 0 {
                    (self.tuning.chance, f0)
                } else {
                    (self.tuning.up, fu)
                };
                *chance = (1000. * base * if f > f0 { (f0 / f).powf(alpha) } else { 1. }) as i32;
            }
        }
    }
}
