//! A slow, plain model of rewriting: a list of ports for each wire, and matching by trying every gate.

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use regraft_circuit::{Angle, Circuit, Gate, Kind, Op};
use regraft_diff::Step;
use regraft_rules::{MAX_VARIABLES, Rule, RuleIx};

use crate::setting::CHECKER;

/// A gate's number, and one of its ports.
type Port = (usize, usize);

#[derive(Clone)]
pub struct Model {
    /// Every gate ever made, by number.
    gates: Vec<Gate>,
    lines: Vec<Vec<Port>>,
}

/// A rule instance and the gates that it matches.
pub struct Match {
    pub step: Step,
    pub sides: [Circuit; 2],
    pub consumed: Vec<usize>,
}

impl Model {
    pub fn new(circuit: &Circuit) -> Self {
        let mut lines = vec![Vec::new(); circuit.wires as usize];
        for (number, gate) in circuit.gates.iter().enumerate() {
            for (port, &wire) in gate.wires().iter().enumerate() {
                lines[wire as usize].push((number, port));
            }
        }
        Self {
            gates: circuit.gates.clone(),
            lines,
        }
    }

    pub fn live(&self) -> Vec<usize> {
        self.lines
            .iter()
            .flatten()
            .filter(|port| port.1 == 0)
            .map(|port| port.0)
            .collect()
    }

    fn locate(&self, (gate, port): Port) -> (usize, usize) {
        let wire = self.gates[gate].wires[port] as usize;
        (
            wire,
            self.lines[wire]
                .iter()
                .position(|&other| other == (gate, port))
                .unwrap(),
        )
    }

    /// The placeholders between two ports, if nothing else lies between them.
    fn between(&self, from: Port, to: Port) -> Option<Vec<usize>> {
        let ((wire, start), (other, end)) = (self.locate(from), self.locate(to));
        let gap = self.lines[wire]
            .get(start + 1..end)
            .filter(|_| wire == other)?;
        gap.iter()
            .map(|&(gate, _)| (self.gates[gate].op.kind == Kind::PLACEHOLDER).then_some(gate))
            .collect()
    }

    /// The placeholders on the inner edges, if `consumed` is wired like the first gates of `before`.
    pub fn wired_like(&self, before: &Circuit, consumed: &[usize]) -> Option<Vec<usize>> {
        let (mut last, mut placeholders) = (vec![None; before.wires as usize], Vec::new());
        for (position, (gate, &number)) in before.gates.iter().zip(consumed).enumerate() {
            if self.gates[number].op.kind != gate.op.kind || consumed[..position].contains(&number)
            {
                return None;
            }
            for (port, &wire) in gate.wires().iter().enumerate() {
                if let Some(from) = last[wire as usize].replace((number, port)) {
                    placeholders.extend(self.between(from, (number, port))?);
                }
            }
        }
        Some(placeholders)
    }

    fn extend(
        &self,
        rule: &Rule,
        order: &[usize],
        consumed: &mut Vec<usize>,
    ) -> Option<[Circuit; 2]> {
        let mut variables = [Angle::ZERO; MAX_VARIABLES];
        for (pattern, &gate) in rule.left.iter().zip(&*consumed) {
            if let Some(variable) = pattern.angle.as_variable() {
                variables[variable] = self.gates[gate].op.angle.clone();
            }
        }
        let sides = rule.instance(&variables);
        self.wired_like(&sides[0], consumed)?;
        if consumed.len() == rule.left.len() {
            let equal = sides[0]
                .gates
                .iter()
                .zip(&*consumed)
                .all(|(gate, &number)| gate.op == self.gates[number].op);
            return equal.then_some(sides);
        }
        order.iter().find_map(|&gate| {
            consumed.push(gate);
            self.extend(rule, order, consumed)
                .or_else(|| consumed.pop().and(None))
        })
    }

    /// Some match of a rule drawn at random, convex or not.
    pub fn draw(&self, rng: &mut StdRng) -> Option<Match> {
        let rules = CHECKER.library().rules();
        let rule = rng.random_range(0..rules.len());
        let (mut order, mut consumed) = (self.live(), Vec::new());
        order.shuffle(rng);
        let sides = self.extend(&rules[rule], &order, &mut consumed)?;
        Some(Match {
            step: Step {
                rule: RuleIx(rule as u32),
                anchor: consumed[0] as u32,
            },
            sides,
            consumed,
        })
    }

    /// Replaces a match of `before`, and the placeholders inside it, by `made`.
    pub fn replace(&mut self, before: &Circuit, consumed: &[usize], made: &Circuit) {
        let placeholders = self.wired_like(before, consumed).unwrap();
        let mut firsts = vec![(0, 0); before.wires as usize];
        for (gate, &number) in before.gates.iter().zip(consumed).rev() {
            for (port, &wire) in gate.wires().iter().enumerate() {
                firsts[wire as usize] = (number, port);
            }
        }
        for gate in &made.gates {
            for (port, &wire) in gate.wires().iter().enumerate() {
                let (line, position) = self.locate(firsts[wire as usize]);
                self.lines[line].insert(position, (self.gates.len(), port));
            }
            self.gates
                .push(gate.map_wires(|wire| self.locate(firsts[wire as usize]).0 as u32));
        }
        for line in &mut self.lines {
            line.retain(|(gate, _)| !consumed.contains(gate) && !placeholders.contains(gate));
        }
    }

    /// The live gates in some time order, without placeholders, unless they form a cycle.
    pub fn circuit(&self) -> Option<Circuit> {
        let (mut rest, mut gates) = (self.clone(), Vec::new());
        while !rest.live().is_empty() {
            let is_first = |&gate: &usize| {
                (0..self.gates[gate].arity()).all(|port| rest.locate((gate, port)).1 == 0)
            };
            let next = rest.live().into_iter().find(is_first)?;
            rest.lines
                .iter_mut()
                .for_each(|line| line.retain(|port| port.0 != next));
            gates.push(self.gates[next].clone());
        }
        gates.retain(|gate| gate.op != Op::plain(Kind::PLACEHOLDER));
        Some(Circuit {
            wires: self.lines.len() as u32,
            gates,
        })
    }
}
