//! All that control has decided.

use std::borrow::Cow;
use std::collections::BTreeMap;

use regraft_store::{GroupId, SAVED_COPIES, Wire, quorum};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::command::Refusal;
use crate::group::{Group, Holder, Kind, Stage};
use crate::ids::{CircuitId, ClusterEpoch, JobKey, NodeId, Version};
use crate::index::{Change, Index};
use crate::job::{Circuit, Job};
use crate::node::{Condition, Node};
use crate::tables::{Additions, FORGOTTEN, Settings, Tables};

/// See the module. Two that began alike and have applied the same proposals are equal.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct State {
    pub(crate) tables: Tables,
    pub(crate) index: Index,
    /// Only ever set within [`State::apply`].
    pub(crate) is_replaying_v1: bool,
}

/// A snapshot. A new format gets a new variant.
#[derive(Serialize, Deserialize)]
enum Snapshot<'a> {
    V1(Cow<'a, Tables>),
    V2(Cow<'a, Tables>, Cow<'a, Additions>),
}

impl Serialize for State {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let additions = Cow::Borrowed(&self.tables.additions);
        Snapshot::V2(Cow::Borrowed(&self.tables), additions).serialize(out)
    }
}

impl<'de> Deserialize<'de> for State {
    fn deserialize<D: Deserializer<'de>>(source: D) -> Result<Self, D::Error> {
        let tables = match Snapshot::deserialize(source)? {
            Snapshot::V1(tables) => tables.into_owned(),
            Snapshot::V2(tables, additions) => Tables {
                additions: additions.into_owned(),
                ..tables.into_owned()
            },
        };
        match tables.are_consistent() {
            true => Ok(Self::of(tables)),
            false => Err(de::Error::custom("a snapshot contradicts itself")),
        }
    }
}

impl Wire for State {}

impl State {
    /// A cluster with no node and no job.
    pub fn new(settings: Settings, epoch: ClusterEpoch) -> Self {
        Self::of(Tables {
            settings,
            version: Version {
                epoch,
                proposals: 0,
                recoveries: 0,
            },
            now_ms: 0,
            joined: 0,
            jobs_changed: 0,
            search_changed: 0,
            submitted: BTreeMap::from([(epoch, 0)]),
            nodes: BTreeMap::new(),
            departed: Vec::new(),
            found: BTreeMap::new(),
            purged_ids: Vec::new(),
            early_purges: Vec::new(),
            deleted: BTreeMap::new(),
            hidden_jobs: BTreeMap::new(),
            groups: BTreeMap::new(),
            jobs: BTreeMap::new(),
            earlier: Default::default(),
            additions: Additions::default(),
        })
    }

    fn of(tables: Tables) -> Self {
        Self {
            index: Index::of(&tables),
            tables,
            is_replaying_v1: false,
        }
    }

    /// What the cluster was made with.
    pub fn settings(&self) -> Settings {
        self.tables.settings
    }

    /// How far it has got.
    pub fn version(&self) -> Version {
        self.tables.version
    }

    /// The cluster's time at the last proposal. It never goes back.
    pub fn now_ms(&self) -> u64 {
        self.tables.now_ms
    }

    /// The members.
    pub fn nodes(&self) -> &BTreeMap<NodeId, Node> {
        &self.tables.nodes
    }

    /// The groups of all jobs, hidden ones included.
    pub fn groups(&self) -> &BTreeMap<GroupId, Group> {
        &self.tables.groups
    }

    /// The jobs that are not deleted.
    pub fn jobs(&self) -> &BTreeMap<JobKey, Job> {
        &self.tables.jobs
    }

    /// One member, unless it [is removed](Node::is_removed).
    pub fn node(&self, id: NodeId) -> Result<&Node, Refusal> {
        let node = self.nodes().get(&id).filter(|it| !it.is_removed);
        node.ok_or(Refusal::NoSuchNode)
    }

    /// The member with this name.
    pub fn node_named(&self, name: &str) -> Option<NodeId> {
        self.nodes()
            .iter()
            .find(|(_, it)| it.profile.name == name)
            .map(|(&id, _)| id)
    }

    /// One group.
    pub fn group(&self, id: GroupId) -> Result<&Group, Refusal> {
        self.groups().get(&id).ok_or(Refusal::NoSuchGroup)
    }

