//! A depth-first search for the paths that can stand for a block.

use arrayvec::ArrayVec;

use crate::frames::{
    ATLAS, Atlas, Axis, ENTANGLERS, Frame, Local, MAX_PATH, ON_WIRE, Product, Ways, commute, ends,
};
use crate::question::{Guests, Item, MAX_GUESTS, MAX_ITEMS, Question, Way};

type Path = ArrayVec<u8, MAX_PATH>;

pub(crate) struct Search {
    atlas: &'static Atlas,
    ways: &'static [Ways],
    /// The guests whose products lie on one wire at the end.
    at_end: Guests,
    /// The entanglers that a path may have, as bits.
    allowed: u32,
    barred: [Guests; 3],
    /// For each guest, the products that lie on a wire that may have it, as bits.
    homes: [u64; MAX_GUESTS],
    old: Path,
    /// How often the axis changes between neighbours in the block.
    turns: i8,
    end: Frame,
    /// The end as it is seen from the start.
    goal: u16,
    products: ArrayVec<Product, MAX_GUESTS>,
    /// By product, the guests that have it.
    having: [Guests; 64],
    /// For each guest, those that it does not commute with.
    clashes: [Guests; MAX_GUESTS],
    path: Path,
    /// Each with a hash of its entanglers that ignores their order, and room for a lot.
    found: Vec<(u64, u32, Path)>,
    pub visits: u64,
}

impl Search {
    pub fn new(question: &Question) -> Self {
        let atlas: &Atlas = &ATLAS;
        let (mut end, mut old, mut products) = (Frame::START, Path::new(), ArrayVec::new());
        let (mut having, mut clashes) = ([0; 64], [0; MAX_GUESTS]);
        for item in &question.items[..usize::from(question.count)] {
            let Some((number, wire, axis)) = item.as_guest() else {
                end = end.after(item.0);
                old.push(item.0);
                continue;
            };
            let product = end.0[wire][usize::from(axis)];
            for earlier in (0..number).filter(|&at| !commute(products[at], product)) {
                clashes[number] |= 1 << earlier;
                clashes[earlier] |= 1 << number;
            }
            having[usize::from(product)] |= 1 << number;
            products.push(product);
        }
        let step =
            |frame: u16, &entangler: &u8| atlas.steps[usize::from(frame)][usize::from(entangler)];
        let (goal, mode) = (
            old.iter().rev().fold(0, step),
            usize::from(question.may_permute),
        );
        let pairs = (0..3).filter(|pair| question.pairs >> pair & 1 == 1);
        let style = if question.is_plain {
            plain(&old)
        } else {
            u32::MAX
        };
        let homes = |guest| {
            let wires = (0..3).filter(|&wire| question.barred[wire] >> guest & 1 == 0);
            wires.map(|wire| ON_WIRE[wire]).sum()
        };
        let at_end = end
            .0
            .as_flattened()
            .iter()
            .map(|&at| having[usize::from(at)]);
        Self {
            atlas,
            ways: &atlas.ways[mode],
            at_end: at_end.fold(0, |all, guests| all | guests),
            allowed: pairs.map(|pair| 0x1ff << (9 * pair)).sum::<u32>() & style,
            barred: question.barred,
            homes: std::array::from_fn(homes),
            old,
            turns: turns(&question.items[..question.count.into()]).1,
            end,
            goal,
            products,
            having,
            clashes,
            path: Path::new(),
            found: Vec::new(),
            visits: 0,
        }
    }

    pub fn run(&mut self, is_uphill: bool) -> Vec<(u64, u32, Path)> {
        let most = self.old.len() + usize::from(is_uphill);
        let waiting = self.host(&Frame::START, self.everyone(), false);
        let lengths = &self.ways[usize::from(self.goal)].lengths;
        let least = (self.products.iter())
            .fold(lengths[0], |least, &at| least.max(lengths[usize::from(at)]))
            .into();
        let products = std::array::from_fn(|at| self.products.get(at).copied().unwrap_or(0));
        for length in if is_uphill { most } else { least }..=most {
            self.extend(&products, self.goal, waiting, length, ENTANGLERS);
            if !self.found.is_empty() {
                break;
            }
        }
        let (own, mut found) = (hash(&self.old), std::mem::take(&mut self.found));
        found.retain(|path| path.0 != own);
        found
    }

    fn everyone(&self) -> Guests {
        (1 << self.products.len()) - 1
    }

    /// Those of the `waiting` guests that are left once a frame has taken all that it can, going
    /// forwards or backwards in time.
    #[inline]
    fn host(&self, frame: &Frame, mut waiting: Guests, is_backwards: bool) -> Guests {
        let on_wire = |wire: usize| {
            let guests = frame.0[wire].map(|at| self.having[usize::from(at & 63)]);
            (guests[1] | guests[2] | guests[3]) & !self.barred[wire]
        };
        let mut here = waiting & (on_wire(0) | on_wire(1) | on_wire(2));
        while here != 0 {
            let guest = if is_backwards {
                here.ilog2()
            } else {
                here.trailing_zeros()
            };
            let earlier: Guests = (1 << guest) - 1;
            let first = if is_backwards { !earlier } else { earlier };
            here ^= 1 << guest;
            waiting ^= Guests::from(waiting & first & self.clashes[guest as usize] == 0) << guest;
        }
        waiting
    }

