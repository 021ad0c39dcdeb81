//! A diff: a rewrite, placed on gates that earlier diffs made.

use std::sync::Arc;

use regraft_circuit::codec::put_varint;
use serde::{Deserialize, Serialize};

use crate::id::{DiffId, GateId, RewriteId, shorten};
use crate::rewrite::Rewrite;

/// The most placeholders that one diff consumes.
pub const MAX_PLACEHOLDERS: usize = 1 << 16;

/// The placement of a rewrite. It makes the gates of [`Rewrite::made`], keeps the edges on its
/// boundary and mints the inner ones.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Diff {
    /// What is placed.
    pub rewrite: RewriteId,
    /// The gate that stands for each gate of [`Rewrite::before`].
    pub consumed: Vec<GateId>,
    /// The placeholders on the inner edges of `before`, which are consumed too: by the gate that
    /// the edge leads to, then by that gate's port, then in time order.
    pub placeholders: Vec<GateId>,
}

impl Diff {
    /// The hash of the effect and the consumed gates: not of the author, the time or the proof.
    pub fn id(&self) -> DiffId {
        let mut bytes = Vec::with_capacity(128 + 8 * self.consumed.len());
        bytes.push(b'D');
        bytes.extend_from_slice(&self.rewrite.0);
        put_varint(&mut bytes, self.consumed.len() as u64);
        // Neighbouring gates mostly share a parent, which is then hashed once.
        let mut last = None;
        for gate in self.spent() {
            let fresh = last.replace(gate.diff) != Some(gate.diff);
            put_varint(&mut bytes, u64::from(gate.index) << 1 | u64::from(fresh));
            if fresh {
                bytes.extend_from_slice(&gate.diff.0);
            }
        }
        DiffId(shorten(blake3::hash(&bytes)))
    }

    /// Every gate and placeholder that the diff consumes.
    pub fn spent(&self) -> impl Iterator<Item = &GateId> + Clone {
        self.consumed.iter().chain(&self.placeholders)
    }

    /// The diffs that made what this one consumes, the root included, in order of ID.
    pub fn parents(&self) -> Vec<DiffId> {
        let mut parents: Vec<DiffId> = self.spent().map(|gate| gate.diff).collect();
        parents.dedup();
        parents.sort_unstable();
        parents.dedup();
        parents
    }
}

/// A diff together with its ID and its rewrite.
#[derive(Clone, Debug)]
pub struct Placed {
    /// The placement.
    pub diff: Diff,
    /// The value of [`Diff::id`].
    pub id: DiffId,
    /// The rewrite that the diff names.
    pub rewrite: Arc<Rewrite>,
}

impl Placed {
    /// Places `rewrite` on the given gates.
    pub fn new(rewrite: Arc<Rewrite>, consumed: Vec<GateId>, placeholders: Vec<GateId>) -> Self {
        let diff = Diff {
            rewrite: rewrite.id(),
            consumed,
            placeholders,
        };
        Self {
            id: diff.id(),
            diff,
            rewrite,
        }
    }

    /// The IDs of the gates of [`Rewrite::made`].
    pub fn made(&self) -> impl Iterator<Item = GateId> + use<> {
        let diff = self.id;
        (0..self.rewrite.made().gates.len() as u32).map(move |index| GateId { diff, index })
    }
}
