//! The loop that feeds one replica, commits, and sends what comes out.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use regraft_control::Stage;
use regraft_runtime::collections::HashMap;
use regraft_runtime::sync::MutexGuard;
use regraft_runtime::time::Instant;
use regraft_store::{Bookmark, Output, Replica, Response, Stop, Token, Wire};
use tokio::sync::{oneshot, watch};

use super::GroupHandle;
use super::data::SeatsFile;
use super::inbox::Input;
use super::pool::Alarm;
use super::resting::Rest;
use super::running::Opening;
use super::slots::Slot;
use super::tenure::{Summary, Tenure};
use crate::GroupStatus;
use crate::protocol::PeerMessage;
use crate::transport::Link;

/// How long a replica keeps its thread for the next input, if there are threads to spare.
const LINGER: Duration = Duration::from_millis(20);

/// A round with more inputs than one save brings shows that many are writing.
const CROWDED_ROUND: usize = 6;
/// The least time from the start of such a round to the next. Each costs a sync and eight packets,
/// however little it holds.
const CROWDED_PACE: Duration = Duration::from_millis(6);

/// A retired group's replica sleeps once it has been unused for so long. Its owner may still be reading.
const RETIREMENT: Duration = Duration::from_millis(if cfg!(test) { 200 } else { 5_000 });
/// It closes after as long again, and a further second for so many bytes of its log, which would have to be read again.
const BYTES_A_SECOND_OPEN: u64 = 10 << 10;

/// See the module.
pub(super) struct Driver {
    group: GroupHandle,
    status: watch::Sender<GroupStatus>,
    /// `None` once the replica has been opened.
    opening: Option<Opening>,
    /// What the replica has been told, and whether as control's word since its start.
    tenure: Arc<Tenure>,
    is_confirmed: bool,
    /// What is on disk of that.
    stored: Option<SeatsFile>,
    /// By seat; `None` for our own.
    peers: Vec<Option<Arc<Link>>>,
    callers: HashMap<Token, oneshot::Sender<Response>>,
    next_token: u64,
    epoch: Instant,
    introduced: bool,
    /// When the replica's timers must next run, if ever.
    due: Option<Instant>,
    alarm: Option<Alarm>,
    /// When a peer last spoke.
    heard: Instant,
    /// Whether its last round has left it with nothing to do, for long enough to close.
    is_done: bool,
}

/// Why a driver has let go of its thread.
pub(super) enum Pause {
    /// It goes on at the next input, which may be there already.
    Idle,
    Closed,
    /// Its log is to rest, as it stood under this tenure.
    Resting(Box<(Rest, Bookmark, Arc<Tenure>)>),
}

impl Driver {
    pub fn new(group: GroupHandle, status: watch::Sender<GroupStatus>, opening: Opening) -> Self {
        let tenure = group.tenure();
        Self {
            peers: group.host().links_to(&tenure.spec),
            group,
            status,
            opening: Some(opening),
            tenure,
            is_confirmed: false,
            stored: None,
            callers: HashMap::default(),
            next_token: 0,
            epoch: Instant::now(),
            introduced: false,
            due: Some(Instant::now()),
            alarm: None,
            heard: Instant::now(),
            is_done: false,
        }
    }

    pub fn group(&self) -> &GroupHandle {
        &self.group
    }

    pub fn age(&self) -> Duration {
        self.epoch.elapsed()
    }

