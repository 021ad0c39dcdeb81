//! A copy of the tile that lemmas rewrite at once, cycles allowed, and that remembers their steps.
//!
//! Steps outside an [attempt](Net::attempt) stay pending. They reach the tile only if an attempt
//! builds on them, so respelling a whole tile costs no diff where nothing is gained.

use std::sync::Arc;

use regraft_circuit::{Angle, Kind, NO_WIRE, Op};
use regraft_diff::graph::Node;
use regraft_diff::spare::StepLimit;
use regraft_diff::{MAX_REWRITE_GATES, MAX_REWRITE_STEPS};
use regraft_rules::{Library, MAX_VARIABLES, MAX_WIRES, Rule, RuleIx};
use regraft_tile::derivation::{Derivation, Handle};
use regraft_tile::reuse::Placer;
use regraft_tile::shape::Tokened;
use rustc_hash::FxHashMap;

use super::atom::{Atom, End, Name, Shape};

const NONE: u32 = u32::MAX;

#[derive(Clone)]
struct Gate {
    op: Op,
    wires: [u32; 2],
    /// By side, the edge in and the edge out.
    edges: [[u32; 2]; 2],
    atom: Atom,
    /// Where it comes from, or [`NONE`] once it is consumed. Each step gives it a new one.
    origin: u32,
    time: u32,
}

#[derive(Clone, Copy)]
enum Origin {
    Standing(Node),
    /// By this step, as this gate of the right side. Placeholders come after those.
    Made(u32, u32),
    /// A placeholder whose step has been placed.
    Settled,
}

struct Step {
    rule: RuleIx,
    /// Where the origins that it consumes start in [`Net::consumed`], the anchor's first.
    consumed: u32,
    /// The first origin that it makes.
    made: u32,
    /// Whether it is placed only with the next.
    is_tied: bool,
}

/// Why an attempt changed nothing.
#[derive(Debug)]
pub enum Refusal {
    /// A lemma did not fit.
    Underived,
    /// The tile did not take the steps.
    Failed,
    /// It would take a rewrite of so many gates, or of steps in that proportion.
    TooLarge(usize),
}

pub struct Net {
    library: Arc<Library>,
    /// The lemmas that have been used, by the address of their name.
    lemmas: FxHashMap<(usize, usize), Option<RuleIx>>,
    /// Those of `rz`, `x`, `h` and `cx`.
    kinds: [Kind; 4],
    gates: Vec<Gate>,
    /// The port that each edge leaves, and the one that it enters.
    edges: Vec<[u32; 2]>,
    /// By wire, its first edge and its last.
    wires: Vec<[u32; 2]>,
    origins: Vec<Origin>,
    steps: Vec<Step>,
    consumed: Vec<u32>,
    undo: Undo,
    /// The gates that steps have consumed so far, as a measure of work.
    pub work: u64,
}

#[derive(Default)]
struct Undo {
    /// How many steps there were when the attempt began, and the limit on those that follow.
    steps: Option<(usize, StepLimit)>,
    /// Whether it has come to that limit.
    is_too_long: bool,
    /// How many origins there were when the attempt began.
    origins: u32,
    /// The gates of that time that it has changed, as they were.
    gates: Vec<(Name, Gate)>,
}

fn port((name, side): End) -> u32 {
    name << 1 | side as u32
}

impl Net {
    /// With no gates yet.
    pub fn new(library: Arc<Library>, wires: u32) -> Option<Self> {
        let kind = |lemma| Some(library.rule(library.need(lemma)?)?.left[0].kind);
        let [rz, x, h, cx] = ["merge_rz", "cancel_x", "cancel_h", "cancel_cx"].map(kind);
        Some(Self {
            kinds: [rz?, x?, h?, cx?],
            library,
            lemmas: FxHashMap::default(),
            gates: Vec::new(),
            edges: vec![[NONE; 2]; wires as usize],
            wires: (0..wires).map(|edge| [edge; 2]).collect(),
            origins: Vec::new(),
            steps: Vec::new(),
            consumed: Vec::new(),
            undo: Undo::default(),
            work: 0,
        })
    }

