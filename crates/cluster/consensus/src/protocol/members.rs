//! Who votes, and the steps by which that changes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{LogId, NodeId};
use crate::Peer;

/// How many voters a cluster of so many `machines` should have, each on its own.
///
/// From six on, a blackout ends by itself though one of them never returns, and from nine on, two.
pub fn voter_count(machines: usize) -> usize {
    match machines {
        8 => 7,
        _ => machines.min(9),
    }
}

/// The nodes that hold the log.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Members {
    /// One set, or during a change the old and the new. A decision takes a majority of each.
    pub voters: Vec<BTreeSet<NodeId>>,
    /// Where each voter and learner is.
    pub addresses: BTreeMap<NodeId, String>,
}

/// The members of a log from some entry on.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Membership {
    /// The entry that names them. It is in force in any log that holds it, committed or not.
    pub since: LogId,
    /// The members.
    pub members: Arc<Members>,
}

impl Members {
    /// Just these voters.
    pub fn new(voters: impl IntoIterator<Item = Peer>) -> Self {
        let addresses = BTreeMap::from_iter(voters.into_iter().map(|it| (it.id, it.address)));
        Self {
            voters: vec![addresses.keys().copied().collect()],
            addresses,
        }
    }

    /// The member `id`.
    pub fn peer(&self, id: NodeId) -> Option<Peer> {
        let address = self.addresses.get(&id)?.clone();
        Some(Peer { id, address })
    }

    /// Voters and learners.
    pub fn peers(&self) -> impl Iterator<Item = Peer> {
        self.addresses.keys().filter_map(|&id| self.peer(id))
    }

    /// Whether `id` is a voter or a learner.
    pub fn contains(&self, id: NodeId) -> bool {
        self.addresses.contains_key(&id)
    }

    /// Whether `id` is an old or a new voter.
    pub fn is_voter(&self, id: NodeId) -> bool {
        self.voters.iter().any(|voters| voters.contains(&id))
    }

    /// Whether there are voters, and each has an address.
    pub fn is_valid(&self) -> bool {
        let is_valid =
            |set: &BTreeSet<_>| !set.is_empty() && set.iter().all(|&id| self.contains(id));
        matches!(self.voters.len(), 1 | 2) && self.voters.iter().all(is_valid)
    }

    /// The next step towards `wanted`, if one can be taken. `is_ready` tells who is alive and caught up.
    ///
    /// ```text
    /// {a b c}  ─▶  {a b c} + learner d  ─▶  {a b c} and {a b d}  ─▶  {a b d}
    /// ```
    ///
    /// The gate relies on both sets being named in between, however little they differ, and on such a
    /// change ending only in its new set.
    pub fn next_step(
        &self,
        wanted: Option<&Self>,
        is_ready: impl Fn(NodeId) -> bool,
    ) -> Option<Self> {
        let present = self.voters.last()?;
        if self.voters.len() > 1 {
            return Some(Self::new(present.iter().filter_map(|&id| self.peer(id))));
        }
        let (wanted, mut next) = (wanted.filter(|it| it.is_valid())?, self.clone());
        next.addresses.retain(|id, _| present.contains(id));
        next.addresses.extend(wanted.addresses.clone());
        if next != *self {
            return Some(next);
        }
        let new = &wanted.voters[0];
        let can_decide = 2 * new.iter().filter(|&&id| is_ready(id)).count() > new.len();
        let have_caught_up = new.difference(present).all(|&id| is_ready(id));
        next.voters.push(new.clone());
        (new != present && can_decide && have_caught_up).then_some(next)
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub fn members(ids: impl IntoIterator<Item = u64>) -> Members {
        Members::new(ids.into_iter().map(|id| Peer {
            id: NodeId(id),
            address: format!("n{id}"),
        }))
    }

    #[test]
    fn a_voter_is_replaced_through_a_learner_and_a_joint_membership() {
        let (old, new) = (members([0, 1, 2]), members([0, 1, 3]));
        let learning = old.next_step(Some(&new), |_| false).unwrap();
        assert!(learning.contains(NodeId(3)) && learning.voters == old.voters);
        assert_eq!(learning.next_step(Some(&new), |id| id.0 != 3), None);
        assert_eq!(learning.next_step(Some(&new), |id| id.0 >= 2), None);
        assert_eq!(learning.next_step(Some(&old), |_| true).unwrap(), old);

        let joint = learning.next_step(Some(&new), |id| id.0 != 2).unwrap();
        assert_eq!(joint.voters, [old.voters[0].clone(), new.voters[0].clone()]);
        assert_eq!(joint.next_step(Some(&old), |_| true).unwrap(), new);
        assert_eq!(joint.next_step(None, |_| true).unwrap(), new);
        assert_eq!(new.next_step(Some(&new), |_| true), None);
        assert_eq!(new.next_step(Some(&members([])), |_| true), None);
    }
}
