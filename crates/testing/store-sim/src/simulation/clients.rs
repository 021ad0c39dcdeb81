//! The simulated clients: writers, readers of the best, and an auditor.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use regraft_check::Checker;
use regraft_diff::{Rank, Snapshot};
use regraft_job::Follower;
use regraft_store::{
    Batch, Best, BestRead, Cursor, Follow, Generations, Listed, Record, Refusal, Request, Response,
    Seat, Token, Wire, better,
};

use super::network::{Host, Packet};
use super::reseating::holder;
use super::workload::Workload;
use super::{HOSTS, REPLICAS, World};

const WORKERS: usize = 3;
const READERS: usize = 2;
pub const CLIENTS: usize = WORKERS + READERS;

/// How long a client waits for a reply.
const PATIENCE_MS: u64 = 400;

/// What a client is trying to get done.
pub enum Task {
    Found(usize),
    Save(Batch),
    /// Sends a batch that must be refused.
    Forge(Batch),
    /// Sends a diff whose parent never comes.
    Orphan(Batch),
    /// Asks one replica for its best, as part of the read with this number.
    Read {
        reader: usize,
        number: u64,
        seat: usize,
    },
    Follow {
        reader: usize,
        page: Follow,
    },
    /// Lists a replica's contents. `known` saved diffs were known when that replica last started.
    List {
        seat: usize,
        listed: Vec<Listed>,
        cursor: Option<Cursor>,
        known: usize,
        down_ms: u64,
    },
    Merges,
}

struct Call {
    host: Host,
    task: Task,
    due_ms: u64,
}

struct Read {
    number: u64,
    read: BestRead,
    /// The best that was known to be saved when the read began.
    floor: Option<Rank>,
    due_ms: u64,
}

pub struct Reader {
    pub follower: Follower,
    pub reported: Best,
    reading: Option<Read>,
    following: bool,
}

pub struct Clients {
    calls: BTreeMap<Token, Call>,
    /// Tasks to take up again at some time.
    later: BTreeMap<(u64, u64), (Host, Task)>,
    serial: u64,
    /// Each worker's own copy of its tile. It goes on with that while it can get no other.
    views: [Option<Snapshot>; WORKERS],
    pub readers: Vec<Reader>,
    /// How many batches are not known to be saved.
    pub unsaved: usize,
    /// When each replica was last down, and when two disks were last lost at once.
    pub down_ms: [u64; REPLICAS],
    pub two_lost_ms: Option<u64>,
    /// What each has heard from control, and so where it calls.
    pub generations: [Generations; CLIENTS],
}

impl Clients {
    pub fn new(workload: &Workload) -> Self {
        let checker = Arc::new(Checker::new(workload.library.clone()));
        let root = Arc::new(workload.root.circuit.clone());
        let reader = |_| Reader {
            follower: Follower::new(checker.clone(), root.clone(), None),
            reported: Best {
                rank: None,
                stale: true,
            },
            reading: None,
            following: false,
        };
        Self {
            calls: BTreeMap::new(),
            later: BTreeMap::new(),
            serial: 0,
            views: Default::default(),
            readers: (0..READERS).map(reader).collect(),
            unsaved: 0,
            down_ms: [0; REPLICAS],
            two_lost_ms: None,
            generations: Default::default(),
        }
    }
}

impl World {
    /// One millisecond of the clients' work.
    pub(super) fn run_clients(&mut self) -> Result<()> {
        while let Some(oldest) = self
            .clients
            .calls
            .first_entry()
            .filter(|at| at.get().due_ms <= self.now_ms)
        {
            let Call { host, task, .. } = oldest.remove();
            self.retry(host, task);
        }
        while let Some(next) = self
            .clients
            .later
            .first_entry()
            .filter(|at| at.key().0 <= self.now_ms)
        {
            let (host, task) = next.remove();
            self.call(host, task);
        }
        (0..READERS).try_for_each(|reader| self.read(reader))?;
        let (host, seat) = (
            self.random.usize(REPLICAS..HOSTS),
            self.random.usize(..REPLICAS),
        );
        match self.random.u32(..500) {
            0..4 => {
                let known = self.history.known_at_start[seat];
                self.call(
                    host,
                    Task::List {
                        seat,
                        listed: Vec::new(),
                        cursor: None,
                        known,
                        down_ms: self.clients.down_ms[seat],
                    },
                );
            }
            4..6 => self.call(host, Task::Merges),
            _ if self.healed => {}
            6..9 => {
                let forgery = self.workload.forgery(&mut self.random);
                self.call(host, Task::Forge(forgery));
            }
            9 => {
                let orphan = self.workload.orphan(&mut self.random);
                self.call(
                    host,
                    Task::Orphan(Batch::of_diffs([&orphan], |_| false).remove(0)),
                );
            }
            10..22 if self.clients.unsaved < 24 => self.work(host % WORKERS),
            _ => {}
        }
        Ok(())
    }

