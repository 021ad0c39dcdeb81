//! A new steward's wait for the holders of its predecessor's leases.
//!
//! Until they have all claimed their tiles, any new tile might repeat their work. They search on
//! meanwhile, so the wait costs only those who have no tile.
//!
//! But they may all have been lost with the predecessor, or be far from the end of a first pass. So a
//! steward that has nothing to select hands out one small tile at once.

use std::collections::BTreeSet;

use regraft_job::pace::gathering_ms;
use regraft_job::protocol::LeaseAsk;

#[derive(Default)]
pub(super) struct Handover {
    /// When the steward's extractor was ready, with the network's grace.
    began_ms: u64,
    /// The workers that have nothing more to claim, once it is known that there was an earlier steward.
    met: Option<BTreeSet<u64>>,
    has_made_exception: bool,
}

impl Handover {
    pub fn new(now_ms: u64) -> Self {
        Self {
            began_ms: now_ms,
            ..Self::default()
        }
    }

    /// Notes that a worker has heard from another steward.
    pub fn begin(&mut self) {
        self.met.get_or_insert_default();
    }

    /// Whether `ask` is to have the one small tile that does not wait.
    pub fn makes_exception(&mut self, ask: &LeaseAsk) -> bool {
        self.met.is_some()
            && ask.held.is_none()
            && !std::mem::replace(&mut self.has_made_exception, true)
    }

    /// Whether some worker may still come with a claim. The lease that `ask` names has been claimed.
    pub fn is_waiting(&mut self, ask: &LeaseAsk, now_ms: u64) -> bool {
        let expected = ask.expected_workers as usize;
        now_ms < self.began_ms + gathering_ms(expected)
            && self.met.as_mut().is_some_and(|met| {
                met.extend((!ask.has_unsaved).then_some(ask.worker));
                met.len() < expected
            })
    }
}
