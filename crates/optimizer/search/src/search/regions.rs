//! Choosing what the scout goes over: a region, and the copies of it that share the result.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::ops::Range;

use rand::{Rng, RngExt};
use regraft_diff::graph::{Node, Port};
use regraft_extract::partition;
use regraft_provers::clifford::Cast;
use regraft_tile::shape::Tokened;
use rustc_hash::FxHashSet;

use super::Run;
use crate::effort::Method;
use crate::periods::Copies;

/// The least and the most gates in a near region.
const NEAR_GATES: [f32; 2] = [250.0, 2_000.0];

/// The least and the most gates for each qubit that a near region follows, and a far one.
const NEAR_DEPTHS: Range<usize> = 0..100;
const FAR_DEPTHS: Range<usize> = 100..600;
/// A trek gains about as the logarithm of its steps for each CNOT does, between these two.
const LENGTHS: [f32; 2] = [30.0, 15_000.0];
/// The fewest that it gets, with which the proof takes about as long.
pub(super) const LEAST_LENGTH: f32 = 100.0;
/// A region with this many gates for each wire gains half as much as it would without borders.
const BORDER_GATES: f32 = 40.0;

/// The steps for each CNOT of a trek that so many `copies` share, where each would have had `length`.
pub(super) fn pooled(length: f32, copies: usize) -> f32 {
    (length * copies as f32).clamp(LEAST_LENGTH, LENGTHS[1].max(length))
}

impl Run<'_, '_> {
    /// A region of at most `most_gates`, and then its copies, gate for gate. They pool the `length` that
    /// each would have had, so it is as large as gains most by that.
    pub(super) fn regions(
        &mut self,
        method: Method,
        cast: Cast,
        most_gates: usize,
        length: f32,
    ) -> Option<Vec<Vec<Node>>> {
        let region = match method {
            Method::FarScout if self.tile.draft.is_coupled() => self.slice(cast, most_gates)?,
            Method::FarScout => self.leg(cast, most_gates)?,
            _ => self.window(cast, most_gates)?,
        };
        let copies = Copies::find(&mut self.placer(), &region);
        let graph = &self.tile.draft.tile.graph;
        let mut qubits = FxHashSet::<u32>::default();
        let widths = Vec::from_iter(region.iter().map(|&node| {
            qubits.extend(graph.wires(node));
            qubits.len() as f32
        }));
        let worth = |&(gates, count): &(usize, usize)| {
            let border = BORDER_GATES * widths[gates - 1];
            (pooled(length, count) / LENGTHS[0]).ln() * gates as f32 / (gates as f32 + border)
        };
        let sizes = copies.sizes().into_iter();
        let (size, _) = sizes.max_by(|a, b| worth(a).total_cmp(&worth(b)))?;
        Some(copies.of_size(size))
    }

    /// The gates around one that has had few windows.
    fn window(&mut self, cast: Cast, most_gates: usize) -> Option<Vec<Node>> {
        let (anchor, rng) = (self.anchor()?, &mut self.searcher.rng);
        let [least, most] = NEAR_GATES.map(f32::ln);
        let size = most_gates.min(rng.random_range(least..most).exp() as usize);
        let tile = &self.tile.draft.tile;
        let is_known = |&node: &Node| cast.sort(tile, node).is_some();
        is_known(&anchor)
            .then(|| around(tile, anchor, size, rng.random_range(NEAR_DEPTHS), is_known))
    }

    /// All of the tile, or else the next leg of a tour through it. Legs are convex, cut few wires and miss no gate.
    fn leg(&mut self, cast: Cast, most_gates: usize) -> Option<Vec<Node>> {
        let (tile, graph) = (&self.tile.draft.tile, &self.tile.draft.tile.graph);
        let mut all = graph.order();
        all.retain(|&node| !graph.is_placeholder(node));
        self.meter.tries += all.len() as u64 / 8;
        if all.len() > most_gates {
            let cursor = &mut self.tile.effort.habits.cursor;
            let leg = next_leg(cursor, all.len(), most_gates, &mut self.searcher.rng);
            let ends = [leg.start, leg.end, all.len()];
            let mut legs = partition(&graph.circuit_of(&all), &ends, 0).into_iter();
            all.retain(|_| legs.next() == Some(1));
        }
        all.retain(|&node| cast.sort(tile, node).is_some());
        from_middle(tile, all)
    }

    /// The gates around one point in time, the nearest first. Slice after slice goes through the tile.
    fn slice(&mut self, cast: Cast, most_gates: usize) -> Option<Vec<Node>> {
        let tile = &self.tile.draft.tile;
        let is_known = |&node: &Node| cast.sort(tile, node).is_some();
        let mut all = Vec::from_iter(tile.graph.nodes().filter(is_known));
        self.meter.tries += all.len() as u64 / 16;
        let last = all.len().checked_sub(1)?;
        let size = all.len().div_ceil(all.len().div_ceil(most_gates.max(1)));
        let depth = self.searcher.rng.random_range(FAR_DEPTHS);
        let cursor = &mut self.tile.effort.habits.cursor;
        let middle = ((*cursor * all.len() as f32) as usize).min(last);
        let anchor = *all
            .select_nth_unstable_by_key(middle, |&node| (tile.graph.label(node), node))
            .1;
        let nodes = around(tile, anchor, size, depth, is_known);
        // Less than all of a small tile, so that its next slice has another middle.
        *cursor = (*cursor + (nodes.len() as f32 / all.len() as f32).min(0.618)).fract();
        Some(nodes)
    }
}

