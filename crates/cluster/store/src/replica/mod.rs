//! One replica of one group, as a state machine with no clock and no socket.
//!
//! A client's new records become an *entry* in the stream of the replica that they came to. That
//! replica sends the entry to its peers, and each checks it, logs it and syncs. After a sync, a
//! replica tells all its peers how far it holds each stream. That is the only acknowledgement, and
//! also how a peer learns what to fetch. A replica shows the longest prefix of its own log that a
//! majority has acknowledged.

mod bookmark;
mod fetching;
mod files;
mod halting;
mod intake;
mod library;
mod peers;
mod reads;
mod repair;
mod reseating;
mod salvage;
mod saving;
mod sleep;

use std::io;
use std::sync::Arc;

use regraft_check::{CheckError, PREFETCH_DIFFS};
use serde::{Deserialize, Serialize};

pub use self::bookmark::Bookmark;
use crate::disk::is_full;
use crate::frame::invalid;
use crate::history::{Fault, History, Mark, Outcome};
use crate::log::{Event, Log};
use crate::message::Entry;
use crate::planted::Bug;
use crate::roster::Roster;
use crate::vector::{EntryId, Stream, Vector};
use crate::{
    Batch, ClusterTag, Config, Disk, Generations, GroupId, Halt, Libraries, Limits, Machines,
    MemoryDisk, Message, NoMemory, Prover, RecordId, Refusal, Request, Response, Seat, StartId,
    Token,
};

/// Something for the caller to send.
#[derive(Debug)]
pub enum Output {
    /// A message for a peer.
    Send(Seat, Message),
    /// The reply to a request.
    Reply(Token, Response),
}

/// Why a replica has stopped. It says nothing more.
#[derive(Debug, Clone, thiserror::Error)]
pub enum Stop {
    /// A read, a write, a sync or a checksum failed.
    #[error("the disk failed: {0}")]
    Disk(Arc<io::Error>),
    /// Records that two peers have accepted fail their checks here, or one that it has accepted
    /// itself. This replica is likely to be the faulty one.
    #[error("a record that a replica accepted fails its check here: {0}")]
    Disagreement(Refusal),
    /// Its seat has a later holder. Do not open it again, but [merge its log](crate::FormerLog).
    #[error("its seat has moved to another node")]
    Replaced,
}

impl Stop {
    /// Whether the replica should be opened again, under a new start ID. If not, a write or a sync
    /// has failed or the disk takes no more, and the node must exit: nobody knows what the disk holds.
    pub fn calls_for_a_restart(&self) -> bool {
        use io::ErrorKind::*;

        // The system never gives `Other`. A `File` gives it for every failed write.
        let is_fatal = |kind| {
            matches!(
                kind,
                Other | StorageFull | QuotaExceeded | ReadOnlyFilesystem
            )
        };
        !matches!(self, Self::Disk(error) if is_fatal(error.kind()))
    }

    /// Whether it is for want of room on the disk. Nothing that has been synced is then in doubt.
    pub fn lacks_room(&self) -> bool {
        matches!(self, Self::Disk(error) if is_full(error) || error.kind() == io::ErrorKind::WouldBlock)
    }

    /// What it lacks, if it is for want of memory. Its disk is then as it was.
    pub fn lacks_memory(&self) -> Option<&NoMemory> {
        match self {
            Self::Disk(error) => NoMemory::of(error),
            Self::Disagreement(_) | Self::Replaced => None,
        }
    }
}

impl From<io::Error> for Stop {
    fn from(error: io::Error) -> Self {
        Self::Disk(Arc::new(error))
    }
}

/// Reading what has been checked can fail only if the disk does.
impl From<CheckError> for Stop {
    fn from(error: CheckError) -> Self {
        match error {
            CheckError::Shelf(error) => error.into(),
            other => invalid(other).into(),
        }
    }
}

