//! Sockets, TLS, timers and the store's client.
//!
//! A [`Host`] runs one node's replicas, and a [`Client`] reaches the replicas of any group. Without
//! a cluster, [`Host::in_process`] gives both with one replica for each group and no sockets.
//! Searching and extraction plug in as a [`Service`].

#![cfg_attr(test, allow(clippy::disallowed_methods, clippy::disallowed_types))]

mod client;
mod cluster;
mod host;
pub mod memory_limit;
mod metrics;
mod network;
mod protocol;
mod spec;
mod status;
#[doc(hidden)]
pub mod testing;
mod transport;

pub use bytes::Bytes;
pub use client::{Borrowed, Client, Vouched, VouchedBest, have_seats_moved};
pub use cluster::{
    Address, Cluster, ClusterError, DEFAULT_PORT, MAX_NODES, Member, NodeName, parse_hosts,
    storing_machines,
};
pub use futures_util::future::BoxFuture;
#[doc(hidden)]
pub use host::check_seats_file;
pub use host::membership::{Import, JobIds, Startup};
#[doc(hidden)]
pub use host::membership::{check_member_file, sample_member_files};
pub use host::room::{plain_replica_bytes, replica_bytes};
pub use host::{GroupHandle, Host, Service, StartError, jobs_to_undelete, remove_group_folder};
pub use protocol::Error;
pub use regraft_control::{Kind, Purpose, Seating};
pub use spec::GroupSpec;
pub use status::{ControlStatus, GroupStatus, Holdings, NodeStatus, Reading};
pub use transport::MAX_MESSAGE_BYTES;
#[doc(hidden)]
pub use transport::fuzz;
