//! States that differ only in the names of like nodes are explored once.

use std::collections::BTreeMap;
use std::sync::Arc;

use regraft_consensus::NodeId;

use crate::bounds::State;
use crate::cluster::Phase;

/// Puts the nodes of `class` in one order. They must neither restart nor stand, and must be in the same
/// memberships, so that no log, vote or start names one of them alone.
pub fn sort(state: &mut State, class: &[NodeId]) {
    let mut sorted = class.to_vec();
    sorted.sort_by_cached_key(|&id| {
        let opinions = state.cluster.nodes.iter().map(|node| match &node.phase {
            Phase::Gate(gate, reports) => (gate.told.get(&id), reports.get(&id)),
            Phase::Counting(_, counted) => (counted.get(&id), None),
            Phase::Follower => (None, None),
        });
        let is_held = state.held.as_ref().is_some_and(|it| it.from == id);
        (state.cluster.node(id), Vec::from_iter(opinions), is_held)
    });
    if sorted == class {
        return;
    }
    let renamed = |id| {
        sorted
            .iter()
            .position(|&it| it == id)
            .map_or(id, |place| class[place])
    };
    for (id, mut node) in (0..).map(NodeId).zip(state.cluster.nodes.clone()) {
        if node.phase != Phase::Follower {
            match &mut Arc::make_mut(&mut node).phase {
                Phase::Gate(gate, reports) => {
                    rename(&mut gate.told, renamed);
                    rename(reports, renamed);
                }
                Phase::Counting(tally, counted) => {
                    tally.known = tally
                        .known
                        .iter()
                        .map(|(id, it)| (renamed(id), it))
                        .collect();
                    rename(&mut tally.counted, renamed);
                    rename(counted, renamed);
                }
                Phase::Follower => {}
            }
        }
        state.cluster.nodes[renamed(id).0 as usize] = node;
    }
    if let Some(held) = &mut state.held {
        held.from = renamed(held.from);
    }
}

fn rename<T>(map: &mut BTreeMap<NodeId, T>, renamed: impl Fn(NodeId) -> NodeId) {
    *map = std::mem::take(map)
        .into_iter()
        .map(|(id, it)| (renamed(id), it))
        .collect();
}
