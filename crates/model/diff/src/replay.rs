//! Applies steps to a circuit with exact angles, and records which of them depend on each other.

use regraft_circuit::limits::LONG_ANGLE_BYTES;
use regraft_circuit::{Angle, Circuit, Kind, Op};
use regraft_rules::{AngleExpr, Library, MAX_GATES, MAX_VARIABLES, MAX_WIRES, Pattern, Rule};

use crate::canonical::NONE;
use crate::rewrite::{RewriteError, Step};

/// The most memory that the angles made in one replay may take. It is well below what the checker allows.
const MAX_ANGLE_BYTES: usize = 64 << 20;

/// Why steps could not be folded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReplayError {
    /// A step's rule is not listed, or does not match at its anchor.
    #[error("a step is not an instance of a listed rule")]
    Mismatch,
    /// The steps end in a graph that is not a circuit.
    #[error("the steps leave a cycle")]
    Cycle,
    /// The process cannot [spare](crate::spare) what the replay would take.
    #[error("there is no memory to replay the steps")]
    NoMemory,
    /// The net effect is too large for one rewrite.
    #[error(transparent)]
    Rewrite(#[from] RewriteError),
}

/// A gate or placeholder that existed at some time. Consumed nodes keep their edges.
#[derive(Clone, Copy)]
pub(crate) struct Node {
    pub kind: Kind,
    live: bool,
    angle: AngleIx,
    pub inputs: [u32; 2],
    pub outputs: [u32; 2],
    /// The step that made or consumed the node, or `NONE` for an untouched gate of the circuit.
    pub step: u32,
}

impl Node {
    pub fn arity(&self) -> usize {
        1 + usize::from(self.inputs[1] != NONE)
    }
}

/// A place in the list of angles. Most steps only move angles about, and so copy none.
#[derive(Clone, Copy, PartialEq, Eq)]
struct AngleIx(u32);

impl AngleIx {
    const ZERO: AngleIx = AngleIx(0);
}

/// The node and port at one end of an edge.
#[derive(Clone, Copy)]
struct End(u32);

impl End {
    const OPEN: End = End(NONE);

    fn new(node: u32, port: usize) -> End {
        End(node << 1 | port as u32)
    }

    /// An open end has a node past the last.
    fn parts(self) -> (u32, usize) {
        (self.0 >> 1, (self.0 & 1) as usize)
    }
}

#[derive(Clone, Copy)]
struct Edge {
    from: End,
    to: End,
}

/// Stands for "no gate" among the gates of a rule.
const NO_GATE: u8 = u8::MAX;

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
    /// The steps that would have made an angle past its limits, or a large sum. Their groups are of no use.
    pub oversized: Vec<u32>,
    angles: Vec<Angle>,
    /// What counts towards [`MAX_ANGLE_BYTES`].
    angle_bytes: usize,
    /// For each gate of the left side being matched, its node; then the placeholders between them.
    pub matched: Vec<u32>,
    pending: Vec<u8>,
    /// For each wire of the rule being applied, its first and last edge.
    boundary: [(u32, u32); MAX_WIRES],
}

impl<'a> Replay<'a> {
    /// With room for about this many `steps`.
    pub fn new(library: &'a Library, circuit: &Circuit, steps: usize) -> Self {
        let gates = circuit.gates.len();
        let mut replay = Self {
            library,
            nodes: Vec::with_capacity(gates + 3 * steps),
            edges: Vec::with_capacity(2 * gates + circuit.wires as usize + 2 * steps),
            applied: Vec::with_capacity(steps),
            oversized: Vec::new(),
            angles: vec![Angle::ZERO],
            angle_bytes: 0,
            matched: Vec::with_capacity(MAX_GATES),
            pending: Vec::with_capacity(MAX_GATES),
            boundary: Default::default(),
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
            let angle = replay.list(gate.op.angle.clone());
            replay.make((gate.op.kind, angle), inputs, outputs, NONE);
        }
        replay
    }

