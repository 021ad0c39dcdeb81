//! Merging with unchosen diffs: a win that builds on one can make it worth choosing after all.

use std::collections::BTreeSet;

use rand::RngExt;
use regraft_diff::graph::Node;
use regraft_diff::{Candidate, GateId, Snapshot};

use super::Run;
use crate::backlog::Finder;

/// The most candidates of a tile that are tried.
const MAX_CANDIDATES: usize = 8;

/// A merge candidate, and the gates that it replaces as they were when the tile was opened.
pub(super) struct Alternative {
    gates: Snapshot,
    nodes: Vec<Node>,
    replaced: Vec<GateId>,
}

impl Alternative {
    /// The best candidates, best last. `nodes` has the node of each gate of the tile.
    pub fn ranked(
        mut candidates: Vec<Candidate>,
        tile: &Snapshot,
        nodes: &[Node],
    ) -> Vec<Alternative> {
        candidates.sort_by_key(|candidate| std::cmp::Reverse(candidate.gain));
        let best = candidates.into_iter().take(MAX_CANDIDATES).rev();
        let alternatives = best.filter_map(|candidate| {
            let places = candidate.replaces.iter().map(|&place| place as usize);
            let ids = places.clone().map(|place| tile.ids.get(place).copied());
            Some(Alternative {
                replaced: ids.collect::<Option<_>>()?,
                nodes: places.map(|place| nodes[place]).collect(),
                gates: candidate.gates,
            })
        });
        alternatives.collect()
    }
}

impl Run<'_, '_> {
    /// Puts the candidate into the tile and walks a window on it. It stays only if the wins on its
    /// gates more than make up for what it costs.
    pub(super) fn try_alternative(
        &mut self,
        Alternative {
            gates,
            nodes,
            replaced,
        }: Alternative,
    ) {
        let draft = &mut self.tile.draft;
        let Some(chosen) = draft.snapshot(&nodes).filter(|now| now.ids == replaced) else {
            return;
        };
        let cost = draft.cost;
        // The way back needs a gate on every stretch.
        if gates.ids.is_empty() || qubits(&chosen) != qubits(&gates) {
            return;
        }
        let Some(made) = draft.exchange(&nodes, &gates) else {
            return;
        };
        let anchor = made[self.searcher.rng.random_range(0..made.len())];
        let plan = self.tile.effort.plan(&mut self.searcher.rng);
        let is_gate = draft.tile.graph.op(anchor).kind.is_gate();
        let mut wins = if is_gate {
            self.walk(anchor, plan)
        } else {
            Vec::new()
        };
        wins.retain(|win| win.consumed.iter().any(|node| made.contains(node)));
        let draft = &mut self.tile.draft;
        let best = wins.into_iter().max_by_key(|win| win.gain);
        let exchanged = cost - draft.cost;
        let paying = best.filter(|win| (exchanged + win.gain).two_qubit > 0);
        let placed = paying.and_then(|win| {
            draft.place(&win.rewrite, &win.consumed, Finder::Walk, &mut self.meter)
        });
        if placed.is_some() {
            draft.backlog.credit_latest(exchanged);
        } else {
            draft
                .exchange(&made, &chosen)
                .expect("the tile was whole before the exchange");
        }
    }
}

fn qubits(gates: &Snapshot) -> BTreeSet<u32> {
    gates
        .circuit
        .gates
        .iter()
        .flat_map(|gate| gate.wires())
        .copied()
        .collect()
}
