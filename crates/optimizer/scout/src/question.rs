//! A kind of block, and one way to write it.
//!
//! A *block* is a few entanglers on three wires: a path from one frame to another. A rotation between
//! them, or an entangler to a fourth wire, is a *guest*. It needs only that some frame of the path
//! has its product on one wire, after the guests that it does not commute with.

use crate::frames::{Axis, Local, MAX_PATH, Product, ends};
use crate::products::{Guests, MAX_GUESTS, Products, place_of};

pub(crate) const MAX_ITEMS: usize = MAX_PATH + MAX_GUESTS;

/// Entanglers by their numbers, in time order.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Path {
    /// 0 after the last.
    entanglers: [u8; MAX_PATH],
    length: u8,
}

impl Path {
    #[inline]
    pub fn push(&mut self, entangler: u8) {
        self.entanglers[usize::from(self.length)] = entangler;
        self.length += 1;
    }

    #[inline]
    pub fn with(mut self, entangler: u8) -> Self {
        self.push(entangler);
        self
    }

    #[inline]
    pub fn renamed(mut self, names: &[u8; 32]) -> Self {
        for (at, entangler) in (0..).zip(&mut self.entanglers) {
            *entangler = names[usize::from(*entangler & 31)] * u8::from(at < self.length);
        }
        self
    }

    /// The same for paths that differ only in the order of their entanglers.
    #[inline]
    pub fn unordered(&self) -> u64 {
        // Two bits count each entangler. A carry only makes a few more paths look alike.
        let counts = self.entanglers.iter().map(|entangler| 1 << (2 * entangler));
        counts.sum::<u64>() << 3 | u64::from(self.length)
    }
}

impl std::ops::Deref for Path {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.entanglers[..self.length.into()]
    }
}

/// A kind of block, and what is asked of its other ways.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct Question {
    pub path: Path,
    /// For each entangler, the number of guests before it.
    pub earlier: [u8; MAX_PATH],
    /// In time order, each as it is where it stands, and 0 after the last.
    pub guests: [Product; MAX_GUESTS],
    pub guest_count: u8,
    /// The pairs of wires that an entangler may join, as bits.
    pub pairs: u8,
    /// For each wire, the guests that a coupling keeps off it.
    pub barred: [Guests; 3],
    pub may_permute: bool,
    /// Whether the ways are to have one more entangler.
    pub is_uphill: bool,
    /// Whether a block of CNOTs alone is to stay one. Most other ways lead far from any gain.
    pub is_plain: bool,
}

/// What any way to write a block must do.
pub(crate) struct Demands {
    /// As they are at the start.
    pub products: Products,
    pub everyone: Guests,
    /// The guests whose products lie on one wire at the end.
    pub at_end: Guests,
    /// For each guest, those that it does not commute with.
    pub clashes: [Guests; MAX_GUESTS],
    barred: [Guests; 3],
}

impl Demands {
    #[inline]
    pub fn of(question: &Question) -> Self {
        let [mut products, mut last] = [Products::new(question.guests); 2];
        for (&entangler, &earlier) in question.path.iter().zip(&question.earlier) {
            last = last.choose(last.after(entangler), earlier, true);
        }
        for (&entangler, &earlier) in question.path.iter().zip(&question.earlier).rev() {
            products = products.choose(products.after(entangler), earlier, false);
        }
        let everyone = (1 << question.guest_count) - 1;
        let mut clashes = [0; MAX_GUESTS];
        for (guest, clashes) in clashes[..question.guest_count.into()]
            .iter_mut()
            .enumerate()
        {
            *clashes = products.clashing(products.guest(guest)) & everyone;
        }
        Self {
            products,
            everyone,
            at_end: last.hosted([0; 3]) & everyone,
            clashes,
            barred: question.barred,
        }
    }

    /// Those of the `waiting` guests that are left once a frame has taken all that it can, going
    /// forwards or backwards in time.
    #[inline]
    pub fn host(&self, frame: Products, mut waiting: Guests, is_backwards: bool) -> Guests {
        let mut here = waiting & frame.hosted(self.barred);
        while here != 0 {
            let guest = match is_backwards {
                true => here.ilog2(),
                false => here.trailing_zeros(),
            };
            let earlier: Guests = (1 << guest) - 1;
            let first = if is_backwards { !earlier } else { earlier };
            here ^= 1 << guest;
            waiting ^= Guests::from(waiting & first & self.clashes[guest as usize] == 0) << guest;
        }
        waiting
    }

    /// Writes a path out, with each guest as early or as late as it can be.
    #[inline]
    pub fn spell(&self, path: &[u8], is_late: bool) -> Way {
        let mut frames = [self.products; MAX_PATH + 1];
        for (at, &entangler) in path.iter().enumerate() {
            frames[at + 1] = frames[at].after(entangler);
        }
        let (mut hosted, mut waiting) = ([0; MAX_PATH + 1], self.everyone);
        for at in 0..=path.len() {
            let at = if is_late { path.len() - at } else { at };
            hosted[at] = waiting ^ self.host(frames[at], waiting, is_late);
            waiting ^= hosted[at];
        }
        let mut way = Way {
            items: [Item(0); MAX_ITEMS],
            count: 0,
            length: path.len() as u8,
            outer: [[0; 2]; 3],
            turns: 0,
            exits: [(0, Local::IDENTITY); 3],
        };
        for at in 0..=path.len() {
            while hosted[at] != 0 {
                let guest = hosted[at].trailing_zeros() as usize;
                let (wire, axis) = place_of(frames[at].guest(guest));
                way.push(Item::guest(guest, wire, axis));
                way.touch(wire, axis);
                hosted[at] &= hosted[at] - 1;
            }
            if let Some(&entangler) = path.get(at) {
                way.push(Item(entangler));
                ends(entangler)
                    .into_iter()
                    .for_each(|(wire, axis)| way.touch(wire, axis));
            }
        }
        for old in 0..3 {
            let [(wire, first), (_, second)] = frames[path.len()].end(old).map(place_of);
            way.exits[wire] = (old as u8, Local::new(first, second).inverse());
        }
        way
    }
}

/// An entangler by its number, or a guest by its place among the guests, its wire and its axis.
#[derive(Clone, Copy)]
pub(crate) struct Item(pub u8);

impl Item {
    #[inline]
    fn guest(number: usize, wire: usize, axis: Axis) -> Self {
        Self((number as u8 + 2) << 4 | (wire as u8) << 2 | axis)
    }

    #[inline]
    pub fn as_guest(self) -> Option<(usize, usize, Axis)> {
        let number = usize::from(self.0 >> 4).checked_sub(2)?;
        Some((number, usize::from(self.0 >> 2 & 3), self.0 & 3))
    }
}

/// One way to write a block.
#[derive(Clone, Copy)]
pub(crate) struct Way {
    pub items: [Item; MAX_ITEMS],
    pub count: u8,
    /// The entanglers among them.
    pub length: u8,
    /// For each wire, its first and last axis, or 0 if it is idle.
    pub outer: [[Axis; 2]; 3],
    /// How often the axis changes between neighbours.
    pub turns: u8,
    /// For each wire, the old wire whose products it ends with, and from its axes to that one's.
    pub exits: [(u8, Local); 3],
}

impl Way {
    #[inline]
    fn push(&mut self, item: Item) {
        self.items[usize::from(self.count)] = item;
        self.count += 1;
    }

    #[inline]
    fn touch(&mut self, wire: usize, axis: Axis) {
        let [first, last] = self.outer[wire];
        self.turns += u8::from((last != 0) & (last != axis));
        self.outer[wire] = [if first == 0 { axis } else { first }, axis];
    }
}
