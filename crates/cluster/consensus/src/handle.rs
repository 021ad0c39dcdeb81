//! What a node's program holds.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use openraft::ReadPolicy;
use openraft::async_runtime::WatchReceiver;
use openraft::errors::{ClientWriteError, RaftError};
use regraft_runtime::task::{spawn, spawn_blocking};
use regraft_runtime::time::Instant;
use regraft_store::Disk;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::message::Reply;
use crate::node::{Node, Running};
use crate::protocol::Members;
use crate::raft::{Command, LEASE};
use crate::storage::{Files, Mark, encode};
use crate::{Error, Follower, NodeId, Peer, Role, Stamp, StateMachine, Status, Transport, View};

/// The most that one encoded command may take.
pub const MAX_COMMAND_BYTES: usize = 4 << 20;
/// How long a read may wait for a majority, and a command for voters that are silent.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// A command waits so many times as long for voters that answer: their links may be slow, or their disks stalled.
const MAX_EXTENSIONS: u32 = 120;
/// How long a node works on a peer's call that has arrived. It may have a whole snapshot to sync and decode.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(15);

/// One node's settings.
#[derive(Debug, Clone)]
pub struct Config {
    /// The node, as others reach it.
    pub me: Peer,
    /// A snapshot replaces the log's entries once they outweigh both this and the last snapshot.
    pub compact_after_bytes: usize,
    /// Whether the folder is known not to be the very one on which the node last ran. A snapshot of a
    /// volume leaves no such sign.
    pub is_copy: bool,
    /// Whether such a folder may as well be the old one after a change of its files' owner or label. It is then no
    /// copy if its log matches the [mark](Config::mark), as a snapshot that does would be none.
    pub is_in_place: bool,
    /// How long a few voters that may all be old disks wait for a call from those who have joined since.
    pub listening: Duration,
    /// Whom a copy asks besides the members of its log, from whom it may have run apart.
    pub acquaintances: Vec<Peer>,
    /// A path of the node's own in the [machine's memory](regraft_runtime::fs::memory_folder), by which its
    /// next process can tell that the disk [is intact](crate::protocol::Survey::is_intact).
    pub mark: Option<PathBuf>,
}

impl From<Peer> for Config {
    fn from(me: Peer) -> Self {
        Self::new(me)
    }
}

impl Config {
    /// The usual settings.
    pub fn new(me: Peer) -> Self {
        Self {
            me,
            compact_after_bytes: 4 << 20,
            is_copy: false,
            is_in_place: false,
            listening: Duration::ZERO,
            acquaintances: Vec::new(),
            mark: None,
        }
    }
}

/// One node's part in the replicated log. It stops when this is dropped.
pub struct Consensus<M> {
    node: Arc<Node>,
    view: watch::Receiver<Option<View<M>>>,
}

impl<M: StateMachine> Consensus<M> {
    /// Reads `disk` and begins to take part. It waits for no peer.
    ///
    /// It fails, and writes nothing, if the log is another node's or in an unknown format.
    pub async fn start(
        config: Config,
        disk: impl Disk + 'static,
        transport: impl Transport,
    ) -> io::Result<Self> {
        let (id, mark) = (config.me.id, Mark(config.mark.clone()));
        let (files, log) = spawn_blocking(move || Files::open(Box::new(disk), id, mark)).await??;
        let (machine, view) = watch::channel(None);
        let node = Arc::new(Node::new(
            config,
            log,
            Box::new(machine),
            Box::new(transport),
        ));
        spawn(node.clone().run(files));
        Ok(Self { node, view })
    }

    /// Answers a peer's [`Transport::call`]. Many may run at once, and each may be dropped.
    pub async fn answer(&self, request: &[u8]) -> Vec<u8> {
        let reply = timeout(ANSWER_TIMEOUT, self.node.serve(request)).await;
        encode(&reply.ok().flatten().unwrap_or(Reply::Refused))
    }

    /// Founds a cluster with `voters` and `state`. A leader follows shortly.
    ///
    /// Only the voter with the lowest ID may, and only if all answer that their disks are empty. So it is
    /// safe to repeat, and to call at each start, for as long as one of them keeps its disk.
    pub async fn found(&self, voters: &[Peer], state: &M) -> Result<(), Error> {
        self.node
            .found(Members::new(voters.to_vec()), encode(state))
            .await
    }

