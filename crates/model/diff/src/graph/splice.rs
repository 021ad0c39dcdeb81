//! Edits: cutting gates out of a [`Graph`], linking others in, and taking that back.

use regraft_circuit::{Circuit, NO_WIRE};
use smallvec::{SmallVec, smallvec};

use super::{Cycle, Graph, LAYER, Links, Node, ORIGIN, Port, VACANT};

/// The record of the open edit.
#[derive(Clone, Debug, Default)]
pub(super) struct Edit {
    /// Nodes as they were before each change, oldest first.
    saved: Vec<(Node, Links)>,
    /// Removed nodes. Their places stay unused until the edit is committed.
    pub(super) removed: Vec<Node>,
    added: Vec<Node>,
    /// Nodes with a new edge, along which the labels may not rise.
    pub(super) suspects: Vec<Node>,
    segments: Vec<Segment>,
    ceilings: Vec<Ceiling>,
}

/// One wire of the splice in progress.
#[derive(Clone, Copy, Debug)]
struct Segment {
    first: Port,
    last: Port,
    first_made: Port,
    last_made: Port,
    /// The label that the next gate made on this wire must exceed, or `VACANT`.
    floor: u64,
    ceiling: Ceiling,
}

/// A label to stay below, and the length of the longest chain of new gates that must fit under it.
#[derive(Clone, Copy, Debug)]
struct Ceiling {
    label: u64,
    chain: u64,
}

impl Ceiling {
    const OPEN: Ceiling = Ceiling {
        label: u64::MAX,
        chain: 0,
    };

    /// A label above `floor` that leaves an equal share of the room to the rest of the chain.
    fn share(self, floor: u64) -> u64 {
        let floor = match (floor, self.label) {
            (VACANT, u64::MAX) => ORIGIN,
            (VACANT, label) => label.saturating_sub((self.chain + 1) * LAYER),
            _ => floor,
        };
        let step = self.label.saturating_sub(floor) / (self.chain + 1);
        floor.saturating_add(step.clamp(1, LAYER))
    }
}

impl Graph {
    /// The placeholders on the inner edges of `before`, placed with its gate `i` at `consumed[i]`:
    /// by the gate that the edge leads to, then by port, then in time order.
    ///
    /// Returns `None` unless the nodes are live and joined as the gates of `before` are.
    /// Operations are not compared.
    pub fn inner_placeholders(&self, before: &Circuit, consumed: &[Node]) -> Option<Vec<Node>> {
        if before.gates.len() != consumed.len() {
            return None;
        }
        let mut last: SmallVec<[Port; 32]> = smallvec![Port::NONE; before.wires as usize];
        let mut found = Vec::new();
        for (gate, &node) in before.gates.iter().zip(consumed) {
            if !self.is_live(node) || self.wires(node).len() != gate.wires().len() {
                return None;
            }
            for (side, &wire) in gate.wires().iter().enumerate() {
                let port = Port::new(node, side);
                let Some(earlier) = std::mem::replace(&mut last[wire as usize], port).some() else {
                    continue;
                };
                let mut at = self.next(earlier)?;
                while at != port {
                    found.push(self.is_placeholder(at.node()).then_some(at.node())?);
                    at = self.next(at)?;
                }
            }
        }
        Some(found)
    }

    /// One [`Graph::splice`], committed. Returns the node of each gate of `made`.
    pub fn replace(
        &mut self,
        before: &Circuit,
        consumed: &[Node],
        made: &Circuit,
    ) -> Result<Vec<Node>, Cycle> {
        let nodes = self.splice(before, consumed, made).to_vec();
        self.commit().map(|()| nodes)
    }

    /// Puts `made` in the place of `before`, whose gate `i` stands at `consumed[i]`, and returns the
    /// node of each gate of `made`. Placeholders on the inner edges of `before` are removed too.
    ///
    /// Each wire of `before` is a segment of one of the graph's wires, and `made` is on those same
    /// segments. The consumed gates need not be convex. Labels may be out of order, and the graph
    /// cyclic, until [`Graph::commit`] or [`Graph::abort`].
    ///
    /// # Panics
    ///
    /// If [`Graph::inner_placeholders`] would refuse the placement, or `made` has a gate on a wire
    /// where `before` has none.
    pub fn splice(&mut self, before: &Circuit, consumed: &[Node], made: &Circuit) -> &[Node] {
        assert_eq!(before.gates.len(), consumed.len());
        let mut segments = std::mem::take(&mut self.edit.segments);
        let first_added = self.edit.added.len();
        self.cut(before, consumed, &mut segments);
        self.build(made, &mut segments);
        for segment in segments
            .iter()
            .filter(|segment| segment.first != Port::NONE)
        {
            self.attach(segment);
        }
        self.edit.segments = segments;
        &self.edit.added[first_added..]
    }

    /// The nodes that the open edit has removed, and those that it has added. A node that one splice
    /// added and a later one removed is in both lists.
    pub fn edited(&self) -> (&[Node], &[Node]) {
        (&self.edit.removed, &self.edit.added)
    }

    /// Ends the edit. If it closed a cycle, the graph is put back as it was, labels and all.
    pub fn commit(&mut self) -> Result<(), Cycle> {
        if let Err(cycle) = self.check() {
            self.abort();
            return Err(cycle);
        }
        self.vacant.append(&mut self.edit.removed);
        self.edit.saved.clear();
        self.edit.added.clear();
        Ok(())
    }

