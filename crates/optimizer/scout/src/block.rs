//! Reading a block off the web, and writing it in another way.

use arrayvec::ArrayVec;

use crate::frames::{Axis, Local, MAX_PATH, PAIRS, ends, entangler};
use crate::products::{Guests, MAX_GUESTS};
use crate::question::{Question, Way};
use crate::web::{PortIx, Web};

/// The most entanglers to other wires that the search for a block passes.
const MAX_PASSED: usize = 28;
/// The most ports that its guests have.
const MAX_PORTS: usize = 32;

/// One of a block's wires.
#[derive(Clone, Copy)]
struct Wire {
    /// Its first and last port, or 0 while it has none.
    ends: [PortIx; 2],
    /// From the axes after the last to those at the first.
    back: Local,
    /// The first axis, and the first other one, or 0.
    seen: [Axis; 2],
    /// The name of the last axis.
    latest: Axis,
    /// How often the axis has changed between neighbours, and once for the first.
    turns: u8,
}

impl Wire {
    const IDLE: Self = Self {
        ends: [0; 2],
        back: Local::IDENTITY,
        seen: [0; 2],
        latest: 0,
        turns: 0,
    };

    /// Takes the next port in. Axes are named in the order in which they come, so that like blocks
    /// ask the same question.
    #[inline(always)]
    fn name(&mut self, web: &Web, port: PortIx) -> Axis {
        let (axis, [first, second]) = (self.back.of(web[port].axis), &mut self.seen);
        self.back = web[port].exit.inverse().then(self.back);
        self.ends = [if *first == 0 { port } else { self.ends[0] }, port];
        *first = if *first == 0 { axis } else { *first };
        *second = if *second == 0 && axis != *first {
            axis
        } else {
            *second
        };
        let name = 1 + u8::from(axis != *first) + u8::from((axis != *first) & (axis != *second));
        self.turns += u8::from(name != self.latest);
        self.latest = name;
        name
    }
}

/// How one of a block's wires meets the gates around it.
#[derive(Clone, Copy)]
pub(crate) struct Border {
    /// The port before it and the one after it, and their axes by the block's names.
    ports: [PortIx; 2],
    axes: [Axis; 2],
    /// From the axes at its first port to the names, and from the names to those at the next port.
    entry: Local,
    exit: Local,
}

pub(crate) struct Block {
    pub question: Question,
    /// The first port of each.
    pub entanglers: ArrayVec<PortIx, MAX_PATH>,
    /// The ports of all guests, and where those of each guest start.
    ports: ArrayVec<PortIx, MAX_PORTS>,
    starts: ArrayVec<u8, MAX_GUESTS>,
    wires: [Wire; 3],
    /// How many more guests than entanglers it may have on its way to the next entangler.
    spare_guests: usize,
}

/// The time of each entangler of a way, and of each port of a guest.
pub(crate) struct Times([u32; MAX_PATH + MAX_PORTS]);

impl Block {
    /// Up to `length` entanglers from `seed` on. The third wire is that of a later entangler, after
    /// so many `skips`.
    #[inline]
    pub fn read(web: &Web, seed: PortIx, length: usize, skips: u32, spare_guests: usize) -> Self {
        let mut block = Self {
            question: Question::default(),
            entanglers: ArrayVec::new(),
            ports: ArrayVec::new(),
            starts: ArrayVec::new(),
            wires: [Wire::IDLE; 3],
            spare_guests,
        };
        let time = |port| {
            if web.is_edge(port) {
                u32::MAX
            } else {
                web[port].time
            }
        };
        let (seed, third) = third(web, seed, skips).unwrap_or((seed, 1));
        let mut nexts = [seed, seed ^ 1, third];
        let (mut times, mut passed) = (nexts.map(time), 0);
        // For each wire in the block, how often its axis has changed since its last entangler there.
        let mut turns = [0; 3];
        while passed < MAX_PASSED {
            let wire = usize::from(times[1] < times[0]);
            let wire = if times[2] < times[wire] { 2 } else { wire };
            // With two wires past their spare guests, hardly any further entangler fits.
            let gone: u8 = turns
                .iter()
                .map(|&it| u8::from(it as usize > spare_guests))
                .sum();
            if (times[wire] == u32::MAX) | (gone >= 2) {
                break;
            }
            let far = nexts[wire] ^ 1;
            if let Some(other) = nexts.iter().position(|&next| next == far) {
                if block.add(web, wire + other - 1, nexts).is_none()
                    || block.entanglers.len() == length
                {
                    break;
                }
                (nexts[other], turns[other]) = web.next_timed(far);
                (times[other], turns[wire]) = (time(nexts[other]), 0);
            } else {
                passed += 1;
            }
            let (next, more) = web.next_timed(nexts[wire]);
            turns[wire] += more * u32::from(block.wires[wire].latest != 0);
            (nexts[wire], times[wire]) = (next, time(next));
        }
        block.question.pairs = if block.width() == 3 { 0b111 } else { 0b001 };
        block
    }

