//! The handle by which others reach one replica, and the loop that drives it.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use regraft_runtime::collections::HashMap;
use regraft_runtime::sync::{Mutex, MutexGuard};
use regraft_runtime::time::Instant;
use regraft_store::protocol::Vector;
use regraft_store::{
    Batch, GroupId, MAX_REPLICAS, Output, Proofs, Prover, Receipt, Refusal, Replica, Request,
    Response, SAVED_COPIES, Seat, StartId, Stop, Token, Wire,
};
use tokio::sync::{oneshot, watch};

use super::Host;
use super::data::DataFolder;
use super::inbox::{Inbox, Input};
use super::pool::Alarm;
use super::running::Opening;
use super::siting::Siting;
use super::stall::Stopwatch;
use crate::protocol::PeerMessage;
use crate::transport::Link;
use crate::{Error, GroupSpec, GroupStatus, Holdings, Listing};

/// How long a replica keeps its thread for the next input, if there are threads to spare.
const LINGER: Duration = Duration::from_millis(20);

/// How long a new replica waits for its founder, who spares it catching up.
const FOUNDER_WAIT: Duration = Duration::from_millis(250);

/// A round with more inputs than one save brings shows that many are writing.
const CROWDED_ROUND: usize = 6;
/// The least time from the start of such a round to the next. Each costs a sync and eight packets,
/// however little it holds.
const CROWDED_PACE: Duration = Duration::from_millis(6);

/// A replica cannot save if it has held unsaved records for so long, and seen nothing saved meanwhile.
const SAVING_PATIENCE: Duration = Duration::from_secs(5);

/// One of this node's replicas.
#[derive(Clone)]
pub struct GroupHandle(Arc<Shared>);

struct Shared {
    host: Host,
    listing: Listing,
    /// By their number, the seats that the catalogue has grown to.
    widened: [OnceLock<GroupSpec>; MAX_REPLICAS + 1],
    seat: Seat,
    start: StartId,
    /// Whether the group may be younger than this start. One that the node knew of before it gave
    /// its start ID to any founder is not.
    may_be_founded: bool,
    /// What a reader of the replica has met, for the driver to stop at.
    failure: OnceLock<Stop>,
    inbox: Inbox,
    /// `None` until the log has been read, and again once the group is closed.
    replica: Mutex<Option<Replica>>,
    /// The replica's, within reach while that is busy.
    prover: OnceLock<Prover>,
    status: watch::Receiver<GroupStatus>,
    holdings: Mutex<Holdings>,
    stopwatch: Stopwatch,
    /// Since when it has held unsaved records and seen nothing saved.
    stuck: Mutex<Option<Instant>>,
    /// When it last had a request or a reader.
    used: Mutex<Instant>,
    /// When a client or a peer last called it or its service.
    called: Mutex<Instant>,
    /// The gates of its input that the node counts as in memory.
    counted: Mutex<Option<u64>>,
}

impl GroupHandle {
    /// A handle, and the loop that must be run for it.
    pub(super) fn new(
        host: Host,
        listing: Listing,
        seat: Seat,
        opening: Opening,
    ) -> (Self, Driver) {
        let (sender, status) = watch::channel(GroupStatus::opening(listing.spec.id));
        let peers = listing
            .spec
            .replicas
            .iter()
            .map(|node| host.link_to_peer(node))
            .collect();
        let (inbox, replica) = (Inbox::new(), Mutex::new(None));
        let group = Self(Arc::new(Shared {
            stopwatch: Stopwatch::default(),
            used: Mutex::new(Instant::now()),
            called: Mutex::new(Instant::now()),
            counted: Mutex::default(),
            stuck: Mutex::default(),
            start: host.start_for(opening),
            may_be_founded: host.has_joined() && !matches!(opening, Opening::Again(_)),
            failure: OnceLock::new(),
            host,
            listing,
            widened: Default::default(),
            seat,
            inbox,
            replica,
            prover: OnceLock::new(),
            holdings: Mutex::default(),
            status,
        }));
        let driver = Driver {
            group: group.clone(),
            status: sender,
            peers,
            siting: None,
            callers: HashMap::default(),
            next_token: 0,
            epoch: Instant::now(),
            introduced: false,
            is_to_sleep: opening == Opening::Copying,
            opening,
            due: Some(Instant::now() + FOUNDER_WAIT * u32::from(opening == Opening::Listed)),
            alarm: None,
        };
        (group, driver)
    }

