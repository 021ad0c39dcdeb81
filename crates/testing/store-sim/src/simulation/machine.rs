//! One simulated node: the real replica and the real steward, driven as a node drives them.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use anyhow::{Result, bail};
use fastrand::Rng;
use regraft_check::CheckError;
use regraft_diff::{Selection, SelectionId, Snapshot};
use regraft_job::protocol::{Grant, LeaseAsk};
use regraft_steward::Steward;
use regraft_store::{
    Config, Generations, GroupId, Libraries, Limits, Message, Output, Record, Refusal, Replica,
    Request, Response, Seat, StartId, Stop, Token, Wire,
};

use super::disk::{Failure, Image, SimDisk};
use super::network::{Host, Packet};
use super::reseating::holder;

/// The token of the steward's saves has this bit set.
const STEWARD: u64 = 1 << 63;

static LIBRARIES: LazyLock<Arc<Libraries>> = LazyLock::new(Arc::default);

/// The settings of the replica in `seat` of a group of `size`.
pub fn config(group: GroupId, seat: usize, size: usize, start: u64, limits: &Limits) -> Config {
    let (seat, start) = (Seat(seat as u8), StartId(start));
    Config {
        group,
        seat,
        machines: regraft_store::Machines::apart(size),
        cluster: regraft_store::ClusterTag::default(),
        secret: [1; 16],
        generations: Default::default(),
        are_seats_confirmed: true,
        is_disk_new: true,
        is_counted: false,
        holds_files: false,
        start,
        libraries: LIBRARIES.clone(),
        limits: limits.clone(),
    }
}

/// Starts a replica whose node has nothing but `disk`.
pub fn open(config: Config, disk: &SimDisk) -> Result<Replica, Stop> {
    let libraries = Arc::new(config.libraries.on(Box::new(disk.clone())));
    Replica::open(
        Config {
            libraries,
            is_disk_new: disk.image().get("log").is_none_or(Vec::is_empty),
            ..config
        },
        Box::new(disk.clone()),
    )
}

/// What a node does that others can see.
pub enum Act {
    Send(Host, Packet),
    /// Its steward has been told that a selection is saved.
    Saved(Selection),
}

pub struct Process {
    pub replica: Replica,
    pub start: StartId,
    steward: Steward,
    proposed: BTreeMap<Token, (SelectionId, Selection)>,
    /// For each request that is being served: who asked, and under which token.
    callers: BTreeMap<Token, (Host, Token)>,
    tokens: u64,
    /// Whether inputs have been fed and the sync that follows them has yet to end.
    syncing: bool,
}

#[derive(Default)]
pub struct Machine {
    pub host: Host,
    /// What its node has heard from control, and so where it sends.
    pub generations: Generations,
    /// Whether control is yet to confirm the seats to this start.
    pub awaits_control: bool,
    pub process: Option<Process>,
    pub disk: SimDisk,
    /// Earlier states of the disk, to roll back to.
    pub backups: Vec<Image>,
    /// Whether the disk has been wiped, rolled back or damaged, and not made good since.
    pub lost: bool,
    /// Whether that happened under the running process, which cannot know.
    pub rotten: bool,
    /// Whether the log has a flipped bit that no start has seen yet.
    pub flipped: bool,
    pub inbox: Vec<(Host, Packet)>,
    pub busy_until_ms: u64,
    pub away_until_ms: u64,
    pub clock_offset_ms: u64,
    pub extracts: bool,
}

impl Machine {
    pub fn start(&mut self, config: Config, random: &mut Rng) -> Result<()> {
        let start = config.start;
        self.awaits_control = !config.are_seats_confirmed;
        let generations = self.generations;
        let opened = open(
            Config {
                generations,
                ..config
            },
            &self.disk,
        );
        // Read errors pass, and the scrub then has the replica start again.
        self.rotten = self.disk.is_blind();
        self.disk.blind(None);
        match opened {
            Ok(replica) => {
                self.flipped = false;
                let steward = Steward::new(start.0);
                let (proposed, callers) = Default::default();
                let process = Process {
                    replica,
                    start,
                    steward,
                    proposed,
                    callers,
                    tokens: 0,
                    syncing: true,
                };
                self.process = Some(process);
                Ok(())
            }
            Err(stop) => self.halt(stop, random),
        }
    }

    pub fn kill(&mut self) {
        self.process = None;
        self.inbox.clear();
    }

    pub fn lose_power(&mut self, random: &mut Rng) {
        self.kill();
        self.disk.lose_power(random);
    }

    /// A tile from the steward, if it is at work.
    pub fn lease(&mut self, now_ms: u64) -> Option<Snapshot> {
        let ask = LeaseAsk {
            expected_workers: 3,
            ..LeaseAsk::default()
        };
        let offer = self
            .process
            .as_mut()?
            .steward
            .lease(&ask, now_ms + self.clock_offset_ms)?;
        match offer.grant {
            Grant::New { tile, .. } => Some(tile.gates),
            _ => None,
        }
    }

