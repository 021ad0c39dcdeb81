//! One node's part in control.

use std::io;
use std::sync::{Arc, Weak};

use futures_util::future::BoxFuture;
use regraft_consensus::{self as consensus, Config, Consensus, Peer, Stamp, Status, Transport};
use regraft_control::{ClusterEpoch, Command, Proposal, Refusal, Settings, State};
use regraft_runtime::random::random;
use regraft_runtime::task::{AbortHandle, spawn, spawn_blocking};
use regraft_store::{Disk, Wire};
use tokio::sync::{Semaphore, watch};

use crate::answers::Leader;
use crate::blackout::Origin;
use crate::leader::{self, MAX_REQUEST_BYTES};
use crate::link::Link;
use crate::log::Log;
use crate::machine::Machine;
use crate::message::{Answer, Error, Position, Reply, Request};
use crate::promises;
use crate::term::Term;
use crate::timekeeping::Stopwatch;

/// How many requests a voter passes on at a time. They leave room for its own on its connection to the leader.
const MAX_RELAYS: usize = 512;

/// Leads to a controller of this process.
struct Direct(Weak<Controller>);

impl Transport for Direct {
    fn call<'a>(&'a self, _: &'a Peer, request: Vec<u8>) -> BoxFuture<'a, io::Result<Vec<u8>>> {
        Box::pin(async move {
            let controller = self.0.upgrade().ok_or(io::ErrorKind::NotConnected)?;
            let _stopped = controller
                .term
                .clone()
                .wait_for(Option::is_some)
                .await
                .is_err();
            Ok(controller.answer(&request).await)
        })
    }
}

/// See the module. It stops when this is dropped.
pub struct Controller {
    address: String,
    log: Arc<Log>,
    /// The node's own way to the leader. One that has never voted knows of no other.
    link: Arc<Link>,
    term: watch::Receiver<Option<Arc<Term>>>,
    leading: AbortHandle,
    relays: Semaphore,
    stopwatch: Stopwatch,
    /// With the task that keeps it. `None` in a run with no cluster.
    origin: Option<(Arc<Origin>, AbortHandle)>,
}

impl Controller {
    /// Reads `disk`, and takes part in the log by `config`. It waits for no peer.
    pub async fn start(
        config: impl Into<Config>,
        mut disk: impl Disk + 'static,
        transport: impl Transport,
        link: Arc<Link>,
    ) -> io::Result<Self> {
        let config = config.into();
        let address = config.me.address.clone();
        let read = move || Origin::read(&mut disk).map(|it| (it, disk));
        let ((origin, file), disk) = spawn_blocking(read).await??;
        let log = Consensus::start(config, disk, transport).await?;
        let mut controller = Self::on(Log::Replicated(log), address, link.clone());
        let (kept, log) = (origin.clone(), controller.log.clone());
        let keeping = spawn(async move { kept.keep(file, &log, &link).await });
        controller.origin = Some((origin, keeping.abort_handle()));
        Ok(controller)
    }

    /// Control for a run in one process, in memory. Its one member is never taken to be down.
    pub fn alone(settings: Settings) -> Arc<Self> {
        let log = Log::in_memory(State::new(settings, ClusterEpoch(random())));
        Arc::new_cyclic(|me| {
            let link = Link::new(Direct(me.clone()), vec![String::new()]);
            Self::on(log, String::new(), link.into())
        })
    }

    fn on(log: Log, address: String, link: Arc<Link>) -> Self {
        let (log, (current, term)) = (Arc::new(log), watch::channel(None));
        let leading = spawn(leader::run(log.clone(), link.clone(), current)).abort_handle();
        Self {
            address,
            log,
            link,
            term,
            leading,
            relays: Semaphore::new(MAX_RELAYS),
            stopwatch: Stopwatch::start(),
            origin: None,
        }
    }

    /// The node's way to the leader.
    pub fn link(&self) -> &Arc<Link> {
        &self.link
    }

    /// See [`Consensus::found`].
    pub async fn found(&self, voters: &[Peer], first: State) -> Result<(), consensus::Error> {
        match self.log.consensus() {
            Some(log) => log.found(voters, &Machine(first)).await,
            None => Ok(()),
        }
    }

    /// See [`Consensus::withdraw`].
    pub async fn withdraw(&self) -> Result<(), consensus::Error> {
        match self.log.consensus() {
            Some(log) => log.withdraw().await,
            None => Ok(()),
        }
    }

    /// Whether this node's log has had a leader. Until then its founding may come to nothing, so nobody is
    /// told of its voters.
    pub fn is_founded(&self) -> bool {
        self.committed().is_some_and(|it| it.index() > 0)
    }

    /// See [`Consensus::holds`]. `None` if it has no such log.
    pub fn holds(&self, stamp: Stamp) -> Option<bool> {
        let log = self.log.consensus().filter(|_| self.is_founded())?;
        Some(log.holds(stamp))
    }

