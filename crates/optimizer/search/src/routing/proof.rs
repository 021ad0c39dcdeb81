//! The steps that unroute a region, and those that route it again.
//!
//! Both carry a permutation through the gates, as the pass that takes swaps out does. Unrouting
//! takes each swap into it. Routing makes each swap twice, leaves one behind and takes the other in,
//! and what it carries to the end cancels what unrouting left there.

mod idle_pair;
mod reorder;
mod sorting;
mod wiring;

use regraft_circuit::{Circuit, Gate, Op};
use regraft_diff::Rewrite;
use regraft_passes::unswap::{Permutation, Stepper};
use regraft_route::{Move, Piece, Route, Task, Unrouted};
use regraft_rules::Library;
use rustc_hash::FxHashMap;

use self::idle_pair::Paths;
use self::wiring::{EdgeIx, Port, Slot, Wiring};
use super::rules::{Face, RoutingRules};

/// A region as idle pairs that keep all its wires connected, an unrouted circuit, and swaps.
pub(super) struct Opened {
    pub rewrite: Rewrite,
    /// How many gates the idle pairs have, and how many those and the unrouted circuit.
    pub ends: [usize; 2],
}

/// Proves that a connected `region` is as `unrouted` says.
pub(super) fn unroute(
    library: &Library,
    rules: &RoutingRules,
    region: &Circuit,
    unrouted: &Unrouted,
) -> Option<Opened> {
    let mut prover = Prover::new(library, rules, region);
    let cnot =
        |[control, target]: [u32; 2]| Gate::two(Op::plain(rules.kinds.cnot), control, target);
    let mut after = Circuit::new(region.wires);
    let mut groups: Vec<u32> = (0..region.wires).collect();
    for gate in region.gates.iter().filter(|gate| gate.arity() == 2) {
        let [one, other] = gate.wires.map(|wire| groups[wire as usize]);
        if one != other {
            (groups.iter_mut().filter(|group| **group == other)).for_each(|group| *group = one);
            let [control, target] = gate.wires.map(|wire| prover.wiring.first_edge(wire));
            prover.idle_pair(control, target)?;
            after.gates.extend([cnot(gate.wires), cnot(gate.wires)]);
        }
    }
    after.gates.reverse();
    let pairs = after.gates.len();
    let (_, swaps) = prover.unroute(unrouted, 0)?;
    after.gates.extend(unrouted.circuit.gates.iter().cloned());
    let ends = [pairs, after.gates.len()];
    (after.gates).extend(
        swaps
            .iter()
            .flat_map(|&(_, [a, b])| [[a, b], [b, a], [a, b]].map(cnot)),
    );
    let rewrite =
        Rewrite::new(region.clone(), after, prover.wiring.recorder.finish().ok()?).ok()?;
    Some(Opened { rewrite, ends })
}

/// Proves a route. `opened` has the form of an [`Opened`] region with these `ends`; `unrouted` is of
/// the circuit between them, and `task` is of that.
pub(super) fn route(
    library: &Library,
    rules: &RoutingRules,
    (opened, [pairs, end]): (Circuit, [usize; 2]),
    (unrouted, task): (&Unrouted, &Task),
    route: &Route,
) -> Option<Rewrite> {
    let mut prover = Prover::new(library, rules, &opened);
    let (slots, mut swaps) = prover.unroute(unrouted, pairs as u32)?;
    swaps.extend(
        (end..opened.gates.len())
            .step_by(3)
            .map(|at| (Slot(at as u32), opened.gates[at].wires)),
    );
    prover.find_heads(pairs);
    for it in &task.interactions {
        let gadget = it
            .gadget
            .map(|[_, second]| [it.gate, second].map(|at| slots[at as usize]));
        (prover.gadgets).extend(
            gadget
                .into_iter()
                .flat_map(|ends| ends.map(|slot| (slot, ends))),
        );
    }
    let mut qubit_at: Vec<u32> = (0..opened.wires).collect();
    for &next in &route.moves {
        prover.wiring.recorder.check().ok()?;
        match next {
            Move::Swap(a, b) => {
                prover.swap([a, b].map(|site| qubit_at[usize::from(site)]))?;
                qubit_at.swap(a.into(), b.into());
            }
            Move::Interact(number) | Move::Bridge(number, _) => {
                let first = slots[task.interactions[number as usize].gate as usize];
                prover.reach(first)?;
                match next {
                    Move::Bridge(_, middle) => {
                        prover.bridge(first, qubit_at[usize::from(middle)])?
                    }
                    _ => prover.interact(first)?,
                }
            }
        }
    }
    (0..opened.wires).try_for_each(|wire| prover.emit_locals(wire))?;
    for (first, wires) in swaps {
        prover
            .carried
            .absorb(&rules.swaps, first, wires, &mut prover.wiring);
    }
    for first in (0..pairs as u32).step_by(2).map(Slot) {
        prover.wiring.step::<0>(rules.cancel_cnots, first);
    }
    (0..opened.wires).for_each(|wire| prover.merge_swaps(wire));
    let after = prover.wiring.to_circuit(prover.emitted.into_iter())?;
    Rewrite::new(opened, after, prover.wiring.recorder.finish().ok()?).ok()
}

