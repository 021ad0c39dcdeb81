//! The graph of the chosen diffs.

use std::borrow::Cow;
use std::sync::Arc;

use prefetch_index::prefetch_index;
use regraft_circuit::{Circuit, DenseWires, Gate, Kind, NO_WIRE, Op};
use regraft_diff::graph::{Graph, Node, Port, node_table};
use regraft_diff::{GateId, Snapshot};

use crate::allowance::ByKind;
use crate::exchange::Exchange;
use crate::pool::{DiffIx, Entry, GateIx, Holder, Pool};
use crate::sweep::Item;

/// Why an exchange cannot be made.
#[derive(Debug)]
pub(crate) enum Refusal {
    /// It would close a cycle through these gates, which each join two wires. The cycle stays as long
    /// as they do, whatever is put between them.
    Cycle(Vec<GateIx>),
    /// Its diffs conflict with each other, or do not fit the gates that they name.
    Misfit,
    /// It would leave more non-Clifford rotations than the root has, of these kinds.
    Rotations(ByKind<bool>),
    /// It may leave the graph deeper than its bound allows.
    Depth,
}

/// The net effect of the open exchange on the graph.
#[derive(Debug, Default)]
pub(crate) struct Turnover {
    pub gone: Vec<Node>,
    pub fresh: Vec<Node>,
}

/// The best graph. An exchange is opened, and then either committed or aborted.
#[derive(Debug)]
pub(crate) struct Best {
    pub graph: Graph,
    /// The gate at each node.
    gates: Vec<GateIx>,
    /// Each holder that the open exchange changed, as it was.
    trail: Vec<(GateIx, Holder)>,
    pub turnover: Turnover,
    nodes: Vec<Node>,
}

impl Best {
    /// The graph of `circuit`, whose gates have these `names` and go to these `nodes`.
    pub fn new(
        pool: &mut Pool,
        circuit: &Circuit,
        names: impl Iterator<Item = GateIx>,
        nodes: &[Node],
    ) -> Best {
        let mut gates = node_table(GateIx::default(), nodes.len());
        for (&node, gate) in nodes.iter().zip(names) {
            gates[node.index()] = gate;
            pool.set_holder(gate, Holder::Live(node));
        }
        Best {
            graph: Graph::laid_out(circuit, nodes.iter().copied()),
            gates,
            trail: Vec::new(),
            turnover: Turnover::default(),
            nodes: Vec::new(),
        }
    }

    pub fn gate(&self, node: Node) -> GateIx {
        self.gates[node.index()]
    }

    /// Starts to load what a diff that consumes the gate will read and write.
    pub fn prefetch(&self, node: Node) {
        self.graph.prefetch(node);
        prefetch_index(&self.gates, node.index());
    }

    /// Gives up the graph for its circuit and the gates' names, in the time order of `nodes`.
    pub fn dismantle(&mut self, nodes: &[Node]) -> (Circuit, Vec<GateIx>) {
        let gates = std::mem::take(&mut self.gates);
        let names = nodes.iter().map(move |node| gates[node.index()]).collect();
        let graph = std::mem::replace(&mut self.graph, Graph::new(&Circuit::default()));
        (graph.circuit_of(nodes), names)
    }

    /// The given nodes, which must be in time order, with their IDs.
    pub fn snapshot(&self, pool: &Pool, nodes: &[Node], dense: &DenseWires) -> Snapshot {
        let ids = nodes.iter().map(|&node| pool.gate_id(self.gate(node)));
        Snapshot {
            circuit: dense.widen(self.graph.circuit_of(nodes)),
            ids: ids.collect(),
        }
    }

    /// A tile's gates with their IDs. The fences of its outline have no ID, and their clock is a
    /// wire after the circuit's own, if the limit on wires leaves room for it.
    pub fn tile(&self, pool: &Pool, items: &[Item], dense: &DenseWires) -> Snapshot {
        let wires = dense.declared();
        let clock = if wires < Circuit::MAX_WIRES {
            wires
        } else {
            NO_WIRE
        };
        for node in items.iter().filter_map(|item| item.node()) {
            prefetch_index(&self.gates, node.index());
        }
        // Two short loops each have more cache misses under way than one long one would.
        let gates = items.iter().map(|&item| match item {
            Item::Gate(node) => self.graph.gate(node).map_wires(|wire| dense.original(wire)),
            Item::Exit(wire) | Item::Entry(wire) => {
                Gate::two(Op::plain(Kind::FENCE), dense.original(wire), clock)
            }
        });
        let id = |node| pool.gate_id(self.gate(node));
        let ids = (items.iter()).map(|item| item.node().map_or_else(GateId::default, id));
        let (gates, ids) = (gates.collect(), ids.collect());
        let has_clock = clock != NO_WIRE && items.iter().any(|item| item.node().is_none());
        Snapshot {
            circuit: Circuit {
                wires: wires + u32::from(has_clock),
                gates,
            },
            ids,
        }
    }

    /// Makes the exchange in the graph. A refusal leaves nothing open and nothing changed.
    pub fn open(&mut self, pool: &mut Pool, exchange: &Exchange) -> Result<(), Refusal> {
        let spliced = (exchange
            .removed
            .iter()
            .try_for_each(|&diff| self.undo(pool, diff)))
        .and_then(|()| {
            exchange
                .added
                .iter()
                .try_for_each(|&diff| self.apply(pool, diff))
        });
        let refusal = match spliced.map(|()| self.graph.check()) {
            Some(Ok(())) => {
                self.note_turnover();
                return Ok(());
            }
            Some(Err(_)) => Refusal::Cycle(
                self.graph
                    .cycle()
                    .iter()
                    .filter(|&&node| self.graph.wires(node).len() == 2)
                    .map(|&node| self.gate(node))
                    .collect(),
            ),
            None => Refusal::Misfit,
        };
        self.abort(pool);
        Err(refusal)
    }