    /// The job that its client calls `id`.
    pub fn job_with_id(&self, id: &str) -> Option<JobKey> {
        self.jobs()
            .iter()
            .find(|(_, it)| it.submission.id == id)
            .map(|(&key, _)| key)
    }

    /// One circuit.
    pub fn circuit(&self, id: CircuitId) -> Result<&Circuit, Refusal> {
        let job = self.jobs().get(&id.job);
        job.and_then(|it| it.circuits.get(id.place as usize))
            .ok_or(Refusal::NoSuchJob)
    }

    /// Whether any circuit has yet to finish.
    pub fn has_running_circuit(&self) -> bool {
        !self.index.running.is_empty()
    }

    /// Whether `node` owns no circuit and has no log that is needed, so that it can be switched off.
    pub fn is_drained(&self, node: NodeId) -> bool {
        let load = self.index.load(node);
        self.groups_to_hand_over(node).next().is_none() && load.circuits.is_empty()
    }

    /// Whether the member `id` takes no seat and has no log, so that nothing is lost with it.
    pub(crate) fn stores_nothing(&self, id: NodeId) -> bool {
        !self.nodes()[&id].profile.stores && self.index.load(id).groups.is_empty()
    }

    /// The names of the workers that have gone, the latest first.
    pub fn gone_workers(&self) -> impl Iterator<Item = &String> {
        let departed = self.tables.departed.iter().rev();
        departed.filter(|it| it.1 == FORGOTTEN).map(|it| &it.0)
    }

    /// The names of the latest nodes that were removed or forgotten. Cluster files may still list them.
    pub fn departed(&self) -> Vec<String> {
        self.tables.departed.iter().map(|it| it.0.clone()).collect()
    }

    /// How many seats `node` has, but for those that [hold nobody up](State::groups_to_hand_over).
    pub fn seats_of(&self, node: NodeId) -> usize {
        let groups = self.groups_to_hand_over(node);
        groups.filter(|it| it.nodes().any(|it| it == node)).count()
    }

    /// The groups whose logs `node` must not leave with. A hidden job holds it up only if that can be helped, and so
    /// does any job once it is dead and being drained.
    pub(crate) fn groups_to_hand_over(&self, node: NodeId) -> impl Iterator<Item = &Group> {
        let groups = self.index.load(node).groups.iter();
        let groups = groups.filter(|&&it| !self.is_left_to_spare(it));
        let held = groups.filter(move |&&id| {
            let (group, member) = (&self.groups()[&id], &self.nodes()[&node]);
            let is_new_rule = !self.follows_first_rules();
            if self.is_hidden(group.job) {
                let can_go_on = || group.former.contains_key(&node) || self.has_heir(group);
                return self.serving(group) >= group.peers_needed() && can_go_on()
                    || is_new_rule && member.is_up() && self.is_being_mended(id);
            }
            let is_given_up = is_new_rule && member.is_draining && !member.is_up();
            !is_given_up || self.can_be_repaired(group)
        });
        held.map(|it| &self.groups()[it])
    }

    /// Whether a seat of `group` could go to another machine now, by itself or in a successor.
    fn can_be_repaired(&self, group: &Group) -> bool {
        let able = self.nodes().values().filter(|it| it.takes_seats());
        self.serving(group) > 0 && self.has_heir(group) && able.count() >= SAVED_COPIES
    }

    /// Whether a holder of the group `id` that runs is behind, and can get what another has: from its peers, or else
    /// in a successor.
    pub(crate) fn is_being_mended(&self, id: GroupId) -> bool {
        let group = &self.groups()[&id];
        let fits = |it: &&Holder| {
            let node = &self.nodes()[&it.node];
            node.is_up()
                && node.condition != Condition::Full
                && !self.has_dropped(it.node, id)
                && group.bytes <= node.profile.memory_bytes
        };
        let (able, serving) = (
            Vec::from_iter(group.seats.iter().filter(fits)),
            self.serving(group),
        );
        let behind = able.iter().filter(|it| !self.is_serving(it)).count();
        serving > 0 && behind > 0 && serving + behind >= SAVED_COPIES.min(group.seats.len())
    }

