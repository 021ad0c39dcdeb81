//! openraft's forms of votes, entries and memberships.

use std::fmt;

use bytes::Bytes;
use openraft::alias::{EntryOf, LeaderIdOf, LogIdOf, SnapshotOf, StoredMembershipOf, VoteOf};
use openraft::vote::RaftTerm;
use openraft::{BasicNode, EntryPayload, SnapshotMeta};
use regraft_runtime::random::random;

use super::runtime::Runtime;
use crate::machine::AnyOutcome;
use crate::protocol::{Epoch, LogId, Members, Membership, NodeId, Term, Vote};
use crate::storage::{Entry, Payload, Snapshot};

openraft::declare_raft_types!(
    pub Types: D = Command, R = AnyOutcome, NodeId = NodeId, Term = Term, AsyncRuntime = Runtime
);

/// An encoded command.
#[derive(Debug, Clone)]
pub struct Command(pub Bytes);

impl fmt::Display for Command {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes", self.0.len())
    }
}

impl RaftTerm for Term {
    fn next(&self) -> Self {
        Self {
            number: self.number + 1,
            nonce: random(),
        }
    }

    fn as_u64(&self) -> Option<u64> {
        Some(self.number)
    }
}

impl From<Epoch> for LeaderIdOf<Types> {
    fn from(Epoch { term, leader }: Epoch) -> Self {
        Self {
            term,
            node_id: leader,
        }
    }
}

impl From<LeaderIdOf<Types>> for Epoch {
    fn from(id: LeaderIdOf<Types>) -> Self {
        Self {
            term: id.term,
            leader: id.node_id,
        }
    }
}

impl From<Vote> for VoteOf<Types> {
    fn from(vote: Vote) -> Self {
        Self {
            leader_id: vote.epoch.into(),
            committed: vote.is_elected,
        }
    }
}

impl From<VoteOf<Types>> for Vote {
    fn from(vote: VoteOf<Types>) -> Self {
        Self {
            epoch: vote.leader_id.into(),
            is_elected: vote.committed,
        }
    }
}

impl From<LogId> for LogIdOf<Types> {
    fn from(id: LogId) -> Self {
        Self::new(id.epoch.into(), id.index)
    }
}

impl From<LogIdOf<Types>> for LogId {
    fn from(id: LogIdOf<Types>) -> Self {
        Self {
            epoch: id.leader_id.into(),
            index: id.index,
        }
    }
}

impl From<&Members> for openraft::Membership<NodeId, BasicNode> {
    fn from(members: &Members) -> Self {
        let nodes = members
            .peers()
            .map(|it| (it.id, BasicNode::new(it.address)));
        let nodes = std::collections::BTreeMap::from_iter(nodes);
        Self::new(members.voters.clone(), nodes).expect("each voter has an address")
    }
}

impl From<&openraft::Membership<NodeId, BasicNode>> for Members {
    fn from(members: &openraft::Membership<NodeId, BasicNode>) -> Self {
        Self {
            voters: members.get_joint_config().clone(),
            addresses: members
                .nodes()
                .map(|(&id, node)| (id, node.addr.clone()))
                .collect(),
        }
    }
}

impl From<&Membership> for StoredMembershipOf<Types> {
    fn from(membership: &Membership) -> Self {
        Self::new(Some(membership.since.into()), (&*membership.members).into())
    }
}

impl From<Entry> for EntryOf<Types> {
    fn from(entry: Entry) -> Self {
        let payload = match entry.payload {
            Payload::Blank => EntryPayload::Blank,
            Payload::Command(bytes) => EntryPayload::Normal(Command(bytes)),
            Payload::Members(members) => EntryPayload::Membership((&*members).into()),
        };
        Self {
            log_id: entry.id.into(),
            payload,
        }
    }
}

impl From<EntryOf<Types>> for Entry {
    fn from(entry: EntryOf<Types>) -> Self {
        let payload = match entry.payload {
            EntryPayload::Blank => Payload::Blank,
            EntryPayload::Normal(Command(bytes)) => Payload::Command(bytes),
            EntryPayload::Membership(members) => Payload::Members(Members::from(&members).into()),
        };
        Self {
            id: entry.log_id.into(),
            payload,
        }
    }
}

impl From<Snapshot> for SnapshotOf<Types, Snapshot> {
    fn from(snapshot: Snapshot) -> Self {
        let meta = SnapshotMeta {
            last_log_id: Some(snapshot.last().into()),
            last_membership: (&snapshot.head.membership).into(),
        };
        Self { meta, snapshot }
    }
}
