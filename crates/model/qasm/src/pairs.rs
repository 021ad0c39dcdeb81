//! The pairs of qubits that two-qubit gates run on.

use std::collections::BTreeSet;

/// Pairs of qubits, the control first.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Pairs {
    pub known: BTreeSet<(u32, u32)>,
    /// Whether there may be others, which depend on what happens when the program runs.
    pub has_unknown: bool,
}

impl Pairs {
    pub const UNKNOWN: Pairs = Pairs {
        known: BTreeSet::new(),
        has_unknown: true,
    };

    /// Whether these are known to lack one of `other`.
    pub(crate) fn lack_one_of(&self, other: &Pairs) -> bool {
        !self.has_unknown && !other.known.is_subset(&self.known)
    }

    pub fn add(&mut self, other: &Pairs, wire: impl Fn(usize) -> u32) {
        self.has_unknown |= other.has_unknown;
        let placed = (other.known.iter()).map(|&(a, b)| (wire(a as usize), wire(b as usize)));
        self.known.extend(placed);
    }
}
