//! Copying old groups that a node lacks, a few at a time, since together they may not fit in memory.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::timeout;

use super::Host;
use crate::GroupStatus;

/// How many replicas copy at once.
pub(super) const AT_ONCE: usize = if cfg!(test) { 2 } else { 16 };
/// A replica whose log stops growing for this long gives up its turn, so that a group whose peers are
/// away holds up no other. It goes on trying.
const PATIENCE: Duration = Duration::from_secs(10);
/// The same while its log is under this size, and so takes no memory.
const EMPTY_PATIENCE: Duration = Duration::from_secs(1);
const EMPTY_BYTES: u64 = 4 << 10;

impl Host {
    /// Calls `start` once fewer than [`AT_ONCE`] replicas are copying. `status` is of the one that it starts.
    pub(super) fn start_in_turn(
        &self,
        mut status: watch::Receiver<GroupStatus>,
        start: impl FnOnce() + Send + 'static,
    ) {
        let turns = self.0.copying_turns.clone();
        self.spawn(async move {
            let _turn = turns.acquire().await;
            start();
            let mut bytes = 0;
            loop {
                let patience = if bytes < EMPTY_BYTES {
                    EMPTY_PATIENCE
                } else {
                    PATIENCE
                };
                // The peer that it waits for may be copying too, and in another order.
                let is_done = |now: &GroupStatus| now.ready || now.stats.awaits_peers;
                let has_news = |now: &GroupStatus| is_done(now) || now.stats.disk_bytes > bytes;
                match timeout(patience, status.wait_for(has_news)).await {
                    Ok(Ok(now)) if !is_done(&now) => bytes = now.stats.disk_bytes,
                    _ => return,
                }
            }
        });
    }
}