    /// Appends the tile's next gate in time.
    pub fn push(&mut self, tile: &Tokened, node: Node) {
        let gate = tile.graph.gate(node);
        if gate.op.kind == Kind::PLACEHOLDER {
            return;
        }
        let mut edges = [[NONE; 2]; 2];
        for (edges, &wire) in edges.iter_mut().zip(gate.wires()) {
            let out = self.mint();
            *edges = [
                std::mem::replace(&mut self.wires[wire as usize][1], out),
                out,
            ];
        }
        let name = self.fresh(Shape::Rz, self.gates.len() as u32).first;
        self.make(name, gate.op, gate.wires, edges, Origin::Standing(node));
    }

    /// Names for gates that a step will make. A single gate takes the shape of what it is made.
    pub fn fresh(&mut self, shape: Shape, time: u32) -> Atom {
        let first = self.names();
        let gate = Gate {
            op: Op::plain(Kind::PLACEHOLDER),
            wires: [NO_WIRE; 2],
            edges: [[NONE; 2]; 2],
            atom: Atom { shape, first },
            origin: NONE,
            time,
        };
        self.gates.resize((first + shape.gates()) as usize, gate);
        Atom { shape, first }
    }

    /// How many names have been given out.
    pub fn names(&self) -> Name {
        self.gates.len() as Name
    }

    /// How many steps are not placed.
    pub fn step_count(&self) -> usize {
        self.steps.len()
    }

    pub fn wire_count(&self) -> u32 {
        self.wires.len() as u32
    }

    pub fn is_live(&self, name: Name) -> bool {
        self.gates[name as usize].origin != NONE
    }

    pub fn atom(&self, name: Name) -> Atom {
        self.gates[name as usize].atom
    }

    pub fn angle(&self, name: Name) -> &Angle {
        &self.gates[name as usize].op.angle
    }

    pub fn wire(&self, (name, side): End) -> u32 {
        self.gates[name as usize].wires[side]
    }

    /// Rises along each wire, over the atoms that have several legs.
    pub fn time(&self, name: Name) -> u32 {
        self.gates[name as usize].time
    }

    /// What the gate is by itself, even if it is part of a larger atom.
    pub fn shape(&self, name: Name) -> Shape {
        let gate = &self.gates[name as usize];
        let known = self.kinds.iter().position(|&kind| kind == gate.op.kind);
        let opaque = Shape::Opaque(1 + u8::from(gate.wires[1] != NO_WIRE));
        known.map_or(opaque, |at| [Shape::Rz, Shape::X, Shape::H, Shape::Cx][at])
    }

    /// The first port on a wire.
    pub fn start(&self, wire: u32) -> Option<End> {
        self.follow(self.wires[wire as usize][0], true, |_| {})
    }

    /// The next port along the wire.
    pub fn beside(&self, (name, side): End, forwards: bool) -> Option<End> {
        let edge = self.gates[name as usize].edges[side][usize::from(forwards)];
        self.follow(edge, forwards, |_| {})
    }

    fn follow(&self, mut edge: u32, forwards: bool, mut skip: impl FnMut(Name)) -> Option<End> {
        loop {
            let port = self.edges[edge as usize][usize::from(forwards)];
            let gate = self.gates.get((port >> 1) as usize)?;
            if gate.op.kind != Kind::PLACEHOLDER {
                return Some((port >> 1, (port & 1) as usize));
            }
            skip(port >> 1);
            edge = gate.edges[0][usize::from(forwards)];
        }
    }

    /// Makes one atom of single gates, which get new names. It takes no step.
    pub fn group(&mut self, shape: Shape, names: &[Name], time: u32) -> Atom {
        let atom = self.fresh(shape, time);
        for (&old, new) in names.iter().zip(atom.names()) {
            self.rename(old, new);
        }
        atom
    }

    /// Makes single gates of an atom. They keep their names.
    pub fn ungroup(&mut self, atom: Atom) {
        for first in atom.names() {
            let shape = self.shape(first);
            self.edit(first).atom = Atom { shape, first };
        }
    }

    /// Puts two equal gates in each other's place. It takes no step.
    pub(super) fn swap_names(&mut self, one: Name, other: Name) {
        let spare = self.fresh(Shape::X, 0).first;
        for (old, new) in [(one, spare), (other, one), (spare, other)] {
            self.rename(old, new);
        }
    }

