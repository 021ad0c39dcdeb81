//! One pass of the far scout over a tile: cluster after cluster, and a large one in slices of time.

use rand::RngExt;
use rand::rngs::SmallRng;
use regraft_diff::graph::Node;
use rustc_hash::FxHashSet;

use super::clusters::clusters;
use super::{FAR_DEPTHS, around, grow};
use crate::budget::Meter;
use crate::draft::Draft;
use crate::prover::clifford::{Cast, Sort};

/// The gates that are looked at in the time of one try.
const GATES_A_TRY: usize = 16;

/// What a pass has yet to come to. It names no gate, so the tile may change between two regions.
pub(in crate::search) struct Tour {
    /// The qubits of each cluster, with the one in hand last.
    waiting: Vec<FxHashSet<u32>>,
    /// The share of that one which slices have covered, from this share of its time on.
    covered: f32,
    start: f32,
}

impl Tour {
    /// Begins at the share `start` of the way. Under a coupling no wire is permuted, so all are one cluster.
    pub fn new(draft: &Draft, cast: Cast, start: f32) -> Self {
        let (tile, graph) = (&draft.tile, &draft.tile.graph);
        let cnots = (graph.nodes())
            .filter(|&node| cast.sort(tile, node) == Some(Sort::Cnot))
            .map(|node| [0, 1].map(|side| graph.wires(node)[side]));
        let mut all = match draft.is_coupled() {
            true => vec![(0..graph.wire_count()).collect()],
            false => clusters(graph.wire_count(), cnots),
        };
        let first = (start * all.len() as f32) as usize;
        all.rotate_left(first);
        Self {
            waiting: all.into_iter().rev().map(FxHashSet::from_iter).collect(),
            covered: 0.0,
            start,
        }
    }

    pub fn is_over(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Up to `most_gates`, each but the first beside an earlier one, and how many gates their cluster has.
    pub fn region(
        &mut self,
        (draft, cast): (&Draft, Cast),
        most_gates: usize,
        rng: &mut SmallRng,
        meter: &mut Meter<'_>,
    ) -> Option<(Vec<Node>, usize)> {
        let (tile, graph) = (&draft.tile, &draft.tile.graph);
        let qubits = self.waiting.last()?;
        let is_known = |&node: &Node| cast.sort(tile, node).is_some();
        let is_inside =
            |node: &Node| graph.wires(*node).iter().any(|it| qubits.contains(it)) && is_known(node);
        let mut all = Vec::from_iter(graph.nodes().filter(is_inside));
        meter.tries += (graph.len() / GATES_A_TRY) as u64;
        let count = all.len();
        if count == 0 {
            self.cover(1.0);
            return None;
        }
        let size = count.div_ceil(count.div_ceil(most_gates.max(1)));
        let slices = count.div_ceil(size) as f32;
        let middle = ((self.start * slices).floor() + 0.5) / slices + self.covered;
        let middle = (middle * count as f32) as usize % count;
        let anchor = *(all.select_nth_unstable_by_key(middle, |&it| (graph.label(it), it))).1;
        let nodes = match size == count {
            true => grow(tile, anchor, size, None, &mut qubits.clone(), is_inside),
            false => around(tile, anchor, size, rng.random_range(FAR_DEPTHS), is_inside),
        };
        Some((nodes, count))
    }

    /// Notes that a region and its copies have been this `share` of their cluster.
    pub fn cover(&mut self, share: f32) {
        self.covered += share;
        if self.covered + share / 2.0 >= 1.0 {
            self.covered = 0.0;
            self.waiting.pop();
        }
    }
}