/// What a replica has counted.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    /// Valid diffs that clients sent to any replica, as far as this one has heard.
    pub proposed: u64,
    /// Those that the group held already.
    pub duplicate: u64,
    /// Distinct diffs on this replica, saved or not.
    pub held: u64,
    /// Records of any kind on this replica, saved or not.
    pub held_records: u64,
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
    /// Whether the replica holds a [`Closure`](crate::Closure).
    pub is_closed: bool,
    /// Whether it knows of that or a [`Halt`].
    pub is_halting: bool,
    /// Batches found invalid since this start.
    pub invalid: u64,
    /// Batches pushed back since this start.
    pub pushed_back: u64,
    /// The weight of the waiting rooms.
    pub waiting_bytes: u64,
    /// The bytes of the log that are not known to be saved.
    pub unsaved_bytes: u64,
    /// The bytes of the log and the index.
    pub disk_bytes: u64,
    /// The bytes that were cut from the log at this start, as torn or damaged.
    pub dropped_bytes: u64,
    /// The bytes of the log that this start steps over, as damaged or unreadable.
    pub damaged_bytes: u64,
    /// The flipped bits that this start has corrected.
    pub corrected_bits: u64,
    /// The records that this start has given up, since they need one that no replica has sent.
    pub lost_records: u64,
    /// Whether it has nothing left to copy, and only waits for more peers to vouch for that.
    pub awaits_peers: bool,
    /// Whether it is silent for want of [saved entries](Replica::require) that no peer has either.
    pub has_lost_saved: bool,
    /// The blobs of its rule library that it lacks. It is silent until a peer has sent them.
    pub lacking_blobs: u64,
    /// Whether it has left out a peer's entry for want of memory, and copies nothing until there is some.
    pub is_held_back: bool,
    /// The peers that have sent an invalid record, from which it copies nothing until they restart.
    pub faulty_peers: u64,
    /// The diffs that this start took from the last one's index, without checking them again.
    pub resumed: u64,
    /// The highest generations that it knows of.
    pub generations: Generations,
}

/// One replica. Set its clock, feed it, send its outputs, call [`Replica::sync`], and send its
/// outputs again.
pub struct Replica {
    limits: Limits,
    history: History,
    /// `None` for a group that lives in one process's memory.
    log: Option<Log>,
    roster: Roster,
    intake: intake::Intake,
    salvage: salvage::Salvage,
    saving: saving::Saving,
    peers: peers::Peers,
    halted_peers: halting::HaltedPeers,
    fetching: fetching::Fetching,
    library: library::Want,
    /// Whether the log has been read into the history, which takes the library.
    is_loaded: bool,
    /// Whether damage has taken the root from every replica.
    has_lost_root: bool,
    merging: Option<reads::Merging>,
    /// The part of the history that is known to be saved.
    saved: Mark,
    ready: bool,
    /// Whether `saved` is from after catching up. If not, a ready replica's reads are stale.
    fresh: bool,
    /// Whether it is yet to [stop waiting](Roster::stop_waiting). With a new disk it never does.
    may_stop_waiting: bool,
    /// The replica's own clock, which never goes back, and the caller's at the last tick.
    now_ms: u64,
    /// How much longer it waits for a peer before it asks.
    leeway_ms: u64,
    caller_ms: Option<u64>,
    /// How many records were held at the last tick, and since when.
    quiet_since: (u64, u64),
    /// The first tick after the history was last used.
    unused_since_ms: Option<u64>,
    /// How often the history has been read again after sleep.
    wakes: u64,
    /// While it is held back: the memory that it waits for, and when it first looks for that.
    awaited_room: (u64, u64),
    counts: Stats,
    outputs: Vec<Output>,
    stopped: Option<Stop>,
}

impl Replica {
    /// Reads the log on `disk`. The replica answers "unknown" until it has caught up, which begins
    /// with the first [`Replica::sync`].
    pub fn open(config: Config, mut disk: Box<dyn Disk>) -> Result<Self, Stop> {
        let log = Log::open(disk.open("log")?, config.group, config.cluster)?;
        Self::begin(config, disk, log)
    }

    fn begin(mut config: Config, disk: Box<dyn Disk>, log: Log) -> Result<Self, Stop> {
        let history = History::new(config.clone(), disk);
        let logged = log.generations();
        config.is_disk_new |=
            !config.is_counted && logged.of(config.seat) < config.generations.of(config.seat);
        let mut replica = Self::new(config, history, Some(log));
        replica.roster.learn(&logged);
        replica.keep_seat()?;
        replica.load()?;
        Ok(replica)
    }