    fn rename(&mut self, old: Name, new: Name) {
        let Gate {
            op,
            wires,
            edges,
            origin,
            ..
        } = self.gates[old as usize].clone();
        self.edit(old).origin = NONE;
        self.link(new, edges);
        let gate = self.edit(new);
        (gate.op, gate.wires, gate.origin) = (op, wires, origin);
    }

    /// Applies a lemma to the gates `left`, and gives what it makes the names `right`. `None`, with
    /// nothing changed, if it does not fit.
    pub fn apply(&mut self, lemma: &'static str, left: &[Name], right: &[Name]) -> Option<()> {
        let library = self.library.clone();
        let known = self.lemmas.entry((lemma.as_ptr().addr(), lemma.len()));
        let index = (*known.or_insert_with(|| library.need(lemma)))?;
        let rule = library.rule(index)?;
        debug_assert_eq!(
            [rule.left.len(), rule.right.len()],
            [left.len(), right.len()],
            "{lemma}"
        );
        if let Some((first, limit)) = &mut self.undo.steps {
            self.undo.is_too_long |= !limit.allows(self.steps.len() + 1 - *first);
        }
        (!self.undo.is_too_long).then_some(())?;
        let mut fit = self.fit(rule, left)?;
        let step = self.steps.len() as u32;
        self.steps.push(Step {
            rule: index,
            consumed: self.consumed.len() as u32,
            made: self.origins.len() as u32,
            is_tied: false,
        });
        self.work += left.len() as u64;
        for &name in left.iter().chain(&fit.placeholders) {
            let origin = std::mem::replace(&mut self.edit(name).origin, NONE);
            self.consumed.push(origin);
        }
        let mut last = [usize::MAX; MAX_WIRES];
        for (at, pattern) in rule.right.iter().enumerate() {
            (pattern.wires().iter()).for_each(|&wire| last[usize::from(wire)] = at);
        }
        for (at, (pattern, &name)) in rule.right.iter().zip(right).enumerate() {
            let (mut wires, mut edges) = ([NO_WIRE; 2], [[NONE; 2]; 2]);
            for (side, &wire) in pattern.wires().iter().enumerate() {
                let (qubit, [start, end]) = &mut fit.stretches[usize::from(wire)];
                let out = match last[usize::from(wire)] == at {
                    true => *end,
                    false => fit.inner_edges.pop().unwrap_or_else(|| self.mint()),
                };
                (wires[side], edges[side]) = (*qubit, [std::mem::replace(start, out), out]);
            }
            let op = Op::new(pattern.kind, pattern.angle.eval(&fit.angles));
            self.make(name, op, wires, edges, Origin::Made(step, at as u32));
        }
        for wire in (0..usize::from(rule.wires)).filter(|&wire| last[wire] == usize::MAX) {
            let (name, (qubit, edges)) = (self.fresh(Shape::Rz, 0).first, fit.stretches[wire]);
            let (op, origin) = (Op::plain(Kind::PLACEHOLDER), Origin::Made(step, NONE));
            self.make(name, op, [qubit, NO_WIRE], [edges, [NONE; 2]], origin);
        }
        Some(())
    }

    /// Takes steps that are placed all or not at all.
    pub fn together(&mut self, derive: impl FnOnce(&mut Self) -> Option<()>) -> Option<()> {
        let first = self.steps.len();
        let derived = derive(self);
        (self.steps[first..].iter_mut().rev().skip(1)).for_each(|step| step.is_tied = true);
        derived
    }

