//! Which values a net's wires hold, and where they hold the same one again.
//!
//! Each write starts a new *version* of its wire. A classical write adds a *term*: 1, another wire's
//! value, or a product of such. Versions whose terms between them cancel in pairs are one *family*: they
//! hold the same value, or its negation. Hashes find the families, and the [sweep](super::sweep) proves them.

use rustc_hash::FxHashMap;

use super::atom::{Atom, Leg, MAX_LEGS};
use super::net::Net;

/// The number of a version or of an event. Both rise with time.
pub type Id = u32;
pub const NONE: Id = Id::MAX;

/// A family, and whether the value is the negation of its first version's.
pub type Value = (Id, bool);

#[derive(Clone, Copy)]
pub struct Version {
    pub wire: u32,
    pub value: Value,
    /// The last earlier version of its family.
    pub previous: Id,
    /// The write that starts it.
    pub maker: Id,
    hash: u64,
    is_flipped: bool,
}

/// An atom, in its place in time.
#[derive(Clone, Copy)]
pub struct Event {
    pub atom: Atom,
    /// By leg, the version that it finds and its place on the wire.
    pub versions: [Id; MAX_LEGS],
    pub places: [u32; MAX_LEGS],
    /// The version that it leaves on its last wire.
    pub after: Id,
}

/// Tells apart the terms of one wire, but for negations of a Toffoli's or a CNOT's controls.
pub type Term = [Id; 3];

pub struct Values {
    pub events: Vec<Event>,
    pub versions: Vec<Version>,
    /// The events on each wire, each with its leg.
    pub wires: Vec<Vec<(Id, u8)>>,
}

pub fn mix(value: u64) -> u64 {
    let value = (value ^ value >> 31).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ value >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value ^ value >> 32
}

fn hash(term: Term) -> u64 {
    (term.into_iter()).fold(1, |hash, family| mix(hash ^ u64::from(family) << 1))
}

impl Event {
    /// The versions that its controls read.
    pub fn controls(&self) -> &[Id] {
        &self.versions[..self.atom.width() - 1]
    }

    /// The version that it finds on its last wire.
    pub fn before(&self) -> Id {
        self.versions[self.atom.width() - 1]
    }
}

impl Values {
    pub fn new(net: &Net) -> Self {
        let wires = net.wire_count();
        let mut values = Self {
            events: Vec::new(),
            versions: Vec::new(),
            wires: vec![Vec::new(); wires as usize],
        };
        let mut current = Vec::from_iter((0..wires).map(|wire| values.fresh(wire, NONE)));
        let mut latest = FxHashMap::default();
        // An atom's turn comes when the last of its wires reaches it.
        let mut arrivals = vec![0u8; net.names() as usize];
        let mut ready: Vec<Leg> = (0..wires)
            .rev()
            .filter_map(|wire| net.legs_on(wire).next())
            .collect();
        while let Some(Leg { atom, .. }) = ready.pop() {
            arrivals[atom.first as usize] += 1;
            if usize::from(arrivals[atom.first as usize]) == atom.width() {
                values.add(net, atom, &mut current, &mut latest);
                ready.extend(atom.legs().filter_map(|leg| net.next_leg(leg, true)));
            }
        }
        values
    }

    fn fresh(&mut self, wire: u32, maker: Id) -> Id {
        let id = self.versions.len() as Id;
        self.versions.push(Version {
            wire,
            value: (id, false),
            previous: NONE,
            maker,
            hash: mix(!u64::from(id)),
            is_flipped: false,
        });
        id
    }

    fn add(&mut self, net: &Net, atom: Atom, current: &mut [Id], latest: &mut FxHashMap<u64, Id>) {
        let id = self.events.len() as Id;
        let mut event = Event {
            atom,
            versions: [NONE; MAX_LEGS],
            places: [0; MAX_LEGS],
            after: NONE,
        };
        for leg in atom.legs() {
            let wire = net.wire_of(leg);
            let (on, version) = (&mut self.wires[wire as usize], &mut current[wire as usize]);
            (event.versions[leg.index], event.places[leg.index]) = (*version, on.len() as u32);
            on.push((id, leg.index as u8));
            if !leg.is_read() {
                *version = self.fresh(wire, id);
            }
            event.after = *version;
        }
        if atom.shape.is_classical() {
            let (before, (added, is_flip)) = (self.version(event.before()), self.added(&event));
            latest.entry(before.hash).or_insert(event.before());
            let (hash, is_flipped) = (before.hash ^ added, before.is_flipped ^ is_flip);
            let previous = latest.insert(hash, event.after).unwrap_or(NONE);
            let value = (self.versions.get(previous as usize)).map_or((event.after, false), |it| {
                (it.value.0, it.value.1 ^ it.is_flipped ^ is_flipped)
            });
            self.versions[event.after as usize] = Version {
                value,
                previous,
                maker: id,
                hash,
                is_flipped,
                ..before
            };
        }
        self.events.push(event);
    }

    /// The hash of the terms that a classical write adds, and whether 1 is among them.
    fn added(&self, event: &Event) -> (u64, bool) {
        let single = |family, is_added: bool| u64::from(is_added) * hash([family, NONE, NONE]);
        let own = hash(self.term(event));
        match *event.controls() {
            [] => (0, true),
            [a] => (own, self.value(a).1),
            [a, b] => {
                let [(a, not_a), (b, not_b)] = [a, b].map(|version| self.value(version));
                (own ^ single(a, not_b) ^ single(b, not_a), not_a && not_b)
            }
            _ => (own, false),
        }
    }

    pub fn term(&self, event: &Event) -> Term {
        match *event.controls() {
            [a] => [self.value(a).0, NONE, NONE],
            [a, b] => {
                let [a, b] = [a, b].map(|version| self.value(version).0);
                [a.min(b), a.max(b), NONE]
            }
            _ => self.signed_controls(event),
        }
    }

    /// A number for the value of each control, in their order.
    pub fn signed_controls(&self, event: &Event) -> Term {
        let signed = |&version| 2 * self.value(version).0 + Id::from(self.value(version).1);
        std::array::from_fn(|leg| event.controls().get(leg).map_or(NONE, signed))
    }

    pub fn version(&self, version: Id) -> Version {
        self.versions[version as usize]
    }

    pub fn value(&self, version: Id) -> Value {
        self.versions[version as usize].value
    }

    pub fn event(&self, event: Id) -> &Event {
        &self.events[event as usize]
    }

    /// The event so many places further along the last wire of this one, and its leg there.
    pub fn ahead(&self, id: Id, places: isize) -> Option<(Id, Leg)> {
        let event = self.event(id);
        let place = (event.places[event.atom.width() - 1] as usize).checked_add_signed(places)?;
        let &(id, leg) = self.wires[self.version(event.after).wire as usize].get(place)?;
        Some((id, self.event(id).atom.leg(leg.into())))
    }

    /// The leg of `event` on the wire of `version`.
    pub fn leg_on(&self, event: &Event, version: Id) -> usize {
        let is_on = |&own: &Id| self.version(own).wire == self.version(version).wire;
        let legs = event.versions[..event.atom.width()].iter();
        legs.take_while(|own| !is_on(own)).count()
    }

    /// The first version of `version`'s family that is later than `bound`. On the way back to `bound`,
    /// what lies between those two can be skipped.
    pub fn earliest_after(&self, version: Id, bound: Id) -> Id {
        let earlier = |&version: &Id| {
            Some(self.version(version).previous).filter(|&it| it != NONE && it > bound)
        };
        (std::iter::successors(Some(version), earlier).last()).unwrap_or(version)
    }
}
