//! A group that goes on as its own successor, while all of its former holders run on.
//!
//! Control raises every generation at once. Each holder hears of that at any later time, and acknowledges
//! in the old generation until then. A former holder then merges its log. Any two of the five old disks
//! may have gone back meanwhile, unnoticed.

use regraft_store::protocol::{Roster, Stream, Vector};
use regraft_store::{BestAnswer, BestRead, Generations, Machines, Seat, StartId, quorum};
use stateright::{Model, Property};

use super::{MAX_LOST_DISKS, RECORD, REPLICAS, founding};

const RAISED: Generations = Generations([1; REPLICAS]);

/// The shape of one succession, and the rules that are followed.
#[derive(Debug, Clone, Copy, Default)]
pub struct Succession {
    /// So many of the first seats keep their nodes and logs.
    pub survivors: usize,
    /// A mistake: reads are fresh while so many former holders are unheard.
    pub ignored: usize,
    /// Another: a holder waits for the first survivor alone.
    pub awaits_one: bool,
}

/// One step. The numbers are seats.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Action {
    /// An old holder syncs the record, and acknowledges it.
    Acknowledge(usize),
    /// It hears of the succession and stops, with its disk kept or not.
    Stop(usize, bool),
    /// A holder of the new generation starts.
    Open(usize),
    /// It copies from these peers, a bit for each, if that lets it catch up.
    CatchUp(usize, u8),
    /// One that has caught up copies the record from another.
    Copy(usize),
    /// A former holder offers its log to a current one.
    Offer(usize, usize),
    /// It tells control that three have acknowledged all of it.
    Release(usize),
}

/// The whole system.
#[derive(Debug, Clone, Default, PartialEq, Hash)]
pub struct State {
    /// Of the old holders, by seat.
    has_acknowledged: [bool; REPLICAS],
    holds: [bool; REPLICAS],
    has_stopped: [bool; REPLICAS],
    is_released: [bool; REPLICAS],
    successors: [Option<Roster>; REPLICAS],
}

fn count(all: [bool; REPLICAS]) -> usize {
    all.into_iter().filter(|&it| it).count()
}

impl State {
    fn ready(&self) -> impl Iterator<Item = &Roster> {
        self.successors
            .iter()
            .flatten()
            .filter(|it| it.status().caught_up)
    }

    fn is_saved(&self) -> bool {
        count(self.has_acknowledged) >= quorum(REPLICAS)
    }

    fn majority_denies(&self) -> bool {
        let mut read = BestRead::new(REPLICAS, None);
        for roster in self.ready().filter(|it| !it.held().holds(RECORD)) {
            let answer = BestAnswer {
                best: None,
                settled: true,
                generations: roster.generations(),
            };
            read.answer(roster.me().seat, answer);
        }
        !read.best().stale
    }
}

fn reopened(seat: usize, holds: bool) -> Roster {
    let me = Stream {
        seat: Seat(seat as u8),
        start: StartId(1),
    };
    let mut roster =
        Roster::new(me, Machines::apart(REPLICAS), Vector::default()).seated(RAISED, true);
    // Starts are not what this model is about, so each knows them all.
    for seat in (0..REPLICAS as u8).map(Seat) {
        let stream = Stream { seat, ..me };
        roster.hold(regraft_store::protocol::EntryId { stream, number: 0 });
    }
    founding()
        .heads()
        .chain(holds.then_some(RECORD))
        .for_each(|it| roster.hold(it));
    roster
}

impl Succession {
    /// The property of reads.
    pub const FRESH_READ: &str = "a fresh read of a successor finds what was saved before it";

    fn may_lack_saved(&self, state: &State) -> bool {
        REPLICAS - self.survivors - count(state.is_released) > self.ignored
    }
}

