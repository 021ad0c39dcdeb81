//! Places the diffs of a history, one after another, on the partners of the gates that they consumed.

use std::ops::Range;
use std::sync::Arc;

use regraft_check::History;
use regraft_circuit::{Circuit, DenseWires, Gate, Kind, NO_WIRE, NonClifford};
use regraft_diff::graph::{Graph, Node, Port};
use regraft_diff::{
    GateId, MAX_PLACEHOLDERS, Placed, ReplayError, Rewrite, RewriteId, Selection, Timing, adapt,
    root_id,
};
use regraft_rules::Library;
use rustc_hash::FxHashMap;

use crate::labels::NONE;
use crate::{Carried, CarryError, Input};

/// About how many diffs each selection adds. A client that runs out of time keeps the selections that it has checked.
const SELECTION_DIFFS: usize = 1 << 14;
/// How often over the diffs may be placed in vain, in runs that end with a cycle.
const RETRIES: usize = 4;
/// In an input that has changed, a cycle that so many diffs do not open again is taken to be new.
const LONGEST_RUN: usize = 8;

/// The new input, with the diffs that have been placed so far.
struct Placer<'a> {
    history: &'a History,
    input: Input<'a>,
    library: &'a Library,
    irreversible: Vec<Kind>,
    graph: Graph,
    /// A diff that it refuses is treated like one that closes a cycle.
    timing: Option<Timing>,
    /// The ID of each node's gate.
    ids: Vec<GateId>,
    /// By the history's numbers. A gate that is live there has a live partner of its own, or none.
    partners: Vec<Option<Node>>,
    diffs: Vec<Placed>,
    /// Where selections end: rising numbers of diffs after which there was no cycle, and no rotation
    /// more than in the input. The store takes no other selection.
    ends: Vec<usize>,
    /// How many of the diffs have been counted, and the rotations that those save.
    saved: (usize, NonClifford),
    /// One proof for each rewrite, so that the one that is checked is the one that is saved.
    rewrites: FxHashMap<RewriteId, Arc<Rewrite>>,
    /// Whether the library has all the rules of each of the history's rewrites.
    has_rules: Vec<bool>,
    paired: f64,
    is_complete: bool,
    /// Whether a step of the present run has failed. Later diffs then seldom open its cycle again.
    has_lost_steps: bool,
    /// Whether a splice that closes a cycle is refused at once.
    commits_each: bool,
    /// Whether some steps could not be replayed, so that it is unknown what holds.
    lacks_memory: bool,
}

/// `partners` pairs the gates of the history's input with those of `input`. No rewrite is checked.
pub(crate) fn place_all(
    history: &History,
    partners: &[u32],
    input: Input,
    is_wanted: impl Fn() -> bool,
) -> Result<Carried, CarryError> {
    let mut placer = Placer::new(history, partners, input);
    let count = history.diffs.len();
    let (mut next, mut run, mut retries) = (0, 1, RETRIES * count);
    // A proof's graph may hold a cycle on the way, so a diff that closes one is tried with those after it.
    while next < count && is_wanted() {
        let end = count.min(next + run);
        placer.has_lost_steps = false;
        if placer.place_run(next..end) {
            (next, run) = (end, 1);
        } else if end < count
            && run <= retries
            && !placer.has_lost_steps
            && (placer.is_complete || run < LONGEST_RUN)
        {
            (retries, run) = (retries - run, 2 * run);
        } else {
            placer.place_in_parts(next);
            (next, run) = (next + 1, 1);
        }
        if placer.lacks_memory {
            return Err(CarryError::NoMemory);
        }
    }
    placer.is_complete &= next == count;
    Ok(placer.finish())
}

impl<'a> Placer<'a> {
    fn new(history: &'a History, partners: &[u32], input: Input<'a>) -> Self {
        let library = input.checker.library();
        let fenced = (!input.held.is_empty()).then(|| input.held.fenced(input.circuit.clone()));
        let root = fenced.as_ref().unwrap_or(input.circuit);
        let diff = root_id(root, library.id());
        let is_free = |gate: &Gate| gate.op.kind.is_gate();
        let node = |&at: &u32| {
            root.gates
                .get(at as usize)
                .is_some_and(is_free)
                .then_some(Node(at))
        };
        let partners = Vec::from_iter(partners.iter().map(node));
        let paired = partners.iter().flatten().count();
        let free = root.gates.iter().filter(|it| is_free(it)).count();
        let has_rules =
            |it: &Arc<Rewrite>| it.steps().iter().all(|it| library.rule(it.rule).is_some());
        let graph = Graph::new(root);
        let timing = |bound| Timing::new(bound, library, &graph, (&[], &DenseWires::of(root)));
        Self {
            timing: input.depth.map(timing),
            history,
            input,
            library,
            irreversible: (input.coupling).map_or_else(Vec::new, |_| library.irreversible_kinds()),
            graph,
            ids: Vec::from_iter((0..root.gates.len() as u32).map(|index| GateId { diff, index })),
            paired: paired as f64 / free.max(1) as f64,
            is_complete: paired == free,
            partners,
            has_lost_steps: false,
            commits_each: false,
            lacks_memory: false,
            diffs: Vec::new(),
            ends: vec![0],
            saved: Default::default(),
            rewrites: FxHashMap::default(),
            has_rules: history.rewrites.iter().map(has_rules).collect(),
        }
    }

