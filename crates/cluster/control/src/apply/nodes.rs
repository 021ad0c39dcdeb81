//! Joining and leaving.

use super::{Checked, require, require_at_most, require_short};
use crate::command::{Applied, Refusal};
use crate::ids::{FolderId, NodeId};
use crate::node::{Condition, Node, Profile};
use crate::state::State;
use crate::tables::FORGOTTEN;
use crate::views::Seated;

/// Twice the largest cluster, since dead storing nodes stay members for a while.
const MAX_MEMBERS: usize = 20_000;
/// As many as a large cluster file lists. Removed nodes and forgotten workers each have so many.
const MAX_DEPARTED: usize = 2_000;

impl State {
    pub(super) fn edit_node(&mut self, id: NodeId, work: impl FnOnce(&mut Node)) -> Checked {
        self.node(id)?;
        let node = self.tables.nodes.get_mut(&id).expect("it was looked up");
        let before = node.clone();
        work(node);
        let has_gone = before.is_up() && !node.is_up();
        if *node != before {
            self.touch(id);
            self.touch_search();
        }
        if has_gone && !self.follows_first_rules() {
            self.note_interruptions(id);
        }
        Ok(())
    }

    pub(super) fn join(&mut self, mut profile: Profile, starts: u64) -> Checked<Applied> {
        let is_near = |it: &&Profile| it.name != profile.name && it.host() == profile.host();
        let mut near = self.nodes().values().map(|it| &it.profile).filter(is_near);
        if let Some(named) = near.find(|it| it.names_machine() && !profile.names_machine()) {
            profile.machine.clone_from(&named.machine);
        }
        let applied = self.admit(profile.clone(), starts)?;
        self.share_machine_name(&profile)?;
        Ok(applied)
    }

    pub(super) fn take_back(&mut self, profile: Profile, starts: u64) -> Checked<Applied> {
        let mut removed = self.tables.departed.iter().filter(|it| it.1 != FORGOTTEN);
        require(removed.all(|it| it.0 != profile.name), Refusal::NoSuchNode)?;
        self.join(profile, starts)
    }

    /// No number is given twice, and its circuits get new epochs. So nothing that it still sends counts.
    pub(super) fn forget(&mut self, id: NodeId, starts: u64) -> Checked {
        let Some(node) = self.nodes().get(&id) else {
            return require(id.0 < self.tables.joined, Refusal::NoSuchNode);
        };
        let is_same = node.starts == starts && self.stores_nothing(id);
        require(is_same && !node.is_removed, Refusal::Superseded)?;
        self.note_departure(node.profile.name.clone(), FORGOTTEN);
        self.depose(id);
        self.tables.nodes.remove(&id);
        self.touch_search();
        Ok(())
    }

    fn note_departure(&mut self, name: String, starts: u64) {
        let departed = &mut self.tables.departed;
        departed.push((name, starts));
        let is_alike = |it: &(String, u64)| (it.1 == FORGOTTEN) == (starts == FORGOTTEN);
        if departed.iter().filter(|it| is_alike(it)).count() > MAX_DEPARTED {
            departed.extract_if(.., |it| is_alike(it)).next();
        }
    }

    /// Keeps a host from counting as one machine under its address, and as another under the name in `named`.
    fn share_machine_name(&mut self, named: &Profile) -> Checked {
        let lacks_it = |it: &Profile| {
            named.names_machine() && !it.names_machine() && it.host() == named.host()
        };
        let unnamed = self.nodes().iter().filter(|(_, it)| lacks_it(&it.profile));
        for id in Vec::from_iter(unnamed.map(|(&id, _)| id)) {
            self.edit_node(id, |node| node.profile.machine.clone_from(&named.machine))?;
            for group in self.index.load(id).groups.clone() {
                // That tells its holders.
                self.edit_group(group, |_| ());
            }
        }
        Ok(())
    }

    fn admit(&mut self, profile: Profile, starts: u64) -> Checked<Applied> {
        require_short([&profile.name, &profile.address, &profile.machine])?;
        require_short(&profile.zone)?;
        let next = starts.saturating_add(1);
        if let Some(id) = self.node_named(&profile.name) {
            return self
                .rejoin(id, profile, starts)
                .map(|()| Applied::Node(id, next));
        }
        require_at_most(self.nodes().len() + 1, MAX_MEMBERS, "nodes")?;
        if let Some(&(_, had)) = self.tables.departed.iter().find(|it| it.0 == profile.name) {
            require(had == starts, Refusal::Restarted(had))?;
        }
        self.tables.departed.retain(|it| it.0 != profile.name);
        let id = self.add_node(profile, Condition::Up, next);
        Ok(Applied::Node(id, next))
    }

    fn add_node(&mut self, profile: Profile, condition: Condition, starts: u64) -> NodeId {
        let id = NodeId(self.tables.joined);
        self.tables.joined = id.0.saturating_add(1);
        let node = Node {
            profile,
            condition,
            is_draining: false,
            is_removed: false,
            starts,
            changed: 0,
        };
        self.tables.nodes.insert(id, node);
        self.touch_search();
        id
    }

