//! Finding gates that are later undone, and whose result nothing reads meanwhile.
//!
//! Each write to a wire starts a new *version* of it. Two versions are *mirrored* if the writes between
//! them read the same backwards, with mirrored versions at their controls. They then hold the same
//! value. Two equal gates with mirrored controls and no read of their target between them are dead.

use std::collections::BTreeMap;

use rustc_hash::{FxHashMap, FxHashSet};

use super::growth::{Growth, Mirror};
use crate::prover::toffoli::atom::{Atom, Axis, Leg, Name, Shape};
use crate::prover::toffoli::net::Net;

/// A place among the legs of a wire, and the version there.
#[derive(Clone, Copy, Default)]
pub(super) struct Read {
    pub wire: u32,
    pub place: u32,
    pub version: u32,
}

#[derive(Clone, Copy)]
pub(super) struct Write {
    pub atom: Atom,
    pub wire: u32,
    pub place: u32,
    /// The version that it ends.
    pub version: u32,
    /// The same for writes that follow each other and commute.
    run: u32,
    /// Sorts the writes of all wires in time.
    pub time: (u32, u32),
}

#[derive(Default)]
pub(super) struct Wire {
    pub legs: Vec<Leg>,
    pub writes: Vec<Write>,
    /// For each version, a hash of the terms that have been added to the wire.
    values: Vec<u64>,
    /// Likewise, as a sum in which every write but a CNOT or an `x` starts afresh.
    sums: Vec<u64>,
}

/// What is to become of a mirror's chosen pairs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Aim {
    /// They go. Nothing reads their target between them.
    Drop,
    /// Toffolis become Margolus gates. The phases that this leaves are opposite, and cancel.
    Relax,
}

/// Two writes to a wire, by their numbers, from which pairs are sought outwards.
#[derive(Clone, Copy)]
struct Seed {
    wire: u32,
    writes: [usize; 2],
}

pub(super) struct Survey {
    pub aim: Aim,
    pub wires: Vec<Wire>,
    /// The controls of each classical gate, in the order of their wires.
    reads: FxHashMap<Name, [Read; 2]>,
    /// How many Toffolis have each [plane](Self::plane). Other stages pair those that share one, and
    /// often do more with them than relaxing does.
    planes: FxHashMap<u64, u32>,
    /// Those not taken yet, the narrowest last.
    seeds: Vec<Option<Seed>>,
    /// The seeds by each of their wires and the sum of its two versions, which is the same all
    /// through a mirror.
    by_centre: FxHashMap<(u32, u32), Vec<usize>>,
    /// The gates that mirrors have chosen. No later mirror may rest on them.
    pub spent: FxHashSet<Name>,
    /// How many more legs may be looked at.
    patience: usize,
}

/// Mirrors that gain nothing may take this many looks at each leg.
const PATIENCE: usize = 3;

fn mix(value: u64) -> u64 {
    let value = (value ^ value >> 31).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (value ^ value >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9)
}

impl Survey {
    pub fn new(net: &Net, aim: Aim) -> Self {
        let mut reads = FxHashMap::<Name, [Read; 2]>::default();
        let mut read_wire = |wire: u32| {
            let (legs, mut writes, mut time) = (Vec::from_iter(net.legs_on(wire)), Vec::new(), 0);
            let mut run = 0;
            for (&Leg { atom, index }, place) in legs.iter().zip(0..) {
                let is_flip = atom.leg(index).axis() == Some(Axis::X);
                run += u32::from(!is_flip);
                if atom.width() > 1 {
                    time = net.time(atom.first);
                }
                if atom.leg(index).axis() != Some(Axis::Z) {
                    let after = if atom.width() > 1 { 0 } else { 1 + place };
                    let version = writes.len() as u32;
                    writes.push(Write {
                        atom,
                        wire,
                        place,
                        version,
                        run,
                        time: (time, after),
                    });
                    run += u32::from(!is_flip);
                } else if atom.shape.is_classical() {
                    let read = Read {
                        wire,
                        place,
                        version: writes.len() as u32,
                    };
                    reads
                        .entry(atom.first)
                        .and_modify(|both| both[1] = read)
                        .or_insert([read; 2]);
                }
            }
            let values = vec![mix(u64::from(wire) + 1)];
            Wire {
                legs,
                writes,
                sums: values.clone(),
                values,
            }
        };
        let wires: Vec<Wire> = (0..net.wire_count()).map(&mut read_wire).collect();
        let mut survey = Self {
            patience: PATIENCE * wires.iter().map(|wire| wire.legs.len()).sum::<usize>(),
            aim,
            wires,
            reads,
            planes: FxHashMap::default(),
            seeds: Vec::new(),
            by_centre: FxHashMap::default(),
            spent: FxHashSet::default(),
        };
        survey.hash_values();
        if aim == Aim::Drop || survey.planes.values().any(|&count| count == 1) {
            survey.sow();
        }
        survey
    }

