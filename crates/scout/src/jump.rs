//! Moving a rotation to a far place, past all that it commutes with.
//!
//! Its product is carried through the entanglers on the way. Where that lies on one wire, it needs no
//! entangler, and where it lies on two, it needs a *gadget*: one entangler before it and the same after.

use arrayvec::ArrayVec;
use rand::rngs::SmallRng;
use rand::{Rng, RngExt};

use crate::frames::{Axis, Local};
use crate::web::{PortIx, TIMELESS, Web};

/// The most entanglers that a product is carried through, and the most wires that it spreads over.
const REACH: usize = 24;
const MAX_FACTORS: usize = 5;
/// The most ports that are looked at along a wire, for a gadget's other end or for an axis.
const MAX_LOOKS: usize = 12;

/// A factor of the product that is carried.
#[derive(Clone, Copy)]
struct Factor {
    /// The port that it comes to next, and its axis there.
    port: PortIx,
    axis: Axis,
    /// Whether that is a rotation which it cannot pass, or an edge.
    is_stopped: bool,
    /// The time of the next port that has one, counted along the way.
    time: u32,
}

/// A place for a rotation.
#[derive(Clone, Copy)]
pub(crate) struct Landing {
    /// The same one twice, unless it needs a gadget.
    factors: [Factor; 2],
    forwards: bool,
    /// A gadget goes between these, counted along the way.
    times: [u32; 2],
}

impl Landing {
    pub fn needs_gadget(&self) -> bool {
        self.factors[0].port != self.factors[1].port
    }
}

impl Web {
    /// The next port along a wire, and what an axis is called there.
    #[inline]
    pub fn pass(&self, port: PortIx, axis: Axis, forwards: bool) -> (PortIx, Axis) {
        let next = self[port].beside[usize::from(forwards)];
        let step = match forwards {
            true => self[port].exit,
            false => self[next].exit.inverse(),
        };
        (next, step.of(axis))
    }

    /// Takes a factor from `port` to the next entangler, or to what stops it.
    #[inline]
    fn leave(&self, mut port: PortIx, mut axis: Axis, forwards: bool) -> Factor {
        loop {
            (port, axis) = self.pass(port, axis, forwards);
            let time = match self[port].time {
                TIMELESS if self[port].axis == axis => continue,
                TIMELESS => self[self.timed(port, forwards)].time,
                time => time,
            };
            return Factor {
                port,
                axis,
                is_stopped: !self.is_entangler(port),
                time: if forwards { time } else { !time },
            };
        }
    }

    /// A port of each entangler of the gadget around a rotation, if it has one to itself.
    #[inline]
    pub fn gadget(&self, rotation: PortIx) -> Option<[PortIx; 2]> {
        let [early, late] = self[rotation].beside;
        (self.is_entangler(early) && self.is_entangler(late)).then_some(())?;
        let through = self[early].exit.then(self[rotation].exit);
        (through.of(self[early].axis) == self[late].axis).then_some(())?;
        let (mut port, mut axis) = (early ^ 1, self[early ^ 1].axis);
        for _ in 0..MAX_LOOKS {
            (port, axis) = self.pass(port, axis, true);
            (self[port].axis == axis).then_some(())?;
            if port == late ^ 1 {
                return Some([early, late]);
            }
        }
        None
    }

