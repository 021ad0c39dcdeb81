//! Finding a stack's links, the phase of each gate, and the order in which wires take sums.

use std::collections::{BTreeMap, BTreeSet};

use regraft_diff::graph::{Node, Port};
use regraft_tile::shape::Tokened;
use rustc_hash::{FxHashMap, FxHashSet};

use super::Name;
use crate::PassRules;

/// The CNOTs that it takes to make a sum and to undo it.
const CNOTS_A_SUM: usize = 2;
/// The most sweeps in which the phases must settle.
const MAX_SWEEPS: usize = 8;

/// The links of one phase between two wires: for each CNOT from the wire that stays as it is, the one
/// from the wire that takes the sum.
pub(super) struct Edge {
    pub links: BTreeMap<Name, Name>,
}

pub(super) struct Plan {
    pub phases: Vec<u32>,
    /// Leaves first.
    pub edges: Vec<Edge>,
}

/// By pair of wires, the links: for each, the CNOT from either wire.
type Handovers = BTreeMap<[u32; 2], Vec<[Name; 2]>>;

impl Plan {
    /// For the gates `nodes`, in time order. `None` unless it gains.
    pub fn new(
        rules: &PassRules,
        tile: &Tokened,
        nodes: &[Node],
        names: &FxHashMap<Node, Name>,
        row: &[u32],
    ) -> Option<Self> {
        let mut links = forest(links(rules, tile, nodes, names)?, row);
        // A wire may be read in some rows and carry in others. It must not change while it is in a sum.
        let summed: FxHashSet<u32> = links.keys().flatten().copied().collect();
        for links in links.values_mut() {
            links.retain(|link| !summed.contains(&tile.graph.wires(nodes[link[0]])[1]));
        }
        let phases = phases(rules, tile, nodes, &links)?;
        let mut by_phase: BTreeMap<u32, Handovers> = BTreeMap::new();
        for (wires, links) in links {
            for link in links {
                by_phase
                    .entry(phases[link[0]])
                    .or_default()
                    .entry(wires)
                    .or_default()
                    .push(link);
            }
        }
        let edges: Vec<Edge> = by_phase.into_values().flat_map(leaves_first).collect();
        let saved: usize = edges.iter().map(|edge| edge.links.len()).sum();
        (saved > CNOTS_A_SUM * edges.len()).then_some(Self { phases, edges })
    }
}

fn links(
    rules: &PassRules,
    tile: &Tokened,
    nodes: &[Node],
    names: &FxHashMap<Node, Name>,
) -> Option<Handovers> {
    let cnot = rules.gadgets?.cnot;
    let is_cnot = |node| tile.token(node).kind() == cnot;
    let (mut links, mut is_linked) = (Handovers::new(), vec![false; nodes.len()]);
    for (name, &node) in nodes.iter().enumerate().filter(|&(_, &node)| is_cnot(node)) {
        let next = tile.beside(Port::new(node, 1), true);
        let next = next.filter(|at| at.side() == 1 && is_cnot(at.node()) && !is_linked[name]);
        if let Some(&next) = next.and_then(|at| names.get(&at.node())) {
            let mut ends = [name, next].map(|end| (tile.graph.wires(nodes[end])[0], end));
            ends.sort_unstable();
            let link = ends.map(|end| end.1);
            let earlier = links.entry(ends.map(|end| end.0)).or_default();
            // A sum joins its links one after another, so both wires must have them in one order.
            if (earlier.last()).is_none_or(|last| last[0] < link[0] && last[1] < link[1]) {
                is_linked[next] = true;
                earlier.push(link);
            }
        }
    }
    Some(links)
}

