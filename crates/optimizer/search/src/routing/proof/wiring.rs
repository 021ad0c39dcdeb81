//! A graph of gates that follows steps as they are written. It may have cycles on the way.

use std::ops::Index;

use regraft_circuit::{Circuit, Gate, Kind, NO_WIRE, Op};
use regraft_passes::unswap::Stepper;
use regraft_rules::{Library, MAX_GATES, MAX_WIRES, RuleIx};
use regraft_tile::recorder::Recorder;

/// Where a gate is kept. One that a step only moves stays in its slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Slot(pub u32);

/// A piece of wire between two ports.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct EdgeIx(pub u32);

/// A gate and one of its sides.
pub(super) type Port = (Slot, usize);

#[derive(Clone, Copy)]
pub(super) struct Edge {
    pub from: Port,
    pub to: Port,
    pub wire: u32,
}

/// A gate, or a fence at an end of a wire.
pub(super) struct Cell {
    pub op: Op,
    pub arity: usize,
    pub inputs: [EdgeIx; 2],
    pub outputs: [EdgeIx; 2],
    /// What the steps call it.
    pub number: u32,
}

const NOWHERE: Port = (Slot(u32::MAX), 0);

pub(super) struct Wiring<'a> {
    library: &'a Library,
    cells: Vec<Cell>,
    edges: Vec<Edge>,
    vacant_slots: Vec<Slot>,
    vacant_edges: Vec<EdgeIx>,
    /// The fence at the start of each wire.
    starts: Vec<Slot>,
    /// The gates that the latest step made.
    made: Vec<Slot>,
    pub recorder: Recorder,
}

impl Index<Slot> for Wiring<'_> {
    type Output = Cell;
    fn index(&self, slot: Slot) -> &Cell {
        &self.cells[slot.0 as usize]
    }
}

impl Index<EdgeIx> for Wiring<'_> {
    type Output = Edge;
    fn index(&self, edge: EdgeIx) -> &Edge {
        &self.edges[edge.0 as usize]
    }
}

impl<'a> Wiring<'a> {
    /// Gate `i` is in slot `i`.
    pub fn new(library: &'a Library, circuit: &Circuit) -> Self {
        let mut this = Self {
            library,
            cells: Vec::new(),
            edges: Vec::new(),
            vacant_slots: Vec::new(),
            vacant_edges: Vec::new(),
            starts: Vec::new(),
            made: Vec::new(),
            recorder: Recorder::new(circuit.gates.len()),
        };
        let firsts: Vec<EdgeIx> = (0..circuit.wires).map(|wire| this.mint(wire)).collect();
        let mut open = firsts.clone();
        for (gate, number) in circuit.gates.iter().zip(0..) {
            let slot = this.make(gate.op.clone(), gate.arity(), number);
            for (side, &wire) in gate.wires().iter().enumerate() {
                let output = this.mint(wire);
                this.attach(
                    (slot, side),
                    std::mem::replace(&mut open[wire as usize], output),
                    output,
                );
            }
        }
        for (first, last) in firsts.into_iter().zip(open) {
            let [start, end] = [(); 2].map(|()| this.make(Op::plain(Kind::FENCE), 1, u32::MAX));
            let nothing = this.mint(NO_WIRE);
            this.attach((start, 0), nothing, first);
            this.attach((end, 0), last, nothing);
            this.starts.push(start);
        }
        this
    }

    pub fn edge_count(&self) -> usize {
        self.edges.len()
    }

    pub fn first_edge(&self, wire: u32) -> EdgeIx {
        self[self.starts[wire as usize]].outputs[0]
    }

    /// The side of the gate that is on `wire`.
    pub fn side(&self, slot: Slot, wire: u32) -> usize {
        usize::from(self[self[slot].inputs[0]].wire != wire)
    }

    /// The wire at each side of a two-qubit gate.
    pub fn wires(&self, slot: Slot) -> [u32; 2] {
        self[slot].inputs.map(|edge| self[edge].wire)
    }

    pub fn next(&self, (slot, side): Port) -> Port {
        self[self[slot].outputs[side]].to
    }

    pub fn prev(&self, (slot, side): Port) -> Port {
        self[self[slot].inputs[side]].from
    }

    fn mint(&mut self, wire: u32) -> EdgeIx {
        let (from, to) = (NOWHERE, NOWHERE);
        EdgeIx(put(
            &mut self.edges,
            self.vacant_edges.pop().map(|it| it.0),
            Edge { from, to, wire },
        ))
    }

    fn make(&mut self, op: Op, arity: usize, number: u32) -> Slot {
        let (inputs, outputs) = ([EdgeIx(0); 2], [EdgeIx(0); 2]);
        let cell = Cell {
            op,
            arity,
            inputs,
            outputs,
            number,
        };
        Slot(put(
            &mut self.cells,
            self.vacant_slots.pop().map(|it| it.0),
            cell,
        ))
    }

    fn attach(&mut self, port: Port, input: EdgeIx, output: EdgeIx) {
        let cell = &mut self.cells[port.0.0 as usize];
        (cell.inputs[port.1], cell.outputs[port.1]) = (input, output);
        self.edges[input.0 as usize].to = port;
        self.edges[output.0 as usize].from = port;
    }

