//! One spelling for each rewrite, whatever the order of its gates and the names of its wires.

use regraft_circuit::{Circuit, Gate, NO_WIRE};

/// Stands for "no gate" in a table of neighbours.
pub(crate) const NONE: u32 = u32::MAX;

/// The neighbours of each gate of a circuit, by port.
struct Links {
    previous: Vec<[u32; 2]>,
    next: Vec<[u32; 2]>,
    last_on_wire: Vec<u32>,
}

impl Links {
    fn new(circuit: &Circuit) -> Self {
        let mut previous = vec![[NONE; 2]; circuit.gates.len()];
        let mut next = previous.clone();
        let mut last_on_wire = vec![NONE; circuit.wires as usize];
        for (index, gate) in circuit.gates.iter().enumerate() {
            for (port, &wire) in gate.wires().iter().enumerate() {
                let earlier = std::mem::replace(&mut last_on_wire[wire as usize], index as u32);
                previous[index][port] = earlier;
                if earlier != NONE {
                    let port = usize::from(circuit.gates[earlier as usize].wires[0] != wire);
                    next[earlier as usize][port] = index as u32;
                }
            }
        }
        Self {
            previous,
            next,
            last_on_wire,
        }
    }

    /// All gates, breadth first from `start`. Ports are ordered, so the start decides the walk.
    fn flood(&self, start: u32) -> Vec<u32> {
        let count = self.next.len();
        let mut seen = vec![false; count];
        let mut order = Vec::with_capacity(count);
        let mut done = 0;
        for seed in std::iter::once(start).chain(0..count as u32) {
            if !std::mem::replace(&mut seen[seed as usize], true) {
                order.push(seed);
            }
            while let Some(&gate) = order.get(done) {
                done += 1;
                for other in [self.next[gate as usize], self.previous[gate as usize]].as_flattened()
                {
                    if *other != NONE && !std::mem::replace(&mut seen[*other as usize], true) {
                        order.push(*other);
                    }
                }
            }
        }
        order
    }
}

/// Lists `roots` and their ancestors, each after its predecessors. `None` if they hold a cycle.
pub(crate) fn time_order(
    previous: &[[u32; 2]],
    roots: impl IntoIterator<Item = u32>,
) -> Option<Vec<u32>> {
    #[derive(Clone, Copy, PartialEq)]
    enum Visit {
        New,
        Open,
        Done,
    }
    let mut visits = vec![Visit::New; previous.len()];
    let mut order = Vec::with_capacity(previous.len());
    let mut stack = Vec::new();
    for root in roots {
        if root != NONE && visits[root as usize] == Visit::New {
            stack.push(root);
        }
        while let Some(&gate) = stack.last() {
            visits[gate as usize] = Visit::Open;
            let mut earlier = previous[gate as usize].into_iter();
            match earlier.find(|&other| other != NONE && visits[other as usize] != Visit::Done) {
                Some(other) if visits[other as usize] == Visit::Open => return None,
                Some(other) => stack.push(other),
                None => {
                    visits[gate as usize] = Visit::Done;
                    order.push(gate);
                    stack.pop();
                }
            }
        }
    }
    Some(order)
}

/// A circuit with its gates reordered and its wires renamed.
pub(crate) struct Respelled {
    pub circuit: Circuit,
    /// For each gate of `circuit`, its place in the circuit as it was given.
    pub origins: Vec<u32>,
}

/// The canonical spellings of a rewrite's two sides. `before` must use every wire.
pub(crate) fn canonical(before: &Circuit, after: &Circuit) -> (Respelled, Respelled) {
    let links = Links::new(before);
    let sources = (0..before.gates.len()).filter(|&gate| links.previous[gate] == [NONE; 2]);
    let least_op = sources.clone().map(|gate| &before.gates[gate].op).min();
    let (before, names) = sources
        .filter(|&gate| Some(&before.gates[gate].op) == least_op)
        .map(|start| {
            let mut names = vec![NO_WIRE; before.wires as usize];
            (
                respell(before, &links, links.flood(start as u32), &mut names),
                names,
            )
        })
        .min_by(|(a, _), (b, _)| spelling(&a.circuit).cmp(spelling(&b.circuit)))
        .expect("a circuit with a gate has a first gate");
    let links = Links::new(after);
    let mut ends = vec![NONE; names.len()];
    for (&name, &last) in names.iter().zip(&links.last_on_wire) {
        ends[name as usize] = last;
    }
    (before, respell(after, &links, ends, &mut { names }))
}

fn spelling(circuit: &Circuit) -> impl Iterator<Item = impl Ord> {
    circuit.gates.iter().map(|gate| (gate.wires, &gate.op))
}

/// Orders the gates from `roots`, and names unnamed wires in the order of their first use.
fn respell(circuit: &Circuit, links: &Links, roots: Vec<u32>, names: &mut [u32]) -> Respelled {
    let origins = time_order(&links.previous, roots).expect("a list of gates has no cycle");
    let mut named = 0;
    let mut rename = |wire: u32| match names.get_mut(wire as usize) {
        None => NO_WIRE,
        Some(name) => {
            if *name == NO_WIRE {
                *name = named;
                named += 1;
            }
            *name
        }
    };
    let gates = origins.iter().map(|&origin| {
        let gate = &circuit.gates[origin as usize];
        Gate {
            op: gate.op.clone(),
            wires: gate.wires.map(&mut rename),
        }
    });
    Respelled {
        circuit: Circuit {
            wires: circuit.wires,
            gates: gates.collect(),
        },
        origins,
    }
}
