//! A replica of the catalogue on a disk with no room left.
//!
//! Its first write may end the node, before that has learnt which jobs to remove. So it stays stopped
//! for as long as the other replicas can do without it.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use regraft_store::{GroupId, quorum};
use tokio::time::sleep;

use super::Host;
use super::running::Opening;

const ROLL_GAP: Duration = Duration::from_secs(1);
/// How many roll calls in a row must find too few of the others caught up.
const FAILED_ROLLS: usize = 3;

impl Host {
    /// Whether the replica is to run however little room it has.
    pub(super) fn is_catalogue_needed(&self) -> bool {
        self.0.is_catalogue_needed.load(Relaxed)
    }

    /// Opens the replica once the others need it, since a tombstone may still fit.
    pub(super) async fn stand_by_for_catalogue(self) {
        self.0.catalogue_stop.notified().await;
        let mut failures = 0;
        while failures < FAILED_ROLLS {
            sleep(ROLL_GAP).await;
            let is_stopped = (self.0.groups.lock().stopped).contains_key(&GroupId::CATALOGUE);
            let is_missed = is_stopped && !self.has_catalogue_majority().await;
            failures = if is_missed { failures + 1 } else { 0 };
            if !is_stopped {
                self.0.catalogue_stop.notified().await;
            }
        }
        self.0.is_catalogue_needed.store(true, Relaxed);
        self.open_catalogue(Opening::Again(Duration::ZERO));
    }

    async fn has_catalogue_majority(&self) -> bool {
        let client = self.client().with_patience(ROLL_GAP);
        let seats = client.catalogue_spec().replicas;
        let ask = |node| client.group_status(node, GroupId::CATALOGUE);
        let answers = join_all(seats.iter().map(ask)).await;
        let caught_up = answers.iter().flatten().filter(|it| it.is_caught_up());
        caught_up.count() >= quorum(seats.len())
    }
}
