//! The state and its snapshots, for openraft.

use std::io;
use std::sync::Arc;

use futures_util::{Stream, TryStreamExt};
use openraft::alias::{LogIdOf, SnapshotMetaOf, SnapshotOf, StoredMembershipOf};
use openraft::storage::{EntryResponder, RaftSnapshotBuilder, RaftStateMachine};
use regraft_runtime::random::random;
use regraft_runtime::task::spawn_blocking;
use tokio::sync::OwnedMutexGuard;

use super::Types;
use crate::node::Node;
use crate::storage::{Head, Snapshot};

/// Invariant: the node's state is never behind its snapshot.
pub struct Applier {
    pub node: Arc<Node>,
    pub _turn: OwnedMutexGuard<()>,
}

/// A snapshot that has been taken and not yet stored.
pub struct Compaction {
    node: Arc<Node>,
    snapshot: Snapshot,
}

impl RaftStateMachine<Types> for Applier {
    type SnapshotData = Snapshot;
    type SnapshotBuilder = Compaction;

    async fn applied_state(
        &mut self,
    ) -> io::Result<(Option<LogIdOf<Types>>, StoredMembershipOf<Types>)> {
        let applied = self.node.machine.applied();
        let membership = self
            .node
            .storage
            .read(|log| log.membership_at(applied?).map(Into::into));
        Ok((applied.map(Into::into), membership.unwrap_or_default()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, proposer)) = entries.try_next().await? {
            let outcome = self.node.machine.apply(&entry.into())?;
            if let Some(proposer) = proposer {
                proposer.send(outcome);
            }
        }
        Ok(())
    }

    /// Commands wait while the state is encoded, which spares a copy of it.
    async fn get_snapshot_builder(&mut self) -> Compaction {
        let node = self.node.clone();
        let taken = spawn_blocking(move || {
            Some(Compaction {
                snapshot: take_snapshot(&node)?,
                node,
            })
        });
        taken
            .await
            .ok()
            .flatten()
            .expect("a running node has a state that can be encoded")
    }

    async fn install_snapshot(
        &mut self,
        _: &SnapshotMetaOf<Types>,
        snapshot: Snapshot,
    ) -> io::Result<()> {
        self.node.storage.install(snapshot.clone())?;
        self.node.storage.sync().await?;
        let node = self.node.clone();
        spawn_blocking(move || node.machine.restore(&snapshot)).await?
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, Snapshot>>> {
        Ok(self
            .node
            .storage
            .read(|log| log.snapshot.clone())
            .map(Into::into))
    }
}

fn take_snapshot(node: &Node) -> Option<Snapshot> {
    let (last, state) = node.machine.encode()?;
    node.storage.read(|log| {
        let mut head = Head {
            id: random(),
            history: log.history.clone(),
            membership: log.membership_at(last)?.clone(),
        };
        head.history.truncate(last.index + 1);
        Some(Snapshot {
            head,
            state: state.into(),
        })
    })
}

impl RaftSnapshotBuilder<Types> for Compaction {
    type SnapshotData = Snapshot;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, Snapshot>> {
        self.node.storage.install(self.snapshot.clone())?;
        self.node.storage.sync().await?;
        Ok(self.snapshot.clone().into())
    }
}
