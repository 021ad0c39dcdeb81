//! A region as the scout sees it, with the times that paths outside it hold its wires to.

use std::ops::RangeInclusive;

use regraft_diff::graph::{Node, Port};
use regraft_provers::clifford::scouted::{for_scout, neighbours};
use regraft_provers::clifford::{Cast, Outline};
use regraft_scout::{Region, Stretch};
use regraft_tile::draft::Draft;
use regraft_tile::shape::Tokened;
use regraft_tile::window::Cutting;
use rustc_hash::FxHashSet;

/// Paths that leave a region are followed through so many gates for each of its own.
const MOST_OUTSIDE: usize = 16;

/// What the scout needs to know of `nodes`, which are in the order of their labels.
pub(super) fn region(
    draft: &Draft,
    cast: Cast,
    nodes: &[Node],
    cutting: &Cutting,
) -> Option<Region> {
    let (tile, circuit) = (&draft.tile, &cutting.circuit);
    let times = nodes
        .iter()
        .filter(|&&node| cast.sort(tile, node).is_some_and(|sort| !sort.is_local()))
        .map(|&node| tile.graph.label(node));
    let parts = Outline::of(cast, circuit).ok()?.parts;
    Some(Region {
        wires: stretches(tile, nodes, cutting, !draft.is_coupled())?,
        parts: times.zip(parts.into_iter().map(for_scout)).collect(),
        neighbours: neighbours(draft, circuit, nodes),
    })
}

/// A wire that is held cannot be permuted. So if the trek `may_permute`, paths outside are followed, and hold
/// only the wires by which they leave and come back.
fn stretches(
    tile: &Tokened,
    nodes: &[Node],
    cutting: &Cutting,
    may_permute: bool,
) -> Option<Vec<Stretch>> {
    // A path between two of its gates stays within their labels.
    let span = tile.graph.label(*nodes.first()?)..=tile.graph.label(*nodes.last()?);
    let reached =
        [false, true].map(|forwards| may_permute.then(|| reach(tile, nodes, &span, forwards))?);
    let bound = |port: Port, forwards: bool| {
        let outside = tile.beside(port, forwards)?.node();
        let may_return =
            (reached[usize::from(!forwards)].as_ref()).is_none_or(|it| it.contains(&outside));
        Some(tile.graph.label(outside)).filter(|label| may_return && span.contains(label))
    };
    let stretch = |&(first, last): &(Port, Port)| Stretch {
        after: bound(first, false),
        before: bound(last, true),
    };
    Some(cutting.ends.iter().map(stretch).collect())
}

/// `nodes`, and the gates within the `span` of labels that follow them or lead to them, unless those are too many.
fn reach(
    tile: &Tokened,
    nodes: &[Node],
    span: &RangeInclusive<u64>,
    forwards: bool,
) -> Option<FxHashSet<Node>> {
    let (mut seen, mut waiting) = (FxHashSet::from_iter(nodes.iter().copied()), nodes.to_vec());
    while let Some(node) = waiting.pop() {
        let nexts = tile.ports(node).filter_map(|it| tile.beside(it, forwards));
        let is_new = |it: &Node| span.contains(&tile.graph.label(*it)) && seen.insert(*it);
        waiting.extend(nexts.map(Port::node).filter(is_new));
        (seen.len() <= MOST_OUTSIDE * nodes.len()).then_some(())?;
    }
    Some(seen)
}

#[cfg(test)]
mod tests {
    use regraft_circuit::{Gate, Kind, Op};
    use regraft_tile::window::cut_out;

    use super::*;

    #[test]
    fn a_wire_is_held_only_if_a_path_outside_comes_back() {
        for (between, held) in [([1, 4], 0), ([1, 2], 2)] {
            let gates = [[0, 1], between, [2, 3], [0, 3]];
            let gate = |[a, b]: [u32; 2]| Gate::two(Op::plain(Kind(0)), a, b);
            let tile = Tokened::new(&gates.map(gate).into_iter().collect());
            let nodes = [0, 2, 3].map(Node);
            let wires = stretches(&tile, &nodes, &cut_out(&tile, &nodes), true).unwrap();
            let is_held = |it: &&Stretch| it.after.or(it.before).is_some();
            assert_eq!(wires.iter().filter(is_held).count(), held);
        }
    }
}
