//! Getting an answer from whichever replica can give one.
//!
//! Every request may be repeated, so a replica that falls silent is not waited for: the next one
//! is asked as well, and the first answer wins.

use std::sync::OnceLock;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use regraft_runtime::random::{random_range, rng};
use regraft_store::{Record, Refusal, Request, Response, Wire, quorum};
use tokio::time::{sleep, timeout};

use super::{Client, store_response};
use crate::protocol::Call;
use crate::transport::Health;
use crate::{Error, GroupSpec, NodeName};

/// The share of the client's patience for which a node that answers pings may sit on a request
/// before the next is asked as well. Any sooner, and an overloaded group gets everything twice.
const HEDGE_SHARE: u32 = 3;
/// A request that is small both ways costs little twice, and its node may be waiting for a disk.
const SMALL_HEDGE: Duration = Duration::from_millis(500);
const SMALL_NOTE_BYTES: usize = 64 << 10;
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LAST_PAUSE: Duration = Duration::from_millis(500);
const MAX_FAVOURITES: usize = 4096;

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

/// A request on its way round a group.
struct Errand<'a> {
    group: &'a GroupSpec,
    call: Call,
    encoded: OnceLock<Bytes>,
}

impl Errand<'_> {
    fn is_small(&self) -> bool {
        match &self.call {
            Call::Store(_, Request::Root) => true,
            Call::Store(_, Request::Save(batch)) | Call::Catalogue(_, Request::Save(batch)) => {
                matches!(&batch.records[..], [Record::Note(note)] if note.len() <= SMALL_NOTE_BYTES)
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
        self.call_any(group, self.store_call(group.id, request))
            .await
    }

    /// `call` must be one that the store answers.
    pub(super) async fn call_any(&self, group: &GroupSpec, call: Call) -> Result<Response, Error> {
        let errand = Errand {
            group,
            call,
            encoded: OnceLock::new(),
        };
        let mut backoff = Backoff::new();
        let mut last = Error::TimedOut;
        let rounds = async {
            loop {
                if let Some(outcome) = self.go_round(&errand, &mut backoff, &mut last).await {
                    return outcome;
                }
                backoff.pause().await;
            }
        };
        let outcome = timeout(self.patience, rounds).await;
        outcome.unwrap_or_else(|_| Err(last.blaming(self.absent(group))))
    }

    /// The nodes of `group` that were down when this client last tried them.
    pub fn absent(&self, group: &GroupSpec) -> Vec<NodeName> {
        let is_down = |node: &&NodeName| self.health(node) == Health::Down;
        group.replicas.iter().filter(is_down).cloned().collect()
    }

    /// Whether those leave `group` a majority.
    pub fn reaches(&self, group: &GroupSpec) -> bool {
        let size = group.replicas.len();
        size - self.absent(group).len() >= quorum(size)
    }

    /// The same for the catalogue.
    pub fn reaches_catalogue(&self) -> bool {
        self.reaches(&self.catalogue_spec())
    }

    /// Asks each replica at most once. `None` if all failed in a way that may pass.
    async fn go_round(
        &self,
        errand: &Errand<'_>,
        backoff: &mut Backoff,
        last: &mut Error,
    ) -> Option<Result<Response, Error>> {
        let group = errand.group;
        let mut seats = self.seats_in_order(group).into_iter();
        let mut attempts = FuturesUnordered::new();
        let mut missing = 0;
        loop {
            let next = seats.next();
            attempts
                .extend(next.map(|seat| async move { (seat, self.attempt(errand, seat).await) }));
            let stalled = async {
                match next {
                    Some(seat) => self.stalls(&group.replicas[seat], errand).await,
                    None => std::future::pending().await,
                }
            };
            let (seat, outcome) = tokio::select! {
                biased;
                finished = attempts.next() => finished?,
                () = stalled => continue,
            };
            match outcome {
                Ok(response) => {
                    self.set_favourite(group, seat);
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
                Err(Error::Unreachable { .. }) if matches!(last, Error::Refused(_)) => {}
                Err(error @ Error::Refused(Refusal::Busy)) => {
                    *last = error;
                    backoff.pause().await;
                }
                Err(error) => *last = error,
            }
        }
    }

    async fn attempt(&self, errand: &Errand<'_>, seat: usize) -> Result<Response, Error> {
        let node = &errand.group.replicas[seat];
        let answer = match self.local(node) {
            Some(host) => host.carry_out(errand.call.clone()).await,
            None => {
                let body = errand.encoded.get_or_init(|| errand.call.to_bytes().into());
                self.call_remote(node, errand.call.group(), body.clone())
                    .await
            }
        };
        store_response(answer?)
    }

    /// Waits until it is worth asking another node than `node`.
    async fn stalls(&self, node: &NodeName, errand: &Errand<'_>) {
        let longest = if errand.is_small() {
            SMALL_HEDGE
        } else {
            Duration::MAX
        };
        let hedge = longest.min(self.patience / HEDGE_SHARE);
        match self
            .shared
            .network
            .as_ref()
            .filter(|_| self.local(node).is_none())
        {
            Some(network) => _ = timeout(hedge, network.link(node).reaches(Health::Quiet)).await,
            None => sleep(hedge).await,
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
        let favourite = self.shared.favourites.lock().get(&group.id).copied();
        // The first seat also extracts, so it has the least time to spare.
        let first = favourite
            .or_else(own)
            .unwrap_or_else(|| random_range(1..size.max(2)));
        let mut seats: Vec<_> = (0..size).map(|step| (first + step) % size).collect();
        // Writers that leave a dead replica spread over the others.
        rand::seq::SliceRandom::shuffle(seats.get_mut(1..).unwrap_or_default(), &mut rng());
        seats.sort_by_cached_key(|&seat| {
            let node = &group.replicas[seat];
            (self.health(node), self.is_narrow(node) == Some(true))
        });
        if favourite.is_none() {
            self.set_favourite(group, first % size.max(1));
        }
        seats
    }

    /// Turns to one of `seats`, unless the favourite is among them.
    pub(super) fn favour_one_of(&self, group: &GroupSpec, seats: &[usize]) {
        let favourite = self.shared.favourites.lock().get(&group.id).copied();
        // The first seat also extracts, so it has the least time to spare.
        if let Some(&seat) = seats.iter().find(|&&seat| seat > 0).or(seats.first())
            && favourite.is_none_or(|favourite| !seats.contains(&favourite))
        {
            self.set_favourite(group, seat);
        }
    }

    pub(super) fn set_favourite(&self, group: &GroupSpec, seat: usize) {
        let mut favourites = self.shared.favourites.lock();
        if favourites.len() >= MAX_FAVOURITES {
            favourites.clear();
        }
        favourites.insert(group.id, seat);
    }
}
