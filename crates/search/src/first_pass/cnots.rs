//! Steps that move CNOTs through a circuit and past each other.

use regraft_circuit::{Circuit, Kind};
use regraft_rules::RuleIx;

use super::PassRules;
use super::rules::ShuttleRules;
pub(super) use super::script::Name;
use super::script::Script;

#[derive(Clone, Copy)]
struct Named {
    kind: Kind,
    wires: [u32; 2],
}

pub(super) struct CnotProof<'a> {
    rules: &'a PassRules,
    moves: ShuttleRules,
    /// By name: those of the circuit in its order, and then the CNOTs that the steps add.
    gates: Vec<Named>,
    /// The gates on each wire.
    rows: Vec<Vec<Name>>,
    pub script: Script,
}

impl<'a> CnotProof<'a> {
    pub fn new(rules: &'a PassRules, circuit: &Circuit) -> Option<Self> {
        let (mut rows, mut gates) = (vec![Vec::new(); circuit.wires as usize], Vec::new());
        let mut script = Script::new(circuit.gates.len());
        for (place, gate) in (0..).zip(&circuit.gates) {
            let name = script.name(Some(place));
            (gate.wires().iter()).for_each(|&wire| rows[wire as usize].push(name));
            gates.push(Named {
                kind: gate.op.kind,
                wires: gate.wires,
            });
        }
        Some(Self {
            rules,
            moves: rules.shuttle?,
            gates,
            rows,
            script,
        })
    }

    pub fn wires(&self, gate: Name) -> [u32; 2] {
        self.gates[gate].wires
    }

    /// The gates that now stand on `wire`.
    pub fn row(&self, wire: u32) -> &[Name] {
        &self.rows[wire as usize]
    }

    /// Names a CNOT that the next step makes.
    pub fn new_cnot(&mut self, wires: [u32; 2]) -> Name {
        self.gates.push(Named {
            kind: self.moves.cnot,
            wires,
        });
        self.script.name(None)
    }

    pub fn place(&self, gate: Name, wire: u32) -> Option<usize> {
        self.rows[wire as usize].iter().position(|&at| at == gate)
    }

    /// A step that consumes one CNOT or two, and makes `new`.
    pub fn step(&mut self, rule: RuleIx, old: &[Name], new: &[Name]) -> Option<()> {
        let [first, last] = [old.first()?, old.last()?].map(|&gate| self.wires(gate));
        let others = last.into_iter().filter(|wire| !first.contains(wire));
        for wire in first.into_iter().chain(others) {
            let row = &mut self.rows[wire as usize];
            let from = row.iter().position(|gate| old.contains(gate))?;
            let to = row.iter().rposition(|gate| old.contains(gate))?;
            let is_here = |gate: &Name| self.gates[*gate].wires.contains(&wire);
            row.splice(from..=to, new.iter().copied().filter(is_here));
        }
        self.script.apply(rule, old[0], new);
        Some(())
    }

    /// Exchanges the gate at a place on `wire` with the next.
    pub fn exchange(&mut self, wire: u32, place: usize) -> Option<()> {
        let pair = self.rows[wire as usize].get_mut(place..place + 2)?;
        let (earlier, later) = (pair[0], pair[1]);
        pair.reverse();
        let face = |gate: Named| (gate.kind, usize::from(gate.wires[0] != wire));
        let rule = (self.rules).swap(face(self.gates[earlier]), face(self.gates[later]))?;
        self.script.apply(rule, earlier, &[later, earlier]);
        Some(())
    }

    /// Moves the gate along `wire` to the gap that is now before the place `gap`.
    pub fn bring(&mut self, gate: Name, wire: u32, gap: usize) -> Option<()> {
        let place = self.place(gate, wire)?;
        let mut exchanges = (gap..place).rev().chain(place..gap.saturating_sub(1));
        exchanges.try_for_each(|place| self.exchange(wire, place))
    }

    /// Turns a CNOT and its twin into that CNOT between two shuttles, and returns the later one.
    pub fn launch(&mut self, cnot: Name, twin: Name, side: usize) -> Option<Name> {
        let (own, other) = (self.gates[cnot].wires, self.gates[twin].wires[side]);
        let now = self.rows[other as usize].partition_point(|&gate| gate < cnot);
        self.bring(twin, other, now)?;
        let shared = own[1 - side];
        self.bring(twin, shared, self.place(cnot, shared)? + side)?;
        let (old, wires) = match side {
            0 => ([twin, cnot], [other, own[side]]),
            _ => ([cnot, twin], [own[side], other]),
        };
        let [left, shuttle] = [(); 2].map(|()| self.new_cnot(wires));
        self.step(self.moves.launch[side], &old, &[left, cnot, shuttle])?;
        Some(shuttle)
    }

    /// Carries the shuttle past a gate, if they meet, and returns the copy that this leaves, if any.
    pub fn pass(&mut self, shuttle: Name, gate: Name) -> Option<Option<Name>> {
        let ([from, onto], Named { kind, wires, .. }) =
            (self.gates[shuttle].wires, self.gates[gate]);
        if kind == self.moves.cnot && (wires[1] == from || wires[0] == onto) {
            let side = usize::from(wires[1] == from);
            let copy = self.new_cnot([[from, wires[1]], [wires[0], onto]][side]);
            let new = [[copy, gate, shuttle], [gate, copy, shuttle]][side];
            self.step(self.moves.copy[side], &[shuttle, gate], &new)?;
            return Some(Some(copy));
        }
        for wire in [from, onto].into_iter().filter(|wire| wires.contains(wire)) {
            self.exchange(wire, self.place(shuttle, wire)?)?;
        }
        Some(None)
    }

    /// Brings `twin` up to `cnot`, and cancels the two.
    pub fn cancel(&mut self, cnot: Name, twin: Name) -> Option<()> {
        let wires = self.wires(cnot);
        let is_later = self.place(twin, wires[0])? > self.place(cnot, wires[0])?;
        for wire in wires {
            let place = self.place(cnot, wire)?;
            self.bring(twin, wire, place + usize::from(is_later))?;
        }
        let face = (self.moves.cnot, 0);
        let old = if is_later { [cnot, twin] } else { [twin, cnot] };
        self.step(self.rules.merge(face, face)?, &old, &[])
    }
}
