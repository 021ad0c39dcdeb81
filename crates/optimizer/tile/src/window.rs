//! Windows: the small parts of a tile that are annealed.
//!
//! A window grows along the wires, and need not be convex. A gate and the gate that undoes it may
//! be a million gates apart in time, yet they are neighbours on their control wires. Where a path
//! leaves the window and comes back, a fence keeps its two ends in order.

mod fences;

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rand::{Rng, RngExt};
use regraft_circuit::{Circuit, Gate, NO_WIRE};
use regraft_diff::graph::{Node, Port};
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use crate::shape::Tokened;

/// The most wires, so that a set of them fits in a word.
const MAX_WIRES: usize = 128;

/// How much nearer a gate counts for each further edge into the window. Holes need fences.
const CLOSING_BONUS: f32 = 3.0;
/// How much farther a gate counts if it starts a second stretch of a qubit. That needs a fence, and
/// no rule joins the two.
const SPLITTING_PENALTY: f32 = 6.0;

/// Some gates of a tile as a circuit of their own, with a wire for each unbroken stretch of a qubit.
pub struct Cutting {
    pub circuit: Circuit,
    /// The first and last port of each wire.
    pub ends: Vec<(Port, Port)>,
}

/// `nodes` must be in time order.
pub fn cut_out(tile: &Tokened, nodes: &[Node]) -> Cutting {
    let mut ends: Vec<(Port, Port)> = Vec::new();
    let mut gates = Vec::with_capacity(nodes.len());
    for &node in nodes {
        let mut wires = [NO_WIRE; 2];
        for (side, &qubit) in tile.graph.wires(node).iter().enumerate() {
            let (port, latest) = (Port::new(node, side), &tile.scratch[qubit as usize]);
            match ends.get_mut(latest.get() as usize) {
                Some((_, last)) if tile.beside(port, false) == Some(*last) => *last = port,
                _ => {
                    latest.set(ends.len() as u32);
                    ends.push((port, port));
                }
            }
            wires[side] = latest.get();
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
pub struct Outline {
    pub gates: usize,
    /// How many gates farther a window reaches along its own qubits than onto a new one.
    pub narrowness: f32,
}

pub struct Window {
    /// In time order.
    pub nodes: Vec<Node>,
    pub cutting: Cutting,
    inside: FxHashSet<Node>,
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
    fn edges_inside(&self, node: Node) -> usize {
        self.tile
            .neighbours(node)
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
        for next in tile.neighbours(node) {
            if !tile.graph.op(next).kind.is_gate() || self.inside.contains(&next) {
                continue;
            }
            let wires = tile.graph.wires(next);
            let step = if wires.len() == 2 {
                rng.random_range(0.75..1.25)
            } else {
                0.0
            };
            let distance = *self.distances.entry(next).or_insert(distance + step);
            let price = if wires.len() == 1 {
                0.0
            } else if !wires.iter().all(|qubit| self.qubits.contains(qubit)) {
                distance + self.narrowness
            } else if self.edges_inside(next) > 1 {
                distance - CLOSING_BONUS
            } else {
                distance + SPLITTING_PENALTY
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
            if nodes.len() < outline.gates + outline.gates / 2 && !(is_full && adds_wire) {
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
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;
    use regraft_circuit::{Kind, Op};

    use super::*;

    #[test]
    fn a_second_stretch_of_a_qubit_is_taken_only_when_other_gates_are_far() {
        // The first and last gate are neighbours on qubit 0, and far apart on qubit 1.
        let others = std::iter::once(0).chain(2..40).chain([0]);
        let gates = others.map(|other| Gate::two(Op::plain(Kind(0)), other, 1));
        let tile = Tokened::new(&gates.collect());
        let (order, mut rng) = (tile.graph.order(), SmallRng::seed_from_u64(1));
        for (gates, has_last) in [(4, false), (20, true)] {
            let narrowness = 0.0;
            let window = Window::grow(&tile, order[0], Outline { gates, narrowness }, &mut rng);
            assert_eq!(window.nodes.contains(&order[39]), has_last);
        }
    }
}