    /// How many legs were read.
    pub fn size(&self) -> usize {
        self.wires.iter().map(|wire| wire.legs.len()).sum()
    }

    pub fn controls(&self, atom: Atom) -> &[Read] {
        let reads = self.reads.get(&atom.first);
        reads.map_or(&[], |reads| &reads[..atom.width() - 1])
    }

    fn value(&self, read: Read) -> u64 {
        self.wires[read.wire as usize].values[read.version as usize]
    }

    fn hash_values(&mut self) {
        let writes = self
            .wires
            .iter()
            .flat_map(|wire| wire.writes.iter().copied());
        let mut writes: Vec<_> = writes.collect();
        writes.sort_by_key(|write| write.time);
        for write in writes {
            let wire = write.wire as usize;
            let values = self
                .controls(write.atom)
                .iter()
                .map(|&read| mix(self.value(read)));
            let fresh = mix(!(u64::from(write.atom.first) << 32 | wire as u64));
            let term = match write.atom.shape.is_classical() {
                true => mix(values.fold(1, u64::wrapping_add)),
                false => fresh,
            };
            let added = match (write.atom.shape, self.controls(write.atom)) {
                (Shape::X, _) => 0,
                (Shape::Cx, [read]) => self.wires[read.wire as usize].sums[read.version as usize],
                _ => fresh,
            };
            if write.atom.shape == Shape::Toffoli && self.aim == Aim::Relax {
                *self.planes.entry(self.plane(write.atom)).or_default() += 1;
            }
            let Wire { values, sums, .. } = &mut self.wires[wire];
            values.push(values[write.version as usize] ^ term);
            sums.push(sums[write.version as usize] ^ added);
        }
    }

    /// Whether two writes add the same, as far as hashes tell.
    pub fn add_the_same(&self, early: Atom, late: Atom) -> bool {
        let key = |&read: &Read| (read.wire, self.value(read));
        let [ours, theirs] = [early, late].map(|atom| self.controls(atom).iter().map(key));
        early.shape.is_classical() && late.shape.is_classical() && ours.eq(theirs)
    }

    /// The seed's writes, if they add the same.
    fn alike(&self, Seed { wire, writes }: Seed) -> Option<[Write; 2]> {
        let on = &self.wires[wire as usize].writes;
        let [early, late] = [*on.get(writes[0])?, *on.get(writes[1])?];
        (writes[0] < writes[1] && self.add_the_same(early.atom, late.atom)).then_some([early, late])
    }

    fn sow(&mut self) {
        let mut seeds = Vec::new();
        for (on, wire) in self.wires.iter().zip(0..) {
            for (first, gap) in (0..on.writes.len()).flat_map(|first| [(first, 1), (first, 2)]) {
                let seed = Seed {
                    wire,
                    writes: [first, first + gap],
                };
                if let Some([early, late]) = self.alike(seed)
                    && if self.aim == Aim::Drop {
                        early.run == late.run
                    } else {
                        gap == 1
                    }
                {
                    seeds.push((late.time.0 - early.time.0, seed, [early.atom, late.atom]));
                }
            }
        }
        seeds.sort_by_key(|&(length, ..)| std::cmp::Reverse(length));
        for (number, &(_, seed, [early, late])) in seeds.iter().enumerate() {
            let controls = self.controls(early).iter().zip(self.controls(late));
            let centres = controls.map(|(early, late)| (early.wire, early.version + late.version));
            let own = (seed.wire, (seed.writes[0] + seed.writes[1] + 1) as u32);
            for centre in Vec::from_iter(centres.chain([own])) {
                self.by_centre.entry(centre).or_default().push(number);
            }
            self.seeds.push(Some(seed));
        }
    }

