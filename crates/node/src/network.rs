//! One process's links to the nodes of a cluster.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::cluster::{Keys, Role};
use crate::transport::{Health, Link, Traffic};
use crate::{Cluster, ClusterError, NodeName};

pub(crate) struct Network {
    pub keys: Keys,
    pub traffic: Arc<Traffic>,
    pub runtime: Handle,
    file: Arc<Mutex<ClusterFile>>,
    links: Mutex<HashMap<NodeName, Arc<Link>>>,
}

/// The cluster file, read again when it changes, so that nodes can be added to a running cluster.
struct ClusterFile {
    cluster: Arc<Cluster>,
    modified: Option<SystemTime>,
}

impl ClusterFile {
    fn current(&mut self) -> Arc<Cluster> {
        let modified = self
            .cluster
            .path()
            .metadata()
            .and_then(|file| file.modified())
            .ok();
        if modified.is_some() && std::mem::replace(&mut self.modified, modified) != modified {
            match Cluster::load(self.cluster.path()) {
                Ok(cluster) if cluster.id() == self.cluster.id() => {
                    self.cluster = Arc::new(cluster)
                }
                Ok(_) => {
                    tracing::warn!("ignoring the cluster file, which is now another cluster's")
                }
                Err(cause) => tracing::warn!(%cause, "ignoring the changed cluster file"),
            }
        }
        self.cluster.clone()
    }
}

impl Network {
    /// Loads the key of `role`. Must be called within a runtime.
    pub fn new(cluster: &Cluster, role: Role) -> Result<Arc<Self>, ClusterError> {
        raise_open_file_limit();
        let file = ClusterFile {
            cluster: Arc::new(cluster.clone()),
            modified: None,
        };
        Ok(Arc::new(Self {
            keys: cluster.keys(role)?,
            traffic: Arc::default(),
            runtime: Handle::current(),
            file: Arc::new(Mutex::new(file)),
            links: Mutex::default(),
        }))
    }

    pub fn cluster(&self) -> Arc<Cluster> {
        self.file.lock().current()
    }

    /// The link to `node`, which connects when it is first used.
    pub fn link(&self, node: &NodeName) -> Arc<Link> {
        let make = || {
            let (file, name) = (self.file.clone(), node.clone());
            let locate = move || {
                let cluster = file.lock().current();
                cluster
                    .member(&name)
                    .map(|member| (member.host.clone(), member.port))
            };
            let (keys, traffic) = (self.keys.clone(), self.traffic.clone());
            Link::new(
                node.clone(),
                self.cluster().members().len(),
                Box::new(locate),
                keys,
                traffic,
                self.runtime.clone(),
            )
        };
        self.links
            .lock()
            .entry(node.clone())
            .or_insert_with(make)
            .clone()
    }

    /// What is known of `node`, without contacting it.
    pub fn health(&self, node: &NodeName) -> Health {
        self.links
            .lock()
            .get(node)
            .map_or(Health::Up, |link| link.health())
    }
}

/// The usual soft limit of 1,024 is less than a large cluster's connections and replicas need.
fn raise_open_file_limit() {
    use nix::sys::resource::{Resource::RLIMIT_NOFILE, getrlimit, setrlimit};

    let raise =
        |(soft, hard)| setrlimit(RLIMIT_NOFILE, std::cmp::min(hard, 1 << 16).max(soft), hard);
    if let Err(cause) = getrlimit(RLIMIT_NOFILE).and_then(raise) {
        tracing::debug!(%cause, "cannot raise the limit on open files");
    }
}
