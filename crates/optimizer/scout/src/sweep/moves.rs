//! Making many moves at once.
//!
//! A move is a few *edits*, each of which takes a gate out or puts one in. Between its first and its last it
//! carries one product through the gates, or two for a fan. It still holds beside other moves if their edits
//! commute with what it carries there. One pass finds that out for 64 products at a time, with a bit for
//! each where a [`Plane`] otherwise has fingerprints.

use rand::rngs::SmallRng;
use rand::{Rng, RngExt};

use super::gate::{Gate, Site, others};
use super::prints::{Plane, conjugate};
use crate::frames::Local;

/// A quarter turn about each axis.
const QUARTER_TURNS: [Local; 4] = [
    Local::IDENTITY,
    Local::new(1, 3),
    Local::new(3, 2),
    Local::new(2, 1),
];

/// What stands at the sites of a move.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Sort {
    /// A quarter turn about the product: an entangler and a quarter turn about each of its factors.
    Quarter,
    /// An entangler alone, whose first factor is the same in all.
    Spoke,
    Rotation,
}

/// Of two moves that clash, the higher is made.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rank {
    Dropped,
    Near,
    Far,
    Gain,
}

#[derive(Clone, Copy)]
struct Move {
    sort: Sort,
    rank: Rank,
    /// Its edits that the pass has yet to come to.
    edits: u8,
    /// From its first edit on, the bits that carry the first and the second factors of its edits.
    bits: [u64; 2],
}

#[derive(Clone, Copy)]
struct Edit {
    site: Site,
    of: u32,
    is_removal: bool,
    /// Whether its spoke does not commute with the sum of those before, which leaves a quarter turn on the hub.
    turns_hub: bool,
}

#[derive(Default)]
pub(super) struct Moves {
    moves: Vec<Move>,
    edits: Vec<Edit>,
    /// Each edit as its time, then whether it is no removal, and then its place.
    order: Vec<u64>,
    /// By time, whether a move takes that gate out.
    is_taken: Vec<bool>,
    written: Vec<Gate>,
}

impl Moves {
    pub fn begin(&mut self, gates: usize) {
        self.moves.clear();
        self.edits.clear();
        self.order.clear();
        self.is_taken.clear();
        self.is_taken.resize(gates + 1, false);
    }

    /// Proposes to take the gates at the sites `old` out, and to put `new` ones in.
    #[inline]
    pub fn propose(&mut self, sort: Sort, rank: Rank, old: &[Site], new: &[Site]) {
        if old.iter().any(|it| self.is_taken[it.time as usize]) {
            return;
        }
        for (sites, is_removal) in [(old, true), (new, false)] {
            for &site in sites {
                self.is_taken[site.time as usize] |= is_removal;
                let when = u64::from(site.time) << 1 | u64::from(!is_removal);
                self.order.push(when << 32 | self.edits.len() as u64);
                self.edits.push(Edit {
                    site,
                    of: self.moves.len() as u32,
                    is_removal,
                    turns_hub: false,
                });
            }
        }
        self.moves.push(Move {
            sort,
            rank,
            edits: (old.len() + new.len()) as u8,
            bits: [0; 2],
        });
    }

    /// Makes as many as go together. `exits` lead from the axes of what follows the `gates` to their own.
    pub fn make(&mut self, gates: &mut Vec<Gate>, exits: &mut [Local], rng: &mut SmallRng) {
        self.order.sort_unstable();
        self.drop_clashes(gates, exits.len(), rng);
        let mut locals = vec![Local::IDENTITY; exits.len()];
        self.write(gates, &mut locals, rng);
        std::mem::swap(gates, &mut self.written);
        (exits.iter_mut().zip(locals)).for_each(|(exit, local)| *exit = exit.then(local));
    }