    /// Adds the entangler on a `pair` of wires, and the guests before it. `None` if they do not fit.
    #[inline]
    fn add(&mut self, web: &Web, pair: usize, nexts: [PortIx; 3]) -> Option<()> {
        let sizes = [self.ports.len(), self.starts.len()];
        let [one, other] = PAIRS[pair];
        let wires = self
            .reach(web, one, nexts[one])
            .and_then(|first| Some([first, self.reach(web, other, nexts[other])?]));
        let Some(wires) = wires else {
            self.ports.truncate(sizes[0]);
            self.starts.truncate(sizes[1]);
            self.question.guests[sizes[1]..].fill(0);
            return None;
        };
        [self.wires[one], self.wires[other]] = wires;
        let question = &mut self.question;
        question.guest_count = self.starts.len() as u8;
        question.earlier[self.entanglers.len()] = question.guest_count;
        (question.path).push(entangler(pair, wires.map(|wire| wire.latest)));
        self.entanglers.push(nexts[PAIRS[pair][0]] & !1);
        Some(())
    }

    /// Adds the guests of a wire before `next`, and returns the wire as it is after that port.
    #[inline(always)]
    fn reach(&mut self, web: &Web, wire: usize, next: PortIx) -> Option<Wire> {
        let mut state = self.wires[wire];
        let most = MAX_GUESTS.min(self.entanglers.len() + self.spare_guests);
        let (mut port, mut axis) = (web[state.ends[1]].beside[1], 0);
        while (state.latest != 0) & (port != next) {
            if self.ports.is_full() | (self.starts.len() >= most) {
                return None;
            }
            let is_new = std::mem::replace(&mut axis, state.name(web, port)) != axis;
            // Without a branch, which would be a guess.
            self.question.guests[self.starts.len()] = u8::from(is_new) * (axis << (2 * wire));
            self.starts.push(self.ports.len() as u8);
            self.starts
                .truncate(self.starts.len() - usize::from(!is_new));
            self.ports.push(port);
            port = web[port].beside[1];
        }
        state.name(web, next);
        Some(state)
    }

    /// Two wires or three.
    #[inline]
    pub fn width(&self) -> usize {
        2 + usize::from(self.wires[2].latest != 0)
    }

    /// The wires as the web knows them. A missing one is the first wire of all.
    #[inline]
    pub fn labels(&self, web: &Web) -> [usize; 3] {
        self.wires.map(|wire| web[wire.ends[0]].wire.into())
    }

