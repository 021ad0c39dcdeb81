//! How large and how deep a circuit is, in whatever gates it is written.

use rustc_hash::FxHashMap;

use crate::{Circuit, Gate};

/// The size and the depth of a circuit. Fences order its gates, but do not count.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Extent {
    /// All gates.
    pub gates: u64,
    /// The gates on two qubits or more.
    pub multi_qubit: u64,
    /// The most gates on any path.
    pub depth: u64,
    /// The most gates on two qubits or more on any path.
    pub multi_qubit_depth: u64,
}

impl Extent {
    /// That of `circuit`.
    pub fn of(circuit: &Circuit) -> Self {
        let mut meter = Meter::default();
        meter.add_gates(&circuit.gates);
        meter.extent
    }

    /// Whether it is larger or deeper than `other` by any measure.
    pub fn exceeds(&self, other: &Self) -> bool {
        self.gates > other.gates
            || self.multi_qubit > other.multi_qubit
            || self.depth > other.depth
            || self.multi_qubit_depth > other.multi_qubit_depth
    }
}

/// Finds an [`Extent`] from gates in time order.
#[derive(Default)]
pub(crate) struct Meter {
    /// By wire, both depths so far.
    depths: FxHashMap<u32, (u64, u64)>,
    pub extent: Extent,
}

impl Meter {
    pub fn add_gates(&mut self, gates: &[Gate]) {
        (gates.iter()).for_each(|gate| self.add(gate.wires(), gate.op.kind.is_gate()));
    }

    /// Takes the next gate, or else fence, which is on these `wires`.
    pub fn add(&mut self, wires: &[u32], is_gate: bool) {
        let (any, multi) = (u64::from(is_gate), u64::from(is_gate && wires.len() > 1));
        let reached = wires.iter().filter_map(|wire| self.depths.get(wire));
        let deepest = reached.fold((0, 0), |most, it| (it.0.max(most.0), it.1.max(most.1)));
        let depths = (deepest.0 + any, deepest.1 + multi);
        self.depths.extend(wires.iter().map(|&wire| (wire, depths)));
        let extent = &mut self.extent;
        extent.gates += any;
        extent.multi_qubit += multi;
        extent.depth = extent.depth.max(depths.0);
        extent.multi_qubit_depth = extent.multi_qubit_depth.max(depths.1);
    }
}
