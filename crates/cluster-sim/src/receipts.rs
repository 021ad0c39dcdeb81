//! Promise 1, on the disks themselves. A reader misses a diff only once its last copy is gone, which takes
//! several faults in a row. This fails as soon as a receipt names a holder that has not synced the diff.

use std::path::Path;

use anyhow::{Result, ensure};
use regraft_diff::{DiffId, RewriteId};
use regraft_node::NodeName;
use regraft_simulator::Image;
use regraft_store::GroupId;

/// What the user has been told of a diff.
pub(crate) struct Receipt {
    pub group: GroupId,
    pub diff: DiffId,
    /// A log that has the diff spells out this ID. It lacks the diff's own.
    pub rewrite: RewriteId,
    pub holders: Vec<NodeName>,
}

impl Receipt {
    /// Takes all that the disk of `holder` has `synced`.
    pub fn check(&self, holder: &NodeName, synced: &Image) -> Result<()> {
        let (path, mark) = (format!("data/groups/{}/log", self.group), self.rewrite.0);
        let log = synced.file(Path::new(&path)).unwrap_or_default();
        ensure!(
            log.windows(mark.len()).any(|bytes| bytes == mark),
            "promise 1: {holder} is said to hold {}, and has not synced it",
            self.diff
        );
        Ok(())
    }
}