    pub fn commit(&mut self) {
        self.graph
            .commit()
            .expect("the exchange was checked when it was opened");
        self.trail.clear();
    }

    pub fn abort(&mut self, pool: &mut Pool) {
        self.graph.abort();
        for (gate, holder) in self.trail.drain(..).rev() {
            pool.set_holder(gate, holder);
        }
    }

    fn note_turnover(&mut self) {
        let (removed, added) = self.graph.edited();
        let Turnover { gone, fresh } = &mut self.turnover;
        fresh.clear();
        self.nodes.clear();
        for &node in added {
            if self.graph.is_live(node) {
                &mut *fresh
            } else {
                &mut self.nodes
            }
            .push(node);
        }
        self.nodes.sort_unstable();
        gone.clear();
        gone.extend(
            removed
                .iter()
                .filter(|node| self.nodes.binary_search(node).is_err()),
        );
    }

    /// Gives live gates to `holder`, and leaves their nodes in `self.nodes`.
    fn take(
        &mut self,
        pool: &mut Pool,
        gates: impl Iterator<Item = GateIx>,
        holder: Holder,
    ) -> Option<()> {
        self.nodes.clear();
        for gate in gates {
            let Holder::Live(node) = pool.holder(gate) else {
                return None;
            };
            self.trail.push((gate, pool.set_holder(gate, holder)));
            self.nodes.push(node);
        }
        Some(())
    }

    /// Replaces the nodes just taken, which match `old`, by `new`, whose gates are named `gates`.
    fn put(
        &mut self,
        pool: &mut Pool,
        old: &Circuit,
        new: &Circuit,
        gates: impl Iterator<Item = GateIx>,
    ) {
        let nodes = self.graph.splice(old, &self.nodes[..old.gates.len()], new);
        for (&node, gate) in nodes.iter().zip(gates) {
            self.trail
                .push((gate, pool.set_holder(gate, Holder::Live(node))));
            if node.index() >= self.gates.len() {
                self.gates.resize(node.index() + 1, gate);
            }
            self.gates[node.index()] = gate;
        }
    }

    fn apply(&mut self, pool: &mut Pool, diff: DiffIx) -> Option<()> {
        let effect = Arc::clone(&pool.entry(diff).effect);
        let spent = std::mem::take(&mut pool.entry_mut(diff).spent);
        let taken = self.take(pool, spent.iter().copied(), Holder::Spent(diff));
        pool.entry_mut(diff).spent = spent;
        taken?;
        pool.entry_mut(diff).gaps = self.gaps(&effect.before)?;
        self.put(pool, &effect.before, &effect.made, pool.made(diff));
        Some(())
    }

    /// Checks that the nodes just taken are joined as in `before`, and says where each placeholder
    /// among them stands.
    fn gaps(&self, before: &Circuit) -> Option<Box<[(u32, u32)]>> {
        let (consumed, placeholders) = self.nodes.split_at(before.gates.len());
        if self.graph.inner_placeholders(before, consumed)? != placeholders {
            return None;
        }
        let mut place = 0;
        let gaps = placeholders.iter().map(|&node| {
            let next = self.graph.next_gate(Port::new(node, 0))?;
            place += consumed[place..]
                .iter()
                .position(|&node| node == next.node())?;
            Some((place as u32, before.gates[place].wires[next.side()]))
        });
        gaps.collect()
    }

    fn undo(&mut self, pool: &mut Pool, diff: DiffIx) -> Option<()> {
        self.take(pool, pool.made(diff), Holder::Nobody)?;
        let effect = Arc::clone(&pool.entry(diff).effect);
        let (restored, gates) = with_placeholders(&effect.before, pool.entry(diff));
        self.put(pool, &effect.made, &restored, gates.into_iter());
        Some(())
    }
}

/// All that a diff consumes as one circuit, and the name of each gate.
fn with_placeholders<'a>(before: &'a Circuit, entry: &Entry) -> (Cow<'a, Circuit>, Vec<GateIx>) {
    let (consumed, placeholders) = entry.spent.split_at(before.gates.len());
    if placeholders.is_empty() {
        return (Cow::Borrowed(before), consumed.to_vec());
    }
    let mut gaps = entry.gaps.iter().zip(placeholders).peekable();
    let (mut circuit, mut names) = (Circuit::new(before.wires), Vec::new());
    for (place, (gate, &name)) in (0..).zip(before.gates.iter().zip(consumed)) {
        while let Some((&(_, wire), &placeholder)) = gaps.next_if(|&(&(at, _), _)| at == place) {
            circuit.gates.push(Gate::placeholder(wire));
            names.push(placeholder);
        }
        circuit.gates.push(gate.clone());
        names.push(name);
    }
    (Cow::Owned(circuit), names)
}

/// A node for each gate, such that the gates that begin on one wire are consecutive. In a wide
/// circuit neighbouring lines are unrelated, and in their order every step would miss the cache.
pub(crate) fn by_wire(circuit: &Circuit) -> Vec<Node> {
    let mut starts = vec![0; circuit.wires as usize];
    circuit
        .gates
        .iter()
        .for_each(|gate| starts[gate.wires[0] as usize] += 1);
    let mut total = 0;
    for start in &mut starts {
        total += std::mem::replace(start, total);
    }
    let nodes = circuit.gates.iter().map(|gate| {
        let next = &mut starts[gate.wires[0] as usize];
        Node(std::mem::replace(next, *next + 1))
    });
    nodes.collect()
}