    /// Opens the replica if need be, and runs it while it has work and no other waits for a thread.
    pub fn run(&mut self) -> Result<Pause, Stop> {
        let shared = self.group.0.clone();
        self.cancel_alarm();
        if let Some(opening) = self.opening.take().filter(|_| !shared.inbox.is_closed()) {
            let (replica, stored) = shared
                .host
                .open_replica(&self.group, &self.tenure, opening)?;
            shared.prover.get_or_init(|| replica.prover().clone());
            (*shared.replica.lock(), self.stored) = (Some(replica), stored);
            if self.group.is_retired() {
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
        Ok(self.close_if_done()?.unwrap_or_else(|| self.pause()))
    }

    /// An input that comes meanwhile is lost, as if on its way.
    fn close_if_done(&mut self) -> Result<Option<Pause>, Stop> {
        let (host, id) = (self.group.host(), self.group.id());
        let may_close = || (host.0.slots.lock().groups.get(&id)).is_some_and(Slot::may_close);
        let data = host.0.data.as_ref();
        let Some(data) =
            data.filter(|_| self.is_done && self.group.inbox().is_empty() && may_close())
        else {
            return Ok(None);
        };
        let mut guard = self.group.0.replica.lock();
        let replica = guard.as_mut().expect("only its driver takes it away");
        // In this order, so that no other's write passes for the replica's own.
        let seen = data.log_state(id);
        replica.inspect()?;
        let rest = Rest {
            status: *self.status.borrow(),
            log_bytes: replica.log_size(),
            seen,
        };
        let bookmark = replica.bookmark().filter(|_| seen.is_some());
        Ok(bookmark.map(|it| Pause::Resting(Box::new((rest, it, self.tenure.clone())))))
    }

    /// When a replica whose log has so many `bytes`, and is at rest, may close.
    fn closing_time(&self, bytes: u64) -> Instant {
        let last = self.heard.max(self.group.last_use().unwrap_or(self.epoch));
        last + 2 * RETIREMENT + Duration::from_secs(bytes / BYTES_A_SECOND_OPEN)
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

    /// Passes on what control has said since the last round.
    fn follow_tenure(&mut self, replica: &mut Replica) {
        let (is_confirmed, tenure) = (self.group.is_confirmed(), self.group.tenure());
        let host = self.group.host();
        let has_moved = !Arc::ptr_eq(&tenure, &self.tenure)
            && (!tenure.has_seats_of(&self.tenure) || tenure.sites != self.tenure.sites);
        if has_moved {
            self.peers = host.links_to(&tenure.spec);
            host.watch_peers(&mut host.0.slots.lock(), &tenure.spec.replicas);
            replica.reseat(tenure.generations, host.machines(&tenure));
        }
        if is_confirmed && !std::mem::replace(&mut self.is_confirmed, true) {
            replica.confirm_seats();
        }
        self.tenure = tenure;
    }

    /// Brings the file beside the log up to date. One that is not only makes the next start wait or read.
    fn store_tenure(&mut self, summary: Option<Summary>) {
        let Some((data, stored)) = self.group.host().0.data.as_ref().zip(self.stored.as_mut())
        else {
            return;
        };
        let extent =
            |summary: &Option<Summary>| summary.as_ref().map(|it| (it.records, it.log_bytes));
        let (old, new) = (&stored.tenure, &self.tenure);
        let is_same = Arc::ptr_eq(old, new)
            || (new.has_seats_of(old) && new.may_lack_saved == old.may_lack_saved);
        stored.tenure = new.clone();
        if !is_same || (summary.is_some() && extent(&summary) != extent(&stored.summary)) {
            stored.summary = summary;
            if let Err(cause) = self.group.stopwatch().time(|| data.store_seats(stored)) {
                tracing::debug!(group = %self.group.id(), %cause, "cannot store a group's seats");
            }
        }
    }

    /// Has a retired group's replica give back its memory, or tells when it will.
    fn retire(&self, replica: &mut Replica) -> Option<Instant> {
        let due = self
            .group
            .last_use()
            .map(|it| it + RETIREMENT)
            .filter(|&it| Instant::now() < it);
        if due.is_none() && (replica.is_ready() || replica.stats().awaits_peers) {
            // The service has memory of its own, and its numbers for diffs do not outlast a sleep.
            self.group.host().withdraw(self.group.id());
            replica.sleep();
        }
        due
    }

    fn round(&mut self, inputs: Vec<Input>) -> Result<(), Stop> {
        let shared = self.group.0.clone();
        let turn = shared.host.pool().turn();
        regraft_runtime::cpu::charge_thread(inputs.iter().map(Input::record_bytes).sum());
        let mut guard = shared.replica.lock();
        if let Some(stop) = shared.failure.get() {
            return Err(stop.clone());
        }
        let replica = guard.as_mut().expect("only its driver takes it away");
        self.follow_tenure(replica);
        replica.note_lag(shared.host.lag().get().as_millis() as u64);
        replica.tick(self.epoch.elapsed().as_millis() as u64);
        for input in inputs {
            self.feed(replica, input);
        }
        self.send_outputs(replica);
        drop(turn);
        let syncing = shared.host.disk_lag().wait();
        replica.sync()?;
        drop(syncing);
        if let Some(data) = &shared.host.0.data
            && replica.stats().disk_bytes != self.status.borrow().stats.disk_bytes
        {
            // Its own folder may be all that is left of the node's, and then no start will find it.
            data.hold_on()?;
        }
        let is_retired = self.tenure.stage == Stage::Retired;
        let retirement = is_retired.then(|| self.retire(replica)).flatten();
        self.group.count_memory(Some(replica));
        let status = self.publish_status(replica);
        let is_wanted = status.is_serving() && !replica.is_asleep() && !is_retired;
        self.send_outputs(replica);
        let due = self.epoch + Duration::from_millis(replica.next_tick_ms());
        self.due = (!replica.is_dormant())
            .then_some(due)
            .into_iter()
            .chain(retirement)
            .min();
        if shared.inbox.is_empty() {
            replica.prover().forget();
        }
        let is_settled =
            status.is_caught_up() && status.stats.unsaved_bytes == 0 && !replica.is_outrun();
        let is_at_rest =
            is_retired && retirement.is_none() && is_settled && !self.tenure.may_lack_saved;
        let summary = (is_at_rest && !self.group.may_have_lost_input()).then(|| {
            Summary::of(
                &status,
                replica.log_size(),
                shared.host.libraries().blobs_of(status.id),
            )
        });
        let closing = summary.as_ref().map(|it| self.closing_time(it.log_bytes));
        self.is_done = closing.is_some_and(|it| it <= Instant::now());
        self.due = (self
            .due
            .into_iter()
            .chain(closing.filter(|_| !self.is_done)))
        .min();
        MutexGuard::unlock_fair(guard);
        self.store_tenure(summary);
        if is_wanted && !std::mem::replace(&mut self.introduced, true) {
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
            Input::Message(message) => {
                self.heard = Instant::now();
                replica.receive(message);
            }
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
        let mut stats = replica.stats();
        holdings.generations = stats.generations;
        drop(holdings);
        *self.group.0.standing.lock() = replica.standing();
        (self.group.0.has_nothing_to_copy).store(replica.has_nothing_to_copy(), SeqCst);
        let level = replica.level_peers().map(|it| 1 << it.0).sum();
        self.group.0.level_peers.store(level, SeqCst);
        let old = *self.status.borrow();
        stats.pushed_back += self.group.inbox().pushed_back();
        let new = GroupStatus {
            id: old.id,
            ready: replica.is_ready(),
            stale: replica.is_stale(),
            cannot_save: false,
            version: replica.version(),
            input_cost: replica.input_cost(),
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
        let group = new.id;
        if new.is_caught_up() && !old.is_caught_up() && self.tenure.is_behind {
            self.group.host().0.has_reports.notify_one();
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
