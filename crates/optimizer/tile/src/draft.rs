//! A worker's own copy of a tile, and the wins that it has placed there.

use std::sync::Arc;

use regraft_circuit::{Circuit, Cost, Coupling, Kind};
use regraft_diff::graph::{Node, node_table};
use regraft_diff::{GateId, Rewrite, Snapshot, Timing};
use regraft_rules::Library;
use rustc_hash::FxHashMap;

use crate::backlog::{Backlog, Finder, Public};
use crate::budget::Meter;
use crate::rotations::SpareRotations;
use crate::shape::{Shape, Tokened};
use crate::sites::Sites;
use crate::sums;

/// A tile smaller than this cannot make enough diffs or steps to matter.
pub const SMALL_TILE_GATES: i64 = 1000;

/// What the first pass must know of routing.
#[derive(Clone, Copy, Default)]
pub struct Standing {
    /// Whether a lap follows once swaps are aligned. Later stages would spoil what it is to uncover.
    pub awaits_lap: bool,
    /// Whether they are.
    pub is_aligned: bool,
    /// Whether the swaps have just been taken out, and have left their one-qubit gates in heaps.
    pub is_unrouted: bool,
    /// Whether they had to be aligned. A compiler has then disguised the other gates too.
    pub is_compiled: bool,
}

/// What placing a walk's win costs, here and downstream, in tries: this much, and one for each gate.
const PLACING_TRIES: u64 = 30;
/// The gates whose depth is measured in the time of one try.
const VISITS_A_TRY: u64 = 8;

pub struct Draft {
    pub library: Arc<Library>,
    pub tile: Tokened,
    coupling: Option<Arc<Coupling>>,
    /// Under a coupling, the gates that the library cannot turn round. They keep to its directions.
    irreversible: Vec<Kind>,
    pub cost: Cost,
    /// Whether to look for the many small wins that remove only a rotation and free nothing else.
    pub is_thorough: bool,
    /// Whether the tile's last round of tidying and walks gained too slowly to go on with alone.
    pub has_slowed: bool,
    /// The tries for which the worker could stay on the tile, however short its lease.
    pub stay: u64,
    /// Whether work is due or under way that needs the tile as it is, and may outlast a lease.
    pub is_engaged: bool,
    /// Where the gates stand in their routing.
    pub routing: Standing,
    /// The kind of `rzz`, if this is a copy in which each is two CNOTs and none may be made.
    pub expanded: Option<Kind>,
    /// Whether that copy is to be contracted as it stands, with no routing between.
    pub keeps_gadgets: bool,
    pub backlog: Backlog,
    pub rotations: SpareRotations,
    /// What keeps the tile within its bound on depth, if it has one.
    pub timing: Option<Timing>,
    /// How many windows each gate has been in.
    pub wear: Vec<u32>,
    /// Built at first use, which spares the first pass its upkeep.
    sites: Option<Sites>,
}

impl Draft {
    /// With each gate at the node that `nodes` gives for it.
    pub fn new(
        library: Arc<Library>,
        gates: Snapshot,
        nodes: &[Node],
        coupling: Option<Arc<Coupling>>,
    ) -> Self {
        let Snapshot { circuit, ids } = gates;
        let cost = library.gate_set().unheld_cost_of(&circuit);
        let [tile, public] = [(); 2].map(|()| Tokened::laid_out(&circuit, nodes));
        let irreversible =
            (coupling.as_ref()).map_or_else(Vec::new, |_| library.irreversible_kinds());
        drop(circuit);
        let mut placed = node_table(GateId::default(), ids.len());
        for (node, id) in nodes.iter().zip(ids) {
            placed[node.index()] = id;
        }
        Self {
            cost,
            coupling,
            irreversible,
            is_thorough: false,
            has_slowed: false,
            stay: 0,
            is_engaged: false,
            routing: Standing::default(),
            expanded: None,
            keeps_gadgets: false,
            rotations: SpareRotations::new(),
            timing: None,
            wear: node_table(0, nodes.len()),
            backlog: Backlog::new(library.clone(), Public::new(public, placed)),
            tile,
            library,
            sites: None,
        }
    }

