//! An event moves to another time, and every qubit keeps its path.

use rand::RngExt;

use super::Chance;
use super::lines::{Event, Lines, toll};
use crate::{Device, Qubit};

/// The most events that an interaction passes, either way.
const REACH: usize = 32;

impl Lines {
    /// Moves the swap at these places to any time between the events around it.
    pub fn retime_swap(&mut self, qubits: [Qubit; 2], places: [usize; 2], chance: &mut Chance) {
        let [a, b] = [0, 1].map(|side| &self.line(qubits[side])[places[side] - 1..][..3]);
        let gap = a[0].time.max(b[0].time) + 1..a[2].time.min(b[2].time);
        let time = chance.rng.random_range(gap);
        for side in 0..2 {
            let event = &mut self.of[usize::from(qubits[side])][places[side]];
            let (site, old) = (event.site, std::mem::replace(&mut event.time, time));
            let arrival = self.arrival(site, old);
            self.arrivals[usize::from(site)][arrival].0 = time;
        }
    }

    /// Draws a time for the interaction at these places, within its runs, by what it would cost there.
    pub fn retime_interaction(
        &mut self,
        device: &Device,
        qubits: [Qubit; 2],
        own: [usize; 2],
        chance: &mut Chance,
    ) {
        let lines = [self.line(qubits[0]), self.line(qubits[1])];
        let events = [lines[0][own[0]], lines[1][own[1]]];
        let passes = |side: usize, it: &Event| {
            it.is_swap() | (it.is_interaction() & (it.run == events[side].run))
        };
        // The places of the events before a gap. It goes back as far as it may, and then forwards.
        let mut places = [own[0] - 1, own[1] - 1];
        let mut gaps = REACH;
        for _ in 0..REACH {
            let last = [&lines[0][places[0]], &lines[1][places[1]]];
            let moves = [last[0].time >= last[1].time, last[1].time >= last[0].time];
            if (moves[0] & !passes(0, last[0])) | (moves[1] & !passes(1, last[1])) {
                break;
            }
            places = [
                places[0] - usize::from(moves[0]),
                places[1] - usize::from(moves[1]),
            ];
            gaps += 1;
        }
        let (mut best, mut least) = (None, f32::MAX);
        for _ in 0..=gaps {
            chance.steps += 1;
            let after = |side: usize| places[side] + 1 + usize::from(places[side] + 1 == own[side]);
            let after = [after(0), after(1)];
            let last = [&lines[0][places[0]], &lines[1][places[1]]];
            let next = [&lines[0][after[0]], &lines[1][after[1]]];
            let merges =
                next[0].is_swap() & (next[0].partner == qubits[1]) & (next[1].partner == qubits[0]);
            let sites = [last[0].site, last[1].site];
            let cost = toll(device.distance(sites[0], sites[1]), events[0].is_gadget)
                - i32::from(events[0].merging) * i32::from(merges);
            let cost = cost as f32 - chance.noise();
            let gap = last[0].time.max(last[1].time) + 1..next[0].time.min(next[1].time);
            if cost < least && !gap.is_empty() {
                let cost = cost + self.savings(qubits, last, next) as f32;
                if cost < least {
                    (best, least) = (Some((places, sites, gap)), cost);
                }
            }
            let moves = [next[0].time <= next[1].time, next[1].time <= next[0].time];
            if (moves[0] & !passes(0, next[0])) | (moves[1] & !passes(1, next[1])) {
                break;
            }
            places = [
                if moves[0] { after[0] } else { places[0] },
                if moves[1] { after[1] } else { places[1] },
            ];
        }
        let (places, sites, gap) = best.expect("its own gap has room");
        let time = chance.rng.random_range(gap);
        self.sites[events[0].interaction as usize] = sites[0] ^ sites[1];
        for side in 0..2 {
            let (line, from) = (&mut self.of[usize::from(qubits[side])], own[side]);
            let to = places[side] + usize::from(places[side] < from);
            if to < from {
                line.copy_within(to..from, to + 1);
            } else if to > from {
                line.copy_within(from + 1..=to, from);
            }
            line[to] = Event {
                time,
                site: sites[side],
                ..events[side]
            };
        }
    }
}
