//! A walk's moves with the lanes before and after each, and trials of the walk without some of them.
//!
//! A trial plays the later moves again, but only on the wires that it has changed. A move whose own
//! gates are gone takes others like them, and one that finds none is left out too.

use std::ops::Range;

use regraft_circuit::Cost;

use super::lane_arena::{LaneArena, Span, Track};
use super::recast::{Cast, Stage};
use crate::colour::Colours;
use crate::history::{History, NONE, Usage};
use crate::lane::{first_lanes, time_order};
use crate::side::bind;

/// A search for cycles passes this many gates in the time of one move on one wire.
const GATES_A_TRACK: u64 = 16;

/// The most gates in all the lanes kept.
const MAX_STOPS: usize = 1 << 22;

/// One move.
struct Take {
    record: u32,
    /// What it does on each of its wires, as a part of [`MoveTrace::tracks`].
    tracks: Range<usize>,
    /// What its gain is worth, less its steps.
    worth: i64,
}

/// What a trial has done, until it is kept or undone.
#[derive(Default)]
struct Trial {
    /// For each wire, its lane if that is not as it was at this point of the walk.
    lanes: Vec<Option<Span>>,
    /// At least the bits of those wires.
    changed: u64,
    dropped: Vec<usize>,
    /// The takes that have other gates now.
    recast: Vec<(usize, Cast)>,
    /// The takes that need fewer swaps now, or more, and how many.
    savings: Vec<(usize, i64)>,
    /// The tracks that are different now, as they were.
    tracks: Vec<(usize, Track)>,
    /// The gates with other angles now, and their old ones.
    angles: Vec<(u32, u64)>,
}

/// See the module. Takes keep their numbers when others are dropped.
pub(super) struct MoveTrace<'a, 'h> {
    pub history: &'a mut History<'h>,
    colours: &'a Colours,
    lane_arena: LaneArena<'a>,
    takes: Vec<Take>,
    tracks: Vec<Track>,
    /// For each take, the bits of its wires, or none once it is dropped.
    wires: Vec<u64>,
    /// For each gate, the take that makes it and the take that consumes it.
    makers: Vec<u32>,
    consumers: Vec<u32>,
    /// The lanes after the last move.
    ends: Vec<Span>,
    trial: Trial,
    seen: Vec<u8>,
    /// How often a move has been played on a wire, or the like of that in time.
    pub work: u64,
    budget: u64,
}

fn bit(wire: u16) -> u64 {
    1 << (wire % 64)
}

impl<'a, 'h> MoveTrace<'a, 'h> {
    /// Plays the standing records. `price` tells how many steps a gain is worth. `None` if that
    /// alone would take more than the `budget` of work, or too much memory.
    pub fn new(
        history: &'a mut History<'h>,
        colours: &'a Colours,
        price: fn(Cost) -> i64,
        budget: u64,
    ) -> Option<Self> {
        let mut lane_arena = LaneArena::new(colours);
        let lanes = first_lanes(history, colours);
        let mut move_trace = Self {
            colours,
            ends: lanes.iter().map(|lane| lane_arena.keep(lane)).collect(),
            lane_arena,
            takes: Vec::new(),
            tracks: Vec::new(),
            wires: Vec::new(),
            makers: vec![NONE; history.gates.len()],
            consumers: vec![NONE; history.gates.len()],
            trial: Trial {
                lanes: vec![None; history.wires],
                ..Trial::default()
            },
            seen: vec![0; history.gates.len()],
            work: 0,
            budget,
            history,
        };
        for record in move_trace.history.standing() {
            let gates = move_trace.history.library.gate_set();
            move_trace.add(record, price(move_trace.history.rule(record).gain(gates)));
            (!move_trace.is_spent()).then_some(())?;
        }
        Some(move_trace)
    }

    fn add(&mut self, record: u32, gain: i64) {
        let (usage, number) = (self.history.usage(record), self.takes.len() as u32);
        let (first, mut worth, mut wires) = (self.tracks.len(), gain - 1, 0);
        for wire in self.history.wires_of(record) {
            let end = &mut self.ends[usize::from(wire)];
            let track = self.lane_arena.play(self.history, &usage, wire, *end);
            let track = track.expect("the eraser keeps every move possible");
            (*end, worth, wires) = (track.after, worth - track.swaps(), wires | bit(wire));
            self.tracks.push(track);
            self.work += 2;
        }
        (usage.consumed.iter()).for_each(|&gate| self.consumers[gate as usize] = number);
        (usage.made).for_each(|gate| self.makers[gate as usize] = number);
        self.wires.push(wires);
        self.takes.push(Take {
            record,
            tracks: first..self.tracks.len(),
            worth,
        });
    }

