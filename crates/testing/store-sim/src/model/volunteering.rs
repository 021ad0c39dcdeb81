//! A group whose five holders all pass for new disks, and of which control counts none.
//!
//! Each disk is empty, has the root, or has the record too. So has that of a former holder, and at least one has the
//! record. Replicas copy in any order, and the store's own [`Roster`] says when one has caught up. Control's part is
//! written out here. Holders may miss the head start of the first successor, as those do that restart.

use itertools::Itertools;
use regraft_store::protocol::{EntryId, Roster, Stream, Vector};
use regraft_store::{Generations, Machines, Seat, StartId};
use stateright::{Model, Property};

use super::{RECORD, REPLICAS, first_start};

const ROOT: EntryId = EntryId {
    stream: first_start(1),
    number: 1,
};
const MAJORITY: usize = REPLICAS / 2 + 1;

/// A rule that is left out.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Mistake {
    /// No replica volunteers.
    NoVolunteer,
    /// One with an empty disk may.
    EmptyVolunteer,
    /// The former holder is not waited for.
    FormerIgnored,
    /// A holder is heard once it has caught up, though its own log is not saved.
    HeardUnsaved,
}

/// The rules that are followed.
#[derive(Debug, Clone, Copy, Default)]
pub struct Volunteering {
    /// Whether holders may miss the first head start. Most states come of that.
    pub restarts: bool,
    /// The rule that is left out, if any.
    pub mistake: Option<Mistake>,
}

/// What a disk holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Log {
    /// Nothing.
    Empty,
    /// The root.
    Rooted,
    /// The root and the record.
    Whole,
}

/// One step. The numbers are seats.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Action {
    /// A holder takes this from a peer, or from the former holder.
    Copy(usize, Log),
    /// It copies from these peers, a bit for each, if that lets it catch up.
    CatchUp(usize, u8),
    /// Control counts it, for want of another.
    Volunteer(usize),
    /// Control makes a successor, whose head start these seats miss.
    Succeed(u8),
    /// A holder tells control that it has caught up, and that the log with which it began is saved.
    Report(usize),
    /// The former holder tells control that its log is saved.
    Release,
}

#[derive(Debug, Clone, Copy, PartialEq, Hash)]
struct Holder {
    log: Log,
    first_log: Log,
    is_new: bool,
    has_head_start: bool,
    has_caught_up: bool,
    is_counted: bool,
    is_unheard: bool,
}

/// The whole system.
#[derive(Debug, Clone, PartialEq, Hash)]
pub struct State {
    holders: [Holder; REPLICAS],
    /// Until it is released.
    former: Option<Log>,
    is_former_unheard: bool,
    successors: u32,
    survivors: Vec<Seat>,
}

impl State {
    fn count(&self, test: impl Fn(&Holder) -> bool) -> usize {
        self.holders.iter().filter(|it| test(it)).count()
    }

    fn is_saved(&self, log: Log) -> bool {
        self.count(|it| it.has_caught_up && it.log >= log) >= MAJORITY
    }

    fn may_lack_saved(&self) -> bool {
        self.is_former_unheard || self.count(|it| it.is_unheard) > 0
    }

    fn is_whole(&self) -> bool {
        let is_whole = |it: &Holder| it.has_caught_up && it.is_counted && it.log == Log::Whole;
        self.count(is_whole) == REPLICAS && !self.may_lack_saved()
    }

    /// Starts are not what this model is about, so each replica knows them all.
    fn roster(&self, seat: usize) -> Roster {
        let start = |seat: usize| Stream {
            seat: Seat(seat as u8),
            start: StartId(1),
        };
        let generations = Generations([1 + self.successors; REPLICAS]);
        let mut roster = Roster::new(start(seat), Machines::apart(REPLICAS), Vector::default())
            .seated(generations, true);
        let starts = (0..REPLICAS).flat_map(|it| [first_start(it), start(it)]);
        starts.for_each(|stream| roster.hold(EntryId { stream, number: 0 }));
        let holder = &self.holders[seat];
        (entries(holder.log).iter()).for_each(|&it| roster.hold(it));
        if holder.is_new {
            roster.begin_empty();
        }
        if holder.has_head_start {
            roster.succeed(&self.survivors);
        }
        if holder.has_caught_up {
            roster.found();
        }
        roster.synced(false);
        roster
    }

    fn catch_up(&mut self, seat: usize, peers: u8) -> Option<()> {
        let (mut roster, mut log) = (self.roster(seat), self.holders[seat].log);
        for at in (0..REPLICAS).filter(|it| peers >> it & 1 == 1) {
            let peer = self.roster(at);
            roster.hear(peer.me(), peer.status());
            log = log.max(self.holders[at].log);
        }
        entries(log).iter().for_each(|&it| roster.hold(it));
        roster.synced(false);
        let holder = &mut self.holders[seat];
        (holder.log, holder.has_caught_up, holder.is_new) = (log, true, false);
        holder.has_head_start = false;
        roster.status().caught_up.then_some(())
    }

