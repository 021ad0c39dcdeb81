//! The graph that the steps have made so far: a linked list of ports for each wire.

use std::ops::{Index, IndexMut};

use regraft_circuit::{Circuit, Kind, NO_WIRE};
use regraft_tile::faces::Face;
use regraft_tile::recorder::{Name, Recorder};

/// One side of a gate, or a mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct End(u32);

impl End {
    pub fn new(gate: Name, side: usize) -> Self {
        Self((2 * gate + side) as u32)
    }

    pub fn gate(self) -> Name {
        self.index() / 2
    }

    pub fn side(self) -> usize {
        self.index() % 2
    }

    /// The other side of a CNOT.
    pub fn far(self) -> Self {
        Self(self.0 ^ 1)
    }

    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// The marks on each wire, in their order. They are no gates, and steps know nothing of them.
#[derive(Clone, Copy)]
pub(super) enum Mark {
    /// Where the wire's ring of ports closes. The new gates follow.
    Ends,
    /// The residual's controls follow.
    Front,
    /// Its targets and X gates follow.
    Middle,
    /// The old gates follow.
    Back,
}

const MARKS: [Mark; 4] = [Mark::Ends, Mark::Front, Mark::Middle, Mark::Back];

/// What is yet to happen to a gate.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fate {
    Dropped,
    /// It becomes that gate, which is itself unless it is merged.
    Kept(Name),
    /// It is in the residual or among the new gates.
    Done,
    Cancelled,
}

#[derive(Clone, Copy)]
pub(super) struct Node {
    pub kind: Kind,
    pub wires: [u32; 2],
    pub fate: Fate,
    previous: [End; 2],
    next: [End; 2],
}

pub(super) struct Net {
    /// By name: the old gates in their order, the marks, and the gates that steps have added.
    nodes: Vec<Node>,
    first_mark: Name,
    pub wires: u32,
    pub recorder: Recorder,
}

impl Net {
    pub fn new(old: &Circuit) -> Self {
        let mut net = Self {
            nodes: Vec::with_capacity(2 * old.gates.len() + MARKS.len() * old.wires as usize),
            first_mark: old.gates.len(),
            wires: old.wires,
            recorder: Recorder::new(old.gates.len()),
        };
        for (place, gate) in (0..).zip(&old.gates) {
            net.push(gate.op.kind, gate.wires, Some(place));
        }
        for wire in 0..old.wires {
            for mark in MARKS {
                net.push(Kind::FENCE, [wire, NO_WIRE], None);
                net.insert_before(net.mark(wire, mark), net.mark(wire, Mark::Ends));
            }
        }
        for (name, gate) in old.gates.iter().enumerate() {
            for (side, &wire) in gate.wires().iter().enumerate() {
                net.insert_before(End::new(name, side), net.mark(wire, Mark::Ends));
            }
        }
        net
    }

    fn push(&mut self, kind: Kind, wires: [u32; 2], place: Option<u32>) -> Name {
        let name = self.recorder.name(place);
        let alone = [0, 1].map(|side| End::new(name, side));
        self.nodes.push(Node {
            kind,
            wires,
            fate: place.map_or(Fate::Done, |_| Fate::Dropped),
            previous: alone,
            next: alone,
        });
        name
    }

    /// Names a gate that the next step makes. Its ends have yet to be inserted.
    pub fn add(&mut self, kind: Kind, wires: [u32; 2]) -> Name {
        self.push(kind, wires, None)
    }

    /// More than the index of any end.
    pub fn end_count(&self) -> usize {
        2 * self.nodes.len()
    }

    pub fn mark(&self, wire: u32, mark: Mark) -> End {
        End::new(
            self.first_mark + MARKS.len() * wire as usize + mark as usize,
            0,
        )
    }

    pub fn is_mark(&self, end: End) -> bool {
        end.gate().wrapping_sub(self.first_mark) < MARKS.len() * self.wires as usize
    }

    pub fn wire(&self, end: End) -> u32 {
        self[end.gate()].wires[end.side()]
    }

    pub fn face(&self, end: End) -> Face {
        (self[end.gate()].kind, end.side())
    }

    pub fn ends(&self, gate: Name) -> impl DoubleEndedIterator<Item = End> + use<> {
        let arity = 1 + usize::from(self[gate].wires[1] != NO_WIRE);
        (0..arity).map(move |side| End::new(gate, side))
    }

    pub fn previous(&self, end: End) -> End {
        self[end.gate()].previous[end.side()]
    }

    pub fn next(&self, end: End) -> End {
        self[end.gate()].next[end.side()]
    }

    /// The gates that follow `end` on its wire, up to the next mark.
    pub fn after(&self, end: End) -> impl Iterator<Item = End> {
        let all = std::iter::successors(Some(self.next(end)), |&at| Some(self.next(at)));
        all.take_while(|&at| !self.is_mark(at))
    }

    fn link(&mut self, early: End, late: End) {
        self[early.gate()].next[early.side()] = late;
        self[late.gate()].previous[late.side()] = early;
    }

    pub fn remove(&mut self, end: End) {
        self.link(self.previous(end), self.next(end));
    }

    pub fn insert_before(&mut self, end: End, later: End) {
        self.link(self.previous(later), end);
        self.link(end, later);
    }

    pub fn insert_after(&mut self, end: End, earlier: End) {
        self.insert_before(end, self.next(earlier));
    }

    pub fn move_before(&mut self, end: End, later: End) {
        self.remove(end);
        self.insert_before(end, later);
    }
}

impl Index<Name> for Net {
    type Output = Node;

    fn index(&self, gate: Name) -> &Node {
        &self.nodes[gate]
    }
}

impl IndexMut<Name> for Net {
    fn index_mut(&mut self, gate: Name) -> &mut Node {
        &mut self.nodes[gate]
    }
}
