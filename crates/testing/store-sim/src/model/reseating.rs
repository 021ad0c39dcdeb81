//! The same model with seats that move.
//!
//! A move adds a process. The former holder runs on, and is never told: it acknowledges, answers,
//! decides, lets others copy from it, and restarts with any disk, which costs none of the two
//! losses. Anyone may talk to any holder of a seat. A restarted node knows only its own generation,
//! unless control confirms the seats. Every holder of seat 0 decides whether the record is saved.
//!
//! A recovery raises every generation. Each current holder follows it at any later time, even after a
//! peer's word of it has stopped the replica, and goes on where that stood.

use itertools::Itertools;
use regraft_store::protocol::{EntryId, Roster, Stream, Vector};
use regraft_store::{BestAnswer, BestRead, Generations, Machines, Seat, Standing, StartId, quorum};
use stateright::{Model, Property};

use super::{DECIDER, Fate, MAX_LOST_DISKS, RECORD, REPLICAS, first_start, founding, roster};

/// What a recovery adds to every generation.
const STRIDE: u32 = 100;

/// How much may happen in one run, and the rules that control follows.
#[derive(Debug, Clone, Copy, Default)]
pub struct Reseating {
    /// How often a seat moves.
    pub moves: u8,
    /// How often a holder, current or former, restarts with its disk kept, wiped or rolled back.
    pub restarts: u8,
    /// Leaves out most states: a replica catches up in one step, and a restart always rolls back.
    pub quick: bool,
    /// Whether replicas go on as soon as they have copied from all peers but one. A new holder does
    /// so only if it has once caught up.
    pub impatient: bool,
    /// Whether there is a recovery.
    pub recovers: bool,
    /// A mistake of a node: after a recovery, a stale replica goes on as one that has caught up.
    pub promotes_stale: bool,
    /// A mistake of control: it moves a seat while two others are not whole.
    pub moves_a_third: bool,
    /// Another mistake: a new holder goes on stale like any replica, and control then counts it as whole.
    pub rushes_new_holders: bool,
    /// The bug to give the replicas.
    #[cfg(debug_assertions)]
    pub bug: Option<regraft_store::planted::Bug>,
}

/// One step. The numbers are processes: the founders by seat, and then one for each move.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub enum Action {
    /// Control gives a seat to a new process.
    Move(Seat),
    /// A process restarts, and control confirms the seats to it or is away.
    Restart(usize, Fate, bool),
    /// Control raises every generation.
    Recover,
    /// A current holder has orders that say so.
    Follow(usize),
    /// The first, which is catching up, tells the second of its start and copies from it.
    Ask(usize, usize),
    /// It asks each of these twice.
    CatchUp(usize, Vec<usize>),
    /// The first syncs the record, and its status reaches the second, a decider.
    Acknowledge(usize, usize),
    /// A process answers the client's read.
    Answer(usize),
}

#[derive(Debug, Clone, PartialEq, Hash)]
struct Process {
    roster: Roster,
    /// Its own generation, and 0 for the other seats.
    assignment: Generations,
    has_caught_up: bool,
    /// How it stood when it heard that its seat has a later generation.
    last_standing: Option<Standing>,
    /// What it knew when it told a read, begun after the save, that it holds nothing.
    denial: Option<Generations>,
}

/// The whole system.
#[derive(Debug, Clone, PartialEq, Hash)]
pub struct State {
    processes: Vec<Process>,
    /// As control has them.
    generations: Generations,
    /// The seats whose current holder has lost its disk or is new, and is not counted as whole yet.
    lost: [bool; REPLICAS],
    /// By seat, how many starts there have been since the first.
    starts: [u8; REPLICAS],
    restarts: u8,
    saved: bool,
}

impl Process {
    fn seat(&self) -> Seat {
        self.roster.me().seat
    }

    fn holds(&self) -> bool {
        self.roster.held().holds(RECORD)
    }

    fn hold(&mut self) {
        self.roster.hold(RECORD);
        self.roster.synced(false);
    }

    /// Begins the start `me`, on a disk that holds so much.
    fn open(&mut self, me: Stream, held: Vector, logged: Generations) {
        self.roster =
            Roster::new(me, Machines::apart(REPLICAS), held).seated(self.assignment, false);
        self.roster.learn(&logged);
        self.roster.synced(false);
    }
}

impl State {
    fn moves(&self) -> u8 {
        (self.processes.len() - REPLICAS) as u8
    }

    fn is_current(&self, process: &Process) -> bool {
        let seat = process.seat();
        process.assignment.of(seat) % STRIDE == self.generations.of(seat) % STRIDE
    }

    fn is_recovered(&self) -> bool {
        self.generations.of(Seat(0)) >= STRIDE
    }

    fn follow(&mut self, at: usize, bounds: &Reseating) {
        let process = &mut self.processes[at];
        let standing = match process.last_standing.unwrap_or(process.roster.standing()) {
            Standing::Stale if bounds.promotes_stale => Standing::CaughtUp,
            standing => standing,
        };
        let held = process.roster.held().clone();
        process.assignment.0[process.seat().index()] += STRIDE;
        self.start(at, Fate::Kept, true, bounds);
        let roster = &mut self.processes[at].roster;
        roster.carry_on(standing, &held);
        roster.synced(false);
    }

