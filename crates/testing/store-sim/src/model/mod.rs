//! A model check of saving, catch-up and reading the best, over the store's own [`Roster`].
//!
//! There are five replicas and one record, a selection. Replica 0 decides whether it is saved, on
//! acknowledgements that it may keep for any length of time. Replicas restart, with or without their
//! disks, and catch up one question at a time. A client reads the best one answer at a time.
//!
//! To keep the states countable, a replica syncs as soon as it learns anything, a question and its
//! answer are one step, and only [`Bounds::late_statuses`] messages arrive late. The simulation has
//! none of these limits.

pub mod reseating;
mod straggler;
mod succession;
mod symmetry;
pub mod volunteering;

use std::cmp::Reverse;

use regraft_circuit::Cost;
use regraft_diff::{Rank, SelectionId};
use regraft_store::protocol::{EntryId, Roster, Status, Stream, Vector};
use regraft_store::{BestAnswer, BestRead, Machines, Seat, StartId, quorum};
use stateright::{Model, Property};

pub use self::reseating::Reseating;
pub use self::straggler::Straggler;
pub use self::succession::Succession;
pub use self::volunteering::Volunteering;

const REPLICAS: usize = 5;
const DECIDER: usize = 0;
const MAX_LOST_DISKS: usize = 2;
const RECORD: EntryId = EntryId {
    stream: first_start(DECIDER),
    number: 1,
};

const fn first_start(seat: usize) -> Stream {
    Stream {
        seat: Seat(seat as u8),
        start: StartId(0),
    }
}

/// How much may go wrong in one run.
#[derive(Debug, Clone, Copy, Default)]
pub struct Bounds {
    /// How often a single replica restarts with its disk kept, wiped or rolled back. At most two
    /// disks are lost at any one time.
    pub restarts: u8,
    /// Whether all five may restart at once, with up to two disks wiped. They then catch up in any
    /// order, one after another.
    pub blackout: bool,
    /// How many acknowledgements may be held back, to arrive at any later time and at any start.
    pub late_statuses: u8,
    /// Leaves out most states, for a run of seconds: a single restart always wipes, replicas always
    /// catch up one after another, and a blackout comes only after the save.
    pub quick: bool,
    /// Whether replicas go on as soon as they have copied from all peers but one, whatever their disks.
    pub impatient: bool,
    /// Leaves out the client's read, and with it most states.
    pub no_read: bool,
    /// The bug to give the replicas.
    #[cfg(debug_assertions)]
    pub bug: Option<regraft_store::planted::Bug>,
}

/// What a restart does to a disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Fate {
    /// It is intact.
    Kept,
    /// It is empty.
    Wiped,
    /// It is as it was when the group was founded.
    RolledBack,
}

/// One step. The numbers are seats.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Action {
    /// A replica syncs the record, and its status reaches the decider.
    Acknowledge(usize),
    /// A replica syncs the record, and its status is held back.
    AcknowledgeLate(usize),
    /// The oldest status that was held back reaches the decider.
    Deliver,
    /// A replica restarts.
    Restart(usize, Fate),
    /// All restart, and those with these bits set are wiped.
    Blackout(u8),
    /// The first replica, which is catching up, tells the second of its start and copies from it.
    Ask(usize, usize),
    /// A replica answers the client's read.
    Answer(usize),
}

/// The whole system.
#[derive(Debug, Clone, PartialEq)]
pub struct State {
    rosters: [Roster; REPLICAS],
    /// Whose disk has been lost, and not made good by catching up.
    lost: [bool; REPLICAS],
    late: Vec<(Stream, Status)>,
    late_left: u8,
    restarts_left: u8,
    blackout_left: bool,
    /// Whether a blackout was the last fault, so that every start is final and none has heard an older.
    is_calm: bool,
    /// The replica that is part-way through catching up, if they take turns.
    turn: Option<usize>,

    losses: u8,
    saved: bool,
    /// The replicas that have told a read, begun after the save, that they hold nothing.
    denials: [bool; REPLICAS],
}

fn founding() -> Vector {
    let mut starts = Vector::default();
    (0..REPLICAS).for_each(|seat| {
        starts.raise(EntryId {
            stream: first_start(seat),
            number: 0,
        })
    });
    starts
}

