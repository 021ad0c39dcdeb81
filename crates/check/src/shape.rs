//! How the gates of a small connected circuit are wired, as a walk from its first gate.

use regraft_circuit::{Circuit, NO_WIRE};

/// One inner edge. Ports count as in a network: twice the gate's position, plus 0 or 1.
#[derive(Clone, Copy)]
pub(crate) struct Link {
    /// A port of a gate that an earlier link has reached.
    pub from: u32,
    /// The port at the edge's other end.
    pub to: u32,
    /// Whether `to` comes after `from` in time.
    pub forward: bool,
    /// Whether this is the first link to reach the gate of `to`.
    pub discovers: bool,
}

/// The wiring of a rule's left side or of a rewrite's `before`.
pub(crate) struct Shape {
    pub gates: usize,
    /// Every inner edge, once.
    pub links: Box<[Link]>,
    /// The last port on each wire.
    pub last_ports: Box<[u32]>,
}

const NONE: u32 = u32::MAX;

impl Shape {
    pub fn of(circuit: &Circuit) -> Option<Shape> {
        Shape::new(circuit.wires, circuit.gates.iter().map(|gate| gate.wires))
    }

    /// The shape of gates on these wires, if they are connected and leave no wire out.
    pub fn new(wires: u32, gates: impl ExactSizeIterator<Item = [u32; 2]>) -> Option<Shape> {
        let count = gates.len();
        if count == 0 || wires as usize > 2 * count {
            return None;
        }
        let mut last_ports = vec![NONE; wires as usize];
        // For each port, its neighbours backward and forward in time.
        let mut neighbours = vec![[NONE; 2]; 2 * count];
        for (port, wire) in (0..)
            .zip(gates.flatten())
            .filter(|&(_, wire)| wire != NO_WIRE)
        {
            let before = std::mem::replace(last_ports.get_mut(wire as usize)?, port);
            if before != NONE {
                neighbours[port as usize][0] = before;
                neighbours[before as usize][1] = port;
            }
        }
        let links = walk(&mut neighbours)?;
        (!last_ports.contains(&NONE)).then(|| Shape {
            gates: count,
            links,
            last_ports: last_ports.into(),
        })
    }
}

/// Whether [`Shape::of`] would find a shape, at a fraction of its cost. Wires must be in range.
pub(crate) fn is_connected(circuit: &Circuit) -> bool {
    if circuit.gates.is_empty() || circuit.wires as usize > 2 * circuit.gates.len() {
        return false;
    }
    // Each wire points towards the leader of the wires that gates have joined it to.
    let mut leaders: Vec<u32> = (0..circuit.wires).collect();
    let mut groups = circuit.wires;
    for gate in circuit.gates.iter().filter(|gate| gate.arity() == 2) {
        let [a, b] = gate.wires.map(|mut wire| {
            while leaders[wire as usize] != wire {
                leaders[wire as usize] = leaders[leaders[wire as usize] as usize];
                wire = leaders[wire as usize];
            }
            wire
        });
        leaders[a.max(b) as usize] = a.min(b);
        groups -= u32::from(a != b);
        if groups == 1 {
            break;
        }
    }
    groups == 1
}

/// Every edge, breadth first from gate 0, if that reaches every gate.
fn walk(neighbours: &mut [[u32; 2]]) -> Option<Box<[Link]>> {
    let mut reached = vec![false; neighbours.len() / 2];
    let mut order = Vec::with_capacity(reached.len());
    let mut links = Vec::with_capacity(neighbours.len());
    reached[0] = true;
    order.push(0);
    for position in 0..reached.len() {
        let gate: u32 = *order.get(position)?;
        for (from, side) in [
            (2 * gate, 0),
            (2 * gate, 1),
            (2 * gate + 1, 0),
            (2 * gate + 1, 1),
        ] {
            let to = neighbours[from as usize][side];
            if to == NONE {
                continue;
            }
            neighbours[to as usize][1 - side] = NONE;
            let discovers = !std::mem::replace(&mut reached[to as usize / 2], true);
            if discovers {
                order.push(to / 2);
            }
            links.push(Link {
                from,
                to,
                forward: side == 1,
                discovers,
            });
        }
    }
    Some(links.into())
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};
    use regraft_circuit::{Gate, Kind, Op};

    use super::*;

    #[test]
    fn just_the_connected_circuits_have_a_shape() {
        let (mut rng, mut connected) = (SmallRng::seed_from_u64(1), 0);
        for _ in 0..10_000 {
            let mut circuit = Circuit::new(rng.random_range(1..7));
            for _ in 0..rng.random_range(0..9) {
                let [a, b] = [0; 2].map(|_| rng.random_range(0..circuit.wires));
                let b = if a == b { NO_WIRE } else { b };
                circuit.gates.push(Gate::two(Op::plain(Kind(0)), a, b));
            }
            assert_eq!(is_connected(&circuit), Shape::of(&circuit).is_some());
            connected += usize::from(is_connected(&circuit));
        }
        assert!((2_000..8_000).contains(&connected), "{connected}");
    }
}
