//! Gates joined by wires, in any shape: the one graph type of the checker.
//!
//! Each wire is a ring of ports that passes through the wire's end marker. Ports are only ever
//! inserted into a ring or unlinked from it, singly or in stretches, so every port stays on exactly
//! one wire, wires are never permuted, and no loop can split off. Nothing here keeps the gates in time order: a
//! network may hold a cycle, which [`Network::sweep`] finds.

use std::collections::VecDeque;

use regraft_circuit::NO_WIRE;

/// Where a gate is kept. Slots are reused.
pub(crate) type Slot = u32;

/// One wire of one gate: twice its slot, plus 1 for its second wire.
pub(crate) type Port = u32;

/// What the second port of a one-wire gate links to. Slot 0 holds no gate.
const UNUSED: Port = 0;

/// The ports on either side of one port: at [`PREV`] and at [`NEXT`].
type Link = [Port; 2];
const PREV: usize = 0;
const NEXT: usize = 1;

/// A gate and the links of its two ports, which are read together.
#[derive(Clone)]
struct Node<T> {
    links: [Link; 2],
    value: T,
}

/// Slot 0 is unused, slots `1..=wires` are the wires' end markers, and the rest hold gates.
#[derive(Clone)]
pub(crate) struct Network<T> {
    wires: u32,
    nodes: Vec<Node<T>>,
    free: Vec<Slot>,
}

impl<T: Clone> Network<T> {
    /// Empty wires, with room for `gates`. `filler` is the value of slots that hold no gate.
    pub fn new(wires: u32, gates: usize, filler: T) -> Self {
        // Without spare room the list would soon be copied. Room that is never touched costs nothing.
        let mut nodes = Vec::with_capacity(wires as usize + gates + gates / 2 + 32);
        nodes.extend((0..=wires).map(|slot| Node {
            links: [[2 * slot; 2], [UNUSED; 2]],
            value: filler.clone(),
        }));
        Self {
            wires,
            nodes,
            free: Vec::with_capacity(32),
        }
    }

    /// Every wire's end marker: the port before its first gate and after its last.
    pub fn ends(&self) -> impl Iterator<Item = Port> + use<T> {
        (1..self.wires + 1).map(|slot| 2 * slot)
    }

    /// Whether `port` belongs to a gate.
    #[inline]
    pub fn is_gate(&self, port: Port) -> bool {
        port / 2 > self.wires
    }

    /// Whether the gate in `slot` is still on its wires.
    pub fn is_live(&self, slot: Slot) -> bool {
        self.neighbour(self.neighbour(2 * slot, true), false) == 2 * slot
    }

    /// One more than the highest slot ever used.
    pub fn slots(&self) -> usize {
        self.nodes.len()
    }

    /// The gates next after the gate in `slot` on its wires, or those just before.
    #[inline]
    pub fn adjacent(&self, slot: Slot, forward: bool) -> impl Iterator<Item = Slot> {
        let beside = self.beside(slot, forward).into_iter();
        beside.filter(|&other| self.is_gate(2 * other))
    }

    /// The number of gates.
    pub fn len(&self) -> usize {
        self.nodes.len() - self.free.len() - self.wires as usize - 1
    }

    #[inline]
    pub fn value(&self, slot: Slot) -> &T {
        &self.nodes[slot as usize].value
    }

    #[inline]
    pub fn value_mut(&mut self, slot: Slot) -> &mut T {
        &mut self.nodes[slot as usize].value
    }

    /// The slots next after the gate in `slot`, or just before. Some may hold no gate.
    #[inline]
    pub fn beside(&self, slot: Slot, forward: bool) -> [Slot; 2] {
        (self.nodes[slot as usize].links).map(|link| link[usize::from(forward)] / 2)
    }

    /// The number of wires of the gate in `slot`.
    pub fn arity(&self, slot: Slot) -> usize {
        1 + usize::from(self.neighbour(2 * slot + 1, true) != UNUSED)
    }

    /// The wire of `port`, or `NO_WIRE` if it is unused, found by walking to the end marker.
    pub fn wire(&self, mut port: Port) -> u32 {
        while self.is_gate(port) {
            port = self.neighbour(port, true);
        }
        (port / 2).checked_sub(1).unwrap_or(NO_WIRE)
    }

