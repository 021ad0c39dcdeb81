//! The handle by which others reach one replica.

use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use regraft_control::{Kind, Stage};
use regraft_runtime::sync::{Mutex, MutexGuard};
use regraft_runtime::time::Instant;
use regraft_store::protocol::Vector;
use regraft_store::{
    Batch, Generations, GroupId, Proofs, Prover, Receipt, Refusal, Replica, Request, Response,
    SAVED_COPIES, Seat, Standing, Stop,
};
use tokio::sync::{oneshot, watch};

use super::Host;
use super::inbox::{Inbox, Input};
use super::plan::Post;
use super::room::plain_replica_bytes;
use super::stall::Stopwatch;
use super::tenure::Tenure;
use crate::protocol::PeerMessage;
use crate::{Error, GroupSpec, GroupStatus, Holdings};

/// For so long after a group is founded, its peers' start IDs are taken for their nodes'.
const YOUTH: Duration = Duration::from_secs(1);

/// A replica cannot save if it has held unsaved records for so long, and seen nothing saved meanwhile.
const SAVING_PATIENCE: Duration = Duration::from_secs(5);

/// One of this node's replicas.
#[derive(Clone)]
pub struct GroupHandle(pub(super) Arc<Shared>);

/// Why a replica has been opened.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Occasion {
    /// Its group is younger than the node's start.
    Founding,
    /// It had rested, and is needed now.
    Demand,
    Other,
}

/// What a handle shares with its [driver](super::driver).
pub(super) struct Shared {
    pub host: Host,
    /// It always gives this node the same post.
    tenure: Mutex<Arc<Tenure>>,
    post: Post,
    occasion: Occasion,
    opened: Instant,
    /// Whether control has confirmed the generations since then.
    is_confirmed: AtomicBool,
    /// Whether it began with no log.
    pub was_empty: AtomicBool,
    /// After its last round. It stays when the replica has stopped.
    pub standing: Mutex<Standing>,
    /// Whether it has yet to catch up, though it holds some record and all that its peers have shown.
    pub has_nothing_to_copy: AtomicBool,
    /// A bit for each peer that has said that it holds just the same.
    pub level_peers: AtomicU8,
    /// What it held when it was first asked whether that is saved.
    first_held: OnceLock<regraft_store::protocol::Vector>,
    /// What a reader of the replica has met, for the driver to stop at.
    pub failure: OnceLock<Stop>,
    pub inbox: Inbox,
    /// `None` until the log has been read, and again once the group is closed.
    pub replica: Mutex<Option<Replica>>,
    /// The replica's, within reach while that is busy.
    pub prover: OnceLock<Prover>,
    status: watch::Receiver<GroupStatus>,
    pub holdings: Mutex<Holdings>,
    stopwatch: Stopwatch,
    /// Since when it has held unsaved records and seen nothing saved.
    pub stuck: Mutex<Option<Instant>>,
    /// When it or its service last had a caller or a reader.
    used: Mutex<Option<Instant>>,
    /// The memory that the node counts for it.
    counted_bytes: Mutex<u64>,
}

impl GroupHandle {
    /// A handle, and the way for its driver to publish its status.
    pub(super) fn new(
        host: Host,
        tenure: Arc<Tenure>,
        post: Post,
        occasion: Occasion,
    ) -> (Self, watch::Sender<GroupStatus>) {
        let (sender, status) = watch::channel(GroupStatus::opening(tenure.spec.id));
        let group = Self(Arc::new(Shared {
            host,
            tenure: Mutex::new(tenure),
            post,
            occasion,
            opened: Instant::now(),
            is_confirmed: AtomicBool::new(occasion == Occasion::Founding),
            was_empty: AtomicBool::new(false),
            standing: Mutex::new(Standing::Restarted),
            has_nothing_to_copy: AtomicBool::new(false),
            level_peers: AtomicU8::new(0),
            first_held: OnceLock::new(),
            failure: OnceLock::new(),
            inbox: Inbox::new(),
            replica: Mutex::new(None),
            prover: OnceLock::new(),
            status,
            holdings: Mutex::default(),
            stopwatch: Stopwatch::default(),
            stuck: Mutex::default(),
            used: Mutex::default(),
            counted_bytes: Mutex::default(),
        }));
        (group, sender)
    }

    /// The group.
    pub fn id(&self) -> GroupId {
        self.0.tenure.lock().spec.id
    }

    /// The group and its replicas, as they are now. Other seats than its own may move, and more may come.
    pub fn spec(&self) -> Arc<GroupSpec> {
        self.0.tenure.lock().spec.clone()
    }

    /// This replica's place among the group's.
    pub fn seat(&self) -> Seat {
        self.0.post.0
    }

    pub(super) fn post(&self) -> Post {
        self.0.post
    }

    pub(super) fn tenure(&self) -> Arc<Tenure> {
        self.0.tenure.lock().clone()
    }

    pub(super) fn set_tenure(&self, tenure: Arc<Tenure>) {
        let old = std::mem::replace(&mut *self.0.tenure.lock(), tenure.clone());
        let retires = tenure.stage == Stage::Retired && old.stage != Stage::Retired;
        if retires {
            // Its last notes are yet to come.
            self.note_use();
        }
        let as_before = Tenure {
            stage: old.stage,
            job_id: old.job_id.clone(),
            ..Tenure::clone(&tenure)
        };
        if retires || as_before != *old {
            self.stir();
        }
    }

