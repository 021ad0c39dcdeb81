//! What the workers of one process know about one job.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};

use regraft_control::{JobKey, Opening};
use regraft_controller::Link;
use regraft_node::{Client, GroupSpec};
use regraft_rules::LibraryId;
use regraft_runtime::collections::HashSet;
use regraft_runtime::sync::Mutex;

/// A group whose notes hold rewrites, and their library once that is known.
type RewriteHolder = (GroupSpec, Arc<tokio::sync::OnceCell<Option<LibraryId>>>);

/// A job that has an open region. Its times count from its submission.
pub(crate) struct OpenJob {
    pub key: JobKey,
    pub priority: i32,
    pub seed: u64,
    control: Arc<Link>,
    submitted_ms: u64,
    /// Whether it has been deleted, or the node has stopped.
    pub closed: AtomicBool,
    /// When its last search ends.
    pub end_ms: AtomicU64,
    /// The groups that hold the rewrites that the job starts from.
    pub rewrite_holders: Mutex<Vec<RewriteHolder>>,
    /// The libraries for which those have been asked for.
    pub primed: Mutex<HashSet<LibraryId>>,
}

impl OpenJob {
    /// The job of `opening`.
    pub fn new(client: &Client, opening: &Opening) -> Self {
        Self {
            key: opening.circuit.job,
            priority: opening.priority,
            seed: opening.terms.seed,
            control: client.control().clone(),
            submitted_ms: opening.submitted_ms,
            closed: AtomicBool::new(false),
            end_ms: AtomicU64::new(0),
            rewrite_holders: Mutex::default(),
            primed: Mutex::default(),
        }
    }

    /// Its time at a moment of the cluster's.
    pub fn time_at(&self, cluster_ms: u64) -> u64 {
        cluster_ms.saturating_sub(self.submitted_ms)
    }

    pub fn now_ms(&self) -> u64 {
        self.time_at(self.control.now_ms())
    }
}
