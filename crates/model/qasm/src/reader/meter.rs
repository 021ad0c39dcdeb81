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

    /// Takes the rest of `gates`. Positions then start from 0 again.
    pub fn leave(&mut self, gates: &[Gate], fences: &Fences) {
        let rest = &gates[std::mem::take(&mut self.seen)..];
        self.meter.add_gates(rest, |op| fences.has_barrier_at(op));
    }

    /// That of the file, whose last listed gates are these `gates`.
    pub fn extent(mut self, gates: &[Gate], fences: &Fences) -> Extent {
        self.leave(gates, fences);
        self.meter.extent
    }
}
