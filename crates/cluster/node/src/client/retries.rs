//! Trying again, and not waiting for the slowest.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use regraft_runtime::random::random_range;
use regraft_runtime::time::Instant;
use tokio::time::{sleep, timeout, timeout_at};

use super::Client;
use crate::Error;

const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LAST_PAUSE: Duration = Duration::from_millis(500);
/// The least time for which a node is waited for that is slower than those which are needed.
const LEAST_GRACE: Duration = Duration::from_millis(150);

/// Growing, jittered pauses between attempts.
pub(super) struct Backoff(Duration);

impl Backoff {
    pub fn new() -> Self {
        Self(FIRST_PAUSE)
    }

    pub async fn pause(&mut self) {
        sleep(self.0.mul_f64(random_range(0.5..1.0))).await;
        self.0 = LAST_PAUSE.min(self.0 * 2);
    }
}

impl Client {
    /// Repeats `attempt` until it succeeds, fails for good, or the client's patience ends.
    pub(super) async fn persist<T, F>(&self, attempt: impl Fn() -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let (mut backoff, mut last) = (Backoff::new(), Error::TimedOut);
        let attempts = async {
            loop {
                match attempt().await {
                    Err(error) if !error.is_permanent() => last = error,
                    outcome => return outcome,
                }
                backoff.pause().await;
            }
        };
        let outcome = timeout(self.patience, attempts).await;
        outcome.unwrap_or(Err(last))
    }
}

/// The outcomes of `calls`, in order. Once `needed` have succeeded, the others get a few times as
/// long again, and then count as timed out.
pub(super) async fn without_stragglers<T>(
    calls: impl Iterator<Item = impl Future<Output = Result<T, Error>>>,
    mut needed: usize,
) -> Vec<Result<T, Error>> {
    let (began, mut deadline) = (Instant::now(), None);
    let numbered = (calls.enumerate()).map(|(place, call)| async move { (place, call.await) });
    let mut calls: FuturesUnordered<_> = numbered.collect();
    let mut outcomes: Vec<_> = (0..calls.len()).map(|_| Err(Error::TimedOut)).collect();
    loop {
        if needed == 0 && deadline.is_none() {
            deadline = Some(Instant::now() + LEAST_GRACE.max(3 * began.elapsed()));
        }
        let next = match deadline {
            Some(deadline) => timeout_at(deadline, calls.next()).await.ok().flatten(),
            None => calls.next().await,
        };
        let Some((place, outcome)) = next else {
            return outcomes;
        };
        needed = needed.saturating_sub(outcome.is_ok().into());
        outcomes[place] = outcome;
    }
}
