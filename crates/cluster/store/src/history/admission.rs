//! What a client's new record must meet besides being valid.
//!
//! A peer's or a log's records are not held to this: they may be saved already, by an earlier
//! release or before the group was closed.

use regraft_diff::{Rewrite, RewriteError, Selection};

use super::{Fault, History, Outcome, Rooted};
use crate::Record;

impl History {
    /// Does [`History::add`] for a client's record. `None` for a new selection in a closed group. That is
    /// not invalid, since a replica that got it earlier may still pass it on.
    pub fn admit(&mut self, record: &Record) -> Result<Option<Outcome>, Fault> {
        let is_closed = self.mark.is_closed;
        match (record, self.rooted.as_deref_mut()) {
            (Record::Rewrite(rewrite), Some(rooted)) => rooted.admit_rewrite(rewrite)?,
            (Record::Selection(selection), Some(rooted)) => {
                match rooted.selections.rank_of(selection.id())? {
                    Some(_) => {}
                    None if is_closed => return Ok(None),
                    None => rooted.admit_new_selection(selection)?,
                }
            }
            _ => {}
        }
        self.add(record, false).map(Some)
    }
}

impl Rooted {
    fn admit_rewrite(&self, rewrite: &Rewrite) -> Result<(), Fault> {
        if self.ledger.find_rewrite(rewrite.id())?.is_some() {
            Ok(())
        } else if !rewrite.is_within_limits() {
            Err(Fault::invalid(RewriteError::Angles))
        } else if !self.origin.library.may_hold_all(rewrite.after()) {
            Err(Fault::invalid(
                "a rewrite makes a gate that the library only defines",
            ))
        } else {
            Ok(())
        }
    }

    fn admit_new_selection(&mut self, selection: &Selection) -> Result<(), Fault> {
        let [before, after] = self.selections.rotations_saved(&self.ledger, selection)?;
        // An earlier release may have saved a parent that is over the bound already.
        if after.overdraft().exceeds(before.overdraft()) {
            return Err(Fault::invalid(
                "the selection has more T gates, or more other rotations, than the input",
            ));
        }
        Ok(())
    }
}