    pub(super) fn is_retired(&self) -> bool {
        self.0.tenure.lock().stage == Stage::Retired
    }

    /// Takes the `generations` that control had at some moment after this was made.
    pub(super) fn confirm(&self, generations: Generations) {
        // Otherwise it may not know of all seats, and its orders are on their way.
        if self.tenure().generations.covers(&generations) {
            self.0.is_confirmed.store(true, SeqCst);
            self.stir();
        }
    }

    /// Whether all of the log that it began with is saved.
    pub(super) fn has_been_settled(&self) -> bool {
        let holdings = self.0.holdings.lock();
        self.0.was_empty.load(SeqCst)
            || holdings
                .saved
                .holds_all(self.0.first_held.get_or_init(|| holdings.held.clone()))
    }

    pub(super) fn is_confirmed(&self) -> bool {
        self.0.is_confirmed.load(SeqCst)
    }

    /// When it was opened, if those who called it then had no way to wait for that.
    pub(super) fn opened_for_callers(&self) -> Option<Instant> {
        (self.0.occasion != Occasion::Other).then_some(self.0.opened)
    }

    pub(super) fn standing(&self) -> Standing {
        *self.0.standing.lock()
    }

    fn is_hindered(&self) -> bool {
        let stats = self.status().stats;
        stats.is_held_back || stats.has_lost_saved || stats.lacking_blobs > 0 || self.has_stalled()
    }

    /// Whether a replica that has not caught up has more cause for that than its start.
    pub(super) fn is_known_to_lack(&self) -> bool {
        self.is_hindered() || self.0.was_empty.load(SeqCst) || self.standing() == Standing::New
    }

    /// Whether only its peers keep it from catching up, and they could copy its log.
    pub(super) fn may_volunteer(&self) -> bool {
        self.0.has_nothing_to_copy.load(SeqCst) && !self.is_hindered()
    }

    /// Gives its driver a turn.
    pub(super) fn stir(&self) {
        let _has_one_coming = self.inbox().push(Input::Woken);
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
            self.stir();
        }
        let outcome = replica.wake().and_then(|()| read(replica));
        self.note_use();
        MutexGuard::unlock_fair(guard);
        outcome.map_err(|stop| {
            if stop.lacks_memory().is_some() {
                return Refusal::Busy.into();
            }
            self.fail(stop);
            Error::Deleted
        })
    }

    pub(super) fn note_use(&self) {
        *self.0.used.lock() = Some(Instant::now());
    }

    pub(super) fn last_use(&self) -> Option<Instant> {
        *self.0.used.lock()
    }

    /// Has the replica and its service give back their memory, if they have been `unused` for so long.
    pub(super) fn sleep_if_unused(&self, unused: Duration) {
        if let Some(replica) = self.0.replica.lock().as_mut().filter(|it| !it.is_asleep())
            && self.last_use().is_none_or(|it| it.elapsed() >= unused)
        {
            self.host().withdraw(self.id());
            replica.sleep();
            self.count_memory(Some(replica));
            self.stir();
        }
    }

    /// Tells the node if the `replica` has got its input, slept, woken or gone.
    pub(super) fn count_memory(&self, replica: Option<&Replica>) {
        let cost = (replica.filter(|it| !it.is_asleep())).and_then(Replica::input_cost);
        let bytes = cost.map_or(0, |cost| plain_replica_bytes(cost.gates as u64));
        let before = std::mem::replace(&mut *self.0.counted_bytes.lock(), bytes);
        if before != bytes {
            self.host().0.room.count_awake(before, bytes);
        }
    }

    /// Stops the replica before its next round.
    pub(super) fn fail(&self, stop: Stop) {
        self.0.failure.get_or_init(|| stop);
        self.stir();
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
        self.host().client().absent(&self.spec()).len() > dispensable
            || (self.0.stuck.lock()).is_some_and(|since| since.elapsed() >= SAVING_PATIENCE)
    }

    /// Whether it is a circuit's that is older than this start, and has found no input. One whose logs
    /// are all gone cannot be told from one that was never sent any, so that is no fresh answer.
    pub(super) fn may_have_lost_input(&self) -> bool {
        self.0.occasion != Occasion::Founding
            && self.tenure().kind != Kind::Files
            && self.status().input_cost.is_none()
    }

    /// What the replica knows to be saved and the size of that log, if it has been opened.
    pub(super) fn saved_entries(&self) -> Option<(Vector, u64)> {
        let saved = |at: &Replica| (at.saved_entries().clone(), at.entries_log_size());
        self.0.replica.lock().as_ref().map(saved)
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
    /// It is dropped if either node has yet to hear of a move.
    pub(super) fn hear(
        &self,
        PeerMessage {
            from, to, message, ..
        }: PeerMessage,
    ) {
        if to != self.seat() || self.spec().seat_of(&from) != Some(message.sender()) {
            return tracing::debug!(group = %self.id(), %from, "a peer has other seats for a group");
        }
        if self.0.occasion == Occasion::Founding && self.0.opened.elapsed() < YOUTH {
            self.host()
                .0
                .peer_starts
                .lock()
                .insert(from, message.start());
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
        self.note_use();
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
            self.stir();
        }
        outcome
    }

    pub(super) fn host(&self) -> &Host {
        &self.0.host
    }

    pub(super) fn inbox(&self) -> &Inbox {
        &self.0.inbox
    }
}
