//! Names of groups, blobs, replicas and their starts.

use std::fmt;
use std::str::FromStr;

use regraft_diff::content_hash;
use serde::{Deserialize, Serialize};

/// The most replicas that a group has.
pub const MAX_REPLICAS: usize = 5;

/// Names a group: one circuit of one job, or its files, on its replicas.
///
/// A circuit's group is named by the hash of its [`Root`](crate::Root), so two replicas can never
/// accept different roots.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupId(pub [u8; 16]);

impl GroupId {
    /// The group that lists the jobs. It holds notes and no circuit.
    pub const CATALOGUE: Self = Self([0; 16]);
}

impl fmt::Display for GroupId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

impl fmt::Debug for GroupId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl FromStr for GroupId {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u128::from_str_radix(text, 16).map(|number| Self(number.to_be_bytes()))
    }
}

/// The hash of a cluster's ID.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ClusterTag(pub [u8; 16]);

impl ClusterTag {
    /// The tag of the cluster with this ID.
    pub fn of(id: &str) -> Self {
        Self(content_hash(b'C', id.as_bytes()))
    }
}

/// The content hash of a blob.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlobId(pub [u8; 16]);

impl BlobId {
    /// The ID of the blob that holds `bytes`.
    pub fn of(bytes: &[u8]) -> Self {
        Self(content_hash(b'B', bytes))
    }
}

/// A replica's place in its group's list of machines, from zero.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Seat(pub u8);

impl Seat {
    /// The seat as an index.
    pub fn index(self) -> usize {
        usize::from(self.0)
    }
}

/// A random number that a node draws each time it starts.
///
/// The replicas of one process may share it, but no group may be opened twice under the same one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StartId(pub u64);

/// A majority of a group's `size` replicas. Any majority includes a holder of each saved record.
pub fn quorum(size: usize) -> usize {
    size / 2 + 1
}
