//! The qubits that a file's calls act on, for readers that leave the others out.

use rustc_hash::FxHashSet;

use crate::definition::Definition;
use crate::registers::VARIABLES;
use crate::template::Template;

#[derive(Default)]
pub(super) struct UsedQubits {
    with_a_gate: FxHashSet<u32>,
    with_a_kept_gate: FxHashSet<u32>,
    with_a_phase: FxHashSet<u32>,
}

impl UsedQubits {
    /// Adds a call of `gate` on `wires`, which lowers to `template`.
    pub fn add(&mut self, gate: &Definition, template: &Template, wires: &[u32]) {
        self.with_a_gate.extend(gate.busy(wires));
        if gate.has_gphase {
            self.with_a_phase.extend(wires);
        }
        for (_, call) in &template.fences {
            let positions = call.target.busy(&call.qubits);
            (self.with_a_kept_gate).extend(positions.map(|it| wires[it as usize]));
        }
    }

    /// Takes in those of another part of the file.
    pub fn join(&mut self, other: Self) {
        self.with_a_gate.extend(other.with_a_gate);
        self.with_a_kept_gate.extend(other.with_a_kept_gate);
        self.with_a_phase.extend(other.with_a_phase);
    }

    pub fn is_empty(&self) -> bool {
        self.with_a_gate.is_empty()
    }

    /// The [busy](crate::qasm::frame::Manner::busy) qubits and the phased ones, in order.
    pub fn finish(&self) -> [Vec<u32>; 2] {
        let busy = self.with_a_gate.difference(&self.with_a_kept_gate);
        [busy, self.with_a_phase.difference(&self.with_a_gate)].map(|qubits| {
            let mut qubits = Vec::from_iter(qubits.copied().filter(|&it| it < VARIABLES));
            qubits.sort_unstable();
            qubits
        })
    }
}
