//! One replica on its own thread, and the handle by which others reach it.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::{Mutex, MutexGuard};
use regraft_store::{
    Batch, GroupId, Message, Output, Proofs, Prover, Receipt, Replica, Request, Response, Seat,
    Stop, Token, Wire,
};
use tokio::sync::{oneshot, watch};

use super::Host;
use super::assistants;
use super::inbox::{Inbox, Input};
use crate::protocol::{Answer, Call, PeerMessage};
use crate::transport::Link;
use crate::{Error, GroupSpec, GroupStatus, Listing};

/// The longest that a replica's thread sleeps.
const MAX_SLEEP: Duration = Duration::from_secs(60);

/// A round with more inputs than one save brings shows that many are writing.
const CROWDED_ROUND: usize = 6;
/// The least time from the start of such a round to the next. Each costs a sync and eight packets,
/// however little it holds.
const CROWDED_PACE: Duration = Duration::from_millis(6);

/// For how long a peer's acknowledgement shows that it is live.
const SIGN_OF_LIFE: Duration = Duration::from_millis(700);
/// How long each earlier replica has to say that it is live, before the next is asked as well.
const HEAD_START: Duration = Duration::from_millis(200);

/// One of this node's replicas.
#[derive(Clone)]
pub struct GroupHandle(Arc<Shared>);

struct Shared {
    host: Host,
    listing: Listing,
    seat: Seat,
    inbox: Inbox,
    /// `None` until the log has been read, and again once the group is closed.
    replica: Mutex<Option<Replica>>,
    /// The replica's, within reach while that is busy.
    prover: OnceLock<Prover>,
    status: watch::Receiver<GroupStatus>,
    /// When a replica in an earlier seat last acknowledged something.
    senior_heard: Mutex<Option<Instant>>,
}

impl GroupHandle {
    /// A handle, and the loop that must be run on a thread for it.
    pub(super) fn new(host: Host, listing: Listing, seat: Seat) -> (Self, Driver) {
        let (sender, status) = watch::channel(GroupStatus::opening(listing.spec.id));
        let peers = listing
            .spec
            .replicas
            .iter()
            .map(|node| host.link_to_peer(node))
            .collect();
        let (inbox, replica) = (Inbox::new(), Mutex::new(None));
        let group = Self(Arc::new(Shared {
            host,
            listing,
            seat,
            inbox,
            replica,
            prover: OnceLock::new(),
            status,
            senior_heard: Mutex::new(None),
        }));
        let driver = Driver {
            group: group.clone(),
            status: sender,
            peers,
            callers: HashMap::new(),
            next_token: 0,
            epoch: Instant::now(),
            introduced: false,
        };
        (group, driver)
    }

    /// The group.
    pub fn id(&self) -> GroupId {
        self.spec().id
    }

    /// The group and its replicas.
    pub fn spec(&self) -> &GroupSpec {
        &self.0.listing.spec
    }

    /// The group's job and name.
    pub fn listing(&self) -> &Listing {
        &self.0.listing
    }

    /// This replica's place among the group's.
    pub fn seat(&self) -> Seat {
        self.0.seat
    }

    /// The replica's status after its last round. It never waits.
    pub fn status(&self) -> GroupStatus {
        *self.0.status.borrow()
    }

    /// A watch on [`GroupHandle::status`], which is closed when the group is.
    pub fn watch(&self) -> watch::Receiver<GroupStatus> {
        self.0.status.clone()
    }

    /// Reads the replica. It blocks for the replica's current round, and the replica does nothing
    /// meanwhile, so keep `read` short and off async threads. A replica that sleeps is woken,
    /// which takes about as long as a start. A failed disk stops the node.
    pub fn with<T>(&self, read: impl FnOnce(&mut Replica) -> Result<T, Stop>) -> Result<T, Error> {
        let mut guard = self.0.replica.lock();
        let replica = guard.as_mut().ok_or(Error::Deleted)?;
        if replica.is_asleep() {
            let _ = self.inbox().push(Input::Woken);
        }
        let outcome = replica.wake().and_then(|()| read(replica));
        MutexGuard::unlock_fair(guard);
        outcome.map_err(|stop| {
            self.0.host.fail(self.id(), &stop);
            Error::Deleted
        })
    }

    /// Saves `batch` through this replica, in one attempt.
    pub async fn save(&self, batch: Batch) -> Result<Receipt, Error> {
        match self.request(Request::Save(batch)).await? {
            Response::Saved(receipt) => Ok(receipt),
            _ => Err(Error::wrong_answer()),
        }
    }

    /// Tells whether no replica in an earlier seat is reachable and
    /// [serving](GroupStatus::is_serving). It asks them unless one has just been heard. A silent
    /// one may delay the answer once, by 1.5 s.
    pub async fn is_first_live(&self) -> bool {
        let heard = *self.0.senior_heard.lock();
        if heard.is_some_and(|at| at.elapsed() < SIGN_OF_LIFE) {
            return false;
        }
        let client = &self.0.host.client();
        let ask = |(seat, node): (Seat, _)| async move {
            tokio::time::sleep(HEAD_START * u32::from(seat.0)).await;
            let answer = client.call(node, Call::Serving(self.id())).await;
            matches!(answer, Ok(Answer::Serving(true)))
        };
        let earlier = self.spec().seats().take(self.seat().index());
        let answers: FuturesUnordered<_> = earlier.map(ask).collect();
        !answers.any(std::future::ready).await
    }