    /// Places these diffs of the history, unless together they close a cycle.
    fn place_run(&mut self, diffs: Range<usize>) -> bool {
        let (numbered, placed, was_complete) =
            (self.partners.len(), self.diffs.len(), self.is_complete);
        diffs.for_each(|diff| self.place(diff));
        let is_acyclic = self.graph.commit_within(self.timing.as_mut());
        if !is_acyclic {
            self.partners.truncate(numbered);
            self.diffs.truncate(placed);
            self.is_complete = was_complete;
        }
        if self.diffs.len() >= self.ends.last().unwrap_or(&0) + SELECTION_DIFFS
            && !self.adds_rotations()
        {
            self.ends.push(self.diffs.len());
        }
        is_acyclic
    }

    /// Whether the diffs so far do so together. None of them may be taken back afterwards.
    fn adds_rotations(&mut self) -> bool {
        let (gates, (counted, saved)) = (self.library.gate_set(), &mut self.saved);
        for Placed { rewrite, .. } in &self.diffs[std::mem::replace(counted, self.diffs.len())..] {
            *saved = *saved + rewrite.rotations_saved(gates);
        }
        saved.is_overdrawn()
    }

    /// Places each independent part of a diff that closes no cycle by itself.
    fn place_in_parts(&mut self, diff: usize) {
        (self.commits_each, self.is_complete) = (true, false);
        self.place(diff);
        self.commits_each = false;
    }

    /// Leaves the gates that a diff of the history makes without partners.
    fn skip(&mut self, diff: usize) {
        let rewrite = &self.history.rewrites[self.history.diffs[diff].0 as usize];
        self.partners
            .extend(rewrite.after().gates.iter().map(|_| None));
        self.is_complete = false;
    }

    fn place(&mut self, diff: usize) {
        let (number, consumed) = &self.history.diffs[diff];
        let rewrite = &self.history.rewrites[*number as usize];
        let nodes = Vec::from_iter(consumed.iter().map(|&gate| self.partners[gate as usize]));
        let same = (nodes.iter().zip(&rewrite.before().gates))
            .map(|(node, gate)| node.filter(|&node| *self.graph.op(node) == gate.op));
        if self.has_rules[*number as usize] {
            let same: Option<Vec<Node>> = same.collect();
            if let Some(made) = same.and_then(|nodes| self.splice(rewrite.clone(), &nodes)) {
                return self.partners.extend(made.into_iter().map(Some));
            } else if let Some(made) = self.place_steps(rewrite, &nodes) {
                return self.partners.extend(made);
            }
        }
        self.skip(diff);
    }

    /// Places what the steps of `rewrite` make of `nodes`, which stand for the gates of its `before`.
    /// Returns the partners of the gates of its `after`.
    fn place_steps(
        &mut self,
        rewrite: &Rewrite,
        nodes: &[Option<Node>],
    ) -> Option<Vec<Option<Node>>> {
        let present = Vec::from_iter(nodes.iter().flatten().copied());
        present.first()?;
        let mut counter = 0..;
        let places = Vec::from_iter(nodes.iter().map(|node| node.and_then(|_| counter.next())));
        let adapted = adapt(self.library, rewrite, &self.circuit_of(&present), &places);
        self.lacks_memory |= matches!(adapted, Err(ReplayError::NoMemory));
        let adapted = adapted.ok()?;
        self.is_complete &= adapted.is_whole;
        self.has_lost_steps |= !adapted.is_whole;
        let (gates, mut partners) = (
            self.library.gate_set(),
            vec![None; rewrite.after().gates.len()],
        );
        let mut is_left = vec![true; present.len()];
        for win in adapted.wins {
            let [before, after] = [win.rewrite.before(), win.rewrite.after()];
            let is_uphill = win.rewrite.gain(gates).two_qubit < 0
                || win.rewrite.rotations_saved(gates).is_overdrawn();
            if is_uphill && !adapted.is_whole {
                continue;
            }
            let consumed = Vec::from_iter(win.consumed.iter().map(|&at| present[at as usize]));
            let made = match before == after {
                true => Some(consumed),
                false => self.splice(Arc::new(win.rewrite), &consumed),
            };
            self.is_complete &= made.is_some();
            (win.consumed.iter()).for_each(|&at| is_left[at as usize] = made.is_none());
            for (node, place) in made.into_iter().flatten().zip(win.made) {
                if place != NONE {
                    partners[place as usize] = Some(node);
                }
            }
        }
        for (at, place) in adapted.likes {
            let partner = &mut partners[place as usize];
            if partner.is_none() && std::mem::take(&mut is_left[at as usize]) {
                *partner = Some(present[at as usize]);
            }
        }
        Some(partners)
    }

