//! One wire's gates, in order.
//!
//! A step needs only that its gates be neighbours on each wire; it may leave a cycle, so long as
//! the last step does not. So every wire can be replayed on its own.

use arrayvec::ArrayVec;
use regraft_rules::MAX_GATES;

use crate::colour::{Colour, Colours};
use crate::history::History;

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

/// Where a gate goes when a move's gates are brought together. The order is that of time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Goal {
    Before,
    /// The gate's place among the move's gates on this wire.
    Matched(usize),
    After,
}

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

/// Applies moves to lanes.
pub(crate) struct Mover<'a> {
    colours: &'a Colours,
    goals: Vec<Goal>,
}

impl<'a> Mover<'a> {
    pub fn new(colours: &'a Colours) -> Self {
        Self {
            colours,
            goals: Vec::new(),
        }
    }

    /// Applies the part of `record` that is on `wire`, and tells `swapped` of each pair of
    /// neighbours that must first change places. Fails, spoiling the lane, if the gates cannot meet.
    pub fn apply(
        &mut self,
        history: &History,
        record: u32,
        (wire, lane): (u16, &mut Lane),
        mut swapped: impl FnMut(u32, u32),
    ) -> Option<()> {
        let colours = self.colours;
        let stop = |gate| Stop::of(history, colours, gate, wire);
        let left: ArrayVec<Stop, MAX_GATES> = history
            .consumed(record)
            .iter()
            .copied()
            .filter_map(stop)
            .collect();
        let start = self.set_goals(lane, &left, history.placed(record))?;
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
        let first = start + self.goals.partition_point(|&goal| goal == Goal::Before);
        let right: ArrayVec<Stop, MAX_GATES> = history.made(record).filter_map(stop).collect();
        lane.splice(first..first + left.len(), right);
        Some(())
    }

    /// Gives a goal to each gate that may have to move, and returns the position of the first.
    fn set_goals(&mut self, lane: &[Stop], left: &[Stop], placed: &[(u32, bool)]) -> Option<usize> {
        let anchor = lane.iter().position(|stop| stop.gate == left[0].gate)?;
        let colour = left[0].colour;
        let in_run = |stop: &&Stop| stop.colour.mixes_with(colour);
        let start = anchor - lane[..anchor].iter().rev().take_while(in_run).count();
        let run_end = anchor + 1 + lane[anchor + 1..].iter().take_while(in_run).count();
        let one_run = left[1..].iter().all(|stop| in_run(&stop));
        let mut found = 0;
        self.goals.clear();
        for (at, stop) in lane.iter().enumerate().skip(start) {
            if found == left.len() && at >= run_end {
                break;
            }
            let matched = left.iter().position(|other| other.gate == stop.gate);
            found += usize::from(matched.is_some());
            let after = match one_run {
                true => placed
                    .iter()
                    .find(|(gate, _)| *gate == stop.gate)
                    .map_or(found > 0, |p| p.1),
                false => at >= run_end,
            };
            self.goals.push(matched.map_or(
                if after { Goal::After } else { Goal::Before },
                Goal::Matched,
            ));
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
