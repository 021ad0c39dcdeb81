//! Chooses who votes in control's own log.

use std::collections::BTreeSet;

use crate::ids::NodeId;
use crate::node::{Condition, Node};
use crate::state::State;

/// With so many zones up, none may have half of the voters,
const ZONES_TO_SPARE_ONE: usize = 3;
/// but there are no fewer voters than this for that reason.
const FEWEST_FOR_ZONES: usize = 5;

/// The zone that has half of these `voters` or more, though the storing machines that are up, among all `nodes`, are
/// in enough zones to spare one.
pub fn zone_with_most_voters<'a>(
    nodes: impl IntoIterator<Item = &'a Node>,
    voters: &[&'a Node],
) -> Option<&'a str> {
    let live = nodes
        .into_iter()
        .filter(|it| it.keeps_seats() && it.is_up());
    let zones = BTreeSet::from_iter(live.map(|it| it.profile.zone.as_deref()));
    let has_half = |zone: &&str| {
        let own = voters
            .iter()
            .filter(|it| it.profile.zone.as_deref() == Some(zone));
        2 * own.count() >= voters.len()
    };
    let found = zones.iter().copied().flatten().find(has_half);
    found.filter(|_| zones.len() >= ZONES_TO_SPARE_ONE)
}

/// The voters that the cluster should have, keeping as many of the `current` ones as it can. `count` gives
/// their number for so many machines.
///
/// Each is on a machine of its own, and the zones have equal parts. One that is down or leaving is replaced
/// at once if there is another. Their number falls once machines have been down for the time of repair, or if one
/// zone would otherwise have half of them.
pub fn wanted_voters(
    state: &State,
    current: &BTreeSet<NodeId>,
    count: impl Fn(usize) -> usize,
    now_ms: u64,
) -> BTreeSet<NodeId> {
    wanted_voters_avoiding(state, current, count, now_ms, |_| false)
}

/// The same, but a node whose log `has_stalled` is replaced like one that is down.
pub fn wanted_voters_avoiding(
    state: &State,
    current: &BTreeSet<NodeId>,
    count: impl Fn(usize) -> usize,
    now_ms: u64,
    has_stalled: impl Fn(&Node) -> bool,
) -> BTreeSet<NodeId> {
    let is_candidate = |&(id, node): &(&NodeId, &Node)| {
        let is_dead = node.has_been_down(state.settings().repair_after_ms, now_ms);
        node.keeps_seats() && !is_dead && (node.is_up() || current.contains(id))
    };
    let candidates = Vec::from_iter(state.nodes().iter().filter(is_candidate));
    let live = candidates.iter().filter(|(_, it)| it.is_up());
    let zones = BTreeSet::from_iter(live.map(|(_, it)| &it.profile.zone)).len();
    if zones == 0 {
        return current.clone();
    }
    let most =
        count(BTreeSet::from_iter(candidates.iter().map(|(_, it)| &it.profile.machine)).len());
    let choose = |count| choose(candidates.clone(), (count, zones), current, &has_stalled);
    let is_spread = |chosen: &Vec<(&NodeId, &Node)>| {
        let voters = Vec::from_iter(chosen.iter().map(|it| it.1));
        zone_with_most_voters(state.nodes().values(), &voters).is_none()
    };
    let counts = (FEWEST_FOR_ZONES..=most)
        .rev()
        .filter(|&it| count(it) == it);
    let chosen = (counts.map(choose).find(is_spread)).unwrap_or_else(|| choose(most));
    chosen.into_iter().map(|(&id, _)| id).collect()
}

/// The best `count` of the `candidates`, which are in so many `zones`.
fn choose<'a>(
    mut candidates: Vec<(&'a NodeId, &'a Node)>,
    (count, zones): (usize, usize),
    current: &BTreeSet<NodeId>,
    has_stalled: impl Fn(&Node) -> bool,
) -> Vec<(&'a NodeId, &'a Node)> {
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
    chosen
}
