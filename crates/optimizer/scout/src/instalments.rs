//! Cutting a result that is too long for one proof into steps, after each of which the circuit is whole.
//!
//! ```text
//! before   new gates so far | landing  old gates     | later old gates
//! after    new gates so far | more new gates  landing | later old gates
//! ```
//!
//! A *landing* leads back to the old circuit's frame, and makes the rotations that the new gates have put
//! off. The next step takes it in again, so the last leaves the result as it was found, with no seam.

use rustc_hash::FxHashMap;

use crate::passage::Passage;
use crate::program::Hashes;
use crate::region::Part;

/// The part of a result that has not replaced its old gates yet.
pub struct Instalments {
    left: Vec<Part>,
    /// The frame in which that starts.
    frame: Hashes,
}

/// Goes through `parts`, and divides them into those that `may_go` with all that comes before them on their
/// wires, and the others. It asks with the hash of each rotation's product that nothing has held up.
fn divide(
    parts: &[Part],
    mut frame: Hashes,
    mut may_go: impl FnMut(u64) -> bool,
) -> [Vec<Part>; 2] {
    let (mut is_held, mut both) = (vec![false; frame.wires()], [Vec::new(), Vec::new()]);
    for &part in parts {
        let waits = part.wires().iter().any(|&wire| is_held[wire as usize])
            || frame.follow(part).is_some_and(|product| !may_go(product));
        (part.wires().iter()).for_each(|&wire| is_held[wire as usize] = waits);
        both[usize::from(waits)].push(part);
    }
    both
}

impl Passage {
    /// With few entanglers in place of those that come after no rotation.
    pub(crate) fn with_short_start(self) -> Self {
        let wires = self.exits.len();
        let [start, parts] = divide(&self.parts, Hashes::new(wires), |_| false);
        (Self::new(wires, start).shortened()).then(&Self { parts, ..self })
    }
}

/// How many rotations there are about each product.
#[derive(Clone)]
struct Counts(FxHashMap<u64, u32>);

impl Counts {
    fn of(parts: &[Part], mut frame: Hashes) -> Self {
        let mut counts = FxHashMap::default();
        let products = parts.iter().filter_map(|&part| frame.follow(part));
        products.for_each(|product| *counts.entry(product).or_default() += 1);
        Self(counts)
    }

    fn take(&mut self, product: u64) -> bool {
        let count = self.0.get_mut(&product).filter(|count| **count > 0);
        count.map(|count| *count -= 1).is_some()
    }
}

impl Instalments {
    /// For a `result` that is equal to some old gates.
    pub fn new(wires: usize, result: Vec<Part>) -> Self {
        Self {
            left: result,
            frame: Hashes::new(wires),
        }
    }

    /// What stands for all the old gates that are left.
    pub fn rest(&self) -> &[Part] {
        &self.left
    }

    /// The new gates and the landing that stand for the next `old` gates, and what is left after them.
    pub fn next(&self, old: &[Part]) -> ([Vec<Part>; 2], Self) {
        let (wires, start) = (self.frame.wires(), || self.frame.clone());
        let mut offered = Counts::of(old, start());
        let [new, left] = divide(&self.left, start(), |product| offered.take(product));
        let (mut made, mut frame) = (Counts::of(&new, start()), start());
        let mut thinned = old.to_vec();
        thinned.retain(|&part| frame.follow(part).is_none_or(|it| !made.take(it)));
        let back = Passage::new(wires, new.clone()).undoing();
        let landing = back.then(&Passage::new(wires, thinned));
        let landing = landing.with_short_start().closed().parts;
        let mut frame = start();
        new.iter().for_each(|&part| _ = frame.follow(part));
        ([new, landing], Self { left, frame })
    }
}