    /// Takes this node out of any founding that has yet to give it a log. One that has lost most of its
    /// voters so can never get a leader.
    pub async fn withdraw(&self) -> Result<(), Error> {
        self.node.enlist(None).await
    }

    /// Returns once this node's log has been seen on its disk. A file that has been overwritten, replaced or removed is
    /// written anew first.
    pub async fn inspect(&self) -> io::Result<()> {
        self.node.storage.inspect().await
    }

    /// Whether this node's own log has the entry of `stamp`.
    pub fn holds(&self, stamp: Stamp) -> bool {
        self.node.storage.read(|log| log.history.contains(stamp.0))
    }

    /// Goes on without a majority, from the latest log in reach. Returns the new voters: this node and
    /// the old ones that answer. `first` is applied before any of them can lead.
    ///
    /// Commands that only the others held are lost, and their folders are then foreign. If they are a
    /// majority and still run, there are two clusters. So only an operator should call this.
    pub async fn recover(&self, first: Option<&M::Command>) -> Result<Vec<Peer>, Error> {
        self.node.recover(first.map(encode)).await
    }

    /// Whether this process was among the first to go on from a log that only copies had.
    pub fn has_begun_a_restore(&self) -> bool {
        self.node.has_begun_a_restore()
    }

    /// How far this node's log is known to be committed, unless it has none.
    pub fn committed(&self) -> Option<Stamp> {
        self.node.storage.read(|log| log.committed()).map(Stamp)
    }

    /// Has a majority sync `command`, and returns its outcome. Only the leader can.
    pub async fn propose(&self, command: &M::Command) -> Result<(M::Outcome, Stamp), Error> {
        let bytes = encode(command);
        if bytes.len() > MAX_COMMAND_BYTES {
            return Err(Error::TooLarge(bytes.len()));
        }
        let running = self.running()?;
        let write = running.raft.client_write(Command(bytes.into()));
        match self.while_leading(&running, 1, write).await {
            Some(Ok(written)) => {
                let outcome = written.data.and_then(|outcome| outcome.downcast().ok());
                Ok((
                    *outcome.expect("a command has an outcome"),
                    Stamp(written.log_id.into()),
                ))
            }
            Some(Err(RaftError::APIError(ClientWriteError::ForwardToLeader(_)))) => {
                Err(self.refusal())
            }
            _ => Err(Error::Unknown),
        }
    }

    /// Looks at a state that has every command confirmed before this call. Only the leader can.
    pub async fn read<T>(&self, look: impl FnOnce(&View<M>) -> T) -> Result<T, Error> {
        let raft = &self.running()?.raft;
        let confirmed = timeout(
            REQUEST_TIMEOUT,
            raft.ensure_linearizable(ReadPolicy::ReadIndex),
        )
        .await;
        let seen = confirmed
            .ok()
            .and_then(Result::ok)
            .and_then(|_| self.view.borrow().as_ref().map(look));
        seen.ok_or_else(|| self.refusal())
    }

    /// Returns once `count` voters have answered, the leader included. Only the leader can ask.
    pub async fn hear_voters(&self, count: usize) -> Result<(), Error> {
        let (running, began) = (self.leading()?, Instant::now());
        let asked = running.raft.trigger().heartbeat().await;
        asked.map_err(|_| self.refusal())?;
        self.until(count, |it| it.voters_heard(began.elapsed()))
            .await
    }

    /// Returns once `count` voters have synced the entry `index`. Only the leader can tell.
    pub async fn await_copies(&self, index: u64, count: usize) -> Result<(), Error> {
        self.until(count, |it| it.voters_holding(index)).await
    }

    /// Returns once there are `count` such `voters`.
    async fn until(&self, count: usize, voters: impl Fn(&Running) -> usize) -> Result<(), Error> {
        let running = self.leading()?;
        let mut metrics = running.raft.metrics();
        let wait = async {
            while voters(&running) < count {
                metrics.changed().await.map_err(|_| self.refusal())?;
            }
            Ok(())
        };
        (self.while_leading(&running, count, wait).await).unwrap_or(Err(Error::Unknown))
    }

