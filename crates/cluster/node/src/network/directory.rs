//! Where the nodes are: by the cluster file, and by what control has said.
//!
//! The file's address comes first, since this machine may reach a node otherwise than its peers do.
//! Control's is tried beside it, since the file may be out of date.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::Duration;

use regraft_runtime::time::Instant;

use crate::{Address, Cluster, ClusterError, Member, NodeName};

/// How soon a changed file that could not be used is read again.
const REREAD_PAUSE: Duration = Duration::from_millis(if cfg!(test) { 20 } else { 500 });

/// What changes when a file is written, replaced, or made readable.
type Stamp = (u64, u64, i64, i64);

/// See the module.
pub(super) struct Directory {
    cluster: Arc<Cluster>,
    /// The file's when it was last read.
    stamp: Option<Stamp>,
    /// When that was, if it was of no use.
    failed: Option<Instant>,
    pub learnt: BTreeMap<NodeName, Address>,
    /// The nodes whose address in the file is newer than control's.
    edited: BTreeSet<NodeName>,
    /// Where nodes have answered that were not sought there.
    met: BTreeMap<NodeName, Address>,
    /// How many members control has, if it has said so.
    pub members: Option<usize>,
}

impl Directory {
    pub fn new(cluster: &Cluster) -> Self {
        Self {
            cluster: Arc::new(cluster.clone()),
            stamp: None,
            failed: None,
            learnt: BTreeMap::new(),
            edited: BTreeSet::new(),
            met: BTreeMap::new(),
            members: None,
        }
    }

    /// The cluster file, read again if it has changed.
    pub fn cluster(&mut self) -> Arc<Cluster> {
        let stamp = |file: Metadata| (file.ino(), file.len(), file.ctime(), file.ctime_nsec());
        let stamp = self.cluster.path().metadata().ok().map(stamp);
        let is_changed = std::mem::replace(&mut self.stamp, stamp) != stamp;
        let is_due = self.failed.is_some_and(|at| at.elapsed() >= REREAD_PAUSE);
        if stamp.is_some() && (is_changed || is_due) {
            let outcome = self.read();
            self.failed = outcome.is_err().then(Instant::now);
            if let (Err(cause), true) = (outcome, is_changed) {
                tracing::warn!(%cause, "ignoring the changed cluster file");
            }
        }
        self.cluster.clone()
    }

    fn read(&mut self) -> Result<(), ClusterError> {
        let cluster = Cluster::load(self.cluster.path())?;
        if cluster.id() != self.cluster.id() {
            return Err(ClusterError::at(cluster.path(), "it is another cluster's"));
        }
        let old = self.cluster.members().iter();
        let old = BTreeMap::from_iter(old.map(|it| (&it.name, it.address())));
        let has_moved = |it: &&Member| old.get(&it.name).is_some_and(|old| *old != it.address());
        let moved = cluster.members().iter().filter(has_moved);
        self.edited.extend(moved.map(|it| it.name.clone()));
        self.cluster = Arc::new(cluster);
        Ok(())
    }

    /// Takes control's word, and tells whether the node has moved by that.
    pub fn learn(&mut self, node: &NodeName, address: Address) -> bool {
        let old = self.learnt.insert(node.clone(), address.clone());
        let has_moved = old.is_some_and(|old| old != address);
        if has_moved {
            self.edited.remove(node);
        }
        has_moved
    }

    /// Notes that `node` has answered at an `address` where another was sought.
    pub fn meet(&mut self, node: NodeName, address: Address) {
        self.met.insert(node, address);
    }

    /// Where to seek `node`, which control has `said` to be somewhere, if it has just now.
    pub fn addresses(&mut self, node: &NodeName, said: Option<&Address>) -> Vec<Address> {
        let mut all = Vec::from_iter(self.cluster().member(node).map(Member::address));
        if all.is_empty() || !self.edited.contains(node) {
            all.extend(said.or(self.learnt.get(node)).cloned());
        }
        all.dedup();
        all.extend(self.met.get(node).filter(|it| !all.contains(it)).cloned());
        all
    }
}
