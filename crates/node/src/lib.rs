//! Sockets, TLS, timers and the store's client.
//!
//! A [`Host`] runs one node's replicas, and a [`Client`] reaches the replicas of any group. Without
//! a cluster, [`Host::in_process`] gives both with one replica for each group and no sockets.
//! Searching and extraction plug in as a [`Service`].

#![cfg_attr(test, allow(clippy::disallowed_methods, clippy::disallowed_types))]

mod catalogue;
mod client;
mod cluster;
mod host;
pub mod memory_limit;
mod metrics;
mod network;
mod protocol;
mod status;
mod testimony;
#[doc(hidden)]
pub mod testing;
mod transport;

pub use bytes::Bytes;
pub use catalogue::{Catalogue, GroupSpec, Job, Listing};
pub use client::{Berth, Borrowed, Client};
pub use cluster::{
    Cluster, ClusterError, DEFAULT_PORT, MAX_NODES, Member, NodeName, parse_hosts, storing_machines,
};
pub use futures_util::future::BoxFuture;
pub use host::{GroupHandle, Host, Service, StartError};
pub use protocol::Error;
pub use status::{Diffs, GroupStatus, HeldGroup, Holdings, NodeStatus, Reading};
pub use transport::MAX_MESSAGE_BYTES;
#[doc(hidden)]
pub use transport::fuzz;
