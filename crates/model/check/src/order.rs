//! Shows that a network which changes a little at a time has no cycle, without visiting all of it.
//!
//! Every gate has a label, and if labels rise along every edge there is no cycle. The invariant:
//! unless the labels are stale, each edge that does not rise touches a gate in `pending`. How
//! labels are picked affects only the time taken.

use std::collections::BinaryHeap;

use crate::network::{Network, Slot};

/// Fresh labels are this many bits apart, which leaves room for new gates between them.
const GAP_BITS: u32 = 31;
/// One local repair costs about as much as sweeping this many gates.
const REPAIR_COST: usize = 4;
/// A repair leaves at least this much between the labels that it gives.
const LEAST_STEP: u64 = 1 << 12;

/// A value with its label. Gates have labels from one up, and slots without a gate keep zero.
#[derive(Clone)]
pub(crate) struct Labelled<T> {
    label: u64,
    pub value: T,
}

impl<T> Labelled<T> {
    /// A filler, or a gate that is yet to be [admitted](Order::admit).
    pub fn new(value: T) -> Self {
        Self { label: 0, value }
    }

    /// The gate at `position` of a circuit that is inserted in time order.
    pub fn at(position: u32, value: T) -> Self {
        let label = (u64::from(position) + 1) << GAP_BITS;
        Self { label, value }
    }
}

pub(crate) type Graph<T> = Network<Labelled<T>>;

#[inline]
fn label<T: Clone>(network: &Graph<T>, slot: Slot) -> u64 {
    network.value(slot).label
}

/// The highest label that the gate in `slot` may have for its edges to rise.
#[inline]
fn ceiling<T: Clone>(network: &Graph<T>, slot: Slot) -> u64 {
    let below = |next| label(network, next).wrapping_sub(1);
    let [first, second] = network.beside(slot, true).map(below);
    first.min(second)
}

/// The default is the order of a network whose labels all rise.
#[derive(Clone, Default)]
pub(crate) struct Order {
    pending: Vec<Slot>,
    stale: bool,
}

/// A walk from one end of an edge that does not rise, away from it, nearest label first.
struct Walk {
    forward: bool,
    /// Gates reached and not yet passed. Going forward, their labels are inverted.
    frontier: BinaryHeap<(u64, Slot)>,
    passed: Vec<Slot>,
}

impl Walk {
    fn new(start: Slot, forward: bool, label: u64) -> Self {
        let key = Self::key(forward, label);
        Self {
            forward,
            frontier: BinaryHeap::from([(key, start)]),
            passed: Vec::new(),
        }
    }

    fn key(forward: bool, label: u64) -> u64 {
        if forward { !label } else { label }
    }

    fn next_label(&self) -> Option<u64> {
        let &(key, _) = self.frontier.peek()?;
        Some(Self::key(self.forward, key))
    }

    fn step<T: Clone>(&mut self, network: &Graph<T>) {
        // A gate that was reached twice comes up twice in a row.
        if let Some((key, slot)) = self.frontier.pop()
            && self.passed.last() != Some(&slot)
        {
            self.passed.push(slot);
            let beyond = network.adjacent(slot, self.forward);
            let beyond =
                beyond.map(|other| (Self::key(self.forward, label(network, other)), other));
            self.frontier.extend(beyond.filter(|other| other.0 < key));
        }
    }
}

