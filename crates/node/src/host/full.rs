//! A disk with no room left.
//!
//! A node that has run with room exits when its disk fills. No start does: until all of its replicas
//! have caught up with room to spare, lack of room stops only the replica that meets it. The catalogue's
//! is given the reserve, so that jobs can be deleted.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use regraft_runtime::time::Instant;
use regraft_store::{Batch, GroupId, Record, SAVED_COPIES, Stop, Wire};

use super::data::no_room;
use super::{GroupHandle, Host};
use crate::catalogue::Entry;
use crate::protocol::Call;
use crate::{Error, GroupSpec, NodeName};

/// How often a replica of the catalogue that is given entries asks its peers for their room.
const ASKING_GAP: Duration = Duration::from_secs(1);

/// What the catalogue's nodes last said of their disks.
#[derive(Default)]
pub(super) struct PeersRoom {
    asked: Option<Instant>,
    /// The refusals of those that have room only for deletions.
    full: BTreeMap<NodeName, Error>,
}

impl Host {
    /// Notes if the node has come to run with room.
    pub(super) fn note_room(&self) {
        if self.0.has_had_room.load(Relaxed) || !self.has_joined() {
            return;
        }
        let groups = self.0.groups.lock();
        let is_caught_up = |group: &GroupHandle| group.status().is_caught_up();
        let is_whole = groups.stopped.is_empty() && groups.open.values().all(is_caught_up);
        drop(groups);
        if is_whole && self.0.data.as_ref().is_some_and(|data| data.has_room()) {
            self.0.has_had_room.store(true, Relaxed);
        }
    }

    /// Purges the deleted groups after a write has found no room. If there were any, the node goes on
    /// as after a start.
    pub(super) fn purge_deleted(&self) {
        if self.0.data.as_ref().is_some_and(|data| data.purge_all()) {
            self.0.has_had_room.store(false, Relaxed);
        }
    }

    /// Whether the node must exit for `stop`.
    pub(super) fn is_fatal(&self, stop: &Stop) -> bool {
        !stop.calls_for_a_restart() && (!stop.lacks_room() || self.0.has_had_room.load(Relaxed))
    }

    /// Fails if `batch`, for the catalogue, would take the last room and deletes no job. Jobs on other
    /// machines would otherwise use it up, and then none could be deleted.
    pub(super) fn spare_last_room(
        &self,
        catalogue: &GroupSpec,
        batch: &Batch,
    ) -> Result<(), Error> {
        let deletes = |record: &Record| match record {
            Record::Note(note) => matches!(Entry::from_bytes(note), Ok(Entry::Tombstone { .. })),
            _ => false,
        };
        if batch.records.iter().all(deletes) {
            return Ok(());
        }
        self.check_last_room()?;
        // Its peers copy whatever it takes. No entry waits for their answers, since some may be away.
        let mut peers = self.0.peers_room.lock();
        if peers.asked.is_none_or(|at| at.elapsed() >= ASKING_GAP) {
            peers.asked = Some(Instant::now());
            for node in &catalogue.replicas {
                self.spawn(self.clone().ask_for_room(node.clone()));
            }
        }
        let dispensable = catalogue.replicas.len().saturating_sub(SAVED_COPIES);
        (peers.full.values().nth(dispensable).cloned()).map_or(Ok(()), Err)
    }

    async fn ask_for_room(self, node: NodeName) {
        let answer = self.client().call(&node, Call::CatalogueRoom).await;
        let full = &mut self.0.peers_room.lock().full;
        match answer {
            Ok(_) => _ = full.remove(&node),
            Err(refusal @ Error::Stopped { .. }) => _ = full.insert(node, refusal),
            Err(_) => {}
        }
    }

    /// Fails if this node's disk has only the room that is left to deletions.
    pub(super) fn check_last_room(&self) -> Result<(), Error> {
        if !(self.0.data.as_ref()).is_some_and(|data| data.is_reserve_nearly_spent()) {
            return Ok(());
        }
        Err(Error::Stopped {
            node: self.name().clone(),
            cause: no_room().to_string(),
        })
    }

    /// Gives up the reserve, and stops the circuits' replicas, which would use it up. They stay
    /// stopped until it can be set aside again.
    pub(super) fn make_room_for_catalogue(&self) {
        if self.0.data.as_ref().is_some_and(|at| at.release_reserve()) {
            let groups = self.0.groups.lock();
            let circuits = (groups.open.values()).filter(|it| it.id() != GroupId::CATALOGUE);
            let circuits = Vec::from_iter(circuits.cloned());
            drop(groups);
            circuits.iter().for_each(|it| it.fail(no_room().into()));
        }
    }
}