    /// The member in a `seat` that was found. If there is none it is added, as down, and says the rest if it joins.
    pub(super) fn member_for(&mut self, seat: &Seated) -> NodeId {
        if let Some(id) = self.node_named(&seat.name) {
            return id;
        }
        let profile = Profile {
            name: seat.name.clone(),
            address: seat.address.clone(),
            machine: seat.machine.clone(),
            zone: None,
            folder: FolderId::UNKNOWN,
            memory_bytes: 0,
            stores: true,
            threads: 0,
        };
        let departure = self.tables.departed.iter().find(|it| it.0 == seat.name);
        let (starts, since_ms) = (departure.map(|it| it.1), self.now_ms());
        let id = self.add_node(profile, Condition::Down { since_ms }, starts.unwrap_or(0));
        let entry = self.tables.nodes.entry(id);
        entry.and_modify(|it| {
            (it.is_removed, it.is_draining) = (starts.is_some(), starts.is_some())
        });
        id
    }

    fn rejoin(&mut self, id: NodeId, profile: Profile, starts: u64) -> Checked {
        let (now_ms, node) = (self.now_ms(), &self.nodes()[&id]);
        let is_second = node.is_up() && node.profile.address != profile.address;
        require(!is_second, Refusal::NameInUse(node.profile.address.clone()))?;
        require(node.starts == starts, Refusal::Restarted(node.starts))?;
        let is_first_rule = self.follows_first_rules();
        let is_late = node.profile.folder == FolderId::UNKNOWN && !is_first_rule;
        let (is_same, is_replaced) = (
            node.profile == profile,
            node.profile.folder != profile.folder && !is_late,
        );
        if node.is_removed {
            self.tables.departed.retain(|it| it.0 != profile.name);
            let entry = self.tables.nodes.entry(id);
            entry.and_modify(|it| (it.is_removed, it.is_draining) = (false, false));
        }
        self.edit_node(id, |node| {
            if !node.is_up() {
                node.condition = Condition::Up;
            }
            node.starts = starts.saturating_add(1);
            node.is_draining &= !is_replaced;
            node.profile = profile;
        })?;
        // So one epoch of a circuit is one process.
        self.depose(id);
        if !self.follows_first_rules() {
            self.note_restart(id);
        }
        if is_same {
            return Ok(());
        }
        // Even an edit that changes nothing tells the group's other holders of the new profile.
        for group in self.index.load(id).groups.clone() {
            self.edit_group(group, |group| {
                for seat in group
                    .seats
                    .iter_mut()
                    .filter(|it| is_replaced && it.node == id)
                {
                    seat.generation = seat.generation.saturating_add(1);
                    (seat.behind_since_ms, seat.succeeds) = (Some(now_ms), false);
                }
                // A folder that has only lost its name still has its logs. It says so once they are merged, or gone.
                if is_replaced && is_first_rule {
                    group.account_for(id);
                }
            });
        }
        Ok(())
    }

    pub(super) fn drain(&mut self, id: NodeId, starts: u64) -> Checked {
        require(self.node(id)?.starts == starts, Refusal::Superseded)?;
        if !self.follows_first_rules() {
            self.check_floor(id)?;
        }
        self.edit_node(id, |it| it.is_draining = true)
    }

    pub(super) fn stay(&mut self, id: NodeId, starts: u64) -> Checked {
        require(self.node(id)?.starts == starts, Refusal::Superseded)?;
        self.edit_node(id, |it| it.is_draining = false)
    }

    fn depose(&mut self, node: NodeId) {
        for circuit in self.index.load(node).circuits.clone() {
            self.set_owner(circuit, None);
        }
    }

    /// One that is up must have merged its former logs. One that is down is not waited for.
    pub(super) fn remove_node(&mut self, id: NodeId) -> Checked {
        let Some(node) = self.nodes().get(&id) else {
            return require(id.0 < self.tables.joined, Refusal::NoSuchNode);
        };
        let needed = match node.is_up() {
            true => self.groups_to_hand_over(id).count(),
            false => self.seats_of(id),
        };
        require(needed == 0, Refusal::StillHolds(needed))?;
        require(node.is_draining || !node.is_up(), Refusal::Superseded)?;
        let name = (!node.is_removed).then(|| (node.profile.name.clone(), node.starts));
        for group in self.index.load(id).groups.clone() {
            if self.groups()[&group].former.contains_key(&id) {
                self.edit_group(group, |group| {
                    group.former.remove(&id);
                    group.account_for(id);
                });
            }
        }
        self.depose(id);
        if let Some((name, starts)) = name {
            self.note_departure(name, starts);
        }
        if self.index.load(id).groups.is_empty() {
            self.tables.nodes.remove(&id);
        } else {
            let since_ms = self.now_ms();
            let _or_removed_already = self.edit_node(id, |node| {
                node.condition = Condition::Down { since_ms };
                (node.is_removed, node.is_draining) = (true, true);
            });
        }
        self.touch_search();
        Ok(())
    }
}
