//! The products that a sweep seeks, and the sites that it finds for them.

use std::hint::select_unpredictable;

use super::gate::{Device, Gate, NOWHERE, Site, Wire, others};
use super::prints::{Plane, Prints};
use super::retime::Run;
use crate::frames::Axis;

/// A gate as one of its wires sees it.
#[derive(Clone, Copy)]
pub(super) struct Port {
    /// The gates up to and with this one.
    pub time: u32,
    pub axis: Axis,
    /// Its other wire.
    pub far: Wire,
    /// The fingerprints after it.
    pub plane: Plane,
}

/// Why a product is sought.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Quest {
    /// It is a gate's own.
    #[default]
    Own,
    /// It lies on this wire and axis after the gate, and a quarter turn may be made there from nothing.
    Spawn(Wire, Axis),
    /// It is that of an entangler beside a rotation, as it would be beyond that.
    Worth,
    /// It is a factor of an entangler.
    Hub,
}

/// The sites that a key wants, as bits: those on one wire, and those on two.
pub(super) const SINGLES: u8 = 1;
pub(super) const PAIRS: u8 = 2;

#[derive(Clone, Copy, Default)]
pub(super) struct Key {
    pub print: u64,
    /// That of its gate.
    pub time: u32,
    /// The time of the site at which the gate stands, which is of no use.
    pub home: u32,
    /// The next key of its bucket, or 0.
    next: u32,
    pub quest: Quest,
    pub wants: u8,
}

/// A site and its fingerprint. The site is packed, since most are written only to be overwritten.
#[derive(Clone, Copy, Default)]
struct Hit(u64, u64);

impl Hit {
    #[inline(always)]
    fn first(time: u32, wire: Wire, axis: Axis) -> u64 {
        u64::from(time) << 36 | u64::from(wire) << 20 | u64::from(axis) << 2
    }

    #[inline(always)]
    fn second(wire: Wire, axis: Axis) -> u64 {
        u64::from(wire) << 4 | u64::from(axis)
    }

    #[inline(always)]
    fn site(self) -> Site {
        let Self(_, site) = self;
        Site {
            time: (site >> 36) as u32,
            product: Gate {
                wires: [(site >> 20) as Wire, (site >> 4) as Wire],
                axes: [site as Axis >> 2 & 3, site as Axis & 3],
            },
        }
    }

    #[inline(always)]
    fn suits(self, key: &Key) -> bool {
        let site = self.site();
        let is_wanted = key.wants >> u8::from(site.product.is_on_two_wires()) & 1 == 1;
        is_wanted & (key.home != site.time)
    }
}

#[derive(Default)]
pub(super) struct Index {
    seed: u64,
    /// The ports of each wire, after one for its start.
    lanes: Vec<Vec<Port>>,
    /// After an idle one, that of each gate at its time, and then the others.
    pub keys: Vec<Key>,
    /// Pairs of keys with one fingerprint. Only the first of each is sought.
    pub twins: Vec<[u32; 2]>,
    /// Each site that a key wants, in time order.
    pub sites: Vec<(u32, Site)>,
    /// The first key of each bucket, or 0.
    buckets: Vec<u32>,
    /// A Bloom filter of the keys, with one bit for each.
    filter: Vec<u64>,
    hits: Vec<Hit>,
}

impl Index {
    /// Begins anew, and seeks each gate's own product.
    pub fn list(&mut self, gates: &[Gate], device: &Device, seed: u64) {
        let mut prints = Prints::new(device.wires(), seed);
        let mut runs = vec![Run::from(0); device.wires()];
        self.seed = seed;
        self.lanes.resize(device.wires(), Vec::new());
        for (lane, wire) in self.lanes.iter_mut().zip(0..=Wire::MAX) {
            lane.clear();
            lane.push(Port {
                time: 0,
                axis: 0,
                far: NOWHERE,
                plane: prints.on(wire),
            });
        }
        self.keys.resize(1, Key::default());
        self.keys.extend(gates.iter().zip(1..).map(|(&gate, time)| {
            let ([first, second], mut home) = (prints.pass(gate), 0);
            for side in 0..2 {
                let (wire, axis) = (gate.wires[side], gate.axes[side]);
                let run = &mut runs[usize::from(wire)];
                home = home.max(run.enter(axis));
                run.reach = time;
                self.lanes[usize::from(wire)].push(Port {
                    time,
                    axis,
                    far: gate.wires[1 - side],
                    plane: prints.on(wire),
                });
            }
            let is_entangler = gate.is_on_two_wires();
            Key {
                print: first ^ select_unpredictable(is_entangler, second, 0),
                time,
                home,
                wants: SINGLES | (PAIRS * u8::from(is_entangler)),
                ..Key::default()
            }
        }));
    }

