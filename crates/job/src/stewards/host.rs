//! Runs one steward, with a clock, its replica, and a thread while it has work.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use regraft_diff::{Selection, SelectionId};
use regraft_node::{Error, GroupHandle, GroupStatus};
use regraft_store::{Batch, Record, Replica, Stop, Wire};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::{Call, Notices};
use crate::protocol::{Answer, Ask};
use crate::service::{AFTER_PANIC, panic_text};
use crate::steward::{Lender, Steward};

const MAX_CALLS_A_ROUND: usize = 64;
/// How long a steward trusts its last look at whether an earlier replica is alive.
const LEADERSHIP: Duration = Duration::from_millis(400);
/// How long after the last saved diff a later replica keeps looking.
const VIGIL: Duration = Duration::from_secs(10);
/// How many helpings of news a steward takes before it turns to its requests.
const MAX_NEWS_ROUNDS: usize = 4;
/// How long a steward with nothing to do keeps its thread.
const LINGER: Duration = Duration::from_secs(30);
/// How long a steward with much to read holds up its replica at a time.
const LOAN: Duration = Duration::from_millis(25);
const RETRY: Duration = Duration::from_millis(200);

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
}

pub(super) struct StewardHost {
    steward: Steward,
    group: GroupHandle,
    changes: watch::Receiver<GroupStatus>,
    inbox: mpsc::Receiver<Call>,
    /// Those that have been taken from the inbox.
    calls: Vec<Call>,
    /// How many diffs the replica had saved when it was last looked at, and since when.
    last_diff: (u64, Instant),
    notices: Arc<Mutex<Notices>>,
    epoch: Instant,
    /// Whether this is the first live replica, and when that was last looked at.
    leads: (bool, Option<Instant>),
    /// The replica's version when the steward last had all its news.
    read_version: Option<u64>,
    /// The saving of the latest selection.
    saving: JoinSet<(SelectionId, bool)>,
}

impl StewardHost {
    pub fn new(
        group: GroupHandle,
        inbox: mpsc::Receiver<Call>,
        notices: Arc<Mutex<Notices>>,
    ) -> Self {
        Self {
            steward: Steward::new(rand::random()),
            changes: group.watch(),
            group,
            inbox,
            calls: Vec::new(),
            last_diff: (0, Instant::now()),
            notices,
            epoch: Instant::now(),
            leads: (false, None),
            read_version: None,
            saving: JoinSet::new(),
        }
    }

    /// Takes a thread whenever there is a call or a new diff, until the group is closed.
    pub async fn attend(mut self) {
        while self.wait_for_work().await {
            let (runtime, (done, returned)) = (Handle::current(), oneshot::channel());
            let (hand_over, taken) = oneshot::channel::<Self>();
            let work = move || {
                if let Ok(mut host) = taken.blocking_recv() {
                    let outcome = catch_unwind(AssertUnwindSafe(|| runtime.block_on(host.run())));
                    let _stopping = done.send((host, outcome));
                }
            };
            let thread = std::thread::Builder::new().name("steward".into());
            if let Err(cause) = thread.spawn(work) {
                self = self
                    .restart(format!("cannot start a thread: {cause}"))
                    .await;
                continue;
            }
            let _stopping = hand_over.send(self);
            self = match returned.await {
                Ok((host, Ok(Ok(())))) => host,
                Ok((_, Ok(Err(_)))) | Err(_) => return,
                Ok((host, Err(panic))) => host.restart(panic_text(&*panic)).await,
            };
        }
    }

    /// Posts why the steward has failed, and starts afresh after a pause.
    async fn restart(self, cause: String) -> Self {
        tracing::debug!(cause, "an extractor has failed");
        self.notices.lock().tally.fault = Some(format!("its extractor failed: {cause}"));
        sleep(AFTER_PANIC).await;
        Self::new(self.group, self.inbox, self.notices)
    }

    /// False once the group is closed.
    async fn wait_for_work(&mut self) -> bool {
        let seen = self.last_diff.0;
        tokio::select! {
            count = self.inbox.recv_many(&mut self.calls, MAX_CALLS_A_ROUND) => count > 0,
            status = self.changes.wait_for(|status| status.stats.saved != seen) => status.is_ok(),
        }
    }

