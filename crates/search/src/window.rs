//! Windows: the small parts of a tile that are annealed.
//!
//! A window grows along the wires, and need not be convex. A gate and the gate that undoes it may
//! be a million gates apart in time, yet they are neighbours on their control wires. Where a path
//! leaves the window and comes back, a fence keeps its two ends in order.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rand::{Rng, RngExt};
use regraft_circuit::{Circuit, Gate, Kind, NO_WIRE, Op};
use regraft_diff::graph::{Node, Port};
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use crate::shape::Tokened;

/// The most wires, so that a set of them fits in a word.
const MAX_WIRES: usize = 128;

/// Some gates of a tile as a circuit of their own, with a wire for each unbroken stretch of a qubit.
pub(crate) struct Cutting {
    pub circuit: Circuit,
    /// The first and last port of each wire.
    ends: Vec<(Port, Port)>,
}

/// `nodes` must be in time order.
pub(crate) fn cut_out(tile: &Tokened, nodes: &[Node]) -> Cutting {
    let mut ends: Vec<(Port, Port)> = Vec::new();
    let mut wire_ending_at = FxHashMap::with_capacity_and_hasher(nodes.len(), FxBuildHasher);
    let mut gates = Vec::with_capacity(nodes.len());
    for &node in nodes {
        let mut wires = [NO_WIRE; 2];
        for port in tile.ports(node) {
            let continued = tile
                .beside(port, false)
                .and_then(|earlier| wire_ending_at.remove(&earlier));
            let wire = continued.unwrap_or_else(|| {
                ends.push((port, port));
                ends.len() - 1
            });
            wire_ending_at.insert(port, wire);
            ends[wire].1 = port;
            wires[port.side()] = wire as u32;
        }
        gates.push(Gate {
            op: tile.graph.op(node).clone(),
            wires,
        });
    }
    Cutting {
        circuit: Circuit {
            wires: ends.len() as u32,
            gates,
        },
        ends,
    }
}

/// The size and proportions of a window.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Outline {
    pub gates: usize,
    /// How many gates farther a window reaches along its own qubits than onto a new one.
    pub narrowness: f32,
}

pub(crate) struct Window {
    /// In time order.
    pub nodes: Vec<Node>,
    pub cutting: Cutting,
    inside: FxHashSet<Node>,
}

/// A window as the annealer takes it.
pub(crate) struct Fenced {
    pub circuit: Circuit,
    /// The gate of the tile behind each gate that is not a fence.
    pub nodes: Vec<Option<Node>>,
}

/// A window as it grows.
struct Growth<'a> {
    tile: &'a Tokened,
    narrowness: f32,
    inside: FxHashSet<Node>,
    qubits: FxHashSet<u32>,
    wires: usize,
    /// Gates beside the window, nearest first, by the bits of their non-negative price.
    frontier: BinaryHeap<Reverse<(u32, Node)>>,
    /// How far each of those is from the anchor, in two-qubit gates.
    distances: FxHashMap<Node, f32>,
}

impl Growth<'_> {
    fn neighbours(&self, node: Node) -> impl Iterator<Item = Node> + use<'_> {
        self.tile
            .edges(node)
            .filter_map(|(_, _, end)| end)
            .map(Port::node)
    }

    fn edges_inside(&self, node: Node) -> usize {
        self.neighbours(node)
            .filter(|next| self.inside.contains(next))
            .count()
    }

    /// Takes the gate in, and offers its neighbours.
    fn take(&mut self, node: Node, rng: &mut impl Rng) {
        let tile = self.tile;
        self.wires = self.wires + tile.graph.wires(node).len() - self.edges_inside(node);
        self.qubits.extend(tile.graph.wires(node));
        self.inside.insert(node);
        let distance = self.distances.get(&node).copied().unwrap_or(0.0);
        for next in tile
            .edges(node)
            .filter_map(|(_, _, end)| end)
            .map(Port::node)
        {
            if !tile.graph.op(next).kind.is_gate() || self.inside.contains(&next) {
                continue;
            }
            let wires = tile.graph.wires(next);
            let step = if wires.len() == 2 {
                0.5 + rng.random::<f32>()
            } else {
                0.0
            };
            let distance = *self.distances.entry(next).or_insert(distance + step);
            let price = if wires.len() == 1 {
                0.0
            } else if wires.iter().all(|qubit| self.qubits.contains(qubit)) {
                distance - knob!("CLOSING", 3) as f32 * (self.edges_inside(next) - 1) as f32
            } else {
                distance + self.narrowness
            };
            self.frontier
                .push(Reverse((price.max(0.0).to_bits(), next)));
        }
    }
}

