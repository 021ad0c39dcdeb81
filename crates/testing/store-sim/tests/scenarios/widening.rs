//! A small catalogue gains seats, and its nodes hear of that one by one, while messages are lost,
//! late and repeated, power fails and disks are lost. A seed replays its run.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use rayon::prelude::*;
use regraft_store::{
    Config, GroupId, Limits, Machines, Message, Output, Record, Replica, Request, Response, Token,
};
use regraft_store_sim::simulation::{SimDisk, config};

const SEATS: usize = 5;
const STEP_MS: u64 = 5;
/// Nodes get the new cluster file within this time, and faults end a little later.
const WIDENING_MS: std::ops::Range<u64> = 500..3_000;
const FAULTS_MS: u64 = 4_000;
const END_MS: u64 = 30_000;

/// Notes, each named by the token of its save.
type Notes = BTreeSet<u64>;

#[derive(Default)]
struct Node {
    replica: Option<Replica>,
    disk: SimDisk,
    /// Whether its data folder began empty, and it has not caught up since.
    is_new: bool,
    /// Earlier states of those two.
    backup: (SimDisk, bool),
    /// The seats in its cluster file.
    size: usize,
    widens_ms: u64,
    /// Whether its disk has gone back, and it has not caught up since.
    is_lost: bool,
    saved_before_start: Notes,
}

#[derive(Default)]
struct World {
    random: Rng,
    now_ms: u64,
    serial: u64,
    nodes: [Node; SEATS],
    /// By the time of arrival.
    flying: BTreeMap<(u64, u64), (usize, Message)>,
    saved: Notes,
    /// The saves that were acknowledged while the nodes disagreed on the number of seats.
    saved_meanwhile: usize,
    /// The seats that have given a fresh listing of all that is saved since the faults ended.
    complete: BTreeSet<usize>,
}

impl World {
    fn serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    fn start(&mut self, seat: usize) {
        let limits = Limits {
            absence_ms: 50,
            wait_ms: 300,
            max_retry_ms: 500,
            ..Limits::default()
        };
        let (start, node) = (self.serial(), &mut self.nodes[seat]);
        let config = Config {
            is_disk_new: node.is_new,
            ..config(GroupId::CATALOGUE, seat, node.size, start, &limits)
        };
        node.replica = Some(Replica::open(config, Box::new(node.disk.clone())).unwrap());
        node.saved_before_start = self.saved.clone();
    }

    fn strike(&mut self, most_lost: usize) {
        let lost = self.nodes.iter().filter(|node| node.is_lost).count();
        let (fault, seat) = (self.random.u8(..8), self.random.usize(..SEATS));
        for struck in if fault == 0 { 0..SEATS } else { seat..seat + 1 } {
            self.nodes[struck].replica = None;
            self.nodes[struck].disk.lose_power(&mut self.random);
        }
        let node = &mut self.nodes[seat];
        (node.disk, node.is_new) = match fault {
            1..=3 if lost < most_lost => (SimDisk::default(), true),
            4..=5 if lost < most_lost => {
                (SimDisk::with_image(node.backup.0.image()), node.backup.1)
            }
            _ => return node.backup = (SimDisk::with_image(node.disk.image()), node.is_new),
        };
        node.is_lost = true;
    }

    fn step(&mut self, seat: usize, is_healed: bool) {
        let (token, node) = (self.serial(), &mut self.nodes[seat]);
        if node.size < SEATS && node.widens_ms <= self.now_ms {
            node.size = SEATS;
            (node.replica.iter_mut()).for_each(|it| it.relocate(Machines::apart(SEATS)));
        }
        let Some(replica) = &mut node.replica else {
            if seat < node.size && self.random.u8(..20) == 0 {
                self.start(seat);
            }
            return;
        };
        let note = Record::Note(token.to_le_bytes().into());
        match self.random.u8(..20) {
            0 if !is_healed => replica.request(Token(token), Request::Save(note.into())),
            1 => replica.request(Token(token), Request::Notes(None)),
            _ => {}
        }
        replica.tick(self.now_ms);
        replica.sync().unwrap();
        if replica.is_ready() && !replica.is_stale() {
            (node.is_lost, node.is_new) = (false, false);
        }
        for output in replica.take_outputs() {
            match output {
                Output::Reply(token, response) => self.hear(seat, token, response, is_healed),
                Output::Send(to, message) => {
                    let luck = if is_healed {
                        u8::MAX
                    } else {
                        self.random.u8(..20)
                    };
                    let (copies, delay_ms) = match luck {
                        0 => (0, 0),
                        1 | 2 => (luck, 800),
                        _ => (1, 10),
                    };
                    for _ in 0..copies {
                        let key = (self.now_ms + self.random.u64(..delay_ms), self.serial());
                        self.flying.insert(key, (to.index(), message.clone()));
                    }
                }
            }
        }
    }

    fn hear(&mut self, seat: usize, token: Token, response: Response, is_healed: bool) {
        match response {
            Response::Saved(_) => {
                self.saved.insert(token.0);
                let widened = self.nodes.iter().filter(|it| it.size == SEATS).count();
                self.saved_meanwhile += usize::from((1..SEATS).contains(&widened));
            }
            Response::Notes(page) if !page.stale => {
                let name = |note: &[u8]| u64::from_le_bytes(note.try_into().unwrap());
                let listed = Notes::from_iter(page.items.iter().map(|note| name(note)));
                let lacking = &self.nodes[seat].saved_before_start - &listed;
                assert!(lacking.is_empty(), "replica {seat} lacks {lacking:?}");
                if is_healed && listed.is_superset(&self.saved) {
                    self.complete.insert(seat);
                }
            }
            _ => {}
        }
    }
}

/// Returns how many notes were saved in the midst of the widening.
fn run(seed: u64) -> usize {
    let (mut world, size) = (World::default(), 1 + seed as usize % (SEATS - 1));
    world.random.seed(seed);
    // A node opens an added seat as a new disk. Only a catalogue of one depends on that.
    let are_new = size == 1 || world.random.bool();
    for node in &mut world.nodes {
        (node.is_new, node.backup.1) = (are_new, are_new);
        (node.size, node.widens_ms) = (size, world.random.u64(WIDENING_MS));
    }
    let fault_gap = 20 << world.random.u8(..3);
    while world.complete.len() < SEATS {
        world.now_ms += STEP_MS;
        assert!(world.now_ms < END_MS, "only {:?} hold all", world.complete);
        if world.now_ms < FAULTS_MS && world.random.u64(..fault_gap) == 0 {
            world.strike(2.min(size - 1));
        }
        let later = world.flying.split_off(&(world.now_ms, 0));
        for (to, message) in std::mem::replace(&mut world.flying, later).into_values() {
            if let Some(replica) = &mut world.nodes[to].replica {
                replica.receive(message);
            }
        }
        let saved = world.saved.len();
        (0..SEATS).for_each(|seat| world.step(seat, world.now_ms >= FAULTS_MS));
        if world.saved.len() > saved {
            world.complete.clear();
        }
    }
    world.saved_meanwhile
}

#[test]
fn a_catalogue_that_is_widened_under_faults_loses_no_saved_note() {
    let seeds = std::env::var("REGRAFT_SEEDS").map_or(400, |seeds| seeds.parse().unwrap());
    let run = |seed| std::panic::catch_unwind(|| run(seed)).map_err(|_| seed);
    let saved: Result<usize, u64> = (0..seeds).into_par_iter().map(run).sum();
    assert!(saved.expect("this seed fails") >= 5 * seeds as usize);
}
