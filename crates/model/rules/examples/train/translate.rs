//! Carries rules for `h`, `x`, `rz` and `cx` over to `rz`, `sx`, `x` and `cz`.
//!
//! A six-gate rule has up to sixteen gates there, far beyond enumeration. Gate-for-gate translation
//! is of no use either: its left sides demand quarter and half turns that a walk has long removed.
//! So each rule is cut down to its core, and then dressed in the ways that a walk may meet it.

use anyhow::Context;
use itertools::Itertools;
use rayon::prelude::*;
use regraft_circuit::GateSet;
use regraft_rules::{Library, MAX_WIRES, Normaliser, Pattern, Rule};

use crate::SIDE_GATES;
use crate::frame::only_moves_paulis;
use crate::runs::{HALF, Op, QUARTER, Runs};

/// The most half turns that a left side keeps inside it.
const MAX_INNER_HALVES: usize = 2;

/// Two equal circuits.
#[derive(Clone)]
struct Equation([Runs; 2]);

/// One end of a wire: 0 for its start and 1 for its finish.
type End = (u8, usize);

fn lower(gates: &GateSet, gate: &Pattern) -> Vec<Op> {
    let h = |wire| {
        [
            Op::turn(wire, QUARTER),
            Op::Sx(wire),
            Op::turn(wire, QUARTER),
        ]
    };
    let [first, second] = gate.wires;
    match gates.name(gate.kind) {
        "h" => h(first).into(),
        "x" => vec![Op::X(first)],
        "rz" => vec![Op::Rz(first, gate.angle)],
        _ => [&h(second)[..], &[Op::Cz(first, second)], &h(second)].concat(),
    }
}

impl Equation {
    /// Adds `ops` to both sides, at the start or at the finish.
    fn with(&self, side: usize, ops: &[Op]) -> Equation {
        Equation(self.0.each_ref().map(|circuit| {
            let mut parts = [ops.to_vec(), circuit.ops()];
            parts.rotate_left(side);
            parts.concat().into_iter().collect()
        }))
    }

    /// Leaves the left side with no constant turn or `x` at the ends of its wires.
    fn trimmed(mut self) -> Equation {
        for (wire, number) in (0..MAX_WIRES).zip(0..) {
            if self.0[0].flipped[wire] {
                self = self.with(1, &[Op::X(number)]);
            }
            for side in 0..2 {
                let run = [wire, self.0[0].last[wire]][side];
                let turns = self.0[0].runs[run].angle.constant;
                self = self.with(side, &[Op::turn(number, turns.wrapping_neg())]);
            }
        }
        self
    }

    /// Adds or cancels an `sx` at one end of both sides.
    fn with_sx(&self, (wire, side): End) -> Equation {
        self.with(side, &[Op::Sx(wire)]).trimmed()
    }

    fn sx_count(&self, side: usize) -> usize {
        self.0[side].opened().len()
    }

    /// The equation with no `sx` at the ends of its left side.
    fn core(self, ends: &[End]) -> Equation {
        ends.iter().fold(self.trimmed(), |equation, &end| {
            let other = equation.with_sx(end);
            if other.sx_count(0) < equation.sx_count(0) {
                other
            } else {
                equation
            }
        })
    }

    /// The equation with each choice of its right side's outer `sx` moved to the left.
    fn contexts(&self, ends: &[End]) -> Vec<Equation> {
        let outer = ends
            .iter()
            .filter(|&&end| self.with_sx(end).sx_count(1) < self.sx_count(1));
        let moved = |ends: Vec<&End>| {
            ends.into_iter()
                .fold(self.clone(), |it, &end| it.with_sx(end))
        };
        outer.powerset().map(moved).collect()
    }

    /// The equation with each choice of a few half turns inside its left side, and no others.
    fn frames(&self) -> Vec<Equation> {
        let left = &self.0[0];
        let is_inner = |run: usize| {
            left.runs[run].beside[0].is_some() && left.runs[run].angle.as_constant().is_some()
        };
        let closes = |run: usize| {
            Some((
                left.runs[run].beside[0].filter(|&before| is_inner(before))?,
                run,
            ))
        };
        let inner = left.opened().into_iter().filter_map(closes).collect_vec();
        let choices = inner
            .iter()
            .powerset()
            .take_while(|halves| halves.len() <= MAX_INNER_HALVES);
        let frame = |halves: Vec<&(usize, usize)>| {
            let mut equation = self.clone();
            for pair @ &(run, next) in &inner {
                if (equation.0[0].runs[run].angle.constant >= HALF) != halves.contains(&pair) {
                    equation.0[0].conjugate(next);
                }
            }
            equation.trimmed()
        };
        choices.map(frame).collect()
    }
}

/// Rules over `target`'s gates that do the work of the built-in ones for `h`, `x`, `rz` and `cx`.
pub fn rules(target: &Library) -> anyhow::Result<Vec<Rule>> {
    let kind = |name| {
        target
            .gate_set()
            .kind(name)
            .with_context(|| format!("translation needs `{name}`"))
    };
    let kinds = [kind("rz")?, kind("sx")?, kind("x")?, kind("cz")?];
    let (source, normaliser) = (Library::builtin(), Normaliser::new(target));
    let finish = |Equation([left, right]): Equation| {
        let sides = [left, right.decluttered()].map(|side| {
            side.ops()
                .into_iter()
                .map(|op| op.pattern(kinds))
                .collect_vec()
        });
        let fits = sides.iter().all(|side| side.len() <= SIDE_GATES);
        let rule = fits.then(|| normaliser.rule(&sides[0], &sides[1]).ok())??;
        (!only_moves_paulis(target.gate_set(), &normaliser, &rule)).then_some(rule)
    };
    let translate = |rule: &Rule| {
        let lowered = |side: &Vec<Pattern>| {
            side.iter()
                .flat_map(|gate| lower(source.gate_set(), gate))
                .collect()
        };
        let ends = (0..rule.wires).cartesian_product(0..2).collect_vec();
        let core = Equation([&rule.left, &rule.right].map(lowered)).core(&ends);
        core.contexts(&ends)
            .iter()
            .flat_map(Equation::frames)
            .filter_map(finish)
            .collect_vec()
    };
    Ok(source.rules().par_iter().flat_map_iter(translate).collect())
}
