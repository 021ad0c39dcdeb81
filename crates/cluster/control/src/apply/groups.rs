//! Placing groups, and moving their seats.

use std::collections::{BTreeMap, BTreeSet};

use regraft_circuit::Cost;
use regraft_store::planted::Bug;
use regraft_store::{GroupId, MAX_REPLICAS, Seat};

use super::{Checked, require, require_short, require_valid};
use crate::command::Refusal;
use crate::group::{Group, Holder, Kind, NewGroup, Purpose, Stage};
use crate::ids::{JobKey, NodeId};
use crate::job::Job;
use crate::state::State;
use crate::tables::MAX_BYTES;

impl State {
    fn require_room(&self, node: NodeId, group: &Group) -> Checked {
        require(self.node(node)?.takes_seats(), Refusal::Unfit)?;
        let fits = !group.is_searched() || group.bytes <= self.free_bytes(node);
        require(fits, Refusal::NoRoom(group.bytes))
    }

    /// A holder on `node` that has yet to copy `group`.
    fn newcomer(&self, node: NodeId, group: &Group, generation: u32) -> Checked<Holder> {
        self.require_room(node, group)?;
        require(group.log_holders().all(|it| it != node), Refusal::Unfit)?;
        Ok(Holder {
            node,
            generation,
            behind_since_ms: Some(self.now_ms()),
            reported: (0, 0),
            succeeds: false,
        })
    }

    fn holder(&self, group: GroupId, seat: Seat, generation: u32) -> Checked<Holder> {
        let holder = self.group(group)?.seats.get(seat.index()).copied();
        holder
            .filter(|it| it.generation == generation)
            .ok_or(Refusal::Superseded)
    }

    pub(super) fn attest(&mut self, id: GroupId, cost: Option<Cost>) -> Checked {
        let &Group { job, kind, .. } = self.group(id)?;
        require_valid(kind != Kind::Files, "a group of files has no mark")?;
        let job = self.tables.jobs.get_mut(&job).ok_or(Refusal::NoSuchJob)?;
        let may_have_lapsed = job.awaits_input();
        let mark = job.attested.entry(id).or_default();
        *mark = mark.iter().chain(&cost).min().copied();
        if may_have_lapsed {
            self.set_stage(id, Stage::Placed);
        }
        Ok(())
    }

    /// The groups of `job` that keep room for an input which is overdue.
    pub(crate) fn overdue_groups(&self, key: JobKey, job: &Job, now_ms: u64) -> Vec<GroupId> {
        if !job.awaits_input() || now_ms < job.deadline_ms() {
            return Vec::new();
        }
        let mut groups = self.index.groups_of_job(key);
        groups.retain(|it| self.groups()[it].kind == Kind::Bare && self.groups()[it].is_searched());
        groups
    }

    pub(super) fn lapse(&mut self, id: GroupId) -> Checked {
        let key = self.group(id)?.job;
        let job = self.jobs().get(&key).ok_or(Refusal::NoSuchJob)?;
        let overdue = self.overdue_groups(key, job, self.now_ms());
        require(overdue.contains(&id), Refusal::Superseded)?;
        self.set_stage(id, Stage::Retired);
        Ok(())
    }

    pub(super) fn place(&mut self, new: NewGroup, nodes: &[NodeId]) -> Checked {
        let NewGroup {
            id,
            job,
            name,
            purpose,
            bytes,
        } = new;
        require(self.jobs().contains_key(&job), Refusal::NoSuchJob)?;
        require_short([&name])?;
        let (its_job, kind) = match purpose {
            Purpose::Files => (job, Kind::Files),
            Purpose::Bare => (job, Kind::Bare),
            Purpose::Region(fence) => {
                self.fenced(fence)?;
                (fence.circuit.job, Kind::Region(fence.circuit.place))
            }
        };
        require_valid(its_job == job, "a group is of its circuit's job")?;
        if let Ok(placed) = self.group(id) {
            return require(
                (placed.job, placed.kind) == (job, kind) && placed.stage != Stage::Abandoned,
                Refusal::Superseded,
            );
        }
        // An empty group would take the place of one that its holders have yet to bring.
        require(
            !self.is_adopted(job) || kind == Kind::Bare,
            Refusal::Finished,
        )?;
        let distinct = BTreeSet::from_iter(nodes).len();
        let is_valid = distinct == nodes.len() && (1..=MAX_REPLICAS).contains(&distinct);
        require_valid(is_valid, "a group has one to five nodes, each once")?;
        require(bytes <= MAX_BYTES, Refusal::NoRoom(bytes))?;
        // A founder is older than every record, and so lacks none.
        let founder = |&node| Holder {
            node,
            generation: 0,
            behind_since_ms: None,
            reported: (0, 0),
            succeeds: false,
        };
        let group = Group {
            job,
            name,
            kind,
            bytes,
            stage: Stage::Placed,
            seats: nodes.iter().map(founder).collect(),
            former: BTreeMap::new(),
            survivors: Vec::new(),
            unheard: Vec::new(),
            is_partial: false,
            changed: 0,
        };
        nodes
            .iter()
            .try_for_each(|&node| self.require_room(node, &group))?;
        self.insert_group(id, group);
        Ok(())
    }

