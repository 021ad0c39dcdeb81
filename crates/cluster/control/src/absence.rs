//! Tells holders that are away from those that are lost.
//!
//! A group may lack saved records while no majority has caught up since its start, and while it goes on without [unheard](Group::unheard)
//! holders. Those are awaited until each has merged its log, or has *forfeited* it: it is removed or given up, or is
//! back with no log. Every saved record had three holders, so three forfeits make a loss.

use std::collections::{BTreeMap, BTreeSet};

use regraft_store::{GroupId, SAVED_COPIES, quorum};
use serde::{Deserialize, Serialize};

use crate::group::{Group, Holder, Stage};
use crate::ids::{CircuitId, NodeId};
use crate::state::State;

/// How a group stands that has had absent holders. Each list has the names of those.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Absence {
    /// They may alone have a saved record, and may come back.
    Awaited(Vec<String>),
    /// It has all their records again, and some of those may be new to its readers.
    Over,
    /// What they alone had is lost. The group has the rest.
    Lost(Vec<String>),
    /// No replica is left.
    Gone(Vec<String>),
}

/// What control stores of absences, for as long as the circuits that they concern have not ended.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Absences {
    /// The groups for which owners have [postponed](crate::Command::Postpone) each circuit.
    pub postponed: BTreeMap<CircuitId, BTreeSet<GroupId>>,
    /// The names of the holders that have forfeited their log of each group.
    pub forfeits: BTreeMap<GroupId, BTreeSet<String>>,
    /// The nodes that are [given up](crate::Command::GiveUp), for as long as they stay down.
    pub given_up: BTreeSet<NodeId>,
    /// The regions that have been without a majority. Their round may have ended meanwhile, with no successor.
    pub interrupted: BTreeSet<GroupId>,
}

impl Holder {
    /// Whether its node has started again while the group was searched or postponed, and has not reported on it since.
    pub fn has_restarted(&self) -> bool {
        self.reported.1 == u64::MAX
    }

    /// Takes the order just before any report of the start with this number.
    pub(crate) fn note_restart(&mut self, starts: u64) {
        self.reported = (starts.saturating_sub(1), u64::MAX);
    }
}

impl Group {
    pub(crate) fn is_lost_by(&self, forfeits: &BTreeSet<String>) -> bool {
        forfeits.len() >= SAVED_COPIES.min(self.seats.len())
    }
}

impl State {
    /// Those of its input and of its pieces' inputs, and its regions.
    pub(crate) fn groups_of(&self, id: CircuitId) -> impl Iterator<Item = (GroupId, &Group)> {
        let circuits = &self.jobs()[&id.job].circuits;
        let own = &circuits[id.place as usize];
        let pieces = own.pieces().iter().map(|&it| &circuits[it as usize]);
        let files = pieces.chain([own]).filter_map(|it| it.input);
        (files.map(|it| it.files.group))
            .chain(self.index.groups_of_circuit(id))
            .filter_map(|it| Some((it, self.groups().get(&it)?)))
            .filter(|it| it.1.is_kept_whole())
    }

    /// Those that serve `group`, and whose disks cannot have gone back since they last caught up.
    fn sure_holders<'a>(&'a self, group: &'a Group) -> impl Iterator<Item = &'a Holder> {
        (group.seats.iter()).filter(|it| self.is_serving(it) && !it.has_restarted())
    }

    /// The holders that `group` waits for.
    fn awaited(&self, id: GroupId, group: &Group) -> BTreeSet<NodeId> {
        let mut awaited = BTreeSet::from_iter(group.unheard.iter().copied());
        if !self.has_majority(group) {
            let absences = &self.tables.additions.absences;
            let has_forfeited = |it: &Holder| {
                let (name, names) = (self.name_of(it.node), absences.forfeits.get(&id));
                absences.given_up.contains(&it.node)
                    || self.nodes()[&it.node].is_removed
                    || it.behind_since_ms.is_some() && names.is_some_and(|it| it.contains(name))
            };
            let away = || group.seats.iter().filter(|it| !self.is_serving(it));
            awaited.extend(away().filter(|it| !has_forfeited(it)).map(|it| it.node));
            // A successor has yet to begin from what is left.
            let is_left =
                self.serving(group) > 0 || group.former.keys().any(|it| self.nodes()[it].is_up());
            if awaited.is_empty() && is_left {
                awaited.extend(away().map(|it| it.node));
            }
        } else if self.sure_holders(group).count() < quorum(group.seats.len()) {
            let is_away = |&it: &NodeId| !self.nodes()[&it].is_up() && !self.is_written_off(it);
            awaited.extend(group.nodes().filter(is_away));
        }
        awaited.retain(|it| self.nodes().contains_key(it));
        awaited
    }

    pub(crate) fn name_of(&self, node: NodeId) -> &String {
        &self.nodes()[&node].profile.name
    }

    fn absence(&self, circuit: CircuitId, id: GroupId, group: &Group) -> Option<Absence> {
        let absences = &self.tables.additions.absences;
        let (awaited, name) = (self.awaited(id, group), |it| self.name_of(it).clone());
        let lost = absences.forfeits.get(&id).filter(|it| group.is_lost_by(it));
        if !awaited.is_empty() {
            Some(Absence::Awaited(awaited.into_iter().map(name).collect()))
        } else if !self.has_majority(group) {
            Some(Absence::Gone(group.nodes().map(name).collect()))
        } else if let Some(names) = lost {
            Some(Absence::Lost(names.iter().cloned().collect()))
        } else {
            let has_held_up = (absences.postponed.get(&circuit)).is_some_and(|it| it.contains(&id));
            let was_interrupted =
                group.stage == Stage::Retired && absences.interrupted.contains(&id);
            (has_held_up || was_interrupted || !group.survivors.is_empty()).then_some(Absence::Over)
        }
    }

    /// Those groups of a circuit that have had absent holders.
    pub(crate) fn absences(&self, id: CircuitId) -> BTreeMap<GroupId, Absence> {
        let used = self.groups_of(id).filter(|it| it.1.stage != Stage::Placed);
        (used.filter_map(|(group, it)| Some((group, self.absence(id, group, it)?)))).collect()
    }

    /// The holders for which a circuit is postponed. It needs no owner while there are any.
    pub(crate) fn postponed_for(&self, id: CircuitId) -> BTreeSet<NodeId> {
        let groups = self.tables.additions.absences.postponed.get(&id);
        let groups =
            (groups.into_iter().flatten()).filter_map(|&it| Some((it, self.group(it).ok()?)));
        groups.flat_map(|(id, it)| self.awaited(id, it)).collect()
    }
}
