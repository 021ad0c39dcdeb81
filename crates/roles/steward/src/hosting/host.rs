//! Runs one replica's steward, with a clock, the replica, and a thread for each of its turns. While
//! another replica's is in office, it watches that one instead.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use regraft_diff::{Selection, SelectionId};
use regraft_job::link::cluster_grace_ms;
use regraft_job::panics::{AFTER_PANIC, survive};
use regraft_job::protocol::{Answer, Call, Quote, Tally, Term};
use regraft_node::{Client, Error, GroupHandle};
use regraft_runtime::collections::HashMap;
use regraft_runtime::random::random;
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::JoinSet;
use regraft_runtime::thread::Pool;
use regraft_runtime::time::Instant;
use regraft_store::planted::Bug;
use regraft_store::{Batch, Record, Refusal, Replica, Reservation, Stop, Wire};
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::sleep;

use super::probe::probe;
use super::roll_call::{is_cut_off, roll_call};
use crate::line::Line;
use crate::steward::{EXTRACTOR_BYTES_A_GATE, Finding, Lender, Reply, Steward, Succession, Ticket};

const MAX_INPUTS_A_TURN: usize = 1_024;
/// How many helpings of news a steward takes in one turn, before its answers.
const NEWS_A_TURN: usize = 2;
/// How long it goes on answering, before it looks for news again.
const ANSWERING: Duration = Duration::from_millis(40);
/// How long a steward with much to read holds up its replica at a time.
const LOAN: Duration = Duration::from_millis(25);
/// The graph of a new circuit of so many gates is built before a worker asks for it.
const EAGER_GATES: i64 = 50_000;
/// How long a steward that has been refused memory does nothing.
const CROWDED_MS: u64 = 500;
/// How often a steward with workers makes sure of its group.
const ROLL_CALL_GAP: Duration = Duration::from_secs(1);
/// What a simulated core is charged for each diff that is weighed.
const BYTES_A_DIFF: u64 = 200;
const LOGGING: Duration = Duration::from_secs(1);
const RETRY: Duration = Duration::from_millis(200);

/// What all of a node's stewards share.
pub(super) struct Resources {
    pub client: Client,
    pub threads: Pool,
    pub takeovers: AtomicU64,
    /// Turns at building large graphs that were taken over. A dead node leaves many at once.
    pub rebuilding: Semaphore,
    /// With the start of its clock. `None` in a run with no cluster, which has no other node to keep up with.
    pub line: Option<(Line, Instant)>,
}

/// Dropping it sends the caller elsewhere.
type Caller = oneshot::Sender<Vec<u8>>;

pub(super) enum Input {
    Call(Call, Caller),
    /// The steward of this term has left a worker waiting.
    Overdue(Term),
    /// See [`Ask::Weigh`](regraft_job::protocol::Ask::Weigh).
    Weigh,
    /// A reader waits until so many diffs are reviewed.
    Review(u64),
}

/// What can be read without waking a steward, which may be busy.
#[derive(Default)]
pub(super) struct Notices {
    pub term: Term,
    pub leads: bool,
    pub quote: Option<Quote>,
    pub tally: Tally,
    /// As in [`Weighing`](regraft_job::protocol::Weighing).
    pub weighed: u64,
    pub reviewed: u64,
}

/// The end of something that was done in the background.
enum Event {
    /// Whether the selection is saved.
    Selection(SelectionId, bool),
    /// With the delay that the probe has met.
    Probed((Finding, u64)),
    /// A takeover is saved, or is not known to be.
    Claimed,
    /// The note that the first pass is over has been saved, or could not be.
    Noted,
    /// The latest term that other replicas know of.
    RollCall(Term),
}

impl Lender for GroupHandle {
    type Error = Error;

    fn lend<T>(
        &mut self,
        mut step: impl FnMut(&mut Replica) -> Result<Option<T>, Stop>,
    ) -> Result<T, Error> {
        loop {
            let loan = self.with(|replica| {
                let began = Instant::now();
                replica.lend(|replica| {
                    let result = step(replica)?;
                    Ok((result.is_some() || began.elapsed() >= LOAN).then_some(result))
                })
            });
            if let Some(result) = loan? {
                return Ok(result);
            }
        }
    }