    /// Whether no more trials are made.
    pub fn is_spent(&self) -> bool {
        self.work > self.budget || self.lane_arena.len() > MAX_STOPS
    }

    /// How many takes there have been.
    pub fn len(&self) -> usize {
        self.takes.len()
    }

    pub fn stands(&self, take: usize) -> bool {
        self.wires[take] != 0
    }

    /// What a take's gain is worth, less its steps.
    pub fn worth(&self, take: usize) -> i64 {
        self.takes[take].worth
    }

    pub fn consumed(&self, take: usize) -> &[u32] {
        self.history.consumed(self.takes[take].record)
    }

    /// The take that made a gate, if any did.
    pub fn maker(&self, gate: u32) -> Option<usize> {
        known(self.makers[gate as usize])
    }

    /// The takes that consume what a take makes.
    pub fn children(&self, take: usize) -> impl Iterator<Item = usize> {
        let made = self.history.made(self.takes[take].record);
        made.filter_map(|gate| known(self.consumers[gate as usize]))
    }

    /// Drops some takes, which are in order, and others that cannot do without them, if they are
    /// `most` at most, and the rest is then worth more and leaves no cycle.
    pub fn try_without(&mut self, unwanted: &[usize], most: usize) -> bool {
        let length = self.lane_arena.len();
        let is_better =
            !self.is_spent() && self.replay_without(unwanted, most) && self.is_acyclic();
        if is_better {
            self.keep_trial();
        } else {
            self.lane_arena.truncate(length);
            for &(at, track) in self.trial.tracks.iter().rev() {
                self.tracks[at] = track;
            }
            for &(gate, angle) in &self.trial.angles {
                self.history.gates[gate as usize].angle = angle;
            }
        }
        self.trial.clear();
        is_better
    }

    /// Tells whether the takes that are left are worth more.
    fn replay_without(&mut self, mut unwanted: &[usize], most: usize) -> bool {
        let mut worth = 0;
        for at in unwanted[0]..self.takes.len() {
            let is_wanted = unwanted.first() != Some(&at);
            if is_wanted && self.wires[at] & self.trial.changed == 0 {
                continue;
            }
            let saving = is_wanted.then(|| self.replay(at)).flatten();
            worth += saving.unwrap_or(-self.worth(at));
            match saving {
                Some(0) => {}
                Some(saving) => self.trial.savings.push((at, saving)),
                None if self.trial.dropped.len() == most => return false,
                None => {
                    unwanted = &unwanted[usize::from(!is_wanted)..];
                    self.skip(at);
                }
            }
        }
        worth > 0
    }

    fn skip(&mut self, at: usize) {
        self.trial.dropped.push(at);
        for track in &self.tracks[self.takes[at].tracks.clone()] {
            let lane = self.trial.lane_before(track);
            self.trial.note(&self.lane_arena, track, lane);
        }
    }

    /// Plays a take on the lanes of the trial, with its own gates if it can, and returns the swaps
    /// that it saves there.
    fn replay(&mut self, at: usize) -> Option<i64> {
        if let Some(saving) = self.replay_with(at, None) {
            return Some(saving);
        }
        self.work += 4;
        let (own, tracks) = (
            self.consumed(at),
            &self.tracks[self.takes[at].tracks.clone()],
        );
        let lanes = |span: &dyn Fn(&Track) -> Span| {
            let lane = |track: &Track| (track.wire, &self.lane_arena[span(track)]);
            Stage {
                history: self.history,
                colours: self.colours,
                lanes: tracks.iter().map(lane).collect(),
            }
        };
        let place = lanes(&|track| track.before).place(own[0])?;
        let cast = lanes(&|track| self.trial.lane_before(track)).recast(own, place)?;
        let saving = (*cast != *own).then(|| self.replay_with(at, Some(&cast)))??;
        self.trial.recast.push((at, cast));
        Some(saving)
    }