    fn fit(&self, rule: &Rule, names: &[Name]) -> Option<Fit> {
        let mut fit = Fit {
            stretches: [(NO_WIRE, [NONE; 2]); MAX_WIRES],
            angles: [Angle::ZERO; MAX_VARIABLES],
            inner_edges: Vec::new(),
            placeholders: Vec::new(),
        };
        for (pattern, &name) in rule.left.iter().zip(names) {
            let gate = &self.gates[name as usize];
            (gate.origin != NONE && gate.op.kind == pattern.kind).then_some(())?;
            match pattern.angle.as_variable() {
                Some(variable) => fit.angles[variable] = gate.op.angle.clone(),
                None => (pattern.angle.eval(&fit.angles) == gate.op.angle).then_some(())?,
            }
            for (side, &wire) in pattern.wires().iter().enumerate() {
                let stretch = &mut fit.stretches[usize::from(wire)];
                if stretch.0 == NO_WIRE {
                    *stretch = (gate.wires[side], gate.edges[side]);
                    continue;
                }
                let edge = std::mem::replace(&mut stretch.1[1], gate.edges[side][1]);
                let next = self.follow(edge, true, |name| fit.placeholders.push(name));
                (next == Some((name, side))).then(|| fit.inner_edges.push(edge))?;
            }
        }
        Some(fit)
    }

    fn mint(&mut self) -> u32 {
        self.edges.push([NONE; 2]);
        self.edges.len() as u32 - 1
    }

    fn make(&mut self, name: Name, op: Op, wires: [u32; 2], edges: [[u32; 2]; 2], origin: Origin) {
        let number = self.origins.len() as u32;
        self.origins.push(origin);
        let gate = self.edit(name);
        (gate.op, gate.wires, gate.origin) = (op, wires, number);
        if gate.atom.shape.gates() == 1 {
            self.gates[name as usize].atom.shape = self.shape(name);
        }
        self.link(name, edges);
    }

    fn link(&mut self, name: Name, edges: [[u32; 2]; 2]) {
        self.gates[name as usize].edges = edges;
        for (side, [input, output]) in edges.into_iter().enumerate() {
            for (edge, end) in [(input, 1), (output, 0)] {
                if edge != NONE {
                    self.edges[edge as usize][end] = port((name, side));
                }
            }
        }
    }

    fn edit(&mut self, name: Name) -> &mut Gate {
        let gate = &mut self.gates[name as usize];
        if gate.origin < self.undo.origins {
            self.undo.gates.push((name, gate.clone()));
        }
        gate
    }

    /// Places the steps that `derive` takes, with the pending ones that they build on. Or undoes them.
    pub fn attempt(
        &mut self,
        placer: &mut Placer<'_, '_>,
        derive: impl FnOnce(&mut Self) -> Option<()>,
    ) -> Result<(), Refusal> {
        let (steps, consumed, origins) =
            (self.steps.len(), self.consumed.len(), self.origins.len());
        let (gates, edges) = (self.gates.len(), self.edges.len());
        self.undo.origins = origins as u32;
        self.undo.steps = Some((steps, StepLimit::default()));
        let derived = derive(self).ok_or(match self.undo.is_too_long {
            false => Refusal::Underived,
            true => Refusal::TooLarge(2 * MAX_REWRITE_GATES),
        });
        let placed = derived.and_then(|()| self.place(steps, placer));
        let edited = std::mem::take(&mut self.undo).gates;
        if placed.is_ok() {
            // Only the origins of live gates are kept.
            let made = self.origins.split_off(origins);
            let edited = edited.iter().map(|&(name, _)| name as usize);
            let mut names: Vec<usize> = edited.chain(gates..self.gates.len()).collect();
            names.sort_unstable();
            names.dedup();
            for name in names {
                let origin = &mut self.gates[name].origin;
                if let Some(&now) = made.get((*origin as usize).wrapping_sub(origins)) {
                    *origin = self.origins.len() as u32;
                    self.origins.push(now);
                }
            }
        } else {
            for (name, gate) in edited.into_iter().rev() {
                self.link(name, gate.edges);
                self.gates[name as usize] = gate;
            }
            self.gates.truncate(gates);
            self.edges.truncate(edges);
            self.origins.truncate(origins);
        }
        self.steps.truncate(steps);
        self.consumed.truncate(consumed);
        placed
    }

    fn consumed_by(&self, step: u32) -> &[u32] {
        let next = self.steps.get(step as usize + 1);
        let end = next.map_or(self.consumed.len(), |next| next.consumed as usize);
        &self.consumed[self.steps[step as usize].consumed as usize..end]
    }

