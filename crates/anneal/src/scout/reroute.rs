//! Gives a block another path.

use arrayvec::ArrayVec;
use fastrand::Rng;
use regraft_circuit::Coupling;

use super::block::{Block, Guests, MAX_GUESTS};
use super::frame::{Atlas, Frame, MAX_PATH, Path};
use super::skeleton::{NO_WIRE, Port, Skeleton, TICK, Time};
use crate::guide::{Guide, Mark, Outcome, pass};
use crate::kinds::Energy;
use crate::trace::bits;
use crate::window::{PortIx, Slot};

/// The most paths of one length that a try draws from, and the most that it tests for order.
const MAX_FITTING: usize = 64;
const MAX_TESTED: usize = 8;

/// A path, and the guests that each of its frames hosts.
struct Route<'a> {
    path: &'a Path,
    len: usize,
    hosted: [Guests; MAX_PATH + 1],
}

/// A node in its new place: its slot, and whether it keeps its time.
type Placed = (Slot, bool);

impl Block {
    /// Takes a shortest path that fits, or with `uphill` one that is a link longer than the present.
    #[inline]
    pub fn reroute(&self, atlas: &Atlas, skeleton: &mut Skeleton, uphill: bool, guide: Option<(&mut Guide, Energy)>, pairs: Option<&Coupling>, rng: &mut Rng) {
        if let Some(route) = self.choose(atlas, uphill, rng)
            && pairs.is_none_or(|pairs| self.is_routed(&route, pairs))
        {
            let mut outcome = Outcome::default();
            if let Some((guide, allowance)) = guide {
                self.foresee(skeleton, &route, &mut outcome);
                if route.len >= self.slots.len() && guide.rise(&outcome) > allowance {
                    return;
                }
                if skeleton.level < 2.0 && route.len == self.slots.len() { let r = guide.rise(&outcome); if r > 0 && rng.f32() > skeleton.level / 4.0 || (r == 0 && rng.f32() > skeleton.level) { return; } }
                skeleton.moves[usize::from(outcome.won.is_empty() && outcome.lost.is_empty())] += 1;
                guide.follow(&outcome);
            }
            self.lay(skeleton, &route, &outcome, rng);
        }
    }

    /// Works out the marks that a route would take away and bring.
    fn foresee(&self, skeleton: &Skeleton, route: &Route, outcome: &mut Outcome) {
        let mark = |&slot: &Slot| Mark::new([0, 1].map(|port| skeleton.operators[2 * slot + port]));
        outcome.lost.extend(self.slots.iter().map(mark));
        let mut wires = self.before.map(|port| skeleton.operators_after(port));
        for link in &route.path.links[..route.len] {
            let ports = link.ports();
            let axes = ports.map(|(wire, axis)| self.names[wire][usize::from(axis)]);
            let operators = pass(&mut wires, ports.map(|(wire, _)| wire), axes, false);
            outcome.made.push((operators, false));
            outcome.win(Mark::new(operators));
        }
    }