    /// Tries each way on in `left` entanglers. `idle` is the last one, if it has served no guest.
    fn extend(
        &mut self,
        products: &[Product; MAX_GUESTS],
        goal: u16,
        waiting: Guests,
        left: usize,
        idle: u8,
    ) {
        self.visits += 1;
        if left == 0 {
            if waiting == 0 {
                self.found.push((hash(&self.path), 0, self.path.clone()));
            }
            return;
        }
        let mut choices =
            self.ways[usize::from(goal)].toward[left - 1] & self.allowed & !fusing(idle);
        if left <= 2 {
            for guest in ones(waiting & !self.at_end) {
                choices &= self.atlas.hosting[usize::from(products[guest] & 63)];
            }
        }
        'choices: for entangler in ones(choices) {
            let goal = self.atlas.steps[usize::from(goal)][entangler];
            let (carried, lengths) = (
                &self.atlas.carried[entangler],
                &self.ways[usize::from(goal)].lengths,
            );
            let (mut next, mut rest) = ([0; MAX_GUESTS], waiting);
            for guest in ones(waiting) {
                let product = carried[usize::from(products[guest] & 63)];
                if usize::from(lengths[usize::from(product & 63)]) >= left {
                    continue 'choices;
                }
                next[guest] = product;
                let is_due = rest & ((1 << guest) - 1) & self.clashes[guest] == 0;
                rest ^=
                    Guests::from(is_due & (self.homes[guest] >> (product & 63) & 1 == 1)) << guest;
            }
            let idle = if rest == waiting {
                entangler as u8
            } else {
                ENTANGLERS
            };
            self.path.push(entangler as u8);
            self.extend(&next, goal, rest, left - 1, idle);
            self.path.pop();
        }
    }

    /// Writes a path out, with each guest as early or as late as it can be.
    pub fn spell(&self, path: &[u8], is_late: bool) -> Way {
        let mut frames = ArrayVec::<Frame, { MAX_PATH + 1 }>::from_iter([Frame::START]);
        for (at, &entangler) in path.iter().enumerate() {
            frames.push(frames[at].after(entangler));
        }
        let (mut hosted, mut waiting) = ([0; MAX_PATH + 1], self.everyone());
        for at in 0..frames.len() {
            let at = if is_late { path.len() - at } else { at };
            hosted[at] = waiting ^ self.host(&frames[at], waiting, is_late);
            waiting ^= hosted[at];
        }
        let (mut items, mut count) = ([Item::default(); MAX_ITEMS], 0);
        for (at, frame) in frames.iter().enumerate() {
            let guests = (0..self.products.len()).filter(|guest| hosted[at] >> guest & 1 == 1);
            let guests = guests.map(|guest| {
                let (wire, axis) = frame.find(self.products[guest]).expect("it is hosted");
                Item::guest(guest, wire, axis)
            });
            for item in guests.chain(path.get(at).map(|&entangler| Item(entangler))) {
                items[usize::from(count)] = item;
                count += 1;
            }
        }
        let exits = frames[path.len()].0.map(|products| {
            let [(wire, first), (_, second)] = [1, 2].map(|axis| {
                self.end
                    .find(products[axis])
                    .expect("both end in one frame")
            });
            (wire as u8, Local::new(first, second))
        });
        let (outer, turns) = turns(&items[..count.into()]);
        Way {
            items,
            count,
            outer,
            turns: turns - self.turns,
            exits,
        }
    }
}

/// The first and last axis of each wire, and how often the axis changes between neighbours.
fn turns(items: &[Item]) -> ([[Axis; 2]; 3], i8) {
    let (mut outer, mut turns) = ([[0; 2]; 3], 0);
    for item in items {
        let ports = item
            .as_guest()
            .map_or_else(|| ends(item.0), |(_, wire, axis)| [(wire, axis); 2]);
        for (wire, axis) in ports {
            let [first, last] = outer[wire];
            turns += i8::from(last != 0 && last != axis);
            outer[wire] = [if first == 0 { axis } else { first }, axis];
        }
    }
    (outer, turns)
}

/// The entanglers that would merge with this one or cancel it.
#[inline]
fn fusing(entangler: u8) -> u32 {
    let (pair, row, column) = (entangler / 9, entangler / 3 % 3, entangler % 3);
    ((0b111_u64 << (3 * row) | 0b001_001_001 << column) << (9 * pair)) as u32
}

/// The same for all paths whose entanglers keep the same products.
fn hash(path: &[u8]) -> u64 {
    let (mut frame, mut sum) = (Frame::START, 0_u64);
    for &entangler in path {
        let [p, q] =
            ends(entangler).map(|(wire, axis)| u64::from(frame.0[wire][usize::from(axis)]));
        let mixed = (p.min(q) << 6 | p.max(q)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        sum = sum.wrapping_add((mixed ^ mixed >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9));
        frame = frame.after(entangler);
    }
    sum
}

/// The CNOTs in the bases in which all of `path` are CNOTs, or every entangler if there are none.
fn plain(path: &[u8]) -> u32 {
    let used = path.iter().fold(0, |all, entangler| all | 1 << entangler);
    let cnots = |bases: u8| {
        let is_cnot = |&entangler: &u8| {
            let [one, other] = ends(entangler)
                .map(|(wire, axis)| (axis < 3).then_some((axis ^ bases >> wire) & 1));
            one.zip(other).is_some_and(|(one, other)| one != other)
        };
        (0..ENTANGLERS)
            .filter(is_cnot)
            .fold(0, |all, entangler| all | 1 << entangler)
    };
    (0..4)
        .map(cnots)
        .find(|cnots: &u32| cnots & used == used)
        .unwrap_or(u32::MAX)
}

#[inline]
fn ones(bits: impl Into<u64>) -> impl Iterator<Item = usize> {
    let mut bits: u64 = bits.into();
    std::iter::from_fn(move || {
        let place = (bits != 0).then(|| bits.trailing_zeros() as usize);
        bits &= bits.wrapping_sub(1);
        place
    })
}
