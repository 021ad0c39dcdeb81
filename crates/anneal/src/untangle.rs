//! Removes the cycles that steps leave, by swapping commuting gates.
//!
//! Moves keep a window free of cycles up to commutation, but each wire is spelled out on its own,
//! so the orders that the wires end in need not fit together.

use rustc_hash::FxHashMap;

use crate::colour::Colours;
use crate::history::History;
use crate::lane::{Lane, Stop};
use crate::spell::swap;
use crate::trim::gates_after;

/// Takes gates off the front of the lanes, in time order.
struct Sweep<'a, 'h> {
    history: &'a mut History<'h>,
    colours: &'a Colours,
    /// Here gates are numbered densely, and keep their number when swapped.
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
    let (mut numbers, mut dense) = (Vec::new(), FxHashMap::default());
    let mut lanes = Vec::new();
    for (wire, gates) in (0..).zip(gates_after(history, &steps)) {
        let stops = gates
            .into_iter()
            .filter_map(|gate| Stop::of(history, colours, gate, wire));
        let renumber = |stop: Stop| {
            let gate = *dense.entry(stop.gate).or_insert_with(|| {
                numbers.push(stop.gate);
                numbers.len() as u32 - 1
            });
            Stop { gate, ..stop }
        };
        lanes.push(stops.map(renumber).collect());
    }
    let first_swap = history.records.len() as u32;
    let mut sweep = Sweep {
        taken: vec![0; lanes.len()],
        history,
        colours,
        lanes,
        numbers,
    };
    let ranks = sweep.ranks()?;
    for wire in 0..sweep.lanes.len() {
        sweep.empty(wire, &ranks);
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

    /// A place in time for each gate, such that only commuting gates are out of order.
    fn ranks(&self) -> Option<Vec<usize>> {
        let mut runs: Vec<_> = self
            .lanes
            .iter()
            .map(|lane| lane.chunk_by(|a, b| a.colour.mixes_with(b.colour)))
            .collect();
        let mut missing: Vec<usize> = (0..self.numbers.len() as u32)
            .map(|gate| self.wires(gate).count())
            .collect();
        let mut left_in_run = vec![0; runs.len()];
        let mut ranks = vec![0; missing.len()];
        let (mut ready, mut cleared): (Vec<u32>, Vec<usize>) =
            (Vec::new(), (0..runs.len()).collect());
        for rank in 0..ranks.len() {
            for wire in cleared.drain(..) {
                let run = runs[wire].next().unwrap_or_default();
                left_in_run[wire] = run.len();
                for stop in run.iter().rev() {
                    missing[stop.gate as usize] -= 1;
                    ready.extend(Some(stop.gate).filter(|&gate| missing[gate as usize] == 0));
                }
            }
            let gate = ready.pop()?;
            ranks[gate as usize] = rank;
            for wire in self.wires(gate) {
                left_in_run[wire] -= 1;
                cleared.extend(Some(wire).filter(|&wire| left_in_run[wire] == 0));
            }
        }
        Some(ranks)
    }

    /// Takes every gate off one lane. The first gate of each lane on the path waits on the next.
    fn empty(&mut self, start: usize, ranks: &[usize]) {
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
                    self.loosen(&path[first..], ranks);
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
    fn loosen(&mut self, cycle: &[usize], ranks: &[usize]) {
        let mut falls = Vec::new();
        for (&waiting, &wire) in cycle.iter().zip(cycle.iter().cycle().skip(1)) {
            let (lane, gate) = (&self.lanes[wire], self.front(waiting));
            let ahead = (self.taken[wire]..).take_while(|&at| lane[at].gate != gate);
            let rank = |at: usize| ranks[lane[at].gate as usize];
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
