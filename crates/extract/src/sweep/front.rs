//! The line between the gates that this lap has swept and those ahead.
//!
//! Every ancestor of a swept gate is swept, and stays so while the graph is edited.

use std::collections::BinaryHeap;

use rand::RngExt;
use rand::rngs::SmallRng;
use regraft_diff::graph::{Graph, Node, Port, node_table};

use super::LeaseId;
use crate::best::Turnover;

#[derive(Clone, Copy, Debug, Default)]
struct Mark {
    /// The last lap that swept the gate.
    lap: u32,
    /// The last lease that held it, or the gates that it replaced.
    lease: LeaseId,
    /// The longest path from the gate to an output. Going by this, a gate
    /// that waits on an idle wire joins the tile of the gates that it waits for.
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
pub(super) struct Front {
    marks: Vec<Mark>,
    wires: Vec<Wire>,
    /// The wires that have gates. Placeholders keep it so.
    used: Vec<u32>,
    /// Wires with gates ahead, by the urgency that their next gate had when they were queued.
    queue: BinaryHeap<(u32, u32, u32)>,
    lap: u32,
    gates_ahead: usize,
    /// Gates made since urgency was last measured. They have that of the gates that they replaced.
    unmeasured_gates: usize,
}

impl Front {
    /// A front that has just finished a lap.
    pub fn new(graph: &Graph) -> Front {
        let mut front = Front {
            marks: node_table(Mark::default(), graph.capacity()),
            wires: vec![Wire::default(); graph.wire_count() as usize],
            used: Vec::new(),
            queue: BinaryHeap::new(),
            lap: 0,
            gates_ahead: 0,
            unmeasured_gates: graph.len(),
        };
        graph
            .nodes()
            .for_each(|node| front.note_wire_starts(graph, node));
        front.used = (0..graph.wire_count())
            .filter(|&wire| front.wires[wire as usize].first.is_some())
            .collect();
        front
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
    pub fn start_lap(&mut self, graph: &Graph, gates: usize, rng: &mut SmallRng) {
        self.lap = self.lap.wrapping_add(1);
        self.gates_ahead = gates;
        if self.unmeasured_gates >= graph.len() / 2 {
            self.measure_urgency(graph);
        }
        self.queue.clear();
        for place in 0..self.used.len() {
            let number = self.used[place];
            let wire = &mut self.wires[number as usize];
            (wire.next, wire.luck, wire.queued) = (wire.first, rng.random(), false);
            self.enqueue(number);
        }
    }

    /// One pass from the outputs back.
    fn measure_urgency(&mut self, graph: &Graph) {
        let mut unmeasured = vec![0_u8; graph.capacity()];
        let mut ready = Vec::new();
        self.unmeasured_gates = 0;
        for node in graph.nodes() {
            self.marks[node.index()].urgency = 0;
            match graph.successors(node).count() {
                0 => ready.push(node),
                count => unmeasured[node.index()] = count as u8,
            }
        }
        while let Some(node) = ready.pop() {
            let urgency = self.urgency(node) + 1;
            for prev in graph.predecessors(node) {
                let mark = &mut self.marks[prev.index()];
                mark.urgency = mark.urgency.max(urgency);
                unmeasured[prev.index()] -= 1;
                if unmeasured[prev.index()] == 0 {
                    ready.push(prev);
                }
            }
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

    /// Moves the front past a gate.
    pub fn pass(&mut self, graph: &Graph, node: Node) {
        self.marks[node.index()].lap = self.lap;
        self.gates_ahead -= usize::from(graph.op(node).kind.is_gate());
        for (side, &wire) in graph.wires(node).iter().enumerate() {
            let next = graph.next(Port::new(node, side));
            if next.is_none_or(|next| !self.is_swept(next.node())) {
                self.wires[wire as usize].next = next;
            }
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
                self.gates_ahead -= usize::from(graph.op(node).kind.is_gate());
            }
        }
        self.unmeasured_gates += turnover.fresh.len();
        self.marks.resize(graph.capacity(), heir);
        for &node in &turnover.fresh {
            self.marks[node.index()] = heir;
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
        let gates = fresh.iter().filter(|&&node| graph.op(node).kind.is_gate());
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
        overtaken
            .into_iter()
            .for_each(|node| self.pass(graph, node));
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
