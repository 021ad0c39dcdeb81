//! Saving over a slow link. An attempt that has run out of time would do so again, so the next has longer.

use std::time::Duration;

use regraft_node::{Client, GroupSpec};
use regraft_runtime::time::Instant;
use tokio::time::timeout;

/// No attempt has more than so many times the patience of the first.
const MOST_GROWTH: u32 = 64;
const CONTROL_PATIENCE: Duration = Duration::from_secs(3);

/// How long each request of an attempt may take.
#[derive(Clone, Copy, Debug)]
pub struct Patience {
    time: Duration,
    most: Duration,
    began: Instant,
}

impl Patience {
    /// For a first attempt that begins now.
    pub fn new(time: Duration) -> Self {
        let (most, began) = (time.saturating_mul(MOST_GROWTH), Instant::now());
        Self { time, most, began }
    }

    /// That of the present attempt.
    pub fn time(&self) -> Duration {
        self.time
    }

    /// Notes that another attempt begins.
    pub fn begin(&mut self) {
        self.began = Instant::now();
    }

    /// Notes that the attempt has failed. If it had used up its time, returns how long it took.
    pub fn fail(&mut self) -> Option<Duration> {
        let took = Some(self.began.elapsed()).filter(|&it| it >= self.time)?;
        self.time = self.time.saturating_mul(2).min(self.most);
        Some(took)
    }
}

/// Whether control knows of a node that could take a seat of a slow `group`. If not, a new group would only share
/// the same links with what this one is still copying.
pub async fn has_other_nodes(client: &Client, group: &GroupSpec) -> bool {
    let Ok(Ok(overview)) = timeout(CONTROL_PATIENCE, client.control().overview()).await else {
        return false;
    };
    let seats = client.current(group).replicas;
    let mut storing = overview.nodes.iter().filter(|it| it.1.takes_seats());
    storing.any(|(_, node)| seats.iter().all(|it| it.as_str() != node.profile.name))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn each_attempt_that_times_out_doubles_the_patience_of_the_next() {
        let (first, began) = (Duration::from_millis(15), Instant::now());
        let mut patience = Patience::new(first);
        for _ in 0..8 {
            patience.begin();
            assert_eq!(patience.fail(), None, "a refusal changes nothing");
            patience.begin();
            tokio::time::sleep(patience.time()).await;
            assert!(patience.fail().is_some());
        }
        assert_eq!(began.elapsed(), (63 + 2 * 64) * first);
    }
}
