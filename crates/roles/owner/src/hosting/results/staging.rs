//! What a node gives to the checking of one circuit.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::ensure;
use regraft_files::Staged;
use regraft_runtime::memory::resident_bytes;
use regraft_runtime::sync::Mutex;
use tokio::sync::Notify;

use super::timeline::Timeline;
use crate::hosting::Node;
use crate::hosting::tenure::NodeFault;
use crate::{Observer, Original, Target};

/// Where a result is staged on a node, and what the node hears of its circuit.
pub(super) struct Staging {
    pub node: Arc<Node>,
    pub original: Original,
    pub paths: [PathBuf; 2],
    pub spoilt: Notify,
    pub submitted_ms: u64,
    pub timeline: Mutex<Timeline>,
}

impl Staging {
    pub fn job_ms(&self) -> u64 {
        self.node
            .client
            .control()
            .now_ms()
            .saturating_sub(self.submitted_ms)
    }
}

impl Target for Staging {
    fn original(&self) -> &Original {
        &self.original
    }

    fn circuit_path(&self) -> &Path {
        &self.paths[0]
    }

    fn proof_path(&self) -> &Path {
        &self.paths[1]
    }

    fn keep_up(&self, _: &Staged) {}

    fn spoil(&self) {
        self.spoilt.notify_one();
    }
}

impl Observer for Staging {
    fn admit_diffs(&self) -> anyhow::Result<()> {
        let has_room = resident_bytes().is_none_or(|it| it < self.node.ceiling_bytes / 8 * 7);
        ensure!(has_room, NodeFault::Memory);
        Ok(())
    }

    fn removed(&self, two_qubit: i64) {
        self.timeline.lock().add(self.job_ms(), two_qubit);
    }
}
