//! Measures a file in its own gates.

use regraft_circuit::{Extent, Gate, Meter};

use crate::fences::Fences;

/// Measures a file's calls, in their order among its other statements.
#[derive(Default)]
pub(super) struct CallMeter {
    meter: Meter,
    /// How many gates of the circuit it has gone past.
    seen: usize,
}

impl CallMeter {
    /// Takes a call on `wires`, which has made the `gates` from the position `first` on.
    pub fn add(&mut self, gates: &[Gate], first: usize, wires: &[u32], fences: &Fences) {
        self.meter
            .add_gates(&gates[self.seen..first], |op| fences.has_barrier_at(op));
        self.meter.add(wires, !wires.is_empty(), false);
        self.seen = gates.len();
    }

    /// That of the file, which has made these `gates`.
    pub fn extent(mut self, gates: &[Gate], fences: &Fences) -> Extent {
        self.meter
            .add_gates(&gates[self.seen..], |op| fences.has_barrier_at(op));
        self.meter.extent
    }
}
