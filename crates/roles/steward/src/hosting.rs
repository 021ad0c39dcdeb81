//! The stewards of one node, and the way in for their requests.

mod host;
mod probe;
mod roll_call;
mod vitals;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::Context;
use regraft_job::cpu::SearchClocks;
use regraft_job::protocol::{Answer, Ask, Call, Quote, Term, Weighing};
use regraft_node::{Bytes, Client, GroupHandle, Reading};
use regraft_runtime::collections::HashMap;
use regraft_runtime::cpu;
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::Handle;
use regraft_runtime::thread::Pool;
use regraft_runtime::time::Instant;
use regraft_store::protocol::Vector;
use regraft_store::{GroupId, Wire};
use tokio::sync::{Semaphore, mpsc, oneshot};

use self::host::{Input, Notices, Resources, StewardHost};
use self::roll_call::is_cut_off;
use crate::line::Line;

/// Requests beyond this many wait in their connections.
const MAX_QUEUED_ASKS: usize = 4_096;
/// The bounds on the threads that all stewards share. One that builds a large graph keeps its own
/// for seconds.
const THREADS: (usize, usize) = (3, 16);
/// A node builds one large graph that it has taken over at a time, for each so many cores.
const CORES_A_REBUILDING: usize = 2;

#[derive(Clone)]
struct Mailbox {
    group: GroupHandle,
    inputs: mpsc::Sender<Input>,
    notices: Arc<Mutex<Notices>>,
}

/// The stewards of one node. One with nothing to do is a task that waits, and has no thread.
pub struct Stewards {
    runtime: Handle,
    resources: Arc<Resources>,
    mailboxes: Mutex<HashMap<GroupId, Mailbox>>,
    vitals: vitals::Gauge,
    /// The processor time of the node's search threads.
    pub search_clocks: SearchClocks,
}

impl Stewards {
    /// For a process with so many `search_threads`.
    pub fn new(client: Client, search_threads: usize) -> anyhow::Result<Self> {
        let cores = match client.cluster() {
            Some(_) => cpu::cores(),
            None => search_threads,
        };
        let threads = Pool::new("steward", cores.clamp(THREADS.0, THREADS.1));
        Ok(Self {
            runtime: Handle::current(),
            resources: Arc::new(Resources {
                line: (client.has_cluster()).then(|| (Line::new(cores), Instant::now())),
                client,
                threads: threads.context("cannot start the extractors' threads")?,
                takeovers: AtomicU64::new(0),
                rebuilding: Semaphore::new(cores.div_ceil(CORES_A_REBUILDING).max(1)),
            }),
            mailboxes: Mutex::default(),
            vitals: Default::default(),
            search_clocks: SearchClocks::default(),
        })
    }

    /// Runs a steward beside `group`.
    pub fn start(&self, group: GroupHandle) {
        let ((inputs, inbox), id) = (mpsc::channel(MAX_QUEUED_ASKS), group.id());
        let notices = Arc::<Mutex<Notices>>::default();
        let host = StewardHost::new(group.clone(), self.resources.clone(), notices.clone());
        self.runtime.spawn(host.attend(inbox));
        (self.mailboxes.lock()).insert(
            id,
            Mailbox {
                group,
                inputs,
                notices,
            },
        );
    }

    /// Has each of their threads do `chore`, once it is free.
    pub fn on_each_thread(&self, chore: fn()) {
        self.resources.threads.on_each_thread(chore);
    }

    /// Ends the steward of `group`.
    pub fn stop(&self, group: GroupId) {
        self.mailboxes.lock().remove(&group);
    }

    /// If this node's steward is the one for `group`: its latest quote, if it has worked.
    pub fn quote(&self, group: GroupId) -> Option<Option<Quote>> {
        let mailboxes = self.mailboxes.lock();
        let notices = mailboxes.get(&group)?.notices.lock();
        notices.leads.then_some(notices.quote)
    }

    /// How many takeovers they have made.
    pub fn reading(&self) -> Reading {
        let takeovers = self.resources.takeovers.load(Relaxed) as f64;
        Reading::counter(
            "takeovers",
            "Circuits whose extraction it took over",
            takeovers,
        )
    }

