//! The qubits that a file's calls act on, for readers that leave the others out.

use rustc_hash::FxHashSet;

use crate::branches::{Branches, TOP, Uses};
use crate::definition::Definition;
use crate::registers::VARIABLES;
use crate::template::Template;

#[derive(Default)]
pub(super) struct UsedQubits {
    pub branches: Branches,
    /// Each after its branch, as are the next two.
    with_a_gate: FxHashSet<(u32, u32)>,
    with_a_kept_gate: FxHashSet<(u32, u32)>,
    with_an_action: FxHashSet<(u32, u32)>,
    with_a_phase: FxHashSet<u32>,
}

impl UsedQubits {
    /// Adds a call of `gate` on `wires`, which lowers to `template`.
    pub fn add(&mut self, gate: &Definition, template: &Template, wires: &[u32]) {
        let branch = self.branches.current();
        (self.with_a_gate).extend(gate.busy(wires).map(|it| (branch, it)));
        if gate.has_gphase {
            self.add_phase(wires.iter().copied());
        }
        for (_, call) in &template.fences {
            let positions = call.target.busy(&call.qubits);
            (self.with_a_kept_gate).extend(positions.map(|it| (branch, wires[it as usize])));
        }
    }

    /// Adds the `wires` of a gate with a `gphase`. In a branch, an `id` stands in for that as for any gate.
    fn add_phase(&mut self, wires: impl Iterator<Item = u32>) {
        match self.branches.current() {
            TOP => self.with_a_phase.extend(wires),
            branch => self.with_a_gate.extend(wires.map(|it| (branch, it))),
        }
    }

    /// Adds a measurement, a reset or a copied gate on these `qubits`.
    pub fn add_action(&mut self, qubits: impl Iterator<Item = u32>) {
        let branch = self.branches.current();
        self.with_an_action.extend(qubits.map(|it| (branch, it)));
    }

    /// Takes in those of the next part of the file, which has one branch.
    pub fn join(&mut self, other: Self) {
        let branch = self.branches.current();
        for (own, more) in [
            (&mut self.with_a_gate, other.with_a_gate),
            (&mut self.with_a_kept_gate, other.with_a_kept_gate),
            (&mut self.with_an_action, other.with_an_action),
        ] {
            own.extend(more.into_iter().map(|it| (branch, it.1)));
        }
        self.add_phase(other.with_a_phase.into_iter());
    }

    pub fn is_empty(&self) -> bool {
        self.with_a_gate.is_empty()
    }

    /// The [busy](crate::frame::Manner::busy) qubits and the phased ones, in order.
    pub fn finish(&self) -> [Vec<u32>; 2] {
        let busy = self.with_a_gate.difference(&self.with_a_kept_gate);
        let busy = Vec::from_iter(busy.filter(|it| it.0 == TOP).map(|it| it.1));
        let always = self.with_a_gate.iter().filter(|it| it.0 == TOP);
        let used = FxHashSet::from_iter(always.map(|it| it.1));
        [busy, self.with_a_phase.difference(&used).copied().collect()].map(|mut qubits| {
            qubits.retain(|&it| it < VARIABLES);
            qubits.sort_unstable();
            qubits
        })
    }

    /// Where they are used, in a circuit that has the variables on this `wire`.
    pub fn uses(&self, wire: u32) -> Uses {
        let is_first = |&&(branch, wire): &&(u32, u32)| {
            !(self.branches.around(branch)).any(|it| self.with_a_gate.contains(&(it, wire)))
        };
        let renumbered = |own: u32| own.checked_sub(VARIABLES).map_or(own, |it| wire + it);
        let gates = self.with_a_gate.iter().filter(is_first);
        let actions = self.with_an_action.iter().filter(|it| it.0 == TOP);
        Uses {
            branches: self.branches.clone(),
            gates: gates.map(|it| (it.0, renumbered(it.1))).collect(),
            actions: actions.map(|it| renumbered(it.1)).collect(),
        }
    }
}
