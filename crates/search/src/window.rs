//! Windows: the small parts of a tile that are annealed.
//!
//! A window grows along the wires, and need not be convex. A gate and the gate that undoes it may
//! be a million gates apart in time, yet they are neighbours on their control wires. Where a path
//! leaves the window and comes back, a fence keeps its two ends in order.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rand::{Rng, RngExt};
use regraft_circuit::{Circuit, Coupling, Gate, Kind, NO_WIRE, Op};
use regraft_diff::graph::{Node, Port};
use rustc_hash::FxHashMap;

use crate::shape::Tokened;

/// The most wires, so that a set of them fits in a word.
const MAX_WIRES: usize = 64;

/// Some gates of a tile as a circuit of their own, with a wire for each unbroken stretch of a qubit.
pub(crate) struct Cutting {
    pub circuit: Circuit,
    /// The first and last port of each wire.
    ends: Vec<(Port, Port)>,
}

/// `nodes` must be in time order.
pub(crate) fn cut_out(tile: &Tokened, nodes: &[Node]) -> Cutting {
    let mut ends: Vec<(Port, Port)> = Vec::new();
    let mut gates = Vec::with_capacity(nodes.len());
    for &node in nodes {
        let mut wires = [NO_WIRE; 2];
        for port in tile.ports(node) {
            let earlier = tile.beside(port, false);
            let wire = ends
                .iter()
                .position(|&(_, last)| Some(last) == earlier)
                .unwrap_or_else(|| {
                    ends.push((port, port));
                    ends.len() - 1
                });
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

/// A gate beside a growing window.
struct Neighbour {
    node: Node,
    distance: f32,
    /// How many of its edges lead into the window.
    edges: u8,
}

pub(crate) struct Window {
    /// In time order.
    pub nodes: Vec<Node>,
    pub cutting: Cutting,
}

/// A window as the annealer takes it.
pub(crate) struct Fenced {
    pub circuit: Circuit,
    /// The gate of the tile behind each gate that is not a fence.
    pub nodes: Vec<Option<Node>>,
}

impl Window {
    /// Grows a window from `anchor`, nearest gates first.
    pub fn grow(tile: &Tokened, anchor: Node, outline: Outline, rng: &mut impl Rng) -> Window {
        let mut nodes = Vec::with_capacity(outline.gates + 8);
        let mut qubits: Vec<u32> = Vec::new();
        let mut frontier = vec![Neighbour {
            node: anchor,
            distance: 0.0,
            edges: 0,
        }];
        let jitter = knob!("JITTER", 1.0) as f32;
        let closing = knob!("CLOSING", 1.0) as f32;
        loop {
            let price = |beside: &Neighbour| match *tile.graph.wires(beside.node) {
                [a, b] if qubits.contains(&a) && qubits.contains(&b) => {
                    beside.distance - closing * f32::from(beside.edges.saturating_sub(1))
                }
                [_, _] => beside.distance + outline.narrowness,
                _ => f32::MIN,
            };
            let priced = frontier.iter().map(price).enumerate();
            let Some((at, price)) = priced.min_by(|a, b| a.1.total_cmp(&b.1)) else {
                break;
            };
            let limit = if price == f32::MIN {
                outline.gates * 3 / 2
            } else {
                outline.gates
            };
            if nodes.len() >= limit {
                break;
            }
            let Neighbour { node, distance, .. } = frontier.swap_remove(at);
            nodes.push(node);
            let known = qubits.len();
            for &qubit in tile.graph.wires(node) {
                if !qubits.contains(&qubit) {
                    qubits.push(qubit);
                }
            }
            let distance = if known > 0 && qubits.len() > known {
                distance + knob!("CARRY", 0.0) as f32 * outline.narrowness
            } else {
                distance
            };
            for next in tile
                .edges(node)
                .filter_map(|(_, _, end)| end)
                .map(Port::node)
            {
                if let Some(beside) = frontier.iter_mut().find(|beside| beside.node == next) {
                    beside.edges += 1;
                } else if tile.graph.op(next).kind.is_gate() && !nodes.contains(&next) {
                    let is_wide = tile.graph.wires(next).len() == 2;
                    let step = if is_wide {
                        1.0 + jitter * (rng.random::<f32>() - 0.5)
                    } else {
                        0.0
                    };
                    frontier.push(Neighbour {
                        node: next,
                        distance: distance + step,
                        edges: 1,
                    });
                }
            }
        }
        tile.graph.sort(&mut nodes);
        Window {
            cutting: cut_out(tile, &nodes),
            nodes,
        }
    }

    fn qubit(&self, tile: &Tokened, wire: usize) -> u32 {
        let (port, _) = self.cutting.ends[wire];
        tile.graph.wires(port.node())[port.side()]
    }

    /// The pairs of the window's wires that `coupling` allows.
    pub fn pairs(&self, tile: &Tokened, coupling: &Coupling) -> Coupling {
        let wires = self.cutting.ends.len();
        let pairs = (0..wires).flat_map(|a| (0..a).map(move |b| (a, b)));
        pairs
            .filter(|&(a, b)| coupling.allows(self.qubit(tile, a), self.qubit(tile, b)))
            .map(|(a, b)| (a as u32, b as u32))
            .collect()
    }

    /// The window, with a fence from the end of each wire to the start of each that it is known to
    /// lead to. A path that is missed can only cost a win, which is refused when it is placed.
    pub fn fenced(&self, tile: &Tokened) -> Fenced {
        let sources = self.sources(tile);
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
    fn sources(&self, tile: &Tokened) -> Vec<u64> {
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
        let mut reached: FxHashMap<Node, u64> = FxHashMap::default();
        let mut queue = BinaryHeap::new();
        let reach = |reached: &mut FxHashMap<Node, u64>, queue: &mut BinaryHeap<_>, port, wires| {
            let Some(node) = tile.beside(port, true).map(Port::node) else {
                return;
            };
            if tile.graph.label(node) <= latest && !self.nodes.contains(&node) {
                *reached.entry(node).or_insert_with(|| {
                    queue.push(Reverse((tile.graph.label(node), node)));
                    0
                }) |= wires;
            }
        };
        for (wire, &(_, last)) in ends.iter().enumerate() {
            reach(&mut reached, &mut queue, last, 1 << wire);
        }
        for _ in 0..knob!("REACH", 4) as usize * self.nodes.len() {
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
        sources.collect()
    }
}
