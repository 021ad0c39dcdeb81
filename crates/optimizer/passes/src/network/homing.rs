//! The entanglers that end a network on a device, by bringing both axes of each wire home.
//!
//! One *owner* at a time is in focus, and the others stay connected without it. Its first row is
//! brought home along a Steiner tree, then its second by entanglers that keep the first, and then its
//! wire is closed. Of the entanglers that help it, a beam takes those that help the other owners most.

use super::beam::{Position, entanglers_between};
use super::device::{Device, Trees};
use super::pauli::{Axis, Column, Ends, Entangler, ones};

/// Measuring the focus costs as much as looking at this many entanglers.
const LOOKS_A_DISTANCE: usize = 3;

pub(super) struct Homes {
    trees: Trees,
    /// What a row costs by its length. The first few cost most, so that what is nearly done is finished.
    prices: [f32; 256],
}

impl Homes {
    pub fn new(device: Device) -> Self {
        Self {
            trees: Trees::new(device),
            prices: std::array::from_fn(|length| (4.0 + length as f32).ln()),
        }
    }

    /// The price of an owner's three rows, given the wires on which each has a factor.
    #[inline]
    fn price(&self, owner: usize, supports: [u64; 3]) -> f32 {
        let price = |support: u64| {
            let length = self.trees.length(support | 1 << owner);
            self.prices[usize::from(length.saturating_add(is_absent(owner, support)))]
        };
        supports.into_iter().map(price).sum()
    }
}

fn is_absent(owner: usize, support: u64) -> u8 {
    (!support >> owner & 1) as u8
}

/// The entanglers that bring the nearest of an owner's rows home, and those for the next nearest.
fn distance(device: &Device, owner: usize, supports: [u64; 3], open: u64) -> [u8; 2] {
    let mut lengths = supports.map(|support| {
        (device.length(support | 1 << owner, open) - 1).saturating_add(is_absent(owner, support))
    });
    lengths.sort_unstable();
    [lengths[0], lengths[1]]
}

#[derive(Clone)]
pub(super) struct Homing {
    ends: Ends,
    /// For each owner, where its `X`, `Y` and `Z` have factors, and its price.
    owners: Vec<([u64; 3], f32)>,
    /// The wires that are not closed.
    open: u64,
    focus: usize,
    score: f32,
}

impl Homing {
    pub fn new(ends: Ends, homes: &Homes) -> Self {
        let wires = ends.wires();
        let mut owners = vec![([0; 3], 0.0); wires];
        for wire in 0..wires {
            for (axis, rows) in rows_on(ends.on(wire)).into_iter().enumerate() {
                ones(rows).for_each(|owner| owners[owner].0[axis] |= 1 << wire);
            }
        }
        for (owner, (supports, price)) in owners.iter_mut().enumerate() {
            *price = homes.price(owner, *supports);
        }
        let mut homing = Self {
            ends,
            owners,
            open: (0..wires).fold(0, |open, wire| open | 1 << wire),
            focus: 0,
            score: 0.0,
        };
        homing.settle(homes, true);
        homing
    }

    fn is_home(&self, owner: usize) -> bool {
        self.owners[owner].0 == [1 << owner; 3]
    }

    /// Scores the position, and closes wires until the focus is on an owner that is away.
    fn settle(&mut self, homes: &Homes, mut needs_focus: bool) {
        self.score = -self.owners.iter().map(|owner| owner.1).sum::<f32>();
        let device = &homes.trees.device;
        while self.open != 0 && (std::mem::take(&mut needs_focus) || self.is_home(self.focus)) {
            let mut owners = Vec::from_iter(ones(self.open));
            owners.sort_by(|&a, &b| self.owners[a].1.total_cmp(&self.owners[b].1));
            let is_spare = |&wire: &usize| {
                let rest = self.open & !(1 << wire);
                let around = device.around(1 << wire) & rest;
                around.count_ones() < 2
                    || device.flood(around & around.wrapping_neg(), rest) & around == around
            };
            self.focus = owners
                .into_iter()
                .find(is_spare)
                .expect("a spanning tree has a leaf");
            if self.is_home(self.focus) {
                self.open &= !(1 << self.focus);
            }
        }
    }
}

/// The owners whose `X`, `Y` and `Z` have a factor in one wire's columns.
#[inline]
fn rows_on([xs, zs]: [Column; 2]) -> [u64; 3] {
    [xs.support(), (xs.x ^ zs.x) | (xs.z ^ zs.z), zs.support()]
}

/// What an entangler changes: on each of its wires, the rows that gain or lose a factor.
struct Change([usize; 2], [[u64; 3]; 2]);

impl Change {
    #[inline]
    fn new(ends: &Ends, Entangler { wires, axes }: Entangler) -> Self {
        let wires = wires.map(usize::from);
        let linked = |rows: &Vec<Column>| Column::linked(wires.map(|wire| rows[wire]), axes);
        let [xs, zs] = ends.0.each_ref().map(linked);
        let flips = [0, 1].map(|at| {
            let (before, after) = (rows_on(ends.on(wires[at])), rows_on([xs[at], zs[at]]));
            Axis::ALL.map(|axis| before[axis as usize] ^ after[axis as usize])
        });
        Self(wires, flips)
    }

    fn owners(&self) -> u64 {
        self.1.as_flattened().iter().fold(0, |all, rows| all | rows)
    }

    #[inline]
    fn of(&self, owner: usize, supports: [u64; 3]) -> [u64; 3] {
        let flip = |at: usize, axis: usize| (self.1[at][axis] >> owner & 1) << self.0[at];
        [0, 1, 2].map(|axis| supports[axis] ^ flip(0, axis) ^ flip(1, axis))
    }
}

impl Position for Homing {
    type Goal = Homes;

    fn score(&self) -> f32 {
        self.score
    }

    fn is_final(&self, _: &Homes) -> bool {
        self.open == 0
    }

    fn offer(&self, homes: &Homes, mut offer: impl FnMut(Entangler, f32)) -> usize {
        let (device, focus) = (&homes.trees.device, self.focus);
        let supports = self.owners[focus].0;
        let now = distance(device, focus, supports, self.open);
        let mut looks = 0;
        for [a, b] in device.pairs_at(supports[0] | supports[2], self.open) {
            for entangler in entanglers_between(a, b) {
                let change = Change::new(&self.ends, entangler);
                let is_nearer = change.owners() >> focus & 1 == 1
                    && distance(device, focus, change.of(focus, supports), self.open) < now;
                looks += LOOKS_A_DISTANCE;
                if is_nearer {
                    let gain = |owner: usize| {
                        let (supports, price) = self.owners[owner];
                        price - homes.price(owner, change.of(owner, supports))
                    };
                    offer(entangler, ones(change.owners()).map(gain).sum());
                    looks += change.owners().count_ones() as usize / 2;
                }
            }
        }
        looks
    }

    fn take(&mut self, homes: &Homes, entangler: Entangler) {
        let change = Change::new(&self.ends, entangler);
        for owner in ones(change.owners()) {
            let supports = change.of(owner, self.owners[owner].0);
            self.owners[owner] = (supports, homes.price(owner, supports));
        }
        self.ends.pass(entangler);
        self.settle(homes, false);
    }
}
