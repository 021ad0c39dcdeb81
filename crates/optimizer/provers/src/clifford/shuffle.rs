//! The swaps that stand between the rebuilt part of a region and the rest.
//!
//! Each is owned by its higher wire. They stand in falling order of their owners, so there are as
//! few as their permutation allows.

use super::fabric::{End, Fabric};
use super::lemmas::Lemma;
use super::moves::Swap;
use super::sort::Axis;
use super::sort::Sort;

#[derive(Default)]
pub(super) struct Shuffle(Vec<Swap>);

impl Shuffle {
    /// The first CNOT of each swap.
    pub fn firsts(&self) -> Vec<End> {
        self.0.iter().map(|swap| swap[0]).collect()
    }

    /// The swap whose last CNOT has that end.
    pub fn ending_at(&self, fabric: &Fabric<'_>, end: End) -> Option<Swap> {
        self.0
            .iter()
            .copied()
            .find(|swap| swap[2] == fabric.first(end))
    }

    /// The swap that one enters at `end` in that direction, with its CNOTs as one meets them.
    pub fn met_at(&self, fabric: &Fabric<'_>, end: End, forwards: bool) -> Option<Swap> {
        let mut swaps =
            (self.0.iter()).map(|&[a, b, c]| if forwards { [a, b, c] } else { [c, b, a] });
        (fabric.sort(end) == Sort::Cnot).then(|| swaps.find(|swap| swap[0] == fabric.first(end)))?
    }

    /// Takes a gate back past the swaps, and past any other gates ahead, with which it must commute.
    pub fn let_pass(&self, fabric: &mut Fabric<'_>, gate: End) {
        let ends = [gate, gate.far()];
        for &end in &ends[..1 + usize::from(fabric.sort(gate) == Sort::Cnot)] {
            while let last = fabric.beside(end, false)
                && fabric.is_ahead(last)
            {
                match self.ending_at(fabric, last) {
                    Some(swap) => pass(fabric, swap, last),
                    None => fabric.commute(end, false),
                }
            }
        }
        fabric.set_ahead(gate, false);
    }

    /// Takes a swap on past everything before the others, and sorts it in among them.
    pub fn add(&mut self, fabric: &mut Fabric<'_>, swap: Swap) {
        for last in [swap[2], swap[2].far()] {
            while !fabric.is_ahead(fabric.beside(last, true)) {
                pass(fabric, swap, last);
            }
        }
        swap.iter().for_each(|&cnot| fabric.set_ahead(cnot, true));
        self.sort_in(fabric, swap);
    }

    /// Takes in a swap that is just before the others.
    pub fn sort_in(&mut self, fabric: &mut Fabric<'_>, swap: Swap) {
        self.0.insert(0, swap);
        for at in 1..self.0.len() {
            let [early, late] = [self.0[at - 1], self.0[at]];
            let [early_wires, late_wires] = [early, late].map(|swap| wires(fabric, swap));
            if early_wires == late_wires {
                self.0.drain(at - 1..=at);
                return cancel(fabric, early, late);
            } else if early_wires[0] > late_wires[0] {
                return;
            }
            exchange(fabric, early, late);
            if early_wires[0] == late_wires[0] {
                // The later one has lost its owner, and goes on past the other.
                exchange(fabric, late, early);
            } else {
                self.0.swap(at - 1, at);
            }
        }
    }
}

/// A swap's wires, its owner first.
fn wires(fabric: &Fabric<'_>, swap: Swap) -> [usize; 2] {
    let [a, b] = [swap[0], swap[0].far()].map(|end| fabric.wire(end));
    [a.max(b), a.min(b)]
}

/// Takes a swap past the next one in time, with which it shares at most one wire.
fn exchange(fabric: &mut Fabric<'_>, early: Swap, late: Swap) {
    let late_wires = wires(fabric, late);
    if let Some(last) = late_wires
        .iter()
        .find_map(|&wire| fabric.end_on(early[2], wire))
    {
        late.iter().for_each(|_| pass(fabric, early, last));
    }
}

fn cancel(fabric: &mut Fabric<'_>, early: Swap, mut late: Swap) {
    for last in [early[2], early[2].far()] {
        pass_word(fabric, early, last);
    }
    if fabric.wire(early[0]) != fabric.wire(late[0]) {
        let [a, b, c, ..] = fabric.apply(Lemma::ReverseSwap, &late);
        late = [a, b, c];
    }
    fabric.apply(Lemma::CancelSwaps, [early, late].as_flattened());
}

/// Takes a swap past the local Cliffords and then the port that follow the end `last` of its last CNOT.
fn pass(fabric: &mut Fabric<'_>, swap: Swap, last: End) {
    pass_word(fabric, swap, last);
    pass_one(fabric, swap, last);
}

fn pass_word(fabric: &mut Fabric<'_>, swap: Swap, last: End) {
    fabric.shorten(last);
    while fabric.sort(fabric.next(last, true)).is_local() {
        pass_one(fabric, swap, last);
    }
}

fn pass_one(fabric: &mut Fabric<'_>, [a, b, c]: Swap, last: End) {
    let next = fabric.next(last, true);
    let lemmas = match (fabric.sort(next), fabric.axis(next)) {
        (Sort::Hadamard, _) => [
            Lemma::SwapControlPastHadamard,
            Lemma::SwapTargetPastHadamard,
        ],
        (Sort::Flip, _) => [Lemma::SwapControlPastFlip, Lemma::SwapTargetPastFlip],
        (Sort::Cnot, Axis::Z) => [Lemma::SwapControlPastControl, Lemma::SwapTargetPastControl],
        (Sort::Cnot, _) => [Lemma::SwapControlPastTarget, Lemma::SwapTargetPastTarget],
        _ => [Lemma::SwapControlPastRz, Lemma::SwapTargetPastRz],
    };
    fabric.apply(lemmas[usize::from(last != c)], &[a, b, c, next]);
}
