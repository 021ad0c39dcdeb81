//! Removes the cycles that steps leave, by swapping commuting gates.
//!
//! Moves keep a window free of cycles up to commutation, but each wire is spelled out on its own,
//! so the orders that the wires end in need not fit together.

use rustc_hash::FxHashMap;

use crate::colour::Colours;
use crate::history::History;
use crate::lane::{Lane, Stop, time_order};
use crate::spell::swap;
use crate::trim::gates_after;

/// Takes gates off the front of the lanes, in time order.
struct Sweep<'a, 'h> {
    history: &'a mut History<'h>,
    colours: &'a Colours,
    /// Here gates are numbered by rank, in an order of time that only commuting gates depart from.
    /// They keep their number when swapped.
    lanes: Vec<Lane>,
    /// For each gate, its number in the history.
    numbers: Vec<u32>,
    /// How many gates have been taken off each lane.
    taken: Vec<usize>,
}

/// `steps` and the swaps that make their result a circuit, unless no swaps can.
pub(crate) fn untangle(
    history: &mut History,
    colours: &Colours,
    mut steps: Vec<u32>,
) -> Option<Vec<u32>> {
    let lane = |(wire, gates): (u16, Vec<u32>)| -> Lane {
        let stop = |gate| Stop::of(history, colours, gate, wire);
        gates.into_iter().filter_map(stop).collect()
    };
    let mut lanes: Vec<Lane> = (0..).zip(gates_after(history, &steps)).map(lane).collect();
    let (mut numbers, mut seen) = (Vec::new(), vec![0; history.gates.len()]);
    let stops = lanes.iter().map(Vec::as_slice);
    time_order(history, stops, &mut seen, |gate| numbers.push(gate)).then_some(())?;
    let ranks: FxHashMap<u32, u32> = numbers.iter().copied().zip(0..).collect();
    (lanes.iter_mut().flatten()).for_each(|stop| stop.gate = ranks[&stop.gate]);
    let first_swap = history.records.len() as u32;
    let mut sweep = Sweep {
        taken: vec![0; lanes.len()],
        history,
        colours,
        lanes,
        numbers,
    };
    for wire in 0..sweep.lanes.len() {
        sweep.empty(wire);
    }
    steps.extend(first_swap..history.records.len() as u32);
    Some(steps)
}

impl Sweep<'_, '_> {
    fn wires(&self, gate: u32) -> impl Iterator<Item = usize> {
        self.history
            .gate(self.numbers[gate as usize])
            .wires()
            .iter()
            .map(|&wire| usize::from(wire))
    }

    /// Takes every gate off one lane. The first gate of each lane on the path waits on the next.
    fn empty(&mut self, start: usize) {
        let mut path = Vec::new();
        while self.taken[start] < self.lanes[start].len() {
            let wire = path.pop().unwrap_or(start);
            let gate = self.front(wire);
            let Some(other) = self.wires(gate).find(|&other| self.front(other) != gate) else {
                for wire in self.wires(gate).collect::<Vec<_>>() {
                    self.taken[wire] += 1;
                }
                continue;
            };
            path.push(wire);
            match path.iter().position(|&wire| wire == other) {
                Some(first) => {
                    self.loosen(&path[first..]);
                    path.truncate(first + 1);
                }
                None => path.push(other),
            }
        }
    }

    fn front(&self, wire: usize) -> u32 {
        self.lanes[wire][self.taken[wire]].gate
    }

    /// Ranks cannot rise all the way round a cycle: swaps two neighbours on it where they fall.
    /// Of those it takes the latest made, so that the swap joins the steps that closed the cycle.
    fn loosen(&mut self, cycle: &[usize]) {
        let mut falls = Vec::new();
        for (&waiting, &wire) in cycle.iter().zip(cycle.iter().cycle().skip(1)) {
            let (lane, gate) = (&self.lanes[wire], self.front(waiting));
            let ahead = (self.taken[wire]..).take_while(|&at| lane[at].gate != gate);
            let rank = |at: usize| lane[at].gate;
            falls.extend(
                ahead
                    .filter(|&at| rank(at) > rank(at + 1))
                    .map(|at| (wire, at)),
            );
        }
        let pair = |&(wire, at): &(usize, usize)| {
            [at, at + 1].map(|at| self.lanes[wire][at].gate as usize)
        };
        let newest =
            |fall: &(usize, usize)| pair(fall).map(|gate| self.numbers[gate]).into_iter().max();
        let (wire, at) = falls
            .into_iter()
            .max_by_key(newest)
            .expect("ranks fall on every cycle");
        let gates = pair(&(wire, at));
        let numbers = gates.map(|gate| self.numbers[gate]);
        [self.numbers[gates[0]], self.numbers[gates[1]]] =
            swap(self.history, self.colours, wire as u16, numbers);
        self.lanes[wire].swap(at, at + 1);
    }
}