    fn set_aside(&self, bytes: u64) -> Option<Reservation> {
        GroupHandle::set_aside(self, bytes)
    }
}

pub(super) struct StewardHost {
    steward: Steward,
    succession: Succession,
    group: GroupHandle,
    resources: Arc<Resources>,
    notices: Arc<Mutex<Notices>>,
    epoch: Instant,
    logged: Instant,
    /// The calls that the steward has yet to hear, and those that it has yet to answer.
    calls: Vec<(Call, Caller)>,
    replies: HashMap<Ticket, Caller>,
    tickets: Ticket,
    /// How many of the replica's notes have been read.
    read_notes: u64,
    /// The latest term that a roll call has found, and when the last one ended, unless one is under way.
    heard_term: Term,
    roll_called: Option<Instant>,
    /// The replica's saved diffs and selections when the steward last had all its news.
    read: Option<(u64, u64)>,
    /// A selection that a turn has made.
    proposal: Option<Selection>,
    /// When it next looks for memory, if it has been refused some.
    crowded_until_ms: Option<u64>,
    /// Whether it weighs diffs even while another is in office. Selections only add, so two may do that at once.
    is_deputy: bool,
    background: JoinSet<Event>,
}

impl StewardHost {
    pub fn new(
        group: GroupHandle,
        resources: Arc<Resources>,
        notices: Arc<Mutex<Notices>>,
    ) -> Box<Self> {
        let gates = group.status().input_cost.unwrap_or_default().gates as u64;
        let grace_ms = cluster_grace_ms(&resources.client);
        let host = Box::new(Self {
            steward: Steward::new(random()).with_grace(grace_ms),
            succession: Succession::new(
                group.seat().0,
                group.spec().replicas.len(),
                gates,
                grace_ms,
            ),
            group,
            resources,
            notices,
            epoch: Instant::now(),
            logged: Instant::now(),
            calls: Vec::new(),
            replies: HashMap::default(),
            tickets: 0,
            read_notes: 0,
            heard_term: Term::default(),
            roll_called: Some(Instant::now()),
            read: None,
            proposal: None,
            crowded_until_ms: None,
            is_deputy: false,
            background: JoinSet::new(),
        });
        host.notices.lock().leads = host.succession.leads();
        host
    }

    /// Works until the group is closed.
    pub async fn attend(mut self: Box<Self>, mut inbox: mpsc::Receiver<Input>) -> Option<()> {
        let (mut changes, mut inputs) = (self.group.watch(), Vec::new());
        loop {
            let stats = changes.borrow_and_update().stats;
            let now_ms = self.now_ms();
            if self.succession.widen(self.group.spec().replicas.len()) {
                // A takeover by the new seat may have been passed over.
                self.read_notes = 0;
            }
            self.crowded_until_ms.take_if(|due_ms| *due_ms <= now_ms);
            let has_new_term =
                stats.notes != self.read_notes || self.heard_term > self.succession.term();
            if has_new_term && self.crowded_until_ms.is_none() {
                self = self.on_thread(Self::read_term).await?;
            }
            let due_ms = if stats.is_closed {
                if self.steward.is_working() {
                    self = self.on_thread(Self::retire).await?;
                }
                self.calls.clear();
                self.crowded_until_ms
            } else if self.crowded_until_ms.is_some() {
                self.turn_calls_away();
                self.crowded_until_ms
            } else if self.succession.leads() || self.is_deputy {
                if !self.succession.leads() {
                    self.calls.clear();
                }
                if stats.is_halting {
                    self.steward.halt();
                }
                if self.has_work() {
                    let resources = self.resources.clone();
                    let _turn = match self.must_rebuild() {
                        true => resources.rebuilding.acquire().await.ok(),
                        false => None,
                    };
                    self = self.on_thread(Self::turn).await?;
                }
                if let Some(selection) = self.proposal.take()
                    && !Bug::DropSelections.is_planted()
                {
                    self.background.spawn(save(self.group.clone(), selection));
                }
                self.note_first_pass();
                self.call_roll();
                (self.has_news().then_some(0)).or(self.steward.due_ms())
            } else {
                self.calls.clear();
                self.watch(stats.saved, stats.selections)
            };
            self.post_weighing();
            let pause_ms = due_ms.map(|due_ms| due_ms.saturating_sub(self.now_ms()));
            tokio::select! {
                biased;
                Some(Ok(event)) = self.background.join_next() => self.conclude(event),
                count = inbox.recv_many(&mut inputs, MAX_INPUTS_A_TURN) => (count > 0).then_some(())?,
                changed = changes.changed() => changed.ok()?,
                () = std::future::ready(()), if pause_ms == Some(0) => {}
                () = sleep(Duration::from_millis(pause_ms.unwrap_or(0))), if pause_ms.is_some() => {}
            }
            for input in inputs.drain(..) {
                match input {
                    Input::Call(call, reply) => self.calls.push((call, reply)),
                    Input::Overdue(term) => self.succession.complain(term, self.now_ms()),
                    Input::Weigh => self.is_deputy = true,
                    Input::Review(diffs) => self.steward.want_review(diffs, self.now_ms()),
                }
            }
        }
    }

