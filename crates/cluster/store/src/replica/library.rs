//! Getting the rule library from a peer, for a root that came or was logged without it.

use serde_bytes::ByteBuf;

use super::{Replica, Stop, apply};
use crate::libraries::Turn;
use crate::message::Body;
use crate::{Batch, BlobId, Record, Seat};

/// The longest wait for the library, in the longest waits for a peer.
const MAX_PATIENCE: u64 = 4;

/// The blobs that a replica lacks.
#[derive(Default)]
pub(super) struct Want {
    blobs: Vec<BlobId>,
    /// Whether the root is in its own log. Then the replica holds more than it can show or send,
    /// and says nothing, lest a peer take what it says for all that it has.
    is_for_own_log: bool,
    due_ms: u64,
    questions: u32,
    turn: Option<Turn>,
    /// When it first found that the node's other replicas had all the turns.
    queued_ms: Option<u64>,
}

impl Want {
    pub fn blobs(&self) -> &[BlobId] {
        &self.blobs
    }

    pub fn is_wanting(&self) -> bool {
        !self.blobs.is_empty()
    }

    pub fn is_blocking(&self) -> bool {
        self.is_wanting() && self.is_for_own_log
    }

    pub fn due_ms(&self) -> Option<u64> {
        self.is_wanting().then_some(self.due_ms)
    }
}

impl Replica {
    pub(super) fn want_library(&mut self, blobs: Vec<BlobId>, is_for_own_log: bool) {
        self.library.blobs = blobs;
        self.library.is_for_own_log = is_for_own_log;
    }

    /// Asks the next peer, if it is time. Another group may have brought the library meanwhile.
    pub(super) fn seek_library(&mut self) -> Result<(), Stop> {
        if self.library.due_ms().is_none_or(|due| self.now_ms < due) {
            return Ok(());
        }
        self.review_library()?;
        if self.library.is_wanting() && self.leaves_asking_to_others() {
            return Ok(());
        }
        let mut peers = Vec::from_iter(self.roster.peers());
        peers.sort_by_key(|&seat| self.roster.heard(seat).is_none());
        let want = &mut self.library;
        let patience_ms = (8 * self.limits.retry_ms) << (want.questions / 2).min(16);
        want.due_ms = self.now_ms + patience_ms.min(MAX_PATIENCE * self.limits.max_retry_ms);
        if want.is_wanting() && !peers.is_empty() {
            let (seat, blobs) = (
                peers[want.questions as usize % peers.len()],
                want.blobs.clone(),
            );
            self.send(seat, Body::AskLibrary(blobs));
        }
        self.library.questions += 1;
        Ok(())
    }

    /// Whether to wait for the copy that other replicas of this node have asked for. Their peers may
    /// be away, so that wait has an end.
    fn leaves_asking_to_others(&mut self) -> bool {
        let (want, limits) = (&mut self.library, &self.limits);
        if want.turn.is_none() {
            want.turn = self.history.libraries().turn_to_ask(&want.blobs);
        }
        if want.turn.is_some() {
            return false;
        }
        let waited_ms = self.now_ms - *want.queued_ms.get_or_insert(self.now_ms);
        want.due_ms = self.now_ms + (waited_ms / 4).clamp(limits.retry_ms, 8 * limits.retry_ms);
        waited_ms < MAX_PATIENCE * limits.max_retry_ms
    }

    pub(super) fn send_library(&mut self, to: Seat, ids: &[BlobId]) -> Result<(), Stop> {
        let mut blobs = Vec::new();
        for &id in ids {
            let blob = self.history.library_blob(id)?;
            blobs.extend(blob.map(|blob| ByteBuf::from(blob.to_vec())));
        }
        if !blobs.is_empty() {
            self.send(to, Body::Library(blobs));
        }
        Ok(())
    }

    pub(super) fn take_library(&mut self, blobs: &[ByteBuf]) -> Result<(), Stop> {
        let is_wanted = |blob: &&ByteBuf| self.library.blobs.contains(&BlobId::of(blob));
        let blobs = blobs.iter().filter(is_wanted);
        let records = blobs.map(|blob| Record::Library(blob[..].into())).collect();
        apply(&mut self.history, &Batch { records }, false, |_, _| ())?;
        self.review_library()
    }

    /// Takes what is wanted from a client's batch, even if that is then refused. A root that is not
    /// saved yet may have its library nowhere else.
    pub(super) fn glean_library(&mut self, batch: &Batch) -> Result<(), Stop> {
        if !self.library.is_wanting() {
            return Ok(());
        }
        let blobs = batch.records.iter().filter_map(|record| match record {
            Record::Library(blob) => Some(ByteBuf::from(blob.to_vec())),
            _ => None,
        });
        self.take_library(&Vec::from_iter(blobs))
    }

    /// Goes on if all of the library has come.
    fn review_library(&mut self) -> Result<(), Stop> {
        for &id in &self.library.blobs {
            if self.history.library_blob(id)?.is_none() {
                return Ok(());
            }
        }
        if std::mem::take(&mut self.library).is_wanting() {
            self.fetching.hurry(self.now_ms);
            if !self.is_loaded {
                self.load()?;
            }
        }
        Ok(())
    }
}
