//! The log and the vote, for openraft.

use std::io;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

use openraft::alias::{EntryOf, LogIdOf, VoteOf};
use openraft::storage::{IOFlushed, LogState, RaftLogReader, RaftLogStorage};
use regraft_runtime::time::Instant;

use super::Types;
use crate::node::Node;
use crate::planted::Bug;
use crate::protocol::LogId;
use crate::storage::Record;

#[derive(Clone)]
pub struct LogStore(pub Arc<Node>);

impl RaftLogReader<Types> for LogStore {
    async fn try_get_log_entries<R: RangeBounds<u64>>(
        &mut self,
        indices: R,
    ) -> io::Result<Vec<EntryOf<Types>>> {
        let start = match indices.start_bound() {
            Bound::Included(&index) => index,
            Bound::Excluded(&index) => index + 1,
            Bound::Unbounded => 0,
        };
        Ok(self.0.storage.read(|log| {
            let entries = log.entries(start..u64::MAX);
            let entries = entries.take_while(|entry| indices.contains(&entry.id.index));
            entries.cloned().map(Into::into).collect()
        }))
    }

    async fn limited_get_log_entries(
        &mut self,
        start: u64,
        end: u64,
    ) -> io::Result<Vec<EntryOf<Types>>> {
        let page = self.0.storage.read(|log| log.page(start..end));
        Ok(page.into_iter().map(Into::into).collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<VoteOf<Types>>> {
        Ok(Some(self.0.storage.read(|log| log.vote).into()))
    }
}

impl RaftLogStorage<Types> for LogStore {
    type LogReader = Self;

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        Ok(self.0.storage.read(|log| {
            let purged = log
                .first_index()
                .checked_sub(1)
                .and_then(|index| log.history.at(index));
            LogState {
                last_purged_log_id: purged.map(Into::into),
                last_log_id: log.history.last().map(Into::into),
            }
        }))
    }

    async fn save_vote(&mut self, vote: &VoteOf<Types>) -> io::Result<()> {
        let (vote, began) = ((*vote).into(), Instant::now());
        self.0.storage.write([Record::Vote(vote)])?;
        self.0.storage.sync().await?;
        self.0.truce.begin(vote, began.elapsed());
        Ok(())
    }

    /// Keeps only what [`History::commit`](crate::protocol::History::commit) may be told.
    async fn save_committed(&mut self, committed: Option<LogIdOf<Types>>) -> io::Result<()> {
        let epoch = self.0.storage.read(|log| log.vote.epoch);
        let committed = committed
            .map(LogId::from)
            .filter(|entry| entry.epoch == epoch);
        self.0.storage.write(committed.map(Record::Commit))
    }

    async fn append<I>(&mut self, entries: I, done: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = EntryOf<Types>>,
    {
        let storage = &self.0.storage;
        storage.write(entries.into_iter().map(|entry| Record::Entry(entry.into())))?;
        match Bug::AcknowledgeBeforeSync.is_planted() {
            true => done.io_completed(Ok(())),
            false => storage.after_sync(|outcome| done.io_completed(outcome)),
        }
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogIdOf<Types>>) -> io::Result<()> {
        self.0
            .storage
            .write([Record::Truncate(LogId::length(last.map(Into::into)))])
    }

    async fn purge(&mut self, last: LogIdOf<Types>) -> io::Result<()> {
        self.0.storage.forget_before(last.index + 1);
        Ok(())
    }
}