    /// Places `rewrite` on the distinct gates `consumed`, and returns the gates that it makes.
    /// Changes nothing if it does not fit there, breaks the coupling or the bound on depth, closes a cycle, adds
    /// [rotations](crate::rotations) or makes too long a [sum](crate::sums).
    pub fn place(
        &mut self,
        rewrite: &Arc<Rewrite>,
        consumed: &[Node],
        finder: Finder,
        meter: &mut Meter<'_>,
    ) -> Option<Vec<Node>> {
        self.keeps_coupling(rewrite, consumed).then_some(())?;
        let makes = |kind| rewrite.after().gates.iter().any(|it| it.op.kind == kind);
        (!self.expanded.is_some_and(makes)).then_some(())?;
        meter.tries += match finder {
            Finder::Pass => 4 + consumed.len() as u64 / 2,
            Finder::Walk => PLACING_TRIES + consumed.len() as u64,
        };
        sums::are_affordable(rewrite, self.cost.gates).then_some(())?;
        let spare = (self.rotations).inherit(rewrite, consumed, self.library.gate_set())?;
        let replaced = (self.tile).replace_within(rewrite, consumed, self.timing.as_mut());
        meter.tries += self.timing.as_mut().map_or(0, Timing::take_visits) / VISITS_A_TRY;
        let (placeholders, made) = replaced?;
        self.rotations.settle(spare, &made);
        let held_bytes = self.backlog.bytes();
        self.cost -= (self.backlog).record(rewrite, finder, [consumed, &placeholders, &made]);
        self.note(&made);
        meter.count_win(self.backlog.bytes() - held_bytes);
        Some(made)
    }

    pub fn coupling(&self) -> Option<&Coupling> {
        self.coupling.as_deref()
    }

    /// The same, for a copy of the whole tile.
    pub fn shared_coupling(&self) -> Option<Arc<Coupling>> {
        self.coupling.clone()
    }

    /// Whether gates may join only some pairs of qubits.
    pub fn is_coupled(&self) -> bool {
        self.coupling.is_some()
    }

    /// The pairs of the wires of `circuit` that a gate may join, where its gates stand at `nodes`.
    pub fn allowed_pairs(&self, circuit: &Circuit, nodes: &[Node]) -> Option<Coupling> {
        Some(allowed_pairs(self.coupling()?, &self.tile, circuit, nodes))
    }

    /// The same with their directions, for a draft of `circuit` alone.
    pub fn coupling_of(&self, circuit: &Circuit, nodes: &[Node]) -> Option<Coupling> {
        let (coupling, qubits) = (self.coupling()?, qubits_of(&self.tile, circuit, nodes));
        let wires = FxHashMap::from_iter(qubits.into_iter().zip(0..));
        Some(coupling.renumbered(|qubit| wires.get(&qubit).copied()))
    }

    fn note(&mut self, made: &[Node]) {
        self.wear.resize(self.tile.graph.capacity(), 0);
        made.iter().for_each(|node| self.wear[node.index()] = 0);
        if let Some(sites) = &mut self.sites {
            sites.note(&self.tile, made);
        }
    }

    fn keeps_coupling(&self, rewrite: &Rewrite, consumed: &[Node]) -> bool {
        let Some(coupling) = &self.coupling else {
            return true;
        };
        let qubits = qubits_of(&self.tile, rewrite.before(), consumed);
        rewrite
            .after()
            .gates
            .iter()
            .all(|gate| match *gate.wires() {
                [a, b] => {
                    let [a, b] = [a, b].map(|wire| qubits[wire as usize]);
                    coupling.allows(a, b)
                        && !(self.irreversible.contains(&gate.op.kind)
                            && coupling.directions().lacks([a, b]))
                }
                _ => true,
            })
    }

    /// The shape of `pattern`, and gates among which is every anchor that it fits.
    pub fn anchors(&mut self, pattern: &Circuit) -> Option<(Shape, Vec<Node>)> {
        let sites = self.sites.get_or_insert_with(|| Sites::new(&self.tile));
        sites.anchors(&Tokened::new(pattern))
    }
}

/// The pairs of the wires of `circuit` that `coupling` allows, where its gates stand at `nodes`.
pub fn allowed_pairs(
    coupling: &Coupling,
    tile: &Tokened,
    circuit: &Circuit,
    nodes: &[Node],
) -> Coupling {
    let qubits = qubits_of(tile, circuit, nodes);
    let pairs = (0..circuit.wires).flat_map(|a| (0..a).map(move |b| (a, b)));
    (pairs.filter(|&(a, b)| coupling.allows(qubits[a as usize], qubits[b as usize]))).collect()
}

/// The qubit behind each wire of `circuit`, whose gates stand at `nodes`.
fn qubits_of(tile: &Tokened, circuit: &Circuit, nodes: &[Node]) -> Vec<u32> {
    let mut qubits = vec![0; circuit.wires as usize];
    for (gate, &node) in circuit.gates.iter().zip(nodes) {
        for (&wire, &qubit) in gate.wires().iter().zip(tile.graph.wires(node)) {
            qubits[wire as usize] = qubit;
        }
    }
    qubits
}
