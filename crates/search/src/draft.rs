//! A worker's own copy of a tile, and the diffs that it has placed there.

use std::sync::Arc;

use regraft_circuit::{Circuit, Cost, Coupling};
use regraft_diff::graph::Node;
use regraft_diff::{GateId, MAX_PLACEHOLDERS, Placed, Rewrite, Snapshot};
use regraft_rules::Library;

use crate::budget::Meter;
use crate::shape::{Shape, Tokened};
use crate::sites::Sites;

/// What placing a rewrite costs, here and downstream, in tries: this much, and one for each gate.
const PLACING_TRIES: u64 = 30;

pub(crate) struct Draft {
    pub library: Arc<Library>,
    pub tile: Tokened,
    pub coupling: Option<Arc<Coupling>>,
    pub cost: Cost,
    /// The diffs not yet harvested, parents first.
    pub diffs: Vec<Placed>,
    /// How many windows each gate has been in.
    pub wear: Vec<u32>,
    ids: Vec<GateId>,
    /// Built at first use, which spares the first pass its upkeep.
    sites: Option<Sites>,
}

impl Draft {
    pub fn new(library: Arc<Library>, gates: Snapshot, coupling: Option<Arc<Coupling>>) -> Self {
        Self {
            cost: library.gate_set().cost_of(&gates.circuit),
            library,
            tile: Tokened::new(&gates.circuit),
            coupling,
            diffs: Vec::new(),
            wear: vec![0; gates.ids.len()],
            ids: gates.ids,
            sites: None,
        }
    }

    /// Places `rewrite` on the distinct gates `consumed`, and returns the gates that it makes.
    /// Changes nothing if it does not fit there, breaks the coupling, closes a cycle, or there is
    /// no credit left.
    pub fn place(
        &mut self,
        rewrite: &Arc<Rewrite>,
        consumed: &[Node],
        meter: &mut Meter<'_>,
    ) -> Option<Vec<Node>> {
        let (graph, before) = (&self.tile.graph, rewrite.before());
        let placeholders = graph.inner_placeholders(before, consumed)?;
        let mut pairs = before.gates.iter().zip(consumed);
        let fits = meter.has_credit()
            && pairs.all(|(gate, &node)| gate.op == *graph.op(node))
            && placeholders.len() <= MAX_PLACEHOLDERS
            && self.keeps_coupling(rewrite, consumed);
        if !fits {
            return None;
        }
        meter.tries += PLACING_TRIES + consumed.len() as u64;
        let made = self
            .tile
            .graph
            .replace(before, consumed, rewrite.made())
            .ok()?;
        let ids = |nodes: &[Node]| nodes.iter().map(|node| self.ids[node.index()]).collect();
        let placed = Placed::new(rewrite.clone(), ids(consumed), ids(&placeholders));
        self.note(&made, placed.made());
        self.cost = self.cost - rewrite.gain(self.library.gate_set());
        self.diffs.push(placed);
        meter.diffs += 1;
        Some(made)
    }

    fn note(&mut self, made: &[Node], ids: impl Iterator<Item = GateId>) {
        self.ids
            .resize(self.tile.graph.capacity(), GateId::default());
        for (node, id) in made.iter().zip(ids) {
            self.ids[node.index()] = id;
        }
        self.wear.resize(self.ids.len(), 0);
        made.iter()
            .for_each(|node| self.wear[node.index()] = knob!("FRESH", 0) as u32);
        self.tile.note(made);
        if let Some(sites) = &mut self.sites {
            sites.note(&self.tile, made);
        }
    }

    fn keeps_coupling(&self, rewrite: &Rewrite, consumed: &[Node]) -> bool {
        let Some(coupling) = &self.coupling else {
            return true;
        };
        let qubits = self.qubits_of(rewrite.before(), consumed);
        rewrite
            .after()
            .gates
            .iter()
            .all(|gate| match *gate.wires() {
                [a, b] => coupling.allows(qubits[a as usize], qubits[b as usize]),
                _ => true,
            })
    }

    /// The qubit behind each wire of `circuit`, whose gates stand at `nodes`.
    fn qubits_of(&self, circuit: &Circuit, nodes: &[Node]) -> Vec<u32> {
        let mut qubits = vec![0; circuit.wires as usize];
        for (gate, &node) in circuit.gates.iter().zip(nodes) {
            for (&wire, &qubit) in gate.wires().iter().zip(self.tile.graph.wires(node)) {
                qubits[wire as usize] = qubit;
            }
        }
        qubits
    }

    /// The shape of `pattern`, and gates among which is every anchor that it fits.
    pub fn anchors(&mut self, pattern: &Circuit) -> Option<(Shape, Vec<Node>)> {
        let sites = self.sites.get_or_insert_with(|| Sites::new(&self.tile));
        sites.anchors(&Tokened::new(pattern))
    }
}