    /// The group.
    pub fn id(&self) -> GroupId {
        self.spec().id
    }

    /// The group and its replicas.
    pub fn spec(&self) -> &GroupSpec {
        let widest = self.0.widened.iter().rev().find_map(OnceLock::get);
        widest.unwrap_or(&self.0.listing.spec)
    }

    /// The group's job and name.
    pub fn listing(&self) -> &Listing {
        &self.0.listing
    }

    /// This replica's place among the group's.
    pub fn seat(&self) -> Seat {
        self.0.seat
    }

    /// The replica's status after its last round, but not ready while its disk stalls or it is held
    /// back. It never waits.
    pub fn status(&self) -> GroupStatus {
        let mut status = *self.0.status.borrow();
        status.ready &= !self.has_stalled() && !status.stats.is_held_back;
        status
    }

    /// The replica's entries after its last round. It never waits.
    pub fn holdings(&self) -> Holdings {
        self.0.holdings.lock().clone()
    }

    /// Whether a call has stalled on the replica's files, or on those that the node's replicas share.
    pub(super) fn has_stalled(&self) -> bool {
        let shared = self.host().0.data.as_ref();
        self.0.stopwatch.has_stalled() || shared.is_some_and(|data| data.stopwatch.has_stalled())
    }

    /// It times the calls to the replica's files.
    pub(super) fn stopwatch(&self) -> &Stopwatch {
        &self.0.stopwatch
    }

    /// A watch on [`GroupHandle::status`], which is closed when the group is.
    pub fn watch(&self) -> watch::Receiver<GroupStatus> {
        self.0.status.clone()
    }

    /// Reads the replica. It blocks for the replica's current round, and the replica does nothing
    /// meanwhile, so keep `read` short and off async threads. A replica that sleeps is woken,
    /// which takes about as long as a start. A lack of memory is `Busy`, and any other error stops
    /// the replica.
    pub fn with<T>(&self, read: impl FnOnce(&mut Replica) -> Result<T, Stop>) -> Result<T, Error> {
        let mut guard = self.0.replica.lock();
        let replica = guard.as_mut().ok_or(Error::Deleted)?;
        if replica.is_asleep() {
            let _ = self.inbox().push(Input::Woken);
        }
        let outcome = replica.wake().and_then(|()| read(replica));
        *self.0.used.lock() = Instant::now();
        MutexGuard::unlock_fair(guard);
        outcome.map_err(|stop| {
            if stop.lacks_memory().is_some() {
                return Refusal::Busy.into();
            }
            self.fail(stop);
            Error::Deleted
        })
    }

    pub(super) fn note_call(&self) {
        *self.0.called.lock() = Instant::now();
    }

    pub(super) fn since_call(&self) -> Duration {
        self.0.called.lock().elapsed()
    }

    /// Has the replica give back its memory, if it has been `unused` for so long.
    pub(super) fn sleep_if_unused(&self, unused: Duration) {
        if let Some(replica) = self.0.replica.lock().as_mut()
            && self.0.used.lock().elapsed() >= unused
        {
            replica.sleep();
            self.count_memory(Some(replica));
            let _ = self.inbox().push(Input::Woken);
        }
    }

    /// Tells the node if the `replica` has got its input, slept, woken or gone.
    fn count_memory(&self, replica: Option<&Replica>) {
        let cost = (replica.filter(|it| !it.is_asleep())).and_then(Replica::input_cost);
        let gates = cost.map(|cost| cost.gates as u64);
        if std::mem::replace(&mut *self.0.counted.lock(), gates) != gates {
            self.host().note_gates(self.id(), gates);
        }
    }

    /// Stops the replica before its next round.
    pub(super) fn fail(&self, stop: Stop) {
        self.0.failure.get_or_init(|| stop);
        let _ = self.inbox().push(Input::Woken);
    }

    /// The replica's status, after a look at its log. It does not wait for a replica that is busy,
    /// which looks for itself at each sync.
    pub(super) fn inspect(&self) -> GroupStatus {
        let mut status = self.status();
        status.cannot_save = self.cannot_save();
        if self.has_stalled() {
            return status;
        }
        let replica = self.0.replica.try_lock();
        let inspect = |replica: &mut Replica| self.check_log(replica, Replica::inspect);
        if let Some(Err(stop)) = replica.and_then(|mut at| at.as_mut().map(inspect)) {
            self.fail(stop);
        }
        let data = self.host().0.data.as_ref();
        status.ready &=
            self.0.failure.get().is_none() && data.is_none_or(|at| at.has_log(self.id()));
        status
    }