    /// Changes nothing if the take cannot be played.
    #[inline]
    fn replay_with(&mut self, at: usize, cast: Option<&[u32]>) -> Option<i64> {
        let take = &self.takes[at];
        let own = self.history.usage(take.record);
        let usage = Usage {
            consumed: cast.unwrap_or(own.consumed),
            ..own
        };
        // The new tracks wait in the list for old ones until all have been made.
        let first = self.trial.tracks.len();
        let played = take.tracks.clone().try_for_each(|at| {
            let (old, lane) = (
                &self.tracks[at],
                self.trial.lanes[usize::from(self.tracks[at].wire)],
            );
            let track = match (cast, lane) {
                (None, None) => return Some(()),
                (None, Some(lane)) if usage.placed.is_empty() => self.lane_arena.repeat(old, lane),
                _ => None,
            };
            self.work += if track.is_some() { 1 } else { 2 };
            let lane = lane.unwrap_or(old.before);
            let track =
                track.or_else(|| self.lane_arena.play(self.history, &usage, old.wire, lane))?;
            self.trial.tracks.push((at, track));
            Some(())
        });
        let is_turned = |(gate, _): &(u32, u64)| usage.consumed.contains(gate);
        let has_angles = cast.is_none() && !self.trial.angles.iter().any(is_turned);
        if played.is_none() || !(has_angles || self.set_angles(take.record, cast).is_some()) {
            self.trial.tracks.truncate(first);
            return None;
        }
        let mut saving = 0;
        for place in first..self.trial.tracks.len() {
            let (at, new) = self.trial.tracks[place];
            let old = std::mem::replace(&mut self.tracks[at], new);
            self.trial.tracks[place].1 = old;
            self.trial.note(&self.lane_arena, &old, new.after);
            saving += old.swaps() - new.swaps();
        }
        Some(saving)
    }

    /// Gives the gates that a record makes their angles, if those that it consumes fit its rule.
    fn set_angles(&mut self, record: u32, cast: Option<&[u32]>) -> Option<()> {
        let (rule, cast) = (
            self.history.rule(record),
            cast.unwrap_or(self.history.consumed(record)),
        );
        let gates = cast.iter().map(|&gate| self.history.gate(gate));
        let (_, variables) = bind(
            &rule.left,
            gates.clone().map(|gate| (gate.wires, gate.angle)),
        );
        let angles = rule
            .left
            .iter()
            .map(|gate| gate.angle.eval_turns(&variables));
        angles.eq(gates.map(|gate| gate.angle)).then_some(())?;
        for (pattern, gate) in rule.right.iter().zip(self.history.made(record)) {
            let angle = pattern.angle.eval_turns(&variables);
            let old = std::mem::replace(&mut self.history.gates[gate as usize].angle, angle);
            self.trial
                .angles
                .extend((old != angle).then_some((gate, old)));
        }
        Some(())
    }

    fn is_acyclic(&mut self) -> bool {
        let ends = self.ends.iter().zip(&self.trial.lanes);
        let lanes = ends.map(|(&end, lane)| &self.lane_arena[lane.unwrap_or(end)]);
        let mut gates = 0;
        let is_acyclic = self.trial.changed == 0
            || time_order(self.history, lanes, &mut self.seen, |_| gates += 1);
        self.work += gates / GATES_A_TRACK;
        is_acyclic
    }

    fn keep_trial(&mut self) {
        let trial = &self.trial;
        let recast = trial.recast.iter().map(|(at, _)| at);
        for &at in trial.dropped.iter().chain(recast) {
            for &gate in self.history.consumed(self.takes[at].record) {
                self.consumers[gate as usize] = NONE;
            }
        }
        for &at in &trial.dropped {
            self.history.records[self.takes[at].record as usize].erased = true;
            self.wires[at] = 0;
        }
        for (at, cast) in &trial.recast {
            self.history.recast(self.takes[*at].record, cast);
            (cast.iter()).for_each(|&gate| self.consumers[gate as usize] = *at as u32);
        }
        for &(at, saving) in &trial.savings {
            self.takes[at].worth += saving;
        }
        for (end, lane) in self.ends.iter_mut().zip(&trial.lanes) {
            *end = lane.unwrap_or(*end);
        }
    }
}

fn known(take: u32) -> Option<usize> {
    (take != NONE).then_some(take as usize)
}

impl Trial {
    fn lane_before(&self, track: &Track) -> Span {
        self.lanes[usize::from(track.wire)].unwrap_or(track.before)
    }

    /// Notes the lane that is left where `old` left its own.
    #[inline]
    fn note(&mut self, lane_arena: &LaneArena, old: &Track, new: Span) {
        let lane = &lane_arena[new];
        let is_there = |&(gate, _): &(u32, u64)| lane.iter().any(|stop| stop.gate == gate);
        let is_same = *lane == lane_arena[old.after] && !self.angles.iter().any(is_there);
        self.lanes[usize::from(old.wire)] = (!is_same).then_some(new);
        let mut sharing = self
            .lanes
            .iter()
            .skip(usize::from(old.wire % 64))
            .step_by(64);
        if is_same && sharing.all(Option::is_none) {
            self.changed &= !bit(old.wire);
        } else {
            self.changed |= bit(old.wire);
        }
    }

    fn clear(&mut self) {
        self.lanes.fill(None);
        self.changed = 0;
        self.dropped.clear();
        self.recast.clear();
        self.savings.clear();
        self.tracks.clear();
        self.angles.clear();
    }
}