    /// The steps from `first` on, after the pending ones that they build on. Also returns the gates
    /// of the tile that they consume.
    fn with_premises(&self, first: usize) -> (Vec<u32>, Vec<Node>) {
        let mut steps: Vec<u32> = (first as u32..self.steps.len() as u32).collect();
        let (mut seen, mut nodes, mut at) = (rustc_hash::FxHashSet::default(), Vec::new(), 0);
        while let Some(&step) = steps.get(at) {
            for &origin in self.consumed_by(step) {
                match self.origins[origin as usize] {
                    Origin::Standing(node) => nodes.push(node),
                    Origin::Made(step, _) if (step as usize) < first && seen.insert(step) => {
                        steps.push(step);
                    }
                    _ => {}
                }
            }
            if self.steps[step as usize].is_tied && seen.insert(step + 1) {
                steps.push(step + 1);
            }
            at += 1;
        }
        steps.sort();
        (steps, nodes)
    }

    fn place(&mut self, first: usize, placer: &mut Placer<'_, '_>) -> Result<(), Refusal> {
        let (steps, nodes) = self.with_premises(first);
        let size = nodes
            .len()
            .max(steps.len().div_ceil(MAX_REWRITE_STEPS / MAX_REWRITE_GATES));
        if size > MAX_REWRITE_GATES {
            return Err(Refusal::TooLarge(size));
        }
        let Placer {
            draft,
            cache,
            meter,
        } = placer;
        let mut derivation = Derivation::new(&draft.tile);
        derivation.consume(nodes);
        let (mut firsts, mut made) = (FxHashMap::<u32, u32>::default(), 0);
        for &step in &steps {
            let anchor = match self.origins[self.consumed_by(step)[0] as usize] {
                Origin::Standing(node) => Handle::Standing(node),
                Origin::Made(maker, place) => Handle::Made(firsts[&maker] + place),
                Origin::Settled => return Err(Refusal::Failed),
            };
            let rule = self.steps[step as usize].rule;
            let count = self.library.rule(rule).map_or(0, |rule| rule.right.len());
            drop(derivation.apply_many(rule, anchor, count));
            firsts.insert(step, made);
            made += count as u32;
        }
        let outcome = derivation.fold(&draft.library, cache, meter);
        let mut outcome = outcome.ok_or(Refusal::Failed)?;
        outcome.place_all(draft, meter).ok_or(Refusal::Failed)?;
        for step in steps {
            for origin in &mut self.origins[self.steps[step as usize].made as usize..] {
                let Origin::Made(maker, place) = *origin else {
                    break;
                };
                if maker != step {
                    break;
                }
                let gate = (place != NONE).then(|| Handle::Made(firsts[&step] + place));
                let node = gate.and_then(|gate| outcome.standing(gate));
                *origin = node.map_or(Origin::Settled, Origin::Standing);
            }
        }
        Ok(())
    }
}

/// Where a rule's left side stands.
struct Fit {
    /// For each of its wires, the qubit and the edges around its stretch.
    stretches: [(u32, [u32; 2]); MAX_WIRES],
    angles: [Angle; MAX_VARIABLES],
    inner_edges: Vec<u32>,
    placeholders: Vec<Name>,
}

#[cfg(test)]
mod tests {
    use regraft_qasm::read_qasm;
    use regraft_tile::fixture::Fixture;

    use super::*;

    #[test]
    fn an_attempt_keeps_each_old_gate_once_however_many_steps_it_takes() {
        let (library, nodes) = (Library::builtin(), [Node(0), Node(1)]);
        let text = b"OPENQASM 2.0; qreg q[3]; CX q[0],q[1]; CX q[0],q[2];";
        let input = read_qasm(text, library.gate_set()).unwrap();
        let mut fixture = Fixture::new(&input.circuit, &nodes, None);
        let mut net = Net::new(library, 3).unwrap();
        (nodes.iter()).for_each(|&node| net.push(&fixture.draft.tile, node));
        let (first, mut kept) = (net.start(0), Vec::new());
        let outcome = net.attempt(&mut fixture.placer(), |net| {
            for _ in 0..101 {
                let legs = Vec::from_iter(net.legs_on(0));
                net.exchange(legs[0], legs[1]).unwrap();
                kept.push(net.undo.gates.len());
            }
            None
        });
        assert!(outcome.is_err() && net.start(0) == first);
        assert_eq!(kept[100], kept[0]);
    }
}
