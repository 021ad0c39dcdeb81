//! How large and how deep a circuit is, in whatever gates it is written.

use rustc_hash::FxHashMap;

use crate::{Effects, Gate, Gates, Kind, Op};

/// The size and the depth of a circuit. Fences order its gates, and count in only one depth.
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
    /// The most gates and kept statements, such as measurements, on any path. Barriers do not count.
    pub depth_with_fences: u64,
}

impl Extent {
    /// That of `circuit`, if none of its statements is a barrier.
    pub fn of(circuit: &impl Gates) -> Self {
        Self::with_effects(circuit, &Effects::default())
    }

    /// That of a `circuit` whose statements have these `effects`.
    pub fn with_effects(circuit: &impl Gates, effects: &Effects) -> Self {
        let is_barrier = |op: &Op| effects.at(op).is_some_and(|it| it.is_barrier);
        let mut meter = Meter::default();
        circuit
            .slices()
            .for_each(|it| meter.add_gates(&it, is_barrier));
        meter.extent
    }

    /// Whether it is larger or deeper than `other` by any measure.
    pub fn exceeds(&self, other: &Self) -> bool {
        self.gates > other.gates
            || self.multi_qubit > other.multi_qubit
            || self.depth > other.depth
            || self.multi_qubit_depth > other.multi_qubit_depth
            || self.depth_with_fences > other.depth_with_fences
    }
}

/// Finds an [`Extent`] from gates in time order.
#[derive(Default)]
pub struct Meter {
    /// By wire, the three depths so far.
    depths: FxHashMap<u32, [u64; 3]>,
    /// That of the gates so far.
    pub extent: Extent,
}

impl Meter {
    /// Takes the next `gates`.
    pub fn add_gates(&mut self, gates: &[Gate], is_barrier: impl Fn(&Op) -> bool) {
        for gate in gates {
            // Of a fence's gates, only the one with its statement has an angle.
            let is_statement =
                gate.op.kind == Kind::FENCE && !gate.op.angle.is_zero() && !is_barrier(&gate.op);
            self.add(gate.wires(), gate.op.kind.is_gate(), is_statement);
        }
    }

    /// Takes the next gate, or else part of a fence, which is on these `wires`.
    #[inline]
    pub fn add(&mut self, wires: &[u32], is_gate: bool, is_statement: bool) {
        let own = [is_gate, is_gate && wires.len() > 1, is_gate || is_statement].map(u64::from);
        let reached = wires.iter().filter_map(|wire| self.depths.get(wire));
        let depths = reached.fold(own, |most, it| {
            [0, 1, 2].map(|n| most[n].max(it[n] + own[n]))
        });
        self.depths.extend(wires.iter().map(|&wire| (wire, depths)));
        let extent = &mut self.extent;
        extent.gates += own[0];
        extent.multi_qubit += own[1];
        extent.depth = extent.depth.max(depths[0]);
        extent.multi_qubit_depth = extent.multi_qubit_depth.max(depths[1]);
        extent.depth_with_fences = extent.depth_with_fences.max(depths[2]);
    }
}