    /// The port after `port` on its wire, or the one before.
    #[inline]
    pub fn neighbour(&self, port: Port, forward: bool) -> Port {
        self.nodes[port as usize / 2].links[port as usize % 2][usize::from(forward)]
    }

    #[inline]
    fn link(&mut self, port: Port) -> &mut Link {
        &mut self.nodes[port as usize / 2].links[port as usize % 2]
    }

    /// Adds a gate after `cursors[w]` for each `w` of `wires`, and moves those cursors onto it.
    #[inline(always)]
    pub fn insert(&mut self, value: T, wires: [u32; 2], cursors: &mut [Port]) -> Slot {
        let (slot, place) = self.allocate();
        *place = value;
        self.splice(&mut cursors[wires[0] as usize], 2 * slot);
        if wires[1] != NO_WIRE {
            self.splice(&mut cursors[wires[1] as usize], 2 * slot + 1);
        }
        slot
    }

    #[inline(always)]
    fn splice(&mut self, cursor: &mut Port, port: Port) {
        let after = self.neighbour(*cursor, true);
        self.join(std::mem::replace(cursor, port), port);
        self.join(port, after);
    }

    /// A slot for a gate that is on no wire yet. The caller sets its value and joins its ports.
    #[inline(always)]
    pub fn allocate(&mut self) -> (Slot, &mut T) {
        let slot = self.free.pop().unwrap_or_else(|| self.grow());
        let node = &mut self.nodes[slot as usize];
        node.links[1] = [UNUSED; 2];
        (slot, &mut node.value)
    }

    #[inline(always)]
    fn grow(&mut self) -> Slot {
        self.nodes.push(Node {
            links: [[UNUSED; 2]; 2],
            value: self.nodes[0].value.clone(),
        });
        self.nodes.len() as Slot - 1
    }

    /// Makes `later` the port after `earlier`.
    #[inline(always)]
    pub fn join(&mut self, earlier: Port, later: Port) {
        self.link(earlier)[NEXT] = later;
        self.link(later)[PREV] = earlier;
    }

    /// Puts the ports from `new[0]` to `new[1]`, or none, in the place of a stretch of one wire.
    #[inline(always)]
    pub fn swap(&mut self, [first, last]: [Port; 2], new: Option<[Port; 2]>) {
        let (before, after) = (self.neighbour(first, false), self.neighbour(last, true));
        match new {
            Some([first, last]) => {
                self.join(before, first);
                self.join(last, after);
            }
            None => self.join(before, after),
        }
    }

    /// Frees the slot of a gate whose ports have been swapped out.
    #[inline(always)]
    pub fn release(&mut self, slot: Slot) {
        self.free.push(slot);
    }

    /// Takes a gate out and closes the gap in each of its wires.
    #[inline(always)]
    pub fn remove(&mut self, slot: Slot) {
        // An unused port links to `UNUSED` both ways, so unlinking it changes nothing.
        for port in [2 * slot, 2 * slot + 1] {
            let [before, after] = *self.link(port);
            self.join(before, after);
        }
        self.release(slot);
    }

    /// Visits the gates, with their wires, in a time order that depends on the graph alone.
    /// Returns false if a cycle kept some from being visited.
    #[must_use]
    pub fn sweep(&self, mut visit: impl FnMut(Slot, [u32; 2])) -> bool {
        // For a two-wire gate that one wire has reached: that wire plus one.
        let mut waiting = vec![0; self.nodes.len()];
        let mut queue: VecDeque<_> = self
            .ends()
            .map(|end| self.neighbour(end, true))
            .zip(0..)
            .collect();
        let mut visited = 0;
        while let Some((port, wire)) = queue.pop_front() {
            if !self.is_gate(port) {
                continue;
            }
            let slot = port as usize / 2;
            let next = self.nodes[slot].links.map(|link| link[NEXT]);
            let mut wires = [wire, NO_WIRE];
            if next[1] != UNUSED {
                let Some(other) = std::mem::replace(&mut waiting[slot], wire + 1).checked_sub(1)
                else {
                    continue;
                };
                wires = if port % 2 == 0 {
                    [wire, other]
                } else {
                    [other, wire]
                };
                queue.push_back((next[1], wires[1]));
            }
            queue.push_back((next[0], wires[0]));
            visit(port / 2, wires);
            visited += 1;
        }
        visited == self.len()
    }
}
