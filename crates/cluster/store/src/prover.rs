//! Lets other threads replay the proofs that wait for a busy replica.
//!
//! This is only a short cut. The replica checks whatever it does not find here, and what it does
//! find is a [`CheckedRewrite`] of the very same steps.

use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use foldhash::HashMap;
use regraft_check::{CheckedRewrite, Checker};
use regraft_diff::{Rewrite, RewriteId};

use crate::message::{Body, Entry};
use crate::{Batch, Message, Record, Request};

/// Shorter proofs are replayed about as quickly as they are handed over.
const LEAST_STEPS: usize = 64;
/// Past this, nothing more is checked ahead until the replica has taken some.
const MAX_BYTES: usize = 64 << 20;

/// Checks rewrites ahead of one replica. Clones share what they have checked.
#[derive(Clone, Default)]
pub struct Prover(Arc<Shared>);

#[derive(Default)]
struct Shared {
    /// Set once the root has come.
    checker: OnceLock<Arc<Checker>>,
    proved: Mutex<Proved>,
}

#[derive(Default)]
struct Proved {
    rewrites: HashMap<RewriteId, CheckedRewrite>,
    bytes: usize,
}

/// The rewrites in a request or a message.
pub struct Proofs(Source);

enum Source {
    Decoded(Vec<Arc<Rewrite>>),
    Encoded(Vec<Arc<Entry>>),
}

fn long_proofs(batch: &Batch) -> impl Iterator<Item = Arc<Rewrite>> {
    batch.records.iter().filter_map(|record| match record {
        Record::Rewrite(rewrite) if rewrite.steps().len() >= LEAST_STEPS => Some(rewrite.clone()),
        _ => None,
    })
}

impl Proofs {
    /// Those that a request saves, if there are any.
    pub fn of_request(request: &Request) -> Option<Self> {
        let Request::Save(batch) = request else {
            return None;
        };
        let rewrites: Vec<_> = long_proofs(batch).collect();
        (!rewrites.is_empty()).then_some(Self(Source::Decoded(rewrites)))
    }

    /// Those in a peer's entries, if the message has any entries.
    pub fn of_message(message: &Message) -> Option<Self> {
        match &message.body {
            Body::Entry(entry) => Some(Self(Source::Encoded(vec![entry.clone()]))),
            Body::Fetched { entries, .. } => Some(Self(Source::Encoded(entries.clone()))),
            _ => None,
        }
    }

    fn into_rewrites(self) -> Vec<Arc<Rewrite>> {
        match self.0 {
            Source::Decoded(rewrites) => rewrites,
            Source::Encoded(entries) => {
                let batches = entries.iter().map(|entry| Batch::decode(&entry.batch));
                let batches: Vec<Batch> = batches.flatten().collect();
                batches.iter().flat_map(long_proofs).collect()
            }
        }
    }
}

impl Prover {
    /// Replays `proofs`, and keeps the valid ones for the replica. It goes from the last to the
    /// first, since the replica may begin at the other end meanwhile.
    pub fn prove(&self, proofs: Proofs) {
        let Some(checker) = self.0.checker.get() else {
            return;
        };
        for rewrite in proofs.into_rewrites().into_iter().rev() {
            let (id, bytes) = (rewrite.id(), rewrite.memory_bytes());
            if self.proved().bytes + bytes > MAX_BYTES {
                return;
            }
            if let Ok(checked) = checker.check(rewrite) {
                let mut proved = self.proved();
                let old = proved.rewrites.insert(id, checked);
                proved.bytes += bytes;
                proved.bytes -= old.map_or(0, |old| old.rewrite().memory_bytes());
            }
        }
    }

    /// Drops what came too late to be of use. Call it whenever nothing waits for the replica.
    pub fn forget(&self) {
        let _freed_unlocked = std::mem::take(&mut *self.proved());
    }

    pub(crate) fn begin(&self, checker: &Arc<Checker>) {
        self.0.checker.get_or_init(|| checker.clone());
    }

    /// `rewrite`, if it has been checked with these steps. Other steps prove the same rewrite, but
    /// not the record that will be logged.
    pub(crate) fn take(&self, rewrite: &Arc<Rewrite>) -> Option<CheckedRewrite> {
        let checked = {
            let mut proved = self.proved();
            let checked = proved.rewrites.remove(&rewrite.id())?;
            proved.bytes -= checked.rewrite().memory_bytes();
            checked
        };
        (checked.rewrite() == rewrite).then_some(checked)
    }

    fn proved(&self) -> MutexGuard<'_, Proved> {
        self.0.proved.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