    /// Seeks one more product, for the gate at `time`.
    pub fn seek(&mut self, print: u64, time: u32, quest: Quest, wants: u8) {
        self.keys.push(Key {
            print,
            time,
            home: u32::MAX,
            next: 0,
            quest,
            wants,
        });
    }

    /// The ports of a wire, from the last that is not after `time`.
    #[inline]
    pub fn ports(&self, wire: Wire, time: u32) -> &[Port] {
        let lane = &self.lanes[usize::from(wire)];
        &lane[lane.partition_point(|port| port.time <= time) - 1..]
    }

    /// Fills in the twins and the sites.
    pub fn find(&mut self, gates: &[Gate], device: &Device) {
        self.hash_keys();
        let (count, mut kept) = (self.probe(gates, device), 0);
        // Most are a gate's home, or not wanted. They go with no branch, which would be a guess.
        for at in 0..count {
            let hit = self.hits[at];
            let key = &self.keys[self.buckets[self.bucket(hit.0)] as usize];
            self.hits[kept] = hit;
            let may_suit = select_unpredictable(key.print == hit.0, hit.suits(key), key.next != 0);
            kept += usize::from(may_suit);
        }
        self.sites.clear();
        for &hit in &self.hits[..kept] {
            let key = self.key_of(hit.0);
            if key != 0 && hit.suits(&self.keys[key as usize]) {
                self.sites.push((key, hit.site()));
            }
        }
    }

    #[inline(always)]
    fn bucket(&self, print: u64) -> usize {
        (print >> 8) as usize & (self.buckets.len() - 1)
    }

    #[inline(always)]
    fn key_of(&self, print: u64) -> u32 {
        let mut key = self.buckets[self.bucket(print)];
        while key != 0 && self.keys[key as usize].print != print {
            key = self.keys[key as usize].next;
        }
        key
    }

    fn hash_keys(&mut self) {
        let size = self.keys.len().next_power_of_two();
        self.buckets.clear();
        self.buckets.resize(4 * size, 0);
        self.filter.clear();
        self.filter.resize(size, 0);
        self.twins.clear();
        for key in 1..self.keys.len() as u32 {
            let print = self.keys[key as usize].print;
            let word = &mut self.filter[(print >> 32) as usize & (size - 1)];
            let is_known = *word >> (print & 63) & 1 == 1;
            *word |= 1 << (print & 63);
            if is_known && let twin @ 1.. = self.key_of(print) {
                self.twins.push([twin, key]);
            } else {
                let bucket = self.bucket(print);
                self.keys[key as usize].next = std::mem::replace(&mut self.buckets[bucket], key);
            }
        }
    }

    /// Puts the sites that pass the filter first among the hits, and returns their number. A product that a
    /// gate keeps has had its site before, so only the others are tried after each.
    #[inline(never)]
    fn probe(&mut self, gates: &[Gate], device: &Device) -> usize {
        let (mut prints, mut count) = (Prints::new(device.wires(), self.seed), 0);
        let starts = (0..device.wires()).map(|wire| Gate {
            wires: [wire as Wire; 2],
            axes: [1, 2],
        });
        let mut timed = starts
            .map(|it| (it, 0))
            .chain(gates.iter().copied().zip(1..));
        let room = 12 * device.0.iter().map(Vec::len).max().unwrap_or(0) + 12;
        let (filter, mask) = (&self.filter[..], self.filter.len() - 1);
        let passes = |it: u64| (filter[(it >> 32) as usize & mask] >> (it & 63) & 1) as usize;
        for (gate, time) in &mut timed {
            if time > 0 {
                prints.pass(gate);
            }
            if self.hits.len() < count + room {
                self.hits.resize(2 * count + room, Hit::default());
            }
            let hits = &mut self.hits[..];
            for side in 0..2 {
                let (wire, [a, b]) = (gate.wires[side], others(gate.axes[side]));
                let near = |axis| Hit(prints.on(wire).of(axis), Hit::first(time, wire, axis));
                let nears = [near(a), near(b)];
                for near in nears {
                    hits[count] = near;
                    count += passes(near.0);
                }
                for &far in device.neighbours(wire) {
                    let (Plane(x, z), mut found) = (prints.on(far), 0);
                    let next = &mut hits[count..count + 8];
                    for near in nears {
                        for (axis, print) in [(1, x), (2, z), (3, x ^ z)] {
                            next[found & 7] = Hit(near.0 ^ print, near.1 | Hit::second(far, axis));
                            found += passes(near.0 ^ print);
                        }
                    }
                    count += found;
                }
            }
        }
        count
    }
}
