//! The permutation that paths have left, which swaps must undo in the end.

use crate::web::{PortIx, Web};

pub(crate) struct Permutation {
    /// For each wire, the end that its start leads to.
    ends: Vec<usize>,
}

impl Permutation {
    /// Also gives every port its wire.
    pub fn of(web: &mut Web) -> Self {
        let starts = (0..web.rotations).step_by(2);
        Self {
            ends: starts.map(|start| web.relabel(start)).collect(),
        }
    }

    /// How many more wires would miss their own ends if each of `wires` went on as the one at its place
    /// in `exits`.
    ///
    /// Counting swaps instead would split cycles anywhere, into small ones whose wires never meet.
    pub fn rise(&self, wires: &[usize], exits: [usize; 3]) -> i32 {
        let misses = |wire: usize, old: usize| i32::from(self.ends[old] != wire);
        let rises = wires
            .iter()
            .zip(exits)
            .map(|(&wire, exit)| misses(wire, wires[exit]) - misses(wire, wire));
        rises.sum()
    }

    /// Notes that a wire goes on differently from `port`.
    pub fn follow(&mut self, web: &mut Web, port: PortIx) {
        let wire = usize::from(web[port].wire);
        self.ends[wire] = web.relabel(port);
    }

    /// Undoes it by swaps of three entanglers each.
    pub fn close(mut self, web: &mut Web) {
        let mut order = web.order();
        for wire in 0..self.ends.len() {
            while self.ends[wire] != wire {
                // The other wire is to get its own end, which this one has.
                let other = self.ends[wire];
                let ends = [wire, other].map(|wire| 2 * self.ends[wire] as PortIx + 1);
                let mut lasts = ends.map(|end| web[end].beside[0]);
                for axes in [[2, 1], [1, 2], [2, 1]] {
                    let first = web.add_entangler();
                    (0..2).for_each(|side| {
                        web.append(first + side as PortIx, lasts[side], axes[side])
                    });
                    lasts = [first, first + 1];
                    order.push(first);
                }
                (0..2).for_each(|side| web.join(lasts[side], ends[1 - side]));
                self.ends.swap(wire, other);
            }
        }
        web.set_times(&order);
    }
}
