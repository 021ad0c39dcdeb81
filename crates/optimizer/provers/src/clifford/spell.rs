//! Leaving few local Cliffords among the gates that a proof has made.
//!
//! Two neighbours on a wire need no Hadamard if they keep the same axis with the same port, or
//! different axes with different ports. So the CNOTs' directions are chosen as the spins of an Ising
//! model. Then each gate passes on all the local Cliffords that it can.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::fabric::{End, Fabric};
use super::lemmas::Lemma;
use super::sort::{Axis, Sort};

/// The sweeps that turn single CNOTs round where that does no harm.
const SWEEPS: usize = 24;

impl Fabric<'_> {
    /// No gate may be ahead. Rotations take in the turns after them if it `merges`.
    pub fn spell(&mut self, merges: bool) {
        let mut gates = self.time_order();
        gates.retain(|&gate| self.is_new(gate));
        let cnots = Vec::from_iter(
            gates
                .iter()
                .copied()
                .filter(|&at| self.sort(at) == Sort::Cnot),
        );
        let is_reversed = self.directions(&cnots);
        for &gate in &gates {
            if is_reversed[gate.index()] {
                self.face(gate, Axis::X);
            }
            (self.ends(gate)).for_each(|end| self.pass_locals(end));
        }
        self.shorten_new();
        for gate in gates.into_iter().filter(|_| merges) {
            self.merge_rotation(gate);
        }
    }

    fn ends(&self, gate: End) -> impl Iterator<Item = End> + use<> {
        [gate, gate.far()]
            .into_iter()
            .take(1 + usize::from(self.sort(gate) == Sort::Cnot))
    }

    /// The first port of each CNOT and rotation.
    fn time_order(&self) -> Vec<End> {
        let (mut order, mut is_reached) = (Vec::new(), vec![false; self.capacity()]);
        let mut passed = Vec::from_iter((0..self.wires()).map(|wire| self.start(wire)));
        while let Some(end) = passed.pop() {
            let next = self.beside(end, true);
            is_reached[next.index()] = true;
            if self.sort(next) != Sort::Edge && self.ends(next).all(|end| is_reached[end.index()]) {
                order.push(self.first(next));
                passed.extend(self.ends(next));
            }
        }
        order
    }

    /// By end, whether to reverse its CNOT. `cnots` are in time order.
    fn directions(&self, cnots: &[End]) -> Vec<bool> {
        // Each neighbour, and whether a Hadamard is needed before it as things stand.
        let bonds = |&cnot: &End| {
            [
                (cnot, false),
                (cnot.far(), false),
                (cnot, true),
                (cnot.far(), true),
            ]
            .map(|(end, forwards)| {
                let other = self.beside(end, forwards);
                (
                    other,
                    self.agrees(end, other, forwards) != (self.axis(end) == self.axis(other)),
                )
            })
        };
        let bonds = Vec::from_iter(cnots.iter().map(bonds));
        let (mut spins, mut rng) = (
            vec![Some(false); self.capacity()],
            SmallRng::seed_from_u64(0),
        );
        let set = |spins: &mut [Option<bool>], cnot: End, spin| {
            (spins[cnot.index()], spins[cnot.far().index()]) = (spin, spin);
        };
        cnots.iter().for_each(|&cnot| set(&mut spins, cnot, None));
        for sweep in 0..SWEEPS {
            for (&cnot, bonds) in cnots.iter().zip(&bonds) {
                let vote = |&(other, is_needed): &(End, bool)| {
                    spins[other.index()].map_or(0, |spin| if spin != is_needed { 1 } else { -1 })
                };
                let votes: i32 = bonds.iter().map(vote).sum();
                set(
                    &mut spins,
                    cnot,
                    Some(votes > 0 || votes == 0 && sweep > 0 && rng.random()),
                );
            }
        }
        spins.into_iter().map(|spin| spin == Some(true)).collect()
    }

    /// Leaves at most a quarter turn and a Hadamard before `end`.
    pub(super) fn pass_locals(&mut self, end: End) {
        let (early, is_target) = (self.beside(end, false), self.axis(end) == Axis::X);
        let [x, z] = [Axis::X, Axis::Z].map(|axis| self.carried(axis, [end, early], false));
        if is_target && z != if x == Axis::Z { Axis::X } else { Axis::Z } {
            self.apply(Lemma::Twist, &[end]);
        }
        self.shorten(early);
        while let last = self.next(end, false)
            && let Some(lemma) = self.passing(last, end)
        {
            self.apply(lemma, &[last, end]);
        }
    }

    /// Merges a rotation with the turns that follow it.
    fn merge_rotation(&mut self, mut gate: End) {
        while self.sort(gate) == Sort::Rotation
            && let next = self.next(gate, true)
            && matches!(self.sort(next), Sort::Rotation | Sort::Quarters(_))
        {
            gate = self.apply(Lemma::MergeTurns, &[gate, next])[0];
        }
    }
}
