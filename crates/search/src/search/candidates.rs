//! Merging with unchosen diffs: a win that builds on one can make it worth choosing after all.

use std::collections::BTreeSet;

use rand::RngExt;
use regraft_diff::graph::Node;
use regraft_diff::{Candidate, GateId, Snapshot};

use super::Run;

/// The most candidates of a tile that are tried.
const MAX_CANDIDATES: usize = 8;

/// A merge candidate, and the gates that it replaces as they were when the tile was opened.
pub(super) struct Alternative {
    candidate: Candidate,
    replaced: Vec<GateId>,
}

impl Alternative {
    /// The best candidates, best last.
    pub fn ranked(mut candidates: Vec<Candidate>, tile: &Snapshot) -> Vec<Alternative> {
        candidates.sort_by_key(|candidate| std::cmp::Reverse(candidate.gain));
        let best = candidates.into_iter().take(MAX_CANDIDATES).rev();
        let alternatives = best.filter_map(|candidate| {
            let ids = candidate
                .replaces
                .iter()
                .map(|&place| tile.ids.get(place as usize).copied());
            Some(Alternative {
                replaced: ids.collect::<Option<_>>()?,
                candidate,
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
            candidate,
            replaced,
        }: Alternative,
    ) {
        let draft = &mut self.tile.draft;
        let nodes: Vec<Node> = candidate.replaces.iter().copied().map(Node).collect();
        let is_unchanged =
            |(&node, &id): (&Node, &GateId)| draft.tile.graph.is_live(node) && draft.id(node) == id;
        if candidate.gates.ids.is_empty() || !nodes.iter().zip(&replaced).all(is_unchanged) {
            return;
        }
        let (chosen, cost) = (draft.snapshot(&nodes), draft.cost);
        // The way back needs a gate on every stretch.
        if qubits(&chosen) != qubits(&candidate.gates) {
            return;
        }
        let Some(made) = draft.exchange(&nodes, &candidate.gates) else {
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
        let paying = best.filter(|win| (cost - draft.cost + win.gain).two_qubit > 0);
        if paying
            .and_then(|win| draft.place(&win.rewrite, &win.consumed, &mut self.meter))
            .is_none()
        {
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
