//! Applies steps to a circuit with exact angles, and records which of them depend on each other.

use regraft_circuit::{Angle, Circuit, Kind, Op};
use regraft_rules::{Library, MAX_VARIABLES, Pattern, Rule};

use crate::canonical::NONE;
use crate::rewrite::{RewriteError, Step};

/// Why steps could not be folded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReplayError {
    /// A step's rule is not listed, or does not match at its anchor.
    #[error("a step is not an instance of a listed rule")]
    Mismatch,
    /// The steps end in a graph that is not a circuit.
    #[error("the steps leave a cycle")]
    Cycle,
    /// The net effect is too large for one rewrite.
    #[error(transparent)]
    Rewrite(#[from] RewriteError),
}

/// A gate or placeholder that existed at some time. Consumed nodes keep their edges.
pub(crate) struct Node {
    pub op: Op,
    pub arity: usize,
    pub inputs: [u32; 2],
    pub outputs: [u32; 2],
    pub live: bool,
    /// The step that made or consumed the node, or `NONE` for an untouched gate of the circuit.
    pub step: u32,
}

/// The node and port at one end of an edge.
pub(crate) type End = (u32, usize);

#[derive(Clone, Copy)]
struct Edge {
    from: End,
    to: End,
}

/// A step that was applied, with its anchor as a node.
pub(crate) struct Applied {
    pub step: Step,
    /// The nodes of the rule's right side.
    pub made: std::ops::Range<u32>,
    /// An earlier step of the same independent group, or the step itself.
    group: u32,
}

/// A graph under rewriting. The circuit's gates are its first nodes.
pub(crate) struct Replay<'a> {
    library: &'a Library,
    pub nodes: Vec<Node>,
    edges: Vec<Edge>,
    pub applied: Vec<Applied>,
    /// For each gate of the left side being matched, its node; then the placeholders between them.
    matched: Vec<u32>,
    pending: Vec<usize>,
    /// For each wire of the rule being applied, its first and last edge.
    boundary: Vec<(u32, u32)>,
}

impl<'a> Replay<'a> {
    pub fn new(library: &'a Library, circuit: &Circuit) -> Self {
        let mut replay = Self {
            library,
            nodes: Vec::new(),
            edges: Vec::new(),
            applied: Vec::new(),
            matched: Vec::new(),
            pending: Vec::new(),
            boundary: Vec::new(),
        };
        let mut open = vec![NONE; circuit.wires as usize];
        for gate in &circuit.gates {
            let (mut inputs, mut outputs) = ([NONE; 2], [NONE; 2]);
            for (port, &wire) in gate.wires().iter().enumerate() {
                let edge = &mut open[wire as usize];
                inputs[port] = if *edge == NONE { replay.mint() } else { *edge };
                *edge = replay.mint();
                outputs[port] = *edge;
            }
            replay.make(gate.op.clone(), inputs, outputs, NONE);
        }
        replay
    }

    /// The node that `edge` leads to now.
    pub fn head(&self, edge: u32) -> End {
        self.edges[edge as usize].to
    }

    /// The first step of the group that `step` belongs to.
    pub fn group(&mut self, mut step: u32) -> u32 {
        loop {
            let above = self.applied[step as usize].group;
            if above == step {
                return step;
            }
            self.applied[step as usize].group = self.applied[above as usize].group;
            step = above;
        }
    }

    /// Applies `steps`. `numbers` gives the node of each gate number, and grows with the steps.
    pub fn run(&mut self, steps: &[Step], numbers: &mut Vec<u32>) -> Result<(), ReplayError> {
        for step in steps {
            let rule = self.library.rules().get(step.rule.0 as usize);
            let (rule, &anchor) = rule
                .zip(numbers.get(step.anchor as usize))
                .ok_or(ReplayError::Mismatch)?;
            self.find(rule, anchor).ok_or(ReplayError::Mismatch)?;
            let angles = self.bind(rule).ok_or(ReplayError::Mismatch)?;
            let first = self.nodes.len() as u32;
            let made = first..first + rule.right.len() as u32;
            numbers.extend(made.clone());
            let group = self.applied.len() as u32;
            self.applied.push(Applied {
                step: Step {
                    rule: step.rule,
                    anchor,
                },
                made,
                group,
            });
            self.consume(group);
            self.splice(rule, &angles, group);
        }
        Ok(())
    }