    /// Takes the next half of a turn. A sync takes time, so a crash can fall between the halves.
    pub fn step(&mut self, now_ms: u64, random: &mut Rng) -> Result<Vec<Act>> {
        let clock_ms = now_ms + self.clock_offset_ms;
        let Some(process) = self
            .process
            .as_mut()
            .filter(|_| self.busy_until_ms <= now_ms)
        else {
            return Ok(Vec::new());
        };
        let outcome = if std::mem::take(&mut process.syncing) {
            process.replica.sync()
        } else if !self.inbox.is_empty()
            || process.replica.next_tick_ms() <= clock_ms
            || random.u8(..32) == 0
        {
            process.replica.tick(clock_ms);
            if random.u8(..16) == 0 {
                process.replica.scrub(2_000);
            }
            self.inbox
                .drain(..)
                .try_for_each(|(from, packet)| process.feed(from, packet))?;
            process.syncing = true;
            self.busy_until_ms = now_ms + random.u64(1..6);
            process.extract(self.extracts, clock_ms)
        } else {
            return Ok(Vec::new());
        };
        if let Err(stop) = outcome {
            self.halt(stop, random)?;
            return Ok(Vec::new());
        }
        if process.replica.stats().faulty_peers > 0 {
            bail!("promise 4: a replica has passed on an invalid record");
        }
        self.lost &= self.rotten || !process.replica.is_ready() || process.replica.is_stale();
        let outputs = process.replica.take_outputs();
        outputs
            .into_iter()
            .filter_map(|output| process.act(output, &self.generations).transpose())
            .collect()
    }

    /// A replica may stop only because of something that was done to its disk or its seat.
    fn halt(&mut self, stop: Stop, random: &mut Rng) -> Result<()> {
        let is_invalid = |error: &std::io::Error| {
            let cause = error.get_ref().and_then(|it| it.downcast_ref());
            matches!(cause, Some(CheckError::Invalid(_)))
        };
        match (self.disk.take_failed(), &stop) {
            (_, Stop::Replaced) => self.kill(),
            (Some(Failure::Power), Stop::Disk(_)) => self.lose_power(random),
            (Some(_), Stop::Disk(_)) => self.kill(),
            (None, Stop::Disk(_)) if (self.lost || self.flipped) && stop.calls_for_a_restart() => {
                self.kill()
            }
            (None, Stop::Disk(error)) if is_invalid(error) => {
                bail!("promise 4: a replica has accepted an invalid record: {error}")
            }
            _ => bail!("a replica stopped for no good reason: {stop}"),
        }
        Ok(())
    }
}

impl Process {
    fn feed(&mut self, from: Host, packet: Packet) -> Result<()> {
        match packet {
            Packet::Peer(bytes) => self.replica.receive(Message::from_bytes(&bytes)?),
            Packet::Request(token, bytes) => {
                self.tokens += 1;
                self.callers.insert(Token(self.tokens), (from, token));
                self.replica
                    .request(Token(self.tokens), Request::from_bytes(&bytes)?);
            }
            Packet::Reply(..) => unreachable!("nodes ask nothing"),
        }
        Ok(())
    }

    fn extract(&mut self, extracts: bool, clock_ms: u64) -> Result<(), Stop> {
        if !extracts {
            self.steward.rest();
            return Ok(());
        }
        if let Some(news) = self.steward.reading(true).news(&mut self.replica)? {
            self.steward.absorb(news, clock_ms);
        }
        if let Some(selection) = self.steward.propose(clock_ms) {
            self.tokens += 1;
            let token = Token(STEWARD | self.tokens);
            self.replica
                .request(token, Request::Save(Record::from(selection.clone()).into()));
            self.proposed.insert(token, (selection.id(), selection));
        }
        Ok(())
    }

    fn act(&mut self, output: Output, generations: &Generations) -> Result<Option<Act>> {
        let (token, response) = match output {
            Output::Send(seat, message) => {
                return Ok(Some(Act::Send(
                    holder(seat.index(), generations),
                    Packet::Peer(message.to_bytes()),
                )));
            }
            Output::Reply(token, response) => (token, response),
        };
        if let Some((host, token)) = self.callers.remove(&token) {
            return Ok(Some(Act::Send(
                host,
                Packet::Reply(token, response.to_bytes()),
            )));
        }
        let Some((id, selection)) = self.proposed.remove(&token) else {
            bail!("a request was answered twice");
        };
        if let Response::Refused(Refusal::Invalid(cause)) = response {
            bail!("promise 4: an extractor made an invalid selection: {cause}");
        }
        let saved = matches!(response, Response::Saved(_));
        self.steward.settle(id, saved);
        Ok(saved.then_some(Act::Saved(selection)))
    }
}