/// The places in a tour of `all` gates that the leg at the `cursor` has, which moves on.
fn next_leg(cursor: &mut f32, all: usize, most: usize, rng: &mut impl Rng) -> Range<usize> {
    let size = all.div_ceil(all.div_ceil(most.max(1)));
    let start = ((*cursor * all as f32) as usize).min(all - 1);
    let end = match start {
        _ if all - start <= most => all,
        // So the next tour has other seams.
        0 => size - rng.random_range(0..=size / 4),
        _ => start + size,
    };
    *cursor = (end as f32 / all as f32).fract();
    start..end
}

/// These `gates`, which are in time order, as they are reached from the middle one. Copies can follow that.
fn from_middle(tile: &Tokened, gates: Vec<Node>) -> Option<Vec<Node>> {
    let middle = *gates.get(gates.len() / 2)?;
    let (mut left, mut nodes) = (FxHashSet::from_iter(gates.iter().copied()), Vec::new());
    for anchor in std::iter::once(middle).chain(gates) {
        if left.contains(&anchor) {
            let (mut followed, is_left) = (FxHashSet::default(), |it: &Node| left.contains(it));
            let part = grow(tile, anchor, usize::MAX, None, &mut followed, is_left);
            part.iter().for_each(|node| _ = left.remove(node));
            nodes.extend(part);
        }
    }
    Some(nodes)
}

/// Up to `size` gates that hang together, whose labels are nearest to the anchor's. They lie on as many
/// qubits as leave `depth` gates for each.
fn around(
    tile: &Tokened,
    anchor: Node,
    size: usize,
    depth: usize,
    is_known: impl Fn(&Node) -> bool,
) -> Vec<Node> {
    let mut followed = FxHashSet::default();
    grow(tile, anchor, size, Some(depth), &mut followed, &is_known);
    // The qubits that were followed first have run ahead, and would keep the others from being permuted.
    grow(tile, anchor, size, None, &mut followed, &is_known)
}

/// Grows along the qubits that are `followed`. Whenever it has `depth` gates for each, it follows one
/// more: the one that most of its gates touch.
fn grow(
    tile: &Tokened,
    anchor: Node,
    size: usize,
    depth: Option<usize>,
    followed: &mut FxHashSet<u32>,
    is_known: impl Fn(&Node) -> bool,
) -> Vec<Node> {
    let (mut nodes, mut seen) = (Vec::new(), FxHashSet::from_iter([anchor]));
    let mut frontier = BinaryHeap::from([Reverse((0, anchor))]);
    // Its ports on each qubit that it does not follow.
    let mut others = BTreeMap::<u32, Vec<Port>>::new();
    while nodes.len() < size.max(1) {
        let is_deep =
            frontier.is_empty() || depth.is_some_and(|depth| nodes.len() >= depth * followed.len());
        let busiest = || Some(*others.iter().max_by_key(|(_, ports)| ports.len())?.0);
        let mut ports = Vec::new();
        if let Some(qubit) = is_deep.then(busiest).flatten() {
            followed.insert(qubit);
            ports.extend(others.remove(&qubit).into_iter().flatten());
        } else if let Some(Reverse((_, node))) = frontier.pop() {
            nodes.push(node);
            for (port, qubit) in tile.ports(node).zip(tile.graph.wires(node)) {
                match followed.contains(qubit) {
                    true => ports.push(port),
                    false => others.entry(*qubit).or_default().push(port),
                }
            }
        } else {
            break;
        }
        let nexts = ports
            .into_iter()
            .flat_map(|port| [true, false].map(|way| tile.beside(port, way)));
        let nexts = nexts
            .flatten()
            .map(Port::node)
            .filter(|next| is_known(next) && seen.insert(*next));
        let distance = |next| tile.graph.label(next).abs_diff(tile.graph.label(anchor));
        frontier.extend(nexts.map(|next| Reverse((distance(next), next))));
    }
    nodes
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    #[test]
    fn a_tour_misses_no_gate_and_the_next_has_other_seams() {
        let (mut cursor, mut rng) = (0.0, SmallRng::seed_from_u64(1));
        let tours = [(); 2].map(|()| {
            let mut ends = vec![0];
            while let Some(&end) = ends.last().filter(|&&end| end < 170_000) {
                let leg = next_leg(&mut cursor, 170_000, 48_000, &mut rng);
                assert!(leg.start <= end && leg.end > end && leg.len() <= 48_000);
                ends.push(leg.end);
            }
            ends
        });
        assert_ne!(tours[0], tours[1]);
    }
}
