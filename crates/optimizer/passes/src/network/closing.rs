//! The entanglers that end a network, by bringing both axes of each wire back onto that wire.
//!
//! A wire's two rows *hold* another wire if their factors there do not commute, and else may *touch*
//! it. They hold an odd number. One entangler frees a touched wire, or turns two held ones into touched.

use super::beam::{Position, entanglers_between};
use super::pauli::{BLOCK, Column, Ends, Entangler, MAX_WIRES, Wires, members};

/// The owners that are weighed in the time of one look at an entangler.
const OWNERS_A_LOOK: usize = 12;

/// How much less each owner counts than the next nearer. What is done for a far one is undone again before its turn.
const DISCOUNT: f32 = 0.973;

pub(super) struct Prices {
    /// What it costs to be so many half entanglers from home. The first few cost most, so that the search
    /// finishes what is nearly done.
    by_distance: [f32; 3 * MAX_WIRES + 3],
    /// How much that counts for an owner with so many nearer ones.
    by_rank: [f32; MAX_WIRES],
}

impl Prices {
    pub fn new() -> Self {
        Self {
            by_distance: std::array::from_fn(|halves| (halves as f32 / 4.0).ln_1p()),
            by_rank: std::array::from_fn(|rank| DISCOUNT.powi(rank as i32)),
        }
    }

    #[inline]
    fn of(&self, halves: u16) -> f32 {
        self.by_distance[usize::from(halves)]
    }
}

/// The *owners* whose rows touch or hold one wire, and those that hold it.
#[derive(Clone, Copy)]
struct Grips {
    wire: usize,
    touched: Wires,
    held: Wires,
}

#[inline]
fn touching([xs, zs]: [Column; 2]) -> u64 {
    xs.support() | zs.support()
}

#[inline]
fn holding([xs, zs]: [Column; 2]) -> u64 {
    xs.x & zs.z ^ xs.z & zs.x
}

impl Grips {
    /// The owners whose distance depends on the wire.
    fn owners(self) -> Wires {
        self.touched | 1 << self.wire
    }

    /// What the wire adds to the distance of an owner.
    #[inline]
    fn share(self, owner: usize) -> u16 {
        let grip = (self.touched >> owner & 1) + (self.held >> owner & 1);
        let shares = if self.wire == owner {
            [3, 1, 0]
        } else {
            [0, 2, 3]
        };
        shares[grip as usize]
    }
}

#[derive(Clone)]
pub(super) struct Closing {
    ends: Ends,
    /// For each owner, twice the entanglers that would bring its rows home.
    distances: Vec<u16>,
    score: f32,
}

/// What weighing the entanglers at one position needs.
struct Scales<'a> {
    closing: &'a Closing,
    grips: Vec<Grips>,
    /// For each owner, what the score gains if it goes one entangler further, and if it comes one nearer.
    stakes: [[f32; MAX_WIRES]; 2],
    /// The owners that are nearest to home, but not there.
    nearest: Wires,
}

impl Closing {
    pub fn new(ends: Ends, prices: &Prices) -> Self {
        let mut closing = Self {
            distances: vec![0; ends.wires()],
            ends,
            score: 0.0,
        };
        (0..closing.ends.wires()).for_each(|wire| closing.count(wire, u16::wrapping_add));
        closing.measure(prices);
        closing
    }

    fn grips(&self, wire: usize) -> Grips {
        Grips {
            wire,
            touched: self.ends.owners(wire, touching),
            held: self.ends.owners(wire, holding),
        }
    }

    /// Adds a wire's shares to the distances, or takes them off.
    fn count(&mut self, wire: usize, change: impl Fn(u16, u16) -> u16) {
        let (grips, distances) = (self.grips(wire), &mut self.distances);
        members(grips.owners())
            .for_each(|at| distances[at] = change(distances[at], grips.share(at)));
    }

    fn measure(&mut self, prices: &Prices) {
        let mut distances = self.distances.clone();
        distances.sort_unstable();
        let ranked = distances.into_iter().zip(&prices.by_rank);
        self.score = -ranked
            .map(|(it, weight)| weight * prices.of(it))
            .sum::<f32>();
    }
}

