//! The products that a block must keep, packed so that an entangler carries all of them at once.

use crate::frames::{Axis, ENTANGLERS, PAIRS, Product};

/// Neighbours that keep the same axis count as one guest.
pub(crate) const MAX_GUESTS: usize = 10;

/// A set of guests.
pub(crate) type Guests = u16;

/// The lowest bit of each byte.
const LOW: u64 = 0x0101_0101_0101_0101;

/// A byte for each guest, and then two for each wire: the axes 1 and 2 that it has at the block's end.
#[derive(Clone, Copy)]
pub(crate) struct Products([u64; 2]);

/// For each entangler, the products that it keeps, and each with its two bits exchanged in every byte.
static KEPT: [[(u64, u64); 2]; 32] = {
    let (mut all, mut at) = ([[(0, 0); 2]; 32], 0);
    while at < 2 * ENTANGLERS as usize {
        let (entangler, side) = (at / 2, at % 2);
        let axis = [entangler / 3 % 3, entangler % 3][side] as u8 + 1;
        let product = axis << (2 * PAIRS[entangler / 9][side]);
        all[entangler][side] = (product as u64, LOW * exchanged(product) as u64);
        at += 1;
    }
    all
};

/// Two products commute if one has an even number of bits in common with this of the other.
#[inline]
const fn exchanged(product: Product) -> Product {
    (product & 0b01_0101) << 1 | product >> 1 & 0b01_0101
}

/// The wire and axis of a product that lies on one wire.
#[inline]
pub(crate) fn place_of(product: Product) -> (usize, Axis) {
    let wire = usize::from(product > 3) + usize::from(product > 15);
    (wire, product >> (2 * wire))
}

/// The lowest bit of each byte of both words, side by side.
#[inline]
fn gathered(words: [u64; 2]) -> Guests {
    let [low, high] = words.map(|word| (word & LOW).wrapping_mul(0x0102_0408_1020_4080) >> 56);
    (low | high << 8) as Guests
}

impl Products {
    #[inline]
    pub fn new(guests: [Product; MAX_GUESTS]) -> Self {
        let mut bytes = [0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 2, 4, 8, 16, 32];
        bytes[..MAX_GUESTS].copy_from_slice(&guests);
        let all = u128::from_le_bytes(bytes);
        Self([all as u64, (all >> 64) as u64])
    }

    #[inline]
    pub fn guest(self, number: usize) -> Product {
        (self.0[number / 8 % 2] >> (number % 8 * 8)) as Product
    }

    /// The axes 1 and 2 that a wire has at the end.
    #[inline]
    pub fn end(self, wire: usize) -> [Product; 2] {
        [0, 1].map(|axis| self.guest(MAX_GUESTS + 2 * wire + axis))
    }

    /// On the other side of an entangler.
    #[inline]
    pub fn after(self, entangler: u8) -> Self {
        let [(p, against_p), (q, against_q)] = KEPT[usize::from(entangler & 31)];
        // A byte has two bits at most, side by side. The sum has bit 6 set if just one of them is.
        let odd =
            |bits: u64| ((bits ^ bits >> 1) & (LOW * 0b01_0101)).wrapping_add(LOW * 63) >> 6 & LOW;
        Self(
            self.0
                .map(|word| word ^ (odd(word & against_p) * q) ^ (odd(word & against_q) * p)),
        )
    }

    /// With the first `count` bytes of `other` if that `is_first`, and else with all its others.
    #[inline]
    pub fn choose(self, other: Self, count: u8, is_first: bool) -> Self {
        let later = u128::MAX << (8 * count);
        let taken = if is_first { !later } else { later };
        let taken = [taken as u64, (taken >> 64) as u64];
        Self([0, 1].map(|at| self.0[at] ^ (self.0[at] ^ other.0[at]) & taken[at]))
    }

    /// Those that do not commute with `product`.
    #[inline]
    pub fn clashing(self, product: Product) -> Guests {
        gathered(self.0.map(|word| {
            let common = word & (LOW * u64::from(exchanged(product)));
            let pairs = common ^ common >> 1;
            pairs ^ pairs >> 2 ^ pairs >> 4
        }))
    }

    /// Those that lie on one wire, from which they are not `barred`.
    #[inline]
    pub fn hosted(self, barred: [Guests; 3]) -> Guests {
        let used = self.0.map(|word| word | word >> 1);
        if barred == [0; 3] {
            return gathered(used.map(|on| (on ^ on >> 2 ^ on >> 4) & !(on & on >> 2)));
        }
        let [a, b, c] = [0, 2, 4].map(|shift| gathered(used.map(|on| on >> shift)));
        a & !(b | c | barred[0]) | b & !(a | c | barred[1]) | c & !(a | b | barred[2])
    }
}
