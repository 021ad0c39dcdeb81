//! Runs each of a node's stewards on a thread of its own, with a clock and its replica.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use regraft_diff::{Selection, SelectionId};
use regraft_node::{Error, GroupHandle};
use regraft_store::{Batch, GroupId, Record, Wire};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::protocol::{Answer, Ask, Quote, Tally};
use crate::service::outlast_panics;
use crate::steward::Steward;

/// Requests beyond this many wait in their connections.
const MAX_QUEUED_ASKS: usize = 4_096;
/// How long a steward trusts its last look at whether an earlier replica is alive.
const LEADERSHIP: Duration = Duration::from_millis(400);
/// How long after the last saved diff a later replica keeps looking.
const VIGIL: Duration = Duration::from_secs(10);
/// How many helpings of news a steward takes before it turns to its requests.
const MAX_NEWS_ROUNDS: usize = 4;
const RETRY: Duration = Duration::from_millis(200);

type Call = (Ask, oneshot::Sender<Vec<u8>>);

/// What can be read without waking a steward, which may be busy.
#[derive(Default)]
struct Notices {
    quote: Option<Quote>,
    tally: Tally,
}

#[derive(Clone)]
struct Desk {
    calls: mpsc::Sender<Call>,
    notices: Arc<Mutex<Notices>>,
}

/// The stewards of one node.
pub(crate) struct Stewards {
    runtime: Handle,
    desks: Mutex<HashMap<GroupId, Desk>>,
}

impl Stewards {
    pub fn new() -> Self {
        Self {
            runtime: Handle::current(),
            desks: Mutex::default(),
        }
    }

    pub fn start(&self, group: GroupHandle) {
        let (calls, mut inbox) = mpsc::channel(MAX_QUEUED_ASKS);
        let desk = Desk {
            calls,
            notices: Arc::default(),
        };
        let (id, runtime, notices) = (group.id(), self.runtime.clone(), desk.notices.clone());
        let work = move || {
            outlast_panics(|| {
                let host = StewardHost::new(group.clone(), notices.clone());
                let _closed = runtime.block_on(host.run(&mut inbox));
            });
        };
        match std::thread::Builder::new()
            .name("steward".into())
            .spawn(work)
        {
            Ok(_) => drop(self.desks.lock().insert(id, desk)),
            Err(cause) => tracing::error!(%cause, group = %id, "cannot start an extractor"),
        }
    }

    pub fn stop(&self, group: GroupId) {
        self.desks.lock().remove(&group);
    }

    /// The latest quote of this node's steward for `group`, if it has worked.
    pub fn quote(&self, group: GroupId) -> Option<Quote> {
        self.desks.lock().get(&group)?.notices.lock().quote
    }

    /// The encoded answer to an encoded [`Ask`].
    pub async fn answer(&self, group: GroupId, request: &[u8]) -> Vec<u8> {
        let desk = self.desks.lock().get(&group).cloned();
        let answer = async {
            let (desk, ask) = desk.zip(Ask::from_bytes(request).ok())?;
            match ask {
                Ask::Quote => return Some(Answer::Quote(desk.notices.lock().quote).to_bytes()),
                Ask::Tally => {
                    return Some(Answer::Tally(desk.notices.lock().tally.clone()).to_bytes());
                }
                Ask::Lease(_) | Ask::Pass(_) | Ask::Progress(_) => {}
            }
            let (reply, answer) = oneshot::channel();
            desk.calls.send((ask, reply)).await.ok()?;
            answer.await.ok()
        };
        answer.await.unwrap_or_else(|| Answer::Elsewhere.to_bytes())
    }
}

struct StewardHost {
    steward: Steward,
    group: GroupHandle,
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
    fn new(group: GroupHandle, notices: Arc<Mutex<Notices>>) -> Self {
        Self {
            steward: Steward::new(rand::random()),
            group,
            notices,
            epoch: Instant::now(),
            leads: (false, None),
            read_version: None,
            saving: JoinSet::new(),
        }
    }

    /// Returns once the group is closed.
    async fn run(mut self, inbox: &mut mpsc::Receiver<Call>) -> Result<(), Error> {
        let mut changes = self.group.watch();
        let (mut calls, mut last_diff) = (Vec::new(), (0, Instant::now()));
        loop {
            let saved = changes.borrow_and_update().stats.saved;
            if saved != last_diff.0 {
                last_diff = (saved, Instant::now());
            }
            let vigilant = saved > 0 && last_diff.1.elapsed() < VIGIL;
            let wanted = calls
                .iter()
                .any(|(ask, _): &Call| matches!(ask, Ask::Lease(_)));
            let needed = wanted || vigilant || self.steward.is_working();
            let behind = needed && self.look_at_leadership().await && self.catch_up(wanted)?;
            for (ask, reply) in calls.drain(..).filter(|(_, reply)| !reply.is_closed()) {
                let answer = self.answer(ask);
                self.post();
                let _gone = reply.send(answer.to_bytes());
            }
            self.post();
            let pause = match self.steward.next_selection_ms() {
                _ if behind => Duration::ZERO,
                Some(due_ms) => Duration::from_millis(due_ms.saturating_sub(self.now_ms()).max(5)),
                None if vigilant || self.steward.is_working() => LEADERSHIP,
                None => Duration::from_secs(3_600),
            };
            tokio::select! {
                biased;
                count = inbox.recv_many(&mut calls, 64) => if count == 0 { return Ok(()) },
                // A later replica wakes on its timer alone while diffs pour in.
                changed = changes.changed(), if self.leads.0 || !vigilant => changed.map_err(|_| Error::Deleted)?,
                Some(Ok((selection, saved))) = self.saving.join_next() => self.steward.settle(selection, saved),
                () = sleep(pause) => {}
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
            let reading = self.steward.reading(wanted);
            let news = self.group.with(|replica| reading.news(replica))?;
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
            Ask::Quote | Ask::Tally => Answer::Elsewhere,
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
