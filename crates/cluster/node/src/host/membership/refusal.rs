//! A node whose folder is refused exits, and then looks like any that is down. So it tells the voters first,
//! and `status` learns from them that the folder must be kept, and that starting it again is no use.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use regraft_consensus::Role;
use regraft_control::State;
use regraft_controller::{Controller, split_contact};

use super::Ask;
use crate::protocol::Call;
use crate::{Host, NodeName};

/// A voter that is too busy to answer delays the exit by this.
const PATIENCE: Duration = Duration::from_secs(3);

/// How often `node` has joined, by this voter's log. A refusal holds until that changes.
fn joins(controller: &Controller, node: &NodeName) -> Option<u64> {
    let count = |state: &State| Some(state.nodes()[&state.node_named(node.as_str())?].starts);
    controller.glance(count).flatten()
}

impl Host {
    /// Stops, since its folder is from another history. Nobody need hear of one that stores nothing.
    pub(super) async fn stop_as_refused(&self, cause: &str) {
        let network = self.network().filter(|_| self.stores());
        if let Some((network, controller)) = network.zip(self.controller()) {
            let own = controller.status().borrow().voters.clone();
            let contacts = own.into_iter().map(|it| it.address);
            let mut voters = BTreeSet::<NodeName>::new();
            for contact in contacts.chain(network.control.learnt()) {
                let (name, address) = split_contact(&contact);
                network.learn_text(name, address);
                voters.extend(name.parse());
            }
            let client = self.client().with_patience(PATIENCE);
            let notice = || Call::Membership(Ask::Refused(self.name().clone()));
            let calls = Vec::from_iter(voters.iter().map(|it| client.call(it, notice())));
            join_all(calls).await;
        }
        self.stop(cause.into());
    }

    pub(super) fn note_refusal(&self, controller: &Controller, node: NodeName) {
        let joins = joins(controller, &node);
        self.0.membership.refused.lock().insert(node, joins);
    }

    /// See [`ControlStatus::refused`](crate::ControlStatus::refused).
    pub(super) fn refused_nodes(&self, controller: &Controller) -> BTreeSet<NodeName> {
        // The log of any other would never show that a node has joined since.
        let votes = matches!(
            controller.status().borrow().role,
            Role::Leader | Role::Follower | Role::Waiting
        );
        let mut refused = self.0.membership.refused.lock();
        refused.retain(|node, then| votes && joins(controller, node) == *then);
        refused.keys().cloned().collect()
    }
}
