//! A new steward's wait for the holders of its predecessor's leases.
//!
//! Until they have all claimed their tiles, any new tile might repeat their work. They search on
//! meanwhile, so the wait costs only those who have no tile.

use std::collections::BTreeSet;

use crate::pace::gathering_ms;
use crate::protocol::LeaseAsk;

#[derive(Default)]
pub(super) struct Handover {
    /// When the steward's extractor was ready, with the network's grace.
    began_ms: u64,
    /// The workers that have nothing more to claim, once it is known that there was an earlier steward.
    met: Option<BTreeSet<u64>>,
}

impl Handover {
    pub fn new(now_ms: u64) -> Self {
        Self {
            began_ms: now_ms,
            met: None,
        }
    }

    /// Notes that a worker has heard from another steward.
    pub fn begin(&mut self) {
        self.met.get_or_insert_default();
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
