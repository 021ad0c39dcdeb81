//! A circuit in which parts are replaced one after another, each named by a gate's number.
//!
//! The starting gates are numbered from zero and each replacement numbers its gates next. This
//! serves both levels of a proof: the steps of a rewrite, and the diffs on the whole input.

use regraft_circuit::{Angle, Circuit, DenseWires, Gate, Gates, Kind, NO_WIRE, Op};

use crate::error::{Difference, Mismatch};
use crate::network::{Network, Port, Slot};
use crate::shape::Shape;

/// With its links it fills half a cache line.
#[derive(Clone, Copy)]
struct Numbered {
    kind: Kind,
    /// Whether its angle is just these `turns`. If not, that is in [`Replay::angles`].
    is_turns: bool,
    turns: u64,
    number: u32,
    /// Also true of slots that hold no gate.
    consumed: bool,
}

/// After any error a replay is of no further use.
pub(crate) struct Replay {
    network: Network<Numbered>,
    wires: DenseWires,
    /// By slot, as far as the last that has needed one.
    angles: Vec<Angle>,
    /// The slot of every gate so far, by number. A later gate may have taken it over.
    slots: Vec<Slot>,
    /// The slots of the left side that was last found, and then of its right side.
    matched: Vec<Slot>,
    /// The number of gates of that left side.
    found: usize,
    /// The memory of the angles in all slots, less that of the starting gates'. An angle counts for
    /// each gate that shares it.
    angle_bytes: isize,
}

/// The network's port for a port of a shape whose gates are in `slots`.
#[inline(always)]
fn port_in(slots: &[Slot], port: u32) -> Port {
    2 * slots[port as usize / 2] + port % 2
}

impl Replay {
    /// Starts from `circuit`, whose wires must be in range. `room` is a guess at the gates to come.
    pub fn new(circuit: &Circuit, room: usize) -> Self {
        let wires = DenseWires::of(circuit);
        let circuit = wires.narrow(circuit);
        let filler = Numbered {
            kind: Kind::FENCE,
            is_turns: true,
            turns: 0,
            number: 0,
            consumed: true,
        };
        let mut replay = Self {
            network: Network::new(circuit.wires, circuit.gates.len(), filler),
            wires,
            angles: Vec::new(),
            slots: Vec::with_capacity(circuit.gates.len() + room),
            matched: vec![0; 32],
            found: 0,
            angle_bytes: 0,
        };
        let mut cursors: Vec<Port> = replay.network.ends().collect();
        for gate in &circuit.gates {
            let slot = replay.add(gate.op.clone());
            for (port, &wire) in (2 * slot..).zip(gate.wires()) {
                let last = std::mem::replace(&mut cursors[wire as usize], port);
                replay.network.join(last, port);
            }
        }
        for (last, end) in cursors.into_iter().zip(replay.network.ends()) {
            replay.network.join(last, end);
        }
        replay.angle_bytes = 0;
        replay
    }

    /// How many gates have been numbered.
    #[inline]
    pub fn numbered(&self) -> usize {
        self.slots.len()
    }

    /// Roughly the memory in use, but for the angles that it started with.
    #[inline]
    pub fn memory_bytes(&self) -> usize {
        size_of_val(self.slots.as_slice())
            + self.network.slots() * (size_of::<Numbered>() + 4 * size_of::<Port>())
            + size_of_val(self.angles.as_slice())
            + self.angle_bytes.max(0) as usize
    }

    #[inline(always)]
    fn add(&mut self, op: Op) -> Slot {
        let (slot, gate) = self.network.allocate();
        let turns = op.angle.as_turns();
        *gate = Numbered {
            kind: op.kind,
            is_turns: turns.is_some(),
            turns: turns.unwrap_or(0),
            number: self.slots.len() as u32,
            consumed: false,
        };
        self.slots.push(slot);
        if turns.is_none() {
            self.keep_angle(slot as usize, op.angle);
        }
        slot
    }

    #[inline(never)]
    fn keep_angle(&mut self, slot: usize, angle: Angle) {
        if slot >= self.angles.len() {
            self.angles.resize(slot + 32, Angle::ZERO);
        }
        self.angle_bytes += angle.heap_bytes() as isize - self.angles[slot].heap_bytes() as isize;
        self.angles[slot] = angle;
    }

    #[inline(always)]
    fn op_in(&self, slot: Slot) -> Op {
        let gate = self.network.value(slot);
        match gate.is_turns {
            true => Op::new(gate.kind, Angle::from_turns(gate.turns)),
            false => Op::new(gate.kind, self.angles[slot as usize].clone()),
        }
    }

    #[inline(always)]
    fn holds(&self, slot: Slot, op: &Op) -> bool {
        let gate = self.network.value(slot);
        gate.kind == op.kind
            && match gate.is_turns {
                true => op.angle.as_turns() == Some(gate.turns),
                false => op.angle == self.angles[slot as usize],
            }
    }

