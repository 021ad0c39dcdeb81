//! The Pauli frames of three wires, and the entanglers that lead from one to another.
//!
//! Up to local Cliffords, a Clifford operation on three wires is a *frame*: for each wire, the three
//! Pauli products that lie on it alone. There are 6,720, and each has 27 neighbours.

use std::array::from_fn;
use std::collections::VecDeque;
use std::sync::LazyLock;

use rustc_hash::FxHashMap;

/// `X`, `Z` or `Y` as 1, 2 or 3, so that the product of two is their exclusive or.
pub(crate) type Axis = u8;
/// A product of axes on three wires, two bits for each.
pub(crate) type Product = u8;

/// The two wires of each pair.
pub(crate) const PAIRS: [[usize; 2]; 3] = [[0, 1], [0, 2], [1, 2]];
pub(crate) const ENTANGLERS: u8 = 27;
pub(crate) const FRAMES: usize = 6_720;
/// The most entanglers in a path.
pub(crate) const MAX_PATH: usize = 6;

/// A local Clifford without its signs, as the image of each axis.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Local(u8);

/// By the images of the axes 1 and 2.
static THEN: [[Local; 16]; 16] = {
    let (mut all, mut at) = ([[Local::IDENTITY; 16]; 16], 0);
    while at < 256 {
        let next = Local::new(at as u8 & 3, at as u8 >> 2 & 3);
        all[at / 16][at % 16] = Local::new(next.of(at as u8 >> 4 & 3), next.of(at as u8 >> 6));
        at += 1;
    }
    all
};
/// Only the two that keep no axis are not their own inverses.
static INVERSES: [Local; 16] = {
    let mut all = THEN[2 << 2 | 1];
    (all[3 << 2 | 2], all[1 << 2 | 3]) = (Local::new(3, 1), Local::new(2, 3));
    all
};

impl Local {
    pub const IDENTITY: Self = Self::new(1, 2);

    /// The one that takes the axes 1 and 2 to these.
    #[inline]
    pub const fn new(first: Axis, second: Axis) -> Self {
        Self(first << 2 | second << 4 | (first ^ second) << 6)
    }

    #[inline]
    pub const fn of(self, axis: Axis) -> Axis {
        self.0 >> (2 * axis) & 3
    }

    #[inline]
    pub fn then(self, next: Self) -> Self {
        THEN[usize::from(self.0 >> 2 & 15)][usize::from(next.0 >> 2 & 15)]
    }

    #[inline]
    pub fn inverse(self) -> Self {
        INVERSES[usize::from(self.0 >> 2 & 15)]
    }
}

/// The number of the entangler that keeps these axes on a pair of wires.
#[inline]
pub(crate) fn entangler(pair: usize, [first, second]: [Axis; 2]) -> u8 {
    9 * pair as u8 + 3 * (first - 1) + second - 1
}

/// The wires and axes of an entangler.
#[inline]
pub(crate) fn ends(entangler: u8) -> [(usize, Axis); 2] {
    static ENDS: [[(u8, Axis); 2]; 32] = {
        let (mut all, mut at) = ([[(0, 0); 2]; 32], 0);
        while at < ENTANGLERS {
            let [first, second] = PAIRS[at as usize / 9];
            all[at as usize] = [(first as u8, at / 3 % 3 + 1), (second as u8, at % 3 + 1)];
            at += 1;
        }
        all
    };
    ENDS[usize::from(entangler & 31)].map(|(wire, axis)| (wire.into(), axis))
}

/// The entanglers that would merge with this one or cancel it, as bits.
#[inline]
pub(crate) fn fusing(entangler: u8) -> u32 {
    let (pair, row, column) = (entangler / 9, entangler / 3 % 3, entangler % 3);
    ((0b111_u64 << (3 * row) | 0b001_001_001 << column) << (9 * pair)) as u32
}

/// The CNOTs, as bits, for each choice of the wires on which the axes 1 and 2 change roles.
pub(crate) const CNOT_STYLES: [u32; 4] = {
    // On one pair, the CNOTs between wires with the same roles and with opposite ones.
    let [same, opposite] = [0b001_010, 0b010_001];
    [
        same | same << 9 | same << 18,
        opposite | opposite << 9 | same << 18,
        opposite | same << 9 | opposite << 18,
        same | opposite << 9 | opposite << 18,
    ]
};

#[inline]
pub(crate) fn ones(bits: impl Into<u32>) -> impl Iterator<Item = usize> {
    let mut bits: u32 = bits.into();
    std::iter::from_fn(move || {
        let place = (bits != 0).then(|| bits.trailing_zeros() as usize);
        bits &= bits.wrapping_sub(1);
        place
    })
}

fn commute(one: Product, other: Product) -> bool {
    let exchanged = (other & 0b01_0101) << 1 | other >> 1 & 0b01_0101;
    (one & exchanged).count_ones().is_multiple_of(2)
}

/// For each wire and axis, the product that lies there.
#[derive(Clone, Copy)]
pub(crate) struct Frame(pub [[Product; 4]; 3]);

impl Frame {
    pub const START: Self = Self([[0, 1, 2, 3], [0, 4, 8, 12], [0, 16, 32, 48]]);

    #[inline]
    pub fn after(mut self, entangler: u8) -> Self {
        let [(one, a), (other, b)] = ends(entangler);
        let kept = [self.0[one][usize::from(a)], self.0[other][usize::from(b)]];
        for (wire, axis, factor) in [(one, a, kept[1]), (other, b, kept[0])] {
            (1..4).for_each(|at| self.0[wire][at] ^= factor);
            self.0[wire][usize::from(axis)] ^= factor;
        }
        self
    }
}

