//! One node: its log, its state, and the loop that takes it through the gate and runs Raft.

mod elections;
mod founding;
mod growth;
mod running;
mod serve;
mod startup;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use regraft_runtime::random::random;
use regraft_runtime::sync::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

use elections::Truce;
pub use running::Running;

use crate::machine::Machine;
use crate::message::{Call, Reply, Request};
use crate::protocol::NodeId;
use crate::storage::{Files, Log, Storage, decode, encode};
use crate::{Config, Peer, Role, Status, Transport};

/// How long a look or a heartbeat may take. A silent voter delays each start by this, and a lost
/// heartbeat the next one.
const LOOK_TIMEOUT: Duration = Duration::from_secs(1);
/// The same for an announcement or an enlistment, which waits for a sync. The callee's work goes on after it.
const CALL_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Node {
    pub config: Config,
    pub storage: Storage,
    pub machine: Box<dyn Machine>,
    pub status: watch::Sender<Status>,
    transport: Box<dyn Transport>,
    /// See [`Report::process`](crate::protocol::Report::process).
    process: u64,
    /// Held by whoever may change the entries and the state: the gate, Raft, a founding or a recovery.
    turn: Arc<tokio::sync::Mutex<()>>,
    state: Mutex<State>,
    pub truce: Truce,
    has_caller: Notify,
}

#[derive(Default)]
struct State {
    running: Option<Arc<Running>>,
    has_caught_up: bool,
    /// Whether it has passed the gate [after a restore](crate::protocol::Survey::is_after_restore).
    has_begun_a_restore: bool,
    /// Whether an operator has had it go on without those that are silent.
    has_recovered: bool,
    /// The nodes with logs that have called since the last survey. They may be all that this one knows.
    callers: BTreeMap<NodeId, Peer>,
    /// The members that have called from another address than the log's, and with no log.
    replacements: BTreeMap<NodeId, Peer>,
    /// How many parts of the log it has fetched at the gate.
    fetched: u64,
}

impl Node {
    pub fn new(
        config: Config,
        log: Log,
        machine: Box<dyn Machine>,
        transport: Box<dyn Transport>,
    ) -> Self {
        Self {
            config,
            storage: Storage::new(log),
            machine,
            status: watch::Sender::default(),
            transport,
            process: random(),
            turn: Arc::default(),
            state: Mutex::default(),
            truce: Truce::default(),
            has_caller: Notify::new(),
        }
    }

    pub fn id(&self) -> NodeId {
        self.config.me.id
    }

    /// Raft, unless the node is at the gate or has stopped.
    pub fn running(&self) -> Option<Arc<Running>> {
        self.state.lock().running.clone()
    }

    pub fn has_begun_a_restore(&self) -> bool {
        self.state.lock().has_begun_a_restore
    }

    /// Ends Raft, if it runs, and sends the node through the gate again.
    pub fn start_again(&self) {
        if let Some(running) = self.running() {
            running.end();
        }
    }

    /// Runs until something fails or the storage is closed.
    pub async fn run(self: Arc<Self>, files: Files) {
        let mut writing = pin!(self.storage.keep_writing(files));
        let error = tokio::select! {
            biased;
            error = &mut writing => error,
            Err(error) = self.take_part() => {
                self.storage.close(error);
                writing.await
            }
        };
        let running = self.state.lock().running.take();
        if let Some(running) = running {
            _ = running.raft.shutdown().await;
        }
        self.publish(Role::Stopped(error.to_string()), None, Vec::new());
    }

    async fn take_part(self: &Arc<Self>) -> io::Result<Infallible> {
        loop {
            let (start, turn) = self.pass_gate().await?;
            let running = Arc::new(Running::new(crate::raft::start(self, turn).await?, start));
            self.state.lock().running = Some(running.clone());
            running.supervise(self).await?;
            self.state.lock().running = None;
            self.publish(Role::Waiting, None, Vec::new());
            running.raft.shutdown().await?;
        }
    }

    fn publish(&self, role: Role, leader: Option<NodeId>, missing: Vec<Peer>) {
        let mut status = Status {
            role,
            missing,
            ..Status::default()
        };
        // A leader that has moved must be found before the log can have its new address.
        let heard = leader.and_then(|id| match id == self.id() {
            true => Some(self.config.me.clone()),
            false => self.state.lock().callers.get(&id).cloned(),
        });
        self.storage.read(|log| {
            status.term = log.vote.epoch.term.number;
            if let Some(members) = log.membership().map(|it| &it.members) {
                status.leader = leader
                    .and_then(|id| members.peer(id))
                    .map(|it| heard.unwrap_or(it));
                (status.voters, status.learners) =
                    members.peers().partition(|it| members.is_voter(it.id));
            }
        });
        self.status
            .send_if_modified(|shown| std::mem::replace(shown, status) != *shown);
    }

    /// `None` if no reply comes.
    pub async fn call(&self, to: &Peer, request: Request) -> Option<Reply> {
        self.try_call(to, request).await.ok()
    }

    /// Only small calls have a limit here. The others take as long as their bytes do: the transport fails
    /// on silence, and the callee limits its own work.
    async fn try_call(&self, to: &Peer, request: Request) -> io::Result<Reply> {
        let limit = match &request {
            Request::Probe { start: None, .. } | Request::Candidates => Some(LOOK_TIMEOUT),
            Request::Probe { .. } | Request::Enlist(..) => Some(CALL_TIMEOUT),
            Request::Raft(request) => match &request.call {
                Call::Append { entries, .. } if entries.is_empty() => Some(LOOK_TIMEOUT),
                _ => None,
            },
            Request::Fetch { .. } => None,
        };
        let reply = self.transport.call(to, encode(&(to.id, request)));
        decode(&match limit {
            Some(limit) => timeout(limit, reply).await??,
            None => reply.await?,
        })
    }
}