    /// Refused unless the other seats hold all that was saved, since the old holder may have the last copy.
    pub(super) fn reseat(
        &mut self,
        id: GroupId,
        seat: Seat,
        generation: u32,
        to: NodeId,
    ) -> Checked {
        let (old, group) = (self.holder(id, seat, generation)?, self.group(id)?);
        let peers = self.serving(group) - usize::from(self.is_serving(&old));
        require(peers >= group.peers_needed(), Refusal::TooFewPeers)?;
        let mut new = self.newcomer(to, group, generation.saturating_add(1))?;
        if Bug::InheritCatchUp.is_planted() {
            new.behind_since_ms = old.behind_since_ms;
        }
        let proposals = self.version().proposals;
        let is_awaited = !self.follows_first_rules()
            && self.may_alone_have_saved(group, &old)
            && !group.unheard.contains(&old.node);
        self.edit_group(id, |group| {
            group.seats[seat.index()] = new;
            group.former.insert(old.node, proposals);
            group.unheard.extend(is_awaited.then_some(old.node));
        });
        self.write_off(id)
    }

    pub(super) fn widen(&mut self, id: GroupId, node: NodeId) -> Checked {
        let group = self.group(id)?;
        require(
            (1..MAX_REPLICAS).contains(&group.seats.len()),
            Refusal::Superseded,
        )?;
        require(
            self.serving(group) == group.seats.len(),
            Refusal::TooFewPeers,
        )?;
        // Its generation shows readers who know of fewer seats that a majority is larger.
        let new = self.newcomer(node, group, 1)?;
        self.edit_group(id, |group| group.seats.push(new));
        Ok(())
    }

    pub(super) fn report(
        &mut self,
        id: GroupId,
        (seat, generation): (Seat, u32),
        is_caught_up: bool,
        order: (u64, u64),
    ) -> Checked {
        let holder = self.holder(id, seat, generation)?;
        let is_latest = order.0 == self.node(holder.node)?.starts && order >= holder.reported;
        require(is_latest, Refusal::Superseded)?;
        if order > holder.reported {
            let since_ms = holder.behind_since_ms.unwrap_or(self.now_ms());
            self.edit_group(id, |group| {
                let holder = &mut group.seats[seat.index()];
                (holder.behind_since_ms, holder.reported) =
                    ((!is_caught_up).then_some(since_ms), order);
                if is_caught_up {
                    let node = holder.node;
                    group.account_for(node);
                }
            });
        }
        Ok(())
    }

    pub(super) fn release(&mut self, id: GroupId, node: NodeId, left: u64) -> Checked {
        if let Some(&since) = self.group(id)?.former.get(&node) {
            require(since == left, Refusal::Superseded)?;
            self.edit_group(id, |group| {
                group.former.remove(&node);
                group.account_for(node);
            });
        }
        Ok(())
    }

    pub(super) fn succeed(&mut self, id: GroupId, generation: u32, nodes: &[NodeId]) -> Checked {
        let (_, old) = (self.holder(id, Seat(0), generation)?, self.group(id)?);
        require(!self.has_majority(old), Refusal::Superseded)?;
        let is_valid = [nodes.len(), BTreeSet::from_iter(nodes).len()] == [old.seats.len(); 2];
        require_valid(is_valid, "a successor has one node for each seat")?;
        let mut new = Group {
            survivors: Vec::new(),
            ..old.clone()
        };
        for ((seat, holder), &node) in (0..).map(Seat).zip(&mut new.seats).zip(nodes) {
            let (generation, is_serving) = (
                holder.generation.saturating_add(1),
                self.survives(old, holder),
            );
            require(!is_serving || node == holder.node, Refusal::Superseded)?;
            if !is_serving && !new.unheard.contains(&holder.node) {
                new.unheard.push(holder.node);
            }
            let is_back = old.former.contains_key(&node) && self.node(node)?.is_up();
            if node != holder.node {
                if !is_back {
                    self.newcomer(node, old, generation)?;
                }
                self.require_room(node, old)?;
                new.former.remove(&node);
                new.unheard.retain(|&it| it != node);
                new.former.insert(holder.node, self.version().proposals);
            }
            let survives = is_serving || is_back;
            new.survivors.extend(survives.then_some(seat));
            *holder = Holder {
                node,
                generation,
                behind_since_ms: (!survives).then_some(self.now_ms()),
                reported: (0, 0),
                succeeds: true,
            };
        }
        require(!new.survivors.is_empty(), Refusal::TooFewPeers)?;
        self.edit_group(id, |group| *group = new);
        Ok(())
    }
}
