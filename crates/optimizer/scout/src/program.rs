//! What a region does, whatever its entanglers: rotations about products, in a partial order.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::frames::Axis;
use crate::passage::Passage;
use crate::region::Part;

/// The most wires that a product may lie on. Longer ones are for Pauli networks.
const MAX_WEIGHT: usize = 12;

/// The rotations about one product.
struct Class {
    /// Their places among all rotations.
    places: Vec<u32>,
    /// The classes that they do not commute with.
    clashes: Vec<u32>,
}

pub(crate) struct Program {
    /// The region as it was.
    pub old: Passage,
    /// The wires that it leaves with the products that another began with.
    pub strayed: usize,
    /// By the hash of a product, its class.
    numbers: FxHashMap<u64, u32>,
    classes: Vec<Class>,
    /// For each rotation, its class.
    sequence: Vec<u32>,
}

/// For each class, a number of its first rotations.
pub(crate) type Quota = Vec<u32>;

/// For each wire and axis, a hash of the product that lies there. The hash of a product of two is the
/// exclusive or of theirs.
#[derive(Clone)]
pub(crate) struct Hashes(Vec<[u64; 4]>);

impl Hashes {
    pub fn new(wires: usize) -> Self {
        let axes = (0..wires as u64).map(|wire| [2 * wire, 2 * wire + 1].map(Self::of_seed));
        Self(axes.map(|[x, z]| [0, x, z, x ^ z]).collect())
    }

    /// The hash of a new factor.
    pub fn of_seed(seed: u64) -> u64 {
        let mix = |it: u64| (it ^ it >> 31).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        mix(mix(mix(!seed)))
    }

    /// The products on a wire, whichever axis each has.
    pub fn name(&self, wire: u32) -> [u64; 2] {
        let mut all = self.0[wire as usize];
        all.sort_unstable();
        [all[1], all[2]]
    }

    /// The axis of a product on a wire.
    pub fn axis_of(&self, wire: u32, product: u64) -> Option<Axis> {
        (1..4).find(|&axis| self.0[wire as usize][usize::from(axis)] == product)
    }

    /// The product that a part keeps on each of its wires.
    pub fn kept_by(&self, part: Part) -> [u64; 2] {
        let product = |wire: u32, axis: Axis| self.0[wire as usize][usize::from(axis)];
        match part {
            Part::Entangler(wires, axes) => [0, 1].map(|side| product(wires[side], axes[side])),
            Part::Rotation(wire, axis) => [product(wire, axis), 0],
        }
    }

    /// Passes a part. A rotation leaves `mark` in the products that it does not keep.
    pub fn follow_marking(&mut self, part: Part, mark: u64) {
        match part {
            Part::Entangler(wires, axes) => self.pass(wires, axes),
            Part::Rotation(wire, axis) => self.multiply(wire as usize, axis.into(), mark),
        }
    }

    pub fn wires(&self) -> usize {
        self.0.len()
    }

    /// Passes an entangler, or returns the product of a rotation.
    pub fn follow(&mut self, part: Part) -> Option<u64> {
        match part {
            Part::Entangler(wires, axes) => self.pass(wires, axes),
            Part::Rotation(wire, axis) => return Some(self.0[wire as usize][usize::from(axis)]),
        }
        None
    }

    fn pass(&mut self, wires: [u32; 2], axes: [Axis; 2]) {
        let ports = [0, 1].map(|side| (wires[side] as usize, usize::from(axes[side])));
        let kept = ports.map(|(wire, axis)| self.0[wire][axis]);
        for ((wire, axis), factor) in ports.into_iter().zip([kept[1], kept[0]]) {
            self.multiply(wire, axis, factor);
        }
    }

    fn multiply(&mut self, wire: usize, kept_axis: usize, factor: u64) {
        self.0[wire][1..].iter_mut().for_each(|it| *it ^= factor);
        self.0[wire][kept_axis] ^= factor;
    }
}

