//! Fingerprints of Pauli products.
//!
//! Each axis at the start of a wire gets a random word, and a product the exclusive or of its factors'.
//! It keeps that as it is conjugated through entanglers. A rotation adds a word of its own to each product
//! that it does not commute with. So two sites have one fingerprint just if a product can go from one to the
//! other, but for a chance of 2⁻⁶⁴, which the prover would find.

use super::gate::{Gate, NOWHERE, Wire};
use crate::frames::Axis;

/// A word for the axes 1 and 2 of one wire. That of the third is their exclusive or.
#[derive(Clone, Copy, Default)]
pub(super) struct Plane(pub u64, pub u64);

#[inline(always)]
fn masks(axis: Axis) -> [u64; 2] {
    [
        u64::from(axis & 1).wrapping_neg(),
        u64::from(axis >> 1).wrapping_neg(),
    ]
}

impl Plane {
    #[inline(always)]
    pub fn of(self, axis: Axis) -> u64 {
        let [first, second] = masks(axis);
        self.0 & first ^ self.1 & second
    }

    /// Adds `word` to the two axes that do not commute with this one.
    #[inline(always)]
    pub fn add_across(&mut self, axis: Axis, word: u64) {
        let [first, second] = masks(axis);
        *self = Self(self.0 ^ word & second, self.1 ^ word & first);
    }
}

/// Takes the planes of all wires past a gate, and returns the words of the two axes that it keeps.
#[inline(always)]
pub(super) fn conjugate(planes: &mut [Plane], Gate { wires, axes }: Gate) -> [u64; 2] {
    let [a, b] = [usize::from(wires[0]), usize::from(wires[1])];
    let (mut one, mut other) = (planes[a], planes[b]);
    let kept = [one.of(axes[0]), other.of(axes[1])];
    one.add_across(axes[0], kept[1]);
    other.add_across(axes[1], kept[0]);
    (planes[a], planes[b]) = (one, other);
    kept
}

/// The fingerprints on each wire, on the way through some gates. Equal seeds give equal ones.
pub(super) struct Prints {
    planes: Vec<Plane>,
    /// Its words must not be linear in each other, as those of a shift register are.
    words: fastrand::Rng,
}

impl Prints {
    pub fn new(wires: usize, seed: u64) -> Self {
        let mut words = fastrand::Rng::with_seed(seed);
        let planes = (0..wires).map(|_| Plane(words.u64(..), words.u64(..)));
        Self {
            planes: planes.collect(),
            words,
        }
    }

    #[inline(always)]
    pub fn on(&self, wire: Wire) -> Plane {
        self.planes[usize::from(wire)]
    }

    /// Returns those of the gate's two factors.
    #[inline(always)]
    pub fn pass(&mut self, gate: Gate) -> [u64; 2] {
        self.planes[usize::from(NOWHERE)].0 = self.words.u64(..);
        if gate.is_fence() {
            self.planes[usize::from(gate.wires[0])] = Plane(self.words.u64(..), self.words.u64(..));
        }
        conjugate(&mut self.planes, gate)
    }
}
