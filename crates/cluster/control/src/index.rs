//! Finds what concerns one node or one circuit, without a pass over all groups.

use std::collections::{BTreeMap, BTreeSet};

use regraft_store::GroupId;

use crate::group::{Group, Kind};
use crate::ids::{CircuitId, JobKey, NodeId};
use crate::job::Circuit;
use crate::tables::Tables;

const FIRST_GROUP: GroupId = GroupId([0; 16]);

/// What has been put on one node.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Load {
    /// Those whose logs it has.
    pub groups: BTreeSet<GroupId>,
    /// The same, each after the count of proposals at its last change. One in which it has lost its seat
    /// comes last, since what it must do depends on other groups too.
    pub by_change: BTreeSet<(u64, GroupId)>,
    pub circuits: BTreeSet<CircuitId>,
    /// The sizes of the groups in which it has a seat, and of those of them that are searched.
    pub held_bytes: u64,
    pub searched_bytes: u64,
    pub owner_bytes: u64,
}

static NO_LOAD: Load = Load {
    groups: BTreeSet::new(),
    by_change: BTreeSet::new(),
    circuits: BTreeSet::new(),
    held_bytes: 0,
    searched_bytes: 0,
    owner_bytes: 0,
};

impl Load {
    /// Its groups that may have changed after so many `proposals`.
    pub fn groups_since(&self, proposals: u64) -> impl Iterator<Item = GroupId> {
        let later = self
            .by_change
            .range((proposals.saturating_add(1), FIRST_GROUP)..);
        later.map(|it| it.1)
    }

    /// The memory that is set aside.
    pub fn reserved_bytes(&self) -> u64 {
        self.searched_bytes + self.owner_bytes
    }
}

/// Whether something enters the index or leaves it.
#[derive(Clone, Copy)]
pub(crate) enum Change {
    Add,
    Remove,
}

impl Change {
    fn to_set<T: Ord>(self, set: &mut BTreeSet<T>, item: T) {
        match self {
            Self::Add => set.insert(item),
            Self::Remove => set.remove(&item),
        };
    }

    fn to_sum(self, sum: &mut u64, amount: u64) {
        match self {
            Self::Add => *sum += amount,
            Self::Remove => *sum -= amount,
        }
    }
}

/// Always equal to [`Index::of`] the tables. So no map holds an empty entry.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Index {
    loads: BTreeMap<NodeId, Load>,
    /// Each group, after its job and circuit.
    by_job: BTreeSet<(JobKey, Kind, GroupId)>,
    /// How many groups are on each sorted set of nodes.
    pub copysets: BTreeMap<Vec<NodeId>, u64>,
    pub running: BTreeSet<CircuitId>,
    /// Those of them that are uploaded, and have no owner.
    pub unowned: BTreeSet<CircuitId>,
}

fn edit<K: Ord + Clone, V: Default + PartialEq>(
    map: &mut BTreeMap<K, V>,
    key: K,
    work: impl FnOnce(&mut V),
) {
    let value = map.entry(key.clone()).or_default();
    work(value);
    if *value == V::default() {
        map.remove(&key);
    }
}

impl Index {
    pub fn of(tables: &Tables) -> Self {
        let mut index = Self::default();
        for (&id, group) in &tables.groups {
            index.count_group(Change::Add, id, group);
        }
        for (id, circuit) in tables.circuits() {
            index.count_circuit(Change::Add, id, circuit);
        }
        index
    }

    pub fn count_group(&mut self, change: Change, id: GroupId, group: &Group) {
        change.to_set(&mut self.by_job, (group.job, group.kind, id));
        for (place, node) in group.log_holders().enumerate() {
            let bytes = group.bytes * u64::from(place < group.seats.len());
            edit(&mut self.loads, node, |load| {
                change.to_set(&mut load.groups, id);
                change.to_set(&mut load.by_change, (group.changed, id));
                change.to_sum(&mut load.held_bytes, bytes);
                if group.is_searched() {
                    change.to_sum(&mut load.searched_bytes, bytes);
                }
            });
        }
        if group.is_kept_whole() {
            let mut nodes = Vec::from_iter(group.nodes());
            nodes.sort_unstable();
            edit(&mut self.copysets, nodes, |count| change.to_sum(count, 1));
        }
    }

    pub fn count_circuit(&mut self, change: Change, id: CircuitId, circuit: &Circuit) {
        if circuit.ending.is_none() {
            change.to_set(&mut self.running, id);
            if circuit.input.is_some() && circuit.owner.is_none() {
                change.to_set(&mut self.unowned, id);
            }
        }
        if let Some((node, input)) = circuit.owner.zip(circuit.input) {
            edit(&mut self.loads, node, |load| {
                change.to_set(&mut load.circuits, id);
                change.to_sum(&mut load.owner_bytes, input.owner_bytes);
            });
        }
    }

    pub fn load(&self, node: NodeId) -> &Load {
        self.loads.get(&node).unwrap_or(&NO_LOAD)
    }

    pub fn groups_of_job(&self, job: JobKey) -> Vec<GroupId> {
        let onwards = self.by_job.range((job, Kind::Files, FIRST_GROUP)..);
        onwards
            .take_while(|it| it.0 == job)
            .map(|it| it.2)
            .collect()
    }

    pub fn groups_of_circuit(&self, CircuitId { job, place }: CircuitId) -> Vec<GroupId> {
        let onwards = self.by_job.range((job, Kind::Region(place), FIRST_GROUP)..);
        onwards
            .take_while(|it| (it.0, it.1) == (job, Kind::Region(place)))
            .map(|it| it.2)
            .collect()
    }

    pub fn has_running_circuit(&self, job: JobKey) -> bool {
        let mut onwards = self.running.range(CircuitId { job, place: 0 }..);
        onwards.next().is_some_and(|it| it.job == job)
    }
}
