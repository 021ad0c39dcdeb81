//! What it takes to copy a replica's records into another group.
//!
//! Those are the saved ones. But a replica that cannot catch up does not know which are, and may be the last
//! to have them. So it gives all that it holds, as it does to its peers.

use regraft_check::DiffIx;
use regraft_diff::{Placed, Rank, Selection};

use super::{Replica, Stop};
use crate::StartId;
use crate::history::Origin;

/// How much a replica has to copy.
#[derive(Clone, Copy)]
pub struct Extent {
    /// How many diffs.
    pub diffs: u64,
    /// How many selections.
    pub selections: u64,
    /// The best of those that count.
    pub best: Option<Rank>,
    /// Whether it knows of a [`Closure`](crate::Closure).
    pub is_closing: bool,
}

impl Replica {
    /// Names the order in which diffs and selections are numbered. A start or a sleep gives another.
    pub fn numbering(&self) -> StartId {
        StartId(self.roster.me().start.0.wrapping_add(self.wakes))
    }

    /// See [`Extent`].
    pub fn extent(&self) -> Extent {
        let mut mark = self.saved;
        if !self.ready {
            mark = self.history.mark;
            mark.best = mark.closure.map_or(mark.best, |closure| closure.best);
        }
        Extent {
            diffs: mark.digest.diffs,
            selections: mark.digest.selections,
            best: mark.best,
            is_closing: self.is_closing(),
        }
    }

    /// The input and its frame, saved or not.
    pub fn held_input(&self) -> Result<Option<(Origin, Vec<u8>)>, Stop> {
        let (Some(rooted), blobs) = (&self.history.rooted, &self.history.blobs) else {
            return Ok(None);
        };
        let mut frame = Vec::new();
        for id in &rooted.origin.root.frame {
            let number = blobs.find(&id.0)?.expect("a root comes after its blobs");
            frame.extend_from_slice(&blobs.entry(number)?.1);
        }
        Ok(Some((rooted.origin.clone(), frame)))
    }

    /// The diff with this `number`, saved or not. They are numbered from zero, parents first.
    pub fn held_diff(&self, number: u32) -> Result<Option<Placed>, Stop> {
        let rooted = self.history.rooted.as_deref();
        let holder = rooted.filter(|_| number < self.history.mark.diffs());
        Ok((holder.map(|it| it.ledger.placed(DiffIx(number)))).transpose()?)
    }

    /// Likewise for a selection.
    pub fn held_selection(&self, number: u32) -> Result<Option<Selection>, Stop> {
        let rooted = self.history.rooted.as_deref();
        let holder = rooted.filter(|_| u64::from(number) < self.history.mark.digest.selections);
        Ok(holder.map(|it| it.selection(number)).transpose()?)
    }
}