    /// Does what may block or take long. `None` once the group is closed.
    async fn on_thread(
        mut self: Box<Self>,
        work: fn(&mut Self) -> Result<(), Error>,
    ) -> Option<Box<Self>> {
        let ((done, returned), resources) = (oneshot::channel(), self.resources.clone());
        let wait = resources.client.lag().wait();
        resources.threads.spawn(move || {
            drop(wait);
            let outcome = survive(|| work(&mut self));
            let _stopping = done.send((self, outcome));
        });
        match returned.await.ok()? {
            (mut host, Ok(Err(Error::Refused(Refusal::Busy)))) => {
                host.crowded_until_ms = Some(host.now_ms() + CROWDED_MS);
                Some(host)
            }
            (host, Ok(outcome)) => outcome.is_ok().then_some(host),
            (host, Err(cause)) => {
                host.notices.lock().tally.fault = Some(format!("its extractor failed: {cause}"));
                sleep(AFTER_PANIC).await;
                let mut fresh = Self::new(host.group, host.resources, host.notices);
                (fresh.succession, fresh.epoch) = (host.succession, host.epoch);
                Some(fresh)
            }
        }
    }

    fn now_ms(&self) -> u64 {
        self.epoch.elapsed().as_millis() as u64
    }

    fn extractor_bytes(&self) -> u64 {
        EXTRACTOR_BYTES_A_GATE * self.group.status().input_cost.unwrap_or_default().gates as u64
    }

    /// Sets memory aside for an extractor, unless there is one.
    fn reserve_extractor(&self) -> Result<Option<Reservation>, Refusal> {
        let reserve = || (self.group.set_aside(self.extractor_bytes())).ok_or(Refusal::Busy);
        (!self.steward.is_working()).then(reserve).transpose()
    }

    /// Sends callers elsewhere for want of memory, and tells those who could take over why.
    fn turn_calls_away(&mut self) {
        let (bytes, has_weighed) = (self.extractor_bytes(), false);
        for (call, reply) in self.calls.drain(..) {
            if matches!(call, Call::Probe { .. }) {
                let _gone = reply.send(Answer::Crowded { bytes, has_weighed }.to_bytes());
            }
        }
    }

    /// Nothing more can be chosen in a group that is closed.
    fn retire(&mut self) -> Result<(), Error> {
        self.hear_calls();
        self.post();
        self.steward.resign();
        self.replies.clear();
        (self.background, self.read) = (JoinSet::new(), None);
        Ok(())
    }