impl<'a> Scales<'a> {
    fn new(closing: &'a Closing, prices: &Prices) -> Self {
        let grips = Vec::from_iter((0..closing.ends.wires()).map(|wire| closing.grips(wire)));
        let least = closing.distances.iter().filter(|&&it| it > 0).min();
        let (mut stakes, mut nearest) = ([[0.0; MAX_WIRES]; 2], 0);
        let mut ranked = Vec::from_iter(closing.distances.iter().copied().zip(0usize..));
        ranked.sort_unstable();
        for ((now, owner), weight) in ranked.into_iter().zip(&prices.by_rank) {
            stakes[0][owner] = weight * (prices.of(now) - prices.of(now + 2));
            stakes[1][owner] = weight * (prices.of(now) - prices.of(now.saturating_sub(2)));
            nearest |= Wires::from(Some(&now) == least) << owner;
        }
        Self {
            closing,
            grips,
            stakes,
            nearest,
        }
    }

    /// The grips on an entangler's wires once it is taken.
    #[inline]
    fn after(&self, entangler: Entangler) -> [Grips; 2] {
        let (ends, wires) = (&self.closing.ends, entangler.wires.map(usize::from));
        let mut grips = wires.map(|wire| Grips {
            wire,
            touched: 0,
            held: 0,
        });
        for block in (0..ends.wires().div_ceil(BLOCK)).rev() {
            let places = wires.map(|wire| block * ends.wires() + wire);
            let linked =
                |all: &Vec<Column>| Column::linked(places.map(|at| all[at]), entangler.axes);
            let [xs, zs] = ends.0.each_ref().map(linked);
            for (at, grips) in grips.iter_mut().enumerate() {
                grips.touched = grips.touched << BLOCK | Wires::from(touching([xs[at], zs[at]]));
                grips.held = grips.held << BLOCK | Wires::from(holding([xs[at], zs[at]]));
            }
        }
        grips
    }

    /// What an entangler adds to the score if it brings one of the nearest owners nearer, and how many it moves.
    #[inline]
    fn gain(&self, entangler: Entangler) -> Option<(f32, usize)> {
        let wires = entangler.wires.map(usize::from);
        let ([a, b], [c, d]) = (wires.map(|wire| self.grips[wire]), self.after(entangler));
        // Any owner but those of its wires moves by a whole entangler, as it comes to touch or hold both or ceases to.
        let others: Wires = !(1 << wires[0] | 1 << wires[1]);
        let joined = |[a, b]: [Grips; 2], [c, d]: [Grips; 2]| {
            let touched = c.touched & d.touched & !(a.touched & b.touched);
            others & (touched | c.held & d.held & !(a.held & b.held))
        };
        let moved = [joined([a, b], [c, d]), joined([c, d], [a, b])];
        ((moved[1] | !others) & self.nearest != 0).then_some(())?;
        let (mut gain, mut is_nearer, mut count) = (0.0, moved[1] & self.nearest != 0, 0);
        for owner in wires {
            let now = self.closing.distances[owner];
            let then = now + c.share(owner) + d.share(owner) - a.share(owner) - b.share(owner);
            is_nearer |= then < now && self.nearest >> owner & 1 == 1;
            gain +=
                self.stakes[usize::from(then < now)][owner] * f32::from(now.abs_diff(then)) / 2.0;
        }
        is_nearer.then_some(())?;
        for (owners, stakes) in moved.into_iter().zip(&self.stakes) {
            members(owners).for_each(|owner| (gain, count) = (gain + stakes[owner], count + 1));
        }
        Some((gain, count))
    }
}

impl Position for Closing {
    type Goal = Prices;

    fn score(&self) -> f32 {
        self.score
    }

    fn is_final(&self, _: &Prices) -> bool {
        self.distances.iter().all(|&distance| distance == 0)
    }

    fn offer(&self, prices: &Prices, mut offer: impl FnMut(Entangler, f32)) -> usize {
        let (scales, mut looks) = (Scales::new(self, prices), self.ends.wires());
        let gripped = scales
            .grips
            .iter()
            .filter(|it| it.owners() & scales.nearest != 0);
        let gripped = Vec::from_iter(gripped);
        for (at, b) in gripped.iter().enumerate() {
            let owners = scales.nearest & b.owners();
            for a in gripped[..at].iter().filter(|a| a.owners() & owners != 0) {
                for entangler in entanglers_between(a.wire, b.wire) {
                    if let Some((gain, moved)) = scales.gain(entangler) {
                        offer(entangler, gain);
                        looks += moved / OWNERS_A_LOOK;
                    }
                    looks += 1;
                }
            }
        }
        looks
    }

    fn take(&mut self, prices: &Prices, entangler: Entangler) {
        let wires = entangler.wires.map(usize::from);
        (wires.iter()).for_each(|&wire| self.count(wire, u16::wrapping_sub));
        self.ends.pass(entangler);
        (wires.iter()).for_each(|&wire| self.count(wire, u16::wrapping_add));
        self.measure(prices);
    }
}