struct Prover<'a> {
    rules: &'a RoutingRules,
    wiring: Wiring<'a>,
    carried: Permutation<Slot>,
    paths: Paths,
    /// For each qubit, the first gate that has not passed the carried swaps, or what ends its wire.
    heads: Vec<Slot>,
    /// Both CNOTs of each gadget that has not passed them, by either.
    gadgets: FxHashMap<Slot, [Slot; 2]>,
    /// The gates that have, in time order.
    emitted: Vec<Slot>,
}

impl<'a> Prover<'a> {
    fn new(library: &'a Library, rules: &'a RoutingRules, circuit: &Circuit) -> Self {
        Self {
            rules,
            wiring: Wiring::new(library, circuit),
            carried: Permutation::new(circuit.wires),
            paths: Paths::default(),
            heads: vec![Slot(0); circuit.wires as usize],
            gadgets: FxHashMap::default(),
            emitted: Vec::new(),
        }
    }

    fn face(&self, (slot, side): Port) -> Option<Face> {
        self.rules.face(self.wiring[slot].op.kind, side)
    }

    /// Takes a gate back through the carried swaps.
    fn pass(&mut self, slot: Slot) -> Option<()> {
        let (kind, wires) = (self.wiring[slot].op.kind, self.wiring.wires(slot));
        for (side, &wire) in wires[..self.wiring[slot].arity].iter().enumerate() {
            let rules = self.rules.swaps.pass(kind, side);
            (rules.is_some() || !self.carried.touches(wire)).then_some(())?;
            self.carried.pass(rules, wire, &mut self.wiring);
        }
        Some(())
    }

    /// Carries the swaps of a circuit, whose gates start at the slot `offset`, to their end. Returns
    /// the gates that stay, and the swaps that are left.
    #[expect(clippy::type_complexity)]
    fn unroute(
        &mut self,
        unrouted: &Unrouted,
        offset: u32,
    ) -> Option<(Vec<Slot>, Vec<(Slot, [u32; 2])>)> {
        let (rules, mut slots) = (&self.rules.swaps, Vec::new());
        for first in unrouted.bridges.iter().map(|at| Slot(offset + at)) {
            let is_bridged = |side| {
                self.wiring.next(self.wiring.next((first, side))).0
                    == self.wiring.next((first, 1 - side)).0
            };
            let rule = self.rules.unbridge[usize::from(is_bridged(1))];
            self.wiring.apply(rule, first, &[(1, 0)]);
        }
        for &piece in &unrouted.pieces {
            let (gate, swap) = match piece {
                Piece::Gate(at) => (Some(Slot(offset + at)), None),
                Piece::Swap(at) => (None, Some(Slot(offset + at))),
                Piece::Pair(at) => {
                    let [gate, swap, _, _] = self.wiring.step(rules.complete, Slot(offset + at));
                    (Some(gate), Some(swap))
                }
            };
            gate.map_or(Some(()), |gate| self.pass(gate))?;
            slots.extend(gate);
            if let Some(swap) = swap {
                self.carried
                    .absorb(rules, swap, self.wiring.wires(swap), &mut self.wiring);
            }
        }
        let fresh = Permutation::new(self.heads.len() as u32);
        Some((slots, std::mem::replace(&mut self.carried, fresh).swaps()))
    }

