//! A circuit of `rz`, `sx`, `x` and `cz`, held as runs: the stretches of a wire between its `sx`.
//!
//! All that stands in a run commutes, so a run has one angle. Each `x` is pushed to its wire's end.

use regraft_circuit::Kind;
use regraft_rules::{AngleExpr, MAX_WIRES, Pattern};

pub const QUARTER: u64 = 1 << 62;
pub const HALF: u64 = 2 * QUARTER;

/// The most runs over which every placing of the Pauli gates is tried.
const MAX_SEARCHED_RUNS: usize = 12;

#[derive(Clone, Copy)]
pub enum Op {
    Rz(u8, AngleExpr),
    Sx(u8),
    X(u8),
    Cz(u8, u8),
}

impl Op {
    pub fn turn(wire: u8, turns: u64) -> Op {
        Op::Rz(wire, AngleExpr::from_turns(turns))
    }

    /// The gate, given the kinds of `rz`, `sx`, `x` and `cz`.
    pub fn pattern(self, [rz, sx, x, cz]: [Kind; 4]) -> Pattern {
        let (kind, wires, angle) = match self {
            Op::Rz(wire, angle) => (rz, [wire, Pattern::NO_WIRE], angle),
            Op::Sx(wire) => (sx, [wire, Pattern::NO_WIRE], AngleExpr::ZERO),
            Op::X(wire) => (x, [wire, Pattern::NO_WIRE], AngleExpr::ZERO),
            Op::Cz(one, other) => (cz, [one.min(other), one.max(other)], AngleExpr::ZERO),
        };
        Pattern { kind, wires, angle }
    }
}

#[derive(Clone, Default)]
pub struct Run {
    pub wire: u8,
    pub angle: AngleExpr,
    /// The runs before and after it on its wire.
    pub beside: [Option<usize>; 2],
    /// The runs at the other ends of its `cz` gates.
    pub partners: Vec<usize>,
}

/// The two-qubit gates and the `sx`, in time order.
#[derive(Clone, Copy, PartialEq)]
enum Event {
    /// The `sx` that opens this run.
    Opens(usize),
    Joins(usize, usize),
}

#[derive(Clone)]
pub struct Runs {
    /// Run `w` is the first of wire `w`. One that was undone stays, with nothing in it.
    pub runs: Vec<Run>,
    events: Vec<Event>,
    pub last: [usize; MAX_WIRES],
    /// Whether an `x` ends each wire.
    pub flipped: [bool; MAX_WIRES],
}

fn negated(angle: AngleExpr) -> AngleExpr {
    AngleExpr {
        constant: angle.constant.wrapping_neg(),
        coefficients: angle.coefficients.map(|times| -times),
    }
}

impl FromIterator<Op> for Runs {
    fn from_iter<I: IntoIterator<Item = Op>>(ops: I) -> Self {
        let mut circuit = Runs {
            runs: (0..MAX_WIRES as u8)
                .map(|wire| Run {
                    wire,
                    ..Run::default()
                })
                .collect(),
            events: Vec::new(),
            last: std::array::from_fn(|wire| wire),
            flipped: [false; MAX_WIRES],
        };
        for op in ops {
            match op {
                Op::Rz(wire, angle) => circuit.push_rz(wire.into(), angle),
                Op::Sx(wire) => circuit.push_sx(wire.into()),
                Op::X(wire) => circuit.flipped[usize::from(wire)] ^= true,
                Op::Cz(one, other) => circuit.push_cz([one.into(), other.into()]),
            }
        }
        circuit
    }
}

impl Runs {
    fn turn(&mut self, run: usize, turns: u64) {
        let constant = &mut self.runs[run].angle.constant;
        *constant = constant.wrapping_add(turns);
    }

    fn push_rz(&mut self, wire: usize, angle: AngleExpr) {
        let angle = if self.flipped[wire] {
            negated(angle)
        } else {
            angle
        };
        self.turn(self.last[wire], angle.constant);
        let sums = self.runs[self.last[wire]].angle.coefficients.iter_mut();
        sums.zip(angle.coefficients)
            .for_each(|(sum, times)| *sum += times);
    }

