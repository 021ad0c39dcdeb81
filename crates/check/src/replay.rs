//! A circuit in which parts are replaced one after another, each named by a gate's number.
//!
//! The starting gates are numbered from zero and each replacement numbers its gates next. This
//! serves both levels of a proof: the steps of a rewrite, and the diffs on the whole input.

use std::hint::select_unpredictable;

use regraft_circuit::{Circuit, Kind, Op};

use crate::error::{Difference, Mismatch};
use crate::network::{Network, Port, Slot};
use crate::shape::Shape;

#[derive(Clone)]
struct Numbered {
    op: Op,
    number: u32,
    /// Also true of slots that hold no gate.
    consumed: bool,
}

/// After any error a replay is of no further use.
pub(crate) struct Replay {
    network: Network<Numbered>,
    /// The slot of every gate so far, by number. A later gate may have taken it over.
    slots: Vec<Slot>,
    /// The gates that the last call of `find` matched.
    matched: Vec<Slot>,
    cursors: Vec<Port>,
}

impl Replay {
    /// Starts from `circuit`, whose wires must be in range. `room` is a guess at the gates to come.
    pub fn new(circuit: &Circuit, room: usize) -> Self {
        let filler = Numbered {
            op: Op::plain(Kind::FENCE),
            number: 0,
            consumed: true,
        };
        let network = Network::new(circuit.wires, circuit.gates.len(), filler);
        let mut replay = Self {
            cursors: network.ends().collect(),
            network,
            slots: Vec::with_capacity(circuit.gates.len() + room),
            matched: Vec::with_capacity(32),
        };
        for gate in &circuit.gates {
            replay.push(gate.op.clone(), gate.wires);
        }
        replay
    }

    /// How many gates have been numbered.
    #[inline]
    pub fn numbered(&self) -> usize {
        self.slots.len()
    }

    /// Roughly the memory in use.
    pub fn memory_bytes(&self) -> usize {
        size_of_val(self.slots.as_slice())
            + self.network.slots() * (size_of::<Numbered>() + 4 * size_of::<Port>())
    }

    #[inline(always)]
    fn push(&mut self, op: Op, wires: [u32; 2]) {
        let gate = Numbered {
            op,
            number: self.slots.len() as u32,
            consumed: false,
        };
        self.slots
            .push(self.network.insert(gate, wires, &mut self.cursors));
    }

    /// Finds and consumes distinct gates wired like `shape`, the first being gate `anchor`. The
    /// caller compares their operations, which settles their arities too, and then calls `replace`.
    #[inline]
    pub fn find(&mut self, shape: &Shape, anchor: u32) -> Result<(), Mismatch> {
        let first = *self
            .slots
            .get(anchor as usize)
            .ok_or(Mismatch::NoSuchGate)?;
        let gate = self.network.value(first);
        if gate.consumed || gate.number != anchor {
            return Err(Mismatch::Consumed);
        }
        self.matched.clear();
        self.matched.resize(shape.gates, first);
        let mut wired = true;
        for link in &shape.links {
            let found = self.network.neighbour(self.port(link.from), link.forward);
            let slot = &mut self.matched[link.to as usize / 2];
            *slot = select_unpredictable(link.discovers, found / 2, *slot);
            wired &= found == 2 * *slot + link.to % 2;
        }
        // This refuses an end marker, and a gate that was matched twice.
        for &slot in &self.matched {
            wired &= !std::mem::replace(&mut self.network.value_mut(slot).consumed, true);
        }
        if wired { Ok(()) } else { Err(Mismatch::Wiring) }
    }

    /// The network's port for a port of the shape last found.
    #[inline]
    fn port(&self, port: u32) -> Port {
        2 * self.matched[port as usize / 2] + port % 2
    }

    /// The operation of the gate matched at `position`.
    #[inline]
    pub fn op(&self, position: usize) -> &Op {
        &self.network.value(self.matched[position]).op
    }

    /// The numbers of the gates matched.
    pub fn numbers(&self) -> impl Iterator<Item = u32> {
        self.matched
            .iter()
            .map(|&slot| self.network.value(slot).number)
    }

    /// The wires of the gates matched. This walks each wire to its end, so it is slow.
    pub fn wires(&self) -> impl Iterator<Item = [u32; 2]> {
        self.matched
            .iter()
            .map(|&slot| [0, 1].map(|port| self.network.wire(2 * slot + port)))
    }

    /// Puts `gates`, which are on the wires of `shape`, in the place of the gates matched.
    #[inline]
    pub fn replace(&mut self, shape: &Shape, gates: impl Iterator<Item = (Op, [u32; 2])>) {
        self.cursors.clear();
        for &port in &shape.last_ports {
            self.cursors.push(self.port(port));
        }
        for (op, wires) in gates {
            self.push(op, wires);
        }
        for &slot in &self.matched {
            self.network.remove(slot);
        }
    }

    /// Checks that the gates are now those of `circuit`, wire by wire. A circuit is in time order,
    /// so this also shows that they form no cycle.
    pub fn compare(&self, circuit: &Circuit) -> Result<(), Difference> {
        let difference = self.first_difference(circuit);
        match difference {
            Err(_) if !self.network.sweep(|_, _| {}) => Err(Difference::Cycle),
            _ => difference,
        }
    }

    fn first_difference(&self, circuit: &Circuit) -> Result<(), Difference> {
        let network = &self.network;
        let mut cursors: Vec<Port> = network
            .ends()
            .map(|end| network.neighbour(end, true))
            .collect();
        if cursors.len() != circuit.wires as usize {
            return Err(Difference::Wires);
        }
        for (position, gate) in circuit.gates.iter().enumerate() {
            let slot = cursors[gate.wires[0] as usize] / 2;

            let mut equal = network.is_gate(2 * slot)
                && network.arity(slot) == gate.arity()
                && network.value(slot).op == gate.op;
            for (port, &wire) in (2 * slot..).zip(gate.wires()) {
                equal &= cursors[wire as usize] == port;
                cursors[wire as usize] = network.neighbour(port, true);
            }
            if !equal {
                return Err(Difference::Gate(position));
            }
        }
        if circuit.gates.len() == network.len() {
            Ok(())
        } else {
            Err(Difference::Missing)
        }
    }
}
