//! Gathers the pairs of qubits on which kept statements run two-qubit gates.

use std::collections::BTreeSet;
use std::sync::Arc;

use rustc_hash::FxHashMap;

use crate::pairs::Pairs;
use crate::registers::Operand;

/// With more work than this, the pairs of a file are not known.
const MAX_GATHERED: usize = 1 << 24;

/// Where calls put the qubits of the subroutines that have a body: two of those, numbered from the first such
/// subroutine's first, and then the qubits that they stand for. Each is also listed as a pair with itself.
pub(crate) type Placements = BTreeSet<[[u32; 2]; 2]>;

/// What a subroutine does on the qubits that it is given.
pub(crate) struct Subroutine {
    /// For each parameter, how many qubits it has.
    pub sizes: Vec<u32>,
    /// As positions among all those qubits.
    pub pairs: Pairs,
    /// Its own and those of what it calls, on the same positions.
    pub placements: Placements,
    /// Positions on which each call runs a gate.
    pub busy: Vec<u32>,
}

/// Gathers the pairs of a file's kept statements, with a bounded effort.
#[derive(Default)]
pub(crate) struct PairFinder {
    pub pairs: Pairs,
    pub placements: Placements,
    pub subroutines: FxHashMap<String, Arc<Subroutine>>,
    /// Whether some call of a subroutine is not known to give it distinct qubits.
    pub may_pass_a_qubit_twice: bool,
    effort: usize,
}

impl PairFinder {
    /// Counts `steps` of work, and says whether they may be taken. If not, the pairs are not known.
    pub fn affords(&mut self, steps: usize) -> bool {
        self.effort = self.effort.saturating_add(steps);
        self.pairs.has_unknown |= self.effort > MAX_GATHERED;
        self.effort <= MAX_GATHERED
    }

    /// Adds the pairs `own` of a call, which is repeated for each wire of whole registers.
    pub fn add(&mut self, own: &Pairs, operands: &[Operand]) {
        self.pairs.has_unknown |= own.has_unknown;
        if own.known.is_empty() {
            return;
        }
        let several = (operands.iter()).find(|operand| !matches!(operand, Operand::Wire(_)));
        let rounds = several.map_or(1, Operand::size);
        if self.affords(own.known.len() * rounds as usize) {
            for round in 0..rounds {
                (self.pairs).add(own, |position| operands[position].wire(round));
            }
        }
    }
}
