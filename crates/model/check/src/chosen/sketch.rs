//! A snapshot in the making. The graph is in memory, but its gates' IDs may be all over a disk.

use regraft_circuit::Circuit;
use regraft_diff::{GateId, Snapshot};

use crate::error::CheckError;
use crate::ledger::{GateIx, Ledger};
use crate::shelf::Shelf;

/// A copy of a graph, whose gates can be named a few at a time while the ledger grows.
pub struct Sketch {
    snapshot: Snapshot,
    /// Gates with their positions, in the order of the shelf.
    unnamed: std::vec::IntoIter<(GateIx, u32)>,
}

impl Sketch {
    pub(super) fn new(circuit: Circuit, gates: Vec<(GateIx, u32)>) -> Self {
        let ids = vec![GateId::default(); circuit.gates.len()];
        Self {
            snapshot: Snapshot { circuit, ids },
            unnamed: gates.into_iter(),
        }
    }

    /// Names the gates of the next `diffs` makers. `ledger` must be the graph's own.
    pub fn name<S: Shelf>(&mut self, ledger: &Ledger<S>, diffs: usize) -> Result<(), CheckError> {
        let runs = self.unnamed.as_slice();
        let mut named = 0;
        for run in runs.chunk_by(|a, b| a.0.diff == b.0.diff).take(diffs) {
            let diff = ledger.id(run[0].0.diff)?;
            for &(GateIx { index, .. }, position) in run {
                self.snapshot.ids[position as usize] = GateId { diff, index };
            }
            named += run.len();
        }
        self.unnamed.by_ref().take(named).for_each(drop);
        Ok(())
    }

    /// The graph alone, with its placeholders.
    pub fn into_circuit(self) -> Circuit {
        self.snapshot.circuit
    }

    /// Whether every gate has its ID.
    pub fn is_named(&self) -> bool {
        self.unnamed.as_slice().is_empty()
    }

    /// Every gate must be named.
    pub fn finish(self) -> Snapshot {
        assert!(self.is_named(), "a snapshot has an ID for every gate");
        self.snapshot
    }
}