    /// The gates of `nodes`, with a wire for each unbroken stretch of them that runs in their order.
    fn circuit_of(&self, nodes: &[Node]) -> Circuit {
        let (mut circuit, mut open) = (Circuit::new(0), FxHashMap::default());
        for &node in nodes {
            let mut wires = [NO_WIRE; 2];
            for (side, wire) in wires
                .iter_mut()
                .enumerate()
                .take(self.graph.wires(node).len())
            {
                let port = Port::new(node, side);
                *wire = open.remove(&port).unwrap_or(circuit.wires);
                circuit.wires = circuit.wires.max(*wire + 1);
                open.extend(self.graph.next_gate(port).map(|next| (next, *wire)));
            }
            let op = self.graph.op(node).clone();
            circuit.gates.push(Gate { op, wires });
        }
        circuit
    }

    /// Whether the input allows the gates that `rewrite` would make in the place of `nodes`.
    fn allows(&self, rewrite: &Rewrite, nodes: &[Node]) -> bool {
        let mut qubits = vec![NO_WIRE; rewrite.before().wires as usize];
        for (gate, &node) in rewrite.before().gates.iter().zip(nodes) {
            for (&wire, &qubit) in gate.wires().iter().zip(self.graph.wires(node)) {
                qubits[wire as usize] = qubit;
            }
        }
        let mut pairs = rewrite.after().gates.iter().filter(|it| it.arity() == 2);
        self.library.may_hold_all(rewrite.after())
            && pairs.all(|gate| {
                let [a, b] = gate.wires.map(|wire| qubits[wire as usize]);
                a != b
                    && self.input.coupling.is_none_or(|it| {
                        let is_fixed = self.irreversible.contains(&gate.op.kind);
                        it.allows(a, b) && !(is_fixed && it.directions().lacks([a, b]))
                    })
            })
    }

    /// Puts `rewrite` in the place of `nodes`, which have its operations, if they are wired as it needs
    /// and its gates are allowed. Returns the nodes of its `after`.
    fn splice(&mut self, rewrite: Arc<Rewrite>, nodes: &[Node]) -> Option<Vec<Node>> {
        let placeholders = self.graph.inner_placeholders(rewrite.before(), nodes)?;
        if placeholders.len() > MAX_PLACEHOLDERS || !self.allows(&rewrite, nodes) {
            return None;
        }
        let rewrite = &*self.rewrites.entry(rewrite.id()).or_insert(rewrite);
        let ids = |nodes: &[Node]| nodes.iter().map(|node| self.ids[node.index()]).collect();
        let placed = Placed::new(rewrite.clone(), ids(nodes), ids(&placeholders));
        let mut made = (self.graph.splice(rewrite.before(), nodes, rewrite.made())).to_vec();
        if self.commits_each {
            self.graph
                .commit_within(self.timing.as_mut())
                .then_some(())?;
        }
        self.ids.resize(self.graph.capacity(), GateId::default());
        for (node, id) in made.iter().zip(placed.made()) {
            self.ids[node.index()] = id;
        }
        made.truncate(rewrite.after().gates.len());
        self.diffs.push(placed);
        Some(made)
    }

    fn finish(mut self) -> Carried {
        let gates = self.library.gate_set();
        let start = gates.cost_of(self.input.circuit);
        let (mut selections, mut cost) = (Vec::<Selection>::new(), start);
        self.ends.push(self.diffs.len());
        self.ends.dedup();
        for diffs in self.ends.windows(2).map(|it| &self.diffs[it[0]..it[1]]) {
            cost -= diffs.iter().map(|it| it.rewrite.gain(gates)).sum();
            let parent = selections.last().map(|it| (it.id(), it.number));
            let added = diffs.iter().map(|it| it.id).collect();
            selections.push(Selection::adding(parent, added, cost));
        }
        let mut nodes = self.graph.order();
        nodes.retain(|&node| !self.graph.is_placeholder(node));
        let History { rewrites, diffs } = self.history;
        Carried {
            diffs: self.diffs,
            selections,
            result: self.graph.circuit_of(&nodes),
            gain: start - cost,
            earlier_gain: diffs
                .iter()
                .map(|it| rewrites[it.0 as usize].gain(gates))
                .sum(),
            paired: self.paired,
            is_complete: self.is_complete,
        }
    }
}
