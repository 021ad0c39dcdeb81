//! The circuit in which a column adds the values that have been chosen.

use regraft_diff::graph::{Node, Port};
use regraft_provers::linear::Plan;
use regraft_tile::shape::Tokened;
use rustc_hash::{FxHashMap, FxHashSet};

use super::Column;
use super::values::{Change, ValueIx, Values};

/// The changes by which the two sums differ, in time order.
fn crossed(values: &Values, chosen: &[ValueIx]) -> Vec<Change> {
    let mut differs = vec![false; values.all.len()];
    let terms = values.terms.iter().map(|(_, value)| value);
    terms
        .chain(chosen)
        .for_each(|&value| differs[value] ^= true);
    let is_crossed = |change: &Change| {
        let is_crossed = differs[change.before];
        (change.values().iter()).for_each(|&value| differs[value] ^= is_crossed);
        is_crossed
    };
    values.changes.iter().copied().filter(is_crossed).collect()
}

/// Each of the change's values, and the port at which it meets the change.
fn stops(change: &Change) -> impl Iterator<Item = (ValueIx, Port)> {
    (change.values().into_iter()).zip([1, 1, 0].map(|side| Port::new(change.node, side)))
}

/// The column, the changes, and all that stands between two of those on one value.
fn region(tile: &Tokened, column: &Column, values: &Values, changes: &[Change]) -> Vec<Node> {
    let terms = (values.terms.iter()).map(|&(node, value)| (value, Port::new(node, 0)));
    let mut stops = Vec::from_iter(terms.chain(changes.iter().flat_map(stops)));
    stops.sort_unstable_by_key(|&(value, port)| (value, tile.graph.label(port.node())));
    let mut gates = column.gates.clone();
    gates.extend(changes.iter().map(|change| change.node));
    for pair in stops.windows(2).filter(|pair| pair[0].0 == pair[1].0) {
        let between = (tile.along(pair[0].1, true)).take_while(|&at| at != pair[1].1);
        gates.extend(between.map(Port::node));
    }
    gates
}

pub(super) fn of(tile: &Tokened, column: &Column, values: &Values, chosen: &[ValueIx]) -> Plan {
    let changes = crossed(values, chosen);
    let mut plan = Plan::new(tile, region(tile, column, values, &changes));
    let mut wanted = FxHashSet::from_iter(chosen.iter().copied());
    let terms = values
        .terms
        .iter()
        .filter(|(_, value)| !wanted.remove(value));
    let dropped = FxHashSet::from_iter(terms.map(|&(node, _)| node));
    // A value that no CNOT adds yet is read beside its last change: after that, unless it ends there.
    let mut reads: FxHashMap<(Node, bool), Vec<Port>> = FxHashMap::default();
    for change in changes.iter().rev() {
        for (value, port) in stops(change).filter(|(value, _)| wanted.remove(value)) {
            let is_after = value != change.before;
            reads.entry((change.node, is_after)).or_default().push(port);
        }
    }
    let target = Port::new(column.cnots[0], 1);
    for gate in plan.region().to_vec() {
        let ports = |is_after| reads.get(&(gate, is_after)).into_iter().flatten();
        ports(false).for_each(|&port| plan.add(port, target));
        if !dropped.contains(&gate) {
            plan.keep(gate);
        }
        ports(true).for_each(|&port| plan.add(port, target));
    }
    plan
}
