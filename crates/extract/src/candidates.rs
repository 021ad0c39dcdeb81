//! Merge candidates: unchosen diffs inside a tile, which a worker may be able to turn into winners.

use std::cmp::Reverse;

use regraft_diff::Candidate;
use regraft_diff::graph::{Node, Port};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::best::Best;
use crate::exchange::{Exchange, Reach};
use crate::pool::{DiffIx, GateIx, Pool};
use crate::sweep::{Front, Item};

/// The most merge candidates of one tile that share a boundary edge.
pub const CANDIDATES_FOR_EACH_EDGE: usize = 2;
/// How far a candidate may be from the chosen set.
const REACH: Reach = Reach {
    added: 4,
    removed_at_a_loss: 4,
};
/// The most unchosen diffs weighed for one tile.
const MAX_WEIGHED: usize = 1024;
/// The gates in all candidates tried for a tile are at most the tile's own, and this many more.
const SPARE_GATES: usize = 256;

/// The candidates that lie inside the tile, by falling gain and then by ID.
pub(crate) fn for_tile(
    best: &mut Best,
    pool: &mut Pool,
    front: &mut Front,
    items: &[Item],
) -> Vec<Candidate> {
    let mut ranked: Vec<_> = (unchosen_near(best, pool, front, items).into_iter())
        .filter_map(|diff| Some((pool.id(diff), Exchange::to_take(pool, diff, REACH)?)))
        .collect();
    if ranked.is_empty() {
        return Vec::new();
    }
    ranked.sort_unstable_by_key(|(id, exchange)| (Reverse(exchange.gain), *id));
    let mut picker = Picker {
        places: items
            .iter()
            .zip(0..)
            .filter_map(|(item, place)| Some((item.node()?, place)))
            .collect(),
        uses: FxHashMap::default(),
    };
    let mut gates_left = items.len() + SPARE_GATES;
    let mut candidates = Vec::new();
    for (_, exchange) in ranked {
        let size: usize = exchange
            .added
            .iter()
            .map(|&diff| pool.entry(diff).effect.made.gates.len())
            .sum();
        let Some(left) = gates_left.checked_sub(size) else {
            continue;
        };
        gates_left = left;
        if best.open(pool, &exchange).is_ok() {
            candidates.extend(picker.pick(best, pool, &exchange));
            best.abort(pool);
        }
    }
    candidates
}

/// Marks the gates by which [`for_tile`] is to find the unchosen `diff`: those that it wants, and
/// those that its rivals made. Marks pass on to the gates that replace them.
pub(crate) fn mark_contested(pool: &Pool, front: &mut Front, diff: DiffIx) {
    let mut mark = |gate| {
        if let Some(node) = pool.node(gate) {
            front.set_contested(node, true);
        }
    };
    let mut last_rival = None;
    for &gate in &pool.entry(diff).spent {
        match pool.spender(gate) {
            Some(rival) if last_rival.replace(rival) != Some(rival) => {
                pool.made(rival).for_each(&mut mark);
            }
            _ => mark(gate),
        }
    }
}

/// Unchosen diffs that want a gate of the tile, or a gate that the tile's makers consumed. Gates
/// that lead to none lose their marks.
fn unchosen_near(best: &Best, pool: &Pool, front: &mut Front, items: &[Item]) -> FxHashSet<DiffIx> {
    let mut found = FxHashSet::default();
    let mut is_wanted = |gate: GateIx| {
        let mut open = (pool.claims.get(gate).iter()).filter(|&&diff| pool.is_open(diff));
        let first = open.next();
        if found.len() < MAX_WEIGHED {
            found.extend(first.into_iter().chain(open));
        }
        first.is_some()
    };
    let mut has_rivals = FxHashMap::default();
    for node in items.iter().filter_map(|item| item.node()) {
        if front.is_contested(node) {
            let gate = best.gate(node);
            let has_rivals = *has_rivals.entry(gate.maker).or_insert_with(|| {
                let spent = pool
                    .get(gate.maker)
                    .into_iter()
                    .flat_map(|entry| &entry.spent);
                spent.filter(|&&gate| is_wanted(gate)).count() > 0
            });
            front.set_contested(node, is_wanted(gate) || has_rivals);
        }
    }
    found
}

struct Picker {
    /// Each node's place in the tile.
    places: FxHashMap<Node, u32>,
    /// How many candidates have each boundary edge, which is named by the port beyond it.
    uses: FxHashMap<(Port, bool), usize>,
}

impl Picker {
    /// The open exchange as a candidate, if it stays inside the tile, replaces one stretch of each
    /// of its wires, and has no boundary edge that is full.
    fn pick(&mut self, best: &Best, pool: &Pool, exchange: &Exchange) -> Option<Candidate> {
        let places = best
            .turnover
            .gone
            .iter()
            .map(|node| self.places.get(node).copied());
        let mut replaces: Vec<u32> = places.collect::<Option<_>>()?;
        let edges = boundary(best)?;
        if edges
            .iter()
            .any(|edge| self.uses.get(edge) == Some(&CANDIDATES_FOR_EACH_EDGE))
        {
            return None;
        }
        edges
            .into_iter()
            .for_each(|edge| *self.uses.entry(edge).or_default() += 1);
        replaces.sort_unstable();
        let mut fresh = best.turnover.fresh.clone();
        best.graph.sort(&mut fresh);
        Some(Candidate {
            replaces,
            gates: best.snapshot(pool, &fresh),
            gain: exchange.gain,
        })
    }
}

/// The ports next to the open exchange's new gates, each with whether it comes before them. `None`
/// if the gates lie on two stretches of one wire.
fn boundary(best: &Best) -> Option<Vec<(Port, bool)>> {
    let fresh: FxHashSet<Node> = best.turnover.fresh.iter().copied().collect();
    let is_outside = |port: &Port| !fresh.contains(&port.node());
    let mut entered = FxHashSet::default();
    let mut edges = Vec::new();
    for &node in &best.turnover.fresh {
        for (side, &wire) in best.graph.wires(node).iter().enumerate() {
            let port = Port::new(node, side);
            let prev = best.graph.prev(port);
            if prev.as_ref().is_none_or(is_outside) && !entered.insert(wire) {
                return None;
            }
            edges.extend(prev.filter(is_outside).map(|prev| (prev, true)));
            edges.extend(
                best.graph
                    .next(port)
                    .filter(is_outside)
                    .map(|next| (next, false)),
            );
        }
    }
    Some(edges)
}
