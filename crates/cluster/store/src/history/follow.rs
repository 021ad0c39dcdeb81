//! The records that lead a client from one selection to another.

use regraft_check::{CheckError, DiffIx, RewriteIx};

use super::selections::Change;
use super::{Mark, Rooted};
use crate::{Batch, Follow, Followed, MAX_BATCH_WEIGHT, Record};

impl Rooted {
    /// One page of about `page_bytes`, or `None` unless the selection to reach is within `saved`.
    /// If the other is not, as after a restore, the way begins at the root.
    pub fn follow(
        &self,
        follow: Follow,
        saved: &Mark,
        page_bytes: usize,
    ) -> Result<Option<Followed>, CheckError> {
        let unsaved = Some(saved.digest.selections as u32);
        let find = |id| (self.selections.find(id)).map(|at| at.filter(|&place| place < unsaved));
        let from = find(follow.from)?.or((follow.skip == 0).then_some(None));
        let Some((from, to)) = from.zip(find(Some(follow.to))?) else {
            return Ok(None);
        };
        let (mut batch, mut weight, mut skip) = (Batch::default(), 0, follow.skip);
        for place in self.selections.path(from, to).forward {
            let change = self.selections.change(place)?;
            let count = (change.introduced.len() + change.added.len() + 1) as u32;
            for position in std::mem::take(&mut skip)..count {
                let record = self.record(place, &change, position as usize)?;
                if weight >= page_bytes || weight + record.weight() > MAX_BATCH_WEIGHT {
                    let from = self.selections.parent_id(place);
                    let next = Some(Follow {
                        from,
                        to: follow.to,
                        skip: position,
                    });
                    return Ok(Some(Followed { batch, next }));
                }
                weight += record.weight();
                batch.records.push(record);
            }
        }
        Ok(Some(Followed { batch, next: None }))
    }

    /// A selection's records are its new rewrites, then its diffs, then itself.
    fn record(&self, place: u32, change: &Change, position: usize) -> Result<Record, CheckError> {
        if let Some(&rewrite) = change.introduced.get(position) {
            return self.ledger.rewrite(RewriteIx(rewrite)).map(Record::Rewrite);
        }
        match change.added.get(position - change.introduced.len()) {
            Some(&diff) => self.ledger.diff(DiffIx(diff)).map(Record::Diff),
            None => self
                .selections
                .selection(&self.ledger, place)
                .map(Record::from),
        }
    }
}
