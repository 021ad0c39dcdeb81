//! Shows that a network which changes a little at a time has no cycle, without visiting all of it.
//!
//! Every gate has a label, and if labels rise along every edge there is no cycle. The invariant:
//! unless the labels are stale, each edge that does not rise starts at a gate in `pending`. How
//! labels are picked affects only the time taken.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::network::{Network, Slot};

/// Fresh labels are this many bits apart, which leaves room for new gates between them.
const GAP_BITS: u32 = 31;
/// One local repair costs about as much as sweeping this many gates.
const REPAIR_COST: usize = 4;

#[derive(Clone)]
pub(crate) struct Order {
    /// By slot. End markers keep the label zero.
    labels: Vec<u64>,
    /// By the label that each had before it was raised. In that order a gate is seldom raised twice.
    pending: BinaryHeap<Reverse<(u64, Slot)>>,
    stale: bool,
}

impl Order {
    /// The order of a network whose slots are in time order.
    pub fn new<T: Clone>(network: &Network<T>) -> Self {
        let label = |slot| {
            if network.is_gate(2 * slot) {
                u64::from(slot) << GAP_BITS
            } else {
                0
            }
        };
        Self {
            labels: (0..network.slots() as Slot).map(label).collect(),
            pending: BinaryHeap::new(),
            stale: false,
        }
    }

    /// Labels the gates that a change has just made, given in time order. Each edge that the change
    /// made must touch one of them.
    pub fn admit<T: Clone>(&mut self, network: &Network<T>, made: &[Slot]) {
        self.labels.resize(network.slots(), 0);
        // First each gate's ceiling, then a label part of the way up to it.
        for &slot in made.iter().rev() {
            let ceiling = network
                .adjacent(slot, true)
                .map(|next| self.labels[next as usize])
                .min();
            self.labels[slot as usize] =
                ceiling.unwrap_or((network.slots() as u64 + 1) << GAP_BITS);
        }
        for (position, &slot) in made.iter().enumerate() {
            let floor = network
                .adjacent(slot, false)
                .map(|prev| self.labels[prev as usize])
                .fold(0, u64::max);
            let room = self.labels[slot as usize].saturating_sub(floor);
            self.labels[slot as usize] = floor + 1 + room / (1 + made.len() - position) as u64;
        }
        // Edges from old gates now rise, so any that does not starts at a new one.
        for &slot in made {
            if network
                .adjacent(slot, true)
                .any(|next| self.labels[next as usize] <= self.labels[slot as usize])
            {
                self.pending
                    .push(Reverse((self.labels[slot as usize], slot)));
            }
        }
        if self.pending.len() > network.slots() {
            self.give_up();
        }
    }

    fn give_up(&mut self) {
        self.stale = true;
        self.pending.clear();
    }

    /// Whether the network has no cycle. Repairs labels near the changes while that is cheaper than
    /// a sweep; around a cycle repair would never end, so a sweep decides.
    pub fn is_acyclic<T: Clone>(&mut self, network: &Network<T>) -> bool {
        if !self.stale && self.repair(network) {
            return true;
        }
        self.give_up();
        let mut label = 0;
        self.stale = !network.sweep(|slot, _| {
            label += 1 << GAP_BITS;
            self.labels[slot as usize] = label;
        });
        !self.stale
    }

    fn repair<T: Clone>(&mut self, network: &Network<T>) -> bool {
        for _ in 0..=network.len() / REPAIR_COST {
            // The slot may have been freed since: its old links then raise labels for nothing.
            let Some(Reverse((_, slot))) = self.pending.pop() else {
                return true;
            };
            for next in network.adjacent(slot, true) {
                if self.labels[next as usize] <= self.labels[slot as usize] {
                    self.pending
                        .push(Reverse((self.labels[next as usize], next)));
                    self.labels[next as usize] = self.labels[slot as usize] + 1;
                }
            }
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_labels_do_not_hide_a_cycle() {
        // The second gate comes after the first on wire 0, and before it on wire 1.
        let mut network = Network::new(3, 0, ());
        let mut cursors: Vec<_> = network.ends().collect();
        let start = cursors[1];
        let first = network.insert((), [0, 1], &mut cursors);
        cursors[1] = start;
        let second = network.insert((), [0, 1], &mut cursors);
        // Enough other gates that a repair has time to finish.
        for _ in 0..100 {
            network.insert((), [2, regraft_circuit::NO_WIRE], &mut cursors);
        }
        let mut order = Order::new(&network);
        order.labels[second as usize] = order.labels[first as usize];
        order
            .pending
            .extend([first, second].map(|slot| Reverse((0, slot))));
        assert!(!order.is_acyclic(&network));
    }
}