/// A replica that has synced `held` and remembers no peer's status.
fn roster(me: Stream, held: Vector, caught_up: bool) -> Roster {
    let mut roster = Roster::new(me, Machines::apart(REPLICAS), held);
    roster.synced(false);
    if caught_up {
        roster.found();
    }
    roster
}

impl State {
    fn holds(&self, seat: usize) -> bool {
        self.rosters[seat].held().holds(RECORD)
    }

    fn is_caught_up(&self, seat: usize) -> bool {
        self.rosters[seat].status().caught_up
    }

    fn acknowledges(&self, seat: usize) -> bool {
        self.rosters[seat].status().acknowledges
    }

    fn status(&self, seat: usize) -> (Stream, Status) {
        (self.rosters[seat].me(), self.rosters[seat].status().clone())
    }

    fn hold(&mut self, seat: usize) {
        self.rosters[seat].hold(RECORD);
        self.rosters[seat].synced(false);
    }

    fn hear(&mut self, seat: usize, (from, status): &(Stream, Status)) {
        if from.seat.index() != seat {
            self.rosters[seat].hear(*from, status);
            self.rosters[seat].synced(false);
        }
    }

    fn restart(&mut self, seat: usize, fate: Fate, bounds: &Bounds) {
        let old = &self.rosters[seat];
        let me = Stream {
            start: StartId(old.me().start.0 + 1),
            ..old.me()
        };
        let held = match fate {
            Fate::Kept => old.held().clone(),
            Fate::Wiped => Vector::default(),
            Fate::RolledBack => founding(),
        };
        self.rosters[seat] = roster(me, held, false);
        if bounds.impatient {
            self.rosters[seat].stop_waiting();
        }
        self.lost[seat] |= fate != Fate::Kept;
        self.losses += u8::from(fate != Fate::Kept);
    }

    fn ask(&mut self, asker: usize, peer: usize) {
        if self.is_caught_up(peer) {
            self.hear(peer, &self.status(asker));
        } else {
            // It records the starts. Its own catching up goes by its own questions.
            for head in self.status(asker).1.synced.heads() {
                self.rosters[peer].hold(EntryId { number: 0, ..head });
            }
            self.rosters[peer].synced(false);
        }
        self.hear(asker, &self.status(peer));
        if self.holds(peer) {
            self.hold(asker);
        }
        self.turn = (!self.acknowledges(asker)).then_some(asker);
    }

    /// Lets the decider decide, and forgets what can no longer matter.
    fn settle(&mut self, bounds: &Bounds) {
        let mut record = Vector::default();
        record.raise(RECORD);
        self.saved |= self.rosters[DECIDER].saved_by(&record).is_some();
        for seat in 0..REPLICAS {
            if self.is_caught_up(seat) {
                self.lost[seat] = false;
                if self.saved || seat != DECIDER {
                    let old = &self.rosters[seat];
                    self.rosters[seat] = roster(old.me(), old.held().clone(), true);
                }
            }
        }
        if self.saved {
            (self.late, self.late_left) = (Vec::new(), 0);
        }
        self.turn = self.turn.filter(|_| bounds.blackout || bounds.quick);
    }

    /// Whether no step can break a promise any more. With no fault left no disk loses the record, and
    /// only a replica without it can deny it.
    fn is_beyond_harm(&self) -> bool {
        let is_sure = |&seat: &usize| self.holds(seat) && !self.denials[seat];
        self.is_calm && self.saved && (0..REPLICAS).filter(is_sure).count() >= quorum(REPLICAS)
    }

    fn read_is_wrong(&self) -> bool {
        let record = Rank {
            cost: Cost::default(),
            number: Reverse(1),
            id: SelectionId::default(),
        };
        let mut read = BestRead::new(REPLICAS, None);
        for seat in (0..REPLICAS).filter(|&seat| self.denials[seat]) {
            read.answer(
                Seat(seat as u8),
                BestAnswer {
                    best: None,
                    settled: true,
                    ..BestAnswer::default()
                },
            );
        }
        !read.best().stale && read.best().rank != Some(record)
    }
}

impl Model for Bounds {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            rosters: std::array::from_fn(|seat| roster(first_start(seat), founding(), true)),
            lost: [false; REPLICAS],
            late: Vec::new(),
            late_left: self.late_statuses,
            restarts_left: self.restarts,
            blackout_left: self.blackout,
            is_calm: false,
            turn: None,

