//! Has a node finish the saves that it has begun, before it takes more.
//!
//! A save brings work for five replicas, a steward and an owner, and all of that is owed once it is confirmed. So it
//! is the one kind of work that is held back. The longer the [lag](regraft_runtime::lag), the fewer may be under way.
//! The door never shuts, since the lag may come from other programs.

use std::time::Duration;

use regraft_runtime::lag::Lag;
use regraft_runtime::sync::Mutex;
use regraft_runtime::time::Instant;
use regraft_store::{Record, Request};
use tokio::sync::Notify;
use tokio::time::timeout;

use super::Host;

/// A node with less lag lets all saves in at once.
const CALM: Duration = Duration::from_millis(100);
/// How many may be under way for each core at that lag. Twice the lag leaves a quarter of them, down to one.
const FIRST_PLACES: f64 = 32.0;
/// A save that takes so many times the lag waits for something else, and leaves its place to the next.
const LAGS_A_SAVE: u32 = 5;
/// One that finds no place in this time is sent back, so that it holds no memory here.
const LONGEST_HOLD: Duration = Duration::from_millis(250);

pub(super) struct Door {
    cores: usize,
    /// When each save that is under way went in, the oldest first.
    inside: Mutex<Vec<Instant>>,
    /// Is held by the first that waits.
    line: tokio::sync::Mutex<()>,
    has_place: Notify,
}

/// A save is under way until this is dropped.
pub(super) struct Place<'a>(&'a Door, Instant);

impl Door {
    pub fn new(cores: usize) -> Self {
        Self {
            cores,
            inside: Mutex::default(),
            line: Default::default(),
            has_place: Notify::new(),
        }
    }

    fn try_enter(&self, lag: Duration) -> Option<Place<'_>> {
        let (mut inside, now) = (self.inside.lock(), Instant::now());
        let places = (FIRST_PLACES * CALM.div_duration_f64(lag).powi(2)).max(1.0);
        let lapsed = inside.partition_point(|&it| it + LAGS_A_SAVE * lag <= now);
        (lag < CALM || inside.len() - lapsed < self.cores * places as usize).then(|| {
            inside.push(now);
            Place(self, now)
        })
    }

    /// A place, or else the lag for which there is none.
    async fn enter(&self, lag: &Lag) -> Result<Place<'_>, Duration> {
        let in_turn = async {
            let _first = self.line.lock().await;
            loop {
                match self.try_enter(lag.get()) {
                    Some(place) => return place,
                    None => self.has_place.notified().await,
                }
            }
        };
        match timeout(LONGEST_HOLD, in_turn).await {
            Ok(place) => Ok(place),
            // The lag may have fallen meanwhile.
            Err(_) => self.try_enter(lag.get()).ok_or_else(|| lag.get()),
        }
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut inside = self.0.inside.lock();
        let at = inside.partition_point(|&it| it < self.1);
        inside.remove(at);
        self.0.has_place.notify_one();
    }
}

impl Host {
    /// Waits for a place if `request` needs one, or else gives the lag for which it must come again.
    pub(super) async fn admit(&self, request: &Request) -> Result<Option<Place<'_>>, Duration> {
        let is_search =
            matches!(request, Request::Save(it) if it.records.iter().all(Record::is_search));
        // A run in one process has no other node to keep up with.
        match is_search && self.0.data.is_some() {
            true => self.0.door.enter(self.lag()).await.map(Some),
            false => Ok(None),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn more_lag_lets_fewer_saves_in_and_never_none() {
        let places = |cores, lag_ms| {
            let (door, lag) = (Door::new(cores), Duration::from_millis(lag_ms));
            let held = Vec::from_iter((0..1_000).map_while(|_| door.try_enter(lag)));
            let count = held.len();
            drop(held);
            assert!(door.try_enter(lag).is_some());
            count
        };
        assert_eq!(places(1, 99), 1_000);
        assert_eq!(places(4, 400), 8);
        assert_eq!(places(1, 3_600_000), 1);
    }
}
