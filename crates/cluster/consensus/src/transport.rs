//! How one node reaches another.

use std::{fmt, io};

use futures_util::future::BoxFuture;
use serde::{Deserialize, Serialize};

use crate::NodeId;

/// A node, and where it was last said to be.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Peer {
    /// Who it is.
    pub id: NodeId,
    /// Whatever its [`Transport`] needs. The log keeps it, so a node needs no list of the voters.
    pub address: String,
}

impl fmt::Display for Peer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.address)
    }
}

/// Calls between nodes that trust each other. They may be lost, late, repeated or out of order.
pub trait Transport: Send + Sync + 'static {
    /// Hands `request` to the [`Consensus::answer`](crate::Consensus::answer) of `to`, and returns its
    /// answer. It needs no retry, but must fail once `to` has been silent for a second or two: a large
    /// call has no other limit. [`io::ErrorKind::ConnectionRefused`] says that the node's process is gone.
    fn call<'a>(&'a self, to: &'a Peer, request: Vec<u8>) -> BoxFuture<'a, io::Result<Vec<u8>>>;

    /// The nodes that may be voters, as far as is known without the log. Only they can tell a few old disks that
    /// their cluster has grown.
    fn candidates(&self) -> Vec<Peer> {
        Vec::new()
    }

    /// Those of them that some node has named as voters, at the addresses that it had.
    fn voters(&self) -> Vec<Peer> {
        Vec::new()
    }
}