            losses: 0,
            saved: false,
            denials: [false; REPLICAS],
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let lost = |also: &dyn Fn(usize) -> bool| {
            (0..REPLICAS)
                .filter(|&at| state.lost[at] || also(at))
                .count()
        };
        for seat in 0..REPLICAS {
            if !state.is_caught_up(seat) && state.turn.is_none_or(|turn| turn == seat) {
                actions.extend(
                    (0..REPLICAS)
                        .filter(|&peer| peer != seat)
                        .map(|peer| Action::Ask(seat, peer)),
                );
            }
            if state.acknowledges(seat) && !state.saved {
                actions.push(Action::Acknowledge(seat));
                actions.extend(
                    (state.late_left > 0 && seat != DECIDER)
                        .then_some(Action::AcknowledgeLate(seat)),
                );
            }
            if state.is_caught_up(seat) && state.saved && !state.holds(seat) && !self.no_read {
                actions.push(Action::Answer(seat));
            }
            if state.restarts_left > 0 {
                let may_lose = lost(&|at| at == seat) <= MAX_LOST_DISKS;
                let fates = [
                    (Fate::Kept, !self.quick),
                    (Fate::Wiped, may_lose),
                    (Fate::RolledBack, may_lose && !self.quick),
                ];
                actions.extend(
                    fates
                        .iter()
                        .filter(|fate| fate.1)
                        .map(|fate| Action::Restart(seat, fate.0)),
                );
            }
        }
        actions.extend((!state.late.is_empty()).then_some(Action::Deliver));
        if state.blackout_left && (state.saved || !self.quick) {
            let choices = 0..1u8 << REPLICAS;
            let allowed =
                choices.filter(|wiped| lost(&|at| wiped >> at & 1 == 1) <= MAX_LOST_DISKS);
            actions.extend(allowed.map(Action::Blackout));
        }
        if state.is_beyond_harm() {
            // One way to the end is enough to show that all catch up.
            let moves = |action: &Action| self.next_state(state, *action).is_some();
            *actions = actions.iter().copied().find(moves).into_iter().collect();
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        #[cfg(debug_assertions)]
        regraft_store::planted::plant(self.bug);
        let mut next = state.clone();
        match action {
            Action::Acknowledge(seat) => {
                next.hold(seat);
                next.hear(DECIDER, &next.status(seat));
            }
            Action::AcknowledgeLate(seat) => {
                next.hold(seat);
                next.late.push(next.status(seat));
                next.late_left -= 1;
            }
            Action::Deliver => {
                let status = next.late.remove(0);
                next.hear(DECIDER, &status);
            }
            Action::Restart(seat, fate) => {
                next.restart(seat, fate, self);
                next.restarts_left -= 1;
            }
            Action::Blackout(wiped) => {
                for seat in 0..REPLICAS {
                    next.restart(
                        seat,
                        if wiped >> seat & 1 == 1 {
                            Fate::Wiped
                        } else {
                            Fate::Kept
                        },
                        self,
                    );
                }
                (next.blackout_left, next.turn) = (false, None);
                next.is_calm = next.restarts_left == 0;
            }
            Action::Ask(asker, peer) => next.ask(asker, peer),
            Action::Answer(seat) => next.denials[seat] = true,
        }
        next.settle(self);
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(
                "a saved record is on three disks, less those that are lost",
                |_, state: &State| {
                    let copies =
                        (0..REPLICAS).filter(|&seat| state.holds(seat) || state.lost[seat]);
                    !state.saved || copies.count() >= quorum(REPLICAS)
                },
            ),
            Property::always(
                "a fresh read finds a saved selection",
                |_, state: &State| !state.read_is_wrong(),
            ),
            Property::sometimes(
                "four go on without the fifth",
                |bounds: &Self, state: &State| {
                    let is_stale =
                        |&seat: &usize| state.acknowledges(seat) && !state.is_caught_up(seat);
                    !bounds.impatient
                        || (state.saved && (0..REPLICAS).filter(is_stale).count() >= 2)
                },
            ),
            Property::sometimes(
                "all catch up after two disks are lost",
                |_, state: &State| {
                    state.saved
                        && state.losses >= 2
                        && (0..REPLICAS).all(|seat| state.is_caught_up(seat))
                },
            ),
        ]
    }
}
