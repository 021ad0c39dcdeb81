//! A cluster in one thread, under every fault, replayable from a seed.
//!
//! The replicas, stewards, extractors, readers and followers are the real ones, and all that passes
//! between machines is encoded and decoded. Time, the network, the disks and the workers' search are
//! simulated. A run suffers faults for some seconds, heals, and must then converge.

mod clients;
mod disk;
mod faults;
mod machine;
mod network;
mod promises;
mod reseating;
mod workload;

use std::fmt;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use regraft_store::{Config, Limits, Record, Response, StartId, Wire};

use clients::{Clients, Task};
pub use disk::{Failure, SimDisk};
use faults::Fault;
use machine::{Act, Machine};
pub use machine::{config, open};
use network::{Network, Packet};
use promises::History;
use reseating::Control;
pub use workload::Workload;

const REPLICAS: usize = 5;
const HOSTS: usize = REPLICAS + clients::CLIENTS;
const FAULTS_MS: u64 = 4_000;
/// How long after the healing everything must have converged.
const CONVERGENCE_MS: u64 = 15_000;

/// What happened in a run that kept every promise.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Tally {
    /// Faults of any kind.
    pub faults: u64,
    /// Disks wiped, rolled back or damaged.
    pub lost_disks: u64,
    /// Seats that moved to another machine. Each is also a lost disk.
    pub moves: u64,
    /// Starts of a replica.
    pub starts: u64,
    /// Diffs that a start took from an earlier one's index.
    pub resumed: u64,
    /// Saved diffs.
    pub diffs: u64,
    /// Saved selections.
    pub selections: u64,
    /// Edges with merge results at the end.
    pub merge_results: u64,
    /// Reads of the best.
    pub reads: u64,
    /// Those that were marked stale.
    pub stale_reads: u64,
    /// Listings by a replica that had gone on without a peer.
    pub stale_listings: u64,
    /// Invalid batches that were refused.
    pub forgeries_refused: u64,
    /// Counts of every saved record's copies on disk.
    pub copy_counts: u64,
    /// The time from healing to convergence.
    pub convergence_ms: u64,
    /// A fingerprint of the saved set.
    pub digest: u128,
}

/// What a seed fixes for its whole run. Each has only some kinds of fault, so that the drastic ones
/// do not drown out the rest.
#[derive(Debug)]
struct Climate {
    faults: Vec<Fault>,
    fault_gap_ms: u64,
    /// How long a machine stays down, on average.
    repair_ms: u64,
    /// The share of saves, in hundredths, whose holders are struck at once.
    ambushes: u8,
    limits: Limits,
}

impl Climate {
    fn new(random: &mut Rng) -> Self {
        Self {
            faults: Fault::ALL.into_iter().filter(|_| random.bool()).collect(),
            fault_gap_ms: 25 << random.u8(..4),
            repair_ms: 5 << random.u8(..7),
            ambushes: [0, 0, 3, 15][random.usize(..4)],
            // Small caps, so that eviction, push-back, paging and spilling all happen.
            limits: Limits {
                room_bytes: 1 << random.u8(11..18),
                unsaved_bytes: 1 << random.u8(10..18),
                waiting_requests: 1 << random.u8(1..8),
                cache_bytes: 1 << random.u8(8..16),
                page_bytes: 1 << random.u8(9..16),
                wait_ms: 300,
                absence_ms: 10 << random.u8(..6),
                max_retry_ms: 1_000,
                ..Limits::default()
            },
        }
    }
}

struct World {
    random: Rng,
    now_ms: u64,
    tracing: bool,
    healed: bool,
    climate: Climate,
    workload: Workload,
    network: Network,
    /// The current holder of each seat.
    machines: [Machine; REPLICAS],
    control: Control,
    founders: Vec<StartId>,
    clients: Clients,
    history: History,
    tally: Tally,
}

