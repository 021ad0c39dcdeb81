//! Frames of three wires, and a table of all the short ways from one frame to another.

use std::sync::LazyLock;

use regraft_rules::Axis;

/// The most links in a path.
pub(super) const MAX_PATH: usize = 4;

/// A product of Pauli operators on three wires: an [`Axis`], or 0, in two bits for each.
pub(super) type Product = u8;

/// A set of products, one bit each.
pub(super) type Products = u64;

/// Whether two products fail to commute.
#[inline]
pub(super) fn clash(a: Product, b: Product) -> bool {
    ((a & b >> 1 ^ a >> 1 & b) & 0b01_0101).count_ones() % 2 == 1
}

/// A link among three wires: its pair of wires and its two axes, in two bits each.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Link(u8);

impl Link {
    /// The first wire must be the lower.
    #[inline]
    pub fn new([(a, first), (b, second)]: [(usize, Axis); 2]) -> Self {
        Self(((a + b - 1) as u8) << 4 | first << 2 | second)
    }

    /// The wire and axis of each port.
    #[inline]
    pub fn ports(self) -> [(usize, Axis); 2] {
        let pair = usize::from(self.0 >> 4);
        [(pair >> 1 & 1, self.0 >> 2 & 3), (1 + usize::from(pair != 0), self.0 & 3)]
    }

    fn all() -> impl Iterator<Item = Link> {
        (0..48).filter(|bits| bits & 3 != 0 && bits & 12 != 0).map(Link)
    }
}

/// For each of three wires, the product that each axis stands for, in byte number `axis`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Frame([u32; 3]);

impl Frame {
    pub const START: Self = Self([0x0302_0100, 0x0c08_0400, 0x3020_1000]);

    #[inline]
    pub fn product(&self, wire: usize, axis: Axis) -> Product {
        (self.0[wire] >> (8 * axis)) as Product
    }

    /// The wire and axis that stand for a product, which must be one of [`Frame::products`].
    #[inline]
    pub fn host(&self, product: Product) -> (usize, Axis) {
        const ONES: u128 = u128::MAX / 255;
        let [a, b, c] = self.0.map(u128::from);
        let differences = (a | b << 32 | c << 64) ^ (ONES * u128::from(product));
        let byte = (differences.wrapping_sub(ONES) & ONES << 7).trailing_zeros() / 8;
        (byte as usize / 4, byte as Axis % 4)
    }

    #[inline]
    pub fn pass(&mut self, link: Link) {
        const OTHERS: [u32; 4] = [0, 0x0101_0000, 0x0100_0100, 0x0001_0100];
        let [(a, first), (b, second)] = link.ports();
        let (own, other) = (self.product(a, first), self.product(b, second));
        self.0[a] ^= u32::from(other) * OTHERS[usize::from(first)];
        self.0[b] ^= u32::from(own) * OTHERS[usize::from(second)];
    }

    /// The nine products that lie on a single wire.
    fn products(&self) -> Products {
        let bytes = self.0.iter().flat_map(|wire| wire.to_le_bytes());
        bytes.fold(0, |all, product| all | 1 << product) & !1
    }
}

/// The number of a frame, up to one-qubit gates. There are 6,720.
pub(super) type Class = u16;

/// Some links, from [`Frame::START`].
#[derive(Clone, Copy, Default)]
pub(super) struct Path {
    pub links: [Link; MAX_PATH],
    /// The class after each link.
    pub classes: [Class; MAX_PATH],
}

/// Every path of up to [`MAX_PATH`] links, by the class in which it ends and then by its length.
pub(super) struct Atlas {
    /// For the first two products of a wire, a number that ignores the order of its three.
    planes: Vec<u16>,
    /// By the planes of the first two wires, which settle the third.
    classes: Vec<Class>,
    /// The products of each class.
    pub products: Vec<Products>,
    /// Where the paths of each class and length begin.
    starts: Vec<u32>,
    pub paths: Vec<Path>,
    /// For each path, the products of all the classes on it.
    pub visited: Vec<Products>,
}

/// The number of pairs of clashing products, over the six pairs that make one wire.
const PLANES: usize = 336;

pub(super) static ATLAS: LazyLock<Atlas> = LazyLock::new(Atlas::new);

impl Atlas {
    fn new() -> Self {
        let mut atlas = Self {
            planes: planes(),
            classes: vec![Class::MAX; PLANES * PLANES],
            products: Vec::new(),
            starts: Vec::new(),
            paths: Vec::new(),
            visited: Vec::new(),
        };
        atlas.number_classes();
        let mut ends = vec![0; atlas.products.len() * (MAX_PATH + 1) + 1];
        atlas.each_path(|shelf, _, _| ends[shelf] += 1);
        (1..ends.len()).for_each(|shelf| ends[shelf] += ends[shelf - 1]);
        let count = ends[ends.len() - 1] as usize;
        let (mut paths, mut visited) = (vec![Path::default(); count], vec![0; count]);
        atlas.each_path(|shelf, path, products| {
            ends[shelf] -= 1;
            (paths[ends[shelf] as usize], visited[ends[shelf] as usize]) = (path, products);
        });
        Self { starts: ends, paths, visited, ..atlas }
    }

    fn number_classes(&mut self) {
        let mut stack = vec![Frame::START];
        while let Some(frame) = stack.pop() {
            let key = self.key(&frame);
            if self.classes[key] == Class::MAX {
                self.classes[key] = self.products.len() as Class;
                self.products.push(frame.products());
                stack.extend(Link::all().map(|link| after(frame, link)));
            }
        }
    }

    /// Visits each path with its shelf and products. A path on which two links only undo each other
    /// is of use too, as something may need the frame between them.
    fn each_path(&self, mut visit: impl FnMut(usize, Path, Products)) {
        let mut stack = vec![(Frame::START, 0, Path::default(), 0)];
        while let Some((frame, len, mut path, products)) = stack.pop() {
            let class = self.class(&frame);
            if len > 0 {
                path.classes[len - 1] = class;
            }
            let products = products | self.products[usize::from(class)];
            visit(usize::from(class) * (MAX_PATH + 1) + len, path, products);
            for link in Link::all().take_while(|_| len < MAX_PATH) {
                path.links[len] = link;
                stack.push((after(frame, link), len + 1, path, products));
            }
        }
    }

    #[inline]
    fn key(&self, frame: &Frame) -> usize {
        let plane = |wire| usize::from(self.planes[usize::from(frame.product(wire, 1)) << 6 | usize::from(frame.product(wire, 2))]);
        plane(0) * PLANES + plane(1)
    }

    /// The start has class 0.
    #[inline]
    pub fn class(&self, frame: &Frame) -> Class {
        self.classes[self.key(frame)]
    }

    /// The numbers of the paths of `len` links that end in `class`.
    #[inline]
    pub fn shelf(&self, class: Class, len: usize) -> std::ops::Range<usize> {
        let shelf = usize::from(class) * (MAX_PATH + 1) + len;
        self.starts[shelf] as usize..self.starts[shelf + 1] as usize
    }
}

fn after(mut frame: Frame, link: Link) -> Frame {
    frame.pass(link);
    frame
}

fn planes() -> Vec<u16> {
    let (mut planes, mut count) = (vec![0; 1 << 12], 0);
    for a in 0..64 {
        for b in (a..64).filter(|&b| clash(a, b) && b < a ^ b) {
            for [first, second] in [[a, b], [b, a], [a, a ^ b], [a ^ b, a], [b, a ^ b], [a ^ b, b]] {
                planes[usize::from(first) << 6 | usize::from(second)] = count;
            }
            count += 1;
        }
    }
    planes
}