    /// Searches a little, and sends the diffs in two batches that race each other.
    fn work(&mut self, worker: usize) {
        let host = REPLICAS + worker;
        let reachable = (0..REPLICAS).filter(|&seat| !self.network.cuts.contains(&(host, seat)));
        let mut seats: Vec<usize> = reachable.filter(|_| self.random.u8(..4) > 0).collect();
        self.random.shuffle(&mut seats);
        let tile = seats
            .into_iter()
            .find_map(|seat| self.machines[seat].lease(self.now_ms));
        let view = &mut self.clients.views[worker];
        let view = match tile {
            Some(tile) => view.insert(tile),
            None => view.get_or_insert_with(|| self.workload.root.clone()),
        };
        let diffs = self
            .workload
            .search(view, self.random.usize(1..6), &mut self.random);
        let (parents, children) = diffs.split_at(self.random.usize(..=diffs.len()));
        for mut batch in [children, parents]
            .into_iter()
            .flat_map(|part| Batch::of_diffs(part, |_| false))
        {
            if self.random.u8(..4) == 0 {
                batch
                    .records
                    .push(Record::Note(self.random.u64(..).to_le_bytes().to_vec()));
                self.random.shuffle(&mut batch.records);
            }
            self.save(host, batch);
        }
    }

    pub(super) fn save(&mut self, host: Host, batch: Batch) {
        self.clients.unsaved += 1;
        self.call(host, Task::Save(batch));
    }

    /// Begins or ends a read of the best.
    fn read(&mut self, reader: usize) -> Result<()> {
        let (host, client) = (
            REPLICAS + WORKERS + reader,
            &mut self.clients.readers[reader],
        );
        let over = |at: &mut Read| !at.read.best().stale || at.due_ms <= self.now_ms;
        if let Some(Read { read, floor, .. }) = client.reading.take_if(over) {
            let best = read.best();
            ensure!(
                better(best.rank, client.reported.rank) == best.rank,
                "promise 4: the best got worse"
            );
            ensure!(
                best.stale || better(best.rank, floor) == best.rank,
                "promise 4: a fresh read missed a saved selection"
            );
            client.reported = best;
            self.tally.reads += 1;
            self.tally.stale_reads += u64::from(best.stale);
            self.history.best = better(self.history.best, best.rank);
            if let Some(page) = (!client.following)
                .then(|| client.follower.aim(best.rank))
                .flatten()
            {
                client.following = true;
                self.call(host, Task::Follow { reader, page });
            }
        } else if client.reading.is_none() && self.random.u8(..100) == 0 {
            let (number, read) = (self.now_ms, BestRead::new(REPLICAS, client.reported.rank));
            let due_ms = self.now_ms + PATIENCE_MS;
            client.reading = Some(Read {
                number,
                read,
                floor: self.history.best,
                due_ms,
            });
            (0..REPLICAS).for_each(|seat| {
                self.call(
                    host,
                    Task::Read {
                        reader,
                        number,
                        seat,
                    },
                )
            });
        }
        Ok(())
    }