    /// The only replica of a group that need not outlive the process. It keeps no log.
    pub fn in_memory(group: GroupId, libraries: Arc<Libraries>) -> Self {
        let limits = Limits {
            cache_bytes: usize::MAX,
            ..Limits::default()
        };
        let config = Config {
            group,
            seat: Seat(0),
            generations: Generations::default(),
            are_seats_confirmed: true,
            machines: Machines::apart(1),
            cluster: ClusterTag::default(),
            secret: [0; 16],
            is_disk_new: true,
            is_counted: false,
            holds_files: false,
            start: StartId(0),
            libraries,
            limits,
        };
        let history = History::new(config.clone(), Box::new(MemoryDisk));
        let mut replica = Self::new(config, history, None);
        replica.attempt(Self::commit);
        replica
    }

    fn new(config: Config, history: History, log: Option<Log>) -> Self {
        assert!(config.seat.index() < config.machines.size());
        let me = Stream {
            seat: config.seat,
            start: config.start,
        };
        let mut roster = Roster::new(me, config.machines, Vector::default())
            .seated(config.generations, config.are_seats_confirmed);
        if config.is_disk_new {
            roster.begin_empty();
        }
        Self {
            intake: intake::Intake::new(),
            salvage: salvage::Salvage::default(),
            saving: saving::Saving::default(),
            peers: peers::Peers::new(config.machines.size(), &config.limits),
            roster,
            fetching: fetching::Fetching::default(),
            library: library::Want::default(),
            is_loaded: log.is_none(),
            has_lost_root: false,
            limits: config.limits,
            history,
            log,
            halted_peers: halting::HaltedPeers::default(),
            merging: None,
            saved: Mark::default(),
            ready: false,
            fresh: false,
            may_stop_waiting: !config.is_disk_new,
            now_ms: 0,
            leeway_ms: 0,
            caller_ms: None,
            quiet_since: (0, 0),
            unused_since_ms: None,
            wakes: 0,
            awaited_room: (0, 0),
            counts: Stats::default(),
            outputs: Vec::new(),
            stopped: None,
        }
    }

    /// Takes the disk for whole, with no word from a peer. Only for seeing what one disk holds.
    pub fn trust_disk(&mut self) {
        self.roster.found();
    }

    /// Takes a client's request.
    pub fn request(&mut self, token: Token, request: Request) {
        // A group that a round has left is halted again at the job's end, which has no time to wake it.
        let is_idle =
            matches!(&request, Request::Save(it) if self.is_halted() && Halt::is_all_of(it));
        let must_wake =
            !is_idle && !matches!(request, Request::Found(_) | Request::Best | Request::Digest);
        if must_wake && self.wake().is_err_and(|stop| stop.lacks_memory().is_some()) {
            return self.push_back(token);
        }
        self.attempt(|replica| match request {
            Request::Found(starts) => {
                replica.found(token, &starts);
                Ok(())
            }
            Request::Save(_) if is_idle => replica.admit(token, Batch::default()),
            Request::Save(batch) => replica.admit(token, batch),
            Request::Adopt(adoption) => replica.adopt(token, adoption),
            read => match replica.read(token, read) {
                Err(stop) if stop.lacks_memory().is_some() => {
                    replica.push_back(token);
                    Ok(())
                }
                outcome => outcome,
            },
        });
    }

    /// Takes a peer's message.
    pub fn receive(&mut self, message: Message) {
        self.attempt(|replica| replica.hear(message));
    }

    /// Sets the clock, in milliseconds from any moment, and runs the timers. Call it before each
    /// round of inputs. Nothing but speed depends on the clock.
    pub fn tick(&mut self, now_ms: u64) {
        self.now_ms += now_ms.saturating_sub(self.caller_ms.replace(now_ms).unwrap_or(now_ms));
        self.attempt(|replica| {
            replica.seek_library()?;
            if replica.library.is_blocking() {
                return Ok(());
            }
            replica.resume_if_room();
            replica.expire_admissions();
            replica.expire_waiters();
            replica.stop_waiting_if_due();
            replica.prompt_peers();
            replica.fetch_if_due();
            replica.rest_if_idle();
            replica.sleep_if_unused();
            replica.advance_merging()
        });
    }

