//! What one owner of a circuit leaves for the next: that its node could not see it through, or that its search is over.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::ids::{CircuitId, NodeId};
use crate::state::State;

/// Why a search has ended before its time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EarlyEnd {
    /// Nothing is left to try.
    Exhausted,
    /// It has ceased to pay.
    MinGain,
}

/// The latest owners in a row that have [declined](crate::Command::Decline) a circuit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Trouble {
    pub nodes: BTreeSet<NodeId>,
    pub first_ms: u64,
    pub last_ms: u64,
    /// The name of the last one, and what it has said.
    pub word: (String, String),
}

/// What control stores of that, for as long as the circuits have not ended.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Legacies {
    pub troubles: BTreeMap<CircuitId, Trouble>,
    /// Each with the number of the round that has ended so.
    pub early_ends: BTreeMap<CircuitId, (usize, EarlyEnd)>,
}

impl State {
    pub(crate) fn trouble(&self, id: CircuitId) -> Option<&Trouble> {
        self.tables.additions.legacies.troubles.get(&id)
    }

    /// How the search of a circuit's last round has ended, if it has before its time.
    pub(crate) fn early_end(&self, id: CircuitId) -> Option<EarlyEnd> {
        let &(rounds, end) = self.tables.additions.legacies.early_ends.get(&id)?;
        (self.circuit(id).ok()?.rounds.len() == rounds).then_some(end)
    }
}