    fn read_term(&mut self) -> Result<(), Error> {
        let notes = self.group.with(|replica| replica.notes(0))?;
        self.read_notes = notes.len() as u64;
        if notes
            .iter()
            .any(|note| note[..] == *Steward::FIRST_PASS_NOTE)
        {
            self.steward.read_first_pass_note();
        }
        let seats = self.group.spec().replicas.len();
        self.succession.widen(seats);
        let terms = notes.iter().filter_map(|note| Term::from_note(note));
        let term = terms.filter(|term| usize::from(term.seat) < seats).max();
        let term = term.max(Some(self.heard_term));
        if term.is_some_and(|term| self.succession.learn(term, self.now_ms())) {
            let mut notices = self.notices.lock();
            if self.succession.leads() {
                self.resources.takeovers.fetch_add(1, Relaxed);
            } else if notices.leads && self.steward.is_working() {
                // Unless this node was cut off or starved, that takeover was needless.
                let since_turn = self.logged.elapsed();
                tracing::info!(group = %self.group.id(), ?since_turn, "deposed while at work");
            }
            (notices.term, notices.leads) = (self.succession.term(), self.succession.leads());
            drop(notices);
            self.steward.resign();
            self.replies.clear();
            (self.background, self.roll_called) = (JoinSet::new(), Some(Instant::now()));
            self.read = None;
        }
        Ok(())
    }

    fn note_first_pass(&mut self) {
        if self.steward.take_first_pass_note() {
            let (group, note) = (
                self.group.clone(),
                Record::Note(Steward::FIRST_PASS_NOTE.into()),
            );
            self.background.spawn(async move {
                let _unknown = group.save(note.into()).await;
                Event::Noted
            });
        }
    }

    fn call_roll(&mut self) {
        let is_due = |at: &mut Instant| at.elapsed() >= ROLL_CALL_GAP;
        if self.steward.has_workers() && self.roll_called.take_if(is_due).is_some() {
            let calling = roll_call(self.resources.client.clone(), self.group.clone());
            (self.background).spawn(async move { Event::RollCall(calling.await) });
        }
    }

    /// Probes the steward in office if it is time to, and tells when it next will be.
    fn watch(&mut self, diffs: u64, selections: u64) -> Option<u64> {
        let now_ms = self.now_ms();
        self.succession.observe(diffs, selections, now_ms);
        if let Some(order) = self.succession.probe(now_ms) {
            let probing = probe(self.resources.client.clone(), self.group.clone(), order);
            (self.background).spawn(async move { Event::Probed(probing.await) });
        }
        self.succession.due_ms()
    }

    fn conclude(&mut self, event: Event) {
        match event {
            Event::Selection(id, saved) => {
                self.steward.settle(id, saved);
                self.read.take_if(|_| !saved);
            }
            Event::Probed((finding, delay_ms)) => {
                self.succession.note_delay(delay_ms);
                tracing::trace!(group = %self.group.id(), ?finding, delay_ms);
                if let Some(term) = self.succession.conclude(finding, self.now_ms()) {
                    let group = self.group.clone();
                    tracing::info!(group = %group.id(), ?finding, delay_ms, ?term, "taking over extraction");
                    self.background.spawn(async move {
                        let _unknown = group.save(Record::Note(term.to_note()).into()).await;
                        Event::Claimed
                    });
                }
            }
            Event::RollCall(term) => {
                (self.heard_term, self.roll_called) = (term, Some(Instant::now()));
            }
            Event::Noted => {}
            Event::Claimed => self.succession.end_claim(self.now_ms()),
        }
    }

    fn has_news(&self) -> bool {
        let stats = self.group.status().stats;
        self.read != Some((stats.saved, stats.selections))
    }

    /// Whether its next turn may build a large graph that another steward has had.
    fn must_rebuild(&self) -> bool {
        let is_large = (self.group.status().input_cost).is_some_and(|it| it.gates >= EAGER_GATES);
        is_large && self.succession.term().number > 0 && !self.steward.is_working()
    }

    fn has_work(&self) -> bool {
        let is_due = |due_ms| due_ms <= self.now_ms();
        !self.calls.is_empty() || self.has_news() || self.steward.due_ms().is_some_and(is_due)
    }

    /// A turn that is cut short leaves no extractor behind.
    fn turn(&mut self) -> Result<(), Error> {
        let unread =
            (self.group.status().stats.saved).saturating_sub(self.read.map_or(0, |it| it.0));
        regraft_runtime::cpu::charge_thread(BYTES_A_DIFF * unread);
        self.serve().inspect_err(|_| {
            self.steward.resign();
            self.replies.clear();
            self.read = None;
        })
    }

