//! A worker's own copy of a tile, and the diffs that it has placed there.

use std::sync::Arc;

use regraft_circuit::{Circuit, Cost, Coupling, Gate};
use regraft_diff::graph::Node;
use regraft_diff::{GateId, MAX_PLACEHOLDERS, Placed, Rewrite, Snapshot};
use regraft_rules::Library;
use rustc_hash::FxHashMap;

use crate::budget::Meter;
use crate::shape::{Shape, Tokened};
use crate::sites::Sites;

/// What placing a rewrite costs, here and downstream, in tries: this much, and one for each gate.
const PLACING_TRIES: u64 = 30;

pub(crate) struct Draft {
    pub library: Arc<Library>,
    pub tile: Tokened,
    coupling: Option<Arc<Coupling>>,
    pub cost: Cost,
    /// Whether to make the many small diffs that remove only a rotation and free nothing else.
    pub is_thorough: bool,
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
            is_thorough: false,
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
        self.cost -= rewrite.gain(self.library.gate_set());
        self.diffs.push(placed);
        meter.diffs += 1;
        Some(made)
    }

    /// Puts `gates` in the place of `nodes`, which are in time order and hold one unbroken stretch
    /// of each qubit that they touch. This makes no diff: the gates have been made already. Returns
    /// the new nodes, or `None` with nothing changed if the exchange does not fit or closes a cycle.
    pub fn exchange(&mut self, nodes: &[Node], gates: &Snapshot) -> Option<Vec<Node>> {
        let graph = &mut self.tile.graph;
        let mut wires: FxHashMap<u32, u32> = FxHashMap::default();
        let mut before = graph.circuit_of(nodes);
        for gate in &mut before.gates {
            *gate = gate.map_wires(|qubit| {
                let count = wires.len() as u32;
                *wires.entry(qubit).or_insert(count)
            });
        }
        before.wires = wires.len() as u32;
        let is_on_stretches =
            |gate: &Gate| gate.wires().iter().all(|qubit| wires.contains_key(qubit));
        let is_unbroken = graph.inner_placeholders(&before, nodes)?.is_empty();
        (is_unbroken && gates.circuit.gates.iter().all(is_on_stretches)).then_some(())?;
        let after = gates
            .circuit
            .gates
            .iter()
            .map(|gate| gate.map_wires(|qubit| wires[&qubit]));
        let after = Circuit {
            wires: before.wires,
            gates: after.collect(),
        };
        let made = graph.replace(&before, nodes, &after).ok()?;
        self.note(&made, gates.ids.iter().copied());
        self.cost +=
            self.library.gate_set().cost_of(&after) - self.library.gate_set().cost_of(&before);
        Some(made)
    }

    /// The gates at `nodes`, with their IDs.
    pub fn snapshot(&self, nodes: &[Node]) -> Snapshot {
        Snapshot {
            circuit: self.tile.graph.circuit_of(nodes),
            ids: nodes.iter().map(|&node| self.id(node)).collect(),
        }
    }

    /// Whether gates may join only some pairs of qubits.
    pub fn is_coupled(&self) -> bool {
        self.coupling.is_some()
    }

    pub fn id(&self, node: Node) -> GateId {
        self.ids[node.index()]
    }

    /// The pairs of the wires of `circuit` that a gate may join, where its gates stand at `nodes`.
    pub fn allowed_pairs(&self, circuit: &Circuit, nodes: &[Node]) -> Option<Coupling> {
        let coupling = self.coupling.as_ref()?;
        let qubits = self.qubits_of(circuit, nodes);
        let pairs = (0..circuit.wires).flat_map(|a| (0..a).map(move |b| (a, b)));
        Some(
            pairs
                .filter(|&(a, b)| coupling.allows(qubits[a as usize], qubits[b as usize]))
                .collect(),
        )
    }

    fn note(&mut self, made: &[Node], ids: impl Iterator<Item = GateId>) {
        self.ids
            .resize(self.tile.graph.capacity(), GateId::default());
        for (node, id) in made.iter().zip(ids) {
            self.ids[node.index()] = id;
        }
        self.wear.resize(self.ids.len(), 0);
        made.iter().for_each(|node| self.wear[node.index()] = 0);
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
