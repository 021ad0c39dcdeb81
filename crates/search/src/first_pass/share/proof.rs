//! The steps of a shuttle's trip.

use regraft_circuit::{Circuit, Kind};
use regraft_diff::Step;
use regraft_diff::graph::{Node, Port};
use regraft_rules::RuleIx;

use super::{REACH, Trip};
use crate::first_pass::PassRules;
use crate::first_pass::rules::ShuttleRules;
use crate::shape::Tokened;

/// Every gate that the trip's steps consume, in time order.
pub(super) fn gates(tile: &Tokened, trip: &Trip) -> Option<Vec<Node>> {
    let graph = &tile.graph;
    let time = |node: Node| (graph.label(node), node);
    let mut gates = Vec::new();
    // Takes the gates on the wire of `port` from that port out to two times.
    let mut take = |port: Port, from, to| {
        let way = |forwards| tile.along(port, forwards).take(4 * REACH).map(Port::node);
        gates.push(port.node());
        gates.extend(way(false).take_while(|&node| time(node) >= from));
        gates.extend(way(true).take_while(|&node| time(node) <= to));
    };
    let (from, to, &[xor, twin]) = (time(trip.first), time(trip.last), trip.pairs.first()?);
    take(Port::new(xor, trip.side), from, to);
    let twins = trip.pairs.iter().map(|&[_, twin]| time(twin));
    let (earliest, latest) = (twins.clone().min()?, twins.max()?);
    take(
        Port::new(twin, trip.side),
        from.min(earliest),
        to.max(latest),
    );
    for &[xor, twin] in &trip.pairs {
        take(Port::new(xor, 1 - trip.side), time(twin), time(twin));
    }
    graph.sort(&mut gates);
    gates.dedup();
    Some(gates)
}

/// The steps for `circuit`, which is the cut of `nodes`.
pub(super) fn prove(
    rules: &PassRules,
    circuit: &Circuit,
    nodes: &[Node],
    trip: &Trip,
) -> Option<Vec<Step>> {
    let name = |node| nodes.iter().position(|&other| other == node);
    let pairs = (trip.pairs.iter()).map(|&[xor, twin]| Some([name(xor)?, name(twin)?]));
    let pairs: Vec<[Name; 2]> = pairs.collect::<Option<_>>()?;
    let (first, last, [xor, twin]) = (name(trip.first)?, name(trip.last)?, *pairs.first()?);
    let mut proof = Proof::new(rules, circuit)?;
    let shuttle = match first == xor {
        true => proof.launch(xor, twin, trip.side)?,
        false => first,
    };
    let mut copies = Vec::new();
    for gate in first + 1..=last {
        if proof.gates[gate].wires == proof.gates[shuttle].wires {
            proof.cancel(shuttle, gate)?;
        } else if !(first == xor && gate == twin)
            && let Some(copy) = proof.pass(shuttle, gate)?
            && let Some(&[_, twin]) = pairs.iter().find(|[xor, _]| *xor == gate)
        {
            copies.push([copy, twin]);
        }
    }
    for [copy, twin] in copies {
        proof.cancel(copy, twin)?;
    }
    Some(proof.steps)
}

/// A gate's place in the circuit, or after those, among the xors that the steps add. A gate keeps
/// its name while steps move it about.
type Name = usize;

#[derive(Clone, Copy)]
struct Named {
    kind: Kind,
    wires: [u32; 2],
    /// What the next step must call it.
    number: u32,
}

struct Proof<'a> {
    rules: &'a PassRules,
    moves: ShuttleRules,
    gates: Vec<Named>,
    /// The gates on each wire.
    rows: Vec<Vec<Name>>,
    steps: Vec<Step>,
    numbered: u32,
}

impl<'a> Proof<'a> {
    fn new(rules: &'a PassRules, circuit: &Circuit) -> Option<Self> {
        let (mut rows, mut gates) = (vec![Vec::new(); circuit.wires as usize], Vec::new());
        for (name, gate) in circuit.gates.iter().enumerate() {
            (gate.wires().iter()).for_each(|&wire| rows[wire as usize].push(name));
            gates.push(Named {
                kind: gate.op.kind,
                wires: gate.wires,
                number: name as u32,
            });
        }
        Some(Self {
            rules,
            moves: rules.shuttle?,
            numbered: gates.len() as u32,
            gates,
            rows,
            steps: Vec::new(),
        })
    }

    /// Names an xor that the next step makes.
    fn new_xor(&mut self, wires: [u32; 2]) -> Name {
        self.gates.push(Named {
            kind: self.moves.xor,
            wires,
            number: 0,
        });
        self.gates.len() - 1
    }

