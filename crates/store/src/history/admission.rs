//! What a client's new record must meet besides being valid.
//!
//! A peer's or a log's records are not held to this: they may be saved already, by an earlier
//! release or before the group was closed.

use regraft_circuit::NonClifford;
use regraft_diff::{Rewrite, RewriteError, Selection};

use super::{Fault, History, Outcome, Rooted};
use crate::Record;

impl History {
    /// Does [`History::add`] for a client's record.
    pub fn admit(&mut self, record: &Record) -> Result<Outcome, Fault> {
        let is_closed = self.mark.closure.is_some();
        match (record, self.rooted.as_deref_mut()) {
            (Record::Rewrite(rewrite), Some(rooted)) => rooted.admit_rewrite(rewrite)?,
            (Record::Selection(selection), Some(rooted)) => {
                rooted.admit_selection(selection, is_closed)?;
            }
            _ => {}
        }
        self.add(record, false)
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

    fn admit_selection(&mut self, selection: &Selection, is_closed: bool) -> Result<(), Fault> {
        if self.selections.rank_of(selection.id())?.is_some() {
            return Ok(());
        }
        if is_closed {
            return Err(Fault::invalid("the group is closed: its best is final"));
        }
        let [before, after] = self.selections.rotations_added(&self.ledger, selection)?;
        // An earlier release may have saved a parent that is over the bound already.
        let rises = |count: fn(NonClifford) -> i64| count(after) > count(before).max(0);
        if rises(|it| it.t) || rises(|it| it.other_rotations) {
            return Err(Fault::invalid(
                "the selection has more T gates, or more other rotations, than the input",
            ));
        }
        Ok(())
    }
}