    /// Says for how long work waits for a core on its node. Peers are then most likely late for the same cause, and
    /// questions to them would only add to that.
    pub fn note_lag(&mut self, lag_ms: u64) {
        // An answer waits for a round of the peer's, and for one here, each behind the round before.
        self.leeway_ms = lag_ms.saturating_mul(4).min(self.limits.max_retry_ms / 2);
    }

    /// When to call [`Replica::tick`] if nothing arrives first.
    pub fn next_tick_ms(&self) -> u64 {
        let merging = self.merging.as_ref().map(|_| self.now_ms);
        let timers = [
            self.intake.due_ms(),
            self.saving.due_ms(),
            self.peers_due_ms(),
            self.fetching.due_ms(),
            self.library.due_ms(),
            self.sleep_due_ms(),
            self.impatience_due_ms(),
            merging,
        ];
        let due_ms = match self.library.is_blocking() {
            true => self.library.due_ms(),
            false => timers.into_iter().flatten().min(),
        };
        let wait_ms = due_ms.map_or(self.limits.heartbeat_ms, |due| {
            due.saturating_sub(self.now_ms)
        });
        self.caller_ms.unwrap_or(0) + wait_ms
    }

    /// What to send now. Nothing here vouches for bytes that are not synced. Taking the outputs
    /// before a sync lets the peers work while it lasts.
    pub fn take_outputs(&mut self) -> Vec<Output> {
        if self.stopped.is_some() {
            return Vec::new();
        }
        self.seal();
        if Bug::AcknowledgeBeforeSync.is_planted() {
            self.attempt(Self::acknowledge);
        }
        self.send_statuses();
        std::mem::take(&mut self.outputs)
    }

    /// Writes and syncs all that is new: the group commit. It does nothing if nothing is. It is also
    /// where a failure in any earlier call comes out.
    pub fn sync(&mut self) -> Result<(), Stop> {
        self.attempt(Self::commit);
        self.stopped.clone().map_or(Ok(()), Err)
    }

    /// Says that a node of the group has moved or been added, and which machines they are on.
    pub fn relocate(&mut self, machines: Machines) {
        self.roster.relocate(machines);
        self.peers.widen(machines.size());
        self.roster.peers().for_each(|seat| self.nudge(seat));
        self.doubt_holders();
    }

    /// Closes the log's file until it is next needed. Call it when no input is expected soon.
    pub fn rest(&mut self) {
        self.log.iter_mut().for_each(Log::rest);
    }

    /// The way for other threads to take the replay of proofs off this one.
    pub fn prover(&self) -> &Prover {
        &self.history.prover
    }

    /// Whether the replica answers clients but has not caught up, for want of one peer. It may then
    /// lack saved records, and marks its reads.
    pub fn is_stale(&self) -> bool {
        self.is_ready() && !self.fresh
    }

    /// Whether the replica answers clients.
    pub fn is_ready(&self) -> bool {
        self.ready && self.stopped.is_none()
    }

    /// Whether the next [`Replica::sync`] will fail, for what has happened already.
    pub fn has_stopped(&self) -> bool {
        self.stopped.is_some()
    }

    /// Grows whenever more is known to be saved.
    pub fn version(&self) -> u64 {
        self.saved.records
    }

    /// The counters.
    pub fn stats(&self) -> Stats {
        let harm = self.log.as_ref().map(|log| log.harm).unwrap_or_default();
        Stats {
            duplicate: self
                .counts
                .proposed
                .saturating_sub(self.history.mark.digest.diffs),
            held: self.history.mark.digest.diffs,
            held_records: self.history.mark.records,
            saved: self.saved.digest.diffs,
            merged: self.saved.merged,
            rewrites: self.saved.rewrites.into(),
            selections: self.saved.digest.selections,
            notes: self.saved.notes.into(),
            is_closed: self.history.mark.is_closed,
            is_halting: self.is_halting(),
            waiting_bytes: (self.intake.room.weight() + self.peers.room.weight()) as u64,
            unsaved_bytes: self.unsaved_bytes(),
            disk_bytes: self.log_size() + self.history.disk_bytes(),
            dropped_bytes: harm.dropped_bytes,
            damaged_bytes: harm.damaged_bytes,
            corrected_bits: harm.corrected_bits,
            awaits_peers: self.awaits_peers(),
            has_lost_saved: self.has_lost_saved(),
            lacking_blobs: self.library.blobs().len() as u64,
            faulty_peers: self.peers.faulty() as u64,
            generations: self.roster.generations(),
            ..self.counts
        }
    }