    /// Whether a machine that has nothing of `group` could take one of its seats.
    pub(crate) fn has_heir(&self, group: &Group) -> bool {
        let machine = |node: NodeId| &self.nodes()[&node].profile.machine;
        let mut able = (self.nodes().iter())
            .filter(|(id, it)| it.takes_seats() && !self.lacks_room_for(**id, group));
        able.any(|(_, new)| {
            group
                .log_holders()
                .all(|it| *machine(it) != new.profile.machine)
        })
    }

    /// Whether the cluster no longer waits for the member `id`: it is drained, or has long been dead and
    /// others have its seats.
    pub fn is_dispensable(&self, id: NodeId, now_ms: u64) -> bool {
        let node = &self.nodes()[&id];
        let is_leaving =
            node.is_draining || node.has_been_down(self.settings().repair_after_ms, now_ms);
        is_leaving
            && if node.is_up() {
                self.is_drained(id)
            } else {
                self.seats_of(id) == 0
            }
    }

    /// Whether a replica can be copied from.
    pub(crate) fn is_serving(&self, holder: &Holder) -> bool {
        holder.behind_since_ms.is_none() && self.nodes()[&holder.node].is_up()
    }

    pub(crate) fn serving(&self, group: &Group) -> usize {
        group.seats.iter().filter(|it| self.is_serving(it)).count()
    }

    /// Whether a successor of `group` would begin from what `holder` has.
    ///
    /// A founder that finds its seat in a start's first orders must catch up, and so needs its peers. If some
    /// of those are gone and no holder has caught up, such founders are all that is left.
    pub(crate) fn survives(&self, group: &Group, holder: &Holder) -> bool {
        let is_up = |node: NodeId| self.nodes()[&node].is_up();
        self.is_serving(holder)
            || holder.generation == 0
                && self.nodes()[&holder.node].takes_seats()
                && self.serving(group) == 0
                && !group.nodes().all(is_up)
                && !group.former.keys().copied().any(is_up)
    }

    pub(crate) fn has_majority(&self, group: &Group) -> bool {
        self.serving(group) >= quorum(group.seats.len())
    }

    /// The memory of `node` that is not set aside.
    pub(crate) fn free_bytes(&self, node: NodeId) -> u64 {
        let memory_bytes = self.nodes()[&node].profile.memory_bytes;
        memory_bytes.saturating_sub(self.index.load(node).reserved_bytes())
    }

    /// Notes that `node` has something new to do.
    pub(crate) fn touch(&mut self, node: NodeId) {
        let proposals = self.tables.version.proposals;
        (self.tables.nodes.entry(node)).and_modify(|it| it.changed = proposals);
    }

    /// Notes that any worker may have.
    pub(crate) fn touch_search(&mut self) {
        self.tables.search_changed = self.tables.version.proposals;
    }

    pub(crate) fn insert_group(&mut self, id: GroupId, mut group: Group) {
        group.changed = self.tables.version.proposals;
        group.log_holders().for_each(|node| self.touch(node));
        if group.kind != Kind::Files && group.stage != Stage::Placed {
            self.touch_search();
        }
        self.index.count_group(Change::Add, id, &group);
        self.tables.groups.insert(id, group);
    }

    pub(crate) fn remove_group(&mut self, id: GroupId) -> Group {
        let group = self.tables.groups.remove(&id).expect("it was looked up");
        self.index.count_group(Change::Remove, id, &group);
        group
    }

    pub(crate) fn edit_group(&mut self, id: GroupId, work: impl FnOnce(&mut Group)) {
        let mut group = self.remove_group(id);
        work(&mut group);
        self.insert_group(id, group);
    }

    pub(crate) fn edit_circuit(&mut self, id: CircuitId, work: impl FnOnce(&mut Circuit)) {
        let job = self.tables.jobs.get_mut(&id.job).expect("it was looked up");
        let circuit = &mut job.circuits[id.place as usize];
        self.index.count_circuit(Change::Remove, id, circuit);
        work(circuit);
        if circuit.ending.is_some() {
            // It is kept for long, and a list that has had one push has room for four.
            circuit.rounds.shrink_to_fit();
            circuit.regions.shrink_to_fit();
        }
        circuit.changed = self.tables.version.proposals;
        self.index.count_circuit(Change::Add, id, circuit);
    }
}
