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