    /// See [`GroupStatus::cannot_save`].
    fn cannot_save(&self) -> bool {
        let dispensable = self.spec().replicas.len().saturating_sub(SAVED_COPIES);
        self.host().client().absent(self.spec()).len() > dispensable
            || (self.0.stuck.lock()).is_some_and(|since| since.elapsed() >= SAVING_PATIENCE)
    }

    pub(super) fn may_be_founded(&self) -> bool {
        self.0.may_be_founded
    }

    /// Whether it is a circuit's that is older than this start, and has found no input. One whose logs
    /// are all gone cannot be told from one that was never sent any, so that is no fresh answer.
    pub(super) fn may_have_lost_input(&self) -> bool {
        !self.may_be_founded()
            && self.id() != GroupId::CATALOGUE
            && self.status().input_cost.is_none()
    }

    /// What the replica knows to be saved and the size of that log, if it has been opened.
    pub(super) fn saved_entries(&self) -> Option<(Vector, u64)> {
        let replica = self.0.replica.lock();
        replica
            .as_ref()
            .map(|at| (at.saved_entries().clone(), at.entries_log_size()))
    }

    /// Saves `batch` through this replica, in one attempt.
    pub async fn save(&self, batch: Batch) -> Result<Receipt, Error> {
        match self.request(Request::Save(batch)).await? {
            Response::Saved(receipt) => Ok(receipt),
            _ => Err(Error::wrong_answer()),
        }
    }

    /// Queues a peer's message. The peer sends again whatever a full inbox loses.
    ///
    /// Nodes whose cluster files give the catalogue different seats must not count each other.
    pub(super) fn hear(
        &self,
        PeerMessage {
            from, to, message, ..
        }: PeerMessage,
    ) {
        if to != self.seat() || self.spec().seat_of(&from) != Some(message.sender()) {
            return tracing::warn!(group = %self.id(), %from, "a peer has other seats for a group");
        }
        if self.id() == GroupId::CATALOGUE
            && let Some(peer) = message.fetcher()
            && !self.host().is_vetted_for(self, peer)
        {
            let group = self.clone();
            return self.host().spawn(async move {
                if group.host().vet_for(&group, peer).await {
                    let _ = group.queue(Input::Message(message), None);
                }
            });
        }
        let proofs = Proofs::of_message(&message);
        let _ = self.queue(Input::Message(message), proofs);
    }

    /// Queues `input`. If it must wait, other cores start on its proofs.
    fn queue(&self, input: Input, proofs: Option<Proofs>) -> Result<(), Error> {
        let must_wait = self.0.replica.is_locked();
        self.inbox().push(input)?;
        if let Some((prover, proofs)) = self.0.prover.get().zip(proofs).filter(|_| must_wait) {
            self.host().0.assistants.prove(prover, proofs);
        }
        Ok(())
    }