    pub(super) fn call(&mut self, host: Host, mut task: Task) {
        let any = self.random.usize(..REPLICAS);
        let (seat, request) = match &task {
            Task::Found(seat) => (*seat, Request::Found(self.founders.clone())),
            Task::Save(batch) | Task::Forge(batch) | Task::Orphan(batch) => {
                (any, Request::Save(batch.clone()))
            }
            Task::Read { seat, .. } => (*seat, Request::Best),
            Task::Follow { page, .. } => (any, Request::Follow(*page)),
            Task::List { seat, cursor, .. } => (*seat, Request::Contents(*cursor)),
            Task::Merges => (any, Request::Merges),
        };
        let to = holder(seat, &self.clients.generations[host - REPLICAS]);
        if let Task::List { known, .. } = &mut task
            && to != self.machines[seat].host
        {
            // That is of the current holder's start.
            *known = 0;
        }
        self.clients.serial += 1;
        let token = Token(self.clients.serial);
        self.clients.calls.insert(
            token,
            Call {
                host,
                task,
                due_ms: self.now_ms + PATIENCE_MS,
            },
        );
        let packet = Packet::Request(token, request.to_bytes());
        self.network
            .send(host, to, packet, self.now_ms, &mut self.random);
    }

    /// Founding goes on for the whole run, so that it reaches nodes that have since been wiped.
    fn retry(&mut self, host: Host, task: Task) {
        let wait_ms = match task {
            Task::Found(_) => self.random.u64(..1_000),
            Task::Save(_) | Task::Follow { .. } => self.random.u64(..100),
            _ => return,
        };
        self.clients.serial += 1;
        self.clients
            .later
            .insert((self.now_ms + wait_ms, self.clients.serial), (host, task));
    }

    pub(super) fn take_reply(&mut self, token: Token, response: Response) -> Result<()> {
        let Some(Call { host, task, .. }) = self.clients.calls.remove(&token) else {
            return Ok(());
        };
        match (task, response) {
            (Task::Save(batch), Response::Saved(receipt)) => {
                self.clients.unsaved -= 1;
                self.note_saved(&batch.records)?;
                self.ambush(receipt.holders.into_iter().map(Seat::index).collect());
            }
            (Task::Save(_), Response::Refused(Refusal::Invalid(cause))) => {
                bail!("a valid batch was refused: {cause}")
            }
            (Task::Forge(_), Response::Saved(_)) => bail!("promise 4: an invalid record was saved"),
            (Task::Forge(_), Response::Refused(Refusal::Invalid(_))) => {
                self.tally.forgeries_refused += 1
            }
            (Task::Orphan(_), Response::Saved(_)) => bail!("promise 3: an orphan was saved"),
            (
                Task::Read {
                    reader,
                    number,
                    seat,
                },
                Response::Best(answer),
            ) => {
                let reading = self.clients.readers[reader].reading.as_mut();
                if let Some(reading) = reading.filter(|reading| reading.number == number) {
                    reading.read.answer(Seat(seat as u8), answer);
                }
            }
            (Task::Follow { reader, .. }, Response::Followed(page)) => {
                let client = &mut self.clients.readers[reader];
                match client
                    .follower
                    .take(page)
                    .context("promise 4: a client's check failed")?
                {
                    Some(page) => self.call(host, Task::Follow { reader, page }),
                    None => client.following = false,
                }
            }
            (
                Task::List {
                    seat,
                    mut listed,
                    cursor,
                    known,
                    down_ms,
                },
                Response::Contents(page),
            ) => {
                if cursor.is_some_and(|cursor| cursor.start != page.next.start) {
                    listed.clear();
                }
                listed.extend(page.items);
                if page.more {
                    self.call(
                        host,
                        Task::List {
                            seat,
                            listed,
                            cursor: Some(page.next),
                            known,
                            down_ms,
                        },
                    );
                } else {
                    self.tally.stale_listings += u64::from(page.stale);
                    // It has copied from all peers but one, so lacks only what two disks have lost.
                    let may_lack = page.stale && self.clients.two_lost_ms >= Some(down_ms);
                    let known = if may_lack { 0 } else { known };
                    self.history.note_listing(&listed, known)?;
                }
            }
            (Task::Merges, Response::Merges(merges)) => self.history.note_merges(merges)?,
            (task, Response::Refused(_) | Response::Founded) => self.retry(host, task),
            (_, response) => bail!("a reply does not fit its request: {response:?}"),
        }
        Ok(())
    }
}