/// The pairs with the most links that close no loop, and among equals, the nearest in `row`.
fn forest(links: Handovers, row: &[u32]) -> Handovers {
    let mut pairs: Vec<_> = links
        .into_iter()
        .filter(|(_, links)| links.len() > CNOTS_A_SUM)
        .collect();
    pairs.sort_by_cached_key(|(wires, links)| {
        let [one, other] = wires.map(|wire| row.iter().position(|&at| at == wire).unwrap_or(0));
        (std::cmp::Reverse(links.len()), one.abs_diff(other))
    });
    let mut parents: FxHashMap<u32, u32> = FxHashMap::default();
    pairs.retain(|(wires, _)| {
        let root = |wire| std::iter::successors(Some(wire), |at| parents.get(at).copied()).last();
        let [one, other] = wires.map(|wire| root(wire).unwrap_or(wire));
        one != other && parents.insert(one, other).is_none()
    });
    pairs.into_iter().collect()
}

/// The least phases that keep gates in order unless they commute.
fn phases(
    rules: &PassRules,
    tile: &Tokened,
    nodes: &[Node],
    links: &Handovers,
) -> Option<Vec<u32>> {
    let control = (rules.gadgets?.cnot, 0);
    let summed: FxHashSet<u32> = links.keys().flatten().copied().collect();
    let twins = links
        .values()
        .flatten()
        .flat_map(|&[one, other]| [(one, other), (other, one)]);
    let twins: FxHashMap<Name, Name> = twins.collect();
    let mut phases = vec![0; nodes.len()];
    for _ in 0..MAX_SWEEPS {
        // On each wire, the phase of the last gate that changed its value, and the highest of any.
        let mut marks: FxHashMap<u32, [u32; 2]> = FxHashMap::default();
        let mut has_settled = true;
        for (name, &node) in nodes.iter().enumerate() {
            let (wires, twin) = (tile.graph.wires(node), twins.get(&name));
            let is_summed = wires.iter().any(|wire| summed.contains(wire));
            let reads = |side| rules.commutes((tile.token(node).kind(), side), control);
            let mut phase = phases[name].max(twin.map_or(0, |&twin| phases[twin]));
            for (side, &wire) in wires.iter().enumerate() {
                // Other wires keep their order: no sum would build on a diff that changed it, so the
                // extractor would have no reason to select that diff.
                let stays = !reads(side) || !summed.contains(&wire);
                phase = phase.max(marks.entry(wire).or_default()[usize::from(stays)]);
            }
            phase += u32::from(is_summed && (phase % 2 == 1) != twin.is_some());
            for (side, &wire) in wires.iter().enumerate() {
                let [changed, highest] = marks.entry(wire).or_default();
                *highest = phase.max(*highest);
                *changed = if reads(side) { *changed } else { phase };
            }
            has_settled &= std::mem::replace(&mut phases[name], phase) == phase;
        }
        if has_settled {
            return Some(phases);
        }
    }
    None
}

/// The edges of a forest, each while one of its wires has no other left. That wire takes the sum.
fn leaves_first(mut links: Handovers) -> Vec<Edge> {
    let mut neighbours: BTreeMap<u32, BTreeSet<u32>> = BTreeMap::new();
    for (wire, other) in links
        .keys()
        .flat_map(|&[one, other]| [(one, other), (other, one)])
    {
        neighbours.entry(wire).or_default().insert(other);
    }
    let (mut waiting, mut edges) = (Vec::from_iter(neighbours.keys().copied()), Vec::new());
    while let Some(leaf) = waiting.pop() {
        let only = neighbours.get_mut(&leaf).filter(|others| others.len() == 1);
        let Some(stem) = only.and_then(BTreeSet::pop_first) else {
            continue;
        };
        neighbours.entry(stem).or_default().remove(&leaf);
        waiting.push(stem);
        let links = links
            .remove(&[leaf.min(stem), leaf.max(stem)])
            .into_iter()
            .flatten();
        let links = links.map(|[low, high]| {
            if stem < leaf {
                (low, high)
            } else {
                (high, low)
            }
        });
        edges.push(Edge {
            links: links.collect(),
        });
    }
    edges
}
