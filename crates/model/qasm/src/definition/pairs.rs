//! Finds the pairs of its qubits on which a gate runs two-qubit gates.

use super::{Body, Definition, Modifier, Wording};
use crate::pairs::Pairs;

/// With more pairs than this, those of a gate are not known.
const MAX_GATE_PAIRS: usize = 1 << 13;

impl Definition {
    /// Its pairs, as positions among its qubits.
    pub(super) fn find_pairs(&self, wording: Wording) -> Pairs {
        let mut pairs = Pairs::default();
        match (&self.body, self.qubits) {
            (Body::Barrier, _) | (_, 0 | 1) => {}
            (Body::Calls(calls), _) => {
                for call in calls {
                    pairs.add(call.target.pairs_in(wording), |position| {
                        call.qubits[position]
                    });
                    if pairs.known.len() > MAX_GATE_PAIRS {
                        return Pairs::UNKNOWN;
                    }
                }
            }
            (Body::Alias { written, .. }, _)
                if wording == Wording::Own && written.is_for_a_device =>
            {
                pairs = written.pairs().clone();
            }
            (Body::Alias { target, .. }, _)
            | (
                Body::Modified {
                    modifier: Modifier::Inverse | Modifier::Power(_),
                    target,
                },
                _,
            ) => pairs = target.pairs_in(wording).clone(),
            (Body::Copied(..), 2) => pairs.known = [(0, 1), (1, 0)].into(),
            (_, 2) => pairs.known = [(0, 1)].into(),
            _ => pairs = Pairs::UNKNOWN,
        }
        pairs
    }
}