/// The factors of a product at the start, each as twice its wire for the axis 1, and one more for 2. Sorted.
type Factors = Vec<u32>;

fn times(one: &[u32], other: &[u32]) -> Factors {
    let mut all = [one, other].concat();
    all.sort_unstable();
    let alone = all.chunk_by(|a, b| a == b).filter(|alike| alike.len() == 1);
    alone.map(|alike| alike[0]).collect()
}

impl Program {
    /// It knows no clashes until [`Self::find_clashes`].
    pub fn new(old: Passage) -> Self {
        let (mut hashes, mut numbers) = (Hashes::new(old.exits.len()), FxHashMap::default());
        let (mut classes, mut sequence) = (Vec::new(), Vec::new());
        for &part in &old.parts {
            match part {
                Part::Entangler(wires, axes) => hashes.pass(wires, axes),
                Part::Rotation(wire, axis) => {
                    let hash = hashes.0[wire as usize][usize::from(axis)];
                    let class = *numbers.entry(hash).or_insert_with(|| {
                        let (places, clashes) = Default::default();
                        classes.push(Class { places, clashes });
                        classes.len() as u32 - 1
                    });
                    classes[class as usize].places.push(sequence.len() as u32);
                    sequence.push(class);
                }
            }
        }
        let starts = Hashes::new(old.exits.len()).0;
        let owners = starts.iter().zip(0..);
        let owners = FxHashMap::from_iter(
            owners.flat_map(|(axes, wire)| [1, 2, 3].map(|it| (axes[it], wire))),
        );
        let has_strayed = |&(end, wire): &(&[u64; 4], usize)| {
            (end[1..].iter()).all(|it| owners.get(it).is_some_and(|&owner| owner != wire))
        };
        Self {
            strayed: hashes.0.iter().zip(0..).filter(has_strayed).count(),
            old,
            numbers,
            classes,
            sequence,
        }
    }

    /// For each class, its rotations.
    pub fn counts(&self) -> impl Iterator<Item = u32> {
        self.classes.iter().map(|class| class.places.len() as u32)
    }

    /// How often the product of a usual rotation comes.
    pub fn repeats(&self) -> u32 {
        let count = |&class: &u32| self.classes[class as usize].places.len() as u32;
        let mut counts = Vec::from_iter(self.sequence.iter().map(count));
        counts.sort_unstable();
        counts.get(counts.len() / 4).copied().unwrap_or(0)
    }

    /// `None` if a product is too long.
    pub fn find_clashes(&mut self) -> Option<()> {
        let wires = self.old.exits.len() as u32;
        let start = |wire: u32| {
            [
                vec![],
                vec![2 * wire],
                vec![2 * wire + 1],
                vec![2 * wire, 2 * wire + 1],
            ]
        };
        let (mut frames, mut sequence) =
            (Vec::from_iter((0..wires).map(start)), self.sequence.iter());
        // For each factor, the classes that have it.
        let (mut having, mut seen) = (vec![Vec::new(); 2 * wires as usize], 0);
        for &part in &self.old.parts {
            match part {
                _ if seen == self.classes.len() => break,
                Part::Entangler(wires, axes) => {
                    let ports = [0, 1].map(|side| (wires[side] as usize, usize::from(axes[side])));
                    let kept = ports.map(|(wire, axis)| frames[wire][axis].clone());
                    for ((wire, axis), factor) in ports.into_iter().zip(kept.iter().rev()) {
                        for other in (1..4).filter(|&other| other != axis) {
                            frames[wire][other] = times(&frames[wire][other], factor);
                        }
                    }
                }
                Part::Rotation(wire, axis) if *sequence.next()? as usize == seen => {
                    let factors = &frames[wire as usize][usize::from(axis)];
                    (factors.chunk_by(|a, b| a / 2 == b / 2).count() <= MAX_WEIGHT).then_some(())?;
                    let mut clashes = FxHashSet::default();
                    for &other in factors.iter().flat_map(|&it| &having[it as usize ^ 1]) {
                        _ = clashes.insert(other) || clashes.remove(&other);
                    }
                    for &other in &clashes {
                        self.classes[other as usize].clashes.push(seen as u32);
                    }
                    self.classes[seen].clashes.extend(clashes);
                    (factors.iter()).for_each(|&it| having[it as usize].push(seen as u32));
                    seen += 1;
                }
                Part::Rotation(..) => {}
            }
        }
        Some(())
    }

