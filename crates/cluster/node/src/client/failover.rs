//! Getting an answer from whichever replica can give one.
//!
//! Every request may be repeated, so a replica that falls silent is not waited for: the next one
//! is asked as well, and the first answer wins. But a save that an overloaded node sends back waits, and goes
//! there again. Any other replica would pass it on to that node all the same.

use std::collections::VecDeque;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use regraft_runtime::random::{random_range, rng};
use regraft_runtime::sync::Mutex;
use regraft_runtime::time::Instant;
use regraft_store::{Record, Refusal, Request, Response, Wire, quorum};
use tokio::time::{sleep, timeout};

use super::retries::Backoff;
use super::{Client, store_response};
use crate::protocol::{Answer, Call};
use crate::transport::Health;
use crate::{Error, GroupSpec, NodeName};

/// The share of the client's patience for which a node that answers pings may sit on a request
/// before the next is asked as well. Any sooner, and an overloaded group gets everything twice.
const HEDGE_SHARE: u32 = 3;
/// A request that is small both ways costs little twice, and its node may be waiting for a disk.
const SMALL_HEDGE: Duration = Duration::from_millis(500);
const SMALL_BYTES: usize = 64 << 10;
/// Any other small save also waits so many times as long as its group's last one took. A replica that
/// is cut off from its peers stands out by that, and one of an overloaded group does not.
const HEDGE_FACTOR: u32 = 8;
/// A worker's save goes to a second replica no sooner than after so many times as long as its last one took, unless the
/// first is down.
const QUIET_FACTOR: u32 = 2;
/// A node that lags so much although it holds saves back has other trouble than those. The next try goes elsewhere.
const HOPELESS_LAG: Duration = Duration::from_secs(1);
const MAX_FAVOURITES: usize = 4096;

/// What a client remembers of a group.
#[derive(Clone, Copy, Default)]
pub(super) struct Favourite {
    /// The seat that answered last.
    seat: usize,
    /// How long the last save took there. It at most doubles with each, so one slow save counts for little.
    save_time: Duration,
}

/// Takes the `time` of a save into the `usual` one.
fn note_save(usual: &mut Duration, time: Duration) {
    *usual = time.min((2 * *usual).max(SMALL_HEDGE / HEDGE_FACTOR));
}

/// A request on its way round a group.
struct Pending {
    call: Call,
    encoded: OnceLock<Bytes>,
}

impl Pending {
    fn encoded(&self) -> &Bytes {
        self.encoded.get_or_init(|| self.call.to_bytes().into())
    }

    fn is_save(&self) -> bool {
        matches!(self.call, Call::Store(_, Request::Save(_)))
    }

    fn is_search(&self) -> bool {
        matches!(&self.call, Call::Store(_, Request::Save(it)) if it.records.iter().all(Record::is_search))
    }

    fn is_small(&self) -> bool {
        match &self.call {
            Call::Store(_, Request::Root) => true,
            Call::Store(_, Request::Save(batch)) => {
                matches!(&batch.records[..], [Record::Note(note)] if note.len() <= SMALL_BYTES)
            }
            _ => false,
        }
    }
}

impl Client {
    pub(super) async fn ask_any(
        &self,
        group: &GroupSpec,
        request: Request,
    ) -> Result<Response, Error> {
        let pending = &Pending {
            call: Call::Store(group.id, request),
            encoded: OnceLock::new(),
        };
        let last = &Mutex::new(Error::TimedOut);
        let has_failed = &AtomicBool::new(false);
        let rounds = |group: GroupSpec| async move {
            let mut backoff = Backoff::new();
            loop {
                if let Some(outcome) = self.go_round(&group, pending, &mut backoff, last).await {
                    return outcome;
                }
                has_failed.store(*last.lock() != Refusal::Busy.into(), Relaxed);
                backoff.pause().await;
            }
        };
        let outcome = timeout(
            self.patience,
            self.following_moves(group, has_failed, rounds),
        )
        .await;
        outcome.unwrap_or_else(|_| {
            let absent = self.absent(&self.current(group));
            Err(last.lock().clone().blaming(absent))
        })
    }

    /// The nodes of `group` that were down when this client last tried them.
    pub fn absent(&self, group: &GroupSpec) -> Vec<NodeName> {
        let is_down = |node: &&NodeName| self.health(node) == Health::Down;
        group.replicas.iter().filter(is_down).cloned().collect()
    }

    /// All nodes that were down when this client last tried them.
    pub fn unreached(&self) -> Vec<NodeName> {
        let network = self.shared.network.as_ref();
        network.map_or(Vec::new(), |it| it.silent())
    }