    /// Finds and consumes distinct gates wired like `shape`, the first being gate `anchor`. The
    /// caller compares their operations, which settles their arities too, and then calls `replace`.
    #[inline(always)]
    pub fn find(&mut self, shape: &Shape, anchor: u32) -> Result<(), Mismatch> {
        let first = *self
            .slots
            .get(anchor as usize)
            .ok_or(Mismatch::NoSuchGate)?;
        let gate = self.network.value(first);
        if gate.consumed || gate.number != anchor {
            return Err(Mismatch::Consumed);
        }
        self.found = shape.gates[0];
        if self.matched.len() < shape.gates[0] + shape.gates[1] {
            self.matched.resize(shape.gates[0] + shape.gates[1], 0);
        }
        let matched = &mut self.matched[..];
        matched[0] = first;
        self.network.value_mut(first).consumed = true;
        let (discovering, closing) = shape.links.split_at(self.found - 1);
        for link in discovering {
            let found = (self.network).neighbour(port_in(matched, link.from), link.forward);
            // This refuses an end marker, and a gate that is matched already.
            let is_taken = std::mem::replace(&mut self.network.value_mut(found / 2).consumed, true);
            if is_taken || found % 2 != link.to % 2 {
                return Err(Mismatch::Wiring);
            }
            matched[link.to as usize / 2] = found / 2;
        }
        for link in closing {
            let found = (self.network).neighbour(port_in(matched, link.from), link.forward);
            if found != port_in(matched, link.to) {
                return Err(Mismatch::Wiring);
            }
        }
        Ok(())
    }

    /// The operation of the gate matched at `position`.
    #[inline(always)]
    pub fn op(&self, position: usize) -> Op {
        self.op_in(self.matched[position])
    }

    /// Whether that is `op`.
    #[inline(always)]
    pub fn has_op(&self, position: usize, op: &Op) -> bool {
        self.holds(self.matched[position], op)
    }

    /// The number of wires of the gate matched at `position`.
    pub fn arity(&self, position: usize) -> usize {
        self.network.arity(self.matched[position])
    }

    /// The numbers of the gates matched.
    pub fn numbers(&self) -> impl Iterator<Item = u32> {
        self.matched[..self.found]
            .iter()
            .map(|&slot| self.network.value(slot).number)
    }

    /// The wires of the gates matched. This walks each wire to its end, so it is slow.
    pub fn wires(&self) -> impl Iterator<Item = [u32; 2]> {
        let wire = |port| match self.network.wire(port) {
            NO_WIRE => NO_WIRE,
            dense => self.wires.original(dense),
        };
        (self.matched[..self.found].iter()).map(move |&slot| [2 * slot, 2 * slot + 1].map(wire))
    }

    /// Puts the right side of `shape` in the place of the gates matched. `op` gives the operation
    /// at each position, which must take as many wires as the shape gives it.
    #[inline(always)]
    pub fn replace(&mut self, shape: &Shape, op: impl Fn(usize, &Self) -> Op) {
        let [left, right] = shape.gates;
        for position in 0..right {
            self.matched[left + position] = self.add(op(position, self));
        }
        let (matched, network) = (&self.matched[..], &mut self.network);
        let ports = |[first, second]: [u32; 2]| [port_in(matched, first), port_in(matched, second)];
        for &edge in &shape.edges {
            let [earlier, later] = ports(edge);
            network.join(earlier, later);
        }
        // One at a time, since two of them may be neighbours on one wire of the network.
        for &(old, new) in &shape.wires {
            network.swap(ports(old), new.map(ports));
        }
        for &slot in &matched[..left] {
            network.release(slot);
        }
    }

    /// The gates in an order that depends on the graph alone, unless they form a cycle.
    pub fn circuit(&self) -> Option<Circuit> {
        let mut circuit = Circuit::new(self.wires.count());
        circuit.gates.reserve_exact(self.network.len());
        let is_acyclic = self.network.sweep(|slot, wires| {
            let op = self.op_in(slot);
            circuit.gates.push(Gate { op, wires });
        });
        is_acyclic.then(|| self.wires.widen(circuit))
    }

    /// The number of each gate of [`Replay::circuit`].
    pub fn order(&self) -> Vec<u32> {
        let mut numbers = Vec::new();
        let _is_acyclic =
            (self.network).sweep(|slot, _| numbers.push(self.network.value(slot).number));
        numbers
    }

    /// By number, the position of each live gate in [`Replay::circuit`].
    pub fn places(&self) -> Vec<u32> {
        let mut places = vec![0; self.numbered()];
        (self.order().into_iter().zip(0..))
            .for_each(|(number, place)| places[number as usize] = place);
        places
    }

    /// Checks that the gates are now those of `circuit`, wire by wire. A circuit is in time order,
    /// so this also shows that they form no cycle.
    pub fn compare(&self, circuit: &impl Gates) -> Result<(), Difference> {
        let difference = self.first_difference(circuit);
        match difference {
            Err(_) if !self.network.sweep(|_, _| {}) => Err(Difference::Cycle),
            _ => difference,
        }
    }

    fn first_difference(&self, circuit: &impl Gates) -> Result<(), Difference> {
        let network = &self.network;
        let mut cursors: Vec<Port> = network
            .ends()
            .map(|end| network.neighbour(end, true))
            .collect();
        if self.wires.declared() != circuit.width() {
            return Err(Difference::Wires);
        }
        let mut pass = |gate: &Gate| {
            let slot = cursors[self.wires.dense(gate.wires[0])? as usize] / 2;
            let mut equal = network.is_gate(2 * slot)
                && network.arity(slot) == gate.arity()
                && self.holds(slot, &gate.op);
            for (port, &wire) in (2 * slot..).zip(gate.wires()) {
                let cursor = &mut cursors[self.wires.dense(wire)? as usize];
                equal &= std::mem::replace(cursor, network.neighbour(port, true)) == port;
            }
            equal.then_some(())
        };
        let mut passed = 0;
        for slice in circuit.slices() {
            if let Some(at) = slice.iter().position(|gate| pass(gate).is_none()) {
                return Err(Difference::Gate(passed + at));
            }
            passed += slice.len();
        }
        if passed == network.len() {
            Ok(())
        } else {
            Err(Difference::Missing)
        }
    }
}
