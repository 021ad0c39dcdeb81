//! Keeping the memory of exact angles in proportion to the circuit.
//!
//! A sum of many symbols, or of fractions with many denominators, is long. Each merge makes a new
//! one, which replicas and the proof keep for good. Adding n short angles one by one would so take
//! n² of memory, where adding sums of like length takes n log n. See `journal/bugs/long-sums.md`.

use regraft_circuit::limits::LONG_ANGLE_BYTES;
use regraft_circuit::{Angle, Circuit};
use regraft_diff::Rewrite;
use rustc_hash::FxHashSet;

/// A long angle may always be made if a copy for each gate of the tile would take no more than this.
/// A tile that has shrunk can thus finish its sums.
const TILE_BYTES: usize = 4 << 20;
/// Longer ones may be this many times the size of what is added to the longest part.
const GROWTH_FACTOR: usize = 8;

/// The same for angles that differ only in sign and in quarter turns, as moving one makes them.
fn family(angle: &Angle) -> u64 {
    let shadow = angle.shadow() << 2;
    shadow.min(shadow.wrapping_neg())
}

fn angles(side: &Circuit) -> impl Iterator<Item = &Angle> {
    let all = side.gates.iter().map(|gate| &gate.op.angle);
    all.filter(|angle| angle.heap_bytes() > 0)
}

/// The sizes of the angles of `side` that `other` lacks.
fn own_sizes(side: &Circuit, other: &Circuit) -> impl Iterator<Item = usize> {
    let shared = FxHashSet::from_iter(angles(other).map(family));
    (angles(side).filter(move |angle| !shared.contains(&family(angle)))).map(Angle::heap_bytes)
}

/// Whether a tile of so many `gates` may take the long angles that `rewrite` makes.
pub(crate) fn are_affordable(rewrite: &Rewrite, gates: i64) -> bool {
    let (before, after) = (rewrite.before(), rewrite.after());
    let short = LONG_ANGLE_BYTES.max(TILE_BYTES / gates.max(1) as usize);
    if angles(after).all(|angle| angle.heap_bytes() <= short) {
        return true;
    }
    let made = Vec::from_iter(own_sizes(after, before).filter(|&bytes| bytes > short));
    let mut spent = Vec::from_iter(own_sizes(before, after));
    spent.sort_unstable();
    // Each sum has its own longest part, which pays for nothing.
    let added: usize = spent.iter().rev().skip(made.len()).sum();
    made.iter().sum::<usize>() <= GROWTH_FACTOR * added
}
