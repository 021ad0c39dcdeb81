//! A node's one measure of load: for how long its work waits for a core.
//!
//! Each queue in front of the cores holds a [`Wait`] for each piece of work in it. Search is not counted, since it
//! takes only what the rest leaves. Nor does it matter whether the node's own work or another program has the cores.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use crate::sync::SharedMutex;
use crate::time::Instant;

/// A wait that is over counts for less by a factor of e after this time, by default.
const FADING: Duration = Duration::from_millis(500);

/// The age of the oldest work that waits for a core. Its clones measure the same node.
#[derive(Clone, Default)]
pub struct Lag(Arc<SharedMutex<Waits>>);

#[derive(Default)]
struct Waits {
    /// Each with its start and a serial number.
    open: BTreeSet<(Instant, u64)>,
    serial: u64,
    fading: Option<Duration>,
    /// The wait that counts for most among those that are over, and its end.
    worst: Option<(Duration, Instant)>,
}

impl Waits {
    fn faded(&self, now: Instant) -> Duration {
        self.worst.map_or(Duration::ZERO, |(wait, end)| {
            wait.mul_f64(
                (-now
                    .duration_since(end)
                    .div_duration_f64(self.fading.unwrap_or(FADING)))
                .exp(),
            )
        })
    }
}

/// One piece of work waits until this is dropped.
pub struct Wait(Lag, (Instant, u64));

impl Lag {
    /// One whose waits count for less by a factor of e once they have been over for `time`.
    pub fn fading_in(time: Duration) -> Self {
        let lag = Self::default();
        lag.0.lock().fading = Some(time);
        lag
    }

    /// The lag now. Waits that are just over count too, so it does not jump to zero whenever a queue empties.
    pub fn get(&self) -> Duration {
        let (waits, now) = (self.0.lock(), Instant::now());
        let oldest = waits.open.first().map(|it| now.duration_since(it.0));
        waits.faded(now).max(oldest.unwrap_or_default())
    }

    /// Notes that some work is ready for a core.
    pub fn wait(&self) -> Wait {
        self.wait_from(Instant::now())
    }

    /// The same for work that will be ready at `due`, as a task is whose timer ends then.
    pub fn wait_from(&self, due: Instant) -> Wait {
        let mut waits = self.0.lock();
        waits.serial += 1;
        let key = (due, waits.serial);
        waits.open.insert(key);
        Wait(self.clone(), key)
    }
}

impl Drop for Wait {
    fn drop(&mut self) {
        let (mut waits, now) = (self.0.0.lock(), Instant::now());
        waits.open.remove(&self.1);
        let wait = now.duration_since(self.1.0);
        if wait > waits.faded(now) {
            waits.worst = Some((wait, now));
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn it_is_the_age_of_the_oldest_wait_and_fades_when_that_is_over() {
        let lag = Lag::default();
        let oldest = lag.wait();
        advance(SECOND).await;
        let (newer, _not_due) = (lag.wait(), lag.wait_from(Instant::now() + 60 * SECOND));
        advance(SECOND).await;
        assert_eq!(lag.get(), 2 * SECOND);
        drop((oldest, newer));
        assert_eq!(lag.get(), 2 * SECOND);
        advance(3 * SECOND).await;
        assert!(lag.get() < SECOND / 100);
    }
}
