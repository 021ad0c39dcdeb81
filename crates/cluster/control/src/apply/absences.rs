//! Waiting for [absent](crate::absence) holders, and giving them up.

use regraft_store::{GroupId, quorum};

use super::{Checked, require};
use crate::command::{Fence, Refusal};
use crate::group::{Group, Holder, Kind, Stage};
use crate::ids::{CircuitId, NodeId};
use crate::node::Condition;
use crate::state::State;

impl State {
    pub(super) fn postpone(&mut self, fence: Fence, groups: Vec<GroupId>) -> Checked {
        let (id, circuit) = (fence.circuit, self.fenced(fence)?);
        let is_due = self.jobs()[&id.job].deadline_of(circuit) <= self.now_ms();
        let is_its = |&it: &GroupId| self.group(it).is_ok_and(|it| it.job == id.job);
        require(groups.iter().all(is_its), Refusal::NoSuchGroup)?;
        self.set_owner(id, None);
        if is_due {
            self.advance_groups(id, Stage::InUse, Stage::Retired);
        }
        let postponed = &mut self.tables.additions.absences.postponed;
        postponed.entry(id).or_default().extend(groups);
        Ok(())
    }

    fn is_of_running_job(&self, group: GroupId) -> bool {
        (self.group(group)).is_ok_and(|it| self.index.has_running_circuit(it.job))
    }

    pub(super) fn forfeit(&mut self, id: GroupId, node: NodeId) -> Checked {
        let group = self.group(id)?;
        let is_needed = group.unheard.contains(&node) || group.nodes().any(|it| it == node);
        if is_needed && self.is_of_running_job(id) && self.nodes().contains_key(&node) {
            let name = self.name_of(node).clone();
            let forfeits = &mut self.tables.additions.absences.forfeits;
            forfeits.entry(id).or_default().insert(name);
            self.edit_group(id, |group| group.account_for(node));
        }
        Ok(())
    }

    /// Does [`State::remove_node`], and notes which groups it is taken from unheard.
    pub(super) fn remove_unheard(&mut self, node: NodeId) -> Checked {
        let groups = self.index.load(node).groups.iter().copied();
        let is_awaited = |&it: &GroupId| self.groups()[&it].unheard.contains(&node);
        let awaited = Vec::from_iter(groups.filter(is_awaited));
        let name = self.nodes().get(&node).map(|it| it.profile.name.clone());
        self.remove_node(node)?;
        if !self.follows_first_rules() {
            // It may keep a seat for want of an heir.
            (awaited.iter()).for_each(|&it| self.edit_group(it, |it| it.account_for(node)));
            let forfeits = &mut self.tables.additions.absences.forfeits;
            (awaited.into_iter())
                .for_each(|it| forfeits.entry(it).or_default().extend(name.clone()));
        }
        Ok(())
    }

    pub(super) fn give_up(&mut self, node: NodeId, starts: u64) -> Checked {
        require(self.node(node)?.starts == starts, Refusal::Superseded)?;
        let since_ms = self.now_ms();
        self.edit_node(node, |it| {
            if it.is_up() {
                it.condition = Condition::Down { since_ms };
            }
        })?;
        self.tables.additions.absences.given_up.insert(node);
        let groups = self.index.load(node).groups.clone();
        groups.into_iter().try_for_each(|it| self.write_off(it))
    }

    /// Whether a user has removed `node`, or has given it up.
    pub(crate) fn is_written_off(&self, node: NodeId) -> bool {
        self.tables.additions.absences.given_up.contains(&node) || self.is_removed(node)
    }

    fn is_removed(&self, node: NodeId) -> bool {
        self.nodes().get(&node).is_some_and(|it| it.is_removed) && !self.follows_first_rules()
    }

    /// Has a running job's group wait for no holder that is given up, and any group for none that is removed.
    pub(super) fn write_off(&mut self, id: GroupId) -> Checked {
        for node in self.group(id)?.unheard.clone() {
            if self.is_written_off(node) {
                self.forfeit(id, node)?;
            }
            if self.is_removed(node) {
                self.edit_group(id, |group| group.account_for(node));
            }
        }
        Ok(())
    }

    /// Notes the regions that have no majority now that `node` is down.
    pub(super) fn note_interruptions(&mut self, node: NodeId) {
        let is_interrupted = |&id: &GroupId| {
            let group = &self.groups()[&id];
            matches!(group.kind, Kind::Region(_))
                && self.is_of_running_job(id)
                && !self.has_majority(group)
        };
        let groups = self.index.load(node).groups.iter().copied();
        let groups = Vec::from_iter(groups.filter(is_interrupted));
        self.tables.additions.absences.interrupted.extend(groups);
    }

    /// Whether `group` is searched, or is a region whose search has ended only because its circuit is postponed.
    fn is_still_to_be_read(&self, group: &Group) -> bool {
        let is_postponed = |place| {
            let job = group.job;
            (self.tables.additions.absences.postponed).contains_key(&CircuitId { job, place })
        };
        group.is_searched() || matches!(group.kind, Kind::Region(place) if is_postponed(place))
    }

    /// Its disk may have gone back. So its word is awaited anew on each group that is still to be read.
    pub(super) fn note_restart(&mut self, node: NodeId) {
        let starts = self.nodes()[&node].starts;
        for id in self.index.load(node).groups.clone() {
            let group = &self.groups()[&id];
            let seat = group.nodes().position(|it| it == node);
            if let Some(seat) = seat.filter(|_| self.is_still_to_be_read(group)) {
                self.edit_group(id, |group| group.seats[seat].note_restart(starts));
            }
        }
    }

    /// Whether `old` may alone have a saved record of `group`, since too few others have caught up since their start.
    pub(super) fn may_alone_have_saved(&self, group: &Group, old: &Holder) -> bool {
        let is_sure =
            |it: &&Holder| it.node != old.node && self.is_serving(it) && !it.has_restarted();
        let sure = group.seats.iter().filter(is_sure).count();
        self.is_still_to_be_read(group) && sure < group.peers_needed()
    }

    /// Forgets what no longer concerns any circuit.
    pub(super) fn tidy_absences(&mut self) {
        let mut absences = std::mem::take(&mut self.tables.additions.absences);
        // A hidden job may be had back.
        (absences.postponed)
            .retain(|id, _| self.index.running.contains(id) || self.is_hidden(id.job));
        (absences.given_up).retain(|&it| self.node(it).is_ok_and(|it| !it.is_up()));
        absences.interrupted.retain(|&id| {
            self.is_of_running_job(id) || self.group(id).is_ok_and(|it| self.is_hidden(it.job))
        });
        absences.forfeits.retain(|&id, names| {
            self.group(id).is_ok_and(|group| {
                let has_all = |it: &Holder| self.is_serving(it) && !it.has_restarted();
                let holders = group.seats.iter().filter(|it| has_all(it)).count();
                let is_whole = group.unheard.is_empty() && holders >= quorum(group.seats.len());
                (self.is_of_running_job(id) || self.is_hidden(group.job))
                    && (group.is_lost_by(names) || !is_whole)
            })
        });
        self.tables.additions.absences = absences;
    }
}