    /// The next mirror, of at most about `max_gates`. It may have no pairs.
    pub fn next_mirror(&mut self, max_gates: usize) -> Option<Mirror> {
        let first = std::iter::from_fn(|| self.seeds.pop()).flatten().next()?;
        let (mut growth, patience) = (Growth::new(max_gates), self.patience);
        let (mut joined, mut seen) = (FxHashSet::default(), FxHashSet::default());
        // Narrow pairs go first, so that a mirror that is too large loses its outermost ones.
        let mut queue = BTreeMap::from([((0, first.wire, 0), first)]);
        while let Some((_, seed)) = queue.pop_first().filter(|_| self.patience > 0) {
            self.patience -= 1;
            let Some([early, late]) = self.alike(seed) else {
                continue;
            };
            let reads = self
                .controls(early.atom)
                .iter()
                .zip(self.controls(late.atom));
            let mut spans =
                Vec::from_iter(reads.map(|(from, to)| (from.wire, [from.version, to.version])));
            if self.pays([early, late]) {
                let (added, looks) = growth.choose(self, [early, late]);
                self.patience = self.patience.saturating_sub(looks);
                let Some(added) = added else { continue };
                spans.extend(added);
            }
            let outside = |wire, [from, to]: [u32; 2]| Seed {
                wire,
                writes: [(from as usize).wrapping_sub(1), to as usize],
            };
            let mut next = vec![outside(seed.wire, [early.version, late.version + 1])];
            for (wire, versions) in spans {
                let centre = (wire, versions[0] + versions[1]);
                if joined.insert(centre) {
                    let numbers = self.by_centre.get(&centre).into_iter().flatten();
                    next.extend(numbers.filter_map(|&number| self.seeds.get_mut(number)?.take()));
                    next.push(outside(wire, versions));
                }
            }
            for seed in next
                .into_iter()
                .filter(|seed| seen.insert((seed.wire, seed.writes)))
            {
                if let Some([early, late]) = self.alike(seed) {
                    queue.insert(
                        (late.time.0 - early.time.0, seed.wire, seed.writes[0]),
                        seed,
                    );
                }
            }
        }
        let mirror = growth.finish(self);
        if mirror.gain > 0 {
            self.patience += (patience - self.patience).min(PATIENCE * mirror.gates);
        }
        let chosen = mirror.pairs.iter().filter(|pair| pair.is_chosen);
        (self.spent).extend(chosen.flat_map(|pair| [pair.early.first, pair.late.first]));
        Some(mirror)
    }

    /// Whether two writes that add the same are worth choosing.
    fn pays(&self, [early, late]: [Write; 2]) -> bool {
        match self.aim {
            Aim::Drop => early.atom.shape != Shape::X && early.run == late.run,
            Aim::Relax => self.is_lone(early) && self.is_lone(late),
        }
    }

    /// Whether it is a Toffoli that no other shares its controls with. Nor may any that it follows or
    /// precedes on its target, since other stages chain such pairs.
    fn is_lone(&self, write: Write) -> bool {
        let writes = &self.wires[write.wire as usize].writes;
        let near = (write.version.saturating_sub(1)..=write.version + 1)
            .filter_map(|at| writes.get(at as usize));
        let mut toffolis =
            near.filter(|near| near.run == write.run && near.atom.shape == Shape::Toffoli);
        write.atom.shape == Shape::Toffoli
            && toffolis.all(|near| self.planes[&self.plane(near.atom)] == 1)
    }

    /// A hash of the sums of wires that a Toffoli's controls span.
    fn plane(&self, toffoli: Atom) -> u64 {
        let sum = |read: &Read| self.wires[read.wire as usize].sums[read.version as usize];
        let [a, b] = [0, 1].map(|at| sum(&self.controls(toffoli)[at]));
        [a, b, a ^ b]
            .into_iter()
            .map(mix)
            .fold(0, u64::wrapping_add)
    }
}