    /// Writes a step and returns the gates that it makes. Each pair of `kept` is a gate of the left
    /// side and the same gate on the right, as every gate with an angle must be. Each gate of the left
    /// side must follow an earlier one on some wire, and the caller knows that they match.
    pub fn apply(&mut self, ix: RuleIx, anchor: Slot, kept: &[(usize, usize)]) -> &[Slot] {
        let rule = self.library.rule(ix).expect("the rule is the library's");
        let numbers = (self.recorder).record(ix, self[anchor].number, rule.right.len());
        let mut matched = [anchor; MAX_GATES];
        let mut stretches = [None::<(EdgeIx, EdgeIx)>; MAX_WIRES];
        for (at, pattern) in rule.left.iter().enumerate() {
            let followed = pattern
                .wires()
                .iter()
                .find_map(|&wire| stretches[usize::from(wire)]);
            matched[at] = followed.map_or(anchor, |(_, last)| self[last].to.0);
            let &Cell {
                inputs, outputs, ..
            } = &self[matched[at]];
            debug_assert_eq!(self[matched[at]].op.kind, pattern.kind);
            for (side, &wire) in pattern.wires().iter().enumerate() {
                let stretch = &mut stretches[usize::from(wire)];
                debug_assert!(stretch.is_none_or(|(_, last)| last == inputs[side]));
                self.vacant_edges.extend(stretch.map(|(_, last)| last));
                *stretch = Some((
                    stretch.map_or(inputs[side], |(first, _)| first),
                    outputs[side],
                ));
            }
        }
        let is_dropped = |at: &usize| kept.iter().all(|(left, _)| left != at);
        (self.vacant_slots).extend(
            (0..rule.left.len())
                .filter(is_dropped)
                .map(|at| matched[at]),
        );
        let mut lasts = [usize::MAX; MAX_WIRES];
        for (at, pattern) in rule.right.iter().enumerate() {
            (pattern.wires().iter()).for_each(|&wire| lasts[usize::from(wire)] = at);
        }
        self.made.clear();
        for ((at, pattern), number) in rule.right.iter().enumerate().zip(numbers) {
            let slot = match kept.iter().find(|(_, right)| *right == at) {
                Some(&(left, _)) => {
                    self.cells[matched[left].0 as usize].number = number;
                    matched[left]
                }
                None => self.make(Op::plain(pattern.kind), pattern.arity(), number),
            };
            for (side, wire) in pattern.wires().iter().copied().map(usize::from).enumerate() {
                let (input, end) = stretches[wire].expect("the left side uses every wire");
                let output = if lasts[wire] == at {
                    end
                } else {
                    self.mint(self[input].wire)
                };
                self.attach((slot, side), input, output);
                stretches[wire] = Some((output, end));
            }
            self.made.push(slot);
        }
        for (input, end) in stretches
            .into_iter()
            .flatten()
            .filter(|(input, end)| input != end)
        {
            let (slot, side) = self[end].to;
            self.attach((slot, side), input, self[slot].outputs[side]);
            self.vacant_edges.push(end);
        }
        &self.made
    }

    /// The gates in a time order that keeps to that of `slots` as far as it can. `None` if there is a cycle.
    pub fn to_circuit(&self, slots: impl Iterator<Item = Slot>) -> Option<Circuit> {
        let mut circuit = Circuit::new(self.starts.len() as u32);
        let mut is_vacant = vec![false; self.cells.len()];
        (self.vacant_slots.iter()).for_each(|slot| is_vacant[slot.0 as usize] = true);
        let mut is_done: Vec<bool> = self
            .cells
            .iter()
            .map(|cell| !cell.op.kind.is_gate())
            .collect();
        let all = (0..self.cells.len() as u32).map(Slot);
        for slot in slots.chain(all).filter(|slot| !is_vacant[slot.0 as usize]) {
            let mut stack = vec![slot];
            while let Some(&slot) = stack.last().filter(|slot| !is_done[slot.0 as usize]) {
                let cell = &self[slot];
                let mut earlier = (0..cell.arity).map(|side| self.prev((slot, side)).0);
                if let Some(earlier) = earlier.find(|earlier| !is_done[earlier.0 as usize]) {
                    (stack.len() < self.cells.len()).then(|| stack.push(earlier))?;
                    continue;
                }
                let wire = |side: usize| {
                    if side < cell.arity {
                        self[cell.inputs[side]].wire
                    } else {
                        NO_WIRE
                    }
                };
                circuit.gates.push(Gate {
                    op: cell.op.clone(),
                    wires: [0, 1].map(wire),
                });
                is_done[slot.0 as usize] = true;
                stack.pop();
            }
        }
        Some(circuit)
    }
}

/// Puts `entry` in a vacant place of `table`, or else at its end, and returns that place.
fn put<T>(table: &mut Vec<T>, vacant: Option<u32>, entry: T) -> u32 {
    match vacant {
        Some(at) => table[at as usize] = entry,
        None => table.push(entry),
    }
    vacant.unwrap_or(table.len() as u32 - 1)
}

impl Stepper<Slot> for Wiring<'_> {
    fn step<const N: usize>(&mut self, rule: RuleIx, anchor: Slot) -> [Slot; N] {
        let made = self.apply(rule, anchor, &[]);
        std::array::from_fn(|at| made[at])
    }

    fn pass(&mut self, rule: RuleIx, swap: Slot) -> Slot {
        self.apply(rule, swap, &[(3, 0)])[1]
    }
}
