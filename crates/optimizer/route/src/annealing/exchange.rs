//! Two qubits take each other's paths, between two times at which they are neighbours.
//!
//! At either time a swap of the two is added, or one that they had is dropped. So this one change
//! slides a swap, makes or cancels two, or takes one past a third qubit, and no other qubit moves.
//!
//! ```text
//! site 0   p ──╳── q ─────────── q        p ─────────── p ──╳── q
//! site 1   q ──╳── p ─────────── p   =>   q ─────────── q ──╳── p
//! ```
//!
//! Swaps with third qubits stay on their sites. Interactions stay with their qubits, and are priced anew.

use rand::RngExt;

use super::Chance;
use super::lines::{Event, Lines, Time, mutual_saving, toll};
use crate::{Device, Qubit, SWAP_COST, Site};

/// The most events that an exchange spans.
const REACH: usize = 24;
/// It is given up once it is dearer than allowed by this many CNOTs.
const HOPELESS: i32 = 8;

/// A time on the lines of two qubits, at which they have a swap or may get one.
#[derive(Clone, Copy)]
pub(super) struct Meeting {
    pub time: Time,
    /// The places of their first events at that time or later.
    pub places: [usize; 2],
}

impl Lines {
    /// Where an exchange from `start` had best end, if that adds no more CNOTs than `chance` allows.
    pub fn best_end(
        &self,
        device: &Device,
        qubits: [Qubit; 2],
        start: Meeting,
        chance: &mut Chance,
    ) -> Option<Meeting> {
        const SWAP: i32 = SWAP_COST as i32;
        let allowed = chance.allowance();
        let lines = [self.line(qubits[0]), self.line(qubits[1])];
        let (mut places, added) = (start.places, Event::swap(0, Qubit::MAX, 0));
        // The last event of each qubit as things are, and after the exchange.
        let mut old = [&lines[0][places[0] - 1], &lines[1][places[1] - 1]];
        let mut new = [&added; 2];
        let mut change = SWAP - mutual_saving(qubits, old);
        if lines[0][places[0]].time == start.time {
            (new, old, change) = (old, [&lines[0][places[0]], &lines[1][places[1]]], -change);
            places = [places[0] + 1, places[1] + 1];
        }
        let (mut best, mut least) = (None, allowed + 1);
        let hopeless = allowed + HOPELESS;
        for step in 0..REACH {
            chance.steps += 1;
            let next = [&lines[0][places[0]], &lines[1][places[1]]];
            let side = usize::from(next[1].time < next[0].time);
            let event = next[side];
            let is_mutual = event.partner == qubits[1 - side];
            if is_mutual && event.is_swap() {
                change += mutual_saving(qubits, old);
                let after = [&lines[0][places[0] + 1], &lines[1][places[1] + 1]];
                let total = change - SWAP - self.savings(qubits, new, after);
                if total < least + i32::from(best.is_some()) {
                    (best, least) = (Some((places, event.time..event.time + 1)), total);
                }
                change -= mutual_saving(qubits, new);
            } else {
                let total = change + SWAP - mutual_saving(qubits, new);
                if total <= least && step > 0 && device.distance(old[0].site, old[1].site) == 1 {
                    let total = total + self.savings(qubits, old, next);
                    let gap = old[0].time.max(old[1].time) + 1..event.time;
                    if !gap.is_empty()
                        && (total < least
                            || total == least && best.is_some() && chance.rng.random())
                    {
                        (best, least) = (Some((places, gap)), total);
                    }
                }
            }
            if is_mutual {
                (old, new, places) = (next, next, [places[0] + 1, places[1] + 1]);
                continue;
            } else if next[0].time == next[1].time {
                // The lines end, or have two events that could not be told apart on one.
                break;
            } else if event.is_interaction() {
                let far = self.sites[event.interaction as usize] ^ event.site;
                change += toll(device.distance(far, old[1 - side].site), event.is_gadget)
                    - toll(device.distance(far, event.site), event.is_gadget);
                new[side] = event;
            } else {
                change += self.saving(old[side], event) - self.saving(new[1 - side], event);
                new[1 - side] = event;
            }
            if change > hopeless {
                break;
            }
            old[side] = event;
            places[side] += 1;
        }
        best.map(|(places, gap)| Meeting {
            time: chance.rng.random_range(gap),
            places,
        })
    }

    /// Makes the exchange. `stretches` is room to work in.
    pub fn exchange(
        &mut self,
        qubits: [Qubit; 2],
        [start, end]: [Meeting; 2],
        stretches: &mut [Vec<Event>; 2],
    ) {
        let has_swap = |it: Meeting| self.line(qubits[0])[it.places[0]].time == it.time;
        let (had_first, had_last) = (has_swap(start), has_swap(end));
        let mut places = start.places.map(|place| place + usize::from(had_first));
        // Where each qubit was, which is where the other will be.
        let mut sites = [0, 1].map(|side| self.line(qubits[side])[places[side] - 1].site);
        stretches.iter_mut().for_each(Vec::clear);
        self.toggle(
            qubits,
            start.time,
            [sites[1], sites[0]],
            had_first,
            stretches,
        );
        while places != end.places {
            let next = [0, 1].map(|side| self.line(qubits[side])[places[side]]);
            let side = usize::from(next[1].time < next[0].time);
            let (event, other) = (next[side], qubits[1 - side]);
            places[side] += 1;
            if event.is_interaction() {
                self.sites[event.interaction as usize] ^= sites[0] ^ sites[1];
                stretches[side].push(Event {
                    site: sites[1 - side],
                    ..event
                });
                continue;
            }
            sites[side] = event.site;
            let arrival = self.arrival(event.site, event.time);
            self.arrivals[usize::from(event.site)][arrival].1 = other;
            if event.partner == other {
                stretches[1 - side].push(Event {
                    partner: qubits[side],
                    ..event
                });
            } else {
                let place = self.place(event.partner, event.time);
                self.of[usize::from(event.partner)][place].partner = other;
                stretches[1 - side].push(event);
            }
        }
        self.toggle(qubits, end.time, sites, had_last, stretches);
        for side in 0..2 {
            let old = start.places[side]..end.places[side] + usize::from(had_last);
            self.of[usize::from(qubits[side])].splice(old, stretches[side].iter().copied());
        }
    }

    /// Drops the swap that two qubits `had` at a time, or adds one that takes them to `sites`.
    fn toggle(
        &mut self,
        qubits: [Qubit; 2],
        time: Time,
        sites: [Site; 2],
        had: bool,
        stretches: &mut [Vec<Event>; 2],
    ) {
        for side in 0..2 {
            let place = self.arrival(sites[side], time);
            let arrivals = &mut self.arrivals[usize::from(sites[side])];
            if had {
                arrivals.remove(place);
            } else {
                arrivals.insert(place, (time, qubits[side]));
                stretches[side].push(Event::swap(time, qubits[1 - side], sites[side]));
            }
        }
    }
}