    /// Takes back every splice since the last commit.
    pub fn abort(&mut self) {
        for (node, links) in self.edit.saved.drain(..).rev() {
            self.links[node.index()] = links;
        }
        self.vacant.extend(self.edit.added.drain(..).rev());
        self.edit.removed.clear();
        self.edit.suspects.clear();
    }

    /// The node's links, to be changed as part of the open edit.
    pub(super) fn change(&mut self, node: Node) -> &mut Links {
        let links = &mut self.links[node.index()];
        self.edit.saved.push((node, *links));
        links
    }

    /// Removes the consumed gates, and notes where each segment begins and ends.
    fn cut(&mut self, before: &Circuit, consumed: &[Node], segments: &mut Vec<Segment>) {
        let none = Port::NONE;
        let unused = Segment {
            first: none,
            last: none,
            first_made: none,
            last_made: none,
            floor: VACANT,
            ceiling: Ceiling::OPEN,
        };
        segments.clear();
        segments.resize(before.wires as usize, unused);
        for (gate, &node) in before.gates.iter().zip(consumed) {
            for (side, &wire) in gate.wires().iter().enumerate() {
                let port = Port::new(node, side);
                let segment = &mut segments[wire as usize];
                match std::mem::replace(&mut segment.last, port).some() {
                    Some(earlier) => self.remove_between(earlier, port),
                    None => segment.first = port,
                }
            }
        }
        for segment in segments.iter_mut().filter(|segment| segment.first != none) {
            if let Some(prev) = self.prev(segment.first) {
                segment.floor = self.label(prev.node());
            }
            if let Some(next) = self.next(segment.last) {
                segment.ceiling.label = self.label(next.node());
            }
        }
        for &node in consumed {
            self.remove(node);
        }
    }

    fn remove_between(&mut self, mut at: Port, end: Port) {
        loop {
            at = self
                .next(at)
                .expect("the consumed gates are joined as in the pattern");
            if at == end {
                return;
            }
            assert!(
                self.is_placeholder(at.node()),
                "a gate stands on an inner edge"
            );
            self.remove(at.node());
        }
    }

    fn remove(&mut self, node: Node) {
        assert!(self.is_live(node), "a gate is consumed twice");
        self.change(node).label = VACANT;
        self.edit.removed.push(node);
    }

    /// Adds the gates of `made`, linked to each other, with labels between their neighbours' if
    /// there is room.
    fn build(&mut self, made: &Circuit, segments: &mut [Segment]) {
        for gate in made.gates.iter().rev() {
            let mut ceiling = Ceiling::OPEN;
            for &wire in gate.wires() {
                let above = segments[wire as usize].ceiling;
                ceiling.label = ceiling.label.min(above.label);
                ceiling.chain = ceiling.chain.max(above.chain + 1);
            }
            for &wire in gate.wires() {
                segments[wire as usize].ceiling = ceiling;
            }
            self.edit.ceilings.push(ceiling);
        }
        for gate in &made.gates {
            let node = self.allocate(&gate.op);
            let ceiling = self
                .edit
                .ceilings
                .pop()
                .expect("one was pushed for each gate");
            let floors = gate
                .wires()
                .iter()
                .map(|&wire| segments[wire as usize].floor);
            let label = ceiling.share(floors.max().unwrap_or(VACANT));
            let mut links = Links::unlinked(label, [NO_WIRE; 2]);
            for (side, &wire) in gate.wires().iter().enumerate() {
                let port = Port::new(node, side);
                let segment = &mut segments[wire as usize];
                links.wires[side] = self.wires(segment.first.node())[segment.first.side()];
                links.prev[side] = std::mem::replace(&mut segment.last_made, port);
                match links.prev[side].some() {
                    Some(prev) => self.links[prev.node().index()].next[prev.side()] = port,
                    None => segment.first_made = port,
                }
                segment.floor = label;
            }
            *self.change(node) = links;
        }
    }

    fn allocate(&mut self, op: &regraft_circuit::Op) -> Node {
        let node = if let Some(node) = self.vacant.pop() {
            self.ops.replace(node, op);
            node
        } else {
            self.ops.push(op);
            self.links.push(Links::unlinked(VACANT, [NO_WIRE; 2]));
            Node(self.links.len() as u32 - 1)
        };
        self.edit.added.push(node);
        self.edit.suspects.push(node);
        node
    }

    /// Joins a segment's new gates to its neighbours. A neighbour may be a removed gate of another
    /// segment on the same wire; the link is then read from there when that segment's turn comes.
    fn attach(&mut self, segment: &Segment) {
        let prev = self.prev(segment.first).unwrap_or(Port::NONE);
        let next = self.next(segment.last).unwrap_or(Port::NONE);
        if segment.first_made == Port::NONE {
            self.join(prev, next);
            self.edit.suspects.extend(prev.some().map(Port::node));
        } else {
            self.join(prev, segment.first_made);
            self.join(segment.last_made, next);
        }
    }

    fn join(&mut self, from: Port, to: Port) {
        if from != Port::NONE {
            self.change(from.node()).next[from.side()] = to;
        }
        if to != Port::NONE {
            self.change(to.node()).prev[to.side()] = from;
        }
    }
}