    fn push_cz(&mut self, wires: [usize; 2]) {
        let [one, other] = wires.map(|wire| self.last[wire]);
        for (wire, own, partner) in [(wires[0], one, other), (wires[1], other, one)] {
            self.runs[own].partners.push(partner);
            self.turn(partner, HALF * u64::from(self.flipped[wire]));
        }
        self.events.push(Event::Joins(one, other));
    }

    /// Two `sx` with only quarter turns between them need one `sx` at most.
    fn push_sx(&mut self, wire: usize) {
        let last = self.last[wire];
        let Run {
            angle,
            beside: [before, _],
            partners,
            ..
        } = &self.runs[last];
        let turns = angle
            .as_constant()
            .filter(|turns| turns % QUARTER == 0 && partners.is_empty());
        let (Some(before), Some(turns)) = (*before, turns) else {
            self.last[wire] = self.runs.len();
            self.runs[last].beside[1] = Some(self.runs.len());
            self.events.push(Event::Opens(self.runs.len()));
            self.runs.push(Run {
                wire: wire as u8,
                beside: [Some(last), None],
                ..Run::default()
            });
            return;
        };
        self.flipped[wire] ^= matches!(turns / QUARTER, 0 | 3);
        if turns % HALF == 0 {
            self.turn(before, turns);
            self.events.retain(|&event| event != Event::Opens(last));
            (self.last[wire], self.runs[before].beside[1]) = (before, None);
            self.runs[last] = Run::default();
        } else {
            self.turn(before, QUARTER);
        }
    }

    /// The runs that an `sx` opens, in time order.
    pub fn opened(&self) -> Vec<usize> {
        let opens = |event: &Event| {
            if let Event::Opens(run) = *event {
                Some(run)
            } else {
                None
            }
        };
        self.events.iter().filter_map(opens).collect()
    }

    /// Puts an `x` at both ends of an opened run, which changes nothing, and absorbs them.
    pub fn conjugate(&mut self, run: usize) {
        self.runs[run].angle = negated(self.runs[run].angle);
        let Run {
            wire,
            beside,
            partners,
            ..
        } = self.runs[run].clone();
        self.flipped[usize::from(wire)] ^= beside[1].is_none();
        let neighbours = beside
            .into_iter()
            .flatten()
            .flat_map(|neighbour| [neighbour, run]);
        neighbours
            .chain(partners)
            .for_each(|touched| self.turn(touched, HALF));
    }

    /// What the constant turns and the `x` weigh. A turn at a wire's end often merges away.
    fn clutter(&self) -> usize {
        let constant = |run: &&Run| run.angle.as_constant().is_some_and(|turns| turns != 0);
        let turns = self
            .runs
            .iter()
            .filter(constant)
            .map(|run| 3 + run.beside.iter().flatten().count() / 2);
        turns.sum::<usize>() + 9 * self.flipped.iter().filter(|&&flipped| flipped).count()
    }

    /// The same circuit with its Pauli gates where they weigh least.
    pub fn decluttered(mut self) -> Runs {
        let (runs, mut best) = (self.opened(), self.clone());
        for step in 1usize..1 << runs.len().min(MAX_SEARCHED_RUNS) {
            self.conjugate(runs[runs.len() - 1 - step.trailing_zeros() as usize]);
            if self.clutter() < best.clutter() {
                best = self.clone();
            }
        }
        best
    }

    /// The gates, in time order.
    pub fn ops(&self) -> Vec<Op> {
        let wire = |run: usize| self.runs[run].wire;
        let angle = |run: usize| {
            Some(Op::Rz(wire(run), self.runs[run].angle))
                .filter(|_| self.runs[run].angle != AngleExpr::ZERO)
        };
        let events = self.events.iter().flat_map(|&event| match event {
            Event::Opens(run) => [Some(Op::Sx(wire(run))), angle(run)],
            Event::Joins(one, other) => [Some(Op::Cz(wire(one), wire(other))), None],
        });
        let flips = (0..)
            .zip(self.flipped)
            .map(|(wire, flipped)| flipped.then_some(Op::X(wire)));
        (0..MAX_WIRES)
            .map(angle)
            .chain(events)
            .chain(flips)
            .flatten()
            .collect()
    }
}
