//! One wire's gates, in order.
//!
//! A step needs only that its gates be neighbours on each wire; it may leave a cycle, so long as
//! the last step does not. So every wire can be replayed on its own.

use std::ops::Range;

use crate::colour::{Colour, Colours};
use crate::history::{History, Usage};

/// A gate on a wire.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Stop {
    pub gate: u32,
    pub colour: Colour,
}

impl Stop {
    /// `gate`, if it is on `wire`.
    #[inline]
    pub fn of(history: &History, colours: &Colours, gate: u32, wire: u16) -> Option<Stop> {
        let shadow = history.gate(gate);
        Some(Stop {
            gate,
            colour: colours.of(shadow.kind)[shadow.port_on(wire)?],
        })
    }
}

/// Where a gate goes when a move's gates are brought together, in the order of time. The move's own
/// gates on the wire count from 1.
type Goal = u8;

const BEFORE: Goal = 0;
const AFTER: Goal = Goal::MAX;

pub(crate) type Lane = Vec<Stop>;

/// The lanes of a history's original circuit.
pub(crate) fn first_lanes(history: &History, colours: &Colours) -> Vec<Lane> {
    let mut lanes = vec![Lane::new(); history.wires];
    for gate in 0..history.originals {
        for &wire in history.gate(gate).wires() {
            lanes[usize::from(wire)].extend(Stop::of(history, colours, gate, wire));
        }
    }
    lanes
}

/// Visits the gates of some lanes in an order that only commuting gates depart from, and tells
/// whether there is one. `seen` is scratch space, with a place for each gate of the history.
pub(crate) fn time_order<'a>(
    history: &History,
    lanes: impl Iterator<Item = &'a [Stop]> + Clone,
    seen: &mut [u8],
    mut visit: impl FnMut(u32),
) -> bool {
    (lanes.clone().flatten()).for_each(|stop| seen[stop.gate as usize] = 0);
    let runs = |lane: &'a [Stop]| lane.chunk_by(|a, b| a.colour.mixes_with(b.colour));
    let mut runs: Vec<_> = lanes.map(runs).collect();
    let mut left_in_run = vec![0; runs.len()];
    let mut cleared: Vec<usize> = (0..runs.len()).collect();
    while let Some(wire) = cleared.pop() {
        let run = runs[wire].next().unwrap_or_default();
        left_in_run[wire] = run.len();
        for &Stop { gate, .. } in run {
            let wires = history.gate(gate).wires();
            seen[gate as usize] += 1;
            if usize::from(seen[gate as usize]) == wires.len() {
                visit(gate);
                for wire in wires.iter().copied().map(usize::from) {
                    left_in_run[wire] -= 1;
                    cleared.extend((left_in_run[wire] == 0).then_some(wire));
                }
            }
        }
    }
    left_in_run.iter().all(|&left| left == 0)
}

/// The places of the run that holds the gate at `at`.
#[inline]
pub(crate) fn run_around(lane: &[Stop], at: usize) -> Range<usize> {
    let in_run = |stop: &&Stop| stop.colour.mixes_with(lane[at].colour);
    let before = lane[..at].iter().rev().take_while(in_run).count();
    at - before..at + 1 + lane[at + 1..].iter().take_while(in_run).count()
}

/// Applies moves to lanes.
pub(crate) struct Mover<'a> {
    colours: &'a Colours,
    /// One side of the move, on the wire.
    side: Vec<Stop>,
    goals: Vec<Goal>,
}

impl<'a> Mover<'a> {
    pub fn new(colours: &'a Colours) -> Self {
        Self {
            colours,
            side: Vec::new(),
            goals: Vec::new(),
        }
    }

    /// Applies the part of a move that is on `wire`, and tells `swapped` of each pair of neighbours
    /// that must first change places. Returns how many gates it leaves alone at each end of the
    /// lane. Fails, spoiling the lane, if the move's gates cannot meet.
    pub fn apply(
        &mut self,
        history: &History,
        usage: &Usage,
        (wire, lane): (u16, &mut Lane),
        mut swapped: impl FnMut(u32, u32),
    ) -> Option<[usize; 2]> {
        let colours = self.colours;
        let stop = |gate| Stop::of(history, colours, gate, wire);
        self.side.clear();
        (self.side).extend(usage.consumed.iter().copied().filter_map(stop));
        let start = self.set_goals(lane, history, usage)?;
        let stops = &mut lane[start..];
        for next in 1..self.goals.len() {
            let mut at = next;
            while at > 0 && self.goals[at - 1] > self.goals[at] {
                if !stops[at - 1].colour.mixes_with(stops[at].colour) {
                    return None;
                }
                swapped(stops[at - 1].gate, stops[at].gate);
                stops.swap(at - 1, at);
                self.goals.swap(at - 1, at);
                at -= 1;
            }
        }
        let margins = [start, lane.len() - start - self.goals.len()];
        let first = start
            + self
                .goals
                .iter()
                .take_while(|&&goal| goal == BEFORE)
                .count();
        let (end, len) = (first + self.side.len(), lane.len());
        self.side.clear();
        self.side.extend(usage.made.clone().filter_map(stop));
        let new_end = first + self.side.len();
        lane.resize(len.max(new_end + len - end), lane[first]);
        lane.copy_within(end..len, new_end);
        lane[first..new_end].copy_from_slice(&self.side);
        lane.truncate(new_end + len - end);
        Some(margins)
    }

    /// Gives a goal to each gate that may have to move, and returns the position of the first.
    fn set_goals(&mut self, lane: &[Stop], history: &History, usage: &Usage) -> Option<usize> {
        let left = &self.side[..];
        let matched = |stop: &Stop| left.iter().position(|other| other.gate == stop.gate);
        let anchor = lane.iter().position(|stop| stop.gate == left[0].gate)?;
        let run = run_around(lane, anchor);
        let one_run = (left[1..].iter()).all(|stop| stop.colour.mixes_with(left[0].colour));
        let (start, end) = match one_run && !usage.placed.is_empty() {
            true => (run.start, run.end),
            false => (
                (run.start..anchor)
                    .find(|&at| matched(&lane[at]).is_some())
                    .unwrap_or(anchor),
                0,
            ),
        };
        let mut found = 0;
        self.goals.clear();
        for (at, stop) in lane.iter().enumerate().skip(start) {
            if found == left.len() && at >= end {
                break;
            }
            self.goals.push(match matched(stop) {
                Some(place) => {
                    found += 1;
                    1 + place as Goal
                }
                None if one_run => match usage.side_of(history, stop.gate).unwrap_or(found > 0) {
                    true => AFTER,
                    false => BEFORE,
                },
                None if at >= run.end => AFTER,
                None => BEFORE,
            });
        }
        (found == left.len()).then_some(start)
    }
}

/// Whether two lanes differ only in the order of commuting gates. Sorts the runs of both.
pub(crate) fn are_equal(first: &mut [Stop], second: &mut [Stop]) -> bool {
    if first.len() != second.len() {
        return false;
    }
    let differs = |at: &usize| first[*at] != second[*at];
    let (Some(start), Some(end)) = (
        (0..first.len()).find(differs),
        (0..first.len()).rfind(differs),
    ) else {
        return true;
    };
    let (first, second) = (&mut first[start..=end], &mut second[start..=end]);
    for lane in [&mut *first, &mut *second] {
        for run in lane.chunk_by_mut(|a, b| a.colour.mixes_with(b.colour)) {
            run.sort_unstable_by_key(|stop| stop.gate);
        }
    }
    first == second
}