/// Runs one seed. The error names the promise that was broken. With `tracing` it prints each fault.
pub fn simulate(seed: u64, tracing: bool) -> Result<Tally> {
    let mut random = Rng::with_seed(seed);
    let workload = Workload::new(160, &mut random);
    let mut world = World {
        now_ms: 0,
        tracing,
        healed: false,
        climate: Climate::new(&mut random),
        network: Network::default(),
        machines: std::array::from_fn(|host| Machine {
            host,
            ..Machine::default()
        }),
        control: Control::default(),
        founders: Vec::new(),
        clients: Clients::new(&workload),
        history: History::default(),
        tally: Tally::default(),
        workload,
        random,
    };
    if seed >= Fault::FIRST_HIDING_SEED {
        world.climate.faults.extend(Fault::HIDING);
    }
    if seed >= Fault::FIRST_MOVING_SEED && seed.is_multiple_of(2) {
        world.climate.faults.extend([Fault::MoveSeat; 3]);
        world.control.lag_ms = Some(10 << world.random.u8(..8));
    }
    world
        .run()
        .with_context(|| format!("seed {seed}, at {} ms", world.now_ms))?;
    Ok(world.tally)
}

impl World {
    fn run(&mut self) -> Result<()> {
        self.trace(format_args!("{:?}", self.climate));
        self.found()?;
        while self.now_ms < FAULTS_MS {
            self.misbehave()?;
            self.step()?;
        }
        self.count_copies()?;
        self.heal()?;
        while !self.has_converged() {
            ensure!(
                self.now_ms < FAULTS_MS + CONVERGENCE_MS,
                "no convergence after healing"
            );
            self.step()?;
        }
        self.tally.convergence_ms = self.now_ms - FAULTS_MS;
        self.check_the_end()
    }

    /// Starts three to five machines, and submits the circuit to them.
    fn found(&mut self) -> Result<()> {
        for seat in self.random.usize(..3)..REPLICAS {
            self.start(seat)?;
            self.founders.extend(
                self.machines[seat]
                    .process
                    .as_ref()
                    .map(|process| process.start),
            );
        }
        self.machines[self.random.usize(..REPLICAS)].extracts = true;
        (0..REPLICAS).for_each(|seat| self.call(REPLICAS, Task::Found(seat)));
        for batch in self.workload.input.clone() {
            self.save(REPLICAS, batch);
        }
        Ok(())
    }

    fn start(&mut self, seat: usize) -> Result<()> {
        self.trace(format_args!("replica {seat} starts"));
        self.tally.starts += 1;
        self.history.note_start(seat);
        let config = self.config(seat);
        self.machines[seat].start(config, &mut self.random)?;
        self.tally.resumed += self.machines[seat]
            .process
            .as_ref()
            .map_or(0, |at| at.replica.stats().resumed);
        Ok(())
    }

    /// The settings for a new start.
    fn config(&mut self, seat: usize) -> Config {
        let (group, start) = (self.workload.group, self.random.u64(1..));
        Config {
            are_seats_confirmed: self.control.lag_ms.is_none(),
            ..config(group, seat, REPLICAS, start, &self.climate.limits)
        }
    }

    /// The current holders, and then the former ones.
    fn all_machines(&mut self) -> impl Iterator<Item = &mut Machine> {
        self.machines.iter_mut().chain(&mut self.control.former)
    }

    fn step(&mut self) -> Result<()> {
        self.now_ms += 1;
        while let Some((from, to, packet)) = self.network.arrival(self.now_ms) {
            match packet {
                Packet::Reply(token, bytes) => {
                    self.take_reply(token, Response::from_bytes(&bytes)?)?
                }
                _ => {
                    let is_there = |it: &&mut Machine| it.host == to && it.process.is_some();
                    if let Some(machine) = self.all_machines().find(is_there) {
                        machine.inbox.push((from, packet));
                    }
                }
            }
        }
        self.run_control()?;
        for place in 0..REPLICAS + self.control.former.len() {
            let machine = match place.checked_sub(REPLICAS) {
                Some(place) => &mut self.control.former[place],
                None => &mut self.machines[place],
            };
            let host = machine.host;
            for act in machine.step(self.now_ms, &mut self.random)? {
                match act {
                    Act::Send(to, packet) => {
                        self.network
                            .send(host, to, packet, self.now_ms, &mut self.random)
                    }
                    Act::Saved(selection) => self.note_saved(&[Record::from(selection)])?,
                }
            }
        }
        self.run_clients()
    }

    fn trace(&self, event: fmt::Arguments<'_>) {
        if self.tracing {
            println!("{:>6} ms  {event}", self.now_ms);
        }
    }
}