    /// Asks each replica at most once. `None` if all failed in a way that may pass.
    async fn go_round(
        &self,
        group: &GroupSpec,
        pending: &Pending,
        backoff: &mut Backoff,
        last: &Mutex<Error>,
    ) -> Option<Result<Response, Error>> {
        let mut seats = VecDeque::from(self.seats_in_order(group));
        let mut attempts = FuturesUnordered::new();
        let mut missing = 0;
        loop {
            let next = seats.pop_front();
            attempts.extend(next.map(|seat| async move {
                let began = Instant::now();
                let outcome = self.attempt(pending, &group.replicas[seat]).await;
                (seat, outcome, began.elapsed())
            }));
            let stalled = async {
                match next {
                    Some(seat) => self.stalls(group, seat, pending).await,
                    None => std::future::pending().await,
                }
            };
            let (seat, outcome, time) = tokio::select! {
                biased;
                finished = attempts.next() => finished?,
                () = stalled => continue,
            };
            if let Ok(Answer::Overloaded(lag)) = outcome {
                *last.lock() = Refusal::Busy.into();
                match lag < HOPELESS_LAG {
                    true => seats.push_front(seat),
                    false => seats.push_back(seat),
                }
                sleep(lag.min(HOPELESS_LAG).mul_f64(random_range(1.0..2.0))).await;
                continue;
            }
            match outcome.and_then(store_response) {
                Ok(response) => {
                    self.change_favourite(group, |it| {
                        it.seat = seat;
                        if pending.is_save() {
                            note_save(&mut it.save_time, time);
                            note_save(&mut self.shared.save_time.lock(), time);
                        }
                    });
                    return Some(Ok(response));
                }
                Err(error) if error.is_permanent() => return Some(Err(error)),
                // One replica may only be behind, but what a majority lacks was not saved.
                Err(error @ Error::Refused(Refusal::Missing(_))) => {
                    missing += 1;
                    if missing == quorum(group.replicas.len()) {
                        return Some(Err(error));
                    }
                }
                // What a replica says tells more than that another is down.
                Err(Error::Unreachable { .. })
                    if matches!(*last.lock(), Error::Refused(_) | Error::Hidden) => {}
                Err(error @ Error::Refused(Refusal::Busy)) => {
                    *last.lock() = error;
                    backoff.pause().await;
                }
                Err(error) => *last.lock() = error,
            }
        }
    }

    async fn attempt(&self, pending: &Pending, node: &NodeName) -> Result<Answer, Error> {
        match self.local(node) {
            Some(host) => host.carry_out(pending.call.clone()).await,
            None => self.call_remote(node, pending.encoded().clone()).await,
        }
    }

    /// How long a save has lately taken, in any group.
    pub fn save_time(&self) -> Duration {
        *self.shared.save_time.lock()
    }

    /// Waits until it is worth asking another seat of `group` than `seat`.
    async fn stalls(&self, group: &GroupSpec, seat: usize, pending: &Pending) {
        let node = &group.replicas[seat];
        let is_late = async {
            if pending.is_small() {
                return sleep(SMALL_HEDGE).await;
            }
            let usual = self.favourite(group).unwrap_or_default().save_time;
            let usual = if usual.is_zero() {
                self.save_time()
            } else {
                usual
            };
            sleep(SMALL_HEDGE.max(usual * HEDGE_FACTOR)).await;
            let has_rivals = group.replicas.len() > 1;
            if !(has_rivals && pending.is_save() && pending.encoded().len() <= SMALL_BYTES) {
                std::future::pending().await
            }
        };
        let falls_quiet = async {
            // A node that is busy with saves is late with pings too, and any other would pass this one on to it.
            if pending.is_search() {
                sleep(QUIET_FACTOR * self.save_time()).await;
            }
            match (self.shared.network.as_ref()).filter(|_| self.local(node).is_none()) {
                Some(network) => network.link(node).reaches(Health::Quiet).await,
                None => std::future::pending().await,
            }
        };
        tokio::select! {
            biased;
            () = falls_quiet => {}
            _ = timeout(self.patience / HEDGE_SHARE, is_late) => {}
        }
    }

    /// The healthiest seats first, and among those the one that answered last. Keeping to one
    /// replica lets a writer's parents arrive before their children.
    fn seats_in_order(&self, group: &GroupSpec) -> Vec<usize> {
        let size = group.replicas.len();
        let own = || {
            group
                .replicas
                .iter()
                .position(|node| self.local(node).is_some())
        };
        let favourite = self.favourite(group).map(|it| it.seat);
        // The first seat also extracts, so it has the least time to spare.
        let first = favourite
            .or_else(own)
            .unwrap_or_else(|| random_range(1..size.max(2)));
        let mut seats: Vec<_> = (0..size).map(|step| (first + step) % size).collect();
        // Writers that leave a dead replica spread over the others.
        rand::seq::SliceRandom::shuffle(seats.get_mut(1..).unwrap_or_default(), &mut rng());
        seats.sort_by_cached_key(|&seat| self.health(&group.replicas[seat]));
        if favourite.is_none() {
            self.set_favourite(group, first % size.max(1));
        }
        seats
    }

    /// Turns to one of `seats`, unless the favourite is among them.
    pub fn favour_one_of(&self, group: &GroupSpec, seats: &[usize]) {
        let favourite = self.favourite(group).map(|it| it.seat);
        // The first seat also extracts, so it has the least time to spare.
        if let Some(&seat) = seats.iter().find(|&&seat| seat > 0).or(seats.first())
            && favourite.is_none_or(|favourite| !seats.contains(&favourite))
        {
            self.set_favourite(group, seat);
        }
    }

    fn favourite(&self, group: &GroupSpec) -> Option<Favourite> {
        self.shared.favourites.lock().get(&group.id).copied()
    }

    fn set_favourite(&self, group: &GroupSpec, seat: usize) {
        self.change_favourite(group, |it| it.seat = seat);
    }

    fn change_favourite(&self, group: &GroupSpec, change: impl FnOnce(&mut Favourite)) {
        let mut favourites = self.shared.favourites.lock();
        if favourites.len() >= MAX_FAVOURITES {
            favourites.clear();
        }
        change(favourites.entry(group.id).or_default());
    }
}