    /// Takes in some news and all calls, and gives some answers.
    fn serve(&mut self) -> Result<(), Error> {
        let _span = tracing::info_span!("steward", group = %self.group.id()).entered();
        (self.steward).note_reach(is_cut_off(&self.resources.client, &self.group));
        if let Some((line, epoch)) = &self.resources.line {
            let ms = |at: Instant| at.duration_since(*epoch).as_millis() as u64;
            line.note_lag(self.resources.client.lag().get(), ms(Instant::now()));
            self.steward.stand_in(line, ms(self.epoch));
        }
        let status = self.group.status();
        let is_large = status.input_cost.is_some_and(|it| it.gates >= EAGER_GATES);
        let wanted = (self.read.is_none() && is_large && status.stats.saved == 0)
            || (self.calls.iter())
                .any(|(call, _)| matches!(call, Call::Lease(_) | Call::Claim(_) | Call::Sample));
        if self.steward.is_working() {
            self.hear_calls();
            self.send(Steward::quick_answer);
        }
        for _ in 0..NEWS_A_TURN {
            if !self.has_news() && (self.steward.is_working() || !wanted) {
                break;
            }
            let stats = self.group.status().stats;
            if wanted || stats.saved > self.steward.selected_diffs() {
                // Spares it reading a start that it could not use.
                self.reserve_extractor()?;
            }
            let news = self.steward.reading(wanted).news(&mut self.group)?;
            if news.as_ref().is_none_or(|news| !news.more) {
                self.read = Some((stats.saved, stats.selections));
            }
            if let Some(news) = news {
                let _room = self.reserve_extractor()?;
                self.steward.absorb(news, self.now_ms());
            }
        }
        self.hear_calls();
        let now_ms = self.now_ms();
        self.steward.review(&mut self.group, now_ms)?;
        self.proposal = self.steward.propose(self.now_ms());
        self.post();
        self.send(Steward::answer);
        self.post();
        if self.logged.elapsed() >= LOGGING {
            self.logged = Instant::now();
            self.steward.log_course(self.now_ms());
        }
        Ok(())
    }

    fn hear_calls(&mut self) {
        let now_ms = self.now_ms();
        for (call, reply) in self.calls.drain(..).filter(|(_, it)| !it.is_closed()) {
            self.tickets += 1;
            self.replies.insert(self.tickets, reply);
            self.steward.hear(self.tickets, call, now_ms);
        }
    }

    fn send(&mut self, next: fn(&mut Steward, u64) -> Option<Reply>) {
        let (began, epoch) = (Instant::now(), self.epoch);
        while began.elapsed() < ANSWERING
            && let Some((ticket, answer)) =
                next(&mut self.steward, epoch.elapsed().as_millis() as u64)
        {
            if let Some((reply, answer)) = self.replies.remove(&ticket).zip(answer) {
                let _gone = reply.send(answer.to_bytes());
            }
        }
    }

    fn post_weighing(&self) {
        let weighed = (self.steward.selected_diffs()).max(self.succession.vouched());
        let reviewed = (self.steward.reviewed_diffs()).max(self.succession.reviewed());
        let mut notices = self.notices.lock();
        notices.weighed = notices.weighed.max(weighed);
        notices.reviewed = notices.reviewed.max(reviewed);
    }

    fn post(&mut self) {
        let mut notices = self.notices.lock();
        notices.quote = self.steward.quote(self.now_ms());
        self.steward.count(&mut notices.tally);
    }
}

/// Tries until the selection is saved, or refused for good.
async fn save(group: GroupHandle, selection: Selection) -> Event {
    let id = selection.id();
    let batch = Batch::from(Record::from(selection));
    loop {
        let Err(cause) = group.save(batch.clone()).await else {
            return Event::Selection(id, true);
        };
        sleep(RETRY).await;
        if cause.is_permanent() {
            if !group.status().stats.is_closed {
                tracing::warn!(%cause, group = %group.id(), "a selection was refused");
            }
            return Event::Selection(id, false);
        }
    }
}
