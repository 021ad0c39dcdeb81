//! What `regraft status` tells its user to do about groups that cannot save or read fresh.

use std::collections::{BTreeMap, HashMap, HashSet};

use regraft_node::{Cluster, GroupSpec, NodeName, NodeStatus};
use regraft_store::{GroupId, SAVED_COPIES};
use serde::Serialize;

/// Something to do, the most pressing kind first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Step<'a> {
    /// Of a node that is not in the cluster file.
    PutBack(&'a NodeName),
    /// Of a node whose own cluster file lacks a peer.
    CopyFile(&'a NodeName),
    /// Of a node that shares its machine in a group on too few.
    Move(&'a NodeName),
    /// For a group with too few replicas to be on enough machines.
    AllowFewHosts,
    Start(&'a NodeName),
    /// Of a node whose replica answers and cannot save, though enough others answer.
    MendLinks(&'a NodeName),
}

/// The groups that suffer until one step is taken.
#[derive(Default)]
struct Harm {
    catalogue: bool,
    others: usize,
    /// Whether some of them cannot save.
    stuck: bool,
}

/// One thing to do.
#[derive(Serialize)]
#[serde(transparent)]
pub struct Advice {
    pub text: String,
    /// Whether `--wait` waits for it.
    #[serde(skip)]
    pub is_pressing: bool,
}

/// One line for each step without which some of `groups` lack a replica for good, cannot save, or
/// cannot tell that what they show is the latest. `nodes` are those that answer.
pub fn advice(
    cluster: &Cluster,
    groups: &[&GroupSpec],
    nodes: &HashMap<&NodeName, &NodeStatus>,
) -> Vec<Advice> {
    let mut harms: BTreeMap<Step, Harm> = BTreeMap::new();
    for GroupSpec { id, replicas } in groups {
        let machines = |nodes: &[NodeName]| cluster.machines_of(nodes).count();
        let serving = |name: &NodeName| nodes.get(name)?.group(*id).filter(|replica| replica.ready);
        let ready = replicas.iter().filter(|name| serving(name).is_some());
        let ready = Vec::from_iter(ready.cloned());
        let stuck = ready.len() < SAVED_COPIES.min(replicas.len())
            || machines(&ready) < SAVED_COPIES.min(machines(replicas));
        let is_stale = replicas.iter().filter_map(serving).any(|it| it.stale);
        let absent = replicas.iter().filter(|name| !nodes.contains_key(name));
        let returns = absent.filter_map(|name| match cluster.member(name) {
            None => Some(Step::PutBack(name)),
            Some(_) => (stuck || is_stale).then_some(Step::Start(name)),
        });
        let is_outdated = |name: &&NodeName| {
            nodes
                .get(name)
                .is_some_and(|it| it.strangers.contains_key(id))
        };
        let copies = replicas.iter().filter(is_outdated).map(Step::CopyFile);
        let is_cut_off = |name: &&NodeName| serving(name).is_some_and(|it| it.cannot_save);
        let mut repairs = spreading(cluster, replicas);
        if repairs.is_empty() && !stuck {
            repairs.extend(replicas.iter().filter(is_cut_off).map(Step::MendLinks));
        }
        let stuck = stuck || !repairs.is_empty();
        for step in returns.chain(copies).chain(repairs) {
            let harm = harms.entry(step).or_default();
            harm.catalogue |= *id == GroupId::CATALOGUE;
            harm.others += usize::from(*id != GroupId::CATALOGUE);
            harm.stuck |= stuck;
        }
    }
    let widening = cluster.can_widen_catalogue().then(|| Advice {
        text: "run `cluster init` again: the catalogue is on fewer machines than it could be"
            .into(),
        is_pressing: false,
    });
    let advise = |(step, harm): (Step, Harm)| Advice {
        is_pressing: harm.stuck,
        text: line(step, harm),
    };
    harms.into_iter().map(advise).chain(widening).collect()
}

/// The steps that let a group save, if its `replicas` are on too few machines for that.
fn spreading<'a>(cluster: &Cluster, replicas: &'a [NodeName]) -> Vec<Step<'a>> {
    let lacking = SAVED_COPIES.saturating_sub(cluster.machines_of(replicas).count());
    if lacking == 0 || cluster.allows_few_hosts() {
        return Vec::new();
    }
    if replicas.len() < SAVED_COPIES {
        return vec![Step::AllowFewHosts];
    }
    // By name, so that groups on the same nodes ask for the same moves.
    let (mut nodes, mut machines) = (Vec::from_iter(replicas), HashSet::new());
    nodes.sort();
    nodes.retain(|node| {
        cluster
            .member(node)
            .is_some_and(|it| !machines.insert(it.machine()))
    });
    nodes.into_iter().take(lacking).map(Step::Move).collect()
}

fn line(step: Step, harm: Harm) -> String {
    let circuits = match harm.others {
        0 => None,
        1 => Some("1 circuit".into()),
        count => Some(format!("{count} circuits")),
    };
    let catalogue = harm.catalogue.then(|| "the catalogue".to_owned());
    let victims = Vec::from_iter(catalogue.into_iter().chain(circuits)).join(" and ");
    let too_few = format!("saves wait in {victims}, on fewer than {SAVED_COPIES} machines");
    match step {
        Step::PutBack(name) => {
            format!("put {name} back in the cluster file and start it: it holds {victims}")
        }
        Step::CopyFile(name) => {
            format!("copy this cluster file to {name}: its own lacks replicas of {victims}")
        }
        Step::Move(name) => format!("move {name} to a machine of its own: {too_few}"),
        Step::AllowFewHosts => format!("run `cluster init` with --allow-few-hosts: {too_few}"),
        Step::MendLinks(name) => {
            format!("mend the links between {name} and its peers: saves wait in {victims}")
        }
        Step::Start(name) if harm.stuck => {
            format!("start or replace {name}: without it saves wait in {victims}")
        }
        Step::Start(name) => {
            format!("start or replace {name}: without it reads are stale in {victims}")
        }
    }
}