    /// The encoded answer to an encoded [`Ask`].
    pub async fn answer(&self, group: GroupId, request: &[u8]) -> Vec<u8> {
        let mailbox = self.mailboxes.lock().get(&group).cloned();
        let ask = Ask::from_bytes(request);
        let answer = match (ask, mailbox) {
            // However busy or quick it is, it can save nothing.
            (Ok(Ask::Vitals | Ask::Probe(_)), Some(mailbox))
                if is_cut_off(&self.resources.client, &mailbox.group)
                    || !mailbox.group.status().ready =>
            {
                Answer::Elsewhere(mailbox.notices.lock().term)
            }
            (Ok(Ask::Vitals), _) => {
                let vitals = self
                    .vitals
                    .read(&self.resources.client, &self.search_clocks);
                Answer::with_vitals(vitals.await)
            }
            (Ok(Ask::Unreached), _) => Answer::Unreached(self.resources.client.unreached()),
            (Ok(Ask::Through(seat, request)), Some(mailbox)) => {
                match self.pass_on(&mailbox.group, seat, request).await {
                    Some(answer) => return answer.into(),
                    None => Answer::Elsewhere(mailbox.notices.lock().term),
                }
            }
            (Ok(ask), Some(mailbox)) => return mailbox.answer(ask).await,
            _ => Answer::Elsewhere(Term::default()),
        };
        answer.to_bytes()
    }

    /// The encoded answer of the replica in `seat`, if this node reaches it. No request is passed on twice.
    async fn pass_on(&self, group: &GroupHandle, seat: u8, request: Bytes) -> Option<Bytes> {
        if matches!(Ask::from_bytes(&request).ok()?, Ask::Through(..)) {
            return None;
        }
        let node = group.spec().replicas.get(usize::from(seat))?.clone();
        let answer = (self.resources.client).call_service(&node, group.id(), request);
        answer.await.ok()
    }
}

impl Mailbox {
    async fn call(&self, call: Call) -> Vec<u8> {
        let (reply, answer) = oneshot::channel();
        let _closed = self.inputs.send(Input::Call(call, reply)).await;
        (answer.await).unwrap_or_else(|_| Answer::Elsewhere(self.notices.lock().term).to_bytes())
    }

    /// How many diffs the replica has saved once `entries` are among them, if its steward is still in office.
    async fn diffs_with(&self, entries: &Vector) -> Option<u64> {
        let mut changes = self.group.watch();
        while self.notices.lock().leads {
            let holdings = self.group.holdings();
            if holdings.saved.holds_all(entries) {
                return Some(holdings.saved_diffs);
            }
            changes.changed().await.ok()?;
        }
        None
    }

    fn weighing(&self) -> Option<Weighing> {
        let (status, notices) = (self.group.status(), self.notices.lock());
        status.is_caught_up().then_some(Weighing {
            holdings: self.group.holdings(),
            weighed: notices.weighed,
            reviewed: notices.reviewed,
            leads: notices.leads,
            is_closed: status.stats.is_closed,
        })
    }

    async fn answer(&self, ask: Ask) -> Vec<u8> {
        let elsewhere = || Answer::Elsewhere(self.notices.lock().term);
        let answer = match ask {
            Ask::Call(call) => return self.call(call).await,
            Ask::Probe(entries) => match self.diffs_with(&entries).await {
                Some(diffs) => return self.call(Call::Probe { diffs }).await,
                None => elsewhere(),
            },
            Ask::Quote => match &*self.notices.lock() {
                notices if notices.leads => Answer::Quote(notices.quote),
                notices => Answer::Elsewhere(notices.term),
            },
            Ask::Tally => Answer::Tally(self.notices.lock().tally.clone().into()),
            Ask::Fault(cause) => {
                self.notices.lock().tally.fault = Some(cause);
                Answer::Done
            }
            Ask::Who { overdue } => {
                if let Some(term) = overdue {
                    let _full = self.inputs.try_send(Input::Overdue(term));
                }
                elsewhere()
            }
            Ask::Weigh => {
                let _closed = self.inputs.send(Input::Weigh).await;
                Answer::Done
            }
            Ask::Weighing => self.weighing().map_or_else(elsewhere, Answer::Weighing),
            Ask::Review => self.weighing().map_or_else(elsewhere, |it| {
                if it.leads && it.reviewed < it.holdings.saved_diffs {
                    let _full = self.inputs.try_send(Input::Review(it.holdings.saved_diffs));
                }
                Answer::Weighing(it)
            }),
            Ask::Vitals | Ask::Unreached | Ask::Through(..) => elsewhere(),
        };
        answer.to_bytes()
    }
}
