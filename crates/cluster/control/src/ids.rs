//! The names that control gives.

use serde::{Deserialize, Serialize};

/// A member. No number is given twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u64);

impl NodeId {
    /// An order that has nothing to do with that of joining, in which neighbours often share a rack.
    pub(crate) fn shuffled(self) -> u64 {
        self.0.wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }
}

/// A random number that a data folder gets when it is made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FolderId(pub u64);

impl FolderId {
    /// Stands for the folder of a member that has seats and has never joined. Whichever it comes with is its own.
    pub const UNKNOWN: Self = Self(0);
}

/// A random name for a stretch of history. Each leader begins one, since from inside a whole restore looks
/// like a blackout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClusterEpoch(pub u64);

/// A job. Those of one epoch are numbered in the order of their submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct JobKey {
    /// The epoch in which it was submitted.
    pub epoch: ClusterEpoch,
    /// From zero.
    pub number: u64,
}

/// One circuit of one job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CircuitId {
    /// The job.
    pub job: JobKey,
    /// Its place in the job's list.
    pub place: u32,
}

/// How far a reader has followed control.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    /// Counts of different epochs cannot be compared.
    pub epoch: ClusterEpoch,
    /// How many proposals have been applied.
    pub proposals: u64,
    /// How often control has been [recovered](crate::Command::Recover).
    pub recoveries: u32,
}

impl Version {
    /// How many of its proposals are surely known to one who has read up to `since`.
    pub(crate) fn known(self, since: Option<Self>) -> u64 {
        since
            .filter(|it| it.epoch == self.epoch)
            .map_or(0, |it| it.proposals)
    }
}