    /// The node and port that `edge` leads to now.
    pub fn head(&self, edge: u32) -> (u32, usize) {
        self.edges[edge as usize].to.parts()
    }

    /// The first edge on each wire of `circuit`, whose gates are at `nodes`.
    pub fn first_edges(&self, circuit: &Circuit, nodes: &[u32]) -> Vec<u32> {
        let mut edges = vec![NONE; circuit.wires as usize];
        for (gate, &node) in circuit.gates.iter().zip(nodes).rev() {
            for (&wire, edge) in gate.wires().iter().zip(self.nodes[node as usize].inputs) {
                edges[wire as usize] = edge;
            }
        }
        edges
    }

    pub fn edge_count(&self) -> usize {
        self.edges.len()
    }

    pub fn op(&self, node: &Node) -> Op {
        Op {
            kind: node.kind,
            angle: self.angle(node.angle).clone(),
        }
    }

    fn angle(&self, angle: AngleIx) -> &Angle {
        &self.angles[angle.0 as usize]
    }

    fn list(&mut self, angle: Angle) -> AngleIx {
        if angle.is_zero() {
            return AngleIx::ZERO;
        }
        self.angles.push(angle);
        AngleIx(self.angles.len() as u32 - 1)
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
            let angles = self.bind(rule).ok_or(match self.oversized.is_empty() {
                true => ReplayError::Mismatch,
                // A stand-in does not cancel against the terms that it stands for.
                false => RewriteError::Angles.into(),
            })?;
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
            if self.angle_bytes > MAX_ANGLE_BYTES {
                return Err(RewriteError::Angles.into());
            }
        }
        Ok(())
    }

    /// Walks the left side out from its first gate, filling `matched` and `boundary`.
    pub fn find(&mut self, rule: &Rule, anchor: u32) -> Option<()> {
        let mut neighbours = [[[NO_GATE; 2]; 2]; MAX_GATES];
        let mut last = [(NO_GATE, 0); MAX_WIRES];
        for (at, pattern) in (0..).zip(&rule.left) {
            for (port, &wire) in pattern.wires().iter().enumerate() {
                let (earlier, its_port) =
                    std::mem::replace(&mut last[usize::from(wire)], (at, port));
                if earlier != NO_GATE {
                    neighbours[usize::from(at)][port][0] = earlier;
                    neighbours[usize::from(earlier)][its_port][1] = at;
                }
            }
        }
        self.matched.clear();
        self.matched.resize(rule.left.len(), NONE);
        self.pending.clear();
        self.claim(&rule.left, 0, anchor)?;
        while let Some(at) = self.pending.pop().map(usize::from) {
            let node = self.nodes[self.matched[at] as usize];
            for (port, &wire) in rule.left[at].wires().iter().enumerate() {
                let (input, output) = (node.inputs[port], node.outputs[port]);
                match neighbours[at][port][0] {
                    NO_GATE => self.boundary[usize::from(wire)].0 = input,
                    other => self.cross(&rule.left, other.into(), wire, input, false)?,
                }
                match neighbours[at][port][1] {
                    NO_GATE => self.boundary[usize::from(wire)].1 = output,
                    other => self.cross(&rule.left, other.into(), wire, output, true)?,
                }
            }
        }
        Some(())
    }

    /// Follows an inner edge past its placeholders, to what must be gate `at` of the left side.
    #[inline]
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
            let (index, port) = if forward { ends.to } else { ends.from }.parts();
            let node = self.nodes.get(index as usize)?;
            if node.kind != Kind::PLACEHOLDER {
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

    #[inline]
    fn claim(&mut self, left: &[Pattern], at: usize, index: u32) -> Option<()> {
        if self.matched[at] == index {
            return Some(());
        }
        let node = self.nodes.get(index as usize)?;
        let free = self.matched[at] == NONE && !self.matched.contains(&index);
        (free && node.live && node.kind == left[at].kind).then(|| {
            self.matched[at] = index;
            self.pending.push(at as u8);
        })
    }

    /// The value of each variable, if the matched angles fit the left side.
    fn bind(&mut self, rule: &Rule) -> Option<Values> {
        let mut values = [AngleIx::ZERO; MAX_VARIABLES];
        for (pattern, &index) in rule.left.iter().zip(&self.matched) {
            if let Some(variable) = pattern.angle.as_variable() {
                values[variable] = self.nodes[index as usize].angle;
            }
        }
        for (at, pattern) in rule.left.iter().enumerate() {
            let found = self.nodes[self.matched[at] as usize].angle;
            if let Some(turns) = pattern.angle.as_constant() {
                (self.angle(found).as_turns() == Some(turns)).then_some(())?;
                continue;
            }
            let wanted = self.eval(&pattern.angle, &values);
            (wanted == found || self.angle(wanted) == self.angle(found)).then_some(())?;
        }
        Some(values)
    }

    #[inline]
    fn eval(&mut self, expr: &AngleExpr, values: &Values) -> AngleIx {
        if *expr == AngleExpr::ZERO {
            AngleIx::ZERO
        } else if let Some(variable) = expr.as_variable() {
            values[variable]
        } else {
            self.list(expr.eval(values.iter().map(|&value| self.angle(value))))
        }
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

    fn splice(&mut self, rule: &Rule, values: &Values, step: u32) {
        let mut last = [usize::MAX; MAX_WIRES];
        for (at, pattern) in rule.right.iter().enumerate() {
            for &wire in pattern.wires() {
                last[usize::from(wire)] = at;
            }
        }
        for (at, pattern) in rule.right.iter().enumerate() {
            let (mut inputs, mut outputs) = ([NONE; 2], [NONE; 2]);
            for (port, &wire) in pattern.wires().iter().enumerate() {
                let wire = usize::from(wire);
                let (first, end) = self.boundary[wire];
                inputs[port] = first;
                outputs[port] = if last[wire] == at { end } else { self.mint() };
                self.boundary[wire].0 = outputs[port];
            }
            let listed = self.angles.len();
            let angle = self.eval(&pattern.angle, values);
            if let Some(sum) = self.angles.get(listed)
                && (!sum.is_within_limits()
                    || sum.is_a_large_sum_of(values.iter().map(|&it| self.angle(it))))
            {
                // A stand-in lets the other groups finish, and keeps later sums from growing.
                self.angles[listed] = Angle::from_turns(sum.shadow());
                self.oversized.push(step);
            }
            // A long angle counts even if it is only moved, since the checker counts it for each gate.
            let bytes = self.angle(angle).heap_bytes();
            if self.angles.len() > listed || bytes > LONG_ANGLE_BYTES {
                self.angle_bytes += bytes;
            }
            self.make((pattern.kind, angle), inputs, outputs, step);
        }
        for wire in (0..usize::from(rule.wires)).filter(|&wire| last[wire] == usize::MAX) {
            let (first, end) = self.boundary[wire];
            let idle = (Kind::PLACEHOLDER, AngleIx::ZERO);
            self.make(idle, [first, NONE], [end, NONE], step);
        }
    }

    fn mint(&mut self) -> u32 {
        self.edges.push(Edge {
            from: End::OPEN,
            to: End::OPEN,
        });
        self.edges.len() as u32 - 1
    }

    #[inline]
    fn make(&mut self, op: (Kind, AngleIx), inputs: [u32; 2], outputs: [u32; 2], step: u32) {
        let index = self.nodes.len() as u32;
        let node = Node {
            kind: op.0,
            live: true,
            angle: op.1,
            inputs,
            outputs,
            step,
        };
        for port in 0..node.arity() {
            self.edges[inputs[port] as usize].to = End::new(index, port);
            self.edges[outputs[port] as usize].from = End::new(index, port);
        }
        self.nodes.push(node);
    }
}

/// The angle of each of a rule's variables.
type Values = [AngleIx; MAX_VARIABLES];
