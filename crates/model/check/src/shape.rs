//! How the gates on the two sides of a replacement are wired.

use regraft_circuit::{Circuit, NO_WIRE};

/// One inner edge of the left side. Ports count as in a network: twice the gate's position, plus 0 or 1.
#[derive(Clone, Copy)]
pub(crate) struct Link {
    /// A port of a gate that an earlier link has reached.
    pub from: u32,
    /// The port at the edge's other end.
    pub to: u32,
    /// Whether `to` comes after `from` in time.
    pub forward: bool,
}

/// The first and the last port that one side has on a wire.
pub(crate) type Stretch = [u32; 2];

/// The wiring of a rule or of a rewrite. The right side's gates are counted after the left's.
pub(crate) struct Shape {
    /// The numbers of gates on the left and on the right.
    pub gates: [usize; 2],
    /// Every inner edge of the left side, once, as a walk from its first gate. The edges that reach a new
    /// gate come first, one for each gate but that one.
    pub links: Box<[Link]>,
    /// Every inner edge of the right side, from its earlier port to its later.
    pub edges: Box<[[u32; 2]]>,
    /// For each wire, its stretch on the left and on the right.
    pub wires: Box<[(Stretch, Option<Stretch>)]>,
}

const NONE: u32 = u32::MAX;

/// Each wire's stretch, for gates whose ports count from `first_port`. Shows `edge` each inner edge.
fn trace(
    wires: u32,
    gates: impl Iterator<Item = [u32; 2]>,
    first_port: u32,
    mut edge: impl FnMut(u32, u32),
) -> Option<Vec<Option<Stretch>>> {
    let mut stretches = vec![None::<Stretch>; wires as usize];
    for (ends, first) in gates.zip((first_port..).step_by(2)) {
        for (port, wire) in (first..).zip(ends).filter(|&(_, wire)| wire != NO_WIRE) {
            match stretches.get_mut(wire as usize)? {
                Some([_, last]) => edge(std::mem::replace(last, port), port),
                empty => *empty = Some([port; 2]),
            }
        }
    }
    Some(stretches)
}

impl Shape {
    pub fn of(before: &Circuit, after: &Circuit) -> Option<Shape> {
        let sides = [before, after].map(|side| side.gates.iter().map(|gate| gate.wires));
        Shape::new(before.wires, sides)
    }

    /// The shape of two sides on these wires, if the left is connected and leaves no wire out.
    pub fn new(
        wires: u32,
        [left, right]: [impl ExactSizeIterator<Item = [u32; 2]>; 2],
    ) -> Option<Shape> {
        let gates = [left.len(), right.len()];
        if gates[0] == 0 || wires as usize > 2 * gates[0] {
            return None;
        }
        // For each port, its neighbours backward and forward in time.
        let mut neighbours = vec![[NONE; 2]; 2 * gates[0]];
        let old = trace(wires, left, 0, |earlier, later| {
            neighbours[later as usize][0] = earlier;
            neighbours[earlier as usize][1] = later;
        })?;
        let mut edges = Vec::with_capacity(2 * gates[1]);
        let new = trace(wires, right, 2 * gates[0] as u32, |earlier, later| {
            edges.push([earlier, later]);
        })?;
        let wires = old.into_iter().zip(new).map(|(old, new)| Some((old?, new)));
        Some(Shape {
            gates,
            links: walk(&mut neighbours)?,
            edges: edges.into(),
            wires: wires.collect::<Option<_>>()?,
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
    let (mut links, mut closing) = (
        Vec::<Link>::with_capacity(neighbours.len()),
        Vec::with_capacity(reached.len()),
    );
    reached[0] = true;
    for position in 0..reached.len() {
        let gate = match position.checked_sub(1) {
            Some(link) => links.get(link)?.to / 2,
            None => 0,
        };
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
            let was_reached = std::mem::replace(&mut reached[to as usize / 2], true);
            let (list, forward) = (
                if was_reached {
                    &mut closing
                } else {
                    &mut links
                },
                side == 1,
            );
            list.push(Link { from, to, forward });
        }
    }
    links.append(&mut closing);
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
            assert_eq!(
                is_connected(&circuit),
                Shape::of(&circuit, &circuit).is_some()
            );
            connected += usize::from(is_connected(&circuit));
        }
        assert!((2_000..8_000).contains(&connected), "{connected}");
    }
}