    pub(super) async fn request(&self, request: Request) -> Result<Response, Error> {
        *self.0.used.lock() = Instant::now();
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

    /// Does [`Replica::scrub`].
    pub(super) fn scrub(&self, bytes: u64) -> bool {
        let mut guard = self.0.replica.lock();
        let Some(replica) = guard.as_mut() else {
            return false;
        };
        self.check_log(replica, |replica| replica.scrub(bytes))
    }

    /// Does a `check`, and gives the driver a turn if that has found anything.
    fn check_log<T>(&self, replica: &mut Replica, check: impl FnOnce(&mut Replica) -> T) -> T {
        let findings = |at: &Replica| {
            let stats = at.stats();
            (at.has_stopped(), stats.corrected_bits, stats.damaged_bytes)
        };
        let before = findings(replica);
        let outcome = check(replica);
        replica.rest();
        if findings(replica) != before {
            tracing::warn!(group = %self.id(), "the scrub has found damage in a log");
            let _ = self.inbox().push(Input::Woken);
        }
        outcome
    }

    pub(super) fn host(&self) -> &Host {
        &self.0.host
    }

    pub(super) fn start(&self) -> StartId {
        self.0.start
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
    /// `None` without a cluster, and until the replica is opened.
    siting: Option<Siting>,
    callers: HashMap<Token, oneshot::Sender<Response>>,
    next_token: u64,
    epoch: Instant,
    introduced: bool,
    /// Whether the replica is to sleep as soon as it has copied all that there is.
    pub is_to_sleep: bool,
    opening: Opening,
    /// When the replica's timers must next run, if ever.
    due: Option<Instant>,
    alarm: Option<Alarm>,
}

/// Why a driver has let go of its thread.
pub(super) enum Pause {
    /// It goes on at the next input, which may be there already.
    Idle,
    Closed,
}

impl Driver {
    pub fn group(&self) -> &GroupHandle {
        &self.group
    }

    pub fn opening(&self) -> Opening {
        self.opening
    }

    pub fn age(&self) -> Duration {
        self.epoch.elapsed()
    }

    /// Opens the replica if need be, and runs it while it has work and no other waits for a thread.
    pub fn run(&mut self) -> Result<Pause, Stop> {
        let shared = self.group.0.clone();
        self.cancel_alarm();
        if shared.prover.get().is_none() {
            self.siting = Siting::new(&shared.host, self.group.spec());
            let machines = self.siting.as_ref().map(|siting| siting.machines);
            let replica = (shared.host).open_replica(&self.group, self.opening, machines)?;
            shared.prover.get_or_init(|| replica.prover().clone());
            *shared.replica.lock() = Some(replica);
            if self.opening == Opening::Asleep {
                // Its place in the background is for reading logs, and others wait for it.
                return Ok(self.pause());
            }
        }
        let mut linger = Duration::ZERO;
        loop {
            let until = Instant::now() + linger;
            let Some(inputs) = shared
                .inbox
                .take_round(self.due.unwrap_or(until).min(until))
            else {
                return Ok(Pause::Closed);
            };
            let began = Instant::now();
            if inputs.is_empty() && self.due.is_none_or(|due| began < due) {
                break;
            }
            let crowded = inputs.len() >= CROWDED_ROUND && shared.host.network().is_some();
            self.round(inputs)?;
            if shared.host.pool().has_waiting() {
                break;
            }
            let has_room = shared.host.pool().has_room();
            if crowded && has_room && !shared.inbox.is_backed_up() {
                self.pace(began + CROWDED_PACE)?;
            }
            linger = LINGER * u32::from(has_room && self.due.is_some());
        }
        Ok(self.pause())
    }

    /// Lets records gather `until` the next round. Acknowledgements cost no sync, so they do not wait.
    fn pace(&mut self, until: Instant) -> Result<(), Stop> {
        while Instant::now() < until {
            match self.group.inbox().take_statuses(until) {
                statuses if statuses.is_empty() => break,
                statuses => self.round(statuses)?,
            }
        }
        Ok(())
    }

    fn pause(&mut self) -> Pause {
        let shared = self.group.0.clone();
        shared.replica.lock().iter_mut().for_each(Replica::rest);
        let wake = move || _ = shared.inbox.push(Input::Woken);
        let pool = self.group.host().pool();
        self.alarm = self.due.map(|due| pool.set_alarm(due, wake));
        Pause::Idle
    }

    fn cancel_alarm(&mut self) {
        if let Some(alarm) = self.alarm.take() {
            self.group.host().pool().cancel(alarm);
        }
    }

    /// Takes on the seats that the cluster file has added to the catalogue.
    fn widen(&mut self) {
        if self.group.id() != GroupId::CATALOGUE {
            return;
        }
        let (host, known) = (self.group.host(), &self.group.spec().replicas);
        let spec = host.client().catalogue_spec();
        if let Some(added @ [_, ..]) = spec.replicas.strip_prefix(&known[..]) {
            (self.peers).extend(added.iter().map(|node| host.link_to_peer(node)));
            host.watch_peers(&mut host.0.groups.lock(), added);
            self.group.0.widened[spec.replicas.len()].get_or_init(|| spec.clone());
        }
    }

    fn round(&mut self, inputs: Vec<Input>) -> Result<(), Stop> {
        let shared = self.group.0.clone();
        let mut guard = shared.replica.lock();
        if let Some(stop) = shared.failure.get() {
            return Err(stop.clone());
        }
        let replica = guard.as_mut().expect("only its driver takes it away");
        let now_ms = self.epoch.elapsed().as_millis() as u64;
        self.widen();
        if let Some(siting) = &mut self.siting
            && siting.update(&shared.host, self.group.spec())
        {
            replica.relocate(siting.machines);
        }
        replica.tick(now_ms);
        for input in inputs {
            self.feed(replica, input);
        }
        self.send_outputs(replica);
        replica.sync()?;
        if let Some(data) = &shared.host.0.data
            && replica.stats().disk_bytes != self.status.borrow().stats.disk_bytes
        {
            // Its own folder may be all that is left of the node's, and then no start will find it.
            data.hold_on()?;
        }
        if self.is_to_sleep && (replica.is_ready() || replica.stats().awaits_peers) {
            replica.sleep();
            self.is_to_sleep = !(replica.is_asleep() && replica.is_ready());
        }
        self.group.count_memory(Some(replica));
        let is_wanted = self.publish_status(replica).is_serving() && !replica.is_asleep();
        self.send_outputs(replica);
        let due = self.epoch + Duration::from_millis(replica.next_tick_ms());
        self.due = (!replica.is_dormant()).then_some(due);
        if shared.inbox.is_empty() {
            replica.prover().forget();
        }
        MutexGuard::unlock_fair(guard);
        if is_wanted && !self.is_to_sleep && !std::mem::replace(&mut self.introduced, true) {
            shared.host.introduce(&self.group);
        }
        Ok(())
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
                        let (from, to) = (self.group.host().name().clone(), seat);
                        let message = PeerMessage {
                            group,
                            from,
                            to,
                            message,
                        };
                        peer.tell(topic, message.to_bytes().into());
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
        let mut holdings = self.group.0.holdings.lock();
        holdings.held.copy_from(replica.held_entries());
        holdings.saved.copy_from(replica.saved_entries());
        holdings.saved_diffs = replica.saved_diffs().into();
        holdings.is_halted = replica.is_halted();
        drop(holdings);
        let old = *self.status.borrow();
        let mut stats = replica.stats();
        stats.pushed_back += self.group.inbox().pushed_back();
        let never_had = |data: &DataFolder| data.inputs.never_had(old.id);
        let data = self.group.host().0.data.as_ref();
        let new = GroupStatus {
            id: old.id,
            ready: replica.is_ready(),
            stale: replica.is_stale(),
            cannot_save: false,
            version: replica.version(),
            input_cost: replica.input_cost(),
            predates_input: replica.input_cost().is_none() && data.is_none_or(never_had),
            best: replica.best(),
            stats,
        };
        if new != old {
            let mut stuck = self.group.0.stuck.lock();
            let since = stuck.filter(|_| new.version == old.version);
            *stuck =
                (new.ready && stats.unsaved_bytes > 0).then(|| since.unwrap_or_else(Instant::now));
            drop(stuck);
            self.note_changes(&old, &new);
            self.status.send_replace(new);
        }
        new
    }

    fn note_changes(&self, old: &GroupStatus, new: &GroupStatus) {
        let (group, is_fresh) = (new.id, |at: &GroupStatus| at.ready && !at.stale);
        if is_fresh(new) && !is_fresh(old) {
            self.group.stopwatch().time(|| {
                if let Some(data) = &self.group.host().0.data {
                    data.note_copied(group);
                    data.forget_missed(group);
                }
            });
        }
        if group == GroupId::CATALOGUE && new.ready && (!old.ready || new.stale != old.stale) {
            (self.group.stopwatch()).time(|| self.group.host().end_vetting(&self.group, new));
        }
        if let (None, Some(_), Some(data)) =
            (old.input_cost, new.input_cost, &self.group.host().0.data)
        {
            self.group.stopwatch().time(|| data.inputs.note(group));
        }
        if new.stats.lost_records > old.stats.lost_records {
            let records = new.stats.lost_records;
            tracing::error!(%group, records, "records are lost: no replica has what they descend from");
        }
        if new.stats.faulty_peers > old.stats.faulty_peers {
            tracing::error!(%group, "a peer has sent an invalid record");
        }
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.cancel_alarm();
        self.group.inbox().close();
        self.status.send_modify(|status| status.ready = false);
        *self.group.0.replica.lock() = None;
        self.group.count_memory(None);
    }
}
