//! A block: all that lies on three wires during a stretch of time.
//!
//! Its links are a path between two frames. Its rotations, and its links to other wires, are
//! *guests*: each needs only that its product lie on some one wire when its turn comes. So any other
//! path between the same frames will do, if it can host the guests in an order that they allow.

use arrayvec::ArrayVec;
use fastrand::Rng;
use regraft_rules::Axis;

use super::frame::{Frame, Link, MAX_PATH, Product, Products, clash};
use super::skeleton::{NO_WIRE, Skeleton, Time, WALL};
use crate::window::{PortIx, Slot};

/// The most guests in a block.
pub(super) const MAX_GUESTS: usize = 16;

/// A set of a block's guests, one bit each.
pub(super) type Guests = u32;

/// How many ports are looked at for a third wire.
const LOOKAHEAD: usize = 12;

/// Renamings of the axes that take axis 1, 2 or 3 to 1. Blocks that start alike then share their part
/// of the atlas, which keeps it in the cache. Each undoes itself.
const UPRIGHT: [[Axis; 4]; 4] = [[0, 1, 2, 3], [0, 1, 2, 3], [0, 2, 1, 3], [0, 3, 2, 1]];

#[derive(Clone, Copy, Default)]
pub(super) struct Guest {
    pub port: PortIx,
    pub product: Product,
    /// The wire at its other port, if it has one.
    pub partner: u16,
}

pub(super) struct Block {
    pub wires: [u16; 3],
    /// For each wire, what turns the skeleton's axes into those of the frames, and back.
    pub names: [[Axis; 4]; 3],
    /// For each wire, the last port before the block and the first after it.
    pub before: [PortIx; 3],
    pub after: [PortIx; 3],
    /// The latest time of the former, and the earliest of the latter.
    pub start: Time,
    pub stop: Time,
    pub same: u8,
    pub slots: ArrayVec<Slot, MAX_PATH>,
    pub links: [Link; MAX_PATH],
    pub end: Frame,
    pub guests: ArrayVec<Guest, MAX_GUESTS>,
}

impl Block {
    /// A block that starts with the link `slot` and has up to `links` links, and at least two. Up to
    /// `margins` guests before the first link and after the last are taken in.
    #[inline]
    pub fn around(skeleton: &Skeleton, slot: Slot, links: usize, margins: [usize; 2], rng: &mut Rng) -> Option<Self> {
        let firsts = [2 * slot, 2 * slot + 1, third_port(skeleton, slot, rng)?];
        let mut block = Self {
            wires: firsts.map(|port| skeleton.ports[port].wire),
            names: firsts.map(|port| UPRIGHT[usize::from(skeleton.ports[port].axis & 3)]),
            before: firsts.map(|port| skeleton.ports[port].beside[0]),
            after: firsts,
            start: 0,
            stop: 0,
 same: 0,
            slots: ArrayVec::new(),
            links: [Link::default(); MAX_PATH],
            end: Frame::START,
            guests: ArrayVec::new(),
        };
        while skeleton.ports[block.before[2]].time > skeleton.ports[2 * slot].time {
            block.step_back(skeleton, 2);
        }
        for _ in 0..margins[0] {
            let wire = earliest(block.before.map(|port| !skeleton.ports[port].time));
            let port = block.before[wire];
            if skeleton.ports[port].axis == WALL || block.wires.contains(&skeleton.ports[port ^ 1].wire) {
                break;
            }
            block.step_back(skeleton, wire);
        }
        block.grow(skeleton, links, margins[1]);
        let time = |port: PortIx| skeleton.ports[port].time;
        block.start = block.before.map(time).into_iter().fold(0, Time::max);
        block.stop = block.after.map(time).into_iter().fold(Time::MAX, Time::min);
        (block.slots.len() > 1).then_some(block)
    }

    #[inline]
    fn step_back(&mut self, skeleton: &Skeleton, wire: usize) {
        self.after[wire] = self.before[wire];
        self.before[wire] = skeleton.ports[self.before[wire]].beside[0];
    }

    #[inline]
    fn grow(&mut self, skeleton: &Skeleton, links: usize, margin: usize) {
        let (mut next, mut kept, mut trailing) = (self.after, 0, 0);
        loop {
            let wire = earliest(next.map(|port| skeleton.ports[port].time));
            let port = next[wire];
            let (own, other) = (skeleton.ports[port], skeleton.ports[port ^ 1]);
            let (is_whole, axis) = (self.slots.len() == links, self.names[wire][usize::from(own.axis & 3)]);
            if own.axis == WALL {
                break;
            }
            next[wire] = own.beside[1];
            if (other.wire == self.wires[1]) | (other.wire == self.wires[2]) {
                if is_whole {
                    break;
                }
                let second = 1 + usize::from(other.wire == self.wires[2]);
                let link = Link::new([(wire, axis), (second, self.names[second][usize::from(other.axis & 3)])]);
                self.links[self.slots.len()] = link;
                self.slots.push(port / 2);
                self.end.pass(link);
                (next[second], trailing) = (other.beside[1], 0);
            } else if self.guests.is_full() || (is_whole && trailing == margin) {
                break;
            } else {
                self.guests.push(Guest { port, product: self.end.product(wire, axis), partner: other.wire });
                trailing += 1;
            }
            if trailing <= margin {
                (self.after, kept) = (next, self.guests.len());
            }
        }
        self.guests.truncate(kept);
    }

    /// The products that a path must visit.
    #[inline]
    pub fn needs(&self) -> Products {
        self.guests.iter().fold(0, |all, guest| all | 1 << guest.product)
    }

    /// For each guest, those that must stay before it. Links to other wires keep their order.
    #[inline]
    pub fn precedence(&self) -> [Guests; MAX_GUESTS] {
        let mut earlier = [0; MAX_GUESTS];
        // For each bit of a product, the guests so far that clash with that bit alone.
        let (mut clashing, mut links) = ([0; 6], 0);
        for (at, guest) in self.guests.iter().enumerate() {
            for (bit, clashing) in clashing.iter_mut().enumerate() {
                earlier[at] ^= *clashing * Guests::from(guest.product >> bit & 1);
                *clashing |= Guests::from(clash(guest.product, 1 << bit)) << at;
            }
            let is_link = Guests::from(guest.partner != NO_WIRE);
            earlier[at] |= links * is_link;
            links |= is_link << at;
        }
        earlier
    }
}

/// The place of the least of three times, or the first of two equal ones.
#[inline]
fn earliest([a, b, c]: [u64; 3]) -> usize {
    if c < a.min(b) { 2 } else { usize::from(b < a) }
}

/// The far port of a link that soon follows `slot` on one of its wires, and leads to another wire.
#[inline]
fn third_port(skeleton: &Skeleton, slot: Slot, rng: &mut Rng) -> Option<PortIx> {
    let mut ports = [2 * slot, 2 * slot + 1];
    let own = ports.map(|port| skeleton.ports[port].wire);
    let (bits, mut found) = (rng.u64(..), None);
    let mut skips = (bits >> LOOKAHEAD | 8).trailing_zeros();
    for step in 0..LOOKAHEAD {
        let port = &mut ports[(bits >> step & 1) as usize];
        let next = skeleton.ports[*port].beside[1];
        if skeleton.ports[next].axis == WALL {
            continue;
        }
        *port = next;
        let wire = skeleton.ports[next ^ 1].wire;
        if (wire != NO_WIRE) & (wire != own[0]) & (wire != own[1]) {
            found = Some(next ^ 1);
            if skips == 0 {
                break;
            }
            skips -= 1;
        }
    }
    found
}