    /// Queues a peer's message. The peer sends again whatever a full inbox loses.
    pub(super) fn hear(&self, message: Message) {
        if message
            .caught_up_sender()
            .is_some_and(|seat| seat < self.seat())
        {
            *self.0.senior_heard.lock() = Some(Instant::now());
        }
        let proofs = Proofs::of_message(&message);
        let _ = self.queue(Input::Message(message), proofs);
    }

    /// Queues `input`. If it must wait, other cores start on its proofs.
    fn queue(&self, input: Input, proofs: Option<Proofs>) -> Result<(), Error> {
        let must_wait = self.0.replica.is_locked();
        self.inbox().push(input)?;
        if let Some((prover, proofs)) = self.0.prover.get().zip(proofs).filter(|_| must_wait) {
            assistants::prove(prover, proofs);
        }
        Ok(())
    }

    pub(super) async fn request(&self, request: Request) -> Result<Response, Error> {
        let (sender, response) = oneshot::channel();
        let proofs = Proofs::of_request(&request);
        self.queue(Input::Request(request, sender), proofs)?;
        match response.await.map_err(|_| Error::Deleted)? {
            Response::Refused(refusal) => Err(refusal.into()),
            response => Ok(response),
        }
    }

    #[cfg(test)]
    pub(super) fn is_dormant(&self) -> bool {
        self.0
            .replica
            .lock()
            .as_ref()
            .is_some_and(Replica::is_dormant)
    }

    pub(super) fn inbox(&self) -> &Inbox {
        &self.0.inbox
    }
}

/// The loop that feeds a replica, commits, and sends what comes out.
pub(super) struct Driver {
    group: GroupHandle,
    status: watch::Sender<GroupStatus>,
    /// By seat; `None` for our own.
    peers: Vec<Option<Arc<Link>>>,
    callers: HashMap<Token, oneshot::Sender<Response>>,
    next_token: u64,
    epoch: Instant,
    introduced: bool,
}

/// Why a driver has let go of its thread.
pub(super) enum Pause {
    /// There is nothing to do until the next input.
    Dormant,
    Closed,
}

impl Driver {
    pub fn group(&self) -> &GroupHandle {
        &self.group
    }

    pub fn install(&self, replica: Replica) {
        self.group.0.prover.get_or_init(|| replica.prover().clone());
        *self.group.0.replica.lock() = Some(replica);
    }

    /// Runs the replica that was installed, until it is dormant or its inbox is closed.
    pub fn run(&mut self) -> Result<Pause, Stop> {
        let (shared, epoch) = (self.group.0.clone(), self.epoch);
        let mut deadline = epoch;
        while let Some(inputs) = shared.inbox.take_round(deadline) {
            let (began, crowded) = (Instant::now(), inputs.len() >= CROWDED_ROUND);
            let mut guard = shared.replica.lock();
            let replica = guard
                .as_mut()
                .expect("only this thread takes the replica away");
            let now_ms = epoch.elapsed().as_millis() as u64;
            replica.tick(now_ms);
            for input in inputs {
                self.feed(replica, input);
            }
            self.send_outputs(replica);
            replica.sync()?;
            let is_wanted = self.publish_status(replica).is_serving() && !replica.is_asleep();
            self.send_outputs(replica);
            let pause = Duration::from_millis(replica.next_tick_ms().saturating_sub(now_ms));
            deadline = epoch + Duration::from_millis(now_ms) + pause.min(MAX_SLEEP);
            if shared.inbox.is_empty() {
                replica.prover().forget();
            }
            let is_dormant = replica.is_dormant();
            MutexGuard::unlock_fair(guard);
            if is_wanted && !std::mem::replace(&mut self.introduced, true) {
                shared.host.introduce(&self.group);
            }
            if is_dormant {
                return Ok(Pause::Dormant);
            }
            if crowded && shared.host.network().is_some() && !shared.inbox.is_backed_up() {
                std::thread::sleep(CROWDED_PACE.saturating_sub(began.elapsed()));
            }
        }
        Ok(Pause::Closed)
    }

    fn feed(&mut self, replica: &mut Replica, input: Input) {
        match input {
            Input::Request(_, caller) if caller.is_closed() => {}
            Input::Request(request, caller) => {
                self.next_token += 1;
                self.callers.insert(Token(self.next_token), caller);
                replica.request(Token(self.next_token), request);
            }
            Input::Message(message) => replica.receive(message),
            Input::Nudge(seat) => replica.nudge(seat),
            Input::Woken => {}
        }
    }

    fn send_outputs(&mut self, replica: &mut Replica) {
        let group = self.group.id();
        let topic = u128::from_be_bytes(group.0) as u64;
        for output in replica.take_outputs() {
            match output {
                Output::Send(seat, message) => {
                    if let Some(Some(peer)) = self.peers.get(seat.index()) {
                        peer.tell(topic, PeerMessage(group, message).to_bytes().into());
                    }
                }
                Output::Reply(token, response) => {
                    if let Some(caller) = self.callers.remove(&token) {
                        let _ = caller.send(response);
                    }
                }
            }
        }
    }

    fn publish_status(&self, replica: &Replica) -> GroupStatus {
        let old = self.group.status();
        let mut stats = replica.stats();
        stats.pushed_back += self.group.inbox().pushed_back();
        let new = GroupStatus {
            id: old.id,
            ready: replica.is_ready(),
            version: replica.version(),
            input_cost: replica.input_cost(),
            best: replica.best(),
            stats,
        };
        if new != old {
            self.status.send_replace(new);
        }
        new
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.group.inbox().close();
        self.status.send_modify(|status| status.ready = false);
        *self.group.0.replica.lock() = None;
    }
}