    /// Works until nothing has happened for a while. Fails once the group is closed.
    async fn run(&mut self) -> Result<(), Error> {
        loop {
            let saved = self.changes.borrow_and_update().stats.saved;
            if saved != self.last_diff.0 {
                self.last_diff = (saved, Instant::now());
            }
            let vigilant = saved > 0 && self.last_diff.1.elapsed() < VIGIL;
            let wanted = (self.calls.iter()).any(|(ask, _)| matches!(ask, Ask::Lease(_)));
            let needed = wanted || vigilant || self.steward.is_working();
            let behind = needed && self.look_at_leadership().await && self.catch_up(wanted)?;
            for (ask, reply) in std::mem::take(&mut self.calls) {
                if !reply.is_closed() {
                    let answer = self.answer(ask);
                    self.post();
                    let _gone = reply.send(answer.to_bytes());
                }
            }
            self.post();
            let pause = match self.steward.next_selection_ms() {
                _ if behind => Some(Duration::ZERO),
                Some(due_ms) => Some(Duration::from_millis(
                    due_ms.saturating_sub(self.now_ms()).max(5),
                )),
                None => (vigilant || self.steward.is_working()).then_some(LEADERSHIP),
            };
            tokio::select! {
                biased;
                count = self.inbox.recv_many(&mut self.calls, MAX_CALLS_A_ROUND) => if count == 0 { return Err(Error::Deleted) },
                // A later replica wakes on its timer alone while diffs pour in.
                changed = self.changes.changed(), if self.leads.0 || !vigilant => changed.map_err(|_| Error::Deleted)?,
                Some(Ok((selection, saved))) = self.saving.join_next() => self.steward.settle(selection, saved),
                () = sleep(pause.unwrap_or(LINGER)) => if pause.is_none() { return Ok(()) },
            }
        }
    }

    fn post(&self) {
        let mut notices = self.notices.lock();
        (notices.quote, notices.tally.gain) = (self.steward.quote(), self.steward.gain());
    }

    fn now_ms(&self) -> u64 {
        self.epoch.elapsed().as_millis() as u64
    }

    async fn look_at_leadership(&mut self) -> bool {
        if self.leads.1.is_none_or(|at| at.elapsed() >= LEADERSHIP) {
            self.leads = (self.group.is_first_live().await, Some(Instant::now()));
            if !self.leads.0 && self.steward.is_working() {
                self.steward.rest();
                self.saving.abort_all();
            }
        }
        self.leads.0
    }

    /// Takes some of the replica's news, and tells whether there is more.
    fn catch_up(&mut self, wanted: bool) -> Result<bool, Error> {
        let version = Some(self.group.status().version);
        for _ in 0..MAX_NEWS_ROUNDS {
            if self.read_version == version && self.steward.is_working() {
                break;
            }
            let news = self.steward.reading(wanted).news(&mut self.group)?;
            let more = news.as_ref().is_some_and(|news| news.more);
            if let Some(news) = news {
                self.steward.absorb(news, self.now_ms());
            }
            if !more {
                self.read_version = version;
                break;
            }
            self.propose();
        }
        self.propose();
        Ok(self.read_version != version)
    }

    fn propose(&mut self) {
        if let Some(Ok((selection, saved))) = self.saving.try_join_next() {
            self.steward.settle(selection, saved);
        }
        if let Some(selection) = self.steward.propose(self.now_ms()) {
            self.saving.abort_all();
            self.saving.spawn(save(self.group.clone(), selection));
        }
    }

    fn answer(&mut self, ask: Ask) -> Answer {
        match ask {
            _ if !self.leads.0 => Answer::Elsewhere,
            Ask::Lease(ask) => {
                let grant = self.steward.lease(&ask, self.now_ms());
                match grant {
                    Some(grant) => Answer::Grant(Box::new(grant)),
                    None if self.steward.is_working() => Answer::Quote(self.steward.quote()),
                    None => Answer::Elsewhere,
                }
            }
            Ask::Pass(passage) => Answer::Pass(self.steward.pass(passage, self.now_ms())),
            Ask::Progress(reports) => {
                for progress in &reports {
                    self.steward.progress(progress, self.now_ms());
                    self.notices.lock().tally.count(progress);
                }
                Answer::Quote(self.steward.quote())
            }
            Ask::Keep(lease) => {
                self.steward.keep(lease, self.now_ms());
                Answer::Quote(self.steward.quote())
            }
            Ask::Quote | Ask::Tally | Ask::Fault(_) => Answer::Elsewhere,
        }
    }
}

/// Tries until the selection is saved, or refused for good.
async fn save(group: GroupHandle, selection: Selection) -> (SelectionId, bool) {
    let id = selection.id();
    let batch = Batch::from(Record::from(selection));
    loop {
        let outcome = group.save(batch.clone()).await;
        let Err(cause) = outcome else {
            return (id, true);
        };
        sleep(RETRY).await;
        if cause.is_permanent() {
            tracing::warn!(%cause, group = %group.id(), "a selection was refused");
            return (id, false);
        }
    }
}