    /// Walks the left side out from its first gate, filling `matched` and `boundary`.
    fn find(&mut self, rule: &Rule, anchor: u32) -> Option<()> {
        self.matched.clear();
        self.matched.resize(rule.left.len(), NONE);
        self.boundary.clear();
        self.boundary.resize(usize::from(rule.wires), (NONE, NONE));
        self.pending.clear();
        self.claim(&rule.left, 0, anchor)?;
        while let Some(at) = self.pending.pop() {
            let node = &self.nodes[self.matched[at] as usize];
            let (inputs, outputs) = (node.inputs, node.outputs);
            for port in 0..node.arity {
                let wire = rule.left[at].wires[port];
                let on_wire = |other: &usize| rule.left[*other].wires.contains(&wire);
                match (0..at).rev().find(on_wire) {
                    Some(other) => self.cross(&rule.left, other, wire, inputs[port], false)?,
                    None => self.boundary[usize::from(wire)].0 = inputs[port],
                }
                match (at + 1..rule.left.len()).find(on_wire) {
                    Some(other) => self.cross(&rule.left, other, wire, outputs[port], true)?,
                    None => self.boundary[usize::from(wire)].1 = outputs[port],
                }
            }
        }
        Some(())
    }

    /// Follows an inner edge past its placeholders, to what must be gate `at` of the left side.
    fn cross(
        &mut self,
        left: &[Pattern],
        at: usize,
        wire: u8,
        mut edge: u32,
        forward: bool,
    ) -> Option<()> {
        loop {
            let ends = self.edges[edge as usize];
            let (index, port) = if forward { ends.to } else { ends.from };
            let node = self.nodes.get(index as usize)?;
            if node.op.kind != Kind::PLACEHOLDER {
                return (left[at].wires[port] == wire).then(|| self.claim(left, at, index))?;
            }
            edge = if forward {
                node.outputs[0]
            } else {
                node.inputs[0]
            };
            if forward {
                self.matched.push(index);
            }
        }
    }

    fn claim(&mut self, left: &[Pattern], at: usize, index: u32) -> Option<()> {
        if self.matched[at] == index {
            return Some(());
        }
        let node = self.nodes.get(index as usize)?;
        let free = self.matched[at] == NONE && !self.matched.contains(&index);
        (free && node.live && node.op.kind == left[at].kind).then(|| {
            self.matched[at] = index;
            self.pending.push(at);
        })
    }

    /// The value of each variable, if the matched angles fit the left side.
    fn bind(&self, rule: &Rule) -> Option<[Angle; MAX_VARIABLES]> {
        let found = self
            .matched
            .iter()
            .map(|&index| &self.nodes[index as usize].op.angle);
        let pairs = rule.left.iter().map(|pattern| &pattern.angle).zip(found);
        let mut values = [Angle::ZERO; MAX_VARIABLES];
        for (wanted, angle) in pairs.clone() {
            if let Some(variable) = wanted.as_variable() {
                values[variable] = angle.clone();
            }
        }
        let fits = pairs
            .into_iter()
            .all(|(wanted, angle)| wanted.eval(&values) == *angle);
        fits.then_some(values)
    }

    fn consume(&mut self, step: u32) {
        for at in 0..self.matched.len() {
            let node = &mut self.nodes[self.matched[at] as usize];
            node.live = false;
            let maker = std::mem::replace(&mut node.step, step);
            if maker != NONE {
                let (a, b) = (self.group(maker), self.group(step));
                self.applied[a.max(b) as usize].group = a.min(b);
            }
        }
    }

    fn splice(&mut self, rule: &Rule, angles: &[Angle], step: u32) {
        for (at, pattern) in rule.right.iter().enumerate() {
            let (mut inputs, mut outputs) = ([NONE; 2], [NONE; 2]);
            for (port, &wire) in pattern.wires.iter().enumerate().filter(|w| *w.1 != u8::MAX) {
                let (first, last) = self.boundary[usize::from(wire)];
                let goes_on = rule.right[at + 1..]
                    .iter()
                    .any(|later| later.wires.contains(&wire));
                inputs[port] = first;
                outputs[port] = if goes_on { self.mint() } else { last };
                self.boundary[usize::from(wire)].0 = if goes_on { outputs[port] } else { NONE };
            }
            let op = Op {
                kind: pattern.kind,
                angle: pattern.angle.eval(angles),
            };
            self.make(op, inputs, outputs, step);
        }
        for wire in 0..self.boundary.len() {
            let (first, last) = self.boundary[wire];
            if first != NONE {
                let op = Op {
                    kind: Kind::PLACEHOLDER,
                    angle: Angle::ZERO,
                };
                self.make(op, [first, NONE], [last, NONE], step);
            }
        }
    }

    fn mint(&mut self) -> u32 {
        self.edges.push(Edge {
            from: (NONE, 0),
            to: (NONE, 0),
        });
        self.edges.len() as u32 - 1
    }

    fn make(&mut self, op: Op, inputs: [u32; 2], outputs: [u32; 2], step: u32) {
        let index = self.nodes.len() as u32;
        let arity = 1 + usize::from(inputs[1] != NONE);
        for port in 0..arity {
            self.edges[inputs[port] as usize].to = (index, port);
            self.edges[outputs[port] as usize].from = (index, port);
        }
        self.nodes.push(Node {
            op,
            arity,
            inputs,
            outputs,
            live: true,
            step,
        });
    }
}