impl Model for Succession {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let open = |state, seat| self.next_state(&state, Action::Open(seat));
        Vec::from_iter((self.survivors..REPLICAS).try_fold(State::default(), open))
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let open = || (0..REPLICAS).filter(|&it| state.successors[it].is_some());
        let copies = state.ready().filter(|it| it.held().holds(RECORD)).count();
        for seat in 0..REPLICAS {
            let (survives, has_stopped) = (seat < self.survivors, state.has_stopped[seat]);
            if !has_stopped {
                let may_lose = count(state.has_acknowledged) - count(state.holds) < MAX_LOST_DISKS;
                actions.extend([
                    Action::Acknowledge(seat),
                    Action::Stop(seat, true),
                    Action::Stop(seat, !may_lose),
                ]);
            } else if !survives && !state.is_released[seat] {
                actions.extend(
                    open()
                        .filter(|_| state.holds[seat])
                        .map(|to| Action::Offer(seat, to)),
                );
                let takers = if state.holds[seat] {
                    copies
                } else {
                    state.ready().count()
                };
                actions.extend((takers >= quorum(REPLICAS)).then_some(Action::Release(seat)));
            }
            let peers: u8 = open().filter(|&it| it != seat).map(|it| 1 << it).sum();
            match &state.successors[seat] {
                Some(it) if it.status().caught_up => {
                    actions.extend((copies > 0).then_some(Action::Copy(seat)))
                }
                Some(_) => actions.extend(
                    (0..=peers)
                        .filter(|it| it & peers == *it)
                        .map(|it| Action::CatchUp(seat, it)),
                ),
                None => actions.extend(has_stopped.then_some(Action::Open(seat))),
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            // Former holders are alike, so any run can be renamed to one in which they acknowledge in order.
            Action::Acknowledge(seat)
                if seat > self.survivors && !state.has_acknowledged[seat - 1] =>
            {
                return None;
            }
            Action::Acknowledge(seat) => {
                (next.has_acknowledged[seat], next.holds[seat]) = (true, true)
            }
            Action::Stop(seat, is_kept) => {
                next.has_stopped[seat] = true;
                next.holds[seat] &= is_kept;
            }
            Action::Open(seat) => {
                let mut roster = reopened(seat, seat < self.survivors && state.holds[seat]);
                if seat >= self.survivors {
                    roster.begin_empty();
                }
                let awaited = if self.awaits_one { 1 } else { self.survivors };
                roster.succeed(&Vec::from_iter((0..awaited as u8).map(Seat)));
                next.successors[seat] = Some(roster);
            }
            Action::CatchUp(seat, peers) => {
                let roster = next.successors[seat].as_mut()?;
                for peer in state
                    .successors
                    .iter()
                    .flatten()
                    .filter(|it| peers >> it.me().seat.0 & 1 == 1)
                {
                    roster.hear(peer.me(), peer.status());
                    peer.held().heads().for_each(|it| roster.hold(it));
                }
                roster.synced(false);
                roster.status().caught_up.then_some(())?;
            }
            Action::Copy(seat) | Action::Offer(_, seat) => next.successors[seat]
                .as_mut()
                .filter(|it| it.status().caught_up && !it.held().holds(RECORD))?
                .hold(RECORD),
            Action::Release(seat) => next.is_released[seat] = true,
        }
        for (seat, successor) in next.successors.iter_mut().enumerate() {
            let Some(successor) = successor else { continue };
            successor.synced(false);
            // What it has heard no longer matters.
            if successor.status().caught_up {
                *successor = reopened(seat, successor.held().holds(RECORD));
                successor.synced(false);
                successor.found();
            }
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(Self::FRESH_READ, |rules: &Self, state: &State| {
                !state.is_saved() || rules.may_lack_saved(state) || !state.majority_denies()
            }),
            Property::sometimes(
                "all five are ready and fresh",
                |rules: &Self, state: &State| {
                    state.is_saved()
                        && !rules.may_lack_saved(state)
                        && state.ready().count() == REPLICAS
                },
            ),
        ]
    }
}
