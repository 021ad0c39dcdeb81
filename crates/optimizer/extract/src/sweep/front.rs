//! The line between the gates that this lap has swept and those ahead.
//!
//! Every ancestor of a swept gate is swept, and stays so while the graph is edited.

use std::collections::BinaryHeap;

use rand::RngExt;
use rand::rngs::SmallRng;
use regraft_circuit::Circuit;
use regraft_diff::graph::{Graph, Node, Port, node_table, prefetch_range};

use super::LeaseId;
use crate::best::Turnover;

/// A tile that reaches a node loads all this many around it into the processor's cache.
const CHUNK_NODES: usize = 16;

/// What the front knows of one gate.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Mark {
    /// The last lap that swept the gate. It is this one or the one before.
    lap: u8,
    /// Whether it is a gate of the library, and not a fence or a placeholder.
    is_gate: bool,
    /// The last lease that held it, or the gates that it replaced.
    lease: LeaseId,
    /// The longest path from the gate to an output. Going by this, a gate
    /// that waits on an idle wire joins the tile of the gates that it waits for. A gate
    /// made since the graph was laid out has that of the gates that it replaced.
    urgency: u32,
}

#[derive(Clone, Copy, Debug, Default)]
struct Wire {
    first: Option<Port>,
    /// The first gate not yet swept.
    next: Option<Port>,
    /// Breaks ties of urgency, differently in each lap.
    luck: u32,
    queued: bool,
    /// Whether the tile being grown has taken on the wire.
    active: bool,
}

/// See the [module](self).
#[derive(Debug)]
pub(crate) struct Front {
    marks: Vec<Mark>,
    wires: Vec<Wire>,
    /// The wires that have gates. Placeholders keep it so.
    used: Vec<u32>,
    /// Wires with gates ahead, by the urgency that their next gate had when they were queued.
    queue: BinaryHeap<(u32, u32, u32)>,
    lap: u8,
    gates_ahead: usize,
    /// The last lease that loaded each chunk of nodes.
    loaded: Vec<LeaseId>,
}

impl Front {
    /// A front that has just finished a lap.
    pub fn new(circuit: &Circuit, nodes: &[Node]) -> Front {
        let mut front = Front {
            marks: Vec::new(),
            wires: vec![Wire::default(); circuit.wires as usize],
            used: Vec::new(),
            queue: BinaryHeap::new(),
            lap: 0,
            gates_ahead: 0,
            loaded: Vec::new(),
        };
        front.lay_out(circuit, nodes, |_| Mark::default());
        front.used = (0..circuit.wires)
            .filter(|&wire| front.wires[wire as usize].first.is_some())
            .collect();
        front
    }

    /// Gives up the marks, and returns those of `nodes`.
    pub fn dismantle(&mut self, nodes: &[Node]) -> Vec<Mark> {
        let marks = std::mem::take(&mut self.marks);
        nodes.iter().map(|node| marks[node.index()]).collect()
    }

    /// Takes the place of each gate of `circuit` from `nodes` and its mark from `mark_of`, and
    /// measures its urgency.
    pub fn lay_out(&mut self, circuit: &Circuit, nodes: &[Node], mark_of: impl Fn(usize) -> Mark) {
        self.marks = node_table(Mark::default(), nodes.len());
        self.loaded = vec![LeaseId::NEVER; nodes.len().div_ceil(CHUNK_NODES)];
        let mut path_lengths = vec![0; self.wires.len()];
        for (place, (gate, &node)) in circuit.gates.iter().zip(nodes).enumerate().rev() {
            let lengths = gate.wires().iter().map(|&wire| path_lengths[wire as usize]);
            let mark = Mark {
                urgency: lengths.fold(0, u32::max),
                is_gate: gate.op.kind.is_gate(),
                ..mark_of(place)
            };
            self.marks[node.index()] = mark;
            for (side, &number) in gate.wires().iter().enumerate() {
                path_lengths[number as usize] = mark.urgency + 1;
                let wire = &mut self.wires[number as usize];
                wire.first = Some(Port::new(node, side));
                if mark.lap != self.lap {
                    wire.next = wire.first;
                }
            }
        }
        self.queue_all();
    }

    /// Starts to load the nodes around `node`, unless `lease` has done so.
    #[inline]
    pub fn prefetch_around(&mut self, graph: &Graph, node: Node, lease: LeaseId) {
        let chunk = node.index() / CHUNK_NODES;
        if (self.loaded.get_mut(chunk)).is_some_and(|last| std::mem::replace(last, lease) != lease)
        {
            let nodes = chunk * CHUNK_NODES..(chunk + 1) * CHUNK_NODES;
            graph.prefetch_all(nodes.clone());
            prefetch_range(&self.marks, nodes);
        }
    }

    pub fn prefetch(&self, node: Node) {
        prefetch_range(&self.marks, node.index()..node.index() + 1);
    }

    pub fn gates_ahead(&self) -> usize {
        self.gates_ahead
    }

    pub fn next(&self, wire: u32) -> Option<Port> {
        self.wires[wire as usize].next
    }

    pub fn urgency(&self, node: Node) -> u32 {
        self.marks[node.index()].urgency
    }

    pub fn lease(&self, node: Node) -> LeaseId {
        self.marks[node.index()].lease
    }