    /// Starts each qubit after the idle pairs, which have the first `pairs` slots.
    fn find_heads(&mut self, pairs: usize) {
        for wire in 0..self.heads.len() {
            let first = self.wiring[self.wiring.first_edge(wire as u32)].to;
            let mut ports =
                std::iter::successors(Some(first), |&port| Some(self.wiring.next(port)));
            self.heads[wire] = ports
                .find(|port| port.0.0 as usize >= pairs)
                .unwrap_or(first)
                .0;
        }
    }

    /// The edge between the carried swaps and the rest of the qubit.
    fn head_edge(&self, qubit: u32) -> EdgeIx {
        let head = self.heads[qubit as usize];
        self.wiring[head].inputs[self.wiring.side(head, qubit)]
    }

    /// Passes a gate that is at the head of its qubits.
    fn emit(&mut self, slot: Slot) -> Option<()> {
        for side in 0..self.wiring[slot].arity {
            let edge = self.wiring[self.wiring[slot].outputs[side]];
            self.heads[edge.wire as usize] = edge.to.0;
        }
        self.emitted.push(slot);
        self.pass(slot)
    }

    /// The same for all the one-qubit gates at the head of a qubit.
    fn emit_locals(&mut self, qubit: u32) -> Option<()> {
        loop {
            let head = self.heads[qubit as usize];
            if self.wiring[head].arity == 2 || !self.wiring[head].op.kind.is_gate() {
                return Some(());
            }
            self.emit(head)?;
        }
    }

    /// Brings the interaction that starts with `first` to the head of both its qubits.
    fn reach(&mut self, first: Slot) -> Option<()> {
        for qubit in self.wiring.wires(first) {
            self.emit_locals(qubit)?;
            let stop = self.wiring[self.head_edge(qubit)].from;
            self.bring_forward(first, qubit, stop.0)?;
            self.heads[qubit as usize] = self.wiring.next(stop).0;
            self.emit_locals(qubit)?;
        }
        Some(())
    }

    fn interact(&mut self, first: Slot) -> Option<()> {
        let Some([_, second]) = self.gadgets.remove(&first) else {
            return self.emit(first);
        };
        self.gadgets.remove(&second);
        let rz = self.wiring.next((first, 1)).0;
        [first, rz, second]
            .into_iter()
            .try_for_each(|slot| self.emit(slot))
    }

    fn bridge(&mut self, cnot: Slot, middle: u32) -> Option<()> {
        let first = self.idle_pair(self.wiring[cnot].inputs[0], self.head_edge(middle))?;
        let rest: [Slot; 3] = self
            .wiring
            .step(self.rules.bridge, self.wiring.next((first, 0)).0);
        [first]
            .into_iter()
            .chain(rest)
            .try_for_each(|slot| self.emit(slot))
    }

    /// Leaves a swap of two qubits behind.
    fn swap(&mut self, qubits: [u32; 2]) -> Option<()> {
        let first = self.idle_pair(self.head_edge(qubits[0]), self.head_edge(qubits[1]))?;
        let opposed = self.rules.spawn[1];
        let [second, middle, _] = self.wiring.step(opposed, self.wiring.next((first, 0)).0);
        let [third, twin, _] = self.wiring.step(opposed, middle);
        self.emitted.extend([first, second, third]);
        [first, second, third]
            .into_iter()
            .try_for_each(|slot| self.pass(slot))?;
        self.carried
            .absorb(&self.rules.swaps, twin, qubits, &mut self.wiring);
        Some(())
    }

    /// Cancels the CNOTs on `wire` that follow an equal one, or would if a swap were mirrored.
    fn merge_swaps(&mut self, wire: u32) {
        let mut edge = self.wiring.first_edge(wire);
        while self.wiring[self.wiring[edge].to.0].op.kind.is_gate() {
            let (wiring, (slot, side)) = (&self.wiring, self.wiring[edge].to);
            let follower = |&(slot, side): &Port| {
                let next = wiring.next((slot, side));
                (wiring[slot].arity == 2 && wiring.next((slot, 1 - side)).0 == next.0)
                    .then_some(next)
            };
            let row: Vec<Port> = std::iter::successors(Some((slot, side)), follower)
                .take(4)
                .collect();
            match row.windows(2).find(|pair| pair[0].1 == pair[1].1) {
                Some(pair) => _ = self.wiring.step::<0>(self.rules.cancel_cnots, pair[0].0),
                None if row.len() == 4 => _ = self.wiring.step::<3>(self.rules.swaps.mirror, slot),
                None => edge = wiring[slot].outputs[side],
            }
        }
    }
}
