//! Chooses who votes in control's own log.

use std::collections::BTreeSet;

use crate::ids::NodeId;
use crate::node::{Condition, Node};
use crate::state::State;

/// The voters that the cluster should have, keeping as many of the `current` ones as it can. `count` gives
/// their number for so many machines.
///
/// Each is on a machine of its own, and the zones have equal parts. One that is down or leaving is replaced
/// at once if there is another. Their number falls only once machines have been down for the time of repair.
pub fn wanted_voters(
    state: &State,
    current: &BTreeSet<NodeId>,
    count: impl FnOnce(usize) -> usize,
    now_ms: u64,
) -> BTreeSet<NodeId> {
    wanted_voters_avoiding(state, current, count, now_ms, |_| false)
}

/// The same, but a node whose log `has_stalled` is replaced like one that is down.
pub fn wanted_voters_avoiding(
    state: &State,
    current: &BTreeSet<NodeId>,
    count: impl FnOnce(usize) -> usize,
    now_ms: u64,
    has_stalled: impl Fn(&Node) -> bool,
) -> BTreeSet<NodeId> {
    let is_candidate = |&(id, node): &(&NodeId, &Node)| {
        let is_dead = node.has_been_down(state.settings().repair_after_ms, now_ms);
        node.keeps_seats() && !is_dead && (node.is_up() || current.contains(id))
    };
    let mut candidates = Vec::from_iter(state.nodes().iter().filter(is_candidate));
    let live = candidates.iter().filter(|(_, it)| it.is_up());
    let zones = BTreeSet::from_iter(live.map(|(_, it)| &it.profile.zone)).len();
    if zones == 0 {
        return current.clone();
    }
    let count =
        count(BTreeSet::from_iter(candidates.iter().map(|(_, it)| &it.profile.machine)).len());
    let mut chosen: Vec<(&NodeId, &Node)> = Vec::new();
    for _ in 0..count {
        let rank = |&(id, node): &(&NodeId, &Node)| {
            let in_zone = chosen
                .iter()
                .filter(|it| it.1.profile.zone == node.profile.zone)
                .count();
            let over_share = (in_zone + 1).saturating_sub(count.div_ceil(zones));
            (
                !node.is_up(),
                has_stalled(node),
                over_share,
                node.condition == Condition::Full,
                !current.contains(id),
                id.shuffled(),
            )
        };
        let Some(next) = candidates.iter().copied().min_by_key(rank) else {
            break;
        };
        candidates.retain(|(_, it)| it.profile.machine != next.1.profile.machine);
        chosen.push(next);
    }
    chosen.into_iter().map(|(&id, _)| id).collect()
}
