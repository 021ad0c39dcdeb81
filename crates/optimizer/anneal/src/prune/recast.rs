//! Finds the gates for a move in a circuit that is not quite the one in which it was made.

use arrayvec::ArrayVec;
use regraft_rules::{MAX_GATES, MAX_WIRES};

use crate::colour::{Colour, Colours};
use crate::history::{History, NONE};
use crate::lane::{Stop, run_around};

/// How far from its old place a move's first gate is looked for, if none of its own gates is left.
const REACH: usize = 6;

/// The gates of a left side.
pub(super) type Cast = ArrayVec<u32, MAX_GATES>;

/// The lanes of a move's wires.
pub(super) struct Stage<'a> {
    pub history: &'a History<'a>,
    pub colours: &'a Colours,
    pub lanes: ArrayVec<(u16, &'a [Stop]), MAX_WIRES>,
}

impl Stage<'_> {
    fn lane(&self, wire: u16) -> &[Stop] {
        let found = self.lanes.iter().find(|(own, _)| *own == wire);
        found.expect("a move's gates are on its wires").1
    }

    /// Where a gate stands on its first wire, if it is live.
    pub fn place(&self, gate: u32) -> Option<usize> {
        let lane = self.lane(self.history.gate(gate).wires[0]);
        lane.iter().position(|stop| stop.gate == gate)
    }

    /// Those of `wanted` that are live, and gates like the others beside them. The first gate stood
    /// at `place`.
    pub fn recast(&self, wanted: &[u32], place: usize) -> Option<Cast> {
        let live = |&gate: &u32| self.place(gate).map_or(NONE, |_| gate);
        let mut cast: Cast = wanted.iter().map(live).collect();
        if cast.iter().any(|&gate| gate != NONE) {
            return self.complete(wanted, &mut cast).map(|()| cast);
        }
        let first = self.history.gate(wanted[0]);
        let lane = self.lane(first.wires[0]);
        let near = outwards(place, REACH).filter_map(|at| lane.get(at));
        near.filter(|stop| self.history.gate(stop.gate).is_like(first))
            .find_map(|stop| {
                cast.fill(NONE);
                cast[0] = stop.gate;
                self.complete(wanted, &mut cast)
            })?;
        Some(cast)
    }

    /// Fills the gaps of `cast`, each from a neighbour.
    fn complete(&self, wanted: &[u32], cast: &mut [u32]) -> Option<()> {
        while cast.contains(&NONE) {
            for &(wire, lane) in &self.lanes {
                let stop =
                    |(at, &gate)| Some((at, Stop::of(self.history, self.colours, gate, wire)?));
                let stops: ArrayVec<(usize, Stop), MAX_GATES> =
                    wanted.iter().enumerate().filter_map(stop).collect();
                let pairs = stops.windows(2);
                let forwards = pairs.clone().map(|pair| (pair[0].0, pair[1], true));
                let backwards = pairs.rev().map(|pair| (pair[1].0, pair[0], false));
                for (known, (gap, stop), is_later) in forwards.chain(backwards) {
                    if cast[known] != NONE && cast[gap] == NONE {
                        let from = lane.iter().position(|stop| stop.gate == cast[known])?;
                        let like = self.history.gate(stop.gate);
                        let fits = |gate: &u32| {
                            self.history.gate(*gate).is_like(like) && !cast.contains(gate)
                        };
                        let run = run_beside(lane, from, stop.colour, is_later);
                        cast[gap] = run.iter().map(|stop| stop.gate).find(fits)?;
                    }
                }
            }
        }
        Some(())
    }
}

/// The places up to `reach` from `centre`, nearest first.
fn outwards(centre: usize, reach: usize) -> impl Iterator<Item = usize> {
    let sides = (1..=reach).flat_map(move |far| [centre.wrapping_sub(far), centre + far]);
    std::iter::once(centre).chain(sides)
}

/// The run that a neighbour of `colour` must be in: that of the gate at `from`, or the next one.
fn run_beside(lane: &[Stop], from: usize, colour: Colour, is_later: bool) -> &[Stop] {
    let own = run_around(lane, from);
    let run = match (colour.mixes_with(lane[from].colour), is_later) {
        (true, _) => own,
        (false, true) if own.end < lane.len() => run_around(lane, own.end),
        (false, false) if own.start > 0 => run_around(lane, own.start - 1),
        _ => 0..0,
    };
    &lane[run]
}
