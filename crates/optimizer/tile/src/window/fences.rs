//! The fences that stand in a window for the paths that leave it and come back.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use regraft_circuit::{Circuit, Gate, Kind, Op};
use regraft_diff::graph::{Node, Port};
use rustc_hash::FxHashMap;

use super::Window;
use crate::shape::Tokened;

/// A set of a window's wires, a bit for each.
type Wires = u128;

fn members(set: Wires) -> impl Iterator<Item = u32> {
    (0..Wires::BITS - set.leading_zeros()).filter(move |wire| set >> wire & 1 == 1)
}

/// A window as the annealer takes it.
pub struct Fenced {
    pub circuit: Circuit,
    /// The gate of the tile behind each gate that is not a fence.
    pub nodes: Vec<Option<Node>>,
}

/// A search forwards from the ends of a window's wires, earliest gate first.
struct Flood<'a> {
    tile: &'a Tokened,
    window: &'a Window,
    /// No gate after this label leads back into the window.
    latest: u64,
    /// The wires whose ends lead to each gate.
    reached: FxHashMap<Node, Wires>,
    queue: BinaryHeap<Reverse<(u64, Node)>>,
}

impl Flood<'_> {
    fn leave(&mut self, port: Port, wires: Wires) {
        let Some(node) = self.tile.beside(port, true).map(Port::node) else {
            return;
        };
        let label = self.tile.graph.label(node);
        if label <= self.latest && !self.window.inside.contains(&node) {
            let reached = self.reached.entry(node).or_insert_with(|| {
                self.queue.push(Reverse((label, node)));
                0
            });
            *reached |= wires;
        }
    }

    fn run(mut self, visits: u64) -> FxHashMap<Node, Wires> {
        for (wire, &(_, last)) in self.window.cutting.ends.iter().enumerate() {
            self.leave(last, 1 << wire);
        }
        for _ in 0..visits {
            let Some(Reverse((_, node))) = self.queue.pop() else {
                break;
            };
            let wires = self.reached[&node];
            self.tile
                .ports(node)
                .for_each(|port| self.leave(port, wires));
        }
        self.reached
    }
}

impl Window {
    /// The window, with a fence from the end of each wire to the start of each that it is found to
    /// lead to within `visits` gates. A path that is missed can only cost a win, which is refused
    /// when it is placed.
    pub fn fenced(&self, tile: &Tokened, visits: u64) -> Fenced {
        let mut sources = (0..)
            .zip(without_implied(self.sources(tile, visits)))
            .peekable();
        let circuit = &self.cutting.circuit;
        let mut fenced = Fenced {
            circuit: Circuit::new(circuit.wires),
            nodes: Vec::new(),
        };
        for (gate, &node) in circuit.gates.iter().zip(&self.nodes) {
            // Wires are numbered in the order in which they start.
            while let Some((wire, sources)) =
                sources.next_if(|(wire, _)| gate.wires().contains(wire))
            {
                for source in members(sources) {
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

    /// For each wire, the wires whose ends lead to its start outside the window: along its own
    /// qubit, or by a short path.
    fn sources(&self, tile: &Tokened, visits: u64) -> Vec<Wires> {
        let starts = self.cutting.ends.iter().map(|&(first, _)| first);
        let entry = |start: Port| tile.beside(start, false).map(Port::node);
        let latest = starts
            .clone()
            .filter_map(entry)
            .map(|node| tile.graph.label(node))
            .max();
        let flood = Flood {
            tile,
            window: self,
            latest: latest.unwrap_or(0),
            reached: FxHashMap::default(),
            queue: BinaryHeap::new(),
        };
        let reached = flood.run(visits);
        let mut last_on_qubit = FxHashMap::default();
        let sources = starts.enumerate().map(|(wire, start)| {
            let same =
                last_on_qubit.insert(tile.graph.wires(start.node())[start.side()], 1 << wire);
            let near = entry(start).and_then(|node| reached.get(&node).copied());
            near.unwrap_or(0) | same.unwrap_or(0)
        });
        sources.collect()
    }
}

/// Leaves out each source that follows from two others.
fn without_implied(mut sources: Vec<Wires>) -> Vec<Wires> {
    let mut ancestors: Vec<Wires> = Vec::new();
    for direct in &mut sources {
        let implied = members(*direct).fold(0, |all, wire| all | ancestors[wire as usize]);
        ancestors.push(*direct | implied);
        *direct &= !implied;
    }
    sources
}
