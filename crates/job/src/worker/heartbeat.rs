//! Tells a steward that the holder of a large tile is still at work.
//!
//! A first pass can take several times its lease on a slow machine, and its diffs longer still. If
//! the lease lapsed meanwhile, every waiting worker would do that work again.

use std::sync::Arc;
use std::time::Duration;

use tokio::task::AbortHandle;
use tokio::time::sleep;

use super::Crew;
use super::venue::Venue;
use crate::protocol::{Ask, LeaseName};
use crate::service::ask_steward;
use crate::steward::GRACE_MS;

/// A circuit has few tiles of this size, so their heartbeats are no load on its steward.
const LEAST_GATES: usize = 20_000;
/// Two beats in a row may be lost.
const BEAT: Duration = Duration::from_millis(GRACE_MS / 3);
/// Others do not wait for ever for a worker that can talk, but not search or save.
const MAX_BEATS: usize = 24;

/// Beats until it is dropped.
pub(super) struct Heartbeat(AbortHandle);

impl Heartbeat {
    /// Starts to keep `lease` open, if a tile of `gates` is worth that.
    pub fn start(
        crew: &Crew,
        venue: &Arc<Venue>,
        lease: LeaseName,
        gates: usize,
    ) -> Option<Arc<Self>> {
        (gates >= LEAST_GATES).then(|| {
            let (client, venue) = (crew.client.clone(), venue.clone());
            let task = crew.runtime.spawn(async move {
                for _ in 0..MAX_BEATS {
                    sleep(BEAT).await;
                    ask_steward(&client, &venue.entry.spec, &Ask::Keep(lease)).await;
                }
            });
            Arc::new(Self(task.abort_handle()))
        })
    }
}

impl Drop for Heartbeat {
    fn drop(&mut self) {
        self.0.abort();
    }
}
