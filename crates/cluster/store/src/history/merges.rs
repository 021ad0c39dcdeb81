//! Merge results: for each edge, the best diffs that meet on it.
//!
//! They are derived on request and never stored. The scan reads the whole history, so it runs in
//! slices between other work, over a saved set and a selection that are fixed when it begins.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use fixedbitset::FixedBitSet;
use regraft_check::{CheckError, DiffIx, EdgeId};
use regraft_circuit::Cost;
use regraft_diff::{DiffId, GateId};

use super::{Ledger, Mark, Rooted};
use crate::{Merge, Merges};

/// The most diffs that are kept for each side of an edge.
const PER_SIDE: usize = 4;

/// The most edges that are looked at: the least by ID.
const MAX_EDGES: usize = 1 << 15;

const SLICE_DIFFS: u32 = 4096;

pub(crate) struct MergeScan {
    saved: Mark,
    chosen: FixedBitSet,
    next: u32,
    edges: BTreeMap<GateId, [Vec<(Cost, DiffId)>; 2]>,
    truncated: bool,
}

impl MergeScan {
    pub fn new(rooted: &mut Rooted, saved: Mark) -> Result<Self, CheckError> {
        let chosen = rooted.selections.chosen(&rooted.ledger, saved.best)?;
        let chosen = chosen.diffs().map(|diff| diff.0 as usize).collect();
        Ok(Self {
            saved,
            chosen,
            next: 0,
            edges: BTreeMap::new(),
            truncated: false,
        })
    }

    /// Reads one slice. Returns the results after the last.
    pub fn advance(&mut self, ledger: &Ledger) -> Result<Option<Merges>, CheckError> {
        let end = self
            .saved
            .diffs()
            .min(self.next.saturating_add(SLICE_DIFFS));
        for diff in (self.next..end).map(DiffIx) {
            // Unchosen diffs count, but not those that would need another unchosen one.
            if ledger
                .parents(diff)?
                .iter()
                .all(|parent| self.chosen.contains(parent.0 as usize))
            {
                let candidate = (ledger.gain(diff)?, ledger.id(diff)?);
                for wire in ledger.boundary(diff)? {
                    self.offer(name(ledger, wire.output)?, 0, candidate);
                    self.offer(name(ledger, wire.input)?, 1, candidate);
                }
            }
        }
        self.next = end;
        Ok((end == self.saved.diffs()).then(|| self.results()))
    }

    fn offer(&mut self, edge: GateId, side: usize, candidate: (Cost, DiffId)) {
        let best = &mut self.edges.entry(edge).or_default()[side];
        best.push(candidate);
        best.sort_unstable_by_key(|&(gain, id)| (Reverse(gain), id));
        best.truncate(PER_SIDE);
        if self.edges.len() > MAX_EDGES {
            self.edges.pop_last();
            self.truncated = true;
        }
    }

    fn results(&mut self) -> Merges {
        let edges = std::mem::take(&mut self.edges).into_iter();
        let seams = edges.filter(|(_, sides)| sides.iter().all(|side| !side.is_empty()));
        Merges {
            digest: self.saved.digest,
            selection: self.saved.best.map(|rank| rank.id),
            edges: seams
                .map(|(edge, [before, after])| Merge {
                    edge,
                    before,
                    after,
                })
                .collect(),
            truncated: self.truncated,
            stale: false,
        }
    }
}

/// An edge's name at every replica.
fn name(ledger: &Ledger, edge: EdgeId) -> Result<GateId, CheckError> {
    Ok(GateId {
        diff: ledger.id(edge.diff)?,
        index: edge.index,
    })
}