    fn holders(&self) -> impl Iterator<Item = &Process> {
        self.processes.iter().filter(|it| self.is_current(it))
    }

    fn start(&mut self, at: usize, fate: Fate, is_confirmed: bool, bounds: &Reseating) {
        let seat = self.processes[at].seat();
        self.lost[seat.index()] |= fate != Fate::Kept && self.is_current(&self.processes[at]);
        self.starts[seat.index()] += 1;
        let (process, start) = (&mut self.processes[at], self.starts[seat.index()]);
        let (old, start) = (process.roster.clone(), StartId(start.into()));
        let was_new = process.last_standing.take() == Some(Standing::New) || old.status().is_new;
        let (held, logged, is_new) = match fate {
            Fate::Kept => (old.held().clone(), old.generations(), was_new),
            Fate::Wiped => (Vector::default(), Generations::default(), true),
            Fate::RolledBack => (founding(), Generations::default(), !process.has_caught_up),
        };
        process.open(Stream { seat, start }, held, logged);
        if is_new {
            process.roster.begin_empty();
        }
        if is_confirmed {
            process.roster.confirm_seats(&self.generations);
        }
        if bounds.impatient && (process.has_caught_up || bounds.rushes_new_holders) {
            process.roster.stop_waiting();
        }
        process.roster.synced(false);
    }

    /// Tells whether the status was sent, which takes a sender that still runs.
    fn send_status(&mut self, from: usize, to: usize) -> bool {
        let sender = self.processes[from].roster.clone();
        if !sender.is_replaced() && from != to {
            self.processes[to].roster.hear(sender.me(), sender.status());
            self.processes[to].roster.synced(false);
        }
        !sender.is_replaced()
    }

    fn ask(&mut self, asker: usize, peer: usize) {
        let (asking, asked) = (
            self.processes[asker].roster.clone(),
            &mut self.processes[peer].roster,
        );
        if asking.is_replaced() {
            return;
        } else if asked.status().caught_up {
            self.send_status(asker, peer);
        } else {
            // It logs the starts and the moves. Its own catching up goes by its own questions.
            for head in asking.held().heads() {
                asked.hold(EntryId { number: 0, ..head });
            }
            asked.learn(&asking.generations());
            asked.synced(false);
        }
        if self.send_status(peer, asker) && self.processes[peer].holds() {
            self.processes[asker].hold();
        }
    }

    /// Lets the deciders decide and control count, and forgets what can no longer matter.
    fn settle(&mut self, bounds: &Reseating) {
        let mut record = Vector::default();
        record.raise(RECORD);
        let decides = |it: &Process| it.seat().index() == DECIDER && !it.roster.is_replaced();
        let saves = |it: &Process| decides(it) && it.roster.saved_by(&record).is_some();
        self.saved |= self.processes.iter().any(saves);
        for at in 0..self.processes.len() {
            let (old, is_current) = (
                self.processes[at].roster.clone(),
                self.is_current(&self.processes[at]),
            );
            let (process, status) = (&mut self.processes[at], old.status());
            process.has_caught_up |= status.caught_up && !old.is_replaced();
            let is_whole = status.caught_up || (bounds.rushes_new_holders && status.acknowledges);
            self.lost[process.seat().index()] &= !(is_current && is_whole && !old.is_replaced());
            if old.is_replaced() && is_current {
                process.last_standing.get_or_insert(old.standing());
            }
            if old.is_replaced() || (status.caught_up && (self.saved || !decides(process))) {
                process.open(old.me(), old.held().clone(), old.generations());
                process.roster.found();
            }
        }
    }

    fn read_is_wrong(&self) -> bool {
        let denials = (self.processes.iter()).filter_map(|it| Some((it.seat(), it.denial?)));
        let mut read = BestRead::new(REPLICAS, None);
        for (seat, generations) in denials {
            let (best, settled) = (None, true);
            read.answer(
                seat,
                BestAnswer {
                    best,
                    settled,
                    generations,
                },
            );
        }
        !read.best().stale
    }
}

impl Reseating {
    /// The property that is promise 1.
    pub const THREE_COPIES: &str =
        "a saved record is on three current holders, less those that are lost";
    /// What is left of it without any count of losses.
    pub const ONE_COPY: &str = "a saved record is on a current holder";
    /// The property of reads.
    pub const FRESH_READ: &str = "a fresh read finds a saved selection";