    fn attempt(&mut self, step: impl FnOnce(&mut Self) -> Result<(), Stop>) {
        if self.stopped.is_none() {
            self.stopped = step(self).err();
        }
    }

    fn found(&mut self, token: Token, starts: &[StartId]) {
        // A group that is new has had no earlier start on this seat, and no move.
        let me = self.roster.me();
        let is_earlier = |head: EntryId| head.stream.seat == me.seat && head.stream != me;
        let may_be_new = self.is_loaded
            && self.roster.generations() == Generations::default()
            && !self.roster.held().heads().any(is_earlier);
        if may_be_new && !self.roster.status().caught_up && starts.contains(&self.roster.me().start)
        {
            self.roster.found();
            self.note_founders(starts);
            (self.ready, self.fresh) = (true, true);
            self.announce();
        }
        if self.roster.status().caught_up {
            self.reply(token, Response::Founded);
        } else {
            self.refuse(token, Refusal::Unknown);
        }
    }

    /// Logs the peers' starts at once if `starts` has one for each seat, which saves a sync for each.
    /// They have all begun by now, and a status says no more than that of a start that it lists.
    fn note_founders(&mut self, starts: &[StartId]) {
        let me = self.roster.me();
        let is_by_seat =
            starts.len() == self.roster.peers().count() + 1 && starts[me.seat.index()] == me.start;
        for seat in self.roster.peers().filter(|_| is_by_seat) {
            let start = starts[seat.index()];
            let stream = Stream { seat, start };
            if !self.roster.held().lists(stream) {
                self.roster.hold(EntryId { stream, number: 0 });
                self.append(&Event::Start(stream));
            }
        }
    }

    /// Gives back the live graph of a group that has stopped growing, as a finished job's has.
    fn rest_if_idle(&mut self) {
        let (records, since_ms) = self.quiet_since;
        if records != self.history.mark.records {
            self.quiet_since = (self.history.mark.records, self.now_ms);
        } else if let Some(rooted) = &mut self.history.rooted
            && self.now_ms - since_ms >= self.limits.heartbeat_ms
        {
            rooted.selections.rest();
            self.quiet_since.1 = self.now_ms;
        }
    }

    /// The bytes of its log.
    pub fn log_size(&self) -> u64 {
        self.log.as_ref().map_or(0, |log| log.end().offset)
    }

    fn append(&mut self, event: &Event) {
        if let Some(log) = &mut self.log {
            log.append(event);
        }
    }

    fn reply(&mut self, token: Token, response: Response) {
        self.outputs.push(Output::Reply(token, response));
    }

    /// Refuses a request that there is no memory for now.
    fn push_back(&mut self, token: Token) {
        self.counts.pushed_back += 1;
        self.refuse(token, Refusal::Busy);
    }

    fn refuse(&mut self, token: Token, refusal: Refusal) {
        self.reply(token, Response::Refused(refusal));
    }
}

fn decode(entry: &Entry) -> Result<Batch, Stop> {
    Batch::decode(&entry.batch)
        .map_err(|error| Stop::Disagreement(Refusal::Invalid(error.to_string())))
}

/// Adds an entry's records to `history`, and tells `added` the place and ID of each new one.
fn apply(
    history: &mut History,
    batch: &Batch,
    passed: bool,
    mut added: impl FnMut(usize, Option<RecordId>),
) -> Result<(), Stop> {
    for (place, record) in batch.records.iter().enumerate() {
        if place % PREFETCH_DIFFS == 0 {
            history.prefetch(&batch.records[place..]);
        }
        match history.add(record, passed) {
            Ok(Outcome::New(id)) => added(place, id),
            Ok(_) => {}
            Err(Fault::Disk(error)) => return Err(error.into()),
            Err(Fault::Invalid(cause)) => return Err(Stop::Disagreement(Refusal::Invalid(cause))),
            Err(Fault::Missing(need)) => return Err(Stop::Disagreement(Refusal::Missing(need))),
        }
    }
    Ok(())
}
