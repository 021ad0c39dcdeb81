//! Control's state and nodes, as the log knows them.

use regraft_consensus::{NodeId, Peer, StateMachine};
use regraft_control::{Outcome, Proposal, State};
use regraft_store::BlobId;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(crate) struct Machine(pub State);

impl StateMachine for Machine {
    type Command = Proposal;
    type Outcome = Vec<Outcome>;

    fn apply(&mut self, proposal: Proposal) -> Vec<Outcome> {
        self.0.apply(proposal)
    }
}

/// The node `name` as a voter. That comes of its name, since the first voters need it before any has joined.
///
/// Its address is a *contact*, `NAME@HOST:PORT`, so that a caller may know better where the node is.
pub fn peer_of(name: &str, address: &str) -> Peer {
    let hash = u128::from_le_bytes(BlobId::of(name.as_bytes()).0);
    Peer {
        id: NodeId(hash as u64),
        address: format!("{name}@{address}"),
    }
}

/// The name and the address in a [contact](peer_of).
pub fn split_contact(contact: &str) -> (&str, &str) {
    contact.split_once('@').unwrap_or(("", contact))
}
