//! The walk: many tries at a falling temperature.

use std::sync::Arc;

use fastrand::Rng;
use regraft_circuit::{Circuit, Cost, Coupling};
use regraft_diff::{Win, fold_steps};

use crate::erase::erase_loops;
use crate::find::Finder;
use crate::kinds::Energy;
use crate::kinds::UNIT;
use crate::log::Log;
use crate::matcher::{Matcher, knob};
use crate::spell::spell;
use crate::trim::gainful;
use crate::untangle::untangle;
use crate::window::{MAX_WINDOW_GATES, TAKEN, Window};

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
    pub k: f64,
    ///
    pub hops: f64,
    ///
    pub boost: f64,
    ///
    pub fdown: f64,
    ///
    pub fchance: f64,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            hot: knob("HOT", 0.3) * knob("S", 1.),
            cold: knob("COLD", 0.2) * knob("S", 1.),
            down: knob("DOWN", 2.),
            up: knob("UP", 2.),
            k: knob("K", 0.),
            hops: knob("HOPS", 3.),
            boost: knob("BOOST", 0.),
            fdown: knob("FDOWN", 1.),
            fchance: knob("FCHANCE", 0.6),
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
    finder: Finder,
    log: Log,
    tails: Vec<f32>,
    tries: u64,
    ///
    pub dbg: [u64; 4],
}

impl Annealer {
    /// An annealer with about 5 MB of working memory, which all its walks share.
    pub fn new(matcher: Arc<Matcher>, seed: u64) -> Self {
        Self {
            tuning: Tuning::default(),
            matcher,
            rng: Rng::with_seed(seed),
            window: Window::new(),
            finder: Finder::new(Rng::with_seed(!seed)),
            tails: (0..4096)
                .map(|at| -((at as f32 + 0.5) / 4096.0).ln())
                .collect(),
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
        let cpu = knob("CPU", 0.) > 0.;
        while el < tries {
            k += 1;
            if !cpu {
                el = (20 * self.tries
                    + 45 * self.finder.work
                    + 100 * self.dbg[1]
                    + 250 * self.dbg[2])
                    / 1000;
            } else if k % 16 == 0 {
                el = now() - start;
            }
            self.log.truncate(0);
            self.window.numbered = 0;
            let done = el as f64 / tries as f64;
            self.round(
                None,
                if done > 0.96 {
                    self.tuning.cold * (1. - done) * 25.
                } else {
                    self.tuning.hot + (self.tuning.cold - self.tuning.hot) * done
                },
                false,
                &mut best,
            );
            if !uses.is_empty() {
                for e in self.log.entries(&self.matcher.library) {
                    uses[e.rule.0 as usize] += 1;
                }
            }
        }
        let s = self.dbg;
        (
            best.0,
            self.window.gain,
            [
                std::mem::take(&mut self.finder.work),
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
        let (t, window) = (self.tuning, &mut self.window);
        self.finder.terms.chances = [t.down, t.chance, t.up].map(|x| (x * 1000.) as i32);
        for _ in 0..TRIES_PER_ROUND {
            let bits = self.rng.u64(..);
            let slot = 1 + ((bits >> 32) * u64::from(window.slots.highest) >> 32) as u16;
            let codes = [0, 1].map(|port| window.ports[2 * slot + port].code);
            if codes[0] == TAKEN {
                continue;
            }
            self.finder.terms.allowance =
                (scale * self.tails[(bits >> 1) as usize % 4096]) as Energy;
            let anchor = 2 * slot + (u16::from(codes[0] == codes[1]) & bits as u16);
            self.finder.search(&self.matcher.trie, window, anchor);
            while !self.finder.drawn.is_empty() {
                let found = self
                    .finder
                    .drawn
                    .swap_remove(self.rng.usize(..self.finder.drawn.len()));
                self.dbg[1] += 1;
                if window.apply(&self.matcher, &found, self.finder.terms.allowance, pairs, &mut self.rng, &mut self.log) {
                    self.dbg[2] += 1; self.dbg[3] += u64::from(found.uphill);
                    if window.gain > best.0 || (drift && window.gain == best.0) {
                        *best = (window.gain, self.log.len());
                    }
                    break;
                }
            }
        }
        self.tries += TRIES_PER_ROUND;
    }
}
