//! A circuit without the one-qubit gates that only permute axes: links, rotations and walls.
//!
//! Every port names the axis that it keeps. Each node has a time of its own, so that any stretch of
//! time on any wires can be replaced with no fear of a cycle.

use bytemuck::{Zeroable, zeroed_box};
use fastrand::Rng;
use regraft_rules::Axis;

use crate::guide::{Mark, Operator, Operators, pass};
use crate::window::{Pool, PortIx, Slot, Table};

/// A place in time. The low 16 bits are the node's slot, so no two are equal.
pub(super) type Time = u64;

/// The least room that a new node needs on either side.
pub(super) const TICK: Time = 1 << 17;

/// The axis of a port that nothing may pass: a fence, or the end of a wire.
pub(super) const WALL: Axis = 0;

/// The wire of a port that is not there. Wires are numbered from 1.
pub(super) const NO_WIRE: u16 = 0;

#[derive(Clone, Copy, Default, Zeroable)]
pub(super) struct Port {
    /// The time of the port's node.
    pub time: Time,
    /// The ports before and after.
    pub beside: [PortIx; 2],
    pub wire: u16,
    pub axis: Axis,
}

pub(crate) struct Skeleton {
 pub level: f32, pub moves: [u64; 2],
    pub ports: Box<Table<Port>>,
    /// Slot `w` holds the start and the end of wire `w`.
    pub slots: Pool,
    /// Under a guide, the operator of each port. For a wall, the window's port.
    pub operators: Box<Table<Operator>>,
    pub wires: u16,
    pub links: usize,
}

impl Skeleton {
    pub fn new() -> Self {
        Self { level: 2.0, moves: [0; 2], ports: zeroed_box(), operators: zeroed_box(), slots: Pool::default(), wires: 0, links: 0 }
    }

    /// Starts again with empty wires.
    pub fn clear(&mut self, wires: u16) {
        self.slots.clear();
        (self.wires, self.links) = (wires, 0);
        for wire in 1..=wires {
            let start = 2 * self.slots.take();
            for (port, time) in [(start, 0), (start + 1, Time::MAX)] {
                self.ports[port] = Port { time, beside: [start, start + 1], wire, axis: WALL };
            }
        }
    }

    /// Adds a node at the end of its wires. Times are to be set by [`Skeleton::spread`].
    pub fn push(&mut self, ports: [(u16, Axis); 2]) -> Slot {
        let slot = self.slots.take();
        for (port, (wire, axis)) in (2 * slot..).zip(ports) {
            self.ports[port] = Port { time: slot.into(), beside: [0; 2], wire, axis };
            if wire != NO_WIRE {
                self.join(self.ports[2 * wire + 1].beside[0], port);
                self.join(port, 2 * wire + 1);
            }
        }
        self.links += usize::from(self.is_link(slot));
        slot
    }

    #[inline]
    pub fn is_live(&self, slot: Slot) -> bool {
        self.ports[2 * slot].wire != NO_WIRE
    }

    /// Whether a live node is a link.
    #[inline]
    pub fn is_link(&self, slot: Slot) -> bool {
        self.ports[2 * slot + 1].axis != WALL
    }

    /// The live nodes, in time order.
    pub fn in_order(&self) -> Vec<Slot> {
        let nodes = self.wires + 1..=self.slots.highest;
        let mut slots: Vec<Slot> = nodes.filter(|&slot| self.is_live(slot)).collect();
        slots.sort_unstable_by_key(|&slot| self.ports[2 * slot].time);
        slots
    }

    /// Spaces the nodes evenly in time.
    pub fn spread(&mut self) {
        let slots = self.in_order();
        let step = Time::MAX / (slots.len() as Time + 1);
        for (rank, slot) in (1..).zip(slots) {
            self.set_time(slot, rank * step);
        }
    }