    /// See [`Consensus::recover`] and [`Command::Recover`]. This node should have the latest log in reach.
    pub async fn recover(&self) -> Result<(), consensus::Error> {
        let count = self.glance(|state| state.version().recoveries.saturating_add(1));
        let (log, count) = self
            .log
            .consensus()
            .zip(count)
            .ok_or(consensus::Error::NothingToRecover)?;
        let first = Proposal::V2 {
            now_ms: 0,
            commands: vec![Command::Recover(count)],
        };
        log.recover(Some(&first)).await.map(drop)
    }

    /// See [`Consensus::inspect`].
    pub async fn inspect(&self) -> std::io::Result<()> {
        match self.log.consensus() {
            Some(log) => log.inspect().await,
            None => Ok(()),
        }
    }

    /// See [`Consensus::has_begun_a_restore`].
    pub fn has_begun_a_restore(&self) -> bool {
        (self.log.consensus()).is_some_and(|it| it.has_begun_a_restore())
    }

    /// See [`Consensus::committed`].
    pub fn committed(&self) -> Option<Stamp> {
        self.log.consensus()?.committed()
    }

    /// Looks at this node's own state, if it has one. That may be of any age.
    pub fn glance<T>(&self, look: impl FnOnce(&State) -> T) -> Option<T> {
        self.log.glance(|state, _| look(state)).ok()
    }

    /// Fails if this node's log or `position` is of another history. It waits for a leader if it has either.
    pub async fn recognise(&self, position: Option<Position>) -> Result<(), Error> {
        let requests = [
            self.committed()
                .filter(|_| self.is_founded())
                .map(Request::Recognise),
            position.map(Request::Admit),
        ];
        for request in requests.into_iter().flatten() {
            self.link.ask(&request).await?;
        }
        Ok(())
    }

    /// See [`Consensus::status`].
    pub fn status(&self) -> watch::Receiver<Status> {
        self.log.status()
    }

    /// Answers a call that another controller has made through its transport.
    pub async fn answer_voter(&self, request: &[u8]) -> Vec<u8> {
        match self.log.consensus() {
            Some(log) => log.answer(request).await,
            None => Vec::new(),
        }
    }

    /// Answers a call of a [`Link`].
    pub async fn answer(&self, bytes: &[u8]) -> Vec<u8> {
        let answer = match Request::from_bytes(bytes) {
            Ok(Request::Relay(bytes)) => match self.relay(&bytes).await {
                Some(reply) => return reply,
                None => self.serve(Request::from_bytes(&bytes), bytes.len()).await,
            },
            request => self.serve(request, bytes.len()).await,
        };
        let Status { leader, voters, .. } = match self.is_founded() {
            true => self.status().borrow().clone(),
            false => Status::default(),
        };
        // A voter that knows of no leader will be among the first to hear of one.
        let first = leader.or_else(|| voters.iter().find(|it| it.address == self.address).cloned());
        let first = first.map_or_else(|| self.link.learnt(), |it| vec![it.address]);
        let addresses = first
            .into_iter()
            .chain(voters.into_iter().map(|it| it.address))
            .collect();
        let now_ms = (self.term.borrow().as_ref()).and_then(|it| it.time.lock().running_ms());
        Reply {
            answer,
            addresses,
            now_ms,
            machines: self.glance(promises::machines).unwrap_or(0),
        }
        .to_bytes()
    }

    /// The leader's reply to `request`, if this node follows one and reaches it. It takes one hop at most.
    async fn relay(&self, request: &[u8]) -> Option<Vec<u8>> {
        let leader = self.status().borrow().leader.clone();
        let leader = leader.filter(|it| it.address != self.address)?;
        (Request::from_bytes(request).ok()).filter(|it| !matches!(it, Request::Relay(_)))?;
        let _room = self.relays.try_acquire().ok()?;
        self.link.send(&leader.address, request.into()).await
    }

    async fn serve(
        &self,
        request: Result<Request, impl ToString>,
        bytes: usize,
    ) -> Result<Answer, Error> {
        if bytes > MAX_REQUEST_BYTES {
            return Err(Refusal::Invalid(format!(
                "a request of {bytes} bytes is over the limit of {MAX_REQUEST_BYTES}"
            ))
            .into());
        }
        let request = request.map_err(|it| Refusal::Invalid(it.to_string()))?;
        match request {
            Request::Relay(_) => {
                return Err(Refusal::Invalid("a request is relayed only once".into()).into());
            }
            Request::Ballast(_) => return Ok(Answer::Noted),
            Request::Time => {
                let by_time_of_day = || self.origin.as_ref()?.0.now_ms();
                return Ok(Answer::Time(self.link.heard_ms().or_else(by_time_of_day)));
            }
            Request::Uptime => return Ok(Answer::Uptime(self.stopwatch.read())),
            _ => {}
        }
        let term = self.term.borrow().clone().ok_or(Error::NoLeader)?;
        let leader = Leader {
            address: &self.address,
            log: &self.log,
            term: &term,
        };
        leader.answer(request, bytes).await
    }
}

impl Drop for Controller {
    fn drop(&mut self) {
        self.leading.abort();
        self.origin.iter().for_each(|it| it.1.abort());
    }
}