    pub fn set_lease(&mut self, node: Node, lease: LeaseId) {
        self.marks[node.index()].lease = lease;
    }

    pub fn is_active(&self, wire: u32) -> bool {
        self.wires[wire as usize].active
    }

    pub fn set_active(&mut self, wire: u32, active: bool) {
        self.wires[wire as usize].active = active;
    }

    pub fn is_swept(&self, node: Node) -> bool {
        self.marks[node.index()].lap == self.lap
    }

    /// Puts the front before all `gates` of the graph.
    pub fn start_lap(&mut self, gates: usize, rng: &mut SmallRng) {
        self.lap = self.lap.wrapping_add(1);
        self.gates_ahead = gates;
        for &number in &self.used {
            let wire = &mut self.wires[number as usize];
            (wire.next, wire.luck) = (wire.first, rng.random());
        }
        self.queue_all();
    }

    fn queue_all(&mut self) {
        self.queue.clear();
        for place in 0..self.used.len() {
            let number = self.used[place];
            self.wires[number as usize].queued = false;
            self.enqueue(number);
        }
    }

    /// Queues a wire that has gates ahead, unless it is queued.
    pub fn enqueue(&mut self, number: u32) {
        let wire = &mut self.wires[number as usize];
        if let Some(next) = wire.next
            && !std::mem::replace(&mut wire.queued, true)
        {
            self.queue
                .push((self.marks[next.node().index()].urgency, wire.luck, number));
        }
    }

    /// Takes the wire with the most urgent next gate off the queue.
    pub fn most_urgent_wire(&mut self) -> Option<u32> {
        loop {
            let (urgency, _, wire) = self.queue.pop()?;
            self.wires[wire as usize].queued = false;
            match self.next(wire) {
                Some(next) if self.urgency(next.node()) >= urgency => return Some(wire),
                _ => self.enqueue(wire),
            }
        }
    }

    pub fn is_gate(&self, node: Node) -> bool {
        self.marks[node.index()].is_gate
    }

    /// Moves the front past a gate that is next on all its wires.
    #[inline]
    pub fn pass(&mut self, graph: &Graph, node: Node) {
        self.marks[node.index()].lap = self.lap;
        self.gates_ahead -= usize::from(self.is_gate(node));
        for (side, &wire) in graph.wires(node).iter().enumerate() {
            self.wires[wire as usize].next = graph.next(Port::new(node, side));
        }
    }

    /// Hands the marks of the gates that went to those that came. Returns the lease among them.
    pub fn follow(&mut self, graph: &Graph, turnover: &Turnover) -> LeaseId {
        let mut heir = Mark {
            lap: self.lap,
            ..Mark::default()
        };
        for &node in &turnover.gone {
            let mark = self.marks[node.index()];
            heir.lease = heir.lease.max(mark.lease);
            heir.urgency = heir.urgency.max(mark.urgency);
            if mark.lap != self.lap {
                heir.lap = mark.lap;
                self.gates_ahead -= usize::from(mark.is_gate);
            }
        }
        self.marks.resize(graph.capacity(), heir);
        for &node in &turnover.fresh {
            let is_gate = graph.op(node).kind.is_gate();
            self.marks[node.index()] = Mark { is_gate, ..heir };
            self.note_wire_starts(graph, node);
        }
        if heir.lap != self.lap {
            self.mend(graph, &turnover.fresh);
        }
        heir.lease
    }

    fn note_wire_starts(&mut self, graph: &Graph, node: Node) {
        for (side, &wire) in graph.wires(node).iter().enumerate() {
            let port = Port::new(node, side);
            if graph.prev(port).is_none() {
                self.wires[wire as usize].first = Some(port);
            }
        }
    }

    /// Fits new, unswept gates into the front. If the exchange lay across it, the front moves
    /// forward over whatever now comes before a swept gate.
    fn mend(&mut self, graph: &Graph, fresh: &[Node]) {
        let gates = fresh.iter().filter(|&&node| self.is_gate(node));
        self.gates_ahead += gates.count();
        let mut behind = fresh.to_vec();
        behind.retain(|&node| graph.successors(node).any(|next| self.is_swept(next)));
        let mut overtaken = Vec::new();
        while let Some(node) = behind.pop() {
            if std::mem::replace(&mut self.marks[node.index()].lap, self.lap) != self.lap {
                overtaken.push(node);
                behind.extend(graph.predecessors(node));
            }
        }
        // Only now that all are marked does each wire's last swept gate show.
        for node in overtaken {
            self.gates_ahead -= usize::from(self.is_gate(node));
            for (side, &wire) in graph.wires(node).iter().enumerate() {
                let next = graph.next(Port::new(node, side));
                if next.is_none_or(|next| !self.is_swept(next.node())) {
                    self.wires[wire as usize].next = next;
                }
            }
        }
        for &node in fresh {
            for (side, &wire) in graph.wires(node).iter().enumerate() {
                let port = Port::new(node, side);
                if !self.is_swept(node)
                    && graph
                        .prev(port)
                        .is_none_or(|prev| self.is_swept(prev.node()))
                {
                    self.wires[wire as usize].next = Some(port);
                    self.enqueue(wire);
                }
            }
        }
    }
}
