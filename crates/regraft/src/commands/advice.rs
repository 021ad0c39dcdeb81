//! Which machines `regraft status` tells its user to start or replace.

use std::collections::{BTreeMap, HashMap};

use regraft_node::{GroupSpec, NodeName, NodeStatus};
use regraft_store::GroupId;

/// The groups that suffer for want of one machine.
#[derive(Default)]
struct Harm {
    catalogue: bool,
    others: usize,
    /// Whether some of them cannot save.
    stuck: bool,
}

/// One line for each machine that is down, if without it some of `groups` cannot save, or cannot
/// tell that what they show is the latest. `nodes` are those that answer.
pub fn machines_to_start<'a>(
    groups: impl Iterator<Item = &'a GroupSpec>,
    nodes: &HashMap<&NodeName, &NodeStatus>,
) -> Vec<String> {
    let mut harms: BTreeMap<&NodeName, Harm> = BTreeMap::new();
    for GroupSpec { id, replicas } in groups {
        let running = replicas
            .iter()
            .filter_map(|name| nodes.get(name)?.group(*id));
        let ready: Vec<_> = running.filter(|replica| replica.ready).collect();
        let stuck = ready.len() < regraft_store::SAVED_COPIES.min(replicas.len());
        if stuck || ready.iter().any(|replica| replica.stale) {
            for name in replicas.iter().filter(|name| !nodes.contains_key(name)) {
                let harm = harms.entry(name).or_default();
                harm.catalogue |= *id == GroupId::CATALOGUE;
                harm.others += usize::from(*id != GroupId::CATALOGUE);
                harm.stuck |= stuck;
            }
        }
    }
    let line = |(name, harm): (&NodeName, Harm)| {
        let circuits = match harm.others {
            0 => None,
            1 => Some("1 circuit".into()),
            count => Some(format!("{count} circuits")),
        };
        let catalogue = harm.catalogue.then(|| "the catalogue".to_owned());
        let victims = Vec::from_iter(catalogue.into_iter().chain(circuits)).join(" and ");
        let effect = match harm.stuck {
            true => "saves wait",
            false => "reads are stale",
        };
        format!("start or replace {name}: without it {effect} in {victims}")
    };
    harms.into_iter().map(line).collect()
}
