//! One replica of one group, as a state machine with no clock and no socket.
#![allow(unused_variables, dead_code)]

use std::io;
use std::sync::Arc;

use regraft_circuit::{Circuit, Coupling};
use regraft_diff::{Placed, Rank, Snapshot};
use regraft_rules::Library;
use serde::{Deserialize, Serialize};

use crate::{Disk, GroupId, Message, Request, Response, Root, Seat, StartId, Token};

/// The parsed rule libraries of one process, shared by its replicas.
#[derive(Default)]
pub struct Libraries {}

/// Who a replica is.
#[derive(Clone)]
pub struct Config {
    /// Its group.
    pub group: GroupId,
    /// Its place in the group.
    pub seat: Seat,
    /// How many replicas the group has.
    pub size: usize,
    /// This start.
    pub start: StartId,
    /// The process's libraries.
    pub libraries: Arc<Libraries>,
    /// Its caps and timers.
    pub limits: Limits,
}

/// A replica's caps and timers.
#[derive(Debug, Clone, Default)]
pub struct Limits {}

/// Something for the caller to send.
#[derive(Debug)]
pub enum Output {
    /// A message for a peer.
    Send(Seat, Message),
    /// The reply to a request.
    Reply(Token, Response),
}

/// Why a replica has stopped. It says nothing more, and its node must exit.
#[derive(Debug, thiserror::Error)]
pub enum Stop {
    /// A read, write or sync failed.
    #[error("the disk failed: {0}")]
    Disk(#[from] io::Error),
}

/// A group's saved input, decoded.
#[derive(Clone)]
pub struct Origin {
    /// The record.
    pub root: Root,
    /// Its library.
    pub library: Arc<Library>,
    /// Its circuit.
    pub circuit: Arc<Circuit>,
    /// Its coupling.
    pub coupling: Option<Arc<Coupling>>,
}

/// What a replica has counted.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    /// Diffs that clients sent to any replica, as far as this one has heard.
    pub proposed: u64,
    /// Those that were held already.
    pub duplicate: u64,
    /// Distinct saved diffs.
    pub saved: u64,
    /// Saved diffs with two or more parents besides the root.
    pub merged: u64,
    /// Saved rewrites.
    pub rewrites: u64,
    /// Saved selections.
    pub selections: u64,
    /// Saved notes.
    pub notes: u64,
    /// Batches refused as invalid since this start.
    pub invalid: u64,
    /// Batches pushed back since this start.
    pub pushed_back: u64,
    /// The weight of the waiting room.
    pub waiting_bytes: u64,
    /// The bytes of the log that are not known to be saved.
    pub unsaved_bytes: u64,
    /// The bytes of the log and the index.
    pub disk_bytes: u64,
}

/// One replica. Feed it, send its outputs, call [`Replica::sync`], and send its outputs again.
pub struct Replica {}

impl Replica {
    /// Reads the log on `disk` and begins to catch up.
    pub fn open(config: Config, disk: Box<dyn Disk>) -> Result<Self, Stop> {
        todo!()
    }
    /// The only replica of a group that need not outlive the process. It keeps no log.
    pub fn in_memory(group: GroupId, libraries: Arc<Libraries>) -> Self {
        todo!()
    }
    /// Takes a client's request.
    pub fn request(&mut self, token: Token, request: Request) {
        todo!()
    }
    /// Takes a peer's message.
    pub fn receive(&mut self, message: Message) {
        todo!()
    }
    /// Sets the clock, in milliseconds from any moment, and runs the timers. Call it before each round of inputs.
    pub fn tick(&mut self, now_ms: u64) {
        todo!()
    }
    /// When to call [`Replica::tick`] if nothing arrives first.
    pub fn next_tick_ms(&self) -> u64 {
        todo!()
    }
    /// Says that a peer has just become reachable, so that it hears of this group at once.
    pub fn nudge(&mut self, seat: Seat) {
        todo!()
    }
    /// What to send now. Nothing here vouches for bytes that are not synced.
    pub fn take_outputs(&mut self) -> Vec<Output> {
        todo!()
    }
    /// Writes and syncs all that is new: the group commit. It does nothing if nothing is.
    pub fn sync(&mut self) -> Result<(), Stop> {
        todo!()
    }
    /// Whether the replica has caught up and answers clients.
    pub fn is_ready(&self) -> bool {
        todo!()
    }
    /// Grows whenever more is known to be saved.
    pub fn version(&self) -> u64 {
        todo!()
    }
    /// The input, once it is saved.
    pub fn origin(&self) -> Option<&Origin> {
        todo!()
    }
    /// How many diffs are saved. They are numbered from zero, parents first, until the next start.
    pub fn saved_diffs(&self) -> u32 {
        todo!()
    }
    /// At most `limit` saved diffs from number `from` on.
    pub fn diffs(&self, from: u32, limit: usize) -> Result<Vec<Placed>, Stop> {
        todo!()
    }
    /// The saved notes from number `from` on.
    pub fn notes(&self, from: u32) -> Result<Vec<Vec<u8>>, Stop> {
        todo!()
    }
    /// The best saved selection, or `None` for the bare root.
    pub fn best(&self) -> Option<Rank> {
        todo!()
    }
    /// The graph of [`Replica::best`], once the root is saved.
    pub fn snapshot(&mut self) -> Result<Option<Snapshot>, Stop> {
        todo!()
    }
    /// The latest saved diffs, at most `limit`, that [`Replica::best`] does not hold, parents first.
    pub fn unchosen(&mut self, limit: usize) -> Result<Vec<Placed>, Stop> {
        todo!()
    }
    /// The counters.
    pub fn stats(&self) -> Stats {
        todo!()
    }
}
