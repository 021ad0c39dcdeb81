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
            hot: knob("HOT", 0.28),
            cold: knob("COLD", 0.16),
            down: knob("DOWN", 1.),
            up: knob("UP", 2.),
            k: knob("K", 0.),
            hops: knob("HOPS", 3.),
            boost: knob("BOOST", 0.), fdown: knob("FDOWN", 1.), fchance: knob("FCHANCE", 0.6),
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
 focus: Vec<u16>,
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
            window: Window::default(),
            scratch: Scratch::default(), focus: vec![],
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
        let mut k = 0; let tele = knob("TELE", 0.) as i32; let gadgets = knob("GAD", 0.); let cpu = knob("CPU", 0.) > 0.;
        while el < tries {
            k += 1;
            if !cpu { el = (25 * self.tries + 50 * self.scratch.work + 100 * self.scratch.stats[1] + 250 * self.scratch.stats[2]) / 1000; } else if k % 16 == 0 {
                el = now() - start;
            }
            self.log.truncate(0);
            self.window.numbered = 0;
            if tele > 0 && k % tele == 0 {
                let (c, gain) = (self.window.circuit(circuit.wires), self.window.gain);
                let gs = self.matcher.library.gate_set();
                let d = teleport(&c, gs, &mut self.rng, gadgets);
                self.window.load(&self.matcher, &d);
                self.window.gain = gain + gs.cost_of(&c) - gs.cost_of(&d);
                for slot in 1..=self.window.slots.highest { self.window.tidy(&self.matcher, slot, &mut self.log); }
            }
            let done = el as f64 / tries as f64;
            self.round(
                None,
                if done > 0.96 { self.tuning.cold * (1. - done) * 25. } else { self.tuning.hot + (self.tuning.cold - self.tuning.hot) * done },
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
            allowance: 0, chances: [0; 3],
        };
        let t = self.tuning;
        finder.chances = [t.down, t.chance, t.up].map(|x| (x * 1000.) as i32);
        let near = [t.fdown, t.fchance, t.up].map(|x| (x * 1000.) as i32);
        let far = finder.chances;
        let (mut left, mut excess) = (0i32, 0);
        let mut done = 0;
        while done < TRIES_PER_ROUND || left > 0 {
            done += 1;
            let mut slot;
            let draw = -scale * (1.0 - finder.rng.f32()).ln();
            if left > 0 {
                left -= 1;
                let w = &*finder.window;
                let at = finder.rng.usize(..self.focus.len());
                slot = self.focus[at];
                if w.ports[2 * slot].code == 0 { self.focus.swap_remove(at); if self.focus.is_empty() { left = 0; } continue; }
                let mut bits = finder.rng.u64(..);
                for _ in 0..(bits & 255) * t.hops as u64 >> 8 {
                    bits >>= 12;
                    let mut port = 2 * slot + (bits & 1) as u16;
                    if w.ports[port].run == 0 { port ^= 1; }
                    let run = match (bits >> 1 & 7) * 3 >> 3 { 2 => w.ports[port].run, side => w.beside(port, side as usize) };
                    if let Some(p) = w.members(run).nth(((bits >> 4 & 255) as usize * w.runs[run].len as usize) >> 8) { slot = p / 2; }
                }
                finder.allowance = draw as Energy;
                finder.chances = near;
            } else {
                slot = finder.rng.u16(1..=finder.window.slots.highest);
                finder.allowance = (draw + scale * t.boost as f32) as Energy;
                finder.chances = far;
                excess = 0;
                self.focus.clear();
            }
            if let Some(found) = finder.find(slot) {
                let gain = finder.window.gain;
                let made = finder.window.splice(&self.matcher, &finder.scratch.site, found, &mut self.log);
                let d = gain - finder.window.gain;
                let rise = d.two_qubit * 600 + d.gates * 400;
                excess += rise;
                self.focus.extend(made);
                if excess <= 0 || self.focus.is_empty() { left = 0; } else if rise > 0 { left = t.k as i32; }
                if done > 100000 { left = 0; }
                if finder.window.gain > best.0 || (drift && finder.window.gain == best.0) {
                    *best = (finder.window.gain, self.log.len());
                }
            }
        }
        self.tries += done;
    }
}

fn teleport(c: &Circuit, gs: &regraft_circuit::GateSet, rng: &mut Rng, gadgets: f64) -> Circuit {
    use regraft_circuit::*;
    let [h, x, rz, cx] = ["h", "x", "rz", "cx"].map(|n| gs.kind(n).unwrap());
    let mut val: Vec<u64> = (0..c.wires).map(|_| rng.u64(..) & !1).collect();
    let mut spots: rustc_hash::FxHashMap<u64, Vec<(usize, u32, u64)>> = Default::default();
    for w in 0..c.wires { spots.entry(val[w as usize]).or_default().push((0, w, 0)); }
    let mut rots = vec![]; let mut states = vec![val.clone()];
    let mut last = vec![[usize::MAX; 2]; c.wires as usize]; let mut gads = vec![];
    for (i, g) in c.gates.iter().enumerate() {
        let w = *g.wires().last().unwrap() as usize;
        let k = g.op.kind;
        if k == h { val[w] = rng.u64(..) & !1 } else if k == x { val[w] ^= 1 } else if k == cx { val[w] ^= val[g.wires[0] as usize] }
        if k == rz { rots.push((i, val[w])); } else { spots.entry(val[w] & !1).or_default().push((i + 1, w as u32, val[w] & 1)); }
        let [a, b] = last[w];
        if k == cx && a != usize::MAX && c.gates[a] == *g && c.gates[b].op.kind == rz && states[a][w] == val[w] && states[a][g.wires[0] as usize] == val[g.wires[0] as usize] { gads.push((a, b, i, states[b][w])); }
        for &u in g.wires() { last[u as usize] = [last[u as usize][1], i]; }
        states.push(val.clone());
    }
    let mut ins: Vec<Vec<Gate>> = vec![vec![]; c.gates.len() + 1];
    let mut gone = vec![false; c.gates.len()];
    let signed = |i: usize, flip: bool| Op::new(rz, if flip { -&c.gates[i].op.angle } else { c.gates[i].op.angle.clone() });
    if !gads.is_empty() && rng.f64() < gadgets {
        let (a, b, e, p) = gads[rng.usize(..gads.len())];
        let mut opts = vec![];
        for (t, g) in c.gates.iter().enumerate() { if t >= a && t <= e { continue; } for &u in g.wires() { let s = &states[t + 1]; for v in 0..c.wires { if (s[u as usize] ^ s[v as usize] ^ p) < 2 { opts.push((t + 1, u, v, s[u as usize] ^ s[v as usize] ^ p)); } } } }
        if !opts.is_empty() {
            let (t, mut u, mut v, f) = opts[rng.usize(..opts.len())];
            if rng.bool() { std::mem::swap(&mut u, &mut v); }
            gone[a] = true; gone[b] = true; gone[e] = true;
            ins[t].extend([Gate::two(Op::plain(cx), u, v), Gate::one(signed(b, f == 1), v), Gate::two(Op::plain(cx), u, v)]);
        }
    } else { for (i, p) in rots {
        let s = &spots[&(p & !1)];
        if s.len() > 1 && rng.f64() < 0.5 { let (t, w, f) = s[rng.usize(..s.len())]; gone[i] = true; ins[t].push(Gate::one(signed(i, f != p & 1), w)); }
    } }
    let mut out = Circuit::new(c.wires);
    for (i, v) in ins.into_iter().enumerate() { out.gates.extend(v); if i < gone.len() && !gone[i] { out.gates.push(c.gates[i].clone()); } }
    out
}