    fn faults(&self, state: &State, actions: &mut Vec<Action>) {
        for (at, process) in state.processes.iter().enumerate() {
            let (seat, is_current) = (process.seat().index(), state.is_current(process));
            // Seats 1 to 4 are alike, so any run can be renamed to one that strikes them in order.
            if seat > 1 && state.starts[seat - 1] == 0 {
                continue;
            }
            let lost = (0..REPLICAS)
                .filter(|&it| state.lost[it] || it == seat)
                .count();
            if is_current
                && state.moves() < self.moves
                && lost <= MAX_LOST_DISKS + usize::from(self.moves_a_third)
            {
                actions.push(Action::Move(process.seat()));
            }
            for fate in [Fate::RolledBack, Fate::Kept, Fate::Wiped] {
                if state.restarts < self.restarts
                    && (fate == Fate::RolledBack || !self.quick)
                    && (fate == Fate::Kept || !is_current || lost <= MAX_LOST_DISKS)
                {
                    actions.push(Action::Restart(at, fate, false));
                    actions.extend(is_current.then_some(Action::Restart(at, fate, true)));
                }
            }
        }
    }
}

impl Model for Reseating {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let founder = |seat| Process {
            roster: roster(first_start(seat), founding(), true),
            assignment: Generations::default(),
            has_caught_up: true,
            last_standing: None,
            denial: None,
        };
        let mut state = State {
            processes: (0..REPLICAS).map(founder).collect(),
            generations: Generations::default(),
            lost: [false; REPLICAS],
            starts: [0; REPLICAS],
            restarts: 0,
            saved: false,
        };
        state.settle(self);
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.faults(state, actions);
        if state.is_recovered() {
            let is_due =
                |it: &Process| state.is_current(it) && it.assignment.of(it.seat()) < STRIDE;
            actions.extend(state.processes.iter().positions(is_due).map(Action::Follow));
        } else if self.recovers {
            actions.push(Action::Recover);
        }
        let running =
            || (state.processes.iter().enumerate()).filter(|(_, it)| !it.roster.is_replaced());
        for (at, process) in running() {
            let status = process.roster.status();
            let peers = || {
                running()
                    .filter(|(_, it)| it.seat() != process.seat())
                    .map(|it| it.0)
            };
            if !status.caught_up && self.quick {
                let sets = peers().combinations(3).chain(peers().combinations(4));
                let is_apart = |set: &Vec<usize>| {
                    set.iter()
                        .map(|&it| state.processes[it].seat())
                        .all_unique()
                };
                actions.extend(sets.filter(is_apart).map(|set| Action::CatchUp(at, set)));
            } else if !status.caught_up {
                actions.extend(peers().map(|peer| Action::Ask(at, peer)));
            }
            if status.acknowledges && !state.saved {
                let decides = |&it: &usize| state.processes[it].seat().index() == DECIDER;
                let deciders = peers().chain([at]).filter(decides);
                actions.extend(deciders.map(|decider| Action::Acknowledge(at, decider)));
            }
            if status.caught_up && state.saved && !process.holds() && process.denial.is_none() {
                actions.push(Action::Answer(at));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        #[cfg(debug_assertions)]
        regraft_store::planted::plant(self.bug);
        let mut next = state.clone();
        match action {
            Action::Move(seat) => {
                let mut process = next.holders().find(|it| it.seat() == seat)?.clone();
                next.generations = next.generations.with_moved(seat);
                process.assignment.0[seat.index()] = next.generations.of(seat);
                (process.has_caught_up, process.denial) = (false, None);
                next.processes.push(process);
                next.start(state.processes.len(), Fate::Wiped, true, self);
            }
            Action::Restart(at, fate, is_confirmed) => {
                next.restarts += 1;
                next.start(at, fate, is_confirmed, self);
            }
            Action::Recover => next.generations.0 = next.generations.0.map(|it| it + STRIDE),
            Action::Follow(at) => next.follow(at, self),
            Action::Ask(asker, peer) => next.ask(asker, peer),
            Action::CatchUp(asker, peers) => {
                (peers.iter().chain(&peers)).for_each(|&peer| next.ask(asker, peer));
                let standing = |state: &State| {
                    let status = state.processes[asker].roster.status();
                    (status.acknowledges, status.caught_up)
                };
                if standing(&next) == standing(state) {
                    return None;
                }
            }
            Action::Acknowledge(at, decider) => {
                next.processes[at].hold();
                next.send_status(at, decider);
            }
            Action::Answer(at) => {
                next.processes[at].denial = Some(next.processes[at].roster.generations());
            }
        }
        next.settle(self);
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(Self::THREE_COPIES, |_, state: &State| {
                let counts = |it: &&Process| it.holds() || state.lost[it.seat().index()];
                !state.saved || state.holders().filter(counts).count() >= quorum(REPLICAS)
            }),
            Property::always(Self::FRESH_READ, |_, state: &State| !state.read_is_wrong()),
            Property::always(Self::ONE_COPY, |_, state: &State| {
                !state.saved || state.holders().any(Process::holds)
            }),
            Property::sometimes(
                "all catch up after every fault",
                |bounds: &Self, state: &State| {
                    state.saved
                        && (state.moves(), state.restarts) == (bounds.moves, bounds.restarts)
                        && state.is_recovered() == bounds.recovers
                        && state.holders().all(|it| it.roster.status().caught_up)
                },
            ),
        ]
    }
}