impl Order {
    /// Labels the gates that a change has just made, given in time order. Each edge that the change
    /// made must touch one of them.
    pub fn admit<T: Clone>(&mut self, network: &mut Graph<T>, made: &[Slot]) {
        // First each gate's ceiling, then a label part of the way up to it.
        let top = (network.slots() as u64 + 1) << GAP_BITS;
        for &slot in made.iter().rev() {
            network.value_mut(slot).label = ceiling(network, slot).min(top - 1) + 1;
        }
        for (position, &slot) in made.iter().enumerate() {
            let [first, second] = network.beside(slot, false).map(|prev| label(network, prev));
            let floor = first.max(second);
            let room = label(network, slot).saturating_sub(floor);
            network.value_mut(slot).label = floor + 1 + room / (1 + made.len() - position) as u64;
        }
        // Edges from old gates now rise, so any that does not starts at a new one.
        let falls = |&&slot: &&Slot| label(network, slot) > ceiling(network, slot);
        self.pending.extend(made.iter().filter(falls));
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
    pub fn is_acyclic<T: Clone>(&mut self, network: &mut Graph<T>) -> bool {
        if !self.stale && self.repair(network) {
            return true;
        }
        self.give_up();
        let mut slots = Vec::with_capacity(network.len());
        self.stale = !network.sweep(|slot, _| slots.push(slot));
        for (slot, position) in slots.into_iter().zip(1..) {
            network.value_mut(slot).label = position << GAP_BITS;
        }
        !self.stale
    }

    /// Empties `pending`, unless that takes too long.
    fn repair<T: Clone>(&mut self, network: &mut Graph<T>) -> bool {
        let mut budget = network.len() / REPAIR_COST;
        while let Some(&slot) = self.pending.last() {
            match Self::falling_edge(network, slot) {
                None => drop(self.pending.pop()),
                Some(edge) if self.straighten(network, edge, &mut budget).is_some() => {}
                Some(_) => return false,
            }
        }
        true
    }

    /// An edge of the gate in `slot`, if it still holds one, along which the labels do not rise.
    fn falling_edge<T: Clone>(network: &Graph<T>, slot: Slot) -> Option<[Slot; 2]> {
        let outgoing = network.adjacent(slot, true).map(|head| [slot, head]);
        let incoming = network.adjacent(slot, false).map(|tail| [tail, slot]);
        let falls = |&[tail, head]: &[Slot; 2]| label(network, tail) >= label(network, head);
        outgoing
            .chain(incoming)
            .find(falls)
            .filter(|_| network.is_live(slot))
    }

    /// Walks back from the edge's tail and on from its head until the walks have crossed, and moves
    /// the gates passed into the room between them. This is a guess, so each of them becomes pending.
    fn straighten<T: Clone>(
        &mut self,
        network: &mut Graph<T>,
        [tail, head]: [Slot; 2],
        budget: &mut usize,
    ) -> Option<()> {
        let mut back = Walk::new(tail, false, label(network, tail));
        let mut on = Walk::new(head, true, label(network, head));
        let (mut target, step) = loop {
            *budget = budget.checked_sub(2)?;
            back.step(network);
            on.step(network);
            let parts = (back.passed.len() + on.passed.len() + 1) as u64;
            let low = back.next_label().unwrap_or(0);
            let high = on
                .next_label()
                .unwrap_or(low.saturating_add(parts << GAP_BITS));
            let step = high.saturating_sub(low) / parts;
            if step >= LEAST_STEP {
                break (low, step);
            }
        };
        let lowered = back.passed.iter().rev().map(|&slot| (slot, false));
        for (slot, rises) in lowered.chain(on.passed.iter().map(|&slot| (slot, true))) {
            target += step;
            let label = &mut network.value_mut(slot).label;
            *label = if rises {
                target.max(*label)
            } else {
                target.min(*label)
            };
            self.pending.push(slot);
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn repairs_agree_with_a_sweep() {
        const WIRES: u32 = 40;
        let mut rng = SmallRng::seed_from_u64(1);
        let pair = |rng: &mut SmallRng| {
            let first = rng.random_range(0..WIRES);
            [first, (first + rng.random_range(1..WIRES)) % WIRES]
        };
        let mut network = Network::new(WIRES, 0, Labelled::new(()));
        let ends: Vec<_> = network.ends().collect();
        let mut cursors = ends.clone();
        for position in 0..2_000 {
            network.insert(Labelled::at(position, ()), pair(&mut rng), &mut cursors);
        }
        let mut order = Order::default();
        let (mut repaired, mut refused) = (0, 0);
        for _ in 0..1_000 {
            let (wires, depth) = (pair(&mut rng), rng.random_range(0..60));
            for wire in wires.map(|wire| wire as usize) {
                let steps = 0..depth + rng.random_range(0..4);
                cursors[wire] = steps.fold(ends[wire], |port, _| network.neighbour(port, true));
            }
            let slot = network.insert(Labelled::new(()), wires, &mut cursors);
            order.admit(&mut network, &[slot]);
            let (acyclic, falls) = (network.sweep(|_, _| {}), !order.pending.is_empty());
            if order.repair(&mut network) {
                let mut gates = WIRES + 1..network.slots() as Slot;
                assert!(acyclic && gates.all(|slot| Order::falling_edge(&network, slot).is_none()));
                repaired += usize::from(falls);
            }
            assert_eq!(order.is_acyclic(&mut network), acyclic);
            if !acyclic {
                refused += 1;
                network.remove(slot);
                assert!(!network.is_live(slot) && order.is_acyclic(&mut network));
            }
        }
        assert!(repaired > 100 && refused > 100, "{repaired}, {refused}");
    }

    #[test]
    fn equal_labels_do_not_hide_a_cycle() {
        // The second gate comes after the first on wire 0, and before it on wire 1.
        let mut network = Network::new(3, 0, Labelled::new(()));
        let mut cursors: Vec<_> = network.ends().collect();
        let start = cursors[1];
        let first = network.insert(Labelled::at(0, ()), [0, 1], &mut cursors);
        cursors[1] = start;
        let second = network.insert(Labelled::at(0, ()), [0, 1], &mut cursors);
        // Enough other gates that a repair has time to finish.
        for position in 0..100 {
            network.insert(
                Labelled::at(position, ()),
                [2, regraft_circuit::NO_WIRE],
                &mut cursors,
            );
        }
        let mut order = Order::default();
        order.pending.extend([first, second]);
        assert!(!order.is_acyclic(&mut network));
    }
}
