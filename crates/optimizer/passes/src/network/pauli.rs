//! Products of Pauli operators, without their signs, and what entanglers and local Cliffords do to them.

pub(super) use regraft_provers::clifford::Axis;

pub(super) use crate::bits::ones;

/// A set of wires.
pub(super) type Wires = u128;
pub(super) const MAX_WIRES: usize = Wires::BITS as usize;
/// The rows of a column.
pub(super) const BLOCK: usize = 64;

/// The members of a set, lowest first.
#[inline]
pub(super) fn members(wires: Wires) -> impl Iterator<Item = usize> {
    ones(wires as u64).chain(ones((wires >> BLOCK) as u64).map(|wire| BLOCK + wire))
}

/// A two-qubit gate that keeps one axis of each of its wires: a CNOT, up to one-qubit gates.
#[derive(Clone, Copy, Debug)]
pub(super) struct Entangler {
    pub wires: [u8; 2],
    pub axes: [Axis; 2],
}

/// The factors that up to 64 products, the *rows*, have on one wire. A `Y` sets both bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Column {
    pub x: u64,
    pub z: u64,
}

impl Column {
    /// Two wires with each pair of factors, in the row of their [bits](Self::bits), the second's higher.
    pub const ALL_PAIRS: [Column; 2] = [
        Column {
            x: 0xaaaa,
            z: 0xcccc,
        },
        Column {
            x: 0xf0f0,
            z: 0xff00,
        },
    ];

    /// The factor of one row, with an `X` in the low bit and a `Z` in the high one.
    #[inline]
    pub fn bits(self, row: usize) -> usize {
        ((self.x >> row & 1) | (self.z >> row & 1) << 1) as usize
    }

    /// The rows with a factor.
    #[inline]
    pub fn support(self) -> u64 {
        self.x | self.z
    }

    /// The factor of one row.
    #[inline]
    pub fn axis(self, row: usize) -> Option<Axis> {
        [None, Some(Axis::X), Some(Axis::Z), Some(Axis::Y)][self.bits(row)]
    }

    /// The rows whose factor does not commute with `axis`.
    #[inline]
    pub fn against(self, axis: Axis) -> u64 {
        match axis {
            Axis::X => self.z,
            Axis::Y => self.x ^ self.z,
            Axis::Z => self.x,
        }
    }

    /// With the factors of `rows` multiplied by `axis`.
    #[inline]
    pub fn times(self, axis: Axis, rows: u64) -> Column {
        Column {
            x: self.x ^ if axis == Axis::Z { 0 } else { rows },
            z: self.z ^ if axis == Axis::X { 0 } else { rows },
        }
    }

    /// Two columns on the other side of an entangler that keeps `axes`.
    #[inline]
    pub fn linked([a, b]: [Column; 2], axes: [Axis; 2]) -> [Column; 2] {
        [
            a.times(axes[0], b.against(axes[1])),
            b.times(axes[1], a.against(axes[0])),
        ]
    }
}

impl Entangler {
    /// Takes the rows of `columns` to the other side of the entangler.
    pub fn pass(self, columns: &mut [Column]) {
        let [a, b] = self.wires.map(usize::from);
        [columns[a], columns[b]] = Column::linked([columns[a], columns[b]], self.axes);
    }
}

/// One product, by the sets of wires on which it has an `X` and a `Z`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Product(pub [Wires; 2]);

impl Product {
    pub fn commutes(self, Product([x, z]): Product) -> bool {
        !is_odd(self.0[0] & z ^ self.0[1] & x)
    }
}

/// The `X` of each wire at the end of a region, and its `Z`, carried back to some earlier place.
/// Each has the row of its own wire, and for each block of rows a column for each wire.
#[derive(Clone)]
pub(super) struct Ends(pub [Vec<Column>; 2]);

impl Ends {
    /// At the end itself.
    pub fn new(wires: usize) -> Self {
        Self([Axis::X, Axis::Z].map(|axis| {
            let mut columns = vec![Column::default(); wires * wires.div_ceil(BLOCK)];
            for wire in 0..wires {
                let own = Column::default().times(axis, 1 << (wire % BLOCK));
                columns[wire / BLOCK * wires + wire] = own;
            }
            columns
        }))
    }

    #[inline]
    pub fn wires(&self) -> usize {
        self.0[0].len() >> usize::from(self.is_wide())
    }

    #[inline]
    fn is_wide(&self) -> bool {
        self.0[0].len() > BLOCK
    }

    /// The owners that `pick` takes from the columns of a wire.
    #[inline]
    pub fn owners(&self, wire: usize, pick: impl Fn([Column; 2]) -> u64) -> Wires {
        let high = self.is_wide().then(|| pick(self.on(self.wires() + wire)));
        Wires::from(pick(self.on(wire))) | Wires::from(high.unwrap_or(0)) << BLOCK
    }

    /// How many factors all the rows have.
    pub fn factors(&self) -> usize {
        let columns = self.0.iter().flatten();
        columns.map(|it| it.support().count_ones() as usize).sum()
    }

    /// The columns of a wire in the first block.
    #[inline]
    pub fn on(&self, wire: usize) -> [Column; 2] {
        [self.0[0][wire], self.0[1][wire]]
    }

    pub fn pass(&mut self, entangler: Entangler) {
        let wires = self.wires();
        let blocks = self.0.iter_mut().flat_map(|all| all.chunks_mut(wires));
        blocks.for_each(|columns| entangler.pass(columns));
    }

    /// Passes a local Clifford that keeps `kept` and exchanges the other two axes.
    pub fn turn(&mut self, wire: usize, kept: Axis) {
        let wires = self.wires();
        for column in (self.0.iter_mut()).flat_map(|all| all[wire..].iter_mut().step_by(wires)) {
            *column = column.times(kept, column.against(kept));
        }
    }

    /// What the `Z` of a wire here is at the end: a product has the one axis of a wire where it does
    /// not commute with the other.
    pub fn z_of(&self, wire: usize) -> Product {
        Product([1, 0].map(|axis| self.owners(wire, |columns| columns[axis].x)))
    }

    /// The factor that a product at the end has on a wire here, as the lowest row of a column.
    #[inline]
    pub fn factor(&self, Product([x, z]): Product, wire: usize) -> Column {
        let has = |part: fn(Column) -> u64| {
            let [xs, zs] = [0, 1].map(|axis| self.owners(wire, |columns| part(columns[axis])));
            is_odd(xs & x ^ zs & z).into()
        };
        Column {
            x: has(|column| column.x),
            z: has(|column| column.z),
        }
    }
}

#[inline]
fn is_odd(wires: Wires) -> bool {
    (wires as u64 ^ (wires >> BLOCK) as u64).count_ones() % 2 == 1
}