/// A frame, by the least two of the products that lie on each wire.
pub(crate) type Planes = [[Product; 2]; 3];

/// How to get to each frame. A frame has a number, as it is seen from where a path has come to.
pub(crate) struct Atlas {
    pub frames: Vec<Planes>,
    /// The same frame as it is seen one entangler later.
    pub steps: Vec<[u16; ENTANGLERS as usize]>,
    /// The first frame that differs from it only in the order of its wires.
    pub unordered: Vec<u16>,
    /// A product as it is seen one entangler later.
    pub carried: [[Product; 64]; ENTANGLERS as usize],
    /// For a product, the entanglers after which it lies on one wire.
    pub hosting: [u32; 64],
    /// Without and with leave to end on permuted wires.
    pub ways: [Vec<Ways>; 2],
}

/// The ways to one frame.
#[derive(Clone)]
pub(crate) struct Ways {
    /// By `n`, the entanglers after which `n` more can reach it.
    pub toward: [u32; MAX_PATH],
    /// For a product, the fewest entanglers that reach it by way of a frame that hosts the product.
    /// Every frame hosts the product 0.
    pub lengths: [u8; 64],
}

/// For each wire, the products that lie on it alone, as bits.
pub(crate) const ON_WIRE: [u64; 3] = [0xe, 0x1110, 0x0001_0001_0001_0000];

fn is_on_one_wire(product: Product) -> bool {
    ON_WIRE.iter().any(|products| products >> product & 1 == 1)
}

pub(crate) static ATLAS: LazyLock<Atlas> = LazyLock::new(Atlas::new);

impl Atlas {
    /// The frame that a path ends in, as it is seen from the start.
    #[inline]
    pub fn goal(&self, path: impl DoubleEndedIterator<Item = u8>) -> u16 {
        (path.rev()).fold(0, |frame, it| {
            self.steps[usize::from(frame)][usize::from(it)]
        })
    }

    fn new() -> Self {
        let start = [[1, 2], [4, 8], [16, 32]];
        let (mut frames, mut steps) = (vec![start], Vec::new());
        let mut numbers = FxHashMap::from_iter([(start, 0)]);
        while let Some(&frame) = frames.get(steps.len()) {
            steps.push(std::array::from_fn(|entangler| {
                let next = frame.map(|plane| plane_after(plane, entangler as u8));
                *numbers.entry(next).or_insert_with(|| {
                    frames.push(next);
                    frames.len() as u16 - 1
                })
            }));
        }
        let is_permuted = |at: &usize| frames[*at].iter().all(|plane| start.contains(plane));
        let goals = [vec![0], (0..frames.len()).filter(is_permuted).collect()];
        let carried: [[Product; 64]; 27] =
            from_fn(|entangler| from_fn(|product| carry(product as u8, entangler as u8)));
        let hosting = from_fn(|product| set(|at| is_on_one_wire(carried[at][product])));
        let ways = goals.map(|goals| {
            let lengths = lengths(&steps, &carried, &goals);
            let ways = |(nexts, &own): (&[u16; 27], _)| Ways {
                toward: from_fn(|most| {
                    set(|at| usize::from(lengths[usize::from(nexts[at])][0]) <= most)
                }),
                lengths: own,
            };
            steps.iter().zip(&lengths).map(ways).collect()
        });
        let mut firsts = FxHashMap::default();
        let unordered = (frames.iter().zip(0..)).map(|(&(mut planes), number)| {
            planes.sort_unstable();
            *firsts.entry(planes).or_insert(number)
        });
        Self {
            unordered: unordered.collect(),
            frames,
            steps,
            carried,
            hosting,
            ways,
        }
    }
}

/// The entanglers that pass a test, as bits.
fn set(test: impl Fn(usize) -> bool) -> u32 {
    (0..27).map(|at| u32::from(test(at)) << at).sum()
}

/// A product on the other side of an entangler.
fn carry(product: Product, entangler: u8) -> Product {
    let [p, q] = ends(entangler).map(|(wire, axis)| axis << (2 * wire));
    let gained = |kept, other| if commute(product, kept) { 0 } else { other };
    product ^ gained(p, q) ^ gained(q, p)
}

/// The products of one wire, by the least two, on the other side of an entangler.
fn plane_after(plane: [Product; 2], entangler: u8) -> [Product; 2] {
    let [a, b] = plane.map(|product| carry(product, entangler));
    let mut all = [a, b, a ^ b];
    all.sort_unstable();
    [all[0], all[1]]
}

/// See [`Ways::lengths`]. A search outwards from the `goals`.
fn lengths(steps: &[[u16; 27]], carried: &[[Product; 64]; 27], goals: &[usize]) -> Vec<[u8; 64]> {
    let mut lengths = vec![[u8::MAX; 64]; steps.len()];
    let mut queue = VecDeque::new();
    // A frame that is reached for its own sake has also hosted its products.
    let mut reach = |queue: &mut VecDeque<_>, frame: u16, product: Product, length| {
        let own = &mut lengths[usize::from(frame)];
        if own[usize::from(product)] == u8::MAX {
            let hosted = (0..64).filter(|&at| product == 0 && is_on_one_wire(at));
            for product in hosted.chain([product]) {
                if own[usize::from(product)] == u8::MAX {
                    own[usize::from(product)] = length;
                    queue.push_back((frame, product, length));
                }
            }
        }
    };
    (goals.iter()).for_each(|&goal| reach(&mut queue, goal as u16, 0, 0));
    while let Some((frame, product, length)) = queue.pop_front() {
        for (&next, row) in steps[usize::from(frame)].iter().zip(carried) {
            reach(&mut queue, next, row[usize::from(product)], length + 1);
        }
    }
    lengths
}
