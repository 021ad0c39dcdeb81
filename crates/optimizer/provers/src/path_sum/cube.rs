//! Cubes, which are products of literals, and exclusive sums of them (ESOPs).

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;

/// The most wires, so that a set of them fits in a word.
pub const MAX_WIRES: usize = 64;

/// A wire of a region, and the variable that it holds where the region starts.
pub type Wire = u8;

/// The members of a set of wires, lowest first.
pub fn wires_in(mut set: u64) -> impl Iterator<Item = Wire> {
    std::iter::from_fn(move || {
        let wire = (set != 0).then(|| set.trailing_zeros() as Wire)?;
        set &= set - 1;
        Some(wire)
    })
}

/// What a multi-controlled gate tests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Cube {
    pub wires: u64,
    /// Those that must be 0.
    pub negated: u64,
}

impl Cube {
    /// The empty product.
    pub const ONE: Cube = Cube {
        wires: 0,
        negated: 0,
    };

    pub fn of(wire: Wire) -> Cube {
        Cube {
            wires: 1 << wire,
            negated: 0,
        }
    }

    pub fn degree(self) -> u32 {
        self.wires.count_ones()
    }

    pub fn has(self, wire: Wire) -> bool {
        self.wires >> wire & 1 == 1
    }

    /// Its literals on these wires.
    pub fn on(self, wires: u64) -> Cube {
        Cube {
            wires: self.wires & wires,
            negated: self.negated & wires,
        }
    }

    /// `None` if the product is zero.
    pub fn times(self, other: Cube) -> Option<Cube> {
        (self.on(other.wires) == other.on(self.wires)).then_some(Cube {
            wires: self.wires | other.wires,
            negated: self.negated | other.negated,
        })
    }

    /// The two cubes that add up to it: without its literal on `wire`, and with the opposite one.
    pub fn sides(self, wire: Wire) -> [Cube; 2] {
        let negated = self.negated ^ 1 << wire;
        [self.on(!(1 << wire)), Cube { negated, ..self }]
    }

    /// The wire on which they differ, if there is just one. Their sum is then a cube.
    pub fn sole_difference(self, other: Cube) -> Option<Wire> {
        let wires = (self.wires ^ other.wires) | (self.negated ^ other.negated);
        wires
            .is_power_of_two()
            .then(|| wires.trailing_zeros() as Wire)
    }

    pub fn holds_at(self, point: u64) -> bool {
        (point ^ self.negated) & self.wires == self.wires
    }
}

/// An exclusive sum of distinct cubes, in rising order.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Esop(Vec<Cube>);

impl std::ops::Deref for Esop {
    type Target = [Cube];

    fn deref(&self) -> &[Cube] {
        &self.0
    }
}

impl FromIterator<Cube> for Esop {
    fn from_iter<I: IntoIterator<Item = Cube>>(cubes: I) -> Self {
        let mut sum = Esop::default();
        sum.add(cubes);
        sum
    }
}

impl Esop {
    pub fn has(&self, cube: Cube) -> bool {
        self.binary_search(&cube).is_ok()
    }

    pub fn add(&mut self, cubes: impl IntoIterator<Item = Cube>) {
        for cube in cubes {
            match self.binary_search(&cube) {
                Ok(at) => _ = self.0.remove(at),
                Err(at) => self.0.insert(at, cube),
            }
        }
    }

    pub fn plus(&self, other: &[Cube]) -> Esop {
        let mut sum = self.clone();
        sum.add(other.iter().copied());
        sum
    }

    pub fn times(&self, other: &Esop) -> Esop {
        let row = |&cube: &Cube| other.iter().filter_map(move |factor| factor.times(cube));
        self.iter().flat_map(row).collect()
    }

    /// Replaces a cube by its two [sides](Cube::sides).
    pub fn unfold(&mut self, cube: Cube, wire: Wire) {
        self.add(cube.sides(wire).into_iter().chain([cube]));
    }

    /// Merges the `fresh` cubes with any that differ on one wire, and tells of each
    /// [unfolding](Self::unfold) that does so. The constant merges only with a literal of `negatable`.
    pub fn merge(
        &mut self,
        mut fresh: Vec<Cube>,
        negatable: u64,
        mut on_unfold: impl FnMut(Cube, Wire) -> Option<()>,
    ) -> Option<()> {
        while let Some(cube) = fresh.pop() {
            let mate = |&other: &Cube| {
                let wire = cube.sole_difference(other)?;
                let is_free = cube.min(other) != Cube::ONE || negatable >> wire & 1 == 1;
                is_free.then_some((if cube.has(wire) { cube } else { other }, wire))
            };
            if let Some((cube, wire)) = self.has(cube).then(|| self.iter().find_map(mate)).flatten()
            {
                on_unfold(cube, wire)?;
                self.unfold(cube, wire);
                fresh.extend(cube.sides(wire));
            }
        }
        Some(())
    }

    /// The same sum, with every merge made.
    pub fn merged(mut self) -> Esop {
        self.merge(self.to_vec(), 0, |_, _| Some(()));
        self
    }

    pub fn holds_at(&self, point: u64) -> bool {
        self.iter().filter(|cube| cube.holds_at(point)).count() % 2 == 1
    }

    /// The same for all sums with the same values, and 1 for the constant: its polynomial at one point
    /// of GF(2³²).
    pub fn fingerprint(&self) -> u32 {
        let times = |a: u32, b: u32| {
            let step =
                |sum: u32, bit: u32| (sum << 1) ^ ((sum >> 31) * 0x8d) ^ ((b >> bit & 1) * a);
            (0..u32::BITS).rev().fold(0, step)
        };
        let at_point = |cube: &Cube| {
            let point = |wire: Wire| (FxBuildHasher.hash_one([!wire; 3]) >> 16) as u32;
            let literal = |wire| point(wire) ^ u32::from(cube.negated >> wire & 1 == 1);
            wires_in(cube.wires).map(literal).fold(1, times)
        };
        self.iter().map(at_point).fold(0, |sum, value| sum ^ value)
    }

    /// The wires that it reads.
    pub fn wires(&self) -> u64 {
        self.iter().fold(0, |wires, cube| wires | cube.wires)
    }
}