    #[inline]
    pub fn borders(&self, web: &Web) -> ArrayVec<Border, 3> {
        let border = |wire: &Wire| {
            let ports = [0, 1].map(|end| web[wire.ends[end]].beside[end]);
            let [early, late] = ports.map(|port| web[port]);
            let axes = [early.exit.of(early.axis), wire.back.of(late.axis)];
            // Where the block keeps one axis alone, the second is one that is in use around it.
            let [first, second] = wire.seen;
            let mut seconds = [second, axes[0], axes[1]].into_iter();
            let second = seconds.find(|&axis| axis != 0 && axis != first);
            let meaning = Local::new(first, second.unwrap_or((first & 1) + 1));
            Border {
                ports,
                axes: axes.map(|axis| meaning.inverse().of(axis)),
                entry: meaning.inverse(),
                exit: meaning.then(wire.back.inverse()),
            }
        };
        self.wires[..self.width()].iter().map(border).collect()
    }

    /// How much more often the axis would change between neighbours.
    #[inline]
    pub fn turns(&self, borders: &[Border], way: &Way) -> i32 {
        let mut turns = i32::from(way.turns);
        for (wire, border) in borders.iter().enumerate() {
            let ([early, late], [first, last], (old, exit)) =
                (border.axes, way.outer[wire], way.exits[wire]);
            turns -= i32::from(self.wires[wire].turns) - 1;
            turns -= i32::from(early != 1) + i32::from(late != self.wires[wire].latest);
            let last = exit.of(if last == 0 { early } else { last });
            turns += i32::from(first != 0 && first != early)
                + i32::from(last != borders[usize::from(old)].axes[1]);
        }
        turns
    }

    #[inline]
    fn guest(&self, guest: usize) -> std::ops::Range<usize> {
        let end = self
            .starts
            .get(guest + 1)
            .map_or(self.ports.len(), |&end| end.into());
        self.starts[guest].into()..end
    }

    /// Keeps its ways to the pairs of wires that `are_near`.
    pub fn keep_to(&mut self, web: &Web, are_near: impl Fn(usize, usize) -> bool) {
        let labels = self.labels(web);
        for (pair, [one, other]) in PAIRS.into_iter().enumerate() {
            self.question.pairs &= !(u8::from(!are_near(labels[one], labels[other])) << pair);
        }
        for guest in 0..self.starts.len() {
            for &port in self.ports[self.guest(guest)]
                .iter()
                .filter(|&&port| web.is_entangler(port))
            {
                for (barred, label) in self.question.barred.iter_mut().zip(labels) {
                    *barred |= Guests::from(!are_near(label, web[port ^ 1].wire.into())) << guest;
                }
            }
        }
    }

    /// Times for the way, drawn by `lots`, if it fits between the gates around the block.
    #[inline]
    pub fn schedule(&self, web: &Web, way: &Way, mut lots: u64) -> Option<Times> {
        // A neighbour may be a guest, which moves too. Each then keeps to its half of the gap.
        let filter = self
            .ports
            .iter()
            .fold(0_u64, |all, port| all | 1 << (port % 64));
        let bound = |port: PortIx, forwards: bool| {
            let far = web.timed(port, forwards) ^ 1;
            let time = web[far ^ 1].time;
            match filter >> (far % 64) & 1 == 1 && self.ports.contains(&far) {
                true => time.midpoint(web[port].time),
                false => time,
            }
        };
        let (mut floors, mut ceilings) = ([0; 3], [u32::MAX; 3]);
        for wire in 0..self.width() {
            floors[wire] = bound(self.wires[wire].ends[0], false);
            ceilings[wire] = bound(self.wires[usize::from(way.exits[wire].0)].ends[1], true);
        }
        // What needs a time, last first: its place among the times, its wires, and its bounds.
        let mut timed = ArrayVec::<(usize, [usize; 2], u32, u32), { MAX_PATH + MAX_PORTS }>::new();
        let mut add = |place, [one, other]: [usize; 2], floor, ceiling: u32| {
            let latest = ceiling
                .min(ceilings[one])
                .min(ceilings[other])
                .saturating_sub(1);
            (ceilings[one], ceilings[other]) = (latest, latest);
            timed.push((place, [one, other], floor, latest));
        };
        let mut entanglers = MAX_PORTS..;
        for item in way.items[..way.count.into()].iter().rev() {
            let Some((guest, wire, _)) = item.as_guest() else {
                add(
                    entanglers.next()?,
                    PAIRS[usize::from(item.0 / 9)],
                    0,
                    u32::MAX,
                );
                continue;
            };
            for at in self
                .guest(guest)
                .rev()
                .filter(|&at| web.is_entangler(self.ports[at]))
            {
                let far = self.ports[at] ^ 1;
                add(at, [wire; 2], bound(far, false), bound(far, true));
            }
        }
        (0..3)
            .all(|wire| floors[wire] < ceilings[wire])
            .then_some(())?;
        let mut times = Times([0; _]);
        for (later, &(place, [one, other], floor, latest)) in timed.iter().enumerate().rev() {
            let earliest = floor.max(floors[one]).max(floors[other]) + 1;
            // Each takes about its share of the room, in 128ths.
            lots = lots.rotate_right(7);
            let share = ((32 + (lots & 127)) * [170, 128, 102, 85][later.min(3)]) >> 8;
            let time = earliest + ((u64::from(latest.checked_sub(earliest)?) * share) >> 7) as u32;
            (times.0[place], floors[one], floors[other]) = (time, time, time);
        }
        Some(times)
    }

