//! What it takes, besides [`Replica::diffs`], to copy a replica's saved records into another group.

use regraft_diff::Selection;

use super::{Replica, Stop};
use crate::StartId;

impl Replica {
    /// Names the order in which diffs and selections are numbered. A start or a sleep gives another.
    pub fn numbering(&self) -> StartId {
        StartId(self.roster.me().start.0.wrapping_add(self.wakes))
    }

    /// The saved selection with this `number`. They are numbered from zero, parents first.
    pub fn selection(&self, number: u32) -> Result<Option<Selection>, Stop> {
        let rooted = self.history.rooted.as_deref();
        let saved = rooted.filter(|_| u64::from(number) < self.saved.digest.selections);
        Ok(saved.map(|it| it.selection(number)).transpose()?)
    }
}