    /// Any place that the rotation can reach one way, beyond the next entangler that spreads it. One on
    /// a single wire goes before all others.
    #[inline]
    pub fn landing(&self, rotation: PortIx, forwards: bool, rng: &mut SmallRng) -> Option<Landing> {
        let mut factors = ArrayVec::<Factor, { MAX_FACTORS + 1 }>::new();
        factors.push(self.leave(rotation, self[rotation].axis, forwards));
        let (mut now, mut best, mut best_lot, mut has_spread) = (0, None, 0, false);
        for _ in 0..REACH {
            let rank = |&at: &usize| (factors[at].time, !factors[at].is_stopped);
            let first = (0..factors.len()).min_by_key(rank)?;
            let own = factors[first];
            has_spread |= factors.len() > 1;
            if has_spread && factors.len() <= 2 && own.time - now > 2 {
                let lot = rng.next_u32() >> 1 | u32::from(factors.len() == 1) << 31;
                if lot >= best_lot {
                    let (factors, times) =
                        ([own, factors[factors.len() - 1 - first]], [now, own.time]);
                    (best, best_lot) = (
                        Some(Landing {
                            factors,
                            forwards,
                            times,
                        }),
                        lot,
                    );
                }
            }
            if own.is_stopped || factors.len() > MAX_FACTORS {
                break;
            }
            now = own.time;
            factors.swap_remove(first);
            let far = factors.iter().position(|it| it.port == own.port ^ 1);
            let axes = [own.axis, far.map_or(0, |at| factors.swap_remove(at).axis)];
            let kept = [own.port, own.port ^ 1].map(|port| self[port].axis);
            for side in 0..2 {
                let clashes = axes[1 - side] != 0 && axes[1 - side] != kept[1 - side];
                let axis = axes[side] ^ (kept[side] * u8::from(clashes));
                if axis != 0 {
                    factors.push(self.leave(own.port ^ side as PortIx, axis, forwards));
                }
            }
        }
        best
    }

    /// Moves a rotation there, and takes away the `gadget` that it had.
    pub fn land(
        &mut self,
        rotation: PortIx,
        landing: Landing,
        gadget: Option<[PortIx; 2]>,
        rng: &mut SmallRng,
    ) {
        self.take_out(rotation);
        for port in gadget.into_iter().flatten() {
            self.take_out(port);
            self.take_out(port ^ 1);
        }
        let mut places = landing.factors.map(|factor| match landing.forwards {
            true => (self[factor.port].beside[0], factor.axis),
            false => (factor.port, self[factor.port].exit.of(factor.axis)),
        });
        if rng.random() {
            places.reverse();
        }
        let [(source, kept), (host, axis)] = places;
        if !landing.needs_gadget() {
            self.insert(rotation, host, axis);
            for port in gadget.into_iter().flat_map(|[a, b]| [a.max(b), a.min(b)]) {
                self.remove_entangler(port & !1);
            }
            return;
        }
        let other = self.other_axis(host, axis).unwrap_or((axis & 1) + 1);
        let [early, late] = gadget.unwrap_or_else(|| [(); 2].map(|()| self.add_entangler()));
        let [from, to] = match landing.forwards {
            true => landing.times,
            false => [!landing.times[1], !landing.times[0]],
        };
        self.insert(early, source, kept);
        self.insert(late, early, kept);
        self.insert(early ^ 1, host, other);
        self.insert(rotation, early ^ 1, axis);
        self.insert(late ^ 1, rotation, other);
        self.set_time(early, from + (to - from) / 3);
        self.set_time(late, to - (to - from) / 3);
    }

    /// An axis other than `axis` that is in use near the gap after `port`, so that a circuit of CNOTs
    /// stays one.
    fn other_axis(&self, port: PortIx, axis: Axis) -> Option<Axis> {
        [false, true].into_iter().find_map(|forwards| {
            // Each port, with the way from the axes there to those in the gap.
            let next = |&(at, way): &(PortIx, Local)| {
                let next = self[at].beside[usize::from(forwards)];
                let step = match forwards {
                    true => self[at].exit.inverse(),
                    false => self[next].exit,
                };
                (!self.is_edge(next)).then(|| (next, step.then(way)))
            };
            let ports = std::iter::successors(Some((port, self[port].exit)), next);
            let mut axes = ports.take(MAX_LOOKS).map(|(at, way)| way.of(self[at].axis));
            axes.find(|&other| other != 0 && other != axis)
        })
    }
}
