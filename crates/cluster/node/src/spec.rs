//! A group, and the nodes at which to look for it.

use regraft_control::Seating;
use regraft_runtime::collections::HashSet;
use regraft_store::{Generations, GroupId, MAX_REPLICAS, Seat};
use serde::{Deserialize, Serialize};

use crate::NodeName;

/// A group and its replicas at some time. Seats move, so a [`Client`](crate::Client) takes them as a hint.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GroupSpec {
    /// The group.
    pub id: GroupId,
    /// The node in each seat.
    pub replicas: Vec<NodeName>,
}

impl GroupSpec {
    /// `None` if `seating` has too many seats, or a name that no node can have.
    pub fn of(seating: &Seating) -> Option<Self> {
        let replicas = seating.seats.iter().map(|it| it.name.parse().ok());
        let replicas: Vec<_> = replicas.collect::<Option<_>>()?;
        (replicas.len() <= MAX_REPLICAS).then_some(Self {
            id: seating.group,
            replicas,
        })
    }

    /// The seat of `node`, if it holds a replica.
    pub fn seat_of(&self, node: &NodeName) -> Option<Seat> {
        self.seats()
            .find(|(_, name)| *name == node)
            .map(|(seat, _)| seat)
    }

    /// Each seat with its node.
    pub fn seats(&self) -> impl Iterator<Item = (Seat, &NodeName)> {
        (0..=u8::MAX).map(Seat).zip(&self.replicas)
    }

    /// Whether it names one to five nodes, each once.
    pub fn is_valid(&self) -> bool {
        let distinct = self.replicas.iter().collect::<HashSet<_>>().len();
        distinct == self.replicas.len() && (1..=MAX_REPLICAS).contains(&distinct)
    }
}

pub(crate) fn generations_of(seating: &Seating) -> Generations {
    Generations(std::array::from_fn(|seat| {
        seating.seats.get(seat).map_or(0, |it| it.generation)
    }))
}