impl Window {
    /// Grows a window from `anchor`, nearest gates first.
    pub fn grow(tile: &Tokened, anchor: Node, outline: Outline, rng: &mut impl Rng) -> Window {
        let mut growth = Growth {
            tile,
            narrowness: outline.narrowness,
            inside: FxHashSet::with_capacity_and_hasher(2 * outline.gates, FxBuildHasher),
            qubits: FxHashSet::default(),
            wires: 0,
            frontier: BinaryHeap::from([Reverse((0, anchor))]),
            distances: FxHashMap::with_capacity_and_hasher(2 * outline.gates, FxBuildHasher),
        };
        let mut nodes = Vec::new();
        while let Some(Reverse((_, node))) = growth.frontier.pop() {
            if growth.inside.contains(&node) {
                continue;
            }
            // A full window still takes the gates that add no wire, up to a point.
            let adds_wire = growth.edges_inside(node) < tile.graph.wires(node).len();
            let is_full = nodes.len() >= outline.gates || growth.wires == MAX_WIRES;
            if nodes.len() < outline.gates * knob!("OVER", 5) as usize / 4
                && !(is_full && adds_wire)
            {
                growth.take(node, rng);
                nodes.push(node);
            }
        }
        tile.graph.sort(&mut nodes);
        Window {
            cutting: cut_out(tile, &nodes),
            nodes,
            inside: growth.inside,
        }
    }

    fn qubit(&self, tile: &Tokened, wire: usize) -> u32 {
        let (port, _) = self.cutting.ends[wire];
        tile.graph.wires(port.node())[port.side()]
    }

    /// The window, with a fence from the end of each wire to the start of each that it is known to
    /// lead to. A path that is missed can only cost a win, which is refused when it is placed.
    pub fn fenced(&self, tile: &Tokened, visits: u64) -> Fenced {
        let sources = self.sources(tile, visits);
        let circuit = &self.cutting.circuit;
        let mut fenced = Fenced {
            circuit: Circuit::new(circuit.wires),
            nodes: Vec::new(),
        };
        let mut started = 0;
        for (gate, &node) in circuit.gates.iter().zip(&self.nodes) {
            for &wire in gate.wires() {
                if wire < started {
                    continue;
                }
                started += 1;
                let sources = sources.get(wire as usize).copied().unwrap_or(0);
                for source in (0..MAX_WIRES as u32).filter(|source| sources >> source & 1 == 1) {
                    fenced
                        .circuit
                        .gates
                        .push(Gate::two(Op::plain(Kind::FENCE), source, wire));
                    fenced.nodes.push(None);
                }
            }
            fenced.circuit.gates.push(gate.clone());
            fenced.nodes.push(Some(node));
        }
        fenced
    }

    /// For each wire, the set of wires whose ends lead to its start outside the window: along its
    /// own qubit, or by a short path.
    fn sources(&self, tile: &Tokened, visits: u64) -> Vec<u128> {
        let ends = &self.cutting.ends[..self.cutting.ends.len().min(MAX_WIRES)];
        let entries: Vec<Option<Node>> = ends
            .iter()
            .map(|&(first, _)| tile.beside(first, false).map(Port::node))
            .collect();
        let latest = entries
            .iter()
            .flatten()
            .map(|&node| tile.graph.label(node))
            .max()
            .unwrap_or(0);
        let mut reached: FxHashMap<Node, u128> = FxHashMap::default();
        let mut queue = BinaryHeap::new();
        let reach =
            |reached: &mut FxHashMap<Node, u128>, queue: &mut BinaryHeap<_>, port, wires| {
                let Some(node) = tile.beside(port, true).map(Port::node) else {
                    return;
                };
                if tile.graph.label(node) <= latest && !self.inside.contains(&node) {
                    *reached.entry(node).or_insert_with(|| {
                        queue.push(Reverse((tile.graph.label(node), node)));
                        0
                    }) |= wires;
                }
            };
        for (wire, &(_, last)) in ends.iter().enumerate() {
            reach(&mut reached, &mut queue, last, 1 << wire);
        }
        for _ in 0..visits {
            let Some(Reverse((_, node))) = queue.pop() else {
                break;
            };
            let wires = reached[&node];
            tile.ports(node)
                .for_each(|port| reach(&mut reached, &mut queue, port, wires));
        }
        let sources = entries.iter().enumerate().map(|(wire, entry)| {
            let same = (0..wire).rfind(|&other| self.qubit(tile, other) == self.qubit(tile, wire));
            let near = entry.and_then(|node| reached.get(&node).copied());
            near.unwrap_or(0) | same.map_or(0, |other| 1 << other)
        });
        // A fence that follows from two others is left out.
        let mut implied: Vec<u128> = Vec::new();
        let mut needed = Vec::new();
        for direct in sources {
            let indirect = (0..implied.len())
                .filter(|wire| direct >> wire & 1 == 1)
                .fold(0, |all, wire| all | implied[wire]);
            implied.push(direct | indirect);
            needed.push(direct & !indirect);
        }
        needed
    }
}