    /// Does `work` for as long as this node leads, and so many `voters` answer it.
    async fn while_leading<T>(
        &self,
        running: &Running,
        voters: usize,
        work: impl Future<Output = T>,
    ) -> Option<T> {
        let mut work = std::pin::pin!(work);
        for _ in 0..=MAX_EXTENSIONS {
            if let Ok(outcome) = timeout(REQUEST_TIMEOUT, &mut work).await {
                return Some(outcome);
            }
            if running.leader() != Some(self.node.id()) || running.voters_heard(LEASE) < voters {
                break;
            }
        }
        None
    }

    /// Whether `stamp` is part of the cluster's history. Only the leader can tell.
    pub async fn recognises(&self, stamp: Stamp) -> Result<bool, Error> {
        let now = self.read(|view| view.stamp).await?;
        Ok(stamp <= now && self.node.storage.read(|log| log.history.contains(stamp.0)))
    }

    /// This node's own state, and its changes. It needs no majority, so it may be old, and after a start
    /// older than it was before. It is `None` until the node has asked its peers once, and if the disk is
    /// empty or has been found foreign. A node that is cut off cannot find that out.
    ///
    /// No command is applied while it is borrowed.
    pub fn local(&self) -> watch::Receiver<Option<View<M>>> {
        self.view.clone()
    }

    /// This node's picture of the cluster, and its changes.
    pub fn status(&self) -> watch::Receiver<Status> {
        self.node.status.subscribe()
    }

    /// The health of the other members. Only the leader knows of any.
    pub fn followers(&self) -> Vec<Follower> {
        let mut members = self.progress();
        members.retain(|it| it.peer.id != self.node.id());
        members
    }

    /// The same with the leader itself, which acknowledges what it has synced.
    pub fn progress(&self) -> Vec<Follower> {
        (self.node.running()).map_or(Vec::new(), |it| it.progress())
    }

    /// Has the leader work towards `voters`, in place of any earlier wish. An empty list asks for nothing.
    ///
    /// New ones vote once all of them have caught up. A leader that is left out hands over. The wish
    /// ends with this leader's term, so repeat it for as long as [`Status::voters`] differs.
    pub fn want_voters(&self, voters: &[Peer]) -> Result<(), Error> {
        self.leading()
            .map(|running| running.want(Members::new(voters.to_vec())))
    }

    /// Has the leader ask the voter `to` to take over at once, as before a planned stop.
    pub async fn hand_over(&self, to: NodeId) -> Result<(), Error> {
        let running = self.leading()?;
        if to == self.node.id()
            || self
                .node
                .status
                .borrow()
                .voters
                .iter()
                .all(|it| it.id != to)
        {
            return Err(Error::NotAnotherVoter);
        }
        let asked = running.raft.trigger().transfer_leader(to).await;
        asked.map_err(|_| self.refusal())
    }

    /// Stops, and returns once the disk is no longer used.
    pub async fn stop(&self) {
        self.close();
        _ = self
            .status()
            .wait_for(|status| matches!(status.role, Role::Stopped(_)))
            .await;
    }

    fn running(&self) -> Result<Arc<Running>, Error> {
        self.node.running().ok_or_else(|| self.refusal())
    }

    fn leading(&self) -> Result<Arc<Running>, Error> {
        let running = self
            .node
            .running()
            .filter(|it| it.leader() == Some(self.node.id()));
        running.ok_or_else(|| self.refusal())
    }

    fn refusal(&self) -> Error {
        let status = self.node.status.borrow();
        match &status.role {
            Role::Stopped(reason) => Error::Stopped(reason.clone()),
            _ => Error::NotLeader(status.leader.clone().filter(|it| it.id != self.node.id())),
        }
    }
}

impl<M> Consensus<M> {
    fn close(&self) {
        self.node
            .storage
            .close(io::Error::other("the node was stopped"));
    }
}

impl<M> Drop for Consensus<M> {
    fn drop(&mut self) {
        self.close();
    }
}
