//! Keeps faults within what the promises cover: no group, and not control, has lost more than two disks at
//! a time, and enough machines stay.

use std::collections::BTreeSet;
use std::rc::Rc;

use regraft_consensus::Role;
use regraft_control::{Holder, State};
use regraft_controller::split_contact;
use regraft_node::NodeName;

use crate::Fault;
use crate::shared::{Fate, Shared};

const MAX_LOST_DISKS: usize = 2;
/// With fewer voters, a blackout cannot end without all of them.
const VOTERS_THAT_SPARE_ONE: usize = 7;

pub(crate) struct Losses {
    shared: Rc<Shared>,
    /// The nodes whose disks were wiped, rolled back or destroyed, and have not been made good.
    lost: BTreeSet<NodeName>,
}

fn name<'a>(state: &'a State, holder: &Holder) -> &'a str {
    &state.nodes()[&holder.node].profile.name
}

impl Losses {
    pub fn new(shared: Rc<Shared>) -> Self {
        Self {
            shared,
            lost: BTreeSet::new(),
        }
    }

    pub fn note(&mut self, node: &NodeName) {
        self.lost.insert(node.clone());
        (self.shared.history.borrow_mut().copies).note_loss(node.as_str());
    }

    /// The voters, as each running one knows them.
    fn voters(&self) -> Vec<Vec<String>> {
        let known = self.shared.nodes.values().filter_map(|view| {
            let log = view.borrow().status.as_ref()?.control.log.clone();
            let names = log
                .voters
                .iter()
                .map(|it| split_contact(&it.address).0.into());
            matches!(log.role, Role::Leader | Role::Follower).then(|| names.collect())
        });
        known.collect()
    }

    /// Whether all that `node` had is on it again, or on others in its place.
    fn is_made_good(&self, state: &State, node: &NodeName) -> bool {
        let (view, voters) = (self.shared.nodes[node].borrow(), self.voters());
        let status = view.status.as_ref().filter(|it| it.is_ready());
        let has_log = status.is_some_and(|it| {
            matches!(it.control.log.role, Role::Leader | Role::Follower)
                && it.control.log.leader.is_some()
        });
        let may_vote = voters.is_empty() || voters.iter().flatten().any(|it| it == node.as_str());
        let has_groups = state.groups().iter().all(|(&id, group)| {
            group
                .seats
                .iter()
                .all(|it| name(state, it) != node.as_str())
                || status.is_some_and(|it| it.group(id).is_some())
        });
        let is_whole = state
            .groups()
            .values()
            .flat_map(|it| &it.seats)
            .all(|it| it.behind_since_ms.is_none());
        (has_log || !may_vote) && has_groups && is_whole
    }

    /// Whether `fault` may strike `node` now.
    pub fn allow(&mut self, fault: Fault, node: &NodeName) -> bool {
        let is_lost = |it: &&NodeName| {
            self.shared.control(|state| self.is_made_good(state, it)) != Some(true)
        };
        self.lost = self.lost.iter().filter(is_lost).cloned().collect();
        let lost = BTreeSet::from_iter(self.lost.iter().chain([node]).map(NodeName::as_str));
        let history = self.shared.history.borrow();
        // A seat that has moved is a lost disk too.
        let is_covered = history.control.as_ref().is_some_and(|state| {
            let is_lost = |it: &&Holder| {
                lost.contains(name(state, it)) || it.generation > 0 && it.behind_since_ms.is_some()
            };
            (state.groups().values()).all(|it| {
                it.seats.iter().filter(is_lost).count() <= it.seats.len().saturating_sub(1) / 2
            })
        });
        let fates = || {
            self.shared
                .nodes
                .values()
                .map(|it| (it.borrow().fate, it.borrow().member.store))
        };
        let staying = fates().filter(|&it| it == (Fate::Member, true)).count();
        let voters = self.shared.voters.get();
        let may_lose = is_covered && lost.len() <= MAX_LOST_DISKS.min(voters / 2);
        let is_member = self.shared.nodes[node].borrow().fate == Fate::Member;
        match fault {
            Fault::Wipe | Fault::RollBack => may_lose,
            Fault::Destroy => {
                may_lose
                    && is_member
                    && staying > VOTERS_THAT_SPARE_ONE
                    && voters >= VOTERS_THAT_SPARE_ONE
                    && self
                        .lost
                        .iter()
                        .all(|it| self.shared.nodes[it].borrow().fate != Fate::Gone)
            }
            Fault::Drain => is_member && staying > 5,
            Fault::ZoneLoss => {
                fates().all(|it| it != (Fate::Gone, true))
                    && voters == 9
                    && history
                        .control
                        .as_ref()
                        .is_some_and(|it| it.health() == Default::default())
            }
            _ => true,
        }
    }
}