    /// The share of all rotations that are not in `quota`, but must come before some that are.
    pub fn share_dragged_by(&self, quota: &[u32]) -> f32 {
        let (mut left, mut dragged) = (Vec::from_iter(self.counts()), 0);
        // For each class, whether its rotations from here back are needed, and whether its clashes know.
        let mut states = vec![(false, false); self.classes.len()];
        for class in self.sequence.iter().rev().map(|&class| class as usize) {
            left[class] -= 1;
            let is_own = left[class] < quota[class];
            if is_own || states[class].0 {
                dragged += usize::from(!is_own);
                if !std::mem::replace(&mut states[class].1, true) {
                    let clashes = self.classes[class].clashes.iter();
                    clashes.for_each(|&other| states[other as usize].0 = true);
                }
            }
        }
        dragged as f32 / self.sequence.len() as f32
    }

    /// The old entanglers, with only those rotations for whose class and place in it `is_kept`.
    pub fn old_with(&self, is_kept: impl Fn(usize, u32) -> bool) -> Passage {
        let (mut passage, mut counts) = (self.old.clone(), vec![0; self.classes.len()]);
        let mut sequence = self.sequence.iter().map(|&class| class as usize);
        passage.parts.retain(|part| {
            part.is_entangler()
                || sequence.next().is_some_and(|class| {
                    counts[class] += 1;
                    is_kept(class, counts[class] - 1)
                })
        });
        passage
    }

    /// The entanglers of `skeleton`, with as many of the rotations in `quota` as they host, each as early
    /// as it can be. Also returns which those are.
    pub fn host(&self, skeleton: &Passage, quota: &[u32]) -> (Passage, Quota) {
        let wires = skeleton.exits.len();
        let (mut hashes, mut done) = (Hashes::new(wires), vec![0; self.classes.len()]);
        // For each class, the wire and axis where its product has lain last.
        let mut homes = vec![(0, 0); self.classes.len()];
        let (mut parts, mut stirred) = (Vec::new(), Vec::new());
        let mut entanglers = skeleton.parts.iter().filter(|part| part.is_entangler());
        let mut changed = Vec::from_iter(0..wires as u32);
        loop {
            for (wire, axis) in changed
                .iter()
                .flat_map(|&wire| [1, 2, 3].map(|axis| (wire, axis)))
            {
                if let Some(&class) = self
                    .numbers
                    .get(&hashes.0[wire as usize][usize::from(axis)])
                {
                    homes[class as usize] = (wire, axis);
                    stirred.push(class);
                }
            }
            while let Some(number) = stirred.pop() {
                let (class, (wire, axis)) =
                    (&self.classes[number as usize], homes[number as usize]);
                let next = |class: u32| {
                    let places = &self.classes[class as usize].places;
                    *places
                        .get(done[class as usize] as usize)
                        .unwrap_or(&u32::MAX)
                };
                if done[number as usize] < quota[number as usize]
                    && self
                        .numbers
                        .get(&hashes.0[wire as usize][usize::from(axis)])
                        == Some(&number)
                    && class
                        .clashes
                        .iter()
                        .all(|&other| next(other) > next(number))
                {
                    parts.push(Part::Rotation(wire, axis));
                    done[number as usize] += 1;
                    stirred.extend(class.clashes.iter().chain([&number]));
                }
            }
            let Some(&part @ Part::Entangler(wires, axes)) = entanglers.next() else {
                let exits = skeleton.exits.clone();
                return (Passage { parts, exits }, done);
            };
            hashes.pass(wires, axes);
            parts.push(part);
            changed = wires.to_vec();
        }
    }
}
