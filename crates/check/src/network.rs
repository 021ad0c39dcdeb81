//! Gates joined by wires, in any shape: the one graph type of the checker.
//!
//! Each wire is a ring of ports that passes through the wire's end marker. Ports are only ever
//! inserted into a ring or unlinked from it, so every port stays on exactly one wire, wires are
//! never permuted, and no loop can split off. Nothing here keeps the gates in time order: a
//! network may hold a cycle, which [`Network::sweep`] finds.

use std::collections::VecDeque;

use regraft_circuit::NO_WIRE;

/// Where a gate is kept. Slots are reused.
pub(crate) type Slot = u32;

/// One wire of one gate: twice its slot, plus 1 for its second wire.
pub(crate) type Port = u32;

/// What the second port of a one-wire gate links to. Slot 0 holds no gate.
const UNUSED: Port = 0;

/// The ports on either side of one port.
#[derive(Clone, Copy)]
struct Link {
    prev: Port,
    next: Port,
}

impl Link {
    const fn both(port: Port) -> Self {
        Self {
            prev: port,
            next: port,
        }
    }
}

/// Slot 0 is unused, slots `1..=wires` are the wires' end markers, and the rest hold gates.
#[derive(Clone)]
pub(crate) struct Network<T> {
    wires: u32,
    values: Vec<T>,
    /// By port. A gate's four links share a cache line.
    links: Vec<Link>,
    free: Vec<Slot>,
}

impl<T: Clone> Network<T> {
    /// Empty wires, with room for `gates`. `filler` is the value of slots that hold no gate.
    pub fn new(wires: u32, gates: usize, filler: T) -> Self {
        // A replacement inserts before it removes: without spare room the first would double every list.
        let markers = wires as usize + 1;
        let slots = markers + gates + gates / 16 + 32;
        let mut values = Vec::with_capacity(slots);
        values.resize(markers, filler);
        let mut links = Vec::with_capacity(2 * slots);
        links.extend((0..=wires).flat_map(|slot| [2 * slot, UNUSED].map(Link::both)));
        Self {
            wires,
            values,
            links,
            free: Vec::new(),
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
        self.values.len()
    }

    /// The gates next after the gate in `slot` on its wires, or those just before.
    #[inline]
    pub fn adjacent(&self, slot: Slot, forward: bool) -> impl Iterator<Item = Slot> {
        let ports = [
            self.neighbour(2 * slot, forward),
            self.neighbour(2 * slot + 1, forward),
        ];
        ports
            .into_iter()
            .filter(|&port| self.is_gate(port))
            .map(|port| port / 2)
    }

    /// The number of gates.
    pub fn len(&self) -> usize {
        self.values.len() - self.free.len() - self.wires as usize - 1
    }

    #[inline]
    pub fn value(&self, slot: Slot) -> &T {
        &self.values[slot as usize]
    }

    /// The number of wires of the gate in `slot`.
    pub fn arity(&self, slot: Slot) -> usize {
        1 + usize::from(self.links[2 * slot as usize + 1].next != UNUSED)
    }

    /// The wire of `port`, or `NO_WIRE` if it is unused, found by walking to the end marker.
    pub fn wire(&self, mut port: Port) -> u32 {
        while self.is_gate(port) {
            port = self.links[port as usize].next;
        }
        (port / 2).checked_sub(1).unwrap_or(NO_WIRE)
    }

    /// The port after `port` on its wire, or the one before.
    #[inline]
    pub fn neighbour(&self, port: Port, forward: bool) -> Port {
        let link = self.links[port as usize];
        if forward { link.next } else { link.prev }
    }

    /// Adds a gate after `cursors[w]` for each `w` of `wires`, and moves those cursors onto it.
    #[inline]
    pub fn insert(&mut self, value: T, wires: [u32; 2], cursors: &mut [Port]) -> Slot {
        let slot = self.allocate(value);
        self.link(2 * slot, &mut cursors[wires[0] as usize]);
        if wires[1] == NO_WIRE {
            self.links[2 * slot as usize + 1] = Link::both(UNUSED);
        } else {
            self.link(2 * slot + 1, &mut cursors[wires[1] as usize]);
        }
        slot
    }

    #[inline]
    fn allocate(&mut self, value: T) -> Slot {
        if let Some(slot) = self.free.pop() {
            self.values[slot as usize] = value;
            return slot;
        }
        self.values.push(value);
        self.links.extend([Link::both(UNUSED); 2]);
        self.values.len() as Slot - 1
    }

    #[inline]
    fn link(&mut self, port: Port, cursor: &mut Port) {
        let before = std::mem::replace(cursor, port);
        let after = std::mem::replace(&mut self.links[before as usize].next, port);
        self.links[after as usize].prev = port;
        self.links[port as usize].next = after;
        self.links[port as usize].prev = before;
    }

    /// Takes a gate out and closes the gap in each of its wires.
    #[inline]
    pub fn remove(&mut self, slot: Slot) {
        // An unused port links to `UNUSED` both ways, so unlinking it changes nothing.
        for port in [2 * slot as usize, 2 * slot as usize + 1] {
            let (before, after) = (self.links[port].prev, self.links[port].next);
            self.links[before as usize].next = after;
            self.links[after as usize].prev = before;
        }
        self.free.push(slot);
    }

    /// Visits the gates, with their wires, in a time order that depends on the graph alone.
    /// Returns false if a cycle kept some from being visited.
    #[must_use]
    pub fn sweep(&self, mut visit: impl FnMut(Slot, [u32; 2])) -> bool {
        // For a two-wire gate that one wire has reached: that wire plus one.
        let mut waiting = vec![0; self.values.len()];
        let mut queue: VecDeque<_> = self
            .ends()
            .map(|end| self.links[end as usize].next)
            .zip(0..)
            .collect();
        let mut visited = 0;
        while let Some((port, wire)) = queue.pop_front() {
            if !self.is_gate(port) {
                continue;
            }
            let slot = port as usize / 2;
            let next = [self.links[2 * slot].next, self.links[2 * slot + 1].next];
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
