//! Reads the best of a circuit that has rounds.

use std::collections::HashMap;
use std::sync::Arc;

use futures_util::future::join_all;
use regraft_circuit::Cost;
use regraft_diff::Rank;
use regraft_node::{Client, GroupSpec};
use regraft_store::GroupId;

use super::{Round, Rounds};

/// The best saved state of a circuit that has rounds. Reading again never makes it worse.
#[derive(Default)]
pub struct CircuitBest {
    /// The best selection that has been seen of each region.
    pub regions: HashMap<GroupId, Rank>,
    /// The round whose regions cost least together, or `None` if the circuit's own group is better.
    pub round: Option<Arc<Round>>,
    /// What that costs.
    pub cost: Cost,
    /// Whether a better one may be saved, because too few replicas of some region answered.
    pub stale: bool,
}

/// Reads the best of every region of `rounds`. `seen` is the result of the last read, or the default.
pub async fn read_circuit_best(client: &Client, rounds: &Rounds, seen: CircuitBest) -> CircuitBest {
    let home = rounds.current().map(|round| &round.home);
    let regions = rounds.iter().flat_map(|round| round.regions());
    let specs = (regions.map(|(spec, _)| spec)).chain(home.map(|home| &home.spec));
    let specs: HashMap<GroupId, &GroupSpec> = specs.map(|spec| (spec.id, spec)).collect();
    let (mut regions, mut stale) = (seen.regions, false);
    let reads = specs
        .iter()
        .map(|(id, spec)| client.read_best(spec, regions.get(id).copied()));
    let reads = join_all(reads.collect::<Vec<_>>()).await;
    for (&id, best) in specs.keys().zip(reads) {
        stale |= best.as_ref().map_or(true, |best| best.stale);
        regions.extend(best.ok().and_then(|best| Some((id, best.rank?))));
    }
    let reached = |spec: &GroupSpec| regions.get(&spec.id).map(|rank| rank.cost);
    let at_home = home.and_then(|home| reached(&home.spec));
    let best = rounds
        .best(reached)
        .filter(|&(_, cost)| at_home.is_none_or(|home| cost <= home));
    CircuitBest {
        round: best.map(|(round, _)| round.clone()),
        cost: (best.map(|(_, cost)| cost).or(at_home)).unwrap_or_default(),
        regions,
        stale,
    }
}
