//! A circuit as entanglers and rotations alone, each port with the axis that it keeps.
//!
//! Every entangler has a *time*, which rises along each wire. So the graph has no cycle.

use std::ops::{Index, IndexMut};

use crate::frames::{Axis, Local};

/// First come each wire's start and end, then the rotations, and then each entangler's two ports.
pub(crate) type PortIx = u32;

/// The time of a rotation, which has none.
pub(crate) const TIMELESS: u32 = 0;
/// The times of a start and an end that nothing outside holds.
const OPEN_TIMES: [u32; 2] = [1, u32::MAX];

#[derive(Clone, Copy)]
#[repr(align(16))]
pub(crate) struct Port {
    /// Before it and after it.
    pub beside: [PortIx; 2],
    pub time: u32,
    /// The wire that it started on, until a permutation is made without [`Web::relabel`].
    pub wire: u16,
    /// 0 at a start and an end.
    pub axis: Axis,
    /// From the axes here to those at the next port.
    pub exit: Local,
}

#[derive(Clone)]
pub(crate) struct Web {
    ports: Vec<Port>,
    /// The first port of a rotation, and of an entangler.
    pub rotations: PortIx,
    pub entanglers: PortIx,
}

impl Index<PortIx> for Web {
    type Output = Port;

    #[inline(always)]
    fn index(&self, port: PortIx) -> &Port {
        &self.ports[port as usize]
    }
}

impl IndexMut<PortIx> for Web {
    #[inline(always)]
    fn index_mut(&mut self, port: PortIx) -> &mut Port {
        &mut self.ports[port as usize]
    }
}

impl Web {
    /// Each wire's start leads to its end, and the rotations are on no wire.
    pub fn new(wires: usize, rotations: usize) -> Self {
        let (edges, count) = (
            2 * wires as PortIx,
            (2 * wires + rotations).next_multiple_of(2) as PortIx,
        );
        let port = |at: PortIx| Port {
            beside: [at ^ 1; 2],
            time: if at < edges {
                OPEN_TIMES[at as usize % 2]
            } else {
                TIMELESS
            },
            wire: (at / 2) as u16,
            axis: 0,
            exit: Local::IDENTITY,
        };
        Self {
            ports: (0..count).map(port).collect(),
            rotations: edges,
            entanglers: count,
        }
    }

    pub fn wires(&self) -> usize {
        self.rotations as usize / 2
    }

    /// The number of entanglers.
    #[inline]
    pub fn cost(&self) -> usize {
        (self.ports.len() - self.entanglers as usize) / 2
    }

    /// Whether nothing outside holds either end of the wire, so that it may change places with others.
    pub fn is_open(&self, wire: usize) -> bool {
        [0, 1].map(|end| self.ports[2 * wire + end].time) == OPEN_TIMES
    }

    /// Whether it is a start or an end.
    #[inline]
    pub fn is_edge(&self, port: PortIx) -> bool {
        port < self.rotations
    }

    #[inline]
    pub fn is_entangler(&self, port: PortIx) -> bool {
        port >= self.entanglers
    }

    /// The nearest port that has a time, after `port` or before it.
    #[inline]
    pub fn timed(&self, mut port: PortIx, forwards: bool) -> PortIx {
        loop {
            port = self[port].beside[usize::from(forwards)];
            if self[port].time != TIMELESS {
                return port;
            }
        }
    }

    /// The next port that has a time, and how often the axis changes on the way there.
    #[inline]
    pub fn next_timed(&self, mut port: PortIx) -> (PortIx, u32) {
        let mut turns = 0;
        loop {
            let Port {
                beside, exit, axis, ..
            } = self[port];
            port = beside[1];
            turns += u32::from(exit.of(axis) != self[port].axis);
            if self[port].time != TIMELESS {
                return (port, turns);
            }
        }
    }

    #[inline]
    pub fn join(&mut self, early: PortIx, late: PortIx) {
        self[early].beside[1] = late;
        self[late].beside[0] = early;
    }

    /// Joins a port on to `last`, in the axes that lead on from there.
    #[inline]
    pub fn append(&mut self, port: PortIx, last: PortIx, axis: Axis) {
        self.join(last, port);
        (self[port].axis, self[port].exit, self[port].wire) =
            (axis, Local::IDENTITY, self[last].wire);
    }

    /// The same before whatever follows `last`.
    #[inline]
    pub fn insert(&mut self, port: PortIx, last: PortIx, axis: Axis) {
        self.join(port, self[last].beside[1]);
        self.append(port, last, axis);
    }

    #[inline]
    pub fn take_out(&mut self, port: PortIx) {
        let ([early, late], exit) = (self[port].beside, self[port].exit);
        self[early].exit = self[early].exit.then(exit);
        self.join(early, late);
    }

    /// Gives all that follows `port` its wire, and returns the wire whose end that leads to.
    pub fn relabel(&mut self, mut port: PortIx) -> usize {
        let wire = self[port].wire;
        loop {
            port = self[port].beside[1];
            if self.is_edge(port) {
                return port as usize / 2;
            }
            self[port].wire = wire;
        }
    }

    /// A new entangler on no wire, by its first port.
    pub fn add_entangler(&mut self) -> PortIx {
        self.ports.extend([self.ports[0]; 2]);
        self.ports.len() as PortIx - 2
    }

    /// Forgets an entangler that is on no wire. The last one takes its number.
    pub fn remove_entangler(&mut self, first: PortIx) {
        let last = self.ports.len() as PortIx - 2;
        for side in (0..2).filter(|_| first != last) {
            let port = self[last + side];
            self[first + side] = port;
            self.join(port.beside[0], first + side);
            self.join(first + side, port.beside[1]);
        }
        self.ports.truncate(last as usize);
    }

    /// Sets the time of a port, and of an entangler's other one.
    #[inline]
    pub fn set_time(&mut self, port: PortIx, time: u32) {
        let other = port ^ u32::from(self.is_entangler(port));
        (self[port].time, self[other].time) = (time, time);
    }

    /// The first port of each entangler, and the starts and ends that are held, in time order.
    pub fn order(&self) -> Vec<PortIx> {
        let edges =
            (0..self.rotations).filter(|&port| self[port].time != OPEN_TIMES[port as usize % 2]);
        let ports = edges.chain((self.entanglers..self.ports.len() as PortIx).step_by(2));
        let mut order =
            Vec::from_iter(ports.map(|port| u64::from(self[port].time) << 32 | u64::from(port)));
        order.sort_unstable();
        order.into_iter().map(|timed| timed as PortIx).collect()
    }

    /// Spreads times out evenly over these ports.
    pub fn set_times(&mut self, order: &[PortIx]) {
        let gap = u32::MAX / (order.len() as u32 + 2);
        (order.iter().zip(1..)).for_each(|(&port, place)| self.set_time(port, place * gap));
    }
}