    /// Puts the way in the place of the block.
    #[inline]
    pub fn write(&self, web: &mut Web, borders: &[Border], way: &Way, times: &Times) {
        let mut lasts = [0; 3];
        for (last, border) in lasts.iter_mut().zip(borders) {
            *last = border.ports[0];
            web[*last].exit = web[*last].exit.then(border.entry);
        }
        let mut append = |web: &mut Web, port, (wire, axis): (usize, Axis), time| {
            web.append(port, std::mem::replace(&mut lasts[wire], port), axis);
            web.set_time(port, time);
        };
        let mut spare = self.entanglers.clone();
        spare.sort_unstable_by(|a, b| b.cmp(a));
        let mut place = MAX_PORTS + usize::from(way.length);
        for item in &way.items[..way.count.into()] {
            if let Some((guest, wire, axis)) = item.as_guest() {
                (self.guest(guest))
                    .for_each(|at| append(web, self.ports[at], (wire, axis), times.0[at]));
            } else {
                let first = spare.pop().unwrap_or_else(|| web.add_entangler());
                place -= 1;
                (first..)
                    .zip(ends(item.0))
                    .for_each(|(port, end)| append(web, port, end, times.0[place]));
            }
        }
        for (&last, &(old, exit)) in lasts.iter().zip(&way.exits).take(borders.len()) {
            let border = borders[usize::from(old)];
            web[last].exit = web[last].exit.then(exit).then(border.exit);
            web.join(last, border.ports[1]);
        }
        spare
            .into_iter()
            .for_each(|first| web.remove_entangler(first));
    }
}

/// Where one of the next entanglers leads to a third wire: the seed's port on the wire that it leaves,
/// and the first port on the third after the seed's time.
#[inline]
fn third(web: &Web, seed: PortIx, mut skips: u32) -> Option<(PortIx, PortIx)> {
    let mut nexts = [seed, seed ^ 1].map(|port| web.timed(port, true));
    for _ in 0..MAX_PATH {
        let wire = usize::from(web[nexts[1]].time < web[nexts[0]].time);
        let port = Some(nexts[wire]).filter(|&port| !web.is_edge(port))?;
        if port ^ 1 == nexts[1 - wire] {
            nexts[1 - wire] = web.timed(port ^ 1, true);
        } else if skips == 0 {
            let earlier = |&port: &PortIx| {
                let earlier = web.timed(port, false);
                (web[earlier].time > web[seed].time && !web.is_edge(earlier)).then_some(earlier)
            };
            let (passed, first) = std::iter::successors(Some(port ^ 1), earlier)
                .take(MAX_PASSED)
                .enumerate()
                .last()?;
            return (passed + 1 < MAX_PASSED).then_some((seed ^ wire as PortIx, first));
        } else {
            skips -= 1;
        }
        nexts[wire] = web.timed(port, true);
    }
    None
}
