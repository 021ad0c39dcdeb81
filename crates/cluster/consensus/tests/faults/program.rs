//! What runs on each simulated machine: a node, and a client that checks all that it sees.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures_util::future::{BoxFuture, LocalBoxFuture};
use regraft_consensus::{Config, Consensus, Error, NodeId, Peer, StateMachine, Transport};
use regraft_runtime::random::{random, random_range};
use regraft_store::Folder;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::tcp::{self, Tcp};

/// Each command so far, and some bytes that only make snapshots large.
#[derive(Default, Serialize, Deserialize)]
pub struct List(pub Vec<u64>, pub Vec<Bytes>);

impl StateMachine for List {
    type Command = (u64, Option<Bytes>);
    /// The command's place.
    type Outcome = usize;

    fn apply(&mut self, (command, ballast): Self::Command) -> usize {
        self.1.extend(ballast);
        self.0.push(command);
        self.0.len() - 1
    }
}

pub type Node = Arc<Consensus<List>>;
pub type Errand = Box<dyn FnOnce(Node) -> LocalBoxFuture<'static, ()>>;

/// What the test and all machines share.
#[derive(Default)]
pub struct Board {
    pub founders: Vec<Peer>,
    /// The machine whose calls arrive, while their answers do not.
    pub deaf: Arc<OnceLock<usize>>,
    /// How long each byte of a call and of its answer takes.
    pub byte_micros: Arc<AtomicU64>,
    pub compact_after_bytes: usize,
    pub wanted: Vec<Peer>,
    pub nodes: Vec<Weak<Consensus<List>>>,
    /// Something for one machine to do.
    pub errand: Option<(usize, Errand)>,
    /// The machines with foreign folders. One that is cut off cannot know, and shows that state.
    pub foreign: BTreeSet<usize>,
    /// The machines that know their folders to be copies.
    pub copies: BTreeSet<usize>,
    /// Whom each machine knows of at its next start, besides the members of its log.
    pub candidates: BTreeMap<usize, Vec<Peer>>,
    pub record: Record,
}

/// All that clients have seen.
#[derive(Default, Clone)]
pub struct Record {
    /// The longest state. Every other must be a prefix of it.
    pub commands: Vec<u64>,
    /// How many of those a proposer or a linearizable read has been told of.
    pub confirmed: usize,
    /// The commands that were said to have had no effect.
    refused: BTreeSet<u64>,
}

impl Record {
    fn see(&mut self, node: &Node) -> Result<()> {
        if let Some(view) = &*node.local().borrow() {
            let (old, new) = view
                .state
                .0
                .split_at(self.commands.len().min(view.state.0.len()));
            ensure!(self.commands.starts_with(old), "two states differ");
            ensure!(
                new.iter().all(|it| !self.refused.contains(it)),
                "a refused command was applied"
            );
            self.commands.extend(new);
        }
        Ok(())
    }
}

struct Calls {
    me: usize,
    deaf: Arc<OnceLock<usize>>,
    byte_micros: Arc<AtomicU64>,
    candidates: Vec<Peer>,
    tcp: Tcp,
}

impl Transport for Calls {
    fn call<'a>(
        &'a self,
        to: &'a Peer,
        request: Vec<u8>,
    ) -> BoxFuture<'a, std::io::Result<Vec<u8>>> {
        Box::pin(async move {
            let carry = async |bytes: &[u8]| match self.byte_micros.load(Relaxed) {
                0 => {}
                micros => sleep(Duration::from_micros(micros * bytes.len() as u64)).await,
            };
            carry(&request).await;
            let reply = self.tcp.call(to, request).await;
            carry(reply.as_deref().unwrap_or_default()).await;
            match self.deaf.get() == Some(&self.me) {
                true => Err(std::io::ErrorKind::TimedOut.into()),
                false => reply,
            }
        })
    }

    fn candidates(&self) -> Vec<Peer> {
        self.candidates.clone()
    }
}

/// A machine has two ports, so that its node can change its address.
pub fn peer_at(machine: usize, port: u16) -> Peer {
    Peer {
        id: NodeId(machine as u64),
        address: format!("n{machine}:{port}"),
    }
}

pub fn peers(machines: impl IntoIterator<Item = usize>) -> Vec<Peer> {
    machines
        .into_iter()
        .map(|machine| peer_at(machine, 1))
        .collect()
}

pub async fn run(me: usize, folder: PathBuf, board: Rc<RefCell<Board>>) -> Result<()> {
    let config = Config {
        compact_after_bytes: board.borrow().compact_after_bytes,
        is_copy: board.borrow().copies.contains(&me),
        acquaintances: board.borrow().founders.clone(),
        mark: regraft_runtime::fs::memory_folder().map(|it| it.join("mark")),
        ..Config::new(peer_at(me, 1))
    };
    let transport = Calls {
        me,
        deaf: board.borrow().deaf.clone(),
        byte_micros: board.borrow().byte_micros.clone(),
        candidates: (board.borrow().candidates.get(&me).cloned()).unwrap_or_default(),
        tcp: Tcp::default(),
    };
    // A disk that fails already ends the process.
    let Ok(node) = Consensus::start(config, Folder::open(folder.join("control"))?, transport)
        .await
        .map(Arc::new)
    else {
        return Ok(());
    };
    board.borrow_mut().nodes[me] = Arc::downgrade(&node);
    let serve = async |port| Ok(tcp::serve(node.clone(), ([0; 4], port).into()).await?);
    let client = || write_and_read(&node, &board);
    tokio::try_join!(
        serve(1),
        serve(2),
        found(&node, &board),
        attend(me, &node, &board),
        client(),
        client()
    )
    .map(drop)
}

/// Each start tries, and must never found a second cluster.
async fn found(node: &Node, board: &RefCell<Board>) -> Result<()> {
    let founders = board.borrow().founders.clone();
    while let Err(Error::Unheard(_)) = node.found(&founders, &List::default()).await {
        sleep(Duration::from_millis(100)).await;
    }
    Ok(())
}

async fn attend(me: usize, node: &Node, board: &RefCell<Board>) -> Result<()> {
    loop {
        sleep(Duration::from_millis(100)).await;
        if !board.borrow().foreign.contains(&me) {
            board.borrow_mut().record.see(node)?;
        }
        _ = node.want_voters(&board.borrow().wanted);
        let errand = board
            .borrow_mut()
            .errand
            .take_if(|(machine, _)| *machine == me);
        if let Some((_, errand)) = errand {
            errand(node.clone()).await;
        }
    }
}

async fn write_and_read(node: &Node, board: &RefCell<Board>) -> Result<()> {
    loop {
        sleep(Duration::from_millis(random_range(0..200))).await;
        let (command, confirmed) = (random(), board.borrow().record.confirmed);
        let is_read = random_range(0..3) == 0;
        let outcome = match is_read {
            true => node.read(|view| view.state.0.len()).await,
            false => node
                .propose(&(command, None))
                .await
                .map(|(place, _)| place + 1),
        };
        let record = &mut board.borrow_mut().record;
        match outcome {
            Ok(length) => {
                record.see(node)?;
                ensure!(length >= confirmed, "a confirmed command is missing");
                ensure!(
                    is_read || record.commands[length - 1] == command,
                    "an outcome is wrong"
                );
                record.confirmed = record.confirmed.max(length);
            }
            Err(Error::Unknown) => {}
            Err(_) => {
                ensure!(
                    !record.commands.contains(&command),
                    "a refused command was applied"
                );
                record.refused.insert(command);
            }
        }
    }
}
