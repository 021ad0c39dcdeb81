//! A selection: a compatible set of diffs, recorded as a change to an earlier selection.

use std::cmp::Reverse;

use regraft_circuit::Cost;
use regraft_circuit::codec::{put_signed, put_varint};
use serde::{Deserialize, Serialize};

use crate::id::{DiffId, SelectionId, content_hash};

/// The most diffs that one selection adds and removes together.
pub const MAX_SELECTION_DIFFS: usize = 1 << 18;

/// A change to the set of chosen diffs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selection {
    /// The selection that is changed, or `None` for the bare root.
    pub parent: Option<SelectionId>,
    /// One more than the parent's number. The bare root has number zero.
    pub number: u64,
    /// The diffs that leave the set, children first.
    pub removed: Vec<DiffId>,
    /// The diffs that then join it, parents first.
    pub added: Vec<DiffId>,
    /// The cost of the whole graph after the change.
    pub cost: Cost,
}

/// Orders selections. The least is the best: the cheapest, then the latest, then the least ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rank {
    /// The selection's cost.
    pub cost: Cost,
    /// The selection's number.
    pub number: Reverse<u64>,
    /// The selection's ID.
    pub id: SelectionId,
}

impl Selection {
    /// The selection that only adds diffs, to the `parent` with that ID and number or to the bare root.
    pub fn adding(parent: Option<(SelectionId, u64)>, added: Vec<DiffId>, cost: Cost) -> Self {
        Self {
            parent: parent.map(|(id, _)| id),
            number: parent.map_or(1, |(_, number)| number + 1),
            removed: Vec::new(),
            added,
            cost,
        }
    }

    /// The hash of every field.
    pub fn id(&self) -> SelectionId {
        let mut bytes = Vec::with_capacity(64 + 16 * (self.removed.len() + self.added.len()));
        bytes.push(u8::from(self.parent.is_some()));
        bytes.extend(self.parent.iter().flat_map(|parent| parent.0));
        put_varint(&mut bytes, self.number);
        put_signed(&mut bytes, self.cost.two_qubit);
        put_signed(&mut bytes, self.cost.gates);
        put_varint(&mut bytes, self.removed.len() as u64);
        for diff in self.removed.iter().chain(&self.added) {
            bytes.extend_from_slice(&diff.0);
        }
        SelectionId(content_hash(b'S', &bytes))
    }

    /// The selection's place among all others.
    pub fn rank(&self) -> Rank {
        Rank {
            cost: self.cost,
            number: Reverse(self.number),
            id: self.id(),
        }
    }
}