    fn place(&self, gate: Name, wire: u32) -> Option<usize> {
        self.rows[wire as usize].iter().position(|&at| at == gate)
    }

    fn record(&mut self, rule: RuleIx, anchor: Name, made: &[Name]) {
        let anchor = self.gates[anchor].number;
        self.steps.push(Step { rule, anchor });
        for &gate in made {
            self.gates[gate].number = self.numbered;
            self.numbered += 1;
        }
    }

    /// A step that consumes two xors and makes `new`.
    fn step(&mut self, rule: RuleIx, old: [Name; 2], new: &[Name]) -> Option<()> {
        let mut wires = old.map(|gate| self.gates[gate].wires).concat();
        wires.sort_unstable();
        wires.dedup();
        for wire in wires {
            let row = &mut self.rows[wire as usize];
            let from = row.iter().position(|gate| old.contains(gate))?;
            let to = row.iter().rposition(|gate| old.contains(gate))?;
            let is_here = |gate: &Name| self.gates[*gate].wires.contains(&wire);
            row.splice(from..=to, new.iter().copied().filter(is_here));
        }
        self.record(rule, old[0], new);
        Some(())
    }

    /// Exchanges the gate at a place on `wire` with the next.
    fn exchange(&mut self, wire: u32, place: usize) -> Option<()> {
        let pair = self.rows[wire as usize].get_mut(place..place + 2)?;
        let (earlier, later) = (pair[0], pair[1]);
        pair.reverse();
        let face = |gate: Named| (gate.kind, usize::from(gate.wires[0] != wire));
        let rule = (self.rules).swap(face(self.gates[earlier]), face(self.gates[later]))?;
        self.record(rule, earlier, &[later, earlier]);
        Some(())
    }

    /// Moves the gate along `wire` to the gap that is now before the place `gap`.
    fn bring(&mut self, gate: Name, wire: u32, gap: usize) -> Option<()> {
        let place = self.place(gate, wire)?;
        let mut exchanges = (gap..place).rev().chain(place..gap.saturating_sub(1));
        exchanges.try_for_each(|place| self.exchange(wire, place))
    }

    /// Turns an xor and its twin into that xor between two shuttles, and returns the later one.
    fn launch(&mut self, xor: Name, twin: Name, side: usize) -> Option<Name> {
        let (own, other) = (self.gates[xor].wires, self.gates[twin].wires[side]);
        let now = self.rows[other as usize].partition_point(|&gate| gate < xor);
        self.bring(twin, other, now)?;
        let shared = own[1 - side];
        self.bring(twin, shared, self.place(xor, shared)? + side)?;
        let (old, wires) = match side {
            0 => ([twin, xor], [other, own[side]]),
            _ => ([xor, twin], [own[side], other]),
        };
        let [left, shuttle] = [(); 2].map(|()| self.new_xor(wires));
        self.step(self.moves.launch[side], old, &[left, xor, shuttle])?;
        Some(shuttle)
    }

    /// Carries the shuttle past a gate, if they meet, and returns the copy that this leaves, if any.
    fn pass(&mut self, shuttle: Name, gate: Name) -> Option<Option<Name>> {
        let ([from, onto], Named { kind, wires, .. }) =
            (self.gates[shuttle].wires, self.gates[gate]);
        if kind == self.moves.xor && (wires[1] == from || wires[0] == onto) {
            let side = usize::from(wires[1] == from);
            let copy = self.new_xor([[from, wires[1]], [wires[0], onto]][side]);
            let new = [[copy, gate, shuttle], [gate, copy, shuttle]][side];
            self.step(self.moves.copy[side], [shuttle, gate], &new)?;
            return Some(Some(copy));
        }
        for wire in [from, onto].into_iter().filter(|wire| wires.contains(wire)) {
            self.exchange(wire, self.place(shuttle, wire)?)?;
        }
        Some(None)
    }

    /// Brings `twin` up to `xor`, and cancels the two.
    fn cancel(&mut self, xor: Name, twin: Name) -> Option<()> {
        let mut is_later = false;
        for wire in self.gates[xor].wires {
            let place = self.place(xor, wire)?;
            is_later = self.place(twin, wire)? > place;
            self.bring(twin, wire, place + usize::from(is_later))?;
        }
        let face = (self.moves.xor, 0);
        let old = if is_later { [xor, twin] } else { [twin, xor] };
        self.step(self.rules.merge(face, face)?, old, &[])
    }
}
