//! The pairs of a region's wires that a gate may join, and what it costs to shorten a product on them.
//!
//! A product is brought onto one wire along a Steiner tree of its factors. That takes one entangler
//! for each edge, and one more for each wire on the way that has no factor yet.

use std::cell::{Cell, OnceCell};

use super::pauli::ones;

/// The cache of trees has two to this power places.
const CACHE_BITS: u32 = 14;

#[derive(Clone, Debug)]
pub(super) struct Device {
    /// For each wire, the set of its neighbours.
    neighbours: Vec<u64>,
}

impl Device {
    pub fn new(wires: usize, allows: impl Fn(usize, usize) -> bool) -> Self {
        let around = |a| (0..wires).fold(0, |set, b| set | u64::from(a != b && allows(a, b)) << b);
        Self {
            neighbours: (0..wires).map(around).collect(),
        }
    }

    pub fn joins(&self, [a, b]: [usize; 2]) -> bool {
        self.neighbours[a] >> b & 1 == 1
    }

    pub fn join(&mut self, [a, b]: [usize; 2]) {
        self.neighbours[a] |= u64::from(a != b) << b;
        self.neighbours[b] |= u64::from(a != b) << a;
    }

    /// With only the pairs that lie in one part.
    pub fn within(&self, parts: &Parts) -> Self {
        let neighbours = self.neighbours.iter().zip(&parts.0);
        Self {
            neighbours: neighbours.map(|(around, part)| around & part).collect(),
        }
    }

    /// The neighbours of any of `wires`.
    #[inline]
    pub fn around(&self, wires: u64) -> u64 {
        ones(wires).fold(0, |set, wire| set | self.neighbours[wire])
    }

    /// The wires that `seeds` lead to without leaving `within`.
    pub fn flood(&self, seeds: u64, within: u64) -> u64 {
        let (mut reached, mut front) = (seeds, seeds);
        while front != 0 {
            front = self.around(front) & within & !reached;
            reached |= front;
        }
        reached
    }

    /// The pairs among `within` that have one of `wires`, each once.
    pub fn pairs_at(&self, wires: u64, within: u64) -> impl Iterator<Item = [usize; 2]> {
        ones(wires).flat_map(move |a| {
            let counted = wires & ((1 << a) - 1);
            ones(self.neighbours[a] & within & !counted).map(move |b| [a, b])
        })
    }

    /// One more than the entanglers that bring a product with factors on `support` onto any one of
    /// those wires, without leaving `within`. The tree is a minimum spanning tree of their distances,
    /// so some one entangler always makes this less, until it is 1.
    pub fn length(&self, support: u64, within: u64) -> u8 {
        let (mut tree, mut halo, mut length) = (0, 0, 0u32);
        let mut found = support & support.wrapping_neg();
        let mut distance = 1;
        while found != 0 {
            length += 2 * distance - 1;
            tree |= found;
            halo |= self.around(found);
            let (mut reached, mut front) = (tree | halo, halo & within & !tree);
            distance = 1;
            while tree != support && front != 0 && front & support == 0 {
                front = self.around(front) & within & !reached;
                (reached, distance) = (reached | front, distance + 1);
            }
            found = front & support & (front & support).wrapping_neg();
        }
        length.min(u8::MAX.into()) as u8
    }
}

/// Which wires some gates lead between.
pub(super) struct Parts(Vec<u64>);

impl Parts {
    /// Before any gate.
    pub fn new(wires: usize) -> Self {
        Self((0..wires).map(|wire| 1 << wire).collect())
    }

    /// Adds a gate, and returns whether it has joined two parts.
    pub fn join(&mut self, wires: [u8; 2]) -> bool {
        let [one, other] = wires.map(|wire| self.0[usize::from(wire)]);
        if one != other {
            ones(one | other).for_each(|wire| self.0[wire] = one | other);
        }
        one != other
    }
}

/// A device, with the lengths that have lately been asked for.
pub(super) struct Trees {
    pub device: Device,
    cache: OnceCell<Vec<Cell<(u64, u8)>>>,
}

impl Trees {
    pub fn new(device: Device) -> Self {
        let cache = OnceCell::new();
        Self { device, cache }
    }

    /// See [`Device::length`].
    #[inline]
    pub fn length(&self, support: u64) -> u8 {
        let place = support.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - CACHE_BITS);
        let cache = (self.cache).get_or_init(|| vec![Cell::default(); 1 << CACHE_BITS]);
        let entry = &cache[place as usize];
        if entry.get().0 != support {
            entry.set((support, self.device.length(support, u64::MAX)));
        }
        entry.get().1
    }
}