    fn succeed(&mut self, restarted: u8) {
        self.successors += 1;
        let counted = self.holders.iter().positions(|it| it.is_counted);
        self.survivors = counted.map(|it| Seat(it as u8)).collect();
        for (seat, holder) in self.holders.iter_mut().enumerate() {
            (holder.first_log, holder.has_caught_up) = (holder.log, false);
            (holder.is_new, holder.is_unheard) = (!holder.is_counted, !holder.is_counted);
            holder.has_head_start = restarted >> seat & 1 == 0;
        }
    }
}

fn entries(log: Log) -> &'static [EntryId] {
    &[ROOT, RECORD][..log as usize]
}

impl Volunteering {
    /// The property of reads.
    pub const FRESH_READ: &str = "a fresh read finds a record that any holder has had";
    /// The property of empty disks.
    pub const NOT_EMPTY: &str = "no replica catches up with nothing";
    /// No step can be undone, so every run ends, and this says how.
    pub const NO_DEAD_END: &str = "some step is left until all five have caught up with the record";

    fn errs(&self, mistake: Mistake) -> bool {
        self.mistake == Some(mistake)
    }
}

impl Model for Volunteering {
    type State = State;
    type Action = Action;

    /// Holders are alike, so only the order of their logs is left out.
    fn init_states(&self) -> Vec<State> {
        const LOGS: [Log; 3] = [Log::Empty, Log::Rooted, Log::Whole];
        let holder = |log| Holder {
            log,
            first_log: log,
            is_new: true,
            has_head_start: false,
            has_caught_up: false,
            is_counted: false,
            is_unheard: false,
        };
        let logs = LOGS.into_iter().combinations_with_replacement(REPLICAS);
        logs.cartesian_product([None, Some(Log::Whole)])
            .filter(|(logs, former)| former.is_some() || logs.contains(&Log::Whole))
            .map(|(logs, former)| State {
                holders: std::array::from_fn(|seat| holder(logs[seat])),
                former,
                is_former_unheard: false,
                successors: 0,
                survivors: Vec::new(),
            })
            .collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let counted = state.count(|it| it.is_counted);
        let logs = state.holders.iter().map(|it| it.log).chain(state.former);
        for (seat, holder) in state.holders.iter().enumerate() {
            let longer = logs.clone().filter(|&it| it > holder.log).unique();
            actions.extend(longer.map(|it| Action::Copy(seat, it)));
            if !holder.has_caught_up {
                let sets = (0..1 << REPLICAS).filter(|it| it >> seat & 1 == 0);
                actions.extend(sets.map(|it| Action::CatchUp(seat, it)));
            }
            let has_log = holder.log > Log::Empty || self.errs(Mistake::EmptyVolunteer);
            if counted == 0 && has_log && !self.errs(Mistake::NoVolunteer) {
                actions.push(Action::Volunteer(seat));
            }
            let is_early = self.errs(Mistake::HeardUnsaved);
            let awaited = if is_early {
                Log::Empty
            } else {
                holder.first_log
            };
            if holder.has_caught_up && !holder.is_counted && state.is_saved(awaited) {
                actions.push(Action::Report(seat));
            }
        }
        match state.successors {
            _ if !(1..MAJORITY).contains(&counted) => {}
            0 if !self.restarts => actions.push(Action::Succeed(0)),
            0 => actions.extend([0, 0b1, 0b11, 0b111, 0b11111].map(Action::Succeed)),
            1 if self.restarts => actions.push(Action::Succeed(0)),
            _ => {}
        }
        if state.former.is_some_and(|it| state.is_saved(it)) {
            actions.push(Action::Release);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Copy(seat, log) => next.holders[seat].log = log,
            Action::CatchUp(seat, peers) => next.catch_up(seat, peers)?,
            Action::Volunteer(seat) => {
                next.holders[seat].is_counted = true;
                next.is_former_unheard =
                    next.former.is_some() && !self.errs(Mistake::FormerIgnored);
            }
            Action::Succeed(restarted) => next.succeed(restarted),
            Action::Report(seat) => {
                let holder = &mut next.holders[seat];
                (holder.is_counted, holder.is_unheard) = (true, false);
            }
            Action::Release => (next.former, next.is_former_unheard) = (None, false),
        }
        // It matters only until the holder is counted.
        for holder in next.holders.iter_mut().filter(|it| it.is_counted) {
            holder.first_log = Log::Empty;
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(Self::FRESH_READ, |_, state: &State| {
                let denials = state.count(|it| it.has_caught_up && it.log < Log::Whole);
                state.may_lack_saved() || denials < MAJORITY
            }),
            Property::always(Self::NOT_EMPTY, |_, state: &State| {
                state.count(|it| it.has_caught_up && it.log == Log::Empty) == 0
            }),
            Property::always(Self::NO_DEAD_END, |rules: &Self, state: &State| {
                let mut actions = Vec::new();
                rules.actions(state, &mut actions);
                let moves = |action| rules.next_state(state, action).is_some();
                state.is_whole() || actions.into_iter().any(moves)
            }),
        ]
    }
}