    /// Gives a node a time less than half a [`TICK`] from `time`, and returns it.
    #[inline]
    pub fn set_time(&mut self, slot: Slot, time: Time) -> Time {
        let time = time & !0xffff | Time::from(slot);
        (self.ports[2 * slot].time, self.ports[2 * slot + 1].time) = (time, time);
        time
    }

    #[inline]
    pub fn join(&mut self, before: PortIx, after: PortIx) {
        self.ports[before].beside[1] = after;
        self.ports[after].beside[0] = before;
    }

    /// Moves a node to a random time, past any others that commute with it.
    #[inline]
    pub fn slide(&mut self, slot: Slot, rng: &mut Rng) {
        let ports = 2 * slot..2 * slot + 1 + u16::from(self.ports[2 * slot + 1].wire != NO_WIRE);
        let (mut earliest, mut latest) = (0, Time::MAX);
        for port in ports.clone() {
            earliest = earliest.max(self.blocker(port, 0));
            latest = latest.min(self.blocker(port, 1));
        }
        let Some(room) = (latest - earliest).checked_sub(2 * TICK) else {
            return;
        };
        let time = self.set_time(slot, earliest + TICK + (room >> 16) * (rng.u64(..) >> 48));
        for port in ports {
            let [mut before, mut after] = self.ports[port].beside;
            self.join(before, after);
            while self.ports[before].time > time {
                (before, after) = (self.ports[before].beside[0], before);
            }
            while self.ports[after].time < time {
                (before, after) = (after, self.ports[after].beside[1]);
            }
            self.join(before, port);
            self.join(port, after);
        }
    }

    /// The time of the first port on one side that `port` cannot pass, or else of one far off.
    #[inline]
    fn blocker(&self, port: PortIx, side: usize) -> Time {
        const FAR: usize = 24;
        let own = self.ports[port];
        let mut other = self.ports[own.beside[side]];
        for _ in 0..FAR {
            if other.axis != own.axis || own.axis == WALL {
                break;
            }
            other = self.ports[other.beside[side]];
        }
        other.time
    }

    /// Works out the operator of each port, and returns the mark of each link.
    pub fn marks(&mut self) -> Vec<Mark> {
        let mut wires: Vec<_> = (0..=self.wires).map(Operators::at_start).collect();
        let mut marks = Vec::with_capacity(self.links);
        for slot in self.in_order() {
            let ports = [2 * slot, 2 * slot + 1];
            let at = ports.map(|port| usize::from(self.ports[port].wire));
            let axes = ports.map(|port| self.ports[port].axis);
            if axes[0] == WALL {
                [wires[at[0]], wires[at[1]]] = ports.map(|port| self.operators_after(port));
                continue;
            }
            let operators = pass(&mut wires, at, axes, false);
            [self.operators[ports[0]], self.operators[ports[1]]] = operators;
            marks.extend(self.is_link(slot).then(|| Mark::new(operators)));
        }
        marks
    }

    /// The operators just after `port`. Two ports that keep different axes settle them.
    #[inline]
    pub fn operators_after(&self, mut port: PortIx) -> Operators {
        let (axis, own, mut factor) = (self.ports[port].axis, self.operators[port], 0);
        while self.ports[port].axis == axis && axis != WALL {
            factor ^= self.operators[port ^ 1];
            port = self.ports[port].beside[0];
        }
        let mut operators = match self.ports[port].axis {
            WALL if port / 2 <= self.wires => Operators::at_start(port / 2),
            WALL => Operators::after_wall(self.operators[port] as PortIx),
            other => Operators::with([(axis, own), (other, self.operators[port])]),
        };
        operators.pass(axis, factor);
        operators
    }

    /// Renames the axes from `port` up to the next wall.
    pub fn rename(&mut self, mut port: PortIx, names: [Axis; 4]) {
        while self.ports[port].axis != WALL {
            let entry = &mut self.ports[port];
            (entry.axis, port) = (names[usize::from(entry.axis & 3)], entry.beside[1]);
        }
    }
}
