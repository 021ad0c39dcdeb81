//! The fewest storing machines that drains may leave.

use std::collections::BTreeSet;

use regraft_store::MAX_REPLICAS;

use crate::command::Refusal;
use crate::ids::NodeId;
use crate::node::Node;
use crate::state::State;

impl State {
    /// The machines of the storing nodes that stay, and that `count`.
    fn staying_machines(&self, counts: impl Fn(NodeId, &Node) -> bool) -> BTreeSet<&String> {
        let staying = self
            .nodes()
            .iter()
            .filter(|(id, it)| it.keeps_seats() && counts(**id, it));
        staying.map(|it| &it.1.profile.machine).collect()
    }

    /// Fails if the member `id` runs, and too few storing machines would be up without it. Nothing is kept by
    /// refusing one that is down.
    pub(crate) fn check_floor(&self, id: NodeId) -> Result<(), Refusal> {
        let (node, others) = (
            &self.nodes()[&id],
            self.staying_machines(|it, node| it != id && node.is_up()),
        );
        let is_only_one = node.keeps_seats() && !others.contains(&node.profile.machine);
        let is_needed = node.is_up() && !node.is_draining && (is_only_one || self.seats_of(id) > 0);
        match is_needed && others.len() < MAX_REPLICAS {
            true => Err(Refusal::TooFewLeft(others.len())),
            false => Ok(()),
        }
    }

    /// The running nodes whose drains must be taken back, since too few others are left that are not dead. Those
    /// that have handed the least over come first.
    pub(crate) fn needed_leavers(&self, is_dead: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
        let is_leaving = |node: &Node| node.is_draining && node.is_up() && node.profile.stores;
        let mut leavers = Vec::from_iter(self.nodes().iter().filter(|it| is_leaving(it.1)));
        if leavers.is_empty() {
            return Vec::new();
        }
        leavers.sort_by_cached_key(|it| std::cmp::Reverse(self.seats_of(*it.0)));
        let mut machines = self.staying_machines(|id, _| !is_dead(id));
        leavers
            .retain(|it| machines.len() < MAX_REPLICAS && machines.insert(&it.1.profile.machine));
        leavers.into_iter().map(|it| *it.0).collect()
    }
}
