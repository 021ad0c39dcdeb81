//! Two equal circuits as one graph, in which they share each edge that holds the same products.
//!
//! Each rotation leaves a mark in the products that it does not keep, so those tell which rotations an
//! edge comes after, however the entanglers between have been written.

use rustc_hash::FxHashMap;

use crate::program::Hashes;
use crate::region::{Part, Region};

pub(super) const OLD: usize = 0;
pub(super) const NEW: usize = 1;

/// A part of either circuit, or the end of one of its wires.
pub(super) struct Gate {
    pub part: Option<Part>,
    /// [`OLD`] or [`NEW`].
    pub side: usize,
    /// On each of its wires, the product that it keeps,
    pub products: [u64; 2],
    /// and the edges before and after it.
    edges: [[usize; 2]; 2],
    /// What a rotation leaves in the other products.
    pub mark: u64,
}

impl Gate {
    pub fn edges(&self) -> &[[usize; 2]] {
        &self.edges[..self.part.as_ref().map_or(1, |it| it.wires().len())]
    }
}

pub(super) struct Edge {
    /// In each circuit that has it, the gates before and after it.
    pub ends: [Option<[Option<usize>; 2]>; 2],
    /// Its wire in the first of those.
    wire: u32,
}

/// The first edges are the starts of the wires.
#[derive(Default)]
pub(super) struct Overlay {
    pub gates: Vec<Gate>,
    pub edges: Vec<Edge>,
    /// The edge after the end of each wire.
    pub lasts: Vec<usize>,
    /// For each gate another of its patch, which in the end leads to the one that names it.
    parents: Vec<usize>,
    /// By their products, and by how often those have come before.
    named_edges: FxHashMap<([u64; 2], u32), usize>,
    /// By their marks.
    old_rotations: FxHashMap<u64, usize>,
}

impl Overlay {
    /// `None` if the circuits do not end alike.
    pub fn new(region: &Region, new: &[Part]) -> Option<Self> {
        let (mut overlay, wires) = (Self::default(), region.wires.len() as u32);
        let old = overlay.lay(OLD, wires, region.parts.iter().map(|it| it.1));
        let new = overlay.lay(NEW, wires, new.iter().copied());
        overlay.lasts = (old == new).then_some(old)?;
        overlay.join_along_edges();
        overlay.join_permutations();
        Some(overlay)
    }

    /// For each gate, the one that names its patch.
    pub fn patches(&mut self) -> Vec<usize> {
        (0..self.gates.len()).map(|it| self.patch(it)).collect()
    }

    /// Makes one patch of those that have these `gates`.
    pub fn join(&mut self, gates: impl IntoIterator<Item = usize>) {
        let mut first = None;
        for gate in gates {
            let patch = self.patch(gate);
            self.parents[patch] = *first.get_or_insert(patch);
        }
    }

    fn patch(&mut self, mut gate: usize) -> usize {
        while self.parents[gate] != gate {
            self.parents[gate] = self.parents[self.parents[gate]];
            gate = self.parents[gate];
        }
        gate
    }

    /// Adds one circuit, and returns the edges after its ends.
    fn lay(&mut self, side: usize, wires: u32, parts: impl Iterator<Item = Part>) -> Vec<usize> {
        let (mut hashes, mut counts) = (Hashes::new(wires as usize), FxHashMap::default());
        let mut counted = |name: [u64; 2]| {
            let count = counts.entry(name).and_modify(|it| *it += 1).or_insert(0);
            (name, *count)
        };
        let start = |wire| self.begin_edge(counted(hashes.name(wire)), side, wire, None);
        let mut fronts = Vec::from_iter((0..wires).map(start));
        for part in parts {
            let (at, products) = (self.gates.len(), hashes.kept_by(part));
            self.parents.push(at);
            let mut mark = 0;
            if !part.is_entangler() {
                mark = Hashes::of_seed(products[0] ^ u64::from(counted(products).1));
                let old = *self.old_rotations.entry(mark).or_insert(at);
                self.join([old, at]);
            }
            hashes.follow_marking(part, mark);
            let mut edges = [[0; 2]; 2];
            for (own, &wire) in edges.iter_mut().zip(part.wires()) {
                *own = self.pass(&mut fronts, counted(hashes.name(wire)), side, wire);
            }
            self.gates.push(Gate {
                part: Some(part),
                side,
                products,
                edges,
                mark,
            });
        }
        for wire in 0..wires {
            let edges = self.pass(&mut fronts, (hashes.name(wire), u32::MAX), side, wire);
            self.parents.push(self.gates.len());
            self.gates.push(Gate {
                part: None,
                side,
                products: [0; 2],
                edges: [edges; 2],
                mark: 0,
            });
        }
        fronts
    }

    /// Takes the front of a wire past the next gate, and returns the edges on both sides of that.
    fn pass(
        &mut self,
        fronts: &mut [usize],
        name: ([u64; 2], u32),
        side: usize,
        wire: u32,
    ) -> [usize; 2] {
        let gate = Some(self.gates.len());
        let after = self.begin_edge(name, side, wire, gate);
        let before = std::mem::replace(&mut fronts[wire as usize], after);
        (self.edges[before].ends[side].iter_mut()).for_each(|ends| ends[1] = gate);
        [before, after]
    }

    fn begin_edge(
        &mut self,
        name: ([u64; 2], u32),
        side: usize,
        wire: u32,
        gate: Option<usize>,
    ) -> usize {
        let edge = *self.named_edges.entry(name).or_insert(self.edges.len());
        if edge == self.edges.len() {
            let ends = [None; 2];
            self.edges.push(Edge { ends, wire });
        }
        self.edges[edge].ends[side] = Some([gate, None]);
        edge
    }

    /// An edge of one circuit lies within a patch, and one of both between two.
    fn join_along_edges(&mut self) {
        for edge in 0..self.edges.len() {
            match self.edges[edge].ends {
                [Some(old), Some(new)] => {
                    (0..2).for_each(|end| self.join(old[end].into_iter().chain(new[end])));
                }
                [old, new] => self.join(old.or(new).into_iter().flatten().flatten()),
            }
        }
    }

    /// The next edge of both circuits, along the wire that `edge` has in one.
    fn next_meeting(&self, mut edge: usize, side: usize) -> Option<usize> {
        loop {
            let gate = &self.gates[self.edges[edge].ends[side]?[1]?];
            edge = gate.edges().iter().find(|it| it[0] == edge)?[1];
            if self.edges[edge].ends.iter().all(Option::is_some) {
                return Some(edge);
            }
        }
    }

    /// A patch that leads an old wire elsewhere goes with all others that do so. Together they bring it back.
    fn join_permutations(&mut self) {
        let mut firsts = vec![None; self.lasts.len()];
        for edge in 0..self.edges.len() {
            if let [Some([_, Some(gate)]), Some(_)] = self.edges[edge].ends
                && self.next_meeting(edge, OLD) != self.next_meeting(edge, NEW)
            {
                let first = *firsts[self.edges[edge].wire as usize].get_or_insert(gate);
                self.join([first, gate]);
            }
        }
    }
}