    #[inline]
    fn choose<'a>(&self, atlas: &'a Atlas, uphill: bool, rng: &mut Rng) -> Option<Route<'a>> {
        let (class, needs, own) = (atlas.class(&self.end), self.needs(), self.slots.len());
        let (mut earlier, mut tested) = (None, 0);
        for len in (0..own).chain([own + usize::from(uphill)]) {
            let (shelf, mut fitting, mut count) = (atlas.shelf(class, len), [0; MAX_FITTING], 0);
            for (at, visited) in (0_u16..).zip(&atlas.visited[shelf.clone()]) {
                fitting[count % MAX_FITTING] = at;
                count += usize::from(visited & needs == needs);
            }
            count = count.min(MAX_FITTING - 1);
            while count > 0 && tested < MAX_TESTED {
                let drawn = rng.usize(..count);
                let path = &atlas.paths[shelf.start + usize::from(fitting[drawn])];
                count -= 1;
                fitting[drawn] = fitting[count];
                // The present path comes last: it can still move guests.
                if len == own && path.links[..own] == self.links[..own] && (count > 0 || rng.u8(..) >= self.same) {
                    continue;
                }
                tested += 1;
                let earlier = earlier.get_or_insert_with(|| self.precedence());
                if let Some(hosted) = self.host(atlas, path, len, earlier, rng) {
                    return Some(Route { path, len, hosted }).filter(|route| len <= own || !route.has_idle_pair());
                }
            }
        }
        None
    }

    /// Deals the guests out to the frames of a path at random, if there is a way.
    #[inline]
    fn host(&self, atlas: &Atlas, path: &Path, len: usize, earlier: &[Guests; MAX_GUESTS], rng: &mut Rng) -> Option<[Guests; MAX_PATH + 1]> {
        // The guests that each frame could host, and those that can be done by then.
        let (mut welcome, mut soonest, mut done) = ([0; MAX_PATH + 1], [0; MAX_PATH + 1], 0);
        for at in 0..=len {
            let class = if at == 0 { 0 } else { path.classes[at - 1] };
            let products = atlas.products[usize::from(class)];
            let guests = self.guests.iter().rev();
            welcome[at] = guests.fold(0, |all, guest| all << 1 | (products >> guest.product & 1) as Guests);
            for guest in bits(welcome[at] & !done) {
                done |= Guests::from(earlier[guest] & !done == 0) << guest;
            }
            soonest[at] = done;
        }
        if done != (1 << self.guests.len()) - 1 {
            return None;
        }
        let (mut hosted, mut waiting) = ([0; MAX_PATH + 1], done);
        for at in (1..=len).rev() {
            let wished = (rng.u32(..) | !soonest[at - 1]) & welcome[at];
            let (mut rest, mut held_back) = (waiting, 0);
            while rest != 0 {
                let guest = rest.ilog2() as usize;
                rest ^= 1 << guest;
                let is_hosted = (wished & !held_back) >> guest & 1;
                hosted[at] |= is_hosted << guest;
                held_back |= earlier[guest] * (1 - is_hosted);
            }
            waiting &= !hosted[at];
        }
        hosted[0] = waiting;
        Some(hosted)
    }

    fn is_routed(&self, route: &Route, pairs: &Coupling) -> bool {
        let allows = |a: u16, b: u16| pairs.allows(u32::from(a) - 1, u32::from(b) - 1) || pairs.allows(u32::from(b) - 1, u32::from(a) - 1);
        let mut frame = Frame::START;
        (0..=route.len).all(|at| {
            let mut guests = bits(route.hosted[at]).map(|guest| self.guests[guest]);
            let fits = guests.all(|guest| guest.partner == NO_WIRE || allows(self.wires[frame.host(guest.product).0], guest.partner));
            let link = route.path.links[..route.len].get(at);
            link.into_iter().for_each(|&link| frame.pass(link));
            fits && link.map(|link| link.ports()).is_none_or(|[(a, _), (b, _)]| allows(self.wires[a], self.wires[b]))
        })
    }

    /// Replaces the block.
    #[inline]
    fn lay(&self, skeleton: &mut Skeleton, route: &Route, outcome: &Outcome, rng: &mut Rng) {
        for &slot in &self.slots {
            skeleton.ports[2 * slot].wire = NO_WIRE;
            skeleton.slots.give_back(slot);
        }
        skeleton.links = skeleton.links + route.len - self.slots.len();
        let mut placed = ArrayVec::<Placed, { MAX_GUESTS + MAX_PATH }>::new();
        let (mut frame, mut tails) = (Frame::START, self.before);
        let mut put = |skeleton: &mut Skeleton, port: PortIx, (wire, axis): (usize, u8)| {
            let Port { wire: own, axis: kept, .. } = &mut skeleton.ports[port];
            (*own, *kept) = (self.wires[wire], self.names[wire][usize::from(axis)]);
            skeleton.join(std::mem::replace(&mut tails[wire], port), port);
        };
        for at in 0..=route.len {
            for guest in bits(route.hosted[at]).map(|guest| self.guests[guest]) {
                put(skeleton, guest.port, frame.host(guest.product));
                placed.push((guest.port / 2, guest.partner != NO_WIRE));
            }
            if let Some(&link) = route.path.links[..route.len].get(at) {
                let (slot, [first, second]) = (skeleton.slots.take(), link.ports());
                put(skeleton, 2 * slot, first);
                put(skeleton, 2 * slot + 1, second);
                if let Some(&(operators, _)) = outcome.made.get(at) {
                    [skeleton.operators[2 * slot], skeleton.operators[2 * slot + 1]] = operators;
                }
                placed.push((slot, false));
                frame.pass(link);
            }
        }
        for (wire, tail) in tails.into_iter().enumerate() {
            skeleton.join(tail, self.after[wire]);
            if (1..3).any(|axis| frame.product(wire, axis) != self.end.product(wire, axis)) {
                let names = self.names[wire];
                let moved = |axis| if axis == 0 { 0 } else { names[usize::from(frame.host(self.end.product(wire, axis)).1)] };
                skeleton.rename(self.after[wire], names.map(moved));
            }
        }
        self.schedule(skeleton, &placed, rng);
    }

    /// Gives the nodes times between those of the links to other wires.
    #[inline]
    fn schedule(&self, skeleton: &mut Skeleton, placed: &[Placed], rng: &mut Rng) {
        let mut start = self.start;
        for part in placed.split_inclusive(|&(_, is_fixed)| is_fixed) {
            let (free, end) = match part.split_last() {
                Some((&(slot, true), free)) => (free, skeleton.ports[2 * slot].time),
                _ => (part, self.stop),
            };
            let step = (end - start) / (free.len() as Time + 1);
            let mut jitter = rng.u64(..);
            for (rank, &(slot, _)) in (1..).zip(free) {
                skeleton.set_time(slot, start + rank * step - step / 4 + step / 16 * (jitter & 7));
                jitter >>= 3;
            }
            start = end;
        }
    }

    /// Whether there is time enough between the nodes that keep theirs, for any number of others.
    #[inline]
    pub fn has_room(&self, skeleton: &Skeleton) -> bool {
        let fixed = self.guests.iter().filter(|guest| guest.partner != NO_WIRE);
        let mut start = self.start;
        let mut times = fixed.map(|guest| skeleton.ports[guest.port].time).chain([self.stop]);
        times.all(|time| time - std::mem::replace(&mut start, time) > 2 * (MAX_GUESTS + MAX_PATH + 1) as Time * TICK)
    }
}

impl Route<'_> {
    /// Whether two links in a row make one or none, with no guest between them.
    fn has_idle_pair(&self) -> bool {
        (1..self.len).any(|at| {
            let [a, b] = [at - 1, at].map(|at| self.path.links[at].ports());
            self.hosted[at] == 0 && (a[0].0, a[1].0) == (b[0].0, b[1].0) && (a[0] == b[0] || a[1] == b[1])
        })
    }
}
