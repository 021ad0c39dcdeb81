//! openraft's traits and types, in terms of this crate's.

mod log_store;
mod network;
mod runtime;
mod state_machine;
mod types;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use openraft::SnapshotPolicy;
use tokio::sync::OwnedMutexGuard;

pub use types::{Command, Types};

use crate::node::Node;

pub const HEARTBEAT: Duration = Duration::from_millis(200);
/// How long an answered heartbeat keeps a leader in office, and its follower from voting for another.
///
/// A follower stands once it has heard nothing for this, and then for a random time between
/// [`LEAST_ELECTION_DELAY`] and this. So a busy node may stall for 2 s, and a silent leader is replaced in
/// 2.8 s, unless its process is seen to be gone. One that can send but not hear first takes 1.8 s to step down, which makes 4.6 s.
pub const LEASE: Duration = Duration::from_millis(1400);
const LEAST_ELECTION_DELAY: Duration = Duration::from_millis(800);
/// For each so many bytes between snapshots, one older entry is kept for followers that lag.
const BYTES_PER_SPARE_ENTRY: usize = 256;

pub type Raft = openraft::Raft<Types, state_machine::Applier>;

/// Runs Raft on a node that has passed the gate. `turn` is given up when it has applied its last entry.
pub async fn start(node: &Arc<Node>, turn: OwnedMutexGuard<()>) -> io::Result<Raft> {
    let ms = |time: Duration| time.as_millis() as u64;
    let config = openraft::Config {
        heartbeat_interval: ms(HEARTBEAT),
        election_timeout_min: ms(LEAST_ELECTION_DELAY),
        election_timeout_max: ms(LEASE),
        enable_pre_vote: Some(true),
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: (node.config.compact_after_bytes / BYTES_PER_SPARE_ENTRY)
            as u64,
        // A chunk fails on silence.
        install_snapshot_timeout: ms(Duration::from_secs(600)),
        // A wiped learner catches up only as far as the voters that it hears.
        allow_log_reversion: Some(true),
        ..openraft::Config::default()
    };
    let config = Arc::new(config.validate().expect("the timeouts fit together"));
    let network = network::Network::new(node.clone());
    let applier = state_machine::Applier {
        node: node.clone(),
        _turn: turn,
    };
    let raft = Raft::new(
        node.id(),
        config,
        network,
        log_store::LogStore(node.clone()),
        applier,
    );
    raft.await.map_err(io::Error::other)
}
