//! What a region computes: rotations about products, and then a Clifford operation.

pub(super) use regraft_provers::clifford::Sort;

use super::pauli::{Axis, Ends, Entangler, Product};

/// In layers, fewer than one rotation in `CLASH_PART` clashes with the one that is a stride later.
const STRIDES: [usize; 4] = [1, 2, 7, 61];
const CLASH_PART: usize = 25;

/// A gate on a region's own wires.
#[derive(Clone, Copy)]
pub(super) struct Sorted {
    pub sort: Sort,
    /// A gate on one wire names it twice.
    pub wires: [u8; 2],
    /// Whether it is a rotation by nearly an odd number of quarter turns. Such a one has often taken
    /// in a local Clifford, without which later axes look longer than they were.
    pub is_skewed: bool,
}

pub(super) struct Program {
    /// The axis of each rotation, carried to the end of the region.
    pub rotations: Vec<Product>,
    /// At the start of the region.
    pub ends: Ends,
}

impl Program {
    /// `gates` are in time order. With `unskews`, a quarter turn is split off each skewed rotation.
    pub fn new(wires: usize, gates: &[Sorted], unskews: bool) -> Self {
        let (mut ends, mut rotations) = (Ends::new(wires), Vec::new());
        for &Sorted {
            sort,
            wires,
            is_skewed,
        } in gates.iter().rev()
        {
            let wire = usize::from(wires[0]);
            if let Some(kept) = sort.kept().or((unskews && is_skewed).then_some(Axis::Z)) {
                ends.turn(wire, kept);
            }
            match sort {
                Sort::Rotation => rotations.push(ends.z_of(wire)),
                Sort::Cnot => ends.pass(Entangler {
                    wires,
                    axes: [Axis::Z, Axis::X],
                }),
                _ => {}
            }
        }
        rotations.reverse();
        Self { rotations, ends }
    }

    /// Whether its rotations come in long layers that commute, by a sample of pairs.
    pub fn is_layered(&self) -> bool {
        let rotations = &self.rotations;
        STRIDES.into_iter().all(|stride| {
            let pairs = rotations.iter().zip(rotations.iter().skip(stride));
            let count = pairs.len();
            count >= stride && CLASH_PART * pairs.filter(|(a, b)| !a.commutes(**b)).count() < count
        })
    }
}
