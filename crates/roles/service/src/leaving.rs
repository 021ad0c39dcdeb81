//! How a node that stores nothing uses the notice that its machine is to be taken away.

use std::time::Duration;

use regraft_node::Host;
use regraft_runtime::time::Instant;
use tokio::time::{sleep, timeout};

use crate::Serving;

/// How long it goes on saving its gain, and finishing its circuits.
const WORK: Duration = Duration::from_secs(15);
/// A circuit that is due so soon is finished here, since a successor must first read and check all of it again.
const DUE_SOON: Duration = Duration::from_secs(12);
/// Longer than an election.
const FAREWELL: Duration = Duration::from_secs(3);
const LOOK_GAP: Duration = Duration::from_millis(50);

impl Serving {
    /// Saves what the workers have found, hands the circuits on and leaves the cluster. It takes 18 s at most.
    pub async fn leave(&self, host: &Host) {
        let soon = Instant::now() + DUE_SOON;
        let finish = async {
            let left = || soon.saturating_duration_since(Instant::now());
            while self.0.owners.iter().any(|it| it.has_due_within(left())) {
                sleep(LOOK_GAP).await;
            }
        };
        let hand_on = async {
            let _or_a_successor_does = timeout(WORK, finish).await;
            timeout(FAREWELL, host.leave()).await
        };
        let (saved, told) = tokio::join!(timeout(WORK, self.0.workers.retire()), hand_on);
        if saved.is_err() {
            tracing::warn!("the node leaves before all of its gain is saved");
        }
        if told.is_err() {
            tracing::warn!("the node leaves without having reached control");
        }
    }
}
