//! Another order of the gates. Those in one *run*, which keep the same axis of a wire, commute there.

use std::hint::select_unpredictable;

use rand::Rng;
use rand::rngs::SmallRng;

use super::gate::{Device, Gate};
use crate::frames::Axis;

/// A wire, as far as a pass has come.
#[derive(Clone, Copy)]
pub(super) struct Run {
    axis: Axis,
    /// The farthest time of its gates so far, and of those before the present run.
    pub reach: u32,
    bound: u32,
}

impl Run {
    pub fn from(time: u32) -> Self {
        Self {
            axis: 0,
            reach: time,
            bound: time,
        }
    }

    /// Takes in a gate that keeps `axis`, and returns the time of the nearest that it cannot pass.
    #[inline(always)]
    pub fn enter(&mut self, axis: Axis) -> u32 {
        let is_new = (self.axis != axis) | (axis == 0);
        (self.axis, self.bound) = (axis, select_unpredictable(is_new, self.reach, self.bound));
        self.bound
    }
}

#[derive(Default)]
pub(super) struct Retiming {
    times: Vec<u32>,
    starts: Vec<u32>,
    sorted: Vec<Gate>,
}

impl Retiming {
    /// Each gate in turn draws a time between the runs around its own. Equal times keep their order.
    pub fn run(&mut self, gates: &mut Vec<Gate>, device: &Device, rng: &mut SmallRng) {
        let end = 2 * gates.len() as u32;
        let mut runs = vec![Run::from(end); device.wires()];
        self.times.resize(gates.len(), 0);
        for (at, (gate, latest)) in gates.iter().zip(&mut self.times).enumerate().rev() {
            *latest = end;
            for side in 0..2 {
                let run = &mut runs[usize::from(gate.wires[side])];
                *latest = run.enter(gate.axes[side]).min(*latest);
                run.reach = 2 * at as u32 + 1;
            }
        }
        runs.fill(Run::from(0));
        self.starts.clear();
        self.starts.resize(end as usize + 1, 0);
        for (gate, time) in gates.iter().zip(&mut self.times) {
            let [a, b] = gate.wires.map(usize::from);
            let earliest = runs[a].enter(gate.axes[0]).max(runs[b].enter(gate.axes[1]));
            let room = u64::from(*time - earliest + 1);
            *time = earliest + ((room * u64::from(rng.next_u32())) >> 32) as u32;
            for wire in [a, b] {
                runs[wire].reach = runs[wire].reach.max(*time);
            }
            self.starts[*time as usize] += 1;
        }
        (self.starts.iter_mut()).fold(0, |sum, count| sum + std::mem::replace(count, sum));
        self.sorted.resize(gates.len(), Gate::default());
        for (&gate, &time) in gates.iter().zip(&self.times) {
            let start = &mut self.starts[time as usize];
            self.sorted[*start as usize] = gate;
            *start += 1;
        }
        std::mem::swap(gates, &mut self.sorted);
    }
}
