//! Putting commuting gates in the order of a route, with no swaps.

use regraft_circuit::{Circuit, Gate, Op};
use regraft_route::{Kinds, Task};
use regraft_rules::Step;
use regraft_tile::recorder::Recorder;

use super::Prover;
use super::wiring::Slot;
use crate::Memory;

impl Memory {
    /// The gates that [`Memory::sorted`] takes, unless the library lacks its rules.
    pub fn routing_kinds(&self) -> Option<Kinds> {
        self.routing_rules.as_ref().map(|rules| rules.kinds)
    }

    /// `circuit` with each `rzz` as two CNOTs, the steps that lead there, and the number that those give
    /// each gate. `None` if routing knows no `rzz`.
    pub fn expanded(&self, circuit: &Circuit) -> Option<(Circuit, Vec<Step>, Vec<u32>)> {
        let (rzz, kinds) = (self.pass_rules.rzz.as_ref()?, self.routing_kinds()?);
        let mut recorder = Recorder::new(circuit.gates.len());
        let (mut expanded, mut numbers) = (Circuit::new(circuit.wires), Vec::new());
        for (gate, number) in circuit.gates.iter().zip(0..) {
            if gate.op.kind == rzz.kind {
                let cnot = Gate::two(Op::plain(kinds.cnot), gate.wires[0], gate.wires[1]);
                let rz = Gate::one(Op::new(kinds.rz, gate.op.angle.clone()), gate.wires[1]);
                expanded.gates.extend([cnot.clone(), rz, cnot]);
                numbers.extend(recorder.record(rzz.expand, number, 3));
            } else {
                expanded.gates.push(gate.clone());
                numbers.push(number);
            }
        }
        Some((expanded, recorder.finish().ok()?, numbers))
    }

    /// The `circuit` of a `task` with its interactions in the `order` of some route, and the steps that
    /// lead there. The gates of each interaction stand together. Those that the order calls whole are gadgets, and
    /// each becomes one `rzz`.
    pub fn sorted(
        &self,
        (circuit, task): (&Circuit, &Task),
        order: impl Iterator<Item = (usize, bool)>,
    ) -> Option<(Circuit, Vec<Step>)> {
        let mut prover = Prover::new(&self.library, self.routing_rules.as_ref()?, circuit);
        prover.find_heads(0);
        for it in &task.interactions {
            if let Some(ends) = it.gadget.map(|[_, second]| [it.gate, second].map(Slot)) {
                prover.gadgets.extend(ends.map(|slot| (slot, ends)));
            }
        }
        let mut whole = Vec::new();
        for (number, is_whole) in order {
            let first = Slot(task.interactions[number].gate);
            prover.reach(first)?;
            whole.extend(is_whole.then_some((prover.emitted.len(), first)));
            prover.interact(first)?;
        }
        (0..circuit.wires).try_for_each(|wire| prover.emit_locals(wire))?;
        let mut sorted = prover.wiring.to_circuit(prover.emitted.into_iter())?;
        let mut is_kept = vec![true; sorted.gates.len()];
        for (at, first) in whole {
            let (rzz, anchor) = (self.pass_rules.rzz.as_ref()?, prover.wiring[first].number);
            prover.wiring.recorder.record(rzz.contract(), anchor, 1);
            sorted.gates[at].op = Op::new(rzz.kind, sorted.gates[at + 1].op.angle.clone());
            is_kept[at + 1..at + 3].fill(false);
        }
        let mut is_kept = is_kept.into_iter();
        sorted.gates.retain(|_| is_kept.next() == Some(true));
        Some((sorted, prover.wiring.recorder.finish().ok()?))
    }
}
