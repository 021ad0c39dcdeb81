//! Finds rules by annealing small windows whose angles stand for variables.

use std::sync::Arc;

use fastrand::Rng;
use itertools::Itertools;
use rayon::prelude::*;
use regraft_anneal::{Annealer, Matcher};
use regraft_circuit::{Angle, Circuit, Gate};
use regraft_rules::{AngleExpr, MAX_VARIABLES, Normaliser, Pattern, Rule};

use crate::SIDE_GATES;

/// How much hotter than usual a window is walked, and for how many tries.
const HEAT: f64 = 1.4;
const TRIES: u64 = 512;

/// A window's width is drawn from these.
const WIDTHS: [usize; 8] = [2, 3, 3, 3, 3, 4, 4, 4];

/// The most gates in a window.
const WINDOW_GATES: usize = 18;

/// How far along the circuit a window's gates are looked for.
const REACH: usize = 300;

/// Windows that share one annealer and one seed.
const WINDOWS_PER_TASK: u64 = 1_000;

/// Variable `k` stands as the angle of `2^(k * DIGIT_BITS)` turns, so that any small sum of
/// variables can be read back from its digits.
const DIGIT_BITS: usize = 7;

/// The rules that turn up in two or more of so many windows of `states`, with their reverses.
pub fn rules(
    matcher: &Arc<Matcher>,
    normaliser: &Normaliser,
    states: &[Circuit],
    windows: u64,
    seed: u64,
) -> Vec<Rule> {
    let task = |task: u64| {
        let mut rng = Rng::with_seed(seed << 32 | task);
        let mut annealer = Annealer::new(Arc::clone(matcher), rng.u64(..));
        annealer.tuning.hot *= HEAT;
        annealer.tuning.cold *= HEAT;
        let mut found = Vec::new();
        for _ in 0..WINDOWS_PER_TASK {
            let window = window(normaliser, &states[rng.usize(..states.len())], &mut rng);
            for win in annealer.drift(&window, None, TRIES, &|_| false) {
                let sides = [win.rewrite.before(), win.rewrite.after()];
                if let [Some(left), Some(right)] = sides.map(patterns) {
                    found.extend(normaliser.rule(&left, &right));
                }
            }
        }
        found
    };
    let found: Vec<Rule> = (0..windows.div_ceil(WINDOWS_PER_TASK))
        .into_par_iter()
        .flat_map_iter(task)
        .collect();
    let fits = |rule: &Rule| rule.left.len().max(rule.right.len()) <= SIDE_GATES;
    let both_ways = |rule: Rule| [normaliser.rule(&rule.right, &rule.left).ok(), Some(rule)];
    found
        .into_iter()
        .filter(fits)
        .duplicates()
        .flat_map(both_ways)
        .flatten()
        .collect()
}

/// The ports met so far on each wire, as a bit for each axis and the top bit for no axis.
struct Ports<'a>(&'a Normaliser, Vec<u8>);

impl Ports<'_> {
    const NO_AXIS: u8 = 1 << 7;

    fn bit(&self, gate: &Gate, port: usize) -> u8 {
        self.0
            .axis(gate.op.kind, port)
            .map_or(Self::NO_AXIS, |axis| 1 << axis)
    }

    fn add(&mut self, gate: &Gate) {
        for (port, &wire) in gate.wires().iter().enumerate() {
            self.1[wire as usize] |= self.bit(gate, port);
        }
    }

    /// Whether `gate` must come after one of the gates met.
    fn hold_back(&self, gate: &Gate) -> bool {
        let mut ports = gate.wires().iter().enumerate();
        ports.any(|(port, &wire)| {
            self.1[wire as usize] & (!self.bit(gate, port) | Self::NO_AXIS) != 0
        })
    }
}

/// A few wires that the first of `gates` join.
fn linked_wires(gates: &[Gate], rng: &mut Rng) -> Vec<u32> {
    let width = WIDTHS[rng.usize(..WIDTHS.len())];
    let mut wires = gates
        .first()
        .map_or(Vec::new(), |gate| gate.wires().to_vec());
    for gate in gates.iter().filter(|gate| gate.arity() == 2) {
        let fresh = gate
            .wires()
            .iter()
            .filter(|wire| !wires.contains(wire))
            .exactly_one()
            .ok();
        wires.extend(fresh.filter(|_| wires.len() < width && rng.u8(..5) > 0));
    }
    wires
}

/// Gates of `circuit` that can be brought together, with a variable for each angle that is no
/// multiple of a quarter turn.
fn window(normaliser: &Normaliser, circuit: &Circuit, rng: &mut Rng) -> Circuit {
    let start = rng.usize(..=circuit.gates.len());
    let near = &circuit.gates[start..circuit.gates.len().min(start + REACH)];
    let (wires, length) = (
        linked_wires(near, rng),
        rng.usize(WINDOW_GATES / 3..=WINDOW_GATES),
    );
    let [mut taken, mut later] =
        [(); 2].map(|()| Ports(normaliser, vec![0; circuit.wires as usize]));
    let mut variables =
        (0..MAX_VARIABLES).map(|variable| Angle::from_turns(1 << (variable * DIGIT_BITS)));
    let mut window = Circuit::new(wires.len() as u32);
    for gate in near {
        let is_inside =
            gate.op.kind.is_gate() && gate.wires().iter().all(|wire| wires.contains(wire));
        if later.hold_back(gate) || (!is_inside && taken.hold_back(gate)) {
            later.add(gate);
        } else if is_inside && window.gates.len() < length {
            taken.add(gate);
            let mut gate =
                gate.map_wires(|wire| wires.iter().take_while(|&&own| own != wire).count() as u32);
            if !gate.op.angle.times(4).is_zero() {
                let Some(variable) = variables.next() else {
                    break;
                };
                gate.op.angle = variable;
            }
            window.gates.push(gate);
        }
    }
    window
}

/// Reads the variables back from the angles of part of a window.
fn patterns(circuit: &Circuit) -> Option<Vec<Pattern>> {
    let pattern = |gate: &Gate| {
        let mut angle = AngleExpr::from_turns(gate.op.angle.as_turns()?);
        for (variable, times) in angle.coefficients.iter_mut().enumerate() {
            let (shift, spare) = (variable * DIGIT_BITS, 8 - DIGIT_BITS);
            *times = ((angle.constant >> shift) as i8) << spare >> spare;
            angle.constant = angle.constant.wrapping_sub((*times as u64) << shift);
        }
        // The cast turns a circuit's missing wire into a pattern's.
        Some(Pattern {
            kind: gate.op.kind,
            wires: gate.wires.map(|wire| wire as u8),
            angle,
        })
    };
    circuit.gates.iter().map(pattern).collect()
}