    fn drop_clashes(&mut self, gates: &[Gate], wires: usize, rng: &mut SmallRng) {
        // For each axis of each wire, the carried products that do not commute with it.
        let mut planes = vec![Plane::default(); wires];
        let (mut passed, mut free, mut carriers) = (0, u64::MAX, [0; 64]);
        for &place in &self.order {
            let edit = &mut self.edits[place as u32 as usize];
            let (mut own, Gate { wires, axes }) = (self.moves[edit.of as usize], edit.site.product);
            let is_first = own.bits[0] == 0;
            if is_first && own.rank == Rank::Dropped {
                continue;
            }
            let time = edit.site.time as usize;
            (gates[passed..time].iter()).for_each(|&gate| _ = conjugate(&mut planes, gate));
            passed = time;
            let wires = wires.map(usize::from);
            let [first, second] = [planes[wires[0]].of(axes[0]), planes[wires[1]].of(axes[1])];
            edit.turns_hub = own.sort == Sort::Spoke && second & own.bits[1] != 0;
            let mut clashing = match own.sort {
                Sort::Rotation if edit.is_removal => 0,
                Sort::Spoke => first | second,
                _ => first ^ second,
            } & !(own.bits[0] | own.bits[1]);
            if is_first && free & free.wrapping_sub(1) == 0 {
                own.rank = Rank::Dropped;
            }
            while clashing != 0 && own.rank != Rank::Dropped {
                let other = &mut self.moves[carriers[clashing.trailing_zeros() as usize]];
                clashing &= clashing - 1;
                match other.rank < own.rank || other.rank == own.rank && rng.random() {
                    true => other.rank = Rank::Dropped,
                    false => own.rank = Rank::Dropped,
                }
            }
            if is_first && own.rank != Rank::Dropped {
                let mut take_bit = || {
                    let place = free.trailing_zeros();
                    (carriers[place as usize], free) = (edit.of as usize, free & (free - 1));
                    1 << place
                };
                let bit = take_bit();
                own.bits = [
                    bit,
                    if own.sort == Sort::Spoke {
                        take_bit()
                    } else {
                        bit
                    },
                ];
            }
            // One that is dropped later goes on carrying, since only its own edits can clear its bits.
            if is_first || own.sort != Sort::Spoke {
                planes[wires[0]].add_across(axes[0], own.bits[0]);
            }
            planes[wires[1]].add_across(axes[1], own.bits[1]);
            own.edits -= 1;
            if own.edits == 0 {
                // All that can be left is a fan's hub.
                let (bits, Plane(x, z)) = (own.bits[0] | own.bits[1], planes[wires[0]]);
                (planes[wires[0]], free) = (Plane(x & !bits, z & !bits), free | bits);
            }
            self.moves[edit.of as usize] = own;
        }
    }

    /// Writes the new gates, with all local Cliffords pushed to the end, where they are left in `locals`.
    fn write(&mut self, gates: &[Gate], locals: &mut [Local], rng: &mut SmallRng) {
        let (written, mut passed) = (&mut self.written, 0);
        written.clear();
        for edit in self.order.iter().map(|&it| self.edits[it as u32 as usize]) {
            let Move { sort, rank, .. } = self.moves[edit.of as usize];
            if rank == Rank::Dropped {
                continue;
            }
            let (time, Gate { wires, axes }) = (edit.site.time as usize, edit.site.product);
            written.extend(gates[passed..time].iter().map(|it| it.renamed(locals)));
            passed = time;
            let product = edit.site.product.renamed(locals);
            match (sort, product.is_on_two_wires()) {
                _ if edit.is_removal => _ = written.pop(),
                (Sort::Rotation, true) => written.extend(gadget(product, rng.next_u32() as usize)),
                (Sort::Rotation, false) => written.push(Gate::rotation(wires[0], product.axes[0])),
                (_, true) => written.push(product),
                (_, false) => {}
            }
            let turned = if sort == Sort::Quarter {
                2
            } else {
                usize::from(edit.turns_hub)
            };
            for side in 0..turned {
                let local = &mut locals[usize::from(wires[side])];
                *local = QUARTER_TURNS[usize::from(axes[side])].then(*local);
            }
        }
        written.extend(gates[passed..].iter().map(|it| it.renamed(locals)));
    }
}

/// One of the four ways to rotate about a product on two wires, drawn by `lots`.
fn gadget(product: Gate, lots: usize) -> [Gate; 3] {
    let (side, mut entangler) = (lots & 1, product);
    entangler.axes[side] = others(product.axes[side])[lots >> 1 & 1];
    let rotation = Gate::rotation(product.wires[side], product.axes[side]);
    [entangler, rotation, entangler]
}
